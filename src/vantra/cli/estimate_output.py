"""The text of an estimate, and of the reasons why work has no result."""

from collections.abc import Iterable
from typing import Any

from vantra.cli.output import format_duration, format_value, print_fields


def format_estimated_hours(hours: float) -> str:
    return format_value(float(f"{hours:.2g}"))


def describe_reasons(reasons: Iterable[str]) -> str:
    """Return an indented line for each reason, with its cause and remedy."""
    from vantra.protocol.reasons import REASON_DESCRIPTIONS

    texts = {str(reason): f": {x.cause} {x.remedy}" for reason, x in REASON_DESCRIPTIONS.items()}
    return "".join(f"\n  {reason}{texts.get(reason, '')}" for reason in reasons)


def print_limiting_reasons(estimate: dict[str, Any]) -> None:
    if reasons := estimate.get("limiting_reasons"):
        print(f"warning: it would not finish, and that cost covers only a part:{describe_reasons(reasons)}")


def print_sweep_estimate(estimate: dict[str, Any]) -> None:
    sweep_id, round_count = estimate["based_on_sweep_id"], estimate.get("round_count")
    qualifier = "at least" if sweep_id is None and round_count is None else "about"
    duration, hours = format_duration(3600 * estimate["sweep_hours"]), estimate["calendar_hours"]
    calendar_duration = "over a month" if hours is None else format_duration(3600 * hours)
    if round_count is None:
        basis = f"the cost of sweep {sweep_id}" if sweep_id else "one look at each pair; see `vantra plan`"
    else:
        basis = "a dry run on " + ("the measured map" if sweep_id else "what is known so far")
    print_fields(
        {
            "pairs": estimate["pair_count"],
            "left without a verdict": estimate.get("unfinished_count") or None,
            "held loop-hours": f"{qualifier} {format_estimated_hours(estimate['held_loop_hours'])}",
            "duration": f"{qualifier} {duration}" + (f", in {round_count} rounds" if round_count else ""),
            "with blackouts and hours": None if calendar_duration == duration else calendar_duration,
            "based on": basis,
        }
    )
    if delay := estimate.get("delay"):
        print(f"warning: {delay}")
    print_limiting_reasons(estimate)


def print_investigation_plan(plan: dict[str, Any]) -> None:
    def describe_course(name: str) -> str:
        hours = format_estimated_hours(plan[f"{name}_held_loop_hours"])
        return f"about {format_duration(3600 * plan[f'{name}_hours'])} and {hours} held loop-hours"

    ranking_hours = plan["first_ranking_hours"]
    print_fields(
        {
            "neighbors": plan["neighbor_count"],
            "first ranking": f"in about {format_duration(3600 * ranking_hours)}"
            if ranking_hours
            else "never",
            "with a cause": describe_course("cause"),
            "without a cause": describe_course("no_cause"),
            "if the loop is noisy, up to": describe_course("noisy"),
        }
    )
    print_limiting_reasons(plan)
