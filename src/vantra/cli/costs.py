"""`vantra costs`."""

from collections.abc import Iterator
from typing import Annotated, Any

import typer

from vantra.cli.connection import Session, connect_command
from vantra.cli.errors import CommandError
from vantra.cli.output import format_value, print_page_footer, print_table

_COLUMNS = ("held hours", "channel", "ordinary mean", "cost while held", "total cost", "removable by limits")
_LEGEND = """
The last 7 days. A positive cost is against the channel's goal, and ± is its 95% confidence interval.
Totals are in its unit times hours: the cost over the held hours, and the removable harm over 7 days."""


def _format_size(value: float | None, unit: str) -> str | None:
    return None if value is None else f"{format_value(float(f'{value:.3g}'))} {unit}".rstrip()


def _format_cost(value: float | None, error: float | None, unit: str) -> str | None:
    if value is None:
        return None
    error_text = "?" if error is None else format_value(float(f"{error:.2g}"))
    return f"{'+' * (value > 0)}{_format_size(value, '')} ± {error_text} {unit}".rstrip()


def _list_rows(name: str, entry: dict[str, Any]) -> Iterator[list[object]]:
    prefix: list[object] = [name, f"{entry['held_hours']:.1f}"]
    if not entry["channels"]:
        yield [*prefix, "no gauge with a goal", None, None, None, None]
    for x in entry["channels"]:
        unit, total_unit = x["unit"], f"{x['unit'] or 'units'}·h"
        harm = _format_size(x["total_removable_harm"], total_unit)
        if entry["unmeasured_harm_count"]:
            harm = f"at least {harm}" if harm else "not measured"
        yield [
            *prefix,
            x["channel"],
            _format_size(x["ordinary_mean"], unit),
            _format_cost(x["mean_cost"], x["mean_cost_error"], unit),
            _format_cost(x["total_cost"], x["total_cost_error"], total_unit),
            harm,
        ]


def _print_costs(page: dict[str, Any], key: str) -> None:
    items = page["items"]
    print_table((key, *_COLUMNS), (y for x in items for y in _list_rows(x[key], x)), "There is no loop.")
    print_page_footer(page)
    if items:
        print(_LEGEND)
    if any(x["held_hours"] and y["mean_cost"] is None for x in items for y in x["channels"]):
        print(
            "A cost is missing until the agent has read the channel in the ordinary trials before its holds."
        )
    if any(x["unmeasured_harm_count"] for x in items):
        print("Some harms are not measured: see `vantra harms --unmeasured`, and run `vantra diagnose`.")


async def list_costs(
    session: Session,
    loop: Annotated[str | None, typer.Option(help="Only this loop.")] = None,
    owner: Annotated[str | None, typer.Option(help="Only the loops of this owner.")] = None,
    is_by_owner: Annotated[bool, typer.Option("--by-owner", help="Sum over each owner's loops.")] = False,
    limit: Annotated[int, typer.Option(min=0, help="Most loops or owners; 0 for all.")] = 50,
) -> None:
    """Show what holds have cost in each loop's objective, and the harm that limits would remove."""
    if not is_by_owner:
        page = await session.fetch_pages("/v1/costs", limit, loop=loop, owner=owner)
    elif loop is None and owner is None:
        page = await session.fetch_pages("/v1/costs/owners", limit)
    else:
        raise CommandError("--by-owner takes neither --loop nor --owner", 2)
    session.print_result(page, lambda _: _print_costs(page, "owner" if is_by_owner else "loop"))


def register_commands(app: typer.Typer) -> None:
    app.command("costs", rich_help_panel="Running sweeps")(connect_command(list_costs))
