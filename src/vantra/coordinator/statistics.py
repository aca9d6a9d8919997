"""Counters and latency histograms of one coordinator process."""

from bisect import bisect_left
from collections import Counter

from vantra.coordinator.tasks import Observable

LEASE_GRANT = "lease_grant"
VERDICT_SAVE = "verdict_save"
BUCKET_SECONDS = (0.001, 0.002, 0.005, 0.01, 0.02, 0.03, 0.05, 0.075, 0.1, 0.2, 0.5, 1.0, 2.0, 5.0, 10.0)


class LatencyHistogram:
    def __init__(self) -> None:
        # One count per upper bound in `BUCKET_SECONDS`, and one for larger values.
        self.counts = [0] * (len(BUCKET_SECONDS) + 1)
        self.total_seconds = 0.0
        self.max_seconds = 0.0

    def add_sample(self, seconds: float) -> None:
        self.counts[bisect_left(BUCKET_SECONDS, seconds)] += 1
        self.total_seconds += seconds
        self.max_seconds = max(self.max_seconds, seconds)


class Statistics(Observable[[str, float]]):
    """Listeners get the name and the event-loop seconds of each latency sample."""

    def __init__(self) -> None:
        super().__init__()
        self.counters: Counter[str] = Counter()
        self.latencies = {LEASE_GRANT: LatencyHistogram(), VERDICT_SAVE: LatencyHistogram()}

    def record_latency(self, name: str, seconds: float) -> None:
        self.latencies[name].add_sample(seconds)
        self._notify_listeners(name, seconds)
