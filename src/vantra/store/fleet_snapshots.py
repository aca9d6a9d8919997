"""Encodes and decodes a fleet's snapshot in batches. One call for 150,000 loops would block for seconds."""

import asyncio
import zlib

import msgspec
from msgspec.structs import replace

from vantra.fleet.model import Fleet, Loop, Resource, Settings
from vantra.fleet.sharing import ValueSharer
from vantra.store.chunks import compress_value
from vantra.store.codec import Codec, StoredFormatError
from vantra.store.fleet_records import FleetHistory, FleetRecord, build_record

LOOPS_PER_BATCH = 512
COMPRESSED_BYTES_PER_BATCH = 1024**2

FLEET_CODEC = Codec(FleetRecord)

_ARRAY_32_TYPE = b"\xdd"  # MessagePack's header of an array with a count of 4 bytes.


class _SplitFleet(msgspec.Struct, forbid_unknown_fields=True):
    """A `Fleet` whose loops are still encoded."""

    resources: tuple[Resource, ...]
    loops: list[msgspec.Raw]
    settings: Settings = Fleet((), ()).settings  # An encoder omits only this very object.


class _SplitRecord(FleetHistory, frozen=True):
    fleet: _SplitFleet


async def decode_snapshot(data: bytes) -> FleetRecord:
    """Decode like `FLEET_CODEC`, with equal values shared."""
    record, decoder, loops = Codec(_SplitRecord).decode(data), msgspec.msgpack.Decoder(Loop), list[Loop]()
    sharer = ValueSharer()
    resources = tuple(map(sharer.share_resource, record.fleet.resources))
    for start in range(0, len(record.fleet.loops), LOOPS_PER_BATCH):
        if start:
            await asyncio.sleep(0)
        try:
            batch = map(decoder.decode, record.fleet.loops[start : start + LOOPS_PER_BATCH])
            loops += map(sharer.share_loop, batch)
        except (msgspec.DecodeError, ValueError) as error:
            raise StoredFormatError(f"a stored loop is corrupt: {error}") from error
    return build_record(Fleet(resources, tuple(loops), record.fleet.settings), record)


async def compress_snapshot(record: FleetRecord) -> bytes:
    """Return a compressed value that `FLEET_CODEC` can decode."""
    loops = record.fleet.loops
    if len(loops) <= LOOPS_PER_BATCH:
        return compress_value(FLEET_CODEC.encode(record))
    array = bytearray(_ARRAY_32_TYPE + len(loops).to_bytes(4))
    for start in range(0, len(loops), LOOPS_PER_BATCH):
        array += b"".join(map(msgspec.msgpack.encode, loops[start : start + LOOPS_PER_BATCH]))
        await asyncio.sleep(0)
    data = memoryview(
        FLEET_CODEC.encode(replace(record, fleet=replace(record.fleet, loops=msgspec.Raw(array))))
    )
    compressor, parts = zlib.compressobj(zlib.Z_BEST_SPEED), list[bytes]()
    for start in range(0, len(data), COMPRESSED_BYTES_PER_BATCH):
        await asyncio.sleep(0)
        parts.append(compressor.compress(data[start : start + COMPRESSED_BYTES_PER_BATCH]))
    return b"".join([*parts, compressor.flush()])
