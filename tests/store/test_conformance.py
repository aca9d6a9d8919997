"""One contract for every `Store` back end, and for the helpers built on it."""

import asyncio
import random
from contextlib import aclosing

import pytest
import pytest_asyncio

from vantra.cluster.config import create_mutual_context
from vantra.cluster.local import LocalCluster
from vantra.store.chunks import (
    CHUNK_BYTES,
    CHUNK_PREFIX,
    list_chunked_deletes,
    load_chunked,
    resolve_chunked,
    save_chunked,
)
from vantra.store.etcd import MAX_RANGE_KEYS, EtcdStore
from vantra.store.interface import (
    MAX_REQUEST_BYTES,
    Change,
    CompactedError,
    Compare,
    Delete,
    Entry,
    FutureRevisionError,
    Put,
    StoreUnavailableError,
)
from vantra.store.memory import MemoryStore
from vantra.store.mirror import Mirror, follow_prefix, load_prefix

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def node_config(tmp_path_factory):
    async with LocalCluster(tmp_path_factory.mktemp("etcd"), node_count=1, worker_count=0) as cluster:
        yield cluster.configs[0]


@pytest_asyncio.fixture(params=["memory", "etcd"], loop_scope="module")
async def store(request, node_config):
    if request.param == "memory":
        store = MemoryStore()
    else:
        context = create_mutual_context(node_config.tls)
        store = EtcdStore(node_config.etcd_endpoints, context, namespace=f"{request.node.name}/")
    yield store
    await store.close()


async def put_values(store, values):
    items = list(values.items())
    for offset in range(0, len(items), 128):
        revision = await store.commit([], [Put(*item) for item in items[offset : offset + 128]])
    return revision


async def list_keys(store, prefix="", **options):
    return [entry.key for entry in (await store.get_range(prefix, **options)).entries]


async def read_changes(watch, count):
    changes = []
    async with asyncio.timeout(30):
        while len(changes) < count:
            changes += await anext(watch)
    return changes


async def test_transaction_has_one_revision(store):
    revision = await put_values(store, {"a": b"1", "b": b""})
    assert await store.get("a") == Entry("a", b"1", revision)
    assert await store.get_many(["b", "c"]) == [Entry("b", b"", revision), None]
    assert await store.get("c") is None
    assert await store.get_many([]) == []


async def test_false_compare_changes_nothing(store):
    revision = await store.commit([Compare("a", 0)], [Put("a", b"1")])
    for compare in (Compare("a", 0), Compare("a", revision + 1), Compare("b", revision)):
        assert await store.commit([Compare("a", revision), compare], [Delete("a"), Put("b", b"")]) is None
    assert await list_keys(store) == ["a"]
    assert await store.commit([Compare("a", revision)], [Delete("a")]) == revision + 1
    assert await store.commit([Compare("a", 0)], [Put("a", b"2")]) == revision + 2


async def test_transaction_without_effect_keeps_revision(store):
    revision = await put_values(store, {"a": b"1"})
    assert await store.commit([], [Delete("b"), Delete("c", is_prefix=True)]) == revision
    assert await store.commit([Compare("a", revision)], []) == revision
    assert await store.commit([], []) == revision
    assert await store.commit([Compare("a", 0)], []) is None


async def test_one_concurrent_creation_succeeds(store):
    commits = [store.commit([Compare("a", 0)], [Put("a", bytes([index]))]) for index in range(100)]
    assert sum(revision is not None for revision in await asyncio.gather(*commits)) == 1


async def test_range_order_and_bounds(store):
    keys = sorted(["p/", "p/\0", "p/a", "p/a/b", "p/é", "p/\uffff", "p/\U0010ffff", 'p/"*\n'])
    await put_values(store, dict.fromkeys([*keys, "p", "p0", "o"], b""))
    assert await list_keys(store, "p/") == keys
    assert await list_keys(store, "p/", start_after="a") == keys
    assert await list_keys(store, "p/", start_after="z") == []
    for index, key in enumerate(keys):
        page = await store.get_range("p/", start_after=key, limit=2)
        assert [entry.key for entry in page.entries] == keys[index + 1 : index + 3]
        assert page.has_more == (index + 3 < len(keys))
    await store.commit([], [Delete("p/", is_prefix=True), Delete("p/a")])
    assert await list_keys(store) == ["o", "p", "p0"]


async def test_reads_exceed_request_limits(store):
    values = {f"k/{index:05}": b"%d" % index for index in range(MAX_RANGE_KEYS + 10)}
    await put_values(store, values)
    assert await list_keys(store, "k/") == list(values)
    assert await list_keys(store, "k/", limit=MAX_RANGE_KEYS + 1) == list(values)[:-9]
    assert [entry.value for entry in await store.get_many(list(values))] == list(values.values())
    assert (await load_prefix(store, "k/")).entries == (await store.get_range("k/")).entries


async def test_snapshot_reads_and_compaction(store):
    first = await put_values(store, {"a": b"1", "b": b"1"})
    second = await store.commit([], [Put("a", b"2"), Delete("b"), Put("c", b"2")])
    await put_values(store, {"a": b"3"})
    page = await store.get_range("", revision=first)
    assert (page.entries, page.revision) == ([Entry("a", b"1", first), Entry("b", b"1", first)], first)
    assert await store.get_many(["b", "c"], revision=first) == [Entry("b", b"1", first), None]
    for revision in (second, second, first):
        await store.compact(revision)
    assert await store.get("a", revision=second) == Entry("a", b"2", second)
    assert await list_keys(store, revision=second) == ["a", "c"]
    with pytest.raises(CompactedError):
        await store.get("a", revision=first)
    with pytest.raises(CompactedError):
        await store.get_many(["a"], revision=first)
    with pytest.raises(FutureRevisionError):
        await store.get_range("", revision=second + 100)


