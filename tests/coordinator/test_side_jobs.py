"""No failure of a side job ends a worker."""

import asyncio

from tests.agent.harness import get_time, use_virtual_time
from vantra.coordinator.tasks import supervise_job


@use_virtual_time
async def test_failed_job_restarts_with_a_bounded_backoff():
    start_times = []

    async def raise_error():
        raise UnicodeError

    async def run_job():
        start_times.append(get_time())
        if len(start_times) < 9:
            async with asyncio.TaskGroup() as group:
                group.create_task(raise_error())

    await supervise_job(run_job)
    assert start_times == [0, 1, 3, 7, 15, 31, 63, 123, 183]


@use_virtual_time
async def test_job_that_fails_during_its_cancellation_is_not_restarted():
    async def run_job():
        try:
            await asyncio.sleep(100)
        finally:
            raise OSError

    task = asyncio.create_task(supervise_job(run_job))
    await asyncio.sleep(1)
    task.cancel()
    await asyncio.sleep(1)
    assert task.cancelled()
