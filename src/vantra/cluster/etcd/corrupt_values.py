"""Tell which of two members that differ has the corrupt keys or values.

Each kind of evidence is independent of the databases' agreement, which a copy also produces.
"""

import asyncio
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from vantra.cluster.etcd.admin import MemberClient, Record
from vantra.cluster.etcd.record_search import has_stored_record
from vantra.store.chunks import decode_inline, decompress_value, find_chunk_owner, load_chunked
from vantra.store.codec import StoredFormatError, has_valid_checksum
from vantra.store.etcd import DEFAULT_NAMESPACE, EtcdStore
from vantra.store.interface import Store

# Each search reads the files of every node.
MAX_SEARCH_COUNT = 16


@dataclass(frozen=True)
class MemberReader:
    client: MemberClient
    store: EtcdStore  # Of this member alone.


async def count_corrupt_values(
    first: MemberReader,
    second: MemberReader,
    is_logged: Callable[[Record], Awaitable[bool]],
    old_copy: Path | None = None,
) -> tuple[int, int]:
    """Return, for each member, how many of its records are corrupt where the other's are intact.

    `is_logged` searches the WALs of all nodes. `old_copy` is the directory of a third, stopped member.
    """
    results, search_count = [], 0
    async for record, other in _iterate_differences(first.client, second.client):
        if is_same_key := record.key == other.key:
            key = record.key.decode(errors="replace").removeprefix(DEFAULT_NAMESPACE)
            result = await _is_intact(first.store, key), await _is_intact(second.store, key)
        else:
            result = await _is_indexed(first.client, record), await _is_indexed(second.client, other)
        if result[0] == result[1] and (search_count := search_count + 1) <= MAX_SEARCH_COUNT:
            if old_copy:
                result = (
                    await asyncio.to_thread(has_stored_record, old_copy, record),
                    await asyncio.to_thread(has_stored_record, old_copy, other),
                )
            # A WAL that has an earlier write of the key also has the last. A similar key proves nothing.
            if result[0] == result[1] and is_same_key:
                result = await is_logged(record), await is_logged(other)
        results.append(result)
    return results.count((False, True)), results.count((True, False))


async def _iterate_differences(
    first: MemberClient, second: MemberClient
) -> AsyncIterator[tuple[Record, Record]]:
    """Yield the members' versions of each write, if they differ in either the key or the value.

    The pages are no snapshot, so no compaction interrupts them. But a record from before the first pass
    is in every pass before one that has it, so concurrent writes cause no difference.
    """
    last_revision = (await first.get_status()).header.revision
    first_hashes = {hash(record) async for record in first.iterate_records()}
    second_hashes, second_records = set[int](), defaultdict[int, set[Record]](set)
    async for record in second.iterate_records():
        second_hashes.add(hash(record))
        if record.mod_revision <= last_revision and hash(record) not in first_hashes:
            second_records[record.mod_revision].add(record)
    if second_records:
        async for record in first.iterate_records():
            if hash(record) in second_hashes:
                continue
            second_hashes.add(hash(record))  # The next page may repeat it.
            for other in second_records[record.mod_revision]:
                if (record.key == other.key) != (record.value == other.value):
                    yield record, other


async def _is_indexed(member: MemberClient, record: Record) -> bool:
    """Until etcd restarts, its index in memory has the key as it was written."""
    return record == await member.read_record(record.key)


async def _is_intact(member: Store, key: str) -> bool:
    """Return False also for a value without a checksum."""
    if owner_key := find_chunk_owner(key):
        with suppress(StoredFormatError):
            return await load_chunked(member, owner_key) is not None
    elif entry := await member.get(key):
        for decompress in (decompress_value, decode_inline):
            with suppress(StoredFormatError):
                decompress(entry.value)
                return True
        return has_valid_checksum(entry.value)
    return False
