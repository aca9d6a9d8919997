"""The stored form of records: one byte of format version, then MessagePack."""

from typing import Generic, TypeVar

import msgspec

FORMAT_VERSION = 1

_HEADER = bytes([FORMAT_VERSION])

Record = TypeVar("Record")


class StoredFormatError(Exception):
    """A stored record is corrupt, or has a format version that this release cannot read."""


class Codec(Generic[Record]):
    def __init__(self, record_type: type[Record]) -> None:
        self.record_type = record_type
        self._decoder = msgspec.msgpack.Decoder(record_type)

    def encode(self, record: Record) -> bytes:
        return _HEADER + msgspec.msgpack.encode(record)

    def decode(self, data: bytes) -> Record:
        if not data.startswith(_HEADER):
            raise StoredFormatError(
                f"a stored record has format version {int.from_bytes(data[:1])}; "
                f"this release reads version {FORMAT_VERSION}"
            )
        try:
            return self._decoder.decode(memoryview(data)[1:])
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise StoredFormatError(f"a stored record of {self.record_type} is corrupt: {error}") from error
