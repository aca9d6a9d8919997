"""Bounds on the offset between service time and the agent's local clock."""

import math

from vantra.protocol.messages import ClockReply

# The largest frequency correction that the Linux kernel's NTP discipline applies.
DEFAULT_RATE_ERROR = 500e-6
MAX_RATE_ERROR = 0.05


class ClockOffset:
    """An interval that contains `service time - local time`.

    Each reply bounds the offset by its round trip. The interval widens with time, at the bound on
    the rate error, and is intersected with each new reply, so a slow reply never makes it worse.
    """

    def __init__(self) -> None:
        self.offset = 0.0
        self.measured_at = -math.inf
        self.rate_error = DEFAULT_RATE_ERROR
        self._error = math.inf
        self._timeline = 0
        self._requested_at = -math.inf

    @property
    def is_known(self) -> bool:
        return self._error < math.inf

    def compute_error(self, now: float) -> float:
        return self._error + self.rate_error * abs(now - self.measured_at)

    def add_reply(self, reply: ClockReply, now: float) -> float | None:
        """Update the interval. Return how far earlier conversions may have exceeded their bounds.

        The result is 0 if `reply` agrees with the interval, infinite for a new timeline, and None
        for a reply that is a duplicate or out of order.
        """
        if not self._requested_at < reply.local_time <= now:
            return None
        previous_error = self.compute_error(now)
        low = reply.service_time - reply.error_seconds - now
        high = reply.service_time + reply.error_seconds - reply.local_time
        common_low = max(low, self.offset - previous_error)
        common_high = min(high, self.offset + previous_error)
        discrepancy = 0.0
        if self.is_known and reply.timeline != self._timeline:
            discrepancy = math.inf
        elif common_low <= common_high:
            low, high = common_low, common_high
            if self.is_known and now > self.measured_at:
                observed_rate = abs((low + high) / 2 - self.offset) / (now - self.measured_at)
                self.rate_error = max(DEFAULT_RATE_ERROR, min(self.rate_error, 2 * observed_rate))
        else:
            discrepancy = max(abs(low - self.offset), abs(high - self.offset))
            observed_rate = discrepancy / max(now - self.measured_at, discrepancy)
            self.rate_error = min(MAX_RATE_ERROR, 2 * observed_rate)
        self.offset, self._error = (low + high) / 2, (high - low) / 2
        self.measured_at, self._requested_at, self._timeline = now, reply.local_time, reply.timeline
        return discrepancy
