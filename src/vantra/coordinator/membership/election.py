"""Leader election and failure detection on plain keys.

Every node writes a heartbeat, and the leader adds a `TimeRecord` to its own. Failures are measured
in the observer's successful heartbeats, so neither its own pause nor a store outage looks like the
failure of another node. Overlapping attempts on a slow store count as one heartbeat.
A follower takes over by compare-and-swap on the last record that it saw.
Leadership is never assumed from a clock: each write of a leader carries `Leadership.fence`.
"""

import asyncio
import logging
import random
from collections.abc import Callable, Coroutine, Mapping
from enum import StrEnum
from typing import Any

import msgspec

from vantra.coordinator.membership.quorum import QuorumMonitor
from vantra.coordinator.membership.service_clock import ServiceClock, TimeRecord
from vantra.coordinator.membership.wall_clock_vote import WallClockVote
from vantra.coordinator.tasks import Observable
from vantra.coordinator.timing import CoordinatorTiming
from vantra.leasing.tokens import Epoch, create_epoch
from vantra.store.codec import Codec, Record, SkipCorruptRecord
from vantra.store.interface import Compare, Delete, Put, Store, StoreError
from vantra.store.mirror import Mirror, decode_optional

logger = logging.getLogger(__name__)

STATE_PREFIX = "cluster/state/"
LEADER_KEY = STATE_PREFIX + "leader"
TIME_KEY = STATE_PREFIX + "time"
TIMELINE_KEY = STATE_PREFIX + "timeline"
EPOCH_KEY = STATE_PREFIX + "epoch"
NODE_PREFIX = "cluster/nodes/"
PRESENCE_PREFIX = "presence/"  # A node's keys below it are deleted when it fails.
MAX_REMOVALS_PER_HEARTBEAT = 32
MAX_WALL_CLOCK_SKEW_SECONDS = 60.0


class CoordinatorRole(StrEnum):
    """Leading a large fleet blocks the event loop, so a node with enough cores separates the two roles."""

    COMBINED = "combined"
    SERVER = "server"  # Serves agents and readers, and never leads.
    PLANNER = "planner"  # May lead, and accepts no connection.


class Leadership(msgspec.Struct, frozen=True):
    fence: Compare  # True until another node takes over.


class Heartbeat(msgspec.Struct, frozen=True, array_like=True):
    sequence: int
    local_time: float
    unix_time: float
    role: CoordinatorRole = CoordinatorRole.COMBINED
    node_name: str = ""
    session_count: int = 0
    is_draining: bool = False
    is_refusing: bool = False  # It answers no request, because its signing key is not the cluster's.

    @property
    def is_server(self) -> bool:
        return self.role is not CoordinatorRole.PLANNER and not self.is_refusing


TIME_CODEC = Codec(TimeRecord)
EPOCH_CODEC = Codec(Epoch)
HEARTBEAT_CODEC = Codec(Heartbeat)


def _decode_state(key: str, value: bytes, codec: Codec[Record]) -> Record | None:
    """Return None if `value` is corrupt. The node then never becomes ready, but accepts emergency stops."""
    with SkipCorruptRecord(key):
        return codec.decode(value)
    return None


