"""Queries on a stored map, through two nodes of which one has a lagging watch."""

import asyncio
import multiprocessing
import random

import pytest
from msgspec import to_builtins
from msgspec.structs import asdict, replace

from tests.coordinator.map_harness import (
    FLEET,
    archive_map,
    list_names,
    open_nodes,
    replace_fleet,
    save_random_map,
    save_row,
    yield_repeatedly,
)
from tests.coordinator.sweep_harness import build_fleet, build_loop
from tests.coordinator.sweep_records import build_state, build_verdict
from vantra.api.export_process import EncoderPool
from vantra.api.routes.export import encode_live_map
from vantra.coordinator.maps.export import MapExporter
from vantra.fleet.model import Channel
from vantra.protocol.sweeps import ConflictError, PairScope, SweepPolicy
from vantra.protocol.verdicts import EvidenceTrace, UndecidedReason
from vantra.protocol.views import CouplingFilter, PairStatus
from vantra.store.chunks import CHUNK_BYTES
from vantra.store.fleets import FleetRecord
from vantra.store.history import (
    LOOPS_PER_SHARD,
    MAX_HISTORY_BYTES,
)
from vantra.store.interface import CompactedError, Compare, Delete, Put
from vantra.store.receivers import COUPLING_HEAD_KEY, COUPLING_PREFIX


@pytest.fixture
async def nodes():
    async with open_nodes() as map_nodes:
        yield map_nodes


async def test_couplings_are_ranked_filtered_and_described(nodes):
    await save_row(nodes[0], "b", build_verdict("a", "b", 5.0, amplitude=0.5), build_verdict("c", "b", -9.0))
    await save_row(nodes[0], "c", build_verdict("a", "c", -7.0), build_verdict("b", "c", 0.0))
    await save_row(nodes[0], "m", build_verdict("b", "m", 2.0))
    for selection, expected in [
        (CouplingFilter(), ["cb", "ac", "ab", "bm"]),
        (CouplingFilter(harmful=True), ["ac", "ab", "bm"]),
        (CouplingFilter(harmful=False), ["cb"]),
        (CouplingFilter(owner="Facilities"), ["ac", "ab"]),
        (CouplingFilter(loop="c"), ["cb", "ac"]),
        (CouplingFilter(sender="a", receiver="b", resource="feed"), ["ab"]),
        (CouplingFilter(resource="water"), []),
    ]:
        page = await nodes[1].maps.list_couplings(selection)
        assert (list_names(page.items), page.total_count) == (expected, len(expected))
    couplings = await nodes[1].maps.get_loop_couplings("b")
    assert (list_names(couplings.incoming), list_names(couplings.outgoing)) == (["ab", "cb"], ["bm"])
    view = couplings.incoming[0]
    assert (view.push_values, view.percent, view.unit, view.resources) == ({"cap": 1.5}, 5.0, "W", ("feed",))


async def test_pages_from_alternating_nodes_form_one_snapshot_while_the_map_changes(nodes):
    rng, versions = random.Random(1), iter(range(1, 10_000))
    for _ in range(15):
        for method in ("list_couplings", "list_verdicts"):
            verdicts = await save_random_map(nodes[0], rng, next(versions))
            expected = [x for x in verdicts if x.coupled or method == "list_verdicts"]
            items, cursor = [], None
            while cursor or not items:
                page = await getattr(rng.choice(nodes).maps, method)(cursor=cursor, limit=2)
                items, cursor = items + page.items, page.next_cursor
                assert page.total_count in (None, len(expected))
                await save_random_map(nodes[0], rng, next(versions))
            assert sorted(list_names(items)) == sorted(list_names(expected))
            assert {item.version for item in items} == {expected[0].version}


async def test_cursor_of_a_compacted_snapshot_is_refused(nodes):
    await save_random_map(nodes[0], random.Random(1), 1)
    page = await nodes[0].maps.list_pairs(limit=1)
    await save_random_map(nodes[0], random.Random(2), 2)
    await nodes[0].store.compact(nodes[0].store.revision)
    with pytest.raises(CompactedError):
        await nodes[0].maps.list_pairs(cursor=page.next_cursor)


async def test_export_has_every_field_of_every_verdict(nodes):
    verdicts = await save_random_map(nodes[0], random.Random(1), 1)
    rows = [to_builtins(row) async for batch in nodes[1].maps.export_verdicts() for row in batch]
    assert rows == [
        asdict(x)
        | {
            "is_outdated": False,
            "token": x.token,
            "effects": [asdict(y) | {"rate_per_hour": None} for y in x.list_effects()],
            "rate_per_hour": None,
            "bounds": [],
            "earlier_bounds": [],
        }
        for x in verdicts
    ]


