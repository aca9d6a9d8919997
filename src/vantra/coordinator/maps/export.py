"""Streams every verdict of one snapshot."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, Callable, Coroutine, Iterable
from contextlib import aclosing
from functools import partial
from typing import Any, TypeVar

from vantra.coordinator.maps.snapshots import MapSnapshot
from vantra.fleet.visibility import UNRESTRICTED, Visibility
from vantra.protocol.verdicts import Verdict
from vantra.protocol.views import VerdictRow
from vantra.store.interface import MAX_TRANSACTION_OPERATIONS, Store
from vantra.store.receivers import MapEntry, ReceiverRepository
from vantra.store.snapshot_reads import MAX_OUTAGE_SECONDS, pin_data_revisions, retry_read
from vantra.store.verdict_parts import PART_COUNT

ROWS_PER_BATCH = 200  # The consumer can yield to the event loop only between batches.
STATES_PER_READ = MAX_TRANSACTION_OPERATIONS // (1 + PART_COUNT)
CONCURRENT_READS = 4
MAX_BUFFERED_BYTES = 384 * 2**20  # For all exports of one process.

Item = TypeVar("Item")
Result = TypeVar("Result")


async def map_in_order(
    function: Callable[[Item], Coroutine[Any, Any, Result]],
    items: AsyncGenerator[Item, None],
    concurrency: int,
) -> AsyncGenerator[Result, None]:
    """Yield the result for each item, with up to `concurrency` calls in progress. Closes `items`."""
    tasks: deque[asyncio.Task[Result]] = deque()
    async with aclosing(items):
        try:
            async for item in items:
                tasks.append(asyncio.create_task(function(item)))
                if len(tasks) == concurrency:
                    yield await tasks.popleft()
            while tasks:
                yield await tasks.popleft()
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)


class MapExporter:
    """Reads compressed states ahead of the client, which could otherwise outlast the store's history."""

    def __init__(
        self,
        store: Store,
        max_buffered_bytes: int = MAX_BUFFERED_BYTES,
        max_outage_seconds: float = MAX_OUTAGE_SECONDS,
    ) -> None:
        self.buffered_bytes = 0
        self.active_count = 0
        self._receivers = ReceiverRepository(store)
        self._max_buffered_bytes = max_buffered_bytes
        self._max_outage_seconds = max_outage_seconds

    async def export_rows(
        self, snapshot: MapSnapshot, coupled_only: bool
    ) -> AsyncGenerator[list[VerdictRow], None]:
        batch: list[VerdictRow] = []
        async with aclosing(self._iterate_verdicts(snapshot, coupled_only)) as rows:
            async for verdicts in rows:
                batch += snapshot.fleet.record.build_rows(verdicts, snapshot.fleet.topology.loops)
                if len(batch) >= ROWS_PER_BATCH:
                    yield batch
                    batch = []
        if batch:
            yield batch

    async def iterate_entries(
        self, snapshot: MapSnapshot, visibility: Visibility = UNRESTRICTED
    ) -> AsyncGenerator[list[MapEntry], None]:
        """Yield the stored states of the live map's receivers, in batches."""
        queue = asyncio.Queue[list[MapEntry] | None]()
        reader = asyncio.create_task(self._read_entries(queue, snapshot, visibility))
        self.active_count += 1
        try:
            while entries := await queue.get():
                self.buffered_bytes -= _count_bytes(entries)
                queue.task_done()
                yield entries
            await reader
        finally:
            self.active_count -= 1
            reader.cancel()
            while not queue.empty() and (entries := queue.get_nowait()):
                self.buffered_bytes -= _count_bytes(entries)
            await asyncio.gather(reader, return_exceptions=True)

    async def _iterate_verdicts(
        self, snapshot: MapSnapshot, coupled_only: bool
    ) -> AsyncGenerator[Iterable[Verdict], None]:
        if coupled_only or not snapshot.is_live:
            for _, row in sorted(snapshot.view_couplings().copy_rows().items()):
                yield row.values()
            return
        async with aclosing(self.iterate_entries(snapshot)) as batches:
            async for entries in batches:
                for entry in entries:
                    yield (await snapshot.receivers.resolve_state(entry, snapshot.data_revisions)).verdicts

    async def _read_entries(
        self, queue: asyncio.Queue[list[MapEntry] | None], snapshot: MapSnapshot, visibility: Visibility
    ) -> None:
        """Fill `queue` while earlier entries are encoded. None marks the end, also after a failure."""

        async def iterate_receivers() -> AsyncGenerator[list[str], None]:
            loop_ids = visibility.list_receivers(snapshot.fleet.topology)
            for start in range(0, len(loop_ids), STATES_PER_READ):
                yield loop_ids[start : start + STATES_PER_READ]

        async def read_receivers(receiver_ids: list[str]) -> list[MapEntry]:
            read = partial(self._receivers.load_inline_entries, receiver_ids, snapshot.data_revisions)
            return await retry_read(read, self._max_outage_seconds)

        try:
            async with (
                pin_data_revisions(self._receivers.store, snapshot.data_revisions),
                aclosing(map_in_order(read_receivers, iterate_receivers(), CONCURRENT_READS)) as batches,
            ):
                async for entries in batches:
                    if entries:
                        self.buffered_bytes += _count_bytes(entries)
                        queue.put_nowait(entries)
                    if self.buffered_bytes > self._max_buffered_bytes:
                        await queue.join()
        finally:
            queue.put_nowait(None)


def _count_bytes(entries: list[MapEntry]) -> int:
    return sum(len(entry.record.value) + sum(map(len, entry.verdict_parts)) for entry in entries)
