"""Commands that read the map."""

from enum import StrEnum
from typing import Annotated

import typer

from vantra.cli import map_output
from vantra.cli.connection import Session, connect_command
from vantra.cli.investigation_output import print_findings_section
from vantra.protocol.verdicts import UndecidedReason
from vantra.protocol.views import PairStatus

SweepOption = Annotated[
    int | None, typer.Option(min=1, help="Read this finished sweep's map instead of the live map.")
]
LimitOption = Annotated[int, typer.Option(min=0, help="Most rows; 0 for all.")]


class ChangeKind(StrEnum):
    NEW = "new"
    RESOLVED = "resolved"
    CHANGED = "changed"
    UNCONFIRMED = "unconfirmed"


async def list_couplings(
    session: Session,
    harmful: Annotated[
        bool, typer.Option("--harmful", help="Omit couplings whose effects all help their goals.")
    ] = False,
    loop: Annotated[str | None, typer.Option(help="Only couplings from or to this loop.")] = None,
    sender: Annotated[str | None, typer.Option(help="Only couplings from this loop.")] = None,
    receiver: Annotated[str | None, typer.Option(help="Only couplings to this loop.")] = None,
    resource: Annotated[str | None, typer.Option(help="Only couplings through this resource.")] = None,
    owner: Annotated[str | None, typer.Option(help="Only couplings from or to this owner's loops.")] = None,
    sweep: SweepOption = None,
    limit: Annotated[
        int | None, typer.Option(min=0, help="Most rows; 0 for all. Default: 50, or all with --json.")
    ] = None,
) -> None:
    """List couplings, the largest relative effect first."""
    page = await session.fetch_pages(
        "/v1/couplings",
        (0 if session.is_json else 50) if limit is None else limit,
        harmful=harmful or None,
        loop=loop,
        sender=sender,
        receiver=receiver,
        resource=resource,
        owner=owner,
        sweep=sweep,
    )
    session.print_result(page, lambda _: map_output.print_couplings(page, resource))
    await _print_coverage(session, sweep, loop or sender or receiver, resource)
    await _print_findings(session, sweep, loop=loop or sender, receiver=receiver, resource=resource)


async def _print_findings(session: Session, sweep: int | None, **query: str | None) -> None:
    if not (session.is_json or sweep):
        print_findings_section(await session.client.get("/v1/findings", **query))


async def _print_coverage(
    session: Session, sweep: int | None, loop: str | None = None, resource: str | None = None
) -> None:
    if session.is_json:
        return
    last_sweep = None if sweep or loop or resource else (await session.client.get("/v1/status"))["sweep"]
    # An active full sweep has already counted the whole map.
    if (
        last_sweep
        and last_sweep["kind"] == "full"
        and last_sweep["progress"]["open_count"]
        and not (await session.client.get("/v1/identity"))["owner"]
    ):
        map_output.print_coverage(last_sweep["progress"])
    else:
        map_output.print_coverage(
            await session.client.get("/v1/coverage", sweep=sweep, loop=loop, resource=resource)
        )


async def show_pair(session: Session, sender: str, receiver: str, sweep: SweepOption = None) -> None:
    """Show a pair's verdict and evidence, or why it has none."""
    pair = await session.client.get("/v1/pair", sender=sender, receiver=receiver, sweep=sweep)
    status = await session.client.get("/v1/status")
    session.print_result(pair, lambda _: map_output.print_pair(pair, status["time"]))
    await _print_findings(session, sweep, loop=pair["sender"], receiver=pair["receiver"])


async def list_pairs(
    session: Session,
    status: Annotated[PairStatus | None, typer.Option(help="Only pairs with this status.")] = None,
    reason: Annotated[
        UndecidedReason | None,
        typer.Option("--reason", metavar="REASON", help="Only pairs undecided for this reason."),
    ] = None,
    loop: Annotated[str | None, typer.Option(help="Only pairs from or to this loop.")] = None,
    resource: Annotated[str | None, typer.Option(help="Only pairs on this resource.")] = None,
    sweep: SweepOption = None,
    limit: LimitOption = 100,
) -> None:
    """List each candidate pair's status, and the age of its verdict."""
    page = await session.fetch_pages(
        "/v1/pairs", limit, status=status, reason=reason, loop=loop, resource=resource, sweep=sweep
    )
    now = (await session.client.get("/v1/status"))["time"]
    session.print_result(page, lambda _: map_output.print_pair_page(page, now))
    await _print_findings(session, sweep, loop=loop, resource=resource)


