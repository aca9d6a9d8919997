"""A replicated store as its clients see it: latency, elections, timeouts and unknown outcomes.

The members share one `MemoryStore`, so consensus itself is assumed, not simulated.
"""

import asyncio
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from typing import Any, TypeVar

from vantra.simulation.virtual.event_loop import Process
from vantra.simulation.virtual.host import Host
from vantra.simulation.virtual.network import Network
from vantra.store.groups import combine_stores
from vantra.store.interface import (
    Change,
    CompactedError,
    Compare,
    Delete,
    Entry,
    Page,
    Put,
    Store,
    StoreError,
    StoreFullError,
    StoreUnavailableError,
)
from vantra.store.memory import MemoryStore
from vantra.store.placement import FENCE_PREFIX, PER_GROUP_KEYS

Result = TypeVar("Result")
Operation = Callable[[], Coroutine[Any, Any, Result]]

GROUP_MEMBER_COUNT = 3
ELECTION_SECONDS = 1.2
REQUEST_TIMEOUT_SECONDS = 2.0
WATCH_TIMEOUT_SECONDS = 3.0
COMPACTION_INTERVAL_SECONDS = 120.0


class StoreCluster:
    def __init__(
        self, network: Network, data: MemoryStore, member_count: int, seed: int, name: str = "store"
    ) -> None:
        self.network = network
        self.data = data
        self.members = [Host(network.event_loop, f"{name}-{index}", seed) for index in range(member_count)]
        self.groups: list[StoreCluster] = []  # With data groups, this is the control store.
        self.is_full = False
        self.compacted_revision = 0
        self._leader: Host | None = self.members[0]
        self._elected_at = 0.0

    def add_groups(self, group_count: int, seed: int) -> None:
        self.groups = [
            StoreCluster(self.network, MemoryStore(), GROUP_MEMBER_COUNT, seed, f"group-{index}-store")
            for index in range(group_count)
        ]

    def list_all_members(self) -> list[Host]:
        return [member for cluster in (self, *self.groups) for member in cluster.members]

    async def read_all_entries(self) -> list[Entry]:
        """Return the keys of all stores as those of one."""
        entries = {
            x.key: x for store in (self, *self.groups) for x in (await store.data.get_range("")).entries
        }
        return [entry for key, entry in sorted(entries.items()) if not key.startswith(FENCE_PREFIX)]

    def replace_data(self, stores: Sequence[MemoryStore]) -> None:
        """`stores` are from `load_entries`."""
        for cluster, data in zip((self, *self.groups), stores, strict=True):
            cluster.data, cluster.compacted_revision = data, 0

    async def load_entries(self, entries: Sequence[Entry]) -> list[MemoryStore]:
        """Return a new control store and new data groups with `entries`, as a restore writes them."""
        control, *groups = stores = [MemoryStore() for _ in (self, *self.groups)]
        store = combine_stores(control, groups)
        for entry in entries:
            for target in groups if groups and entry.key in PER_GROUP_KEYS else [store]:
                await target.commit([], [Put(entry.key, entry.value)])
        return stores

    def create_client(self, process: Process, member_index: int) -> Store:
        control, *groups = (StoreClient(x, process, member_index) for x in (self, *self.groups))
        return combine_stores(control, groups)

    async def run_compaction(self) -> None:
        while True:
            data, revision = self.data, self.data.revision
            await asyncio.sleep(COMPACTION_INTERVAL_SECONDS)
            if data is self.data:  # A restore replaces it.
                await data.compact(revision)
                self.compacted_revision = revision

    def update_leader(self) -> None:
        """Call after a fault starts or ends."""
        for group in self.groups:
            group.update_leader()
        if self._leader is None or not self._has_quorum(self._leader):
            self._leader = next(filter(self._has_quorum, self.members), None)
            self._elected_at = self.network.event_loop.now + ELECTION_SECONDS

    def is_serving(self, member: Host) -> bool:
        leader = self._leader
        is_elected = self.network.event_loop.now >= self._elected_at
        return leader is not None and is_elected and self._is_connected(leader, member)

    def _has_quorum(self, member: Host) -> bool:
        follower_count = sum(self._is_connected(member, other) for other in self.members)
        return member.is_running and 2 * follower_count > len(self.members)

    def _is_connected(self, leader: Host, member: Host) -> bool:
        return member.is_running and (
            member is leader or not self.network.is_partitioned(leader.id, member.id)
        )


