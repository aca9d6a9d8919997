"""Bundles on the first `REPLICA_COUNT` available nodes of their key's ranking."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from vantra.coordinator.replication.peers import PeerMethod, Peers, expire_timeouts
from vantra.coordinator.statistics import Statistics
from vantra.coordinator.tasks import RunBlocking
from vantra.coordinator.timing import CoordinatorTiming
from vantra.store.batching import Batcher
from vantra.store.interface import StoreError, StoreUnavailableError
from vantra.store.items import Bundle, BundleName, BundleWrite, ItemStore

logger = logging.getLogger(__name__)

REPLICA_COUNT = 2
MAX_READ_ATTEMPTS = 3
# A live node's copies count as lost once it has failed every read for this long. That outlasts a restart or
# a brief partition of the API ports, and is far below a sweep's stall timeout.
UNREACHABLE_HEARTBEATS = 240
_OUTAGE_GAP_FACTOR = 30  # Failures this many timeouts apart, which exceeds a round, are separate outages.
CONCURRENT_BATCHES = 2  # Per node and direction.

_WRITE = PeerMethod("write_bundles", list[BundleWrite], list[bool], timeout_factor=4)
_READ = PeerMethod("read_bundles", list[BundleName], list[Bundle | None], timeout_factor=4)


class Replicas:
    """Implements `BundleStore` while `run` runs."""

    def __init__(
        self,
        peers: Peers,
        items: ItemStore,
        run_blocking: RunBlocking,
        statistics: Statistics,
        timing: CoordinatorTiming,
    ) -> None:
        self._peers = peers
        self._statistics = statistics
        self._timing = timing
        self._unreachable_seconds = UNREACHABLE_HEARTBEATS * timing.heartbeat_seconds
        self._writes: dict[str, Batcher[BundleWrite, bool]] = {}
        self._reads: dict[str, Batcher[BundleName, Bundle | None]] = {}
        self._new_names = asyncio.Queue[str]()  # Of the nodes whose batchers do not run yet.
        self._add_batchers()
        peers.add_listener(self._add_batchers)
        self._late_nodes: set[str] = set()  # Each has not answered a write for one heartbeat.
        self._read_failures: dict[str, tuple[float, float]] = {}  # By node: the first and the last time.
        self._write_timeouts: dict[str, dict[asyncio.Timeout, None]] = defaultdict(dict)  # By node.
        peers.register_handler(_WRITE, lambda writes: run_blocking(items.write_bundles, writes))
        peers.register_handler(_READ, lambda names: run_blocking(items.read_bundles, names))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            while True:
                name = await self._new_names.get()
                for batcher in (self._writes[name], self._reads[name]) * CONCURRENT_BATCHES:
                    group.create_task(batcher.run())

    async def save_bundle(self, write: BundleWrite, base: Bundle | None = None) -> None:
        candidates, missing_count = self._peers.rank_available_nodes(write.bundle.key), REPLICA_COUNT
        while missing_count and candidates:
            targets, candidates = candidates[:missing_count], candidates[missing_count:]
            missing_count -= sum(await asyncio.gather(*(self.save_copy(x, write, base) for x in targets)))
        if missing_count == REPLICA_COUNT:
            raise StoreUnavailableError(f"no node can save the bundle with key={write.bundle.key!r}")

    async def load_bundle(self, name: BundleName) -> Bundle | None:
        """Return None if the bundle is lost. Raise `StoreUnavailableError` while that is undecided."""
        peers = self._peers
        for _ in range(MAX_READ_ATTEMPTS):
            unreachable_nodes = []
            ranking = peers.rank_nodes(name.key)
            for node in sorted(ranking, key=lambda x: (x != peers.node_name, not peers.is_reachable(x))):
                try:
                    if (bundle := await self._reads[node].submit_item(name)) and bundle.is_intact():
                        return bundle
                except StoreError:
                    if node in peers.live_names and not self._has_read_timeout(node):
                        unreachable_nodes.append(node)
            if not unreachable_nodes:
                self._statistics.counters["evidence_not_found"] += 1
                return None
            await asyncio.sleep(self._timing.heartbeat_seconds)
        raise StoreUnavailableError(f"{unreachable_nodes=} may have the bundle with key={name.key!r}")

    async def find_bundles(self, keys: Sequence[str]) -> dict[str, Bundle]:
        """Return one intact bundle for each of `keys` that a responsible node has now."""
        bundles: dict[str, Bundle] = {}

        async def read_bundles(node: str, names: list[BundleName]) -> None:
            with suppress(StoreError):
                bundles.update((x.key, x) for x in await self._read_batch(node, names) if x and x.is_intact())

        rankings = {key: self._peers.rank_available_nodes(key)[:REPLICA_COUNT] for key in keys}
        for index in range(REPLICA_COUNT):
            requests = defaultdict(list)
            for key, nodes in rankings.items():
                if key not in bundles and index < len(nodes):
                    requests[nodes[index]].append(BundleName(key))
            await asyncio.gather(*map(read_bundles, requests, requests.values()))
        return bundles

    def _add_batchers(self) -> None:
        for name in sorted(self._peers.node_names - self._writes.keys()):
            self._writes[name] = Batcher(partial(self._write_batch, name))
            self._reads[name] = Batcher(partial(self._read_batch, name))
            self._new_names.put_nowait(name)

    async def save_copy(self, node: str, write: BundleWrite, base: Bundle | None) -> bool:
        """A late node still gets the write, but the caller goes on to the next one."""
        timeout = asyncio.timeout(0 if node in self._late_nodes else None)
        try:
            async with timeout:
                self._write_timeouts[node][timeout] = None
                if await self._writes[node].submit_item(write):
                    return True
                bundle = replace(write.bundle, items=(base.items if base else {}) | write.bundle.items)
                return await self._writes[node].submit_item(replace(write, bundle=bundle))
        except (StoreError, TimeoutError):
            return False
        finally:
            del self._write_timeouts[node][timeout]

    async def _write_batch(self, node: str, writes: list[BundleWrite]) -> list[bool]:
        if not self._peers.is_reachable(node):  # It failed while these writes were queued.
            raise StoreUnavailableError(f"node {node!r} has failed")
        timer = asyncio.get_running_loop().call_later(self._timing.heartbeat_seconds, self._mark_late, node)
        try:
            return await self._peers.call_method(node, _WRITE, writes)
        finally:
            timer.cancel()
            self._late_nodes.discard(node)

    def _mark_late(self, node: str) -> None:
        if node != self._peers.node_name:  # The last resort.
            self._late_nodes.add(node)
            expire_timeouts(self._write_timeouts[node])

    async def _read_batch(self, node: str, names: list[BundleName]) -> list[Bundle | None]:
        try:
            bundles = await self._peers.call_method(node, _READ, names)
        except StoreError:
            now = asyncio.get_running_loop().time()
            first_time, last_time = self._read_failures.get(node, (now, now))
            is_same_outage = now - last_time < _OUTAGE_GAP_FACTOR * self._unreachable_seconds
            self._read_failures[node] = (first_time if is_same_outage else now, now)
            raise
        self._read_failures.pop(node, None)
        return bundles

    def _has_read_timeout(self, node: str) -> bool:
        first_time, last_time = self._read_failures.get(node, (0.0, 0.0))
        return last_time - first_time >= self._unreachable_seconds
