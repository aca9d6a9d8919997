"""A record's checksum reveals damage, and releases without checksums read the same record."""

import msgspec
import pytest

from vantra.coordinator.safety.amplitudes import ReducedAmplitude, Violation
from vantra.leasing.tokens import Epoch
from vantra.protocol.records import Lease, LeaseState
from vantra.store.codec import Codec, StoredFormatError
from vantra.store.leases import LeaseRecord

RECORDS = [
    ReducedAmplitude("a", 0.5, ({"cap": 0.5}, {"cap": 1.5}), 100.0, (Violation(1.0, "b"),)),
    Epoch(10**14, 10**14 - 5),
    LeaseRecord(Lease("1-0", "a", LeaseState.QUARANTINED, token=7, expires_at=5.0), (0, 1)),
    # MessagePack has a longer header from 16 fields on.
    *(
        msgspec.defstruct("Record", [(f"x{i}", int) for i in range(count)], array_like=is_array)(
            *range(count)
        )
        for count in (14, 15, 16)
        for is_array in (False, True)
    ),
]


@pytest.mark.parametrize("record", RECORDS)
def test_no_flipped_bit_changes_a_record(record):
    codec = Codec(type(record))
    data = codec.encode(record)
    assert codec.decode(data) == record
    for bit in range(8 * len(data)):
        try:
            decoded_record = codec.decode((int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)))
        except StoredFormatError:
            continue
        assert decoded_record == record


@pytest.mark.parametrize("record", RECORDS)
def test_releases_with_and_without_checksums_read_each_other(record):
    codec = Codec(type(record))
    assert codec.decode(b"\x01" + msgspec.msgpack.encode(record)) == record
    data = codec.encode(record)
    assert (data[0], msgspec.msgpack.decode(data[1:], type=type(record))) == (1, record)


def test_appended_field_gets_its_default():
    old_type = msgspec.defstruct("Record", [("first", int)], array_like=True)
    new_type = msgspec.defstruct("Record", [("first", int), ("second", bytes, b"")], array_like=True)
    assert Codec(new_type).decode(Codec(old_type).encode(old_type(1))) == new_type(1)
