"""Copies a draining node's evidence to the nodes that keep it from then on."""

import asyncio

from vantra.coordinator.membership.node_registry import DRAIN_CODEC, DRAIN_PREFIX, Drain, NodeRegistry
from vantra.coordinator.replication.peers import Peers
from vantra.coordinator.replication.replicas import REPLICA_COUNT, Replicas
from vantra.coordinator.tasks import RunBlocking
from vantra.store.batching import BATCH_SIZE
from vantra.store.interface import Compare, Put, Store, StoreError, StoreUnavailableError
from vantra.store.items import Bundle, BundleName, BundleWrite, ItemStore
from vantra.store.receiver_states import ROOT_PREFIX

RETRY_SECONDS = 5.0


class EvidenceHandoff:
    def __init__(
        self,
        store: Store,
        registry: NodeRegistry,
        peers: Peers,
        replicas: Replicas,
        items: ItemStore,
        run_blocking: RunBlocking,
    ) -> None:
        self._store = store
        self._registry = registry
        self._peers = peers
        self._replicas = replicas
        self._items = items
        self._run_blocking = run_blocking
        self._has_changed = asyncio.Event()
        registry.add_listener(self._has_changed.set)

    async def run(self) -> None:
        key = DRAIN_PREFIX + self._peers.node_name
        while True:
            self._has_changed.clear()
            if self._is_due():
                guard = self._registry.get_guard(key)
                try:
                    await self._copy_bundles()
                    await self._store.commit([guard], [Put(key, DRAIN_CODEC.encode(Drain(True)))])
                except StoreError:
                    await asyncio.sleep(RETRY_SECONDS)
                    continue
            await self._has_changed.wait()

    def _is_due(self) -> bool:
        return self._registry.drains.get(self._peers.node_name) == Drain(has_copied_evidence=False)

    async def _copy_bundles(self) -> None:
        """The second pass covers the saves of workers that learned of the drain later than this one."""
        copied_names = set[BundleName]()
        for _ in range(2):
            records = await self._run_blocking(self._items.list_records)
            names = sorted(
                {BundleName(x.key, x.root) for x in records if x.key.startswith(ROOT_PREFIX)} - copied_names,
                key=lambda name: (name.key, name.root),
            )
            for start in range(0, len(names), BATCH_SIZE):
                if not self._is_due():
                    return
                await self._copy_batch(names[start : start + BATCH_SIZE])
            copied_names.update(names)

    async def _copy_batch(self, names: list[BundleName]) -> None:
        roots = await self._store.get_many([name.key for name in names])
        current = {x: root for x, root in zip(names, roots, strict=True) if root and root.value == x.root}
        bundles = await self._run_blocking(self._items.read_bundles, list(current))

        async def copy_bundle(bundle: Bundle, root: bytes, revision: int) -> bool:
            # No delayed save has a later guard, so none can delete this copy.
            write = BundleWrite(bundle, Compare(bundle.key, revision - 1), root)
            nodes = [*filter(self._peers.is_available, self._peers.rank_nodes(bundle.key))][:REPLICA_COUNT]
            return bool(nodes) and all([await self._replicas.save_copy(x, write, None) for x in nodes])

        copies = zip(bundles, current.values(), strict=True)
        if not all(await asyncio.gather(*(copy_bundle(x, y.value, y.revision) for x, y in copies if x))):
            raise StoreUnavailableError("a node has not saved its copy of the evidence")
