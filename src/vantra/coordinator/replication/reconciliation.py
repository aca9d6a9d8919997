"""Deletes a node's unreferenced and damaged bundles, and fetches those that it should have."""

import asyncio
from bisect import bisect_right
from contextlib import suppress

from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.replication.members import Members
from vantra.coordinator.replication.peers import Peers
from vantra.coordinator.replication.replicas import REPLICA_COUNT, Replicas
from vantra.coordinator.tasks import RunBlocking
from vantra.coordinator.timing import CoordinatorTiming
from vantra.store.batching import BATCH_SIZE
from vantra.store.groups import GroupedStore, gather_results, list_data_stores
from vantra.store.interface import Compare, Entry, Store, StoreError
from vantra.store.items import BundleName, BundleRecord, BundleWrite, ItemStore
from vantra.store.mirror import RETRY_SECONDS, load_prefix
from vantra.store.receiver_states import ROOT_PREFIX

# A pass reads one key per loop, so its interval grows with the fleet.
MIN_INTERVAL_HEARTBEATS = 60
LOOPS_PER_HEARTBEAT = 200
# A transaction blocks the node's other writers, so each is small, and a pause follows it.
DELETES_PER_TRANSACTION = 128
PAGES_PER_TRANSACTION = 1024
PAUSE_SECONDS = 0.05  # Event-loop time.
# A pass verifies this many keys. At 40,000 loops on three nodes, a cycle takes 27 passes, or 45 minutes.
VERIFIED_KEYS_PER_PASS = 1024
KEYS_PER_VERIFICATION = 32
MAX_START_ATTEMPTS = 3


