"""Set TCP timeouts on the sockets of the node's etcd process.

etcd 3.5 does not time out a silent Raft stream and has no option that makes it do so. After a partition,
a stream stays dead until TCP's next retransmission, which can take as long as the partition did. Until
then, the failure of another node loses the quorum. With the timeouts, etcd dials again instead.
"""

import asyncio
import ctypes
import errno
import logging
import os
import socket
import sys
from contextlib import suppress
from pathlib import Path

SCAN_INTERVAL_SECONDS = 1.0
TIMEOUT_MILLISECONDS = 4000

_SYS_PIDFD_GETFD = 438  # Linux 5.6 and newer; Python has no wrapper.

logger = logging.getLogger(__name__)


async def maintain_peer_timeouts(pid: int, client_port: int) -> None:
    configured: set[str] = set()
    try:
        while True:
            configured = set_peer_timeouts(pid, client_port, configured)
            await asyncio.sleep(SCAN_INTERVAL_SECONDS)
    except (ProcessLookupError, FileNotFoundError):
        return
    except OSError as error:
        logger.warning("cannot set timeouts on etcd's sockets, so partitions may heal slowly: %s", error)


def set_peer_timeouts(pid: int, client_port: int, configured: set[str]) -> set[str]:
    """Configure the TCP sockets that are not on `client_port`. Return `configured` for the next call."""
    if sys.platform != "linux":
        raise OSError(errno.ENOSYS, f"platform {sys.platform} has no pidfd_getfd")
    names = set()
    process_descriptor = os.pidfd_open(pid)
    try:
        for path in Path(f"/proc/{pid}/fd").iterdir():
            try:
                name = os.readlink(path)
                if name.startswith("socket:") and name not in configured:
                    with _duplicate_socket(process_descriptor, int(path.name)) as connection:
                        _configure_socket(connection, client_port)
                names.add(name)
            except OSError as error:
                if error.errno not in (
                    errno.ENOENT,
                    errno.EBADF,
                    errno.ENOTSOCK,
                ):  # Closed since the listing.
                    raise
    finally:
        os.close(process_descriptor)
    return names


def _duplicate_socket(process_descriptor: int, target_descriptor: int) -> socket.socket:
    libc = ctypes.CDLL(None, use_errno=True)
    descriptor = libc.syscall(_SYS_PIDFD_GETFD, process_descriptor, target_descriptor, 0)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), f"pidfd_getfd: {os.strerror(ctypes.get_errno())}")
    try:
        return socket.socket(fileno=descriptor)
    except OSError:
        os.close(descriptor)
        raise


def _configure_socket(connection: socket.socket, client_port: int) -> None:
    if connection.family not in (socket.AF_INET, socket.AF_INET6) or connection.type != socket.SOCK_STREAM:
        return
    ports = {connection.getsockname()[1]}
    with suppress(OSError):  # A listening or connecting socket has no peer.
        ports.add(connection.getpeername()[1])
    if client_port not in ports:
        with suppress(OSError):  # A Multipath TCP listener may lack an option.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 2)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, TIMEOUT_MILLISECONDS)
