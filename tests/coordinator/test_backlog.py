"""A round outlasts its report timeout while its observations are queued for the detector."""

import asyncio

from tests.agent.harness import use_virtual_time
from vantra.coordinator.analysis.backlog import STALL_TIMEOUT_SECONDS, Backlog, read_backlog_revision
from vantra.coordinator.sweeps.rounds import REPORT_GRACE_SECONDS
from vantra.store.memory import MemoryStore


@use_virtual_time
async def test_revision_rises_only_while_the_round_has_items_and_the_backlog_advances():
    store = MemoryStore()
    backlog = Backlog(store)
    task = asyncio.create_task(backlog.run())

    async def is_rising(round_id):
        revision = await read_backlog_revision(store, round_id)
        await asyncio.sleep(REPORT_GRACE_SECONDS)
        return await read_backlog_revision(store, round_id) > revision

    with backlog.track_item(1):
        with backlog.track_item(1), backlog.track_item(2):
            assert [await is_rising(x) for x in (1, 2, 3)] == [True, True, False]
        assert [await is_rising(x) for x in (1, 2)] == [True, False]
        await asyncio.sleep(STALL_TIMEOUT_SECONDS)
        assert not await is_rising(1)
        backlog.record_progress()
        assert await is_rising(1)
    assert not await is_rising(1)
    task.cancel()
