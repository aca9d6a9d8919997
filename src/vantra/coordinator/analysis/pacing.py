"""Spreads the analyses of a large fleet, so that they delay neither leases nor readers."""

import asyncio
import math

from vantra.clock import Clock
from vantra.coordinator.statistics import Statistics

MAX_PAUSE_SECONDS = 1.5  # Event-loop time between two batches.
# The analyses are due after this fraction of the rest, and always within the planner's report timeout.
REST_FRACTION = 0.25
MAX_DELAY_SECONDS = 300.0
# The interval between the starts of two analyses on a worker, in event-loop time.
THROTTLE_STEP_SECONDS = 0.05  # Added for each critical grant. An analysis takes about as long.
MAX_THROTTLE_SECONDS = 0.25  # A full queue still ends within its requests' timeout.
THROTTLE_DECAY_SECONDS = 5.0
MIN_THROTTLE_SECONDS = 0.01


class AnalysisPacer:
    """Admits the analyses of one round in order, `batch_size` at a time.

    Until `round_end`, batches are `MAX_PAUSE_SECONDS` apart, and a pause with a slow grant is repeated.
    Afterwards the pause shrinks as far as the due time requires.
    Once `is_closed` is set, there is no pause.
    """

    def __init__(
        self,
        clock: Clock,
        batch_size: int,
        round_end: float,
        rest_seconds: float,
        is_closed: asyncio.Event,
        statistics: Statistics,
    ) -> None:
        self._clock = clock
        self._batch_size = batch_size
        self._round_end = round_end
        self._due_time = round_end + min(REST_FRACTION * rest_seconds, MAX_DELAY_SECONDS)
        self._is_closed = is_closed
        self._statistics = statistics
        self._lock = asyncio.Lock()
        self._waiting_count = 0
        self._admitted_count = 0

    async def wait_for_turn(self) -> None:
        self._waiting_count += 1
        try:
            async with self._lock:
                if self._admitted_count % self._batch_size == 0 and not self._is_closed.is_set():
                    await asyncio.sleep(0)  # Counts the callers that arrived with this one.
                    await self._pause_batches()
                self._admitted_count += 1
        finally:
            self._waiting_count -= 1

    async def _pause_batches(self) -> None:
        while True:
            slow_count = self._statistics.slow_grant_count
            await asyncio.sleep(self._compute_pause_seconds())
            is_over = self._clock.get_time() >= self._round_end or self._is_closed.is_set()
            if is_over or self._statistics.slow_grant_count == slow_count:
                return

    def _compute_pause_seconds(self) -> float:
        now, batch_count = self._clock.get_time(), max(1.0, self._waiting_count / self._batch_size)
        plant_seconds = max(self._round_end - now, (self._due_time - now) / batch_count, 0.0)
        return min(plant_seconds / self._clock.speed, MAX_PAUSE_SECONDS)


class AnalysisThrottle:
    """Slows a worker's analyses while its grants come close to being late.

    One partition's analyses overlap the holds of others. A late grant voids an experiment and wastes held
    time, whereas a delayed analysis costs only duration.
    """

    def __init__(self, statistics: Statistics) -> None:
        self._statistics = statistics
        self._lock = asyncio.Lock()
        self._interval_seconds = 0.0
        self._updated_at = -math.inf
        self._grant_count = 0

    async def wait_for_turn(self) -> None:
        async with self._lock:
            self._update_interval()
            if self._interval_seconds > MIN_THROTTLE_SECONDS:
                self._statistics.counters["analyses_throttled"] += 1
                await asyncio.sleep(self._interval_seconds)

    def _update_interval(self) -> None:
        now, count = asyncio.get_running_loop().time(), self._statistics.critical_grant_count
        seconds = self._interval_seconds + THROTTLE_STEP_SECONDS * (count - self._grant_count)
        decay = math.exp((self._updated_at - now) / THROTTLE_DECAY_SECONDS)
        self._interval_seconds = min(seconds, MAX_THROTTLE_SECONDS) * decay
        self._updated_at, self._grant_count = now, count
