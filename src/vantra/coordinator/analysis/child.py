"""The detector on stored states, and a child process that runs it.

The child receives each fleet and round once. It has no other state.
"""

import gc
import itertools
import multiprocessing
import os
import sys
from collections.abc import Iterator, Sequence
from contextlib import suppress
from enum import StrEnum
from multiprocessing.connection import Connection
from weakref import WeakKeyDictionary

import msgspec
from threadpoolctl import threadpool_limits

from vantra.coordinator.analysis.trial_logs import EncodedTrialLogs
from vantra.coordinator.child_process import bind_to_parent
from vantra.detection.analysis import HoldContext, analyze_hold, compile_detector
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Fleet
from vantra.fleet.topology import Topology
from vantra.protocol.records import Lease, Observation, VoidReason
from vantra.protocol.rounds import RoundPlan
from vantra.store.receivers import ReceiverWrite, decompress_state, prepare_write

NICENESS = 10

AnalysisArguments = tuple[bytes, Observation, HoldContext]


class EncodedAnalysis(msgspec.Struct, frozen=True, array_like=True):
    write: ReceiverWrite | None  # None if the observation is already counted, or outdated.
    voids: dict[str, VoidReason]
    new_verdict_count: int


def analyze_stored_hold(
    compressed_state: bytes, observation: Observation, context: HoldContext
) -> EncodedAnalysis:
    """Like `analyze_hold`, from and to the stored form, so that the event loop handles only bytes."""
    state = decompress_state(compressed_state)
    analysis = analyze_hold(state, observation, context)
    if analysis.state == state:
        return EncodedAnalysis(None, {}, 0)
    write = prepare_write(state, analysis.state, analysis.demand, analysis.traces)
    return EncodedAnalysis(write, analysis.voids, len(analysis.new_verdicts))


class Priority(StrEnum):
    NICE = "nice"
    # Linux preempts such a process at once. Behind a nice one, a worker or etcd may wait for a time slice.
    IDLE = "idle"


class _Job(msgspec.Struct, array_like=True):
    round_key: int
    compressed_state: bytes
    observation: Observation
    leases: list[Lease]
    reported_holds: dict[str, tuple[float, float]]
    trial_logs: dict[str, bytes]


class _Request(msgspec.Struct, array_like=True):
    new_fleets: dict[int, Fleet] = {}
    new_rounds: dict[int, tuple[int, RoundPlan]] = {}  # With the key of the round's fleet.
    retained_keys: set[int] = set()
    jobs: list[_Job] = []


class AnalysisChild:
    """Calls block, and raise `OSError` or `EOFError` if the child has exited."""

    def __init__(self, priority: Priority | None, *, may_fork: bool = False) -> None:
        """A server must not set `may_fork`, because the child would keep its sockets open."""
        process_type = multiprocessing.Process if may_fork else multiprocessing.get_context("spawn").Process
        self._connection, child_connection = multiprocessing.Pipe()
        self._keys: WeakKeyDictionary[Topology | RoundIndex, int] = WeakKeyDictionary()
        self._key_counter = itertools.count()
        self.process = process_type(target=_serve_requests, args=(child_connection, priority), daemon=True)
        with child_connection:
            self.process.start()

    def send_batch(self, batch: Sequence[AnalysisArguments]) -> None:
        self._connection.send_bytes(self._encode_batch(batch))

    def receive_results(self) -> list[EncodedAnalysis | None]:
        """Return the results of `analyze_stored_hold`, with None for each call that raised an error."""
        return msgspec.msgpack.decode(self._connection.recv_bytes(), type=list[EncodedAnalysis | None])

    def analyze_batch(self, batch: Sequence[AnalysisArguments]) -> list[EncodedAnalysis | None]:
        self.send_batch(batch)
        return self.receive_results()

    def close(self) -> None:
        self.process.kill()
        self.process.join()

    def _encode_batch(self, batch: Sequence[AnalysisArguments]) -> bytes:
        request, keys = _Request(), self._keys
        for state, observation, context in batch:
            index, topology = context.round_index, context.round_index.topology
            if topology not in keys:
                keys[topology] = next(self._key_counter)
                request.new_fleets[keys[topology]] = topology.fleet
            if index not in keys:
                keys[index] = next(self._key_counter)
                request.new_rounds[keys[index]] = (keys[topology], index.plan)
            logs = context.trial_logs.encoded_logs if isinstance(context.trial_logs, EncodedTrialLogs) else {}
            request.jobs.append(
                _Job(
                    keys[index], state, observation, list(context.leases), dict(context.reported_holds), logs
                )
            )
        request.retained_keys.update(keys.values())
        return msgspec.msgpack.encode(request)


def _set_priority(priority: Priority | None) -> None:
    if priority:
        os.nice(NICENESS)
    if priority is Priority.IDLE and sys.platform == "linux":
        with suppress(OSError):  # A sandbox may forbid it.
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))


def _receive_requests(connection: Connection) -> Iterator[bytes]:
    with suppress(EOFError, ConnectionError):
        while True:
            yield connection.recv_bytes()


def _run_job(job: _Job, index: RoundIndex) -> EncodedAnalysis | None:
    context = HoldContext(index, job.leases, job.reported_holds, EncodedTrialLogs(job.trial_logs))
    try:
        return analyze_stored_hold(job.compressed_state, job.observation, context)
    except Exception:  # The parent repeats this job, and reports the error.
        return None


def _serve_requests(connection: Connection, priority: Priority | None) -> None:
    bind_to_parent()
    threadpool_limits(1)
    compile_detector()
    gc.freeze()
    gc.set_threshold(100_000)  # Decoding a large fleet would otherwise trigger many full collections.
    _set_priority(priority)
    topologies: dict[int, Topology] = {}
    rounds: dict[int, RoundIndex] = {}
    for data in _receive_requests(connection):
        request = msgspec.msgpack.decode(data, type=_Request)
        topologies = {key: value for key, value in topologies.items() if key in request.retained_keys}
        rounds = {key: value for key, value in rounds.items() if key in request.retained_keys}
        topologies.update((key, Topology(fleet)) for key, fleet in request.new_fleets.items())
        for key, (fleet_key, plan) in request.new_rounds.items():
            rounds[key] = RoundIndex(topologies[fleet_key], plan)
        results = [_run_job(job, rounds[job.round_key]) for job in request.jobs]
        connection.send_bytes(msgspec.msgpack.encode(results))
