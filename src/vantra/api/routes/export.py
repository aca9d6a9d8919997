"""Streams a snapshot of the map."""

import asyncio
import logging
import time
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import aclosing, suppress
from typing import Literal, TypeVar

from aiohttp import HttpVersion11, web

from vantra.api.errors import ApiError
from vantra.api.export_formats import ROW_ENCODERS, CsvEncoder, encode_csv, encode_graphml, encode_json_lines
from vantra.api.export_process import POOL_SIZE, EncoderPool
from vantra.api.finding_rows import FindingRow, iterate_finding_rows
from vantra.api.routes.investigations import FindingsQuery, load_findings
from vantra.api.routing import READERS, RequestContext, RouteTable
from vantra.api.schemas import Input, SweepId
from vantra.coordinator.maps.export import MapExporter, map_in_order
from vantra.coordinator.maps.snapshots import MapSnapshots
from vantra.coordinator.scale import LARGE_LOOP_COUNT
from vantra.fleet.visibility import UNRESTRICTED, Visibility
from vantra.protocol.views import VerdictRow, VerdictView
from vantra.store.receivers import MapEntry

logger = logging.getLogger(__name__)
routes = RouteTable()

MEDIA_TYPES = {"csv": "text/csv", "jsonl": "application/jsonl", "graphml": "application/graphml+xml"}
INCOMPLETE_MARKER = b"\n<EXPORT INCOMPLETE\n"
# Covers a record's closing delimiter and line break in every format.
_WITHHELD_BYTE_COUNT = 4
_WRITE_BYTES = 2**20
# These bound how long an export delays each turn of the event loop.
_TIME_SLICE_SECONDS = 0.001
_STATES_PER_YIELD = 4
_MAX_POOLS = 2  # Further concurrent exports are encoded in the worker.

Item = TypeVar("Item")


class ExportQuery(Input, frozen=True):
    format: Literal["csv", "jsonl", "graphml"] = "jsonl"
    sweep: SweepId | None = None
    coupled_only: bool = False
    findings: bool = False


@routes.register_route(
    "GET",
    "/v1/export",
    READERS,
    serves_owners=True,
    response_media_types=tuple(MEDIA_TYPES.values()),
    requires_time=False,
)
async def export_map(context: RequestContext, query: ExportQuery) -> web.StreamResponse:
    """Stream all verdicts, or only the couplings, as CSV, JSON Lines or GraphML.

    With `coupled_only`, `sweep` or GraphML, the rows are the ranked couplings of `/v1/couplings`.
    With `findings`, they are the reports of `/v1/findings` instead.
    A failed stream lacks the final HTTP chunk and ends inside a record.
    """
    if context.request.version < HttpVersion11:
        raise ApiError(400, "invalid_request", "an export needs HTTP/1.1, which reveals a truncated response")
    if query.findings:
        return await _send_export(
            context.request, query, await _prefetch_item(_encode_findings(context, query))
        )
    maps = context.coordinator.maps
    if query.format != "graphml" and not (query.coupled_only or query.sweep):
        records = encode_live_map(
            context.coordinator.snapshots, maps.exporter, query.format, visibility=context.visibility
        )
        async with aclosing(records):
            chunks = await _prefetch_item(records)
            return await _send_export(context.request, query, chunks)
    loops, couplings = await maps.export_couplings(sweep_id=query.sweep, visibility=context.visibility)
    if query.format != "graphml":
        chunks = encode_csv(couplings, VerdictView) if query.format == "csv" else encode_json_lines(couplings)
        return await _send_export(context.request, query, chunks)
    return await _send_export(context.request, query, encode_graphml([] if query.sweep else loops, couplings))


