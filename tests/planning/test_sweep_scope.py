import pytest

from tests.coordinator.sweep_harness import build_fleet, build_loop
from vantra.fleet.difference import build_patch, compute_difference
from vantra.fleet.model import Channel, Parameter
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.changed_pairs import ChangedPairs
from vantra.planning.sweeps.partitions import split_partitions
from vantra.planning.sweeps.scope import compute_fleet_digest
from vantra.store.fleet_records import FleetDelta, FleetRecord, apply_deltas

LOOPS = [build_loop("a"), build_loop("b"), build_loop("c", "water"), build_loop("d", "spine")]


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({}, ["ab", "c", "d"]),
        ({"exclusion_groups": (("water", "spine"),)}, ["ab", "cd"]),
        ({"max_held_fraction": 0.5}, ["abcd"]),
        ({"max_concurrent_pushes": 2}, ["abcd"]),
    ],
)
def test_components_share_no_constraint(settings, expected):
    partitions = split_partitions(Topology(build_fleet(LOOPS, **settings)), {})
    assert ["".join(x.topology.loops) for x in partitions.values()] == expected


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"owner": "team"}, {}),
        ({"probes": ({"cap": "high"},)}, {"a": set(), "b": {"a"}}),
        ({"channels": (Channel("voltage"),)}, {"a": {"b"}, "b": set()}),
        ({"resource": "water"}, {"a": {"c"}, "b": set(), "c": {"a"}}),
    ],
)
def test_fleet_change_reopens_only_the_pairs_that_it_invalidates(fields, expected):
    old, new = build_fleet(LOOPS), build_fleet([build_loop("a", **fields), *LOOPS[1:]])
    difference, record, topology = compute_difference(old, new), FleetRecord(old), Topology(old)
    invalidated_loops = difference.invalidated_senders, difference.invalidated_receivers
    delta = FleetDelta(2, 1, 100.0, build_patch(difference, new), *invalidated_loops)
    new_record, new_topology = apply_deltas(record, topology, [delta])
    pairs = ChangedPairs(1, topology, record, new_topology, new_record, None)
    assert {x: pairs.list_restarted_senders(x) for x in pairs.receiver_ids} == expected


def test_digest_ignores_order_labels_and_number_types_but_not_limits():
    def compute_digest(loop):
        return compute_fleet_digest(Topology(build_fleet([*LOOPS[1:], loop])))

    expected = compute_fleet_digest(Topology(build_fleet(LOOPS)))
    assert compute_digest(build_loop("a", owner="team", parameters={"cap": Parameter(0, 1, 2)})) == expected
    assert compute_digest(build_loop("a", parameters={"cap": Parameter(0, 1, 3)})) != expected
