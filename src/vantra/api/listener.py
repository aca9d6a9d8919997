"""Accepts connections at a limited rate, so that a burst of handshakes delays no lease.

The agents of a failed node reconnect together, and each handshake takes about 2 ms of the event loop. The
connections above the rate wait in the kernel's queue, where they cost nothing. A full queue would outlast the
clients' timeouts, so that no handshake completes. So one that has waited too long is closed instead.
"""

import asyncio
import errno
import logging
import math
import socket
import ssl
import struct
import sys
from collections.abc import Callable
from contextlib import suppress

from vantra.api.tls_buffers import release_receive_buffer
from vantra.coordinator.tasks import RequestTasks

logger = logging.getLogger(__name__)

LISTEN_BACKLOG = 4096
HANDSHAKES_PER_SECOND = 250
# Every worker applies the presence of every new session. So in a larger cluster, all nodes together keep the
# rate of this many. Otherwise that work would delay their heartbeats and pongs, and end further sessions.
FULL_RATE_NODE_COUNT = 6
# So many connections are exempt from that, which covers a worker's share of one failed node's agents.
FULL_RATE_HANDSHAKE_COUNT = 500
# In one turn of the event loop. With one, a busy worker falls far below the rate; with 25, grants come late.
BURST_HANDSHAKE_COUNT = 4
# A small fleet has too few agents for a long queue. So its worker keeps the rate in turns of up to 0.1 s.
MAX_BURST_HANDSHAKE_COUNT = 25
ERROR_DELAY_SECONDS = 1.0
MAX_QUEUE_SECONDS = 2.0  # Below the timeout of every client, and above the wait after one node's failure.
MAX_SHORT_QUEUE_LENGTH = HANDSHAKES_PER_SECOND
CLOSE_COST = 0.01  # Of a handshake.

_TCP_INFO = struct.Struct("24xI24xI")  # `tcpi_unacked` and `tcpi_last_data_recv` of Linux's `tcp_info`.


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


def _has_waited_too_long(listener: socket.socket, connection: socket.socket) -> bool:
    """A short queue is always served, because its wait was a stall of this process."""
    if sys.platform != "linux":
        return False
    (queue_length, _), (_, milliseconds) = (
        _TCP_INFO.unpack(x.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
        for x in (listener, connection)
    )
    return bool(queue_length > MAX_SHORT_QUEUE_LENGTH and milliseconds > 1000 * MAX_QUEUE_SECONDS)


async def accept_connections(
    listener: socket.socket,
    create_protocol: Callable[[], asyncio.Protocol],
    context: ssl.SSLContext | None,
    has_few_connections: Callable[[], bool] = lambda: False,
    count_nodes: Callable[[], int] = lambda: 1,
) -> None:
    event_loop, handshakes = asyncio.get_running_loop(), RequestTasks()

    async def complete_handshake(connection: socket.socket) -> None:
        with suppress(OSError):  # The transport has closed the socket.
            transport, _ = await event_loop.connect_accepted_socket(create_protocol, connection, ssl=context)
            release_receive_buffer(transport)

    listener.setblocking(False)
    due_time, shared_due_time, burst_count = 0.0, -math.inf, BURST_HANDSHAKE_COUNT
    try:
        while True:
            try:
                try:
                    connection, _ = listener.accept()  # uvloop's `sock_accept` always takes a turn.
                except BlockingIOError:
                    connection, _ = await event_loop.sock_accept(listener)
                    burst_count = BURST_HANDSHAKE_COUNT  # An empty queue accumulates no larger burst.
            except ConnectionError:
                continue
            except OSError as error:
                logger.warning("Cannot accept a connection: %s", error)
                await asyncio.sleep(ERROR_DELAY_SECONDS)
                continue
            if is_refused := _has_waited_too_long(listener, connection):
                connection.close()
            else:
                handshakes.start_task(complete_handshake(connection))
            now = event_loop.time()
            rate = HANDSHAKES_PER_SECOND * min(1.0, FULL_RATE_NODE_COUNT / count_nodes())
            due_time = max(due_time, now - burst_count / HANDSHAKES_PER_SECOND)
            due_time += (CLOSE_COST if is_refused else 1) / HANDSHAKES_PER_SECOND
            if not is_refused:
                shared_due_time = max(shared_due_time, now - FULL_RATE_HANDSHAKE_COUNT / rate) + 1 / rate
                due_time = max(due_time, shared_due_time)
            if due_time > now:
                await asyncio.sleep(due_time - now)
                burst_count = MAX_BURST_HANDSHAKE_COUNT if has_few_connections() else BURST_HANDSHAKE_COUNT
    finally:
        await handshakes.close()
