"""A component's expected end, and the pairs that it cannot finish."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field

from vantra.coordinator.sweeps.component_timing import ComponentTiming
from vantra.coordinator.tasks import RunBlocking
from vantra.detection.receiver import summarize_channels
from vantra.planning.sweeps.component_progress import ComponentProgress
from vantra.planning.sweeps.deadline import count_active_seconds
from vantra.planning.sweeps.effort import ComponentEffort
from vantra.planning.sweeps.forecast import (
    DurationBounds,
    OverrunFilter,
    compute_duration_bounds,
    forecast_completion,
)
from vantra.planning.sweeps.overrun import Overrun, explain_channel, explain_limit
from vantra.planning.sweeps.projections import (
    FOLLOWING_SWEEP_COUNT,
    OPENING_MARGIN,
    OPENING_TRIALS,
    ProjectionHistory,
)
from vantra.planning.sweeps.rules import SweepRules
from vantra.planning.sweeps.workload import Workload
from vantra.protocol.sweeps import DeadlineWarning
from vantra.protocol.verdicts import ReceiverDemand, UndecidedReason


@dataclass(frozen=True)
class ComponentForecaster:
    timing: ComponentTiming
    rules: SweepRules
    run_blocking: RunBlocking
    _overruns: OverrunFilter = field(default_factory=OverrunFilter)

    async def update_progress(
        self, progress: ComponentProgress, workload: Workload, effort: ComponentEffort
    ) -> None:
        publisher, topology = self.timing.publisher, self.timing.component.topology
        active_seconds, previous = (
            publisher.compute_active_seconds(),
            publisher.sum_previous_cost(self.timing.component.receiver_topology.loops),
        )
        bounds = compute_duration_bounds(workload, effort, active_seconds, topology.settings)
        forecast = forecast_completion(workload, effort, active_seconds, bounds, previous)
        progress.remaining_held_seconds = forecast.held_seconds if forecast else workload.hold_seconds
        deadline_seconds, warning = publisher.sweep.deadline_seconds or math.inf, None
        if forecast:
            required_seconds = active_seconds + forecast.active_seconds
            end_seconds = self._overruns.filter_end(required_seconds, effort, deadline_seconds)
            # An end within one more round leaves no time for a second forecast.
            round_seconds = self.timing.component.max_hold_seconds + topology.settings.min_rest_seconds
            if end_seconds > active_seconds + round_seconds:
                required_seconds = end_seconds
            progress.end_seconds = required_seconds
        else:  # The workload is still a lower bound.
            required_seconds = active_seconds + workload.duration_seconds
        if required_seconds > deadline_seconds and workload.costliest_channels:
            means = (x / max(active_seconds, 1.0) for x in (effort.held_seconds, effort.push_seconds))
            warning = await self._explain_overrun(
                workload, bounds, Overrun(required_seconds, deadline_seconds, *means)
            )
        progress.deadline_warning = warning

    def postpone_end(self, progress: ComponentProgress, time: float) -> None:
        """Expect the component to end no sooner than `time`."""
        if progress.end_seconds is not None:
            timing = self.timing
            seconds = count_active_seconds(
                timing.context.calendar, timing.cluster.service_clock.get_time(), time
            )
            progress.end_seconds = max(
                progress.end_seconds, timing.publisher.compute_active_seconds() + seconds
            )

    async def select_infeasible_pairs(
        self, demands: Mapping[str, ReceiverDemand], workload: Workload, effort: ComponentEffort
    ) -> dict[str, dict[str, UndecidedReason]]:
        """Record the projections, and return the pairs that neither this sweep nor the next can fit."""
        timing, component, publisher = self.timing, self.timing.component, self.timing.publisher
        if (deadline := timing.find_deadline()) == math.inf:
            return {}
        run_blocking, now = self.run_blocking, timing.cluster.service_clock.get_time()
        later_seconds = FOLLOWING_SWEEP_COUNT * (publisher.sweep.deadline_seconds or 0.0)
        seconds = timing.compute_remaining_seconds() + later_seconds
        budgets = await run_blocking(
            self.rules.compute_hold_budgets, component.topology, now, deadline + later_seconds
        )
        select_pairs = component.workloads.select_infeasible_pairs
        opening_seconds = OPENING_TRIALS * component.topology.settings.trial_seconds
        if not effort.held_seconds and publisher.compute_active_seconds() < opening_seconds:
            component.projections = ProjectionHistory()
            budgets = {x: OPENING_MARGIN * budget for x, budget in budgets.items()}
            return await run_blocking(select_pairs, demands, workload, OPENING_MARGIN * seconds, budgets)
        reasons = await run_blocking(select_pairs, demands, workload, seconds, budgets)
        receiver_ids = component.projections.record_projections(
            {x: workload.receiver_seconds[x] for x in reasons}, publisher.compute_active_seconds(), seconds
        )
        return {x: reasons[x] for x in receiver_ids}

    async def _explain_overrun(
        self, workload: Workload, bounds: DurationBounds, overrun: Overrun
    ) -> DeadlineWarning:
        topology = self.timing.component.topology
        if warning := explain_limit(topology, workload, bounds, overrun):
            return warning
        costliest = workload.costliest_channels[0]
        state = (await self.timing.cluster.receivers.load_receiver(costliest.loop)).state
        summaries = (
            summarize_channels(state, topology.loops[costliest.loop], topology.settings) if state else {}
        )
        summary = summaries.get(costliest.channel)
        return explain_channel(topology, workload, overrun, summary.min_effect if summary else None)
