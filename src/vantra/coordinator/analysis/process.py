"""Runs the detector in a child process of low priority.

In a thread, a burst of analyses holds the interpreter lock and delays every lease and read.
"""

import asyncio
import logging
from collections.abc import Sequence
from itertools import takewhile

from vantra.coordinator.analysis.child import AnalysisArguments, AnalysisChild, EncodedAnalysis
from vantra.coordinator.scale import LARGE_LOOP_COUNT
from vantra.store.batching import Batcher

logger = logging.getLogger(__name__)

# A node has a worker for every two cores by default, so the detector can use every core that is idle.
PROCESSES_PER_WORKER = 2
# Workers and etcd get nine tenths of a contested core. `SCHED_IDLE` would let them starve the detector.
NICENESS = 10
# Includes the start of the child. One that takes longer is replaced.
BATCH_TIMEOUT_SECONDS = 120.0


class AnalysisProcess:
    """The child starts on first use. Up to `pipeline_depth` batches may be in progress."""

    # In a smaller fleet, bursts are too short to amortize the memory and start-up of the child.
    min_loop_count = LARGE_LOOP_COUNT
    batch_size = 6
    pipeline_depth = 2

    def __init__(self) -> None:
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
        """Return the results of `analyze_stored_hold`, with None for each that the child failed to give."""
        child = self.child
        try:
            async with asyncio.timeout(BATCH_TIMEOUT_SECONDS):
                child = self.child = child or AnalysisChild(NICENESS)
                return await child.analyze_batch(batch)
        except (OSError, EOFError) as error:
            if child is self.child:  # Otherwise a concurrent batch has already failed.
                logger.warning("The analysis process failed: %r", error)
                await self.close()
            return [None] * len(batch)

    async def close(self) -> None:
        child, self.child = self.child, None
        if child:
            await asyncio.to_thread(child.close)


def select_process(processes: Sequence[AnalysisProcess]) -> AnalysisProcess:
    """Return the process with the fewest whole batches. A child starts once those before it have answered."""
    count = 1 + sum(1 for _ in takewhile(lambda x: x.child and x.child.has_answered, processes))
    return min(processes[:count], key=lambda process: process.pending_count // process.batch_size)
