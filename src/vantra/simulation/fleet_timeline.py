"""The fleet that was in force at each time of a run."""

import math
from bisect import bisect
from collections.abc import Iterator, Set
from typing import NamedTuple

from msgspec.structs import replace

from vantra.fleet.model import Fleet, Loop
from vantra.fleet.topology import Topology


class FleetPeriod(NamedTuple):
    start: float
    end: float
    topology: Topology  # It also has each absent loop, as that was last defined.
    member_ids: Set[str]


class FleetTimeline:
    """`fleet` has every loop that ever exists, and is in force until the first `append_fleet`."""

    def __init__(self, fleet: Fleet) -> None:
        topology = Topology(fleet)
        self.periods = [FleetPeriod(-math.inf, math.inf, topology, topology.loops.keys())]
        self._starts = [-math.inf]

    def append_fleet(self, time: float, fleet: Fleet) -> None:
        members = {loop.id: loop for loop in fleet.loops}
        last = self.periods[-1] = self.periods[-1]._replace(end=time)
        topology = Topology(replace(fleet, loops=tuple({**last.topology.loops, **members}.values())))
        self.periods.append(FleetPeriod(time, math.inf, topology, members.keys()))
        self._starts.append(time)

    def get_period(self, time: float) -> FleetPeriod:
        return self.periods[bisect(self._starts, time) - 1]

    def get_loop(self, loop_id: str, time: float) -> Loop:
        return self.get_period(time).topology.loops[loop_id]

    def list_periods(self, start: float, end: float) -> Iterator[FleetPeriod]:
        """Yield the periods from `start` to `end`, clipped to that interval."""
        for first, last, topology, member_ids in self.periods[
            bisect(self._starts, start) - 1 : bisect(self._starts, end)
        ]:
            yield FleetPeriod(max(start, first), min(end, last), topology, member_ids)

    def list_reconfigured_loops(self, start: float = -math.inf, end: float = math.inf) -> set[str]:
        """Return the loops that were absent or changed their resources or parameters in the interval."""
        first, *others = self.list_periods(start, end)
        return {
            loop.id
            for period in (first, *others)
            for loop in period.topology.loops.values()
            if loop.id not in period.member_ids
            or loop.resources != first.topology.loops[loop.id].resources
            or loop.parameters != first.topology.loops[loop.id].parameters
        }

    def build_widest_topology(self) -> Topology:
        """Return the first topology, in which each loop has all resources and values that it ever had."""
        first, *others = (period.topology for period in self.periods)
        loops = []
        for loop in first.fleet.loops:
            versions = [loop, *(topology.loops[loop.id] for topology in others)]
            parameters = {
                name: replace(
                    parameter,
                    low=min(x.parameters[name].low for x in versions),
                    high=max(x.parameters[name].high for x in versions),
                )
                for name, parameter in loop.parameters.items()
            }
            resources = tuple(dict.fromkeys(resource for x in versions for resource in x.resources))
            loops.append(replace(loop, resources=resources, parameters=parameters))
        return Topology(replace(first.fleet, loops=tuple(loops))) if others else first
