"""Back up every key at one revision, and restore them into an empty store with a new token epoch.

A backup is a gzip stream: a header line, then frames of a 4-byte length and a MessagePack list of
(key, value) pairs. gzip's checksum and length detect a damaged or truncated file.
"""

import asyncio
import gzip
import zlib
from collections.abc import AsyncIterator, Iterable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec

from vantra.api.signing_keys import SIGNING_KEY_PREFIX
from vantra.cluster.backup_records import is_essential_key, verify_essential_records
from vantra.cluster.errors import ClusterError
from vantra.cluster.key_rotation import build_retirement_puts
from vantra.cluster.restored_hosts import HOSTS_KEY
from vantra.cluster.store_format import READABLE_FORMATS, read_format
from vantra.cluster.upgrade import ANNOUNCEMENT_PREFIX
from vantra.coordinator.membership.node_registry import REGISTRY_PREFIX
from vantra.coordinator.safety.restore import start_new_epoch
from vantra.files import open_atomically
from vantra.store.format import FORMAT_KEY, FORMAT_VALUE, RESTORING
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
from vantra.store.snapshot_reads import CURSOR_PIN_KEY, PIN_PREFIX, pin_revisions, retry_read

_HEADERS = {value: b"vantra backup " + value + b"\n" for value in READABLE_FORMATS}
_LENGTH_BYTES = 4
_TARGET_PAGE_BYTES = 16 * 1024**2
_MIN_PAGE_SIZE, _MAX_PAGE_SIZE = 16, 4096
_FULL_STORE_TIMEOUT_SECONDS = 120.0  # For the defragmentation of each member in turn.


class StoreNotEmptyError(ClusterError):
    def __init__(self) -> None:
        super().__init__("the store already has data; a restore needs an empty store on every node")


async def write_backup(store: Store, path: Path) -> int:
    """Return the number of keys written. `path` appears only when it is complete."""
    if path.exists():
        raise ClusterError(f"backup file {path} already exists")
    if not path.parent.is_dir():
        raise ClusterError(f"directory {path.parent} of the backup file does not exist")
    key_count, essential_puts = 0, list[Put]()
    # Level 0: the snapshot must be read before its revision is compacted, and compression is the bottleneck.
    with open_atomically(path) as file, gzip.GzipFile("", "wb", 0, file) as stream:
        await retry_read(partial(store.get_range, FORMAT_KEY))  # The pin is not retried.
        async with pin_revisions(store):
            revision = (await retry_read(partial(store.get_range, FORMAT_KEY))).revision
            stored_format = await retry_read(partial(read_format, store, revision))
            if stored_format == RESTORING:
                raise ClusterError("the store holds an incomplete restore")
            # A restore migrates any backup, so it also completes an interrupted migration.
            stream.write(_HEADERS.get(stored_format or FORMAT_VALUE, _HEADERS[FORMAT_VALUE]))
            async for entries in _iterate_snapshot(store, revision):
                pairs = [(entry.key, entry.value) for entry in entries if _is_data_key(entry.key)]
                frame = msgspec.msgpack.encode(pairs)
                stream.write(len(frame).to_bytes(_LENGTH_BYTES) + frame)
                key_count += len(pairs)
                essential_puts += [Put(key, value) for key, value in pairs if is_essential_key(key)]
        await verify_essential_records(essential_puts)
    return key_count


def verify_backup(path: Path, name: Path | None = None) -> int:
    """Read the whole file and return its number of keys. Errors name `name` if the file is its copy."""
    return sum(map(len, _iterate_batches(path, name or path)))


async def verify_backup_records(path: Path) -> None:
    """Raise `ClusterError` if no node could use the backup. Earlier releases write such files."""
    puts = (put for batch in _iterate_batches(path, path) for put in batch)
    await verify_essential_records(x for x in puts if isinstance(x, Put) and is_essential_key(x.key))


