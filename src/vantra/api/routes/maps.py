"""Linearizable reads of the map. `sweep` selects a finished sweep's map instead of the live map."""

import time
from contextlib import suppress
from typing import Annotated, Any, TypeVar

import msgspec

from vantra.api.routing import READERS, READERS_AND_LOOPS, RequestContext, RouteTable
from vantra.api.schemas import Identifier, Input, ListPage, PageQuery, PageSize, SweepId
from vantra.fleet.visibility import AccessDeniedError
from vantra.protocol.reasons import REASON_DESCRIPTIONS, ReasonDescription
from vantra.protocol.verdicts import UndecidedReason
from vantra.protocol.views import (
    ChangeKind,
    ChangePage,
    CouplingFilter,
    EstimateView,
    LoopCouplings,
    LoopPairs,
    LoopSummary,
    MapCoverage,
    PairStatus,
    PairSummary,
    PairView,
    ResourceMatrix,
    ResourceSummary,
    ResultPage,
    SearchResults,
    VerdictRow,
    VerdictView,
)
from vantra.store.codec import SkipCorruptRecord

routes = RouteTable()

# Each entry loads one archived map, so on a large fleet a page ends after this long.
_HISTORY_PAGE_SECONDS = 2.0

Page = TypeVar("Page", bound=ResultPage[Any])


class CouplingsQuery(PageQuery, frozen=True):
    sweep: SweepId | None = None
    harmful: bool | None = None
    loop: Identifier | None = None
    sender: Identifier | None = None
    receiver: Identifier | None = None
    resource: Identifier | None = None
    owner: Identifier | None = None


class PairsQuery(PageQuery, frozen=True):
    sweep: SweepId | None = None
    status: PairStatus | None = None
    reason: UndecidedReason | None = None
    loop: Identifier | None = None
    resource: Identifier | None = None


class SuspectsQuery(PageQuery, frozen=True):
    loop: Identifier | None = None
    resource: Identifier | None = None


class CoverageQuery(Input, frozen=True):
    sweep: SweepId | None = None
    loop: Identifier | None = None
    resource: Identifier | None = None


class ChangesQuery(PageQuery, frozen=True):
    since: SweepId | None = None
    sweep: SweepId | None = None
    kind: ChangeKind | None = None


class ItemQuery(Input, frozen=True):
    id: Identifier
    sweep: SweepId | None = None


class HistoryQuery(Input, frozen=True):
    sender: Identifier
    receiver: Identifier
    limit: PageSize = 100
    cursor: SweepId | None = None


class PairQuery(Input, frozen=True):
    sender: Identifier
    receiver: Identifier
    sweep: SweepId | None = None


class SearchQuery(Input, frozen=True):
    query: Annotated[str, msgspec.Meta(max_length=256)]
    limit: PageSize = 20


class PairHistoryEntry(msgspec.Struct, frozen=True):
    sweep_id: int
    finished_at: float
    pair: PairView


@routes.register_route("GET", "/v1/couplings", READERS, serves_owners=True, requires_time=False)
async def list_couplings(context: RequestContext, query: CouplingsQuery) -> ResultPage[VerdictView]:
    """List couplings, ranked by their largest relative effect that matches `harmful` and `resource`.

    `loop` and `owner` match either end. `harmful=true` includes channels that have no goal.
    """
    conditions = CouplingFilter(
        query.harmful,
        query.loop,
        query.sender,
        query.receiver,
        query.resource,
        query.owner,
        context.visibility,
    )
    return await context.coordinator.maps.list_couplings(
        conditions, sweep_id=query.sweep, cursor=query.cursor, limit=query.limit
    )


@routes.register_route("GET", "/v1/verdicts", READERS, serves_owners=True, requires_time=False)
async def list_verdicts(context: RequestContext, query: PageQuery) -> ResultPage[VerdictRow]:
    """List each pair's newest verdict, coupled or not."""
    page = await context.coordinator.maps.list_verdicts(
        cursor=query.cursor, limit=query.limit, visibility=context.visibility
    )
    return await _pin_snapshot(context, query, page)


@routes.register_route("GET", "/v1/pairs", READERS, serves_owners=True, requires_time=False)
async def list_pairs(context: RequestContext, query: PairsQuery) -> ResultPage[PairSummary]:
    """List each candidate pair's status."""
    page = await context.coordinator.maps.list_pairs(
        status=query.status,
        reason=query.reason,
        loop=query.loop,
        resource=query.resource,
        sweep_id=query.sweep,
        cursor=query.cursor,
        limit=query.limit,
        visibility=context.visibility,
    )
    return await _pin_snapshot(context, query, page)


@routes.register_route("GET", "/v1/suspects", READERS, serves_owners=True, requires_time=False)
async def list_suspects(context: RequestContext, query: SuspectsQuery) -> ResultPage[EstimateView]:
    """List the open and undecided pairs that look coupled, with their estimates. None is a verdict.

    On a large fleet, a page with a `next_cursor` may be short or empty.
    """
    page = await context.coordinator.maps.list_suspects(
        loop=query.loop,
        resource=query.resource,
        cursor=query.cursor,
        limit=query.limit,
        visibility=context.visibility,
    )
    return await _pin_snapshot(context, query, page)


@routes.register_route("GET", "/v1/coverage", READERS, serves_owners=True, requires_time=False)
async def get_coverage(context: RequestContext, query: CoverageQuery) -> MapCoverage:
    """Count the candidate pairs by status, and the undecided ones by reason.

    During a sweep of a large fleet, the count of the whole map may be a minute old.
    """
    return await context.coordinator.maps.get_coverage(
        loop=query.loop, resource=query.resource, sweep_id=query.sweep, visibility=context.visibility
    )


