"""A read-back whose samples are dated, and rarer than one a trial."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.agent.equipment import TRIAL_SECONDS, Equipment, compute_slew_excess, create_ramping_loop
from tests.agent.harness import (
    HIGH,
    HOLD_END,
    HOLD_START,
    LOOP,
    NEUTRAL,
    PULSE_END,
    PULSE_START,
    SERVICE_OFFSET,
    SETTINGS,
    TUNED,
    get_time,
    sleep_until,
    start_harness,
    use_virtual_time,
)
from tests.agent.test_restores import start_tuned_harness
from tests.coordinator.sweep_harness import SweepHarness, build_loop
from vantra import DatedReading
from vantra.fleet.model import Parameter
from vantra.protocol.messages import CancelRound, ReleaseLease, StopConfirmed, StopState
from vantra.protocol.records import VoidReason
from vantra.simulation.virtual import loop_host
from vantra.simulation.virtual.agent import VirtualAgent


class ScrapedEquipment(Equipment):
    def __init__(self, scrape_seconds, convert=float, phase=7.0):
        super().__init__(convert)
        self.scrape_seconds, self.phase = scrape_seconds, phase
        self.ignores_write = lambda: False

    async def apply(self, actuation):
        if not self.ignores_write():
            await super().apply(actuation)

    def read_parameters(self):
        scraped_at = get_time() - (get_time() - self.phase) % self.scrape_seconds
        return {"setpoint": DatedReading(self.get_value_at(scraped_at), scraped_at, get_time())}


async def start_round(plant, loop=LOOP, pulses=((PULSE_START, PULSE_END),), **options):
    harness = await start_tuned_harness(plant, loop, **options)
    harness.service.assign_round(pulses)
    return harness


@pytest.mark.parametrize("is_recorded", [False, True])
@pytest.mark.parametrize("loop", [LOOP, create_ramping_loop()])
@use_virtual_time
async def test_push_counts(loop, is_recorded):
    plant = ScrapedEquipment(60)
    harness = await start_round(plant, loop, is_recorded=is_recorded)
    await sleep_until(HOLD_END + 30)
    assert harness.service.list_void_reasons() == [None]
    [observation] = harness.service.list_observations()
    assert (observation.abort_reason, observation.end) == (None, HOLD_END + SERVICE_OFFSET)
    assert plant.value == TUNED and not harness.agent.is_held


@pytest.mark.parametrize(
    ("scrape_seconds", "rate", "is_recorded"),
    [(23, None, True), (30, 0.05, True), (60, None, True), (60, None, False), (60, 0.05, False)],
)
def test_senders_get_their_verdicts_from_the_real_service(scrape_seconds, rate, is_recorded, monkeypatch):
    def create_agent(loop_id, read_parameters, **options):
        def scrape_parameters():
            samples.append((get_time(), harness.loops[loop_id].plant_client.read_parameters()["cap"]))
            event_loop.call_later(scrape_seconds, scrape_parameters)

        def read_sample():
            time, value = samples[-1] if samples else (0.0, None)
            return {"cap": None if value is None else DatedReading(value, time, get_time())}

        samples, event_loop = [], asyncio.get_running_loop()
        event_loop.call_later(1, scrape_parameters)
        agent = VirtualAgent(loop_id, read_parameters=read_sample, **options)
        if not is_recorded:
            agent.record_parameters = lambda _: None
        return agent

    monkeypatch.setattr(loop_host, "VirtualAgent", create_agent)
    monkeypatch.setattr(loop_host.LoopHost, "batches_reads", False)
    harness = SweepHarness([build_loop(x, parameters={"cap": Parameter(0, 1, 2, rate)}) for x in "abc"])

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        await harness.assert_complete_map()


@pytest.mark.parametrize("pulse_seconds", [15, 200])
@pytest.mark.parametrize("stuck_time", [PULSE_START - 1, PULSE_START + 1])
@use_virtual_time
async def test_actuator_that_ignores_an_edge_gives_no_evidence(stuck_time, pulse_seconds):
    plant = ScrapedEquipment(60, phase=15)  # It has no sample from the short pulse.
    plant.ignores_write = lambda: get_time() > stuck_time
    harness = await start_round(plant, pulses=[(PULSE_START, PULSE_START + pulse_seconds)])
    await sleep_until(HOLD_END + 100)
    [observation] = harness.service.list_observations()
    is_truncated = observation.end - SERVICE_OFFSET < PULSE_START + pulse_seconds
    assert is_truncated or harness.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR]


@pytest.mark.parametrize(("write_time", "value"), [(PULSE_START + 100, 20.0), (PULSE_END + 100, TUNED)])
@use_virtual_time
async def test_sample_of_another_writer_ends_the_hold_at_the_sample_before(write_time, value):
    plant = ScrapedEquipment(60)
    harness = await start_round(plant)
    await sleep_until(write_time)
    plant.set_value(value)
    await sleep_until(HOLD_END)
    [observation] = harness.service.list_observations()
    assert observation.abort_reason is VoidReason.ACTUATOR_ERROR
    assert write_time - 61 <= observation.end - SERVICE_OFFSET <= write_time


@use_virtual_time
async def test_release_has_the_rounded_value_that_a_sample_shows():
    harness = await start_round(ScrapedEquipment(60, lambda value: min(value, HIGH - 0.4)))
    await sleep_until(HOLD_END)
    [release] = harness.service.list_messages(ReleaseLease)
    assert (release.void_reason, release.applied_fraction) == (None, 0.9)


@pytest.mark.parametrize("ending", ["watchdog", "restart", "abort"])
@use_virtual_time
async def test_sample_from_before_the_push_is_no_proof_of_neutral(ending):
    plant = ScrapedEquipment(60, phase=PULSE_START - 1)
    harness = await start_round(plant, max_apply_seconds=0)
    await sleep_until(PULSE_START + 5)
    plant.ignores_write = lambda: get_time() < PULSE_END
    if ending == "abort":
        harness.agent.abort_experiment()
    else:
        harness.agent.terminate()
    if ending == "watchdog":
        harness.watchdog_task = asyncio.create_task(harness.agent.create_watchdog().run())
    elif ending == "restart":
        await harness.start_agent(read_parameters=plant.read_parameters, max_apply_seconds=0)
    await sleep_until(PULSE_END - 1)
    assert plant.value == HIGH and not harness.service.list_messages(ReleaseLease)
    await sleep_until(PULSE_END + 200)
    assert plant.value <= NEUTRAL and harness.service.list_messages(ReleaseLease)


@pytest.mark.parametrize("ending", ["watchdog", "restart"])
@pytest.mark.parametrize("kill_time", [PULSE_START + 25, PULSE_END + 25])
@use_virtual_time
async def test_ramp_of_a_dead_agent_continues_from_a_later_sample(kill_time, ending):
    plant = ScrapedEquipment(60, phase=kill_time - 30)
    harness = await start_round(plant, create_ramping_loop())
    await sleep_until(kill_time)
    harness.agent.terminate()
    last_value = plant.value
    if ending == "watchdog":
        harness.watchdog_task = asyncio.create_task(harness.agent.create_watchdog().run())
    else:
        await harness.start_agent(read_parameters=plant.read_parameters, max_apply_seconds=5)
    await sleep_until(kill_time + 200)
    assert NEUTRAL < last_value < HIGH and max(plant.list_values(since=kill_time)) <= last_value
    assert compute_slew_excess(plant.list_writes(), 0.1) <= 0.61
    assert plant.value <= NEUTRAL and harness.service.list_messages(ReleaseLease)


@use_virtual_time
async def test_watchdog_ends_a_push_although_no_later_sample_comes():
    plant = ScrapedEquipment(60)
    harness = await start_round(plant, create_ramping_loop())
    await sleep_until(PULSE_END - 10)
    plant.scrape_seconds, plant.phase = 10_000, get_time() - 1
    harness.agent.terminate()
    harness.watchdog_task = asyncio.create_task(harness.agent.create_watchdog().run())
    await sleep_until(PULSE_END + 20 * TRIAL_SECONDS)
    assert plant.value <= NEUTRAL


@pytest.mark.parametrize("scrape_seconds", [60, 120])
@use_virtual_time
async def test_close_waits_for_the_sample_that_proves_neutral(scrape_seconds):
    plant = ScrapedEquipment(scrape_seconds, phase=PULSE_START + 4)
    harness = await start_round(plant)
    await sleep_until(PULSE_START + 5)
    await harness.agent.close()
    assert plant.value == TUNED and harness.service.list_messages(ReleaseLease)
    assert get_time() <= PULSE_START + 5 + scrape_seconds + 2 * TRIAL_SECONDS


async def run_recorded_trials(harness, plant, start_times):
    while True:
        async with harness.agent.trial():
            start_times.append(get_time())
            plant.set_value(value := TUNED + len(start_times) % 7 / 4)
            harness.agent.record_parameters({"setpoint": value})
            await asyncio.sleep(TRIAL_SECONDS)


@pytest.mark.parametrize("message", [StopState(("stop-1",)), CancelRound(1)])
@pytest.mark.parametrize("is_stuck", [False, True])
@pytest.mark.parametrize(("loop", "ramp_seconds"), [(LOOP, 0), (create_ramping_loop(), 50)])
@pytest.mark.parametrize("scrape_seconds", [60, 120])
@use_virtual_time
async def test_tuner_resumes_after_a_stop_and_a_later_sample_confirms_it(
    scrape_seconds, loop, ramp_seconds, is_stuck, message
):
    stop_time, start_times = PULSE_START + 100, []
    plant = ScrapedEquipment(scrape_seconds, phase=stop_time - 1)
    harness = await start_round(plant, loop)
    await sleep_until(HOLD_START + 1)
    harness.tuner_task = asyncio.create_task(run_recorded_trials(harness, plant, start_times))
    await sleep_until(stop_time)
    if is_stuck:
        plant.convert = lambda _: HIGH
    harness.service.send_message(message)
    await sleep_until(stop_time + ramp_seconds + scrape_seconds + 2 * TRIAL_SECONDS)
    assert start_times[0] <= stop_time + ramp_seconds + 2 * TRIAL_SECONDS
    assert bool(harness.service.list_messages(ReleaseLease)) != is_stuck
    is_confirmed = any(x.stop_ids for x in harness.service.list_messages(StopConfirmed))
    assert is_confirmed == (isinstance(message, StopState) and not is_stuck)
    writes = [write for write in plant.list_writes() if write.time < start_times[0]]
    assert not ramp_seconds or is_stuck or compute_slew_excess(writes, 0.1) <= 0.61


@pytest.mark.xfail(strict=True, reason="scraped_readback_delays_resume_after_stop")
@use_virtual_time
async def test_tuner_without_records_resumes_within_two_trials_of_a_stop():
    plant = ScrapedEquipment(60, phase=PULSE_START + 99)
    harness = await start_round(plant, is_recorded=False)
    await sleep_until(PULSE_START + 100)
    harness.service.send_message(StopState(("stop-1",)))
    await asyncio.sleep(2 * TRIAL_SECONDS)
    assert not harness.agent.is_held


@use_virtual_time
async def test_sample_of_a_settling_actuator_is_not_its_rounding():
    plant = ScrapedEquipment(60, phase=PULSE_START + 3)
    get_settled_value = plant.get_value_at
    plant.get_value_at = lambda time: sum(get_settled_value(time - delay) for delay in (0, 1, 2, 4)) / 4
    harness = await start_round(plant)
    await sleep_until(HOLD_END)
    [release] = harness.service.list_messages(ReleaseLease)
    assert (release.void_reason, release.applied_fraction) == (None, 1)


@use_virtual_time
async def test_outage_of_the_source_prolongs_only_the_next_hold():
    plant = ScrapedEquipment(60)
    harness = await start_round(plant, pulses=[(PULSE_START, PULSE_START + 100)], is_recorded=False)
    await sleep_until(PULSE_END)
    plant.scrape_seconds, plant.phase = 10_000, PULSE_END
    await sleep_until(HOLD_END)
    plant.scrape_seconds = 60
    for round_id, start in ((2, 5000), (3, 10_000)):
        harness.service.assign_round(round_id=round_id, hold=(start, start + 300))
        await sleep_until(start - 60 - 3 * TRIAL_SECONDS)
        assert round_id == 2 or not harness.agent.is_held
        await sleep_until(start + 1)
        assert harness.agent.is_held
        await sleep_until(start + 400)


@pytest.mark.parametrize("edge_time", [PULSE_START, PULSE_END])
@use_virtual_time
async def test_slow_scrape_may_show_the_edge_that_follows_its_timestamp(edge_time):
    def read_parameters():
        scraped_at = get_time() - scrape_seconds - (get_time() - scrape_seconds - edge_time + 5) % 60
        value = plant.get_value_at(scraped_at + scrape_seconds)
        return {"setpoint": DatedReading(value, scraped_at, get_time())}

    plant, scrape_seconds = Equipment(), 0.6 * TRIAL_SECONDS
    harness = await start_round(plant, read_parameters=read_parameters)
    await sleep_until(HOLD_END + 30)
    assert harness.service.list_void_reasons() == [None]
    assert harness.service.list_observations()[0].abort_reason is None


@pytest.mark.parametrize("is_recorded", [True, False])
@pytest.mark.parametrize("ramp_seconds", [0, 2 * TRIAL_SECONDS])
@use_virtual_time
async def test_ramp_does_not_continue_from_a_position_that_the_tuner_has_replaced(ramp_seconds, is_recorded):
    plant = ScrapedEquipment(60)
    harness = await start_round(plant, create_ramping_loop())
    await sleep_until(PULSE_END - 10)
    plant.rejects_write = lambda: True
    await sleep_until(HOLD_END + 608)
    async with harness.agent.trial():
        plant.rejects_write = lambda: False
        await asyncio.sleep(ramp_seconds)
        assert plant.value > NEUTRAL
        plant.set_value(TUNED)
        if is_recorded:
            harness.agent.record_parameters({"setpoint": TUNED})
    written_at = get_time()
    await asyncio.sleep(200)
    assert set(plant.list_values(since=written_at)) == {TUNED}
    assert harness.service.list_messages(ReleaseLease)


@pytest.mark.parametrize(("apply_seconds", "read_seconds"), [(0, 3), (2.5, 1.5), (6.5, 0)])
@pytest.mark.parametrize("phase", [0.3, 1.1, 1.9])
@use_virtual_time
async def test_push_counts_with_frequent_samples_and_slow_calls(phase, apply_seconds, read_seconds):
    async def read_parameters():
        await asyncio.sleep(read_seconds)
        return plant.read_parameters()

    plant = ScrapedEquipment(2, phase=phase)
    plant.apply_seconds = apply_seconds
    harness = await start_round(plant, read_parameters=read_parameters)
    await sleep_until(HOLD_END + 30)
    assert harness.service.list_void_reasons() == [None]


@use_virtual_time
async def test_restarted_agent_awaits_no_sample_of_its_restore_beyond_the_cap():
    plant = ScrapedEquipment(60)
    harness = await start_tuned_harness(plant, replace(LOOP, min_dwell_seconds=100))
    harness.service.assign_round(hold=(HOLD_START, HOLD_START + 1550))
    await sleep_until(HOLD_START + 1540)
    plant.scrape_seconds, plant.phase = 280, get_time()
    cap_seconds = harness.storage.load_marker().hold.deadline - harness.clock.get_time()
    harness.agent.terminate()
    await harness.start_agent(read_parameters=plant.read_parameters, max_apply_seconds=5)
    await asyncio.sleep(cap_seconds)
    assert plant.value == TUNED and not harness.agent.is_held


async def start_short_trials(plant, scrape_seconds, loop=LOOP):
    """Trials last 1 s and the pulse 5 s. Samples arrive 4 s after their timestamps."""

    def read_parameters():
        scraped_at = get_time() // 1 - 4
        value = plant.get_value_at(scraped_at + scrape_seconds)
        return {"setpoint": DatedReading(value, scraped_at, get_time())}

    settings = replace(SETTINGS, trial_seconds=1.0)
    harness = await start_harness(loop, settings=settings, plant=plant, read_parameters=read_parameters)
    harness.service.assign_round([(PULSE_START, PULSE_START + 5)], hold=(PULSE_START - 30, PULSE_START + 30))
    return harness


@pytest.mark.parametrize(
    ("rate", "fraction", "delay_seconds"),
    [(None, 0.2, 1.5), (None, 0, 1.5), (None, 0.2, 3.5), (10, 0.2, 1.5)],
)
@use_virtual_time
async def test_delayed_sample_of_another_writer_before_an_edge_ends_the_hold(rate, fraction, delay_seconds):
    plant = Equipment()
    harness = await start_short_trials(plant, 0, create_ramping_loop(rate))
    await sleep_until(PULSE_START + delay_seconds)
    plant.set_value(NEUTRAL + fraction * (plant.value - NEUTRAL))
    await sleep_until(PULSE_START + 100)
    assert harness.service.list_observations()[0].abort_reason is VoidReason.ACTUATOR_ERROR


@pytest.mark.parametrize("scrape_seconds", [0, 0.6, 3.5])
@use_virtual_time
async def test_scrape_may_last_several_short_trials(scrape_seconds):
    harness = await start_short_trials(Equipment(), scrape_seconds)
    await sleep_until(PULSE_START + 100)
    assert harness.service.list_void_reasons() == [None]
    assert harness.service.list_observations()[0].abort_reason is None
