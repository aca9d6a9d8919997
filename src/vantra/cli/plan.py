"""`vantra plan`: estimate a sweep, and export its bounds for a change review."""

import math
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from vantra.cli.document_size import fit_size_limit
from vantra.cli.errors import CommandError

if TYPE_CHECKING:
    from vantra.fleet.topology import Topology
    from vantra.protocol.sweeps import HoldBudgets, MeasuredSweep, SweepCost, SweepPlan

_MAX_LISTED_ITEMS = 10


def register_commands(app: typer.Typer) -> None:
    app.command("plan")(plan_sweep)


def plan_sweep(
    fleet_path: Annotated[Path, typer.Argument(metavar="FLEET", help="Fleet configuration, YAML or JSON.")],
    output_path: Annotated[
        Path | None,
        typer.Option(
            "--output", "-o", metavar="FILE", help="Write the plan for `vantra sweep start --plan`."
        ),
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the whole plan as JSON.")] = False,
    force: Annotated[bool, typer.Option("--force", help="Replace an existing output file.")] = False,
    from_cluster: Annotated[
        bool,
        typer.Option(
            "--from-cluster",
            help="Build on the last sweep and the budgets of the cluster that operator.env names.",
        ),
    ] = False,
    previous_directory: Annotated[
        Path | None,
        typer.Option("--previous", metavar="RUN_DIR", help="Build on this output of `vantra simulate`."),
    ] = None,
) -> None:
    """Estimate a sweep's cost. Exit with status 1 if a setting cannot work."""
    import asyncio

    import msgspec

    from vantra.fleet.loading import load_fleet
    from vantra.fleet.topology import Topology
    from vantra.planning.costs.budgets import limit_cost
    from vantra.planning.sweeps.review import build_sweep_plan
    from vantra.protocol.sweeps import HoldBudgets
    from vantra.simulation.dry_run import estimate_sweep

    if from_cluster and previous_directory:
        raise CommandError("pass only one of --from-cluster and --previous", 2)
    topology = Topology(load_fleet(fleet_path))
    if output_path and output_path.is_file():
        if output_path.samefile(fleet_path):
            raise CommandError(f"--output is {output_path}: must not be the fleet file")
        if not force:
            raise CommandError(f"{output_path} exists; choose another --output or pass --force")
    previous, budgets = None, HoldBudgets()
    if from_cluster:
        previous, budgets = asyncio.run(_load_cluster_history())
    elif previous_directory:
        previous = asyncio.run(_load_simulated_sweep(previous_directory))
    cost = estimate_sweep(topology, previous)
    plan = build_sweep_plan(topology, limit_cost(cost, budgets, False).cost, cost)
    document = msgspec.json.format(msgspec.json.encode(plan))
    if output_path:
        output_path.write_bytes(fit_size_limit(document, "plan"))
    print(document.decode() if as_json else "\n".join(_format_summary(plan, topology, previous)))
    for line in _list_budget_warnings(cost, budgets):
        print(f"warning: {line}", file=sys.stderr)
    if plan.problems:
        problems = "".join(f"\n  {problem}" for problem in _shorten_list(plan.problems))
        raise CommandError(f"these settings cannot work:{problems}")


async def _load_simulated_sweep(run_directory: Path) -> "MeasuredSweep":
    from vantra.simulation.virtual.snapshot import load_snapshot, restore_snapshot
    from vantra.store.memory import MemoryStore
    from vantra.store.sweeps import SweepRepository

    try:
        await restore_snapshot(load_snapshot(run_directory), store := MemoryStore())
        return await SweepRepository(store).load_measured_sweep()
    except (LookupError, ValueError) as error:
        raise CommandError(f"--previous: {error}") from None


async def _load_cluster_history() -> tuple["MeasuredSweep | None", "HoldBudgets"]:
    """Under a small budget, no sweep may ever decide enough pairs to record its cost."""
    import msgspec

    from vantra.api.client import ApiClient
    from vantra.api.errors import ApiError
    from vantra.protocol.sweeps import HoldBudgets, MeasuredSweep

    budgets = HoldBudgets()
    try:
        async with ApiClient() as client:
            budgets = msgspec.convert(await client.get("/v1/sweeps/budgets"), HoldBudgets)
            return msgspec.convert(await client.get("/v1/sweeps/cost"), MeasuredSweep), budgets
    except (ApiError, ValueError) as error:
        if isinstance(error, ApiError) and error.status == 404 and budgets != HoldBudgets():
            return None, budgets
        raise CommandError(f"--from-cluster: {error}") from None


def _list_budget_warnings(cost: "SweepCost", budgets: "HoldBudgets") -> list[str]:
    from vantra.planning.costs.budgets import limit_cost

    weekly, current = (
        limit_cost(cost, budgets, counts_used_seconds) for counts_used_seconds in (False, True)
    )
    warnings = []
    if loop_ids := weekly.limited_loops:
        seconds, limited_seconds = (x.loops[loop_ids[0]].held_seconds for x in (cost, weekly.cost))
        count = (
            f"about {math.ceil(seconds / limited_seconds)} weekly sweeps" if limited_seconds else "a budget"
        )
        warnings.append(
            f"the hold budgets allow {weekly.fraction:.0%} of the held time, so pairs will stay undecided. "
            f"The plan has the cost of that part. {len(loop_ids):,} of the loops need more, such as "
            f"{loop_ids[0]}: {_format_hours(seconds / 3600)} hours, of which a sweep may use "
            f"{_format_hours(limited_seconds / 3600)}. A complete map takes {count}."
        )
    if current.fraction < weekly.fraction:
        warnings.append(
            f"recent holds have used the hold budgets of {len(current.limited_loops):,} of the loops, "
            f"so a sweep that starts now gets {current.fraction:.0%} of the held time that it needs."
        )
    return warnings


def _format_summary(plan: "SweepPlan", topology: "Topology", previous: "MeasuredSweep | None") -> list[str]:
    from vantra.protocol.sweeps import DEFAULT_DEADLINE_SECONDS

    rows = {
        "Based on": f"sweep {previous.sweep_id}"
        if previous
        else "an assumed plant; after a sweep, pass --from-cluster",
        "Loops": f"{len(plan.loops):,}",
        "Pairs": f"{plan.pair_count:,}",
        "Held loop-hours": f"about {_format_hours(plan.held_loop_hours)}",
        "Sweep hours": f"about {_format_hours(plan.sweep_hours)}, without blackouts",
        "Held at once": f"at most {plan.peak_held_fraction:.0%} of the loops",
    }
    if plan.sweep_hours * 3600 > DEFAULT_DEADLINE_SECONDS:
        rows["Sweep hours"] += "; the default deadline of a week would leave pairs undecided"
    if plan.loops:
        loop = max(plan.loops, key=lambda entry: entry.expected_hold_seconds)
        expected_hours = _format_hours(loop.expected_hold_seconds / 3600)
        max_hours = _format_hours(loop.max_hold_seconds / 3600)
        rows["Most-held loop"] = f"{loop.loop}: about {expected_hours} hours, at most {max_hours}"
        rows["Pulses per loop"] = f"at most {max(entry.max_pulse_count for entry in plan.loops):,}"
    rows["No guardrail on"] = ", ".join(_shorten_list(plan.resources_without_guardrail)) or "(none)"
    unbounded_channels = [
        f"{loop.id}/{channel.id}"
        for loop in topology.loops.values()
        for channel in loop.channels
        if not loop.parameters and channel.max_lag_seconds is None
    ]
    if unbounded_channels:
        rows["Unknown lag"] = (
            f"{len(unbounded_channels):,} of the monitor-only channels, such as {unbounded_channels[0]}; "
            "set max_lag_seconds to shorten the sweep"
        )
    return [f"{label:<17}{text}" for label, text in rows.items()]


def _format_hours(hours: float) -> str:
    return f"{hours:,.1f}" if hours >= 1 else f"{hours:.2g}"


def _shorten_list(items: tuple[str, ...]) -> tuple[str, ...]:
    if len(items) <= _MAX_LISTED_ITEMS:
        return items
    return *items[:_MAX_LISTED_ITEMS], f"and {len(items) - _MAX_LISTED_ITEMS:,} more (see --json)"
