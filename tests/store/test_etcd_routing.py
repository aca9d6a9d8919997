"""Requests leave a slow etcd member only for a faster one, and return."""

import asyncio
from collections import Counter

import pytest

from tests.agent.harness import use_virtual_time
from vantra.store.etcd_routing import REROUTE_SECONDS, RequestRouter


def create_router(latencies, aborted_endpoints):
    return RequestRouter(list(latencies), lambda x: asyncio.sleep(latencies[x]), aborted_endpoints.append)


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
    router = create_router(latencies, [])
    counts = await count_requests(router, latencies, 20)
    assert counts["own"] < 0.15 * counts.total()
    latencies["own"] = 0.01
    await asyncio.sleep(REROUTE_SECONDS)
    assert list(await count_requests(router, latencies, 5)) == ["own"]
    await router.close()


@use_virtual_time
async def test_requests_stay_when_the_quorum_is_slow():
    latencies = {"own": 0.3, "second": 0.29, "third": 0.31}
    router = create_router(latencies, [])
    assert list(await count_requests(router, latencies, 20)) == ["own"]
    await router.close()


@use_virtual_time
async def test_reads_are_aborted_only_on_a_member_that_falls_silent():
    latencies, aborted_endpoints = {"own": 0.2, "second": 0.01}, []
    router = create_router(latencies, aborted_endpoints)
    await count_requests(router, latencies, 1)
    assert router.choose_endpoint("own") == "second" and not aborted_endpoints
    latencies.update(own=0.01, second=2.5)
    await count_requests(router, latencies, 1)
    assert router.choose_endpoint("own") == "own" and aborted_endpoints == ["second"]
    await router.close()
