"""The placement of keys in data groups, and compares on the control store from a group's transaction."""

import asyncio
import zlib
from collections import Counter

import pytest

from vantra.store.chunks import CHUNK_BYTES, list_chunked_deletes, load_chunked, save_compressed
from vantra.store.groups import combine_stores, revoke_stale_fences
from vantra.store.interface import Compare, Delete, Put, StoreUnavailableError
from vantra.store.memory import MemoryStore
from vantra.store.placement import FENCE_PREFIX, compute_group_index, find_group_index

GROUP_COUNT = 3


class ControlledStore(MemoryStore):
    def __init__(self):
        super().__init__()
        self.commit_count = 0
        self.is_available = True
        self.after_commit = None

    async def commit(self, compares, operations):
        if not self.is_available:
            raise StoreUnavailableError("no quorum")
        self.commit_count += 1
        revision = await super().commit(compares, operations)
        if callback := self.after_commit:
            self.after_commit = None
            await callback()
        return revision


@pytest.fixture
def control():
    return ControlledStore()


@pytest.fixture
def groups():
    return [ControlledStore() for _ in range(GROUP_COUNT)]


async def write_guard(control, key="leader"):
    return Compare(key, await control.commit([], [Put(key, b"")]))


def test_group_indexes_are_stable_and_even():
    assert [compute_group_index(x, 5) for x in ("a", "b", "c", "loop-1")] == [3, 3, 0, 4]
    counts = Counter(compute_group_index(f"loop-{index}", 4) for index in range(8000))
    assert all(1850 < counts[index] < 2150 for index in range(4))


def test_a_store_without_groups_is_not_wrapped(control):
    assert combine_stores(control, []) is control
    assert find_group_index("receiver/a", 0) is None


async def test_chunks_are_in_the_group_of_their_record(control, groups):
    store, key, value = combine_stores(control, groups), "receiver/a/b", bytes(3 * CHUNK_BYTES)
    assert await save_compressed(store, key, zlib.compress(value, 0), [await write_guard(control)], [])
    assert (await load_chunked(store, key)).value == value
    assert [x.revision > 1 for x in groups].count(True) == 1
    await store.commit([], list_chunked_deletes(key))
    keys = [x.key for group in groups for x in (await group.get_range("")).entries]
    assert all(x.startswith(FENCE_PREFIX) for x in keys)


async def test_requests_that_need_one_revision_of_several_stores_are_refused(control, groups):
    store, keys = combine_stores(control, groups), [f"receiver/{index}" for index in range(9)]
    for request in (
        lambda: store.commit([], [Put(key, b"") for key in keys]),
        lambda: store.commit([Compare(keys[0], 0)], [Put("leader", b"")]),
        lambda: store.commit([], [Delete("report/1-", is_prefix=True)]),
        lambda: store.get_many(keys, revision=1),
        lambda: store.get_range("demand/"),
    ):
        with pytest.raises(ValueError, match=r"store|groups"):
            await request()


async def test_only_the_first_save_in_a_group_asks_the_control_store(control, groups):
    store, guard = combine_stores(control, groups), await write_guard(control)
    control.commit_count = 0
    assert all(await asyncio.gather(*(store.commit([guard], [Put(f"demand/{x}", b"")]) for x in range(99))))
    assert control.commit_count == GROUP_COUNT


async def test_a_revocation_ends_only_the_writes_whose_compare_is_false(control, groups):
    writer, successor = combine_stores(control, groups), combine_stores(control, groups)
    guards = [await write_guard(control, f"round-plan/{index}") for index in range(200)]
    for guard in guards:
        assert await writer.commit([guard], [Put("demand/a", b"")])
    await control.commit([], [Delete(guards[7].key), Put(guards[150].key, b"")])
    await revoke_stale_fences(successor)
    for store in (writer, combine_stores(control, groups)):
        results = [await store.commit([guard], [Put("demand/a", b"")]) for guard in guards]
        assert [index for index, revision in enumerate(results) if revision is None] == [7, 150]
    await revoke_stale_fences(successor)
    assert sum([len((await x.get_range(FENCE_PREFIX)).entries) for x in groups]) == 198


@pytest.mark.parametrize("is_after_check", [False, True])
async def test_a_writer_that_is_replaced_while_it_creates_its_fence_saves_nothing(
    control, groups, is_after_check
):
    writer, guard = combine_stores(control, groups), await write_guard(control)

    async def replace_writer():
        await write_guard(control)
        await revoke_stale_fences(combine_stores(control, groups))

    group = groups[compute_group_index("a", GROUP_COUNT)]
    (control if is_after_check else group).after_commit = replace_writer
    assert await writer.commit([guard], [Put("demand/a", b"")]) is None
    assert await group.get("demand/a") is None


async def test_the_compare_of_an_absent_key_can_become_true_again(control, groups):
    store, guard, puts = combine_stores(control, groups), Compare("pause", 0), [Put("demand/a", b"")]
    assert await store.commit([guard], puts)
    await write_guard(control, guard.key)
    await revoke_stale_fences(store)
    assert await store.commit([guard], puts) is None
    await control.commit([], [Delete(guard.key)])
    assert await store.commit([guard], puts)


async def test_an_unavailable_group_fails_only_its_own_writes(control, groups):
    store, guard = combine_stores(control, groups), await write_guard(control)
    groups[0].is_available = False
    assert await store.commit([guard], [Put("stop/a", b"")])
    for name in map(str, range(9)):
        if compute_group_index(name, GROUP_COUNT):
            assert await store.commit([guard], [Put(f"demand/{name}", b"")])
        else:
            with pytest.raises(StoreUnavailableError, match="data group 0 is unavailable"):
                await store.commit([guard], [Put(f"demand/{name}", b"")])
