"""A5 and P7: an unconfirmed return from a push, after the tuner or a controller has resumed."""

import asyncio
import math

import pytest

from tests.agent.equipment import TRIAL_SECONDS, Equipment, create_ramping_loop
from tests.agent.harness import (
    HIGH,
    HOLD_END,
    LOOP,
    LOW,
    NEUTRAL,
    PULSE_START,
    TUNED,
    get_time,
    sleep_until,
    use_virtual_time,
)
from tests.agent.test_restores import run_idle_trials
from tests.agent.test_scraped_readback import ScrapedEquipment, start_round
from tests.agent.test_write_journal import RATE
from vantra import DatedReading
from vantra.protocol.messages import CancelRound, ReleaseLease

FAULT_TIME, RECOVERY_TIME = PULSE_START + 100, HOLD_END + 1000


@pytest.mark.parametrize("has_crashed", [False, True])
@pytest.mark.parametrize("demand", [NEUTRAL + 2, HIGH])
@use_virtual_time
async def test_ramp_yields_to_a_controller_that_keeps_another_value(demand, has_crashed):
    async def run_controller():
        await sleep_until(FAULT_TIME + 1)
        while True:
            if not pauses:
                plant.set_value(min(demand, plant.value + 1.5))
            await asyncio.sleep(TRIAL_SECONDS)

    async def apply(actuation):
        await plant.apply(actuation)
        write_times.append(get_time())

    plant, pauses, write_times = Equipment(), [], []
    options = {"pause_controller": lambda: pauses.append(True), "resume_controller": pauses.clear}
    harness = await start_round(plant, create_ramping_loop(RATE), apply=apply, **options)
    harness.tasks = [
        asyncio.create_task(x) for x in (run_controller(), harness.agent.create_watchdog().run())
    ]
    await sleep_until(FAULT_TIME)
    plant.rejects_write = lambda: get_time() < RECOVERY_TIME
    if has_crashed:
        harness.agent.terminate()
    else:
        harness.service.send_message(CancelRound(1))
    await sleep_until(RECOVERY_TIME + 300)
    assert write_times[-1] < RECOVERY_TIME + (HIGH - TUNED) / RATE + TRIAL_SECONDS
    assert plant.value == demand and harness.service.list_messages(ReleaseLease)


@pytest.mark.parametrize(("ending", "max_apply_seconds"), [("restart", 5), ("restart", None), ("close", 5)])
@use_virtual_time
async def test_restarted_agent_yields_to_a_controller_after_an_outage(ending, max_apply_seconds):
    """Without `max_apply_seconds`, the predecessor's last write may land at any time, so no proof exists."""

    async def run_controller():
        await sleep_until(RECOVERY_TIME)
        while True:
            if not pauses:
                plant.set_value(NEUTRAL + 2)
            await asyncio.sleep(0.97 * TRIAL_SECONDS)

    async def apply(actuation):
        await plant.apply(actuation)
        write_times.append(get_time())

    plant, pauses, write_times = Equipment(), [], []
    options = {"pause_controller": lambda: pauses.append(True), "resume_controller": pauses.clear}
    harness = await start_round(plant, create_ramping_loop(RATE), apply=apply, **options)
    harness.tasks = [
        asyncio.create_task(x) for x in (run_controller(), harness.agent.create_watchdog().run())
    ]
    await sleep_until(FAULT_TIME)
    plant.rejects_write = lambda: get_time() < RECOVERY_TIME
    if ending == "close":
        await harness.agent.close()
    else:
        harness.agent.terminate()
        await asyncio.sleep(30)
        options |= {"read_parameters": plant.read_parameters, "max_apply_seconds": max_apply_seconds}
        await harness.start_agent(apply=apply, **options)
    await sleep_until(RECOVERY_TIME + 600)
    assert write_times[-1] < RECOVERY_TIME + 300
    assert plant.value == NEUTRAL + 2
    assert bool(harness.service.list_messages(ReleaseLease)) == (max_apply_seconds is not None)


@use_virtual_time
async def test_ramp_does_not_yield_to_a_lagging_actuator():
    plant = Equipment()
    options = {"pause_controller": lambda: None, "resume_controller": lambda: None}
    options["read_parameters"] = lambda: {"setpoint": plant.get_value_at(get_time() - 2)}
    harness = await start_round(plant, create_ramping_loop(RATE), **options)
    await sleep_until(FAULT_TIME)
    plant.rejects_write = lambda: get_time() < RECOVERY_TIME
    await sleep_until(RECOVERY_TIME + 300)
    assert plant.value == TUNED and harness.service.list_messages(ReleaseLease)


