"""`vantra status`, `vantra holds` and `vantra sweep`."""

import math
import sys
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any

import typer

from vantra.cli.connection import Session, connect_command
from vantra.cli.errors import CommandError
from vantra.cli.estimate_output import print_sweep_estimate
from vantra.cli.fleet import print_pending_changes, print_proposals
from vantra.cli.held_time import print_held_hours
from vantra.cli.output import (
    escape_text,
    format_duration,
    format_time,
    print_fields,
    print_page_footer,
    print_table,
)
from vantra.cli.schedule import parse_measurement_hours
from vantra.cli.screening import print_screening
from vantra.cli.sweep_results import has_no_result, require_result

_POLL_SECONDS = 1.0

WaitOption = Annotated[
    bool, typer.Option("--wait", help="Wait for the end; fail if it is cancelled or has no result.")
]
DryRunOption = Annotated[bool, typer.Option("--dry-run", help="Only show the cost.")]
DeadlineOption = Annotated[
    float | None,
    typer.Option(
        help="End within this time, without pauses, stops and blackouts. Default: the schedule's, or 168."
    ),
]
HoursOption = Annotated[
    list[str] | None,
    typer.Option(metavar="HH:MM/HH:MM", help="Measure only then, in the schedule's time zone. Repeatable."),
]
ActiveSweepArgument = Annotated[
    int | None,
    typer.Argument(
        metavar="[ID]", min=1, help="The active sweep, or a diagnosis beside it. Any other fails."
    ),
]


async def show_status(session: Session) -> None:
    """Show the sweep's progress and cost, connected loops, quarantines and stops."""
    from vantra.api.errors import ApiError

    session.print_result(await session.client.get("/v1/status"), _print_status)
    if not session.is_json:
        with suppress(ApiError):  # The status is also served with a full store, and to a loop's credential.
            if proposals := await session.client.get("/v1/fleet/proposals"):
                print()
                print_proposals(proposals)


def _print_status(status: dict[str, Any]) -> None:
    sweep = status["sweep"]
    print_fields(
        {
            "time": format_time(status["time"]),
            "loops": "{loop_count} ({online_loop_count} online, {held_loop_count} held)".format(**status),
            "emergency stops": status["stop_count"],
            "quarantines": status["quarantine_count"],
            "investigations": status.get("investigation_count") or None,
            "blackout until": format_time(status["blackout_until"]),
            "next sweep": format_time(status["next_scheduled_at"]) or "not scheduled",
            **(
                _describe_sweep(sweep, status.get("next_round_at"))
                if sweep
                else {"sweep": "none; `vantra sweep start` starts one"}
            ),
            "idle": status.get("idle_reason") and status["idle_reason"].replace("_", " "),
            "next round": format_time(status.get("next_round_at")),
        }
    )
    if groups := status.get("data_groups"):
        print()
        print_table(("data group", "state", "voting members", "used MB"), map(_describe_group, groups))
    if status.get("is_store_full"):
        print(
            "\nerror: the store is full, so no experiment starts and no result is saved."
            "\nRaise etcd's quota or free disk space. `vantra sweep cancel` also frees some space."
        )
    if status.get("is_restore_unconfirmed"):
        print(
            "\nNo experiment starts until you confirm the restore with `vantra quarantine confirm-restore`."
        )
    if sweep:
        _print_obstacles(sweep)
    if diagnosis := status.get("side_diagnosis"):
        print()
        print_fields(_describe_sweep(diagnosis))
    if pending := status.get("pending_changes"):
        print_pending_changes(pending["items"], pending["count"])
    if faults := status.get("misbehaving_loops"):
        print()
        print_table(("misbehaving loop", "detail"), faults.items())


def _describe_group(group: dict[str, Any]) -> tuple[object, ...]:
    state = "UNAVAILABLE" if not group["is_available"] else "FULL" if group["is_full"] else "available"
    members = "{voting_member_count} of {member_count}".format(**group)
    return group["index"], state, members, round(group["used_bytes"] / 1e6)


