"""Failures that similar systems have shipped. Every run is also checked against all invariants."""

import pytest

from tests.simulation.schedules import (
    create_coupling,
    create_loop,
    create_loops,
    create_scenario,
    get_final_map,
    list_failed_checks,
    run_faults,
)
from vantra.fleet.model import Channel, Loop, Parameter
from vantra.protocol.records import VoidReason
from vantra.simulation.faults.schedule import PUSH_TRIGGER, Fault, Kind, Target
from vantra.simulation.scenario import ChannelModel
from vantra.simulation.scoring import exceeds_rate

FAULTS = {
    "coordinator_pauses_between_check_and_write": Fault(
        Kind.PAUSE, Target.COORDINATOR, "AcquireLease", 200, delay_seconds=0.002
    ),
    "store_commits_an_acquire_after_its_timeout": Fault(
        Kind.PAUSE, Target.ALL_STORE_MEMBERS, "AcquireLease", 200
    ),
    "connection_closes_during_a_push": Fault(Kind.CONNECTION_RESET, Target.LOOP, PUSH_TRIGGER, 0),
    "sender_is_partitioned_past_its_lease": Fault(Kind.PARTITION, Target.LOOP, PUSH_TRIGGER, 400),
    "slow_trial_delays_a_receiver_past_the_first_push": Fault(
        Kind.SLOW_TRIAL, Target.LOOP, "Assignment", 1200
    ),
    "grant_arrives_after_its_deadline": Fault(Kind.PAUSE, Target.LOOP, "AcquireLease", 30),
    "sender_pauses_between_grant_and_push": Fault(
        Kind.PAUSE, Target.LOOP, "LeaseGranted", 200, delay_seconds=1
    ),
    "sender_crashes_during_a_push": Fault(Kind.CRASH, Target.LOOP, PUSH_TRIGGER, 2400),
    "all_coordinators_crash_during_a_hold": Fault(Kind.CRASH, Target.ALL_COORDINATORS, PUSH_TRIGGER, 2400),
    "receiver_reads_nothing_during_a_push": Fault(Kind.READ_HANG, Target.RECEIVER, "LeaseGranted", 200),
    "actuator_call_times_out": Fault(Kind.WRITE_FAIL, Target.LOOP, "LeaseGranted", 100),
    "actuator_applies_late": Fault(Kind.WRITE_LATE, Target.LOOP, "LeaseGranted", 100),
    "backup_is_restored_after_later_grants": Fault(Kind.RESTORE, Target.LEADER, "AcquireLease", 300),
    "coordinator_rejoins_with_old_state": Fault(Kind.STORE_PARTITION, Target.LEADER, PUSH_TRIGGER, 2400),
}


def list_couplings(result):
    return sorted(pair for pair, is_coupled in get_final_map(result).items() if is_coupled)


def find_first_cited_grant(result):
    """Return the token and the time of the first grant that a final verdict cites."""
    token, sender = min((min(row.tokens), row.sender) for row in result.history.map_reads[-1])
    return token, result.history.grants[sender, token].times[0]


@pytest.mark.parametrize("fault", FAULTS.values(), ids=FAULTS)
def test_sweep_is_correct_when(fault):
    result = run_faults(fault)
    assert (result.violations, list_couplings(result)) == ([], [("a", "b")])


def test_trial_longer_than_the_lease_still_reads_each_push_and_renews():
    loops = [create_loop("a"), create_loop("b", trial_seconds=120, max_hold_seconds=14400)]
    scenario = create_scenario(loops, [create_coupling("a", "b", 6), create_coupling("b", "a", 6)])
    result = run_faults(scenario=scenario)
    assert (result.violations, list_couplings(result)) == ([], [("a", "b"), ("b", "a")])
    assert VoidReason.LEASE_EXPIRED not in result.sweep.progress.voids


@pytest.mark.parametrize(
    ("kind", "severity", "receiver_trial_seconds"),
    [
        (Kind.CLOCK_STEP, 0.45, 15),  # 11 s.
        (Kind.CLOCK_STEP, 1, 15),
        (Kind.OWNER_ABORT, 1, 60),
        (Kind.CRASH, 1, 60),
    ],
)
def test_no_verdict_cites_a_sender_that_left_its_closing_neutral_phase(
    kind, severity, receiver_trial_seconds
):
    loops = [
        create_loop("a", channels=()),
        create_loop(
            "b",
            parameters={},
            channels=(Channel("temp", max_lag_seconds=0),),
            trial_seconds=receiver_trial_seconds,
        ),
    ]
    scenario = create_scenario(loops, [], min_effect=20)
    token, time = find_first_cited_grant(run_faults(scenario=scenario))
    fault = Fault(kind, Target.LOOP, "ReleaseLease", 1, time, delay_seconds=1, severity=severity)
    wakeup = Fault(Kind.CONNECTION_RESET, Target.LOOP, "ReleaseLease", 0, time, delay_seconds=5)
    result = run_faults(fault, wakeup, scenario=scenario)
    assert result.violations == []
    assert ("a", token) in result.history.grants and find_first_cited_grant(result)[0] > token


