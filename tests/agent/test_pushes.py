"""P1 and P2 at the sender: leases, equipment limits, guardrails and proof of neutral."""

import asyncio
import itertools
import math

import numpy as np
import pytest
from msgspec.structs import replace

from tests.agent.harness import (
    HIGH,
    HOLD_END,
    HOLD_START,
    LOOP,
    LOW,
    NEUTRAL,
    PULSE_END,
    PULSE_START,
    SERVICE_OFFSET,
    TUNED,
    Plant,
    get_time,
    sleep_until,
    start_harness,
    start_push,
    use_virtual_time,
    wait_until,
)
from vantra import WriteRejectedError
from vantra.agent.marker import MemoryMarkerStorage
from vantra.fleet.model import Channel, Parameter
from vantra.protocol.messages import (
    AcquireLease,
    Assignment,
    GuardrailHeartbeat,
    GuardrailViolation,
    Hello,
    LeaseGranted,
    ReleaseLease,
    RenewLease,
    RevokeLease,
    StopState,
    SubmitObservation,
)
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import Experiment, Hold, Pulse, TrainDesign

GUARDED_LOOP = replace(LOOP, channels=(Channel("temperature", min=10, max=30),))
SLOW_LOOP = replace(LOOP, parameters={"setpoint": Parameter(LOW, NEUTRAL, HIGH, max_slew_rate=0.1)})


class DelayingPlant(Plant):
    """The first push takes effect 40 s late. Its call blocks until then, or raises `error` at once."""

    def __init__(self, error=None):
        super().__init__()
        self.error = error

    async def apply(self, actuation):
        if actuation.token != 1:
            return super().apply(actuation)
        if not isinstance(self.error, WriteRejectedError):
            asyncio.get_running_loop().call_later(40, super().apply, actuation)
        if self.error:
            raise self.error
        await asyncio.sleep(40.1)


def revoke_lease(harness, reason):
    incarnation = harness.service.list_messages(Hello)[0].incarnation
    harness.service.send_message(RevokeLease("1-0", 1, incarnation, reason))


@use_virtual_time
async def test_completed_experiment_reports_bounds_on_its_actual_edges():
    harness = await start_harness()
    harness.service.busy_until = PULSE_START - 3
    harness.service.assign_round([(1100, 1115), (1130, 1300)])
    await sleep_until(HOLD_END + 5)
    assert harness.plant.list_values() == [NEUTRAL, HIGH, NEUTRAL, LOW, NEUTRAL, TUNED]
    edges = harness.plant.writes[-5:-1]
    assert [write.token for write in edges] == [1, None, 1, None]
    assert [write.time for write in edges] == pytest.approx([1100, 1115, 1130, 1300], abs=0.1)
    [release] = harness.service.list_messages(ReleaseLease)
    assert (release.token, release.void_reason) == (1, None)
    bounds = [
        b
        for p in release.pulses
        for b in [(p.rise_earliest, p.rise_latest), (p.fall_earliest, p.fall_latest)]
    ]
    for write, (earliest, latest) in zip(edges, bounds, strict=True):
        assert earliest <= write.time + SERVICE_OFFSET <= latest < earliest + 1
    assert len(harness.service.list_messages(RenewLease)) == 4


@use_virtual_time
async def test_grant_after_its_deadline_starts_no_push():
    harness = await start_harness()
    harness.service.ignored_types = AcquireLease
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(PULSE_START + 10)
    harness.service.send_message(LeaseGranted("1-0", 1, SERVICE_OFFSET + 1200))
    await sleep_until(HOLD_END + 5)
    assert harness.plant.list_values() == [NEUTRAL, TUNED]
    assert harness.service.list_void_reasons() == [VoidReason.LATE_GRANT]
    assert harness.service.list_observations()[0].abort_reason is None


