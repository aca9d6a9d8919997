"""Counters and latency samples of one coordinator process."""

from collections import Counter

from vantra.coordinator.tasks import Observable

LEASE_GRANT = "lease_grant"
VERDICT_SAVE = "verdict_save"
BUCKET_SECONDS = (0.001, 0.002, 0.005, 0.01, 0.02, 0.03, 0.05, 0.075, 0.1, 0.2, 0.5, 1.0, 2.0, 5.0, 10.0)


class Statistics(Observable[[str, float]]):
    """Listeners get the name and the event-loop seconds of each latency sample."""

    def __init__(self) -> None:
        super().__init__()
        self.counters: Counter[str] = Counter()

    def record_latency(self, name: str, seconds: float) -> None:
        self._notify_listeners(name, seconds)
