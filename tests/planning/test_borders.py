"""When a partition waits for its borders."""

import pytest
from msgspec.structs import replace

from tests.planning.test_partitions import build_loop, build_topology
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.planning.sweeps.borders import is_mostly_blocked

# The reserved loop exposes the 25 pairs of the other loops on its feed. The other feed has 2 or 42.
BORDER = [build_loop(f"border-{index}", "border-feed") for index in range(6)]


def build_case(interior_count):
    topology = build_topology(
        [*BORDER, *(build_loop(f"interior-{x}", "feed") for x in range(interior_count))]
    )
    free_loops = set(topology.loops) - {"border-0"}
    demands = {x: summarize_demand(topology, open_pairs(topology, x, None, 1)) for x in free_loops}
    return topology, demands, free_loops


@pytest.mark.parametrize(("interior_count", "expected"), [(2, True), (7, False)])
def test_partition_waits_only_if_few_of_its_pairs_are_free(interior_count, expected):
    assert is_mostly_blocked(*build_case(interior_count)) is expected


@pytest.mark.parametrize(("receiver", "expected"), [("interior-0", False), ("border-1", True)])
def test_free_receiver_that_needs_this_time_of_day_does_not_wait(receiver, expected):
    topology, demands, free_loops = build_case(2)
    demands[receiver] = replace(demands[receiver], required_windows=((0.0, 3600.0),))
    assert is_mostly_blocked(topology, demands, free_loops) is expected
