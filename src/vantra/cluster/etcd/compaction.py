"""Discard etcd's old revisions: after the retention, or early once they have enlarged the database.

An export pins its revision against early compactions, and must read it within the retention. A backup's pin
limits every compaction, unless space is urgent.
A compaction scans the whole database, and delays every write meanwhile. So a large database is compacted
when a round's last lease has closed, unless it is a data group, in which no grant writes.
"""

import asyncio
import math
from collections import deque
from contextlib import suppress
from typing import NamedTuple

from vantra.cluster.config import NodeConfig
from vantra.cluster.etcd.admin import MemberClient, find_quorum_member
from vantra.cluster.etcd.backup_pins import BACKUP_PIN_PREFIX
from vantra.store.etcd_gateway import EtcdGateway
from vantra.store.interface import Compare, Delete, Store, StoreError
from vantra.store.leases import SENDER_LOCK_PREFIX
from vantra.store.snapshot_reads import CURSOR_PIN_INTERVAL_SECONDS, PIN_PREFIX

SAMPLE_SECONDS = 5
INTERVAL_SECONDS = 30
# Beside data groups. The control etcd has many small keys and writes, and would be compacting all the time.
CONTROL_INTERVAL_SECONDS = 120
RETENTION_SECONDS = 300
LARGE_DATABASE_BYTES = 256 * 1024**2
LARGE_DATABASE_RETENTION_SECONDS = 90
# A database is compacted early once it exceeds its smallest size within `RETENTION_SECONDS` by this factor.
MAX_GROWTH_FACTOR = 1.1
# An early compaction leaves a watch or a read without a pin the time to fail over, and to read the database.
MIN_RETENTION_SECONDS = 5
READ_BYTES_PER_SECOND = 20e6
BACKUP_PIN_SECONDS = 90  # From its last renewal until it expires.
LEASE_CHECK_SECONDS = 3
MAX_DELAY_SECONDS = 300
# Above this fraction of the quota, space matters more than latency.
URGENT_QUOTA_FRACTION = 0.5

_PROBE_KEY = "compaction"


class _Sample(NamedTuple):
    revision: int
    used_bytes: int


class Compactor:
    def __init__(self, store: Store, *, is_shared: bool = False, has_groups: bool = False) -> None:
        """An etcd that `is_shared` is never compacted early, because other applications write no pins.

        The control etcd of a cluster that `has_groups` is compacted early only when it is short of space.
        """
        self._store = store
        self._is_shared = is_shared
        self._has_groups = has_groups
        history_seconds = RETENTION_SECONDS + (CONTROL_INTERVAL_SECONDS if has_groups else INTERVAL_SECONDS)
        self._samples = deque[_Sample](maxlen=history_seconds // SAMPLE_SECONDS + 1)

    async def sample_revision(self, used_bytes: int) -> None:
        """Call once in every `SAMPLE_SECONDS`."""
        revision = (await self._store.get_range(_PROBE_KEY, limit=1)).revision
        self._samples.appendleft(_Sample(revision, used_bytes))

    async def compact_history(self, *, is_urgent: bool = False) -> None:
        """Raise `CompactedError` if any node has compacted within the interval between compactions."""
        samples = list(self._samples)  # All precede the read of the pins.
        used_bytes = samples[0].used_bytes
        is_large = used_bytes > LARGE_DATABASE_BYTES
        retention_seconds: float = LARGE_DATABASE_RETENTION_SECONDS if is_large else RETENTION_SECONDS
        prefers_latency = self._has_groups and not is_urgent
        interval_seconds: float = CONTROL_INTERVAL_SECONDS if prefers_latency else INTERVAL_SECONDS
        has_grown = used_bytes > MAX_GROWTH_FACTOR * min(sample.used_bytes for sample in samples)
        max_early_revision = 0
        if has_grown and not (self._is_shared or prefers_latency):
            max_early_revision = await self._read_max_revision(PIN_PREFIX, retention_seconds)
        if max_early_revision:
            read_seconds = used_bytes / READ_BYTES_PER_SECOND
            retention_seconds = min(retention_seconds, MIN_RETENTION_SECONDS + read_seconds)
            # Compactions then take the same fraction of the time at any size.
            interval_seconds *= min(1, used_bytes / LARGE_DATABASE_BYTES)
        index = _count_samples(retention_seconds)
        if (previous_index := index + _count_samples(interval_seconds)) < len(samples):
            await self._store.get(_PROBE_KEY, revision=samples[previous_index].revision)
            revision = samples[index].revision
            if not is_urgent:
                revision = min(revision, await self._read_max_revision(BACKUP_PIN_PREFIX, BACKUP_PIN_SECONDS))
            await self._store.compact(min(revision, max_early_revision or revision))

    async def _read_max_revision(self, pin_prefix: str, retention_seconds: float) -> int:
        """Return 0 to forbid early compactions. Delete the pins that are older than `retention_seconds`."""
        revision = self._samples[0].revision
        index = _count_samples(retention_seconds + CURSOR_PIN_INTERVAL_SECONDS)
        expired_revision = self._samples[index].revision if index < len(self._samples) else 0
        for pin in (await self._store.get_range(pin_prefix)).entries:
            if pin.revision > expired_revision or not await self._store.commit(
                [Compare(pin.key, pin.revision)], [Delete(pin.key)]
            ):
                revision = min(revision, int(pin.value or 0))  # An earlier release's pin is empty.
        return revision


def _count_samples(seconds: float) -> int:
    return math.ceil(seconds / SAMPLE_SECONDS)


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
    compactor = Compactor(
        store, is_shared=config.cluster.external_etcd is not None, has_groups=bool(config.cluster.groups)
    )
    deferred: asyncio.Task[None] | None = None

    async def compact_after_round() -> None:
        with suppress(TimeoutError, StoreError):
            await asyncio.wait_for(wait_for_last_release(store), MAX_DELAY_SECONDS)
        with suppress(StoreError):
            await compactor.compact_history()

    try:
        while True:
            await asyncio.sleep(SAMPLE_SECONDS)
            with suppress(StoreError):
                if client := await find_quorum_member(clients):
                    used_bytes = (await client.get_status()).db_size_in_use
                    await compactor.sample_revision(used_bytes)
                    is_urgent = used_bytes > URGENT_QUOTA_FRACTION * config.cluster.quota_bytes
                    if used_bytes <= LARGE_DATABASE_BYTES or is_urgent or config.group_index is not None:
                        await compactor.compact_history(is_urgent=is_urgent)
                    elif deferred is None or deferred.done():
                        deferred = asyncio.create_task(compact_after_round())
    finally:
        if deferred:
            deferred.cancel()
            await asyncio.wait([deferred])
        await store.close()
        await gateway.close()
