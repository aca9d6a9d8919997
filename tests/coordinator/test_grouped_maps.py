"""Queries on a map whose receivers are in several data groups."""

import asyncio
import random

import pytest

from tests.agent.harness import use_virtual_time
from tests.coordinator import test_map_reader
from tests.coordinator.map_harness import archive_map, list_names, open_nodes, save_random_map, save_row
from tests.coordinator.sweep_records import build_verdict
from vantra.coordinator.maps.undo_recorder import UndoRecorder
from vantra.coordinator.tasks import run_inline
from vantra.store.history import RETAINED_FULL_SWEEPS
from vantra.store.interface import CompactedError, Compare, Put, StoreUnavailableError
from vantra.store.memory import MemoryStore
from vantra.store.placement import compute_group_index
from vantra.store.snapshot_reads import CursorPin
from vantra.store.undo_log import UndoLog

GROUP_COUNT = 8
GROUP_INDEXES = {x: compute_group_index(x, GROUP_COUNT) for x in "abcm"}


class FailingGroup(MemoryStore):
    is_available = True

    def _check_revision(self, revision):
        if not self.is_available:
            raise StoreUnavailableError("no quorum")
        super()._check_revision(revision)


@pytest.fixture
def groups():
    assert len(set(GROUP_INDEXES.values())) >= 3
    return [FailingGroup() for _ in range(GROUP_COUNT)]


@pytest.fixture
async def nodes(groups):
    async with open_nodes(groups) as map_nodes:
        yield map_nodes


@pytest.mark.parametrize(
    "run_test",
    [
        test_map_reader.test_couplings_are_ranked_filtered_and_described,
        test_map_reader.test_pages_from_alternating_nodes_form_one_snapshot_while_the_map_changes,
        test_map_reader.test_export_has_every_field_of_every_verdict,
        test_map_reader.test_export_is_complete_with_a_small_buffer_and_releases_it_when_abandoned,
        test_map_reader.test_pair_cleared_at_a_reduced_amplitude_is_not_resolved,
    ],
)
async def test_queries_have_the_results_of_one_store(nodes, run_test):
    await run_test(nodes)


@pytest.mark.parametrize("sweep_id", [None, 1])
async def test_every_pair_has_a_status(nodes, sweep_id):
    await test_map_reader.test_every_pair_has_a_status_in_the_live_and_the_archived_map(nodes, sweep_id)


async def test_node_with_a_lagging_watch_returns_each_groups_last_save(nodes):
    revision = 0
    for version in range(1, 9):
        for receiver in "bcm":
            await save_row(nodes[0], receiver, build_verdict("a", receiver, 5.0, version=version))
            couplings = await nodes[1].maps.get_loop_couplings("a")
            assert {x.receiver: x.version for x in couplings.outgoing}[receiver] == version
            assert couplings.revision > revision
            revision = couplings.revision


async def test_revision_of_a_pair_does_not_decrease_between_groups(nodes):
    revisions = []
    for version in range(1, 4):
        await save_row(nodes[0], "b", build_verdict("a", "b", version=version))
        await nodes[0].store.commit([], [Put("heartbeat", b"")])
        revisions += [(await nodes[1].maps.get_pair("a", x)).revision for x in "bcm"]
    assert revisions == sorted(revisions) and len(set(revisions)) == 3


async def test_cursor_omits_the_first_couplings_of_a_group(nodes):
    await save_row(nodes[0], "b", build_verdict("a", "b", 9.0), build_verdict("c", "b", 8.0))
    first = await nodes[0].maps.list_couplings(limit=1)
    await save_row(nodes[0], "m", build_verdict("a", "m", 3.0))
    second = await nodes[1].maps.list_couplings(cursor=first.next_cursor)
    assert (list_names(second.items), second.revision) == (["cb"], first.revision)


async def test_unavailable_group_fails_only_the_reads_that_need_it(nodes, groups):
    await save_row(nodes[0], "b", build_verdict("a", "b", 5.0))
    for index, group in enumerate(groups):
        group.is_available = index == GROUP_INDEXES["b"]
    maps = nodes[1].maps
    assert (await maps.get_pair("a", "b")).verdict.version == 1
    first = await maps.list_loops(limit=3)
    assert [x.id for x in (await maps.list_loops(cursor=first.next_cursor)).items] == ["m", "z"]
    for read in (maps.list_couplings, maps.list_verdicts, lambda: maps.get_loop_couplings("a")):
        with pytest.raises(StoreUnavailableError):
            await read()


async def test_cursor_expires_with_the_revision_of_one_group(nodes, groups):
    await save_random_map(nodes[0], random.Random(1), 1)
    page = await nodes[0].maps.list_pairs(limit=1)
    assert len(list_names((await nodes[1].maps.list_pairs(cursor=page.next_cursor)).items)) == 8
    await save_random_map(nodes[0], random.Random(2), 2)
    group = groups[GROUP_INDEXES["m"]]
    await group.compact(group.revision)
    with pytest.raises(CompactedError):
        await nodes[0].maps.list_pairs(cursor=page.next_cursor)


@use_virtual_time
async def test_undo_log_continues_a_cursor_after_every_group_is_compacted(groups):
    log = UndoLog()
    async with open_nodes(groups, log) as (node, _):
        recorder = asyncio.create_task(UndoRecorder(node.store, log, run_inline).run())
        expected = await save_random_map(node, random.Random(1), 1)
        await asyncio.sleep(1)
        first = await node.maps.list_verdicts(limit=1)
        await CursorPin().renew(node.store)
        await save_random_map(node, random.Random(2), 2)
        await asyncio.sleep(3)
        for group in groups:
            await group.compact(group.revision)
        rest = await node.maps.list_verdicts(cursor=first.next_cursor)
        recorder.cancel()
    assert [(x.sender, x.receiver, x.version) for x in first.items + rest.items] == [
        (x.sender, x.receiver, 1) for x in expected
    ]


async def test_retention_deletes_the_shards_in_the_groups(nodes, groups):
    await save_random_map(nodes[0], random.Random(1), 1)
    for sweep_id in range(1, RETAINED_FULL_SWEEPS + 4):
        await archive_map(nodes[0], sweep_id)
    records = await nodes[0].history.delete_expired_sweeps(Compare("leader", 0))
    keys = [x.key for group in groups for x in (await group.get_range("history/")).entries]
    assert sorted(keys) == [f"history/map/{x.sweep.id:010d}" for x in records]
    assert len(keys) == len((await nodes[0].store.get_range("history/")).entries) == RETAINED_FULL_SWEEPS
