"""The index of a resource's members, on which the approval of an owner's change depends."""

from msgspec.structs import replace

from vantra.fleet.approval import list_approval_reasons
from vantra.fleet.model import Channel, Fleet, Loop, Resource, Settings
from vantra.fleet.patch import FleetPatch
from vantra.fleet.topology import Topology

RESOURCES = tuple(map(Resource, "abc"))
MONITOR = Loop("monitor", ("a", "b"), (Channel("c", ("a",)),), owner="other")


def test_member_without_a_role_is_listed_until_it_leaves():
    topology = Topology(Fleet(RESOURCES, (MONITOR,)))
    assert [topology.list_members(x) for x in "abc"] == [["monitor"], ["monitor"], []]
    moved = topology.apply_patch(FleetPatch({"monitor": replace(MONITOR, resources=("a", "c"))}))
    assert [moved.list_members(x) for x in "abc"] == [["monitor"], [], ["monitor"]]
    assert topology.list_members("b") == ["monitor"]


def test_joining_the_exclusion_group_of_a_member_without_a_role_needs_approval():
    patch = FleetPatch({"new": Loop("new", ("c",), (Channel("c"),), owner="team")})
    assert list_approval_reasons(Topology(Fleet(RESOURCES, (MONITOR,))), patch, "team") == []
    topology = Topology(Fleet(RESOURCES, (MONITOR,), Settings(exclusion_groups=(("b", "c"),))))
    assert list_approval_reasons(topology, patch, "team") == [
        "loop 'new': joins resource 'c', which other owners use"
    ]
