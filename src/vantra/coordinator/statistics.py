"""Counters and latency samples of one coordinator process."""

import math
from collections import Counter

from vantra.coordinator.tasks import Observable

LEASE_GRANT = "lease_grant"
SLOW_GRANT_SECONDS = 0.05  # The target. Above it, saves and reads give way.
VERDICT_SAVE = "verdict_save"
_BUCKET_MILLISECONDS = (1, 2, *range(5, 51, 5), 60, 75, 90, 100, 125, 150, 200, 500, 1000, 2000, 5000, 10_000)
BUCKET_SECONDS = tuple(milliseconds / 1000 for milliseconds in _BUCKET_MILLISECONDS)


class Statistics(Observable[[str, float]]):
    """Listeners get the name and the event-loop seconds of each latency sample."""

    def __init__(self) -> None:
        super().__init__()
        self.counters: Counter[str] = Counter()
        self.slow_grant_count = 0
        self.critical_grant_count = 0  # Grants that used so much of their window that others may be late.
        self.critical_grant_time = -math.inf  # Of the last one, in event-loop time.

    def record_latency(self, name: str, seconds: float) -> None:
        self.slow_grant_count += name == LEASE_GRANT and seconds > SLOW_GRANT_SECONDS
        self._notify_listeners(name, seconds)