@pytest.mark.parametrize("sweep_id", [None, 1])
async def test_every_pair_has_a_status_in_the_live_and_the_archived_map(nodes, sweep_id):
    trace = EvidenceTrace("a", "b", "draw", 1, [1.0], [2.0], [(0.0, 1.0)])
    undecided = {"c": UndecidedReason.STUCK_SENSOR}
    await save_row(nodes[0], "b", build_verdict("a", "b"), traces=[trace], undecided=undecided)
    await save_row(nodes[0], "c", build_verdict("a", "c", 0.0, amplitude=0.5), open_senders=["a", "b"])
    await save_row(nodes[0], "m", build_verdict("a", "m", 0.0), build_verdict("b", "m"))
    if sweep_id:
        await archive_map(nodes[0], sweep_id)
        await save_row(nodes[0], "m", build_verdict("a", "m", version=2))
    maps = nodes[1].maps
    assert (await maps.get_resource_matrix("feed", sweep_id=sweep_id)).rows == ["-NN", "H-X", "RO-", "UCN"]
    assert (await maps.get_pair("a", "b", sweep_id=sweep_id)).trace == trace
    for name, *expected in [
        ("cb", PairStatus.UNDECIDED, False, UndecidedReason.STUCK_SENSOR),
        ("ac", PairStatus.UNCOUPLED_AT_REDUCED_AMPLITUDE, True, None),
        ("az", PairStatus.NO_SHARED_RESOURCE, False, None),
        ("ma", PairStatus.MONITOR_ONLY_SENDER, False, None),
    ]:
        pair = await maps.get_pair(*name, sweep_id=sweep_id)
        assert [pair.status, pair.is_open, pair.reason] == expected
    page = await maps.list_pairs(status=PairStatus.NOT_MEASURED, sweep_id=sweep_id)
    assert list_names(page.items) == ["ba", "ca", "cm"]
    pairs = await maps.get_loop_pairs("b", sweep_id=sweep_id)
    assert [x.status for x in pairs.outgoing] == [
        PairStatus.NOT_MEASURED,
        PairStatus.OPEN,
        PairStatus.COUPLED,
    ]


async def test_pair_cleared_at_a_reduced_amplitude_is_not_resolved(nodes):
    await save_row(nodes[0], "m", *(build_verdict(sender, "m") for sender in "abc"))
    await save_row(nodes[0], "b", build_verdict("a", "b", 0.0), build_verdict("c", "b"))
    await archive_map(nodes[0], 1)
    await save_row(
        nodes[0],
        "m",
        build_verdict("a", "m", 0.0, version=2),
        build_verdict("b", "m", 0.0, version=2, amplitude=0.5),
        build_verdict("c", "m", 5.2, version=2),
    )
    await save_row(
        nodes[0], "b", build_verdict("a", "b", 3.0, version=2), build_verdict("c", "b", 9.0, version=2)
    )
    first = await nodes[1].maps.list_changes(1, limit=2)
    changes = first.items + (await nodes[0].maps.list_changes(1, cursor=first.next_cursor)).items
    assert [(x.sender + x.receiver, x.kind) for x in changes] == [
        ("cb", "changed"),
        ("am", "resolved"),
        ("ab", "new"),
    ]
    assert changes[2].before_status is PairStatus.UNCOUPLED


async def test_search_treats_the_query_as_text(nodes):
    assert [loop.id for loop in (await nodes[1].maps.search_fleet("FACIL")).loops] == ["a"]
    assert [x.member_count for x in (await nodes[1].maps.search_fleet("fee")).resources] == [4]
    assert (await nodes[1].maps.search_fleet(".*")).loop_count == 0


async def test_invalid_requests_name_the_value_and_change_nothing(nodes):
    maps, sweeps, revision = nodes[0].maps, nodes[0].sweeps, nodes[0].store.revision
    for request, error_type, text in [
        (maps.list_couplings(cursor="../x"), ValueError, "cursor is '../x'"),
        (maps.list_pairs(limit=0), ValueError, "limit is 0"),
        (maps.get_loop_couplings("x"), LookupError, "loop 'x'"),
        (maps.list_couplings(CouplingFilter(owner="x")), LookupError, "owner 'x'"),
        (maps.get_resource_matrix("x"), LookupError, "resource 'x'"),
        (maps.get_pair("a", "a"), ValueError, "both 'a'"),
        (maps.list_changes(7), LookupError, "sweep 7"),
        (sweeps.retest_pairs(PairScope(pairs=(("a", "z"),))), ValueError, "'a' -> 'z'"),
        (sweeps.retest_pairs(PairScope(loops=("z",))), ValueError, "select no pair"),
        (sweeps.set_policy(SweepPolicy(excluded_loops=("x",))), ValueError, "excluded_loops has 'x'"),
        (sweeps.set_policy(SweepPolicy(weekly_hold_budget_seconds=-1.0)), ValueError, "is -1.0"),
        (nodes[0].fleets.apply_fleet(FLEET, expected_version=0), ConflictError, "version 1"),
    ]:
        with pytest.raises(error_type, match=text):
            await request
    assert nodes[0].store.revision == revision


async def test_matrix_does_not_attribute_a_coupling_to_another_shared_resource(nodes):
    channels = (Channel("draw", ("feed",), "minimize"), Channel("flow", ("water",)))
    fleet = build_fleet(
        [replace(build_loop(x, channels=channels), resources=("feed", "water")) for x in "ab"]
    )
    await replace_fleet(nodes[0], fleet)
    await save_row(nodes[0], "b", build_verdict("a", "b"))
    assert [(await nodes[1].maps.get_resource_matrix(x)).rows[1] for x in ("feed", "water")] == ["H-", "E-"]


