"""A ramp back with a scraped read-back, while another writer leaves no record."""

import asyncio
import itertools
import math

import pytest

from tests.agent.equipment import TRIAL_SECONDS, compute_slew_excess, create_ramping_loop
from tests.agent.harness import (
    HIGH,
    HOLD_END,
    NEUTRAL,
    PULSE_END,
    TUNED,
    get_time,
    sleep_until,
    use_virtual_time,
)
from tests.agent.test_restores import run_idle_trials
from tests.agent.test_scraped_readback import ScrapedEquipment, start_round
from tests.agent.test_write_journal import MAX_SLEW_EXCESS, RAMP_SECONDS, RATE
from vantra.protocol.messages import ReleaseLease

OUTAGE_END = HOLD_END + 500
OPEN_BUG = pytest.mark.xfail(strict=True, reason="stale_sample_overrides_unrecorded_write")


async def start_outage(plant, **options):
    """The actuator rejects every write from the end of the pulse until `OUTAGE_END`."""
    harness = await start_round(plant, create_ramping_loop(RATE), is_recorded=False, **options)
    harness.watchdog_task = asyncio.create_task(harness.agent.create_watchdog().run())
    await sleep_until(PULSE_END - 10)
    plant.rejects_write = lambda: get_time() < OUTAGE_END
    return harness


async def run_writing_trials(agent, plant):
    """Its values are over a step from the restored one, and differ in consecutive samples."""
    while True:
        async with agent.trial():
            if not plant.rejects_write():
                plant.set_value(TUNED + 0.4 + 0.2 * (get_time() // plant.scrape_seconds % 3))
            await asyncio.sleep(TRIAL_SECONDS)


def list_values_after_return(plant):
    values = plant.list_values(since=PULSE_END)
    return values[next(index for index, value in enumerate(values) if value <= NEUTRAL) :]


@pytest.mark.parametrize("sample_age", [5, 16, 27])
@pytest.mark.parametrize("scrape_seconds", [30, 60, 120])
@use_virtual_time
async def test_ramp_after_an_outage_does_not_overwrite_a_running_tuner(scrape_seconds, sample_age):
    plant = ScrapedEquipment(scrape_seconds, phase=OUTAGE_END - sample_age)
    harness = await start_outage(plant)
    harness.tuner_task = asyncio.create_task(run_writing_trials(harness.agent, plant))
    await sleep_until(OUTAGE_END + 10 * scrape_seconds)
    assert max(list_values_after_return(plant)) <= NEUTRAL
    assert harness.service.list_messages(ReleaseLease)


@pytest.mark.parametrize("has_controller", [False, True])
@pytest.mark.parametrize("sample_age", [10, pytest.param(0.001, marks=OPEN_BUG)])
@use_virtual_time
async def test_ramp_after_an_outage_does_not_overwrite_a_single_write(sample_age, has_controller):
    """The open case is a write between a sample and the read that first returns it."""
    plant = ScrapedEquipment(60, phase=OUTAGE_END - sample_age)
    callbacks = dict.fromkeys(["pause_controller", "resume_controller"], lambda: None)
    harness = await start_outage(plant, **callbacks if has_controller else {})
    if not has_controller:
        harness.tuner_task = asyncio.create_task(run_idle_trials(harness.agent, math.inf))
    await sleep_until(OUTAGE_END)
    plant.set_value(TUNED)
    await asyncio.sleep(300)
    assert set(list_values_after_return(plant)) == {TUNED}


@pytest.mark.parametrize("source", ["available", "frozen", "unavailable"])
@pytest.mark.parametrize("scrape_seconds", [10, 60, 120])
@use_virtual_time
async def test_tuner_that_writes_nothing_gets_a_ramp_after_an_outage(scrape_seconds, source):
    def read_parameters():
        if plant.value < HIGH and get_time() > OUTAGE_END and source != "available":
            if source == "unavailable":
                raise ConnectionError("the source is unavailable")
            plant.scrape_seconds, plant.phase = 10_000, OUTAGE_END - 1
        return plant.read_parameters()

    plant = ScrapedEquipment(scrape_seconds, phase=OUTAGE_END - 5)
    harness = await start_outage(plant, read_parameters=read_parameters)
    wait_seconds = 20 * TRIAL_SECONDS if source == "frozen" else scrape_seconds
    await run_idle_trials(harness.agent, OUTAGE_END + scrape_seconds + wait_seconds + RAMP_SECONDS + 90)
    assert plant.value == TUNED
    assert compute_slew_excess(plant.list_writes(), RATE) <= MAX_SLEW_EXCESS


@use_virtual_time
async def test_ramp_after_an_outage_waits_for_no_sample_without_a_trial():
    plant = ScrapedEquipment(120, phase=OUTAGE_END - 5)
    await start_outage(plant)
    await sleep_until(OUTAGE_END + TRIAL_SECONDS + RAMP_SECONDS)
    assert plant.value <= NEUTRAL


@use_virtual_time
async def test_rejected_steps_do_not_make_the_ramp_wait_for_further_samples():
    plant, counter = ScrapedEquipment(60, phase=OUTAGE_END - 5), itertools.count(1)
    harness = await start_outage(plant)
    plant.rejects_write = lambda: get_time() < OUTAGE_END or next(counter) % 3 == 0
    await run_idle_trials(harness.agent, OUTAGE_END + 600)
    assert plant.value == TUNED


@pytest.mark.parametrize("rejected_steps", [(3,), (2,), (5, 6, 7), range(3, 10), range(3, 99, 3)])
@pytest.mark.parametrize("scrape_seconds", [15, 60, 120])
@use_virtual_time
async def test_ramp_back_keeps_the_slew_limit_after_a_rejected_step(scrape_seconds, rejected_steps):
    plant, counter = ScrapedEquipment(scrape_seconds, phase=OUTAGE_END - 5), itertools.count(1)
    harness = await start_outage(plant)
    plant.rejects_write = lambda: get_time() < OUTAGE_END or next(counter) in rejected_steps
    await run_idle_trials(harness.agent, OUTAGE_END + 600)
    assert compute_slew_excess(plant.list_writes(), RATE) <= MAX_SLEW_EXCESS
    assert plant.value == TUNED


@OPEN_BUG
@use_virtual_time
async def test_fall_does_not_repeat_a_push_that_an_operator_has_ended_since_the_last_sample():
    plant = ScrapedEquipment(60, phase=PULSE_END - 30)
    await start_round(plant, create_ramping_loop(RATE))
    await sleep_until(PULSE_END - 20)
    plant.set_value(NEUTRAL)
    await sleep_until(HOLD_END)
    assert max(plant.list_values(since=PULSE_END - 20)) == NEUTRAL
