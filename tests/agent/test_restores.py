"""A5 and P7: the values at which a loop holds, and those that it gets back."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.agent.equipment import TRIAL_SECONDS, EncodingStorage, Equipment, create_ramping_loop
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
    start_watchdog,
    use_virtual_time,
    wait_until,
)
from vantra import DatedReading
from vantra.fleet.model import Parameter
from vantra.protocol.messages import Welcome
from vantra.protocol.records import VoidReason
from vantra.simulation.virtual.event_loop import Process

CAP_SECONDS = SETTINGS.max_hold_seconds


async def start_tuned_harness(plant, loop=LOOP, value=TUNED, is_recorded=True, storage=None, **options):
    harness = Harness(loop, plant=plant, storage=storage)
    await harness.start_agent(**{"read_parameters": plant.read_parameters, "max_apply_seconds": 5, **options})
    async with harness.agent.trial():
        plant.set_value(value)
        if is_recorded:
            harness.agent.record_parameters({"setpoint": value})
    return harness


async def run_idle_trials(agent, end):
    """Run the trials of a tuner that has converged, and writes nothing."""
    while get_time() < end:
        async with agent.trial():
            await asyncio.sleep(TRIAL_SECONDS)


@pytest.mark.parametrize("hold_value", [LOW, 19, HIGH])
@use_virtual_time
async def test_sender_pushes_from_the_neutral_of_the_fleet(hold_value):
    harness = await start_harness()
    harness.agent.set_hold_parameters({"setpoint": hold_value})
    harness.service.assign_round([(1100, 1200), (1300, 1400)])
    harness.service.assign_round(round_id=2, hold=(3000, 3100))
    await sleep_until(3200)
    assert harness.plant.list_values() == [NEUTRAL, HIGH, NEUTRAL, LOW, NEUTRAL, TUNED, hold_value, TUNED]


@use_virtual_time
async def test_hold_parameters_do_not_lengthen_the_ramp_of_a_push():
    harness = await start_tuned_harness(Equipment(), create_ramping_loop())
    harness.agent.set_hold_parameters({"setpoint": LOW})
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(HOLD_END)
    assert harness.service.list_void_reasons() == [None]


@pytest.mark.parametrize(("value", "hold_value"), [(LOW, HIGH), (HIGH + 4, None)])
@use_virtual_time
async def test_restore_that_needs_more_than_one_ramp_ends_by_the_cap(value, hold_value):
    plant = Equipment()
    harness = await start_tuned_harness(plant, create_ramping_loop(), value)
    harness.agent.set_hold_parameters(hold_value and {"setpoint": hold_value})
    harness.service.assign_round(hold=(HOLD_START, HOLD_START + CAP_SECONDS - 2 * (TRIAL_SECONDS + 40)))
    await sleep_until(HOLD_START)
    async with harness.agent.trial():
        assert plant.value == value
        assert get_time() - plant.list_writes()[0].time <= CAP_SECONDS
    await asyncio.sleep(10)
    assert hold_value is None or harness.service.list_observations()[0].abort_reason is None


@pytest.mark.parametrize("is_paused", [False, True])
@use_virtual_time
async def test_ramp_of_the_watchdog_restores_by_the_cap(is_paused):
    plant = Equipment()
    harness = await start_tuned_harness(plant, create_ramping_loop(), HIGH)
    start_watchdog(harness, read_parameters=plant.read_parameters)
    harness.service.assign_round()
    await sleep_until(HOLD_START + 100)
    harness.agent.terminate()
    if is_paused:
        harness.storage.acquire_lock()
    await sleep_until(plant.list_writes()[0].time + CAP_SECONDS)
    assert plant.value == HIGH


@use_virtual_time
async def test_watchdog_leaves_a_restore_just_before_the_cap_to_the_agent():
    plant, watchdog_writes = Equipment(), []
    harness = await start_tuned_harness(plant, create_ramping_loop(), HIGH, storage=EncodingStorage())
    harness.storage.save_seconds = 1
    start_watchdog(harness, apply=watchdog_writes.append, read_parameters=plant.read_parameters)
    harness.service.assign_round(hold=(HOLD_START, HOLD_START + CAP_SECONDS - 2 * (TRIAL_SECONDS + 40)))
    await sleep_until(HOLD_START + CAP_SECONDS - 50)
    async with harness.agent.trial() as trial:
        assert (plant.value, watchdog_writes, trial.is_disturbed) == (HIGH, [], False)


@pytest.mark.parametrize("offset", [0.1, -0.1])
@pytest.mark.parametrize(("is_recorded", "steps"), [(True, {}), (False, {}), (False, {"setpoint": 1})])
@use_virtual_time
async def test_offset_of_the_readback_does_not_accumulate(is_recorded, steps, offset):
    plant, value = Equipment(offset=offset), 20 if offset < 0 else TUNED
    harness = await start_tuned_harness(plant, value=value, is_recorded=is_recorded, steps=steps)
    for round_id in range(1, 6):
        harness.service.assign_round(round_id=round_id, hold=(2000 * round_id, 2000 * round_id + 100))
    await run_idle_trials(harness.agent, 11_000)
    expected = value if is_recorded or steps else value + offset  # Only the reading is known.
    assert plant.list_values() == [NEUTRAL, expected] * 5


@use_virtual_time
async def test_small_change_that_only_the_readback_shows_is_restored():
    plant = Equipment()
    harness = await start_tuned_harness(plant, is_recorded=False)
    harness.service.assign_round()
    harness.service.assign_round(round_id=2, hold=(3000, 3100))
    await sleep_until(2000)
    async with harness.agent.trial():
        plant.set_value(TUNED + 0.01)
    await sleep_until(3200)
    assert plant.list_values(since=2900) == [NEUTRAL, TUNED + 0.01]


@pytest.mark.parametrize("is_recorded", [False, True])
@use_virtual_time
async def test_sample_from_before_the_last_trial_is_not_restored(is_recorded):
    def read_scraped_parameters():
        scraped_at = get_time() // 4 * 4
        return {"setpoint": DatedReading(plant.get_value_at(scraped_at), scraped_at, get_time())}

    plant = Equipment()
    harness = await start_tuned_harness(
        plant, is_recorded=is_recorded, read_parameters=read_scraped_parameters
    )
    harness.service.assign_round()
    await sleep_until(HOLD_START - TRIAL_SECONDS - 0.5)
    async with harness.agent.trial():
        plant.set_value(20.0)
        if is_recorded:
            harness.agent.record_parameters({"setpoint": 20.0})
        await asyncio.sleep(1)
    await sleep_until(HOLD_END + 100)
    assert NEUTRAL in plant.list_values() and plant.value == 20.0


@pytest.mark.parametrize(
    ("loop", "is_recorded", "has_readback"),
    [(LOOP, True, True), (LOOP, True, False), (LOOP, False, True), (create_ramping_loop(), False, True)],
)
@pytest.mark.parametrize("has_restarted", [False, True])
@use_virtual_time
async def test_restore_outlasts_an_outage_of_the_actuator(loop, is_recorded, has_readback, has_restarted):
    plant = Equipment()
    options = {"read_parameters": plant.read_parameters if has_readback else None}
    harness = await start_tuned_harness(plant, loop, is_recorded=is_recorded, **options)
    plant.rejects_write = lambda: HOLD_END - 1 < get_time() < HOLD_END + 600
    harness.service.assign_round()
    await run_idle_trials(harness.agent, HOLD_END + 300)
    if has_restarted:
        harness.agent.terminate()
        await harness.start_agent(**options)
    await run_idle_trials(harness.agent, HOLD_END + 700)
    assert plant.value == TUNED


@pytest.mark.parametrize("loop", [LOOP, create_ramping_loop()])
@pytest.mark.parametrize("is_recorded", [False, True])
@use_virtual_time
async def test_delayed_restore_does_not_replace_a_newer_write_of_the_tuner(loop, is_recorded):
    plant = Equipment()
    harness = await start_tuned_harness(plant, loop, is_recorded=is_recorded)
    plant.rejects_write = lambda: HOLD_END - 1 < get_time() < HOLD_END + 600
    harness.service.assign_round()
    await sleep_until(HOLD_END + 300)
    async with harness.agent.trial():
        plant.set_value(20.0)
        if is_recorded:
            harness.agent.record_parameters({"setpoint": 20.0})
    await run_idle_trials(harness.agent, HOLD_END + 700)
    assert plant.list_values(since=HOLD_END) == [20.0]


@pytest.mark.parametrize("failure_time", [0, 500])
@use_virtual_time
async def test_no_hold_without_a_durable_marker(failure_time):
    plant, storage = Equipment(), EncodingStorage()
    storage.is_full = not failure_time
    harness = await start_tuned_harness(plant, storage=storage)
    harness.service.assign_round()
    await sleep_until(failure_time + 1)
    storage.is_full = True
    await sleep_until(HOLD_START)
    assert not harness.agent.is_held and plant.list_values() == []
    assert harness.service.list_observations()[0].abort_reason is VoidReason.LOCAL_LIMIT


@pytest.mark.parametrize("loop", [LOOP, create_ramping_loop()])
@use_virtual_time
async def test_watchdog_does_not_act_on_a_marker_that_a_running_agent_cannot_replace(loop):
    plant, storage = Equipment(), EncodingStorage()
    harness = await start_tuned_harness(plant, loop, storage=storage)
    start_watchdog(harness, read_parameters=plant.read_parameters)
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(PULSE_START + 50)
    storage.is_full = True
    harness.agent.abort_experiment()
    async with harness.agent.trial():
        plant.set_value(20.0)
        harness.agent.record_parameters({"setpoint": 20.0})
    resumed_at = get_time()
    await run_idle_trials(harness.agent, HOLD_START + CAP_SECONDS + 100)
    assert plant.list_values(since=resumed_at + 1) == []


@use_virtual_time
async def test_watchdog_ends_the_push_of_a_paused_agent_whose_disk_was_full():
    plant, storage, process = Equipment(), EncodingStorage(), Process(asyncio.get_running_loop(), "tuner")
    storage.is_full = True
    harness = await process.start_task(start_tuned_harness(plant, storage=storage))
    start_watchdog(harness)
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(500)
    storage.is_full = False
    await sleep_until(PULSE_START + 50)
    process.pause()
    await sleep_until(PULSE_END + TRIAL_SECONDS + 1)
    assert plant.list_values() == [NEUTRAL, HIGH, NEUTRAL]


@pytest.mark.xfail(strict=True, reason="K7")
@use_virtual_time
async def test_operator_cannot_widen_the_range_of_an_agent_without_limits():
    harness = await start_harness()
    loop = replace(LOOP, parameters={"setpoint": Parameter(LOW, NEUTRAL, 10 * HIGH)})
    harness.service.send_message(Welcome(loop, SETTINGS, version=1))
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(HOLD_END)
    assert max(harness.plant.list_values()) <= HIGH


@pytest.mark.parametrize("has_read_outage", [False, True])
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


@pytest.mark.parametrize("value", [HIGH - 1, HIGH + 2])
@use_virtual_time
async def test_restore_rounds_an_offset_reading_to_the_declared_step(value):
    plant = Equipment(offset=0.05)
    options = {"steps": {"setpoint": 1}, "limits": {"setpoint": (LOW - 4, HIGH + 4)}}
    harness = await start_tuned_harness(plant, value=value, is_recorded=False, **options)
    harness.service.assign_round()
    await sleep_until(HOLD_END + 100)
    assert plant.list_values() == [NEUTRAL, value]


@pytest.mark.parametrize("have_trials_resumed", [False, True])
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


@use_virtual_time
async def test_actuator_that_stays_offline_does_not_block_close():
    plant = Equipment()
    harness = await start_tuned_harness(plant, create_ramping_loop())
    plant.rejects_write = lambda: get_time() > HOLD_END - 1
    harness.service.assign_round()
    await run_idle_trials(harness.agent, HOLD_END + 300)
    async with asyncio.timeout(3 * TRIAL_SECONDS):
        await harness.agent.close()


@pytest.mark.parametrize("read_seconds", [0, 0.3 * TRIAL_SECONDS])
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


@pytest.mark.parametrize("loop", [LOOP, create_ramping_loop()])
@pytest.mark.parametrize(
    "is_restored",
    [
        False,
        True,
    ],
)
@use_virtual_time
async def test_restart_leaves_a_loop_alone_that_the_watchdog_has_restored(loop, is_restored):
    plant = Equipment()
    harness = await start_tuned_harness(plant, loop)
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(PULSE_START + 100)
    harness.agent.terminate()
    harness.watchdog_task = asyncio.create_task(harness.agent.create_watchdog().run())
    await sleep_until(HOLD_START + (CAP_SECONDS + 100 if is_restored else 500))
    assert plant.value == (TUNED if is_restored else NEUTRAL)
    if is_restored:
        plant.set_value(20.0)  # As an operator or a resumed controller does.
    await harness.start_agent(read_parameters=plant.read_parameters, max_apply_seconds=5)
    await run_idle_trials(harness.agent, get_time() + 300)
    assert plant.value == (20.0 if is_restored else TUNED)


@pytest.mark.parametrize("is_watchdog_restarted", [False, True])
@use_virtual_time
async def test_watchdog_does_not_repeat_its_restore_while_a_new_agent_saves_its_marker(is_watchdog_restarted):
    plant = Equipment()
    harness = await start_tuned_harness(plant, storage=EncodingStorage())
    harness.watchdog_task = asyncio.create_task(harness.agent.create_watchdog().run())
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(PULSE_START + 100)
    harness.agent.terminate()
    await sleep_until(HOLD_START + CAP_SECONDS + 100)
    harness.storage.save_seconds = TRIAL_SECONDS
    await harness.start_agent(read_parameters=plant.read_parameters, max_apply_seconds=5)
    if is_watchdog_restarted:
        harness.watchdog_task.cancel()
        harness.watchdog_task = asyncio.create_task(harness.agent.create_watchdog().run())
    async with harness.agent.trial():
        plant.set_value(20.0)
        await asyncio.sleep(TRIAL_SECONDS)
    assert plant.value == 20.0
