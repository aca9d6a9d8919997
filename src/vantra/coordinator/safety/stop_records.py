"""Stored emergency stops.

stop/<id>              the stop, with the union of the scopes of all requests with that id
stop/.version          rewritten with each change; grants compare its revision
stop-cleared/<id>      the release, so that a copy that arrives late does not bring the stop back
stop-copy/<name>       marks an acknowledged copy that the store has received, so that it counts once
stop-confirmed/<id>/   lists of the loops and processes that have confirmed
"""

import math
from collections.abc import Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from vantra.coordinator.audit import AuditLog
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.store.codec import Codec, StoredFormatError
from vantra.store.interface import (
    MAX_TRANSACTION_OPERATIONS,
    Compare,
    Delete,
    Entry,
    Put,
    Store,
    StoreFullError,
)
from vantra.store.mirror import decode_optional, load_prefix

STOP_PREFIX = "stop/"
CLEARED_PREFIX = "stop-cleared/"
COPY_PREFIX = "stop-copy/"
CONFIRMED_PREFIX = "stop-confirmed/"
VERSION_NAME = ".version"
# Leaves room for the other fields and the audit record in one transaction.
MAX_SCOPE_BYTES = 1_400_000
_MAX_RELEASED_COPIES = MAX_TRANSACTION_OPERATIONS // 2  # Leaves room for the release's own operations.


class Stop(msgspec.Struct, frozen=True):
    id: str
    resources: tuple[str, ...]  # Empty for the whole fleet.
    reason: str
    actor: str
    created_at: float


class StopCopy(msgspec.Struct, frozen=True):
    """One request for a stop, as a node holds it until the store has it."""

    name: str
    stop: Stop
    # The node has answered without a quorum. Only a release that followed the request may then end the copy.
    is_acknowledged: bool = False
    timeline: int = 0
    latest_time: float = math.inf  # Upper bound on the service time of the request.
    # The request's time on a monotonic clock, from which a later timeline's service time follows.
    clock_domain: str = ""
    local_time: float = 0.0


class _Release(msgspec.Struct, frozen=True):
    resources: tuple[str, ...]
    timeline: int
    earliest_time: float  # Lower bound on its service time.


STOP_CODEC = Codec(Stop)
NAMES_CODEC = Codec(list[str])
_RELEASE_CODEC = Codec(_Release)


def count_scope_bytes(resources: tuple[str, ...]) -> int:
    return len(msgspec.msgpack.encode(resources))


def covers_scope(resources: tuple[str, ...], other_resources: tuple[str, ...]) -> bool:
    return not resources or (bool(other_resources) and set(other_resources) <= set(resources))


def merge_stops(first: Stop | None, second: Stop) -> Stop:
    """Return `first` with the union of both scopes. A scope that cannot be stored becomes the whole fleet."""
    if first and covers_scope(first.resources, second.resources):
        return first
    first = first or second
    resources = tuple(sorted({*first.resources, *second.resources})) if second.resources else ()
    return replace(first, resources=resources if count_scope_bytes(resources) <= MAX_SCOPE_BYTES else ())


def build_fallback_stop(stop_id: str) -> Stop:
    """The scope of an unreadable stop is unknown, so it binds the whole fleet until it is cleared."""
    return Stop(stop_id, (), "the stored stop is unreadable", "", 0.0)


def decode_stop(entry: Entry) -> Stop:
    try:
        return STOP_CODEC.decode(entry.value)
    except StoredFormatError:
        return build_fallback_stop(entry.key.removeprefix(STOP_PREFIX))


