"""The resolutions that one Alertmanager has accepted, but may not have passed to its receivers yet.

Alertmanager keeps them only in memory until a group's next notification, so its clients repeat them. But it
notifies again of a repetition after `repeat_interval`. They are therefore repeated only after its restart.
"""

from collections.abc import Iterable

from vantra.store.alerts import Alert, AlertIdentity

# Twice Alertmanager's default `group_interval`, and twice the time for which it expects repetitions.
PENDING_SECONDS = 600.0

ResolutionKey = tuple[AlertIdentity, float | None]


def get_resolution_key(alert: Alert) -> ResolutionKey:
    return alert.identity, alert.resolved_at


class PendingResolutions:
    """All times are Unix times."""

    def __init__(self) -> None:
        self.posted_at: dict[ResolutionKey, float] = {}
        self._started_at: float | None = None  # Of Alertmanager, by its own clock.

    def record_posts(self, alerts: Iterable[Alert], now: float) -> None:
        self.posted_at.update((get_resolution_key(x), now) for x in alerts if x.resolved_at is not None)

    def add_earlier_posts(self, alerts: Iterable[Alert], now: float) -> None:
        """Add the recent resolutions among `alerts`, which a previous leader may have posted."""
        for alert in alerts:
            if alert.resolved_at and not alert.is_silent and now - alert.resolved_at < PENDING_SECONDS:
                self.posted_at.setdefault(get_resolution_key(alert), alert.resolved_at)

    def list_lost_keys(self, started_at: float) -> set[ResolutionKey]:
        """Return the resolutions that the process which started at `started_at` has not received."""
        if self._started_at is None:
            return {key for key, time in self.posted_at.items() if time < started_at}
        return set() if started_at == self._started_at else set(self.posted_at)

    def confirm_process(self, started_at: float, now: float) -> None:
        """Record that the process which started at `started_at` runs, and has received every resolution."""
        self.posted_at = {key: time for key, time in self.posted_at.items() if now - time < PENDING_SECONDS}
        self._started_at = started_at if self.posted_at else None

    def clear(self) -> None:
        self.posted_at, self._started_at = {}, None