async def list_suspects(
    session: Session,
    loop: Annotated[str | None, typer.Option(help="Only pairs from or to this loop.")] = None,
    resource: Annotated[str | None, typer.Option(help="Only pairs through this resource.")] = None,
    limit: LimitOption = 100,
) -> None:
    """List the pairs that look coupled but have no verdict, with their estimates."""
    page = await session.fetch_pages("/v1/suspects", limit, loop=loop, resource=resource)
    session.print_result(page, map_output.print_suspects)


async def show_loop(session: Session, loop: str, sweep: SweepOption = None) -> None:
    """Show a loop, its couplings in both directions and its pairs without a verdict."""
    result = await session.client.get("/v1/loop", id=loop, sweep=sweep)
    result["couplings"] = await session.client.get("/v1/loop/couplings", id=loop, sweep=sweep)
    now = (await session.client.get("/v1/status"))["time"]
    session.print_result(result, lambda _: map_output.print_loop(result, now))
    await _print_findings(session, sweep, loop=result["loop"]["id"])


async def show_resource(session: Session, resource: str, sweep: SweepOption = None) -> None:
    """Show the matrix of all pairs on a resource."""
    matrix = await session.client.get("/v1/resource", id=resource, sweep=sweep)
    session.print_result(matrix, map_output.print_matrix)
    await _print_findings(session, sweep, resource=resource)


async def search_fleet(
    session: Session,
    query: str,
    limit: Annotated[int, typer.Option(min=1, max=1000, help="Most loops, and most resources.")] = 20,
) -> None:
    """Find loops and resources by a substring."""
    results = await session.client.get("/v1/search", query=query, limit=limit)
    session.print_result(results, map_output.print_search_results)


async def list_changes(
    session: Session,
    since: Annotated[
        int | None, typer.Option(min=1, help="The earlier sweep. Default: the previous complete sweep.")
    ] = None,
    kind: Annotated[ChangeKind | None, typer.Option(help="Only changes of this kind.")] = None,
    sweep: SweepOption = None,
    limit: LimitOption = 0,
) -> None:
    """List the couplings that are new, resolved or changed since an earlier sweep."""
    # The first request fixes `since`, which a new sweep could otherwise change between pages.
    summary = await session.client.get("/v1/changes", since=since, sweep=sweep, limit=1)
    page = await session.fetch_pages(
        "/v1/changes", limit, since=since or summary["since"], kind=kind, sweep=sweep
    )
    session.print_result(summary | page, map_output.print_changes)
    await _print_coverage(session, sweep)


async def show_history(session: Session, sender: str, receiver: str, limit: LimitOption = 10) -> None:
    """Show a pair's status in the retained maps, newest first."""
    page = await session.fetch_pages("/v1/history", limit, sender=sender, receiver=receiver)
    session.print_result(page, map_output.print_history)


def register_commands(app: typer.Typer) -> None:
    panel = "Reading the map"
    app.command("map", rich_help_panel=panel)(connect_command(list_couplings))
    app.command("pair", rich_help_panel=panel)(connect_command(show_pair))
    app.command("pairs", rich_help_panel=panel)(connect_command(list_pairs))
    app.command("suspects", rich_help_panel=panel)(connect_command(list_suspects))
    app.command("loop", rich_help_panel=panel)(connect_command(show_loop))
    app.command("resource", rich_help_panel=panel)(connect_command(show_resource))
    app.command("search", rich_help_panel=panel)(connect_command(search_fleet))
    app.command("changes", rich_help_panel=panel)(connect_command(list_changes))
    app.command("history", rich_help_panel=panel)(connect_command(show_history))
