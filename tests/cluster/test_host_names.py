"""A node listens on the addresses that its host name may resolve to."""

import socket

import pytest
from msgspec.structs import replace

from vantra.api.listener import open_listeners
from vantra.cluster.config import ClusterConfig
from vantra.cluster.etcd.recovery_rules import NodeReport
from vantra.cluster.etcd.reports import ReportExchange
from vantra.cluster.initialization import initialize_cluster, parse_addresses
from vantra.cluster.process import reserve_port


@pytest.fixture
def port():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError as error:
        pytest.skip(f"IPv6 is unavailable: {error}")
    with reserve_port() as reservation:
        yield reservation.getsockname()[1]


async def test_node_with_a_host_name_listens_on_both_families(tmp_path, port):
    (address,) = parse_addresses(["node.test"], 7400)
    cluster = ClusterConfig(id="test", nodes=(replace(address, recovery_port=port),))
    (config,) = initialize_cluster(tmp_path, cluster)
    async with ReportExchange(config, NodeReport()):
        for host in ("127.0.0.1", "::1"):
            socket.create_connection((host, port)).close()
    listeners = open_listeners(config.bind_host, 0)
    assert {listener.family for listener in listeners} == {socket.AF_INET, socket.AF_INET6}
    for listener in listeners:
        listener.close()
