"""TCP proxies on the directed links between local processes, which a partition blocks."""

import asyncio
import socket
from collections.abc import Coroutine
from contextlib import closing, suppress
from typing import Any

BUFFER_BYTES = 256 * 1024


class LinkProxies:
    """A blocked link passes nothing, not even a close. Like TCP, it delivers its data once it is healed."""

    def __init__(self) -> None:
        self._healed_events: dict[str, asyncio.Event] = {}  # By the name of each isolated process.
        self._tasks: set[asyncio.Task[None]] = set()

    def route_link(self, source: str, target: str, port: int) -> int:
        """Return a loopback port through which `source` reaches `port` of `target`."""
        listener = socket.create_server(("127.0.0.1", 0))
        self._start_task(self._serve_link(listener, (source, target), port))
        return int(listener.getsockname()[1])

    def isolate_process(self, name: str) -> None:
        self._healed_events.setdefault(name, asyncio.Event())

    def reconnect_process(self, name: str) -> None:
        self._healed_events.pop(name).set()

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _serve_link(self, listener: socket.socket, link: tuple[str, str], port: int) -> None:
        def accept_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            self._start_task(self._forward_connection(reader, writer, link, port))

        with closing(await asyncio.start_server(accept_connection, sock=listener)):
            await asyncio.Future()

    async def _forward_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, link: tuple[str, str], port: int
    ) -> None:
        with closing(writer), suppress(OSError):
            await self._wait_until_healed(link)
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(
                self._copy_stream(reader, target_writer, link), self._copy_stream(target_reader, writer, link)
            )

    async def _copy_stream(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, link: tuple[str, str]
    ) -> None:
        with closing(writer):
            with suppress(OSError):
                while data := await reader.read(BUFFER_BYTES):
                    await self._wait_until_healed(link)
                    if writer.is_closing():
                        return
                    writer.write(data)
                    await writer.drain()
            await self._wait_until_healed(link)

    async def _wait_until_healed(self, link: tuple[str, str]) -> None:
        while events := [self._healed_events[name] for name in link if name in self._healed_events]:
            await events[0].wait()
