"""Resets a connection whose peer receives this node's packets while its own do not arrive.

Such a peer would take each frame for a sign of a working session. No close frame or FIN reaches it, because
after a retransmission timeout TCP sends only the oldest unacknowledged segment. An RST bypasses that queue.
`TCP_USER_TIMEOUT` would drop the connection without one.
"""

import asyncio
import fcntl
import socket
import struct
import sys
import termios
from contextlib import suppress

from vantra.agent.websocket import HEARTBEAT_SECONDS, IDLE_PONG_TIMEOUT_HEARTBEATS

# The network delay that an idle agent tolerates. Kernels acknowledge, so a busy process cannot exceed it.
ACKNOWLEDGEMENT_TIMEOUT_SECONDS = IDLE_PONG_TIMEOUT_HEARTBEATS * HEARTBEAT_SECONDS

_TCP_INFO = struct.Struct("2xB53xI")  # `tcpi_retransmits` and `tcpi_last_ack_recv` of Linux's `tcp_info`.
_LAST_DATA = struct.Struct("52xI")  # `tcpi_last_data_recv`.
_EMPTY_QUEUE = struct.pack("i", 0)
_ZERO_LINGER = struct.pack("ii", 1, 0)  # Makes `close` send an RST.


def reset_if_unacknowledged(transport: asyncio.Transport) -> None:
    """Reset `transport` if it retransmits, and has had no ACK for `ACKNOWLEDGEMENT_TIMEOUT_SECONDS`."""
    connection = transport.get_extra_info("socket")
    if sys.platform == "linux" and connection:
        with suppress(OSError, ValueError):  # The socket is closed.
            # uvloop creates a socket object for each `getsockopt`, which takes several system calls.
            if fcntl.ioctl(connection.fileno(), termios.TIOCOUTQ, _EMPTY_QUEUE) == _EMPTY_QUEUE:
                return
            information = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
            retransmission_count, milliseconds_since_ack = _TCP_INFO.unpack(information)
            if retransmission_count and milliseconds_since_ack >= 1000 * ACKNOWLEDGEMENT_TIMEOUT_SECONDS:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _ZERO_LINGER)
                transport.abort()


def has_recent_data(transport: asyncio.Transport, seconds: float) -> bool:
    """Return whether bytes have arrived within `seconds`. Only Linux tells, so it is False elsewhere."""
    connection = transport.get_extra_info("socket")
    if sys.platform == "linux" and connection:
        with suppress(OSError, ValueError):
            information = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA.size)
            return bool(_LAST_DATA.unpack(information)[0] < 1000 * seconds)
    return False
