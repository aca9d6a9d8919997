import msgspec
import pytest
from msgspec.structs import replace

from vantra.fleet.difference import FleetDifference, compute_difference, format_difference
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings

CHANNELS = (Channel("temp"), Channel("power"))
LOOP_A = Loop("a", ("r1", "r2"), CHANNELS, {"setpoint": Parameter(16, 18, 22)})
LOOP_B = replace(LOOP_A, id="b", channels=(Channel("temp", min_effect_absolute=0.5),))
FLEET = Fleet((Resource("r1"), Resource("r2")), (LOOP_A, LOOP_B))


def test_order_of_loops_and_resources_is_insignificant():
    reordered = Fleet(FLEET.resources[::-1], (LOOP_B, replace(LOOP_A, resources=("r2", "r1"))))
    assert compute_difference(FLEET, reordered).is_empty


def test_first_fleet_adds_everything():
    expected = FleetDifference(added_loops=("a", "b"), added_resources=("r1", "r2"))
    assert compute_difference(None, FLEET) == expected


@pytest.mark.parametrize(
    ("fields", "invalidates_sender", "invalidates_receiver"),
    [
        ({"owner": "facilities"}, False, False),
        ({"max_hold_seconds": 600}, False, False),
        ({"channels": (Channel("temp", goal="minimize", max=30), CHANNELS[1])}, False, False),
        ({"parameters": {"setpoint": Parameter(16, 18, 24)}}, True, False),
        ({"probes": ({"setpoint": "low"},)}, True, False),
        ({"channels": CHANNELS[::-1]}, False, True),
        ({"channels": (Channel("temp", unit="K"), CHANNELS[1])}, False, True),
        ({"trial_seconds": 30}, False, True),
        ({"parameters": {"setpoint": Parameter(16, 19, 22)}}, True, True),
        ({"resources": ("r1",)}, True, True),
    ],
)
def test_changed_field_invalidates_only_affected_pairs(fields, invalidates_sender, invalidates_receiver):
    difference = compute_difference(FLEET, replace(FLEET, loops=(replace(LOOP_A, **fields), LOOP_B)))
    assert difference.changed_loops == ("a",)
    assert difference.invalidated_senders == (("a",) if invalidates_sender else ())
    assert difference.invalidated_receivers == (("a",) if invalidates_receiver else ())


def test_min_effect_invalidates_receivers_that_use_it():
    difference = compute_difference(FLEET, replace(FLEET, settings=Settings(min_effect=1)))
    assert (difference.changed_loops, difference.invalidated_receivers) == ((), ("a",))


def test_serialized_difference_formats_each_change():
    changed_loop = replace(LOOP_A, parameters={"setpoint": Parameter(16, 18, 24)}, channels=CHANNELS[:1])
    fleet = Fleet(FLEET.resources, (changed_loop, replace(LOOP_B, id="c")), Settings(lease_seconds=60.0))
    encoded = msgspec.json.encode(compute_difference(FLEET, fleet))
    assert format_difference(msgspec.json.decode(encoded, type=FleetDifference)) == [
        "- loop b",
        "+ loop c",
        "~ settings: lease_seconds: 90.0 -> 60.0",
        '~ loop a: channels.power: {"id":"power"} -> (absent)',
        "~ loop a: parameters.setpoint.high: 22 -> 24",
    ]
