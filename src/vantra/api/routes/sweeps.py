"""Sweep control and the sweep policy."""

from vantra.api.readiness import require_ready_or_full
from vantra.api.routing import OPERATORS, READERS, RequestContext, RouteTable
from vantra.api.schemas import Input, SweepId
from vantra.fleet.loading import MAX_FLEET_BYTES
from vantra.protocol.sweeps import (
    DailyInterval,
    HoldBudgets,
    MeasuredSweep,
    PairScope,
    Sweep,
    SweepEstimate,
    SweepPlan,
    SweepPolicy,
)

routes = RouteTable()


class SweepQuery(Input, frozen=True):
    id: SweepId


class ScheduleUpdate(Input, frozen=True):
    expected: SweepPolicy
    policy: SweepPolicy


class SweepRequest(Input, frozen=True):
    plan: SweepPlan | None = None
    deadline_seconds: float | None = None  # Default: that of the schedule, or else a week.
    measurement_hours: tuple[DailyInterval, ...] = ()  # Default: any time of day.


class RetestRequest(PairScope, frozen=True):
    """The last two fields are as for a sweep. A retest that joins the active sweep cannot change them."""

    deadline_seconds: float | None = None
    measurement_hours: tuple[DailyInterval, ...] = ()


class EstimateRequest(Input, frozen=True):
    scope: PairScope | None = None  # Of a retest. Default: a full sweep.
    deadline_seconds: float | None = None
    measurement_hours: tuple[DailyInterval, ...] = ()


class SweepSelector(Input, frozen=True):
    """With `id`, the request fails with status 409 unless that is the active sweep."""

    id: SweepId | None = None


@routes.register_route("GET", "/v1/sweeps", READERS, serves_owners=True, requires_time=False)
async def list_sweeps(context: RequestContext) -> list[Sweep]:
    """List the retained sweeps with their progress and cost."""
    require_ready_or_full(context.services)
    return list(map(context.redactor.redact_sweep, await context.coordinator.sweeps.list_sweeps()))


@routes.register_route("GET", "/v1/sweep", READERS, serves_owners=True, requires_time=False)
async def get_sweep(context: RequestContext, query: SweepQuery) -> Sweep:
    """Get one sweep."""
    require_ready_or_full(context.services)
    return context.redactor.redact_sweep(await context.coordinator.sweeps.get_sweep(query.id))


@routes.register_route("GET", "/v1/sweeps/cost", READERS, serves_owners=True)
async def get_sweep_cost(context: RequestContext) -> MeasuredSweep:
    """Get the fleet of the last completed full sweep and each loop's cost, on which `vantra plan` builds."""
    return context.redactor.redact_cost(await context.coordinator.sweeps.repository.load_measured_sweep())


@routes.register_route("GET", "/v1/sweeps/budgets", READERS, serves_owners=True)
async def get_hold_budgets(context: RequestContext) -> HoldBudgets:
    """Get what a sweep may use of each loop's weekly hold budget, and what recent holds have used."""
    policy = await context.coordinator.sweeps.get_policy()
    budgets, select_values = (
        await context.coordinator.estimates.conditions.load_budgets(policy),
        context.redactor.select_values,
    )
    return HoldBudgets(
        budgets.default_seconds, select_values(budgets.loop_seconds), select_values(budgets.used_seconds)
    )


@routes.register_route("POST", "/v1/sweeps/estimate", OPERATORS)
async def estimate_sweep(context: RequestContext, body: EstimateRequest) -> SweepEstimate:
    """Estimate the cost of a sweep or a retest without starting it. It may take up to 25 s."""
    return await context.coordinator.estimates.estimate_sweep(
        body.scope, body.deadline_seconds, body.measurement_hours
    )


@routes.register_route("POST", "/v1/sweeps", OPERATORS, max_body_bytes=MAX_FLEET_BYTES)
async def start_sweep(context: RequestContext, body: SweepRequest) -> Sweep:
    """Start a sweep. With `plan`, the output of `vantra plan`, it stays within the plan's bounds."""
    return await context.coordinator.sweeps.start_sweep(
        context.actor, body.plan, body.deadline_seconds, body.measurement_hours
    )


@routes.register_route("POST", "/v1/sweeps/pause", OPERATORS, requires_time=False)
async def pause_sweep(context: RequestContext, body: SweepSelector) -> Sweep:
    """Pause the active sweep."""
    require_ready_or_full(context.services)
    return await context.coordinator.sweeps.pause_sweep(context.actor, body.id)


@routes.register_route("POST", "/v1/sweeps/resume", OPERATORS)
async def resume_sweep(context: RequestContext, body: SweepSelector) -> Sweep:
    """Resume the paused sweep."""
    return await context.coordinator.sweeps.resume_sweep(context.actor, body.id)


@routes.register_route("POST", "/v1/sweeps/cancel", OPERATORS, requires_time=False)
async def cancel_sweep(context: RequestContext, body: SweepSelector) -> Sweep:
    """Cancel the active sweep. Its saved verdicts stay in the map."""
    require_ready_or_full(context.services)
    return await context.coordinator.sweeps.cancel_sweep(context.actor, body.id)


@routes.register_route("POST", "/v1/sweeps/retest", OPERATORS)
async def retest_pairs(context: RequestContext, body: RetestRequest) -> Sweep:
    """Measure the pairs of some loops or resources, or single pairs, again."""
    scope, sweeps = PairScope(body.loops, body.resources, body.pairs), context.coordinator.sweeps
    return await sweeps.retest_pairs(scope, context.actor, body.deadline_seconds, body.measurement_hours)


@routes.register_route("GET", "/v1/schedule", READERS)
async def get_schedule(context: RequestContext) -> SweepPolicy:
    """Get the weekly schedule, blackout windows, excluded loops and hold budgets."""
    return await context.coordinator.sweeps.get_policy()


@routes.register_route("PUT", "/v1/schedule", OPERATORS)
async def set_schedule(context: RequestContext, policy: SweepPolicy) -> SweepPolicy:
    """Replace the weekly schedule, blackout windows, excluded loops and hold budgets."""
    return await context.coordinator.sweeps.set_policy(policy, context.actor)


@routes.register_route("POST", "/v1/schedule/update", OPERATORS)
async def update_schedule(context: RequestContext, body: ScheduleUpdate) -> SweepPolicy:
    """Replace the schedule with `policy` only if it still equals `expected`."""
    return await context.coordinator.sweeps.set_policy(body.policy, context.actor, body.expected)
