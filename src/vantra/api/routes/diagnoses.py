"""Diagnoses, recommended limits and the harm in ordinary operation."""

from collections import Counter
from typing import Literal

import msgspec
from aiohttp import web

from vantra.api.export_formats import CsvEncoder
from vantra.api.routing import OPERATORS, READERS, READERS_AND_LOOPS, RequestContext, RouteTable
from vantra.api.schemas import Identifier, Input, ListPage, PageQuery, select_page
from vantra.coordinator.diagnosis.results import HarmReport
from vantra.coordinator.maps.directory import resolve_name
from vantra.protocol.diagnoses import (
    DiagnosisPlan,
    DiagnosisPolicy,
    DiagnosisRequest,
    DiagnosisView,
    HarmRow,
    LimitRow,
    UnmeasuredPair,
    UnmeasuredReason,
)
from vantra.protocol.sweeps import Sweep

routes = RouteTable()

_MEDIA_TYPES = {"json": "application/json", "jsonl": "application/jsonl", "csv": "text/csv"}


class SenderQuery(Input, frozen=True):
    sender: Identifier


class LimitsQuery(Input, frozen=True):
    format: Literal["json", "jsonl", "csv"] = "json"
    loop: Identifier | None = None


class HarmsQuery(PageQuery, frozen=True):
    loop: Identifier | None = None


class HarmPage(ListPage[HarmRow], frozen=True):
    unmeasured_counts: dict[UnmeasuredReason, int]  # Of the harmful couplings that have no row.
    incomplete_count: int  # Couplings whose diagnosis is incomplete, with a row or not.


async def _load_harms(context: RequestContext, query: HarmsQuery) -> HarmReport:
    report, redactor = await context.coordinator.diagnoses.load_harms(query.loop), context.redactor
    pairs = [x for x in report.unmeasured_pairs if redactor.covers_pair(x.sender, x.receiver)]
    incomplete_pairs = [x for x in report.incomplete_pairs if redactor.covers_pair(*x)]
    return HarmReport(redactor.redact_harms(report.rows), pairs, incomplete_pairs)


@routes.register_route("POST", "/v1/diagnoses/plan", OPERATORS)
async def plan_diagnosis(context: RequestContext, request: DiagnosisRequest) -> DiagnosisPlan:
    """Estimate what a diagnosis would cost, whom it would hold and what it would push. Nothing starts."""
    return await context.coordinator.estimates.plan_diagnosis(request)


@routes.register_route("POST", "/v1/diagnoses", OPERATORS)
async def start_diagnosis(context: RequestContext, request: DiagnosisRequest) -> Sweep:
    """Start a diagnosis of some senders or pairs, or of all harmful couplings. It runs as a sweep."""
    return await context.coordinator.diagnoses.start_diagnosis(request, context.actor)


@routes.register_route("GET", "/v1/diagnosis", READERS, serves_owners=True, requires_time=False)
async def get_diagnosis(context: RequestContext, query: SenderQuery) -> DiagnosisView:
    """Get a sender's response curves and limits, and where it runs in ordinary operation."""
    view = await context.coordinator.diagnoses.get_diagnosis(query.sender)
    sender = resolve_name("loop", query.sender, context.coordinator.fleets.topology.loops)
    return context.redactor.redact_diagnosis(sender, view)


@routes.register_route(
    "GET",
    "/v1/limits",
    READERS_AND_LOOPS,
    serves_owners=True,
    response_media_types=tuple(_MEDIA_TYPES.values()),
    requires_time=False,
)
async def export_limits(context: RequestContext, query: LimitsQuery) -> web.StreamResponse:
    """Export the recommended ranges that are narrower than the configured ones."""
    rows = await context.coordinator.diagnoses.list_limits(query.loop)
    rows = context.redactor.redact_limit_rows(rows)
    if query.format == "csv":
        encoder = CsvEncoder(LimitRow)
        body = encoder.header + encoder.encode_rows(rows)
    elif query.format == "jsonl":
        body = msgspec.json.Encoder().encode_lines(rows)
    else:
        body = msgspec.json.encode(rows)
    return web.Response(body=body, content_type=_MEDIA_TYPES[query.format], charset="utf-8")


@routes.register_route("GET", "/v1/harms", READERS, serves_owners=True, requires_time=False)
async def list_harms(context: RequestContext, query: HarmsQuery) -> HarmPage:
    """Rank the diagnosed channels by their mean harm in ordinary operation, relative to their tolerance."""
    report = await _load_harms(context, query)
    page, counts = select_page(report.rows, query), Counter(x.reason for x in report.unmeasured_pairs)
    return HarmPage(
        page.items,
        page.total_count,
        page.next_cursor,
        dict(counts.most_common()),
        len(report.incomplete_pairs),
    )


@routes.register_route("GET", "/v1/harms/unmeasured", READERS, serves_owners=True, requires_time=False)
async def list_unmeasured_harms(context: RequestContext, query: HarmsQuery) -> ListPage[UnmeasuredPair]:
    """List the harmful couplings whose harm in ordinary operation is unknown, each with the reason."""
    return select_page((await _load_harms(context, query)).unmeasured_pairs, query)


@routes.register_route("GET", "/v1/diagnoses/policy", READERS)
async def get_diagnosis_policy(context: RequestContext) -> DiagnosisPolicy:
    """Get whether new and changed harmful couplings are diagnosed after each sweep."""
    return await context.coordinator.diagnoses.get_policy()


@routes.register_route("PUT", "/v1/diagnoses/policy", OPERATORS)
async def set_diagnosis_policy(context: RequestContext, policy: DiagnosisPolicy) -> DiagnosisPolicy:
    """Set whether new and changed harmful couplings are diagnosed after each sweep."""
    return await context.coordinator.diagnoses.set_policy(policy, context.actor)
