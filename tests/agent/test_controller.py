"""P7 for a second controller: it is paused only during a hold, and is resumed after any failure."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from tests.agent.equipment import TRIAL_SECONDS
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
    start_push,
    start_watchdog,
    use_virtual_time,
)
from tests.agent.test_scraped_readback import ScrapedEquipment
from vantra import Actuation
from vantra.agent.limits import OwnerLimits
from vantra.agent.marker import MemoryMarkerStorage
from vantra.protocol.messages import ReleaseLease, StopConfirmed, StopState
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


@pytest.mark.parametrize("resume_seconds", [20, 100])
@use_virtual_time
async def test_resume_that_takes_several_trials_is_not_cancelled(resume_seconds):
    harness = await start_round()
    harness.resume_seconds = resume_seconds
    await sleep_until(HOLD_END + resume_seconds + 1)
    assert not harness.is_paused
    await asyncio.sleep(resume_seconds + 20)
    assert harness.storage.load_marker().resume_deadline is None
    harness.service.assign_round([(3100, 3200)], round_id=2, hold=(3000, 3300))
    await sleep_until(3300)
    assert harness.service.list_void_reasons() == [None, None]


@use_virtual_time
async def test_resume_that_hangs_is_repeated_and_refuses_holds_for_a_bounded_time():
    harness = await start_round()
    harness.resume_seconds = math.inf
    await sleep_until(HOLD_END + 100)
    harness.resume_seconds = 1
    await asyncio.sleep(1.25 * TRIAL_SECONDS + 2)
    assert not harness.is_paused
    harness.service.assign_round([(4100, 4200)], round_id=2, hold=(4000, 4300))
    await sleep_until(4300)
    assert harness.service.list_void_reasons() == [None, None]


@pytest.mark.parametrize("resume_seconds", [20, math.inf])
@use_virtual_time
async def test_close_waits_a_bounded_time_for_a_resume_of_over_a_trial(resume_seconds):
    harness = await start_round()
    harness.resume_seconds = resume_seconds
    async with asyncio.timeout(6 * TRIAL_SECONDS):
        await harness.agent.close()
    assert harness.is_paused == (resume_seconds == math.inf)


@pytest.mark.parametrize("raises_timeout", [False, True])
@use_virtual_time
async def test_hold_is_refused_while_a_resume_may_still_take_effect(raises_timeout):
    async def resume_controller():
        """Like a request, the first resume after a hold takes effect even if its caller gives up."""
        seconds = next(delays, 1) if harness.is_paused else 1
        asyncio.get_running_loop().call_later(seconds, setattr, harness, "is_paused", False)
        if raises_timeout and seconds > 1:
            raise TimeoutError
        await asyncio.sleep(seconds)

    harness, delays = ControlledHarness(settings=replace(SETTINGS, min_rest_seconds=10)), iter([85])
    harness.resume_controller = resume_controller
    await harness.start_agent()
    harness.service.assign_round(hold=(HOLD_START, HOLD_START + 100))
    harness.service.assign_round(round_id=2, hold=(HOLD_START + 160, HOLD_START + 300))
    harness.service.assign_round(round_id=3, hold=(HOLD_START + 400, HOLD_START + 500))
    await sleep_until(HOLD_END)
    reasons = [observation.abort_reason for observation in harness.service.list_observations()]
    assert reasons == [None, VoidReason.ACTUATOR_ERROR, None]


async def start_scraped_round(scrape_seconds, hold_end=HOLD_END, **options):
    """Once it is resumed, the controller keeps another value than before the hold."""

    def resume_controller():
        if harness.is_paused:
            harness.is_paused, harness.resumed_at = False, get_time()

    async def run_controller():
        await sleep_until(HOLD_START)
        while True:
            if not harness.is_paused and plant.value != TUNED + 0.5:
                plant.set_value(TUNED + 0.5)
            await asyncio.sleep(1)

    plant = ScrapedEquipment(scrape_seconds)
    harness = Harness(plant=plant)
    harness.is_paused = False
    harness.options = {
        "read_parameters": plant.read_parameters,
        "pause_controller": lambda: setattr(harness, "is_paused", True),
        "resume_controller": resume_controller,
        **options,
    }
    await harness.start_agent(**harness.options)
    harness.tasks = [
        asyncio.create_task(x) for x in (run_controller(), harness.agent.create_watchdog().run())
    ]
    harness.service.assign_round([(PULSE_START, PULSE_END)], hold=(HOLD_START, hold_end))
    return harness


@pytest.mark.parametrize("max_apply_seconds", [5, 100])
@pytest.mark.parametrize("kill_time", [PULSE_START + 50, PULSE_START + 80, PULSE_END + 200])
@pytest.mark.parametrize("scrape_seconds", [10, 60, 120])
@use_virtual_time
async def test_watchdog_resumes_the_controller_after_a_sample_of_its_restore(
    scrape_seconds, kill_time, max_apply_seconds
):
    harness = await start_scraped_round(scrape_seconds, max_apply_seconds=max_apply_seconds)
    await sleep_until(kill_time)
    harness.agent.terminate()
    await sleep_until(HOLD_START + SETTINGS.max_hold_seconds + 200)
    assert harness.resumed_at <= kill_time + max_apply_seconds + scrape_seconds + 2 * TRIAL_SECONDS
    assert harness.plant.list_values(since=harness.resumed_at + 0.001) in ([], [TUNED + 0.5])
    assert harness.service.list_messages(ReleaseLease)


@pytest.mark.parametrize("kill_time", [PULSE_START + 50, PULSE_START + 80, PULSE_END + 200])
@pytest.mark.parametrize("scrape_seconds", [10, 60, 120])
@use_virtual_time
async def test_replacement_resumes_the_controller_after_a_sample_of_its_return(scrape_seconds, kill_time):
    harness = await start_scraped_round(scrape_seconds, max_apply_seconds=5)
    await sleep_until(kill_time)
    harness.agent.terminate()
    await harness.start_agent(**harness.options)
    await sleep_until(kill_time + 1000)
    assert harness.resumed_at <= kill_time + scrape_seconds + 2 * TRIAL_SECONDS
    assert harness.plant.list_values(since=harness.resumed_at + 2 * TRIAL_SECONDS) == []
    assert harness.plant.value == TUNED + 0.5 and harness.service.list_messages(ReleaseLease)


@pytest.mark.parametrize("is_stopped", [False, True])
@use_virtual_time
async def test_watchdog_leaves_a_controller_alone_that_it_resumes_at_the_cap_without_a_sample(is_stopped):
    harness = await start_scraped_round(120, HOLD_START + 1700, max_apply_seconds=5)
    await sleep_until(HOLD_START - 1)
    cap_time = get_time() + harness.storage.load_marker().resume_deadline - harness.clock.get_time()
    await sleep_until(HOLD_START + 1650)
    harness.plant.scrape_seconds, harness.plant.phase = 200, get_time() - 1
    harness.agent.terminate()
    if is_stopped:
        harness.storage.acquire_lock()
    await sleep_until(cap_time + 300)
    assert harness.resumed_at <= cap_time
    assert harness.plant.list_values(since=cap_time + 1) == []


@pytest.mark.parametrize("is_reported", [False, True])
@use_virtual_time
async def test_restarted_watchdog_reports_a_recorded_restore_without_repeating_it(is_reported):
    harness = await start_push(max_apply_seconds=5)
    harness.agent.terminate()
    harness.service.is_reachable = is_reported
    start_watchdog(harness, owner_limits=OwnerLimits(max_apply_seconds=5))
    await sleep_until(HOLD_START + SETTINGS.max_hold_seconds)
    assert harness.plant.list_values()[-1] == TUNED
    harness.watchdog_task.cancel()
    harness.plant.apply(Actuation({"setpoint": TUNED + 0.5}))
    harness.service.is_reachable = True
    start_watchdog(harness)
    await asyncio.sleep(300)
    assert harness.plant.list_values()[-1] == TUNED + 0.5
    assert harness.service.list_messages(ReleaseLease)
