"""The cluster's nodes, and their drains."""

from vantra.api.routing import OPERATORS, READERS, RequestContext, RouteTable
from vantra.api.schemas import Acknowledgment, Identifier, Input
from vantra.protocol.nodes import NodeView

routes = RouteTable()


class NodeSelection(Input, frozen=True):
    name: Identifier


@routes.register_route("GET", "/v1/nodes", READERS)
async def list_nodes(context: RequestContext) -> list[NodeView]:
    """List the nodes with their states and their counts of workers, agents and partitions."""
    return await context.coordinator.drains.list_nodes()


@routes.register_route("POST", "/v1/nodes/drain", OPERATORS)
async def drain_node(context: RequestContext, body: NodeSelection) -> Acknowledgment:
    """Move a node's agents, evidence and planning to the others. It may stop once it is `drained`."""
    await context.coordinator.drains.drain_node(body.name, context.actor)
    return Acknowledgment()


@routes.register_route("POST", "/v1/nodes/resume", OPERATORS)
async def resume_node(context: RequestContext, body: NodeSelection) -> Acknowledgment:
    """End a node's drain, so that it serves again."""
    await context.coordinator.drains.resume_node(body.name, context.actor)
    return Acknowledgment()
