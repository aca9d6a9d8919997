"""Runs a simulated coordinator's detector on another core without losing reproducibility."""

import asyncio
import subprocess
from collections.abc import Sequence

import msgspec

from vantra.coordinator.analysis_process import (
    CHILD_COMMAND,
    AnalysisArguments,
    AnalysisProcess,
    EncodedAnalysis,
)
from vantra.coordinator.batching import BATCH_SIZE
from vantra.coordinator.child_pipes import read_frame, write_frame
from vantra.simulation.virtual.event_loop import SimulationError

# The virtual duration of a batch, whatever its real one. The simulation runs on meanwhile.
# A full batch indicates a backlog, which a long duration would let grow.
BATCH_SECONDS = 18.0
FULL_BATCH_SECONDS = 3.0
PIPE_BYTES = 512 * 1024  # A full batch fits, so a write does not wait for the reader.


class VirtualAnalysisProcess(AnalysisProcess):
    min_loop_count = 100

    def __init__(self) -> None:
        super().__init__()
        # Started at once, so that the children load the detector while the agents connect.
        self._child = subprocess.Popen(
            CHILD_COMMAND, stdin=subprocess.PIPE, stdout=subprocess.PIPE, pipesize=PIPE_BYTES
        )

    async def analyze_holds(self, batch: Sequence[AnalysisArguments]) -> list[EncodedAnalysis | None]:
        child = self._child
        assert child.stdin and child.stdout
        write_frame(child.stdin, self.encode_batch(batch))
        await asyncio.sleep(BATCH_SECONDS if len(batch) < BATCH_SIZE else FULL_BATCH_SECONDS)
        if not (data := read_frame(child.stdout)):
            raise SimulationError(f"the analysis process exited with returncode={child.wait()}")
        return msgspec.msgpack.decode(data, type=list[EncodedAnalysis | None])

    async def close(self) -> None:
        with self._child as child:
            child.kill()
