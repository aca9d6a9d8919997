"""Which holds have reported, from one watch for the rounds of all components."""

import asyncio
from collections.abc import Iterator
from contextlib import aclosing, contextmanager

from vantra.coordinator.analysis.outcomes import REPORT_PREFIX
from vantra.store.groups import gather_results, list_data_stores
from vantra.store.interface import Store
from vantra.store.mirror import follow_prefix


class ReportTracker:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._reported_loops: dict[int, set[str]] = {}  # By round id, like `_waiters`.
        self._waiters: dict[int, tuple[set[str], asyncio.Event]] = {}

    async def run(self) -> None:
        await gather_results(map(self._follow_store, list_data_stores(self._store)))

    async def _follow_store(self, store: Store) -> None:
        async with aclosing(follow_prefix(store, REPORT_PREFIX)) as updates:
            async for update in updates:
                for change in update.changes:
                    round_id, _, loop_id = change.key.removeprefix(REPORT_PREFIX).partition("-")
                    if change.value is None:  # The reports of a finished round are deleted together.
                        self._reported_loops.pop(int(round_id), None)
                    else:
                        self._add_report(int(round_id), loop_id)

    @contextmanager
    def follow_reports(self, round_id: int, missing_loops: set[str]) -> Iterator[asyncio.Event]:
        """Remove each loop from `missing_loops` when its analysis is saved, and set the yielded event."""
        missing_loops.difference_update(self._reported_loops.get(round_id, ()))
        _, has_changed = self._waiters[round_id] = missing_loops, asyncio.Event()
        try:
            yield has_changed
        finally:
            del self._waiters[round_id]

    def _add_report(self, round_id: int, loop_id: str) -> None:
        self._reported_loops.setdefault(round_id, set()).add(loop_id)
        if round_id in self._waiters:
            missing_loops, has_changed = self._waiters[round_id]
            missing_loops.discard(loop_id)
            has_changed.set()
