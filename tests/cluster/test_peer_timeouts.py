"""TCP timeouts and resets reach a child's peer sockets, and no others."""

import asyncio
import errno
import os
import socket
import subprocess
import sys
from contextlib import AsyncExitStack, contextmanager

import psutil
import pytest
from msgspec.structs import replace

from tests.cluster.harness import NodeCluster
from vantra.cluster.config import ClusterConfig, NodeAddress
from vantra.cluster.etcd import peer_timeouts
from vantra.cluster.etcd.peer_proxy import PROXIED_HOST
from vantra.cluster.etcd.peer_timeouts import TIMEOUT_MILLISECONDS, reset_peer_streams, set_peer_timeouts
from vantra.cluster.initialization import initialize_cluster
from vantra.cluster.local import allocate_addresses
from vantra.cluster.process import ManagedProcess


@contextmanager
def share_sockets(sockets):
    """Yield the pid of a child that has inherited `sockets`."""
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[x.fileno() for x in sockets]) as child:
        try:
            yield child.pid
        except OSError as error:
            if error.errno in (errno.ENOSYS, errno.EPERM):
                pytest.skip(f"pidfd_getfd is unavailable: {error}")
            raise


def test_only_peer_sockets_get_timeout():
    with (
        socket.create_server(("127.0.0.1", 0)) as peer_listener,
        socket.create_server(("127.0.0.1", 0)) as client_listener,
        socket.create_connection(peer_listener.getsockname()) as peer,
        socket.create_connection(client_listener.getsockname()) as client,
    ):
        peer.setblocking(False)
        sockets = [peer_listener, peer, client_listener, client]
        with share_sockets(sockets) as pid:
            set_peer_timeouts(pid, client_listener.getsockname()[1], set())
        timeouts = [item.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) for item in sockets]
        assert timeouts == [TIMEOUT_MILLISECONDS, TIMEOUT_MILLISECONDS, 0, 0]
        assert not os.get_blocking(peer.fileno())


def test_reset_closes_only_dialed_peer_connections():
    with (
        socket.create_server(("127.0.0.1", 0)) as peer_listener,
        socket.create_server(("127.0.0.1", 0)) as client_listener,
        socket.create_connection(peer_listener.getsockname()),
        peer_listener.accept()[0] as accepted,
        socket.create_connection(peer_listener.getsockname()) as dialed,
        socket.create_connection(client_listener.getsockname()) as client,
    ):
        with share_sockets([peer_listener, accepted, dialed, client]) as pid:
            client_port = client_listener.getsockname()[1]
            set_peer_timeouts(pid, client_port, set())  # Raises if the system call is unavailable.
            reset_peer_streams(pid, client_port, peer_listener.getsockname()[1])
        assert accepted.send(b"x") == client.send(b"x") == 1
        assert peer_listener.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN)
        with pytest.raises(BrokenPipeError):
            dialed.send(b"x")


async def test_dialed_connection_gets_timeout_through_proxy_without_the_system_call(monkeypatch):
    def refuse_system_call(name, *arguments):
        raise OSError(errno.EPERM, name)

    monkeypatch.setattr(peer_timeouts, "_run_system_call", refuse_system_call)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = listener.getsockname()
        peers = [NodeAddress("peer", address[0], 1, 2, address[1], 4)]
        assert await peer_timeouts.start_timeout_proxy(peers, (3, 4, 23)) is None
        proxy = await peer_timeouts.start_timeout_proxy(peers, (3, 5, 16))
        reader, writer = await asyncio.open_connection(*proxy.sockets[0].getsockname())
        writer.write(b"CONNECT 127.0.0.1:%d HTTP/1.1\r\n\r\n" % address[1])
        assert b" 200 " in await reader.readline()
        (descriptor,) = [x.fd for x in psutil.Process().net_connections() if x.raddr == address]
        with socket.socket(fileno=os.dup(descriptor)) as dialed:
            assert dialed.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == TIMEOUT_MILLISECONDS
        listener.accept()[0].close()
        await reader.read()  # etcd's end is closed with the dialed one.
        writer.close()
        proxy.close()


async def test_members_form_a_quorum_through_their_proxies(tmp_path):
    program = (
        "from vantra.cluster.etcd import member, peer_timeouts; "
        "member.read_etcd_version = lambda _: (3, 5, 7); "
        "peer_timeouts._can_access_child_sockets = lambda: False; "
        "from vantra.cli.main import main; main()"
    )
    async with AsyncExitStack() as resources:
        nodes = tuple(replace(node, host=PROXIED_HOST) for node in allocate_addresses(3, resources))
        cluster = NodeCluster(initialize_cluster(tmp_path, ClusterConfig(id="test", nodes=nodes)), resources)
        for index, config in enumerate(cluster.configs):
            command = [sys.executable, "-c", program, "node", config.directory, "--workers=0"]
            cluster.processes[index] = ManagedProcess("node", command, log_path=tmp_path / f"{index}.log")
            resources.callback(cluster.processes[index].kill)
            cluster.processes[index].start()
        await cluster.wait_for_voters(0, 1, 2)
        connections = psutil.Process(cluster.processes[0].pid).net_connections()
        assert any(x.raddr and x.raddr.port == nodes[1].etcd_peer_port for x in connections)
