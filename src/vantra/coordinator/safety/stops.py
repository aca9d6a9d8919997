"""Emergency stops.

A stop takes effect on the node that receives it before the store is involved. The node holds a copy until
the store has it. Requests with one id bind the union of their scopes, and only a release ends a stop.
"""

import asyncio
import random
import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

import msgspec
from msgspec.structs import replace

from vantra.coordinator.audit import AuditLog, validate_text
from vantra.coordinator.membership.election import Election
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.replication.peers import PeerMethod, Peers
from vantra.coordinator.safety.local_stops import COPY_SUFFIX, LocalStops
from vantra.coordinator.safety.quarantines import Quarantines
from vantra.coordinator.safety.stop_confirmations import LeaseHolders, StopConfirmations
from vantra.coordinator.safety.stop_records import (
    CLEARED_PREFIX,
    MAX_SCOPE_BYTES,
    STOP_CODEC,
    STOP_PREFIX,
    VERSION_NAME,
    Stop,
    StopCopy,
    StopRepository,
    build_fallback_stop,
    count_scope_bytes,
    covers_scope,
    decode_stop,
    merge_stops,
)
from vantra.coordinator.safety.stop_storage import StopStorage
from vantra.coordinator.tasks import Observable, retry_store_errors
from vantra.coordinator.timing import CoordinatorTiming
from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology
from vantra.protocol.sweeps import ConflictError
from vantra.store.batching import Batcher
from vantra.store.interface import Compare, Store, StoreError
from vantra.store.mirror import Mirror

MAX_STOP_RESOURCES = 10_000
HEARTBEATS_PER_POLL = 2
MAX_BATCH_QUERIES = 4096
_STOP_ID = re.compile(r"[A-Za-z0-9_-]{1,64}")
_LIST_COPIES = PeerMethod("list_stop_copies", str, list[StopCopy], timeout_factor=0.5)


class StopStatus(msgspec.Struct, frozen=True):
    stop: Stop
    # True if the store does not have the stop, so that it binds only the nodes that were told.
    is_partial: bool
    unconfirmed_loops: list[str]
    unknown_resources: list[str]  # If there are any, the stop binds the whole fleet.
    quarantined_loops: list[str]  # Of `unconfirmed_loops`, those whose push may still be in force.
    is_durable: bool  # False if neither the store nor this node's disk has the stop.


def _validate_stop(stop: Stop) -> None:
    validate_text(reason=stop.reason, actor=stop.actor)
    if not _STOP_ID.fullmatch(stop.id):
        raise ValueError(f"stop_id must match {_STOP_ID.pattern}, got {stop.id[:80]!r}")
    if len(stop.resources) > MAX_STOP_RESOURCES:
        raise ValueError(f"resources may have {MAX_STOP_RESOURCES} items, got {len(stop.resources)}")
    if (byte_count := count_scope_bytes(stop.resources)) > MAX_SCOPE_BYTES:
        raise ValueError(f"resources may take {MAX_SCOPE_BYTES:,} bytes, got {byte_count:,}")


def _build_release_conflict(stop_id: str) -> ConflictError:
    return ConflictError(f"stop_id={stop_id!r} was cleared; a new stop needs a new id")


