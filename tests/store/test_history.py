from vantra.protocol.sweeps import Sweep, SweepState
from vantra.store.history import MAX_HISTORY_BYTES, HistoryRecord, select_expired_sweeps

WEEK = 7 * 86400


def build_record(sweep_id, week, kind="full", state=SweepState.COMPLETED, byte_count=1):
    return HistoryRecord(Sweep(sweep_id, kind, state, week * WEEK, "operator", 1), byte_count)


def test_the_newest_52_weekly_maps_are_retained():
    assert select_expired_sweeps([build_record(index, index) for index in range(54)]) == [0, 1]


def test_retests_cancelled_and_extra_sweeps_evict_no_weekly_map():
    records = [build_record(index, index) for index in range(51)]
    records += [build_record(index, 51) for index in range(100, 160)]
    records += [build_record(index, 52, kind="retest") for index in range(200, 260)]
    records += [build_record(index, 53, state=SweepState.CANCELLED) for index in range(260, 264)]
    assert select_expired_sweeps(records) == [*range(100, 108), *range(200, 256)]


def test_byte_limit_evicts_retests_and_then_the_oldest_maps():
    byte_count = MAX_HISTORY_BYTES // 3
    records = [build_record(index, index, byte_count=byte_count) for index in range(4)]
    records.append(build_record(4, 4, kind="retest", byte_count=byte_count))
    assert select_expired_sweeps(records) == [0, 4]
