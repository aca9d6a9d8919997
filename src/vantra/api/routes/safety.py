"""Emergency stops, quarantines, reduced amplitudes and the audit log."""

import asyncio
import secrets
from typing import Annotated

import msgspec

from vantra.api.credentials import Role
from vantra.api.readiness import build_not_ready_error, is_ready_or_full, require_ready_or_full
from vantra.api.routing import OPERATORS, READERS, RequestContext, RouteTable
from vantra.api.schemas import (
    Acknowledgment,
    ForwardedStop,
    Identifier,
    Input,
    ListPage,
    PageQuery,
    Reason,
    normalize_reason,
)
from vantra.api.stop_forwarder import FORWARD_PATH
from vantra.coordinator.audit import AuditRecord
from vantra.coordinator.safety.amplitudes import ReducedAmplitude
from vantra.coordinator.safety.quarantines import Quarantine
from vantra.coordinator.safety.stops import StopStatus
from vantra.store.interface import StoreError

routes = RouteTable()

# An invalid stop fails at once, so a stop that is still being saved after this long is valid.
_FORWARD_DELAY_SECONDS = 0.05
_MAX_STOP_BYTES = 64 * 2**20


class StopRequest(Input, frozen=True):
    resources: Annotated[list[Identifier] | None, msgspec.Meta(description="Omit for the whole fleet.")] = (
        None
    )
    reason: Annotated[str | None, msgspec.Meta(description="Any text; a long one is truncated.")] = ""
    id: Annotated[Identifier | None, msgspec.Meta(description="Makes the request idempotent.")] = None


class StopView(StopStatus, frozen=True):
    """Without `is_fleet_known`, the node started without quorum and cannot list `unconfirmed_loops`."""

    is_fleet_known: bool


class StopResult(StopView, frozen=True):
    """If `is_partial`, the stop is in force on this node and its peers, except `unreached_nodes`."""

    unreached_nodes: list[str]


class StopRelease(Input, frozen=True):
    id: Identifier


class QuarantineRelease(Input, frozen=True):
    loop: Identifier
    reason: Reason
    token: Annotated[int | None, msgspec.Meta(description="Fail if the loop has a later quarantine.")] = None


class RestoreConfirmation(Input, frozen=True):
    fleet_version: Annotated[int, msgspec.Meta(description="The version in force, with every loop that ran.")]
    reason: Reason
    include_restarted: Annotated[
        bool, msgspec.Meta(description="Also release the loops whose `restore_proof` is `other_process`.")
    ] = False


class AmplitudeReset(Input, frozen=True):
    loop: Identifier
    reason: Reason = ""


@routes.register_route(
    "POST", "/v1/stops", OPERATORS, requires_ready=False, max_body_bytes=_MAX_STOP_BYTES, is_lenient=True
)
async def create_stop(context: RequestContext, body: StopRequest) -> StopResult:
    """End all pushes and holds, fleet-wide or on some resources, until the stop is released.

    A node without quorum saves the stop locally, forwards it to its peers and answers `is_partial`.
    """
    stop = ForwardedStop(
        body.id or secrets.token_hex(6),
        body.resources or [],
        normalize_reason(body.reason or ""),
        context.actor,
    )
    creation = asyncio.create_task(
        context.coordinator.stops.create_stop(
            stop.resources, stop.reason, stop.actor, stop.id, context.is_abandoned
        )
    )
    await asyncio.wait([creation], timeout=_FORWARD_DELAY_SECONDS)
    if creation.done() and (error := creation.exception()):
        raise error
    forwarding, unreached_nodes = context.services.stop_forwarder.start_forwarding(stop)
    view = _build_view(context, await creation)
    if view.is_partial:
        await forwarding
    fields = msgspec.structs.asdict(view)
    return StopResult(**fields, unreached_nodes=unreached_nodes if view.is_partial else [])


def _build_view(context: RequestContext, status: StopStatus) -> StopView:
    is_fleet_known = context.coordinator.fleets.version > 0 or context.coordinator.is_readable
    return StopView(**msgspec.structs.asdict(status), is_fleet_known=is_fleet_known)


