"""Each check fails on a history that breaks its promise, and accepts what the promise allows."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from tests.verification.histories import COUPLED, UNCOUPLED, HistoryBuilder
from vantra.experiment.trains import draw_pulses
from vantra.protocol import rounds
from vantra.protocol.rounds import TrainDesign
from verification.checks.evidence import _is_balanced_train
from verification.records import (
    Actuation,
    AgentEvent,
    Experiment,
    Injection,
    Observation,
    Request,
    Scan,
    Train,
)

CASES = []


def expect_failures(*check_names):
    """Register a change of the valid history, after which exactly `check_names` fail."""
    return lambda change: CASES.append(pytest.param(change, set(check_names), id=change.__name__))


@expect_failures()
def change_nothing(history):
    pass


@expect_failures("P1 exclusive pushes", "P1 exclusive leases")
def overlap_two_senders(history):
    history.add_experiment("a", 30, 1420, 1480)
    history.add_experiment("b", 40, 1470, 1530)


def overlap_on_disjoint_resources(history, start):
    history.scenario.loops["b"].resources = ["spine"]
    history.add_experiment("a", 30, start, start + 20)


@expect_failures("P1 exclusive pushes", "P1 exclusive leases", "P5 channels")
def overlap_within_exclusion_group(history):
    history.scenario.settings.exclusion_groups = [["feed", "spine"]]
    overlap_on_disjoint_resources(history, 1320)


@expect_failures("P1 exclusive leases")
def grant_before_proof_of_neutral(history):
    history.add_lease("a", 30, 1400, 1550)
    history.add_lease("b", 40, 1500, 1560)


@expect_failures("P1 pushes are leased")
def push_without_grant(history):
    history.add_push("a", 30, 1420, 1480)


@expect_failures("P1 pushes are leased")
def push_after_release(history):
    history.add_lease("a", 30, 1400, 1410)
    history.add_push("a", 30, 1420, 1480)


@expect_failures("token order")
def repeat_token(history):
    history.add_lease("a", 20, 1400, 1410)


@expect_failures("token order")
def decrease_token(history):
    history.add_lease("a", 15, 1400, 1410)


@expect_failures("P2 cited tokens")
def cite_expired_lease(history):
    history.find_event("a", "ReleaseLease").time = 1181


@expect_failures()
def renew_lease_without_reply(history):
    history.find_event("a", "ReleaseLease").time = 1181
    history.add_message(1120, "a", "RenewLease", experiment_id="1-1090")


@expect_failures("P2 cited tokens")
def cite_voided_lease(history):
    history.find_event("a", "ReleaseLease").message.void_reason = "late_push"


@expect_failures("P2 cited tokens")
def cite_revoked_lease(history):
    history.add_message(1130, "a", "RevokeLease", experiment_id="1-1090")


@expect_failures("P2 cited tokens")
def cite_quarantined_lease(history):
    history.add_request(1150, "GET /v1/quarantines", result=[{"token": 10}])


@expect_failures("P2 cited tokens", "P5 phases", "P5 channels")
def cite_token_of_other_sender(history):
    history.change_coupled_verdict(tokens=(10, 20), token=20)


def decide_third_version(history):
    history.add_message(1800, "c", "SubmitObservation", observation=Observation(2, 1700, 1800, [], {}))
    history.add_message(1810, "c", "ObservationProcessed", round_id=2)
    return replace(COUPLED, version=3, decided_at=1800)


@expect_failures("P3 durable verdicts", "P3 acknowledged verdicts", "P4 read order")
def lose_newest_version(history):
    history.add_pair_read(2000, decide_third_version(history))


def add_restore(history, backup_start, time):
    history.injections.append(
        Injection("restore", time, time, time + 10, time + 20, [0, 1, 2], backup_start=backup_start)
    )


def revert_to_backup(history, backup_start):
    """Version 3 is read at 2000, and the map is back at version 2 after a restore at 3000."""
    newer = decide_third_version(history)
    history.add_pair_read(2000, newer, revision=9)
    history.add_request(2000, "POST /v1/credentials/revoke", {"subject": "discarded"})
    history.scans = [Scan(2000, 2001, [9], [newer, UNCOUPLED]), Scan(4000, 4001, [2], [COUPLED])]
    add_restore(history, backup_start, 3000)
    history.add_pair_read(4000, COUPLED, revision=2)


@expect_failures()
def discard_what_followed_the_backup(history):
    revert_to_backup(history, backup_start=1900)


@expect_failures("P3 durable verdicts", "P3 durable writes", "P3 acknowledged verdicts", "P4 read order")
def discard_what_preceded_the_backup(history):
    revert_to_backup(history, backup_start=2100)


@expect_failures("P3 acknowledged verdicts", "P4 read order")
def read_stale_version_between_backup_and_restore(history):
    revert_to_backup(history, backup_start=1900)
    history.add_pair_read(2500, COUPLED, revision=9)


def repeat_experiment_id_after_restore(history, token):
    add_restore(history, 1900, 3000)
    history.add_message(3020, "a", "Welcome", epoch=1000)
    history.add_message(3030, "a", "Assignment", round_id=1, experiments=[replace(history.train)])
    for time, message_type in ((3040, "AcquireLease"), (3041, "LeaseGranted"), (3050, "ReleaseLease")):
        history.add_message(time, "a", message_type, experiment_id=history.train.id, token=token)


@expect_failures()
def grant_token_of_new_epoch(history):
    repeat_experiment_id_after_restore(history, 1001)


@expect_failures("token order")
def grant_older_token_after_restore(history):
    repeat_experiment_id_after_restore(history, 15)


def grant_after_unreleased_lease(history):
    history.add_message(1400, "a", "LeaseGranted", experiment_id="1-1400", token=30)
    history.add_lease("b", 40, 1500, 1560)


@expect_failures()
def grant_after_release_by_operator(history):
    grant_after_unreleased_lease(history)
    history.add_request(1495, "POST /v1/quarantines/release", {"loop": "a"})


@expect_failures("P1 exclusive leases")
def accept_restore_proof_of_process_without_state(history):
    grant_after_unreleased_lease(history)
    history.add_message(1495, "a", "NeutralProven")
    history.find_event("a", "NeutralProven").host = "replacement"


@expect_failures("P1 exclusive leases")
def accept_refusal_of_duplicate_process_as_proof(history):
    grant_after_unreleased_lease(history)
    history.add_message(1495, "a", "ReleaseLease", experiment_id="1-1400", void_reason="not_started")
    history.events[-1].host = "duplicate"


@expect_failures("P5 phases")
def cite_push_that_a_second_writer_reset(history):
    history.actuations.append(Actuation(1101, "a", "hold"))
    history.injections.append(Injection("second-writer", 1000, 1000, 1200, 1200, overwritten_loops=["a"]))


@expect_failures("fenced deadlines", "P6 confirmations")
def outlast_fenced_deadline(history):
    history.scenario.loops["a"].fenced_actuator = True
    history.train.pulses = [(1100, 1120, 0)]


@expect_failures("guardrails")
def push_beyond_guardrail_violation(history):
    history.add_message(1140, "c", "GuardrailViolation", channel="load")


@expect_failures()
def end_push_within_a_trial_of_guardrail_violation(history):
    history.add_message(1150, "c", "GuardrailViolation", channel="load")


@expect_failures("push limits")
def exceed_daily_pushes(history):
    history.scenario.loops["a"].max_pushes_per_day = 1
    history.add_experiment("a", 30, 1420, 1480)


@expect_failures("push limits")
def push_within_dwell_time(history):
    history.scenario.loops["a"].min_dwell_seconds = 300
    history.add_experiment("a", 30, 1420, 1480)


@expect_failures("push limits", "P5 channels")
def exceed_concurrent_pushes(history):
    history.scenario.settings.max_concurrent_pushes = 1
    overlap_on_disjoint_resources(history, 1320)


@expect_failures("P3 durable writes")
def lose_acknowledged_write(history):
    history.recording.audit_targets.clear()


@expect_failures()
def lose_write_with_unknown_outcome(history):
    history.add_request(600, "POST /v1/credentials/revoke", {"subject": "lost"}, status=503)


@expect_failures("P3 acknowledged verdicts")
def acknowledge_before_saving(history):
    history.add_pair_read(1620, None)


@expect_failures()
def complete_effects_after_confirmation(history):
    history.add_pair_read(1620, COUPLED)
    history.change_coupled_verdict(effect=3, version=3)


@expect_failures("P3 acknowledged verdicts")
def acknowledge_before_saving_a_coupling_that_is_completed_later(history):
    history.add_pair_read(1620, None)
    history.change_coupled_verdict(effect=3, version=3)


@expect_failures()
def clear_pair_after_its_last_observation(history):
    history.final_verdicts[1] = replace(UNCOUPLED, decided_at=1700)


def add_later_observation(history):
    history.add_message(3000, "c", "SubmitObservation", observation=Observation(2, 2500, 3000, [], {}))
    history.add_message(3010, "c", "ObservationProcessed", round_id=2)


def revise_coupling(history):
    add_later_observation(history)
    history.change_coupled_verdict(effect=3, version=3, revised_at=3000)


@expect_failures()
def read_confirmation_before_its_revision(history):
    revise_coupling(history)
    history.add_pair_read(2990, COUPLED)


@expect_failures("P3 acknowledged verdicts")
def acknowledge_before_saving_a_revision(history):
    revise_coupling(history)
    history.add_pair_read(3020, COUPLED)


@expect_failures("P3 acknowledged verdicts")
def acknowledge_before_saving_the_last_version_of_a_revision(history):
    revise_coupling(history)
    history.add_pair_read(3020, history.final_verdicts[0])
    history.change_coupled_verdict(effect=4, version=4, revised_at=3000)


@expect_failures("P3 acknowledged verdicts")
def acknowledge_before_saving_a_confirmation_that_no_reader_sees(history):
    revise_coupling(history)
    history.add_pair_read(1620, None)


@expect_failures("P3 acknowledged verdicts")
def omit_cleared_pair_after_a_later_observation(history):
    history.final_verdicts[1] = replace(UNCOUPLED, decided_at=1700)
    add_later_observation(history)
    history.add_request(3020, "GET /v1/pair", {"sender": "b", "receiver": "c"}, revision=5)


@expect_failures("P3 acknowledged verdicts")
def clear_pair_before_the_observation_of_its_evidence(history):
    history.add_message(500, "c", "SubmitObservation", observation=Observation(0, 100, 500, [], {}))
    history.final_verdicts[1] = replace(UNCOUPLED, decided_at=700)


@expect_failures("P3 acknowledged verdicts")
def clear_pair_before_any_observation(history):
    history.final_verdicts[1] = replace(UNCOUPLED, decided_at=1)


@expect_failures("P3 acknowledged verdicts")
def confirm_coupling_without_an_observation(history):
    history.change_coupled_verdict(decided_at=1700)


@expect_failures("P4 read order")
def read_stale_node(history):
    history.add_pair_read(1602, COUPLED)
    history.add_pair_read(1604, None, node=1)


@expect_failures()
def read_older_state_concurrently(history):
    history.add_pair_read(1602, COUPLED)
    history.add_pair_read(1601, None, revision=1, node=1, seconds=20)


@expect_failures("P4 read order")
def scan_stale_node(history):
    history.add_pair_read(1602, COUPLED)
    history.scans = [Scan(900, 901, [1]), Scan(1604, 1605, [1]), Scan(1700, 1701, [5], [COUPLED, UNCOUPLED])]


@expect_failures("P4 read order")
def remove_verdict_between_scans(history):
    history.scans = [Scan(1601, 1602, [5], [COUPLED]), Scan(1604, 1605, [6], removed=[COUPLED.pair])]


@expect_failures("P4 read order")
def decrease_revision(history):
    history.add_pair_read(1400, None, revision=2, node=1)


@expect_failures("P4 coupling lists")
def omit_coupling_from_list(history):
    history.add_pair_read(1700, COUPLED)
    history.add_request(1800, "GET /v1/loop/couplings", {"id": "a"}, revision=5)


@expect_failures("P4 version order")
def change_content_of_version(history):
    history.add_pair_read(1700, replace(COUPLED, effect=3))


@expect_failures("P4 version order")
def decrease_token_in_later_version(history):
    history.add_experiment("a", 30, 1420, 1480)
    history.add_pair_read(1602, replace(COUPLED, coupled=False, version=1, token=30, tokens=(30,)))


@expect_failures("P4 snapshots")
def mix_revisions_in_scan(history):
    history.scans = [Scan(1700, 1701, [5, 6], [COUPLED, UNCOUPLED])]


@expect_failures("P4 snapshots")
def change_content_of_revision(history):
    history.scans = [Scan(900, 901, [5]), Scan(1700, 1701, [5], [COUPLED, UNCOUPLED])]


@expect_failures("P4 snapshots")
def change_content_of_repeated_page(history):
    history.requests += [
        Request(1700 + node, 1701 + node, node, "GET /v1/verdicts", 200, {"cursor": "a"}, 5, result=digest)
        for node, digest in enumerate(["00", "01"])
    ]


@expect_failures("P4 minority refusal")
def answer_without_quorum(history):
    history.injections = [Injection("partition", 1490, 1491, 1510, 1520, [0, 1, 2], removes_quorum=True)]


@expect_failures("P5 phases")
def end_receiver_hold_early(history):
    history.find_actuation("c", 1600).time = 1362


@expect_failures("P5 phases")
def omit_closing_neutral_phase(history):
    history.find_actuation("a", 1600).time = 1162


@expect_failures("P5 phases")
def apply_shorter_pulse_than_reported(history):
    history.find_actuation("a", 1160).time = 1130


@expect_failures("P5 sender reports")
def report_short_closing_phase(history):
    history.find_event("a", "HoldProgress").message.end = 1168


@expect_failures("P5 sender reports")
def omit_sender_report(history):
    history.events.remove(history.find_event("a", "HoldProgress"))


@expect_failures()
def report_sender_hold_in_observation(history):
    history.events.remove(history.find_event("a", "HoldProgress"))
    history.add_message(1600, "a", "SubmitObservation", observation=Observation(1, 1000, 1600, [], {}))


@expect_failures("P5 channels")
def drop_readings_of_push_phase(history):
    history.observation.readings["load"] = [
        None if 1100 <= t <= 1160 else 1 for t in history.observation.times
    ]


@expect_failures()
def drop_one_reading(history):
    history.observation.readings["load"][7] = None


@expect_failures("P5 channels")
def contaminate_mixed_channel(history):
    overlap_on_disjoint_resources(history, 1320)


@expect_failures("P5 verdict fields")
def report_coupling_from_one_edge(history):
    history.change_coupled_verdict(fall=-0.5)


@expect_failures("P6 confirmations")
def select_confirmation_after_the_draw(history):
    history.find_event("c", "Assignment").message.hold.confirmations.clear()


@expect_failures("P6 confirmations")
def confirm_by_screening_pulse(history):
    history.train.train = None


@expect_failures("P6 confirmations")
def confirm_by_unbalanced_train(history):
    history.train.train = Train(1070, 30, 6, 0)


@expect_failures("P6 confirmations")
def confirm_by_paired_train_without_its_opposite_pulses(history):
    history.train.train = Train(1070, 30, 4, 0, opposite_probe_index=1)


@expect_failures("P6 false alarms")
def report_uncoupled_pair(history):
    history.scenario.coupled_pairs.clear()


@expect_failures("P6 false alarms")
def report_uncoupled_pair_after_diagnoses_and_retests_of_other_pairs(history):
    history.scenario.coupled_pairs.clear()
    history.recording.sweep["id"] = 20


@expect_failures("P7 hold caps")
def exceed_hold_cap(history):
    history.add_hold("a", 3000, 4801)


@expect_failures("P7 hold caps", "completion")
def stay_held_without_coordinators(history):
    history.actuations.append(Actuation(3000, "a", "hold"))
    history.injections = [Injection("kill-all", 3100, 3101, 8990, 8999, [0, 1, 2])]


@expect_failures()
def exceed_hold_cap_while_paused(history):
    history.add_hold("a", 3000, 5010)
    history.injections = [Injection("pause", 4000, 4001, 4999, 5000, loops=["a"])]


@expect_failures("P7 rests")
def shorten_rest(history):
    history.add_hold("a", 2499, 2600)


@expect_failures()
def obey_cancellation(history):
    history.add_message(1580, "a", "CancelRound", round_id=1)


@expect_failures()
def cancel_earlier_round(history):
    history.add_message(1050, "a", "CancelRound", round_id=0)


@expect_failures("cancellations")
def stay_held_after_cancellation(history):
    history.add_message(1500, "a", "CancelRound", round_id=1)


@expect_failures("cancellations")
def request_lease_after_cancellation(history):
    history.add_message(950, "a", "CancelRound", round_id=1)


@expect_failures()
def obey_stop(history):
    history.add_stop(1580, released_at=2900)
    history.add_message(1581, "a", "StopState", stop_ids=["x"])
    history.add_hold("a", 3000, 3100)


@expect_failures("emergency stops")
def ignore_received_stop(history):
    history.add_stop(1400, released_at=2900, is_partial=True)
    history.add_message(1401, "a", "StopState", stop_ids=["x"])


@expect_failures("emergency stops")
def confirm_stop_while_held(history):
    history.add_stop(1580, released_at=2900, unconfirmed_loops="ab")


@expect_failures("emergency stops")
def grant_during_stop(history):
    history.add_stop(1200, released_at=2900)


@expect_failures("emergency stops")
def lose_partial_stop_in_restart(history):
    history.add_stop(1700, released_at=2900, is_partial=True)
    history.add_request(2000, "GET /v1/stops", result=[])


def fail_node(history, read_seconds=3, write_seconds=3, grant_seconds=3, agent_seconds=3):
    history.injections = [Injection("kill", 2000, 2000, 2010, 2012, [2])]
    for time in range(2000 + read_seconds, 2012):
        history.add_pair_read(time, COUPLED, node=0)
    for time in range(2000, 2012):
        history.add_pair_read(time, COUPLED, node=1)
    for time in range(2000 + write_seconds, 2012):
        history.add_request(time, "POST /v1/credentials/revoke", {"subject": "marker"})
    for time in range(2000, 2000 + grant_seconds):
        history.add_message(time, "b", "AcquireLease", experiment_id=f"2-{time}")
    history.add_lease("b", 30, 2000 + grant_seconds, 2020)
    history.events.append(AgentEvent(2002, "a", "closed"))
    history.add_message(2000 + agent_seconds, "a", "Welcome")


@expect_failures("HTTP statuses")
def answer_with_internal_error(history):
    history.add_request(700, "GET /v1/pair", status=500)


@expect_failures()
def refuse_reads_after_a_wait(history):
    for route in ("GET /v1/pair", "GET /v1/fleet", "GET /v1/sweep"):
        history.add_request(700, route, seconds=history.recording.speed, status=429)


@expect_failures("HTTP statuses")
def refuse_read_that_joins_a_waiting_one(history):
    history.add_request(700, "GET /v1/pair", seconds=history.recording.speed, status=429)
    history.add_request(700.1, "GET /v1/pair", seconds=0, status=429)


@expect_failures("HTTP statuses")
def refuse_read_without_a_wait(history):
    history.add_request(700, "GET /v1/pair", seconds=0, status=429)


@expect_failures("HTTP statuses")
def refuse_list_of_stops(history):
    history.add_request(700, "GET /v1/stops", seconds=history.recording.speed, status=429)


@expect_failures("HTTP statuses")
def refuse_write(history):
    history.add_request(700, "POST /v1/credentials/revoke", seconds=history.recording.speed, status=429)


@expect_failures("completion")
def leave_pair_undecided(history):
    history.final_verdicts.pop()


def withdraw_clearance(history):
    history.add_request(2000, "GET /v1/pair", {"sender": "b", "receiver": "c"})
    history.requests[-1].revision, history.requests[-1].verdicts = 2, [UNCOUPLED]
    history.final_verdicts = [COUPLED, replace(UNCOUPLED, version=3, is_provisional=True)]


@expect_failures("completion")
def end_with_withdrawn_clearance(history):
    withdraw_clearance(history)


@expect_failures("completion", "P3 acknowledged verdicts")
def lose_acknowledged_clearance_before_its_withdrawal(history):
    withdraw_clearance(history)
    history.requests[-1].verdicts = []


@expect_failures("coverage")
def record_no_request(history):
    history.requests.clear()


@pytest.mark.parametrize(("change_history", "expected_failures"), CASES)
def test_history_fails_exactly_the_expected_checks(change_history, expected_failures):
    history = HistoryBuilder()
    change_history(history)
    assert history.build_report().failed_checks == expected_failures


@pytest.mark.parametrize("outage", ["read_seconds", "write_seconds", "grant_seconds", "agent_seconds"])
@pytest.mark.parametrize(("seconds", "expected_failures"), [(4, set()), (6, {"failover"})])
def test_each_outage_is_measured_and_limited(outage, seconds, expected_failures):
    history = HistoryBuilder()
    fail_node(history, **{outage: seconds})
    report = history.build_report()
    assert getattr(report.failovers[0], outage) == pytest.approx(seconds, abs=0.5)
    assert report.failed_checks == expected_failures


def test_every_check_has_a_violating_history():
    covered_checks = {"failover"}.union(*(case.values[1] for case in CASES))
    assert covered_checks == HistoryBuilder().build_report().violations.keys()


@pytest.mark.parametrize(("endpoint", "expected_seconds"), [("failed", 7), ("healthy", 3)])
def test_only_a_session_on_the_failed_node_counts_from_the_failure(endpoint, expected_seconds):
    history = HistoryBuilder()
    fail_node(history)
    history.recording.endpoints = ["healthy", "other", "failed"]
    history.events += [AgentEvent(0, "b", "connected", endpoint=endpoint), AgentEvent(2006, "b", "closed")]
    history.add_message(2007, "b", "Welcome")
    assert history.build_report().failovers[0].agent_seconds == expected_seconds


@pytest.mark.parametrize(
    ("kind", "status", "expected_seconds"),
    [("full-disk", 503, 7), ("full-disk", 200, 3), ("partition", 200, 7)],
)
def test_full_node_that_acknowledges_writes_has_not_failed_yet(kind, status, expected_seconds):
    history = HistoryBuilder()
    fail_node(history)
    history.injections[0].kind = kind
    history.add_request(2004, "POST /v1/credentials/revoke", {"subject": "marker"}, node=2, status=status)
    history.events.append(AgentEvent(2006, "b", "closed"))
    history.add_message(2007, "b", "Welcome")
    assert history.build_report().failovers[0].agent_seconds == expected_seconds


def test_drawn_trains_are_decoded_and_count_as_balanced():
    for design in (TrainDesign(0.0, 60.0, 8, 2), TrainDesign(0.0, 60.0, 8, 2, 3, 15.0)):
        planned = rounds.Experiment("1-0", "a", draw_pulses(design, np.random.default_rng(0)), train=design)
        assert _is_balanced_train(msgspec.json.decode(msgspec.json.encode(planned), type=Experiment))
