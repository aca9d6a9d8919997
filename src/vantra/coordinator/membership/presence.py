"""Which loops are connected to some node, when they can hold, and their guardrail alarms.

Each node publishes only its own sessions, in shards under `presence/<node>/`. So a node that
notices a dead connection late cannot overwrite the entry of the node to which the agent moved.
"""

import asyncio
import math
import zlib
from collections import defaultdict
from enum import IntEnum

import msgspec

from vantra.coordinator.membership.election import PRESENCE_PREFIX, Election
from vantra.coordinator.tasks import Observable, wait_for_event
from vantra.coordinator.timing import CoordinatorTiming
from vantra.protocol.records import VoidReason
from vantra.store.codec import Codec
from vantra.store.interface import Put, Store, StoreError
from vantra.store.mirror import Mirror

SHARD_COUNT = 32
SHARDS_PER_TRANSACTION = 8
PUBLISH_INTERVAL_SECONDS = 0.1
# Every hold changes its loop's rest, and every node decodes each shard. So rests wait in a large fleet.
REST_DELAY_SECONDS_PER_LOOP = 1 / 40_000


class _Priority(IntEnum):
    REST = 0
    CONNECTION = 1
    ALARM = 2


class GuardrailAlarm(msgspec.Struct, frozen=True, array_like=True):
    channel_index: int | None  # In `Loop.channels`; None for all channels with a guardrail.
    reason: VoidReason
    start: float
    end: float  # Infinite while the loop is silent.

    @property
    def is_silence(self) -> bool:
        return self.end == math.inf


class LoopPresence(msgspec.Struct, frozen=True, array_like=True, gc=False):
    available_at: float = 0.0  # Service time until which the agent refuses holds.
    alarms: tuple[GuardrailAlarm, ...] = ()
    reports_trials: bool = False
    process_ids: tuple[int, ...] = ()  # Of the connected agents, without watchdogs.
    supports_diagnosis: bool = False
    # Set from a connection during a round until the next guardrail report. A later session inherits it.
    unreported_since: float | None = None
    max_hold_seconds: float | None = None  # As in `Hello`.
    has_veto: bool | None = None  # As in `Availability`.
    unseen_span: tuple[float, float] | None = None  # A process ran trials then, before its first session.
    can_align: bool = False  # As in `Availability`.


def compute_process_id(incarnation: str) -> int:
    """Return a short form of `incarnation`, since every node decodes the presence of every loop."""
    return zlib.crc32(incarnation.encode())


Shard = dict[str, LoopPresence]
_CODEC = Codec(Shard)


