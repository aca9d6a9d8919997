"""P3 and P4 at the stored map."""

import random

import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_records import build_state, build_verdict
from vantra.protocol.verdicts import EvidenceTrace, UndecidedReason
from vantra.store.codec import Codec, StoredFormatError
from vantra.store.interface import MAX_REQUEST_BYTES, Compare, Put, StoreUnavailableError
from vantra.store.memory import MemoryStore
from vantra.store.pair_codes import compute_pair_codes
from vantra.store.receivers import ReceiverRepository, VerdictOrderError


class DelayingStore(MemoryStore):
    """The first write times out, and commits when `deliver_write` is called."""

    delayed_write = None

    async def commit(self, compares, operations):
        if self.delayed_write is None:
            self.delayed_write = compares, operations
            raise StoreUnavailableError("timeout")
        return await super().commit(compares, operations)

    async def deliver_write(self):
        return await super().commit(*self.delayed_write)


async def save_state(repository, state, **options):
    return await repository.save_receiver(await repository.load_receiver("b"), state, None, **options)


@pytest.mark.parametrize("commits_before_retry", [True, False])
async def test_write_with_unknown_outcome_and_its_retry_commit_exactly_once(commits_before_retry):
    store = DelayingStore()
    repository, state = ReceiverRepository(store), build_state("b", [build_verdict("a", "b")])
    with pytest.raises(StoreUnavailableError):
        await save_state(repository, state)
    stored = await repository.load_receiver("b")
    writes = [store.deliver_write(), repository.save_receiver(stored, state, None)]
    revisions = [await write for write in (writes if commits_before_retry else reversed(writes))]
    assert [revision is not None for revision in revisions] == [True, False]
    assert (await repository.load_receiver("b")).state == state


async def test_failed_compare_writes_nothing():
    store = MemoryStore()
    options = {"compares": [Compare("round", 5)], "operations": [Put("report", b"")]}
    assert (
        await save_state(ReceiverRepository(store), build_state("b", [build_verdict("a", "b")]), **options)
        is None
    )
    assert (await store.get_range("")).entries == []


@pytest.mark.parametrize(
    "fields", [{"version": 4}, {"version": 5, "effect": 1.0}, {"version": 6, "tokens": (9,)}]
)
async def test_older_verdict_cannot_replace_a_newer_one(fields):
    repository, verdict = ReceiverRepository(MemoryStore()), build_verdict("a", "b", version=5, tokens=(10,))
    await save_state(repository, build_state("b", [verdict]))
    with pytest.raises(VerdictOrderError, match="'a' -> 'b'"):
        await save_state(repository, build_state("b", [replace(verdict, **fields)]))
    assert (await repository.load_receiver("b")).state.verdicts == (verdict,)


async def test_state_and_traces_beyond_the_transaction_limits_are_saved_and_later_removed():
    store, rng = MemoryStore(), random.Random(1)
    repository = ReceiverRepository(store)
    verdicts = [build_verdict(f"s{index}", "b") for index in range(300)]
    readings = [rng.random() for _ in range(1500)]
    traces = [EvidenceTrace(x.sender, "b", "draw", x.token, readings, readings, []) for x in verdicts]
    state = replace(
        build_state("b", verdicts), undecided_bounds={rng.randbytes(2 * MAX_REQUEST_BYTES).hex(): ()}
    )
    assert await save_state(repository, state, traces=traces)
    assert (await repository.load_receiver("b")).state == state
    assert [await repository.load_trace(verdict) for verdict in verdicts] == traces
    assert await repository.load_trace(replace(verdicts[0], tokens=(99,))) is None

    await save_state(repository, build_state("b", [replace(x, coupled=False, version=2) for x in verdicts]))
    assert [x.key for x in (await store.get_range("")).entries] == [
        "coupling/~head",
        "evidence-root/b",
        "receiver/b",
        "status/b",
    ]


def test_unknown_format_version_is_refused():
    with pytest.raises(StoredFormatError, match="format version 2"):
        Codec(int).decode(b"\x02\x01")


def test_stored_codes_of_reasons_are_stable():
    reasons = {
        "a": UndecidedReason.LOOP_OFFLINE,
        "c": UndecidedReason.INCONCLUSIVE,
        "d": UndecidedReason.BLACKOUT,
    }
    assert compute_pair_codes(build_state("b", undecided=reasons)) == {"a": 8, "c": 56, "d": 72}


async def test_trace_of_any_size_does_not_prevent_a_save():
    repository, rng = ReceiverRepository(MemoryStore()), random.Random(0)
    state = build_state("b", [build_verdict("a", "b")])
    trace = EvidenceTrace("a", "b", "c", 1, [], [rng.random() for _ in range(MAX_REQUEST_BYTES // 5)], [])
    assert await save_state(repository, state, traces=[trace])
    assert (await repository.load_receiver("b")).state == state
