"""Returns free heap pages, and the memory of old reference cycles, to the operating system.

A cancelled task group leaves the leader's round in a cycle, which only a full collection frees. A worker
that serves agents accumulates little, because closed connections are freed by their reference counts.
"""

import asyncio
import ctypes
import gc
import math
import random
import resource

from vantra.api.metrics import WorkerMetrics
from vantra.api.silent_agents import LARGE_CONNECTION_COUNT
from vantra.coordinator.node import Coordinator

# A full collection traverses every connection's objects, so only this module starts one. Others are short.
GC_THRESHOLDS = (2000, 1, 2**30)
CHECK_INTERVAL_SECONDS = 5.0
# Bounds the leak if another version of aiohttp has other cycles.
MAX_UNCOLLECTED_SOCKETS = 5000
# The mean intervals between other full collections.
SERVER_COLLECTION_SECONDS = 3600.0
PLANNER_COLLECTION_SECONDS = 60.0
# Above `LARGE_CONNECTION_COUNT`, a collection can outlast the agents' timeout. It then needs a peak resident
# size of this multiple of that at the last one. Closed sockets start none: all workers have them at once.
MIN_GROWTH_FACTOR = 1.25
# A collection blocks the worker for up to 0.6 s in a large fleet, so it keeps this distance from a round.
ROUND_MARGIN_SECONDS = 2.0
MAX_DELAY_SECONDS = 400.0
# Each round's buffers are spread over other free pages of the heap, which stay resident until a trim.
TRIM_INTERVAL_SECONDS = 30.0
MAX_TRIM_INTERVAL_COUNT = 60  # The rounds of several partitions leave no gap.


async def _trim_heap() -> None:
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):  # Only glibc has it.
        await asyncio.to_thread(malloc_trim, 0)


class MemoryReclaimer:
    def __init__(self, metrics: WorkerMetrics, coordinator: Coordinator, *, is_serving: bool) -> None:
        self._metrics = metrics
        self._coordinator = coordinator
        self._is_serving = is_serving

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._collect_periodically())
            group.create_task(self._trim_periodically())

    async def _trim_periodically(self) -> None:
        while True:
            for _ in range(MAX_TRIM_INTERVAL_COUNT):
                await asyncio.sleep(TRIM_INTERVAL_SECONDS * random.uniform(0.5, 1.5))
                if not (self._is_serving and self._is_round_near()):
                    break
            await _trim_heap()

    async def _collect_periodically(self) -> None:
        interval_seconds = SERVER_COLLECTION_SECONDS if self._is_serving else PLANNER_COLLECTION_SECONDS
        event_loop, metrics = asyncio.get_running_loop(), self._metrics
        reference_size = math.inf
        while True:
            due_count = metrics.closed_socket_count + MAX_UNCOLLECTED_SOCKETS
            due_time = event_loop.time() + interval_seconds * random.uniform(0.5, 1.5)
            while (
                metrics.closed_socket_count < due_count or self._is_large()
            ) and event_loop.time() < due_time:
                await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            if self._is_serving:
                await self._wait_for_gap()
            peak_size = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
            reference_size = min(reference_size, peak_size)
            if not self._is_large() or peak_size >= MIN_GROWTH_FACTOR * reference_size:
                reference_size = peak_size
                gc.collect()
                await _trim_heap()

    def _is_large(self) -> bool:
        return self._metrics.agent_connection_count > LARGE_CONNECTION_COUNT

    async def _wait_for_gap(self) -> None:
        """Wait until there is no round, or else until no round is in its holds, or else for the maximum.

        A round's plan and waiting observations make a collection several times longer.
        """
        for is_busy in (self._has_round, self._is_round_near):
            latest_time = asyncio.get_running_loop().time() + MAX_DELAY_SECONDS
            while is_busy() and asyncio.get_running_loop().time() < latest_time:
                await asyncio.sleep(CHECK_INTERVAL_SECONDS * random.uniform(0.5, 1.5))

    def _has_round(self) -> bool:
        return bool(self._coordinator.rounds.rounds)

    def _is_round_near(self) -> bool:
        clock = self._coordinator.service_clock
        now, margin = clock.get_time(), ROUND_MARGIN_SECONDS * clock.speed
        plans = (x.outline for x in self._coordinator.rounds.rounds.values() if x.is_loaded)
        return any(plan.start - margin < now < plan.end + margin for plan in plans)
