"""The fleet configuration."""

import asyncio
from typing import Annotated

import msgspec

from vantra.api.routing import OPERATORS, READERS, RequestContext, RouteTable, read_body
from vantra.api.schemas import Input
from vantra.fleet.loading import MAX_FLEET_BYTES, parse_fleet
from vantra.fleet.model import Fleet
from vantra.protocol.views import FleetUpdate

routes = RouteTable()


class FleetQuery(Input, frozen=True):
    dry_run: bool = False
    expected_version: Annotated[int, msgspec.Meta(ge=0)] | None = None


class FleetSelection(Input, frozen=True):
    newest: bool = False


@routes.register_route("GET", "/v1/fleet", READERS)
async def get_fleet(context: RequestContext, query: FleetSelection) -> Fleet:
    """Get the fleet in force, or with `newest` the fleet that includes all pending changes."""
    fleets = context.coordinator.fleets
    return await fleets.load_newest_fleet() if query.newest else (await fleets.load_current()).topology.fleet


@routes.register_route(
    "PUT", "/v1/fleet", OPERATORS, request_media_types=("application/json", "application/yaml")
)
async def apply_fleet(context: RequestContext, query: FleetQuery) -> FleetUpdate:
    """Replace the fleet with the JSON or YAML body, and return its difference to the newest saved version.

    `dry_run` changes nothing. Its `version`, passed as `expected_version`, applies exactly that difference.
    """
    fleet = await asyncio.to_thread(parse_fleet, await read_body(context.request, MAX_FLEET_BYTES))
    return await context.coordinator.fleets.apply_fleet(
        fleet, dry_run=query.dry_run, expected_version=query.expected_version, actor=context.actor
    )
