"""On a lock with work in every round, each push serves as many requests as possible."""

import numpy as np
import pytest

from tests.detection.response_plant import Response, ResponseSweep
from tests.planning.test_round_groups import build_requests
from vantra.experiment.rule_ids import RuleId
from vantra.fleet.model import Settings
from vantra.fleet.topology import Topology
from vantra.planning.rounds.arrays import group_values
from vantra.planning.rounds.demand import RoundDemand
from vantra.planning.rounds.fleet import SATURATED_MEMBER_COUNT, FleetArrays
from vantra.planning.rounds.groups import group_requests, select_due_requests
from vantra.planning.rounds.request import LoopConstraint, RoundRequest
from vantra.planning.rounds.saturation import batch_held_trains
from vantra.simulation.signal_kinds import SignalKind, build_uniform_scenario

MEMBER_COUNT = 100
TRAIN = (0, 99, 0, 16)  # Sender, receiver, probe and cell count.


def build_round(member_count=MEMBER_COUNT, max_held_fraction=1.0):
    """Return the fleet of one resource, and a demand without requests. Every loop can align its trials."""
    kind = SignalKind(max_held_fraction=max_held_fraction)
    scenario = build_uniform_scenario(kind, Settings(), member_count, 0, 0, 0)
    fleet = FleetArrays(Topology(scenario.fleet))
    constraints = dict.fromkeys(fleet.loop_ids, LoopConstraint(can_align=True))
    request = RoundRequest(round_id=1, sweep_id=1, earliest_start=0.0, demands={}, constraints=constraints)
    return fleet, RoundDemand(fleet, request)


def list_retests(senders, count, probe=0):
    return [(sender, receiver, probe, 0) for sender in senders for receiver in range(50, 50 + count)]


@pytest.mark.parametrize(
    ("member_count", "max_held_fraction", "is_due"),
    [(MEMBER_COUNT, 1.0, True), (SATURATED_MEMBER_COUNT, 1.0, False), (MEMBER_COUNT, 0.5, False)],
    ids=["saturated", "small", "held_limit"],
)
def test_train_does_not_wait_for_the_retests_of_other_senders(member_count, max_held_fraction, is_due):
    requests = build_requests([(0, 49, 0, 16), *list_retests(range(1, 41), 10)])
    assert (
        select_due_requests(*build_round(member_count, max_held_fraction), requests).cell_counts.any()
        == is_due
    )


def test_few_retests_wait_for_the_train_of_their_probe():
    requests = build_requests([TRAIN, *list_retests([0], 3), *list_retests([0], 12, probe=1)])
    assert select_due_requests(*build_round(), requests).probes.tolist() == [1] * 12


def test_train_serves_the_lagged_retests_of_at_most_half_its_length():
    fleet, demand = build_round()
    demand.lag_cells[:] = 2.0
    requests = build_requests([TRAIN, *list_retests([0], 2)])._replace(cells=np.array([16.0, 8.0, 9.0]))
    train, short, long = group_requests(fleet, demand, select_due_requests(fleet, demand, requests))
    assert train == short != long


@pytest.mark.parametrize(("retest_cells", "observer_count"), [(8.0, 1), (3.0, 0)])
def test_suspect_observes_a_wide_retest_of_its_probe(retest_cells, observer_count):
    requests = build_requests([TRAIN, *list_retests([0], 12)])
    requests = requests._replace(cells=np.full(13, retest_cells), grants=0.1 * (requests.cell_counts > 0))
    due = select_due_requests(*build_round(), requests)
    assert due.rule_ids[due.receivers == TRAIN[1]].tolist() == [RuleId.VISIBLE_RESPONSE] * observer_count
    assert not due.cell_counts.any() and not due.grants.any()


def test_trains_run_if_all_of_many_retests_wait_for_them():
    rows = [x for probe in range(4) for x in [(0, 99 - probe, probe, 16), *list_retests([0], 4, probe)]]
    assert len(select_due_requests(*build_round(), build_requests(rows)).senders) == len(rows)


@pytest.mark.parametrize(("is_aligned", "expected"), [(True, [1, 2, 3]), (False, [1, 2, 3, 4])])
def test_aligned_train_holds_no_neighbor_that_only_lacks_a_retest(is_aligned, expected):
    """Loop 1 shows a response, 2 awaits its first look, 3 cannot align, and 4 awaits a retest."""
    demand, channel = build_round()[1], TRAIN[1]
    demand.required_neighbors = group_values(np.full(4, channel), np.arange(1, 5), MEMBER_COUNT)
    demand.covariates = group_values(np.array([channel]), np.array([1]), MEMBER_COUNT)
    looks = build_requests([(2, channel, 0, 0), (4, channel, 0, 0)])
    demand.requests, demand.can_align[3] = looks._replace(is_first=np.array([True, False])), False
    train = build_requests([TRAIN])._replace(is_aligned=np.array([is_aligned]))
    assert demand.list_required_loops(train)[1].tolist() == expected


@pytest.mark.parametrize(
    ("train_count", "retest_count", "due_count"),
    [(2, 45, 0), (12, 45, 12), (2, 10, 2)],
    ids=["few", "round", "last"],
)
def test_trains_that_hold_all_members_wait_until_they_fill_a_round(train_count, retest_count, due_count):
    trains = [(sender, 99, 0, 8) for sender in range(train_count)]
    requests = build_requests([*trains, *list_retests(range(retest_count), 1, probe=1)])
    due = batch_held_trains(*build_round(), requests._replace(holds_relays=requests.cell_counts > 0))
    assert (np.count_nonzero(due.cell_counts), len(due.senders)) == (due_count, due_count + retest_count)


def test_pulses_size_an_effect_whose_half_is_slow(monkeypatch):
    monkeypatch.setattr("vantra.planning.rounds.fleet.SATURATED_MEMBER_COUNT", 4)
    pairs, pulse_count = ["ab", "cd", "ef", "gh"], 0
    responses = [Response(pair, 8, rise=lag, fall=lag) for pair in pairs for lag in (0, 20)]
    for seed in range(3):
        sweep = ResponseSweep("abcdefgh", responses, seed)
        for plan in iter(sweep.plan_round, None):
            listed_ids = {x for hold in plan.holds for x in hold.confirmations}
            pulse_count += sum(x.id in listed_ids and not x.design for x in plan.experiments)
            sweep.analyze_holds(sweep.execute_round(plan))
        verdicts = sweep.run_to_deadline()
        assert len(verdicts) == 8 * 7 and sorted(x for x in verdicts if verdicts[x].coupled) == pairs, seed
        assert all(abs(verdicts[x].effect - 16) < max(3 * verdicts[x].effect_error, 2) for x in pairs), seed
    assert pulse_count >= 3
