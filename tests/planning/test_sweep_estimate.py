import random
from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import build_fleet, build_loop
from vantra.fleet.loading import parse_fleet
from vantra.fleet.model import Channel
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.estimate import calibrate_cost, extrapolate_cost
from vantra.planning.sweeps.sampling import MAX_SAMPLE_LOOP_COUNT, sample_fleet
from vantra.protocol.sweeps import LoopCost, SweepCost
from vantra.simulation.dry_run import _SampleSweep, assume_plant, estimate_sweep


def test_sample_is_a_valid_fleet_that_keeps_small_resources_and_bounds_large_ones():
    loops = [replace(build_loop(f"loop-{i}"), resources=(f"a{i % 250}", f"b{i // 20}")) for i in range(1000)]
    fleet = build_fleet(
        loops, max_held_fraction=0.1, max_concurrent_pushes=3, exclusion_groups=(("a0", "b1"),)
    )
    sample = parse_fleet(msgspec.json.encode(sample_fleet(Topology(fleet), random.Random(0)).fleet))
    assert len(sample.loops) == MAX_SAMPLE_LOOP_COUNT
    assert set(Counter(x for loop in sample.loops for x in loop.resources).values()) == {4, 8}


def test_cost_grows_with_the_senders_on_a_channel():
    small, large = (Topology(build_fleet([*map(build_loop, names)])) for names in ("abc", "abcde"))
    cost = extrapolate_cost(large, small, SweepCost(100.0, dict.fromkeys("abc", LoopCost(10.0, 4))))
    assert (cost.active_seconds, cost.loops["e"].held_seconds) == pytest.approx((200.0, 20.0))


def test_calibration_keeps_a_difficult_loop_costly_and_gives_a_new_loop_the_mean_error():
    before = SweepCost(100.0, dict.fromkeys("ab", LoopCost(10.0, 4)))
    after = SweepCost(150.0, dict.fromkeys("abc", LoopCost(20.0, 4)))
    measured = SweepCost(200.0, {"a": LoopCost(50.0, 12), "b": LoopCost(10.0, 4)})
    expected = SweepCost(300.0, {"a": LoopCost(100.0, 12), "b": LoopCost(20.0, 4), "c": LoopCost(60.0, 8)})
    assert calibrate_cost(after, before, measured) == expected


def test_sample_screens_the_lags_that_the_couplings_of_the_whole_fleet_would_allow():
    loops = [build_loop(f"loop-{i}", channels=(Channel("draw", lag_seconds=30.0),)) for i in range(40)]
    sweep = _SampleSweep(
        assume_plant(Topology(build_fleet(loops[:4])), random.Random(0)), Topology(build_fleet(loops))
    )
    assert all(x.ruled_out_lag_seconds < 1.5 * 30 for x in sweep.run_rounds().values() if not x.coupled)
    assert not any(state.open_senders or state.undecided for state in sweep.states.values())


@pytest.mark.parametrize("loop_count", [0, 1, 200])
def test_fleet_without_pairs_costs_nothing(loop_count):
    cost = estimate_sweep(
        Topology(build_fleet([build_loop(f"loop-{i}", f"r{i}") for i in range(loop_count)]))
    )
    assert cost.active_seconds == sum(x.held_seconds for x in cost.loops.values()) == 0
