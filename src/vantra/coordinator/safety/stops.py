"""Emergency stops.

A stop takes effect on the node that receives it before the store is involved. It is saved in local
storage, where the node's other workers find it, and is removed from there only once the store has
it. Clearing leaves a tombstone, so a copy that is forwarded late does not bring a stop back.
"""

import asyncio
import logging
import random
import re
from collections.abc import Callable, Sequence
from contextlib import suppress

import msgspec

from vantra.coordinator.audit import AuditLog, validate_text
from vantra.coordinator.membership.presence import Presence, compute_process_id
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.safety.stop_storage import StopStorage
from vantra.coordinator.tasks import Observable
from vantra.coordinator.timing import CoordinatorTiming
from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology
from vantra.protocol.sweeps import ConflictError
from vantra.store.batch_writer import BatchWriter
from vantra.store.codec import Codec, StoredFormatError
from vantra.store.interface import Compare, Delete, Put, Store, StoreError
from vantra.store.leases import SENDER_LOCK_PREFIX
from vantra.store.mirror import Mirror, load_prefix

logger = logging.getLogger(__name__)

STOP_PREFIX = "stop/"
CLEARED_PREFIX = "stop-cleared/"
CONFIRMED_PREFIX = "stop-confirmed/"
MAX_STOP_RESOURCES = 10_000
HEARTBEATS_PER_POLL = 2
_VERSION_NAME = ".version"  # Rewritten with each change; grants compare its revision.
_STOP_ID = re.compile(r"[A-Za-z0-9_-]{1,64}")


class Stop(msgspec.Struct, frozen=True):
    id: str
    resources: tuple[str, ...]  # Empty for the whole fleet.
    reason: str
    actor: str
    created_at: float


class StopStatus(msgspec.Struct, frozen=True):
    stop: Stop
    # True if the store does not have the stop, so that it binds only the nodes that were told.
    is_partial: bool
    unconfirmed_loops: list[str]
    unknown_resources: list[str]  # If there are any, the stop binds the whole fleet.


_STOP_CODEC = Codec(Stop)
_LOOPS_CODEC = Codec(list[str])


def _build_fallback_stop(name: str) -> Stop | None:
    """The scope of an unreadable stop is unknown, so it binds the whole fleet until it is cleared."""
    return None if name == _VERSION_NAME else Stop(name, (), "the stored stop is unreadable", "", 0.0)


def _decode_value(value: bytes) -> Stop | None:
    return _STOP_CODEC.decode(value) if value else None


def _decode_stop(key: str, value: bytes) -> Stop | None:
    try:
        return _decode_value(value)
    except StoredFormatError:
        return _build_fallback_stop(key.removeprefix(STOP_PREFIX))