@use_virtual_time
async def test_partitioned_sender_returns_to_neutral_before_expiry_and_reports_later():
    harness = await start_push()
    expiry = harness.service.list_times(RenewLease)[-1] + 90
    harness.service.disconnect_agent()
    await sleep_until(2000)
    assert harness.plant.get_value_at(expiry) == NEUTRAL
    harness.service.is_reachable = True
    await asyncio.sleep(5)
    assert harness.service.list_void_reasons() == [VoidReason.LEASE_EXPIRED]
    assert len(harness.service.list_observations()[0].times) == 40


@use_virtual_time
async def test_push_survives_a_failover_and_reports_are_repeated():
    harness = await start_push()
    harness.service.ignored_types = (ReleaseLease, SubmitObservation)
    harness.service.connection.close()
    await sleep_until(2000)
    assert set(harness.service.list_void_reasons()[1:]) == {None}
    assert len(harness.service.list_observations()) > 1


@pytest.mark.parametrize(
    ("error", "max_apply_seconds", "release_delay"),
    [(None, None, 40), (TimeoutError(), 60, 60), (WriteRejectedError(), None, 0)],
)
@use_virtual_time
async def test_proof_waits_until_every_push_write_is_resolved(error, max_apply_seconds, release_delay):
    harness = await start_harness(plant=DelayingPlant(error), max_apply_seconds=max_apply_seconds)
    harness.service.assign_round([(PULSE_START, PULSE_END)], [(1400, 1430)])
    await sleep_until(HOLD_END + 5)
    assert harness.service.list_void_reasons()[1:] == [None]
    release_time = harness.service.list_times(ReleaseLease)[0]
    assert release_time == pytest.approx(PULSE_START + release_delay, abs=1)
    assert harness.plant.get_value_at(release_time) == NEUTRAL
    assert all(write.time < release_time for write in harness.plant.writes if write.token == 1)


@use_virtual_time
async def test_unbounded_write_gives_no_proof_until_an_operator_releases_the_lease():
    harness = await start_harness(plant=DelayingPlant(TimeoutError()))
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(2900)
    assert harness.service.list_void_reasons() == []
    assert harness.plant.get_value_at(PULSE_START + 40 + 15) == NEUTRAL
    assert harness.plant.get_value_at(HOLD_END + 5) == TUNED
    harness.service.assign_round([(3100, 3130)], round_id=2, hold=(3000, 3200))
    await sleep_until(3300)
    assert harness.service.list_messages(ReleaseLease)[-1].pulses


@use_virtual_time
async def test_proof_uses_the_readback():
    class StuckPlant(Plant):
        def apply(self, actuation):
            if not 1200 < get_time() < 2000:
                super().apply(actuation)

    plant = StuckPlant()
    harness = await start_push(plant=plant, read_parameters=plant.read_parameters)
    await sleep_until(1999)
    assert not harness.agent.is_held
    assert harness.service.list_void_reasons() == []
    await sleep_until(2020)
    assert plant.get_value_at(2020) == TUNED
    assert harness.service.list_void_reasons() == [VoidReason.ACTUATOR_ERROR]


@use_virtual_time
async def test_hung_actuator_does_not_block_the_tuner():
    class HangingPlant(Plant):
        def apply(self, actuation):
            return asyncio.Event().wait() if get_time() > 1200 else super().apply(actuation)

    harness = await start_push(plant=HangingPlant())
    async with harness.agent.trial():
        assert get_time() < HOLD_END + 200
    assert harness.service.list_void_reasons() == []


@use_virtual_time
async def test_no_push_without_a_durable_marker():
    class FullStorage(MemoryMarkerStorage):
        def save_marker(self, marker):
            if marker.push:
                raise OSError("no space left on device")

    harness = await start_harness(storage=FullStorage())
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(HOLD_END + 5)
    assert HIGH not in harness.plant.list_values()
    assert harness.service.list_void_reasons() == [VoidReason.LATE_PUSH]


