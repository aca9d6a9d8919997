"""Text renderings of the API's map responses."""

from collections import Counter
from typing import Any

from vantra.cli.output import (
    format_duration,
    format_setpoints,
    format_time,
    print_fields,
    print_table,
)

Document = dict[str, Any]

_PLOT_LEVELS = "▁▂▃▄▅▆▇█"
_PLOT_WIDTH = 70
_MATRIX_LEGEND = (
    "H harmful, C otherwise coupled, E coupled through another resource, . uncoupled,\n"
    "R uncoupled at a reduced amplitude, X undecided, O open, N not measured, - not a pair"
)


def print_couplings(page: Document) -> None:
    _print_coupling_table(
        page["items"], "No coupling is saved that matches. `vantra status` shows the progress."
    )
    _print_page_footer(page)


def print_pair_page(page: Document) -> None:
    _print_pair_table(page["items"])
    _print_page_footer(page)


def print_pair(pair: Document, now: float) -> None:
    fields = {
        "pair": f"{pair['sender']} -> {pair['receiver']}",
        "status": pair["status"],
        "being measured": pair["is_open"] or None,
        "undecided because": pair["reason"],
    }
    if verdict := pair["verdict"]:
        unit = verdict["unit"]
        fields |= {
            "push": format_setpoints(verdict["push_values"]),
            "neutral": format_setpoints(verdict["neutral_values"]),
            "amplitude": f"{verdict['amplitude']:.0%}",
            "through": verdict["resources"],
            "channel": verdict["channel"],
        }
        if verdict["coupled"]:
            fields["change"] = f"{_format_change(verdict)}, standard error {verdict['effect_error']:.2g}"
            fields["impact"] = _format_impact(verdict) + (
                f" (goal: {verdict['goal']})" if verdict["goal"] else ""
            )
        else:
            fields["ruled out"] = f"{verdict['ruled_out_effect']:.3g} {unit}".strip() + " or more"
            lag_seconds = verdict.get("ruled_out_lag_seconds")
            fields["lags tested"] = "not recorded" if lag_seconds is None else f"up to {lag_seconds:.0f} s"
        fields |= {
            "rise": f"{verdict['rise']:+.3g} {unit}",
            "fall": f"{verdict['fall']:+.3g} {unit}",
            "threshold": f"{verdict['threshold']:.3g} {unit}",
            "p-value": verdict["p_value"],
            "token": verdict["token"],
            "decided": f"{format_time(verdict['decided_at'])}, in sweep {verdict['sweep_id']}",
            "age": format_duration(now - verdict["decided_at"]),
            "outdated": "a loop's configuration has changed since" if verdict["is_outdated"] else None,
        }
    print_fields(fields)
    if pair["trace"]:
        _print_trace(pair["trace"])


def print_loop(result: Document) -> None:
    loop = result["loop"]
    print_fields(
        {
            "loop": loop["id"],
            "kind": loop.get("kind"),
            "owner": loop.get("owner"),
            "resources": loop["resources"],
            "parameters": list(loop.get("parameters", {})),
            "channels": [channel["id"] for channel in loop.get("channels", ())],
            "incoming pairs": Counter(pair["status"] for pair in result["incoming"]),
            "outgoing pairs": Counter(pair["status"] for pair in result["outgoing"]),
        }
    )
    for direction in ("incoming", "outgoing"):
        print(f"\n{direction.capitalize()} couplings")
        _print_coupling_table(result["couplings"][direction], "None.")
    if undecided := [pair for pair in result["incoming"] + result["outgoing"] if pair["reason"]]:
        print("\nUndecided pairs")
        _print_pair_table(undecided)


