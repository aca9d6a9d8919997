"""Self-registration of loops, and the approval of owners' changes."""

import asyncio

import msgspec

from vantra.api.credentials import Role
from vantra.api.errors import ApiError
from vantra.api.routes.credentials import issue_audited_credentials
from vantra.api.routing import MAX_BODY_BYTES, OPERATORS, READERS, RequestContext, RouteTable, read_body
from vantra.api.schemas import Acknowledgment, Identifier, Input, Reason
from vantra.coordinator.fleet_requests import NewestFleet
from vantra.coordinator.owner_requests import ApprovalRequiredError
from vantra.documents.loading import parse_document
from vantra.fleet.difference import list_loop_changes
from vantra.fleet.edits import FleetEdit
from vantra.protocol.fleets import Proposal, Registration, RegistrationRequest, UnregisteredLoop
from vantra.protocol.views import FleetUpdate

routes = RouteTable()


class Approval(Input, frozen=True):
    id: Identifier
    dry_run: bool = False


class Rejection(Input, frozen=True):
    id: Identifier
    reason: Reason = ""


@routes.register_route(
    "POST", "/v1/fleet/register", OPERATORS, serves_owners=True, request_media_types=("application/json",)
)
async def register_loop(context: RequestContext) -> Registration:
    """Add a loop unless the fleet has it, and issue a credential for its agent.

    It needs a credential with an owner. The body has `loop`, and optionally new `resources`. An existing
    entry stays, so an old replica that restarts reverts nothing. If the loop needs an approval, the
    credential connects once that is given.
    """
    if not (owner := context.principal.owner):
        raise ApiError(403, "forbidden", "a tuner registers with a credential that was issued with --owner")
    body = await read_body(context.request, MAX_BODY_BYTES)
    request = await asyncio.to_thread(parse_document, body, RegistrationRequest, "registration")
    loop, proposal = msgspec.structs.replace(request.loop, owner=request.loop.owner or owner), None
    existing = loop

    def build_edit(newest: NewestFleet) -> FleetEdit:
        nonlocal existing
        existing = newest.topology.loops.get(loop.id, loop)
        if existing is not loop and existing.owner == owner:
            return FleetEdit()
        resources = tuple(x for x in request.resources if x.id not in newest.topology.resource_kinds)
        return FleetEdit((loop,), resources=resources)

    try:
        await context.coordinator.owner_requests.edit_fleet(build_edit, owner, False, context.actor)
    except ApprovalRequiredError as error:
        proposal = error.proposal
    # An id that waits for an approval may be that of another owner's agent, so it is not reserved.
    [issued] = await issue_audited_credentials(context, Role.LOOP, [loop.id], owner, proposal is None)
    fields = tuple(change.field for change in list_loop_changes(existing, loop))
    return Registration(issued.credential, fields, proposal)


@routes.register_route("GET", "/v1/loops/unregistered", READERS)
async def list_unregistered_loops(context: RequestContext) -> list[UnregisteredLoop]:
    """List the agents that have connected in the last 20 minutes, but have no entry in the fleet.

    Each worker reports up to 100.
    """
    loops = (await context.coordinator.fleets.load_current()).topology.loops
    return [x for x in await context.coordinator.faults.load_unregistered_loops() if x.id not in loops]


@routes.register_route("GET", "/v1/fleet/proposals", READERS, serves_owners=True, requires_time=False)
async def list_proposals(context: RequestContext) -> list[Proposal]:
    """List the owners' changes that wait for an operator's approval, the oldest first."""
    return await context.coordinator.owner_requests.proposals.list_proposals(context.principal.owner)


@routes.register_route("POST", "/v1/fleet/proposals/approve", OPERATORS)
async def approve_proposal(context: RequestContext, body: Approval) -> FleetUpdate:
    """Apply a proposal. It fails with status 409 if one of its loops has changed since."""
    return await context.coordinator.owner_requests.approve_proposal(body.id, body.dry_run, context.actor)


@routes.register_route("POST", "/v1/fleet/proposals/reject", OPERATORS, serves_owners=True)
async def reject_proposal(context: RequestContext, body: Rejection) -> Acknowledgment:
    """Delete a proposal. An owner can withdraw its own."""
    requests = context.coordinator.owner_requests
    await requests.reject_proposal(body.id, context.principal.owner, context.actor, body.reason)
    return Acknowledgment()
