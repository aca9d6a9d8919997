"""Accepts connections at a limited rate, so that a burst of handshakes delays no lease.

The agents of a failed node reconnect together, and each handshake takes about 2 ms of the event loop. The
connections above the rate wait in the kernel's queue, where they cost nothing.
"""

import asyncio
import errno
import logging
import socket
import ssl
from collections.abc import Callable
from contextlib import suppress

from vantra.api.tls_buffers import release_receive_buffer
from vantra.coordinator.tasks import RequestTasks

logger = logging.getLogger(__name__)

LISTEN_BACKLOG = 4096
HANDSHAKES_PER_SECOND = 250
# In one turn of the event loop. With one, a busy worker falls far below the rate; with 25, grants come late.
BURST_HANDSHAKE_COUNT = 4
ERROR_DELAY_SECONDS = 1.0


def open_listeners(host: str, port: int) -> list[socket.socket]:
    """Return a listening socket for each address of `host`, where "" is all. The workers share the port."""
    addresses = socket.getaddrinfo(host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE)
    listeners = []
    for family, *_, address in set(addresses):
        try:
            listeners.append(
                socket.create_server(address, family=family, backlog=LISTEN_BACKLOG, reuse_port=True)
            )
        except OSError as error:
            if host or error.errno not in (errno.EAFNOSUPPORT, errno.EADDRNOTAVAIL):
                raise
    return listeners


async def _accept_connection(listener: socket.socket) -> socket.socket:
    try:
        return listener.accept()[0]  # uvloop's `sock_accept` always takes a turn of the event loop.
    except BlockingIOError:
        return (await asyncio.get_running_loop().sock_accept(listener))[0]


async def accept_connections(
    listener: socket.socket, create_protocol: Callable[[], asyncio.Protocol], context: ssl.SSLContext | None
) -> None:
    event_loop, handshakes = asyncio.get_running_loop(), RequestTasks()

    async def complete_handshake(connection: socket.socket) -> None:
        with suppress(OSError):  # The transport has closed the socket.
            transport, _ = await event_loop.connect_accepted_socket(create_protocol, connection, ssl=context)
            release_receive_buffer(transport)

    listener.setblocking(False)
    due_time = 0.0
    try:
        while True:
            try:
                connection = await _accept_connection(listener)
            except ConnectionError:
                continue
            except OSError as error:
                logger.warning("Cannot accept a connection: %s", error)
                await asyncio.sleep(ERROR_DELAY_SECONDS)
                continue
            handshakes.start_task(complete_handshake(connection))
            now = event_loop.time()
            due_time = max(due_time, now - BURST_HANDSHAKE_COUNT / HANDSHAKES_PER_SECOND)
            due_time += 1 / HANDSHAKES_PER_SECOND
            if due_time > now:
                await asyncio.sleep(due_time - now)
    finally:
        await handshakes.close()