@routes.register_route("GET", "/v1/reasons", READERS, serves_owners=True, requires_ready=False)
async def list_reasons(context: RequestContext) -> dict[UndecidedReason, ReasonDescription]:
    """List the reasons for an undecided pair, each with its cause and remedy."""
    return REASON_DESCRIPTIONS


@routes.register_route("GET", "/v1/pair", READERS_AND_LOOPS, serves_owners=True, requires_time=False)
async def get_pair(context: RequestContext, query: PairQuery) -> PairView:
    """Get a pair's verdict and evidence, or the reason why it has none."""
    return await context.coordinator.maps.get_pair(
        query.sender, query.receiver, sweep_id=query.sweep, visibility=context.visibility
    )


@routes.register_route("GET", "/v1/history", READERS, serves_owners=True, requires_time=False)
async def get_pair_history(context: RequestContext, query: HistoryQuery) -> ListPage[PairHistoryEntry]:
    """List a pair's status in each retained map that has both loops, newest first.

    A map from before one of them has the pair of the loop that it has replaced.
    """
    maps, deadline = context.coordinator.maps, time.monotonic() + _HISTORY_PAGE_SECONDS
    entries: list[PairHistoryEntry] = []
    predecessors = (await context.coordinator.fleets.load_current()).record.predecessors
    senders, receivers = ((x, *predecessors.get(x, ())) for x in (query.sender, query.receiver))
    for sweep in await context.coordinator.sweeps.list_sweeps():
        if (
            sweep.finished_at is None
            or sweep.is_side_diagnosis
            or (query.cursor and sweep.id >= query.cursor)
        ):
            continue
        if len(entries) == query.limit or (entries and time.monotonic() > deadline):
            return ListPage(entries, None, str(entries[-1].sweep_id))
        with suppress(LookupError, AccessDeniedError), SkipCorruptRecord(f"the map of sweep {sweep.id}"):
            sender, receiver = query.sender, query.receiver
            if len(senders) > 1 or len(receivers) > 1:
                loops = (await context.coordinator.fleets.load_version(sweep.fleet_version)).topology.loops
                sender, receiver = (
                    next((x for x in ids if x in loops), ids[0]) for ids in (senders, receivers)
                )
            pair = await maps.get_pair(sender, receiver, sweep_id=sweep.id, visibility=context.visibility)
            entries.append(PairHistoryEntry(sweep.id, sweep.finished_at, pair))
    if not (entries or query.cursor):  # Raise for a loop that is unknown or not covered.
        await maps.get_pair(query.sender, query.receiver, visibility=context.visibility)
    return ListPage(entries, None, None)


@routes.register_route("GET", "/v1/changes", READERS, serves_owners=True, requires_time=False)
async def list_changes(context: RequestContext, query: ChangesQuery) -> ChangePage:
    """List the couplings that are new, resolved or changed since the sweep `since`.

    The default is the previous completed full sweep. `kind=unconfirmed` lists the pairs
    that are no longer coupled, but have no bound below their earlier effect.
    """
    page = await context.coordinator.maps.list_changes(
        query.since,
        sweep_id=query.sweep,
        kind=query.kind,
        cursor=query.cursor,
        limit=query.limit,
        visibility=context.visibility,
    )
    return await _pin_snapshot(context, query, page)


@routes.register_route("GET", "/v1/loops", READERS, serves_owners=True, requires_time=False)
async def list_loops(context: RequestContext, query: PageQuery) -> ResultPage[LoopSummary]:
    """List the fleet's loops."""
    return await context.coordinator.maps.list_loops(
        cursor=query.cursor, limit=query.limit, visibility=context.visibility
    )


@routes.register_route("GET", "/v1/loop", READERS_AND_LOOPS, serves_owners=True, requires_time=False)
async def get_loop(context: RequestContext, query: ItemQuery) -> LoopPairs:
    """Get a loop's configuration and the status of its pairs in both directions."""
    return await context.coordinator.maps.get_loop_pairs(
        query.id, sweep_id=query.sweep, visibility=context.visibility
    )


@routes.register_route(
    "GET", "/v1/loop/couplings", READERS_AND_LOOPS, serves_owners=True, requires_time=False
)
async def get_loop_couplings(context: RequestContext, query: ItemQuery) -> LoopCouplings:
    """Get a loop's incoming and outgoing couplings."""
    return await context.coordinator.maps.get_loop_couplings(
        query.id, sweep_id=query.sweep, visibility=context.visibility
    )


@routes.register_route("GET", "/v1/resources", READERS, serves_owners=True, requires_time=False)
async def list_resources(context: RequestContext, query: PageQuery) -> ResultPage[ResourceSummary]:
    """List the fleet's resources."""
    return await context.coordinator.maps.list_resources(
        cursor=query.cursor, limit=query.limit, visibility=context.visibility
    )


@routes.register_route("GET", "/v1/resource", READERS, serves_owners=True, requires_time=False)
async def get_resource_matrix(context: RequestContext, query: ItemQuery) -> ResourceMatrix:
    """Get the status of every pair on a resource, as a matrix."""
    return await context.coordinator.maps.get_resource_matrix(
        query.id, sweep_id=query.sweep, visibility=context.visibility
    )


@routes.register_route("GET", "/v1/search", READERS, serves_owners=True, requires_time=False)
async def search_fleet(context: RequestContext, query: SearchQuery) -> SearchResults:
    """Find loops and resources by a substring."""
    return await context.coordinator.maps.search_fleet(
        query.query, limit=query.limit, visibility=context.visibility
    )


async def _pin_snapshot(context: RequestContext, query: PageQuery, page: Page) -> Page:
    """Return `page`. If it is the first of several, the nodes keep its revision for the others."""
    if page.next_cursor and not query.cursor:
        await context.services.cursor_pin.renew(context.services.store)
    return page
