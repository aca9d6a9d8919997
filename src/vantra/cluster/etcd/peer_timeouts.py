"""Set TCP timeouts on the peer sockets of the node's etcd process, and reset its stalled streams.

etcd 3.5 does not time out a silent Raft stream and has no option that makes it do so. After a partition,
a stream stays dead until TCP's next retransmission, which can take as long as the partition did. Until
then, the failure of another node loses the quorum. With the timeouts, etcd dials again instead.
Where the node may not access etcd's sockets, etcd dials through a proxy whose sockets have the timeouts.
"""

import asyncio
import ctypes
import errno
import logging
import os
import socket
import subprocess
import sys
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from vantra.cluster.config import NodeAddress
from vantra.cluster.etcd.peer_proxy import start_peer_proxy

SCAN_INTERVAL_SECONDS = 1.0
TIMEOUT_MILLISECONDS = 4000

# Linux 5.6 and newer. Python has no wrapper for the second, and conda's builds have none for the first.
_SYSTEM_CALL_NUMBERS = {"pidfd_open": 434, "pidfd_getfd": 438}
_FALLBACK_DELAY_SECONDS = 0.25  # Until the next address of a host name is tried, as in RFC 8305.

logger = logging.getLogger(__name__)


async def start_timeout_proxy(
    peers: Iterable[NodeAddress], version: tuple[int, ...]
) -> asyncio.Server | None:
    """Return the proxy for etcd of `version`, or None if it needs none. etcd 3.4 has its own timeouts."""
    if version < (3, 5) or sys.platform != "linux" or _can_access_child_sockets():
        return None
    routes = {urlsplit(peer.etcd_peer_url).netloc: (peer.host, peer.etcd_peer_port) for peer in peers}
    return await start_peer_proxy(routes, _set_timeouts, happy_eyeballs_delay=_FALLBACK_DELAY_SECONDS)


def _can_access_child_sockets() -> bool:
    with (
        socket.socket() as probe,
        subprocess.Popen(
            ["/bin/sh", "-c", "read line"], stdin=subprocess.PIPE, pass_fds=[probe.fileno()]
        ) as child,
    ):
        try:
            set_peer_timeouts(child.pid, -1, set())
        except OSError:
            return False
    return True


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
    return _visit_peer_sockets(pid, client_port, _set_timeouts, configured)


def reset_peer_streams(pid: int, client_port: int, peer_port: int) -> None:
    """Close the connections that the member dialed, so that its peers discard what they queued for it.

    A leader answers each heartbeat response of a member that it probes with up to 1 MiB of entries, and
    each linearizable read causes a heartbeat. A member that was paused thus gets gigabytes of duplicates.
    A snapshot arrives on an accepted connection, so its transfer continues.
    """

    def close_dialed_connection(connection: socket.socket) -> None:
        if connection.getsockname()[1] != peer_port:
            connection.shutdown(socket.SHUT_RDWR)

    with suppress(OSError):  # `maintain_peer_timeouts` reports a missing permission.
        _visit_peer_sockets(pid, client_port, close_dialed_connection, set())


def _visit_peer_sockets(
    pid: int, client_port: int, visit_socket: Callable[[socket.socket], None], visited: set[str]
) -> set[str]:
    if sys.platform != "linux":
        raise OSError(errno.ENOSYS, f"platform {sys.platform} has no pidfd_getfd")
    names = set()
    process_descriptor = _run_system_call("pidfd_open", pid, 0)
    try:
        for path in Path(f"/proc/{pid}/fd").iterdir():
            try:
                name = os.readlink(path)
                if name.startswith("socket:") and name not in visited:
                    with _duplicate_socket(process_descriptor, int(path.name)) as connection:
                        if _is_peer_socket(connection, client_port):
                            with suppress(OSError):  # It may be closed, or a listener that lacks an option.
                                visit_socket(connection)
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


def _run_system_call(name: str, *arguments: int) -> int:
    result: int = ctypes.CDLL(None, use_errno=True).syscall(_SYSTEM_CALL_NUMBERS[name], *arguments)
    if result < 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")
    return result


def _duplicate_socket(process_descriptor: int, target_descriptor: int) -> socket.socket:
    descriptor = _run_system_call("pidfd_getfd", process_descriptor, target_descriptor, 0)
    try:
        return socket.socket(fileno=descriptor)
    except OSError:
        os.close(descriptor)
        raise


def _is_peer_socket(connection: socket.socket, client_port: int) -> bool:
    if connection.family not in (socket.AF_INET, socket.AF_INET6) or connection.type != socket.SOCK_STREAM:
        return False
    ports = {connection.getsockname()[1]}
    with suppress(OSError):  # A listening or connecting socket has no peer.
        ports.add(connection.getpeername()[1])
    return client_port not in ports


def _set_timeouts(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 2)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, TIMEOUT_MILLISECONDS)
