"""Reads of one revision that take many requests, and that their client cannot resume."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from vantra.store.interface import StoreUnavailableError
from vantra.store.mirror import RETRY_SECONDS

MAX_OUTAGE_SECONDS = 30.0  # After this much silence, `ApiClient` abandons a response.

Result = TypeVar("Result")


async def retry_read(
    read: Callable[[], Awaitable[Result]], timeout_seconds: float = MAX_OUTAGE_SECONDS
) -> Result:
    """Repeat `read` while the store is unavailable. No attempt starts after `timeout_seconds`."""
    event_loop = asyncio.get_running_loop()
    deadline = event_loop.time() + timeout_seconds
    while True:
        try:
            return await read()
        except StoreUnavailableError:
            if event_loop.time() + RETRY_SECONDS > deadline:
                raise
        await asyncio.sleep(RETRY_SECONDS)
