"""Read the end of a stopped member's Raft log from etcd's write-ahead log (WAL).

etcd's status API reports only the commit index, which can be behind an acknowledged entry.
"""

from collections.abc import Iterator
from pathlib import Path

import google_crc32c
import msgspec

_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _CHECKSUM_RECORD, _SNAPSHOT_RECORD = 1, 2, 3, 4, 5
_FRAME_HEADER_BYTES = 8
_VARINT_WIRE_TYPE, _BYTES_WIRE_TYPE = 0, 2


class LogPosition(msgspec.Struct, frozen=True, order=True):
    """The last entry of a log, ordered as in a Raft election."""

    term: int
    index: int


class LogState(msgspec.Struct, frozen=True):
    member_id: int
    position: LogPosition
    checksum: int  # Chained over every record, votes included.


def read_log_state(member_directory: Path) -> LogState | None:
    """Return None if the directory has no readable log. A torn tail is ignored, as etcd truncates it."""
    last_entry: LogPosition | None = None
    snapshots: list[LogPosition] = []
    checksums: list[int] = []
    commit_index = member_id = 0
    for segment in sorted(member_directory.glob("member/wal/*.wal"), reverse=True):
        checksums.append(0)
        latest_records: dict[int, bytes] = {}
        for record_type, checksum, data in _iterate_records(segment.read_bytes()):
            checksums[-1] = checksum
            latest_records[record_type] = data
            if record_type == _SNAPSHOT_RECORD:
                fields, _ = _decode_message(data)
                snapshots.append(LogPosition(term=fields.get(2, 0), index=fields.get(1, 0)))
        fields, _ = _decode_message(latest_records.get(_STATE_RECORD, b""))
        commit_index = max(commit_index, fields.get(3, 0))
        fields, _ = _decode_message(latest_records.get(_METADATA_RECORD, b""))
        member_id = fields.get(1, member_id)
        if _ENTRY_RECORD in latest_records:
            fields, _ = _decode_message(latest_records[_ENTRY_RECORD])
            last_entry = LogPosition(term=fields[2], index=fields[3])
            break
    position = last_entry or LogPosition(0, 0)
    for snapshot in snapshots:
        if snapshot.index <= commit_index and (snapshot > position or snapshot.index > position.index):
            position = snapshot
    return LogState(member_id, position, checksums[0]) if position.index else None


def _iterate_records(segment: bytes) -> Iterator[tuple[int, int, bytes]]:
    """Yield the type, checksum and data of each record before the first invalid one."""
    offset = checksum = 0
    while length := int.from_bytes(segment[offset : offset + _FRAME_HEADER_BYTES - 1], "little"):
        offset += _FRAME_HEADER_BYTES
        try:
            fields, data = _decode_message(segment[offset : offset + length])
        except (IndexError, ValueError):
            return
        record_type, expected_checksum = fields.get(1, 0), fields.get(2, 0)
        if record_type != _CHECKSUM_RECORD and google_crc32c.extend(checksum, data) != expected_checksum:
            return
        checksum = expected_checksum
        yield record_type, checksum, data
        offset += length + -length % _FRAME_HEADER_BYTES


def _decode_message(message: bytes) -> tuple[dict[int, int], bytes]:
    """Return a protobuf message's integer fields by number, and its only length-delimited field."""
    fields: dict[int, int] = {}
    data = b""
    offset = 0
    while offset < len(message):
        tag, offset = _decode_varint(message, offset)
        value, offset = _decode_varint(message, offset)
        if tag & 7 == _VARINT_WIRE_TYPE:
            fields[tag >> 3] = value
        elif tag & 7 == _BYTES_WIRE_TYPE:
            data = message[offset : offset + value]
            offset += value
        else:
            raise ValueError(f"unexpected protobuf tag {tag}")
    return fields, data


def _decode_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for index in range(10):
        byte = message[offset + index]
        value |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            return value, offset + index + 1
    raise ValueError(f"varint at offset {offset} exceeds 10 bytes")
