"""P5 and A9: another writer at the edge of a push."""

import asyncio

import pytest

from tests.agent.equipment import Equipment
from tests.agent.harness import (
    HIGH,
    HOLD_END,
    NEUTRAL,
    PULSE_END,
    PULSE_START,
    get_time,
    sleep_until,
    start_harness,
    use_virtual_time,
)
from vantra.protocol.records import VoidReason


async def start_round(plant, **options):
    harness = await start_harness(plant=plant, **{"read_parameters": plant.read_parameters, **options})
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    return harness


@pytest.mark.parametrize("value", [16.5, 19.0])
@pytest.mark.parametrize("edge_time", [PULSE_START, PULSE_END])
@use_virtual_time
async def test_writer_between_an_edge_and_its_readback_voids_the_push(edge_time, value):
    plant = Equipment(read_seconds=0.1)
    harness = await start_round(plant)
    await sleep_until(edge_time - 1)
    write_count = len(plant.writes)
    while len(plant.writes) == write_count:
        await asyncio.sleep(0.007)
    plant.set_value(value)
    await sleep_until(HOLD_END + 30)
    assert harness.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR]
    assert harness.service.list_observations()[0].abort_reason is VoidReason.ACTUATOR_ERROR


@pytest.mark.parametrize("settling_seconds", [1, 3])
@use_virtual_time
async def test_actuator_that_is_still_settling_is_no_other_writer(settling_seconds):
    def read_parameters():
        start, end = plant.get_value_at(get_time() - settling_seconds), plant.value
        changed_at = next(
            x.time
            for x in plant.writes
            if x.value == end and (start == end or x.time > get_time() - settling_seconds)
        )
        return {
            "setpoint": start + (end - start) * min(0.2 + (get_time() - changed_at) / settling_seconds, 1)
        }

    plant = Equipment()
    harness = await start_round(plant, read_parameters=read_parameters)
    await sleep_until(HOLD_END + 30)
    assert harness.service.list_void_reasons() == [None]


@pytest.mark.parametrize(
    "seconds", [0.1, pytest.param(0.01, marks=pytest.mark.xfail(strict=True, reason="K5"))]
)
@use_virtual_time
async def test_writer_just_before_an_edge_voids_the_push(seconds):
    plant = Equipment()
    harness = await start_round(plant)
    await sleep_until(PULSE_START - seconds)
    plant.set_value(NEUTRAL + 1)
    await sleep_until(HOLD_END + 30)
    assert plant.get_value_at(PULSE_START + 1) != HIGH or harness.service.list_void_reasons() != [None]
