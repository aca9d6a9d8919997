"""Changes of the fleet, as operators see them."""

from enum import StrEnum

import msgspec

# A sweep measures the pairs of one loop again after this many of its changes.
MAX_RESTART_COUNT = 2


class PendingReason(StrEnum):
    LEADER = "leader"  # No leader has examined the change yet.
    LEASE = "lease"  # A push has been revoked, and has not ended yet.
    QUARANTINE = "quarantine"  # The loop's lease has expired without a proof of neutral.
    ROUND = "round"  # The change restricts nothing, so it waits for the end of the loop's round.
    SETTINGS = "settings"  # New settings take effect first.


class PendingChange(msgspec.Struct, frozen=True):
    loop: str | None  # None for the settings, and for a request that no leader has examined.
    reason: PendingReason
    detail: str  # For an operator.
    since: float | None = None  # The service time at which the leader first examined it.


class PendingChanges(msgspec.Struct, frozen=True):
    count: int = 0
    items: tuple[PendingChange, ...] = ()  # The first of `count`, with those that need an operator first.
