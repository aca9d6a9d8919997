"""Open bugs of the agent, as expected failures. Each has an entry in journal/ and a passing control case."""

import asyncio

import pytest

from tests.agent.equipment import TRIAL_SECONDS, Equipment, create_ramping_loop
from tests.agent.harness import (
    HIGH,
    HOLD_END,
    HOLD_START,
    LOW,
    NEUTRAL,
    PULSE_END,
    PULSE_START,
    TUNED,
    get_time,
    sleep_until,
    start_watchdog,
    use_virtual_time,
    wait_until,
)
from tests.agent.test_restores import CAP_SECONDS, run_idle_trials, start_tuned_harness


@pytest.mark.parametrize(
    "has_read_outage",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="pending_restore_overwrites_tuner")),
    ],
)
@use_virtual_time
async def test_interrupted_restore_does_not_replace_a_newer_write_of_the_tuner(has_read_outage):
    def is_offline():
        return get_time() > HOLD_END - 1 and NEUTRAL + 1 < plant.value < HIGH

    plant = Equipment()
    harness = await start_tuned_harness(plant, create_ramping_loop(), HIGH, is_recorded=False)
    plant.rejects_write = is_offline
    plant.fails_read = lambda: has_read_outage and is_offline()
    harness.service.assign_round()
    await sleep_until(HOLD_END + 300)
    async with harness.agent.trial():
        assert is_offline()
        plant.rejects_write = plant.fails_read = lambda: False
        plant.set_value(TUNED)
    await run_idle_trials(harness.agent, HOLD_END + 700)
    assert plant.value == TUNED


@pytest.mark.parametrize(
    "value",
    [
        HIGH - 1,
        pytest.param(
            HIGH + 2, marks=pytest.mark.xfail(strict=True, reason="restore_ignores_steps_beyond_extreme")
        ),
    ],
)
@use_virtual_time
async def test_restore_rounds_an_offset_reading_to_the_declared_step(value):
    plant = Equipment(offset=0.05)
    options = {"steps": {"setpoint": 1}, "limits": {"setpoint": (LOW - 4, HIGH + 4)}}
    harness = await start_tuned_harness(plant, value=value, is_recorded=False, **options)
    harness.service.assign_round()
    await sleep_until(HOLD_END + 100)
    assert plant.list_values() == [NEUTRAL, value]


@pytest.mark.parametrize(
    "have_trials_resumed",
    [
        False,
        pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="close_abandons_ramp_after_outage")),
    ],
)
@use_virtual_time
async def test_close_finishes_the_ramp_back_after_an_outage(have_trials_resumed):
    plant = Equipment()
    harness = await start_tuned_harness(plant, create_ramping_loop())
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(PULSE_START + 100)
    assert plant.value == HIGH
    plant.rejects_write = lambda: True
    harness.agent.abort_experiment()
    if have_trials_resumed:
        await run_idle_trials(harness.agent, get_time() + TRIAL_SECONDS)
    else:
        await asyncio.sleep(TRIAL_SECONDS)
    plant.rejects_write = lambda: False
    await wait_until(lambda: plant.value < HIGH)
    await harness.agent.close()
    assert plant.value == TUNED


@pytest.mark.parametrize(
    "read_seconds",
    [
        0,
        pytest.param(
            0.3 * TRIAL_SECONDS,
            marks=pytest.mark.xfail(strict=True, reason="slow_readback_delays_watchdog_restore"),
        ),
    ],
)
@use_virtual_time
async def test_watchdog_restores_by_the_cap_with_a_slow_readback(read_seconds):
    plant = Equipment(read_seconds=read_seconds)
    harness = await start_tuned_harness(plant, create_ramping_loop(rate=0.02), HIGH)
    start_watchdog(harness, read_parameters=plant.read_parameters)
    harness.service.assign_round()
    await sleep_until(HOLD_START + 300)
    assert plant.value == NEUTRAL
    harness.agent.terminate()
    harness.storage.acquire_lock()  # A paused process keeps its lock.
    await sleep_until(plant.list_writes()[0].time + CAP_SECONDS)
    assert plant.value == HIGH
