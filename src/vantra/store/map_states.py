"""Decodes a receiver's record without its evidence. An export's child processes so need no detector."""

from msgspec.structs import replace

from vantra.protocol.verdicts import ReceiverState
from vantra.store.chunks import decode_inline
from vantra.store.codec import Codec

STATE_CODEC = Codec(ReceiverState)


def decode_map_state(data: bytes) -> ReceiverState:
    """Return the state in the uncompressed record `data`, without its evidence."""
    return replace(STATE_CODEC.decode(data), evidence=b"", hold_evidence=())


def decode_inline_state(manifest: bytes) -> ReceiverState:
    """Return the state without its evidence."""
    return decode_map_state(decode_inline(manifest))
