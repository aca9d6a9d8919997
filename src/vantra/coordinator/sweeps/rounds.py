"""The leader's side of a round: cancelling it, waiting for its reports and entering it in the ledger."""

import asyncio
import math
from collections import Counter
from collections.abc import Collection

from vantra.clock import sleep_for
from vantra.coordinator.analysis.backlog import read_backlog_revision
from vantra.coordinator.analysis.outcomes import RoundOutcome
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.safety.guardrails import has_guardrail
from vantra.coordinator.sweeps.context import (
    ClusterState,
    SweepContext,
    run_until_first_returns,
)
from vantra.coordinator.sweeps.reports import ReportTracker
from vantra.coordinator.sweeps.round_writer import MAX_CANCELLED_EXPERIMENT_COUNT, RoundWriter
from vantra.coordinator.tasks import wait_for_event
from vantra.fleet.model import Settings
from vantra.fleet.patch import FleetPatch
from vantra.planning.rounds.futility import FutilityTracker
from vantra.planning.sweeps.ledger import (
    RoundUsage,
    summarize_loop_usage,
)
from vantra.planning.sweeps.patch_review import list_forbidden_experiments
from vantra.protocol.sweeps import SweepState
from vantra.store.interface import Compare
from vantra.store.sweeps import require_commit

# Missing reports are awaited for half of the rest, which costs no time, within these bounds.
MIN_REPORT_TIMEOUT_TRIALS = 4
MAX_REPORT_TIMEOUT_SECONDS = 600.0
# Event-loop seconds. The wait is also extended by this much while reports are still arriving.
REPORT_GRACE_SECONDS = 5.0
REPORT_GRACE_SECONDS_PER_LOOP = 0.001


def compute_report_timeout(settings: Settings, clock_speed: float) -> float:
    """Return how long after a round's end its missing reports are awaited."""
    rest_timeout = min(settings.min_rest_seconds / 2, MAX_REPORT_TIMEOUT_SECONDS)
    return max(_compute_min_report_timeout(settings, clock_speed), rest_timeout)


def _compute_min_report_timeout(settings: Settings, clock_speed: float) -> float:
    return max(MIN_REPORT_TIMEOUT_TRIALS * settings.trial_seconds, REPORT_GRACE_SECONDS * clock_speed)