async def load_backup(
    store: Store,
    path: Path,
    unix_time: float,
    retired_key_digests: Iterable[str] = (),
    *,
    is_private: bool = False,
    extra_puts: Iterable[Put] = (),
) -> None:
    """Restore into a store that is empty or holds an interrupted restore. No coordinator may be running.

    If the store `is_private` to the nodes and has no format, its keys are those of a removed host's workers.
    """
    # This imports SciPy and Numba, which would delay each start of a node by a second.
    from vantra.store.migrations import migrate_keys

    marker = await store.get(FORMAT_KEY)
    is_replaceable = marker.value == RESTORING if marker else is_private
    if not is_replaceable and (await store.get_range("", limit=1)).entries:
        raise StoreNotEmptyError
    fence = Compare(FORMAT_KEY, marker.revision if marker else 0)
    fence = Compare(FORMAT_KEY, await _commit_fenced(store, fence, [Put(FORMAT_KEY, RESTORING)]))
    async for entries in _iterate_snapshot(store):
        deletes: list[Put | Delete] = [Delete(entry.key) for entry in entries if entry.key != FORMAT_KEY]
        for offset in range(0, len(deletes), MAX_TRANSACTION_OPERATIONS):
            await _commit_fenced(store, fence, deletes[offset : offset + MAX_TRANSACTION_OPERATIONS])
    if marker:  # The interrupted load's revisions count toward the quota.
        with suppress(CompactedError):
            await store.compact((await store.get_range(FORMAT_KEY)).revision)
    for batch in _iterate_batches(path, path):
        await _commit_when_space_is_free(store, fence, batch)
    for put in (*build_retirement_puts(retired_key_digests), *extra_puts):
        await _commit_fenced(store, fence, [put])
    await migrate_keys(store, [fence])
    try:
        await start_new_epoch(store, unix_time)
    except ValueError as error:
        raise ClusterError(f"cannot start a new token epoch: {error}") from error
    await _commit_fenced(store, fence, [Put(FORMAT_KEY, FORMAT_VALUE)])


def _is_data_key(key: str) -> bool:
    return key not in (FORMAT_KEY, CURSOR_PIN_KEY, HOSTS_KEY) and not key.startswith(
        (PIN_PREFIX, SIGNING_KEY_PREFIX, ANNOUNCEMENT_PREFIX, REGISTRY_PREFIX)
    )


async def _commit_fenced(store: Store, fence: Compare, operations: list[Put | Delete]) -> int:
    revision = await store.commit([fence], operations)
    if revision is None:
        raise ClusterError("another restore or a running node changed the store during the restore")
    return revision


async def _commit_when_space_is_free(store: Store, fence: Compare, operations: list[Put | Delete]) -> None:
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


def _verify_header(stream: gzip.GzipFile, path: Path) -> None:
    if (header := stream.read(len(_HEADERS[FORMAT_VALUE]))) not in _HEADERS.values():
        raise ClusterError(
            f"backup file {path} has the header {header!r}; expected one of {[*_HEADERS.values()]}"
        )


def _iterate_batches(path: Path, name: Path) -> Iterator[list[Put | Delete]]:
    batch: list[Put | Delete] = []
    byte_count = 0
    try:
        with gzip.open(path) as stream:
            _verify_header(stream, name)
            # Only the read at the end of the file verifies gzip's checksum, so no length may end the loop.
            while length_bytes := stream.read(_LENGTH_BYTES):
                frame = stream.read(int.from_bytes(length_bytes))
                for key, value in msgspec.msgpack.decode(frame, type=list[tuple[str, bytes]]):
                    if not _is_data_key(key):  # The writer may be of an earlier release.
                        continue
                    size = len(key.encode()) + len(value)
                    if len(batch) == MAX_TRANSACTION_OPERATIONS or byte_count + size > MAX_REQUEST_BYTES // 2:
                        yield batch
                        batch, byte_count = [], 0
                    batch.append(Put(key, value))
                    byte_count += size
    except (gzip.BadGzipFile, EOFError, zlib.error, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ClusterError(f"backup file {name} is damaged: {error}") from error
    yield batch
