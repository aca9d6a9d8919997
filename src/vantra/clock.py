"""The local monotonic clock, in seconds of plant time."""

import asyncio
import time
from typing import Protocol

# CLOCK_BOOTTIME counts suspension on Linux; CLOCK_MONOTONIC does so on macOS.
_CLOCK_ID = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


class Clock(Protocol):
    """A monotonic clock with an arbitrary origin."""

    @property
    def speed(self) -> float:
        """Plant seconds per event-loop second; 1 in production and in virtual time."""

    def get_time(self) -> float:
        """Return the time in plant seconds."""


class MonotonicClock:
    """The operating system's monotonic clock, accelerated by `speed`."""

    def __init__(self, speed: float = 1.0) -> None:
        self.speed = speed

    def get_time(self) -> float:
        return time.clock_gettime(_CLOCK_ID) * self.speed


async def sleep_for(clock: Clock, plant_seconds: float) -> None:
    await asyncio.sleep(max(0.0, plant_seconds) / clock.speed)
