"""Route one local etcd member's outgoing peer connections.

All members dial a peer at the same advertised URL, so a TCP proxy at that URL cannot cut the links of one
source. etcd honours `HTTPS_PROXY`, so each member gets an HTTP CONNECT proxy with its own routes.
"""

import asyncio
import re
from collections.abc import Mapping
from contextlib import closing, suppress

# Go bypasses proxies for loopback addresses. This address is local too, needs no DNS, and is never dialled.
PROXIED_HOST = "0.0.0.0"

_CONNECT_PATTERN = re.compile(rb"CONNECT \S+:(\d+) ")
_BUFFER_BYTES = 256 * 1024


async def start_peer_proxy(routes: Mapping[int, int]) -> asyncio.Server:
    """Connect each requested port in `routes` to the loopback port that it maps to."""

    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        # Python 3.11 logs an error for a connection handler that ends by cancellation.
        with closing(writer), suppress(OSError, EOFError, asyncio.LimitOverrunError, asyncio.CancelledError):
            match = _CONNECT_PATTERN.match(await reader.readuntil(b"\r\n\r\n"))
            if match is None or int(match[1]) not in routes:
                return
            peer_reader, peer_writer = await asyncio.open_connection("127.0.0.1", routes[int(match[1])])
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(_copy_stream(reader, peer_writer), _copy_stream(peer_reader, writer))

    return await asyncio.start_server(handle_connection, "127.0.0.1", 0)


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer), suppress(OSError):
        while (data := await reader.read(_BUFFER_BYTES)) and not writer.is_closing():
            writer.write(data)
            await writer.drain()
