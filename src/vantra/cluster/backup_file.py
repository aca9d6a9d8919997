"""The file of a backup, which has the keys of the control etcd and of all data groups, in any order.

It is a gzip stream: a header line, then frames of a 4-byte length and a MessagePack list of (key, value)
pairs. gzip's checksum and length detect a damaged or truncated file.
"""

import gzip
import zlib
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from vantra.cluster.errors import ClusterError
from vantra.cluster.store_format import READABLE_FORMATS
from vantra.store.format import FORMAT_VALUE

_HEADERS = {value: b"vantra backup " + value + b"\n" for value in READABLE_FORMATS}
_LENGTH_BYTES = 4


def encode_header(stored_format: bytes | None) -> bytes:
    """A restore migrates any backup, so it also completes an interrupted migration."""
    return _HEADERS.get(stored_format or FORMAT_VALUE, _HEADERS[FORMAT_VALUE])


def encode_frame(pairs: Sequence[tuple[str, bytes]]) -> bytes:
    frame = msgspec.msgpack.encode(pairs)
    return len(frame).to_bytes(_LENGTH_BYTES) + frame


def iterate_pairs(path: Path, name: Path | None = None) -> Iterator[tuple[str, bytes]]:
    """Errors name `name` if the file is its copy."""
    name = name or path
    try:
        with gzip.open(path) as stream:
            if (header := stream.read(len(_HEADERS[FORMAT_VALUE]))) not in _HEADERS.values():
                raise ClusterError(
                    f"backup file {name} has the header {header!r}; expected one of {[*_HEADERS.values()]}"
                )
            # Only the read at the end of the file verifies gzip's checksum, so no length may end the loop.
            while length_bytes := stream.read(_LENGTH_BYTES):
                frame = stream.read(int.from_bytes(length_bytes))
                yield from msgspec.msgpack.decode(frame, type=list[tuple[str, bytes]])
    except (gzip.BadGzipFile, EOFError, zlib.error, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ClusterError(f"backup file {name} is damaged: {error}") from error
