"""The records of etcd's write-ahead log (WAL): aligned frames with a chained checksum."""

from collections.abc import Iterable, Iterator
from pathlib import Path

import google_crc32c

from vantra.cluster.etcd.protobuf import decode_message, encode_message
from vantra.files import write_atomically

METADATA_RECORD, ENTRY_RECORD, STATE_RECORD, CHECKSUM_RECORD, SNAPSHOT_RECORD = 1, 2, 3, 4, 5

_FRAME_HEADER_BYTES = 8  # Seven bytes of length, then a flag and the number of padding bytes.
_PADDING_FLAG = 0x80


def list_segments(member_directory: Path) -> list[Path]:
    """Return the files of the WAL, newest first."""
    return sorted(member_directory.glob("member/wal/*.wal"), reverse=True)


def iterate_records(segment: bytes) -> Iterator[tuple[int, int, bytes, int]]:
    """Yield the type, checksum, data and end offset of each record before the first invalid one."""
    offset = checksum = 0
    while length := int.from_bytes(segment[offset : offset + _FRAME_HEADER_BYTES - 1], "little"):
        offset += _FRAME_HEADER_BYTES
        try:
            fields, data = decode_message(segment[offset : offset + length])
        except (IndexError, ValueError):
            return
        record_type, expected_checksum = fields.get(1, 0), fields.get(2, 0)
        if record_type != CHECKSUM_RECORD and google_crc32c.extend(checksum, data) != expected_checksum:
            return
        checksum = expected_checksum
        offset += length + -length % _FRAME_HEADER_BYTES
        yield record_type, checksum, data, offset


def append_records(path: Path, records: Iterable[tuple[int, bytes]]) -> None:
    """Atomically append (type, data) records to the newest segment of a stopped member."""
    segment = path.read_bytes()
    *_, (_, checksum, _, end_offset) = iterate_records(segment)
    frames = [segment[:end_offset]]
    for record_type, data in records:
        checksum = google_crc32c.extend(checksum, data)
        record = encode_message({1: record_type, 2: checksum, 3: data})
        padding = -len(record) % _FRAME_HEADER_BYTES
        length = len(record).to_bytes(_FRAME_HEADER_BYTES - 1, "little")
        frames += [length, bytes([padding and _PADDING_FLAG | padding]), record, bytes(padding)]
    write_atomically(path, b"".join(frames))
