"""Loads a receiver's state, has the detector run on it, and saves the result.

Any node can repeat this, because the compare-and-swap of a save counts an observation only once.

Behind a backlog, the round that ends first is served first. In the order of arrival, all overlapping rounds
would finish together, and then hold together while the detector is idle.
"""

import asyncio
from collections import Counter
from contextlib import nullcontext
from functools import partial

from msgspec.structs import replace

from vantra.coordinator.analysis.backlog import Backlog
from vantra.coordinator.analysis.detector_service import DetectorJob, DetectorService
from vantra.coordinator.analysis.hold_inputs import encode_inputs
from vantra.coordinator.analysis.node_slots import NodeSlots
from vantra.coordinator.analysis.outcomes import HoldReport, build_report_put
from vantra.coordinator.analysis.packed_observation import PackedObservation
from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.scale import LARGE_LOOP_COUNT
from vantra.coordinator.statistics import VERDICT_SAVE, Statistics
from vantra.coordinator.tasks import retry_store_errors
from vantra.coordinator.timing import CoordinatorTiming
from vantra.detection.analysis import HoldContext
from vantra.protocol.records import LeaseState
from vantra.store.batching import BATCH_SIZE, BatchTimer, create_batching_store
from vantra.store.fleets import FLEET_HEAD_KEY, decode_fleet_head
from vantra.store.groups import GroupedStore, find_data_index, list_data_stores
from vantra.store.interface import Compare, Store
from vantra.store.receivers import RECEIVER_PREFIX, ReceiverRepository

# Several times what the nodes analyse for one worker at once, so that each free node finds work for itself.
MAX_CONCURRENT_ANALYSES = 16 * BATCH_SIZE
# In a large fleet, analyses start together at this interval of event-loop time, so that they share requests.
BATCH_INTERVAL_SECONDS = 0.25
# With this many analyses queued, saves wait for that interval too. Results from many nodes arrive singly.
MIN_BACKLOG_COUNT = 3 * BATCH_SIZE


def _count_loops(active_round: ActiveRound) -> int:
    topology = active_round.fleet.topology
    return len(topology.loops) + topology.omitted_loop_count


