"""`vantra schedule`: the weekly sweep, blackout windows, excluded loops and hold budgets."""

import copy
import math
from pathlib import Path
from typing import Annotated, Any, get_args

import typer

from vantra.cli.connection import Session, connect_command
from vantra.cli.errors import CommandError
from vantra.cli.output import print_fields

_PATH = "/v1/schedule"


async def show_schedule(session: Session) -> None:
    """Show the schedule. With --json, print what `vantra schedule apply` accepts."""
    session.print_result(await session.client.get(_PATH), _print_policy)


async def set_schedule(
    session: Session,
    weekday: Annotated[str | None, typer.Option(help="Day of the weekly sweep, such as saturday.")] = None,
    time: Annotated[str | None, typer.Option(metavar="HH:MM", help="Start of the weekly sweep.")] = None,
    timezone: Annotated[str | None, typer.Option(help="An IANA name, such as Europe/Berlin.")] = None,
    blackouts: Annotated[
        list[str] | None,
        typer.Option(
            "--blackout",
            metavar="START/END[/DAYS]",
            help="Add a blackout window, such as 08:00/18:00/monday,friday. Repeatable.",
        ),
    ] = None,
    clear_blackouts: Annotated[
        bool, typer.Option("--clear-blackouts", help="Remove the existing blackout windows.")
    ] = False,
    measurement_hours: Annotated[
        list[str] | None,
        typer.Option(
            metavar="START/END",
            help="Scheduled sweeps measure only in these hours, such as 14:00/22:00, or 'any'. Repeatable.",
        ),
    ] = None,
    exclude: Annotated[list[str] | None, typer.Option(help="Never hold this loop. Repeatable.")] = None,
    include: Annotated[list[str] | None, typer.Option(help="Undo --exclude. Repeatable.")] = None,
    hold_budget_hours: Annotated[
        float | None, typer.Option(help="Limit on each loop's hold time in any 7 days; inf for none.")
    ] = None,
    incident_reserve_fraction: Annotated[
        float | None,
        typer.Option(
            help="Part of each hold budget that only your retests and diagnoses may use, from 0 to 1."
        ),
    ] = None,
    deadline_hours: Annotated[float | None, typer.Option(help="Limit on the duration of a sweep.")] = None,
    measure_new_loops: Annotated[
        bool | None, typer.Option(help="Measure loops that join or move between sweeps, in daily batches.")
    ] = None,
    screen_receivers: Annotated[
        bool | None, typer.Option(help="After a full sweep, look for interference that no pair explains.")
    ] = None,
) -> None:
    """Change the given settings and keep the others."""
    from vantra.planning.sweep_calendar import normalize_timezone

    expected = await session.client.get(_PATH)
    policy = copy.deepcopy(expected)
    if weekday is not None:
        policy["schedule"] = (policy["schedule"] or {}) | {"weekday": _parse_weekday("--weekday", weekday)}
    if time is not None:
        if not policy["schedule"]:
            raise CommandError(f"--time {time} needs --weekday, because no weekly sweep is scheduled", 2)
        policy["schedule"]["time"] = time
    if timezone is not None:
        policy["timezone"] = normalize_timezone(timezone)
    if hold_budget_hours is not None:
        if not hold_budget_hours >= 0:
            raise CommandError(f"--hold-budget-hours must be at least 0, got {hold_budget_hours}", 2)
        policy["weekly_hold_budget_seconds"] = (
            None if hold_budget_hours == math.inf else hold_budget_hours * 3600
        )
    if incident_reserve_fraction is not None:
        if not 0 <= incident_reserve_fraction <= 1:
            raise CommandError(
                f"--incident-reserve-fraction must be from 0 to 1, got {incident_reserve_fraction}", 2
            )
        policy["incident_reserve_fraction"] = incident_reserve_fraction
    if deadline_hours is not None:
        if not 0 < deadline_hours < math.inf:
            raise CommandError(f"--deadline-hours must be above 0 and finite, got {deadline_hours}", 2)
        policy["deadline_seconds"] = deadline_hours * 3600
    if measure_new_loops is not None:
        policy["measure_new_loops"] = measure_new_loops
    if screen_receivers is not None:
        policy["screen_receivers"] = screen_receivers
    if measurement_hours:
        policy["measurement_hours"] = parse_measurement_hours(measurement_hours)
    kept_blackouts = [] if clear_blackouts else policy["blackouts"]
    new_blackouts = [x for x in map(_parse_blackout, blackouts or ()) if x not in kept_blackouts]
    policy["blackouts"] = kept_blackouts + new_blackouts
    if not_excluded := set(include or ()) - set(policy["excluded_loops"]):
        raise CommandError(f"--include names loops that are not excluded: {sorted(not_excluded)}", 2)
    policy["excluded_loops"] = sorted(set(policy["excluded_loops"]) - set(include or ()) | set(exclude or ()))
    await _update_policy(session, expected, policy)


