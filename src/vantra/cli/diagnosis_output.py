"""Diagnoses, limits and harms as text."""

from collections.abc import Sequence
from typing import Any

from vantra.cli.output import (
    format_sample,
    format_setpoints,
    format_time,
    format_value,
    print_fields,
    print_table,
)

Row = dict[str, Any]

MAX_PLAN_ROWS = 20
INTERVAL_STANDARD_ERRORS = 1.96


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
    hours = float(f"{plan['held_loop_hours']:.2g}")
    print(
        f"\nExpected cost: {format_value(hours)} held loop-hours on "
        f"{plan['held_loop_count']} loops, and {plan['pulse_count']} pulses.",
        flush=True,
    )


def print_limits(limits: Sequence[Row]) -> None:
    rows = [
        (x["loop"], *_describe_limit(x), _describe_state(x["is_outdated"], x["is_complete"])) for x in limits
    ]
    print_table(
        ("loop", "parameter", "recommended", "configured", "set by", "state"),
        rows,
        "No diagnosis recommends a narrower range.",
    )


def print_harms(harms: Sequence[Row], empty_message: str) -> None:
    rows = [
        (
            x["sender"],
            x["receiver"],
            _describe_channel(x),
            _format_quantity(x["mean_harm"], x["unit"]),
            _format_quantity(x["tolerance"], x["unit"]),
            f"{x['harmful_share']:.0%}" + (" (drifted)" if x["drifted_since"] else ""),
            format_time(x["updated_at"]),
        )
        for x in harms
    ]
    headers = ("sender", "receiver", "channel", "mean harm", "tolerance", "trials above it", "updated")
    print_table(headers, rows, empty_message)


def print_diagnosis(view: Row, shows_points: bool) -> None:
    diagnosis = view["diagnosis"]
    amplitude, incomplete = diagnosis["amplitude"], diagnosis["incomplete_receivers"]
    print_fields(
        {
            "sender": diagnosis["sender"],
            "measured": f"{format_time(diagnosis['decided_at'])}, in sweep {diagnosis['sweep_id']}",
            "state": _describe_state(view["is_outdated"], not incomplete),
            "incomplete receivers": incomplete or None,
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
            _format_quantity(side["largest_effect"], channel["unit"], "+"),
            f"{channel['time_constant_seconds'] + channel['delay_seconds']:.3g} s",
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
    checks = [
        (*_describe_measurement(channel, x["values"], x), "failed" if x["exceeds_tolerance"] else "passed")
        for channel in channels
        for x in channel["joint_checks"]
    ]
    tables: dict[tuple[str, ...], Sequence[Sequence[str]]] = {
        ("parameter", "recommended", "configured", "set by"): [*map(_describe_limit, diagnosis["limits"])],
        ("receiver", "channel", "tolerance", "cause", "shape", "largest effect", "lag"): responses,
        ("receiver", "channel", "tolerance", "push", "effect (95% interval)"): points,
        ("receiver", "channel", "tolerance", "joint push", "effect (95% interval)", "check"): checks,
    }
    for headers, rows in tables.items():
        if rows:
            print()
            print_table(headers, rows)
    print()
    harms = view["operation"]["harms"] if view["operation"] else ()
    print_harms(harms, "The harm in ordinary operation follows once the sender has reported its trials.")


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
    return f"{channel['channel']}{moment}" + (f", directly or through {relays}" if relays else "")


def _identify_channel(channel: Row) -> tuple[str, ...]:
    return (
        channel["receiver"],
        _describe_channel(channel),
        _format_quantity(channel["tolerance"], channel["unit"]),
    )


def _describe_shape(side: Row) -> str:
    preposition = {"dead_zone": "until", "saturation": "from"}.get(side["shape"], "at")
    knee = "" if side["knee"] is None else f" {preposition} {side['knee']:.10g}"
    return f"{side['shape'].replace('_', ' ')}{knee} ({side['shape_probability']:.0%} likely)"


def _describe_measurement(channel: Row, values: dict[str, float], measurement: Row) -> tuple[str, ...]:
    margin = _format_quantity(INTERVAL_STANDARD_ERRORS * measurement["effect_error"], channel["unit"])
    return *_identify_channel(channel), format_setpoints(values), f"{measurement['effect']:+.3g} ± {margin}"


def _format_range(low: float, high: float) -> str:
    return f"{low:.10g} to {high:.10g}"


def _format_quantity(value: float, unit: str, sign: str = "") -> str:
    return f"{value:{sign}.3g} {unit}".strip()
