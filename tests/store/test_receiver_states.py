"""The stored form of a receiver's evidence."""

import pytest
from msgspec.structs import replace

from tests.simulation.test_shortcuts import build_sweep, execute_round
from vantra.store.chunks import compress_value, decompress_value
from vantra.store.items import build_bundle
from vantra.store.receiver_states import RECORD_CODEC, decode_state, encode_state
from vantra.store.verdict_parts import decode_record, encode_record


@pytest.fixture(scope="module")
def state():
    sweep = build_sweep()
    execute_round(sweep)
    return next(state for state in sweep.states.values() if state.hold_evidence)


def test_items_are_compressed(state):
    encoded = encode_state(state)
    assert decode_state(encoded) == state
    assert len(encoded.bundle.list_items()[0]) < len(state.evidence) / 2


def test_bundle_with_uncompressed_items_is_read_whole(state):
    encoded = encode_state(state)
    bundle = build_bundle(encoded.bundle.key, [state.evidence, *state.hold_evidence])
    record = decode_record(RECORD_CODEC, decompress_value(encoded.compressed_record), encoded.verdict_parts)
    record = replace(record, evidence_root=bundle.root, has_compressed_items=False)
    data = compress_value(encode_record(RECORD_CODEC, record, encoded.verdict_parts))
    assert decode_state(replace(encoded, compressed_record=data, bundle=bundle)) == state
