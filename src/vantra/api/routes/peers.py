"""The route on which nodes exchange evidence and analyses."""

import msgspec
from aiohttp import web

from vantra.api.credentials import Role
from vantra.api.peer_client import PEER_MEDIA_TYPE, PEER_PATH
from vantra.api.routing import RequestContext, RouteTable, read_body

MAX_PEER_BODY_BYTES = 2**30

routes = RouteTable()


class PeerQuery(msgspec.Struct, forbid_unknown_fields=True):
    method: str


@routes.register_route(
    "POST",
    PEER_PATH,
    (Role.NODE,),
    requires_ready=False,
    request_media_types=(PEER_MEDIA_TYPE,),
    response_media_types=(PEER_MEDIA_TYPE,),
)
async def handle_peer_request(context: RequestContext, query: PeerQuery) -> web.StreamResponse:
    """Read or write evidence, or analyse an observation, for another node. The messages are internal."""
    data = await read_body(context.request, MAX_PEER_BODY_BYTES)
    body = await context.coordinator.peers.handle_request(query.method, data)
    return web.Response(body=body, content_type=PEER_MEDIA_TYPE)