def print_matrix(matrix: Document) -> None:
    senders = matrix["senders"]
    column_numbers = {sender: str(index + 1) for index, sender in enumerate(senders)}
    cells = {
        name: row.replace("U", ".") for name, row in zip(matrix["receivers"], matrix["rows"], strict=True)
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


def print_search_results(results: Document) -> None:
    rows = [("loop", x["id"], x["kind"], x["owner"], x["resources"], None) for x in results["loops"]]
    rows += [("resource", x["id"], x["kind"], None, None, x["member_count"]) for x in results["resources"]]
    print_table(("type", "id", "kind", "owner", "resources", "members"), rows, "Nothing matches.")
    if (match_count := results["loop_count"] + results["resource_count"]) > len(rows):
        print(f"\n{len(rows)} of {match_count} matches; --limit shows more.")


def print_changes(page: Document) -> None:
    rows = (
        (
            change["kind"],
            change["sender"],
            change["receiver"],
            _format_channel_change(change["before"]) or change["before_status"],
            _format_channel_change(change["after"]) or "uncoupled",
            _format_impact(change["after"] or change["before"]),
        )
        for change in page["items"]
    )
    headers = ("kind", "sender", "receiver", f"in sweep {page['since']}", "after", "impact")
    print_table(headers, rows, f"Nothing changed since sweep {page['since']}.")
    _print_page_footer(page)


def print_history(page: Document) -> None:
    rows = (
        (
            entry["sweep_id"],
            format_time(entry["finished_at"]),
            entry["pair"]["status"],
            entry["pair"]["reason"],
            _format_channel_change(entry["pair"]["verdict"]),
        )
        for entry in page["items"]
    )
    print_table(("sweep", "finished", "status", "reason", "change"), rows, "No finished sweep has this pair.")
    _print_page_footer(page)


def _print_coupling_table(verdicts: list[Document], empty_message: str) -> None:
    rows = (
        (
            verdict["sender"],
            format_setpoints(verdict["push_values"]),
            verdict["receiver"],
            verdict["channel"],
            _format_change(verdict),
            _format_impact(verdict),
            f"{verdict['sweep_id']} (outdated)" if verdict["is_outdated"] else verdict["sweep_id"],
        )
        for verdict in verdicts
    )
    print_table(("sender", "push", "receiver", "channel", "change", "impact", "sweep"), rows, empty_message)


def _print_pair_table(pairs: list[Document]) -> None:
    rows = ([pair[name] for name in ("sender", "receiver", "status", "is_open", "reason")] for pair in pairs)
    print_table(("sender", "receiver", "status", "being measured", "reason"), rows, "No pair matches.")


def _print_page_footer(page: Document) -> None:
    if page["next_cursor"]:
        total = f" of {page['total_count']}" if page["total_count"] else ""
        print(f"\nThe first {len(page['items'])}{total} rows; --limit 0 shows all.")


def _print_trace(trace: Document) -> None:
    """Plot one character per reading above a mark for each reading within a push window."""
    values = [value for value in trace["readings"] if value is not None]
    low, high = min(values, default=0.0), max(values, default=0.0)
    scale = (len(_PLOT_LEVELS) - 1) / (high - low or 1)
    levels = "".join(" " if x is None else _PLOT_LEVELS[round((x - low) * scale)] for x in trace["readings"])
    pushes = "".join(
        "^" if any(start <= time < end for start, end in trace["push_windows"]) else " "
        for time in trace["times"]
    )
    print(f"\nConfirmation under token {trace['token']}: readings from {low:.6g} to {high:.6g}")
    for start in range(0, len(levels), _PLOT_WIDTH):
        print("reading", levels[start : start + _PLOT_WIDTH])
        print("push   ", pushes[start : start + _PLOT_WIDTH].rstrip())


def _format_change(verdict: Document) -> str:
    percent = "" if verdict["percent"] is None else f" ({_format_signed(verdict['percent'], 2)}%)"
    return f"{_format_signed(verdict['effect'], 3)} {verdict['unit']}".strip() + percent


def _format_signed(value: float, digit_count: int) -> str:
    return f"{float(f'{value:.{digit_count}g}'):+.10g}"


def _format_channel_change(verdict: Document | None) -> str | None:
    return f"{verdict['channel']} {_format_change(verdict)}" if verdict and verdict["coupled"] else None


def _format_impact(verdict: Document) -> str:
    return {True: "harmful", False: "helpful", None: "no goal"}[verdict["harmful"]]
