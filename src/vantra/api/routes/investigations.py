"""Investigations of one loop, and their findings."""

from typing import Annotated

import msgspec

from vantra.api.routing import OPERATORS, READERS, READERS_AND_LOOPS, RequestContext, RouteTable
from vantra.api.schemas import Identifier, Input
from vantra.coordinator.maps.directory import resolve_name
from vantra.protocol.investigations import Investigation, InvestigationRequest, ReceiverFindings, Screening
from vantra.store.screening import load_screening

routes = RouteTable()


class InvestigationQuery(Input, frozen=True):
    id: Annotated[int, msgspec.Meta(ge=1, le=2**53)]


class InvestigationsQuery(Input, frozen=True):
    loop: Identifier | None = None


class FindingsQuery(Input, frozen=True):
    loop: Identifier | None = None  # As the receiver, or as a sender.
    receiver: Identifier | None = None
    resource: Identifier | None = None  # Of the receiver.


@routes.register_route("POST", "/v1/investigations", OPERATORS)
async def start_investigation(context: RequestContext, request: InvestigationRequest) -> Investigation:
    """Find which neighbors harm a loop now. It goes ahead of a sweep, holds loops and may push a suspect."""
    return await context.coordinator.investigations.start_investigation(request, context.actor)


@routes.register_route("POST", "/v1/investigation/cancel", OPERATORS)
async def cancel_investigation(context: RequestContext, query: InvestigationQuery) -> Investigation:
    """End an investigation's holds and pushes. Its ranking and findings stay."""
    return await context.coordinator.investigations.cancel_investigation(query.id, context.actor)


@routes.register_route("GET", "/v1/investigation", READERS, serves_owners=True, requires_time=False)
async def get_investigation(context: RequestContext, query: InvestigationQuery) -> Investigation:
    """Get an investigation with its current ranking."""
    investigation = await context.coordinator.investigations.get_investigation(query.id)
    if not context.redactor.covers_loop(investigation.request.loop):
        raise LookupError(f"investigation {query.id} is not of a loop that this credential covers")
    return investigation


@routes.register_route("GET", "/v1/investigations", READERS, serves_owners=True, requires_time=False)
async def list_investigations(context: RequestContext, query: InvestigationsQuery) -> list[Investigation]:
    """List the retained investigations, newest first."""
    investigations = await context.coordinator.investigations.list_investigations(query.loop)
    return [x for x in investigations if context.redactor.covers_loop(x.request.loop)]


@routes.register_route("GET", "/v1/screening", READERS, requires_time=False)
async def get_screening(context: RequestContext) -> Screening:
    """Get the progress and the held time of the screening that follows the last completed full sweep."""
    state, _ = await load_screening(context.coordinator.store)
    counts = state.screened_count, len(state.running_ids), len(state.queue)
    return Screening(state.sweep_id, *counts, state.held_seconds / 3600)


@routes.register_route("GET", "/v1/findings", READERS_AND_LOOPS, serves_owners=True, requires_time=False)
async def list_findings(context: RequestContext, query: FindingsQuery) -> list[ReceiverFindings]:
    """List, by receiver, the harms that investigations have confirmed, and what they could not explain."""
    return await load_findings(context, query)


async def load_findings(context: RequestContext, query: FindingsQuery) -> list[ReceiverFindings]:
    """Return the entries that match `query`, redacted for the request's credential."""
    result, redactor = [], context.redactor
    if query.resource:
        redactor.require_resource(query.resource)
    topology = (await context.coordinator.fleets.load_current()).topology
    loop_id = query.loop and resolve_name("loop", query.loop, topology.loops)
    for entry in await context.coordinator.investigations.list_findings(
        loop_id, query.receiver, query.resource
    ):
        if not redactor.covers_loop(entry.receiver):
            redacted = filter(None, map(redactor.redact_finding, entry.findings))
            # A match of a redacted sender would reveal it.
            findings = tuple(x for x in redacted if loop_id in (None, x.receiver, *x.senders))
            entry = ReceiverFindings(entry.receiver, entry.investigation_id, findings)
        result += [entry] * (not entry.is_empty)
    return result
