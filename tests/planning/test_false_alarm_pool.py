"""The grants of a sweep stay within the false-alarm budget that its receivers have left (P6)."""

import itertools
import math

import numpy as np
import pytest

from tests.detection.sweeps import build_coupling, build_scenario
from vantra.detection.confirmation.cfar import Steps, evaluate_edges
from vantra.detection.evidence import decode_evidence
from vantra.experiment.trains import draw_schedules
from vantra.fleet.model import Settings
from vantra.planning.rounds.false_alarms import MAX_LOAN, summarize_funds
from vantra.planning.sweeps.false_alarm_pool import FalseAlarmPool
from vantra.planning.sweeps.ledger import RoundUsage, SweepLedger
from vantra.protocol.rounds import Hold, RoundPlan
from vantra.protocol.verdicts import FalseAlarmReport, ReceiverDemand
from vantra.simulation.ideal_sweep import IdealSweep

SWEEP_ID = 3


def build_demand(receiver, last_round_id=1, sweep_id=SWEEP_ID, **report):
    return ReceiverDemand(
        receiver, sweep_id, last_round_id, 1, 0, 0, 0, b"", false_alarms=FalseAlarmReport(**report)
    )


def build_pool(usages=(), unfinished_plans=()):
    """Return a new leader's pool, in which "lender" has a balance of 1."""
    pool, ledger = FalseAlarmPool(), SweepLedger(SWEEP_ID)
    for usage in usages:
        ledger.add_round(usage)
    pool.load_charges(ledger, unfinished_plans)
    pool.update_demand("lender", build_demand("lender", balance=1.0))
    pool.update_demand("b", build_demand("b"))
    return pool


def charge_grant(pool, round_id, grant):
    hold = Hold("b", 0, 1, false_alarm_grants={"a": grant})
    return pool.charge_plan(RoundPlan(round_id, SWEEP_ID, 0, 1, (hold,), ()))


def drain_pool(pool):
    """Return the available budget."""
    return charge_grant(pool, 99, 100.0).holds[0].false_alarm_grants["a"]


def build_usage(plan):
    return RoundUsage(plan.id, SWEEP_ID, 1, false_alarm_charge=plan.false_alarm_charge)


def test_concurrent_rounds_share_one_budget():
    pool = build_pool()
    grants = [charge_grant(pool, x, 0.75).holds[0].false_alarm_grants["a"] for x in (2, 3, 4)]
    assert grants == [0.75, 0.25, 0.0]


@pytest.mark.parametrize(
    ("demand", "expected"),
    [
        (build_demand("b", 2, granted=0.75), 1.0),
        (build_demand("b", 2, balance=-0.75, granted=0.75), 0.25),
        (build_demand("b", 1), 1.0),
        (None, 0.25),
        (build_demand("b", 2), 0.25),
        (build_demand("b", -1), 0.25),
        (build_demand("b", 1, sweep_id=SWEEP_ID - 1, balance=5.0), 0.25),
    ],
    ids=["detected", "failed", "not_analyzed", "left", "lost_budgets", "lost_round_id", "earlier_sweep"],
)
def test_grant_returns_only_if_its_receiver_has_provably_not_spent_it(demand, expected):
    pool = build_pool()
    plan = charge_grant(pool, 2, 0.75)
    pool.update_demand("b", demand)
    for _ in range(2):
        pool.recover_grants(plan)
    assert drain_pool(pool) == pytest.approx(expected)


@pytest.mark.parametrize(("is_in_ledger", "is_in_feed"), [(True, False), (False, True), (True, True)])
def test_new_leader_counts_each_round_once(is_in_ledger, is_in_feed):
    plan = charge_grant(build_pool(), 2, 0.75)
    assert drain_pool(build_pool([build_usage(plan)] * is_in_ledger, [plan] * is_in_feed)) == 0.25


def test_recovered_grant_is_saved_with_the_next_round():
    pool = build_pool()
    pool.recover_grants(first := charge_grant(pool, 2, 0.75))
    second = charge_grant(pool, 3, 0.5)
    assert drain_pool(build_pool([build_usage(first)], [second])) == pytest.approx(0.5)


def test_round_whose_save_has_not_returned_stays_charged():
    pool = build_pool()
    charge_grant(pool, 2, 0.75)
    pool.load_charges(SweepLedger(SWEEP_ID), [])
    assert drain_pool(pool) == 0.25


def test_corrupt_ledger_entry_leaves_no_budget():
    assert drain_pool(build_pool([RoundUsage(2, SWEEP_ID, 1, false_alarm_charge=math.inf)])) == 0


@pytest.mark.parametrize(
    ("detection_count", "failure_count", "expected"),
    [(0, 0, 0), (10, 0, 0.1), (10, 9, 0.01), (500, 3, MAX_LOAN)],
)
def test_loans_follow_the_fraction_of_real_suspects(detection_count, failure_count, expected):
    demand = build_demand("b", attempt_count=detection_count + failure_count, detection_count=detection_count)
    assert summarize_funds([demand], SWEEP_ID).max_loan == pytest.approx(expected)


class LateNullSweep(IdealSweep):
    """After 8 detections no train reaches the plant, so the loans go to suspects that are uncoupled."""

    def list_applied_pulses(self, experiment):
        detection_count = sum(x.false_alarms.detection_count for x in self._demands.values())
        return () if experiment.train and detection_count >= 8 else experiment.pulses


def test_receivers_never_owe_more_than_the_cleared_pairs_have_left():
    loop_ids = "abcdefghijkl"
    couplings = [build_coupling(x + y, 8) for x, y in itertools.pairwise(loop_ids)]
    couplings += [build_coupling(y + x, 8) for x, y in itertools.pairwise(loop_ids)]
    scenario = build_scenario(loop_ids, couplings, settings=Settings(false_alarm_rate=0.004))
    sweep, max_debt = LateNullSweep(scenario, 0), 0.0
    for _ in range(20):
        sweep.run_rounds(1)
        states = [decode_evidence(x) for x in sweep.states.values()]
        debt = sum(x.false_alarm_account.debt for x in states)
        assert debt <= sum(x.false_alarm_pool for x in states) + 1e-9
        max_debt = max(max_debt, debt)
    assert max_debt > 0


def test_train_without_any_budget_detects_nothing():
    rng = np.random.default_rng(0)
    [schedule], responses = draw_schedules(16, 1, rng), np.triu(np.ones((17, 16)))
    responses -= responses.mean(axis=1, keepdims=True)
    readings = 50.0 * (schedule - 0.5)
    steps = Steps(responses @ responses.T, responses @ readings, readings)
    results = [evaluate_edges(schedule, steps, 50.0, level, rng) for level in (0.0, 0.05)]
    assert [x.is_detection for x in results] == [False, True] and results[0].next_level == 0
