"""`vantra diagnose`, `vantra diagnosis`, `vantra limits` and `vantra harms`."""

import math
import sys
from enum import StrEnum
from typing import Annotated, Any

import typer

from vantra.cli.connection import Session, connect_command
from vantra.cli.diagnosis_output import (
    print_diagnosis,
    print_harm_page,
    print_limits,
    print_plan,
    print_unmeasured_page,
)
from vantra.cli.errors import CommandError
from vantra.cli.sweeps import DryRunOption, WaitOption, report_start


class LimitFormat(StrEnum):
    CSV = "csv"
    JSONL = "jsonl"


async def _parse_tolerances(session: Session, texts: list[str]) -> list[dict[str, Any]]:
    loops = (await session.client.get("/v1/fleet"))["loops"] if any(":" in x for x in texts) else ()
    channels = {loop["id"]: {x["id"] for x in loop.get("channels", ())} for loop in loops}
    return [_parse_tolerance(text, channels) for text in texts]


def _parse_tolerance(text: str, channels: dict[str, set[str]]) -> dict[str, Any]:
    """A channel's id may have colons and a loop's has none, so `channels`, by loop, decides."""
    target, _, number = text.rpartition("=")
    receiver, _, channel = (part.strip() for part in target.partition(":"))
    is_channel = any(target.strip() in ids for ids in channels.values())
    if ":" not in target or (is_channel and channel not in channels.get(receiver, ())):
        receiver, channel = "", target.strip()
    number, has_horizon, hours = number.lower().partition("/")
    harm, horizon = _parse_number(number), 3600 * _parse_number(hours.strip().removesuffix("h"))
    if not (channel and 0 < harm < math.inf):
        raise CommandError(
            "--tolerance must be [RECEIVER:]CHANNEL=HARM, where HARM is a number above 0 "
            f"without a unit, such as 0.5, got {text!r}",
            2,
        )
    if has_horizon and not (hours.strip().endswith("h") and 0 < horizon < math.inf):
        raise CommandError(f"--tolerance must give a horizon in hours above 0, as in 3/8h, got {text!r}", 2)
    tolerance = {"receiver": receiver or None, "channel": channel, "harm": harm}
    return tolerance | ({"horizon_seconds": horizon} if has_horizon else {})


def _parse_number(text: str) -> float:
    try:
        return float(text)
    except ValueError:
        return math.nan


async def start_diagnosis(
    session: Session,
    sender: Annotated[str | None, typer.Argument(help="Default: all harmful couplings.")] = None,
    receiver: Annotated[str | None, typer.Argument(help="Default: all that the sender affects.")] = None,
    tolerances: Annotated[
        list[str] | None,
        typer.Option(
            "--tolerance",
            metavar="[RECEIVER:]CHANNEL=HARM[/HOURSh]",
            help="Acceptable harm from all senders together, in the channel's unit. It replaces min_effect. "
            "For a level, 3/8h accepts a change of 3 within 8 hours. Repeatable.",
        ),
    ] = None,
    is_incremental: Annotated[
        bool, typer.Option("--incremental", help="Skip the senders whose diagnosis is current.")
    ] = False,
    is_dry_run: DryRunOption = False,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Start without asking.")] = False,
    wait: WaitOption = False,
) -> None:
    """Find the parameters behind harmful couplings, and their safe ranges. It moves setpoints."""
    request = {
        "senders": [sender] if sender is not None and receiver is None else [],
        "pairs": [] if receiver is None else [[sender, receiver]],
        "tolerances": await _parse_tolerances(session, tolerances or []),
        "is_incremental": is_incremental,
    }
    plan = await session.client.post("/v1/diagnoses/plan", request)
    if is_dry_run or not (session.is_json and is_confirmed):
        session.print_result(plan, print_plan)
    if is_dry_run:
        return
    if not (is_confirmed or (sys.stdin.isatty() and typer.confirm("Start the diagnosis?", err=True))):
        raise CommandError("the diagnosis was not started: pass --yes to accept this cost")
    sweep = await session.client.post("/v1/diagnoses", request)
    await report_start(session, sweep, wait)
    if wait and not session.is_json:
        print()
        await (show_diagnosis(session, sender) if sender else list_limits(session))
    if wait and sender:
        saved = (await session.client.get("/v1/diagnosis", sender=sender))["diagnosis"]
        if saved and saved["sweep_id"] < sweep["id"]:
            raise CommandError(
                f"sweep {sweep['id']} gave no complete result for loop {sender!r}, "
                f"so that of sweep {saved['sweep_id']} stays"
            )


