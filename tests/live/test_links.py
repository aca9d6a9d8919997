import asyncio
from contextlib import AsyncExitStack, closing

from vantra.simulation.live.links import LinkProxies


async def test_partition_blocks_only_the_isolated_process_until_healed():
    received = asyncio.Queue()

    async def read_lines(reader, writer):
        with closing(writer):
            async for line in reader:
                received.put_nowait(line)
            received.put_nowait(b"closed")

    links = LinkProxies()
    async with AsyncExitStack() as resources, asyncio.timeout(60):
        server = await resources.enter_async_context(await asyncio.start_server(read_lines, "127.0.0.1", 0))
        resources.push_async_callback(links.close)
        writers = {}
        for name in ("isolated", "healthy"):
            port = links.route_link(name, "server", server.sockets[0].getsockname()[1])
            _, writers[name] = await asyncio.open_connection("127.0.0.1", port)
            resources.callback(writers[name].close)
            writers[name].write(b"connected\n")
            assert await received.get() == b"connected\n"

        links.isolate_process("isolated")
        writers["isolated"].write(b"delayed\n")
        writers["isolated"].close()
        for _ in range(3):
            writers["healthy"].write(b"delivered\n")
            assert await received.get() == b"delivered\n"

        links.reconnect_process("isolated")
        assert [await received.get(), await received.get()] == [b"delayed\n", b"closed"]
