"""Runs the detector in a child process of low priority.

In a thread, a burst of analyses holds the interpreter lock and delays every lease and read. The child
receives each fleet and round once. It has no other state, and exits at the end of its input.
"""

import asyncio
import gc
import itertools
import logging
import sys
from collections.abc import Sequence
from contextlib import suppress
from weakref import WeakKeyDictionary

import msgspec
from threadpoolctl import threadpool_limits

from vantra.coordinator.child_pipes import (
    configure_child_signals,
    lower_priority,
    read_frame,
    send_request,
    write_frame,
)
from vantra.detection.analysis import HoldAnalysis, HoldContext, analyze_hold, compile_detector
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Fleet
from vantra.fleet.topology import Topology
from vantra.protocol.records import Lease, Observation
from vantra.protocol.rounds import RoundPlan
from vantra.protocol.verdicts import ReceiverState

logger = logging.getLogger(__name__)

LOW_PRIORITY_ARGUMENT = "--low-priority"
# Includes the start of the child. One that takes longer is replaced.
BATCH_TIMEOUT_SECONDS = 120.0
CHILD_COMMAND = (sys.executable, "-P", "-m", __name__)

AnalysisArguments = tuple[ReceiverState, Observation, HoldContext]


class _Job(msgspec.Struct, array_like=True):
    round_key: int
    state: ReceiverState
    observation: Observation
    leases: list[Lease]
    reported_holds: dict[str, tuple[float, float]]


class _Request(msgspec.Struct, array_like=True):
    new_fleets: dict[int, Fleet] = {}
    new_rounds: dict[int, tuple[int, RoundPlan]] = {}  # With the key of the round's fleet.
    retained_keys: set[int] = set()
    jobs: list[_Job] = []


class AnalysisProcess:
    """The child starts with the first batch. One batch may be in progress at a time."""

    # In a smaller fleet, bursts are too short to amortize the memory and start-up of the child.
    min_loop_count = 2000

    def __init__(self) -> None:
        self.process: asyncio.subprocess.Process | None = None
        self._keys: WeakKeyDictionary[Topology | RoundIndex, int] = WeakKeyDictionary()
        self._key_counter = itertools.count()

    async def analyze_holds(self, batch: Sequence[AnalysisArguments]) -> list[HoldAnalysis | None]:
        """Return the results of `analyze_hold`, or None for each if the child failed."""
        try:
            async with asyncio.timeout(BATCH_TIMEOUT_SECONDS):
                self.process = process = self.process or await asyncio.create_subprocess_exec(
                    *CHILD_COMMAND,
                    LOW_PRIORITY_ARGUMENT,
                    stdin=asyncio.subprocess.PIPE,
                    stdout=asyncio.subprocess.PIPE,
                )
                data = await send_request(process, self.encode_batch(batch))
        except (OSError, EOFError) as error:
            logger.warning("The analysis process failed: %r", error)
            await self.close()
            return [None] * len(batch)
        return msgspec.msgpack.decode(data, type=list[HoldAnalysis | None])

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
            request.jobs.append(
                _Job(keys[index], state, observation, list(context.leases), dict(context.reported_holds))
            )
        request.retained_keys.update(keys.values())
        return msgspec.msgpack.encode(request)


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
            analyze_hold(
                job.state, job.observation, HoldContext(rounds[job.round_key], job.leases, job.reported_holds)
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
    if LOW_PRIORITY_ARGUMENT in sys.argv:
        lower_priority()
    _serve_requests()