async def _update_policy(session: Session, expected: object, policy: object) -> None:
    body = {"expected": expected, "policy": policy}
    session.print_result(await session.client.post(f"{_PATH}/update", body), _print_policy)


def _parse_weekday(option: str, text: str) -> str:
    from vantra.documents.conversion import match_choice
    from vantra.protocol.sweeps import Weekday

    weekday: str | None = match_choice(text, get_args(Weekday))
    if weekday is None:
        raise CommandError(f"{option} has the day {text!r}: must be one of {', '.join(get_args(Weekday))}", 2)
    return weekday


def parse_measurement_hours(texts: list[str]) -> list[dict[str, str]]:
    """Return the API's form of the values of --measurement-hours."""
    if [text.lower() for text in texts] == ["any"]:
        return []
    if invalid_texts := [text for text in texts if text.count("/") != 1]:
        raise CommandError(
            "--measurement-hours must be START/END, as in 14:00/22:00, or only 'any', "
            f"got {invalid_texts[0]!r}",
            2,
        )
    return [dict(zip(("start", "end"), text.split("/"), strict=True)) for text in texts]


def _parse_blackout(text: str) -> dict[str, object]:
    match text.split("/"):
        case [start, end]:
            return {"start": start, "end": end, "weekdays": []}
        case [start, end, weekdays]:
            return {
                "start": start,
                "end": end,
                "weekdays": [_parse_weekday("--blackout", x) for x in weekdays.split(",")],
            }
    raise CommandError(f"--blackout must have the form START/END or START/END/DAYS, got {text!r}", 2)


async def apply_schedule(
    session: Session, path: Annotated[Path, typer.Argument(metavar="FILE", help="A YAML or JSON file.")]
) -> None:
    """Replace all settings with those in a file."""
    from msgspec.structs import replace

    from vantra.documents.loading import load_document
    from vantra.planning.sweep_calendar import normalize_timezone
    from vantra.protocol.sweeps import SweepPolicy

    policy = load_document(path, SweepPolicy, "schedule")
    budget = policy.weekly_hold_budget_seconds
    if not math.isfinite(budget or 0):  # JSON would turn it into null, which means no limit.
        raise CommandError(f"{path}: weekly_hold_budget_seconds must be finite, got {budget}")
    policy = replace(policy, timezone=normalize_timezone(policy.timezone))
    session.print_result(await session.client.put(_PATH, policy), _print_policy)


async def disable_schedule(session: Session) -> None:
    """Start no more weekly sweeps. Blackouts, exclusions and budgets stay in force."""
    expected = await session.client.get(_PATH)
    await _update_policy(session, expected, expected | {"schedule": None})


def _print_policy(policy: dict[str, Any]) -> None:
    from vantra.protocol.sweeps import DEFAULT_DEADLINE_SECONDS

    schedule, budget = policy["schedule"], policy["weekly_hold_budget_seconds"]
    blackouts = (f"{x['start']} to {x['end']} {','.join(x['weekdays'])}".strip() for x in policy["blackouts"])
    hours = (f"{x['start']} to {x['end']}" for x in policy.get("measurement_hours", ()))
    print_fields(
        {
            "weekly sweep": "{weekday} {time}".format(**schedule) if schedule else "not scheduled",
            "timezone": policy["timezone"],
            "deadline": f"{policy.get('deadline_seconds', DEFAULT_DEADLINE_SECONDS) / 3600:g} h",
            "measurement hours": "; ".join(hours) or "any, varied from sweep to sweep",
            "new loops": "measured in daily batches" if policy["measure_new_loops"] else "wait for a sweep",
            "screening": "after each full sweep" if policy.get("screen_receivers") else "off",
            "blackouts": "; ".join(blackouts),
            "excluded loops": policy["excluded_loops"],
            "weekly hold budget": "unlimited" if budget is None else f"{budget / 3600:g} h per loop",
            "budgets by loop": {k: f"{v / 3600:g} h" for k, v in policy["loop_hold_budget_seconds"].items()},
            "incident reserve": f"{100 * policy['incident_reserve_fraction']:g}% of each budget",
        }
    )


def register_commands(app: typer.Typer) -> None:
    schedule = typer.Typer(
        no_args_is_help=True, help="Weekly sweeps, blackouts, exclusions and hold budgets."
    )
    schedule.command("show")(connect_command(show_schedule))
    schedule.command("set")(connect_command(set_schedule))
    schedule.command("apply")(connect_command(apply_schedule))
    schedule.command("disable")(connect_command(disable_schedule))
    app.add_typer(schedule, name="schedule", rich_help_panel="Running sweeps")