def _print_obstacles(sweep: dict[str, Any]) -> None:
    progress = sweep["progress"]
    if sweep.get("outcome") == "unfinished":
        print(
            f"\n{progress['overdue_count']} pairs did not fit the deadline. The next sweep continues"
            " from their evidence.\n`vantra suspects` lists those that look coupled."
        )
    if warning := progress.get("deadline_warning"):
        print(f"\nwarning: {escape_text(warning['message'])}")
    if loops := progress.get("blocking_loops"):
        print()
        print_table(
            ("blocking loop", "reason", "detail"), ((x["loop"], x["reason"], x["detail"]) for x in loops)
        )
        if unlisted_count := progress["blocking_loop_count"] - len(loops):
            print(f"and {unlisted_count} more")


def _print_sweep(sweep: dict[str, Any]) -> None:
    print_fields(_describe_sweep(sweep))
    print_held_hours(sweep["progress"]["held_hours_by_rule"])
    _print_obstacles(sweep)


def _describe_sweep(sweep: dict[str, Any], next_round_at: float | None = None) -> dict[str, object]:
    progress, finished_at = sweep["progress"], sweep["finished_at"]
    remaining_hours, deadline_seconds = (
        progress.get("remaining_held_loop_hours"),
        sweep.get("deadline_seconds"),
    )
    end_at, deadline = progress.get("expected_end_at"), None
    is_end_outdated = end_at and next_round_at and next_round_at > end_at
    if deadline_seconds and not finished_at:
        deadline = f"{deadline_seconds / 3600:.4g} h, of which {progress['active_seconds'] / 3600:.1f} used"
    return {
        "sweep": f"{sweep['id']} ({_get_kind(sweep)}), {_format_state(sweep)}",
        "started": format_time(sweep["started_at"]),
        "started by": sweep["started_by"],
        "duration": finished_at and format_duration(finished_at - sweep["started_at"]),
        "expected end": "after the next round" if is_end_outdated else format_time(end_at),
        "deadline": deadline,
        "measurement hours": ["{start}-{end}".format(**x) for x in sweep.get("measurement_hours", ())]
        or None,
        "pairs": _format_pair_counts(sweep),
        **({"waiting for loops": progress["waiting_for"]} if progress["waiting_for"] else {}),
        "held loop-hours": f"{progress['held_loop_hours']:.1f}"
        + ("" if remaining_hours is None else f", and about {remaining_hours:.1f} remaining"),
        "experiments": "{experiment_count} in {round_count} rounds".format(**progress),
        "voided experiments": progress["voids"] or 0,
        "voids at receivers": progress["receiver_voids"] or 0,
    }


def _get_kind(sweep: dict[str, Any]) -> str:
    return "diagnosis" if sweep.get("diagnosis") else str(sweep["kind"])


def _format_pair_counts(sweep: dict[str, Any]) -> str:
    progress = sweep["progress"]
    if sweep.get("diagnosis"):
        text = "{coupled_count} diagnosed, {undecided_count} incomplete, {open_count} open".format(**progress)
        hours, remaining_hours = progress["held_loop_hours"], progress.get("remaining_held_loop_hours")
        if remaining_hours and not sweep["finished_at"]:
            text += f"; about {math.floor(100 * hours / (hours + remaining_hours))}% of the held time is done"
        return text
    text = ", ".join(f"{progress[f'{x}_count']} {x}" for x in ("coupled", "uncoupled", "undecided", "open"))
    return f"{text}, {count} not measured" if (count := progress.get("not_measured_count")) else text


def _format_state(sweep: dict[str, Any]) -> str:
    progress = sweep["progress"]
    if has_no_result(sweep) and sweep.get("outcome") != "unfinished":
        return "completed without a result"
    if sweep["state"] != "running" or not progress.get("is_stopped"):
        return str(sweep.get("outcome") or sweep["state"])
    if resources := progress.get("stopped_resources"):
        return f"running, except for an emergency stop on {', '.join(resources)}"
    return "halted by an emergency stop"


def _print_state(sweep: dict[str, Any]) -> None:
    print("Sweep {id} is {state}.".format(**sweep))


async def list_holds(
    session: Session, limit: Annotated[int, typer.Option(min=0, help="Most rows; 0 for all.")] = 0
) -> None:
    """List the loops that are held now."""
    session.print_result(await session.fetch_pages("/v1/holds", limit), _print_holds)


def _print_holds(page: dict[str, Any]) -> None:
    rows = ((x["loop"], x["round_id"], format_time(x["start"]), format_time(x["end"])) for x in page["items"])
    print_table(("loop", "round", "start", "end"), rows, "No loop is held.")
    print_page_footer(page)