class Reconciler:
    def __init__(
        self,
        store: Store,
        fleets: FleetRegistry,
        peers: Peers,
        members: Members,
        replicas: Replicas,
        items: ItemStore,
        run_blocking: RunBlocking,
        timing: CoordinatorTiming,
    ) -> None:
        self._store = store
        self._fleets = fleets
        self._peers = peers
        self._members = members
        self._replicas = replicas
        self._items = items
        self._run_blocking = run_blocking
        self._timing = timing
        self._lost_names: set[BundleName] = set()
        self._previous_live_names: set[str] = set()
        self._last_verified_key = ""
        self.is_restored = asyncio.Event()

    async def run(self) -> None:
        while True:
            count = max(MIN_INTERVAL_HEARTBEATS, len(self._fleets.topology.loops) / LOOPS_PER_HEARTBEAT)
            await asyncio.sleep(count * self._timing.heartbeat_seconds)
            with suppress(StoreError):
                await self.reconcile_bundles()

    async def restore_bundles(self) -> None:
        """Fetch this node's share among the live nodes, then set `is_restored`.

        A node that is down or has no workers keeps no copies. A failing disk only delays `is_restored`.
        """
        await self._members.wait_until_loaded()
        for _ in range(MAX_START_ATTEMPTS):
            roots = await self._wait_for_roots()
            with suppress(StoreError):
                records = await self._run_blocking(self._items.list_records)
                if await self._fetch_missing_bundles(records, roots, self._peers.live_names):
                    break
            await asyncio.sleep(self._timing.heartbeat_seconds)
        self.is_restored.set()

    async def reconcile_bundles(self) -> None:
        await self._verify_bundles()
        # In this order, a record's guard was true no later than the read, so a false one is false for good.
        records = await self._run_blocking(self._items.list_records)
        roots = await self._load_roots()
        await self._delete_garbage(records, roots)
        # Another node's bundles are taken over only if it had already failed at the previous pass.
        live_names = self._peers.live_names
        if live_names != self._previous_live_names:
            self._lost_names.clear()
        members, self._previous_live_names = live_names | self._previous_live_names, live_names
        await self._fetch_missing_bundles(records, roots, members)

    async def _load_roots(self) -> dict[str, Entry]:
        pages = await gather_results(load_prefix(x, ROOT_PREFIX) for x in list_data_stores(self._store))
        return {entry.key: entry for page in pages for entry in page.entries}

    async def _wait_for_roots(self) -> dict[str, Entry]:
        """Leave out a data group that does not answer, because the node also serves stops and leases."""
        while True:
            pages = []
            for store in list_data_stores(self._store):
                with suppress(StoreError):
                    pages.append(await load_prefix(store, ROOT_PREFIX))
            if pages or isinstance(self._store, GroupedStore):
                return {entry.key: entry for page in pages for entry in page.entries}
            await asyncio.sleep(RETRY_SECONDS)

    async def _verify_bundles(self) -> None:
        """Read the next keys in rotation, which deletes their damaged bundles."""
        keys = sorted({record.key for record in await self._run_blocking(self._items.list_records)})
        index = bisect_right(keys, self._last_verified_key)
        keys = (keys[index:] + keys[:index])[:VERIFIED_KEYS_PER_PASS]
        for start in range(0, len(keys), KEYS_PER_VERIFICATION):
            if start:
                await asyncio.sleep(PAUSE_SECONDS)
            batch = keys[start : start + KEYS_PER_VERIFICATION]
            self._last_verified_key = batch[-1]
            await self._run_blocking(self._items.read_bundles, list(map(BundleName, batch)))

    async def _delete_garbage(self, records: list[BundleRecord], roots: dict[str, Entry]) -> None:
        other_keys = sorted({x.guard_key for x in records if not x.guard_key.startswith(ROOT_PREFIX)})
        guards = await self._store.get_many(other_keys) if other_keys else []
        revisions = {entry.key: entry.revision for entry in (*roots.values(), *guards) if entry}
        garbage = [
            record
            for record in records
            if revisions.get(record.guard_key, 0) != record.guard_revision
            and not ((entry := roots.get(record.key)) and entry.value == record.root)
        ]
        for start in range(0, len(garbage), DELETES_PER_TRANSACTION):
            batch = garbage[start : start + DELETES_PER_TRANSACTION]
            await self._run_blocking(self._items.delete_bundles, batch)
            await asyncio.sleep(PAUSE_SECONDS)
        # While evidence changes, later writes use the free pages.
        while not garbage and await self._run_blocking(self._items.release_free_pages, PAGES_PER_TRANSACTION):
            await asyncio.sleep(PAUSE_SECONDS)

    async def _fetch_missing_bundles(
        self, records: list[BundleRecord], roots: dict[str, Entry], members: set[str]
    ) -> bool:
        """Fetch this node's share among `members`. Return whether each bundle is fetched or lost."""
        members = members - self._peers.draining_names
        peers, present = self._peers, {BundleName(record.key, record.root) for record in records}

        def list_missing_roots() -> list[Entry]:
            return [
                entry
                for entry in roots.values()
                if entry.value
                and BundleName(entry.key, entry.value) not in present
                and peers.node_name
                in [x for x in peers.rank_nodes(entry.key) if x in members][:REPLICA_COUNT]
            ]

        missing = await self._run_blocking(list_missing_roots)
        self._lost_names &= {BundleName(entry.key, entry.value) for entry in missing}
        missing = [entry for entry in missing if BundleName(entry.key, entry.value) not in self._lost_names]
        fetched_count, lost_count = 0, len(self._lost_names)
        for start in range(0, len(missing), BATCH_SIZE):
            writes = await asyncio.gather(*map(self._fetch_bundle, missing[start : start + BATCH_SIZE]))
            await self._run_blocking(self._items.write_bundles, [write for write in writes if write])
            fetched_count += sum(map(bool, writes))
            await asyncio.sleep(PAUSE_SECONDS)
        return fetched_count + len(self._lost_names) - lost_count == len(missing)

    async def _fetch_bundle(self, root: Entry) -> BundleWrite | None:
        name = BundleName(root.key, root.value)
        try:
            bundle = await self._replicas.load_bundle(name)
        except StoreError:
            return None
        if bundle:
            # No delayed save has a later guard, so none can delete this copy.
            return BundleWrite(bundle, Compare(root.key, root.revision - 1), root.value)
        if all(map(self._peers.is_reachable, self._peers.live_names)):
            self._lost_names.add(name)
        return None
