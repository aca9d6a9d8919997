"""Runs a simulated coordinator's detector on other cores without losing reproducibility."""

import asyncio
import math
from collections.abc import Sequence

from vantra.coordinator.analysis.child import AnalysisArguments, AnalysisChild, EncodedAnalysis
from vantra.coordinator.analysis.process import AnalysisProcess
from vantra.experiment.round_index import RoundIndex
from vantra.simulation.cores import count_cores
from vantra.simulation.virtual.event_loop import SimulationError
from vantra.store.batching import BATCH_SIZE

# The virtual duration of a batch, whatever its real one. The simulation runs on meanwhile.
# A full batch indicates a backlog, which a long duration would let grow.
BATCH_SECONDS = 18.0
FULL_BATCH_SECONDS = 3.0
MAX_CHILD_COUNT = 4  # Per coordinator.
CORES_PER_CHILD = 4  # One child for each of three coordinators, and the main process.


class VirtualAnalysisProcess(AnalysisProcess):
    """Splits each batch among its children. Their number does not affect the results."""

    min_loop_count = 100
    batch_size = BATCH_SIZE
    pipeline_depth = 1

    def __init__(self) -> None:
        super().__init__()
        child_count = min(max(count_cores() // CORES_PER_CHILD, 1), MAX_CHILD_COUNT)
        # Started at once, so that the children load the detector while the agents connect.
        self._children = [AnalysisChild(None, may_fork=True) for _ in range(child_count)]

    async def analyze_holds(self, batch: Sequence[AnalysisArguments]) -> list[EncodedAnalysis | None]:
        size = max(math.ceil(len(batch) / len(self._children)), 1)
        children = self._children[: math.ceil(len(batch) / size)]
        for index, child in enumerate(children):
            child.send_batch(batch[index * size : (index + 1) * size])
        await asyncio.sleep(BATCH_SECONDS if len(batch) < BATCH_SIZE else FULL_BATCH_SECONDS)
        try:
            return [result for child in children for result in child.receive_results()]
        except (OSError, EOFError) as error:
            raise SimulationError(f"an analysis process failed: {error!r}") from error

    async def prepare_round(self, index: RoundIndex) -> None:
        """Encoding takes no virtual time, so the first batch carries the round."""

    async def close(self) -> None:
        for child in self._children:
            child.close()
