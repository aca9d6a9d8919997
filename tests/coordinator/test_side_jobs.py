"""No failure of a side job ends a worker."""

import asyncio

import pytest

from tests.agent.harness import get_time, use_virtual_time
from tests.coordinator.scripted_cluster import run_on_cluster
from vantra.coordinator.diagnosis.recommendations import Recommendations
from vantra.coordinator.maintenance import Maintenance
from vantra.coordinator.maps.snapshots import MapSnapshots
from vantra.coordinator.tasks import supervise_job
from vantra.protocol.messages import LeaseGranted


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


@pytest.mark.parametrize("service_type", [Maintenance, Recommendations, MapSnapshots])
def test_node_grants_leases_while_a_side_job_keeps_failing(monkeypatch, service_type):
    async def raise_error(*arguments):
        raise UnicodeError

    @run_on_cluster
    async def acquire_lease(cluster):
        await cluster.start_fleet()
        sender = await cluster.connect_agent(0, "a")
        (experiment,) = await cluster.save_round("a")
        assert isinstance(await sender.acquire_lease(experiment), LeaseGranted)

    monkeypatch.setattr(service_type, "run", raise_error)
    acquire_lease()
