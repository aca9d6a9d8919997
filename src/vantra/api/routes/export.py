"""Streams a snapshot of the map."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import aclosing, suppress
from functools import partial
from typing import Literal, TypeVar

from aiohttp import HttpVersion11, web

from vantra.api.errors import ApiError
from vantra.api.export_formats import encode_csv, encode_graphml, encode_json_lines
from vantra.api.routing import READERS, RequestContext, RouteTable
from vantra.api.schemas import Input, SweepId
from vantra.protocol.views import CouplingFilter, ResultPage, VerdictRow, VerdictView

logger = logging.getLogger(__name__)
routes = RouteTable()

MEDIA_TYPES = {"csv": "text/csv", "jsonl": "application/jsonl", "graphml": "application/graphml+xml"}
INCOMPLETE_MARKER = b"\n<EXPORT INCOMPLETE\n"
# Covers a record's closing delimiter and line break in every format.
_WITHHELD_BYTE_COUNT = 4
_WRITE_BYTES = 2**20
# These bound how long an export delays each turn of the event loop.
_TIME_SLICE_SECONDS = 0.001
_PAGE_SIZE = 250

Item = TypeVar("Item")


class ExportQuery(Input, frozen=True):
    format: Literal["csv", "jsonl", "graphml"] = "jsonl"
    sweep: SweepId | None = None
    coupled_only: bool = False


@routes.register_route("GET", "/v1/export", READERS, response_media_types=tuple(MEDIA_TYPES.values()))
async def export_map(context: RequestContext, query: ExportQuery) -> web.StreamResponse:
    """Stream all verdicts, or only the couplings, as CSV, JSON Lines or GraphML.

    With `coupled_only`, `sweep` or GraphML, the rows are the ranked couplings of `/v1/couplings`.
    A failed stream lacks the final HTTP chunk and ends inside a record.
    """
    if context.request.version < HttpVersion11:
        raise ApiError(400, "invalid_request", "an export needs HTTP/1.1, which reveals a truncated response")
    maps = context.coordinator.maps
    if query.format != "graphml" and not (query.coupled_only or query.sweep):
        async with aclosing(maps.export_verdicts()) as verdicts:
            chunks = _encode_rows(query, await _prefetch_batch(verdicts), VerdictRow)
            return await _send_export(context.request, query, chunks)
    list_couplings = partial(maps.list_couplings, CouplingFilter(), sweep_id=query.sweep)
    couplings = await _prefetch_batch(_iterate_pages(list_couplings))
    if query.format != "graphml":
        return await _send_export(context.request, query, _encode_rows(query, couplings, VerdictView))
    loops = [] if query.sweep else [loop async for page in _iterate_pages(maps.list_loops) for loop in page]
    return await _send_export(context.request, query, encode_graphml(loops, couplings))


def _encode_rows(
    query: ExportQuery, batches: AsyncIterator[Sequence[VerdictRow]], row_type: type[VerdictRow]
) -> AsyncIterator[bytes]:
    return encode_csv(batches, row_type) if query.format == "csv" else encode_json_lines(batches)


async def _send_export(
    request: web.Request, query: ExportQuery, chunks: AsyncIterator[bytes]
) -> web.StreamResponse:
    response = web.StreamResponse(
        headers={
            "Content-Type": f"{MEDIA_TYPES[query.format]}; charset=utf-8",
            "Content-Disposition": f'attachment; filename="vantra-map.{query.format}"',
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


async def _iterate_pages(list_page: Callable[..., Awaitable[ResultPage[Item]]]) -> AsyncIterator[list[Item]]:
    cursor = None
    while True:
        page = await list_page(cursor=cursor, limit=_PAGE_SIZE)
        yield page.items
        if not (cursor := page.next_cursor):
            return


async def _prefetch_batch(batches: AsyncIterator[list[Item]]) -> AsyncIterator[list[Item]]:
    """Read the first batch now, so that its failure can still set the HTTP status."""
    first_batch = await anext(batches, None)

    async def iterate_batches() -> AsyncIterator[list[Item]]:
        yield first_batch or []
        async for batch in batches:
            yield batch

    return iterate_batches()