class Presence(Observable[[str]]):
    """Listeners get the id of each loop whose presence changed."""

    def __init__(self, store: Store, election: Election, timing: CoordinatorTiming) -> None:
        super().__init__()
        self.duplicated_loops: set[str] = set()  # Those for which several processes are connected.
        self._store = store
        self._election = election
        self._timing = timing
        self._mirror = Mirror(store, PRESENCE_PREFIX, _CODEC.decode, self._apply_shard)
        self._entries: dict[str, dict[str, LoopPresence]] = {}  # By loop id, then by node.
        # By loop id: the guardrail state of its last session that has ended, until another one has reported.
        self._ended_entries: dict[str, LoopPresence] = {}
        self._local_shards: dict[int, Shard] = defaultdict(dict)
        self._dirty_shards: dict[int, _Priority] = {}
        # By shard index: a revision that the mirror has not reached.
        self._unseen_writes: dict[int, int] = {}
        # Each is set while a dirty shard has at least that priority.
        self._has_changes = {priority: asyncio.Event() for priority in _Priority}

    @property
    def online_count(self) -> int:
        return len(self._entries)

    def is_online(self, loop_id: str) -> bool:
        return loop_id in self._entries

    def is_local(self, loop_id: str) -> bool:
        """Return whether the loop is connected to this node, and to no other."""
        return self._entries.get(loop_id, {}).keys() == {self._election.node}

    def reports_trials(self, loop_id: str) -> bool:
        """Return whether the loop is online, and both its agent and its node support trial logs."""
        return any(entry.reports_trials for entry in self._entries.get(loop_id, {}).values())

    def supports_diagnosis(self, loop_id: str) -> bool:
        return any(entry.supports_diagnosis for entry in self._entries.get(loop_id, {}).values())

    def can_align(self, loop_id: str) -> bool:
        entries = self._entries.get(loop_id, {}).values()
        return bool(entries) and all(entry.can_align for entry in entries)

    def list_process_ids(self, loop_id: str) -> frozenset[int]:
        return frozenset(x for entry in self._entries.get(loop_id, {}).values() for x in entry.process_ids)

    def get_available_at(self, loop_id: str) -> float:
        return max((entry.available_at for entry in self._entries.get(loop_id, {}).values()), default=0.0)

    def get_max_hold_seconds(self, loop_id: str) -> float:
        entries = self._entries.get(loop_id, {}).values()
        return min((entry.max_hold_seconds or math.inf for entry in entries), default=math.inf)

    def get_veto(self, loop_id: str) -> bool | None:
        vetoes = (entry.has_veto for entry in self._entries.get(loop_id, {}).values())
        return max((veto for veto in vetoes if veto is not None), default=None)

    def list_unseen_spans(self, loop_id: str) -> list[tuple[float, float]]:
        return [entry.unseen_span for entry in self._entries.get(loop_id, {}).values() if entry.unseen_span]

    def list_alarms(self, loop_id: str) -> list[GuardrailAlarm]:
        """Return the loop's alarms. Silence on one node is none if the agent has moved to another."""
        entries = self._entries.get(loop_id, {}).values()
        is_silent = all(any(alarm.is_silence for alarm in entry.alarms) for entry in entries)
        return [alarm for entry in entries for alarm in entry.alarms if is_silent or not alarm.is_silence]

    def is_report_awaited(self, loop_id: str) -> bool:
        return any(entry.unreported_since is not None for entry in self._entries.get(loop_id, {}).values())

    def list_recent_entries(self, loop_id: str) -> list[LoopPresence]:
        """Return the loop's entries on all nodes, and that of its previous session."""
        return [*self._entries.get(loop_id, {}).values(), self._ended_entries.get(loop_id, LoopPresence())]

    def get_local_presence(self, loop_id: str) -> LoopPresence:
        return self._entries.get(loop_id, {}).get(self._election.node, LoopPresence())

    def set_local_presence(
        self, loop_id: str, entry: LoopPresence | None, *, has_guardrail: bool = True
    ) -> None:
        """Record a session of this node, or with None its end. This node sees the change at once.

        No grant waits for the connection of a loop without a guardrail, so that is published like a rest.
        """
        index = zlib.crc32(loop_id.encode()) % SHARD_COUNT
        shard = self._local_shards[index]
        if shard.get(loop_id) == entry:
            return
        is_awaited = has_guardrail and loop_id not in shard
        priority = _Priority.CONNECTION if entry is None or is_awaited else _Priority.REST
        previous = self.get_local_presence(loop_id)
        if entry and entry.process_ids != previous.process_ids and self.is_online(loop_id):
            priority = _Priority.CONNECTION
        if entry and (entry.alarms, entry.unreported_since) != (previous.alarms, previous.unreported_since):
            priority = _Priority.ALARM
        if entry is None:
            del shard[loop_id]
        else:
            shard[loop_id] = entry
        self._mark_dirty(index, priority)
        self._set_entry(loop_id, self._election.node, entry)

    async def wait_until_loaded(self) -> None:
        await self._mirror.wait_until_loaded()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._mirror.run())
            group.create_task(self._follow_writes())
            while True:
                await self._has_changes[_Priority.REST].wait()
                batch = sorted(self._dirty_shards.items(), key=lambda item: -item[1])[:SHARDS_PER_TRANSACTION]
                await self._publish_shards(batch)
                await wait_for_event(self._has_changes[_Priority.ALARM], PUBLISH_INTERVAL_SECONDS)
                batch_fraction = len(batch) / SHARDS_PER_TRANSACTION
                delay_seconds = REST_DELAY_SECONDS_PER_LOOP * self.online_count * batch_fraction
                if delay_seconds > PUBLISH_INTERVAL_SECONDS:
                    await wait_for_event(self._has_changes[_Priority.CONNECTION], delay_seconds)

    async def _publish_shards(self, batch: list[tuple[int, _Priority]]) -> None:
        # With the heartbeat, shards never exist without a node key, whose failure deletes them.
        puts = [self._election.build_heartbeat()]
        for index, _ in batch:
            del self._dirty_shards[index]
            key = f"{PRESENCE_PREFIX}{self._election.node}/{index}"
            puts.append(Put(key, _CODEC.encode(self._local_shards[index])))
        for priority, has_changes in self._has_changes.items():
            if all(other < priority for other in self._dirty_shards.values()):
                has_changes.clear()
        try:
            revision = await self._store.commit([], puts)
            self._unseen_writes.update((index, revision or 0) for index, _ in batch)
            self._repeat_deleted_writes()
        except StoreError:
            for index, priority in batch:
                self._mark_dirty(index, priority)
            await asyncio.sleep(self._timing.retry_seconds)

    async def _follow_writes(self) -> None:
        while True:
            await self._mirror.wait_for_update()
            self._repeat_deleted_writes()

    def _repeat_deleted_writes(self) -> None:
        """After a compaction, the mirror reports no change for a shard that was written and deleted again."""
        for index, revision in list(self._unseen_writes.items()):
            if revision <= self._mirror.revision:
                del self._unseen_writes[index]
                if f"{self._election.node}/{index}" not in self._mirror.values:
                    self._mark_dirty(index, _Priority.CONNECTION)

    def _mark_dirty(self, index: int, priority: _Priority) -> None:
        self._dirty_shards[index] = max(priority, self._dirty_shards.get(index, priority))
        for other, has_changes in self._has_changes.items():
            if other <= priority:
                has_changes.set()

    def _apply_shard(self, name: str, old_shard: Shard | None, new_shard: Shard | None) -> None:
        node, _, index = name.partition("/")
        old_shard, new_shard = old_shard or {}, new_shard or {}
        if node == self._election.node:
            # The leader declared this node failed, or a write that timed out has landed late.
            if new_shard != self._local_shards[int(index)]:
                self._mark_dirty(int(index), _Priority.CONNECTION)
            return
        for loop_id in old_shard | new_shard:
            if old_shard.get(loop_id) != new_shard.get(loop_id):
                self._set_entry(loop_id, node, new_shard.get(loop_id))

    def _set_entry(self, loop_id: str, node: str, entry: LoopPresence | None) -> None:
        entries = self._entries.setdefault(loop_id, {})
        if entry is None:
            if (ended := entries.pop(node, None)) and (ended.alarms or ended.unreported_since is not None):
                self._ended_entries[loop_id] = ended
        else:
            entries[node] = entry
            if entry.unreported_since is None:
                self._ended_entries.pop(loop_id, None)
        if not entries:
            del self._entries[loop_id]
        if len(self.list_process_ids(loop_id)) > 1:
            self.duplicated_loops.add(loop_id)
        else:
            self.duplicated_loops.discard(loop_id)
        self._notify_listeners(loop_id)