async def test_largest_transaction_commits(store):
    keys = [f"{index:03}" for index in range(128)]
    value = bytes(MAX_REQUEST_BYTES // 128 - 6)
    revision = await store.commit([Compare(key, 0) for key in keys], [Put(key, value) for key in keys])
    async with aclosing(store.watch("", revision - 1)) as watch:
        assert await anext(watch) == [Change(key, value, revision) for key in keys]


@pytest.mark.parametrize(
    "operations",
    [
        [Put(str(index), b"") for index in range(129)],
        [Put("a", bytes(MAX_REQUEST_BYTES))],
        [Put("a", b""), Put("a", b"")],
        [Put("a", b""), Delete("a")],
        [Delete("a", is_prefix=True), Put("ab", b"")],
        [Delete("", is_prefix=True)],
    ],
)
async def test_invalid_transaction_is_refused(store, operations):
    with pytest.raises(ValueError, match="transaction"):
        await store.commit([], operations)
    assert await list_keys(store) == []


async def test_watch_yields_backlog_then_new_changes(store):
    start = await put_values(store, {"w/old": b""})
    await put_values(store, {"w/a": b"1", "x": b""})
    async with aclosing(store.watch("w/", start)) as watch:
        assert await read_changes(watch, 1) == [Change("w/a", b"1", start + 1)]
        await store.commit([], [Delete("w/", is_prefix=True)])
        await put_values(store, {"w/b": b""})
        assert await read_changes(watch, 3) == [
            Change("w/a", None, start + 2),
            Change("w/old", None, start + 2),
            Change("w/b", b"", start + 3),
        ]


async def test_watch_reports_deletion_at_compacted_revision(store):
    revision = await put_values(store, {"a": b""})
    await store.compact(await store.commit([], [Delete("a")]))
    with pytest.raises(CompactedError):
        await read_changes(store.watch("", revision), 1)


async def test_follower_yields_net_difference_after_compaction(store):
    await put_values(store, {"a": b"1", "b": b"1", "c": b"1"})
    async with aclosing(follow_prefix(store, "", page_size=2)) as updates:
        assert len((await anext(updates)).changes) == 3
        await store.commit([], [Delete("a"), Put("b", b"2")])
        revision = await put_values(store, {"b": b"3"})
        await store.compact(revision)
        assert (await anext(updates)).changes == [Change("b", b"3", revision), Change("a", None, revision)]


async def test_mirror_decodes_values_and_reports_changes(store):
    notifications = []
    mirror = Mirror(store, "m/", int, lambda *arguments: notifications.append(arguments))
    task = asyncio.create_task(mirror.run())
    await mirror.wait_until_loaded()
    await put_values(store, {"m/a": b"1"})
    revision = await store.commit([], [Delete("m/a"), Put("m/b", b"2")])
    await mirror.wait_for_revision(revision)
    task.cancel()
    assert (mirror.values, mirror.revisions) == ({"b": 2}, {"b": revision})
    assert notifications == [("a", None, 1), ("a", 1, None), ("b", None, 2)]


async def test_chunked_value_is_replaced_without_leaking_chunks(store):
    generator = random.Random(1)
    for size, chunk_count in [(0, 0), (4 * CHUNK_BYTES, 5), (CHUNK_BYTES, 2), (100, 0), (CHUNK_BYTES, 2)]:
        value = generator.randbytes(size)
        revision = await save_chunked(store, "a", value)
        await store.compact(await put_values(store, {"b": b""}))
        assert await load_chunked(store, "a") == Entry("a", value, revision)
        assert len(await list_keys(store, CHUNK_PREFIX)) == chunk_count
    await store.commit([], list_chunked_deletes("a"))
    assert await list_keys(store) == ["b"]


async def test_chunked_value_obeys_compares_and_snapshots(store):
    first, second = (random.Random(seed).randbytes(CHUNK_BYTES) for seed in (1, 2))
    revision = await save_chunked(store, "a", first, [Compare("a", 0)], [Put("b", b"")])
    manifest = await store.get("a")
    assert (await store.get("b")).revision == revision
    assert await save_chunked(store, "a", second, [Compare("a", 0)]) is None
    assert await save_chunked(store, "a", second, [Compare("a", revision)])
    assert await resolve_chunked(store, "a", manifest.value, revision) == first


class InterruptedStore:
    """Fails every commit after the first `commit_count`."""

    def __init__(self, store, commit_count):
        self.get_many = store.get_many
        self.store = store
        self.commit_count = commit_count

    async def commit(self, compares, operations):
        if not self.commit_count:
            raise StoreUnavailableError("interrupted")
        self.commit_count -= 1
        return await self.store.commit(compares, operations)


async def test_interrupted_chunked_save_keeps_old_value(store):
    first, second = (random.Random(seed).randbytes(CHUNK_BYTES) for seed in (1, 2))
    await save_chunked(store, "a", first)
    for commit_count in range(4):
        with pytest.raises(StoreUnavailableError):
            await save_chunked(InterruptedStore(store, commit_count), "a", second)
        assert (await load_chunked(store, "a")).value == first
    await save_chunked(store, "a", second)
    assert (await load_chunked(store, "a")).value == second
    assert len(await list_keys(store, CHUNK_PREFIX)) == 2
