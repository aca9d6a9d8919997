"""A codec for records that are usually small, and sometimes have thousands of similar elements."""

import zlib

from vantra.store.codec import Codec, Record, StoredFormatError, has_valid_checksum

MIN_COMPRESSED_BYTES = 4096  # One page of etcd's database.

_HEADER = b"z"  # No format version.
_CHECKSUM_BYTES = 4


class CompressingCodec(Codec[Record]):
    """A small record has the form of `Codec`. A large one has that form compressed, and then its CRC-32."""

    def encode(self, record: Record) -> bytes:
        data = super().encode(record)
        if len(data) < MIN_COMPRESSED_BYTES:
            return data
        data = _HEADER + zlib.compress(data, zlib.Z_BEST_SPEED)
        return data + zlib.crc32(data).to_bytes(_CHECKSUM_BYTES)

    def decode(self, data: bytes) -> Record:
        if not data.startswith(_HEADER):
            return super().decode(data)
        if not has_valid_checksum(data):
            raise StoredFormatError(f"a compressed record of {self.record_type} has a wrong checksum")
        return super().decode(zlib.decompress(data[len(_HEADER) : -_CHECKSUM_BYTES]))
