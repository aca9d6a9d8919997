"""A connected loop becomes online on every node, whatever happened to its node's writes."""

import asyncio

from tests.coordinator.scripted_cluster import run_on_cluster
from vantra.coordinator.membership.election import PRESENCE_PREFIX
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.timing import CoordinatorTiming
from vantra.store.interface import Delete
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