class Analyzer:
    def __init__(
        self,
        store: Store,
        fleets: FleetRegistry,
        detectors: DetectorService,
        statistics: Statistics,
        timing: CoordinatorTiming,
    ) -> None:
        self._store = create_batching_store(store, concurrency=2)
        self._receivers = ReceiverRepository(self._store)
        self._fleets = fleets
        self._detectors = detectors
        self._statistics = statistics
        self._retry = partial(retry_store_errors, retry_seconds=timing.retry_seconds)
        self._timing = timing
        self._reconciled_version = 0  # The highest that a head has shown.
        self._backlog = Backlog(store)
        self._start_timer, self._save_timer = BatchTimer(), BatchTimer()
        # Each data group has its own slots, so that the analyses of an unavailable one block no others.
        self._analysis_limit = NodeSlots(
            max(MAX_CONCURRENT_ANALYSES // len(list_data_stores(store)), 2 * BATCH_SIZE)
        )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for service in (self._store, self._detectors, self._backlog):
                group.create_task(service.run())

    def has_backlog(self) -> bool:
        return self._backlog.item_count >= MIN_BACKLOG_COUNT

    async def analyze_hold(
        self, active_round: ActiveRound, packed: PackedObservation, context: HoldContext, report: HoldReport
    ) -> None:
        """Return once the result and `report` are saved, or the round has finished."""
        self._statistics.counters["analyses_started"] += 1
        try:
            await self._repeat_analysis(active_round, packed, context, report)
        finally:
            self._statistics.counters["analyses_finished"] += 1

    async def _repeat_analysis(
        self, active_round: ActiveRound, packed: PackedObservation, context: HoldContext, report: HoldReport
    ) -> None:
        delay_seconds, backlog = self._timing.retry_seconds, self._backlog
        is_large = is_tracked = _count_loops(active_round) >= LARGE_LOOP_COUNT
        group_name = str(find_data_index(self._store, packed.header.loop))
        while not active_round.is_finished:
            with backlog.track_item(packed.header.round_id) if is_tracked else nullcontext():
                async with self._analysis_limit.acquire_slot([group_name], active_round.index.plan.end):
                    if is_large:
                        await self._start_timer.wait_for_batch(BATCH_INTERVAL_SECONDS)
                    if active_round.is_finished:
                        break
                    is_saved = await self._save_analysis(active_round, packed, context, report)
            if is_saved:
                backlog.record_progress()
                return
            is_tracked &= is_saved is not None  # The reconciliation may be waiting for the end of the round.
            if await self._retry(partial(self._store.get, active_round.open_guard.key)) is None:
                break
            if is_saved is None:
                await asyncio.sleep(delay_seconds)
                delay_seconds = min(2 * delay_seconds, self._timing.quorum_timeout_seconds)
        self._statistics.counters["observations_discarded"] += 1

    async def _save_analysis(
        self, active_round: ActiveRound, packed: PackedObservation, context: HoldContext, report: HoldReport
    ) -> bool | None:
        """Return False if the state has changed or the round has finished, and None if it is unreconciled.

        No retry of a store request repeats the analysis.
        """
        receivers, get_time = self._receivers, asyncio.get_running_loop().time
        loop_id, round_id = packed.header.loop, packed.header.round_id
        # The head is not older than the state, so the save fails if a reconciliation changes the state.
        reconciled_version = self._reconciled_version
        stored, entry = await self._retry(partial(receivers.load_receiver_and_key, loop_id, FLEET_HEAD_KEY))
        head, guard = decode_fleet_head(entry)
        self._reconciled_version = max(self._reconciled_version, head.reconciled_version)
        fleet = await self._retry(partial(self._fleets.resolve_head, head, guard))
        round_guard, planned, result = active_round.retained_guard, active_round.fleet, None
        if stored and fleet.has_same_receiver(planned, loop_id):
            version = fleet.record.get_neighborhood_version(fleet.topology.loops[loop_id])
            if version > head.reconciled_version:
                return None
            if version > reconciled_version and isinstance(self._store, GroupedStore):
                # The reconciliation may lie between the two reads. The detector would get the earlier layout.
                record = await self._retry(partial(self._store.get, RECEIVER_PREFIX + loop_id))
                if not record or record.revision != stored.revision:
                    return False
            inputs = encode_inputs(
                packed, replace(context, topology=fleet.topology) if version > planned.version else context
            )
            del fleet  # Otherwise the queued jobs would keep every version of a changing fleet in memory.
            job = DetectorJob(loop_id, stored, inputs, bool(packed.header.times), _count_loops(active_round))
            result = await self._detectors.run_job(
                job, active_round.index.plan.end, lambda: active_round.is_finished
            )
            if not result:
                return False
        if not (stored and result and (write := result.analysis.write)):
            put = build_report_put(round_id, loop_id, report)
            await self._retry(lambda: self._store.commit([round_guard, Compare(put.key, 0)], [put]))
            return True
        completed_ids = {x.experiment_id for x in context.leases if x.state is LeaseState.COMPLETED}
        void_counts = Counter(x for name, x in result.analysis.voids.items() if name in completed_ids)
        put = build_report_put(round_id, loop_id, replace(report, void_counts=void_counts))
        started_at = get_time()
        if self.has_backlog():
            await self._save_timer.wait_for_batch(BATCH_INTERVAL_SECONDS)
        if not await self._retry(
            partial(receivers.commit_write, write, stored.revision, [round_guard], [put])
        ):
            return False
        self._statistics.record_latency(VERDICT_SAVE, result.save_seconds + get_time() - started_at)
        self._statistics.counters["observations_analyzed"] += 1
        self._statistics.counters["verdicts_saved"] += result.analysis.new_verdict_count
        return True