@pytest.mark.parametrize("fault", ["error", "missing", "frozen"])
@pytest.mark.parametrize("is_recorded", [False, True])
@pytest.mark.parametrize("loop", [LOOP, create_ramping_loop(RATE)])
@use_virtual_time
async def test_trials_are_undisturbed_in_an_outage_of_the_readback(loop, is_recorded, fault):
    def read_parameters():
        if not FAULT_TIME < get_time() < RECOVERY_TIME:
            return {"setpoint": plant.value}
        if fault == "error":
            raise ConnectionError("the source is unavailable")
        return {"setpoint": DatedReading(HIGH, FAULT_TIME, get_time()) if fault == "frozen" else None}

    plant = Equipment()
    harness = await start_round(plant, loop, is_recorded=is_recorded, read_parameters=read_parameters)
    harness.watchdog_task = asyncio.create_task(harness.agent.create_watchdog().run())
    await sleep_until(FAULT_TIME)
    harness.service.send_message(CancelRound(1))
    while get_time() < RECOVERY_TIME + 200:
        async with harness.agent.trial() as trial:
            plant.set_value(value := TUNED + math.sin(get_time()) / 2)
            if is_recorded:
                harness.agent.record_parameters({"setpoint": value})
            await asyncio.sleep(TRIAL_SECONDS)
        if RECOVERY_TIME - 400 < get_time() < RECOVERY_TIME:
            assert not trial.is_disturbed and plant.value == value
            assert not harness.service.list_messages(ReleaseLease)
    assert harness.service.list_messages(ReleaseLease) and not trial.is_disturbed


@pytest.mark.parametrize("is_recorded", [False, True])
@use_virtual_time
async def test_ramp_does_not_yield_to_the_default_of_a_restarted_actuator(is_recorded):
    plant = Equipment()
    harness = await start_round(plant, create_ramping_loop(RATE), value=HIGH - 1, is_recorded=is_recorded)
    await sleep_until(FAULT_TIME)
    plant.rejects_write = lambda: get_time() < RECOVERY_TIME
    await run_idle_trials(harness.agent, RECOVERY_TIME)
    plant.set_value(LOW)
    await run_idle_trials(harness.agent, RECOVERY_TIME + 300)
    assert plant.value == HIGH - 1 and harness.service.list_messages(ReleaseLease)


async def start_readback_outage():
    plant = Equipment()
    harness = await start_round(plant)
    await sleep_until(FAULT_TIME)
    plant.fails_read = lambda: True
    return harness


@use_virtual_time
async def test_close_does_not_wait_for_an_unavailable_readback():
    harness = await start_readback_outage()
    await sleep_until(HOLD_END)
    async with harness.agent.trial():
        harness.agent.record_parameters({"setpoint": LOW})
    async with asyncio.timeout(2 * TRIAL_SECONDS):
        await harness.agent.close()


@pytest.mark.parametrize("read_seconds", [0, 3, 4, 5, 6])
@pytest.mark.parametrize("idle_seconds", [0, 20, 120])
@use_virtual_time
async def test_replacement_restores_in_an_outage_of_the_readback(idle_seconds, read_seconds):
    harness = await start_readback_outage()
    harness.plant.read_seconds = read_seconds
    harness.agent.terminate()
    await harness.start_agent(read_parameters=harness.plant.read_parameters, max_apply_seconds=5)
    await asyncio.sleep(idle_seconds)
    await run_idle_trials(harness.agent, FAULT_TIME + 200)
    assert harness.plant.value == TUNED


@pytest.mark.parametrize("scrape_seconds", [1, 60])
@use_virtual_time
async def test_readback_that_is_always_late_proves_neutral(scrape_seconds):
    def read_parameters():
        time = (get_time() - delay_seconds) // scrape_seconds * scrape_seconds
        return {"setpoint": DatedReading(plant.get_value_at(time), time, get_time())}

    plant, delay_seconds = Equipment(), 30 * TRIAL_SECONDS
    harness = await start_round(plant, read_parameters=read_parameters)
    await sleep_until(FAULT_TIME)
    assert plant.value == HIGH
    harness.service.send_message(CancelRound(1))
    await run_idle_trials(harness.agent, FAULT_TIME + delay_seconds + scrape_seconds + 3 * TRIAL_SECONDS)
    assert harness.service.list_messages(ReleaseLease)


@pytest.mark.parametrize("scrape_seconds", [7, 15, 60])
@use_virtual_time
async def test_return_is_repeated_while_each_new_sample_contradicts_it(scrape_seconds):
    plant = ScrapedEquipment(scrape_seconds)
    harness = await start_round(plant, create_ramping_loop(RATE))
    await sleep_until(FAULT_TIME)
    plant.ignores_write = lambda: get_time() < RECOVERY_TIME
    harness.service.send_message(CancelRound(1))
    await run_idle_trials(harness.agent, RECOVERY_TIME + 400)
    assert plant.value == TUNED and harness.service.list_messages(ReleaseLease)
