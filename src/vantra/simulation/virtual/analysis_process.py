"""A simulated coordinator's analysis process, whose virtual duration does not depend on its real one."""

import asyncio
from collections.abc import Sequence

from vantra.coordinator.analysis.child import AnalysisArguments, EncodedAnalysis
from vantra.coordinator.analysis.process import AnalysisProcess
from vantra.simulation.virtual.analysis_pool import AnalysisPool
from vantra.store.batching import BATCH_SIZE

# The virtual duration of a batch. A full batch indicates a backlog, which a long duration would let grow.
BATCH_SECONDS = 18.0
FULL_BATCH_SECONDS = 3.0


class VirtualAnalysisProcess(AnalysisProcess):
    """`pool` computes a result while its hold is queued and its batch lasts, and the simulation runs on."""

    min_loop_count = 50  # A smaller fleet runs in one process, and an analysis takes no virtual time.
    batch_size = BATCH_SIZE
    pipeline_depth = 1

    def __init__(self, pool: AnalysisPool) -> None:
        super().__init__()
        self._pool = pool

    async def analyze_hold(self, arguments: AnalysisArguments) -> EncodedAnalysis | None:
        job = self._pool.submit_job(arguments)
        await super().analyze_hold(arguments)
        return self._pool.wait_for_result(job)

    async def analyze_holds(self, batch: Sequence[AnalysisArguments]) -> list[EncodedAnalysis | None]:
        """Only let the virtual duration of `batch` pass."""
        await asyncio.sleep(BATCH_SECONDS if len(batch) < BATCH_SIZE else FULL_BATCH_SECONDS)
        return [None] * len(batch)
