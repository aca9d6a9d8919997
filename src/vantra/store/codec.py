"""The stored form of records: one byte of format version, then MessagePack.

A struct ends with one more element, which has the CRC-32 of all bytes before it. Releases without checksums
ignore that element as an unknown field, and their own records are read unverified.
In a `SequenceCodec`, the last struct has the checksum of the whole record.
"""

import logging
import zlib
from collections.abc import Sequence
from types import TracebackType
from typing import Any, Generic, TypeVar, get_args

import msgspec

logger = logging.getLogger(__name__)

FORMAT_VERSION = 1

_HEADER = bytes([FORMAT_VERSION])
_CHECKSUM_BYTES = 4
# The start of a binary value of 8 bytes. It is not UTF-8, so no text at the end of a record imitates it.
_CHECKSUM_MARKER = b"\xc4\x08\xffCRC"
_CHECKSUM_KEY = msgspec.msgpack.encode("")
_MAX_SHORT_COUNT = 15  # The first byte of a map or array holds a count up to this.

Record = TypeVar("Record")
Records = TypeVar("Records", bound=Sequence[Any])


class StoredFormatError(Exception):
    """A stored record is corrupt, or has a format version that this release cannot read."""


class SkipCorruptRecord:
    """Logs and suppresses `StoredFormatError`. The code after the block continues without the record."""

    def __init__(self, key: str) -> None:
        self._key = key

    def __enter__(self) -> None:
        pass

    def __exit__(self, _: object, error: BaseException | None, traceback: TracebackType | None) -> bool:
        if is_corrupt := isinstance(error, StoredFormatError):
            logger.error("Cannot read key=%r: %s", self._key, error)
        return is_corrupt


def has_valid_checksum(data: bytes | memoryview) -> bool:
    return zlib.crc32(data[:-_CHECKSUM_BYTES]) == int.from_bytes(data[-_CHECKSUM_BYTES:])


class Codec(Generic[Record]):
    def __init__(self, record_type: type[Record]) -> None:
        self.record_type = record_type
        self._decoder = msgspec.msgpack.Decoder(record_type)
        config = getattr(self._get_checked_type(), "__struct_config__", None)
        # An earlier release would take the checksum after a shortened array for the first omitted field.
        self._has_checksum = config is not None and not (config.array_like and config.omit_defaults)
        self._is_array = config is not None and config.array_like
        self._marker = _CHECKSUM_MARKER if self._is_array else _CHECKSUM_KEY + _CHECKSUM_MARKER

    def encode(self, record: Record) -> bytes:
        body = msgspec.msgpack.encode(record)
        if not self._has_checksum:
            return _HEADER + body
        data = _HEADER + self._add_element(record, body) + self._marker
        return data + zlib.crc32(data).to_bytes(_CHECKSUM_BYTES)

    def decode(self, data: bytes) -> Record:
        if not data.startswith(_HEADER):
            raise StoredFormatError(
                f"a stored record has format version {int.from_bytes(data[:1])}; "
                f"this release reads version {FORMAT_VERSION}"
            )
        try:
            return self._decoder.decode(self._remove_checksum(data))
        except (msgspec.DecodeError, ValueError) as error:
            raise StoredFormatError(f"a stored record of {self.record_type} is corrupt: {error}") from error

    def _remove_checksum(self, data: bytes) -> bytes | memoryview:
        """Return the MessagePack of the record alone. Raises `ValueError` if its checksum is wrong."""
        view = memoryview(data)
        if not (self._has_checksum and data.endswith(self._marker, 0, -_CHECKSUM_BYTES)):
            return view[1:]
        if not has_valid_checksum(view):
            raise ValueError("its checksum does not match")
        return self._remove_element(view[1:])

    def _get_checked_type(self) -> object:
        return self.record_type

    def _add_element(self, record: Record, body: bytes) -> bytes:
        """Return the encoded `record`, with a header that counts the checksum."""
        return self._change_count(memoryview(body), 1)

    def _remove_element(self, body: memoryview) -> bytes:
        return self._change_count(body[: -len(self._marker) - _CHECKSUM_BYTES], -1)

    def _change_count(self, body: memoryview, difference: int) -> bytes:
        """Return the encoded struct `body` with `difference` added to the element count in its header."""
        short_type, long_type = (0x90, 0xDC) if self._is_array else (0x80, 0xDE)
        count, start = (int.from_bytes(body[1:3]), 3) if body[0] == long_type else (body[0] - short_type, 1)
        count += difference
        header = [short_type + count] if count <= _MAX_SHORT_COUNT else [long_type, *count.to_bytes(2)]
        return bytes(header) + body[start:]


class SequenceCodec(Codec[Records]):
    """For a list or a tuple of structs that is stored uncompressed. It must not be empty."""

    def _get_checked_type(self) -> object:
        return get_args(self.record_type)[0]

    def _add_element(self, record: Records, body: bytes) -> bytes:
        last = msgspec.msgpack.encode(record[-1])
        return body[: -len(last)] + self._change_count(memoryview(last), 1)

    def _remove_element(self, body: memoryview) -> bytes:
        last = memoryview(msgspec.msgpack.decode(body, type=list[msgspec.Raw])[-1])
        return bytes(body[: -len(last)]) + super()._remove_element(last)
