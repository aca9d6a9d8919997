"""Records since when one process has been the only known writer of each loop's actuator.

A second process with the loop's credential runs its own trials, so a push or hold that overlaps its life is
void. Presence shows the processes that are connected now. The record also covers one that came and went
while the other was offline, or before a node started.
"""

import math
from functools import partial

import msgspec

from vantra.coordinator.membership.presence import Presence, compute_process_id
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.tasks import RequestTasks, retry_store_errors
from vantra.coordinator.timing import CoordinatorTiming
from vantra.store.batching import create_batching_store
from vantra.store.codec import Codec
from vantra.store.interface import Compare, Entry, Put, Store
from vantra.store.mirror import decode_optional, load_readable

INCARNATION_PREFIX = "incarnation/"


class _SoleWriter(msgspec.Struct, frozen=True, array_like=True):
    process_id: int | None  # None while several processes are connected.
    since: float
    process_ids: tuple[int, ...] = ()  # Those several, sorted.

    def list_process_ids(self) -> tuple[int, ...]:
        return self.process_ids if self.process_id is None else (self.process_id,)


_CODEC = Codec(_SoleWriter)


def _decode_entry(entry: Entry) -> _SoleWriter:
    """A corrupt record names no process, so the connected one replaces it and counts from then on."""
    return decode_optional(entry, _CODEC.decode) or _SoleWriter(None, math.inf)


async def load_process_ids(store: Store) -> dict[str, tuple[int, ...]]:
    """Return, by loop, the processes that were connected last."""
    records = await load_readable(store, INCARNATION_PREFIX, _CODEC.decode)
    return {loop_id: record.list_process_ids() for loop_id, record in records.items()}


class Incarnations:
    def __init__(
        self,
        store: Store,
        presence: Presence,
        clock: ServiceClock,
        tasks: RequestTasks,
        timing: CoordinatorTiming,
    ) -> None:
        self._store = create_batching_store(store)
        self._presence = presence
        self._clock = clock
        self._tasks = tasks
        self._timing = timing
        # By loop with a session on this node: its processes on all nodes.
        self._connected_ids: dict[str, frozenset[int]] = {}
        # By loop with an update in progress: the sets of processes that its record does not reflect yet.
        self._unsaved_ids: dict[str, list[frozenset[int]]] = {}
        presence.add_listener(self._apply_presence)

    async def run(self) -> None:
        await self._store.run()

    async def read_sole_writer_time(self, loop_id: str, incarnation: str) -> float:
        """Return the time since which the loop has had no other process; infinite if it has one now."""
        entry = await self._store.get(INCARNATION_PREFIX + loop_id)
        process_id = compute_process_id(incarnation)
        record = _decode_entry(entry) if entry else _SoleWriter(process_id, -math.inf)
        known_ids = self._presence.list_process_ids(loop_id).union(*self._unsaved_ids.get(loop_id, ()))
        if known_ids - {process_id}:
            return math.inf
        if record.process_id == process_id:
            return record.since
        if known_ids:  # The other process left before its presence reached this node.
            self._queue_update(loop_id, known_ids)
        return math.inf

    def _apply_presence(self, loop_id: str) -> None:
        if not self._presence.get_local_presence(loop_id).process_ids:
            self._connected_ids.pop(loop_id, None)
        elif (process_ids := self._presence.list_process_ids(loop_id)) != self._connected_ids.get(loop_id):
            self._connected_ids[loop_id] = process_ids
            self._queue_update(loop_id, process_ids)

    def _queue_update(self, loop_id: str, process_ids: frozenset[int]) -> None:
        if queue := self._unsaved_ids.get(loop_id):
            # The first set is being saved. The later ones are merged, which bounds the queue's length.
            queue[1:] = [process_ids.union(*queue[1:]), process_ids]
        else:
            self._unsaved_ids[loop_id] = [process_ids]
            self._tasks.start_task(self._save_updates(loop_id))

    async def _save_updates(self, loop_id: str) -> None:
        queue = self._unsaved_ids[loop_id]
        try:
            while queue:
                await retry_store_errors(
                    partial(self._save_record, loop_id, queue[0]), self._timing.retry_seconds
                )
                del queue[0]
        finally:
            del self._unsaved_ids[loop_id]

    async def _save_record(self, loop_id: str, process_ids: frozenset[int]) -> None:
        key, process_id = INCARNATION_PREFIX + loop_id, min(process_ids) if len(process_ids) == 1 else None
        sorted_ids = tuple(sorted(process_ids))
        while (
            not (entry := await self._store.get(key)) or _decode_entry(entry).list_process_ids() != sorted_ids
        ):
            since = sum(self._clock.get_synchronized_time()) if entry else -math.inf
            put = Put(
                key, _CODEC.encode(_SoleWriter(process_id, since, sorted_ids if process_id is None else ()))
            )
            if await self._store.commit([Compare(key, entry.revision if entry else 0)], [put]):
                return
