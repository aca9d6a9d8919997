"""A worker returns the memory that it no longer uses."""

import asyncio
import gc
import mmap
import random
import ssl
import sys
import weakref
from collections import deque
from types import SimpleNamespace

import aiohttp
import pytest
import uvloop
from aiohttp import web

from tests.agent.harness import use_virtual_time
from tests.api.harness import create_headers, serve_api, wait_until
from vantra.api import agent_socket, listener, memory
from vantra.api.credentials import Role
from vantra.cluster.certificates import create_authority, issue_node_certificate
from vantra.protocol.messages import AGENT_PATH


def count_sockets():
    return sum(type(item) is web.WebSocketResponse for item in gc.get_objects())


def create_coordinator(plan):
    return SimpleNamespace(
        service_clock=SimpleNamespace(get_time=asyncio.get_running_loop().time, speed=1.0),
        rounds=SimpleNamespace(rounds={1: SimpleNamespace(outline=plan, is_loaded=True)}),
    )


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
    metrics = SimpleNamespace(closed_socket_count=0, agent_connection_count=0)
    task = asyncio.create_task(
        memory.MemoryReclaimer(metrics, create_coordinator(plan), is_serving=True).run()
    )
    await asyncio.sleep(1)
    metrics.closed_socket_count = memory.MAX_UNCOLLECTED_SOCKETS
    await asyncio.sleep(plan.end + 20 - event_loop.time())
    task.cancel()
    assert len(collection_times) == 1 and collection_times[0] > plan.end


@use_virtual_time
async def test_worker_with_many_connections_collects_only_after_its_memory_has_grown(monkeypatch):
    collections, usage = [], SimpleNamespace(ru_maxrss=1000)
    monkeypatch.setattr(gc, "collect", lambda: collections.append(usage.ru_maxrss))
    monkeypatch.setattr(memory.ctypes, "CDLL", lambda _: None)
    monkeypatch.setattr(memory.resource, "getrusage", lambda _: usage)
    metrics = SimpleNamespace(closed_socket_count=0, agent_connection_count=5000)
    coordinator = create_coordinator(SimpleNamespace(start=-100, end=-100))
    task = asyncio.create_task(memory.MemoryReclaimer(metrics, coordinator, is_serving=True).run())
    for usage.ru_maxrss in (1000, 1200, 1300, 1500):
        await asyncio.sleep(1)
        metrics.closed_socket_count += memory.MAX_UNCOLLECTED_SOCKETS
        await asyncio.sleep(2 * memory.SERVER_COLLECTION_SECONDS)
    task.cancel()
    assert collections == [1300]


@use_virtual_time
async def test_heap_is_trimmed_between_the_holds_of_rounds(monkeypatch):
    trim_times, event_loop = [], asyncio.get_running_loop()

    async def record_trim():
        trim_times.append(event_loop.time())

    monkeypatch.setattr(memory, "_trim_heap", record_trim)
    plan = SimpleNamespace(start=event_loop.time(), end=event_loop.time() + 3 * memory.TRIM_INTERVAL_SECONDS)
    metrics = SimpleNamespace(closed_socket_count=0, agent_connection_count=0)
    reclaimer = memory.MemoryReclaimer(metrics, create_coordinator(plan), is_serving=True)
    task = asyncio.create_task(reclaimer.run())
    await asyncio.sleep(5 * memory.TRIM_INTERVAL_SECONDS)
    task.cancel()
    assert trim_times and min(trim_times) > plan.end


@pytest.mark.skipif(sys.platform != "linux", reason="Other systems keep the content of released pages.")
def test_receive_buffer_of_a_tls_connection_is_released_after_the_handshake(tmp_path):
    authority = create_authority("test")
    key_pair = issue_node_certificate(authority, "node", [])
    (tmp_path / "node.pem").write_bytes(key_pair.certificate_pem + key_pair.key_pem)
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(tmp_path / "node.pem")
    client_context = ssl.create_default_context(cadata=authority.certificate_pem.decode())
    buffers, payload = [], random.Random(1).randbytes(2**20)

    class EchoProtocol(asyncio.Protocol):
        def connection_made(self, transport):
            self.data_received = transport.write
            buffer = transport.get_extra_info("uvloop.sslproto").get_buffer(0)
            buffer[:] = b"\xff" * len(buffer)  # As after earlier use of this memory.
            buffers.append(buffer)

    async def exchange_payload():
        (server,) = listener.open_listeners("127.0.0.1", 0)
        with server:
            task = asyncio.create_task(listener.accept_connections(server, EchoProtocol, server_context))
            reader, writer = await asyncio.open_connection(*server.getsockname(), ssl=client_context)
            await wait_until(lambda: buffers and bytes(buffers[0]).count(0xFF) < 2 * mmap.PAGESIZE)
            writer.write(payload)
            assert await reader.readexactly(len(payload)) == payload
            writer.close()
            await writer.wait_closed()
            task.cancel()
            await asyncio.wait([task])

    uvloop.run(exchange_payload())
