"""Publishes a worker's sessions, and repairs its keys after a deletion or a write that landed late."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Container
from enum import IntEnum

from vantra.coordinator.membership.election import PRESENCE_PREFIX
from vantra.coordinator.membership.presence_records import (
    LOG_CODEC,
    LOG_PREFIX,
    SHARD_CODEC,
    SHARD_COUNT,
    LoopPresence,
    Shard,
    find_shard_index,
    format_generation_prefix,
    parse_generation,
)
from vantra.coordinator.tasks import wait_for_event
from vantra.store.interface import Delete, Put, Store, StoreError

SHARDS_PER_TRANSACTION = 8
PUBLISH_INTERVAL_SECONDS = 0.1
# After a failover, all workers publish at once, and each transaction is sent to each of them.
INTERVAL_SECONDS_PER_LOOP = 1e-6
INTERVAL_SECONDS_PER_SERVER = 0.004  # This one also applies while few loops are online, as after a restart.
# Every hold changes its loop's rest, and every node decodes each shard. So rests wait in a large fleet.
REST_DELAY_SECONDS_PER_LOOP = 1 / 40_000
# From this many sessions on, a shard is larger than the key of a logged change and its share of a rewrite.
MIN_LOGGED_SESSION_COUNT = 512
MAX_CHANGES_PER_KEY = 1024
# A generation ends once it has as many changes as there are sessions. A key counts as this many more.
CHANGES_PER_KEY_OVERHEAD = 4


class Priority(IntEnum):
    REST = 0
    CONNECTION = 1
    ALARM = 2


class PresenceWriter:
    def __init__(
        self,
        store: Store,
        node: str,
        build_heartbeat: Callable[[], Put],
        count_online_loops: Callable[[], int],
        retry_seconds: float,
        count_servers: Callable[[], int] = lambda: 1,
    ) -> None:
        self._store = store
        self._prefix = f"{PRESENCE_PREFIX}{node}/"
        self._build_heartbeat = build_heartbeat
        self._count_online_loops = count_online_loops
        self._count_servers = count_servers
        self._retry_seconds = retry_seconds
        self._shards: dict[int, dict[str, LoopPresence]] = defaultdict(dict)
        self._dirty_shards: dict[int, Priority] = {}
        self._unseen_writes: dict[str, int] = {}  # By key name: a revision that the mirror has not reached.
        self._mirror_state: tuple[int, Container[str]] = 0, ()
        # Each is set while an unpublished change has at least that priority.
        self._has_changes = {priority: asyncio.Event() for priority in Priority}
        self._uses_log = False  # It never ends, because a logged change would hide a later one in a shard.
        self._unlogged_changes: dict[str, Priority] = {}  # By loop id.
        self._written_shards: dict[int, dict[str, LoopPresence]] = {}  # With the log, as they were last sent.
        self._generation = self._log_index = self._log_size = 0
        self._ended_generations: set[int] = set()  # Their keys are deleted once no shard is dirty.

    def get_entry(self, loop_id: str) -> LoopPresence | None:
        return self._shards[find_shard_index(loop_id)].get(loop_id)

    def set_entry(self, loop_id: str, entry: LoopPresence | None, priority: Priority) -> None:
        if not self._uses_log and self._count_sessions() >= MIN_LOGGED_SESSION_COUNT:
            self._uses_log = True
            self._end_generation()
        index = find_shard_index(loop_id)
        if entry is None:
            del self._shards[index][loop_id]
        else:
            self._shards[index][loop_id] = entry
        if self._uses_log:
            self._mark_unlogged(loop_id, priority)
        else:
            self._mark_dirty(index, priority)

    def check_key(self, name: str, stored: Shard | None) -> None:
        """Call it for each change of one of this worker's keys. `name` follows the worker's prefix."""
        if name.startswith(LOG_PREFIX):
            generation = parse_generation(name)
            if stored is None and generation == self._generation:  # The leader declared this worker failed.
                self._end_generation()
            elif stored is not None and generation < self._generation:
                self._ended_generations.add(generation)
                self._signal_changes(Priority.CONNECTION)
        elif self._uses_log:
            if stored is None:
                self._end_generation()
            elif stored != self._written_shards.get(int(name)):
                self._mark_dirty(int(name), Priority.CONNECTION)
        elif (stored or {}) != self._shards[int(name)]:
            self._mark_dirty(int(name), Priority.CONNECTION)

    def check_writes(self, revision: int, keys: Container[str]) -> None:
        """After a compaction, a mirror reports no change for a key that was written and deleted again.

        `keys` are those of the mirror at `revision`, without `PRESENCE_PREFIX`.
        """
        self._mirror_state = revision, keys
        for name in [x for x, written_at in self._unseen_writes.items() if written_at <= revision]:
            del self._unseen_writes[name]
            if self._prefix.removeprefix(PRESENCE_PREFIX) + name not in keys:
                if self._uses_log:
                    self.check_key(name, None)
                else:
                    self._mark_dirty(int(name), Priority.CONNECTION)

    async def run(self) -> None:
        while True:
            await self._has_changes[Priority.REST].wait()
            shard_count = await self._publish_changes()
            interval_seconds = max(
                PUBLISH_INTERVAL_SECONDS,
                INTERVAL_SECONDS_PER_LOOP * self._count_online_loops(),
                INTERVAL_SECONDS_PER_SERVER * self._count_servers(),
            )
            await wait_for_event(self._has_changes[Priority.ALARM], interval_seconds)
            batch_fraction = max(shard_count, self._uses_log) / SHARDS_PER_TRANSACTION
            delay_seconds = REST_DELAY_SECONDS_PER_LOOP * self._count_online_loops() * batch_fraction
            if delay_seconds > PUBLISH_INTERVAL_SECONDS:
                await wait_for_event(self._has_changes[Priority.CONNECTION], delay_seconds)

    async def _publish_changes(self) -> int:
        """Send one transaction, and return its number of shards."""
        batch = sorted(self._dirty_shards.items(), key=lambda item: -item[1])[:SHARDS_PER_TRANSACTION]
        changes = sorted(self._unlogged_changes.items(), key=lambda item: -item[1])[:MAX_CHANGES_PER_KEY]
        values: dict[str, bytes] = {}
        for index, _ in batch:
            del self._dirty_shards[index]
            self._written_shards[index] = self._shards[index].copy()
            values[str(index)] = SHARD_CODEC.encode(self._shards[index])
        if changes:
            self._log_index += 1
            name = f"{format_generation_prefix(self._generation)}{self._log_index:012d}"
            values[name] = LOG_CODEC.encode({loop_id: self.get_entry(loop_id) for loop_id, _ in changes})
            self._log_size += len(changes) + CHANGES_PER_KEY_OVERHEAD
            for loop_id, _ in changes:
                del self._unlogged_changes[loop_id]
        generations = [] if self._dirty_shards else sorted(self._ended_generations)[:SHARDS_PER_TRANSACTION]
        self._ended_generations.difference_update(generations)
        # With the heartbeat, these keys never exist without a node key, whose failure deletes them.
        operations: list[Put | Delete] = [self._build_heartbeat()]
        operations += (Put(self._prefix + name, value) for name, value in values.items())
        operations += (
            Delete(self._prefix + format_generation_prefix(x), is_prefix=True) for x in generations
        )
        self._reset_signals()
        try:
            revision = await self._store.commit([], operations)
            self._unseen_writes.update(dict.fromkeys(values, revision or 0))
            self.check_writes(*self._mirror_state)
        except StoreError:
            for index, priority in batch:
                self._mark_dirty(index, priority)
            for loop_id, priority in changes:
                self._mark_unlogged(loop_id, priority)
            self._ended_generations.update(generations)
            self._signal_changes(Priority.REST)
            await asyncio.sleep(self._retry_seconds)
        if self._log_size > max(self._count_sessions(), MIN_LOGGED_SESSION_COUNT):
            self._end_generation(Priority.REST)
        return len(batch)

    def _end_generation(self, priority: Priority = Priority.CONNECTION) -> None:
        if self._log_size:
            self._ended_generations.add(self._generation)
            self._generation, self._log_size = self._generation + 1, 0
        for index in range(SHARD_COUNT):
            self._mark_dirty(index, priority)

    def _count_sessions(self) -> int:
        return sum(map(len, self._shards.values()))

    def _mark_dirty(self, index: int, priority: Priority) -> None:
        self._dirty_shards[index] = max(priority, self._dirty_shards.get(index, priority))
        self._signal_changes(priority)

    def _mark_unlogged(self, loop_id: str, priority: Priority) -> None:
        self._unlogged_changes[loop_id] = max(priority, self._unlogged_changes.get(loop_id, priority))
        self._signal_changes(priority)

    def _signal_changes(self, priority: Priority) -> None:
        for other, has_changes in self._has_changes.items():
            if other <= priority:
                has_changes.set()

    def _reset_signals(self) -> None:
        priorities = [*self._dirty_shards.values(), *self._unlogged_changes.values()]
        highest = max(priorities, default=Priority.REST if self._ended_generations else -1)
        for priority, has_changes in self._has_changes.items():
            if priority > highest:
                has_changes.clear()
