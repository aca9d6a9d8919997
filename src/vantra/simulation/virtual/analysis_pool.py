"""Child processes that run the detector for all simulated coordinators."""

import dataclasses
import math
import select
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager

from vantra.coordinator.analysis.child import AnalysisArguments, AnalysisChild, EncodedAnalysis
from vantra.simulation.virtual.event_loop import SimulationError

# An analysis takes about three times as long as the main process's work for it, and comes in bursts.
MAX_CHILD_COUNT = 8
MAX_BATCH_SIZE = 4


@dataclasses.dataclass(slots=True)
class AnalysisJob:
    arguments: AnalysisArguments
    is_done: bool = False
    result: EncodedAnalysis | None = None


class AnalysisPool:
    """Starts jobs in order. A result depends only on its arguments, so `child_count` cannot change a run.

    Only an idle child gets jobs, so a send never waits for an analysis.
    """

    def __init__(self, child_count: int) -> None:
        # Started at once, so that the children load the detector while the agents connect.
        self._children = [AnalysisChild(0, may_fork=True) for _ in range(child_count)]
        self._idle_children = list(self._children)  # A stack, whose top has the warmest CPU cache.
        self._batches: dict[int, tuple[AnalysisChild, list[AnalysisJob]]] = {}  # By the child's descriptor.
        self._poller = select.poll()
        self._queue: deque[AnalysisJob] = deque()

    def submit_job(self, arguments: AnalysisArguments) -> AnalysisJob:
        self._queue.append(job := AnalysisJob(arguments))
        self._exchange_batches(should_block=False)
        return job

    def wait_for_result(self, job: AnalysisJob) -> EncodedAnalysis | None:
        """Block until `job` is done. Return None if the detector raised an error."""
        self._exchange_batches(should_block=False)
        while not job.is_done:
            self._exchange_batches(should_block=True)
        return job.result

    def close(self) -> None:
        for child in self._children:
            child.close()

    def _exchange_batches(self, *, should_block: bool) -> None:
        with _report_child_failure():
            for descriptor, _ in self._poller.poll(None if should_block else 0):
                self._poller.unregister(descriptor)
                child, jobs = self._batches.pop(descriptor)
                for job, result in zip(jobs, child.receive_results(), strict=True):
                    job.is_done, job.result = True, result
                self._idle_children.append(child)
            while self._queue and self._idle_children:
                size = min(math.ceil(len(self._queue) / len(self._children)), MAX_BATCH_SIZE)
                child, jobs = self._idle_children.pop(), [self._queue.popleft() for _ in range(size)]
                child.send_batch([job.arguments for job in jobs])
                self._batches[child.fileno()] = child, jobs
                self._poller.register(child, select.POLLIN)


@contextmanager
def _report_child_failure() -> Iterator[None]:
    try:
        yield
    except (OSError, EOFError) as error:
        raise SimulationError(f"an analysis process failed: {error!r}") from error