@pytest.mark.parametrize("interruption", [None, "abort", "crash"])
@use_virtual_time
async def test_every_write_respects_the_slew_limit(interruption):
    plant = Plant()
    harness = await start_push(SLOW_LOOP, plant=plant, read_parameters=plant.read_parameters)
    if interruption == "abort":
        harness.agent.abort_experiment()
    elif interruption == "crash":
        harness.agent.terminate()
        await harness.start_agent(read_parameters=plant.read_parameters)
    await sleep_until(HOLD_END + 30)
    writes = [write for write in plant.writes if write.time > 100]
    for earlier, later in itertools.pairwise(writes):
        assert abs(later.value - earlier.value) <= 0.1 * min(later.time - earlier.time, 6) + 1e-9
        is_replacement = interruption == "crash" and later.time >= PULSE_START + 50
        assert (later.token == 1) == (later.value > NEUTRAL and not is_replacement)
    assert writes[-1].value == TUNED
    [reason] = harness.service.list_void_reasons()
    assert (reason is None) == (interruption is None)


@use_virtual_time
async def test_slew_limit_without_readback_refuses_the_hold():
    harness = await start_harness(SLOW_LOOP)
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(HOLD_END)
    assert harness.service.list_void_reasons() == [VoidReason.LOCAL_LIMIT]
    assert harness.plant.list_values() == []


@pytest.mark.parametrize(
    ("reason", "fall_time"), [(VoidReason.CANCELLED, 1220), (VoidReason.GUARDRAIL, 1150)]
)
@use_virtual_time
async def test_only_an_urgent_abort_overrides_the_dwell_time(reason, fall_time):
    loop = replace(LOOP, min_dwell_seconds=120)
    harness = await start_push(loop)
    revoke_lease(harness, reason)
    async with harness.agent.trial():
        fall, restore = harness.plant.writes[-2:]
    assert fall.time == pytest.approx(fall_time, abs=0.1)
    assert restore.time == pytest.approx(HOLD_END, abs=1)
    assert get_time() >= restore.time + 120


@pytest.mark.parametrize(
    ("stop_time", "expected_values"), [(PULSE_START + 50, [NEUTRAL, TUNED]), (PULSE_END + 10, [TUNED])]
)
@use_virtual_time
async def test_emergency_stop_overrides_the_dwell_time_before_the_restore(stop_time, expected_values):
    harness = await start_push(replace(LOOP, min_dwell_seconds=120))
    await sleep_until(stop_time)
    harness.service.send_message(StopState(("stop-1",)))
    await sleep_until(stop_time + 1)
    assert harness.plant.list_values(since=stop_time) == expected_values
    async with harness.agent.trial():
        assert get_time() >= harness.plant.writes[-1].time + 120


@use_virtual_time
async def test_daily_pulse_limit_survives_a_crash():
    harness = await start_push(replace(LOOP, max_pushes_per_day=1))
    harness.agent.terminate()
    await harness.start_agent()
    await asyncio.sleep(1)
    harness.service.assign_round([(5100, 5130)], round_id=2, hold=(5000, 5200))
    harness.service.assign_round([(90_100, 90_130)], round_id=3, hold=(90_000, 90_200))
    await sleep_until(91_000)
    assert harness.service.list_void_reasons() == [VoidReason.AGENT_RESTARTED, VoidReason.LOCAL_LIMIT, None]


@pytest.mark.parametrize("has_restarted", [False, True])
@pytest.mark.parametrize(("service_step", "local_step"), [(100_000, 0), (0, 100_000), (0, -6000)])
@use_virtual_time
async def test_daily_pulse_limit_survives_a_clock_step(service_step, local_step, has_restarted):
    harness = await start_push(replace(LOOP, max_pushes_per_day=1))
    await sleep_until(2000)
    harness.service.clock_step = service_step
    harness.clock.origin += local_step
    if has_restarted:
        harness.agent.terminate()
        await harness.start_agent()
    else:
        harness.service.connection.close()
    for round_id, time in ((2, 20_000), (3, 88_000 if has_restarted else 94_000)):
        await sleep_until(time - 300)
        start = time + service_step
        harness.service.assign_round(
            [(start + 100, start + 130)], round_id=round_id, hold=(start, start + 200)
        )
    await asyncio.sleep(1000)
    assert harness.service.list_void_reasons() == [None, VoidReason.LOCAL_LIMIT, None]


