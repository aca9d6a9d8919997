"""P7 with a slew limit and a scraped read-back: a process continues the ramp of another from its journal."""

import asyncio
import shutil
from unittest.mock import Mock

import pytest

from tests.agent.equipment import TRIAL_SECONDS, Equipment, compute_slew_excess, create_ramping_loop
from tests.agent.harness import (
    HIGH,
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
)
from tests.agent.test_restores import CAP_SECONDS, start_tuned_harness
from tests.agent.test_scraped_readback import ScrapedEquipment, start_round
from vantra import ActuatorFence
from vantra.agent import write_queue
from vantra.agent.file_storage import FileMarkerStorage
from vantra.agent.marker import WriteRecord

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


@pytest.mark.parametrize("ending", ["kill", "pause", "restart"])
@pytest.mark.parametrize("offset_seconds", [-100, -40, 14])
@pytest.mark.parametrize("value", [LOW, HIGH])
@use_virtual_time
async def test_restore_ends_by_the_cap_without_a_later_sample(value, offset_seconds, ending):
    await run_longest_hold(LAST_HOLD_END + offset_seconds, ending, 120, 1, value)


@pytest.mark.parametrize("pause_seconds", [None, -10, 50, 150])
@use_virtual_time
async def test_long_fall_before_the_cap_is_left_to_the_agent_unless_it_is_paused(pause_seconds):
    plant, ramp_seconds, watchdog_writes = Equipment(), 200, []
    harness = await start_tuned_harness(plant, create_ramping_loop(0.02), LOW)
    apply = plant.apply if pause_seconds else watchdog_writes.append
    start_watchdog(harness, apply=apply, read_parameters=plant.read_parameters)
    hold_start = 2 * HOLD_START
    hold_end = hold_start + CAP_SECONDS - 2 * (TRIAL_SECONDS + ramp_seconds)
    pulse_end = hold_end - ramp_seconds - TRIAL_SECONDS
    harness.service.assign_round([(hold_start + 100, pulse_end)], hold=(hold_start, hold_end))
    if pause_seconds:
        await sleep_until(pulse_end + pause_seconds)
        await replace_agent(harness, "pause")
    await sleep_until(hold_start - TRIAL_SECONDS - ramp_seconds + CAP_SECONDS)
    assert plant.value == LOW and compute_slew_excess(plant.list_writes(), 0.02) <= MAX_SLEW_EXCESS / 5
    assert pause_seconds or (watchdog_writes, harness.service.list_void_reasons()) == ([], [None])


async def start_ramped_push(plant, **fields):
    harness = await start_round(plant, create_ramping_loop(RATE, **fields))
    await sleep_until(PULSE_START + 100)
    return harness


async def kill_watched_agent(harness, read_parameters):
    start_watchdog(harness, read_parameters=read_parameters)
    await asyncio.sleep(0.01)
    harness.agent.terminate()


@use_virtual_time
async def test_watchdog_ends_a_push_without_waiting_for_a_sample():
    plant = ScrapedEquipment(120, phase=PULSE_START + 99)
    harness = await start_ramped_push(plant)
    harness.agent.terminate()
    start_watchdog(harness, read_parameters=plant.read_parameters)
    await asyncio.sleep(RAMP_SECONDS + TRIAL_SECONDS / 3)
    assert plant.value == NEUTRAL


@use_virtual_time
async def test_watchdog_that_sees_the_agent_die_needs_no_recent_sample():
    plant = ScrapedEquipment(120, phase=PULSE_START + 80)
    await kill_watched_agent(await start_ramped_push(plant), plant.read_parameters)
    await asyncio.sleep(RAMP_SECONDS + 2 * TRIAL_SECONDS / 3)
    assert plant.value == NEUTRAL and compute_slew_excess(plant.list_writes(), RATE) <= MAX_SLEW_EXCESS


