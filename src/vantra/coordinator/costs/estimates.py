"""The expected cost of a sweep, a retest, a diagnosis or an investigation.

See journal/planned-estimates.md.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress

from vantra.coordinator.costs.dry_run_process import DryRunProcess, RunDryRun
from vantra.coordinator.costs.start_conditions import StartConditionReader
from vantra.coordinator.diagnosis.service import DiagnosisService
from vantra.coordinator.fleet_registry import FleetRegistry, FleetVersion
from vantra.coordinator.investigations.service import InvestigationService, validate_request
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.sweeps.operations import (
    SweepService,
    describe_retest_delay,
    select_deadline,
    validate_deadline,
    validate_join,
)
from vantra.coordinator.tasks import RunBlocking
from vantra.diagnosis.cases import Case
from vantra.fleet.topology import Topology
from vantra.planning.costs.budgets import has_budgets, limit_cost
from vantra.planning.costs.dry_run_jobs import DryRunJob
from vantra.planning.costs.timeline import PlannedCost
from vantra.planning.diagnoses.estimate import build_diagnosis_plan, estimate_typical_cost
from vantra.planning.investigations.estimate import estimate_investigation
from vantra.planning.sweep_calendar import SweepCalendar
from vantra.planning.sweeps.deadline import add_active_seconds
from vantra.planning.sweeps.estimate import estimate_scope
from vantra.planning.sweeps.requests import validate_measurement_hours
from vantra.planning.sweeps.scope import count_pairs, expand_scope, validate_scope
from vantra.protocol.costs import InvestigationPlan
from vantra.protocol.diagnoses import DiagnosisPlan, DiagnosisRequest
from vantra.protocol.investigations import InvestigationRequest
from vantra.protocol.sweeps import (
    DailyInterval,
    MeasuredSweep,
    PairScope,
    SweepCost,
    SweepEstimate,
    SweepPolicy,
)
from vantra.protocol.verdicts import ReceiverState, UndecidedReason
from vantra.store.batching import BATCH_SIZE
from vantra.store.receivers import ReceiverRepository
from vantra.store.sweeps import CostRecord, SweepControl

# The receivers' holds for one look at each test. A dry run analyzes about three times as many, in 30 ms each.
# A larger retest resembles a sweep, and is extrapolated from the last one.
MAX_DRY_RUN_HOLD_COUNT = 150
# With more senders for each receiver, as in the retest of a resource, the pairs share their rounds like those
# of a sweep. From this many holds on, the measured sweep is then the better basis.
MAX_SPARSE_SENDER_COUNT = 3
MAX_DENSE_HOLD_COUNT = 60
# The map's plant lacks spikes and weak couplings, so the more pairs a retest has, the likelier one of them is
# harder than in the dry run. The factor for that is this power of their count, up to the maximum.
HARD_PAIR_EXPONENT = 0.1
MAX_HARD_PAIR_FACTOR = 1.3
# Each diagnosed channel takes up to 3 s. Over more of them, the errors of their typical costs average out.
MAX_DRY_RUN_TARGET_COUNT = 6


def _count_min_holds(topology: Topology, senders: Mapping[str, Collection[str]]) -> int:
    cost, loops = estimate_scope(topology, senders, None), (topology.loops[x] for x in senders)
    return sum(
        math.ceil(cost.loops[x.id].held_seconds / x.get_max_hold_seconds(topology.settings)) for x in loops
    )


def _is_dense(senders: Mapping[str, Collection[str]]) -> bool:
    return sum(map(len, senders.values())) > MAX_SPARSE_SENDER_COUNT * len(senders)


def _resembles_sweep(topology: Topology, senders: Mapping[str, Collection[str]]) -> bool:
    max_count = MAX_DENSE_HOLD_COUNT if _is_dense(senders) else MAX_DRY_RUN_HOLD_COUNT
    return len(senders) > max_count or _count_min_holds(topology, senders) > max_count


class EstimateService:
    """Raises what the request that starts the work would."""

    def __init__(
        self,
        fleets: FleetRegistry,
        sweeps: SweepService,
        diagnoses: DiagnosisService,
        investigations: InvestigationService,
        receivers: ReceiverRepository,
        conditions: StartConditionReader,
        clock: ServiceClock,
        run_blocking: RunBlocking,
    ) -> None:
        self.conditions = conditions
        self.dry_runs = DryRunProcess()
        self.run_dry_run: RunDryRun = self.dry_runs.run_job  # Virtual time replaces it.
        self._fleets = fleets
        self._sweeps = sweeps
        self._diagnoses = diagnoses
        self._investigations = investigations
        self._receivers = receivers
        self._clock = clock
        self._run_blocking = run_blocking

    async def estimate_sweep(
        self,
        scope: PairScope | None,
        deadline_seconds: float | None,
        measurement_hours: tuple[DailyInterval, ...] = (),
    ) -> SweepEstimate:
        """Estimate a retest of `scope`, or else a full sweep."""
        fleet, run_blocking = await self._fleets.load_current(), self._run_blocking
        topology = fleet.topology
        (control, _), now, senders = (
            await self._sweeps.repository.load_control(),
            self._clock.get_time(),
            None,
        )
        if scope:
            await run_blocking(validate_scope, topology, scope)
            senders = await run_blocking(expand_scope, topology, scope)
            validate_join(control.active_sweep, deadline_seconds, measurement_hours)
        if deadline_seconds is not None:
            validate_deadline(topology, deadline_seconds)
        validate_measurement_hours(control.policy, measurement_hours, now)
        record, planned = await self._sweeps.repository.load_cost(), None
        if senders and not await run_blocking(_resembles_sweep, topology, senders):
            planned = await self._run_job(topology, control, senders, ())
        if senders and planned:
            planned = await self._correct_dry_run(planned, fleet, senders, record, control.policy)
            held_seconds, seconds, reasons = planned.held_seconds, planned.duration_seconds, planned.reasons
        else:
            cost = await self._extrapolate_cost(fleet, senders, record)
            budgets = await self.conditions.load_budgets(control.policy, is_for_incident=bool(scope))
            cost, limited_loops, _ = await run_blocking(limit_cost, cost, budgets, True)
            held_seconds, seconds = sum(x.held_seconds for x in cost.loops.values()), cost.active_seconds
            reasons = (UndecidedReason.HOLD_BUDGET,) * bool(limited_loops)
        calendar = SweepCalendar(control.policy, self._clock.get_unix_offset(), measurement_hours)
        end = await run_blocking(add_active_seconds, calendar, now, seconds)
        return SweepEstimate(
            sum(map(len, senders.values())) if senders else await run_blocking(count_pairs, topology),
            held_seconds / 3600,
            seconds / 3600,
            select_deadline(control.policy, deadline_seconds) / 3600,
            record.sweep_id if record else None,
            end and (end - now) / 3600,
            calendar.find_window(now, topology.settings.max_hold_seconds) is not None,
            planned and planned.round_count,
            planned and planned.open_count,
            reasons,
            describe_retest_delay(control) if scope else None,
        )

    async def plan_diagnosis(self, request: DiagnosisRequest) -> DiagnosisPlan:
        topology, cases, amplitudes = await self._diagnoses.load_estimated_cases(request)
        control, _ = await self._sweeps.repository.load_control()
        cost = None
        if sum(len(case.targets) or 1 for case in cases) <= MAX_DRY_RUN_TARGET_COUNT:
            cost = await self._run_job(topology, control, {}, cases)
        if cost is None:
            budgets = await self.conditions.load_budgets(control.policy, is_for_incident=True)
            cost = await self._run_blocking(estimate_typical_cost, topology, cases, budgets)
        return await self._run_blocking(build_diagnosis_plan, cases, amplitudes, cost)

    async def plan_investigation(self, request: InvestigationRequest) -> InvestigationPlan:
        topology = (await self._fleets.load_current()).topology
        validate_request(topology, request)
        case = await self._investigations.load_case(topology, request)
        part = topology.select_neighborhood(request.loop, *case.requested_senders)
        conditions = await self.conditions.load_conditions(topology, part, await self._sweeps.get_policy())
        states = await self._receivers.load_map_states([request.loop])
        noise_units = dict(x for state in states for verdict in state.verdicts for x in verdict.noise_units)
        return await self._run_blocking(estimate_investigation, part, case, conditions, noise_units)

    async def _correct_dry_run(
        self,
        planned: PlannedCost,
        fleet: FleetVersion,
        senders: Mapping[str, Collection[str]],
        record: CostRecord | None,
        policy: SweepPolicy,
    ) -> PlannedCost:
        """Add what the map's plant lacks, unless a limit may bound the retest's cost or delay its end."""
        if planned.reasons or has_budgets(policy):
            return planned
        factor = min(sum(map(len, senders.values())) ** HARD_PAIR_EXPONENT, MAX_HARD_PAIR_FACTOR)
        held_seconds, seconds = factor * planned.held_seconds, factor * planned.duration_seconds
        if record and _is_dense(senders):  # The last sweep has measured the hard pairs too.
            cost = await self._extrapolate_cost(fleet, senders, record)
            held_seconds = max(held_seconds, sum(x.held_seconds for x in cost.loops.values()))
            seconds = max(seconds, cost.active_seconds)
        return planned._replace(
            held_seconds=held_seconds,
            duration_seconds=seconds,
            round_count=round(planned.round_count * seconds / (planned.duration_seconds or 1.0)),
        )

    async def _extrapolate_cost(
        self, fleet: FleetVersion, senders: Mapping[str, Collection[str]] | None, record: CostRecord | None
    ) -> SweepCost:
        previous = None
        if record and record.fleet_version == fleet.version:
            if senders is None and len(record.cost.loops) == len(fleet.topology.loops):
                return record.cost
            previous = MeasuredSweep(record.sweep_id, fleet.topology.fleet, record.cost)
        elif record:
            with suppress(LookupError):
                previous = await self._sweeps.repository.load_measured_sweep()
        return await self._run_blocking(estimate_scope, fleet.topology, senders, previous)

    async def _run_job(
        self,
        topology: Topology,
        control: SweepControl,
        senders: Mapping[str, Collection[str]],
        cases: Sequence[Case],
    ) -> PlannedCost | None:
        receivers = sorted({*senders, *(x.receiver for case in cases for x in case.verdicts)})
        part = await self._run_blocking(
            lambda: topology.select_neighborhood(*receivers, *(case.sender.id for case in cases))
        )
        states: dict[str, ReceiverState] = {}
        for start in range(0, len(receivers), BATCH_SIZE):
            batch = await self._receivers.load_receivers(receivers[start : start + BATCH_SIZE])
            states |= {x.receiver: x.state for x in batch if x.state}
        return await self.run_dry_run(
            DryRunJob(
                part.fleet,
                part.omitted_loop_count,
                states,
                await self.conditions.load_conditions(topology, part, control.policy),
                control.next_sweep_id,
                {receiver: sorted(row) for receiver, row in senders.items()},
                cases,
            )
        )