class StoreClient:
    """Implements `Store` for one process. A timeout moves it to the next member."""

    def __init__(self, cluster: StoreCluster, process: Process, member_index: int) -> None:
        self._cluster = cluster
        self._network = cluster.network
        self._data = cluster.data
        self._process = process
        self._member = cluster.members[member_index % len(cluster.members)]

    async def get(self, key: str, *, revision: int = 0) -> Entry | None:
        return await self._send_read(lambda: self._data.get(key, revision=revision))

    async def get_many(self, keys: Sequence[str], *, revision: int = 0) -> list[Entry | None]:
        return await self._send_read(lambda: self._data.get_many(keys, revision=revision))

    async def get_range(
        self, prefix: str, *, start_after: str = "", limit: int = 0, revision: int = 0
    ) -> Page:
        return await self._send_read(
            lambda: self._data.get_range(prefix, start_after=start_after, limit=limit, revision=revision)
        )

    async def commit(self, compares: Sequence[Compare], operations: Sequence[Put | Delete]) -> int | None:
        compares, operations, was_full = tuple(compares), tuple(operations), self._cluster.is_full

        async def apply_transaction() -> int | None:
            if self._cluster.is_full and any(isinstance(operation, Put) for operation in operations):
                if not was_full:  # etcd applies a write that it admitted before the quota was reached.
                    await self._data.commit(compares, operations)
                raise StoreFullError("the simulated quota is exhausted")
            return await self._data.commit(compares, operations)

        return await self._send_request(apply_transaction)

    async def watch(self, prefix: str, after_revision: int) -> AsyncIterator[list[Change]]:
        network, cluster = self._network, self._cluster
        async for changes in self._data.watch(prefix, after_revision):
            while True:
                member = self._member
                delays = network.draw_extra_delays(member.id, self._process.name)
                if delays and cluster.is_serving(member):
                    break
                await asyncio.sleep(WATCH_TIMEOUT_SECONDS)
                self._replace_member(member)
            await asyncio.sleep(network.draw_latency() + delays[0])
            if changes[0].revision < cluster.compacted_revision:
                raise CompactedError(f"revision {changes[0].revision} was compacted")
            yield changes

    def open_members(self) -> tuple[()]:
        return ()

    async def compact(self, revision: int) -> None:
        await self._send_request(lambda: self._data.compact(revision))

    async def close(self) -> None:
        """The client holds no resources."""

    def _replace_member(self, member: Host) -> None:
        members = self._cluster.members
        if self._member is member:
            self._member = members[(members.index(member) + 1) % len(members)]

    async def _send_read(self, operation: Operation[Result]) -> Result:
        for _ in self._cluster.members[1:]:
            try:
                return await self._send_request(operation)
            except StoreUnavailableError:
                continue
        return await self._send_request(operation)

    async def _send_request(self, operation: Operation[Result]) -> Result:
        """A delayed request, or one that a paused member has buffered, executes after its timeout too."""
        if not self._process.is_alive:
            raise asyncio.CancelledError
        network, member = self._network, self._member
        future: asyncio.Future[Any] = network.event_loop.create_future()
        if delays := network.draw_extra_delays(self._process.name, member.id):
            delay = network.draw_latency() + delays[0]
            member.process.schedule_call(delay, self._execute_request, member, operation, future)
        timer = network.event_loop.call_later(REQUEST_TIMEOUT_SECONDS, self._expire_request, member, future)
        outcome: Result | Exception = await future
        timer.cancel()
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    def _expire_request(self, member: Host, future: asyncio.Future[Any]) -> None:
        if not future.done():
            self._replace_member(member)
            future.set_result(StoreUnavailableError(f"{member.id} did not answer"))

    def _execute_request(self, member: Host, operation: Operation[Any], future: asyncio.Future[Any]) -> None:
        if not self._cluster.is_serving(member):
            return
        outcome = None
        try:
            operation().send(None)  # `MemoryStore` never suspends in a request.
        except StopIteration as completion:
            outcome = completion.value
        except (StoreError, ValueError) as error:
            outcome = error
        if delays := self._network.draw_extra_delays(member.id, self._process.name):
            self._process.schedule_call(
                self._network.draw_latency() + delays[0], _set_outcome, future, outcome
            )


def _set_outcome(future: asyncio.Future[Any], outcome: object) -> None:
    if not future.done():
        future.set_result(outcome)