async def start_sweep(
    session: Session,
    plan_path: Annotated[
        Path | None, typer.Option("--plan", help="Stay within this output of `vantra plan --output`.")
    ] = None,
    deadline_hours: DeadlineOption = None,
    measurement_hours: HoursOption = None,
    wait: WaitOption = False,
    is_dry_run: DryRunOption = False,
) -> None:
    """Start a sweep of the whole fleet. It moves setpoints."""
    from vantra.documents.loading import load_document
    from vantra.protocol.sweeps import SweepPlan

    timing = _build_timing(deadline_hours, measurement_hours)
    if is_dry_run:
        session.print_result(await session.client.post("/v1/sweeps/estimate", timing), print_sweep_estimate)
        return
    body = {"plan": load_document(plan_path, SweepPlan, "plan") if plan_path else None, **timing}
    await report_start(session, await session.client.post("/v1/sweeps", body), wait)


def _build_timing(deadline_hours: float | None, measurement_hours: list[str] | None) -> dict[str, object]:
    fields: dict[str, object] = {}
    if deadline_hours is not None:
        if not math.isfinite(deadline_hours):  # JSON would turn it into null.
            raise CommandError(f"--deadline-hours must be finite, got {deadline_hours}", 2)
        fields["deadline_seconds"] = deadline_hours * 3600
    if measurement_hours:
        fields["measurement_hours"] = parse_measurement_hours(measurement_hours)
    return fields


async def retest_pairs(
    session: Session,
    loops: Annotated[
        list[str] | None, typer.Option("--loop", help="All pairs from and to this loop. Repeatable.")
    ] = None,
    resources: Annotated[
        list[str] | None, typer.Option("--resource", help="All pairs on this resource. Repeatable.")
    ] = None,
    pairs: Annotated[
        list[str] | None, typer.Option("--pair", metavar="SENDER:RECEIVER", help="One pair. Repeatable.")
    ] = None,
    deadline_hours: DeadlineOption = None,
    measurement_hours: HoursOption = None,
    wait: WaitOption = False,
    is_dry_run: DryRunOption = False,
) -> None:
    """Measure some pairs again. It moves setpoints."""
    if not (loops or resources or pairs):
        raise CommandError("pass at least one of --loop, --resource and --pair", 2)
    for pair in pairs or ():
        if pair.count(":") != 1:
            raise CommandError(f"--pair must have the form SENDER:RECEIVER, got {pair!r}", 2)
    scope = {"loops": loops or [], "resources": resources or [], "pairs": [x.split(":") for x in pairs or ()]}
    timing = _build_timing(deadline_hours, measurement_hours)
    if is_dry_run:
        estimate = await session.client.post("/v1/sweeps/estimate", {"scope": scope, **timing})
        session.print_result(estimate, print_sweep_estimate)
        return
    await report_start(session, await session.client.post("/v1/sweeps/retest", scope | timing), wait, scope)


async def report_start(
    session: Session, sweep: dict[str, Any], wait: bool, scope: dict[str, Any] | None = None
) -> None:
    """`scope` is that of a retest."""
    from vantra.api.errors import ApiError

    if wait:
        await _follow_sweep(session, sweep, scope)
        return
    session.print_result(sweep, _print_state)
    with suppress(ApiError):  # The sweep has started, so the command must succeed.
        for line in await _fetch_warnings(session, sweep):
            print(line, file=sys.stderr)


async def _fetch_warnings(session: Session, sweep: dict[str, Any]) -> list[str]:
    """Return a line for each condition that blocks the experiments of an unfinished `sweep`."""
    if sweep["state"] == "paused":
        return [f"warning: nothing is measured until you run `vantra sweep resume {sweep['id']}`"]
    status = await session.client.get("/v1/status")
    diagnosis_id = (status.get("side_diagnosis") or {}).get("id")
    conditions = {
        "offline loops: {} (`vantra fleet loops --offline`)": status["loop_count"]
        - status["online_loop_count"],
        "emergency stops: {} (`vantra stops list`)": status["stop_count"],
        "quarantines: {} (`vantra quarantine list`)": status["quarantine_count"],
        "a blackout until {} (`vantra schedule show`)": format_time(status["blackout_until"]),
        "diagnosis {}, on its resources (`vantra status`)": diagnosis_id != sweep["id"] and diagnosis_id,
        "hold budgets: {} loops (`vantra schedule show`)": sweep["progress"]["waiting_for"].get(
            "hold_budget"
        ),
    }
    return [
        f"warning: experiments are blocked by {text.format(value)}"
        for text, value in conditions.items()
        if value
    ]