class Stops(Observable[[]]):
    def __init__(
        self,
        store: Store,
        storage: StopStorage,
        get_topology: Callable[[], Topology | None],
        presence: Presence,
        audit: AuditLog,
        clock: ServiceClock,
        rng: random.Random,
        timing: CoordinatorTiming,
    ) -> None:
        super().__init__()
        self._store = store
        self._storage = storage
        self._get_topology = get_topology
        self._presence = presence
        self._audit = audit
        self._clock = clock
        self._rng = rng
        self._timing = timing
        self._worker_id = f"{rng.getrandbits(48):012x}"
        self._mirror: Mirror[Stop | None] = Mirror(
            store, STOP_PREFIX, _decode_value, self._apply_change, _build_fallback_stop
        )
        self._writer = BatchWriter(store, timing.retry_seconds)
        self._local_stops: dict[str, Stop] = {}
        self._confirmations: dict[str, set[str]] = {}  # Of this worker's sessions, by stop id.
        self._scopes: dict[str, tuple[Stop, Topology | None, frozenset[str]]] = {}
        self.add_listener(self._scopes.clear)
        self._has_local_stops = asyncio.Event()
        self._has_confirmations = asyncio.Event()
        self._load_local_stops()

    @property
    def fence(self) -> Compare:
        """True while the store has no change to stops that this node has not seen."""
        return Compare(STOP_PREFIX + _VERSION_NAME, self._mirror.revisions.get(_VERSION_NAME, 0))

    def list_stops(self) -> list[Stop]:
        stops = self._local_stops | self._mirror.values
        return [stop for _, stop in sorted(stops.items()) if stop]

    def list_stop_ids(self, loop: Loop | None) -> tuple[str, ...]:
        return tuple(stop.id for stop in self.list_stops() if self._affects_loop(stop, loop))

    def list_stopped_resources(self, topology: Topology) -> frozenset[str]:
        scopes = [self._get_scope(stop) or topology.senders_by_resource for stop in self.list_stops()]
        return frozenset().union(*scopes)

    async def create_stop(
        self, resources: Sequence[str] | None, reason: str, actor: str, stop_id: str | None = None
    ) -> StopStatus:
        """Stop the loops on `resources`, or on all if there are none. Idempotent by `stop_id`."""
        if unknown_resources := self._list_unknown_resources(resources or ()):
            raise ValueError(f"resources contains {unknown_resources[0]!r}, which is not in the fleet")
        stop_id = f"{self._rng.getrandbits(48):012x}" if stop_id is None else stop_id
        resources = tuple(sorted(set(resources or ())))
        return await self.apply_stop(Stop(stop_id, resources, reason, actor, self._clock.get_time()))

    async def apply_stop(self, stop: Stop) -> StopStatus:
        """Put a new or forwarded stop in force."""
        self._validate_stop(stop)
        self._add_local_stop(stop)
        try:
            await self._storage.save_value(f"{stop.id}.stop", _STOP_CODEC.encode(stop))
        except OSError:
            logger.exception("Cannot save emergency stop %s locally", stop.id)
        try:
            if not await self._commit_stop(stop):
                raise ConflictError(f"stop_id={stop.id!r} was cleared; a new stop needs a new id")
        except StoreError:
            return self._build_local_status(stop)
        try:
            return await self._read_status(stop)
        except StoreError:
            return msgspec.structs.replace(self._build_local_status(stop), is_partial=False)

    async def clear_stop(self, stop_id: str, actor: str) -> None:
        """End a stop. This needs a quorum."""
        key = STOP_PREFIX + stop_id
        if not _STOP_ID.fullmatch(stop_id) or not (
            stop_id in self._local_stops or await self._store.get(key)
        ):
            raise LookupError(f"no emergency stop has stop_id={stop_id!r}")
        operations: list[Put | Delete] = [
            Delete(key),
            Delete(f"{CONFIRMED_PREFIX}{stop_id}/", is_prefix=True),
            Put(CLEARED_PREFIX + stop_id, b""),
            Put(self.fence.key, b""),
            self._audit.build_put(actor, "clear_stop", stop_id),
        ]
        await self._store.commit([], operations)

    async def is_stop_cleared(self, stop_id: str) -> bool:
        """Also true for a `stop_id` that no stop can have."""
        return not _STOP_ID.fullmatch(stop_id) or await self._store.get(CLEARED_PREFIX + stop_id) is not None

    async def list_statuses(self) -> list[StopStatus]:
        """Return the stops in force. Without a quorum, return what this node knows."""
        try:
            page = await self._store.get_range(STOP_PREFIX)
            saved = [stop for entry in page.entries if (stop := _decode_stop(entry.key, entry.value))]
            statuses = {stop.id: await self._read_status(stop) for stop in saved}
            for stop in list(self._local_stops.values()):
                if stop.id not in statuses and not await self._store.get(CLEARED_PREFIX + stop.id):
                    statuses[stop.id] = self._build_local_status(stop)
            return list(statuses.values())
        except StoreError:
            return [self._build_local_status(stop) for stop in self.list_stops()]

    def record_confirmation(self, loop_id: str, incarnation: str, stop_ids: Sequence[str]) -> None:
        names = (loop_id, f"{loop_id}/{compute_process_id(incarnation)}")
        for stop in self.list_stops():
            if stop.id in stop_ids:
                self._confirmations.setdefault(stop.id, set()).update(names)
                for name in names:
                    self._writer.enqueue_value(f"{CONFIRMED_PREFIX}{stop.id}/{name}", b"")
                self._has_confirmations.set()

    async def wait_until_loaded(self) -> None:
        await self._mirror.wait_until_loaded()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._mirror.run())
            group.create_task(self._writer.run())
            group.create_task(self._forward_local_stops())
            group.create_task(self._poll_stops())
            group.create_task(self._share_confirmations())
            while True:
                await self._storage.wait_for_change()
                self._load_local_stops()

    def _affects_loop(self, stop: Stop, loop: Loop | None) -> bool:
        """A loop whose configuration is unknown (None) is affected by every stop."""
        return loop is None or not (scope := self._get_scope(stop)) or not scope.isdisjoint(loop.resources)

    def _get_scope(self, stop: Stop) -> frozenset[str]:
        """Return the stopped resources; empty for the whole fleet.

        A stop with a resource that is not in the fleet binds the whole fleet. Otherwise a renamed resource,
        or a typo on a node that had not loaded the fleet, would leave a stop in force that stops nothing.
        """
        topology, cached = self._get_topology(), self._scopes.get(stop.id)
        if cached is None or cached[0] is not stop or cached[1] is not topology:
            scope = frozenset(() if self._list_unknown_resources(stop.resources) else stop.resources)
            cached = self._scopes[stop.id] = (stop, topology, scope)
        return cached[2]

    def _list_unknown_resources(self, resources: Sequence[str]) -> list[str]:
        topology = self._get_topology()
        return [name for name in resources if topology and name not in topology.senders_by_resource]

    def _validate_stop(self, stop: Stop) -> None:
        validate_text(reason=stop.reason, actor=stop.actor)
        if not _STOP_ID.fullmatch(stop.id):
            raise ValueError(f"stop_id must match {_STOP_ID.pattern}, got {stop.id[:80]!r}")
        if len(stop.resources) > MAX_STOP_RESOURCES:
            raise ValueError(f"resources may have {MAX_STOP_RESOURCES} items, got {len(stop.resources)}")
        if any(other.id == stop.id and other.resources != stop.resources for other in self.list_stops()):
            raise ConflictError(f"stop_id={stop.id!r} is in use for other resources")

    def _apply_change(self, _name: str, old_stop: Stop | None, new_stop: Stop | None) -> None:
        if old_stop and not new_stop:
            self._confirmations.pop(old_stop.id, None)
        if old_stop != new_stop:
            self._notify_listeners()

    def _load_local_stops(self) -> None:
        for name, value in self._storage.load_values().items():
            if name.endswith(".stop"):
                stop_id = name.removesuffix(".stop")
                if stop := _decode_stop(stop_id, value) or _build_fallback_stop(stop_id):
                    self._add_local_stop(stop)

    async def _poll_stops(self) -> None:
        """A watch can stall while requests succeed, and a stop must not wait for it."""
        while True:
            await asyncio.sleep(HEARTBEATS_PER_POLL * self._timing.heartbeat_seconds)
            with suppress(StoreError):
                for entry in (await self._store.get_range(STOP_PREFIX)).entries:
                    if entry.revision > self._mirror.revision and (
                        stop := _decode_stop(entry.key, entry.value)
                    ):
                        self._add_local_stop(stop)

    def _add_local_stop(self, stop: Stop) -> None:
        if stop.id not in self._local_stops:
            self._local_stops[stop.id] = stop
            self._has_local_stops.set()
            self._notify_listeners()

    async def _commit_stop(self, stop: Stop) -> bool:
        """Save the stop unless the store has it. Return False if it was cleared."""
        key, cleared_key = STOP_PREFIX + stop.id, CLEARED_PREFIX + stop.id
        operations = [
            Put(key, _STOP_CODEC.encode(stop)),
            Put(self.fence.key, b""),
            self._audit.build_put(stop.actor, "create_stop", stop.id, stop.reason),
        ]
        if await self._store.commit([Compare(key, 0), Compare(cleared_key, 0)], operations):
            return True
        return await self._store.get(cleared_key) is None

    async def _forward_local_stops(self) -> None:
        while True:
            await self._has_local_stops.wait()
            await asyncio.sleep(self._timing.retry_seconds)
            for stop in list(self._local_stops.values()):
                with suppress(StoreError):
                    await self._commit_stop(stop)
                    if version := await self._store.get(self.fence.key):
                        await self._mirror.wait_for_revision(version.revision)
                    self._remove_local_stop(stop.id)

    def _remove_local_stop(self, stop_id: str) -> None:
        for name in self._storage.load_values():
            if name.startswith(f"{stop_id}."):
                self._storage.delete_value(name)
        del self._local_stops[stop_id]
        if not self._local_stops:
            self._has_local_stops.clear()
        self._notify_listeners()

    async def _share_confirmations(self) -> None:
        while True:
            await self._has_confirmations.wait()
            self._has_confirmations.clear()
            for stop_id in list(self._local_stops):
                value = _LOOPS_CODEC.encode(sorted(self._confirmations.get(stop_id, ())))
                with suppress(OSError):  # The loops then stay listed as unconfirmed.
                    await self._storage.save_value(f"{stop_id}.{self._worker_id}.confirmed", value)
            await asyncio.sleep(self._timing.retry_seconds)

    async def _read_status(self, stop: Stop) -> StopStatus:
        confirmed = await self._read_names(f"{CONFIRMED_PREFIX}{stop.id}/")
        # A replacement process cannot confirm for a predecessor whose lease is still open.
        return self._build_status(stop, False, confirmed - await self._read_names(SENDER_LOCK_PREFIX))

    async def _read_names(self, prefix: str) -> set[str]:
        return {entry.key.removeprefix(prefix) for entry in (await load_prefix(self._store, prefix)).entries}

    def _build_local_status(self, stop: Stop) -> StopStatus:
        confirmed = set(self._confirmations.get(stop.id, ()))
        for name, value in self._storage.load_values().items():
            if name.startswith(f"{stop.id}.") and name.endswith(".confirmed"):
                with suppress(StoredFormatError):
                    confirmed.update(_LOOPS_CODEC.decode(value))
        return self._build_status(stop, stop.id not in self._mirror.values, confirmed)

    def _is_confirmed(self, loop_id: str, confirmed: set[str]) -> bool:
        """Each connected process of a loop confirms for itself."""
        process_ids = self._presence.list_process_ids(loop_id)
        return loop_id in confirmed and all(f"{loop_id}/{x}" in confirmed for x in process_ids)

    def _build_status(self, stop: Stop, is_partial: bool, confirmed: set[str]) -> StopStatus:
        topology = self._get_topology()
        unconfirmed = [
            loop.id
            for loop in (topology.loops.values() if topology else ())
            if loop.parameters
            and not self._is_confirmed(loop.id, confirmed)
            and self._affects_loop(stop, loop)
        ]
        return StopStatus(stop, is_partial, unconfirmed, self._list_unknown_resources(stop.resources))
