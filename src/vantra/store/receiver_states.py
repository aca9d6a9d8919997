"""The stored form of a `ReceiverState`: a record in etcd, and its evidence as a bundle of items.

The record has the durable part of the evidence and the root of the bundle. `verdict_parts` has the verdicts.
"""

import zlib
from collections.abc import Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import asdict, replace

from vantra.detection.durable import (
    DurableEvidence,
    extract_durable_evidence,
    recover_evidence,
)
from vantra.protocol.verdicts import ReceiverState
from vantra.store.chunks import compress_value, decompress_value
from vantra.store.codec import Codec
from vantra.store.items import Bundle, build_bundle
from vantra.store.verdict_parts import EMPTY_PARTS, VerdictParts, decode_record, encode_parts, encode_record

# By receiver, the root of its bundle. Garbage collection reads these keys instead of the states.
ROOT_PREFIX = "evidence-root/"


class StateRecord(ReceiverState, frozen=True):
    evidence_root: bytes = b""  # If set, `evidence` is `DurableEvidence.budgets`.
    durable_channels: bytes = b""
    has_compressed_items: bool = False


class EncodedState(msgspec.Struct, frozen=True, array_like=True):
    compressed_record: bytes
    bundle: Bundle | None  # None if the state has no evidence, or if that is lost.
    verdict_parts: VerdictParts = EMPTY_PARTS
    is_recovered: bool = False  # A stored value is corrupt, so the next save writes all of them.


ABSENT_STATE = EncodedState(b"", None)

RECORD_CODEC = Codec(StateRecord)


def get_root_key(receiver_id: str) -> str:
    return ROOT_PREFIX + receiver_id


def _compress_items(items: Sequence[bytes], old: Bundle | None) -> list[bytes]:
    """Reuse the items of `old` that are unchanged, as most holds are.

    A zlib stream ends with the Adler-32 checksum of its data, which finds the only likely candidate.
    """
    candidates = {x[-4:]: x for x in old.items.values()} if old else {}

    def compress_item(item: bytes) -> bytes:
        with suppress(KeyError, zlib.error):  # An older format has uncompressed items.
            if zlib.decompress(candidate := candidates[zlib.adler32(item).to_bytes(4)]) == item:
                return candidate
        return zlib.compress(item, zlib.Z_BEST_SPEED)

    return list(map(compress_item, items))


def encode_state(state: ReceiverState, old: EncodedState = ABSENT_STATE) -> EncodedState:
    """Encode `state` as the replacement of `old`."""
    fields, bundle = asdict(state), None
    parts = encode_parts(state, old.verdict_parts)
    if state.evidence:
        items = _compress_items((state.evidence, *state.hold_evidence), old.bundle)
        bundle = build_bundle(get_root_key(state.receiver), items)
        budgets, channels = extract_durable_evidence(state)
        fields.update(
            evidence=budgets,
            hold_evidence=(),
            evidence_root=bundle.root,
            durable_channels=channels,
            has_compressed_items=True,
        )
    record = compress_value(encode_record(RECORD_CODEC, StateRecord(**fields), parts))
    return EncodedState(record, bundle, parts)


def decode_state(encoded: EncodedState) -> ReceiverState:
    """Without the bundle that the record names, return a state whose open tests start again."""
    data, bundle = decompress_value(encoded.compressed_record), encoded.bundle
    record = decode_record(RECORD_CODEC, data, encoded.verdict_parts)
    state = ReceiverState(**{name: getattr(record, name) for name in ReceiverState.__struct_fields__})
    if bundle and bundle.root == record.evidence_root:
        items = bundle.list_items()
        evidence, *hold_evidence = map(decompress_value, items) if record.has_compressed_items else items
        return replace(state, evidence=evidence, hold_evidence=tuple(hold_evidence))
    if record.evidence_root:
        return recover_evidence(state, DurableEvidence(record.evidence, record.durable_channels))
    return state
