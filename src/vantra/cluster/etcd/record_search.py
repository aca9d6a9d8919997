"""Search a member's files for a record. An unreadable file counts as one without it."""

from contextlib import suppress
from pathlib import Path

from vantra.cluster.etcd.admin import Record
from vantra.cluster.etcd.protobuf import encode_message
from vantra.cluster.etcd.wal import list_segments

_CHUNK_BYTES = 4 * 1024**2


def has_logged_write(member_directory: Path, record: Record) -> bool:
    """Return whether the WAL has a `PutRequest` with the key and value of `record`."""
    encoding = _encode_fields(record.key, record.value)
    return any(_contains_bytes(segment, encoding) for segment in list_segments(member_directory))


def has_stored_record(member_directory: Path, record: Record) -> bool:
    """Return whether the database has `record`, with the same revisions."""
    encoding = _encode_fields(
        record.key, record.create_revision, record.mod_revision, record.version, record.value
    )
    return _contains_bytes(member_directory / "member/snap/db", encoding)


def _encode_fields(*values: int | bytes) -> bytes:
    return encode_message({number: value for number, value in enumerate(values, start=1) if value})


def _contains_bytes(path: Path, encoding: bytes) -> bool:
    with suppress(OSError), path.open("rb") as file:
        data = b""
        while chunk := file.read(_CHUNK_BYTES):
            data = data[-len(encoding) :] + chunk
            if encoding in data:
                return True
    return False
