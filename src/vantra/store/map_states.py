"""Decodes a receiver's record without its evidence. An export's child processes so need no detector."""

from msgspec.structs import replace

from vantra.protocol.verdicts import ReceiverState
from vantra.store.chunks import decode_inline
from vantra.store.codec import Codec
from vantra.store.verdict_parts import VerdictParts, decode_record, decode_without_parts

_STATE_CODEC = Codec(ReceiverState)


def decode_map_state(data: bytes, verdict_parts: VerdictParts) -> ReceiverState:
    """Return the state in the uncompressed record `data`, without its evidence."""
    return replace(decode_record(_STATE_CODEC, data, verdict_parts), evidence=b"", hold_evidence=())


def decode_partial_state(data: bytes) -> ReceiverState:
    """Return the state in the uncompressed record `data`, without the verdicts that are in its parts."""
    return decode_without_parts(_STATE_CODEC, data)


def decode_inline_state(manifest: bytes, verdict_parts: VerdictParts) -> ReceiverState:
    """Return the state without its evidence."""
    return decode_map_state(decode_inline(manifest), verdict_parts)
