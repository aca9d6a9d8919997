"""The detector on stored states, and a child process that runs it. The child has no state."""

import asyncio
import gc
import multiprocessing
import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from multiprocessing.connection import Connection

import msgspec
from threadpoolctl import threadpool_limits

from vantra.coordinator.analysis.hold_inputs import HoldInputs, decode_inputs
from vantra.coordinator.child_process import bind_to_parent
from vantra.detection.analysis import HoldAnalysis, HoldContext, analyze_hold, compile_detector
from vantra.experiment.round_index import RoundIndex
from vantra.protocol.records import Observation, VoidReason
from vantra.protocol.verdicts import ReceiverState
from vantra.store.receiver_recovery import restart_recovered_pairs
from vantra.store.receiver_states import EncodedState, decode_state
from vantra.store.receivers import ReceiverWrite, prepare_write

# Freeing a block of this size raises glibc's dynamic mmap threshold to it, and its trim threshold to twice
# that. The detector's temporary arrays then reuse the heap instead of causing page faults. See mallopt(3).
MMAP_THRESHOLD_BYTES = 16 * 2**20

AnalysisArguments = tuple[EncodedState, HoldInputs]
# Replaces `analyze_hold`. It must be a pure function, because any node may repeat an analysis.
Detector = Callable[[ReceiverState, Observation, HoldContext], HoldAnalysis]


class EncodedAnalysis(msgspec.Struct, frozen=True, array_like=True):
    write: ReceiverWrite | None  # None if the observation is already counted, or outdated.
    voids: dict[str, VoidReason]
    new_verdict_count: int


def analyze_stored_hold(
    encoded: EncodedState, observation: Observation, context: HoldContext, detector: Detector | None = None
) -> EncodedAnalysis:
    """Like `analyze_hold`, from and to the stored form, so that the event loop handles only bytes."""
    state = decode_state(encoded)
    analysis = (detector or analyze_hold)(
        restart_recovered_pairs(context.current_topology, state), observation, context
    )
    if analysis.state == state:
        return EncodedAnalysis(None, {}, 0)
    write = prepare_write(state, analysis.state, analysis.demand, analysis.traces, encoded)
    voids = _select_planned_voids(analysis.voids, context.round_index, observation.loop)
    return EncodedAnalysis(write, voids, len(analysis.new_verdicts))


def _select_planned_voids(
    voids: dict[str, VoidReason], index: RoundIndex, loop_id: str
) -> dict[str, VoidReason]:
    """A push before the hold's first planned reading serves other receivers, so this one has lost no phase.

    The hold only covers it if the agent has taken over early.
    """
    if not voids:
        return voids
    trial_seconds = index.topology.loops[loop_id].get_trial_seconds(index.topology.settings)
    first_read_time = index.holds[loop_id].start + trial_seconds / 2
    return {
        experiment_id: reason
        for experiment_id, reason in voids.items()
        if reason is not VoidReason.MISSING_PHASE or index.experiments[experiment_id].start > first_read_time
    }


class AnalysisChild:
    """Calls raise `OSError` or `EOFError` if the child has exited."""

    def __init__(self, niceness: int, *, may_fork: bool = False) -> None:
        """A server must not set `may_fork`, because the child would keep its sockets open."""
        process_type = multiprocessing.Process if may_fork else multiprocessing.get_context("spawn").Process
        self._connection, child_connection = multiprocessing.Pipe()
        self.has_answered = False
        self._send_lock, self._receive_lock = asyncio.Lock(), asyncio.Lock()
        self._threads = ThreadPoolExecutor(2)  # Its own, because they block for whole batches.
        self.process = process_type(target=_serve_requests, args=(child_connection,), daemon=True)
        with child_connection:
            self.process.start()
        if niceness and self.process.pid:  # At once, because its imports take seconds of CPU time.
            os.setpriority(os.PRIO_PROCESS, self.process.pid, os.nice(0) + niceness)

    def send_batch(self, batch: Sequence[AnalysisArguments]) -> None:
        self._connection.send_bytes(msgspec.msgpack.encode(batch))

    def receive_results(self) -> list[EncodedAnalysis | None]:
        """Return the results of `analyze_stored_hold`, with None for each call that raised an error."""
        data, self.has_answered = self._connection.recv_bytes(), True
        return msgspec.msgpack.decode(data, type=list[EncodedAnalysis | None])

    def fileno(self) -> int:
        """Return a descriptor that is readable once the child sends results, or has exited."""
        return self._connection.fileno()

    async def analyze_batch(self, batch: Sequence[AnalysisArguments]) -> list[EncodedAnalysis | None]:
        """Send and receive in threads. Concurrent calls queue their batches, so the child is never idle."""
        run_in_executor = asyncio.get_running_loop().run_in_executor
        async with self._send_lock:
            await run_in_executor(self._threads, self.send_batch, batch)
        async with self._receive_lock:
            return await run_in_executor(self._threads, self.receive_results)

    def close(self) -> None:
        self.process.kill()
        self.process.join()


def _receive_requests(connection: Connection) -> Iterator[bytes]:
    with suppress(EOFError, ConnectionError):
        while True:
            yield connection.recv_bytes()


def _run_job(state: EncodedState, inputs: HoldInputs) -> EncodedAnalysis | None:
    try:
        return analyze_stored_hold(state, *decode_inputs(inputs))
    except Exception:  # The parent repeats this job, and reports the error.
        return None


def _serve_requests(connection: Connection) -> None:
    bind_to_parent()
    threadpool_limits(1)
    compile_detector()
    bytes(MMAP_THRESHOLD_BYTES)
    gc.freeze()
    gc.set_threshold(100_000)  # An analysis leaves few reference cycles.
    for data in _receive_requests(connection):
        batch = msgspec.msgpack.decode(data, type=list[AnalysisArguments])
        connection.send_bytes(msgspec.msgpack.encode([_run_job(*arguments) for arguments in batch]))
