"""Tell which of two members that differ has the corrupt values, by the values' own checksums."""

import zlib
from contextlib import suppress

from vantra.store.chunks import decode_inline, decompress_value, find_chunk_owner, load_chunked
from vantra.store.codec import StoredFormatError, has_valid_checksum
from vantra.store.interface import Store

PAGE_SIZE = 200  # A value can have 512 KiB.


async def count_corrupt_values(first: Store, second: Store) -> tuple[int, int]:
    """Return, for each member, how many of its values are corrupt where the other's are intact."""
    checksums, other_checksums = await _read_checksums(first), await _read_checksums(second)
    results = [
        (await _is_intact(first, key), await _is_intact(second, key))
        for (key, revision), checksum in checksums.items()
        if other_checksums.get((key, revision), checksum) != checksum
    ]
    return results.count((False, True)), results.count((True, False))


async def _read_checksums(member: Store) -> dict[tuple[str, int], int]:
    """Return them by key and revision. The pages are no snapshot, so no compaction interrupts them."""
    checksums, start_after = dict[tuple[str, int], int](), ""
    with suppress(UnicodeDecodeError):  # A key is damaged.
        while entries := (await member.get_range("", start_after=start_after, limit=PAGE_SIZE)).entries:
            checksums.update(((x.key, x.revision), zlib.crc32(x.value)) for x in entries)
            start_after = entries[-1].key
    return checksums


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
