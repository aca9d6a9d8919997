"""Writes that fail, and then take effect after later ones."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from tests.agent.equipment import Equipment
from tests.agent.harness import (
    HIGH,
    HOLD_END,
    HOLD_START,
    LOOP,
    NEUTRAL,
    PULSE_END,
    PULSE_START,
    TUNED,
    Harness,
    Plant,
    get_time,
    sleep_until,
    start_harness,
    start_watchdog,
    use_virtual_time,
)
from tests.agent.test_restores import start_tuned_harness
from vantra import Actuation, AsyncAgent
from vantra.protocol.messages import ReleaseLease
from vantra.protocol.records import VoidReason
from vantra.simulation.virtual.event_loop import Process


class DelayingPlant(Plant):
    """The first write of neutral fails, and takes effect at `landing_time`."""

    def __init__(self, landing_time):
        super().__init__()
        self.landing_time = landing_time

    def apply(self, actuation):
        if actuation["setpoint"] == NEUTRAL and self.landing_time:
            asyncio.get_running_loop().call_later(self.landing_time - get_time(), super().apply, actuation)
            self.landing_time = None
            raise TimeoutError
        super().apply(actuation)


@pytest.mark.parametrize("has_readback", [False, True])
@pytest.mark.parametrize("has_crashed", [False, True])
@use_virtual_time
async def test_late_neutral_is_replaced(has_readback, has_crashed):
    plant = DelayingPlant(HOLD_START + 2500)
    options = {"max_apply_seconds": 3000, "read_parameters": plant.read_parameters if has_readback else None}
    harness = await start_harness(plant=plant, **options)
    harness.service.assign_round()
    await sleep_until(HOLD_START + 100)
    if has_crashed:
        harness.agent.terminate()
        await harness.start_agent(**options)
    await sleep_until(HOLD_START + 3200)
    assert plant.list_values(since=HOLD_END + 500) == [NEUTRAL, TUNED]


@pytest.mark.parametrize("read_failure_time", [HOLD_START + 2700, math.inf])
@use_virtual_time
async def test_newer_parameters_that_the_tuner_has_not_recorded_stay_in_force(read_failure_time):
    def read_parameters():
        return plant.read_parameters() if get_time() < read_failure_time else {}

    plant = DelayingPlant(HOLD_START + 2500)
    harness = await start_harness(plant=plant, max_apply_seconds=3000, read_parameters=read_parameters)
    harness.service.assign_round()
    await sleep_until(HOLD_START + 2600)
    async with harness.agent.trial():
        plant.apply(Actuation({"setpoint": 20.0}))
    await sleep_until(HOLD_START + 3200)
    assert plant.list_values(since=HOLD_END + 500) == [NEUTRAL, 20.0]


@use_virtual_time
async def test_push_that_may_return_after_neutral_counts_twice_against_the_daily_limit():
    def apply_push_twice(actuation):
        plant.apply(actuation)
        if actuation.token == 1:
            asyncio.get_running_loop().call_later(20, plant.apply, actuation)
            raise TimeoutError

    plant, loop = Plant(), replace(LOOP, max_pushes_per_day=2, max_apply_seconds=30)
    harness = await start_harness(loop, plant=plant, apply=apply_push_twice)
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    harness.service.assign_round([(3100, 3200)], round_id=2, hold=(3000, 3300))
    await sleep_until(4000)
    assert plant.list_values().count(HIGH) == 2
    assert [x.late_write_count for x in harness.service.list_messages(ReleaseLease)] == [1, 0]


@use_virtual_time
async def test_no_hold_continues_a_late_neutral_that_landed_during_a_pause():
    plant, process = DelayingPlant(HOLD_START + 2500), Process(asyncio.get_running_loop(), "tuner")
    harness = Harness(plant=plant)
    process.start_service(harness.start_agent(max_apply_seconds=3000))
    await asyncio.sleep(1)
    await harness.apply_tuned_value()
    harness.service.assign_round()
    harness.service.assign_round(round_id=2, hold=(HOLD_START + 3500, HOLD_START + 5000))
    await sleep_until(HOLD_START + 2400)
    process.pause()
    await sleep_until(HOLD_START + 3600)
    process.resume()
    await asyncio.sleep(60)
    assert plant.list_values(since=HOLD_END + 500) == [NEUTRAL, TUNED]
    assert harness.service.list_observations()[-1].abort_reason is VoidReason.ACTUATOR_ERROR


@use_virtual_time
async def test_no_hold_starts_while_an_earlier_write_may_still_take_effect():
    harness = await start_harness(plant=DelayingPlant(HOLD_START + 2700), max_apply_seconds=3000)
    harness.service.assign_round()
    harness.service.assign_round(round_id=2, hold=(HOLD_START + 2400, HOLD_START + 2900))
    await sleep_until(HOLD_START + 2600)
    assert harness.plant.list_values(since=HOLD_END + 500) == []
    assert harness.service.list_observations()[-1].abort_reason is VoidReason.ACTUATOR_ERROR


@use_virtual_time
async def test_trial_with_a_write_of_the_watchdog_is_disturbed():
    def record_write(actuation):
        write_times.append(get_time())
        return plant.apply(actuation)

    plant, write_times, results = Equipment(), [], []
    harness = await start_tuned_harness(plant)
    start_watchdog(harness, apply=record_write, read_parameters=plant.read_parameters)
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    plant.fails_read = lambda: PULSE_START + 50 < get_time() < HOLD_END
    await sleep_until(PULSE_START + 50)
    while get_time() < HOLD_END + 200:
        async with harness.agent.trial() as trial:
            write_count = len(write_times)
            await asyncio.sleep(2)
        if len(write_times) > write_count:
            results.append(trial.is_disturbed)
    assert results and all(results)
    assert not trial.is_disturbed


@use_virtual_time
async def test_apply_of_another_loop_may_run_a_trial():
    """A supervisory loop writes through the tuner of an inner one."""

    async def apply_outer_values(_actuation):
        async with inner.agent.trial():
            inner.plant.apply(Actuation({"setpoint": 20.0}))
            inner.agent.record_parameters({"setpoint": 20.0})

    inner = await start_harness()
    outer = Harness(replace(LOOP, id="outer"))
    options = {"clock": outer.clock, "connector": outer.service, "marker_storage": outer.storage}
    await AsyncAgent("outer", apply=apply_outer_values, read=outer.plant.read, **options).start()
    outer.service.assign_round()
    inner.service.assign_round(hold=(3000, 3100))
    await sleep_until(3200)
    assert inner.plant.list_values(since=2900) == [NEUTRAL, 20.0]
