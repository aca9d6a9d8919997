"""A worker frees its closed connections."""

import gc
import weakref
from collections import deque

import aiohttp
from aiohttp import web

from tests.api.harness import create_headers, serve_api, wait_until
from vantra.api import memory
from vantra.api.credentials import Role
from vantra.protocol.messages import AGENT_PATH


def count_sockets():
    return sum(type(item) is web.WebSocketResponse for item in gc.get_objects())


async def test_closed_sockets_are_freed_without_an_automatic_collection(tmp_path, monkeypatch, request):
    monkeypatch.setattr(memory, "CHECK_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(memory, "MAX_UNCOLLECTED_SOCKETS", 10)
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
