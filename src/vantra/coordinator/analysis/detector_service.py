"""Runs the detector on a node that has the receiver's evidence, and saves the new evidence.

In a burst, that is whichever of the two is free first, so nodes of unequal speed finish together. A request
is self-contained and touches no etcd key, so any node can serve or repeat it.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

import msgspec
from msgspec.structs import replace

from vantra.coordinator.analysis.child import Detector, EncodedAnalysis, analyze_stored_hold
from vantra.coordinator.analysis.hold_inputs import HoldInputs, decode_inputs
from vantra.coordinator.analysis.node_slots import NodeSlots
from vantra.coordinator.analysis.pacing import AnalysisThrottle
from vantra.coordinator.analysis.process import AnalysisProcess, select_process
from vantra.coordinator.membership.loop_faults import LoopFaults
from vantra.coordinator.replication.peers import PeerMethod, Peers
from vantra.coordinator.replication.replicas import REPLICA_COUNT
from vantra.coordinator.scale import LARGE_LOOP_COUNT
from vantra.coordinator.statistics import Statistics
from vantra.coordinator.tasks import RequestTasks, RunBlocking, retry_store_errors
from vantra.coordinator.timing import CoordinatorTiming
from vantra.store.batching import BATCH_SIZE
from vantra.store.interface import StoreError
from vantra.store.receiver_states import EncodedState, get_root_key
from vantra.store.receivers import EncodedReceiver, ReceiverRepository

# A peer request has up to this many analyses, whose results are then saved in one transaction.
# Reads wait while that is replicated.
REQUEST_SIZE = AnalysisProcess.batch_size
# One request is loaded while a second is analysed and a third is saved.
MAX_REQUESTS_PER_NODE = 3
# To all nodes, but at least one to each. Otherwise a node's queue would grow with the cluster, and time out.
MAX_REQUEST_COUNT = 24
MAX_CONCURRENT_JOBS = 3 * BATCH_SIZE  # Of all nodes, on this worker. Each has its evidence in memory.


class DetectorJob(msgspec.Struct, frozen=True, array_like=True):
    receiver: str
    stored: EncodedReceiver  # Without its bundle.
    inputs: HoldInputs
    has_readings: bool
    loop_count: int  # Of the fleet.


class DetectorResult(msgspec.Struct, frozen=True, array_like=True):
    analysis: EncodedAnalysis  # Without its bundle, which is saved.
    save_seconds: float  # Of the bundle, in event-loop time.


# The result is None for a job on which the detector has failed.
_RUN_JOBS = PeerMethod("run_detector", list[DetectorJob], list[DetectorResult | None], timeout_factor=20)


class DetectorService:
    def __init__(
        self,
        receivers: ReceiverRepository,
        peers: Peers,
        faults: LoopFaults,
        statistics: Statistics,
        run_blocking: RunBlocking,
        timing: CoordinatorTiming,
        processes: Sequence[AnalysisProcess],
        detector: Detector | None = None,
    ) -> None:
        """`processes` run only the default detector, so they are not used if `detector` is given."""
        self._receivers = receivers
        self._peers = peers
        self._faults = faults
        self._statistics = statistics
        self._run_blocking = run_blocking
        self._retry = partial(retry_store_errors, retry_seconds=timing.retry_seconds)
        self._processes = () if detector else processes
        self._detector = detector
        self._thread_lock = asyncio.Lock()
        self._throttle = AnalysisThrottle(statistics)
        self._job_limit = asyncio.Semaphore(MAX_CONCURRENT_JOBS)
        # Each request takes the next free connection, so a node's workers get as much as they complete.
        self._slots = NodeSlots(REQUEST_SIZE)
        self._resize_slots()
        peers.add_listener(self._resize_slots)
        self._unsent_requests: dict[
            str, tuple[list[DetectorJob], asyncio.Future[list[DetectorResult | None]]]
        ] = {}
        self._tasks = RequestTasks()
        peers.register_handler(_RUN_JOBS, lambda jobs: asyncio.gather(*map(self._handle_job, jobs)))

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as group:
                for process in self._processes:
                    for _ in range(process.pipeline_depth):
                        group.create_task(process.process_batches())
                await asyncio.Future()
        finally:
            await asyncio.gather(self._tasks.close(), *(process.close() for process in self._processes))

    async def run_job(
        self, job: DetectorJob, due_time: float, is_obsolete: Callable[[], bool]
    ) -> DetectorResult | None:
        """Return None if `job` has become obsolete while it waited for a node.

        Raise the detector's error once it has also failed on this node.
        """
        peers = self._peers
        ranking = peers.rank_nodes(get_root_key(job.receiver))
        while True:
            candidates = [*filter(peers.is_available, ranking)][:REPLICA_COUNT] or [peers.node_name]
            async with self._slots.acquire_slot(candidates, due_time) as node:
                if is_obsolete():
                    return None
                if node == peers.node_name:
                    return await self._run_locally(job)
                if peers.is_available(node) and (result := await self._send_job(node, job)):
                    return result
            ranking.remove(node)

    def _resize_slots(self) -> None:
        request_count = min(MAX_REQUEST_COUNT // len(self._peers.node_names), MAX_REQUESTS_PER_NODE)
        self._slots.slot_count = REQUEST_SIZE * max(request_count, 1)

    async def _send_job(self, node: str, job: DetectorJob) -> DetectorResult | None:
        """The jobs of one turn of the event loop share a request. Its answer frees their slots together."""
        request = self._unsent_requests.get(node)
        if request is None or len(request[0]) == REQUEST_SIZE:
            request = self._unsent_requests[node] = [], asyncio.get_running_loop().create_future()
            self._tasks.start_task(self._send_request(node, *request))
        jobs, results = request
        index = len(jobs)
        jobs.append(job)
        return (await asyncio.shield(results))[index]

    async def _send_request(
        self, node: str, jobs: list[DetectorJob], results: asyncio.Future[list[DetectorResult | None]]
    ) -> None:
        if self._unsent_requests[node][0] is jobs:
            del self._unsent_requests[node]
        response: list[DetectorResult | None] = [None] * len(jobs)
        try:
            with suppress(StoreError):
                response = await self._peers.call_method(node, _RUN_JOBS, jobs)
        finally:
            results.set_result(response)

    async def _handle_job(self, job: DetectorJob) -> DetectorResult | None:
        try:
            return await self._run_locally(job)
        except Exception:  # The caller finally runs the detector itself, and reports the error.
            return None

    async def _run_locally(self, job: DetectorJob) -> DetectorResult:
        """No retry of a request for evidence repeats the analysis."""
        receivers, get_time = self._receivers, asyncio.get_running_loop().time
        async with self._job_limit:
            if job.loop_count >= LARGE_LOOP_COUNT:
                await self._throttle.wait_for_turn()
            base = await self._retry(partial(receivers.load_base, job.receiver, job.stored.base))
            analysis = await self._run_detector(job, replace(job.stored.state, bundle=base.bundle))
            started_at = get_time()
            if write := analysis.write:
                await self._retry(partial(receivers.save_evidence, write, base))
                analysis = replace(analysis, write=replace(write, state=replace(write.state, bundle=None)))
                self._statistics.counters["detector_runs"] += 1
            return DetectorResult(analysis, get_time() - started_at)

    async def _run_detector(self, job: DetectorJob, state: EncodedState) -> EncodedAnalysis:
        processes = [x for x in self._processes if job.has_readings and job.loop_count >= x.min_loop_count]
        if processes and (analysis := await select_process(processes).analyze_hold((state, job.inputs))):
            return analysis
        async with self._thread_lock:
            try:
                return await self._run_blocking(
                    lambda: analyze_stored_hold(state, *decode_inputs(job.inputs), self._detector)
                )
            except Exception as error:
                description = (
                    f"the service's detector failed with {type(error).__name__} (see the node's log)"
                )
                self._faults.record_fault(job.receiver, description, is_analysis_error=True)
                raise
