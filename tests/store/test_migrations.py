"""The migration of the stores that `test_stored_format` describes."""

import itertools

import msgspec
import pytest
from msgspec.structs import replace

from tests.store.test_stored_format import RELEASES, get_fixture_directory
from vantra.detection.evidence import decode_evidence
from vantra.protocol.verdicts import ReceiverState, Verdict
from vantra.simulation.virtual.snapshot import load_snapshot
from vantra.store.chunks import load_chunked, save_chunked
from vantra.store.codec import Codec
from vantra.store.interface import Compare, Put, StoreUnavailableError
from vantra.store.items import build_bundle
from vantra.store.memory import MemoryStore
from vantra.store.migrations import migrate_keys
from vantra.store.receiver_states import RECORD_CODEC, EncodedState, decode_state
from vantra.store.receivers import ReceiverRepository, decode_couplings, encode_couplings
from vantra.store.sweeps import StaleStateError
from vantra.store.verdict_parts import decode_record, encode_record

STATE_CODEC = Codec(ReceiverState)


class FailingStore(MemoryStore):
    remaining_commit_count = -1

    async def commit(self, compares, operations):
        if not self.remaining_commit_count:
            raise StoreUnavailableError("the node has crashed")
        self.remaining_commit_count -= 1
        return await super().commit(compares, operations)


async def load_store(release):
    store = FailingStore()
    for entry in load_snapshot(get_fixture_directory(release)).entries:
        await store.commit([], [Put(entry.key, entry.value)])
    return store


async def read_values(store):
    return {entry.key: entry.value for entry in (await store.get_range("")).entries}


async def load_state(store):
    return (await ReceiverRepository(store).load_receiver("b")).state


@pytest.mark.parametrize("release", RELEASES)
async def test_migration_that_crashes_at_any_write_ends_with_the_same_values(release):
    await migrate_keys(expected := await load_store(release))
    for commit_count in itertools.count():
        store = await load_store(release)
        store.remaining_commit_count = commit_count
        try:
            await migrate_keys(store)
            break
        except StoreUnavailableError:
            store.remaining_commit_count = -1
        await migrate_keys(store)
        assert await read_values(store) == await read_values(expected)
    assert commit_count > 0
    revision = store.revision
    await migrate_keys(store)
    assert store.revision == revision
    obsolete = ("evidence/", "trials/", "coupling-copy/", "format/")
    assert not [key for key in await read_values(store) if key.startswith(obsolete)]


@pytest.mark.parametrize("release", RELEASES)
async def test_migration_writes_nothing_after_its_compare_is_false(release):
    store = await load_store(release)
    values = await read_values(store)
    with pytest.raises(StaleStateError):
        await migrate_keys(store, [Compare("absent", 1)])
    assert await read_values(store) == values


@pytest.mark.parametrize("release", ["f012e28", "e847266", "3c45936b_format_1"])
async def test_budgets_of_format_1_remain(release):
    store = await load_store(release)
    record = STATE_CODEC.decode((await load_chunked(store, "receiver/b")).value)
    old = msgspec.msgpack.decode(record.evidence)
    pairs, pool = (old["pairs"], old["false_alarm_pool"]) if release == "e847266" else (old[1], old[3])
    await migrate_keys(store)
    evidence = decode_evidence(await load_state(store))
    assert [[x.sender, x.false_alarm_budget, x.amplitude] for x in evidence.pairs] == [x[:3] for x in pairs]
    assert evidence.false_alarm_pool == pool
    assert bool(evidence.channels) == (release != "f012e28")


async def test_verdict_regains_the_fields_that_a_node_of_format_1_has_dropped():
    store = await load_store("3c45936b_format_1")
    state = STATE_CODEC.decode((await load_chunked(store, "receiver/b")).value)
    couplings = decode_couplings((await store.get("coupling/b")).value)
    field_count = Verdict.__struct_fields__.index("effects")
    stripped = [Verdict(*msgspec.structs.astuple(x)[:field_count]) for x in state.verdicts]
    stripped[1] = newer = replace(stripped[1], version=state.version + 1)
    put = Put("coupling/b", encode_couplings(stripped[:1]))
    value = STATE_CODEC.encode(replace(state, verdicts=tuple(stripped)))
    await save_chunked(store, "receiver/b", value, operations=[put])
    await migrate_keys(store)
    assert couplings[0].effects
    assert (await load_state(store)).verdicts == (couplings[0], newer)
    assert decode_couplings((await store.get("coupling/b")).value) == couplings


async def test_bundle_with_evidence_of_format_1_is_not_read():
    """A release of format 2 saved such evidence unchanged if it only closed the receiver's pairs."""
    store = await load_store("3c45936b")
    repository = ReceiverRepository(store)
    parts = (await repository.load_map_entries(["b"]))[0].verdict_parts
    record = decode_record(RECORD_CODEC, (await load_chunked(store, "receiver/b")).value, parts)
    bundle = build_bundle("evidence-root/b", [msgspec.msgpack.encode([[], [], b"", 0.0])])
    record = replace(record, evidence_root=bundle.root, durable_channels=msgspec.msgpack.encode([]))
    await save_chunked(store, "receiver/b", encode_record(RECORD_CODEC, record, parts))
    await migrate_keys(store)
    encoded = (await repository.load_receiver("b")).encoded
    state = decode_state(EncodedState(encoded.compressed_record, bundle, encoded.verdict_parts))
    assert (state.evidence, state.verdicts) == (record.evidence, record.verdicts)


@pytest.mark.parametrize("key", ["receiver/b", "verdicts/b/0", "demand/b", "coupling-copy/b"])
async def test_corrupt_value_costs_no_coupling(key):
    store = await load_store("3c45936b_format_1")
    couplings = decode_couplings((await store.get("coupling/b")).value)
    await store.commit([], [Put(key, b"\x01\xc1")])
    await migrate_keys(store)
    assert [x for x in (await load_state(store)).verdicts if x.coupled] == couplings
