"""Chooses the Unix time at which a new timeline starts.

Service time never moves back. A jump ahead is permanent, and expires the pushes and holds that count
against daily and weekly limits. A start that is too early only makes displayed times lag.
"""

import statistics
from collections.abc import Mapping

# Heartbeats are up to this old, so a clock this close to the median agrees with it.
AGREEMENT_SECONDS = 2.5
# One wall clock alone advances service time by at most this much.
MAX_UNCONFIRMED_OUTAGE_SECONDS = 600.0
MAX_WAIT_HEARTBEAT_COUNT = 120


class WallClockVote:
    def __init__(self, node_name: str = "", *, has_peers: bool = False) -> None:
        """Workers with the same non-empty `node_name` share a wall clock, and have one vote together."""
        self.node_name = node_name
        self._has_peers = has_peers
        self._wait_count = 0

    def choose_time(
        self, own_time: float, times_by_node: Mapping[str, float], saved_time: float | None
    ) -> float | None:
        """Return the lower median of the wall clocks, or None to wait one heartbeat for a second node.

        `saved_time` is the last saved service time, if it is comparable with Unix time.
        """
        times = {**times_by_node, self.node_name: own_time}
        if len(times) == 1 and self._has_peers and saved_time is not None:
            latest_time = saved_time + MAX_UNCONFIRMED_OUTAGE_SECONDS
            if own_time > latest_time:
                self._wait_count += 1
                return latest_time if self._wait_count > MAX_WAIT_HEARTBEAT_COUNT else None
        median = statistics.median_low(times.values())
        return own_time if abs(own_time - median) < AGREEMENT_SECONDS else median
