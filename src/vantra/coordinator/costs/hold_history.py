"""A worker's copy of the ledger's last week. The first request reads it, and later ones extend it."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from vantra.coordinator.round_feed import RoundFeed
from vantra.coordinator.tasks import RunBlocking
from vantra.planning.costs.hold_table import HoldTable
from vantra.planning.sweeps.ledger import WEEK_SECONDS, RoundUsage
from vantra.store.codec import SkipCorruptRecord


async def _build_empty_usage(round_id: int) -> RoundUsage:
    return RoundUsage(round_id, 0, 0.0)


class HoldHistory:
    def __init__(self, feed: RoundFeed, run_blocking: RunBlocking) -> None:
        self._feed = feed
        self._run_blocking = run_blocking
        self._lock = asyncio.Lock()
        self._table = HoldTable()
        # Each round up to `_synchronized_id` in the counter's log is in `_table` or in `_unfinished_ids`.
        self._synchronized_id: int | None = None
        self._unfinished_ids: set[int] = set()

    @asynccontextmanager
    async def open_table(self, now: float) -> AsyncIterator[HoldTable]:
        """Yield the finished rounds. No other request changes the table meanwhile."""
        async with self._lock:
            await self._synchronize_rounds()
            self._table.rounds = {x.round_id: x for x in self._table.select_rounds(now - WEEK_SECONDS)}
            yield self._table

    async def _synchronize_rounds(self) -> None:
        repository = self._feed.repository
        counter = await repository.load_counter()
        await self._feed.wait_for_revision(counter.guard.revision)
        active_ids = set(self._feed.rounds)
        saved_ids = None if self._synchronized_id is None else counter.list_later_ids(self._synchronized_id)
        if saved_ids is None:
            table = HoldTable()
            async for usage in repository.iterate_usage(_build_empty_usage):
                await self._run_blocking(table.add_round, usage)
            self._table = table
        else:
            for round_id in sorted({*self._unfinished_ids, *saved_ids} - active_ids):
                with SkipCorruptRecord(f"the ledger entry of round {round_id}"):
                    if finished := await repository.load_usage(round_id):
                        await self._run_blocking(self._table.add_round, finished)
        self._synchronized_id, self._unfinished_ids = counter.last_saved_id, active_ids
