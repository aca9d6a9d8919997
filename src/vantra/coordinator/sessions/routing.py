"""Decides which nodes should serve an agent. Any worker can serve any agent, so no promise depends on it."""

import asyncio
import math
import statistics
from collections.abc import Iterable, Mapping
from urllib.parse import quote

from vantra.coordinator.membership.election import HEARTBEAT_CODEC, NODE_PREFIX
from vantra.coordinator.membership.node_registry import NodeRegistry, Placement
from vantra.coordinator.replication.peers import Peers
from vantra.coordinator.tasks import Observable, retry_store_errors
from vantra.coordinator.timing import CoordinatorTiming
from vantra.fleet.model import Loop
from vantra.planning.sweeps.partitions import find_partition_number
from vantra.planning.sweeps.placement import rank_nodes
from vantra.protocol.messages import Hello, compute_endpoint_id
from vantra.store.interface import Store
from vantra.store.mirror import load_readable
from vantra.store.partitions import load_partitions


class AgentRouter(Observable[[]]):
    """Listeners are called when the node that should serve an agent may have changed."""

    def __init__(self, store: Store, registry: NodeRegistry, peers: Peers, timing: CoordinatorTiming) -> None:
        super().__init__()
        self._store = store
        self._registry = registry
        self._peers = peers
        self._timing = timing
        self._endpoint_ids = {name: compute_endpoint_id(name) for name in peers.node_names}
        self._placement = Placement()
        self._assignment: Mapping[str, int] = {}  # That of `_placement`, or a later one.
        self._has_changed = asyncio.Event()
        registry.add_listener(self._has_changed.set)
        peers.add_listener(self._has_changed.set)

    @property
    def is_draining(self) -> bool:
        """The last node that runs serves agents even if an operator has asked it to drain."""
        peers = self._peers
        return peers.node_name in peers.draining_names and not peers.live_names <= peers.draining_names

    @property
    def has_routes(self) -> bool:
        """Whether any agent of this node may belong on another."""
        return self.is_draining or bool(self._placement.nodes)

    def set_endpoints(self, urls: Mapping[str, str]) -> None:
        """Record the API address of each node, by name. Until then, the names count as the addresses."""
        self._endpoint_ids = {name: compute_endpoint_id(url) for name, url in urls.items()}
        self._has_changed.set()

    def serves_resources(self, resources: Iterable[str]) -> bool:
        """Return whether the agents on one of `resources` are routed to this node, or to any."""
        nodes, own_name = self._placement.nodes, self._peers.node_name
        numbers = {self._assignment[x] for x in resources if x in self._assignment} if nodes else ()
        return not numbers or any(own_name in nodes.get(number, (own_name,)) for number in numbers)

    def list_nodes(self, loop: Loop, hello: Hello) -> list[str]:
        """Return the loop's nodes that its agent can dial now, with the one that should serve it first."""
        if not (hello.endpoint_ids and self._placement.nodes):
            return []
        peers = self._peers
        names = [
            name
            for name in self._placement.nodes.get(find_partition_number(loop, self._assignment), ())
            if name in peers.live_names
            and name not in peers.draining_names
            and self._endpoint_ids.get(name) in hello.endpoint_ids
        ]
        return rank_nodes(loop.id, names)

    def build_route(self, loop: Loop, hello: Hello) -> tuple[int, ...]:
        """Return the ids of the other endpoints that the agent should try first."""
        return tuple(
            self._endpoint_ids[x] for x in self.list_nodes(loop, hello) if x != self._peers.node_name
        )

    def is_misrouted(self, loop: Loop, hello: Hello) -> bool:
        return self.list_nodes(loop, hello)[:1] not in ([], [self._peers.node_name])

    def is_on_route(self, loop: Loop, hello: Hello) -> bool:
        return self._peers.node_name in self.list_nodes(loop, hello)

    def build_local_route(self, loop: Loop, hello: Hello) -> tuple[int, ...]:
        """Return a route that leads back to this node, where the kernel chooses a worker anew."""
        return (self._endpoint_ids[self._peers.node_name], *self.build_route(loop, hello))

    async def load_mean_worker_load(self) -> float:
        """Return the mean session count of this node's serving workers."""
        name = self._peers.node_name
        heartbeats = await load_readable(
            self._store, NODE_PREFIX + quote(name, safe=""), HEARTBEAT_CODEC.decode
        )
        counts = [x.session_count for x in heartbeats.values() if x.node_name == name and x.is_server]
        return statistics.fmean(counts or [math.inf])

    async def run(self) -> None:
        while True:
            await self._has_changed.wait()
            self._has_changed.clear()
            placement = self._registry.placement
            if not placement.nodes:
                self._assignment = {}
            elif placement.assignment_revision != self._placement.assignment_revision:
                record = await retry_store_errors(
                    lambda: load_partitions(self._store), self._timing.retry_seconds
                )
                self._assignment = record.assignment if record else {}
            self._placement = placement
            self._notify_listeners()
