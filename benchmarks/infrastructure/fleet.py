"""Joins the plants through the public agent. A channel declares only its goal and unit.

Each plant has its own resource with three loops. Only the pair `NAME/sender`, `NAME/receiver` is coupled:
`NAME/control` and the five other pairs are the uncoupled controls.
"""

import random
from collections.abc import Mapping, Sequence

from benchmarks.infrastructure.plants import PLANTS, Inputs
from vantra.clock import Clock
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource

ROLES = ("sender", "receiver", "control")


def create_fleet(names: Sequence[str]) -> Fleet:
    def create_loop(name: str, role: str) -> Loop:
        plant = PLANTS[name]
        channel = (
            Channel("value", goal=plant.goal, unit=plant.unit)
            if role == "receiver"
            else Channel("throughput", goal="maximize")
        )
        parameters = {"load": Parameter(low=0, neutral=0.5, high=1)}
        return Loop(f"{name}/{role}", resources=(name,), parameters=parameters, channels=(channel,))

    return Fleet(
        resources=tuple(Resource(name) for name in names),
        loops=tuple(create_loop(name, role) for name in names for role in ROLES),
    )


class Infrastructure:
    """Advances each plant to the clock's time whenever one of its loops writes or reads."""

    def __init__(self, names: Sequence[str], clock: Clock, seed: int) -> None:
        self.fleet = create_fleet(names)
        self._clock = clock
        self._rng = random.Random(seed)
        self._loads = {loop.id: 0.5 for loop in self.fleet.loops}
        self._inputs = {name: Inputs() for name in names}
        self._models = {
            name: PLANTS[name].model(self._inputs[name], random.Random(f"{seed}/{name}")) for name in names
        }
        self._seconds = dict.fromkeys(names, int(clock.get_time()) - 600)
        self._values: dict[str, float] = {}

    def _advance_plant(self, name: str) -> None:
        while self._seconds[name] < int(self._clock.get_time()):
            self._values[name] = next(self._models[name])
            self._seconds[name] += 1

    def apply_values(self, loop_id: str, values: Mapping[str, float]) -> None:
        name, role = loop_id.split("/")
        self._advance_plant(name)
        self._loads[loop_id] = values["load"]
        if role != "control":
            setattr(self._inputs[name], role, values["load"])

    def read_channels(self, loop_id: str) -> dict[str, float]:
        name, role = loop_id.split("/")
        if role != "receiver":
            return {"throughput": self._rng.gauss(100 + 40 * self._loads[loop_id], 1)}
        self._advance_plant(name)
        plant = PLANTS[name]
        value = self._rng.gauss(self._values[name], plant.noise)
        return {"value": round(value / plant.resolution) * plant.resolution if plant.resolution else value}
