import msgspec

from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource
from vantra.fleet.sharing import ValueSharer


def test_equal_values_become_one_object_and_the_fleet_is_unchanged():
    loops = tuple(
        Loop(
            name, ("feed",), (Channel("draw", ("feed",)), Channel(name)), {"cap": Parameter(-1.0, zero, 1.0)}
        )
        for name, zero in (("a", 0.0), ("b", 0.0), ("c", -0.0))
    )
    data = msgspec.json.encode(Fleet((Resource("feed"),), loops))
    fleet = msgspec.json.decode(data, type=Fleet)
    fleet = Fleet(fleet.resources, tuple(map(ValueSharer().share_loop, fleet.loops)))
    first, second, _ = fleet.loops
    assert first.channels[0] is second.channels[0] and first.parameters is second.parameters
    assert msgspec.json.encode(fleet) == data
