"""P7 for a second controller: it is paused only during a hold, and is resumed after any failure."""

import asyncio
import math

import pytest

from tests.agent.harness import (
    HIGH,
    HOLD_END,
    HOLD_START,
    PULSE_END,
    PULSE_START,
    SETTINGS,
    TUNED,
    Harness,
    get_time,
    sleep_until,
    use_virtual_time,
)
from vantra import Actuation
from vantra.agent.marker import MemoryMarkerStorage
from vantra.protocol.messages import StopConfirmed, StopState
from vantra.protocol.records import VoidReason


class ControlledHarness(Harness):
    """A controller resets the parameter every second unless it is paused."""

    is_paused = False
    pause_seconds = resume_seconds = 1.0
    resume_fails_until = -math.inf

    async def run_controller(self):
        while True:
            if not self.is_paused and self.plant.writes[-1].value != TUNED:
                self.plant.apply(Actuation({"setpoint": TUNED}))
            await asyncio.sleep(1)

    async def pause_controller(self):
        await asyncio.sleep(self.pause_seconds)
        self.is_paused = True

    async def resume_controller(self):
        await asyncio.sleep(self.resume_seconds)
        if get_time() < self.resume_fails_until:
            raise ConnectionError
        self.is_paused = False

    async def start_agent(self):
        await super().start_agent(
            read_parameters=self.plant.read_parameters,
            pause_controller=self.pause_controller,
            resume_controller=self.resume_controller,
        )


async def start_round(until=PULSE_START + 50):
    harness = ControlledHarness()
    harness.controller_task = asyncio.create_task(harness.run_controller())
    await harness.start_agent()
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(until)
    assert harness.is_paused == (until > HOLD_START)
    return harness


@use_virtual_time
async def test_controller_is_paused_for_the_hold():
    harness = await start_round()
    await sleep_until(HOLD_END + 3)
    assert harness.plant.get_value_at(PULSE_END - 1) == HIGH
    assert harness.service.list_void_reasons() == [None]
    assert not harness.is_paused
    assert harness.storage.load_marker().resume_deadline is None


@use_virtual_time
async def test_failed_resume_is_repeated_and_delays_the_confirmation_of_a_stop():
    harness = await start_round()
    harness.resume_fails_until = 1500
    harness.service.send_message(StopState(("stop-1",)))
    await sleep_until(1510)
    assert not harness.is_paused
    assert harness.service.list_times(StopConfirmed) == [pytest.approx(1505, abs=5)]


@pytest.mark.parametrize("pause_seconds", [40, 500])
@use_virtual_time
async def test_pause_that_takes_effect_after_its_timeout_is_reverted(pause_seconds):
    harness = await start_round(until=100)
    harness.pause_seconds = pause_seconds
    await sleep_until(HOLD_START + pause_seconds)
    assert harness.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR]
    assert (harness.is_paused, harness.plant.list_values()) == (False, [])


@use_virtual_time
async def test_close_waits_for_a_slow_resume():
    harness = await start_round()
    harness.resume_seconds = 10
    await harness.agent.close()
    assert not harness.is_paused


@pytest.mark.parametrize("is_marker_lost", [False, True])
@use_virtual_time
async def test_replacement_resumes_the_controller_without_a_coordinator(is_marker_lost):
    harness = await start_round()
    harness.agent.terminate()
    harness.service.disconnect_agent()
    if is_marker_lost:
        harness.storage = MemoryMarkerStorage()
    await harness.start_agent()
    await asyncio.sleep(3)
    assert not harness.is_paused


@pytest.mark.parametrize("can_write", [True, False])
@pytest.mark.parametrize("is_stopped", [False, True])
@use_virtual_time
async def test_watchdog_resumes_the_controller_by_the_cap(is_stopped, can_write):
    harness = await start_round()
    harness.agent.terminate()
    if is_stopped:
        harness.storage.acquire_lock()
    if not can_write:
        harness.plant.writes = tuple(harness.plant.writes)
        harness.controller_task.cancel()
    harness.watchdog_task = asyncio.create_task(harness.agent.create_watchdog().run())
    await asyncio.sleep(30)
    assert harness.is_paused == is_stopped
    await sleep_until(HOLD_START - 15 + SETTINGS.max_hold_seconds)
    assert not harness.is_paused
