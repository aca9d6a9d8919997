"""Streams every verdict of one snapshot."""

import asyncio
from collections.abc import AsyncGenerator, Iterable
from contextlib import aclosing

from vantra.coordinator.map_snapshots import MapSnapshot
from vantra.coordinator.map_views import build_row
from vantra.protocol.verdicts import Verdict
from vantra.protocol.views import VerdictRow
from vantra.store.interface import Entry, Store
from vantra.store.mirror import iterate_pages
from vantra.store.receivers import RECEIVER_PREFIX

ROWS_PER_BATCH = 200  # The consumer can yield to the event loop only between batches.
STATES_PER_READ = 128
MAX_BUFFERED_BYTES = 384 * 2**20  # For all exports of one process.


class MapExporter:
    """Reads compressed states ahead of the client, which could otherwise outlast the store's history."""

    def __init__(self, store: Store, max_buffered_bytes: int = MAX_BUFFERED_BYTES) -> None:
        self.buffered_bytes = 0
        self._store = store
        self._max_buffered_bytes = max_buffered_bytes

    async def export_rows(
        self, snapshot: MapSnapshot, coupled_only: bool
    ) -> AsyncGenerator[list[VerdictRow], None]:
        rows = (
            self._iterate_states(snapshot)
            if snapshot.is_live and not coupled_only
            else _iterate_couplings(snapshot)
        )
        batch: list[VerdictRow] = []
        async with aclosing(rows):
            async for verdicts in rows:
                batch += map(build_row, verdicts)
                if len(batch) >= ROWS_PER_BATCH:
                    yield batch
                    batch = []
        if batch:
            yield batch

    async def _iterate_states(self, snapshot: MapSnapshot) -> AsyncGenerator[Iterable[Verdict], None]:
        queue = asyncio.Queue[Entry | None]()
        reader = asyncio.create_task(self._read_entries(queue, snapshot.revision))
        try:
            while entry := await queue.get():
                self.buffered_bytes -= len(entry.value)
                queue.task_done()
                yield (await snapshot.receivers.resolve_state(entry, snapshot.revision)).verdicts
            await reader
        finally:
            reader.cancel()
            await asyncio.gather(reader, return_exceptions=True)
            while not queue.empty() and (entry := queue.get_nowait()):
                self.buffered_bytes -= len(entry.value)

    async def _read_entries(self, queue: asyncio.Queue[Entry | None], revision: int) -> None:
        """Fill `queue` while earlier entries are encoded. None marks the end, also after a failure."""
        pages = iterate_pages(self._store, RECEIVER_PREFIX, page_size=STATES_PER_READ, revision=revision)
        try:
            async for page in pages:
                for entry in page.entries:
                    self.buffered_bytes += len(entry.value)
                    queue.put_nowait(entry)
                if self.buffered_bytes > self._max_buffered_bytes:
                    await queue.join()
        finally:
            queue.put_nowait(None)
            await pages.aclose()


async def _iterate_couplings(snapshot: MapSnapshot) -> AsyncGenerator[Iterable[Verdict], None]:
    for _, row in sorted(snapshot.view_couplings().copy_rows().items()):
        yield row.values()
