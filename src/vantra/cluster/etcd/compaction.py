"""Discard etcd's old revisions. Paged reads, exports and backups must finish within the retention.

A compaction scans the whole database, and delays every write meanwhile. So a large database is compacted
when a round's last lease has closed.
"""

import asyncio
from collections import deque
from contextlib import suppress

from vantra.cluster.config import NodeConfig
from vantra.cluster.etcd.admin import MemberClient, find_quorum_member
from vantra.store.etcd_gateway import EtcdGateway
from vantra.store.interface import Store, StoreError
from vantra.store.leases import SENDER_LOCK_PREFIX

INTERVAL_SECONDS = 30
RETENTION_SECONDS = 300
LARGE_DATABASE_BYTES = 256 * 1024**2
LARGE_DATABASE_RETENTION_SECONDS = 90
LEASE_CHECK_SECONDS = 3
MAX_DELAY_SECONDS = 300
# Above this fraction of the quota, space matters more than latency.
URGENT_QUOTA_FRACTION = 0.5

_PROBE_KEY = "compaction"


class Compactor:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._revisions: deque[int] = deque(maxlen=RETENTION_SECONDS // INTERVAL_SECONDS + 2)

    async def sample_revision(self) -> None:
        """Call once in every `INTERVAL_SECONDS`."""
        self._revisions.appendleft((await self._store.get_range(_PROBE_KEY, limit=1)).revision)

    async def compact_history(self, retention_seconds: int) -> None:
        """Compact up to the sample that is at least `retention_seconds` old."""
        index = retention_seconds // INTERVAL_SECONDS
        if len(self._revisions) > index + 1:
            # If another node has compacted within the last interval, this read raises `CompactedError`.
            await self._store.get(_PROBE_KEY, revision=self._revisions[index + 1])
            await self._store.compact(self._revisions[index])


async def wait_for_last_release(store: Store) -> None:
    """Return when no lease is open, after one was."""
    had_lease = False
    while (has_lease := bool((await store.get_range(SENDER_LOCK_PREFIX, limit=1)).entries)) or not had_lease:
        had_lease = has_lease
        await asyncio.sleep(LEASE_CHECK_SECONDS)


async def compact_periodically(config: NodeConfig) -> None:
    store = config.open_store()
    gateway = EtcdGateway(config.create_etcd_context())
    clients = [MemberClient(gateway, endpoint) for endpoint in config.etcd_endpoints]
    compactor = Compactor(store)
    deferred: asyncio.Task[None] | None = None

    async def compact_after_round() -> None:
        with suppress(TimeoutError, StoreError):
            await asyncio.wait_for(wait_for_last_release(store), MAX_DELAY_SECONDS)
        with suppress(StoreError):
            await compactor.compact_history(LARGE_DATABASE_RETENTION_SECONDS)

    try:
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            with suppress(StoreError):
                if client := await find_quorum_member(clients):
                    used_bytes = (await client.get_status()).db_size_in_use
                    await compactor.sample_revision()
                    if used_bytes <= LARGE_DATABASE_BYTES:
                        await compactor.compact_history(RETENTION_SECONDS)
                    elif used_bytes > URGENT_QUOTA_FRACTION * config.cluster.quota_bytes:
                        await compactor.compact_history(LARGE_DATABASE_RETENTION_SECONDS)
                    elif deferred is None or deferred.done():
                        deferred = asyncio.create_task(compact_after_round())
    finally:
        if deferred:
            deferred.cancel()
            await asyncio.wait([deferred])
        await store.close()
        await gateway.close()
