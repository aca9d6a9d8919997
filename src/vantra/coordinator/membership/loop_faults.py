"""Loops whose agents misbehave, published so that every node can name them to operators."""

import asyncio
import logging
import math

import msgspec

from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.timing import CoordinatorTiming
from vantra.protocol.fleets import UnregisteredLoop
from vantra.store.batch_writer import BatchWriter
from vantra.store.codec import Codec, SkipCorruptRecord
from vantra.store.interface import Store
from vantra.store.mirror import Mirror, iterate_pages

logger = logging.getLogger(__name__)

FAULT_PREFIX = "loop-fault/"
FAULT_RETENTION_SECONDS = 2 * 3600.0
MIN_PUBLISH_INTERVAL_SECONDS = 10.0  # Event-loop time, per loop.
MAX_DESCRIPTION_LENGTH = 200
UNREGISTERED_PREFIX = "unregistered-loop/"
# A worker publishes at most this many unregistered loops in an interval of service time, and each once.
MAX_UNREGISTERED_COUNT = 100
UNREGISTERED_INTERVAL_SECONDS = 600.0


class _LoopFault(msgspec.Struct, frozen=True, array_like=True):
    time: float
    description: str
    is_analysis_error: bool = False  # The service failed on a valid observation; the loop is not at fault.


_CODEC = Codec(_LoopFault)
_UNREGISTERED_CODEC = Codec(UnregisteredLoop)


class LoopFaults:
    def __init__(
        self, store: Store, presence: Presence, clock: ServiceClock, timing: CoordinatorTiming
    ) -> None:
        self._mirror = Mirror(store, FAULT_PREFIX, _CODEC.decode)
        self._writer = BatchWriter(store, timing.retry_seconds)
        self.reported_duplicates: set[str] = set()  # Those that a full store keeps out of presence.
        self._presence = presence
        self._clock = clock
        self._publish_times: dict[str, float] = {}
        self._store = store
        self._unregistered_ids: set[str] = set()  # Those published in the interval that ends next.
        self._interval_end = -math.inf

    def record_fault(self, loop_id: str, description: str, is_analysis_error: bool = False) -> None:
        now = asyncio.get_running_loop().time()
        if now >= self._publish_times.get(loop_id, -math.inf) + MIN_PUBLISH_INTERVAL_SECONDS:
            self._publish_times[loop_id] = now
            fault = _LoopFault(
                self._clock.get_time(), description[:MAX_DESCRIPTION_LENGTH], is_analysis_error
            )
            logger.warning("Loop %s: %s", loop_id, fault.description)
            self._writer.enqueue_value(FAULT_PREFIX + loop_id, _CODEC.encode(fault))

    def record_unregistered_loop(self, loop_id: str) -> None:
        if (now := self._clock.get_time()) >= self._interval_end:
            self._unregistered_ids, self._interval_end = set(), now + UNREGISTERED_INTERVAL_SECONDS
        if loop_id not in self._unregistered_ids and len(self._unregistered_ids) < MAX_UNREGISTERED_COUNT:
            self._unregistered_ids.add(loop_id)
            value = _UNREGISTERED_CODEC.encode(UnregisteredLoop(loop_id, now))
            self._writer.enqueue_value(UNREGISTERED_PREFIX + loop_id, value)

    async def load_unregistered_loops(self) -> list[UnregisteredLoop]:
        """Return those that were refused recently. Some may have joined the fleet since."""
        loops = []
        async for page in iterate_pages(self._store, UNREGISTERED_PREFIX):
            for entry in page.entries:
                with SkipCorruptRecord(entry.key):
                    loops.append(_UNREGISTERED_CODEC.decode(entry.value))
        return [x for x in loops if x.seen_at > self._clock.get_time() - 2 * UNREGISTERED_INTERVAL_SECONDS]

    def list_faults(self) -> dict[str, str]:
        """Return, by loop id, the description of each current or recent fault."""
        since = self._clock.get_time() - FAULT_RETENTION_SECONDS
        faults = {
            loop_id: x.description
            for loop_id, x in self._mirror.values.items()
            if x.time > since and not x.is_analysis_error
        }
        for loop_id in self._presence.duplicated_loops | self.reported_duplicates:
            faults[loop_id] = "several processes are connected with its credential"
        return dict(sorted(faults.items()))

    def list_analysis_errors(self) -> dict[str, tuple[float, str]]:
        """Return, by loop id, the time and description of the last failure to analyze its observation."""
        return {
            loop_id: (x.time, x.description)
            for loop_id, x in self._mirror.values.items()
            if x.is_analysis_error
        }

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._mirror.run())
            group.create_task(self._writer.run())
