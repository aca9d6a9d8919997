"""Compressed values of any size that are replaced atomically.

The value's key holds a manifest, so it can be compared and watched like any other key. A small value is
inline in the manifest. A large one is first staged under `CHUNK_PREFIX` as a generation, numbered by the
revision of the key's staging marker. The next save or deletion removes an abandoned generation.
"""

import struct
import zlib
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from urllib.parse import quote, unquote

from vantra.store.codec import StoredFormatError
from vantra.store.interface import CompactedError, Compare, Delete, Entry, Put, Store
from vantra.store.resumption import resume_read

CHUNK_PREFIX = "chunks/"
CHUNK_BYTES = 512 * 1024
# A value with this many chunks is a large fleet. A request for a smaller one fails at once without a quorum.
MIN_RESUMED_CHUNK_COUNT = 8

_INLINE_FORMAT = b"\x01"
_CHUNKED_FORMAT = b"\x02"
_MANIFEST = struct.Struct(">QI")  # Generation and chunk count.
_MAX_SMALL_VALUE_BYTES = 128 * 1024


def compress_value(value: bytes) -> bytes:
    """Small values are many, and fill etcd. For a large one, the time that it blocks its caller matters."""
    is_small = len(value) <= _MAX_SMALL_VALUE_BYTES
    return zlib.compress(value, zlib.Z_DEFAULT_COMPRESSION if is_small else zlib.Z_BEST_SPEED)


def decompress_value(data: bytes) -> bytes:
    with _translate_errors():
        return zlib.decompress(data)


@contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except (zlib.error, struct.error) as error:
        raise StoredFormatError(f"a compressed value is corrupt: {error}") from error


async def save_chunked(
    store: Store,
    key: str,
    value: bytes,
    compares: Sequence[Compare] = (),
    operations: Sequence[Put | Delete] = (),
) -> int | None:
    """Publish `value` at `key` in one transaction with `operations`, and return its revision.

    Returns None if a compare is false, or if a concurrent save or deletion of `key` interrupted staging.
    The transaction needs 2 compares, 3 operations and `CHUNK_BYTES` in addition to the caller's.
    """
    return await save_compressed(store, key, compress_value(value), compares, operations)


async def save_compressed(
    store: Store, key: str, data: bytes, compares: Sequence[Compare], operations: Sequence[Put | Delete]
) -> int | None:
    """Like `save_chunked`, for the result of `compress_value`."""
    prefix = _get_chunk_prefix(key)
    if len(data) <= CHUNK_BYTES:
        return await store.commit(
            compares, [Put(key, _INLINE_FORMAT + data), Delete(prefix, is_prefix=True), *operations]
        )

    marker_key = f"{prefix}staging"
    manifest, marker = await store.get_many([key, marker_key])
    old_generation = 0
    if manifest and manifest.value.startswith(_CHUNKED_FORMAT) and len(manifest.value) == 1 + _MANIFEST.size:
        old_generation, _ = _MANIFEST.unpack(manifest.value[1:])
    abandoned = []
    if marker:
        abandoned = [Delete(f"{prefix}{_get_generation(marker.revision, old_generation)}/", is_prefix=True)]
    marker_revision = await store.commit(
        [
            *compares,
            Compare(key, manifest.revision if manifest else 0),
            Compare(marker_key, marker.revision if marker else 0),
        ],
        [Put(marker_key, b""), *abandoned],
    )
    if marker_revision is None:
        return None
    generation = _get_generation(marker_revision, old_generation)
    compares = [*compares, Compare(marker_key, marker_revision)]
    offsets = range(0, len(data), CHUNK_BYTES)
    for index, offset in enumerate(offsets):
        chunk = Put(f"{prefix}{generation}/{index}", data[offset : offset + CHUNK_BYTES])
        if await store.commit(compares, [chunk]) is None:
            return None
    publication = [Put(key, _CHUNKED_FORMAT + _MANIFEST.pack(generation, len(offsets))), *operations]
    publication.append(Delete(marker_key))
    if old_generation:
        publication.append(Delete(f"{prefix}{old_generation}/", is_prefix=True))
    return await store.commit(compares, publication)


