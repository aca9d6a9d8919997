"""Bounds the age of a request that may have waited in a socket while this process was paused.

A suspension of the machine can stop the monotonic clock too. It then shows as a jump of the service time.
"""

import asyncio
import math

from vantra.coordinator.membership.service_clock import ServiceClock

TICK_SECONDS = 1.0
MIN_PAUSE_SECONDS = 3.0
# The requests of a pause reach their handlers within this time, also across a failover of the store.
BACKLOG_SECONDS = 30.0


class PauseMonitor:
    def __init__(self, service_clock: ServiceClock | None = None) -> None:
        self._service_clock = service_clock
        self._service_offset = math.inf
        self._suspended_seconds = 0.0
        self._ticked_at = math.inf
        self._paused_at = self._resumed_at = -math.inf

    async def run(self) -> None:
        while True:
            self._record_tick()
            await asyncio.sleep(TICK_SECONDS)

    def measure_request_age(self) -> float:
        """Return the seconds since the start of a recent pause, or 0 without one."""
        now = self._record_tick()
        return now - self._paused_at if now - self._resumed_at < BACKLOG_SECONDS else 0.0

    def _measure_time(self) -> float:
        """Return the time of the event loop plus that of all suspensions."""
        now, clock = asyncio.get_running_loop().time(), self._service_clock
        if clock and clock.is_synchronized:
            offset = clock.get_time() / clock.speed - now
            if offset - self._service_offset > TICK_SECONDS:
                self._suspended_seconds += offset - self._service_offset
            self._service_offset = offset
        return now + self._suspended_seconds

    def _record_tick(self) -> float:
        now = self._measure_time()
        if now - self._ticked_at > MIN_PAUSE_SECONDS:
            if self._ticked_at - self._resumed_at >= BACKLOG_SECONDS:
                self._paused_at = self._ticked_at
            self._resumed_at = now
        self._ticked_at = now
        return now
