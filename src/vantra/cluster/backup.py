"""Back up every key at one instant, and restore them into empty stores with a new token epoch.

A key's data group follows from the key and the number of groups, so a backup restores into any number.
"""

import asyncio
import gzip
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path

from vantra.api.signing_keys import SIGNING_KEY_PREFIX
from vantra.cluster.backup_file import encode_frame, encode_header, iterate_pairs
from vantra.cluster.backup_records import is_essential_key, verify_essential_records
from vantra.cluster.errors import ClusterError
from vantra.cluster.etcd.backup_pins import pin_for_backup
from vantra.cluster.group_setup import check_group_count
from vantra.cluster.key_rotation import build_retirement_puts
from vantra.cluster.restored_hosts import HOSTS_KEY
from vantra.cluster.store_format import read_format
from vantra.cluster.upgrade import ANNOUNCEMENT_PREFIX
from vantra.coordinator.membership.election import EPOCH_KEY
from vantra.coordinator.membership.node_registry import REGISTRY_PREFIX
from vantra.coordinator.safety.restore import start_new_epoch
from vantra.files import open_atomically
from vantra.store.fleets import FLEET_HEAD_KEY
from vantra.store.format import FORMAT_KEY, FORMAT_VALUE, RESTORING
from vantra.store.group_identity import GROUP_IDENTITY_KEY
from vantra.store.groups import combine_stores, gather_results
from vantra.store.interface import (
    MAX_REQUEST_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    CompactedError,
    Compare,
    Delete,
    Entry,
    Put,
    Store,
    StoreFullError,
    StoreUnavailableError,
)
from vantra.store.mirror import RETRY_SECONDS
from vantra.store.placement import FENCE_PREFIX, PER_GROUP_KEYS, find_group_index
from vantra.store.snapshot_reads import CURSOR_PIN_KEY, PIN_PREFIX, retry_read

# These claim that the groups have applied a fleet version, or have opened or closed a sweep's pairs.
CUT_KEYS = (FLEET_HEAD_KEY, "sweep/control")
# It starts a backup that needs no migration. One of an interrupted migration has the same header.
_CURRENT_FORMAT_PAIR = FORMAT_KEY, FORMAT_VALUE
_TARGET_PAGE_BYTES = 16 * 1024**2
_MIN_PAGE_SIZE, _MAX_PAGE_SIZE = 16, 4096
_FULL_STORE_TIMEOUT_SECONDS = 120.0  # For the defragmentation of each member in turn.

_Batch = list[Put | Delete]


class StoreNotEmptyError(ClusterError):
    def __init__(self) -> None:
        super().__init__("the store already has data; a restore needs an empty store on every node")


async def write_backup(control: Store, path: Path, groups: Sequence[Store] = ()) -> int:
    """Return the number of keys written. `path` appears only when it is complete."""
    if path.exists():
        raise ClusterError(f"backup file {path} already exists")
    if not path.parent.is_dir():
        raise ClusterError(f"directory {path.parent} of the backup file does not exist")
    stores, essential_puts, per_group_keys = [control, *groups], list[Put](), set[str]()

    async def copy_store(store: Store, revision: int) -> int:
        key_count = 0
        async for entries in _iterate_snapshot(store, revision):
            omitted_keys = per_group_keys if store is control else per_group_keys | {EPOCH_KEY}
            pairs = [(x.key, x.value) for x in entries if _is_data_key(x.key) and x.key not in omitted_keys]
            per_group_keys.update(key for key, _ in pairs if key in PER_GROUP_KEYS)
            stream.write(encode_frame(pairs))
            key_count += len(pairs)
            essential_puts.extend(Put(key, value) for key, value in pairs if is_essential_key(key))
        return key_count

    # Level 0: the values are compressed already, and compression would be the bottleneck.
    with open_atomically(path) as file, gzip.GzipFile("", "wb", 0, file) as stream:
        async with AsyncExitStack() as pins:
            for store in stores:
                revision = await retry_read(partial(_read_revision, store))  # The pin is not retried.
                await pins.enter_async_context(pin_for_backup(store, revision))
            revisions = await retry_read(partial(_read_consistent_revisions, control, groups))
            stored_format = await retry_read(partial(read_format, control, revisions[0]))
            if stored_format == RESTORING:
                raise ClusterError("the store holds an incomplete restore")
            if not groups:  # The client of a group checks this itself.
                await retry_read(partial(check_group_count, control, 0))
            stream.write(encode_header(stored_format))
            if stored_format == FORMAT_VALUE:
                stream.write(encode_frame([_CURRENT_FORMAT_PAIR]))
            key_counts = await gather_results(map(copy_store, stores, revisions))
        await verify_essential_records(essential_puts)
    return sum(key_counts)


