"""Runs the detector in a child process of low priority.

In a thread, a burst of analyses holds the interpreter lock and delays every lease and read. The child
receives each fleet and round once. It has no other state, and exits at the end of its input.
"""

import asyncio
import gc
import itertools
import logging
import math
import os
import sys
from collections.abc import Sequence
from contextlib import suppress
from enum import StrEnum
from weakref import WeakKeyDictionary

import msgspec
import psutil
from threadpoolctl import threadpool_limits

from vantra.coordinator.analysis.trial_logs import EncodedTrialLogs
from vantra.coordinator.child_pipes import (
    configure_child_signals,
    read_frame,
    send_request,
    write_frame,
)
from vantra.detection.analysis import HoldContext, analyze_hold, compile_detector
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Fleet
from vantra.fleet.topology import Topology
from vantra.protocol.records import Lease, Observation, VoidReason
from vantra.protocol.rounds import RoundPlan
from vantra.store.receivers import ReceiverWrite, decompress_state, prepare_write

logger = logging.getLogger(__name__)

NICENESS = 10
# A child on idle cores is starved if it gets less than this share of a core in one interval of a batch.
STARVATION_INTERVAL_SECONDS = 2.0
MIN_CORE_SHARE = 0.05
# Includes the start of the child. One that takes longer is replaced.
BATCH_TIMEOUT_SECONDS = 120.0
CHILD_COMMAND = (sys.executable, "-P", "-m", __name__)  # May be followed by a `Priority`.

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


class AnalysisProcess:
    """The child starts with the first batch. One batch may be in progress at a time."""

    # In a smaller fleet, bursts are too short to amortize the memory and start-up of the child.
    min_loop_count = 2000
    # A batch is saved in one transaction, and reads wait while that is replicated.
    batch_size = 6

    def __init__(self, priority: Priority = Priority.NICE) -> None:
        self.priority = priority
        self.process: asyncio.subprocess.Process | None = None
        self._keys: WeakKeyDictionary[Topology | RoundIndex, int] = WeakKeyDictionary()
        self._key_counter = itertools.count()

    async def analyze_holds(self, batch: Sequence[AnalysisArguments]) -> list[EncodedAnalysis | None]:
        """Return the results of `analyze_stored_hold`, or None for each if the child failed."""
        try:
            async with asyncio.timeout(BATCH_TIMEOUT_SECONDS):
                self.process = process = self.process or await asyncio.create_subprocess_exec(
                    *CHILD_COMMAND,
                    self.priority,
                    stdin=asyncio.subprocess.PIPE,
                    stdout=asyncio.subprocess.PIPE,
                )
                data = await self._send_request(process, self.encode_batch(batch))
        except (OSError, EOFError) as error:
            logger.warning("The analysis process failed: %r", error)
            await self.close()
            return [None] * len(batch)
        return msgspec.msgpack.decode(data, type=list[EncodedAnalysis | None])

    async def _send_request(self, process: asyncio.subprocess.Process, request: bytes) -> bytes:
        """Raise `TimeoutError` if the child is starved. Later children then have `Priority.NICE`."""
        reply, cpu_seconds = asyncio.create_task(send_request(process, request)), _read_cpu_seconds(process)
        try:
            while self.priority is Priority.IDLE:
                await asyncio.wait([reply], timeout=STARVATION_INTERVAL_SECONDS)
                if reply.done():
                    break
                previous_seconds, cpu_seconds = cpu_seconds, _read_cpu_seconds(process)
                if cpu_seconds - previous_seconds < MIN_CORE_SHARE * STARVATION_INTERVAL_SECONDS:
                    self.priority = Priority.NICE
                    raise TimeoutError("the machine has no idle core")
            return await reply
        finally:
            reply.cancel()

    async def close(self) -> None:
        process, self.process = self.process, None
        self._keys.clear()
        if process:
            with suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    def encode_batch(self, batch: Sequence[AnalysisArguments]) -> bytes:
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


def _read_cpu_seconds(process: asyncio.subprocess.Process) -> float:
    try:
        times = psutil.Process(process.pid).cpu_times()
    except psutil.Error:  # The child has exited, which its pipe reports.
        return math.nan
    return times.user + times.system


def _set_priority(arguments: list[str]) -> None:
    if Priority.NICE in arguments or Priority.IDLE in arguments:
        os.nice(NICENESS)
    if Priority.IDLE in arguments and sys.platform == "linux":
        with suppress(OSError):  # A sandbox may forbid it.
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))


def _serve_requests() -> None:
    topologies: dict[int, Topology] = {}
    rounds: dict[int, RoundIndex] = {}
    while data := read_frame(sys.stdin.buffer):
        request = msgspec.msgpack.decode(data, type=_Request)
        topologies = {key: value for key, value in topologies.items() if key in request.retained_keys}
        rounds = {key: value for key, value in rounds.items() if key in request.retained_keys}
        topologies.update((key, Topology(fleet)) for key, fleet in request.new_fleets.items())
        for key, (fleet_key, plan) in request.new_rounds.items():
            rounds[key] = RoundIndex(topologies[fleet_key], plan)
        results = [
            analyze_stored_hold(
                job.compressed_state,
                job.observation,
                HoldContext(
                    rounds[job.round_key], job.leases, job.reported_holds, EncodedTrialLogs(job.trial_logs)
                ),
            )
            for job in request.jobs
        ]
        write_frame(sys.stdout.buffer, msgspec.msgpack.encode(results))


if __name__ == "__main__":
    configure_child_signals()
    threadpool_limits(1)
    compile_detector()
    gc.freeze()
    gc.set_threshold(100_000)  # Decoding a large fleet would otherwise trigger many full collections.
    _set_priority(sys.argv[1:])
    _serve_requests()
