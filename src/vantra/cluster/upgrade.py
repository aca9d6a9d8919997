"""Migrates the store of an earlier release, once no node of that release can run on it any more.

A node checks the format only when it starts, so a running one would go on writing after a migration. An
upgraded node therefore keeps its workers off the store, and renews an announcement until every node does.
Until then no data has changed, so the others serve as before, and the upgrade can be undone.
"""

import asyncio
import importlib
import logging
import math
from collections.abc import Collection
from contextlib import suppress

from vantra.cluster.store_format import needs_migration
from vantra.coordinator.membership.election import NODE_PREFIX
from vantra.store.format import FORMAT_KEY, FORMAT_VALUE, MIGRATING
from vantra.store.interface import Compare, Delete, Entry, Put, Store, StoreError

ANNOUNCEMENT_PREFIX = "upgrade/"
RENEWAL_SECONDS = 0.5
# A process that writes nothing for this long has ended. It is twice the workers' failure timeout.
SILENCE_SECONDS = 5.0
LOG_INTERVAL_SECONDS = 30.0

logger = logging.getLogger(__name__)


class _WriteMonitor:
    """Finds the keys below a prefix that are being rewritten, without comparing clocks."""

    def __init__(self, store: Store, prefix: str) -> None:
        self._store = store
        self._prefix = prefix
        self._revision: int | None = None
        self._written_at: dict[str, float] = {}

    async def list_active_names(self) -> set[str]:
        """Return the keys, without the prefix, that were written within `SILENCE_SECONDS`."""
        page, now = await self._store.get_range(self._prefix), asyncio.get_running_loop().time()
        for entry in page.entries:
            if self._revision is not None and entry.revision > self._revision:
                self._written_at[entry.key.removeprefix(self._prefix)] = now
        self._revision = page.revision
        return {name for name, time in self._written_at.items() if now - time < SILENCE_SECONDS}


class StoreUpgrade:
    def __init__(self, store: Store, node_name: str, peer_names: Collection[str]) -> None:
        """`peer_names` are the other configured nodes, without those that the operator has declared lost."""
        self._store = store
        self._node_name = node_name
        self._peer_names = set(peer_names)
        self._logged_reason, self._logged_at = "", -math.inf

    async def run(self) -> None:
        """Return once the store needs no migration, whichever node has done it."""
        async with asyncio.TaskGroup() as group:
            announcing = group.create_task(self._renew_announcement())
            # It imports SciPy and Numba, which would delay each start of a node by a second.
            await asyncio.to_thread(importlib.import_module, "vantra.store.migrations")
            while True:
                try:
                    if entry := await self._wait_for_turn():
                        await self._migrate_store(entry)
                    else:
                        break
                except StoreError as error:
                    self._log_waiting(str(error))
                    await asyncio.sleep(RENEWAL_SECONDS)
            announcing.cancel()

    async def _renew_announcement(self) -> None:
        while True:
            with suppress(StoreError):
                if entry := await self._read_outdated_format():
                    put = Put(ANNOUNCEMENT_PREFIX + self._node_name, b"")
                    await self._store.commit([Compare(FORMAT_KEY, entry.revision)], [put])
            await asyncio.sleep(RENEWAL_SECONDS)

    async def _read_outdated_format(self) -> Entry | None:
        entry = await self._store.get(FORMAT_KEY)
        return entry if entry and needs_migration(entry.value) else None

    async def _wait_for_turn(self) -> Entry | None:
        """Return the format's entry once this node may migrate, or None if no migration is needed."""
        nodes, workers = (_WriteMonitor(self._store, x) for x in (ANNOUNCEMENT_PREFIX, NODE_PREFIX))
        event_loop = asyncio.get_running_loop()
        observed_at = event_loop.time() + SILENCE_SECONDS
        while entry := await self._read_outdated_format():
            upgraded_names, worker_ids = await nodes.list_active_names(), await workers.list_active_names()
            is_migrating = entry.value.startswith(MIGRATING)
            migrating_name = entry.value.removeprefix(MIGRATING).decode()
            if event_loop.time() < observed_at:
                pass
            elif is_migrating and migrating_name in upgraded_names - {self._node_name}:
                self._log_waiting(f"node {migrating_name} is migrating the store")
            elif not is_migrating and (names := sorted(self._peer_names - upgraded_names)):
                self._log_waiting(
                    f"the store has format {entry.value.decode()}, and the nodes {names} do not run this "
                    "release yet. Upgrade them now, or pass --assume-lost for one that is shut down for good"
                )
            elif worker_ids:
                self._log_waiting(f"the workers {sorted(worker_ids)} of an earlier release are still running")
            else:
                break
            await asyncio.sleep(RENEWAL_SECONDS)
        return entry

    async def _migrate_store(self, entry: Entry) -> None:
        """The format's revision fences the migration against a node that takes it over."""
        from vantra.store.migrations import migrate_keys

        claim = Put(FORMAT_KEY, MIGRATING + self._node_name.encode())
        if revision := await self._store.commit([Compare(FORMAT_KEY, entry.revision)], [claim]):
            logger.info("migrating the store to format %s", FORMAT_VALUE.decode())
            fence = [Compare(FORMAT_KEY, revision)]
            await migrate_keys(self._store, fence)
            deletion = Delete(ANNOUNCEMENT_PREFIX, is_prefix=True)
            if await self._store.commit(fence, [Put(FORMAT_KEY, FORMAT_VALUE), deletion]):
                logger.info("the store has format %s", FORMAT_VALUE.decode())

    def _log_waiting(self, reason: str) -> None:
        now = asyncio.get_running_loop().time()
        if reason != self._logged_reason or now > self._logged_at + LOG_INTERVAL_SECONDS:
            self._logged_reason, self._logged_at = reason, now
            logger.warning("this node accepts only emergency stops until the upgrade ends: %s", reason)
