"""The agent's durable local state, from which a replacement or a watchdog ends a push."""

import math
from collections.abc import Awaitable
from typing import Literal, Protocol

import msgspec

from vantra.fleet.model import Loop, Settings

# This long before a hold's cap, the restore starts whatever else is unfinished.
RESTORE_LEAD_TRIALS = 0.25


class PushMarker(msgspec.Struct, frozen=True):
    """A push under `token` may be in force."""

    experiment_id: str
    token: int
    incarnation: str  # The lease's holder.
    # Local time by which the current pulse must have ended; None if only the proof is outstanding.
    deadline: float | None
    is_write_pending: bool  # A write under `token` may still take effect.
    levels: tuple[dict[str, float], ...] = ()  # As in `Actuator.push_levels`.


class HoldMarker(msgspec.Struct, frozen=True):
    """The agent, not the tuner, controls the actuator."""

    neutral_values: dict[str, float]
    restore_values: dict[str, float] | None  # The pre-hold parameters, if known.
    deadline: float  # Local time at which the hold reaches its cap.
    is_restoring: bool = False  # The push ends with a move to `restore_values`, which must not be reversed.
    neutral_readings: dict[str, float] | None = None  # Where the actuator rounds `neutral_values`.


class Marker(msgspec.Struct, frozen=True):
    loop: Loop
    settings: Settings
    # The latest holders of this storage's lock, oldest first. Only the last one can still write.
    incarnations: tuple[str, ...]
    hold: HoldMarker | None = None
    push: PushMarker | None = None
    tuner_values: dict[str, float] | None = None  # Set while `push` outlasts its hold.
    pulse_times: tuple[float, ...] = ()  # Service times counted against `max_pushes_per_day`.
    local_pulse_times: tuple[float, ...] = ()  # This and the next are as in `PulseHistory`.
    pulses_updated_at: float | None = None
    highest_token: int = 0
    epoch: int = 0
    stop_ids: tuple[str, ...] = ()
    is_state_unknown: bool = False  # As in `Recovery`.
    # Set while another controller may be paused: the local time by which it must run again.
    resume_deadline: float | None = None
    # Set while a process without this storage's lock may hold a lease: the epoch in which it was granted.
    foreign_lease_epoch: int | None = None
    format_version: Literal[1] = 1

    def compute_watchdog_time(self) -> float:
        """Return the local time from which a watchdog writes although the agent holds the lock."""
        push_deadline = self.push.deadline if self.push and self.push.deadline is not None else math.inf
        hold_deadline = self.hold.deadline if self.hold else math.inf
        return min(
            push_deadline, hold_deadline - RESTORE_LEAD_TRIALS * self.loop.get_trial_seconds(self.settings)
        )


class AgentRunningError(RuntimeError):
    """Another agent holds the loop's lock."""


class MarkerStorage(Protocol):
    def acquire_lock(self) -> None:
        """Take the exclusive lock, or raise `AgentRunningError`."""

    def release_lock(self) -> None: ...

    def is_locked(self) -> bool:
        """Return whether any agent holds the lock."""

    def load_marker(self) -> Marker | None: ...

    def save_marker(self, marker: Marker) -> Awaitable[None] | None:
        """Replace the marker atomically and durably."""


class MemoryMarkerStorage:
    """Storage for simulations. Pass the same object to each incarnation of a loop."""

    def __init__(self) -> None:
        self._marker: Marker | None = None
        self._is_locked = False

    def acquire_lock(self) -> None:
        if self._is_locked:
            raise AgentRunningError("another agent holds the lock of this marker_storage")
        self._is_locked = True

    def release_lock(self) -> None:
        self._is_locked = False

    def is_locked(self) -> bool:
        return self._is_locked

    def load_marker(self) -> Marker | None:
        return self._marker

    def save_marker(self, marker: Marker) -> Awaitable[None] | None:
        self._marker = marker
        return None
