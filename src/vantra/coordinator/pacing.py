"""Spreads a burst of work over the time that is available for it."""

import asyncio

from vantra.clock import Clock

MAX_PAUSE_SECONDS = 2.0  # Plant time.


class Pacer:
    """Admits callers in order, `batch_size` at a time, just fast enough to admit all by their deadline."""

    def __init__(self, clock: Clock, batch_size: int) -> None:
        self._clock = clock
        self._batch_size = batch_size
        self._lock = asyncio.Lock()
        self._waiting_count = 0
        self._admitted_count = 0

    async def wait_for_turn(self, deadline: float, is_urgent: asyncio.Event) -> None:
        """Once `is_urgent` is set, this caller adds no pause."""
        self._waiting_count += 1
        try:
            async with self._lock:
                if self._admitted_count % self._batch_size == 0 and not is_urgent.is_set():
                    await self._pause_before_batch(deadline)
                self._admitted_count += 1
        finally:
            self._waiting_count -= 1

    async def _pause_before_batch(self, deadline: float) -> None:
        await asyncio.sleep(0)  # Counts the callers that arrived with this one.
        remaining_seconds = max(0.0, deadline - self._clock.get_time()) / self._clock.speed
        batch_count = max(1.0, self._waiting_count / self._batch_size)
        await asyncio.sleep(min(remaining_seconds / batch_count, MAX_PAUSE_SECONDS / self._clock.speed))