async def test_export_is_complete_with_a_small_buffer_and_releases_it_when_abandoned(nodes):
    loop_ids = [*"abcde", *(f"r{index}" for index in range(600))]
    await replace_fleet(nodes[0], build_fleet(list(map(build_loop, loop_ids))))
    for index in range(600):
        await save_row(nodes[0], f"r{index}", *(build_verdict(x, f"r{index}", 0.0) for x in "abcde"))
    exporter, snapshot = MapExporter(nodes[0].store, 10_000), await nodes[0].snapshots.open_map(None)
    abandoned = exporter.export_rows(snapshot, False)
    await anext(abandoned)
    await yield_repeatedly(20)
    assert exporter.buffered_bytes > 0
    names = [name async for batch in exporter.export_rows(snapshot, False) for name in list_names(batch)]
    assert len(names) == len(set(names)) == 3000
    await abandoned.aclose()
    assert exporter.buffered_bytes == 0


async def test_read_does_not_share_a_store_request_that_was_sent_before_it_began(nodes):
    earlier = asyncio.create_task(nodes[1].maps.get_loop_couplings("b"))
    await yield_repeatedly(5)
    await save_row(nodes[0], "b", build_verdict("a", "b"))
    assert list_names((await nodes[1].maps.get_loop_couplings("b")).incoming) == ["ab"]
    assert (await earlier).incoming == []


@pytest.mark.parametrize("export_format", ["csv", "jsonl"])
async def test_child_processes_export_the_same_bytes_as_the_worker(nodes, export_format):
    receivers, repository = [f"r{index}" for index in range(400)], nodes[0].receivers
    await replace_fleet(nodes[0], build_fleet(list(map(build_loop, ["a", *receivers]))))
    for receiver in receivers:
        bounds = {random.Random(1).randbytes(2 * CHUNK_BYTES if receiver == "r200" else 10).hex(): ()}
        state = replace(build_state(receiver, [build_verdict("a", receiver, 0.0)]), undecided_bounds=bounds)
        await repository.save_receiver(await repository.load_receiver(receiver), state, None)
    pooled, inline = [
        b"".join(
            [
                x
                async for x in encode_live_map(
                    nodes[0].snapshots, nodes[0].maps.exporter, export_format, count
                )
            ]
        )
        for count in (0, 402)
    ]
    assert pooled == inline
    assert pooled.count(b"\n") == 400 + (export_format == "csv")


async def test_failed_export_process_leaves_the_encoding_to_the_worker():
    pool, other_children = EncoderPool("jsonl", FleetRecord(FLEET)), multiprocessing.active_children()
    assert await pool.encode_states([]) == b""
    (child,) = set(multiprocessing.active_children()).difference(other_children)
    child.kill()
    child.join()
    assert await pool.encode_states([]) is None
    await pool.aclose()


async def test_sharded_archive_is_read_by_pair_and_in_full_and_is_deleted(nodes):
    node, loop_ids = nodes[0], [f"x{index:04d}" for index in range(2 * LOOPS_PER_SHARD)]
    await replace_fleet(node, build_fleet([build_loop(x, f"r{i // 2}") for i, x in enumerate(loop_ids)]))
    effects = {(loop_ids[index ^ 1], loop_ids[index]): 1.0 + index for index in range(7)}
    for (sender, receiver), effect in effects.items():
        await save_row(node, receiver, build_verdict(sender, receiver, effect))
    await archive_map(node, 1)
    assert len((await node.store.get_range("history/map/")).entries) == 3
    for pair, effect in effects.items():
        assert (await node.maps.get_pair(*pair, sweep_id=1)).verdict.effect == effect
    assert (await node.maps.get_pair("x0006", "x0007", sweep_id=1)).status is PairStatus.NOT_MEASURED
    with pytest.raises(LookupError, match="unknown"):
        await node.maps.get_pair("x0006", "unknown", sweep_id=1)
    couplings = (await node.maps.list_couplings(sweep_id=1)).items
    assert {(x.sender, x.receiver): x.effect for x in couplings} == effects

    await archive_map(node, 2, MAX_HISTORY_BYTES)
    await node.history.delete_expired_sweeps(Compare("absent", 0))
    assert not (await node.store.get_range("history/map/0000000001")).entries


async def test_map_is_readable_after_a_write_that_changes_only_the_head(nodes):
    """The repair of a corrupt receiver without couplings deletes a key that does not exist."""
    await save_row(nodes[0], "b", build_verdict("a", "b", 5.0))
    await nodes[1].maps.list_couplings(CouplingFilter())
    await nodes[0].store.commit([], [Delete(COUPLING_PREFIX + "c"), Put(COUPLING_HEAD_KEY, b"")])
    for node in nodes:
        assert list_names((await node.maps.list_couplings(CouplingFilter())).items) == ["ab"]
