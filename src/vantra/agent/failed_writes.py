"""The writes that failed or timed out, and may still take effect or may have taken effect late."""

import math
from dataclasses import dataclass

from vantra.agent.actuation import WriteRejectedError
from vantra.agent.context import Call, Context
from vantra.agent.limits import Values


@dataclass(frozen=True, slots=True)
class LateWrite:
    """`values` may have taken effect at any time until `time`."""

    values: Values
    time: float


@dataclass(slots=True)
class UnresolvedWrite:
    call: Call | None  # None if an earlier incarnation made it.
    token: int | None
    failed_at: float
    expires_at: float
    is_assumed: bool = False  # A watchdog may have made it.
    is_counted: bool = False  # In `FailedWrites.late_write_count`.


def is_resolved(call: Call) -> bool:
    if call.finished_at is None:
        return False
    return call.error is None or isinstance(call.error, WriteRejectedError)


class FailedWrites:
    """A write is unresolved until it returns or `max_apply_seconds` elapses."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self.unresolved_writes: list[UnresolvedWrite] = []
        self.late_writes: list[LateWrite] = []  # Those without a token that no confirmed move has replaced.
        self.late_write_count = 0  # Writes that may have added a push by overtaking one another.
        self.last_started_at = -math.inf  # Of the last write that failed or timed out.

    @property
    def resolution_time(self) -> float:
        """The time by which every write that failed or timed out is resolved."""
        return max((write.expires_at for write in self.unresolved_writes), default=-math.inf)

    def add_unresolved_write(self, call: Call | None, token: int | None) -> None:
        configuration, now = self._context.configuration, self._context.now
        can_start_push = token is not None and not configuration.loop.fenced_actuator
        seconds = configuration.max_apply_seconds if can_start_push else configuration.assumed_apply_seconds
        self.unresolved_writes.append(UnresolvedWrite(call, token, now, now + seconds))

    def assume_watchdog_ramp(self, token: int | None) -> None:
        """Past the deadline a watchdog may have been ramping too, and its last step may still land."""
        configuration, now = self._context.configuration, self._context.now
        if configuration.ramp_seconds and not configuration.loop.fenced_actuator:
            seconds = configuration.assumed_apply_seconds
            self.unresolved_writes.append(UnresolvedWrite(None, token, now, now + seconds, is_assumed=True))

    def forget_unbounded_writes(self) -> None:
        """Drop the failed writes of a lease that an operator has released."""
        self.unresolved_writes = [
            write
            for write in self.unresolved_writes
            if write.expires_at < math.inf or (write.call and write.call.finished_at is None)
        ]

    def list_late_writes(self, since: float) -> list[LateWrite]:
        """Return the late writes that may have replaced the values written at `since`."""
        return [write for write in self.late_writes if write.time >= since]

    def count_overtaken_writes(self, token: int | None) -> None:
        """Call at the start of a write under `token`."""
        for write in self.unresolved_writes:
            if (write.token is None) != (token is None) and not write.is_counted:
                write.is_counted = True
                self.late_write_count += 1

    def record_late_write(self, values: Values) -> None:
        self.late_writes = [x for x in self.late_writes if x.values != values]
        self.late_writes.append(LateWrite(dict(values), self._context.now))

    def discard_replaced_writes(self) -> None:
        """Call when a move is confirmed."""
        self.late_writes = [write for write in self.late_writes if write.time > self._context.now]
