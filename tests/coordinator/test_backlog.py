"""A round outlasts its report timeout while its observations are queued for the detector."""

import asyncio

from tests.agent.harness import use_virtual_time
from tests.coordinator.sweep_harness import DAY, SweepHarness
from vantra.coordinator.analysis.backlog import STALL_TIMEOUT_SECONDS, Backlog, read_backlog_revision
from vantra.coordinator.analysis.detector_service import DetectorService
from vantra.coordinator.sweeps.rounds import MAX_REPORT_TIMEOUT_SECONDS, REPORT_GRACE_SECONDS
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


def test_round_waits_for_observations_that_are_queued_past_its_timeout(monkeypatch):
    run_job, delay_seconds = DetectorService.run_job, 2 * MAX_REPORT_TIMEOUT_SECONDS

    async def run_job_after_backlog(*arguments):
        await asyncio.sleep(delay_seconds)
        return await run_job(*arguments)

    monkeypatch.setattr(DetectorService, "run_job", run_job_after_backlog)
    monkeypatch.setattr("vantra.coordinator.analysis.analyzer.LARGE_LOOP_COUNT", 0)
    monkeypatch.setattr("vantra.coordinator.analysis.backlog.STALL_TIMEOUT_SECONDS", 2 * delay_seconds)
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        counters = harness.nodes[0].coordinator.statistics.counters
        await harness.wait_until(lambda: counters["analyses_finished"] >= 3, "three analyses", DAY)
        assert (counters["observations_analyzed"], counters["observations_discarded"]) == (3, 0)
