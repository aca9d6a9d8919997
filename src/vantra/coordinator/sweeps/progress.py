"""The active sweep's progress record, which also keeps its time toward the deadline across failovers."""

import asyncio
import math
from collections.abc import Iterable

from msgspec.structs import replace

from vantra.coordinator.sweeps.context import ClusterState, SweepContext
from vantra.coordinator.sweeps.work import PairWork
from vantra.planning.sweeps.component_progress import MAX_LISTED_COUNT, ComponentProgress, merge_progress
from vantra.planning.sweeps.deadline import add_active_seconds, count_active_seconds
from vantra.planning.sweeps.effort import ComponentEffort
from vantra.planning.sweeps.forecast import Forecast
from vantra.planning.sweeps.ledger import SweepLedger
from vantra.planning.sweeps.overrun import select_largest_overrun
from vantra.protocol.sweeps import Sweep, SweepCost, SweepProgress, SweepState
from vantra.store.interface import StoreError
from vantra.store.sweeps import require_commit

PROGRESS_INTERVAL_SECONDS = 1.0  # Event-loop time.


class ProgressPublisher:
    """Serves one step of the driver."""

    def __init__(
        self,
        cluster: ClusterState,
        context: SweepContext,
        sweep: Sweep,
        receivers: PairWork,
        ledger: SweepLedger,
        scope_size: int | None,
        previous_cost: SweepCost | None,
        efforts: dict[str, ComponentEffort],
    ) -> None:
        """`sweep` has the stored progress. `scope_size` is a retest's pair count."""
        self.sweep = sweep
        self.components: dict[str, ComponentProgress] = {}
        self.efforts = efforts  # By component id, as stored.
        self.scope_size = scope_size
        self._cluster = cluster
        self._context = context
        self._receivers = receivers
        self._ledger = ledger
        self._previous_cost = previous_cost
        self._active_seconds = sweep.progress.active_seconds
        self._counted_at = sweep.progress.counted_at
        self._not_measured_count = sweep.progress.not_measured_count
        self._earlier_undecided_count = sweep.progress.undecided_count  # Before a cancellation.

    def compute_active_seconds(self) -> float:
        if self._counted_at is None:
            return self._active_seconds
        now = self._cluster.service_clock.get_time()
        return self._active_seconds + count_active_seconds(self._context.calendar, self._counted_at, now)

    def compute_remaining_seconds(self) -> float:
        """Return the active time until the deadline."""
        return (self.sweep.deadline_seconds or math.inf) - self.compute_active_seconds()

    def sum_previous_cost(self, loop_ids: Iterable[str]) -> Forecast | None:
        """Return the duration of the last full sweep and its held time on `loop_ids`, if they apply."""
        if not (cost := self._previous_cost):
            return None
        return Forecast(
            cost.active_seconds, sum(cost.loops[x].held_seconds for x in loop_ids if x in cost.loops)
        )

    async def run(self) -> None:
        has_progress = self._receivers.has_progress
        while True:
            has_progress.clear()
            try:
                await self.save_progress()
            except StoreError:
                has_progress.set()
            await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)
            await has_progress.wait()

    async def count_unmeasured_pairs(self) -> None:
        """Call before a cancellation closes the open pairs. After a failover, the first count stands."""
        await self._receivers.synchronize_demands()
        control, progress = self._context.control, self._count_pairs()
        # Pairs of the scope that were never opened are in `undecided_count`.
        is_opened = control.is_opened and not (control.pending_scope and self.scope_size)
        count = progress.open_count + (0 if is_opened else progress.undecided_count)
        if progress.pair_count < self.sweep.progress.pair_count:  # A full store has lost open demands.
            count = max(count, self.sweep.progress.open_count)
        if not (self._not_measured_count or self.sweep.diagnosis):  # A diagnosis's pairs become incomplete.
            self._not_measured_count = count
            self._earlier_undecided_count = max(progress.undecided_count + progress.open_count - count, 0)
        await self.save_progress()

    async def save_progress(self) -> None:
        is_stopped, is_running = (
            bool(self._cluster.stops.list_stops()),
            self.sweep.state is SweepState.RUNNING,
        )
        now, merged = self._cluster.service_clock.get_time(), merge_progress(self.components.values())
        self._active_seconds = self.compute_active_seconds()
        self._counted_at = now if is_running and not is_stopped else None
        progress = replace(
            self.summarize_results(),
            waiting_for=merged.waiting_for,
            is_stopped=is_stopped,
            stopped_resources=self._list_stopped_resources(),
            counted_at=self._counted_at,
            deadline_at=self._find_deadline(now),
            awaited_time=merged.awaited_time,
            # The stored forecast stands until a component has a new one.
            expected_end_at=self.sweep.progress.expected_end_at,
            remaining_held_loop_hours=self.sweep.progress.remaining_held_loop_hours,
        )
        if merged.end_seconds is not None:
            seconds = max(0.0, merged.end_seconds - self._active_seconds)
            progress = replace(
                progress,
                expected_end_at=add_active_seconds(self._context.calendar, now, seconds),
                remaining_held_loop_hours=merged.remaining_held_seconds / 3600,
            )
        if self._counted_at is None:
            progress = replace(progress, expected_end_at=None)
        require_commit(await self._cluster.sweeps.repository.save_progress(progress, self._context.compares))

    def _list_stopped_resources(self) -> tuple[str, ...]:
        topology = self._context.fleet.topology
        resources = self._cluster.stops.list_stopped_resources(topology)
        is_whole_fleet = resources >= topology.senders_by_resource.keys()
        return () if is_whole_fleet else tuple(sorted(resources)[:MAX_LISTED_COUNT])

    def _find_deadline(self, now: float) -> float | None:
        if self._counted_at is None or not self.sweep.deadline_seconds:
            return None
        return add_active_seconds(self._context.calendar, now, max(self.compute_remaining_seconds(), 0.0))

    def summarize_results(self) -> SweepProgress:
        """Return the part of the progress that a finished sweep keeps."""
        progress, stored = self._count_pairs(), self.sweep.progress
        merged = merge_progress(self.components.values())
        if not_measured_count := self._not_measured_count:
            if not progress.open_count and progress.pair_count >= stored.pair_count:
                # An open pair that has a provisional verdict was closed with that verdict.
                closed_count = max(progress.undecided_count - self._earlier_undecided_count, 0)
                not_measured_count = min(not_measured_count, closed_count)
            undecided_count = progress.undecided_count + progress.open_count - not_measured_count
            progress = replace(progress, open_count=0, undecided_count=max(undecided_count, 0))
        warnings = [merged.deadline_warning if self.components else stored.deadline_warning]
        warnings += (x.deadline_warning for x in self.efforts.values())
        return replace(
            progress,
            deadline_warning=select_largest_overrun(warnings),
            overdue_count=min(sum(x.overdue_count for x in self.efforts.values()), progress.undecided_count),
            not_measured_count=not_measured_count,
            blocking_loops=tuple(merged.blocking_loops) if self.components else stored.blocking_loops,
            blocking_loop_count=len(merged.blocking_loops) + merged.unlisted_count
            if self.components
            else stored.blocking_loop_count,
            active_seconds=self.compute_active_seconds(),
        )

    def _count_pairs(self) -> SweepProgress:
        return self._receivers.add_pair_counts(self._ledger.totals, self.sweep.id, self.scope_size)
