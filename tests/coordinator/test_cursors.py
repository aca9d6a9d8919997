"""A cursor continues its own snapshot, or expires (M5)."""

import random

import pytest

from tests.coordinator.map_harness import archive_map, open_nodes, save_random_map, save_row
from tests.coordinator.sweep_records import build_verdict
from vantra.coordinator.membership.election import EPOCH_CODEC, EPOCH_KEY
from vantra.leasing.tokens import create_epoch
from vantra.store.interface import CompactedError, Put


async def save_history(nodes, unix_time):
    await nodes[0].store.commit([], [Put(EPOCH_KEY, EPOCH_CODEC.encode(create_epoch(unix_time, 0)))])
    await save_random_map(nodes[0], random.Random(unix_time), 1)


@pytest.mark.parametrize("name", ["couplings", "verdicts", "pairs", "loops", "resources"])
async def test_cursor_from_before_a_restore_expires(name):
    async with open_nodes() as nodes:
        await save_history(nodes, 1000)
        cursor = (await getattr(nodes[0].maps, f"list_{name}")(limit=1)).next_cursor
        assert (await getattr(nodes[1].maps, f"list_{name}")(cursor=cursor)).items
    async with open_nodes() as nodes:
        await save_history(nodes, 2000)
        with pytest.raises(CompactedError):
            await getattr(nodes[0].maps, f"list_{name}")(cursor=cursor)


async def test_cursor_of_changes_keeps_its_baseline():
    async with open_nodes() as nodes:
        await archive_map(nodes[0], 1)
        await save_row(nodes[0], "b", build_verdict("a", "b"), build_verdict("c", "b"))
        await archive_map(nodes[0], 2)
        first = await nodes[0].maps.list_changes(limit=1)
        await archive_map(nodes[0], 3)
        second = await nodes[1].maps.list_changes(cursor=first.next_cursor)
        assert (second.since, second.total_count, len(second.items)) == (1, 2, 1)
        assert second == await nodes[0].maps.list_changes(1, cursor=first.next_cursor)
        with pytest.raises(ValueError, match="since is 2"):
            await nodes[0].maps.list_changes(2, cursor=first.next_cursor)


async def save_restored_archives(node):
    """Archive three maps with 0, 1 and 2 couplings. A restore gives their records one revision."""
    for index in range(3):
        await save_row(node, "b", *(build_verdict(sender, "b") for sender in "ac"[:index]))
        await archive_map(node, index + 1)
    records = (await node.store.get_range("history/sweep/")).entries
    await node.store.commit([], [Put(entry.key, entry.value) for entry in records])


async def test_restored_archives_have_their_own_changes():
    async with open_nodes() as nodes:
        await save_restored_archives(nodes[0])
        for since, sweep_id in (3, 3), (1, 3), (2, 3), (1, 2), (1, 1):
            page = await nodes[0].maps.list_changes(since, sweep_id=sweep_id)
            assert page.total_count == sweep_id - since


async def test_restored_archives_have_their_own_cached_coverage(monkeypatch):
    monkeypatch.setattr("vantra.coordinator.maps.reader.is_count_cheap", lambda *_: False)
    async with open_nodes() as nodes:
        await save_restored_archives(nodes[0])
        counts = [(await nodes[0].maps.get_coverage(sweep_id=x)).coupled_count for x in (1, 2, 3)]
        assert counts == [0, 1, 2]
