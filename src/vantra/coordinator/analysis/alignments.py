"""Carries each bystander's `AlignmentRecord` to the analyses, on any node, and to the round's outcome."""

import math
from collections.abc import Sequence

from vantra.clock import sleep_for
from vantra.coordinator.errors import InvalidMessageError
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.experiment.round_index import RoundIndex
from vantra.protocol.alignment import AlignmentRecord
from vantra.protocol.records import Lease, LeaseState
from vantra.store.batch_writer import BatchWriter
from vantra.store.codec import Codec
from vantra.store.interface import Store
from vantra.store.mirror import decode_optional, load_readable

ALIGNMENT_PREFIX = "alignment/"

_CODEC = Codec(AlignmentRecord)


def _format_key(index: RoundIndex, loop_id: str) -> str:
    return f"{ALIGNMENT_PREFIX}{index.plan.id}-{loop_id}"


def _compute_max_wait(index: RoundIndex, loop_id: str) -> float:
    """A wait can begin in the cell before a train."""
    seconds = sum(x.end - x.start + x.cell_seconds for x in index.aligned_trains[loop_id])
    return min(seconds, index.topology.loops[loop_id].get_max_hold_seconds(index.topology.settings))


async def read_wait_seconds(store: Store, index: RoundIndex) -> dict[str, float]:
    """Return `RoundUsage.wait_seconds`. A loop without a record is charged all that it may have waited."""
    records = (
        await load_readable(store, _format_key(index, ""), _CODEC.decode) if index.aligned_trains else {}
    )
    waits = {
        x: records[x].wait_seconds if x in records else _compute_max_wait(index, x)
        for x in index.aligned_trains
    }
    return {loop_id: seconds for loop_id, seconds in waits.items() if seconds}


class RoundAlignments:
    def __init__(
        self,
        index: RoundIndex,
        store: Store,
        clock: ServiceClock,
        poll_seconds: float,
        timeout_seconds: float,
    ) -> None:
        self._index = index
        self._store = store
        self._clock = clock
        self._poll_seconds = poll_seconds
        self._timeout_seconds = timeout_seconds
        self._records: dict[str, AlignmentRecord] = {}

    def publish_record(
        self, loop_id: str, record: AlignmentRecord, since: float, writer: BatchWriter
    ) -> None:
        """Before the service time `since`, another process may have written the loop's parameters."""
        if not (trains := self._index.aligned_trains.get(loop_id)):
            raise InvalidMessageError(f"round_id={self._index.plan.id} has no aligned train for this loop")
        if not 0 <= record.wait_seconds < math.inf:
            raise InvalidMessageError(
                f"wait_seconds must be finite and at least 0, got {record.wait_seconds}"
            )
        ids = (x.experiment_id for x in trains if x.start >= since)
        offsets = {x: record.write_offsets[x] for x in ids if x in record.write_offsets}
        record = AlignmentRecord(min(record.wait_seconds, _compute_max_wait(self._index, loop_id)), offsets)
        writer.enqueue_value(_format_key(self._index, loop_id), _CODEC.encode(record))

    async def read_misaligned_loops(self, receiver: str, leases: Sequence[Lease]) -> dict[str, list[str]]:
        """Return `HoldContext.misaligned_loops`, once each record is saved or overdue."""
        completed_ids = {x.experiment_id for x in leases if x.state is LeaseState.COMPLETED}
        experiments = [self._index.experiments[x] for x in self._index.holds[receiver].confirmations]
        experiments = [x for x in experiments if x.aligned_loops and x.id in completed_ids]
        records = self._records
        await self._wait_for_records(
            sorted({x for experiment in experiments for x in experiment.aligned_loops})
        )
        return {
            x.id: [y for y in x.aligned_loops if not (y in records and records[y].is_aligned(x.id))]
            for x in experiments
        }

    async def _wait_for_records(self, missing: list[str]) -> None:
        started_at, delay_seconds = self._clock.get_time(), self._poll_seconds
        while missing := await self._load_records(missing):
            now = self._clock.get_time()
            due_at = max(
                started_at, *(x.end for loop_id in missing for x in self._index.aligned_trains[loop_id])
            )
            if now > due_at + self._timeout_seconds:
                return
            # The records of a cancelled round arrive before they are due.
            await sleep_for(self._clock, min(max(due_at - now, 0.0), self._timeout_seconds) + delay_seconds)
            if now >= due_at:
                delay_seconds = min(2 * delay_seconds, self._timeout_seconds / 4)

    async def _load_records(self, loop_ids: list[str]) -> list[str]:
        """Cache the saved records of `loop_ids`, and return the loops that have none."""
        if loop_ids := [x for x in loop_ids if x not in self._records]:
            entries = await self._store.get_many([_format_key(self._index, x) for x in loop_ids])
            for loop_id, entry in zip(loop_ids, entries, strict=True):
                if record := decode_optional(entry, _CODEC.decode):
                    self._records[loop_id] = record
        return [x for x in loop_ids if x not in self._records]
