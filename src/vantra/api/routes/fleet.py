"""The fleet configuration."""

import asyncio
from typing import Annotated

import msgspec

from vantra.api.errors import ApiError
from vantra.api.routing import OPERATORS, READERS, RequestContext, RouteTable, read_body
from vantra.api.schemas import Identifier, Input, Owner
from vantra.coordinator.owner_requests import BuildEdit
from vantra.documents.loading import parse_document
from vantra.fleet.edits import FleetEdit, select_owner_fleet
from vantra.fleet.loading import LOOPS_PER_BATCH, MAX_FLEET_BYTES, parse_fleet
from vantra.fleet.model import Fleet
from vantra.planning.sweeps.scope import get_loop
from vantra.protocol.views import FleetUpdate

routes = RouteTable()

_MEDIA_TYPES = ("application/json", "application/yaml")


class EditQuery(Input, frozen=True):
    dry_run: bool = False


class FleetQuery(EditQuery, frozen=True):
    expected_version: Annotated[int, msgspec.Meta(ge=0)] | None = None
    owner: Owner | None = None


class FleetSelection(Input, frozen=True):
    newest: bool = False
    owner: Owner | None = None


class LoopSelection(Input, frozen=True):
    id: Identifier


@routes.register_route("GET", "/v1/fleet", READERS, serves_owners=True)
async def get_fleet(context: RequestContext, query: FleetSelection) -> Fleet:
    """Get the fleet in force, or with `newest` the fleet that includes all pending changes.

    With `owner`, it has only that owner's loops and their resources.
    """
    fleets, owner = context.coordinator.fleets, _select_owner(context, query.owner)
    fleet = (await (fleets.requests.load_newest() if query.newest else fleets.load_current())).topology.fleet
    return await _encode_loops(select_owner_fleet(fleet, owner) if owner else fleet)


async def _encode_loops(fleet: Fleet) -> Fleet:
    """Return a fleet that is only fit for encoding. One call for 150,000 loops would block for a second."""
    batches = []
    for start in range(0, len(fleet.loops), LOOPS_PER_BATCH):
        batches.append(msgspec.json.encode(fleet.loops[start : start + LOOPS_PER_BATCH])[1:-1])
        await asyncio.sleep(0)
    return msgspec.structs.replace(fleet, loops=msgspec.Raw(b"[%b]" % b",".join(batches)))


@routes.register_route("GET", "/v1/fleet/loop", READERS, serves_owners=True)
async def get_loop_configuration(context: RequestContext, query: LoopSelection) -> FleetEdit:
    """Get a loop's newest configuration and its version, as a body for `PATCH /v1/fleet`."""
    newest = await context.coordinator.fleets.requests.load_newest()
    loop = get_loop(newest.topology, query.id)
    context.visibility.require_loop(newest.topology, loop.id)
    return FleetEdit((loop,), expected_versions={loop.id: newest.get_loop_version(loop.id)})


@routes.register_route("PUT", "/v1/fleet", OPERATORS, serves_owners=True, request_media_types=_MEDIA_TYPES)
async def apply_fleet(context: RequestContext, query: FleetQuery) -> FleetUpdate:
    """Replace the fleet with the JSON or YAML body, and return its difference to the newest saved version.

    `dry_run` changes nothing. Its `version`, passed as `expected_version`, applies exactly that difference.
    With `owner`, only that owner's loops are replaced, and missing resources are added.
    """
    requests, owner = context.coordinator.fleets.requests, _select_owner(context, query.owner)
    body = await read_body(context.request, MAX_FLEET_BYTES)
    options = query.dry_run, query.expected_version, context.actor
    if not owner:
        return await requests.apply_fleet(await asyncio.to_thread(parse_fleet, body), *options)
    fleet = await asyncio.to_thread(parse_document, body, Fleet, "fleet")
    if not context.principal.owner:
        return await requests.apply_owner_fleet(fleet, owner, *options)
    return await _edit_as_owner(
        context, lambda x: x.build_owner_edit(fleet, owner, query.expected_version), query
    )


@routes.register_route("PATCH", "/v1/fleet", OPERATORS, serves_owners=True, request_media_types=_MEDIA_TYPES)
async def edit_fleet(context: RequestContext, query: EditQuery) -> FleetUpdate:
    """Add, replace and remove single loops and resources. All of the JSON or YAML body is saved, or nothing.

    It may have `loops`, `removed_loops`, `resources`, `removed_resources` and `expected_versions`. The last
    has, for each existing loop, its version or a later one of the fleet. A newer change of it gives 409.
    """
    body = await read_body(context.request, MAX_FLEET_BYTES)
    edit = await asyncio.to_thread(parse_document, body, FleetEdit, "change")
    if context.principal.owner:
        return await _edit_as_owner(context, lambda _: edit, query)
    return await context.coordinator.fleets.requests.edit_fleet(edit, query.dry_run, context.actor)


def _select_owner(context: RequestContext, owner: str | None) -> str:
    """Return the owner of the request, which defaults to that of its credential."""
    if owner and context.principal.owner not in ("", owner):
        raise ApiError(403, "forbidden", f"owner is {owner!r}: must be {context.principal.owner!r}")
    return owner or context.principal.owner


async def _edit_as_owner(context: RequestContext, build_edit: BuildEdit, query: EditQuery) -> FleetUpdate:
    requests, owner = context.coordinator.owner_requests, context.principal.owner
    return await requests.edit_fleet(build_edit, owner, query.dry_run, context.actor)
