"""A worker frees its closed connections."""

import asyncio
import gc
import weakref
from collections import deque
from types import SimpleNamespace

import aiohttp
from aiohttp import web

from tests.agent.harness import use_virtual_time
from tests.api.harness import create_headers, serve_api, wait_until
from vantra.api import agent_socket, memory
from vantra.api.credentials import Role
from vantra.protocol.messages import AGENT_PATH


def count_sockets():
    return sum(type(item) is web.WebSocketResponse for item in gc.get_objects())


async def test_closed_sockets_are_freed_without_a_collection(tmp_path, monkeypatch, request):
    monkeypatch.setattr(agent_socket, "RELEASE_DELAY_SECONDS", 0.5)
    gc.collect()
    gc.disable()
    request.addfinalizer(gc.enable)
    initial_count = count_sockets()
    async with serve_api(tmp_path) as server, aiohttp.ClientSession(server.url) as session:
        for index in range(10):
            async with session.ws_connect(AGENT_PATH, headers=create_headers(Role.LOOP, f"loop-{index}")):
                assert count_sockets() > initial_count
        await wait_until(lambda: count_sockets() < initial_count + 5)


async def test_other_cycles_are_freed_periodically(tmp_path, monkeypatch, request):
    monkeypatch.setattr(memory, "CHECK_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(memory, "SERVER_COLLECTION_SECONDS", 0.5)
    gc.disable()
    request.addfinalizer(gc.enable)
    async with serve_api(tmp_path):
        cycle = deque()
        cycle.append(cycle)
        reference = weakref.ref(cycle)
        del cycle
        await wait_until(lambda: reference() is None)


@use_virtual_time
async def test_collection_waits_for_the_end_of_a_round(monkeypatch):
    collection_times, event_loop = [], asyncio.get_running_loop()
    monkeypatch.setattr(gc, "collect", lambda: collection_times.append(event_loop.time()))
    monkeypatch.setattr(memory.ctypes, "CDLL", lambda _: None)
    plan = SimpleNamespace(start=event_loop.time(), end=event_loop.time() + memory.MAX_DELAY_SECONDS + 100)
    coordinator = SimpleNamespace(
        service_clock=SimpleNamespace(get_time=event_loop.time, speed=1.0),
        rounds=SimpleNamespace(rounds={1: SimpleNamespace(index=SimpleNamespace(plan=plan))}),
    )
    metrics = SimpleNamespace(closed_socket_count=0)
    task = asyncio.create_task(memory.MemoryReclaimer(metrics, coordinator, is_serving=True).run())
    await asyncio.sleep(1)
    metrics.closed_socket_count = memory.MAX_UNCOLLECTED_SOCKETS
    await asyncio.sleep(plan.end + 20 - event_loop.time())
    task.cancel()
    assert len(collection_times) == 1 and collection_times[0] > plan.end