class Stops(Observable[[]]):
    def __init__(
        self,
        store: Store,
        storage: StopStorage,
        peers: Peers,
        get_topology: Callable[[], Topology | None],
        election: Election,
        presence: Presence,
        quarantines: Quarantines,
        audit: AuditLog,
        clock: ServiceClock,
        rng: random.Random,
        timing: CoordinatorTiming,
    ) -> None:
        super().__init__()
        self._get_topology = get_topology
        self._quarantines = quarantines
        self._clock = clock
        self._rng = rng
        self._timing = timing
        process_id = self._draw_id()
        self._repository = StopRepository(store, audit, clock, process_id)
        # Every agent that was offline at a stop's release asks about it when it returns.
        self._cleared_queries = Batcher(self._repository.read_cleared_flags, MAX_BATCH_QUERIES)
        self._mirror: Mirror[Stop | None] = Mirror(
            store,
            STOP_PREFIX,
            lambda value: STOP_CODEC.decode(value) if value else None,
            self._apply_change,
            lambda name: None if name == VERSION_NAME else build_fallback_stop(name),
        )
        self._local = LocalStops(storage, timing.retry_seconds)
        self._holders = LeaseHolders(presence, election, clock, get_topology)
        self._confirmations = StopConfirmations(
            self._repository,
            storage,
            self._local,
            presence,
            self._holders,
            quarantines,
            process_id,
            timing.retry_seconds,
        )
        self._stops: dict[str, Stop] = {}  # The stored stops, merged with the local copies.
        self._released_ids: set[str] = set()  # Those that this worker knows.
        self._scopes: dict[str, tuple[Stop, Topology | None, frozenset[str]]] = {}
        self._peers = peers
        peers.register_handler(_LIST_COPIES, self._list_acknowledged_copies)
        self._local.add_listener(self._update_stops)
        self._update_stops()

    @property
    def fence(self) -> Compare:
        """True while the store has no change to stops that this node has not seen."""
        return Compare(STOP_PREFIX + VERSION_NAME, self._mirror.revisions.get(VERSION_NAME, 0))

    def list_stops(self) -> list[Stop]:
        return list(self._stops.values())

    def list_stop_ids(self, loop: Loop | None) -> tuple[str, ...]:
        return tuple(stop.id for stop in self._stops.values() if self._affects_loop(stop, loop))

    def list_stopped_resources(self, topology: Topology) -> frozenset[str]:
        scopes = [self._get_scope(stop) or topology.senders_by_resource for stop in self._stops.values()]
        return frozenset().union(*scopes)

    def build_stop(
        self, resources: Sequence[str] | None, reason: str, actor: str, stop_id: str | None = None
    ) -> Stop:
        stop_id = self._draw_id() if stop_id is None else stop_id
        return Stop(stop_id, tuple(sorted(set(resources or ()))), reason, actor, self._clock.get_time())

    async def create_stop(
        self,
        resources: Sequence[str] | None,
        reason: str,
        actor: str,
        stop_id: str | None = None,
        is_abandoned: Callable[[], bool] = lambda: False,
    ) -> StopStatus:
        """Stop the loops on `resources`, or on all if there are none. Idempotent by `stop_id`."""
        if unknown_resources := self._list_unknown_resources(resources or ()):
            raise ValueError(f"resources contains {unknown_resources[0]!r}, which is not in the fleet")
        stop = self.build_stop(resources, reason, actor, stop_id)
        if (other := self._stops.get(stop.id)) and not covers_scope(other.resources, stop.resources):
            raise ConflictError(f"stop_id={stop.id!r} is in use for other resources")
        return await self.apply_stop(stop, is_abandoned)

    async def apply_stop(self, stop: Stop, is_abandoned: Callable[[], bool] = lambda: False) -> StopStatus:
        """Put a new or forwarded stop in force, in addition to any other with its id.

        A request that `is_abandoned` by its client gets no acknowledgment. It may have waited in the socket
        of a paused node, so any release of its id ends it.
        """
        _validate_stop(stop)
        if stop.id in self._released_ids:
            raise _build_release_conflict(stop.id)
        if other := self._stops.get(stop.id):  # The first request's reason stays.
            stop = replace(other, resources=stop.resources)
        copy = self._repository.build_copy(self._draw_name(stop.id), stop)
        await self._local.save_copy(copy)
        try:
            revision = await self._repository.create_stop(copy)
        except StoreError:
            if stop.id not in self._released_ids:
                if not is_abandoned():
                    name = self._draw_name(stop.id)
                    await self._local.save_copy(replace(copy, name=name, is_acknowledged=True))
                return self._build_local_status(merge_stops(self._stops.get(stop.id), stop))
            revision = None
        if revision is None:
            self._remove_copy(copy)
            raise _build_release_conflict(stop.id)
        stop = merge_stops(self._mirror.values.get(stop.id), stop)
        try:
            return self._build_status(stop, await self._confirmations.read_confirmed_loops(stop.id))
        except StoreError:
            return self._build_status(stop, self._confirmations.list_confirmed_loops(stop.id))

    async def clear_stop(self, stop_id: str, actor: str) -> None:
        """End a stop, and the copies of it that the reachable nodes have. This needs a quorum."""
        for copy in self._local.list_copies(stop_id):
            await self._repository.save_copy(copy)
        copies = [x for answer in await self._peers.query_peers(_LIST_COPIES, stop_id) for x in answer]
        if not (_STOP_ID.fullmatch(stop_id) and await self._repository.clear_stop(stop_id, actor, copies)):
            raise LookupError(f"no emergency stop has stop_id={stop_id!r}")

    async def is_stop_cleared(self, stop_id: str) -> bool:
        """Also true for a `stop_id` that no stop can have."""
        return not _STOP_ID.fullmatch(stop_id) or await self._cleared_queries.submit_item(stop_id)

    async def list_statuses(self) -> list[StopStatus]:
        """Return the stops in force. Without a quorum, return what this node knows."""
        try:
            return await self.read_statuses()
        except StoreError:
            return self.list_local_statuses()

    async def read_statuses(self) -> list[StopStatus]:
        """Return the stops in force. Raises `StoreError`."""
        copies = list(self._local.copies.values())  # Before the read, because a saved copy is removed.
        saved = {stop.id: stop for stop in map(decode_stop, await self._repository.list_entries())}
        stops = dict(saved)
        for copy in copies:
            stop = merge_stops(stops.get(copy.stop.id), copy.stop)
            if stop != stops.get(stop.id) and not await self._repository.is_released(copy):
                stops[stop.id] = stop
        return [
            self._build_status(stop, await self._confirmations.read_confirmed_loops(stop.id))
            if stop == saved.get(stop.id)
            else self._build_local_status(stop)
            for stop in stops.values()
        ]

    def list_local_statuses(self) -> list[StopStatus]:
        return [self._build_local_status(stop) for stop in self._stops.values()]

    def record_confirmation(self, loop_id: str, incarnation: str, stop_ids: Sequence[str]) -> None:
        for stop_id in self._stops:
            if stop_id in stop_ids:
                self._confirmations.record_confirmation(stop_id, loop_id, incarnation)

    async def wait_until_loaded(self) -> None:
        """Call it once, after the fleet has loaded."""
        await self._mirror.wait_until_loaded()
        if self._get_topology():
            await self._confirmations.load_holders()
        if self.fence.revision:  # The store has had a stop.
            read_ids = partial(self._repository.read_names, CLEARED_PREFIX)
            released_ids = await retry_store_errors(read_ids, self._timing.retry_seconds)
            self._released_ids |= released_ids - self._mirror.values.keys()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for service in (self._mirror, self._local, self._confirmations, self._cleared_queries):
                group.create_task(service.run())
            group.create_task(self._forward_copies())
            group.create_task(self._poll_stops())

    async def _list_acknowledged_copies(self, stop_id: str) -> list[StopCopy]:
        self._local.reload_copies()
        return [copy for copy in self._local.list_copies(stop_id) if copy.is_acknowledged]

    def _draw_id(self) -> str:
        return f"{self._rng.getrandbits(48):012x}"

    def _draw_name(self, stop_id: str) -> str:
        return f"{stop_id}.{self._draw_id()}{COPY_SUFFIX}"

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

    def _apply_change(self, name: str, old_stop: Stop | None, _new_stop: Stop | None) -> None:
        if self._mirror.values.get(name):
            self._released_ids.discard(name)
        elif old_stop:
            self._released_ids.add(name)
        self._update_stops()

    def _update_stops(self) -> None:
        stops = {name: stop for name, stop in self._mirror.values.items() if stop}
        for copy in self._local.copies.values():
            stops[copy.stop.id] = merge_stops(stops.get(copy.stop.id), copy.stop)
        if stops != self._stops:
            for stop_id in self._stops.keys() - stops.keys():
                self._confirmations.forget_stop(stop_id)
            self._stops, self._scopes = dict(sorted(stops.items())), {}
            self._notify_listeners()

    async def _poll_stops(self) -> None:
        """A watch can stall while requests succeed, and a stop must not wait for it."""
        while True:
            await asyncio.sleep(HEARTBEATS_PER_POLL * self._timing.heartbeat_seconds)
            try:
                entries = await self._repository.list_entries()
            except StoreError:
                self._holders.postpone_departures()
                continue
            self._holders.forget_departures()
            for entry in entries:
                if entry.revision > self._mirror.revision:
                    stop = decode_stop(entry)
                    self._local.add_copy(StopCopy(f"{stop.id}.{entry.revision}", stop))

    async def _forward_copies(self) -> None:
        while True:
            await self._local.has_copies.wait()
            await asyncio.sleep(self._timing.retry_seconds)
            for copy in list(self._local.copies.values()):
                with suppress(StoreError):
                    revision = await self._repository.save_copy(copy)
                    if revision is None or revision <= self._mirror.revision:
                        self._remove_copy(copy)

    def _remove_copy(self, copy: StopCopy) -> None:
        self._local.remove_copies([copy])
        if not self._local.list_copies(copy.stop.id):
            self._confirmations.delete_files(copy.stop.id)

    def _build_local_status(self, stop: Stop) -> StopStatus:
        saved = self._mirror.values.get(stop.id)
        status = self._build_status(stop, self._confirmations.list_confirmed_loops(stop.id))
        # The mirror may lack a release that preceded an acknowledged copy.
        has_acknowledged_copy = any(copy.is_acknowledged for copy in self._local.list_copies(stop.id))
        if saved and covers_scope(saved.resources, stop.resources) and not has_acknowledged_copy:
            return status
        return replace(status, is_partial=True, is_durable=self._local.is_saved(stop.id))

    def _build_status(self, stop: Stop, confirmed_loops: set[str]) -> StopStatus:
        """Return the status of a stop that the store has."""
        topology = self._get_topology()
        unconfirmed = [
            loop.id
            for loop in (topology.loops.values() if topology else ())
            if loop.parameters and loop.id not in confirmed_loops and self._affects_loop(stop, loop)
        ]
        quarantined = [x for x in unconfirmed if self._quarantines.list_sender_leases(x)]
        unknown_resources = self._list_unknown_resources(stop.resources)
        return StopStatus(stop, False, unconfirmed, unknown_resources, quarantined, is_durable=True)
