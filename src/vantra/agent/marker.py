"""The agent's durable local state, from which a replacement or a watchdog ends a push."""

from collections.abc import Awaitable
from typing import Literal, Protocol

import msgspec

from vantra.agent.lock_identity import LockIdentity
from vantra.fleet.model import Loop, Settings

# A restore that is forced by a hold's cap is planned to end this long before it.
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
    is_restoring: bool = False  # The move to `restore_values` has begun, and must not be reversed.
    neutral_readings: dict[str, float] | None = None  # Where the actuator rounds `neutral_values`.
    restore_seconds: float = 0.0  # What the slew limits require for the rest of the restore.

    def compute_restore_time(self, trial_seconds: float) -> float:
        """Return the local time at which the restore starts whatever else is unfinished."""
        return self.deadline - RESTORE_LEAD_TRIALS * trial_seconds - self.restore_seconds


class Marker(msgspec.Struct, frozen=True):
    loop: Loop
    settings: Settings
    # The latest holders of this storage's lock, oldest first. Only the last one can still write.
    incarnations: tuple[str, ...]
    hold: HoldMarker | None = None
    push: PushMarker | None = None
    tuner_values: dict[str, float] | None = None  # Set while `push` or the restore outlasts its hold.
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
    lock: LockIdentity | None = None  # Under which it was saved.
    # For those of `incarnations` that may have held a copy of the lock: the last token that their marker had.
    last_known_tokens: dict[str, int] = msgspec.field(default_factory=dict)
    has_veto: bool = False  # As in `Availability`.
    format_version: Literal[1] = 1

    def list_watchdog_times(self) -> list[float]:
        """Return, in order, the local times at which a watchdog writes although the agent holds the lock."""
        times = [self.push.deadline] if self.push and self.push.deadline is not None else []
        if self.hold:
            times.append(self.hold.compute_restore_time(self.loop.get_trial_seconds(self.settings)))
        return sorted(times)


class WriteRecord(msgspec.Struct, frozen=True):
    """An entry of `WriteJournal`. Times are local."""

    started_at: float
    values: dict[str, float] | None  # None if the write has failed, and so the position is unknown.
    fence_deadline: float | None = None  # When the fence replaces `values` with neutral.


class AgentRunningError(RuntimeError):
    """Another agent holds the loop's lock."""


class MarkerStorage(Protocol):
    def acquire_lock(self) -> None:
        """Take the exclusive lock, or raise `AgentRunningError`."""

    def release_lock(self) -> None: ...

    def is_locked(self) -> bool:
        """Return whether any agent holds the lock."""

    def identify_lock(self) -> LockIdentity | None: ...

    def load_marker(self) -> Marker | None: ...

    def save_marker(self, marker: Marker) -> Awaitable[None] | None:
        """Replace the marker atomically and durably."""

    def flag_marker(self, is_obsolete: bool) -> None:
        """Set whether the marker's hold and push are over. It needs no disk space, and ends with the lock."""

    def is_marker_obsolete(self) -> bool: ...

    def record_restore(self, marker: Marker) -> None:
        """Record that a watchdog has ended the push and the hold of `marker`. A crash may lose the record."""

    def is_restored(self, marker: Marker) -> bool: ...

    def save_last_write(self, record: WriteRecord) -> Awaitable[None] | None:
        """Replace the record atomically, or delete it if that fails."""

    def load_last_write(self) -> WriteRecord | None:
        """Return the record, unless it was saved under another lock or in another boot."""


class MemoryMarkerStorage:
    """Storage for simulations. Pass the same object to each incarnation of a loop."""

    def __init__(self) -> None:
        self._marker: Marker | None = None
        self._restored_marker: Marker | None = None
        self._last_write: WriteRecord | None = None
        self._is_locked = self._is_obsolete = False

    def acquire_lock(self) -> None:
        if self._is_locked:
            raise AgentRunningError("another agent holds the lock of this marker_storage")
        self._is_locked = True

    def release_lock(self) -> None:
        self._is_locked = self._is_obsolete = False

    def is_locked(self) -> bool:
        return self._is_locked

    def identify_lock(self) -> LockIdentity | None:
        return LockIdentity("memory", 0, 0)

    def load_marker(self) -> Marker | None:
        return self._marker

    def save_marker(self, marker: Marker) -> Awaitable[None] | None:
        self._marker = marker
        return None

    def flag_marker(self, is_obsolete: bool) -> None:
        self._is_obsolete = is_obsolete

    def is_marker_obsolete(self) -> bool:
        return self._is_obsolete

    def record_restore(self, marker: Marker) -> None:
        self._restored_marker = marker

    def is_restored(self, marker: Marker) -> bool:
        return marker == self._restored_marker

    def save_last_write(self, record: WriteRecord) -> Awaitable[None] | None:
        self._last_write = record
        return None

    def load_last_write(self) -> WriteRecord | None:
        return self._last_write
