"""Diagnoses, limits and harms as text."""

import sys
from collections.abc import Sequence
from typing import Any

from vantra.cli.estimate_output import format_estimated_hours, print_limiting_reasons
from vantra.cli.output import (
    format_duration,
    format_sample,
    format_setpoints,
    format_time,
    print_fields,
    print_table,
)

Row = dict[str, Any]

MAX_PLAN_ROWS = 20
INTERVAL_STANDARD_ERRORS = 1.96
_CHANNEL_HEADERS = "receiver", "channel", "tolerance"
_UNMEASURED_REASONS = {
    "not_diagnosed": "not diagnosed",
    "diagnosis_running": "being diagnosed",
    "incomplete": "diagnosed incompletely",
    "no_trials": "waiting for the sender's trials",
}


def print_plan(plan: Row) -> None:
    senders = plan["senders"]
    rows = [
        (
            x["sender"],
            ", ".join(f"{name} {_format_range(*bounds)}" for name, bounds in x["push_ranges"].items()),
            format_sample(x["receivers"], 4),
            format_sample(x["held_neighbors"], 4),
        )
        for x in senders[:MAX_PLAN_ROWS]
    ]
    print_table(("sender", "pushes within", "receivers", "also held"), rows)
    if len(senders) > len(rows):
        print(f"{len(rows)} of {len(senders)} senders; --dry-run --json lists all.")
    duration = f", in about {format_duration(3600 * hours)}" if (hours := plan.get("duration_hours")) else ""
    print(
        f"\nExpected cost: {format_estimated_hours(plan['held_loop_hours'])} held loop-hours on "
        f"{plan['held_loop_count']} loops, and {plan['pulse_count']} pulses{duration}."
    )
    print_limiting_reasons(plan)
    sys.stdout.flush()


def print_limits(limits: Sequence[Row]) -> None:
    rows = [
        (
            x["loop"],
            *_describe_limit(x),
            _format_duration(x.get("sustained_seconds")),
            _describe_state(x["is_outdated"], x["is_complete"]),
        )
        for x in limits
    ]
    print_table(
        ("loop", "parameter", "recommended", "configured", "set by", "sustained for", "state"),
        rows,
        "No diagnosis recommends a narrower range.",
    )
    if not all(x["is_complete"] for x in limits):
        print("An incomplete limit may not protect every receiver: see `vantra diagnosis show LOOP`.")


def print_harm_page(page: Row) -> None:
    _print_harms(page["items"], "No harm in ordinary operation is measured yet.")
    _print_row_count(page)
    _print_totals(page["items"])
    if counts := page.get("unmeasured_counts"):
        details = ", ".join(f"{count} {_UNMEASURED_REASONS[reason]}" for reason, count in counts.items())
        print(f"Harmful couplings of unknown harm: {details}. --unmeasured lists them.")
    if count := page.get("incomplete_count"):
        print(f"Couplings whose diagnosis is incomplete: {count}. Their harm may be larger.")


def _print_totals(harms: Sequence[Row]) -> None:
    rows = []
    for harm in {(x["receiver"], x["channel"]): x for x in harms if x["total"]}.values():
        total, tolerance = harm["total"], harm["total"]["tolerance"]
        rows.append(
            (
                harm["receiver"],
                harm["channel"],
                total["sender_count"],
                "at least " * (not total["is_complete"]) + _format_change(total["mean_harm"], harm),
                _format_change(tolerance, harm) + " (exceeded)" * (total["mean_harm"] > tolerance)
                if tolerance
                else "not stated",
            )
        )
    if rows:
        print()
        print_table(("receiver", "channel", "senders", "total mean harm", "shared tolerance"), rows)


def print_unmeasured_page(page: Row) -> None:
    rows = [(x["sender"], x["receiver"], _UNMEASURED_REASONS[x["reason"]]) for x in page["items"]]
    print_table(("sender", "receiver", "state"), rows, "No harmful coupling has an unknown harm.")
    _print_row_count(page)


def _print_row_count(page: Row) -> None:
    if len(page["items"]) < page["total_count"]:
        print(f"{len(page['items'])} of {page['total_count']} rows; --limit 0 lists all.")


def _print_harms(harms: Sequence[Row], empty_message: str) -> None:
    rows = [
        (
            x["sender"],
            x["receiver"],
            _describe_channel(x),
            *_describe_harm(x),
            _describe_state(x.get("is_outdated", False), x.get("is_complete", True)),
            format_time(x["updated_at"]),
        )
        for x in harms
    ]
    headers = (
        "sender",
        "receiver",
        "channel",
        "mean harm",
        "tolerance",
        "trials above it",
        "state",
        "updated",
    )
    print_table(headers, rows, empty_message)


def _describe_harm(harm: Row) -> tuple[str, str, str]:
    mean, share = _format_change(harm["mean_harm"], harm), f"{harm['harmful_share']:.0%}"
    if round(100 * (unmeasured_share := harm.get("unmeasured_share", 0.0))):
        mean = f"at least {mean}"
        share = (
            f"{harm['harmful_share'] - unmeasured_share:.0%} to {share} ({unmeasured_share:.0%} unmeasured)"
        )
    return (
        mean,
        _format_change(harm["tolerance"], harm),
        share + " (drifted)" * bool(harm["drifted_since"]),
    )


