"""Signals and limits that leave pairs without a verdict. Each has an entry in journal/."""

import bisect
import itertools

import pytest
from msgspec.structs import replace

from tests.detection.linear_plant import STEP_RESPONSES, create_sweep
from tests.detection.sweeps import MODEL, StrictSweep, build_coupling, build_scenario
from vantra.detection.receiver import summarize_demand
from vantra.fleet.model import Channel, Settings
from vantra.protocol.sweeps import DEFAULT_DEADLINE_SECONDS
from vantra.simulation.ideal_sweep import IdealSweep

BUCKET_BOUNDS = (0, 10, 25, 50, 90, 150, 250, 500, 1000)


def mark_open_bug(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=name)


def list_undecided_pairs(sweep, channel="load", convert_reading=float):
    """Return the pairs that have no verdict after a week."""
    while sweep.time < DEFAULT_DEADLINE_SECONDS and (plan := sweep.plan_round()):
        results = sweep.execute_round(plan)
        for observation, _ in results:
            observation.readings[channel] = list(map(convert_reading, observation.readings[channel]))
        sweep.analyze_holds(results)
    return sorted(set(itertools.permutations(sweep.states, 2)) - sweep.run_rounds(0).keys())


@mark_open_bug("N5")
def test_moving_average_over_20_trials_is_mapped_within_a_week():
    step_responses = [STEP_RESPONSES["moving_average"]] * 2
    sweep, _ = create_sweep(step_responses, 0, averaged_count=20, loop_ids="abc")
    assert list_undecided_pairs(sweep) == []


@mark_open_bug("N6")
def test_couplings_are_confirmed_if_more_neighbors_are_coupled_than_may_hold():
    couplings = [build_coupling(sender + "a", 20) for sender in "bcd"]
    scenario = build_scenario("abcd", couplings, settings=Settings(max_held_fraction=0.5))
    assert list_undecided_pairs(StrictSweep(scenario, 0)) == []


@mark_open_bug("N6")
def test_pairs_are_decided_under_drift_without_a_known_lag():
    scenario = build_scenario("ab", [], model=replace(MODEL, own_gain=0.0, walk_sigma=3.0))
    assert list_undecided_pairs(StrictSweep(scenario, 0)) == []


@mark_open_bug("N7")
def test_bounds_of_histogram_buckets_are_decided():
    def get_bound(value):
        return float(BUCKET_BOUNDS[bisect.bisect(BUCKET_BOUNDS, value) - 1])

    assert list_undecided_pairs(StrictSweep(build_scenario("ab", []), 0), convert_reading=get_bound) == []


@mark_open_bug("N7")
def test_constant_second_channel_leaves_no_pair_undecided():
    scenario = build_scenario("ab", [], channels=(Channel("load"), Channel("errors")))
    assert list_undecided_pairs(StrictSweep(scenario, 0), "errors", lambda _: 0.0) == []


@mark_open_bug("N4")
def test_late_discovery_of_a_long_delay_reopens_no_pair_of_another_receiver():
    for seed in range(6):
        sweep = IdealSweep(build_scenario("abcde", [build_coupling("ba", 12, delay_seconds=180)]), seed)
        open_counts = []
        while plan := sweep.plan_round():
            demands = [summarize_demand(sweep.topology, sweep.states[x]) for x in "bcde"]
            open_counts.append(sum(demand.open_count for demand in demands))
            sweep.analyze_holds(sweep.execute_round(plan))
        assert open_counts == sorted(open_counts, reverse=True)
