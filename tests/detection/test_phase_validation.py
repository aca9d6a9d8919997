"""P2 and P5: the observation that would decide a pair yields no verdict once a phase is defective."""

import functools
import math

import numpy as np
import pytest
from msgspec.structs import replace

from tests.detection.sweeps import skip_washouts
from vantra.detection.analysis import analyze_hold
from vantra.detection.evidence import decode_evidence
from vantra.detection.readings.phases import has_complete_phases, list_pushes
from vantra.fleet.model import Settings
from vantra.protocol.records import Lease, LeaseState, VoidReason
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.signal_kinds import SignalKind, build_uniform_scenario


class DecisiveHold:
    """The arguments of an analysis that yields a verdict, and the last lease behind that verdict."""

    def __init__(self, state, observation, context, verdict):
        self.state, self.observation, self.context, self.verdict = state, observation, context, verdict
        self.leases = [lease for lease in context.leases if lease.sender == verdict.sender]
        self.start, self.end = self.leases[0].granted_at, self.leases[-1].closed_at

    def check_void(self, reason, observation=None, **context_fields):
        analysis = analyze_hold(
            self.state, observation or self.observation, replace(self.context, **context_fields)
        )
        assert self.verdict.sender in analysis.state.open_senders
        assert self.verdict.sender not in {verdict.sender for verdict in analysis.state.verdicts}
        assert reason in {analysis.voids.get(lease.experiment_id) for lease in self.leases}

    def replace_readings(self, is_replaced, value=math.nan):
        rows = zip(self.observation.times, self.observation.readings["load"], strict=True)
        return replace(self.observation, readings={"load": [value if is_replaced(t) else x for t, x in rows]})


@functools.cache
def find_decisive_hold(is_coupled, has_washouts=True):
    """With washouts, a clearance also rests on earlier holds. Any other verdict rests on one hold."""
    sweep = IdealSweep(build_uniform_scenario(SignalKind(), Settings(), 6, is_coupled, 8, 0), 0)
    if not has_washouts:
        sweep.states = {x: skip_washouts(state) for x, state in sweep.states.items()}
    for plan in iter(sweep.plan_round, None):
        results = sweep.execute_round(plan)
        for observation, context in results:
            state = sweep.states[observation.loop]
            for verdict in analyze_hold(state, observation, context).new_verdicts:
                tokens = {verdict.token} if has_washouts and not is_coupled else set(verdict.tokens)
                if verdict.coupled == is_coupled and tokens <= {x.token for x in context.leases}:
                    return DecisiveHold(state, observation, context, verdict)
        sweep.analyze_holds(results)
    raise AssertionError("the sweep produced no such verdict")


@pytest.fixture(params=[(False, False), (False,), (True,)], ids=["uncoupled", "washed_out", "coupled"])
def hold(request):
    return find_decisive_hold(*request.param)


@pytest.mark.parametrize("state", [state for state in LeaseState if state is not LeaseState.COMPLETED])
def test_stale_token_yields_no_verdict(hold, state):
    reason = VoidReason.LEASE_EXPIRED
    leases = [
        replace(x, state=state, void_reason=reason) if x in hold.leases else x for x in hold.context.leases
    ]
    hold.check_void(reason, leases=leases)


@pytest.mark.parametrize("margins", [(4, 60), (60, 4), None], ids=["opening", "closing", "unreported"])
def test_missing_neutral_phase_of_the_sender_yields_no_verdict(hold, margins):
    leases = [
        replace(x, sender_hold=margins and (x.granted_at - margins[0], x.closed_at + margins[1]))
        if x in hold.leases
        else x
        for x in hold.context.leases
    ]
    hold.check_void(VoidReason.MISSING_PHASE, leases=leases)


def test_missing_lease_record_yields_no_verdict(hold):
    hold.check_void(VoidReason.NOT_STARTED, leases=[x for x in hold.context.leases if x not in hold.leases])


@pytest.mark.parametrize("is_closed", [False, True])
def test_expired_lease_of_an_earlier_round_contaminates_until_its_proof(hold, is_closed):
    state = LeaseState.VOIDED if is_closed else LeaseState.QUARANTINED
    lease = Lease("0-0", "other", state, locks=("shared",), closed_at=hold.end if is_closed else None)
    hold.check_void(VoidReason.CONTAMINATED, leases=[*hold.context.leases, lease])


def test_push_of_unknown_edges_just_before_an_experiment_contaminates_it(hold):
    """The neutral phase before the first pulse needs a reading that the other push does not reach."""
    others = [
        Lease(
            f"0-{x.token}", "other", LeaseState.VOIDED, locks=("shared",), granted_at=end - 1, closed_at=end
        )
        for x in hold.leases
        for end in [hold.context.round_index.experiments[x.experiment_id].lease_start - 1]
    ]
    hold.check_void(VoidReason.CONTAMINATED, leases=[*hold.context.leases, *others])