class SweepRounds(RoundWriter):
    def __init__(self, cluster: ClusterState, fence: Compare) -> None:
        super().__init__(cluster)
        self.reports = ReportTracker(cluster.store)
        self._fence = fence

    async def cancel_if_disallowed(self, context: SweepContext, active_round: ActiveRound) -> None:
        plan, sweep = active_round.index.plan, context.control.active_sweep
        now = self._cluster.service_clock.get_time()
        if (
            not (sweep and sweep.state is SweepState.RUNNING and sweep.id == plan.sweep_id)
            or not context.excluded_loops.isdisjoint(active_round.index.holds)
            or (now < plan.end and context.calendar.has_blackout(max(now, plan.start), plan.end))
        ):
            await self.cancel_round(active_round)

    async def restrict_round(self, active_round: ActiveRound, restrictions: FleetPatch) -> None:
        """Cancel what `restrictions` forbid. The agent of a changed loop ends its hold by itself."""
        index = active_round.index
        if restrictions.settings:
            await self.cancel_round(active_round)
        experiments = [x for loop_id in restrictions.loops for x in index.list_own_experiments(loop_id)]
        experiment_ids = list_forbidden_experiments(index.topology, experiments, restrictions.loops)
        await self.cancel_experiments(active_round, experiment_ids)

    async def cancel_experiments(
        self, active_round: ActiveRound, experiment_ids: Collection[str], preempted_ids: Collection[str] = ()
    ) -> None:
        """The loops with `preempted_ids` leave the round in the same write."""
        cancelled, preempted = active_round.cancelled_experiments, active_round.preempted_loops
        new_ids = [x for x in experiment_ids if x not in cancelled]
        loop_ids = [x for x in preempted_ids if x not in preempted]
        if active_round.is_closed.is_set() or not (new_ids or loop_ids):
            return
        if sum(map(len, (cancelled, new_ids, preempted, loop_ids))) > MAX_CANCELLED_EXPERIMENT_COUNT:
            await self.cancel_round(active_round)
            return
        round_id, now = active_round.index.plan.id, self._cluster.service_clock.get_time()
        revision = await self._repository.cancel_experiments(round_id, new_ids, now, [self._fence], loop_ids)
        await self._feed.wait_for_revision(require_commit(revision))

    async def cancel_round(self, active_round: ActiveRound, is_futile: bool = False) -> None:
        if not active_round.is_cancelled:
            round_id, now = active_round.index.plan.id, self._cluster.service_clock.get_time()
            revision = await self._repository.cancel_round(round_id, now, [self._fence], is_futile)
            await self._feed.wait_for_revision(require_commit(revision))

    async def finish_round(self, active_round: ActiveRound) -> RoundUsage:
        """Wait for the round's end and reports, and then replace it with its entry in the ledger."""
        plan = active_round.index.plan
        outcome = await self._wait_for_outcome(active_round)
        loops = await self._cluster.run_blocking(
            summarize_loop_usage,
            active_round.index,
            active_round.cancelled_at,
            {loop_id for loop_id in outcome.missing_loops if not self._cluster.presence.is_online(loop_id)},
            outcome.held_seconds,
            outcome.hold_aborts,
            outcome.experiment_voids,
            outcome.pulse_counts,
            active_round.is_futile,
            outcome.objective_means,
            active_round.preempted_loops,
        )
        for loop_id, loop_usage in loops.items():
            if amplitude := loop_usage.violating_amplitude:
                sender = active_round.index.topology.loops[loop_id]
                revision = await self._cluster.amplitudes.record_violation(
                    sender, amplitude, fence=self._fence
                )
                await self.amplitudes.wait_for_revision(revision)
        voids, now = dict(Counter(outcome.experiment_voids.values())), self._cluster.service_clock.get_time()
        has_guardrails = any(map(has_guardrail, active_round.index.topology.loops.values()))
        usage = RoundUsage(
            plan.id,
            plan.sweep_id,
            now,
            len(plan.experiments),
            loops,
            voids,
            outcome.receiver_voids,
            tuple(sorted({x for hold in plan.holds for x in hold.unavailable_loops})),
            outcome.voided_push_ends if has_guardrails else {},
            plan.planned_seconds,
            plan.false_alarm_charge,
            outcome.wait_seconds,
        )
        if await self._repository.finish_round(usage, [self._fence, active_round.retained_guard]) is None:
            usage = require_commit(await self._repository.load_usage(plan.id))
        async with self._ledger_lock:
            self.ledger.add_round(usage)
            self.reservations.release_reservation(plan.id)
        self.false_alarms.add_finished_plan(plan)
        return usage

    async def _replace_usage(self, sweep_id: int, round_id: int) -> RoundUsage:
        usage = await super()._replace_usage(sweep_id, round_id)
        require_commit(await self._repository.finish_round(usage, [self._fence]))
        return usage

    async def _expire_usage(self, round_id: int) -> None:
        await self._repository.delete_usage(round_id, self._fence)

    async def _wait_for_outcome(self, active_round: ActiveRound) -> RoundOutcome:
        missing_loops = set(active_round.index.holds)
        await run_until_first_returns(
            self._wait_for_reports(active_round, missing_loops),
            self._wait_for_report_timeout(active_round, missing_loops),
        )
        return await self._cluster.outcomes.read_outcome(active_round.index)

    async def _wait_for_reports(self, active_round: ActiveRound, missing_loops: set[str]) -> None:
        """Release the remaining loops from their holds as soon as they can contribute nothing."""
        index, clock = active_round.index, self._cluster.service_clock
        tracker = FutilityTracker(index)
        with self.reports.follow_reports(index.plan.id, missing_loops) as has_changed:
            while missing_loops:
                has_changed.clear()
                now = clock.get_time()
                check_time = tracker.find_check_time(missing_loops, now)
                if active_round.is_cancelled or check_time == math.inf:
                    await has_changed.wait()
                elif now < check_time:
                    await wait_for_event(has_changed, (check_time + 1 - now) / clock.speed)
                else:
                    await self.cancel_round(active_round, is_futile=True)

    async def _wait_for_report_timeout(self, active_round: ActiveRound, missing_loops: set[str]) -> None:
        clock, plan, settings = (
            self._cluster.service_clock,
            active_round.index.plan,
            active_round.index.topology.settings,
        )
        min_timeout = _compute_min_report_timeout(settings, clock.speed)
        timeout = compute_report_timeout(settings, clock.speed)
        # After an outage, agents need time to reconnect and submit their observations again.
        deadline = max(plan.end, clock.get_time()) + timeout
        await run_until_first_returns(clock.sleep_until(deadline), active_round.is_closed.wait())
        if active_round.cancelled_at is not None:
            if active_round.cancelled_at < plan.start - min_timeout:
                return
            # A loop that is offline counts as held until its planned end, unless it returns meanwhile.
            await sleep_for(clock, timeout if active_round.is_futile else min_timeout)
        previous_progress = None
        while any(map(self._cluster.presence.is_online, missing_loops)):
            progress = len(missing_loops), await read_backlog_revision(self._cluster.store, plan.id)
            if progress == previous_progress:
                return
            previous_progress = progress
            await asyncio.sleep(REPORT_GRACE_SECONDS + REPORT_GRACE_SECONDS_PER_LOOP * len(missing_loops))
