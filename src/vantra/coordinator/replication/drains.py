"""Operators' view of the nodes, and their requests to drain and resume one."""

from collections import Counter

from vantra.coordinator.audit import AuditLog
from vantra.coordinator.membership.election import HEARTBEAT_CODEC, NODE_PREFIX
from vantra.coordinator.membership.node_registry import DRAIN_CODEC, DRAIN_PREFIX, Drain, NodeRegistry
from vantra.coordinator.replication.peers import Peers
from vantra.documents.errors import format_value
from vantra.protocol.nodes import NodeState, NodeView
from vantra.protocol.sweeps import ConflictError
from vantra.store.interface import Compare, Delete, Put, Store
from vantra.store.mirror import load_prefix, load_readable


class NodeDrains:
    """Each method raises `LookupError` for an unknown node."""

    def __init__(self, store: Store, registry: NodeRegistry, peers: Peers, audit: AuditLog) -> None:
        self._store = store
        self._registry = registry
        self._peers = peers
        self._audit = audit

    async def list_nodes(self) -> list[NodeView]:
        drains = await load_readable(self._store, DRAIN_PREFIX, DRAIN_CODEC.decode)
        heartbeats = await load_readable(self._store, NODE_PREFIX, HEARTBEAT_CODEC.decode)
        partition_counts = Counter(x for names in self._registry.placement.nodes.values() for x in names)
        views = []
        for name in sorted({*self._peers.node_names, *drains}, key=lambda x: (len(x), x)):
            workers = [x for x in heartbeats.values() if x.node_name == name and not x.is_refusing]
            worker_count = sum(x.is_server for x in workers)
            agent_count = sum(x.session_count for x in workers)
            if (drain := drains.get(name)) is None:
                state = NodeState.SERVING if worker_count else NodeState.DOWN
            elif not workers or (
                drain.has_copied_evidence and not agent_count and all(x.is_draining for x in workers)
            ):
                state = NodeState.DRAINED
            else:
                state = NodeState.DRAINING
            views.append(NodeView(name, state, worker_count, agent_count, partition_counts[name]))
        return views

    async def drain_node(self, name: str, actor: str = "") -> None:
        """Raises `ConflictError` if no other node serves."""
        while True:
            page = await load_prefix(self._store, DRAIN_PREFIX)
            nodes = await self._find_nodes(name)
            if nodes[name].state in (NodeState.DRAINING, NodeState.DRAINED):
                return
            revisions = {entry.key: entry.revision for entry in page.entries}
            others = [x for x, node in nodes.items() if x != name and node.state is NodeState.SERVING]
            if not others:
                raise ConflictError(f"no other node than {name} serves, so its agents could not move")
            compares = [Compare(key := DRAIN_PREFIX + x, revisions.get(key, 0)) for x in (name, others[0])]
            puts = [Put(DRAIN_PREFIX + name, DRAIN_CODEC.encode(Drain()))]
            if await self._store.commit(compares, [*puts, self._audit.build_put(actor, "drain_node", name)]):
                return

    async def resume_node(self, name: str, actor: str = "") -> None:
        if (await self._find_nodes(name))[name].state in (NodeState.DRAINING, NodeState.DRAINED):
            record = self._audit.build_put(actor, "resume_node", name)
            await self._store.commit([], [Delete(DRAIN_PREFIX + name), record])

    async def _find_nodes(self, name: str) -> dict[str, NodeView]:
        nodes = {node.name: node for node in await self.list_nodes()}
        if name not in nodes:
            raise LookupError(f"node {format_value(name)} is not one of {', '.join(nodes)}")
        return nodes
