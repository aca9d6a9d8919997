"""The etcd client in virtual time, with members that are slow, silent or busy."""

import asyncio
import random
from contextlib import asynccontextmanager, suppress

import pytest

from tests.agent.harness import get_time, use_virtual_time
from vantra.store.etcd import MAX_CONCURRENT_REQUESTS, EtcdStore
from vantra.store.etcd_gateway import EtcdGateway
from vantra.store.interface import Put, StoreUnavailableError
from vantra.store.traffic import ClassifiedStore, TrafficClass

FAST, SILENT = (0.005, 0.01), (1000.0, 1000.0)
# With flushes of 0.5 s, by method: the range of the latencies on etcd's leader, and on a follower.
SLOW_LEADER = {"kv/txn": (0.55, 2.5), "kv/range": (0.55, 3.3)}
SLOW_FOLLOWER = {"kv/txn": (2.0, 3.4), "kv/range": (2.0, 5.6)}
PUT = Put("key", b"")


class FakeResponse:
    status = 200

    async def __aenter__(self):
        pass

    async def __aexit__(self, *_):
        pass

    async def read(self):
        return b'{"header": {"revision": 1}, "succeeded": true, "responses": [{"response_range": {}}]}'


@pytest.fixture
def latencies(monkeypatch):
    """By endpoint: a range of seconds, or one for each method."""
    latencies, rng = dict.fromkeys("abc", FAST), random.Random(0)

    async def open_response(_, endpoint, method, *__):
        bounds = latencies[endpoint]
        await asyncio.sleep(rng.uniform(*(bounds[method] if isinstance(bounds, dict) else bounds)))
        return FakeResponse()

    monkeypatch.setattr(EtcdGateway, "open_response", open_response)
    return latencies


@asynccontextmanager
async def open_store():
    store = EtcdStore("abc")
    try:
        with suppress(StoreUnavailableError):
            await store.get("key")
        yield store
    finally:
        await store.close()


async def count_failures(store, seconds):
    """Send a read and a write twice a second, as a worker's heartbeats and polls do."""
    tasks = []
    for _ in range(2 * seconds):
        tasks += map(asyncio.create_task, (store.commit([], [PUT]), store.get("key")))
        await asyncio.sleep(0.5)
    return sum(isinstance(x, Exception) for x in await asyncio.gather(*tasks, return_exceptions=True))


@use_virtual_time
async def test_no_request_fails_when_all_members_become_slow(latencies):
    async with open_store() as store:
        latencies.update(a=SLOW_FOLLOWER, b=SLOW_LEADER, c=SLOW_FOLLOWER)
        assert await count_failures(store, 120) == 0


@use_virtual_time
async def test_client_that_starts_on_slow_members_selects_one(latencies):
    latencies.update(dict.fromkeys("abc", SLOW_FOLLOWER))
    async with open_store() as store:
        await count_failures(store, 5)
        assert await count_failures(store, 60) == 0


@pytest.mark.parametrize("own_latencies", [SILENT, SLOW_FOLLOWER])
@use_virtual_time
async def test_idle_client_leaves_a_single_slow_member_within_one_probe(latencies, own_latencies):
    async with open_store() as store:
        latencies["a"] = own_latencies
        await asyncio.sleep(2.1)
        for _ in range(100):
            assert not store._selector.is_selected("a")
            await asyncio.sleep(0.1)


@pytest.mark.parametrize(("silent_members", "max_seconds"), [("a", 2.6), ("abc", 4.1)])
@use_virtual_time
async def test_write_to_a_silent_member_fails_in_time(latencies, silent_members, max_seconds):
    async with open_store() as store:
        latencies.update(dict.fromkeys(silent_members, SILENT))
        start = get_time()
        with pytest.raises(StoreUnavailableError):
            await store.commit([], [PUT])
        assert get_time() - start < max_seconds


@pytest.mark.parametrize("traffic_class", [TrafficClass.CONTROL, TrafficClass.GUARDRAIL, TrafficClass.LEASE])
@use_virtual_time
async def test_safety_requests_wait_behind_no_saves_or_reads(latencies, traffic_class):
    async with open_store() as store:
        requests = (
            x
            for _ in range(50 * MAX_CONCURRENT_REQUESTS)
            for x in (store.commit([], [PUT]), store.get("key"))
        )
        burst, start = asyncio.gather(*requests), get_time()
        await asyncio.sleep(0)
        classified = ClassifiedStore(store, traffic_class)
        await asyncio.gather(classified.commit([], [PUT]), classified.get("key"))
        assert get_time() - start <= FAST[1] and not burst.done()
        await burst


@use_virtual_time
async def test_member_that_answers_requests_is_probed_only_after_they_stop(latencies, monkeypatch):
    open_response, methods = EtcdGateway.open_response, []

    def record_method(gateway, endpoint, method, *arguments):
        methods.append(method)
        return open_response(gateway, endpoint, method, *arguments)

    async with open_store() as store:
        monkeypatch.setattr(EtcdGateway, "open_response", record_method)
        for _ in range(50):
            await store.get("key")
            await asyncio.sleep(0.2)
        assert "kv/range" not in methods
        await asyncio.sleep(0.35)
        assert methods[-1] == "kv/range"