def test_sender_that_crashes_after_its_closing_neutral_phase_keeps_its_experiment():
    scenario = create_scenario(couplings=[])
    token, time = find_first_cited_grant(run_faults(scenario=scenario))
    result = run_faults(Fault(Kind.CRASH, Target.LOOP, "HoldProgress", 2400, time, 1), scenario=scenario)
    assert (result.violations, find_first_cited_grant(result)[0]) == ([], token)


def test_own_push_does_not_enter_a_window_in_which_the_loop_receives():
    model = ChannelModel(sigma=1.0, own_gain=1e5, time_constant_seconds=20)
    result = run_faults(scenario=create_scenario(model=model))
    assert (result.violations, list_couplings(result)) == ([], [("a", "b")])


def test_guardrail_that_trips_at_every_amplitude_ends_the_retries_and_starves_no_sender():
    loops = [create_loop("a"), create_loop("b", channels=(Channel("temp", max=30),)), create_loop("c")]
    scenario = create_scenario(loops, [create_coupling("a", "b", 100, "threshold", knee=0, side="high")])
    result = run_faults(scenario=scenario)
    assert list_failed_checks(result) == ["pairs_without_verdict"]
    assert 1 <= result.sweep.progress.voids[VoidReason.GUARDRAIL] <= 20
    assert get_final_map(result).keys() >= {("b", "a"), ("b", "c"), ("c", "a"), ("c", "b")}


def test_hung_guardrail_read_of_a_slow_loop_ends_the_push_within_a_trial_of_the_sender():
    monitor = create_loop("b", channels=(Channel("temp", max=100),), parameters={}, trial_seconds=60)
    scenario = create_scenario([create_loop("a", channels=(), trial_seconds=5), monitor])
    result = run_faults(Fault(Kind.READ_HANG, Target.LOOP, "GuardrailHeartbeat", 2400), scenario=scenario)
    assert result.violations == []
    assert result.sweep.progress.voids[VoidReason.GUARDRAIL_STALE]


def test_missing_reading_of_each_guardrail_ends_the_pushes_on_its_own_resources():
    channels = (Channel("draw", ("feed",), max=100), Channel("temp", ("water",), max=100))
    scenario = create_scenario([create_loop("a", channels=()), Loop("b", ("feed", "water"), channels)])
    result = run_faults(Fault(Kind.READ_NAN, Target.LOOP, "GuardrailHeartbeat", 2400), scenario=scenario)
    assert result.violations == []
    assert result.sweep.progress.voids[VoidReason.GUARDRAIL_STALE]


def test_sensor_quantized_above_its_noise_neither_flags_nor_clears_everything():
    scenario = create_scenario(couplings=[create_coupling("a", "b", 20)], model=ChannelModel(1.0, quantum=7))
    result = run_faults(scenario=scenario)
    assert set(list_failed_checks(result)) <= {"pairs_without_verdict"}
    assert list_couplings(result) == [("a", "b")]


@pytest.mark.parametrize("max_lag_seconds", [0, None])
def test_short_reference_windows_keep_the_false_alarm_rate(max_lag_seconds):
    loops = create_loops([f"loop-{index}" for index in range(10)], max_lag_seconds)
    scenario = create_scenario(loops, [], ChannelModel(1.0, tail_df=3), max_hold_seconds=300)
    result = run_faults(scenario=scenario)
    assert result.violations == []
    assert not exceeds_rate(result.score.false_detections, result.score.uncoupled_pairs, 0.001)


def test_backward_clock_step_does_not_reverse_a_ramp():
    parameters = {"setpoint": Parameter(16, 18, 22, max_slew_rate=0.2)}
    scenario = create_scenario([create_loop(name, parameters=parameters) for name in "ab"])
    fault = Fault(Kind.CLOCK_STEP, Target.LOOP, PUSH_TRIGGER, 0, delay_seconds=25, severity=-1)
    abort = Fault(Kind.OWNER_ABORT, Target.LOOP, PUSH_TRIGGER, 0, delay_seconds=26)
    assert run_faults(fault, abort, scenario=scenario).violations == []
