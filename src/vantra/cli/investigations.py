"""`vantra investigate`, `vantra investigation` and `vantra findings`."""

import sys
from typing import Annotated, Any

import typer

from vantra.cli.connection import Session, connect_command
from vantra.cli.errors import CommandError
from vantra.cli.estimate_output import print_investigation_plan
from vantra.cli.investigation_output import (
    print_findings,
    print_investigation,
    print_investigations,
    print_progress,
    print_ranking,
)
from vantra.cli.screening import print_screening
from vantra.cli.sweeps import DryRunOption

POLL_SECONDS = 1.0
_FINISHED_STATES = ("completed", "cancelled")

IdArgument = Annotated[int | None, typer.Argument(metavar="[ID]", min=1, help="Default: the newest.")]
LoopOption = Annotated[str | None, typer.Option(help="Only those of this loop.")]


async def _follow_investigation(session: Session, investigation: dict[str, Any]) -> None:
    """Print each new ranking and step. Raises `CommandError` if it ends without an answer."""
    import asyncio

    from vantra.api.errors import ApiError

    shown: dict[str, Any] = {}
    while investigation["state"] not in _FINISHED_STATES:
        if not session.is_json:
            if investigation["ranking"] != shown.get("ranking") and any(
                x["effect"] or x["status"] != "unobserved" for x in investigation["ranking"]
            ):
                print()
                print_ranking(investigation)
            if (investigation["detail"], investigation["next_update_at"]) != (
                shown.get("detail"),
                shown.get("next_update_at"),
            ):
                print_progress(investigation)
            sys.stdout.flush()
        shown = investigation
        await asyncio.sleep(POLL_SECONDS)
        try:
            investigation = await session.client.get("/v1/investigation", id=investigation["id"])
        except ApiError as error:
            if 400 <= error.status < 500 and error.status != 429:  # It outlasts an outage of the cluster.
                raise
    if shown and not session.is_json:
        print()
    session.print_result(investigation, print_investigation)
    if investigation["outcome"] in (None, "incomplete"):
        raise CommandError(
            f"investigation {investigation['id']} is {investigation['outcome'] or 'cancelled'}"
        )


async def start_investigation(
    session: Session,
    loop: Annotated[str, typer.Argument(help="The loop that is being harmed.")],
    channel: Annotated[str | None, typer.Option(help="Look only at this channel.")] = None,
    senders: Annotated[
        list[str] | None,
        typer.Option(
            "--sender",
            metavar="LOOP",
            help="Also test this loop, which need not share a resource. Repeatable.",
        ),
    ] = None,
    is_detached: Annotated[bool, typer.Option("--detach", help="Return at once.")] = False,
    is_dry_run: DryRunOption = False,
) -> None:
    """Find which neighbor is harming a loop now. It holds them in turn, and may push a suspect."""
    request = {"loop": loop, "channel": channel, "senders": senders or []}
    if is_dry_run:
        plan = await session.client.post("/v1/investigations/plan", request)
        session.print_result(plan, print_investigation_plan)
        return
    investigation = await session.client.post("/v1/investigations", request)
    if is_detached:
        session.print_result(investigation, print_investigation)
        return
    if not session.is_json:
        number = investigation["id"]
        print(f"Investigation {number} of {loop} runs in the cluster. Ctrl-C only stops this view;")
        print(f"`vantra investigation cancel {number}` ends its holds.")
    await _follow_investigation(session, investigation)


async def _find_investigation(session: Session, investigation_id: int | None) -> dict[str, Any]:
    if investigation_id:
        return dict(await session.client.get("/v1/investigation", id=investigation_id))
    if not (investigations := await session.client.get("/v1/investigations")):
        raise CommandError("there is no investigation: run `vantra investigate LOOP`")
    return dict(investigations[0])


async def show_investigation(
    session: Session,
    investigation_id: IdArgument = None,
    wait: Annotated[bool, typer.Option("--wait", help="Follow it until it has finished.")] = False,
) -> None:
    """Show an investigation's ranking and findings."""
    investigation = await _find_investigation(session, investigation_id)
    if wait:
        await _follow_investigation(session, investigation)
    else:
        session.print_result(investigation, print_investigation)


async def cancel_investigation(
    session: Session, investigation_id: Annotated[int, typer.Argument(metavar="ID", min=1)]
) -> None:
    """End an investigation's holds and pushes. Its ranking and findings stay."""
    investigation = await session.client.post("/v1/investigation/cancel", {"id": investigation_id})
    session.print_result(investigation, lambda x: print(f"Investigation {x['id']} is {x['state']}."))


async def list_investigations(session: Session, loop: LoopOption = None) -> None:
    """List the retained investigations, newest first."""
    session.print_result(await session.client.get("/v1/investigations", loop=loop), print_investigations)


async def list_findings(session: Session, loop: LoopOption = None) -> None:
    """List the harms that investigations have confirmed, and the interference that they could not explain."""
    entries = await session.client.get("/v1/findings", loop=loop)
    session.print_result(entries, lambda _: print_findings(entries, "There are no findings."))
    await print_screening(session)


def register_commands(app: typer.Typer) -> None:
    panel = "Incidents"
    app.command("investigate", rich_help_panel=panel)(connect_command(start_investigation))
    group = typer.Typer(no_args_is_help=True, help="Show, list or cancel investigations.")
    group.command("show")(connect_command(show_investigation))
    group.command("list")(connect_command(list_investigations))
    group.command("cancel")(connect_command(cancel_investigation))
    app.add_typer(group, name="investigation", rich_help_panel=panel)
    app.command("findings", rich_help_panel=panel)(connect_command(list_findings))
