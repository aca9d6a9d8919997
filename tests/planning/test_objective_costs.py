"""The estimate of what holds have cost, and its error."""

import math
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from vantra.fleet.model import Channel, Loop
from vantra.planning.costs.hold_table import HoldTable
from vantra.planning.costs.objective_costs import ObjectiveCosts, RemovableHarms
from vantra.planning.costs.objective_means import encode_means
from vantra.planning.sweeps.ledger import WEEK_SECONDS, LoopUsage, RoundUsage
from vantra.protocol.records import ObjectiveMeans

LATENCY = Channel("latency", goal="minimize", unit="ms")
NO_HARMS = RemovableHarms({}, Counter())
HOUR = 3600.0


def build_loop(loop_id, channel=LATENCY, owner="team"):
    return Loop(loop_id, ("feed",), (channel,), owner=owner)


def add_round(table, round_id, holds):
    """`holds` has (seconds, ordinary mean, held mean) by loop. Round `round_id` ends in that hour."""
    loops = {
        loop.id: LoopUsage(
            round_id * HOUR,
            seconds,
            objective_means=encode_means(loop, {loop.channels[0].id: ObjectiveMeans(*means, 900.0)}),
        )
        for loop, (seconds, *means) in holds
    }
    table.add_round(RoundUsage(round_id, 1, round_id * HOUR, loops=loops))


def list_costs(table, loops, now=100 * HOUR):
    costs = ObjectiveCosts(table, loops, now)
    return costs.list_loop_costs(costs.rank_loops(), NO_HARMS)


def test_cost_follows_the_goal_and_extends_to_the_holds_without_a_comparison():
    table, loop = HoldTable(), build_loop("a", Channel("rate", goal="maximize"))
    for round_id, hold in enumerate([(HOUR, math.nan, 0.0), (HOUR / 2, 100, 90), (HOUR * 1.5, 100, 98)], 1):
        add_round(table, round_id, [(loop, hold)])
    [cost] = list_costs(table, [loop])[0].channels
    assert (cost.hold_count, cost.held_hours, cost.ordinary_mean) == (2, 3.0, 100.0)
    assert (cost.mean_cost, cost.total_cost) == pytest.approx((4.0, 12.0))


def test_loops_are_ranked_by_their_relative_total_cost():
    table, loops = HoldTable(), [*map(build_loop, "abcd")]
    add_round(table, 1, zip(loops[1:], [(HOUR, 100, 90), (HOUR, 1000, 1020), (HOUR, 10, 11)], strict=True))
    assert [x.loop for x in list_costs(table, loops)] == ["d", "c", "b", "a"]


def test_one_hold_has_no_error_and_counts_for_no_owner():
    table, loop = HoldTable(), build_loop("a")
    add_round(table, 1, [(loop, (HOUR, 100, 110))])
    costs = ObjectiveCosts(table, [loop], HOUR)
    [own], [summed] = (
        costs.list_loop_costs([0], NO_HARMS)[0].channels,
        costs.list_owner_costs(NO_HARMS)[0].channels,
    )
    assert (own.mean_cost, own.mean_cost_error, summed.mean_cost) == (10.0, None, None)


def test_trend_of_the_ordinary_trials_is_no_cost():
    table, loop = HoldTable(), build_loop("a")
    for round_id in range(1, 7):
        add_round(table, round_id, [(loop, (600.0, 8.0 * round_id, 8.0 * round_id + 2.0))])
    assert list_costs(table, [loop])[0].channels[0].mean_cost == pytest.approx(0.0, abs=1e-4)


def test_old_holds_old_units_and_counters_have_no_cost():
    table, loop, counter = HoldTable(), build_loop("a"), build_loop("b", replace(LATENCY, kind="counter"))
    add_round(table, 1, [(loop, (HOUR, 100, 110)), (counter, (HOUR, 100, 110))])
    [expired], [changed] = (
        list_costs(table, [loop], WEEK_SECONDS + 2 * HOUR),
        list_costs(table, [build_loop("a", replace(LATENCY, unit="s"))]),
    )
    assert (expired.held_hours, expired.channels[0].mean_cost) == (0.0, None)
    assert (changed.held_hours, changed.channels[0].mean_cost) == (1.0, None)
    assert list_costs(table, [counter])[0].channels == ()


@pytest.mark.parametrize("hold_count", [2, 5, 20])
def test_intervals_have_the_truth_in_95_percent_despite_noise_that_loops_share(hold_count):
    rng, table = np.random.default_rng(0), HoldTable()
    loops = [build_loop(f"{index}", owner=f"{index // 5}") for index in range(2000)]
    for round_id in range(1, hold_count + 1):
        noise = rng.normal(size=400).repeat(5) + 0.3 * rng.normal(size=2000)
        rows = zip(rng.uniform(600, 1800, 2000), np.full(2000, 100.0), 103 + noise, strict=True)
        add_round(table, round_id, zip(loops, rows, strict=True))
    costs = ObjectiveCosts(table, loops, 100 * HOUR)
    for entries in (costs.list_loop_costs(range(2000), NO_HARMS), costs.list_owner_costs(NO_HARMS)):
        covered = [abs(x.channels[0].mean_cost - 3) <= x.channels[0].mean_cost_error for x in entries]
        assert 0.92 <= np.mean(covered) <= 0.985
