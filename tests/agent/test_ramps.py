"""A4: slew and dwell limits on actuators that round, are slow or fail, for the agent and the watchdog."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from tests.agent.equipment import (
    STEP_SECONDS,
    TRIAL_SECONDS,
    EncodingStorage,
    Equipment,
    compute_slew_excess,
    create_ramping_loop,
)
from tests.agent.harness import (
    HIGH,
    HOLD_END,
    HOLD_START,
    LOOP,
    LOW,
    NEUTRAL,
    PULSE_END,
    PULSE_START,
    SETTINGS,
    TUNED,
    Harness,
    get_time,
    sleep_until,
    start_harness,
    use_virtual_time,
)
from vantra.fleet.model import Parameter
from vantra.protocol.messages import CancelRound, ReleaseLease, StopState
from vantra.protocol.records import VoidReason
from vantra.simulation.virtual.event_loop import Process

RATE = 0.05
RAMP_SECONDS = (HIGH - NEUTRAL) / RATE
STAIR_HEIGHT = RATE * STEP_SECONDS + 1e-3
CAP_TIME = HOLD_START - TRIAL_SECONDS - RAMP_SECONDS + SETTINGS.max_hold_seconds


async def start_round(plant, loop=None, storage=None, **options):
    """Run the agent in a process of its own, with one pulse."""
    harness = Harness(loop or create_ramping_loop(RATE), plant=plant, storage=storage)
    harness.options = {"read_parameters": plant.read_parameters, "max_apply_seconds": 5, **options}
    harness.process = Process(asyncio.get_running_loop(), "tuner")
    await harness.process.start_task(harness.start_agent(**harness.options))
    await harness.apply_tuned_value()
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    return harness


def run_watchdog(harness):
    harness.watchdog_task = asyncio.create_task(harness.agent.create_watchdog().run())


async def check_ramp_after_crash(plant, resolution, has_watchdog, **options):
    harness = await start_round(plant, **options)
    await sleep_until(PULSE_END - 50)
    assert plant.value == HIGH
    harness.agent.terminate()
    if has_watchdog:
        run_watchdog(harness)
    else:
        await harness.start_agent(**harness.options)
    await asyncio.sleep(RAMP_SECONDS + TRIAL_SECONDS)
    assert plant.value <= NEUTRAL
    await sleep_until(CAP_TIME + 2 * RAMP_SECONDS)
    assert plant.value == TUNED
    assert compute_slew_excess(plant.writes, RATE) <= resolution + STAIR_HEIGHT
    assert len(harness.service.list_messages(ReleaseLease)) == 1


@pytest.mark.parametrize("convert", [round, math.floor, math.ceil])
@use_virtual_time
async def test_watchdog_ramps_an_actuator_that_rounds(convert):
    await check_ramp_after_crash(Equipment(convert), 1, has_watchdog=True)


@use_virtual_time
async def test_watchdog_keeps_the_slew_limit_with_steps():
    await check_ramp_after_crash(Equipment(), 1, has_watchdog=True, steps={"setpoint": 1})


@pytest.mark.parametrize("convert", [round, math.floor])
@use_virtual_time
async def test_watchdog_of_a_paused_agent_ramps_an_actuator_that_rounds(convert):
    plant = Equipment(convert)
    harness = await start_round(plant)
    run_watchdog(harness)
    await sleep_until(PULSE_END - 50)
    harness.process.pause()
    await sleep_until(PULSE_END + 2 * (RAMP_SECONDS + TRIAL_SECONDS))
    assert plant.value == NEUTRAL
    assert compute_slew_excess(plant.writes, RATE) <= 1 + STAIR_HEIGHT


@pytest.mark.parametrize("steps", [{}, {"setpoint": 1}])
@use_virtual_time
async def test_agent_ramps_an_actuator_that_rounds_after_trials_have_resumed(steps):
    plant = Equipment(round)
    harness = await start_round(plant, steps=steps)
    plant.rejects_write = lambda: PULSE_END - 1 < get_time() < 2500
    await sleep_until(2499)
    assert plant.value == HIGH and not harness.agent.is_held
    await sleep_until(2500 + 2 * RAMP_SECONDS)
    assert plant.value == TUNED
    assert compute_slew_excess(plant.writes, RATE) <= 1 + STAIR_HEIGHT


@pytest.mark.parametrize("edge_time", [PULSE_START, PULSE_END, HOLD_END])
@use_virtual_time
async def test_failed_read_before_a_ramp_causes_no_jump(edge_time):
    plant = Equipment()
    await start_round(plant)
    plant.fails_read = lambda: -0.1 < get_time() - edge_time < 1
    await sleep_until(HOLD_END + 100)
    assert plant.value == TUNED
    assert compute_slew_excess(plant.writes, RATE) <= STAIR_HEIGHT


@pytest.mark.parametrize("failure_time", [PULSE_START + 60, PULSE_END + 100])
@use_virtual_time
async def test_hold_that_failed_reads_end_causes_no_jump(failure_time):
    plant = Equipment()
    await start_round(plant)
    plant.fails_read = lambda: failure_time < get_time() < failure_time + 300
    await sleep_until(HOLD_END + 300)
    assert plant.value == TUNED
    assert compute_slew_excess(plant.writes, RATE) <= STAIR_HEIGHT


@use_virtual_time
async def test_failed_read_before_the_ramp_into_a_hold_causes_no_jump():
    plant = Equipment()
    await start_round(plant)
    failures = iter([False, True])
    plant.fails_read = lambda: next(failures, False)
    await sleep_until(HOLD_START)
    assert plant.value == NEUTRAL
    assert compute_slew_excess(plant.writes, RATE) <= STAIR_HEIGHT


@pytest.mark.parametrize("ramp_seconds", [61, 65, 68, 80])
@pytest.mark.parametrize(("apply_trials", "read_trials"), [(0.15, 0), (0.3, 0.1), (0.49, 0)])
@use_virtual_time
async def test_slow_writes_complete_a_ramp_in_time(apply_trials, read_trials, ramp_seconds):
    plant = Equipment(apply_seconds=apply_trials * TRIAL_SECONDS, read_seconds=read_trials * TRIAL_SECONDS)
    rate = (HIGH - NEUTRAL) / ramp_seconds
    harness = await start_round(plant, create_ramping_loop(rate))
    await sleep_until(HOLD_END + 100)
    assert harness.service.list_void_reasons() == [None]
    assert plant.value == TUNED
    stair_seconds = plant.apply_seconds + STEP_SECONDS
    if plant.apply_seconds <= 2 * STEP_SECONDS:  # Otherwise too few writes of two steps fit into the edge.
        stair_seconds = min(stair_seconds, 2 * STEP_SECONDS)
    assert compute_slew_excess(plant.writes, rate) <= rate * stair_seconds + 1e-3


@pytest.mark.parametrize("ramp_seconds", [16, 20])
@use_virtual_time
async def test_last_step_is_not_split_if_a_slow_readback_leaves_no_time(ramp_seconds):
    plant = Equipment(apply_seconds=0.25 * TRIAL_SECONDS, read_seconds=0.3 * TRIAL_SECONDS)
    harness = await start_round(plant, create_ramping_loop((HIGH - NEUTRAL) / ramp_seconds))
    await sleep_until(HOLD_END + 100)
    assert harness.service.list_void_reasons() == [None]


@pytest.mark.parametrize("rate", [None, RATE])
@use_virtual_time
async def test_rounding_to_steps_stays_within_the_limits(rate):
    plant, loop = Equipment(), replace(LOOP, parameters={"setpoint": Parameter(10, 10.1, HIGH, rate)})
    options = {"limits": {"setpoint": (TUNED, HIGH)}, "steps": {"setpoint": 1}}
    harness = await start_round(plant, loop, **options)
    harness.agent.set_hold_parameters({"setpoint": 19.5})
    await sleep_until(HOLD_END + 300)
    assert (min(plant.list_values()), max(plant.list_values()), plant.value) == (TUNED, 19.1, TUNED)
    assert harness.service.list_void_reasons() == [VoidReason.LOCAL_LIMIT]


@pytest.mark.parametrize("has_watchdog", [False, True])
@use_virtual_time
async def test_fence_ends_a_return_that_a_second_crash_interrupts(has_watchdog):
    plant = Equipment(is_fenced=True)
    harness = await start_round(plant, create_ramping_loop(RATE, fenced_actuator=True))
    await sleep_until(PULSE_END - 50)
    for _ in range(2):
        harness.agent.terminate()
        await harness.start_agent(**harness.options)
        await asyncio.sleep(10)
    harness.agent.terminate()
    if has_watchdog:
        run_watchdog(harness)
        await asyncio.sleep(10)
        harness.watchdog_task.cancel()
    assert NEUTRAL < plant.value < HIGH
    await asyncio.sleep(2 * (TRIAL_SECONDS + RAMP_SECONDS))
    assert plant.value == NEUTRAL


@use_virtual_time
async def test_fence_leaves_a_return_alone_once_it_has_passed_neutral():
    plant = Equipment(is_fenced=True)
    harness = await start_round(plant, create_ramping_loop(RATE, fenced_actuator=True))
    await sleep_until(PULSE_END - 50)
    harness.agent.terminate()
    await harness.start_agent(**harness.options)
    while plant.value >= NEUTRAL:
        await asyncio.sleep(0.5)
    plant.rejects_write, value = lambda: True, plant.value
    await asyncio.sleep(2 * (TRIAL_SECONDS + RAMP_SECONDS))
    assert TUNED < plant.value == value


@use_virtual_time
async def test_ramp_back_continues_after_the_fence_has_revoked_its_token():
    plant = Equipment(is_fenced=True)
    harness = await start_round(plant, create_ramping_loop(RATE, fenced_actuator=True))
    await sleep_until(PULSE_END - 50)
    harness.process.pause()
    await sleep_until(PULSE_END + RAMP_SECONDS + 20)
    assert plant.value == NEUTRAL
    plant.set_value(NEUTRAL + 0.5)  # The fence's server has a neutral value of its own.
    harness.process.resume()
    await asyncio.sleep(2 * TRIAL_SECONDS)
    assert len(harness.service.list_messages(ReleaseLease)) == 1


@use_virtual_time
async def test_ramp_back_does_not_repeat_a_push_that_the_fence_has_revoked():
    plant = Equipment(is_fenced=True)
    await start_round(plant, create_ramping_loop(RATE, fenced_actuator=True))
    await sleep_until(PULSE_END + 10)
    plant.set_value(plant.fence.revoke_token(1)["setpoint"])
    await sleep_until(HOLD_END - 1)
    assert set(plant.list_values(since=PULSE_END + 10)) == {NEUTRAL}


@pytest.mark.parametrize("trigger", ["failed read", "cancellation"])
@use_virtual_time
async def test_unconfirmed_push_stays_for_its_dwell_time(trigger):
    plant = Equipment(apply_seconds=2)
    harness = await start_round(plant, replace(LOOP, min_dwell_seconds=60))
    await sleep_until(PULSE_START + 1)
    if trigger == "cancellation":
        harness.service.send_message(CancelRound(1))
    else:
        plant.fails_read = lambda: get_time() < PULSE_START + 3
    await sleep_until(PULSE_END)
    rise, fall = plant.list_writes(since=PULSE_START)[:2]
    assert (rise.value, fall.value) == (HIGH, NEUTRAL)
    assert 60 <= fall.time - rise.time < 63


@pytest.mark.parametrize("has_recorded", [False, True])
@use_virtual_time
async def test_hold_waits_for_the_dwell_time_after_a_controller(has_recorded):
    plant = Equipment()
    harness = Harness(replace(LOOP, min_dwell_seconds=60), plant=plant)
    await harness.start_agent(
        read_parameters=plant.read_parameters,
        pause_controller=lambda: plant.set_value(LOW),
        resume_controller=lambda: None,
    )
    if has_recorded:
        await harness.apply_tuned_value()
    harness.service.assign_round()
    await sleep_until(HOLD_START)
    last_write, entry = plant.list_writes()
    assert entry.time - last_write.time >= 60


@pytest.mark.parametrize("has_crashed", [False, True])
@use_virtual_time
async def test_veto_ends_a_push_that_waits_for_its_dwell_time(has_crashed):
    plant, veto_time = Equipment(), PULSE_START + 40
    loop = replace(LOOP, min_dwell_seconds=150)
    harness = await start_round(plant, loop, can_participate=lambda: get_time() < veto_time)
    await sleep_until(PULSE_START + 10)
    if has_crashed:
        harness.agent.terminate()
        await harness.start_agent(**harness.options)
    else:
        harness.service.send_message(CancelRound(1))
    await sleep_until(veto_time + TRIAL_SECONDS + 1)
    assert plant.get_value_at(veto_time) == HIGH != plant.value


@use_virtual_time
async def test_stop_ends_the_push_of_a_crashed_agent_within_its_dwell_time():
    plant = Equipment()
    harness = await start_round(plant, replace(LOOP, min_dwell_seconds=150))
    await sleep_until(PULSE_START + 10)
    harness.agent.terminate()
    await harness.start_agent(**harness.options)
    await asyncio.sleep(1)
    harness.service.send_message(StopState(("stop-1",)))
    await asyncio.sleep(1)
    assert plant.value != HIGH


@use_virtual_time
async def test_veto_ends_the_ramp_into_a_hold():
    plant = Equipment()
    harness = await start_harness(
        create_ramping_loop(0.01),
        replace(SETTINGS, min_rest_seconds=0),
        plant,
        read_parameters=plant.read_parameters,
        can_participate=lambda: plant.value < TUNED + 0.1,
    )
    harness.service.assign_round()
    await sleep_until(HOLD_END + 200)
    assert max(plant.list_values()) < TUNED + 0.3 and plant.value == TUNED


@pytest.mark.parametrize("delay_seconds", [10.5, 11.5, 12.5])
@use_virtual_time
async def test_watchdog_and_late_agent_do_not_add_their_rates(delay_seconds):
    plant, storage = Equipment(), EncodingStorage()
    harness = await start_round(plant, create_ramping_loop(2 * RATE), storage)
    run_watchdog(harness)
    await sleep_until(PULSE_END - 50)
    harness.process.pause()
    storage.is_full = True  # So the agent cannot tell the watchdog that it has resumed.
    await sleep_until(PULSE_END + RAMP_SECONDS / 2 + TRIAL_SECONDS + delay_seconds)
    assert NEUTRAL < plant.value < HIGH
    harness.process.resume()
    await asyncio.sleep(RAMP_SECONDS / 2)
    assert plant.value <= NEUTRAL
    assert compute_slew_excess(plant.writes, 2 * RATE) <= 2 * STAIR_HEIGHT


@use_virtual_time
async def test_slow_disk_does_not_delay_the_ramp_back_after_a_stop():
    plant, storage = Equipment(), EncodingStorage()
    harness = await start_round(plant, storage=storage)
    await sleep_until(PULSE_END - 3)
    storage.save_seconds = 7
    harness.service.send_message(StopState(("stop-1",)))
    await asyncio.sleep(RAMP_SECONDS)
    assert plant.value <= NEUTRAL
    assert harness.service.list_void_reasons() == [VoidReason.EMERGENCY_STOP]


@use_virtual_time
async def test_agent_that_has_missed_its_deadline_resumes_in_time_after_a_stop():
    harness = await start_round(Equipment(), max_apply_seconds=200)
    await sleep_until(PULSE_END - 3)
    harness.process.pause()
    await sleep_until(PULSE_END + RAMP_SECONDS + 2 * TRIAL_SECONDS)
    harness.service.send_message(StopState(("stop-1",)))
    harness.process.resume()
    await asyncio.sleep(2 * (TRIAL_SECONDS + RAMP_SECONDS))
    assert not harness.agent.is_held
    async with harness.agent.trial() as trial:  # A step of a watchdog may still land.
        assert trial.is_disturbed and not harness.service.list_messages(ReleaseLease)
    harness.plant.set_value(NEUTRAL + 0.2)
    await asyncio.sleep(300)
    assert harness.plant.value == TUNED and harness.service.list_messages(ReleaseLease)


@use_virtual_time
async def test_close_finishes_its_ramp_after_a_pause_of_the_process():
    plant = Equipment()
    harness = await start_round(plant)
    await sleep_until(PULSE_END - 50)
    closing = harness.process.start_task(harness.agent.close())
    await asyncio.sleep(10)
    harness.process.pause()
    await asyncio.sleep(400)
    harness.process.resume()
    await closing
    assert plant.value == TUNED
