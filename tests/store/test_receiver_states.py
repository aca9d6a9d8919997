"""The stored form of a receiver's evidence."""

import zlib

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


def test_unchanged_items_are_not_compressed_again(state):
    encoded = encode_state(state)
    items = [zlib.compress(x, zlib.Z_NO_COMPRESSION) for x in (state.evidence, *state.hold_evidence)]
    old = replace(encoded, bundle=build_bundle(encoded.bundle.key, items))
    assert encode_state(state, old).bundle.list_items() == items


def test_item_with_the_checksum_of_another_is_not_replaced_by_it(state):
    first, second = bytes([0, 2, 0]), bytes([1, 0, 1])
    assert zlib.adler32(first) == zlib.adler32(second)
    old, state = encode_state(replace(state, hold_evidence=(first,))), replace(state, hold_evidence=(second,))
    assert decode_state(encode_state(state, old)) == state
