"""Compaction, the quota and full disks."""

import asyncio
import json
import random
from contextlib import suppress

import pytest

from tests.agent.harness import use_virtual_time
from tests.cluster.harness import create_node_cluster, wait_until
from vantra.cluster.etcd.compaction import INTERVAL_SECONDS, Compactor, wait_for_last_release
from vantra.store.interface import CompactedError, Delete, Put, StoreFullError, StoreUnavailableError
from vantra.store.leases import SENDER_LOCK_PREFIX
from vantra.store.memory import MemoryStore

QUOTA_BYTES = 4 * 1024**2
VALUE = random.Random(1).randbytes(128 * 1024)


async def is_writable(store):
    with suppress(StoreFullError):
        return await store.commit([], [Put("probe", b"")])


@pytest.mark.parametrize("key_count", [1, 1000], ids=["old revisions", "live data"])
async def test_writes_resume_after_quota_is_reclaimed(tmp_path, key_count):
    async with create_node_cluster(tmp_path, quota_bytes=QUOTA_BYTES) as cluster:
        cluster.start_nodes(0, 1, 2)
        await cluster.wait_for_voters(0, 1, 2)
        await cluster.write_keys()
        with pytest.raises(StoreFullError):
            for index in range(1000):
                with suppress(StoreUnavailableError):
                    await cluster.store.commit([], [Put(f"filler/{index % key_count}", VALUE)])
        await cluster.check_acknowledged_keys(0)
        if key_count > 1:
            await wait_until(lambda: cluster.store.commit([], [Delete("filler/", is_prefix=True)]))
        await wait_until(lambda: is_writable(cluster.store))
        await cluster.check_acknowledged_keys(0, 1, 2)


async def test_member_does_not_start_on_full_disk(tmp_path):
    async with create_node_cluster(tmp_path, node_count=1) as cluster:
        path = tmp_path / "node-0/node.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"min_free_bytes": 2**60}))
        cluster.start_nodes(0)
        await cluster.wait_for_message(0, f"min_free_bytes={2**60}")
        assert not cluster.has_member_process(0)


async def test_compactors_keep_retention():
    store = MemoryStore()
    compactors = [Compactor(store) for _ in range(3)]
    revisions = []
    for _ in range(10):
        for compactor in compactors:
            revisions.append(await store.commit([], [Put("a", b"")]))
            await compactor.sample_revision()
            with suppress(CompactedError):
                await compactor.compact_history(2 * INTERVAL_SECONDS)
    assert await store.get("a", revision=revisions[-7])
    with pytest.raises(CompactedError):
        await store.get("a", revision=revisions[-13])


@use_virtual_time
async def test_deferred_compaction_waits_for_the_last_lease_of_a_round():
    store = MemoryStore()
    waiting = asyncio.create_task(wait_for_last_release(store))
    lock_key = SENDER_LOCK_PREFIX + "a"
    for operation in (Put("other", b""), Put(lock_key, b""), Delete(lock_key)):
        assert not waiting.done()
        await store.commit([], [operation])
        await asyncio.sleep(INTERVAL_SECONDS)
    assert waiting.done()
