"""The pulses that count against `max_pushes_per_day`.

Either clock can step forward, so a pulse expires only once both service time and the local clock say so.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from vantra.agent.marker import Marker


@dataclass(frozen=True, slots=True)
class PulseHistory:
    service_times: tuple[float, ...] = ()
    local_times: tuple[float, ...] = ()  # Of the last pulses, as far as they are known.
    updated_at: float | None = None  # Local time.

    @classmethod
    def from_marker(cls, marker: Marker, now: float) -> "PulseHistory":
        """A reboot resets the local clock, which leaves only service time."""
        if marker.pulses_updated_at is not None and marker.pulses_updated_at <= now:
            return cls(marker.pulse_times, marker.local_pulse_times, marker.pulses_updated_at)
        return cls(marker.pulse_times)

    def add_pulses(self, service_times: Sequence[float], now: float, offset: float) -> "PulseHistory":
        """`offset` is service time minus local time."""
        local_times = (time - offset for time in service_times)
        return PulseHistory((*self.service_times, *service_times), (*self.local_times, *local_times), now)

    def remove_last(self, count: int) -> "PulseHistory":
        """`count` must be positive."""
        return PulseHistory(self.service_times[:-count], self.local_times[:-count], self.updated_at)

    def remove_expired(self, window_start: float, offset: float) -> "PulseHistory":
        """Drop the oldest pulses that precede the service time `window_start` on both clocks."""
        count = max(
            _count_recent(self.service_times, window_start),
            _count_recent(self.local_times, window_start - offset),
        )
        if not count:
            return PulseHistory()
        return PulseHistory(self.service_times[-count:], self.local_times[-count:], self.updated_at)


def _count_recent(times: Sequence[float], window_start: float) -> int:
    return next((len(times) - index for index, time in enumerate(times) if time > window_start), 0)
