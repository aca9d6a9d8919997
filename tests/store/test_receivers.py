"""P3 and P4 at the stored map."""

import random

import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_records import build_state, build_verdict
from vantra.protocol.verdicts import EvidenceTrace, UndecidedReason
from vantra.store.codec import Codec, StoredFormatError
from vantra.store.interface import MAX_REQUEST_BYTES, Compare, Delete, Put, StoreUnavailableError
from vantra.store.memory import MemoryStore
from vantra.store.pair_codes import compute_pair_codes
from vantra.store.receivers import (
    VERDICTS_PREFIX,
    ReceiverRepository,
    VerdictOrderError,
)
from vantra.store.verdict_parts import MAX_TOTAL_BYTES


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


async def test_save_rewrites_only_the_part_whose_verdicts_changed():
    repository, verdicts = ReceiverRepository(MemoryStore()), {}

    async def list_written_parts(senders, version):
        verdicts.update({x: build_verdict(x, "b", version=version) for x in senders})
        state = replace(build_state("b", [verdicts[x] for x in sorted(verdicts)]), open_senders=tuple("wxyz"))
        revision = await save_state(repository, state)
        entries = (await repository.store.get_range(VERDICTS_PREFIX)).entries
        return [entry.key for entry in entries if entry.revision == revision]

    assert await list_written_parts("xz", 1) == ["verdicts/b/0"]
    assert await list_written_parts("", 2) == []
    assert await list_written_parts("w", 3) == ["verdicts/b/1"]
    assert await list_written_parts("z", 4) == ["verdicts/b/0"]


async def test_every_revision_has_the_verdicts_that_were_saved():
    repository, rng, verdicts, saved = ReceiverRepository(MemoryStore()), random.Random(1), {}, {}
    for version in range(1, 100):
        verdicts = {x: verdict for x, verdict in verdicts.items() if rng.random() < 0.8 and version % 25}
        for sender in rng.sample("cdefghijk", rng.randrange(4)):
            channel = rng.randbytes(MAX_TOTAL_BYTES if rng.random() < 0.03 else 1).hex()
            verdicts[sender] = replace(build_verdict(sender, "b", version=version), channel=channel)
        state = build_state("b", [verdicts[x] for x in sorted(verdicts, reverse=rng.random() < 0.1)])
        saved[await save_state(repository, state)] = state
        assert (await repository.load_receiver("b")).state == state
    for revision, state in saved.items():
        assert await repository.load_map_states(["absent", "b"], revision=revision) == [state]
    await save_state(repository, build_state("b"))
    assert not (await repository.store.get_range(VERDICTS_PREFIX)).entries


async def test_record_whose_part_is_absent_is_refused(caplog):
    repository = ReceiverRepository(MemoryStore())
    await save_state(repository, build_state("b", [build_verdict(x, "b") for x in "ac"]))
    revision = await repository.store.commit([], [Delete("verdicts/b/1")])
    with pytest.raises(StoredFormatError, match="verdicts of receiver 'b'"):
        await repository.load_map_states(["b"], revision=revision)
    assert not caplog.records
    stored = await repository.load_receiver("b")
    assert (
        "'receiver/b': the verdicts of a receiver are absent" in caplog.text and stored.encoded.is_recovered
    )
    # Both verdicts are coupled, so the row of couplings has the one that the absent part had.
    assert list(stored.state.verdicts) == [build_verdict(x, "b") for x in "ac"]


@pytest.mark.parametrize(("key", "senders"), [("receiver/b", "acd"), ("verdicts/b/0", "ad")])
async def test_save_replaces_a_corrupt_state_with_its_intact_verdicts(key, senders):
    repository = ReceiverRepository(MemoryStore())
    verdicts = [replace(build_verdict(x, "b"), coupled=x == "a") for x in "acd"]
    await save_state(repository, build_state("b", verdicts))
    await repository.store.commit([], [Put(key, b"\x01\xc1")])
    await save_state(repository, (await repository.load_receiver("b")).state)
    (state,) = await repository.load_map_states(["b"], revision=repository.store.revision)
    assert list(state.verdicts) == [x for x in verdicts if x.sender in senders]
    assert list((await repository.load_pair_codes(["b"]))[0]) == list(senders)


async def test_recovered_state_has_at_least_the_version_of_its_lost_verdicts():
    repository = ReceiverRepository(MemoryStore())
    for version in (1, 2, 3):
        verdict = replace(build_verdict("a", "b", version=version), coupled=False)
        await save_state(repository, build_state("b", [verdict]))
    await repository.store.commit(
        [], [Put("receiver/b", b"\x01\xc1"), Delete(VERDICTS_PREFIX, is_prefix=True)]
    )
    state = (await repository.load_receiver("b")).state
    assert not state.verdicts and state.version >= 3


async def test_uncoupled_verdict_of_an_absent_part_is_not_claimed():
    repository = ReceiverRepository(MemoryStore())
    verdicts = [replace(build_verdict(x, "b"), coupled=False) for x in "ac"]
    await save_state(repository, build_state("b", verdicts))
    await repository.store.commit([], [Delete("verdicts/b/1")])
    state = (await repository.load_receiver("b")).state
    assert list(state.verdicts) == verdicts[:1]
    await save_state(repository, state)
    assert list((await repository.load_pair_codes(["b"]))[0]) == ["a"]
