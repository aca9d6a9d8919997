"""Discard etcd's old revisions. Paged reads, exports and backups must finish within the retention."""

import asyncio
from collections import deque
from contextlib import suppress

from vantra.cluster.config import NodeConfig
from vantra.cluster.etcd.admin import MemberClient, find_quorum_member
from vantra.store.etcd_gateway import EtcdGateway
from vantra.store.interface import Store, StoreError

INTERVAL_SECONDS = 30
RETENTION_SECONDS = 300
LARGE_DATABASE_BYTES = 1024**3
LARGE_DATABASE_RETENTION_SECONDS = 90

_PROBE_KEY = "compaction"


class Compactor:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._revisions: deque[int] = deque(maxlen=RETENTION_SECONDS // INTERVAL_SECONDS + 2)

    async def advance_interval(self, retention_seconds: int) -> None:
        """Sample the revision, and compact up to the sample that is `retention_seconds` old."""
        self._revisions.appendleft((await self._store.get_range(_PROBE_KEY, limit=1)).revision)
        index = retention_seconds // INTERVAL_SECONDS
        if len(self._revisions) > index + 1:
            # A compaction scans the whole database. If another node has compacted within the last
            # interval, this read raises `CompactedError`.
            await self._store.get(_PROBE_KEY, revision=self._revisions[index + 1])
            await self._store.compact(self._revisions[index])


async def compact_periodically(config: NodeConfig) -> None:
    store = config.open_store()
    gateway = EtcdGateway(config.create_etcd_context())
    clients = [MemberClient(gateway, endpoint) for endpoint in config.etcd_endpoints]
    compactor = Compactor(store)
    try:
        while True:
            await asyncio.sleep(INTERVAL_SECONDS)
            with suppress(StoreError):
                if client := await find_quorum_member(clients):
                    is_large = (await client.get_status()).db_size_in_use > LARGE_DATABASE_BYTES
                    await compactor.advance_interval(
                        LARGE_DATABASE_RETENTION_SECONDS if is_large else RETENTION_SECONDS
                    )
    finally:
        await store.close()
        await gateway.close()
