"""TCP timeouts reach a child's peer sockets, and no others."""

import errno
import os
import socket
import subprocess

import pytest

from vantra.cluster.peer_timeouts import TIMEOUT_MILLISECONDS, set_peer_timeouts


def test_only_peer_sockets_get_timeout():
    with (
        socket.create_server(("127.0.0.1", 0)) as peer_listener,
        socket.create_server(("127.0.0.1", 0)) as client_listener,
        socket.create_connection(peer_listener.getsockname()) as peer,
        socket.create_connection(client_listener.getsockname()) as client,
    ):
        peer.setblocking(False)
        sockets = [peer_listener, peer, client_listener, client]
        with subprocess.Popen(
            ["cat"], stdin=subprocess.PIPE, pass_fds=[item.fileno() for item in sockets]
        ) as child:
            try:
                set_peer_timeouts(child.pid, client_listener.getsockname()[1], set())
            except OSError as error:
                if error.errno in (errno.ENOSYS, errno.EPERM):
                    pytest.skip(f"pidfd_getfd is unavailable: {error}")
                raise
        timeouts = [item.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) for item in sockets]
        assert timeouts == [TIMEOUT_MILLISECONDS, TIMEOUT_MILLISECONDS, 0, 0]
        assert not os.get_blocking(peer.fileno())