async def _read_revision(store: Store) -> int:
    return (await store.get_range(FORMAT_KEY)).revision


async def _read_consistent_revisions(control: Store, groups: Sequence[Store]) -> list[int]:
    """Return the revision of `control`, and then that of each group, with `CUT_KEYS` constant across them.

    The control etcd's is the latest, so it has every lease, round and fleet version that a group refers to.
    """
    while True:
        entries = await control.get_many(CUT_KEYS) if groups else []
        group_revisions = await gather_results(map(_read_revision, groups))
        revision = await _read_revision(control)
        if not groups or entries == await control.get_many(CUT_KEYS, revision=revision):
            return [revision, *group_revisions]


def verify_backup(path: Path, name: Path | None = None) -> int:
    """Read the whole file and return its number of keys. Errors name `name` if the file is its copy."""
    return sum(1 for _ in _iterate_puts(path, name))


async def verify_backup_records(path: Path) -> None:
    """Raise `ClusterError` if no node could use the backup. Earlier releases write such files."""
    await verify_essential_records(put for put in _iterate_puts(path) if is_essential_key(put.key))


async def load_backup(
    control: Store,
    path: Path,
    unix_time: float,
    retired_key_digests: Iterable[str] = (),
    *,
    is_private: bool = False,
    extra_puts: Iterable[Put] = (),
    groups: Sequence[Store] = (),
    bind_groups: Callable[[Compare], Awaitable[None]] | None = None,
) -> None:
    """Restore into a store that is empty or holds an interrupted restore. No coordinator may be running.

    If the store `is_private` to the nodes and has no format, its keys are those of a removed host's workers.
    The content of `groups` is replaced, so `bind_groups(fence)` must raise if one has data of its own.
    """
    # These import SciPy and Numba, which would delay each start of a node by a second.
    from vantra.coordinator.sweeps.restored_counters import raise_counters
    from vantra.store.migrations import migrate_keys

    marker = await control.get(FORMAT_KEY)
    is_replaceable = marker.value == RESTORING if marker else is_private
    if not is_replaceable and (await control.get_range("", limit=1)).entries:
        raise StoreNotEmptyError
    fence = await _clear_store(control, marker, GROUP_IDENTITY_KEY if groups else "")
    if bind_groups:
        await bind_groups(fence)
    stores = [control, *groups]
    fences = [fence] + [await _clear_store(x, await x.get(FORMAT_KEY), EPOCH_KEY) for x in groups]
    await _load_batches(stores, fences, _iterate_batches(path, len(groups)))
    for put in (*build_retirement_puts(retired_key_digests), *extra_puts):
        await _commit_fenced(control, fence, [put])
    if next(iterate_pairs(path), None) != _CURRENT_FORMAT_PAIR:  # The steps read every receiver.
        await gather_results(migrate_keys(x, [y]) for x, y in zip(stores, fences, strict=True))
    await raise_counters(combine_stores(control, groups))
    try:
        await start_new_epoch(combine_stores(control, groups), unix_time)
    except ValueError as error:
        raise ClusterError(f"cannot start a new token epoch: {error}") from error
    for store, store_fence in reversed(list(zip(stores, fences, strict=True))):
        await _commit_fenced(store, store_fence, [Put(FORMAT_KEY, FORMAT_VALUE)])


async def _clear_store(store: Store, marker: Entry | None, kept_key: str) -> Compare:
    """Replace `marker`, the format's entry, delete all other keys but `kept_key`, and return the fence."""
    fence = Compare(FORMAT_KEY, marker.revision if marker else 0)
    fence = Compare(FORMAT_KEY, await _commit_fenced(store, fence, [Put(FORMAT_KEY, RESTORING)]))
    async for entries in _iterate_snapshot(store):
        deletes: _Batch = [Delete(x.key) for x in entries if x.key not in (FORMAT_KEY, kept_key)]
        for offset in range(0, len(deletes), MAX_TRANSACTION_OPERATIONS):
            await _commit_fenced(store, fence, deletes[offset : offset + MAX_TRANSACTION_OPERATIONS])
    if marker:  # The interrupted load's revisions count toward the quota.
        with suppress(CompactedError):
            await store.compact(await _read_revision(store))
    return fence