@pytest.mark.parametrize(
    ("temperature", "reason"),
    [
        (31, VoidReason.GUARDRAIL),
        (9, VoidReason.GUARDRAIL),
        (math.nan, VoidReason.GUARDRAIL_STALE),
        (None, VoidReason.GUARDRAIL_STALE),
        ("20", VoidReason.GUARDRAIL_STALE),
    ],
)
@use_virtual_time
async def test_own_guardrail_ends_the_push_but_not_the_hold(temperature, reason):
    harness = await start_push(GUARDED_LOOP)
    harness.plant.temperature = temperature
    await asyncio.sleep(15)
    assert harness.plant.list_values() == [NEUTRAL, HIGH, NEUTRAL]
    assert harness.service.list_void_reasons() == [reason]
    assert harness.agent.is_held


@use_virtual_time
async def test_hung_guardrail_read_ends_the_push():
    harness = await start_push(
        GUARDED_LOOP, read=lambda: asyncio.Event().wait() if get_time() > 1150 else {"temperature": 20}
    )
    await asyncio.sleep(30)
    assert harness.service.list_void_reasons() == [VoidReason.GUARDRAIL_STALE]


@use_virtual_time
async def test_violation_at_neutral_prevents_the_push_and_ends_the_hold():
    harness = await start_harness(GUARDED_LOOP)
    harness.service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(1070)
    harness.plant.temperature = 31
    await sleep_until(1200)
    assert harness.plant.list_values() == [NEUTRAL, TUNED]
    assert harness.service.list_void_reasons() == [VoidReason.GUARDRAIL_PREEXISTING]


@pytest.mark.parametrize("hold", [None, (1000, 1600)])
@pytest.mark.parametrize("is_monitor_only", [False, True])
@use_virtual_time
async def test_guardrails_are_reported_during_neighbor_pushes(hold, is_monitor_only):
    if is_monitor_only:
        harness = await start_harness(replace(GUARDED_LOOP, parameters={}), apply=None)
    else:
        harness = await start_harness(GUARDED_LOOP)
    harness.service.assign_round(hold=hold, neighbors=[(PULSE_START, PULSE_END)])
    await sleep_until(1200)
    harness.plant.temperature = 31
    await sleep_until(2000)
    heartbeats, violations = map(harness.service.list_times, (GuardrailHeartbeat, GuardrailViolation))
    assert 1200 < violations[0] <= 1215
    assert violations[-1] < PULSE_END + 16
    assert max(b - a for a, b in itertools.pairwise([PULSE_START, *heartbeats, *violations])) < 15.1


@pytest.mark.parametrize("seconds", [-100, -40, 40, 100])
@use_virtual_time
async def test_guardrail_is_read_during_a_push_on_either_side_of_a_clock_step(seconds):
    """The sender's node may have stepped or not, so the push may be at either time."""
    harness = await start_harness(GUARDED_LOOP)
    harness.service.assign_round(hold=None, neighbors=[(PULSE_START, PULSE_END)])
    await sleep_until(PULSE_START - 150)
    harness.service.clock_step = seconds
    harness.service.connection.close()
    await sleep_until(2000)
    start, end = PULSE_START - max(seconds, 0), PULSE_END - min(seconds, 0)
    times = [time for time in harness.service.list_times(GuardrailHeartbeat) if start < time < end]
    assert max(b - a for a, b in itertools.pairwise([start, *times, end])) < 23
    assert harness.service.list_times(GuardrailHeartbeat)[-1] < end + 150


@use_virtual_time
async def test_guardrail_checks_have_no_gap_at_the_start_and_end_of_a_hold():
    harness = await start_harness(GUARDED_LOOP)
    harness.service.assign_round(neighbors=[(904, 1700)])
    await sleep_until(1800)
    times = harness.service.list_times(GuardrailHeartbeat)
    assert max(b - a for a, b in itertools.pairwise(times)) < 15.1
    assert len(harness.service.list_observations()[0].times) == 40


