"""A receiver's verdicts as values beside its record, so that a save rewrites only those that it changes.

The parts fill in the order in which pairs get their first verdicts, and a pair stays in its part.
"""

import functools
import math
import zlib
from operator import attrgetter
from typing import TypeVar

from msgspec.structs import replace

from vantra.protocol.verdicts import ReceiverState, Verdict
from vantra.store.chunks import CHUNK_BYTES, compress_value, decompress_value
from vantra.store.codec import Codec, StoredFormatError

PART_COUNT = 2  # More parts compress worse, and every read requests all of them.
MAX_TOTAL_BYTES = CHUNK_BYTES // 4  # Larger verdicts stay in the record, which is chunked.

VerdictParts = tuple[bytes, ...]  # `PART_COUNT` compressed values. An empty one has no key.
EMPTY_PARTS: VerdictParts = (b"",) * PART_COUNT

State = TypeVar("State", bound=ReceiverState)

_RECORD_VERSION = b"\x02"  # Of a record with parts. Any other starts as `Codec` encodes it.
_PART_CODEC = Codec(list[Verdict])


def encode_parts(state: ReceiverState, old_parts: VerdictParts) -> VerdictParts:
    """Return `EMPTY_PARTS` if the verdicts must stay in the record."""
    remaining = {verdict.sender: verdict for verdict in state.verdicts}
    if [verdict.sender for verdict in state.verdicts] != sorted(remaining):
        return EMPTY_PARTS
    capacity = math.ceil(len({*remaining, *state.open_senders, *state.undecided}) / PART_COUNT)
    old_groups = list(map(decode_part, old_parts))
    groups = [[remaining.pop(x.sender) for x in group if x.sender in remaining] for group in old_groups]
    for verdict in remaining.values():
        next(group for group in groups if len(group) < capacity).append(verdict)
    parts = tuple(
        old_part if tuple(group) == old_group else _encode_part(group)
        for group, old_group, old_part in zip(groups, old_groups, old_parts, strict=True)
    )
    return parts if sum(map(len, parts)) <= MAX_TOTAL_BYTES else EMPTY_PARTS


def encode_record(codec: Codec[State], state: State, parts: VerdictParts) -> bytes:
    """`parts` is the result of `encode_parts`. The record omits their verdicts, and has their checksum."""
    if not any(parts):
        return codec.encode(state)
    return _build_header(parts) + codec.encode(replace(state, verdicts=()))


def has_parts(data: bytes) -> bool:
    return data.startswith(_RECORD_VERSION)


def decode_record(codec: Codec[State], data: bytes, parts: VerdictParts) -> State:
    """`data` and `parts` must be of one revision."""
    if not has_parts(data):
        return codec.decode(data)
    header = _build_header(parts)
    state = codec.decode(data[len(header) :])
    if not data.startswith(header):
        raise StoredFormatError(f"the verdicts of receiver {state.receiver!r} are absent or corrupt")
    verdicts = [verdict for part in parts for verdict in decode_part(part)]
    return replace(state, verdicts=tuple(sorted(verdicts, key=attrgetter("sender"))))


def verify_record(data: bytes, parts: VerdictParts) -> None:
    """Raise `StoredFormatError` unless `parts` are intact. It decodes no verdict."""
    if has_parts(data) and not data.startswith(_build_header(parts)):
        raise StoredFormatError("the verdicts of a receiver are absent or corrupt")


def decode_without_parts(codec: Codec[State], data: bytes) -> State:
    return codec.decode(data[len(_build_header(EMPTY_PARTS)) :] if has_parts(data) else data)


def _build_header(parts: VerdictParts) -> bytes:
    return _RECORD_VERSION + zlib.crc32(b"".join(parts)).to_bytes(4)


def _encode_part(verdicts: list[Verdict]) -> bytes:
    return compress_value(_PART_CODEC.encode(verdicts)) if verdicts else b""


@functools.lru_cache(maxsize=PART_COUNT)  # A save compares its verdicts with those that it has loaded.
def decode_part(part: bytes) -> tuple[Verdict, ...]:
    return tuple(_PART_CODEC.decode(decompress_value(part))) if part else ()
