"""A large mirror does not block the event loop."""

import asyncio
from itertools import pairwise

from vantra.store import mirror
from vantra.store.interface import Put
from vantra.store.memory import MemoryStore


async def test_event_loop_runs_between_slices_and_revision_waits_for_the_last(monkeypatch):
    monkeypatch.setattr(mirror, "PAGE_SIZE", 10)
    store, counts = MemoryStore(), [0]
    await store.commit([], [Put(f"key/{index}", b"") for index in range(35)])
    copy = mirror.SlicedMirror(store, "key/", bytes)
    task = asyncio.create_task(copy.run())
    while not copy.revision:
        await asyncio.sleep(0)
        counts.append(len(copy.values))
    task.cancel()
    assert counts[-1] == 35 and max(y - x for x, y in pairwise(counts)) == 10


async def test_pages_of_small_values_grow_and_those_of_large_ones_do_not(monkeypatch):
    monkeypatch.setattr(mirror, "PAGE_SIZE", 10)
    monkeypatch.setattr(mirror, "MAX_GROWING_PAGE_BYTES", 25)
    store = MemoryStore()
    await store.commit([], [Put(f"key/{index:03}", b"x") for index in range(120)])
    pages = [page async for page in mirror.iterate_pages(store, "key/", page_size=10)]
    assert [len(page.entries) for page in pages] == [10, 20, 40, 40, 10]
