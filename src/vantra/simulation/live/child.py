"""What the plant and tuner processes have in common."""

import asyncio
import gc
import logging
import resource
import sys
import time
from collections import deque
from collections.abc import Callable, Coroutine
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import uvloop

from vantra.simulation.live.messages import GetTime, Time
from vantra.simulation.live.plant_clock import PlantClock
from vantra.simulation.live.rpc import ClientConnection

# Real seconds.
PEER_START_TIMEOUT_SECONDS = 300.0
LAG_SAMPLE_SECONDS = 0.05
LAG_WINDOW_SECONDS = 2.0

INITIAL_MEASUREMENT_COUNT = 20

SettingsT = TypeVar("SettingsT")


class LagMonitor:
    """Measures how late the event loop runs its timers."""

    def __init__(self) -> None:
        self._delays = deque([0.0], maxlen=round(LAG_WINDOW_SECONDS / LAG_SAMPLE_SECONDS))

    @property
    def lag_seconds(self) -> float:
        return max(self._delays)

    async def run(self) -> None:
        while True:
            expected_time = time.monotonic() + LAG_SAMPLE_SECONDS
            await asyncio.sleep(LAG_SAMPLE_SECONDS)
            self._delays.append(time.monotonic() - expected_time)


def collect_new_garbage() -> None:
    """Examine each object only once, since a full collection takes longer than an accelerated trial.

    A cycle that survives one call, such as that of a connection, is never freed.
    """
    gc.collect()
    gc.freeze()


async def synchronize_clock(clock: PlantClock, reference: ClientConnection, measurement_count: int) -> None:
    for _ in range(measurement_count):
        requested_at = clock.local_clock.get_time()
        clock.add_measurement(requested_at, (await reference.send_request(GetTime(), Time)).time)


def run_child(settings_type: type[SettingsT], run: Callable[[SettingsT], Coroutine[Any, Any, None]]) -> None:
    """Call `run` with the settings in the MessagePack file that the first argument names."""
    logging.basicConfig(format="%(asctime)s %(levelname)s %(message)s")
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError, OSError):  # macOS refuses an unlimited soft limit.
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    gc.disable()
    uvloop.run(run(msgspec.msgpack.decode(Path(sys.argv[1]).read_bytes(), type=settings_type)))
