"""Text renderings of the API's map responses."""

import math
from collections import Counter
from itertools import pairwise
from typing import Any

from vantra.cli.output import (
    format_duration,
    format_setpoints,
    format_time,
    print_fields,
    print_page_footer,
    print_table,
)

Document = dict[str, Any]

_PLOT_LEVELS = "▁▂▃▄▅▆▇█"
_PLOT_WIDTH = 70
_MATRIX_LEGEND = (
    "H harmful, G coupled without a goal, C helpful, E coupled through another resource, . uncoupled,\n"
    "R uncoupled at a reduced amplitude, X undecided, O open, N not measured,\n"
    "F uncoupled before a fleet change, P a pair of other owners, - not a pair"
)


def print_couplings(page: Document, resource: str | None = None) -> None:
    """With `resource`, omit the effects that go through other resources."""
    verdicts = page["items"]
    if resource:
        verdicts = [x | {"effects": _select_effects(x["effects"], resource)} for x in verdicts]
    _print_coupling_table(verdicts, "No coupling is saved that matches.")
    print_page_footer(page)


def _select_effects(effects: list[Document], resource: str) -> list[Document]:
    """Like the API, accept `resource` in another case."""
    return [x for x in effects if resource in x["resources"]] or [
        x for x in effects if resource.casefold() in map(str.casefold, x["resources"])
    ]


def print_suspects(page: Document) -> None:
    rows = [
        (
            x["sender"],
            format_setpoints(x["push_values"]),
            x["receiver"],
            x["channel"],
            _format_estimate(x),
            _format_impact(x) + _format_earlier_harm(x.get("earlier_harm")),
            x["reason"] or "being measured",
        )
        for x in page["items"]
    ]
    if rows:
        print("No verdict: these pairs look coupled, but no randomized push has confirmed them.\n")
    headers = ("sender", "push", "receiver", "channel", "estimate", "impact", "state")
    print_table(headers, rows, "No pair without a verdict looks coupled so far.")
    print_page_footer(page)


def _format_earlier_harm(harm: Document | None) -> str:
    if harm is None:
        return ""
    return (
        f"; harmful in sweep {harm['sweep_id']}: {harm['channel']} {_format_change(harm | {'percent': None})}"
    )


def print_coverage(coverage: Document) -> None:
    """State what a list omits, so that it is not mistaken for a complete one."""
    counts = {
        "being measured": coverage["open_count"],
        "undecided": coverage["undecided_count"],
        "not measured": coverage["not_measured_count"],
        "from before a fleet change": coverage.get("outdated_count", 0),
    }
    if missing_count := sum(counts.values()):
        details = ", ".join(f"{count} {label}" for label, count in counts.items() if count)
        print(f"\n{missing_count} of {coverage['pair_count']} pairs have no current verdict: {details}.")
        if counts["being measured"] or counts["undecided"]:
            print("`vantra suspects` lists those that look coupled.")


def print_pair_page(page: Document, now: float) -> None:
    _print_pair_table(page["items"], now)
    print_page_footer(page)


