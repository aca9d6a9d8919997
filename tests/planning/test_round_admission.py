"""A round serves whole cohorts, so that its holds and its pulses are widely shared."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from tests.detection.sweeps import skip_washouts
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.fleet.topology import Topology
from vantra.planning.rounds.jobs import MAX_SATURATED_BLOCK_CELLS
from vantra.planning.rounds.planner import LoopConstraint, RoundPlanner, RoundRequest

PARAMETERS = {"setpoint": Parameter(-1.0, 0.0, 1.0)}


def build_topology(loop_count, resource_size, tier_count=1, list_channels=None, **settings):
    """Each loop is on one resource of each tier. By default it has one channel, which all of them reach."""
    rng, resources = random.Random(0), [[] for _ in range(loop_count)]
    for tier in range(tier_count):
        for rank, index in enumerate(rng.sample(range(loop_count), loop_count)):
            resources[index].append(f"tier{tier}-{rank // resource_size}")
    loops = tuple(
        Loop(
            f"loop-{index}", tuple(row), list_channels(row) if list_channels else (Channel("c"),), PARAMETERS
        )
        for index, row in enumerate(resources)
    )
    names = sorted({name for row in resources for name in row})
    return Topology(Fleet(tuple(map(Resource, names)), loops, settings=Settings(**settings)))


def build_demands(topology):
    return {x: summarize_demand(topology, open_pairs(topology, x, None, 1)) for x in topology.loops}


def plan_round(topology, demands=None, **fields):
    demands = demands or build_demands(topology)
    request = RoundRequest(round_id=1, sweep_id=1, earliest_start=0.0, demands=demands, **fields)
    return RoundPlanner(topology).plan_round(request)


def list_receivers(topology, plan, experiment):
    """Return the loops that `experiment` reaches and that hold throughout it."""
    receivers = topology.list_receivers(experiment.sender)
    return {x.loop for x in plan.holds if x.start < experiment.start < experiment.end < x.end} & {*receivers}


def test_resource_above_the_held_limit_is_measured_in_the_same_parts_by_all_senders():
    topology, parts = build_topology(40, 40, max_held_fraction=0.4, max_hold_seconds=7200), set()
    states = {x: skip_washouts(open_pairs(topology, x, None, 1)) for x in topology.loops}
    for seed in range(6):
        plan = plan_round(topology, {x: summarize_demand(topology, y) for x, y in states.items()}, seed=seed)
        assert len({x.sender for x in plan.experiments}) == 40
        counts = Counter(x for y in plan.experiments for x in list_receivers(topology, plan, y))
        parts.add(frozenset(x for x, count in counts.items() if count > len(plan.experiments) / 2))
    assert {len(part) for part in parts} == {10}
    assert len(frozenset().union(*parts)) == 10 * len(parts)


def test_receivers_of_mixed_channels_are_reached_during_most_of_their_holds():
    topology = build_topology(200, 20, tier_count=3)
    plan = plan_round(topology)
    useful_seconds = sum((x.end - x.start) * len(list_receivers(topology, plan, x)) for x in plan.experiments)
    assert useful_seconds > 0.5 * sum(x.end - x.start for x in plan.holds)


def test_round_chooses_a_cohort_in_which_no_loop_rests():
    topology = build_topology(80, 20, max_held_fraction=0.25, max_hold_seconds=900)
    resting = [topology.senders_by_resource[f"tier0-{index}"][0] for index in range(3)]
    constraints = dict.fromkeys(resting, LoopConstraint(available_at=900.0))
    for seed in range(4):
        plan = plan_round(topology, constraints=constraints, seed=seed)
        assert {x.loop for x in plan.holds} == set(topology.senders_by_resource["tier0-3"])


@pytest.mark.parametrize(("loop_count", "is_repeated"), [(2, True), (60, False)])
def test_long_jobs_repeat_pulses_only_on_a_lock_with_idle_time(loop_count, is_repeated):
    topology = build_topology(loop_count, loop_count, min_effect=0.3, max_hold_seconds=7200)
    max_seconds = MAX_SATURATED_BLOCK_CELLS * topology.settings.trial_seconds
    experiments = plan_round(topology).experiments
    assert any(len(x.pulses) > 1 and x.end - x.start > max_seconds for x in experiments) == is_repeated


@pytest.mark.parametrize("max_held_fraction", [1.0, 0.25])
def test_carried_pair_is_served_in_the_first_round_and_others_fill_it(max_held_fraction):
    topology = build_topology(160, 40, max_held_fraction=max_held_fraction, max_hold_seconds=900)
    demands, receiver = build_demands(topology), "loop-7"
    demands[receiver] = replace(demands[receiver], carried_senders=(11,))
    for seed in range(3):
        plan = plan_round(topology, demands, seed=seed)
        experiments = [x for x in plan.experiments if x.sender == topology.list_senders(receiver)[11]]
        assert sum(receiver in list_receivers(topology, plan, x) for x in experiments) == 2
        assert len(plan.experiments) > 5


@pytest.mark.parametrize(("remaining_hours", "is_fast_first"), [(168, False), (0.5, True)])
def test_fast_cohort_goes_first_only_if_the_requests_do_not_fit_before_the_deadline(
    remaining_hours, is_fast_first
):
    def list_channels(resources):
        return (Channel("c", lag_seconds=120.0 * (resources != ["tier0-1"])),)

    topology = build_topology(60, 30, list_channels=list_channels, max_held_fraction=0.5)
    plan = plan_round(topology, remaining_seconds=3600.0 * remaining_hours)
    assert {x.loop for x in plan.holds} == set(topology.senders_by_resource[f"tier0-{int(is_fast_first)}"])
