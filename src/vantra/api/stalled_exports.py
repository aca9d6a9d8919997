"""Ends an export whose reader has stopped, if other exports would be refused meanwhile."""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from aiohttp import web

# An export ends within twice this time, so before `ApiClient` stops repeating a refused one.
STALL_SECONDS = 10.0


@contextmanager
def abort_if_stalled(request: web.Request, is_limit_reached: Callable[[], bool]) -> Iterator[None]:
    async def monitor_progress() -> None:
        previous_sizes = None
        while transport := request.transport:
            sizes = request.writer.output_size, transport.get_write_buffer_size()
            if sizes == previous_sizes and request.protocol.writing_paused and is_limit_reached():
                transport.abort()
            previous_sizes = sizes
            await asyncio.sleep(STALL_SECONDS)

    task = asyncio.create_task(monitor_progress())
    try:
        yield
    finally:
        task.cancel()
