"""`vantra fleet`."""

import json
import sys
from pathlib import Path
from typing import Annotated, Any

import typer

from vantra.cli.connection import Session, connect_command
from vantra.cli.document_size import fit_size_limit
from vantra.cli.errors import CommandError
from vantra.cli.output import escape_text, format_sample, format_time, print_table

MAX_LISTED_RISKS = 5


async def apply_fleet(
    session: Session,
    path: Annotated[Path, typer.Argument(metavar="FLEET", help="A YAML or JSON file.")],
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only show the difference.")] = False,
    yes: Annotated[
        bool, typer.Option("--yes", "-y", help="Remove loops, widen pushes and loosen limits without asking.")
    ] = False,
) -> None:
    """Show the difference to the cluster's newest fleet version, and apply it."""
    import msgspec

    from vantra.documents.loading import MAX_DOCUMENT_BYTES
    from vantra.fleet.loading import load_fleet
    from vantra.fleet.model import Fleet
    from vantra.fleet.risks import list_risky_changes

    fleet = load_fleet(path)
    body = msgspec.json.encode(fleet)
    if (
        len(body) > MAX_DOCUMENT_BYTES and path.is_file()
    ):  # YAML anchors and integers are shorter in the file.
        body = path.read_bytes()
    preview = await session.client.put("/v1/fleet", body, dry_run=True)
    if dry_run or not any(preview["difference"].values()):
        session.print_result(preview, _print_difference)
        return
    if not session.is_json:
        _print_difference(preview)
    risks = []
    if removed_loops := preview["difference"]["removed_loops"]:
        risks.append(
            f"removes {format_sample(removed_loops, MAX_LISTED_RISKS)} from the fleet, "
            "and their verdicts from the live map"
        )
    if preview["version"] and preview["difference"]["changes"] and not yes:
        old_fleet = await _fetch_fleet(session, preview["is_pending"])
        risks += list_risky_changes(msgspec.convert(old_fleet, Fleet), fleet)
    if risks and not yes:
        _confirm_risks(risks)
    update = await session.client.put("/v1/fleet", body, expected_version=preview["version"])
    session.print_result(update, _print_update)


async def _fetch_fleet(session: Session, is_newest: bool) -> Any:
    """Nodes of earlier releases refuse the parameter `newest`, so it is sent only if it is set."""
    return await session.client.get("/v1/fleet", newest=is_newest or None)


def _confirm_risks(risks: list[str]) -> None:
    message = "this " + escape_text("; ".join(risks[:MAX_LISTED_RISKS]))
    if len(risks) > MAX_LISTED_RISKS:
        message += f"; and makes {len(risks) - MAX_LISTED_RISKS} more such changes"
    if not (sys.stdin.isatty() and typer.confirm(f"Warning: {message}. Continue?", err=True)):
        raise CommandError(f"nothing was applied, because {message}; pass --yes to confirm")


def _print_difference(update: dict[str, Any]) -> None:
    import msgspec

    from vantra.fleet.difference import FleetDifference, format_difference

    difference = msgspec.convert(update["difference"], FleetDifference)
    version = f"{'pending ' * update['is_pending']}fleet version {update['version']}"
    if difference.is_empty:
        print(f"No difference to {version}.")
        return
    if update["is_pending"]:
        print(f"Difference to {version}:")
    print("\n".join(map(escape_text, format_difference(difference))))
    print(
        f"\nLoops: {len(difference.added_loops)} added, {len(difference.changed_loops)} changed, "
        f"{len(difference.removed_loops)} removed.",
        flush=True,
    )


def _print_update(update: dict[str, Any]) -> None:
    note = " A part of it is pending; `vantra status` shows it until it takes effect."
    print(f"Saved fleet version {update['version']}.{note * update['is_pending']}")
    print_pending_changes(update["pending_changes"])


def print_pending_changes(changes: list[dict[str, Any]], count: int = 0) -> None:
    """`count` is the number of all pending changes, of which `changes` are the first."""
    if not changes:
        return
    print()
    print_table(
        ("pending change of", "since", "waits for", "detail"),
        [(x["loop"] or "the fleet", format_time(x["since"]), x["reason"], x["detail"]) for x in changes],
    )
    if count > len(changes):
        print(f"{count - len(changes)} more changes are pending.")


async def show_fleet(
    session: Session,
    newest: Annotated[bool, typer.Option("--newest", help="Include the pending changes.")] = False,
) -> None:
    """Print the fleet in force as JSON, which `vantra fleet apply` accepts."""
    indented = json.dumps(await _fetch_fleet(session, newest), indent=2).encode()
    sys.stdout.buffer.write(fit_size_limit(indented, "fleet"))


async def list_loops(
    session: Session,
    offline: Annotated[bool, typer.Option("--offline", help="Only loops without a connected agent.")] = False,
) -> None:
    """List the loops and whether their agents are connected."""
    page = await session.fetch_pages("/v1/loops", 0)
    offline_ids = set(await session.client.get("/v1/loops/offline"))
    loops = [loop | {"online": loop["id"] not in offline_ids} for loop in page["items"]]
    session.print_result([loop for loop in loops if not (offline and loop["online"])], _print_items)


async def list_resources(session: Session) -> None:
    """List the resources."""
    session.print_result((await session.fetch_pages("/v1/resources", 0))["items"], _print_items)


def _print_items(items: list[dict[str, Any]]) -> None:
    print_table(list(items[0]) if items else (), (list(item.values()) for item in items), "None.")


def register_commands(app: typer.Typer) -> None:
    fleet = typer.Typer(no_args_is_help=True, help="Apply and inspect the fleet configuration.")
    fleet.command("apply")(connect_command(apply_fleet))
    fleet.command("show")(connect_command(show_fleet))
    fleet.command("loops")(connect_command(list_loops))
    fleet.command("resources")(connect_command(list_resources))
    app.add_typer(fleet, name="fleet", rich_help_panel="Running sweeps")