def print_pair(pair: Document, now: float) -> None:
    fields = {
        "pair": f"{pair['sender']} -> {pair['receiver']}",
        "status": _format_status(pair),
        "being measured": pair["is_open"] or None,
        "undecided because": pair["reason"],
        **(pair["reason_description"] or {}),
    }
    if estimate := pair["estimate"]:
        fields |= {
            "looks coupled": "yes, but unconfirmed; this is no verdict" if estimate["is_suspect"] else None,
            "estimate so far": f"{estimate['channel']} {_format_estimate(estimate)}",
            "kept open by": ", ".join(x.replace("_", " ") for x in estimate["open_rules"]) or None,
            "estimate's push": format_setpoints(estimate["push_values"]) or None,
        }
    verdict = pair["verdict"]
    if verdict and verdict["is_provisional"] and not verdict["coupled"]:
        fields["withdrawn"], verdict = f"the uncoupled verdict of sweep {verdict['sweep_id']}", None
    if verdict:
        rows = (x for x in verdict["effects"] + verdict["bounds"] if x["channel"] == verdict["channel"])
        (factor, unit), is_coupled = _select_unit(next(rows, verdict)), verdict["coupled"]
        fields |= {
            "pushes covered": "; ".join(map(format_setpoints, verdict["covered_pushes"])),
            "neutral": format_setpoints(verdict["neutral_values"]),
            "amplitude": f"{verdict['amplitude']:.0%}",
            "longest push": _format_seconds(verdict["longest_push_seconds"]),
            "hours covered": _format_hours(verdict["covered_hours"]),
            "provisional": "further effects may be found" if verdict["is_provisional"] else None,
            "could not be held": verdict["unheld_loops"] or None,
            "path": _format_path(verdict) if is_coupled else None,
            "impact": _format_impact(verdict) if is_coupled else None,
            "channel": verdict["channel"],
            "push": format_setpoints(verdict["push_values"]),
            "rise": f"{factor * verdict['rise']:+.3g} {unit}",
            "fall": f"{factor * verdict['fall']:+.3g} {unit}",
            "threshold": f"{factor * verdict['threshold']:.3g} {unit}",
            "p-value": verdict["p_value"],
            "token": verdict["token"],
            "decided": f"{format_time(verdict['decided_at'])}, in sweep {verdict['sweep_id']}",
            "age": format_duration(now - verdict["decided_at"]),
            "outdated": "a loop's configuration has changed since" if verdict["is_outdated"] else None,
        }
    print_fields(fields)
    _print_bounds("Ruled out before the sweep stopped", pair["undecided_bounds"])
    if verdict:
        _print_effects(verdict["effects"])
        _print_bounds(f"Ruled out in sweep {verdict['sweep_id']}", verdict["bounds"])
        if verdict["longest_push_seconds"]:
            print("\nA response that needs a longer push, or another time of day, is not covered.")
        if verdict["bounds"]:
            print("A response that the sender's trials keep on is covered only within the tested releases.")
        if verdict["probe_count"] is None:
            print("\nThis verdict is from an earlier release, which recorded only one channel.")
    if pair["trace"]:
        _print_trace(pair["trace"])


def print_loop(result: Document, now: float) -> None:
    loop = result["loop"]
    print_fields(
        {
            "loop": loop["id"],
            "kind": loop.get("kind"),
            "owner": loop.get("owner"),
            "resources": loop["resources"],
            "parameters": list(loop.get("parameters", {})),
            "channels": [channel["id"] for channel in loop.get("channels", ())],
            "incoming pairs": Counter(map(_format_status, result["incoming"])),
            "outgoing pairs": Counter(map(_format_status, result["outgoing"])),
        }
    )
    for direction in ("incoming", "outgoing"):
        print(f"\n{direction.capitalize()} couplings")
        pairs = result[direction]
        missing_count = sum(
            bool(x["is_open"] or x["reason"] or x["status"] == "not_measured" or x.get("is_outdated"))
            for x in pairs
        )
        _print_coupling_table(result["couplings"][direction], "None known." if missing_count else "None.")
        if missing_count:
            print(f"{missing_count} of {len(pairs)} pairs have no current verdict.")
    if undecided := [pair for pair in result["incoming"] + result["outgoing"] if pair["reason"]]:
        print("\nUndecided pairs")
        _print_pair_table(undecided, now)


def print_matrix(matrix: Document) -> None:
    senders = matrix["senders"]
    column_numbers = {sender: str(index + 1) for index, sender in enumerate(senders)}
    cells = {
        name: "".join(
            note if note == "G" or (note == "F" and status in "UR") else status.replace("U", ".")
            for status, note in zip(row, notes, strict=True)
        )
        for name, row, notes in zip(matrix["receivers"], matrix["rows"], matrix["notes"], strict=True)
    }
    print(f"Resource {matrix['resource']['id']}: each row is a receiver, and column N is loop N as a sender.")
    digits = zip(*(number.rjust(len(str(len(senders)))) for number in column_numbers.values()), strict=True)
    rows = [(" ", " ", "".join(line)) for line in digits]
    rows += [
        (column_numbers.get(name, " "), name, cells.get(name, "-" * len(senders)))
        for name in dict.fromkeys([*senders, *cells])
    ]
    print_table((), rows, "It has no members.")
    print(_MATRIX_LEGEND)
    for pair in matrix["possibly_indirect_pairs"]:
        print(f"{pair['sender']} affects {pair['receiver']} {_format_path(pair)}.")
    if stale_count := sum(notes.count("X") for notes in matrix["notes"]):
        print(f"A later sweep could not renew {stale_count} of these verdicts; see `vantra pairs`.")


def print_search_results(results: Document) -> None:
    rows = [("loop", x["id"], x["kind"], x["owner"], x["resources"], None) for x in results["loops"]]
    rows += [("resource", x["id"], x["kind"], None, None, x["member_count"]) for x in results["resources"]]
    print_table(("type", "id", "kind", "owner", "resources", "members"), rows, "Nothing matches.")
    if (match_count := results["loop_count"] + results["resource_count"]) > len(rows):
        print(f"\n{len(rows)} of {match_count} matches; --limit shows more.")


