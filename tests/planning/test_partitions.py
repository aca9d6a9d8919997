"""How a fleet is cut into partitions, and which loops each may hold."""

import random

import pytest
from msgspec.structs import replace

from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.graph_cut import DEFAULT_MAX_CUT_FRACTION, assign_resources
from vantra.planning.sweeps.partitions import Partition, group_receivers, split_partitions
from vantra.planning.sweeps.reservations import Reservation, Reservations


def build_loop(loop_id, *resources):
    return Loop(loop_id, resources, (Channel("draw"),), {"cap": Parameter(0.0, 1.0, 2.0)})


def build_topology(loops, **settings):
    resources = sorted({resource for loop in loops for resource in loop.resources})
    return Topology(Fleet(tuple(map(Resource, resources)), tuple(loops), Settings(**settings)))


def build_halls(hall_count, is_connected=True, first_hall=0):
    """Each hall has 100 loops on 5 feeds and 5 switches. One of its loops uses the previous hall's switch."""
    return [
        build_loop(
            f"loop-{hall}-{index}",
            f"feed-{hall}-{index % 5}",
            f"switch-{hall - (is_connected and hall and not index)}-{index // 20}",
        )
        for hall in range(first_hall, first_hall + hall_count)
        for index in range(100)
    ]


def build_mesh(loop_count, prefix="mesh"):
    """Each loop has two feeds of the whole site."""
    rng, feeds = random.Random(1), [f"{prefix}-feed-{index}" for index in range(loop_count // 10)]
    return [build_loop(f"{prefix}-{index}", *rng.sample(feeds, 2)) for index in range(loop_count)]


def cut_fleet(topology, loop_count, previous=None, max_cut_fraction=DEFAULT_MAX_CUT_FRACTION):
    return assign_resources(topology, previous or {}, loop_count, max_cut_fraction)


def list_sizes(topology, assignment):
    return sorted(map(len, group_receivers(topology, assignment).values()))


def find_homes(topology, assignment):
    return {x: name for name, receivers in group_receivers(topology, assignment).items() for x in receivers}


def test_small_fleet_is_one_partition_with_the_same_topology():
    topology = build_topology(build_halls(4))
    assert cut_fleet(topology, 300) == {}
    [partition] = split_partitions(topology, {}).values()
    assert partition.topology is partition.receiver_topology is topology


def test_cut_follows_the_weak_links():
    topology = build_topology(build_halls(8))
    assignment = cut_fleet(topology, 200)
    assert list_sizes(topology, assignment) == [200] * 4
    homes = find_homes(topology, assignment)
    assert all(len({homes[f"loop-{hall}-{index}"] for index in range(1, 100)}) == 1 for hall in range(8))


def test_disconnected_parts_need_no_cut():
    topology = build_topology(build_halls(8, is_connected=False))
    assert cut_fleet(topology, 200) == {}
    assert list_sizes(topology, {}) == [100] * 8


def test_parts_that_share_a_limit_are_bundled_along_their_disconnections():
    topology = build_topology(build_halls(8, is_connected=False), max_held_fraction=0.5)
    partitions = split_partitions(topology, cut_fleet(topology, 200)).values()
    assert [(len(x.topology.loops), x.is_cut) for x in partitions] == [(200, False)] * 4


@pytest.mark.parametrize(
    ("settings", "expected_count"),
    [({"max_concurrent_pushes": 2}, 2), ({"max_held_fraction": 0.25}, 2), ({"max_held_fraction": 0.1}, 1)],
)
def test_each_quota_fits_the_largest_experiment(settings, expected_count):
    topology = build_topology(build_halls(8), **settings)
    assert len(list_sizes(topology, cut_fleet(topology, 100))) == expected_count


def test_mesh_of_dual_feeds_stays_whole_beside_halls_that_are_cut():
    link = build_loop("link", "mesh-feed-0", "switch-0-0")
    topology = build_topology([*build_mesh(1000), link, *build_halls(6)])
    sizes = list_sizes(topology, cut_fleet(topology, 200))
    assert sizes[-1] >= 1000 and len(sizes) >= 3
    assert list_sizes(topology, cut_fleet(topology, 200, max_cut_fraction=1.0))[-1] < 400


def test_exclusion_group_links_its_resources():
    loops = build_halls(4, is_connected=False)
    topology = build_topology(loops, exclusion_groups=(("feed-0-0", "feed-3-0"),))
    assert list_sizes(topology, {}) == [100, 100, 200]


def test_joining_and_leaving_loops_move_no_other_loop():
    loops, rng = build_halls(8), random.Random(2)
    topology = build_topology(loops)
    assignment = cut_fleet(topology, 200)
    joined = [replace(loop, id=f"new-{loop.id}") for loop in rng.sample(loops, 150)]
    joined.append(build_loop("new-rack", "feed-5-0", "unknown-switch"))
    kept = [loop for loop in loops if loop.id.endswith("-0") or rng.random() < 0.8]  # With each hall's link.
    changed = build_topology([*kept, *joined])
    before, after = find_homes(topology, assignment), find_homes(changed, assignment)
    assert all(before[x] == after[x] for x in before.keys() & after.keys())
    assert after["new-rack"] == before["loop-5-5"]
    assert cut_fleet(changed, 200, assignment) == assignment | {"unknown-switch": assignment["feed-5-0"]}


def test_only_a_grown_region_is_cut_again():
    loops = build_halls(8)
    assignment = cut_fleet(build_topology(loops), 200)
    grown = build_topology([*loops, *build_halls(4, first_hall=8)])
    new_assignment = cut_fleet(grown, 200, assignment)
    assert len(list_sizes(grown, new_assignment)) == 6
    assert all(new_assignment[x] == assignment[x] for x in assignment if int(x.split("-")[1]) < 6)


def test_partition_knows_every_sender_of_the_loops_that_it_may_hold():
    topology = build_topology(build_mesh(300))
    partitions = split_partitions(topology, cut_fleet(topology, 100, max_cut_fraction=1.0)).values()
    assert (
        sorted(x for partition in partitions for x in partition.receiver_topology.loops) == topology.loop_ids
    )
    for partition in partitions:
        receivers = partition.receiver_topology.loop_ids
        for loop_id in {*receivers, *(x for receiver in receivers for x in topology.list_senders(receiver))}:
            assert partition.topology.list_senders(loop_id) == topology.list_senders(loop_id)


@pytest.mark.parametrize(
    "change_fleet",
    [
        lambda others, loop: build_topology([*others, loop, replace(loop, id="new")]),
        lambda others, loop: build_topology(others),
        lambda others, loop: build_topology([*others, replace(loop, trial_seconds=30.0)]),
        lambda others, loop: build_topology([*others, loop], min_effect=3.0),
    ],
    ids=["join", "leave", "edit", "settings"],
)
def test_only_the_partitions_that_know_a_changed_loop_are_built_again(change_fleet):
    loops = build_halls(8)
    topology = build_topology(loops)
    assignment = cut_fleet(topology, 200)
    old = split_partitions(topology, assignment)
    for loop in (x for x in loops if x.id.endswith(("-0", "-50"))):
        changed = change_fleet([x for x in loops if x is not loop], loop)
        expected = split_partitions(changed, assignment)
        for name, partition in split_partitions(changed, assignment, old).items():
            assert partition.topology.fleet == expected[name].topology.fleet
            is_same = name in old and old[name].topology.fleet == partition.topology.fleet
            assert (partition is old.get(name)) == is_same


def build_chain(loop_count):
    return build_topology([build_loop(f"{x:02}", f"r{x:02}", f"r{x + 1:02}") for x in range(loop_count)])


def build_chain_request(topology, first_index, end_index):
    receivers = topology.loop_ids[first_index:end_index]
    partition = Partition(topology, frozenset(receivers))
    demands = {x: summarize_demand(topology, open_pairs(topology, x, None, 1)) for x in receivers}
    return partition, partition.build_request(demands)


@pytest.mark.parametrize(("receiver_count", "ring_count"), [(1, 1), (3, 1), (4, 2), (6, 3), (20, 3)])
def test_rings_beyond_the_first_are_bounded_by_the_size_of_the_partition(receiver_count, ring_count):
    _, request = build_chain_request(build_chain(30), 0, receiver_count)
    assert sum(x.startswith("loop:") for x in request.locks) == receiver_count + ring_count
    assert sum(x.startswith("loop:") for x in request.needed_locks) == receiver_count + 1
    assert request.extended_locks == request.locks


def test_moving_border_blocks_no_loop_in_more_than_a_third_of_the_rounds():
    topology, reservations = build_chain(20), Reservations()
    partitions = {"a": build_chain_request(topology, 0, 10), "b": build_chain_request(topology, 10, 20)}
    reservations.set_partitions(partitions)
    hold_counts, round_count = dict.fromkeys(topology.loops, 0), 72
    for _ in range(round_count):
        for round_id, (name, (partition, request)) in enumerate(partitions.items()):
            reservations.release_reservation(round_id)
            claim = reservations.claim_locks(name, topology, request)
            reservations.release_reservation(name)
            loop_ids = partition.list_free_loops(claim)
            reservation = Reservation(frozenset(y for x in loop_ids for y in topology.list_locks(x)))
            reservations.check_reservation(name, topology, reservation)
            reservations.add_reservation(round_id, reservation)
            reservations.count_round(name, not claim.missing_locks)
            for loop_id in loop_ids:
                hold_counts[loop_id] += 1
    assert min(hold_counts.values()) >= 2 / 3 * round_count