@routes.register_route(
    "POST", FORWARD_PATH, (Role.NODE,), requires_ready=False, max_body_bytes=_MAX_STOP_BYTES
)
async def accept_forwarded_stop(context: RequestContext, stop: ForwardedStop) -> StopStatus:
    """Accept an emergency stop from another node."""
    stops = context.coordinator.stops
    return await stops.apply_stop(
        stops.build_stop(stop.resources, stop.reason, stop.actor, stop.id), context.is_abandoned
    )


@routes.register_route("GET", "/v1/stops", READERS, serves_owners=True, requires_ready=False)
async def list_stops(context: RequestContext) -> list[StopView]:
    """List the emergency stops in force and their unconfirmed loops.

    A node without quorum lists the stops that it knows, or answers 503 if it knows none.
    """
    try:
        statuses = await context.coordinator.stops.read_statuses()
        is_complete = is_ready_or_full(context.services)
    except StoreError:
        statuses, is_complete = context.coordinator.stops.list_local_statuses(), False
    statuses = context.redactor.redact_stops(statuses)
    if not (statuses or is_complete):
        raise build_not_ready_error(
            context.services, "the node knows no emergency stop, but it has no quorum"
        )
    return [_build_view(context, status) for status in statuses]


@routes.register_route("POST", "/v1/stops/release", OPERATORS)
async def release_stop(context: RequestContext, body: StopRelease) -> Acknowledgment:
    """End an emergency stop."""
    await context.coordinator.stops.clear_stop(body.id, context.actor)
    return Acknowledgment()


@routes.register_route("GET", "/v1/quarantines", READERS, serves_owners=True, requires_time=False)
async def list_quarantines(context: RequestContext) -> list[Quarantine]:
    """List the senders whose lease expired without proof of neutral, oldest first."""
    require_ready_or_full(context.services)
    quarantines = await context.coordinator.quarantines.list_quarantines()
    return context.redactor.redact_quarantines(quarantines)


@routes.register_route("POST", "/v1/quarantines/release", OPERATORS)
async def release_quarantine(context: RequestContext, body: QuarantineRelease) -> Acknowledgment:
    """Free a quarantined loop's resources.

    The operator asserts that the actuator is at neutral and that the sender's process is dead.
    """
    await context.coordinator.quarantines.release_quarantine(
        body.loop, context.actor, body.reason, body.token, context.services.pauses.measure_request_age()
    )
    return Acknowledgment()


@routes.register_route("POST", "/v1/quarantines/confirm-restore", OPERATORS)
async def confirm_restore(context: RequestContext, body: RestoreConfirmation) -> list[Quarantine]:
    """Allow leases after a restore, release the loops that have proven neutral, and list the others.

    The operator asserts that the fleet is current, and that no other process of those loops is left.
    """
    return await context.coordinator.restores.confirm_restore(
        body.fleet_version, context.actor, body.reason, include_restarted=body.include_restarted
    )


@routes.register_route("GET", "/v1/amplitudes", READERS, serves_owners=True, requires_time=False)
async def list_amplitudes(context: RequestContext) -> list[ReducedAmplitude]:
    """List the senders whose amplitude a guardrail violation has reduced."""
    topology = (await context.coordinator.fleets.load_current()).topology
    return context.redactor.select_amplitudes(await context.coordinator.amplitudes.list_amplitudes(topology))


@routes.register_route("POST", "/v1/amplitudes/reset", OPERATORS)
async def reset_amplitude(context: RequestContext, body: AmplitudeReset) -> Acknowledgment:
    """Let a sender push at full amplitude again. Refused while a sweep is active."""
    await context.coordinator.amplitudes.reset_amplitude(body.loop, context.actor, body.reason)
    return Acknowledgment()


@routes.register_route("GET", "/v1/audit", READERS)
async def list_audit_records(context: RequestContext, query: PageQuery) -> ListPage[AuditRecord]:
    """List operators' actions, newest first."""
    records = await context.coordinator.audit.list_records(query.limit + 1, query.cursor or "")
    items = records[: query.limit]
    return ListPage(items, None, items[-1].id if len(records) > query.limit else None)
