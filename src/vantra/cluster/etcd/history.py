"""Identify the history that a disk belongs to. Each bootstrap of etcd, and so each restore, starts one.

Terms and indexes restart with a history, so logs of different histories cannot be compared. The identity
is read from etcd's own files, so that the disks of every release have one.
"""

import re
from contextlib import suppress
from pathlib import Path

import msgspec

from vantra.cluster.etcd.protobuf import decode_message, encode_message
from vantra.cluster.etcd.raft_log import read_cluster_id
from vantra.cluster.etcd.wal import list_segments
from vantra.coordinator.membership.election import EPOCH_KEY
from vantra.coordinator.membership.epochs import EPOCH_ID_KEYS, decode_epoch_id
from vantra.store.etcd import DEFAULT_NAMESPACE

_CHUNK_BYTES = 4 * 1024**2
_MAX_RECORD_BYTES = 512  # A key of `EPOCH_ID_KEYS`, three integers, and a value below 128 bytes.
# The fields of etcd's `KeyValue` after its key: two revisions, the version, and the length of the value.
_VARINT = rb"[\x80-\xff]{0,9}[\x00-\x7f]"
_FIELDS_PATTERN = re.compile(rb"\x10%b\x18%b\x20%b\x2a([\x00-\x7f])" % (_VARINT, _VARINT, _VARINT))
_MOD_REVISION_FIELD = 3
# The start of a `PutRequest`: its key, and the tag of its value.
_EPOCH_PUT_PREFIX = encode_message({1: (DEFAULT_NAMESPACE + EPOCH_KEY).encode()}) + b"\x12"


class History(msgspec.Struct, frozen=True):
    """A field is 0 if it is unknown."""

    cluster_id: int = 0  # etcd's. It repeats across the restores of release 0.3.0 and earlier.
    epoch_id: int = 0  # Higher in a later history. Unknown until a leader or a restore has written it.
    lacks_epoch: bool = False  # Neither the database nor the log has one.

    def conflicts_with(self, other: "History") -> bool:
        pairs = (self.cluster_id, other.cluster_id), (self.epoch_id, other.epoch_id)
        return any(first and second and first != second for first, second in pairs)


def read_history(member_directory: Path) -> History:
    values = _find_latest_values(member_directory / "member/snap/db", EPOCH_ID_KEYS)
    epoch_id = decode_epoch_id(*values)
    lacks_epoch = not epoch_id and not any(
        _EPOCH_PUT_PREFIX in segment.read_bytes() for segment in list_segments(member_directory)
    )
    return History(read_cluster_id(member_directory), epoch_id, lacks_epoch)


def _find_latest_values(database_path: Path, keys: tuple[str, ...]) -> list[bytes | None]:
    """Search the file for the records of `keys`, because etcd serves no client without a quorum.

    The file has no index by key, and its free pages hold only other revisions of the same history.
    """
    prefixes = [encode_message({1: (DEFAULT_NAMESPACE + key).encode()}) for key in keys]
    latest: dict[bytes, tuple[int, bytes]] = {}
    with suppress(FileNotFoundError), database_path.open("rb") as file:
        data = b""
        while chunk := file.read(_CHUNK_BYTES):
            data = data[-_MAX_RECORD_BYTES:] + chunk
            for prefix in prefixes:
                offset = -1
                while (offset := data.find(prefix, offset + 1)) >= 0:
                    match = _FIELDS_PATTERN.match(data, offset + len(prefix))
                    if match and (end_offset := match.end() + match[1][0]) <= len(data):
                        fields, value = decode_message(data[offset:end_offset])
                        version = fields[_MOD_REVISION_FIELD], value
                        latest[prefix] = max(latest.get(prefix, version), version)
    return [latest[prefix][1] if prefix in latest else None for prefix in prefixes]
