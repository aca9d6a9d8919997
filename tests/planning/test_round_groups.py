"""Requests wait for, and share, the trains of their sender."""

import numpy as np
import pytest

from vantra.fleet.model import Settings
from vantra.fleet.topology import Topology
from vantra.planning.rounds.arrays import group_values
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.groups import MAX_SCREENING_SENDERS, group_requests, select_due_requests
from vantra.planning.rounds.request import RoundRequest
from vantra.simulation.signal_kinds import SignalKind, build_uniform_scenario

FLEET = FleetArrays(Topology(build_uniform_scenario(SignalKind(), Settings(), 60, 0, 0, 0).fleet))


def build_demand(**fields):
    return RoundDemand(FLEET, RoundRequest(round_id=1, sweep_id=1, earliest_start=0.0, demands={}, **fields))


def build_requests(rows):
    """Each row is (sender, receiver, probe, cell count). Every loop has one channel."""
    senders, receivers, probes, cell_counts = np.array(rows).T
    columns = {
        name: np.zeros(len(rows), bool if name.startswith("is_") else int) for name in Requests._fields
    }
    return Requests(**columns)._replace(
        receivers=receivers,
        senders=senders,
        channels=receivers,
        probes=probes,
        deficits=np.full(len(rows), 8.0),
        cell_counts=cell_counts,
        min_cell_counts=cell_counts,
        width_cells=(cell_counts > 0).astype(int),
        cells=np.full(len(rows), 8.0),
    )


@pytest.mark.parametrize(
    ("screening_senders", "is_due"),
    [([], True), ([0], False), ([1], True), (range(1, MAX_SCREENING_SENDERS + 2), False)],
    ids=["none", "own_sender", "other_sender", "busy_lock"],
)
def test_train_waits_for_many_retests(screening_senders, is_due):
    retests = [(sender, receiver, 0, 0) for sender in screening_senders for receiver in range(50, 60)]
    due_requests = select_due_requests(FLEET, build_demand(), build_requests([(0, 49, 0, 8), *retests]))
    assert (due_requests.cell_counts == 0).sum() == len(retests)
    assert due_requests.cell_counts.any() == is_due


def test_train_serves_retests_of_its_probe_unless_their_channel_is_slower():
    demand = build_demand()
    demand.lag_cells[4] = 5.0
    requests = build_requests([(0, 1, 0, 8), (0, 2, 0, 0), (0, 3, 1, 0), (0, 4, 0, 0)])
    train, same_probe, other_probe, slower = group_requests(FLEET, demand, requests)
    assert train == same_probe
    assert len({train, other_probe, slower}) == 3


@pytest.mark.parametrize("fields", [{"remaining_fraction": 0.0}, {"unproductive_round_count": 12}])
def test_no_train_waits_near_the_deadline_or_behind_endless_retests(fields):
    requests = build_requests([(0, 49, 0, 8), *((0, receiver, 0, 0) for receiver in range(50, 60))])
    assert select_due_requests(FLEET, build_demand(**fields), requests).cell_counts.any()


@pytest.mark.parametrize(
    ("remaining_fraction", "required_count", "is_due"), [(1.0, 10, False), (0.0, 10, True), (0.0, 40, False)]
)
def test_train_of_an_unscreened_channel_runs_only_late_and_with_few_required_loops(
    remaining_fraction, required_count, is_due
):
    demand = build_demand(remaining_fraction=remaining_fraction)
    demand.is_unscreened[49] = True
    demand.required_neighbors = group_values(np.full(required_count, 49), np.arange(required_count), 60)
    due_requests = select_due_requests(FLEET, demand, build_requests([(0, 49, 0, 8), (1, 48, 0, 8)]))
    assert due_requests.receivers.tolist() == [49] * is_due + [48]


@pytest.mark.parametrize(("resources", "train_count"), [([0, 0], 1), ([0, 1], 2)])
def test_trains_of_unequal_length_are_shared_if_their_bystanders_are_the_same(resources, train_count):
    requests = build_requests([(0, 1, 0, 10), (0, 2, 0, 40)])
    requests = requests._replace(cells=np.array([10.0, 40.0]), resources=np.array(resources))
    assert len(set(group_requests(FLEET, build_demand(), requests))) == train_count


@pytest.mark.parametrize(("washout_cells", "expected_cell_counts"), [(70, [8, 0]), (112, [8])])
def test_late_washout_waits_only_for_a_train_that_would_not_fit_after_it(washout_cells, expected_cell_counts):
    requests = build_requests([(0, 49, 0, 8), (0, 48, 0, 0)])
    requests = requests._replace(washout_cells=np.array([0, washout_cells]))
    due_requests = select_due_requests(FLEET, build_demand(remaining_fraction=0.1), requests)
    assert due_requests.cell_counts.tolist() == expected_cell_counts


@pytest.mark.parametrize(
    ("train_cells", "is_urgent", "expected_receivers"),
    [(20, False, [1, 2]), (100, False, [2]), (100, True, [1])],
)
def test_washout_waits_only_for_an_urgent_train_and_shortens_none(train_cells, is_urgent, expected_receivers):
    requests = build_requests([(0, 1, 0, 4), (0, 2, 0, 0)])._replace(
        cells=np.array([train_cells, 4.0]),
        washout_cells=np.array([0, 70]),
        is_urgent=np.array([is_urgent, False]),
    )
    assert select_due_requests(FLEET, build_demand(), requests).receivers.tolist() == expected_receivers
