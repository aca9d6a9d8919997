"""A scenario that a sweep maps in few trials."""

from msgspec.structs import replace

from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.simulation.scenario import ChannelModel, Coupling, PlantModel, Scenario

GAIN = 1.0


def build_scenario(faults=()):
    """Return two loops on one resource: `sender` moves the channel of `receiver`, but not the reverse."""
    loops = tuple(
        Loop(
            loop_id,
            ("feed",),
            (Channel("draw", goal="minimize", max_lag_seconds=0),),
            {"cap": Parameter(0, 1, 2)},
            fenced_actuator=True,
        )
        for loop_id in ("sender", "receiver")
    )
    plant = PlantModel(
        {loop.id: {"draw": ChannelModel(sigma=0.01, offset=10)} for loop in loops},
        (Coupling("sender", "cap", "feed", "receiver", "draw", "linear", GAIN),),
        faults=tuple(faults),
    )
    settings = Settings(min_effect=20, false_alarm_rate=0.01, min_rest_seconds=30)
    return Scenario(Fleet((Resource("feed"),), loops, settings), plant)


def build_changing_scenario(changes, faults=()):
    """Add the loop `visitor`, a copy of `sender`, for `changes` to add and remove."""
    scenario = build_scenario(faults)
    fleet, plant = scenario.fleet, scenario.plant
    return Scenario(
        replace(fleet, loops=(*fleet.loops, replace(fleet.loops[0], id="visitor"))),
        replace(
            plant,
            channels=plant.channels | {"visitor": plant.channels["sender"]},
            couplings=(*plant.couplings, replace(plant.couplings[0], sender="visitor")),
            changes=tuple(changes),
        ),
    )
