"""Tells a round's owner that some of its observations are still queued for the detector.

The owner finishes an overdue round once no more reports arrive, which discards the remaining observations.
Behind the backlog of other rounds, none may arrive for a while although all have been submitted.
"""

import asyncio
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from vantra.coordinator.analysis.hold_context import HOLD_PREFIX
from vantra.store.interface import MAX_TRANSACTION_OPERATIONS, Put, Store, StoreError

# Event-loop time, and well below the time for which an owner waits for another report.
PUBLISH_INTERVAL_SECONDS = 2.0
# A backlog that has not advanced for this long no longer delays its rounds.
STALL_TIMEOUT_SECONDS = 60.0


def _format_key(round_id: int) -> str:
    """No loop has an empty id, and the key is deleted with the round's holds."""
    return f"{HOLD_PREFIX}{round_id}-"


async def read_backlog_revision(store: Store, round_id: int) -> int:
    """Return a number that keeps rising while a worker has queued observations of the round."""
    entry = await store.get(_format_key(round_id))
    return entry.revision if entry else 0


class Backlog:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._counts: Counter[int] = Counter()  # By round id.
        self._has_items = asyncio.Event()
        self._advanced_at = 0.0

    @property
    def item_count(self) -> int:
        return self._counts.total()

    @contextmanager
    def track_item(self, round_id: int) -> Iterator[None]:
        get_time = asyncio.get_running_loop().time
        if not self._counts:
            self._advanced_at = get_time()
        self._counts[round_id] += 1
        self._has_items.set()
        try:
            yield
        finally:
            self._counts -= Counter([round_id])

    def record_progress(self) -> None:
        self._advanced_at = asyncio.get_running_loop().time()

    async def run(self) -> None:
        while True:
            await self._has_items.wait()
            await asyncio.sleep(PUBLISH_INTERVAL_SECONDS)
            if not self._counts:
                self._has_items.clear()
            elif asyncio.get_running_loop().time() - self._advanced_at < STALL_TIMEOUT_SECONDS:
                puts = [Put(_format_key(round_id), b"") for round_id in self._counts]
                with suppress(StoreError):
                    for start in range(0, len(puts), MAX_TRANSACTION_OPERATIONS):
                        await self._store.commit([], puts[start : start + MAX_TRANSACTION_OPERATIONS])