def print_changes(page: Document) -> None:
    rows = (
        (
            "new (marginal)" if change["is_marginal"] else change["kind"],
            change["sender"],
            change["receiver"],
            _summarize_verdict(change["before"]) or change["before_status"],
            _summarize_verdict(change["after"] or change["clearance"])
            or change.get("after_status", "unknown"),
            _format_impact(change["after"] or change["before"]),
        )
        for change in page["items"]
    )
    headers = ("kind", "sender", "receiver", f"in sweep {page['since']}", "after", "impact")
    print_table(headers, rows, f"No change was found since sweep {page['since']}.")
    print_page_footer(page)
    if unconfirmed_count := page["kind_counts"].get("unconfirmed"):
        print(f"\nCouplings neither found again nor ruled out (--kind unconfirmed): {unconfirmed_count}.")


def print_history(page: Document) -> None:
    rows = (
        (
            entry["sweep_id"],
            format_time(entry["finished_at"]),
            entry["pair"]["status"],
            entry["pair"]["reason"],
            _summarize_verdict(entry["pair"]["verdict"]),
        )
        for entry in page["items"]
    )
    print_table(("sweep", "finished", "status", "reason", "change"), rows, "No finished sweep has this pair.")
    print_page_footer(page)


def _get_effect_rank(effect: Document) -> tuple[int, float]:
    """Order the harmful effects, those without a goal and the helpful ones, each by relative size."""
    scale = max(abs(effect["baseline"]), effect["effect_error"]) or 1.0
    return (True, None, False).index(effect["harmful"]), -abs(effect["effect"]) / scale


def _print_coupling_table(verdicts: list[Document], empty_message: str) -> None:
    """Print one row per effect."""
    headers = ["sender", "push", "receiver", "channel", "change", "impact", "sweep"]
    if any(verdict["unheld_loops"] for verdict in verdicts):
        headers.append("path")
    rows = (
        (
            verdict["sender"],
            format_setpoints(effect["push_values"]),
            verdict["receiver"],
            effect["channel"],
            _format_change(effect),
            _format_impact(effect),
            f"{verdict['sweep_id']} (outdated)" if verdict["is_outdated"] else verdict["sweep_id"],
            _format_path(verdict),
        )[: len(headers)]
        for verdict in verdicts
        for effect in sorted(verdict["effects"], key=_get_effect_rank)
    )
    print_table(headers, rows, empty_message)


def _print_effects(effects: list[Document]) -> None:
    rows = [
        (
            format_setpoints(effect["push_values"]),
            effect["channel"],
            effect["resources"],
            _format_change(effect),
            f"{_select_unit(effect)[0] * effect['effect_error']:.2g}",
            _format_seconds(effect["lag_seconds"]),
            _format_seconds(effect["longest_push_seconds"]),
            _format_impact(effect) + (f" (goal: {effect['goal']})" if effect["goal"] else ""),
        )
        for effect in effects
    ]
    if rows:
        print("\nEffects")
        print_table(
            ("push", "channel", "through", "change", "standard error", "lag", "longest push", "impact"), rows
        )


def _print_bounds(title: str, bounds: list[Document]) -> None:
    rows = [
        (x["channel"], x["resources"], f"{_format_bound(x)} or more", _format_lags(x), _format_releases(x))
        for x in bounds
    ]
    if rows:
        print(f"\n{title}")
        print_table(("channel", "through", "effect", "lags tested", "releases tested"), rows)


def _print_pair_table(pairs: list[Document], now: float) -> None:
    rows = (
        (x["sender"], x["receiver"], _format_status(x), x["is_open"], x["reason"], _format_age(x, now))
        for x in pairs
    )
    print_table(("sender", "receiver", "status", "being measured", "reason", "age"), rows, "No pair matches.")


def _format_age(pair: Document, now: float) -> str | None:
    return None if pair["decided_at"] is None else format_duration(now - pair["decided_at"])


def _print_trace(trace: Document) -> None:
    """Plot one character per reading above a mark for each reading within a push window."""
    series = {"reading": "readings", "adjusted": "adjusted_readings", "fitted": "fitted_readings"}
    # Drift can be much larger than the effect, so the raw readings have their own scale.
    raw_range = _find_range(trace["readings"])
    adjusted_range = _find_range(trace["adjusted_readings"] + trace["fitted_readings"])
    lines = {
        label: _format_levels(trace[name], *(raw_range if name == "readings" else adjusted_range))
        for label, name in series.items()
        if trace[name]
    }
    lines["push"] = "".join(
        "^" if any(start <= time < end for start, end in trace["push_windows"]) else " "
        for time in trace["times"]
    )
    print(
        f"\nConfirmation under token {trace['token']}: readings from {raw_range[0]:.6g} to {raw_range[1]:.6g}"
    )
    for first, last in pairwise([*(trace["train_start_indexes"] or [0]), len(trace["times"])]):
        for start in range(first, last, _PLOT_WIDTH):
            for label, line in lines.items():
                print(
                    label.ljust(max(map(len, lines))), line[start : min(start + _PLOT_WIDTH, last)].rstrip()
                )