def test_expired_lease_on_another_resource_changes_nothing(hold):
    lease = Lease("0-0", "other", LeaseState.QUARANTINED, locks=("elsewhere",))
    context = replace(hold.context, leases=[*hold.context.leases, lease])
    assert hold.verdict in analyze_hold(hold.state, hold.observation, context).new_verdicts


@pytest.mark.parametrize("value", [math.nan, math.inf, 1e300])
def test_push_without_a_usable_reading_yields_no_verdict(hold, value):
    hold.check_void(
        VoidReason.MISSING_PHASE, hold.replace_readings(lambda t: hold.start < t < hold.end, value)
    )


@pytest.mark.parametrize(("delay", "expected"), [(0.05, False), (0.2, True)])
def test_reading_within_its_time_error_of_an_edge_is_not_a_reading_of_the_push(delay, expected):
    hold = find_decisive_hold(True)
    start, end = hold.leases[0].granted_at, hold.leases[0].closed_at
    times = np.array([start - 10, start + delay, end + 10])
    observation = replace(hold.observation, times=times.tolist(), time_errors=[0.1] * 3)
    [push] = [push for push in list_pushes(observation, hold.context)[0] if push.start == start]
    assert has_complete_phases(push, push.experiment.pulses[0].probe_index, times, times[::2]) is expected


def test_missing_neutral_phase_yields_no_verdict(hold):
    hold.check_void(VoidReason.MISSING_PHASE, hold.replace_readings(lambda t: t < hold.leases[-1].granted_at))
    hold.check_void(VoidReason.MISSING_PHASE, hold.replace_readings(lambda t: t > hold.leases[0].closed_at))


def test_stuck_sensor_yields_no_verdict(hold):
    hold.check_void(VoidReason.MISSING_PHASE, hold.replace_readings(lambda _: True, 150.0))


def test_receiver_that_was_not_neutral_throughout_yields_no_verdict(hold):
    aborted = replace(hold.observation, abort_reason=VoidReason.OWNER_VETO)
    hold.check_void(VoidReason.MISSING_PHASE, replace(aborted, start=hold.leases[-1].granted_at + 1))
    hold.check_void(VoidReason.MISSING_PHASE, replace(aborted, end=hold.leases[0].closed_at - 1))


def test_clock_error_longer_than_the_pulses_yields_no_verdict(hold):
    errors = [hold.end - hold.start] * len(hold.observation.times)
    hold.check_void(VoidReason.MISSING_PHASE, replace(hold.observation, time_errors=errors))


@pytest.mark.parametrize("has_reported", [False, True])
def test_confirmation_needs_every_loop_that_could_relay_the_push(has_reported):
    hold = find_decisive_hold(True)
    reported = dict(hold.context.reported_holds)
    relay = next(loop_id for loop_id in reported if loop_id != hold.verdict.sender)
    start, _ = reported.pop(relay)
    if has_reported:
        train_lease = next(lease for lease in hold.leases if lease.token == hold.verdict.token)
        reported[relay] = (start, train_lease.closed_at - 1)
    hold.check_void(VoidReason.REQUIRED_LOOP_NOT_HELD, reported_holds=reported)


def test_repeated_or_outdated_observation_changes_nothing(hold):
    counted_state = analyze_hold(hold.state, hold.observation, hold.context).state
    for state in (counted_state, replace(hold.state, sweep_id=2)):
        assert analyze_hold(state, hold.observation, hold.context).state is state


@pytest.mark.parametrize(
    ("reason", "is_spent"),
    [
        (VoidReason.OWNER_VETO, True),
        (VoidReason.GUARDRAIL_STALE, True),
        (VoidReason.ACTUATOR_ERROR, True),
        (VoidReason.LATE_PUSH, True),
        (VoidReason.LEASE_EXPIRED, False),
    ],
)
def test_train_voided_because_of_readings_or_edges_spends_its_level(reason, is_spent):
    hold = find_decisive_hold(True)
    leases = [
        replace(x, state=LeaseState.VOIDED, void_reason=reason) if x in hold.leases else x
        for x in hold.context.leases
    ]
    analysis = analyze_hold(hold.state, hold.observation, replace(hold.context, leases=leases))
    before, after = (
        next(pair for pair in decode_evidence(state).pairs if pair.sender == hold.verdict.sender)
        for state in (hold.state, analysis.state)
    )
    assert (after.false_alarm_budget < before.false_alarm_budget) == is_spent
