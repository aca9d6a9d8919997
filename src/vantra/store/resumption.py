"""Repeats one request of a long read. Starting the read again would add to the load that made it fail."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from vantra.store.interface import StoreUnavailableError

RETRY_DELAYS_SECONDS = (0.5, 1.0, *[2.0] * 10)

Result = TypeVar("Result")


async def resume_read(read: Callable[[], Awaitable[Result]]) -> Result:
    for delay_seconds in RETRY_DELAYS_SECONDS:
        try:
            return await read()
        except StoreUnavailableError:
            await asyncio.sleep(delay_seconds)
    return await read()