async def _encode_findings(context: RequestContext, query: ExportQuery) -> AsyncIterator[bytes]:
    if query.format == "graphml" or query.sweep or query.coupled_only:
        detail = "findings are exported only as csv or jsonl, and without sweep and coupled_only"
        raise ApiError(400, "invalid_request", detail)
    rows = [row for x in await load_findings(context, FindingsQuery()) for row in iterate_finding_rows(x)]
    encoder = CsvEncoder(FindingRow)
    yield encoder.header + encoder.encode_rows(rows) if query.format == "csv" else ROW_ENCODERS["jsonl"](rows)


async def encode_live_map(
    snapshots: MapSnapshots,
    exporter: MapExporter,
    export_format: str,
    min_pool_loops: int = LARGE_LOOP_COUNT,
    visibility: Visibility = UNRESTRICTED,
) -> AsyncGenerator[bytes, None]:
    snapshot = await snapshots.open_map(None)
    topology = snapshot.fleet.topology
    is_large = len(topology.loops) >= min_pool_loops and not visibility.is_restricted
    uses_pool = is_large and exporter.active_count < _MAX_POOLS
    pool = EncoderPool(export_format, snapshot.fleet.build_record())

    async def encode_entries(entries: list[MapEntry]) -> bytes:
        if uses_pool:
            records = await pool.encode_states([(x.record.value, x.verdict_parts) for x in entries])
            if records is not None:
                return records
        parts = []
        for entry in entries:
            state = await snapshot.receivers.resolve_state(entry, snapshot.data_revisions)
            rows = snapshot.fleet.record.build_rows(
                visibility.select_pairs(topology, state.verdicts), topology.loops
            )
            parts.append(ROW_ENCODERS[export_format](rows))
            if len(parts) % _STATES_PER_YIELD == 0:
                await asyncio.sleep(0)
        return b"".join(parts)

    header = CsvEncoder(VerdictRow).header if export_format == "csv" else b""
    chunks = map_in_order(
        encode_entries, exporter.iterate_entries(snapshot, visibility), POOL_SIZE if uses_pool else 1
    )
    async with aclosing(pool), aclosing(chunks):
        yield header + await anext(chunks, b"")
        async for chunk in chunks:
            yield chunk


async def _send_export(
    request: web.Request, query: ExportQuery, chunks: AsyncIterator[bytes]
) -> web.StreamResponse:
    name = "findings" if query.findings else "map"
    response = web.StreamResponse(
        headers={
            "Content-Type": f"{MEDIA_TYPES[query.format]}; charset=utf-8",
            "Content-Disposition": f'attachment; filename="vantra-{name}.{query.format}"',
        }
    )
    await response.prepare(request)
    await write_chunks(request, response, chunks)
    return response


async def write_chunks(
    request: web.Request, response: web.StreamResponse, chunks: AsyncIterator[bytes]
) -> None:
    """Withhold the end of each chunk, so that output stops inside a record even if the process dies."""
    pending, write_threshold, slice_end = bytearray(), _WITHHELD_BYTE_COUNT, 0.0
    try:
        async for chunk in chunks:
            pending += chunk
            if len(pending) > write_threshold:
                await response.write(memoryview(pending)[:-_WITHHELD_BYTE_COUNT])
                pending, write_threshold = pending[-_WITHHELD_BYTE_COUNT:], _WRITE_BYTES
            if time.monotonic() >= slice_end:  # `write` itself yields only if the client is slow.
                await asyncio.sleep(0)
                slice_end = time.monotonic() + _TIME_SLICE_SECONDS
        await response.write_eof(bytes(pending))
    except Exception as error:
        logger.warning("An export ended early: %r", error)
        with suppress(OSError):
            await response.write(INCOMPLETE_MARKER)
        if request.transport:
            request.transport.abort()


async def _prefetch_item(items: AsyncIterator[Item]) -> AsyncIterator[Item]:
    """Read the first of the non-empty `items` now, so that its failure can still set the HTTP status."""
    first_item = await anext(items)

    async def iterate_items() -> AsyncIterator[Item]:
        yield first_item
        async for item in items:
            yield item

    return iterate_items()