async def show_sweep(
    session: Session, sweep_id: Annotated[int, typer.Argument(metavar="ID", min=1)], wait: WaitOption = False
) -> None:
    """Show one sweep's progress and cost."""
    sweep = await session.client.get("/v1/sweep", id=sweep_id)
    if wait:
        await _follow_sweep(session, sweep, None)
    else:
        session.print_result(sweep, _print_sweep)
        await print_screening(session, sweep_id)


async def _follow_sweep(session: Session, sweep: dict[str, Any], scope: dict[str, Any] | None) -> None:
    import asyncio

    try:
        sweep = await _wait_until_finished(session, sweep)
    except asyncio.CancelledError:  # Ctrl-C.
        print("\nSweep {id} continues. To end it: vantra sweep cancel {id}".format(**sweep), file=sys.stderr)
        raise
    session.print_result(sweep, _print_sweep)
    await require_result(session, sweep, scope)


async def _wait_until_finished(session: Session, sweep: dict[str, Any]) -> dict[str, Any]:
    import asyncio

    from vantra.api.errors import ApiError

    previous_line = ""
    while sweep["state"] not in ("completed", "cancelled"):
        await asyncio.sleep(_POLL_SECONDS)
        try:
            sweep = await session.client.get("/v1/sweep", id=sweep["id"])
            line = f"Sweep {sweep['id']} is {_format_state(sweep)}: {_format_pair_counts(sweep)}"
            if sweep["state"] in ("running", "paused"):
                line = "\n".join([escape_text(line), *await _fetch_warnings(session, sweep)])
                if warning := sweep["progress"].get("deadline_warning"):
                    line += f"\nwarning: {escape_text(warning['message'])}"
        except ApiError as error:
            if error.code != "unavailable":
                raise
            line = "No node is available; still waiting."
        if line != previous_line:
            print(previous_line := line, file=sys.stderr)
    return sweep


async def pause_sweep(session: Session, sweep_id: ActiveSweepArgument = None) -> None:
    """Pause the active sweep."""
    await _change_state(session, "/v1/sweeps/pause", sweep_id)


async def resume_sweep(session: Session, sweep_id: ActiveSweepArgument = None) -> None:
    """Resume the paused sweep."""
    await _change_state(session, "/v1/sweeps/resume", sweep_id)


async def cancel_sweep(session: Session, sweep_id: ActiveSweepArgument = None) -> None:
    """Cancel the active sweep. Its saved verdicts stay in the map."""
    await _change_state(session, "/v1/sweeps/cancel", sweep_id)


async def _change_state(session: Session, path: str, sweep_id: int | None) -> None:
    session.print_result(await session.client.post(path, {"id": sweep_id} if sweep_id else {}), _print_state)


async def list_sweeps(session: Session) -> None:
    """List the retained sweeps."""
    session.print_result(await session.client.get("/v1/sweeps"), _print_sweeps)


def _print_sweeps(sweeps: list[dict[str, Any]]) -> None:
    columns = ("started", "duration", "held loop-hours", "pairs")
    rows = ([x["id"], _get_kind(x), _format_state(x), *map(_describe_sweep(x).get, columns)] for x in sweeps)
    print_table(("id", "kind", "state", *columns), rows, "No sweep has been started.")


def register_commands(app: typer.Typer) -> None:
    panel = "Running sweeps"
    sweep = typer.Typer(
        no_args_is_help=True, help="Start, pause, resume, cancel and list sweeps and retests."
    )
    sweep.command("start")(connect_command(start_sweep))
    sweep.command("pause")(connect_command(pause_sweep))
    sweep.command("resume")(connect_command(resume_sweep))
    sweep.command("cancel")(connect_command(cancel_sweep))
    sweep.command("retest")(connect_command(retest_pairs))
    sweep.command("list")(connect_command(list_sweeps))
    sweep.command("show")(connect_command(show_sweep))
    app.add_typer(sweep, name="sweep", rich_help_panel=panel)
    app.command("status", rich_help_panel=panel)(connect_command(show_status))
    app.command("holds", rich_help_panel=panel)(connect_command(list_holds))
