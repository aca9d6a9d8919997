"""Fleet versions as a snapshot and deltas."""

import random

import pytest
from msgspec.structs import replace

from vantra.fleet.difference import build_patch, compute_difference, compute_patch_difference
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.fleet.patch import FleetPatch
from vantra.fleet.topology import Topology
from vantra.store import fleet_records
from vantra.store.chunks import save_chunked
from vantra.store.fleet_queue import QueueRepository
from vantra.store.fleet_records import FleetDelta, FleetRecord, apply_deltas
from vantra.store.fleets import FLEET_CODEC, FleetHead, FleetRepository
from vantra.store.interface import CompactedError, Compare
from vantra.store.memory import MemoryStore
from vantra.store.migrations import migrate_keys

NO_FENCE = Compare("absent", 0)


def draw_fleet(rng):
    resources = rng.sample("pqrst", rng.randint(2, 5))

    def draw_loop(loop_id):
        own = tuple(rng.sample(resources, 2))
        channel = Channel(
            "x", rng.choice([None, own[:1]]), unit=rng.choice("VW"), max=rng.choice([None, 9.0])
        )
        return Loop(
            loop_id, own, (channel,), rng.choice([{}, {"u": Parameter(0.0, 1.0, rng.choice([2.0, 3.0]))}])
        )

    groups = rng.choice([(), (tuple(resources[:2]),)])
    loops = tuple(map(draw_loop, rng.sample("abcdefg", rng.randint(1, 7))))
    return Fleet(
        tuple(Resource(x, rng.choice("kl")) for x in resources), loops, Settings(exclusion_groups=groups)
    )


def build_delta(topology, fleet, previous_version, version):
    difference = compute_difference(topology.fleet, fleet)
    patch = build_patch(difference, fleet)
    assert compute_patch_difference(topology, patch) == difference
    invalidated_loops = difference.invalidated_senders, difference.invalidated_receivers
    return FleetDelta(version, previous_version, 100.0 * version, patch, *invalidated_loops)


def describe_indexes(topology):
    locks = {x: topology.list_locks(x) for x in topology.loop_ids}
    members = topology.senders_by_resource, topology.receivers_by_resource
    return topology.loop_ids, topology.resource_kinds, members, locks


@pytest.mark.parametrize("seed", range(5))
async def test_each_version_equals_its_fleet_however_it_is_loaded(seed):
    rng, repository = random.Random(seed), FleetRepository(MemoryStore())
    records = {1: FleetRecord(draw_fleet(rng))}
    await repository.activate_version(FleetHead(), 1, records[1], [])
    topology, previous_version = Topology(records[1].fleet), 1
    for version in range(3, 40, 2):
        fleet, old = draw_fleet(rng), topology
        delta = build_delta(topology, fleet, previous_version, version)
        await repository.activate_delta((await repository.load_head())[0], delta, [])
        records[version], topology = apply_deltas(records[previous_version], topology, [delta])
        assert compute_difference(topology.fleet, fleet).is_empty
        assert describe_indexes(topology) == describe_indexes(Topology(fleet))
        assert set(topology.list_changed_loops(old)) == delta.patch.loops.keys()
        previous_version = version
    for version, record in records.items():
        loaded = await repository.load_version(version)
        assert compute_difference(loaded.fleet, record.fleet).is_empty
        assert replace(loaded, fleet=record.fleet) == record
    with pytest.raises(CompactedError):
        await repository.load_version(4)
    await repository.save_snapshot(21, FLEET_CODEC.encode(records[21]), [])
    await repository.save_head(replace((await repository.load_head())[0], stored_versions=(21,)), [])
    await repository.delete_unused_versions([21], 21, NO_FENCE)
    assert (await repository.load_version(39)).sender_change_times == records[39].sender_change_times
    with pytest.raises(CompactedError):
        await repository.load_version(19)


def test_history_of_removed_loops_is_bounded(monkeypatch):
    monkeypatch.setattr(fleet_records, "MAX_DEPARTED_LOOP_COUNT", 3)
    loop = Loop("0", ("r",), (Channel("x"),), {"u": Parameter(0.0, 1.0, 2.0)})
    fleet = Fleet((Resource("r"),), (loop,))
    patches = [FleetPatch({str(x): None, str(x + 1): replace(loop, id=str(x + 1))}) for x in range(10)]
    deltas = [FleetDelta(x + 2, x + 1, float(x), patch) for x, patch in enumerate(patches)]
    record, _ = apply_deltas(FleetRecord(fleet), Topology(fleet), deltas)
    assert (
        list(record.probe_changes) == list(record.unit_changes) == list(record.earlier_digests) == list("789")
    )


async def test_pending_and_unreconciled_versions_of_an_earlier_format_are_migrated():
    rng, store = random.Random(0), MemoryStore()
    repository, fleets = FleetRepository(store), [draw_fleet(rng) for _ in range(3)]
    for version in (1, 2):
        await repository.save_snapshot(version, FLEET_CODEC.encode(FleetRecord(fleets[version - 1])), [])
    await save_chunked(store, "fleet/pending", FLEET_CODEC.encode(FleetRecord(fleets[2])))
    await repository.save_head(FleetHead(2, 5, 1, (1, 2)), [])
    for _ in range(2):
        await migrate_keys(store)
        queue, record = await QueueRepository(store).load_queue(), await repository.load_version(2)
        assert (queue.head.pending_version, queue.counter.version, list(queue.requests)) == (0, 5, [5])
        newest = Topology(record.fleet).apply_patch(queue.merge_patches()).fleet
        assert compute_difference(newest, fleets[2]).is_empty
        assert {record.get_neighborhood_version(loop) for loop in record.fleet.loops} == {2}
    assert await store.get("fleet/pending") is None
