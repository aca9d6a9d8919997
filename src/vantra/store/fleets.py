"""Immutable fleet versions, and the head record that says which is in force."""

import math
from collections.abc import Collection, Iterable, Sequence

import msgspec
from msgspec.structs import replace

from vantra.fleet.model import Fleet
from vantra.fleet.topology import ProbeChange, UnitChange
from vantra.protocol.verdicts import Verdict
from vantra.protocol.views import VerdictRow, build_verdict_row
from vantra.store.chunks import list_chunked_deletes, load_chunked, save_chunked
from vantra.store.codec import Codec
from vantra.store.interface import CompactedError, Compare, Entry, Put, Store

FLEET_HEAD_KEY = "fleet/head"

_PENDING_KEY = "fleet/pending"
_MAX_DELETED_VERSIONS = 32  # Per transaction.


class FleetHead(msgspec.Struct, frozen=True):
    """Version 0 stands for no fleet."""

    version: int = 0
    pending_version: int = 0  # Replaces `version` once the affected leases have closed.
    reconciled_version: int = 0  # The version whose pairs the receivers' states hold.
    stored_versions: tuple[int, ...] = ()


class FleetRecord(msgspec.Struct, frozen=True):
    fleet: Fleet
    # By loop id, the service time of the last change that invalidated its verdicts in that role.
    sender_change_times: dict[str, float] = {}
    receiver_change_times: dict[str, float] = {}
    # By loop id, the last fleet version that changed a channel's goal.
    goal_change_versions: dict[str, int] = {}
    unit_changes: dict[str, tuple[UnitChange, ...]] = {}  # By loop id, the oldest first.
    probe_changes: dict[str, tuple[ProbeChange, ...]] = {}  # Likewise.

    def get_change_time(self, sender: str, receiver: str) -> float:
        return max(
            self.sender_change_times.get(sender, -math.inf),
            self.receiver_change_times.get(receiver, -math.inf),
        )

    def is_verdict_outdated(self, verdict: Verdict) -> bool:
        """Return whether the verdict was measured under another configuration of one of its loops."""
        return verdict.decided_at <= self.get_change_time(verdict.sender, verdict.receiver)

    def build_rows(self, verdicts: Iterable[Verdict]) -> list[VerdictRow]:
        return [build_verdict_row(verdict, self.is_verdict_outdated(verdict)) for verdict in verdicts]

    def is_sender_outdated(self, verdict: Verdict) -> bool:
        """Return whether the verdict's probes may stand for other pushes than the sender's current ones."""
        return verdict.decided_at <= self.sender_change_times.get(verdict.sender, -math.inf)

    def is_receiver_outdated(self, verdict: Verdict) -> bool:
        return verdict.decided_at <= self.receiver_change_times.get(verdict.receiver, -math.inf)


HEAD_CODEC = Codec(FleetHead)
FLEET_CODEC = Codec(FleetRecord)


def decode_fleet_head(entry: Entry | None) -> tuple[FleetHead, Compare]:
    """Return the head, and a compare that is true until it changes."""
    if entry is None:
        return FleetHead(), Compare(FLEET_HEAD_KEY, 0)
    return HEAD_CODEC.decode(entry.value), Compare(FLEET_HEAD_KEY, entry.revision)


class FleetRepository:
    """Each write returns its revision, or None if a compare is false."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def load_head(self) -> tuple[FleetHead, Compare]:
        return decode_fleet_head(await self._store.get(FLEET_HEAD_KEY))

    async def save_head(self, head: FleetHead, compares: Sequence[Compare]) -> int | None:
        return await self._store.commit(compares, [_put_head(head)])

    async def load_version(self, version: int) -> FleetRecord:
        return await self._load_record(_get_version_key(version))

    async def load_pending(self) -> Fleet:
        return (await self._load_record(_PENDING_KEY)).fleet

    async def save_pending(
        self, head: FleetHead, version: int, fleet: Fleet, guard: Compare, operations: Sequence[Put]
    ) -> int | None:
        put = _put_head(replace(head, pending_version=version))
        value = FLEET_CODEC.encode(FleetRecord(fleet))
        return await save_chunked(self._store, _PENDING_KEY, value, [guard], [put, *operations])

    async def activate_version(
        self,
        head: FleetHead,
        version: int,
        record: FleetRecord,
        compares: Sequence[Compare],
        operations: Sequence[Put] = (),
    ) -> int | None:
        put = _put_head(
            FleetHead(version, 0, head.reconciled_version or version, (*head.stored_versions, version))
        )
        key, value = _get_version_key(version), FLEET_CODEC.encode(record)
        return await save_chunked(
            self._store, key, value, compares, [put, *operations, *list_chunked_deletes(_PENDING_KEY)]
        )

    async def delete_unused_versions(self, used_versions: Collection[int], fence: Compare) -> None:
        """Delete the versions that neither the head nor `used_versions` names."""
        while True:
            head, guard = await self.load_head()
            retained = {head.version, head.reconciled_version, *used_versions}
            unused = sorted(set(head.stored_versions) - retained)[:_MAX_DELETED_VERSIONS]
            remaining = tuple(version for version in head.stored_versions if version not in unused)
            put = _put_head(replace(head, stored_versions=remaining))
            deletes = [delete for v in unused for delete in list_chunked_deletes(_get_version_key(v))]
            if not unused or await self._store.commit([fence, guard], [put, *deletes]) is None:
                return

    async def _load_record(self, key: str) -> FleetRecord:
        entry = await load_chunked(self._store, key)
        if entry is None:
            raise CompactedError(f"key {key!r} is no longer retained")
        return FLEET_CODEC.decode(entry.value)


def _put_head(head: FleetHead) -> Put:
    return Put(FLEET_HEAD_KEY, HEAD_CODEC.encode(head))


def _get_version_key(version: int) -> str:
    return f"fleet/version/{version:010d}"
