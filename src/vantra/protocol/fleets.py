"""Changes of the fleet, as operators see them."""

from enum import StrEnum

import msgspec

from vantra.fleet.edits import FleetEdit
from vantra.fleet.model import Loop, Resource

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


class Proposal(msgspec.Struct, frozen=True):
    """An owner's change that waits for an operator's approval."""

    id: str
    owner: str
    actor: str
    created_at: float
    reasons: tuple[str, ...]  # How the change can block other owners.
    edit: FleetEdit


class RegistrationRequest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    loop: Loop
    resources: tuple[Resource, ...] = ()  # Those that the fleet lacks are added.


class Registration(msgspec.Struct, frozen=True):
    credential: str  # For the loop's agent.
    different_fields: tuple[str, ...]  # In which the fleet's entry, which stays, differs from the request.
    proposal: Proposal | None  # If set, the loop is not in the fleet until an operator approves it.


class UnregisteredLoop(msgspec.Struct, frozen=True):
    """An agent that connects with a valid credential, but has no entry in the fleet."""

    id: str
    seen_at: float
