"""`vantra stop`, `vantra stops`, `vantra quarantine`, `vantra amplitude` and `vantra audit`."""

import secrets
import sys
from contextlib import suppress
from http import HTTPStatus
from pathlib import Path
from typing import Annotated, Any

import typer

from vantra.cli.connection import Session, connect_command
from vantra.cli.errors import CommandError
from vantra.cli.output import (
    escape_text,
    format_duration,
    format_sample,
    format_setpoints,
    format_time,
    print_page_footer,
    print_table,
)

PARTIAL_EXIT_CODE = 3
UNCONFIRMED_EXIT_CODE = 4
_POLL_SECONDS = 0.3
_DELIVERY_SECONDS = 1.0


async def create_stop(
    session: Session,
    resources: Annotated[
        list[str] | None,
        typer.Option("--resource", help="Stop only the loops on this resource. Repeatable."),
    ] = None,
    reason: Annotated[str, typer.Option(help="Text for the audit log.")] = "",
    wait_seconds: Annotated[
        float, typer.Option("--wait", min=0, help="Seconds to wait for a node and the confirmations.")
    ] = 10,
    stop_id: Annotated[
        str | None,
        typer.Option("--id", help="Name the stop, so that a repeated command makes no second one."),
    ] = None,
) -> None:
    """Emergency stop: end all pushes and holds until `vantra stops release`.

    Exits with 3 if no quorum saved the stop, and with 4 if a loop has not confirmed.
    """
    import asyncio

    from vantra.api.errors import ApiError
    from vantra.api.schemas import normalize_reason

    stop_id, reason = stop_id or secrets.token_hex(6), normalize_reason(reason)
    deadline = asyncio.get_running_loop().time() + wait_seconds
    body = {"id": stop_id, "resources": resources, "reason": reason}
    status = await _send_to_all_nodes(session, body, deadline)
    if not session.is_json:
        print(f"Emergency stop {stop_id} is in force for {_format_scope(status)}.", flush=True)
    with suppress(TimeoutError):
        async with asyncio.timeout_at(deadline):
            while not (_is_confirmed(status) or status["is_partial"]):
                await asyncio.sleep(_POLL_SECONDS)
                with suppress(ApiError):
                    for other in await session.client.get("/v1/stops"):
                        if other["stop"]["id"] == stop_id and not other["is_partial"]:
                            status |= other
    session.print_result(status, _print_stop_result)
    if status["is_partial"] or not _is_confirmed(status):
        raise typer.Exit(PARTIAL_EXIT_CODE if status["is_partial"] else UNCONFIRMED_EXIT_CODE)


