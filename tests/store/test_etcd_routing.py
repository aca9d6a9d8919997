"""Requests leave a slow etcd member only for a faster one, and return."""

import asyncio
from collections import Counter

import pytest

from tests.agent.harness import use_virtual_time
from vantra.store.etcd_routing import REROUTE_SECONDS, RequestRouter


async def count_requests(router, latencies, seconds):
    """Send 100 requests a second, and return their count by endpoint."""
    counts = Counter()

    async def send_request():
        counts[endpoint := router.choose_endpoint("own")] += 1
        with router.track_request(endpoint):
            await asyncio.sleep(latencies[endpoint])

    async with asyncio.TaskGroup() as group:
        for _ in range(round(100 * seconds)):
            group.create_task(send_request())
            await asyncio.sleep(0.01)
    return counts


@pytest.mark.parametrize("second_seconds", [0.01, 1000.0])
@use_virtual_time
async def test_requests_avoid_a_slow_member_until_it_recovers(second_seconds):
    latencies = {"own": 0.3, "second": second_seconds, "third": 0.01}
    router = RequestRouter(list(latencies), lambda endpoint: asyncio.sleep(latencies[endpoint]))
    counts = await count_requests(router, latencies, 20)
    assert counts["own"] < 0.15 * counts.total()
    latencies["own"] = 0.01
    await asyncio.sleep(REROUTE_SECONDS)
    assert list(await count_requests(router, latencies, 5)) == ["own"]
    await router.close()


@use_virtual_time
async def test_requests_stay_when_the_quorum_is_slow():
    latencies = {"own": 0.3, "second": 0.29, "third": 0.31}
    router = RequestRouter(list(latencies), lambda endpoint: asyncio.sleep(latencies[endpoint]))
    assert list(await count_requests(router, latencies, 20)) == ["own"]
    await router.close()
