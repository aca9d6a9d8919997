"""What a worker keeps of a round that concerns none of its agents."""

import sys
from collections.abc import Iterator

import numpy as np

from vantra.fleet.topology import Topology
from vantra.protocol.rounds import RoundPlan


class RoundOutline:
    """It takes about 30 bytes for each hold."""

    def __init__(self, topology: Topology, plan: RoundPlan) -> None:
        """`topology` is the fleet version for which `plan` was made."""
        self.id, self.start, self.end = plan.id, plan.start, plan.end
        self.priority_id = plan.priority_id
        self._held_ids = tuple([sys.intern(hold.loop) for hold in plan.holds])
        self._hold_times = np.array([(hold.start, hold.end) for hold in plan.holds]).reshape(-1, 2)
        loops = filter(
            None, map(topology.loops.get, (*self._held_ids, *(x.sender for x in plan.experiments)))
        )
        # Each loop with an assignment has one of these, in the fleet of the plan or in a later one.
        self.resources = frozenset(resource for loop in loops for resource in loop.resources)

    def count_holds(self, time: float) -> int:
        return len(self._find_holds(time))

    def iterate_holds(self, time: float) -> Iterator[tuple[str, float, float]]:
        """Yield the loop id, start and end of each hold at `time`."""
        indexes = self._find_holds(time)
        for index, (start, end) in zip(indexes.tolist(), self._hold_times[indexes].tolist(), strict=True):
            yield self._held_ids[index], start, end

    def _find_holds(self, time: float) -> np.ndarray:
        return np.flatnonzero((self._hold_times[:, 0] <= time) & (time < self._hold_times[:, 1]))