def _find_range(values: list[float | None]) -> tuple[float, float]:
    numbers = [value for value in values if value is not None]
    return min(numbers, default=0.0), max(numbers, default=0.0)


def _format_levels(values: list[float | None], low: float, high: float) -> str:
    scale = (len(_PLOT_LEVELS) - 1) / (high - low or 1)
    return "".join(" " if x is None else _PLOT_LEVELS[round((x - low) * scale)] for x in values)


def _format_status(pair: Document) -> str:
    status: str = pair["status"]
    if pair.get("unheld_loops"):
        status += f" {_format_path(pair)}"
    if pair.get("is_outdated"):
        status += " (outdated)"
    return f"undecided (earlier: {status})" if pair["reason"] and status != "undecided" else status


def _format_path(verdict: Document) -> str | None:
    return "directly or through " + " or ".join(verdict["unheld_loops"]) if verdict["unheld_loops"] else None


def _format_bound(bound: Document) -> str:
    size, (factor, unit) = bound["ruled_out_effect"], _select_unit(bound)  # JSON has null for infinity.
    text = f"{math.inf if size is None else factor * size:.3g} {unit}".strip()
    raw_size = bound["raw_effect"]
    return text if raw_size is None else f"{text} ({factor * raw_size:.3g} through outliers or shifts)"


def _select_unit(row: Document) -> tuple[float, str]:
    """Return the factor on the sizes of an effect or a bound, and their unit. Rates are shown per hour."""
    seconds = row.get("horizon_seconds")
    return (3600 / seconds, f"{row['unit']} per hour".lstrip()) if seconds else (1.0, row["unit"])


def _format_releases(bound: Document) -> str:
    seconds = bound["release_seconds"]
    if seconds is None:
        return "not recorded"
    if not seconds:
        return "none"
    size, (factor, unit) = bound["release_effect"], _select_unit(bound)
    return f"up to {seconds:.0f} s" + ("" if size is None else f", from {factor * size:.3g} {unit}".rstrip())


def _format_lags(bound: Document) -> str:
    if bound["lag_seconds"] is None:
        return "not recorded"
    return f"up to {bound['lag_seconds']:.0f} s" if bound["lag_seconds"] >= 1 else "within one trial"


def _format_seconds(seconds: float | None) -> str | None:
    return None if seconds is None else f"{seconds:.0f} s"


def _format_hours(hours: list[list[int]]) -> str | None:
    return ", ".join(f"{start:02}:00-{end:02}:00" for start, end in hours) + " UTC" if hours else None


def _format_estimate(estimate: Document) -> str:
    error = math.inf if estimate["effect_error"] is None else estimate["effect_error"]
    return f"{_format_change(estimate | {'percent': None})} ± {_select_unit(estimate)[0] * error:.2g}"


def _format_change(effect: Document) -> str:
    prefix = "standard deviation " if effect["moment"] == "variance" else ""
    percent = "" if effect["percent"] is None else f" ({_format_signed(effect['percent'], 2)}%)"
    factor, unit = _select_unit(effect)
    return prefix + f"{_format_signed(factor * effect['effect'], 3)} {unit}".strip() + percent


def _format_signed(value: float, digit_count: int) -> str:
    return f"{float(f'{value:.{digit_count}g}'):+.10g}"


def _summarize_verdict(verdict: Document | None) -> str | None:
    if verdict is None:
        return None
    if not verdict["coupled"]:
        amplitude = f" at {verdict['amplitude']:.0%} of the amplitude" * (verdict["amplitude"] < 1)
        bounds = ", ".join(
            f"{x['channel']} below {_format_bound(x)} (releases tested: {_format_releases(x)})"
            for x in verdict["bounds"]
        )
        return f"uncoupled{amplitude}: {bounds}"
    effects = [f"{effect['channel']} {_format_change(effect)}" for effect in verdict["effects"]]
    return ", ".join(filter(None, [*effects, _format_path(verdict)]))


def _format_impact(verdict: Document) -> str:
    return {True: "harmful", False: "helpful", None: "no goal"}[verdict["harmful"]]
