"""Compaction, the quota and full disks."""

import asyncio
import json
import random
import shutil
from contextlib import AsyncExitStack, suppress

import pytest

from tests.agent.harness import use_virtual_time
from tests.cluster.harness import create_node_cluster, wait_until
from vantra.cluster.etcd.backup_pins import pin_for_backup
from vantra.cluster.etcd.compaction import (
    INTERVAL_SECONDS,
    RETENTION_SECONDS,
    SAMPLE_SECONDS,
    Compactor,
    wait_for_last_release,
)
from vantra.store.format import FORMAT_KEY, FORMAT_VALUE
from vantra.store.interface import CompactedError, Delete, Put, StoreFullError, StoreUnavailableError
from vantra.store.leases import SENDER_LOCK_PREFIX
from vantra.store.memory import MemoryStore
from vantra.store.snapshot_reads import CURSOR_PIN_INTERVAL_SECONDS, PIN_PREFIX, CursorPin, pin_revisions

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


async def test_reads_work_after_members_exit_on_full_disks(tmp_path):
    async with create_node_cluster(tmp_path, node_count=1) as cluster:
        cluster.start_nodes(0)
        await cluster.wait_for_voters(0)
        await cluster.write_keys()
        await cluster.kill_nodes(0)
        path = tmp_path / "node-0/node.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"min_free_bytes": 2**60}))
        cluster.start_nodes(0)
        await cluster.wait_for_message(0, "the etcd member ")
        assert "is waiting" not in cluster.read_log(0)
        await cluster.check_acknowledged_keys(0)
        await cluster.wait_for_message(0, "the store is full and refuses writes")


async def test_leftover_copy_is_deleted_to_free_space(cluster):
    await cluster.kill_nodes(2)
    leftover = shutil.copytree(cluster.get_current_copy(2), cluster.configs[2].data_directory / "etcd-9")
    path = cluster.configs[2].directory / "node.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"min_free_bytes": 2**60}))
    cluster.start_nodes(2)
    await cluster.wait_for_message(2, "min_free_bytes=")
    assert not leftover.exists() and cluster.get_current_copy(2).exists()


async def test_node_with_an_outdated_quota_uses_that_of_its_peers(cluster):
    await cluster.kill_nodes(2)
    path = cluster.configs[2].directory / "node.json"
    settings = json.loads(path.read_text())
    settings["cluster"]["quota_bytes"] = 1024**2
    path.write_text(json.dumps(settings))
    for index in range(3):
        await wait_until(lambda index=index: cluster.store.commit([], [Put(f"filler/{index}", bytes(10**6))]))
    cluster.start_nodes(2)
    await cluster.wait_for_voters(2)
    assert await cluster.open_store(cluster.configs[2].etcd_endpoints[:1]).commit([], [Put("a", b"")])


class CompactingCluster:
    """Three nodes' compactors, and a store with one write in every `SAMPLE_SECONDS`."""

    def __init__(self, used_bytes=10**6, **options):
        self.store = MemoryStore()
        self._compactors = [Compactor(self.store, **options) for _ in range(3)]
        self._write, self._used_bytes, self._revisions = Put(FORMAT_KEY, FORMAT_VALUE), used_bytes, []

    async def measure_history(self, seconds, growth_bytes):
        """Run for `seconds`, with `growth_bytes` per write. Return the age of the oldest readable write."""
        for _ in range(seconds // SAMPLE_SECONDS):
            self._revisions.append(await self.store.commit([], [self._write]))
            self._used_bytes += growth_bytes
            for compactor in self._compactors:
                await compactor.sample_revision(self._used_bytes)
                with suppress(CompactedError):
                    await compactor.compact_history()
        while True:
            with suppress(CompactedError):
                await self.store.get(FORMAT_KEY, revision=self._revisions[0])
                return (len(self._revisions) - 1) * SAMPLE_SECONDS
            del self._revisions[0]


@pytest.mark.parametrize(
    ("options", "growth_bytes", "min_seconds", "max_seconds"),
    [
        ({}, 100, 300, 330),
        ({}, 10**5, 10, 10),
        ({"is_shared": True}, 10**5, 300, 330),
        ({"has_groups": True}, 10**5, 300, 420),
        ({"used_bytes": 3 * 10**8}, 100, 90, 120),
        ({"used_bytes": 3 * 10**8}, 10**6, 30, 60),
    ],
)
async def test_history_is_short_only_while_it_enlarges_the_database(
    options, growth_bytes, min_seconds, max_seconds
):
    assert min_seconds <= await CompactingCluster(**options).measure_history(600, growth_bytes) <= max_seconds


async def test_pin_suspends_early_compactions_until_its_read_ends():
    cluster = CompactingCluster()
    await cluster.measure_history(400, 10**5)
    async with pin_revisions(cluster.store):
        assert await cluster.measure_history(RETENTION_SECONDS, 10**5) >= RETENTION_SECONDS
    assert await cluster.measure_history(SAMPLE_SECONDS, 10**5) == 10


@use_virtual_time
async def test_backup_outlasts_the_retention_until_it_stops_renewing_its_pin():
    cluster = CompactingCluster(used_bytes=3 * 10**8)
    await cluster.measure_history(400, 100)
    async with pin_for_backup(cluster.store, cluster.store.revision):
        for _ in range(30):
            await asyncio.sleep(20)
            history_seconds = await cluster.measure_history(20, 100)
        assert history_seconds >= 600
        assert await cluster.measure_history(200, 100) <= 120


async def test_overlapping_pins_keep_only_the_history_of_the_oldest_read():
    cluster = CompactingCluster()
    await cluster.measure_history(400, 10**5)
    async with AsyncExitStack() as second_read:
        async with pin_revisions(cluster.store):
            await cluster.measure_history(30, 10**5)
            await second_read.enter_async_context(pin_revisions(cluster.store))
            assert await cluster.measure_history(30, 10**5) == 60
        assert await cluster.measure_history(5, 10**5) == 35


async def test_cursors_do_not_lengthen_the_history():
    cluster = CompactingCluster()
    await cluster.measure_history(400, 10**5)
    await CursorPin().renew(cluster.store)
    assert await cluster.measure_history(100, 10**5) == 10


async def test_pin_of_an_earlier_release_lasts_for_the_retention_and_then_expires():
    cluster = CompactingCluster()
    await cluster.measure_history(400, 10**5)
    await cluster.store.commit([], [Put(f"{PIN_PREFIX}cursors", b"")])
    seconds = RETENTION_SECONDS + CURSOR_PIN_INTERVAL_SECONDS
    assert await cluster.measure_history(seconds, 10**5) >= RETENTION_SECONDS
    assert await cluster.measure_history(INTERVAL_SECONDS, 10**5) == 10
    assert not (await cluster.store.get_range(PIN_PREFIX)).entries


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
