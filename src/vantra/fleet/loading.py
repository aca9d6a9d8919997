"""Reads a validated fleet from YAML or JSON."""

import os
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from vantra.documents.errors import DocumentError
from vantra.documents.loading import MAX_DOCUMENT_BYTES, parse_document, prefix_problems, read_document
from vantra.fleet.model import Fleet, Loop
from vantra.fleet.sharing import ValueSharer
from vantra.fleet.validation import validate_fleet

MAX_FLEET_BYTES = MAX_DOCUMENT_BYTES
# Parsing 100 MB in one piece takes 800 MB, and holds the interpreter lock for up to a second at a time.
MIN_BATCHED_BYTES = 2**20
LOOPS_PER_BATCH = 256


class _EncodedLoops(msgspec.Struct):
    loops: msgspec.Raw


def load_fleet(path: str | os.PathLike[str]) -> Fleet:
    with prefix_problems(path, "fleet"):
        return parse_fleet(read_document(path))


def parse_fleet(data: bytes) -> Fleet:
    fleet = decode_fleet(data)
    validate_fleet(fleet)
    return fleet


def decode_fleet(data: bytes, max_bytes: int = MAX_FLEET_BYTES) -> Fleet:
    """Like `parse_fleet`, without the validation."""
    fleet = None
    if MIN_BATCHED_BYTES <= len(data) <= max_bytes:
        # The whole document is then parsed again: it may be YAML, and its errors name their positions.
        with suppress(msgspec.DecodeError, DocumentError, UnicodeDecodeError, RecursionError):
            fleet = _parse_json_in_batches(data)
    return fleet or parse_document(data, Fleet, "fleet", max_bytes=max_bytes)


def _parse_json_in_batches(data: bytes) -> Fleet | None:
    array = msgspec.json.decode(data, type=_EncodedLoops).loops
    fleet = parse_document(data.replace(array, b"[]", 1), Fleet, "fleet")
    if fleet.loops:  # An earlier value equals the array.
        return None
    items, loops = msgspec.json.decode(array, type=list[msgspec.Raw]), list[Loop]()
    sharer = ValueSharer()
    for start in range(0, len(items), LOOPS_PER_BATCH):
        batch = b'{"resources":[],"loops":[%b]}' % b",".join(items[start : start + LOOPS_PER_BATCH])
        loops += map(sharer.share_loop, parse_document(batch, Fleet, "fleet").loops)
    return replace(fleet, loops=tuple(loops))