class StopRepository:
    def __init__(self, store: Store, audit: AuditLog, clock: ServiceClock, process_id: str) -> None:
        self._store = store
        self._audit = audit
        self._clock = clock
        self._clock_domain = clock.clock_domain or process_id

    def build_copy(self, name: str, stop: Stop) -> StopCopy:
        """Return the copy of a request that arrives now."""
        clock = self._clock
        latest_time, local_time = sum(clock.get_time_and_error()), clock.local_clock.get_time()
        return StopCopy(name, stop, False, clock.timeline, latest_time, self._clock_domain, local_time)

    async def list_entries(self) -> list[Entry]:
        entries = (await self._store.get_range(STOP_PREFIX)).entries
        return [entry for entry in entries if entry.key != STOP_PREFIX + VERSION_NAME]

    async def read_names(self, prefix: str) -> set[str]:
        return {entry.key.removeprefix(prefix) for entry in (await load_prefix(self._store, prefix)).entries}

    async def save_confirmations(self, stop_id: str, list_id: str, names: list[str]) -> None:
        await self._store.commit(
            [], [Put(f"{CONFIRMED_PREFIX}{stop_id}/.{list_id}", NAMES_CODEC.encode(names))]
        )

    async def read_confirmations(self, stop_id: str) -> set[str]:
        """An earlier release saved each name as a key without a value. A corrupt list confirms nothing."""
        prefix, names = f"{CONFIRMED_PREFIX}{stop_id}/", set[str]()
        for entry in (await load_prefix(self._store, prefix)).entries:
            if entry.value:
                names.update(decode_optional(entry, NAMES_CODEC.decode) or ())
            else:
                names.add(entry.key.removeprefix(prefix).replace("/", ":"))
        return names

    async def read_cleared_flags(self, stop_ids: Sequence[str]) -> list[bool]:
        """Return whether each stop is cleared."""
        keys = sorted({CLEARED_PREFIX + stop_id for stop_id in stop_ids})
        cleared_keys = {entry.key for entry in await self._store.get_many(keys) if entry}
        return [CLEARED_PREFIX + stop_id in cleared_keys for stop_id in stop_ids]

    async def is_released(self, copy: StopCopy) -> bool:
        return (await self._read_state(copy))[0]

    async def create_stop(self, copy: StopCopy) -> int | None:
        """Like `save_copy`, but a new id takes one request, which fails early without a quorum."""
        with suppress(StoreFullError):  # The store may have the stop, or its release.
            if revision := await self._commit_copy(copy, None, None, None):
                return revision
        return await self.save_copy(copy)

    async def save_copy(self, copy: StopCopy) -> int | None:
        """Add `copy` to the stored stop, and return that stop's revision. Return None if it is released."""
        while True:
            is_released, entries = await self._read_state(copy)
            if is_released:
                return None
            if revision := await self._commit_copy(copy, *entries):
                return revision

    async def clear_stop(self, stop_id: str, actor: str, copies: Sequence[StopCopy]) -> bool:
        """Return False if the store has no such stop. Those of `copies` that it covers end with it."""
        key, (now, error) = STOP_PREFIX + stop_id, self._clock.get_time_and_error()
        timeline = self._clock.timeline
        while entry := await self._store.get(key):
            release = _Release(decode_stop(entry).resources, timeline, now - error)
            names = {x.name for x in copies if covers_scope(release.resources, x.stop.resources)}
            operations: list[Put | Delete] = [
                *(Put(COPY_PREFIX + name, b"") for name in sorted(names)[:_MAX_RELEASED_COPIES]),
                Delete(key),
                Delete(f"{CONFIRMED_PREFIX}{stop_id}/", is_prefix=True),
                Put(CLEARED_PREFIX + stop_id, _RELEASE_CODEC.encode(release)),
                Put(STOP_PREFIX + VERSION_NAME, b""),
                self._audit.build_put(actor, "clear_stop", stop_id),
            ]
            if await self._store.commit([Compare(key, entry.revision)], operations):
                return True
        return False

    async def _commit_copy(
        self, copy: StopCopy, entry: Entry | None, release: Entry | None, receipt: Entry | None
    ) -> int | None:
        """Return the stop's revision, or None if `entry` or `release` is outdated."""
        key, cleared_key = STOP_PREFIX + copy.stop.id, CLEARED_PREFIX + copy.stop.id
        compares = [
            Compare(key, entry.revision if entry else 0),
            Compare(cleared_key, release.revision if release else 0),
        ]
        receipts = [Put(COPY_PREFIX + copy.name, b"")] if copy.is_acknowledged and not receipt else []
        stored = decode_stop(entry) if entry else None
        stop = merge_stops(stored, copy.stop)
        if entry and stop == stored:
            return entry.revision if not receipts or await self._store.commit(compares, receipts) else None
        operations: list[Put | Delete] = [
            Put(key, STOP_CODEC.encode(stop)),
            Delete(cleared_key),
            Put(STOP_PREFIX + VERSION_NAME, b""),
            self._audit.build_put(copy.stop.actor, "create_stop", stop.id, copy.stop.reason),
        ]
        return await self._store.commit(compares, [*operations, *receipts])

    async def _read_state(self, copy: StopCopy) -> tuple[bool, list[Entry | None]]:
        """Return whether `copy` is released, and the entries of its stop, its release and its receipt."""
        keys = [STOP_PREFIX + copy.stop.id, CLEARED_PREFIX + copy.stop.id, COPY_PREFIX + copy.name]
        entry, release, receipt = entries = await self._store.get_many(keys)
        if receipt:  # If the stored stop lacks its scope, that stop was made after a release.
            return not (entry and covers_scope(decode_stop(entry).resources, copy.stop.resources)), entries
        return bool(release and self._is_ended_by_release(copy, release.value)), entries

    def _is_ended_by_release(self, copy: StopCopy, release_value: bytes) -> bool:
        """Raises `StoreUnavailableError` if the answer needs the service time, and this node has none yet."""
        if not copy.is_acknowledged:
            return True
        try:
            release = _RELEASE_CODEC.decode(release_value)
        except StoredFormatError:  # The record of an earlier release of Vantra is empty.
            return False
        if not covers_scope(release.resources, copy.stop.resources):
            return False
        if copy.timeline == release.timeline and math.isfinite(copy.latest_time):
            return copy.latest_time < release.earliest_time
        if copy.clock_domain != self._clock_domain:
            return False
        self._clock.get_synchronized_time()
        return (
            self._clock.timeline == release.timeline
            and self._clock.convert_past_time(copy.local_time) < release.earliest_time
        )
