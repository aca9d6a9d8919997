"""Spreads the members of the control etcd and of the data groups over the hosts of `vantra init`."""

from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from vantra.cluster.config import DataGroup, NodeAddress
from vantra.cluster.errors import ClusterError

DEFAULT_MEMBER_COUNT = 3
PORTS_PER_MEMBER = 3


def select_member_count(host_count: int, group_count: int, requested_count: int | None) -> int:
    """Return the number of members of each etcd. Without data groups, the default is every host."""
    default_count = DEFAULT_MEMBER_COUNT if group_count and host_count > 1 else host_count
    if (member_count := requested_count or default_count) > host_count:
        raise ClusterError(f"an etcd of {member_count} members needs as many hosts, got {host_count}")
    return member_count


def assign_data_groups(
    nodes: Sequence[NodeAddress], member_count: int, group_count: int
) -> tuple[DataGroup, ...]:
    """The first `member_count` of `nodes` run the control etcd, so they are the last to get a further member.

    A node's first member uses the node's own ports, and each other one the next free ports of its host.
    """
    control_nodes = nodes[:member_count]
    member_counts = Counter(control_nodes)
    last_ports: dict[str, int] = {}
    for node in nodes:
        last_ports[node.host] = max(last_ports.get(node.host, 0), node.recovery_port)

    def add_member(node: NodeAddress) -> NodeAddress:
        member_counts[node] += 1
        if member_counts[node] == 1:
            return node
        port = last_ports[node.host] = last_ports[node.host] + PORTS_PER_MEMBER
        if port > 65535:
            raise ClusterError(f"the data groups of host {node.host!r} need port {port}, which exceeds 65535")
        return replace(node, etcd_client_port=port - 2, etcd_peer_port=port - 1, recovery_port=port)

    groups = []
    for _ in range(group_count):
        ranked_nodes = sorted(nodes, key=lambda node: (member_counts[node], node in control_nodes))
        groups.append(DataGroup(tuple(map(add_member, ranked_nodes[:member_count]))))
    return tuple(groups)
