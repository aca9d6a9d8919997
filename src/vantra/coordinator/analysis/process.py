"""Runs the detector in a child process of low priority.

In a thread, a burst of analyses holds the interpreter lock and delays every lease and read.
"""

import asyncio
import logging
import math
import time
from collections.abc import Sequence
from itertools import takewhile

import psutil

from vantra.coordinator.analysis.child import AnalysisArguments, AnalysisChild, EncodedAnalysis, Priority
from vantra.coordinator.scale import LARGE_LOOP_COUNT
from vantra.store.batching import Batcher

__all__ = ["PROCESSES_PER_WORKER", "AnalysisProcess", "Priority", "select_process"]

logger = logging.getLogger(__name__)

# A node has a worker for every two cores by default, so the detector can use every core that is idle.
PROCESSES_PER_WORKER = 2
# A child on idle cores is starved if it gets less than this share of a core in one interval of a batch.
# Its replacement takes seconds of CPU time to start, so a brief shortage must not count.
STARVATION_INTERVAL_SECONDS = 5.0
MIN_CORE_SHARE = 0.05
# Includes the start of the child. One that takes longer is replaced.
BATCH_TIMEOUT_SECONDS = 120.0


class AnalysisProcess:
    """The child starts on first use. Up to `pipeline_depth` batches may be in progress."""

    # In a smaller fleet, bursts are too short to amortize the memory and start-up of the child.
    min_loop_count = LARGE_LOOP_COUNT
    batch_size = 6
    pipeline_depth = 2

    def __init__(self, priority: Priority = Priority.NICE) -> None:
        self.priority = priority
        self.child: AnalysisChild | None = None
        self.pending_count = 0  # The calls of `analyze_hold` in progress.
        self._batcher = Batcher(self.analyze_holds, self.batch_size)

    async def process_batches(self) -> None:
        """Serve `analyze_hold`, one batch at a time, until cancelled."""
        await self._batcher.run()

    async def analyze_hold(self, arguments: AnalysisArguments) -> EncodedAnalysis | None:
        self.pending_count += 1
        try:
            return await self._batcher.submit_item(arguments)
        finally:
            self.pending_count -= 1

    async def analyze_holds(self, batch: Sequence[AnalysisArguments]) -> list[EncodedAnalysis | None]:
        """Return the results of `analyze_stored_hold`, with None for each that the child failed to give.

        The batch of a starved child goes to its replacement, so that the busy worker does not analyse it.
        """
        child, priority = self.child, self.priority
        try:
            async with asyncio.timeout(BATCH_TIMEOUT_SECONDS):
                child = self.child = child or AnalysisChild(self.priority)
                return await self._analyze_batch(child, batch)
        except (OSError, EOFError) as error:
            if child is self.child:  # Otherwise a concurrent batch has already failed.
                logger.warning("The analysis process failed: %r", error)
                await self.close()
            return [None] * len(batch) if self.priority is priority else await self.analyze_holds(batch)

    async def close(self) -> None:
        child, self.child = self.child, None
        if child:
            await asyncio.to_thread(child.close)

    async def _analyze_batch(
        self, child: AnalysisChild, batch: Sequence[AnalysisArguments]
    ) -> list[EncodedAnalysis | None]:
        """Raise `TimeoutError` if the child is starved. Later children then have `Priority.NICE`."""
        cpu_seconds = _read_cpu_seconds(child)
        results = asyncio.create_task(child.analyze_batch(batch))
        try:
            while self.priority is Priority.IDLE:
                started_at, has_started = time.monotonic(), child.has_answered
                await asyncio.wait([results], timeout=STARVATION_INTERVAL_SECONDS)
                if results.done():
                    break
                previous_seconds, cpu_seconds = cpu_seconds, _read_cpu_seconds(child)
                if time.monotonic() - started_at > 1.25 * STARVATION_INTERVAL_SECONDS:
                    continue  # The whole node was paused.
                if (
                    has_started
                    and cpu_seconds - previous_seconds < MIN_CORE_SHARE * STARVATION_INTERVAL_SECONDS
                ):
                    self.priority = Priority.NICE
                    raise TimeoutError("the machine has no idle core")
            return await results
        finally:
            results.cancel()


def select_process(processes: Sequence[AnalysisProcess]) -> AnalysisProcess:
    """Return the process with the fewest whole batches. A child starts once those before it have answered."""
    count = 1 + sum(1 for _ in takewhile(lambda x: x.child and x.child.has_answered, processes))
    return min(processes[:count], key=lambda process: process.pending_count // process.batch_size)


def _read_cpu_seconds(child: AnalysisChild) -> float:
    try:
        times = psutil.Process(child.process.pid).cpu_times()
    except psutil.Error:  # The child has exited, which its pipe reports.
        return math.nan
    return times.user + times.system