def print_diagnosis(view: Row, shows_points: bool) -> None:
    diagnosis = view["diagnosis"]
    amplitude, incomplete = diagnosis["amplitude"], diagnosis["incomplete_receivers"]
    print_fields(
        {
            "sender": diagnosis["sender"],
            "measured": f"{format_time(diagnosis['decided_at'])}, in sweep {diagnosis['sweep_id']}",
            "state": _describe_state(view["is_outdated"], not incomplete),
            "incomplete receivers": incomplete or None,
            "limits sustained for": _format_duration(view.get("sustained_seconds")),
            "being diagnosed for": format_sample(view.get("running_receivers", ()), 8) or None,
            "amplitude": f"{amplitude:.0%}, reduced by a guardrail" if amplitude < 1 else None,
        }
    )
    if not (channels := diagnosis["channels"]):
        return
    curves = [(channel, curve) for channel in channels for curve in channel["curves"]]
    responses = [
        (
            *_identify_channel(channel),
            f"{curve['parameter']} toward {side['side']}",
            _describe_shape(side),
            _describe_effect(channel, side["largest_effect"], side.get("largest_effect_error")),
            _describe_lags(channel),
        )
        for channel, curve in curves
        for side in curve["sides"]
        if side["shape"] != "none"
    ]
    points = [
        _describe_measurement(channel, {curve["parameter"]: point["value"]}, point)
        for channel, curve in curves
        for point in curve["points"]
        if shows_points
    ]
    checks = [_describe_check(channel, x) for channel in channels for x in channel["joint_checks"]]
    sustained_checks = [
        (*_describe_check(channel, x), _format_duration(x["seconds"]))
        for channel in channels
        for x in channel.get("sustained_checks", ())
    ]
    tables: dict[tuple[str, ...], Sequence[Sequence[str]]] = {
        ("parameter", "recommended", "configured", "set by"): [*map(_describe_limit, diagnosis["limits"])],
        (*_CHANNEL_HEADERS, "cause", "shape", "largest effect", "lag"): responses,
        (*_CHANNEL_HEADERS, "push", "effect (95% interval)"): points,
        (*_CHANNEL_HEADERS, "joint push", "effect (95% interval)", "check"): checks,
        (*_CHANNEL_HEADERS, "sustained push", "effect (95% interval)", "check", "length"): sustained_checks,
    }
    for headers, rows in tables.items():
        if rows:
            print()
            print_table(headers, rows)
    print()
    harms = [
        channel
        | harm
        | {"is_outdated": view["is_outdated"], "is_complete": harm["receiver"] not in incomplete}
        for channel, harm in zip(
            channels, view["operation"]["harms"] if view["operation"] else (), strict=False
        )
    ]
    _print_harms(harms, "The harm in ordinary operation follows once the sender has reported its trials.")


def _describe_state(is_outdated: bool, is_complete: bool) -> str:
    return ("out of date" if is_outdated else "current") + ("" if is_complete else ", incomplete")


def _describe_limit(limit: Row) -> tuple[str, ...]:
    causes = (":".join(cause) for cause in (limit["low_cause"], limit["high_cause"]) if cause)
    return (
        limit["parameter"],
        _format_range(limit["low"], limit["high"]),
        _format_range(limit["configured_low"], limit["configured_high"]),
        ", ".join(dict.fromkeys(causes)),
    )


def _describe_channel(channel: Row) -> str:
    moment = " (standard deviation)" if channel["moment"] == "variance" else ""
    relays = " or ".join(channel["unheld_loops"])
    moment += " (with its spikes)" * channel.get("has_excursion_harm", False)
    return f"{channel['channel']}{moment}" + (f", directly or through {relays}" if relays else "")


def _identify_channel(channel: Row) -> tuple[str, ...]:
    return (
        channel["receiver"],
        _describe_channel(channel),
        _format_change(channel["tolerance"], channel)
        + f" (1/{channel['sender_count']})" * (channel["sender_count"] > 1),
    )


def _describe_shape(side: Row) -> str:
    preposition = {"dead_zone": "until", "saturation": "from"}.get(side["shape"], "at")
    knee = "" if side["knee"] is None else f" {preposition} {side['knee']:.10g}"
    return f"{side['shape'].replace('_', ' ')}{knee} ({side['shape_probability']:.0%} likely)"


def _describe_lags(channel: Row) -> str:
    if channel["horizon_seconds"]:
        return "does not settle"
    lags = channel["time_constant_seconds"] + channel["delay_seconds"], channel.get("slow_lag_seconds")
    return " and ".join(f"{seconds:.3g} s" for seconds in lags if seconds is not None)


def _describe_effect(channel: Row, effect: float, error: float | None) -> str:
    if error is None:
        return _format_quantity(effect, channel["unit"], "+")
    hours = (channel["horizon_seconds"] or 3600) / 3600  # A level's effect is a rate.
    margin = _format_quantity(INTERVAL_STANDARD_ERRORS * error / hours, channel["unit"])
    return f"{effect / hours:+.3g} ± {margin}" + " per hour" * bool(channel["horizon_seconds"])


def _describe_measurement(channel: Row, values: dict[str, float], measurement: Row) -> tuple[str, ...]:
    effect = _describe_effect(channel, measurement["effect"], measurement["effect_error"])
    return *_identify_channel(channel), format_setpoints(values), effect


def _describe_check(channel: Row, check: Row) -> tuple[str, ...]:
    """A check measures what settles, also on a level."""
    measurement = _describe_measurement(channel | {"horizon_seconds": None}, check["values"], check)
    return *measurement, "failed" if check["exceeds_tolerance"] else "passed"


def _format_duration(seconds: float | None) -> str:
    return f"{seconds:.0f} s" if seconds else "not checked"


def _format_range(low: float, high: float) -> str:
    return f"{low:.10g} to {high:.10g}"


def _format_change(value: float, row: Row) -> str:
    """`row` is a channel or a harm."""
    horizon = row["horizon_seconds"]
    return _format_quantity(value, row["unit"]) + (f" in {horizon / 3600:.3g} h" if horizon else "")


def _format_quantity(value: float, unit: str, sign: str = "") -> str:
    return f"{value:{sign}.3g} {unit}".strip()
