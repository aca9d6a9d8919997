"""Long reads of one revision: exports, backups and paged queries.

The pin of an export or a backup limits the early compactions of `cluster.etcd.compaction`. That of the
cursors makes the nodes keep an `undo_log` instead. A pin that cannot be written, as on a full store, fails no
read: that raises `CompactedError` only if its revision is compacted.
"""

import asyncio
import math
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from typing import TypeVar

from vantra.store.groups import Revisions, gather_results, list_data_stores, list_stores
from vantra.store.interface import Delete, Put, Store, StoreError, StoreUnavailableError
from vantra.store.mirror import RETRY_SECONDS

PIN_PREFIX = "snapshot-pin/"
CURSOR_PIN_KEY = "cursor-pin"
CURSOR_SECONDS = 300
CURSOR_PIN_INTERVAL_SECONDS = 10
GROUP_PIN_TIMEOUT_SECONDS = 1.0  # A page of the fleet does not wait longer for a group that it did not read.
MAX_OUTAGE_SECONDS = 30.0  # After this much silence, `ApiClient` abandons a response.

Result = TypeVar("Result")


@asynccontextmanager
async def pin_revisions(store: Store, revision: int = 0) -> AsyncIterator[None]:
    """Give `revision` (default: the current one) and all later ones the full retention during the block."""
    key = PIN_PREFIX + secrets.token_hex(8)
    try:
        with suppress(StoreError):
            revision = revision or (await store.get_range(key)).revision
            await store.commit([], [Put(key, b"%d" % revision)])
        yield
    finally:
        with suppress(StoreError):
            await store.commit([], [Delete(key)])


@asynccontextmanager
async def pin_data_revisions(store: Store, revisions: Revisions) -> AsyncIterator[None]:
    """Like `pin_revisions`, for each of `list_data_stores`."""
    async with AsyncExitStack() as pins:
        for data_store, revision in zip(list_data_stores(store), revisions, strict=True):
            await pins.enter_async_context(pin_revisions(data_store, revision))
        yield


class CursorPin:
    """The pin that all cursors share. It expires, because no node knows when a client stops paging."""

    def __init__(self) -> None:
        self._next_time = -math.inf

    async def renew(self, store: Store) -> None:
        if (now := asyncio.get_running_loop().time()) >= self._next_time:
            control, *groups = list_stores(store)
            results = await gather_results(
                [
                    _write_cursor_pin(control, None),
                    *(_write_cursor_pin(x, GROUP_PIN_TIMEOUT_SECONDS) for x in groups),
                ]
            )
            if all(results):
                self._next_time = now + CURSOR_PIN_INTERVAL_SECONDS


async def _write_cursor_pin(store: Store, timeout_seconds: float | None) -> bool:
    with suppress(StoreError, TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            return bool(await store.commit([], [Put(CURSOR_PIN_KEY, b"")]))
    return False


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
