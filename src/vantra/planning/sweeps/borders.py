"""What a partition may plan while it cannot hold every loop that it knows."""

from collections.abc import Mapping, Set

import msgspec
import numpy as np
from msgspec.structs import replace

from vantra.experiment.demand import NEIGHBOR_DTYPE, REQUEST_DTYPE, decode_payload
from vantra.fleet.topology import Topology
from vantra.planning.rounds.request import LoopConstraint
from vantra.protocol.verdicts import ReceiverDemand

# With more of its open pairs at a reserved border, a partition waits. See journal/border-costs.md.
MAX_BLOCKED_FRACTION = 0.8

_AWAITED = LoopConstraint(is_available=False, is_awaited=True)


def list_requesting_receivers(demands: Mapping[str, ReceiverDemand]) -> list[str]:
    """The others wait for a time of day or for a lag policy, so they need no border."""
    return [receiver for receiver, demand in demands.items() if decode_payload(demand.payload).requests]


def is_mostly_blocked(
    topology: Topology, demands: Mapping[str, ReceiverDemand], free_loops: Set[str]
) -> bool:
    """Return whether the receivers of `demands` should wait for their borders, instead of a partial round.

    The loops of such a round would hold again for the rest of their pairs, and it would delay the complete
    round by its length. A free receiver that needs this time of day does not wait.
    """
    resources = _list_exposed_resources(topology, free_loops)
    free = [x for name, x in demands.items() if resources.isdisjoint(topology.loops[name].resources)]
    free_count, open_count = (sum(x.open_count for x in row) for row in (free, demands.values()))
    is_blocked = open_count - free_count > MAX_BLOCKED_FRACTION * open_count
    return is_blocked and not any(x.required_windows for x in free)


def restrict_constraints(
    constraints: Mapping[str, LoopConstraint], free_loops: Set[str]
) -> dict[str, LoopConstraint]:
    """An offline or excluded loop keeps its constraint, so that its neighbors' holds still name it."""
    return {
        loop_id: _AWAITED if constraint.is_available and loop_id not in free_loops else constraint
        for loop_id, constraint in constraints.items()
    }


def restrict_demands(
    topology: Topology, demands: Mapping[str, ReceiverDemand], free_loops: Set[str]
) -> dict[str, ReceiverDemand]:
    """Defer the requests that need the hold of a loop outside of `free_loops`.

    A train needs every sender on its channel, since any could relay it (P6). Screening needs the noisy ones.
    """
    resources = _list_exposed_resources(topology, free_loops)
    return {
        receiver: demand
        if resources.isdisjoint(topology.loops[receiver].resources)
        else _defer_requests(topology, demand, free_loops)
        for receiver, demand in demands.items()
        if receiver in free_loops
    }


def _list_exposed_resources(topology: Topology, free_loops: Set[str]) -> set[str]:
    return {r for loop in topology.loops.values() if loop.id not in free_loops for r in loop.resources}


def _defer_requests(topology: Topology, demand: ReceiverDemand, free_loops: Set[str]) -> ReceiverDemand:
    loop, payload = topology.loops[demand.receiver], decode_payload(demand.payload)
    requests = np.frombuffer(payload.requests, REQUEST_DTYPE)
    neighbors = np.frombuffer(payload.neighbors, NEIGHBOR_DTYPE)
    senders = [index for index, x in enumerate(topology.list_senders(loop.id)) if x not in free_loops]
    noisy_channels = neighbors["channel"][neighbors["is_noisy"] & np.isin(neighbors["sender"], senders)]
    exposed_channels = [
        index
        for index, channel in enumerate(loop.channels)
        for resource in loop.get_channel_resources(channel)
        if any(x not in free_loops for x in topology.senders_by_resource[resource])
    ]
    is_deferred = (requests["cell_count"] > 0) & np.isin(requests["channel"], exposed_channels)
    is_deferred |= np.isin(requests["channel"], noisy_channels)
    payload = replace(payload, requests=requests[~is_deferred].tobytes())
    return replace(demand, payload=msgspec.msgpack.encode(payload))
