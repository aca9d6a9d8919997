"""Large fleet versions share their unchanged entries."""

import random
import tracemalloc

import pytest
from msgspec.structs import replace

from tests.store.test_fleet_versions import build_delta, describe_indexes, draw_fleet
from vantra.coordinator.fleet_version import FleetVersion
from vantra.fleet import layered_dict
from vantra.fleet.layered_dict import LayeredDict, list_changed_keys
from vantra.fleet.model import Channel, Fleet, Loop, Resource
from vantra.fleet.patch import FleetPatch
from vantra.fleet.topology import Topology
from vantra.store.chunks import decompress_value
from vantra.store.fleet_records import FleetDelta, FleetRecord, apply_deltas
from vantra.store.fleet_snapshots import FLEET_CODEC, compress_snapshot, decode_snapshot


def build_fleet(loop_count):
    loops = (Loop(f"l{x}", (f"r{x // 5}",), (Channel("x"),)) for x in range(loop_count))
    return Fleet(tuple(Resource(f"r{x}") for x in range(loop_count // 5)), tuple(loops))


@pytest.mark.parametrize("is_sorted", [False, True])
def test_each_copy_behaves_like_a_dictionary(is_sorted):
    rng, keys = random.Random(0), [f"{x:02}" for x in range(60)]
    base = {key: object() for key in keys[::2]}
    versions = [(LayeredDict(base, is_sorted), dict(base))]
    for _ in range(300):
        actual, expected = (x.copy() for x in rng.choice(versions[-3:]))
        for key in rng.choices(keys, k=3):
            if rng.random() < 0.5:
                actual[key] = expected[key] = object()
            else:
                assert actual.pop(key, None) is expected.pop(key, None)
        versions.append((actual, expected))
    for actual, expected in versions:
        items = sorted(expected.items()) if is_sorted else list(expected.items())
        assert list(actual.items()) == list(zip(actual, actual.values(), strict=True)) == items
        assert len(actual) == len(expected)
        assert [(x in actual, actual.get(x)) for x in keys] == [
            (x in expected, expected.get(x)) for x in keys
        ]
    for (old, old_dict), (new, new_dict) in zip(versions, versions[2:], strict=False):
        assert sorted(list_changed_keys(old, new)) == [x for x in keys if old_dict.get(x) != new_dict.get(x)]


@pytest.mark.parametrize("seed", range(5))
def test_layered_versions_equal_plain_ones(seed, monkeypatch):
    rng = random.Random(seed)
    record = FleetRecord(draw_fleet(rng))
    topology, version = Topology(record.fleet), FleetVersion(1, record)
    for number in range(2, 40):
        fleet = draw_fleet(rng)
        loops = tuple(replace(x, replaces=rng.choice([None, "y", "z"])) for x in fleet.loops)
        delta = build_delta(topology, fleet := replace(fleet, loops=loops), number - 1, number)
        record, topology = apply_deltas(record, topology, [delta])
        with monkeypatch.context() as patch:
            patch.setattr(layered_dict, "MIN_LAYERED_SIZE", 0)
            version = version.apply_deltas([delta])
        assert FLEET_CODEC.encode(version.build_record()) == FLEET_CODEC.encode(record)
        assert describe_indexes(version.topology) == describe_indexes(Topology(fleet))
        assert version.topology.replacing_ids == Topology(fleet).replacing_ids


def test_change_of_one_loop_allocates_far_less_than_an_index_of_the_fleet():
    fleet = build_fleet(50_000)
    versions = [FleetVersion(1, FleetRecord(fleet, loop_versions={x.id: 1 for x in fleet.loops}))]
    tracemalloc.start()
    for index, loop in enumerate(fleet.loops[:50]):
        patch = FleetPatch({loop.id: None, f"new{index}": replace(loop, id=f"new{index}")})
        versions.append(versions[-1].apply_deltas([FleetDelta(index + 2, index + 1, 0.0, patch)]))
    byte_count, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert byte_count / 50 < len(fleet.loops)  # A list of the ids alone has 8 bytes for each loop.


async def test_snapshot_that_is_encoded_in_batches_has_the_stored_format():
    record = FleetRecord(build_fleet(3000), join_times={"l1": 5.0})
    data = decompress_value(await compress_snapshot(record))
    assert FLEET_CODEC.decode(data) == await decode_snapshot(data) == record
