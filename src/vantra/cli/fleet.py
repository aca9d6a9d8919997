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

DryRun = Annotated[bool, typer.Option("--dry-run", help="Only show the difference.")]
Yes = Annotated[
    bool,
    typer.Option(
        "--yes", "-y", help="Remove loops, widen pushes, loosen limits and undo changes without asking."
    ),
]
LoopFile = Annotated[
    Path, typer.Argument(metavar="FILE", help="YAML or JSON with `loops`, and optionally new `resources`.")
]
ExpectedVersion = Annotated[
    int | None,
    typer.Option(min=1, help="Fail if one of the loops has changed since this version of the fleet."),
]


async def _get_owner(session: Session) -> str | None:
    """Return the owner to which the credential is restricted."""
    owner: str | None = (await session.client.get("/v1/identity"))["owner"]
    return owner


async def apply_fleet(
    session: Session,
    path: Annotated[Path, typer.Argument(metavar="FLEET", help="A YAML or JSON file.")],
    dry_run: DryRun = False,
    yes: Yes = False,
    owner: Annotated[str | None, typer.Option(help="Replace only the loops of this owner.")] = None,
) -> None:
    """Show the difference to the cluster's newest fleet version, and apply it."""
    import msgspec

    from vantra.documents.loading import MAX_DOCUMENT_BYTES, load_document
    from vantra.fleet.loading import load_fleet
    from vantra.fleet.model import Fleet

    owner = await _get_owner(session) if owner is None else owner
    # An owner's file is valid only together with the cluster's settings and resources.
    body = msgspec.json.encode(load_fleet(path) if owner is None else load_document(path, Fleet, "fleet"))
    if (
        len(body) > MAX_DOCUMENT_BYTES and path.is_file()
    ):  # YAML anchors and integers are shorter in the file.
        body = path.read_bytes()
    preview = await session.client.put("/v1/fleet", body, dry_run=True, owner=owner)
    if _review_difference(session, preview, dry_run, yes):
        update = await session.client.put("/v1/fleet", body, expected_version=preview["version"], owner=owner)
        session.print_result(update, _print_update)


async def add_loops(session: Session, path: LoopFile, dry_run: DryRun = False, yes: Yes = False) -> None:
    """Add the loops of a file to the fleet. It fails if one exists with another configuration."""
    edit = _load_edit(path)
    edit["expected_versions"] = {loop["id"]: 0 for loop in edit["loops"]}
    await _edit_fleet(session, edit, dry_run, yes)


async def update_loops(
    session: Session,
    path: LoopFile,
    expected_version: ExpectedVersion = None,
    dry_run: DryRun = False,
    yes: Yes = False,
) -> None:
    """Replace existing loops with those of a file, such as an edited output of `vantra fleet show --loop`."""
    edit = _load_edit(path)
    if expected_version:
        edit["expected_versions"] = {loop["id"]: expected_version for loop in edit["loops"]}
    await _edit_fleet(session, edit, dry_run, yes, may_add=False)


async def remove_loops(
    session: Session,
    loops: Annotated[list[str], typer.Argument(metavar="LOOP...")],
    expected_version: ExpectedVersion = None,
    dry_run: DryRun = False,
    yes: Yes = False,
) -> None:
    """Remove loops from the fleet, and their verdicts from the live map."""
    versions = dict.fromkeys(loops, expected_version) if expected_version else {}
    await _edit_fleet(session, {"removed_loops": loops, "expected_versions": versions}, dry_run, yes)


def _load_edit(path: Path) -> dict[str, Any]:
    import msgspec

    from vantra.documents.loading import load_document
    from vantra.fleet.edits import FleetEdit

    edit = load_document(path, FleetEdit, "change")
    if not edit.loops or edit.removed_loops or edit.removed_resources:
        raise CommandError(f"{path}: must have loops, and neither removed_loops nor removed_resources")
    return {"expected_versions": {}, **msgspec.to_builtins(edit)}


async def _edit_fleet(
    session: Session, edit: dict[str, Any], dry_run: bool, yes: bool, may_add: bool = True
) -> None:
    """A loop without an expected version must stay as the preview found it."""
    preview = await session.client.patch("/v1/fleet", edit, dry_run=True)
    difference = preview["difference"]
    unknown_ids = set(edit.get("removed_loops", ())).difference(difference["removed_loops"])
    unknown_ids.update(() if may_add else difference["added_loops"])
    if unknown_ids:
        sample = format_sample(sorted(unknown_ids), MAX_LISTED_RISKS)
        raise CommandError(f"the fleet has no loop {escape_text(sample)}")
    if _review_difference(session, preview, dry_run, yes):
        versions = dict.fromkeys(
            difference["changed_loops"] + difference["removed_loops"], preview["version"]
        )
        edit["expected_versions"] = versions | edit["expected_versions"]
        session.print_result(await session.client.patch("/v1/fleet", edit), _print_update)


