"""An operator's release frees only the quarantine that it was meant for."""

import asyncio
from unittest.mock import Mock

import pytest

from tests.agent.harness import get_time, use_virtual_time
from tests.coordinator.scripted_cluster import run_on_cluster
from tests.coordinator.test_leases import connect_senders, start_push
from vantra.api.pauses import BACKLOG_SECONDS, PauseMonitor
from vantra.protocol.sweeps import ConflictError


@run_on_cluster
async def test_release_with_an_earlier_token_leaves_a_later_quarantine(cluster):
    sender, _ = await connect_senders(cluster)
    _, grant = await start_push(cluster, sender, "a")
    await cluster.sleep_until(grant.expires_at + 300)
    quarantines = cluster.nodes[2].quarantines
    with pytest.raises(ConflictError, match=f"token={grant.token}"):
        await quarantines.release_quarantine("a", "operator", "checked", grant.token - 1)
    assert [x.token for x in await quarantines.list_quarantines()] == [grant.token]
    await quarantines.release_quarantine("a", "operator", "checked", grant.token)
    assert await quarantines.list_quarantines() == []


@run_on_cluster
async def test_release_that_may_precede_the_lease_needs_its_token(cluster):
    sender, _ = await connect_senders(cluster)
    _, grant = await start_push(cluster, sender, "a")
    await cluster.sleep_until(grant.expires_at + 300)
    quarantines = cluster.nodes[2].quarantines
    with pytest.raises(ConflictError, match="paused"):
        await quarantines.release_quarantine("a", "operator", "checked", max_age_seconds=1000)
    await quarantines.release_quarantine("a", "operator", "checked", max_age_seconds=100)
    assert await quarantines.list_quarantines() == []


@use_virtual_time
async def test_request_age_reaches_back_to_a_recent_pause():
    monitor = PauseMonitor()
    assert monitor.measure_request_age() == 0
    await asyncio.sleep(100)  # Without `run`, it is a pause.
    task = asyncio.create_task(monitor.run())
    await asyncio.sleep(5)
    assert monitor.measure_request_age() == pytest.approx(105)
    await asyncio.sleep(BACKLOG_SECONDS)
    assert monitor.measure_request_age() == 0
    task.cancel()


@pytest.mark.parametrize(("jump_seconds", "expected_age"), [(100, 105), (0.5, 0), (-100, 0)])
@use_virtual_time
async def test_request_age_includes_a_suspension_that_stopped_the_monotonic_clock(jump_seconds, expected_age):
    clock = Mock(speed=10, is_synchronized=True, get_time=lambda: 10 * get_time())
    monitor = PauseMonitor(clock)
    task = asyncio.create_task(monitor.run())
    await asyncio.sleep(5.5)
    clock.get_time = lambda: 10 * (get_time() + jump_seconds)
    await asyncio.sleep(4.5)
    assert monitor.measure_request_age() == pytest.approx(expected_age)
    await asyncio.sleep(BACKLOG_SECONDS)
    assert monitor.measure_request_age() == 0
    task.cancel()


@run_on_cluster
async def test_release_frees_no_later_lease_if_the_service_time_jumps_during_its_read(cluster):
    sender, _ = await connect_senders(cluster)
    node = cluster.nodes[2]
    suspended_at = node.service_clock.get_time_and_error()
    await asyncio.sleep(1)
    _, grant = await start_push(cluster, sender, "a")
    await cluster.sleep_until(grant.expires_at + 300)
    clock = node.quarantines._clock = Mock(wraps=node.service_clock, speed=node.service_clock.speed)
    clock.get_synchronized_time.side_effect = [suspended_at, node.service_clock.get_time_and_error()]
    with pytest.raises(ConflictError, match="paused"):
        await node.quarantines.release_quarantine("a", "operator", "checked")
