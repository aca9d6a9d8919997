"""Read the end of a stopped member's Raft log from etcd's write-ahead log (WAL).

etcd's status API reports only the commit index, which can be behind an acknowledged entry.
"""

from pathlib import Path

import msgspec

from vantra.cluster.etcd import wal
from vantra.cluster.etcd.protobuf import decode_message

_SEGMENT_HEAD_BYTES = 512  # A segment starts with a checksum record and the metadata.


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
    for segment in wal.list_segments(member_directory):
        checksums.append(0)
        latest_records: dict[int, bytes] = {}
        for record_type, checksum, data, _ in wal.iterate_records(segment.read_bytes()):
            checksums[-1] = checksum
            latest_records[record_type] = data
            if record_type == wal.SNAPSHOT_RECORD:
                fields, _ = decode_message(data)
                snapshots.append(LogPosition(term=fields.get(2, 0), index=fields.get(1, 0)))
        fields, _ = decode_message(latest_records.get(wal.STATE_RECORD, b""))
        commit_index = max(commit_index, fields.get(3, 0))
        fields, _ = decode_message(latest_records.get(wal.METADATA_RECORD, b""))
        member_id = fields.get(1, member_id)
        if wal.ENTRY_RECORD in latest_records:
            fields, _ = decode_message(latest_records[wal.ENTRY_RECORD])
            last_entry = LogPosition(term=fields[2], index=fields[3])
            break
    position = last_entry or LogPosition(0, 0)
    for snapshot in snapshots:
        if snapshot.index <= commit_index and (snapshot > position or snapshot.index > position.index):
            position = snapshot
    return LogState(member_id, position, checksums[0]) if position.index else None


def read_cluster_id(member_directory: Path) -> int:
    """Return etcd's cluster id, or 0 if the directory has no readable log."""
    for segment in wal.list_segments(member_directory):
        with segment.open("rb") as file:
            for record_type, _, data, _ in wal.iterate_records(file.read(_SEGMENT_HEAD_BYTES)):
                if record_type == wal.METADATA_RECORD:
                    return decode_message(data)[0].get(2, 0)
    return 0