def _review_difference(session: Session, preview: dict[str, Any], dry_run: bool, yes: bool) -> bool:
    """Print the result of a dry run, and return whether to apply it."""
    if dry_run or not any(preview["difference"].values()):
        session.print_result(preview, _print_difference)
        return False
    if not session.is_json:
        _print_difference(preview)
    risks = preview["risks"]
    if removed_loops := preview["difference"]["removed_loops"]:
        sample = format_sample(removed_loops, MAX_LISTED_RISKS)
        risks = [f"removes {sample} from the fleet, and their verdicts from the live map", *risks]
    if risks and not yes:
        _confirm_risks(risks)
    return True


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
    if reasons := update["approval_reasons"]:
        print("\nIt needs an operator's approval:", *map(escape_text, reasons), sep="\n  ", flush=True)


async def list_proposals(session: Session) -> None:
    """List the owners' changes that wait for an operator's approval."""
    session.print_result(await session.client.get("/v1/fleet/proposals"), print_proposals)


def print_proposals(proposals: list[dict[str, Any]]) -> None:
    rows = (
        (x["id"], x["owner"], x["actor"], format_time(x["created_at"]), format_sample(x["reasons"], 1))
        for x in proposals
    )
    print_table(
        ("proposal", "owner", "by", "since", "needs approval because"), rows, "No change waits for approval."
    )


async def approve_proposal(
    session: Session, proposal: str, dry_run: DryRun = False, yes: Yes = False
) -> None:
    """Show the difference that an owner's proposal makes, and apply it."""
    preview = await session.client.post("/v1/fleet/proposals/approve", {"id": proposal, "dry_run": True})
    # A proposal whose change is already in the fleet is only deleted.
    if _review_difference(session, preview, dry_run, yes):
        update = await session.client.post("/v1/fleet/proposals/approve", {"id": proposal})
        session.print_result(update, _print_update)
    elif not dry_run:
        await session.client.post("/v1/fleet/proposals/approve", {"id": proposal})


async def reject_proposal(
    session: Session, proposal: str, reason: Annotated[str, typer.Option(help="Text for the audit log.")] = ""
) -> None:
    """Delete a proposal. An owner can withdraw its own."""
    result = await session.client.post("/v1/fleet/proposals/reject", {"id": proposal, "reason": reason})
    session.print_result(result, lambda _: print(f"Deleted proposal {proposal}."))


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
    owner: Annotated[str | None, typer.Option(help="Only the loops of this owner.")] = None,
    loop: Annotated[
        str | None, typer.Option(help="Only this loop with its version, for `vantra fleet update`.")
    ] = None,
) -> None:
    """Print the fleet in force as JSON, which `vantra fleet apply` accepts."""
    if loop is None:
        document = await session.client.get("/v1/fleet", newest=newest, owner=owner)
    elif owner is None:
        document = await session.client.get("/v1/fleet/loop", id=loop)
    else:
        raise CommandError("--loop and --owner exclude each other")
    sys.stdout.buffer.write(fit_size_limit(json.dumps(document, indent=2).encode(), "fleet"))


async def list_loops(
    session: Session,
    offline: Annotated[bool, typer.Option("--offline", help="Only loops without a connected agent.")] = False,
) -> None:
    """List the loops and whether their agents are connected."""
    page = await session.fetch_pages("/v1/loops", 0)
    offline_ids = set(await session.client.get("/v1/loops/offline"))
    loops = [loop | {"online": loop["id"] not in offline_ids} for loop in page["items"]]
    session.print_result([loop for loop in loops if not (offline and loop["online"])], _print_items)
    if not (session.is_json or offline):
        await print_unregistered_loops(session)


async def print_unregistered_loops(session: Session) -> None:
    if not await _get_owner(session) and (loops := await session.client.get("/v1/loops/unregistered")):
        print()
        rows = ((x["id"], format_time(x["seen_at"])) for x in loops)
        print_table(("connects without a fleet entry", "seen"), rows)


async def list_resources(session: Session) -> None:
    """List the resources."""
    session.print_result((await session.fetch_pages("/v1/resources", 0))["items"], _print_items)


def _print_items(items: list[dict[str, Any]]) -> None:
    print_table(list(items[0]) if items else (), (list(item.values()) for item in items), "None.")


def register_commands(app: typer.Typer) -> None:
    fleet = typer.Typer(no_args_is_help=True, help="Apply and inspect the fleet configuration.")
    fleet.command("apply")(connect_command(apply_fleet))
    fleet.command("add")(connect_command(add_loops))
    fleet.command("update")(connect_command(update_loops))
    fleet.command("remove")(connect_command(remove_loops))
    fleet.command("proposals")(connect_command(list_proposals))
    fleet.command("approve")(connect_command(approve_proposal))
    fleet.command("reject")(connect_command(reject_proposal))
    fleet.command("show")(connect_command(show_fleet))
    fleet.command("loops")(connect_command(list_loops))
    fleet.command("resources")(connect_command(list_resources))
    app.add_typer(fleet, name="fleet", rich_help_panel="Running sweeps")
