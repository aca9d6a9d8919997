"""P7 with a slew limit and a scraped read-back: a process continues the ramp of another from its journal."""

import asyncio

import pytest

from tests.agent.equipment import TRIAL_SECONDS, compute_slew_excess, create_ramping_loop
from tests.agent.harness import (
    HIGH,
    HOLD_START,
    LOW,
    NEUTRAL,
    PULSE_END,
    PULSE_START,
    sleep_until,
    start_watchdog,
    use_virtual_time,
)
from tests.agent.test_restores import CAP_SECONDS, start_tuned_harness
from tests.agent.test_scraped_readback import ScrapedEquipment, start_round
from vantra import ActuatorFence

RATE, RAMP_SECONDS = 0.1, 40
MAX_SLEW_EXCESS = 0.61  # Two steps.
LAST_HOLD_END = HOLD_START + CAP_SECONDS - 2 * (TRIAL_SECONDS + RAMP_SECONDS)


async def replace_agent(harness, ending):
    """End the agent, beside a watchdog that is running already."""
    harness.agent.terminate()
    if ending == "pause":
        harness.storage.acquire_lock()
    elif ending == "restart":
        await asyncio.sleep(TRIAL_SECONDS / 2)
        await harness.start_agent(read_parameters=harness.plant.read_parameters, max_apply_seconds=5)


async def run_longest_hold(kill_time, ending, scrape_seconds, sample_age, value):
    plant = ScrapedEquipment(scrape_seconds, phase=kill_time - sample_age)
    harness = await start_tuned_harness(plant, create_ramping_loop(RATE), value)
    start_watchdog(harness, read_parameters=plant.read_parameters)
    pulse = (LAST_HOLD_END - 300, LAST_HOLD_END - 60)
    harness.service.assign_round([pulse], hold=(HOLD_START, LAST_HOLD_END))
    await sleep_until(kill_time)
    await replace_agent(harness, ending)
    await sleep_until(plant.list_writes()[0].time + CAP_SECONDS)
    assert plant.value == value
    await asyncio.sleep(3 * scrape_seconds)
    assert compute_slew_excess(plant.list_writes(), RATE) <= MAX_SLEW_EXCESS


@pytest.mark.xfail(strict=True, reason="scraped_ramp_exceeds_cap")
@pytest.mark.parametrize("ending", ["kill", "pause", "restart"])
@pytest.mark.parametrize("offset_seconds", [-40, 14])
@use_virtual_time
async def test_restore_ends_by_the_cap_without_a_later_sample(offset_seconds, ending):
    await run_longest_hold(LAST_HOLD_END + offset_seconds, ending, 120, 1, HIGH)
