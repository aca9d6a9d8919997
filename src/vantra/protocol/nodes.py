"""The nodes of a cluster, as operators see them."""

from enum import StrEnum

import msgspec


class NodeState(StrEnum):
    SERVING = "serving"
    DOWN = "down"  # It has no worker with a heartbeat, or its signing key is not the cluster's.
    DRAINING = "draining"
    DRAINED = "drained"  # It can stop without a void or a loss of evidence, or has stopped.


class NodeView(msgspec.Struct, frozen=True):
    name: str
    state: NodeState
    worker_count: int
    agent_count: int
    partition_count: int  # Of those whose agents are routed to it. 0 if any node serves any agent.