async def _send_to_all_nodes(session: Session, body: dict[str, Any], deadline: float) -> dict[str, Any]:
    """Return the first result that a quorum saved, or else the combination of the partial results.

    Once a node has accepted the stop, the others are awaited until `deadline`, in event-loop time.
    While none has answered, a failed connection is repeated until then: an overloaded node closes some.
    """
    import asyncio

    from vantra.api.errors import ApiError

    results: list[dict[str, Any]] = []
    errors: list[ApiError] = []

    async def send_stop(endpoint: str) -> None:
        while True:
            try:
                results.append(
                    await session.client.send_request("POST", "/v1/stops", body=body, endpoint=endpoint)
                )
                return
            except ApiError as error:
                if error.status or results or errors or event_loop.time() >= deadline:
                    errors.append(error)
                    return
            await asyncio.sleep(_POLL_SECONDS)

    event_loop = asyncio.get_running_loop()
    endpoints = {asyncio.create_task(send_stop(x)): x for x in session.client.endpoints}
    pending = set(endpoints)
    while pending and all(result["is_partial"] for result in results):
        timeout = max(deadline - event_loop.time(), 0.0) if results else None
        done, pending = await asyncio.wait(pending, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        if not done:
            break
    if pending:  # A node that is cut off from its peers learns of the stop only from this client.
        _, pending = await asyncio.wait(pending, timeout=_DELIVERY_SECONDS)
    for task in pending:
        task.cancel()
    if saved_result := next((result for result in results if not result["is_partial"]), None):
        return saved_result
    if not results:
        retry_hint = f"To retry without the risk of a second stop, add --id {body['id']}"
        messages = dict.fromkeys(map(str, errors))
        raise CommandError("\n".join(["no node acknowledged the emergency stop:", *messages, retry_hint]))
    if conflict := next((error for error in errors if error.status == HTTPStatus.CONFLICT), None):
        raise CommandError(
            f"{conflict}\nRepeat the command with another --id. "
            f"A node without a quorum has accepted {body['id']}, so release that stop too."
        )
    return _combine_partial_results(results) | {"silent_nodes": sorted(endpoints[x] for x in pending)}


def _combine_partial_results(results: list[dict[str, Any]]) -> dict[str, Any]:
    """A loop has confirmed if one node says so and none knows a quarantine of it."""
    informed = [result for result in results if result["is_fleet_known"]] or results
    quarantined = {loop for result in informed for loop in result.get("quarantined_loops", ())}
    unconfirmed = set.intersection(*(set(result["unconfirmed_loops"]) for result in informed))
    return informed[0] | {
        "unreached_nodes": sorted(set.intersection(*(set(x["unreached_nodes"]) for x in results))),
        "unconfirmed_loops": sorted(unconfirmed | quarantined),
        "quarantined_loops": sorted(quarantined),
        "is_durable": any(result.get("is_durable", True) for result in results),
    }


def _is_confirmed(status: dict[str, Any]) -> bool:
    return status["is_fleet_known"] and not status["unconfirmed_loops"]


def _print_stop_result(status: dict[str, Any]) -> None:
    if status["is_partial"]:
        print("PARTIAL: no quorum has saved it. The nodes that have it enforce it and keep forwarding it.")
        if not status["is_durable"]:
            print("It is not saved on the disk of any node that answered, so a restart loses it.")
        for label, field in (
            ("Nodes not reached", "unreached_nodes"),
            ("No answer in time from", "silent_nodes"),
        ):
            if status[field]:
                print(f"{label}: {', '.join(status[field])}")
    if loops := status["unconfirmed_loops"]:
        print(f"Loops that have not confirmed ({len(loops)}): {format_sample(loops)}")
        if loops := status.get("quarantined_loops"):
            print(
                f"Quarantined, so unconfirmed even if their agents have answered ({len(loops)}): "
                f"{format_sample(loops)}. Another process may be pushing; see `vantra quarantine list`."
            )
    elif status["is_fleet_known"] and status["is_partial"]:
        print("The known processes of every affected loop have confirmed. Only a quorum can rule out others.")
    elif status["is_fleet_known"]:
        print("Every affected loop has confirmed.")
    else:
        print("No node that answered has loaded the fleet; treat every loop as unconfirmed.")
    print(f"To end it: vantra stops release {status['stop']['id']}")


def _format_scope(status: dict[str, Any]) -> str:
    if names := status["unknown_resources"]:
        return f"the whole fleet (unknown resources: {format_sample(names)})"
    return format_sample(status["stop"]["resources"]) or "the whole fleet"


async def list_stops(session: Session) -> None:
    """List the emergency stops in force and the loops that have not confirmed."""
    session.print_result(await session.client.get("/v1/stops"), _print_stops)


def _print_stops(statuses: list[dict[str, Any]]) -> None:
    rows = (
        (
            status["stop"]["id"],
            _format_scope(status),
            format_time(status["stop"]["created_at"]),
            status["stop"]["actor"],
            status["stop"]["reason"],
            status["is_partial"] if status.get("is_durable", True) else "yes, and not on disk",
            format_sample(status["unconfirmed_loops"]) if status["is_fleet_known"] else "unknown",
        )
        for status in statuses
    )
    headers = ("id", "scope", "since", "actor", "reason", "partial", "unconfirmed loops")
    print_table(headers, rows, "No emergency stop is in force.")


async def release_stop(session: Session, stop_id: Annotated[str, typer.Argument(metavar="ID")]) -> None:
    """End an emergency stop."""
    from vantra.api.errors import ApiError

    result = await session.client.post("/v1/stops/release", {"id": stop_id})
    session.print_result(result, lambda _: print(f"Released emergency stop {stop_id}."))
    with suppress(ApiError):  # The stop is released, so the command must succeed.
        for status in await session.client.get("/v1/stops"):
            if (stop := status["stop"])["id"] != stop_id:
                scope = (
                    ", ".join(() if status["unknown_resources"] else stop["resources"]) or "the whole fleet"
                )
                print(
                    escape_text(f"warning: stop {stop['id']} is still in force on {scope}"), file=sys.stderr
                )


async def list_quarantines(session: Session) -> None:
    """List the loops whose push may still be in force."""
    session.print_result(await session.client.get("/v1/quarantines"), _print_quarantines)


def _print_quarantines(quarantines: list[dict[str, Any]]) -> None:
    rows = (
        (
            quarantine["loop"],
            quarantine["resources"],
            " or ".join(map(format_setpoints, quarantine["values"])),
            format_duration(quarantine["age_seconds"]),
            quarantine["token"],
            quarantine["reason"],
            (quarantine.get("restore_proof") or "").replace("_", " "),
        )
        for quarantine in quarantines
    )
    headers = ("loop", "resources", "possible values", "age", "token", "reason", "proof since restore")
    print_table(headers, rows, "No loop is quarantined.")


async def release_quarantine(
    session: Session,
    loop: str,
    reason: Annotated[str, typer.Option(help="How you verified that the loop is at neutral.")],
) -> None:
    """Free a loop's resources. You assert that it is at neutral and that its process is dead."""
    # With the token, a request that is delayed cannot free a later quarantine.
    token = max(
        (x["token"] for x in await session.client.get("/v1/quarantines") if x["loop"] == loop), default=0
    )
    body = {"loop": loop, "reason": reason, "token": token}
    result = await session.client.post("/v1/quarantines/release", body)
    session.print_result(result, lambda _: print(f"Released the quarantine of {loop}."))


async def confirm_restore(
    session: Session,
    path: Annotated[Path, typer.Argument(metavar="FLEET", help="The fleet file with every loop that ran.")],
    reason: Annotated[str, typer.Option(help="How you verified that no other process is left.")],
    include_restarted: Annotated[
        bool,
        typer.Option("--include-restarted", help="Also release loops whose process is not the backup's."),
    ] = False,
) -> None:
    """Allow pushes after a restore, and release the loops that have proven neutral.

    You assert that these loops have no other process that is paused or cut off, or that left a push in force.
    """
    import msgspec

    from vantra.fleet.loading import load_fleet

    preview = await session.client.put("/v1/fleet", msgspec.json.encode(load_fleet(path)), dry_run=True)
    if any(preview["difference"].values()):
        raise CommandError(f"the fleet in force differs from {path}; run `vantra fleet apply {path}` first")
    body = {"fleet_version": preview["version"], "reason": reason, "include_restarted": include_restarted}
    session.print_result(
        await session.client.post("/v1/quarantines/confirm-restore", body), _print_confirmation
    )


def _print_confirmation(quarantines: list[dict[str, Any]]) -> None:
    print("The restore is confirmed." + (" These loops stay quarantined:" if quarantines else ""))
    _print_quarantines(quarantines)
    if any(quarantine["restore_proof"] == "other_process" for quarantine in quarantines):
        print("Once no earlier process of the restarted loops is left, repeat this with --include-restarted.")


async def list_amplitudes(session: Session) -> None:
    """List the senders whose amplitude a guardrail violation has reduced."""
    session.print_result(await session.client.get("/v1/amplitudes"), _print_amplitudes)


def _print_amplitudes(records: list[dict[str, Any]]) -> None:
    rows = (
        (
            record["loop"],
            f"{record['amplitude']:.0%}",
            "; ".join(map(format_setpoints, record["push_values"])),
            format_time(record["reduced_at"]),
        )
        for record in records
    )
    print_table(("loop", "amplitude", "push values", "since"), rows, "No amplitude is reduced.")


async def reset_amplitude(
    session: Session, loop: str, reason: Annotated[str, typer.Option(help="Text for the audit log.")] = ""
) -> None:
    """Let a sender push at full amplitude again. Refused while a sweep is active."""
    result = await session.client.post("/v1/amplitudes/reset", {"loop": loop, "reason": reason})
    session.print_result(result, lambda _: print(f"The next sweep pushes {loop} at full amplitude."))


async def list_audit_records(
    session: Session, limit: Annotated[int, typer.Option(min=0, help="Most records; 0 for all.")] = 50
) -> None:
    """List operators' actions, newest first."""
    session.print_result(await session.fetch_pages("/v1/audit", limit), _print_audit_records)


def _print_audit_records(page: dict[str, Any]) -> None:
    names = ("actor", "action", "target", "detail")
    rows = ((format_time(record["time"]), *(record[name] for name in names)) for record in page["items"])
    print_table(("time", *names), rows, "The audit log is empty.")
    print_page_footer(page)


def register_commands(app: typer.Typer) -> None:
    panel = "Plant safety"
    stops = typer.Typer(no_args_is_help=True, help="List and release emergency stops.")
    stops.command("list")(connect_command(list_stops))
    stops.command("release")(connect_command(release_stop))
    quarantine = typer.Typer(no_args_is_help=True, help="List and release quarantines.")
    quarantine.command("list")(connect_command(list_quarantines))
    quarantine.command("release")(connect_command(release_quarantine))
    quarantine.command("confirm-restore")(connect_command(confirm_restore))
    amplitude = typer.Typer(no_args_is_help=True, help="List and reset amplitudes that guardrails reduced.")
    amplitude.command("list")(connect_command(list_amplitudes))
    amplitude.command("reset")(connect_command(reset_amplitude))
    app.command("stop", rich_help_panel=panel)(connect_command(create_stop))
    app.command("audit", rich_help_panel=panel)(connect_command(list_audit_records))
    app.add_typer(stops, name="stops", rich_help_panel=panel)
    app.add_typer(quarantine, name="quarantine", rich_help_panel=panel)
    app.add_typer(amplitude, name="amplitude", rich_help_panel=panel)
