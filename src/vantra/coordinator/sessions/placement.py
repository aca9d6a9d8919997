"""The leader keeps each partition on a few nodes, and forgets the addresses of drained nodes that stop."""

import asyncio
from collections import Counter
from contextlib import suppress

from vantra.coordinator.membership.node_registry import (
    ADDRESS_PREFIX,
    PLACEMENT_CODEC,
    PLACEMENT_KEY,
    NodeRegistry,
    Placement,
)
from vantra.coordinator.replication.peers import Peers
from vantra.coordinator.timing import CoordinatorTiming
from vantra.planning.sweeps.placement import MIN_NODES_PER_PARTITION, place_partitions
from vantra.store.interface import Compare, Delete, Put, Store, StoreError
from vantra.store.mirror import Mirror
from vantra.store.partitions import PARTITIONS_KEY, load_partitions

CHECK_HEARTBEATS = 2
# A failed node keeps its partitions for this long, which outlasts a reboot. Its agents use the other nodes.
PLACEMENT_TIMEOUT_HEARTBEATS = 1200
ADDRESS_TIMEOUT_HEARTBEATS = 60


class PlacementPublisher:
    def __init__(
        self, store: Store, registry: NodeRegistry, peers: Peers, timing: CoordinatorTiming, fence: Compare
    ) -> None:
        self._store = store
        self._registry = registry
        self._peers = peers
        self._timing = timing
        self._fence = fence
        self._record = Mirror(store, PARTITIONS_KEY, len)
        self._sizes: tuple[int, Counter[int]] = (
            0,
            Counter(),
        )  # Its revision, and the resource counts.
        self._absent_heartbeat_counts = Counter[str]()
        self._inputs: object = None  # Of the last placement.

    async def run(self) -> None:
        await self._wait_for_large_cluster()
        async with asyncio.TaskGroup() as group:
            group.create_task(self._record.run())
            await self._record.wait_until_loaded()
            # A new leader does not know all live nodes yet.
            await asyncio.sleep(self._timing.failure_heartbeat_count * self._timing.heartbeat_seconds)
            while True:
                await asyncio.sleep(CHECK_HEARTBEATS * self._timing.heartbeat_seconds)
                absent_names = set(self._peers.node_names) - self._peers.live_names
                counts = self._absent_heartbeat_counts
                self._absent_heartbeat_counts = Counter(
                    {x: counts[x] + CHECK_HEARTBEATS for x in absent_names}
                )
                with suppress(StoreError):
                    await self._publish_placement()
                    await self._delete_addresses()

    async def _wait_for_large_cluster(self) -> None:
        registry, has_changed = self._registry, asyncio.Event()
        registry.add_listener(has_changed.set)
        try:
            while len(self._peers.node_names) <= MIN_NODES_PER_PARTITION and not (
                registry.joined_urls or registry.placement.nodes
            ):
                await has_changed.wait()
                has_changed.clear()
        finally:
            registry.remove_listener(has_changed.set)

    async def _publish_placement(self) -> None:
        if (revision := self._record.revisions.get("", 0)) != self._sizes[0]:
            record = await load_partitions(self._store)
            self._sizes = revision, Counter(record.assignment.values() if record else ())
        previous, counts = self._registry.placement, self._absent_heartbeat_counts
        placed_names = {name for names in previous.nodes.values() for name in names}
        names = [
            x
            for x in self._peers.node_names
            if x not in self._registry.drains
            and (not counts[x] or (x in placed_names and counts[x] < PLACEMENT_TIMEOUT_HEARTBEATS))
        ]
        if (inputs := (revision, names, previous)) == self._inputs:
            return
        nodes = place_partitions(self._sizes[1], names, previous.nodes)
        if (placement := Placement(revision if nodes else 0, nodes)) != previous:
            compares = [self._fence, self._registry.get_guard(PLACEMENT_KEY)]
            await self._store.commit(compares, [Put(PLACEMENT_KEY, PLACEMENT_CODEC.encode(placement))])
        else:
            self._inputs = inputs

    async def _delete_addresses(self) -> None:
        """Otherwise each stop without a quorum would wait for the node. It registers again when it starts."""
        for name in self._registry.joined_urls.keys() & self._registry.drains.keys():
            if self._absent_heartbeat_counts[name] >= ADDRESS_TIMEOUT_HEARTBEATS:
                await self._store.commit([self._fence], [Delete(ADDRESS_PREFIX + name)])