class Election(Observable[[]]):
    """Listeners are called when the epoch, the timeline, synchronization or store access changes."""

    def __init__(
        self,
        node: str,
        store: Store,
        quorum: QuorumMonitor,
        clock: ServiceClock,
        rng: random.Random,
        timing: CoordinatorTiming,
        role: CoordinatorRole = CoordinatorRole.COMBINED,
        wall_clock_vote: WallClockVote | None = None,
    ) -> None:
        """`node` identifies this process incarnation and contains no slash."""
        super().__init__()
        self.node = node
        self.epoch: Epoch | None = None
        self.record: TimeRecord | None = None
        self.leadership: Leadership | None = None
        self.quorum = quorum
        self.get_load: Callable[[], tuple[int, bool]] = lambda: (0, False)  # Two fields of a heartbeat.
        self.is_refusing: Callable[[], bool] = lambda: False
        self._store = store
        self._clock = clock
        self._rng = rng
        self._timing = timing
        self._role = role
        self._wall_clock_vote = wall_clock_vote or WallClockVote()
        self._state = Mirror(store, STATE_PREFIX, bytes, self._apply_state)
        self._sequence = 1
        self._counted_sequence = 0  # That of this node's last heartbeat that counted against the others.
        self._tasks = asyncio.TaskGroup()
        self._is_wall_clock_skewed = False
        self._silent_heartbeat_count = 0
        self._leadership_changed = asyncio.Event()
        self._node_joined = asyncio.Event()
        self._receipts: dict[str, tuple[float, float]] = {}
        self._missed_counts: dict[str, int] = {}
        self._heartbeats: dict[str, Heartbeat] = {}  # By node, during a term.
        self._corrupt_nodes: set[str] = set()  # Those whose last heartbeat is corrupt.
        quorum.add_listener(self._notify_listeners)

    @property
    def has_quorum(self) -> bool:
        return self.quorum.has_quorum

    @property
    def is_store_full(self) -> bool:
        return self.quorum.is_store_full

    @property
    def can_publish(self) -> bool:
        """Whether presence and alarms travel between the workers in time. A full store carries none."""
        return self.quorum.is_responsive and not self.is_store_full

    @property
    def heartbeats(self) -> Mapping[str, Heartbeat]:
        """The last heartbeat of each live node. It is current only while this node leads."""
        return self._heartbeats

    def get_fence(self, key: str) -> Compare:
        """Return a compare that is true while `key` has the value that this node knows."""
        return Compare(key, self._state.revisions.get(key.removeprefix(STATE_PREFIX), 0))

    def build_heartbeat(self) -> Put:
        clock = self._clock
        heartbeat = Heartbeat(
            self._sequence,
            clock.local_clock.get_time(),
            clock.get_unix_time(),
            self._role,
            self._wall_clock_vote.node_name,
            *self.get_load(),
            self.is_refusing(),
        )
        return Put(NODE_PREFIX + self.node, HEARTBEAT_CODEC.encode(heartbeat))

    async def run(self, lead: Callable[[Leadership], Coroutine[Any, Any, None]]) -> None:
        """Take part in elections. `lead` runs during each term and is cancelled at its end."""
        async with self._tasks as group:
            group.create_task(self._state.run())
            group.create_task(self._send_heartbeats())
            while True:
                self._leadership_changed.clear()
                term = self.leadership and group.create_task(self._run_term(self.leadership, lead))
                await self._leadership_changed.wait()
                if term:
                    term.cancel()
                    await asyncio.wait([term])

    async def _run_term(
        self, leadership: Leadership, lead: Callable[[Leadership], Coroutine[Any, Any, None]]
    ) -> None:
        logger.info("Node %s is the leader", self.node)
        async with asyncio.TaskGroup() as group:
            heartbeats = Mirror(self._store, NODE_PREFIX, HEARTBEAT_CODEC.decode, self._record_heartbeat)
            self._heartbeats, self._corrupt_nodes = heartbeats.values, heartbeats.corrupt_names
            group.create_task(heartbeats.run())
            await heartbeats.wait_until_loaded()
            self._receipts.clear()  # The loaded heartbeats are old, so their bounds would be loose.
            group.create_task(lead(leadership))
            while True:
                await self._node_joined.wait()
                self._node_joined.clear()
                await self._publish_time([])

    async def _send_heartbeats(self) -> None:
        event_loop = asyncio.get_running_loop()
        await self._state.wait_until_loaded()
        while True:
            self._check_wall_clock()
            retry_at = event_loop.time() + self._timing.retry_seconds
            # A node that knows the service time goes first, so that the timeline continues.
            limit = self._timing.failure_heartbeat_count + (0 if self._clock.is_synchronized else 2)
            if self.record:
                is_vacant = not self.record.leader or self._silent_heartbeat_count >= limit
            else:  # Only a running leader or a restore replaces a corrupt record.
                is_vacant = not self.get_fence(TIME_KEY).revision
            if self.leadership:
                await self._publish_time([self.build_heartbeat(), *self._list_removals()])
            elif is_vacant and self._role is not CoordinatorRole.SERVER:
                await self._claim_leadership()
            else:
                await self._commit([], [self.build_heartbeat()], is_counted=True)
            await asyncio.sleep(
                retry_at - event_loop.time() if self.quorum.is_retry_due else self._timing.heartbeat_seconds
            )

    async def _read_unix_time(self) -> float | None:
        """Return the wall clock for a takeover, or None while another node has to confirm it."""
        if self._clock.is_synchronized:
            return self._clock.get_unix_time()
        page = await self._store.get_range(NODE_PREFIX)
        unix_times = {}
        for entry in sorted(page.entries, key=lambda entry: entry.revision):
            is_new = entry.revision > self._state.revision and entry.key != NODE_PREFIX + self.node
            if is_new and (heartbeat := decode_optional(entry, HEARTBEAT_CODEC.decode)):
                unix_times[heartbeat.node_name or entry.key] = heartbeat.unix_time
        saved_time = self.record.service_time if self.record and self._clock.speed == 1 else None
        return self._wall_clock_vote.choose_time(self._clock.get_unix_time(), unix_times, saved_time)

    def _check_wall_clock(self) -> None:
        clock = self._clock
        difference = clock.get_unix_time() - clock.get_time() if clock.speed == 1 else 0.0
        is_skewed = abs(difference) > MAX_WALL_CLOCK_SKEW_SECONDS
        if is_skewed and not self._is_wall_clock_skewed:
            logger.warning(
                "The wall clock of node %s differs by %.0f s from service time",
                self.node,
                difference,
            )
        self._is_wall_clock_skewed = is_skewed

    async def _claim_leadership(self) -> None:
        try:
            unix_time = await self._read_unix_time()
        except StoreError:
            self._silent_heartbeat_count -= 1
            return
        if unix_time is None:
            await self._commit([], [self.build_heartbeat()])
            return
        record = self._clock.build_takeover_record(
            self.record, self.node, self._rng.randrange(1, 2**48), unix_time
        )
        operations = [self.build_heartbeat(), Put(LEADER_KEY, self.node.encode())]
        if record.timeline != self._clock.timeline:
            operations.append(Put(TIMELINE_KEY, b""))
        if not self.get_fence(EPOCH_KEY).revision:
            operations.append(
                Put(EPOCH_KEY, EPOCH_CODEC.encode(create_epoch(record.unix_time, self._state.revision)))
            )
        # Alternating with plain heartbeats keeps a node whose watch lags from being removed.
        self._silent_heartbeat_count -= 1
        await self._commit(
            [self.get_fence(TIME_KEY)], [*operations, Put(TIME_KEY, TIME_CODEC.encode(record))]
        )

    async def _publish_time(self, operations: list[Put | Delete]) -> None:
        if self.leadership and self.record:
            record = msgspec.structs.replace(
                self._clock.build_next_record(self.record, self._receipts, self._state.revision),
                server_count=sum(x.is_server and not x.is_draining for x in self._heartbeats.values()),
            )
            await self._commit(
                [self.leadership.fence], [*operations, Put(TIME_KEY, TIME_CODEC.encode(record))]
            )

    def _list_removals(self) -> list[Delete]:
        limit = self._timing.failure_heartbeat_count
        failed_nodes = [node for node, count in self._missed_counts.items() if count >= limit]
        return [
            operation
            for node in failed_nodes[:MAX_REMOVALS_PER_HEARTBEAT]
            for operation in (Delete(NODE_PREFIX + node), Delete(f"{PRESENCE_PREFIX}{node}/", is_prefix=True))
        ]

    async def _commit(
        self, compares: list[Compare], operations: list[Put | Delete], *, is_counted: bool = False
    ) -> None:
        """With `is_counted`, a success counts toward the failure of the leader."""
        sequence, has_heartbeat = self._sequence, operations[0].key == NODE_PREFIX + self.node

        async def send_request() -> None:
            revision = await self.quorum.track_request(self._store.commit(compares, operations))
            if revision is not None and has_heartbeat and sequence == self._sequence:
                self._sequence += 1
                self._silent_heartbeat_count += is_counted

        await self.quorum.wait_for_request(self._tasks.create_task(send_request()))

    def _apply_state(self, name: str, _old_value: bytes | None, value: bytes | None) -> None:
        previous = (self.epoch, self._clock.timeline, self._clock.is_synchronized)
        if value is not self._state.values.get(name) or value is None:
            return  # A later change in the same update replaced it.
        if STATE_PREFIX + name == EPOCH_KEY:
            self.epoch = _decode_state(EPOCH_KEY, value, EPOCH_CODEC)
        elif STATE_PREFIX + name == TIME_KEY and (record := _decode_state(TIME_KEY, value, TIME_CODEC)):
            self.record = record
            self._silent_heartbeat_count = 0
            self._clock.apply_record(self.record, self.node)
            is_leader = self.record.leader == self.node
            leadership = Leadership(self.get_fence(LEADER_KEY)) if is_leader else None
            if leadership != self.leadership:
                self.leadership, self._receipts, self._missed_counts = leadership, {}, {}
                self._leadership_changed.set()
        if previous != (self.epoch, self._clock.timeline, self._clock.is_synchronized):
            self._notify_listeners()

    def _record_heartbeat(self, node: str, old: Heartbeat | None, new: Heartbeat | None) -> None:
        if node in self._corrupt_nodes:
            self._missed_counts.setdefault(node, 0)
            return
        if new is None:
            self._receipts.pop(node, None)
            self._missed_counts.pop(node, None)
            return
        if node == self.node and old and new.sequence > max(old.sequence, self._counted_sequence):
            self._counted_sequence = new.sequence
            self._missed_counts = {other: count + 1 for other, count in self._missed_counts.items()}
        self._receipts[node] = (new.local_time, self._clock.get_time())
        self._missed_counts[node] = 0
        if old is None:
            self._node_joined.set()