async def show_diagnosis(
    session: Session,
    sender: str,
    shows_points: Annotated[bool, typer.Option("--points", help="Also list the measured points.")] = False,
) -> None:
    """Show a sender's response curves, its recommended limits and its harm in ordinary operation."""
    view = await session.client.get("/v1/diagnosis", sender=sender)
    if view["diagnosis"] is None:
        if view.get("running_receivers"):
            raise CommandError(f"the first diagnosis of loop {sender!r} is running: see `vantra status`")
        raise CommandError(f"loop {sender!r} has no diagnosis: run `vantra diagnose {sender}`")
    session.print_result(view, lambda _: print_diagnosis(view, shows_points))


async def update_policy(
    session: Session,
    runs_after_sweeps: Annotated[
        bool | None,
        typer.Option(
            "--after-sweeps/--no-after-sweeps",
            help="Diagnose the new and changed harmful couplings after each sweep.",
        ),
    ] = None,
) -> None:
    """Show or set whether a diagnosis follows each sweep."""
    path = "/v1/diagnoses/policy"
    if runs_after_sweeps is None:
        policy = await session.client.get(path)
    else:
        policy = await session.client.put(path, {"runs_after_sweeps": runs_after_sweeps})
    text = "after each sweep, and on request" if policy["runs_after_sweeps"] else "only on request"
    session.print_result(policy, lambda _: print(f"Diagnoses run {text}."))


async def list_limits(
    session: Session,
    export_format: Annotated[LimitFormat | None, typer.Option("--format", help="Print an export.")] = None,
) -> None:
    """List or export the recommended ranges. Vantra never applies them."""
    if export_format is None:
        session.print_result(await session.client.get("/v1/limits"), print_limits)
    elif session.is_json:
        raise CommandError("pass either --format or --json", 2)
    else:
        chunks = [
            chunk async for chunk in session.client.stream_body("/v1/limits", format=export_format.value)
        ]
        sys.stdout.buffer.write(b"".join(chunks))


async def list_harms(
    session: Session,
    loop: Annotated[str | None, typer.Option(help="Only the pairs from and to this loop.")] = None,
    limit: Annotated[int, typer.Option(min=0, help="Most rows; 0 for all.")] = 50,
    lists_unmeasured: Annotated[
        bool, typer.Option("--unmeasured", help="List the harmful couplings whose harm is unknown instead.")
    ] = False,
) -> None:
    """Rank the diagnosed couplings by the harm that their senders' recent trials do."""
    page = await session.fetch_pages("/v1/harms" + lists_unmeasured * "/unmeasured", limit, loop=loop)
    session.print_result(page, print_unmeasured_page if lists_unmeasured else print_harm_page)


def register_commands(app: typer.Typer) -> None:
    panel = "Diagnosing couplings"
    app.command("diagnose", rich_help_panel=panel)(connect_command(start_diagnosis))
    diagnosis = typer.Typer(no_args_is_help=True, help="Show a diagnosis, or run diagnoses after sweeps.")
    diagnosis.command("show")(connect_command(show_diagnosis))
    diagnosis.command("policy")(connect_command(update_policy))
    app.add_typer(diagnosis, name="diagnosis", rich_help_panel=panel)
    app.command("limits", rich_help_panel=panel)(connect_command(list_limits))
    app.command("harms", rich_help_panel=panel)(connect_command(list_harms))
