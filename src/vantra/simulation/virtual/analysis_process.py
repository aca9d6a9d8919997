"""Runs a simulated coordinator's detector on other cores without losing reproducibility."""

import asyncio
import math
import subprocess
from collections.abc import Sequence

import msgspec

from vantra.coordinator.analysis.process import (
    CHILD_COMMAND,
    AnalysisArguments,
    AnalysisProcess,
    EncodedAnalysis,
)
from vantra.coordinator.child_pipes import read_frame, write_frame
from vantra.simulation.cores import count_cores
from vantra.simulation.virtual.event_loop import SimulationError
from vantra.store.batching import BATCH_SIZE

# The virtual duration of a batch, whatever its real one. The simulation runs on meanwhile.
# A full batch indicates a backlog, which a long duration would let grow.
BATCH_SECONDS = 18.0
FULL_BATCH_SECONDS = 3.0
MAX_CHILD_COUNT = 2  # Per coordinator.
CORES_PER_CHILD = 4  # One child for each of three coordinators, and the main process.
MIN_SPLIT_SIZE = 2
PIPE_BYTES = 512 * 1024  # A full batch fits, so a write does not wait for the reader.


class _Child(AnalysisProcess):
    def __init__(self) -> None:
        super().__init__()
        self.popen = subprocess.Popen(
            CHILD_COMMAND, stdin=subprocess.PIPE, stdout=subprocess.PIPE, pipesize=PIPE_BYTES
        )

    def send_batch(self, batch: Sequence[AnalysisArguments]) -> None:
        assert self.popen.stdin
        write_frame(self.popen.stdin, self.encode_batch(batch))

    def receive_results(self) -> list[EncodedAnalysis]:
        assert self.popen.stdout
        if not (data := read_frame(self.popen.stdout)):
            raise SimulationError(f"the analysis process exited with returncode={self.popen.wait()}")
        return msgspec.msgpack.decode(data, type=list[EncodedAnalysis])


class VirtualAnalysisProcess(AnalysisProcess):
    """Splits each batch among its children. Their number does not affect the results."""

    min_loop_count = 100
    batch_size = BATCH_SIZE

    def __init__(self) -> None:
        super().__init__()
        child_count = min(max(count_cores() // CORES_PER_CHILD, 1), MAX_CHILD_COUNT)
        # Started at once, so that the children load the detector while the agents connect.
        self._children = [_Child() for _ in range(child_count)]

    async def analyze_holds(self, batch: Sequence[AnalysisArguments]) -> list[EncodedAnalysis | None]:
        size = max(math.ceil(len(batch) / len(self._children)), MIN_SPLIT_SIZE)
        children = self._children[: math.ceil(len(batch) / size)]
        for index, child in enumerate(children):
            child.send_batch(batch[index * size : (index + 1) * size])
        await asyncio.sleep(BATCH_SECONDS if len(batch) < BATCH_SIZE else FULL_BATCH_SECONDS)
        return [result for child in children for result in child.receive_results()]

    async def close(self) -> None:
        for child in self._children:
            with child.popen as popen:
                popen.kill()