@use_virtual_time
async def test_restarted_watchdog_continues_the_ramp_of_its_predecessor():
    plant = ScrapedEquipment(120, phase=PULSE_START + 101)
    harness = await start_ramped_push(plant)
    harness.agent.terminate()
    for _ in range(3):
        start_watchdog(harness, read_parameters=plant.read_parameters)
        await asyncio.sleep(TRIAL_SECONDS - 0.1)
        harness.watchdog_task.cancel()
    values = plant.list_values(since=PULSE_START + 100)
    assert values == sorted(values, reverse=True) and plant.value == NEUTRAL


@use_virtual_time
async def test_later_sample_of_another_writer_overrides_the_journal():
    plant = ScrapedEquipment(120, phase=PULSE_START + 110)
    harness = await start_ramped_push(plant)
    harness.agent.terminate()
    plant.set_value(NEUTRAL + 1)
    await sleep_until(PULSE_START + 111)
    start_watchdog(harness, read_parameters=plant.read_parameters)
    await asyncio.sleep(TRIAL_SECONDS)
    assert max(plant.list_values(since=PULSE_START + 110)) < NEUTRAL + 1 and plant.value == NEUTRAL


@use_virtual_time
async def test_push_that_a_fence_has_ended_is_not_written_again():
    plant = ScrapedEquipment(240, phase=PULSE_END - 10)
    plant.fence = ActuatorFence({"setpoint": NEUTRAL})
    harness = await start_ramped_push(plant, fenced_actuator=True)
    harness.agent.terminate()
    await sleep_until(PULSE_END + 100)
    assert plant.value == NEUTRAL
    start_watchdog(harness, read_parameters=plant.read_parameters)
    await asyncio.sleep(TRIAL_SECONDS)
    assert set(plant.list_values(since=PULSE_END + 100)) == {NEUTRAL}


async def test_record_is_loaded_only_under_its_lock_and_a_failed_save_deletes_it(tmp_path, monkeypatch):
    record, storage = WriteRecord(1.0, {"setpoint": HIGH}), FileMarkerStorage("a", tmp_path / "original")
    storage.acquire_lock()
    await storage.save_last_write(record)
    storage.release_lock()
    shutil.copytree(storage.directory, tmp_path / "copy")
    assert FileMarkerStorage("a", storage.directory).load_last_write() == record
    assert FileMarkerStorage("a", tmp_path / "copy").load_last_write() is None
    monkeypatch.setattr(write_queue, "write_atomically", Mock(side_effect=OSError("no space left on device")))
    with pytest.raises(OSError, match="no space"):
        await storage.save_last_write(record)
    assert storage.load_last_write() is None


@pytest.mark.parametrize("successor", ["agent", "watchdog"])
@pytest.mark.parametrize("outage_seconds", [30, 250, 2 * CAP_SECONDS])
@use_virtual_time
async def test_successor_does_not_repeat_a_push_that_an_operator_has_ended(outage_seconds, successor):
    restart_time = PULSE_START + 100 + outage_seconds
    plant = ScrapedEquipment(120, phase=restart_time - 10)
    harness = await start_ramped_push(plant)
    harness.agent.terminate()
    await sleep_until(restart_time - 5)
    plant.set_value(NEUTRAL)
    await sleep_until(restart_time)
    if successor == "agent":
        await harness.start_agent(read_parameters=plant.read_parameters, max_apply_seconds=5)
    else:
        start_watchdog(harness, read_parameters=plant.read_parameters)
    await asyncio.sleep(CAP_SECONDS)
    assert plant.value == TUNED
    assert all(min(NEUTRAL, TUNED) <= x <= max(NEUTRAL, TUNED) for x in plant.list_values(since=restart_time))


@use_virtual_time
async def test_direct_return_without_a_readback_replaces_the_record_of_the_push():
    def read_parameters():
        if get_time() < PULSE_START + 130:
            raise ConnectionError("the source is unavailable")
        return plant.read_parameters()

    plant = ScrapedEquipment(120, phase=PULSE_START + 99)
    harness = await start_ramped_push(plant)
    await kill_watched_agent(harness, read_parameters)
    await asyncio.sleep(200)
    assert set(plant.list_values(since=PULSE_START + 100)) == {NEUTRAL}
    assert harness.storage.load_last_write().values == {"setpoint": NEUTRAL}
