"""The growth of the connection pool in a burst of requests."""

import asyncio

import aiohttp
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from vantra.cluster.process import reserve_port
from vantra.store.etcd_connector import MAX_CONCURRENT_HANDSHAKES
from vantra.store.etcd_gateway import EtcdGateway, NotProposedError

REQUEST_COUNT = 40
TIMEOUT_SECONDS = 30


def start_requests(gateway, url, count=REQUEST_COUNT):
    return [
        asyncio.create_task(gateway.send_request(url, "kv/txn", {}, int, TIMEOUT_SECONDS))
        for _ in range(count)
    ]


async def test_burst_uses_the_open_connection_while_handshakes_are_slow(monkeypatch):
    async def handle_request(request):
        return web.json_response(1)

    async def stall_handshake(*arguments):
        await asyncio.Event().wait()

    gateway = EtcdGateway(None)
    async with RawTestServer(handle_request) as server:
        url = str(server.make_url(""))
        await asyncio.gather(*start_requests(gateway, url, 1))
        monkeypatch.setattr(aiohttp.TCPConnector, "_create_connection", stall_handshake)
        tasks = start_requests(gateway, url)
        completed = asyncio.as_completed(tasks)
        for _ in range(REQUEST_COUNT - MAX_CONCURRENT_HANDSHAKES):
            assert await next(completed) == 1
        assert sum(task.cancel() for task in tasks) == MAX_CONCURRENT_HANDSHAKES
        await gateway.close()


async def test_pool_grows_while_every_connection_is_busy():
    barrier = asyncio.Barrier(REQUEST_COUNT)

    async def handle_request(request):
        return web.json_response(await barrier.wait())

    gateway = EtcdGateway(None)
    async with RawTestServer(handle_request) as server:
        replies = await asyncio.gather(*start_requests(gateway, str(server.make_url(""))))
        await gateway.close()
    assert sorted(replies) == list(range(REQUEST_COUNT))


async def test_every_waiting_request_fails_if_the_member_refuses_connections():
    gateway = EtcdGateway(None)
    with reserve_port() as closed_port:
        tasks = start_requests(gateway, f"http://127.0.0.1:{closed_port.getsockname()[1]}")
        errors = await asyncio.gather(*tasks, return_exceptions=True)
    await gateway.close()
    assert {type(error) for error in errors} == {NotProposedError}
