"""The detector on stored states, and a child process that runs it.

The child receives each fleet and round once. It has no other state.
"""

import asyncio
import gc
import itertools
import multiprocessing
import os
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from enum import StrEnum
from multiprocessing.connection import Connection
from weakref import WeakKeyDictionary

import msgspec
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from vantra.coordinator.analysis.trial_logs import EncodedTrialLogs
from vantra.coordinator.child_process import bind_to_parent
from vantra.coordinator.scale import LARGE_LOOP_COUNT
from vantra.detection.analysis import HoldAnalysis, HoldContext, analyze_hold, compile_detector
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Fleet
from vantra.fleet.sharing import share_equal_values
from vantra.fleet.topology import ProbeChange, Topology, UnitChange
from vantra.protocol.records import Lease, Observation, VoidReason
from vantra.protocol.rounds import RoundPlan
from vantra.protocol.verdicts import ReceiverState
from vantra.store.receiver_recovery import restart_recovered_pairs
from vantra.store.receiver_states import EncodedState, decode_state
from vantra.store.receivers import ReceiverWrite, prepare_write

NICENESS = 10
# Freeing a block of this size raises glibc's dynamic mmap threshold to it, and its trim threshold to twice
# that. The detector's temporary arrays then reuse the heap instead of causing page faults. See mallopt(3).
MMAP_THRESHOLD_BYTES = 16 * 2**20

AnalysisArguments = tuple[EncodedState, Observation, HoldContext]
# Replaces `analyze_hold`. It must be a pure function, because any node may repeat an analysis.
Detector = Callable[[ReceiverState, Observation, HoldContext], HoldAnalysis]


class HoldInputs(msgspec.Struct, frozen=True, array_like=True):
    """An observation and its `HoldContext`, for a process that has the round."""

    observation: Observation
    leases: list[Lease]
    reported_holds: dict[str, tuple[float, float]]
    trial_logs: dict[str, bytes]

    def build_context(self, index: RoundIndex) -> HoldContext:
        return HoldContext(index, self.leases, self.reported_holds, EncodedTrialLogs(self.trial_logs))


def build_inputs(observation: Observation, context: HoldContext) -> HoldInputs:
    logs = context.trial_logs.encoded_logs if isinstance(context.trial_logs, EncodedTrialLogs) else {}
    return HoldInputs(observation, list(context.leases), dict(context.reported_holds), logs)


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
    return EncodedAnalysis(write, analysis.voids, len(analysis.new_verdicts))


class Priority(StrEnum):
    NICE = "nice"
    # Linux preempts such a process at once. Behind a nice one, a worker or etcd may wait for a time slice.
    IDLE = "idle"


class _TopologyInputs(msgspec.Struct, array_like=True):
    encoded_fleet: bytes
    unit_changes: Mapping[str, Sequence[UnitChange]]
    probe_changes: Mapping[str, Sequence[ProbeChange]]

    def build_topology(self) -> Topology:
        fleet = share_equal_values(msgspec.msgpack.decode(self.encoded_fleet, type=Fleet))
        return Topology(fleet, self.unit_changes, self.probe_changes)


def _encode_topology(topology: Topology) -> _TopologyInputs:
    return _TopologyInputs(_encode_by_element(topology.fleet), topology.unit_changes, topology.probe_changes)


class _Job(msgspec.Struct, array_like=True):
    round_key: int
    state: EncodedState
    inputs: HoldInputs
    neighborhood: _TopologyInputs | None  # The receiver's part of `HoldContext.topology`.


class _Request(msgspec.Struct, array_like=True):
    new_fleets: dict[int, _TopologyInputs] = {}
    new_rounds: dict[int, tuple[int, bytes]] = {}  # With the key of the round's fleet.
    retained_keys: set[int] = set()
    jobs: list[_Job] = []


