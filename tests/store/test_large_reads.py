"""A read of many megabytes survives failed requests, and does not block the event loop."""

import asyncio
import random
from collections import Counter

import pytest

from tests.agent.harness import use_virtual_time
from vantra.store import chunks, large_mirror
from vantra.store.interface import Put, StoreUnavailableError
from vantra.store.memory import MemoryStore

KEY_COUNT = 1000


class OverloadedStore(MemoryStore):
    """Every third read fails."""

    read_count = 0

    def count_read(self):
        self.read_count += 1
        if self.read_count % 3 == 0:
            raise StoreUnavailableError("the request timed out")

    async def get(self, key, **options):
        self.count_read()
        return await super().get(key, **options)

    async def get_range(self, prefix, **options):
        self.count_read()
        return await super().get_range(prefix, **options)


async def write_keys(store, value):
    for start in range(0, KEY_COUNT, 50):
        await store.commit([], [Put(f"key/{index}", value) for index in range(start, start + 50)])


@use_virtual_time
async def test_mirror_loads_although_no_three_requests_succeed_in_a_row():
    store = OverloadedStore()
    await write_keys(store, b"")
    mirror = large_mirror.LargeMirror(store, "key/", bytes)
    task = asyncio.create_task(mirror.run())
    await asyncio.wait_for(mirror.wait_until_loaded(), 10)
    task.cancel()
    assert len(mirror.values) == KEY_COUNT


@use_virtual_time
async def test_only_a_large_value_is_resumed():
    store, value = OverloadedStore(), random.Random(1).randbytes(10 * chunks.CHUNK_BYTES)
    await chunks.save_chunked(store, "large", value)
    await chunks.save_chunked(store, "small", value[: 3 * chunks.CHUNK_BYTES])
    assert (await chunks.load_chunked(store, "large")).value == value
    store.read_count = 0
    with pytest.raises(StoreUnavailableError):
        await chunks.load_chunked(store, "small")


async def test_event_loop_sees_slices_that_end_with_whole_transactions(monkeypatch):
    monkeypatch.setattr(large_mirror, "MAX_WORK_SECONDS", 0.0)
    store, counts = MemoryStore(), set()
    await write_keys(store, b"old")
    mirror = large_mirror.LargeMirror(store, "key/", bytes)
    task = asyncio.create_task(mirror.run())
    while not mirror.revision:
        counts.add(len(mirror.values))
        await asyncio.sleep(0)
    assert len(mirror.values) == KEY_COUNT and len(counts) > KEY_COUNT / large_mirror.CHANGES_PER_SLICE
    first_revision, counts = mirror.revision, set()
    await write_keys(store, b"new")
    while mirror.revision < store.revision:
        counts.add(count := Counter(mirror.values.values())[b"new"])
        assert count == 50 * (mirror.revision - first_revision)
        await asyncio.sleep(0)
    task.cancel()
    assert len(counts) == KEY_COUNT / 50
