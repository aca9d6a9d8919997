"""The alerts of each pair. They are saved before they are sent, so a new leader continues with them."""

from collections.abc import Mapping
from enum import StrEnum
from urllib.parse import quote

import msgspec

from vantra.protocol.verdicts import Verdict
from vantra.store.codec import SequenceCodec
from vantra.store.interface import Compare, Delete, Put, Store
from vantra.store.mirror import decode_optional, iterate_pages

ALERT_PREFIX = "alert/"

Pair = tuple[str, str]  # Sender and receiver.


class AlertKind(StrEnum):
    COUPLING = "coupling"
    GROWTH = "growth"
    DRIFT = "drift"


class AlertIdentity(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An alert's labels. Alertmanager notifies only of a new or resolved set of labels."""

    kind: AlertKind
    sender: str
    receiver: str
    sender_owner: str
    receiver_owner: str
    channel: str
    moment: str
    verdict_version: int = 0  # Tells successive growths apart.


class Alert(msgspec.Struct, frozen=True, array_like=True, gc=False):
    identity: AlertIdentity
    unit: str
    size: float  # The effect; for a drift, the mean harm.
    started_at: float  # Unix time.
    resolved_at: float | None = None
    # For a coupling, the verdict of its last significant change, with only the alert's effect.
    reference: Verdict | None = None
    previous_size: float = 0.0  # For a growth.
    harmful_share: float = 0.0  # For a drift.
    # It is never sent, and counts as resolved. It records that a final verdict has measured the channel.
    is_silent: bool = False
    # Checksums of the URLs of the Alertmanagers that have accepted the resolution.
    notified_destinations: tuple[int, ...] = ()
    # The same for those that have accepted it as firing. None if not recorded.
    announced_destinations: tuple[int, ...] | None = None
    # The sweep whose clearance has resolved it, for as long as that clearance can be withdrawn; else 0.
    cleared_sweep_id: int = 0
    # If it is not firing: the sweep of the last final verdict, if that had a harm of at least `min_effect`.
    harmful_sweep_id: int = 0
    # Like `reference`, among the later verdicts that do not cover its push. It may have no effects.
    partial_reference: Verdict | None = None
    horizon_seconds: float | None = None  # If `size` is a rate; see `Effect`.

    def is_announced(self, destination: int) -> bool:
        return self.announced_destinations is None or destination in self.announced_destinations


_CODEC = SequenceCodec(tuple[Alert, ...])


def _format_key(sender: str, receiver: str) -> str:
    return f"{ALERT_PREFIX}{quote(receiver, safe='')}/{sender}"


async def load_alerts(store: Store, fence: Compare | None = None) -> dict[Pair, tuple[Alert, ...]]:
    """With the leader's `fence`, also delete the records that are corrupt, or not those of their key."""
    groups = {}
    async for page in iterate_pages(store, ALERT_PREFIX):
        for entry in page.entries:
            group = decode_optional(entry, _CODEC.decode) or ()
            if {_format_key(x.identity.sender, x.identity.receiver) for x in group} == {entry.key}:
                groups[group[0].identity.sender, group[0].identity.receiver] = group
            elif fence:
                await store.commit([fence, Compare(entry.key, entry.revision)], [Delete(entry.key)])
    return groups


async def save_alerts(store: Store, groups: Mapping[Pair, tuple[Alert, ...]], fence: Compare) -> int | None:
    """Replace the alerts of each pair in one transaction. Return None if `fence` is false."""
    values = {_format_key(*pair): group for pair, group in groups.items()}
    return await store.commit(
        [fence], [Put(key, _CODEC.encode(group)) if group else Delete(key) for key, group in values.items()]
    )
