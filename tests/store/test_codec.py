"""A record's checksum reveals damage, and releases without checksums read the same record."""

import asyncio
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from vantra.coordinator.alerts.tracker import AlertTracker
from vantra.coordinator.safety.amplitudes import ReducedAmplitude, Violation
from vantra.leasing.tokens import Epoch
from vantra.protocol.records import Lease, LeaseState
from vantra.store.alerts import Alert, AlertIdentity, AlertKind, save_alerts
from vantra.store.codec import Codec, SequenceCodec, StoredFormatError
from vantra.store.interface import Compare, Put
from vantra.store.leases import LeaseRecord
from vantra.store.memory import MemoryStore

IDENTITY = AlertIdentity(AlertKind.COUPLING, "a", "b", "", "", "draw", "mean")
ALERTS = tuple(Alert(IDENTITY, "kW", size, 100.0) for size in (1.5, 2.5))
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


def assert_flips_are_detected(codec, record):
    data = codec.encode(record)
    assert codec.decode(data) == record
    for bit in range(8 * len(data)):
        try:
            decoded_record = codec.decode((int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)))
        except StoredFormatError:
            continue
        assert decoded_record == record


@pytest.mark.parametrize("record", RECORDS)
def test_no_flipped_bit_changes_a_record(record):
    assert_flips_are_detected(Codec(type(record)), record)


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


@pytest.mark.parametrize("value", [b"\x01\xc1", b"\x01\x90", Codec(tuple[Alert, ...]).encode(ALERTS)])
async def test_corrupt_or_misplaced_alert_record_is_deleted(value):
    store, fence = MemoryStore(), Compare("leader", 0)
    await save_alerts(store, {("a", "b"): ALERTS}, fence)
    await store.commit([], [Put("alert/b/c", value)])
    tracker = AlertTracker(
        store, Mock(open_couplings=AsyncMock(side_effect=asyncio.CancelledError)), fence, float
    )
    with pytest.raises(asyncio.CancelledError):  # At the first update, which follows the load.
        await tracker._repeat_updates()
    assert tracker.alerts == {("a", "b"): ALERTS}
    assert [entry.key for entry in (await store.get_range("alert/")).entries] == ["alert/b/a"]


@pytest.mark.parametrize("count", [1, 2])
def test_no_flipped_bit_changes_a_list_of_records(count):
    codec, records = SequenceCodec(tuple[Alert, ...]), ALERTS[:count]
    assert_flips_are_detected(codec, records)
    assert msgspec.msgpack.decode(codec.encode(records)[1:], type=codec.record_type) == records
    assert codec.decode(b"\x01" + msgspec.msgpack.encode(records)) == records
