"""Recognize a running round that is better planned again, because loops left their holds early."""

import math
from collections import deque
from collections.abc import Set

from vantra.experiment.round_index import RoundIndex
from vantra.protocol.rounds import Experiment

# An experiment that has ended still needs its closing reference window, of at most its own length.
MIN_REFERENCE_TRIALS = 4
# A new round takes about this long, after the rest, to reach its first experiment.
RESTART_TRIALS = 20


class FutilityTracker:
    """A round is futile while it waits for lost experiments, and a new round would yield evidence sooner."""

    def __init__(self, index: RoundIndex) -> None:
        settings = index.topology.settings
        self._index = index
        self._min_reference_seconds = MIN_REFERENCE_TRIALS * settings.trial_seconds
        self._restart_seconds = settings.min_rest_seconds + RESTART_TRIALS * settings.trial_seconds
        # By start time. A loop never returns to its hold, so a discarded experiment stays finished or lost.
        self._experiments = deque(index.plan.experiments)
        self._discarded_end = -math.inf
        self._exit_times: dict[str, float] = {}  # By loop id: when it was first found to have left.

    def find_check_time(self, remaining_loops: Set[str], now: float) -> float:
        """Return `now` if the round is futile, else the earliest time at which it may be, or infinity.

        `remaining_loops` may still hold. Call again at that time, and whenever a loop leaves.
        """
        while self._experiments:
            experiment = self._experiments[0]
            reference_seconds = max(experiment.end - experiment.start, self._min_reference_seconds)
            end = max(experiment.end + reference_seconds, experiment.lease_end + self._min_reference_seconds)
            if now < end and self._can_yield_evidence(experiment, remaining_loops, now):
                is_distant = experiment.lease_start > now + self._restart_seconds
                return now if is_distant and now < self._discarded_end else end
            self._discarded_end = max(self._discarded_end, self._experiments.popleft().lease_end)
        return now if now < self._discarded_end else math.inf

    def _can_yield_evidence(self, experiment: Experiment, remaining_loops: Set[str], now: float) -> bool:
        sender, topology = experiment.sender, self._index.topology
        if not self._holds_until(sender, experiment.lease_end, remaining_loops, now):
            return False
        holds = (
            self._index.holds[receiver]
            for resource in topology.loops[sender].resources
            for receiver in topology.receivers_by_resource[resource]
            if receiver in remaining_loops and receiver != sender
        )
        if experiment.design is None:
            return any(holds)
        return any(
            experiment.id in hold.confirmations
            and all(
                self._ends_before(x, experiment.lease_end)
                or self._holds_until(x, experiment.lease_end, remaining_loops, now)
                for x in hold.required_loops
            )
            for hold in holds
        )

    def _ends_before(self, loop_id: str, time: float) -> bool:
        """Return whether the loop's hold is planned to end before `time`.

        A train does not depend on such a loop. `Hold.required_loops` lists it for another train of that hold,
        or as a cleared neighbor for which `max_held_fraction` or its cap leaves no room.
        """
        hold = self._index.holds.get(loop_id)
        return hold is not None and hold.end < time

    def _holds_until(self, loop_id: str, time: float, remaining_loops: Set[str], now: float) -> bool:
        return loop_id in remaining_loops or self._exit_times.setdefault(loop_id, now) >= time