@pytest.mark.parametrize("is_partitioned", [False, True])
@use_virtual_time
async def test_clock_step_during_a_pulse_voids_the_experiment_and_later_readings(is_partitioned):
    harness = await start_push()
    await sleep_until(PULSE_END - 5)
    harness.clock.origin -= 20
    if is_partitioned:
        harness.service.disconnect_agent()
    await sleep_until(1900)
    harness.service.is_reachable = True
    await sleep_until(2000)
    [reason] = harness.service.list_void_reasons()
    assert reason == (VoidReason.LEASE_EXPIRED if is_partitioned else VoidReason.CLOCK_ERROR)
    [observation] = harness.service.list_observations()
    assert max([observation.end, *observation.times]) - SERVICE_OFFSET < PULSE_END - 5


@pytest.mark.parametrize("is_own_guardrail", [False, True])
@use_virtual_time
async def test_hold_does_not_repeat_an_amplitude_that_violated_a_guardrail(is_own_guardrail):
    harness = await start_harness(GUARDED_LOOP)
    harness.service.assign_round([(1100, 1200)], [(1300, 1400)])
    await sleep_until(1150)
    if is_own_guardrail:
        harness.plant.temperature = 31
    else:
        incarnation = harness.storage.load_marker().incarnations[-1]
        harness.service.send_message(RevokeLease("1-0", 1, incarnation, VoidReason.GUARDRAIL))
    await asyncio.sleep(15)
    harness.plant.temperature = 20
    await sleep_until(HOLD_END + 30)
    assert harness.plant.list_values() == [NEUTRAL, HIGH, NEUTRAL, TUNED]
    assert set(harness.service.list_void_reasons()) == {VoidReason.GUARDRAIL, VoidReason.CANCELLED}


@use_virtual_time
async def test_veto_result_without_a_truth_value_ends_the_push_and_the_hold():
    harness = await start_push(can_participate=lambda: get_time() < 1150 or np.ones(2))
    await asyncio.sleep(30)
    assert harness.plant.list_values() == [NEUTRAL, HIGH, NEUTRAL, TUNED]
    assert harness.service.list_void_reasons() == [VoidReason.OWNER_VETO]


@pytest.mark.parametrize("first_cell", [0, 1, 2])
@use_virtual_time
async def test_lease_of_a_train_spans_all_cells_whatever_was_drawn(first_cell):
    harness = await start_harness()
    train = TrainDesign(PULSE_START + SERVICE_OFFSET, 100.0, 4, 0)
    pulse = Pulse(train.start + 100 * first_cell, train.start + 100 * (first_cell + 2), 0)
    hold = Hold(LOOP.id, HOLD_START + SERVICE_OFFSET, HOLD_END + SERVICE_OFFSET)
    harness.service.send_message(
        Assignment(1, hold, (Experiment("1-0", LOOP.id, (pulse,), train=train),), ())
    )
    await sleep_until(HOLD_END + 100)
    assert harness.service.list_times(AcquireLease) == [pytest.approx(PULSE_START - 10.5, abs=1)]
    assert harness.service.list_times(ReleaseLease) == [pytest.approx(PULSE_START + 400, abs=1)]
    assert harness.service.list_void_reasons() == [None]


@pytest.mark.parametrize("first_cell", [0, 2])
@use_virtual_time
async def test_train_is_refused_for_any_draw_while_a_watchdog_may_write(first_cell):
    class StalledStorage(MemoryMarkerStorage):
        async def save_marker(self, marker):
            if PULSE_START + 10 < get_time() < train_start - 12:
                await sleep_until(train_start - 12)
            super().save_marker(marker)

    harness, train_start = await start_harness(storage=StalledStorage()), PULSE_START + 150
    train = TrainDesign(train_start + SERVICE_OFFSET, 30.0, 4, 0)
    first = Pulse(PULSE_START + SERVICE_OFFSET, PULSE_START + SERVICE_OFFSET + 30, 0)
    second = Pulse(train.start + 30 * first_cell, train.start + 30 * (first_cell + 2), 0)
    experiments = Experiment("1-0", LOOP.id, (first,)), Experiment("1-1", LOOP.id, (second,), train=train)
    hold = Hold(LOOP.id, HOLD_START + SERVICE_OFFSET, HOLD_END + SERVICE_OFFSET)
    harness.service.send_message(Assignment(1, hold, experiments, ()))
    await sleep_until(HOLD_END + 100)
    assert {x.experiment_id for x in harness.service.list_messages(AcquireLease)} == {"1-0"}
    assert harness.service.list_void_reasons()[-1] is VoidReason.NOT_STARTED


