"""Route one local etcd member's outgoing peer connections.

etcd honours `HTTPS_PROXY`, so a member can get an HTTP CONNECT proxy with its own routes. A local cluster
uses that to cut the links of one source, and a node to set `peer_timeouts` on the dialed sockets.
"""

import asyncio
import re
import socket
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from typing import Any

# Go bypasses proxies for loopback addresses. This address is local too, needs no DNS, and is never dialled.
PROXIED_HOST = "0.0.0.0"

CONNECT_TIMEOUT_SECONDS = 2.0  # etcd's own timeout for a dial.

_CONNECT_PATTERN = re.compile(rb"CONNECT (\S+) ")
_BUFFER_BYTES = 256 * 1024


async def start_peer_proxy(
    routes: Mapping[str, tuple[str, int]],
    configure_socket: Callable[[socket.socket], None] | None = None,
    **connection_options: Any,
) -> asyncio.Server:
    """Connect each requested `HOST:PORT` in `routes` to the host and port that it maps to.

    `connection_options` go to `asyncio.open_connection`. uvloop, which runs the demo, accepts only some.
    """

    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # Python 3.11 logs an error for a connection handler that ends by cancellation.
        with closing(writer), suppress(OSError, EOFError, asyncio.LimitOverrunError, asyncio.CancelledError):
            match = _CONNECT_PATTERN.match(await reader.readuntil(b"\r\n\r\n"))
            if match is None or (target := routes.get(match[1].decode(errors="replace"))) is None:
                return
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                peer_reader, peer_writer = await asyncio.open_connection(*target, **connection_options)
            if configure_socket:
                configure_socket(peer_writer.get_extra_info("socket"))
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(_copy_stream(reader, peer_writer), _copy_stream(peer_reader, writer))

    return await asyncio.start_server(handle_connection, "127.0.0.1", 0)


def get_proxy_environment(proxy: asyncio.Server) -> dict[str, str]:
    return {"HTTPS_PROXY": f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"}


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(OSError):
        while (data := await reader.read(_BUFFER_BYTES)) and not writer.is_closing():
            writer.write(data)
            await writer.drain()
