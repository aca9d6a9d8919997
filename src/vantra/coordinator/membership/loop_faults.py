"""Loops whose agents misbehave, published so that every node can name them to operators."""

import asyncio
import logging
import math

import msgspec

from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.timing import CoordinatorTiming
from vantra.store.batch_writer import BatchWriter
from vantra.store.codec import Codec
from vantra.store.interface import Store
from vantra.store.mirror import Mirror

logger = logging.getLogger(__name__)

FAULT_PREFIX = "loop-fault/"
FAULT_RETENTION_SECONDS = 2 * 3600.0
MIN_PUBLISH_INTERVAL_SECONDS = 10.0  # Event-loop time, per loop.
MAX_DESCRIPTION_LENGTH = 200


class _LoopFault(msgspec.Struct, frozen=True, array_like=True):
    time: float
    description: str
    is_analysis_error: bool = False  # The service failed on a valid observation; the loop is not at fault.


_CODEC = Codec(_LoopFault)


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

    def record_fault(self, loop_id: str, description: str, is_analysis_error: bool = False) -> None:
        now = asyncio.get_running_loop().time()
        if now >= self._publish_times.get(loop_id, -math.inf) + MIN_PUBLISH_INTERVAL_SECONDS:
            self._publish_times[loop_id] = now
            fault = _LoopFault(
                self._clock.get_time(), description[:MAX_DESCRIPTION_LENGTH], is_analysis_error
            )
            logger.warning("Loop %s: %s", loop_id, fault.description)
            self._writer.enqueue_value(FAULT_PREFIX + loop_id, _CODEC.encode(fault))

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