async def load_chunked(store: Store, key: str, *, revision: int = 0) -> Entry | None:
    """Return the value saved at `key`, with the revision of its manifest."""
    entry = await store.get(key, revision=revision)
    if entry is None:
        return None
    value = await resolve_chunked(store, key, entry.value, revision or entry.revision)
    return Entry(key, value, entry.revision)


async def resolve_chunked(store: Store, key: str, manifest: bytes, revision: int) -> bytes:
    """Return the value for the `manifest` that a watch or a read found at `key` and `revision`.

    Raises `CompactedError` if the value has since been replaced and `revision` is compacted.
    """
    decompressor = zlib.decompressobj()  # One chunk at a time, so that the event loop runs in between.
    with _translate_errors():
        parts = [
            decompressor.decompress(chunk) async for chunk in _read_chunks(store, key, manifest, revision)
        ]
    if not decompressor.eof:
        raise StoredFormatError(f"the {len(parts)} chunks of key {key!r} are incomplete")
    return b"".join(parts)


async def resolve_compressed(store: Store, key: str, manifest: bytes, revision: int) -> bytes:
    """Like `resolve_chunked`, without decompression."""
    return b"".join([chunk async for chunk in _read_chunks(store, key, manifest, revision)])


async def inline_chunks(store: Store, entry: Entry, revision: int) -> Entry:
    """Return `entry` with a manifest that contains its value, whatever the size."""
    if is_inline(entry.value):
        return entry
    data = await resolve_compressed(store, entry.key, entry.value, revision)
    return Entry(entry.key, _INLINE_FORMAT + data, entry.revision)


async def _read_chunks(store: Store, key: str, manifest: bytes, revision: int) -> AsyncIterator[bytes]:
    if is_inline(manifest):
        yield manifest[1:]
        return
    if not manifest.startswith(_CHUNKED_FORMAT):
        raise StoredFormatError(f"key {key!r} has the unknown manifest format {manifest[:1]!r}")
    with _translate_errors():
        generation, chunk_count = _MANIFEST.unpack(manifest[1:])
    for index in range(chunk_count):
        chunk_key = f"{_get_chunk_prefix(key)}{generation}/{index}"
        # Chunks are immutable, so the current one is valid even if `revision` is compacted.
        read = partial(store.get, chunk_key)
        chunk = await (resume_read(read) if index and chunk_count >= MIN_RESUMED_CHUNK_COUNT else read())
        chunk = chunk or await store.get(chunk_key, revision=revision)
        if chunk is None:
            if (current := await store.get(key)) and current.value == manifest:
                raise StoredFormatError(f"key {key!r} names the absent chunk {chunk_key!r}")
            raise CompactedError(f"chunk {chunk_key!r} does not exist at revision {revision}")
        yield chunk.value


def is_inline(manifest: bytes) -> bool:
    return manifest.startswith(_INLINE_FORMAT)


def decode_inline(manifest: bytes) -> bytes:
    return decompress_value(manifest[1:])


def list_chunked_deletes(key: str) -> list[Delete]:
    """Return the operations that delete `key` and its chunks."""
    return [Delete(key), Delete(_get_chunk_prefix(key), is_prefix=True)]


def list_chunked_prefix_deletes(prefix: str) -> list[Delete]:
    """Like `list_chunked_deletes`, for every key with `prefix`."""
    return [Delete(x, is_prefix=True) for x in (prefix, _get_chunk_prefix(prefix).removesuffix("/"))]


def find_chunk_owner(key: str) -> str | None:
    """Return the key of the manifest if `key` is that of a chunk."""
    return unquote(key.split("/")[1]) if key.startswith(CHUNK_PREFIX) else None


def get_chunk_root(prefix: str) -> str:
    """Return the prefix of the chunks of all keys below `prefix`."""
    return CHUNK_PREFIX + quote(prefix, safe="")


def _get_chunk_prefix(key: str) -> str:
    return f"{get_chunk_root(key)}/"


def _get_generation(marker_revision: int, old_generation: int) -> int:
    # Revisions repeat after a restore, so one of them can equal that of the published generation.
    return 2 * marker_revision + (2 * marker_revision == old_generation)
