import pytest

from tests.coordinator.sweep_harness import build_fleet, build_loop
from vantra.fleet.difference import compute_difference
from vantra.fleet.model import Channel, Parameter
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.scope import compute_fleet_digest, list_changed_pairs, split_components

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
    assert ["".join(x.loops) for x in split_components(Topology(build_fleet(LOOPS, **settings)))] == expected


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
    assert list_changed_pairs(Topology(old), Topology(new), compute_difference(old, new)) == expected


def test_digest_ignores_order_labels_and_number_types_but_not_limits():
    def compute_digest(loop):
        return compute_fleet_digest(Topology(build_fleet([*LOOPS[1:], loop])))

    expected = compute_fleet_digest(Topology(build_fleet(LOOPS)))
    assert compute_digest(build_loop("a", owner="team", parameters={"cap": Parameter(0, 1, 2)})) == expected
    assert compute_digest(build_loop("a", parameters={"cap": Parameter(0, 1, 3)})) != expected