class AnalysisChild:
    """Calls raise `OSError` or `EOFError` if the child has exited."""

    def __init__(self, priority: Priority | None, *, may_fork: bool = False) -> None:
        """A server must not set `may_fork`, because the child would keep its sockets open."""
        process_type = multiprocessing.Process if may_fork else multiprocessing.get_context("spawn").Process
        self._connection, child_connection = multiprocessing.Pipe()
        self._keys: WeakKeyDictionary[Topology | RoundIndex, int] = WeakKeyDictionary()
        self._neighborhoods: WeakKeyDictionary[RoundIndex, Topology] = WeakKeyDictionary()
        self._send_lock, self._receive_lock = asyncio.Lock(), asyncio.Lock()
        self._key_counter = itertools.count()
        self.process = process_type(target=_serve_requests, args=(child_connection, priority), daemon=True)
        with child_connection:
            self.process.start()

    def send_batch(self, batch: Sequence[AnalysisArguments], rounds: Sequence[RoundIndex] = ()) -> None:
        """Also send `rounds`, for later batches."""
        self._connection.send_bytes(self._encode_batch(batch, rounds))

    def receive_results(self) -> list[EncodedAnalysis | None]:
        """Return the results of `analyze_stored_hold`, with None for each call that raised an error."""
        return msgspec.msgpack.decode(self._connection.recv_bytes(), type=list[EncodedAnalysis | None])

    def fileno(self) -> int:
        """Return a descriptor that is readable once the child sends results, or has exited."""
        return self._connection.fileno()

    async def analyze_batch(
        self, batch: Sequence[AnalysisArguments], rounds: Sequence[RoundIndex]
    ) -> list[EncodedAnalysis | None]:
        """Send and receive in threads. Concurrent calls queue their batches, so the child is never idle."""
        async with self._send_lock:
            await asyncio.to_thread(self.send_batch, batch, rounds)
        async with self._receive_lock:
            return await asyncio.to_thread(self.receive_results)

    def close(self) -> None:
        self.process.kill()
        self.process.join()

    def _select_topology(self, index: RoundIndex) -> Topology:
        """Each partition's round may have another fleet version, and a copy of each would fill the memory."""
        loop_count = len(index.topology.loops)
        if loop_count < LARGE_LOOP_COUNT or not 0 < 2 * len(index.holds) <= loop_count:
            return index.topology
        if index not in self._neighborhoods:
            self._neighborhoods[index] = index.topology.select_neighborhood(*index.holds)
        return self._neighborhoods[index]

    def _encode_batch(self, batch: Sequence[AnalysisArguments], rounds: Sequence[RoundIndex]) -> bytes:
        request, keys = _Request(), self._keys
        for index in (*rounds, *(context.round_index for _, _, context in batch)):
            topology = self._select_topology(index)
            if topology not in keys:
                keys[topology] = next(self._key_counter)
                request.new_fleets[keys[topology]] = _encode_topology(topology)
            if index not in keys:
                keys[index] = next(self._key_counter)
                request.new_rounds[keys[index]] = (keys[topology], _encode_by_element(index.plan))
        for state, observation, context in batch:
            current, inputs = context.topology, build_inputs(observation, context)
            neighborhood = (
                _encode_topology(current.select_neighborhood(observation.loop)) if current else None
            )
            request.jobs.append(_Job(keys[context.round_index], state, inputs, neighborhood))
        request.retained_keys.update(keys.values())
        return msgspec.msgpack.encode(request)


def _encode_by_element(record: Fleet | RoundPlan) -> bytes:
    """One call of the encoder for all of `record` would hold the interpreter lock, and delay leases."""
    encode = msgspec.msgpack.encode
    return encode(
        {
            name: [msgspec.Raw(encode(x)) for x in value] if isinstance(value, tuple) else value
            for name, value in msgspec.structs.asdict(record).items()
        }
    )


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
    try:
        topology = job.neighborhood.build_topology() if job.neighborhood else None
        context = replace(job.inputs.build_context(index), topology=topology)
        return analyze_stored_hold(job.state, job.inputs.observation, context)
    except Exception:  # The parent repeats this job, and reports the error.
        return None


def _serve_requests(connection: Connection, priority: Priority | None) -> None:
    bind_to_parent()
    threadpool_limits(1)
    compile_detector()
    bytes(MMAP_THRESHOLD_BYTES)
    gc.freeze()
    gc.set_threshold(100_000)  # Decoding a large fleet would otherwise trigger many full collections.
    _set_priority(priority)
    topologies: dict[int, Topology] = {}
    rounds: dict[int, RoundIndex] = {}
    for data in _receive_requests(connection):
        request = msgspec.msgpack.decode(data, type=_Request)
        topologies = {key: value for key, value in topologies.items() if key in request.retained_keys}
        rounds = {key: value for key, value in rounds.items() if key in request.retained_keys}
        topologies |= {key: inputs.build_topology() for key, inputs in request.new_fleets.items()}
        for key, (fleet_key, plan) in request.new_rounds.items():
            rounds[key] = RoundIndex(topologies[fleet_key], msgspec.msgpack.decode(plan, type=RoundPlan))
        results = [_run_job(job, rounds[job.round_key]) for job in request.jobs]
        connection.send_bytes(msgspec.msgpack.encode(results))