async def _load_batches(
    stores: Sequence[Store], fences: Sequence[Compare], batches: Iterable[tuple[int, _Batch]]
) -> None:
    """Each store has one transaction in flight."""
    commits: dict[int, asyncio.Task[None]] = {}
    try:
        for index, batch in batches:
            if index in commits:
                await commits[index]
            commits[index] = asyncio.create_task(
                _commit_when_space_is_free(stores[index], fences[index], batch)
            )
            await asyncio.sleep(0)
        await asyncio.gather(*commits.values())
    finally:
        for commit in commits.values():
            commit.cancel()
        await asyncio.gather(*commits.values(), return_exceptions=True)


def _is_data_key(key: str) -> bool:
    return key not in (FORMAT_KEY, CURSOR_PIN_KEY, HOSTS_KEY, GROUP_IDENTITY_KEY) and not key.startswith(
        (PIN_PREFIX, SIGNING_KEY_PREFIX, ANNOUNCEMENT_PREFIX, REGISTRY_PREFIX, FENCE_PREFIX)
    )


async def _commit_fenced(store: Store, fence: Compare, operations: _Batch) -> int:
    revision = await store.commit([fence], operations)
    if revision is None:
        raise ClusterError("another restore or a running node changed the store during the restore")
    return revision


async def _commit_when_space_is_free(store: Store, fence: Compare, operations: _Batch) -> None:
    """Wait for the nodes to compact and defragment, because starting over needs more space again."""
    event_loop = asyncio.get_running_loop()
    deadline = event_loop.time() + _FULL_STORE_TIMEOUT_SECONDS
    while True:
        try:
            await _commit_fenced(store, fence, operations)
            return
        except StoreFullError:
            if event_loop.time() > deadline:
                raise
        await asyncio.sleep(RETRY_SECONDS)


async def _iterate_snapshot(store: Store, revision: int = 0) -> AsyncIterator[list[Entry]]:
    """Yield pages whose size adapts to the values, which range from bytes to megabytes."""
    start_after, page_size = "", _MIN_PAGE_SIZE
    while True:
        read_page = partial(store.get_range, "", start_after=start_after, revision=revision)
        try:
            page = await read_page(limit=page_size)
        except StoreUnavailableError:
            page_size = _MIN_PAGE_SIZE
            page = await retry_read(partial(read_page, limit=page_size))
        yield page.entries
        if not page.has_more:
            return
        start_after, revision = page.entries[-1].key, page.revision
        byte_count = sum(len(entry.key) + len(entry.value) for entry in page.entries)
        page_size = min(2 * page_size, page_size * _TARGET_PAGE_BYTES // byte_count, _MAX_PAGE_SIZE)
        page_size = max(page_size, _MIN_PAGE_SIZE)


def _iterate_puts(path: Path, name: Path | None = None) -> Iterator[Put]:
    """An earlier release may have saved keys that are no data."""
    return (Put(key, value) for key, value in iterate_pairs(path, name) if _is_data_key(key))


def _list_store_indexes(key: str, group_count: int) -> Sequence[int]:
    """The control etcd has index 0, and the groups follow."""
    if group_count and key in PER_GROUP_KEYS:
        return range(1, group_count + 1)
    group_index = find_group_index(key, group_count)
    return [0 if group_index is None else group_index + 1]


def _iterate_batches(path: Path, group_count: int) -> Iterator[tuple[int, _Batch]]:
    """Yield transactions with the index of their store."""
    batches, byte_counts = [_Batch() for _ in range(group_count + 1)], [0] * (group_count + 1)
    for put in _iterate_puts(path):
        size = len(put.key.encode()) + len(put.value)
        for index in _list_store_indexes(put.key, group_count):
            is_full = len(batches[index]) == MAX_TRANSACTION_OPERATIONS
            if is_full or byte_counts[index] + size > MAX_REQUEST_BYTES // 2:
                yield index, batches[index]
                batches[index], byte_counts[index] = [], 0
            batches[index].append(put)
            byte_counts[index] += size
    yield from enumerate(batches)