@use_virtual_time
async def test_grant_from_a_node_whose_clock_is_ahead_lasts_at_most_lease_seconds():
    harness = await start_push()
    harness.service.ignored_types = (RenewLease,)
    harness.service.send_message(LeaseGranted("1-0", 1, get_time() + SERVICE_OFFSET + 1000, 15.0))
    await asyncio.sleep(90)
    assert harness.plant.get_value_at(get_time()) == NEUTRAL
    assert harness.service.list_times(RenewLease)[-1] > get_time() - 30


@use_virtual_time
async def test_backward_clock_step_delays_neither_a_ramp_nor_a_dwell_time_by_its_size():
    plant = Plant()
    loop = replace(SLOW_LOOP, min_dwell_seconds=30)
    harness = await start_push(loop, plant=plant, read_parameters=plant.read_parameters)
    harness.agent.abort_experiment()
    for expected in (NEUTRAL, TUNED):
        await asyncio.sleep(1)
        harness.clock.origin -= 500
        await wait_until(lambda expected=expected: plant.writes[-1].value == expected)


@use_virtual_time
async def test_ramp_into_a_hold_does_not_overtake_a_failed_step():
    plant, failed_actuations = Plant(), []

    def apply(actuation):
        if get_time() > 100 and not failed_actuations:
            failed_actuations.append(actuation)
            asyncio.get_running_loop().call_later(30, plant.apply, actuation)
            raise TimeoutError
        plant.apply(actuation)

    options = {"apply": apply, "read_parameters": plant.read_parameters, "max_apply_seconds": 40}
    harness = await start_harness(SLOW_LOOP, plant=plant, **options)
    harness.service.assign_round()
    await sleep_until(PULSE_START)
    # After the pause, the ramp also resumes with a single step.
    assert plant.list_values() == pytest.approx([17.3, 17.6, 17.9, NEUTRAL], abs=0.001)


@pytest.mark.parametrize(("outage_seconds", "is_aborted"), [(0, False), (5, False), (60, True)])
@use_virtual_time
async def test_push_ends_without_a_fresh_all_clear(outage_seconds, is_aborted):
    harness = await start_harness()
    service, build_reply = harness.service, harness.service.build_reply

    def add_all_clear(message):
        if isinstance(reply := build_reply(message), LeaseGranted):
            return replace(reply, all_clear_until=get_time() + SERVICE_OFFSET + 15)
        return reply

    service.build_reply = add_all_clear
    service.assign_round([(PULSE_START, PULSE_END)])
    await sleep_until(PULSE_START + 50)
    service.ignored_types = (RenewLease,)
    await asyncio.sleep(outage_seconds)
    service.ignored_types = ()
    await sleep_until(2000)
    assert harness.plant.get_value_at(PULSE_START + 50 + 16) == (NEUTRAL if is_aborted else HIGH)
    assert service.list_void_reasons() == [VoidReason.GUARDRAIL_STALE if is_aborted else None]


@pytest.mark.xfail(strict=True, reason="K1")
@use_virtual_time
async def test_unguarded_push_ends_within_one_trial_of_a_stop_that_its_starved_worker_misses():
    harness = await start_push()
    harness.service.ignored_types = (RenewLease,)  # It also sends no `StopState`.
    await asyncio.sleep(16)
    assert harness.plant.get_value_at(get_time()) == NEUTRAL
