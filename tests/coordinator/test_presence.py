"""A connected loop becomes online on every node, whatever happened to its node's writes."""

import asyncio
import random
from collections import Counter
from contextlib import asynccontextmanager

import pytest

from tests.coordinator.scripted_cluster import run_on_cluster
from vantra.coordinator.membership import presence_writer
from vantra.coordinator.membership.election import PRESENCE_PREFIX
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.presence_records import LoopPresence
from vantra.coordinator.timing import CoordinatorTiming
from vantra.store.interface import Delete, Put, StoreUnavailableError
from vantra.store.memory import MemoryStore


class SlowWatchStore(MemoryStore):
    async def watch(self, prefix, after_revision):
        await asyncio.sleep(10)
        async for changes in super().watch(prefix, after_revision):
            yield changes


@run_on_cluster
async def test_shard_is_published_again_if_its_write_and_deletion_were_compacted(cluster):
    await cluster.start_nodes()
    store = SlowWatchStore()
    presence = Presence(store, cluster.nodes[0].election, CoordinatorTiming())
    task = asyncio.create_task(presence.run())
    await presence.wait_until_loaded()
    presence.set_local_presence("a", presence.get_local_presence("a"))
    await asyncio.sleep(1)
    await store.compact(await store.commit([], [Delete(PRESENCE_PREFIX, is_prefix=True)]))
    await asyncio.sleep(30)
    task.cancel()
    assert (await store.get_range(PRESENCE_PREFIX)).entries


class UnreliableStore(MemoryStore):
    """A write may fail, land although it timed out, or land after later ones. Watches lag."""

    def __init__(self, rng):
        super().__init__()
        self.rng, self.failure_rate, self.byte_count, self.late_writes = rng, 0.0, 0, []

    async def commit(self, compares, operations):
        self.byte_count += sum(len(x.value) for x in operations if isinstance(x, Put))
        await asyncio.sleep(0.01)
        if self.rng.random() >= self.failure_rate:
            return await super().commit(compares, operations)

        async def land_write():
            await asyncio.sleep(self.rng.choice([0, 0.5, 5]))
            await MemoryStore.commit(self, compares, operations)

        if self.rng.random() < 0.7:
            self.late_writes.append(asyncio.create_task(land_write()))
        raise StoreUnavailableError("timed out")

    async def watch(self, prefix, after_revision):
        async for changes in super().watch(prefix, after_revision):
            yield changes
            await asyncio.sleep(self.rng.random() * self.failure_rate)
            if self.rng.random() < self.failure_rate / 10:
                return


@asynccontextmanager
async def open_workers(cluster, store):
    await cluster.start_nodes()
    workers = [Presence(store, node.election, CoordinatorTiming()) for node in cluster.nodes.values()]
    tasks = [asyncio.create_task(worker.run()) for worker in workers[:2]]
    await asyncio.sleep(1)

    async def start_last_worker():
        tasks.append(asyncio.create_task(workers[2].run()))
        await workers[2].wait_until_loaded()

    yield *workers, start_last_worker
    for task in tasks:
        assert not task.done()
        task.cancel()


def read_rests(presence, loop_ids):
    return {x: presence.get_available_at(x) for x in loop_ids if presence.is_online(x)}


@pytest.mark.parametrize("seed", range(6))
def test_logged_changes_reach_every_worker_through_failed_and_late_writes(seed, monkeypatch):
    monkeypatch.setattr(presence_writer, "MIN_LOGGED_SESSION_COUNT", 20)

    @run_on_cluster
    async def run_changes(cluster):
        rng, loop_ids = random.Random(seed), [f"loop-{x}" for x in range(60)]
        store = UnreliableStore(rng)
        async with open_workers(cluster, store) as (writer, reader, late_reader, start_late_reader):
            for phase in range(12):
                store.failure_rate = 0.3 * (phase % 3 > 0)
                for _ in range(rng.choice([20, 300])):
                    entry = rng.choice([None, *[LoopPresence(rng.random())] * 3])
                    writer.set_local_presence(rng.choice(loop_ids), entry)
                    await asyncio.sleep(rng.random() ** 4)
                    if rng.random() < store.failure_rate / 30:
                        await MemoryStore.commit(store, [], [Delete(PRESENCE_PREFIX, is_prefix=True)])
                    if rng.random() < store.failure_rate / 10:
                        await store.compact(store.revision)
                store.failure_rate = 0.0
                await asyncio.sleep(30)
                assert read_rests(reader, loop_ids) == read_rests(writer, loop_ids)
            await start_late_reader()
            assert read_rests(late_reader, loop_ids) == read_rests(writer, loop_ids)
            assert len((await store.get_range(PRESENCE_PREFIX)).entries) < 50

    run_changes()


@run_on_cluster
async def test_no_change_of_a_large_worker_is_undone_and_each_writes_a_few_entries(cluster):
    store, loop_ids = UnreliableStore(random.Random(0)), [f"loop-{x}" for x in range(4000)]
    async with open_workers(cluster, store) as (writer, reader, *_):
        for loop_id in loop_ids:
            writer.set_local_presence(loop_id, LoopPresence())
        await asyncio.sleep(10)
        changed_ids, store.byte_count = [], 0
        reader.add_listener(changed_ids.append)
        for index, loop_id in enumerate(loop_ids * 2):
            writer.set_local_presence(loop_id, LoopPresence(index + 1.0))
            await asyncio.sleep(0.02)
        await asyncio.sleep(10)
        assert Counter(changed_ids) == dict.fromkeys(loop_ids, 2)
        assert store.byte_count / len(changed_ids) < 200  # A shard has 4,000 bytes.
