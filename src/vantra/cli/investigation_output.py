"""Text output of investigations and findings."""

from collections.abc import Mapping, Sequence
from typing import Any

from vantra.cli.output import escape_text, format_sample, format_time, format_value, print_fields, print_table

Json = Mapping[str, Any]
RANKING_LENGTH = 5


def _format_effect(row: Json) -> str | None:
    if row["effect"] is None:
        return None
    subject = row["channel"] if row["moment"] == "mean" else f"standard deviation of {row['channel']}"
    error = f" ± {row['effect_error']:.2g}" if row.get("effect_error") else ""
    return f"{subject} {row['effect']:+.3g}{error} {row['unit']}".rstrip()


def _format_values(values: Mapping[str, float]) -> str:
    return " ".join(f"{name}={value:.4g}" for name, value in values.items())


def print_ranking(investigation: Json, length: int = RANKING_LENGTH) -> None:
    rows = [
        (
            rank,
            row["sender"],
            row["status"],
            f"{row['probability']:.0%}",
            _format_effect(row),
            _format_values(row["values"]) + "".join(f" with {x}" for x in row["partners"]),
            row["is_on_map"],
        )
        for rank, row in enumerate(investigation["ranking"][:length], 1)
    ]
    print_table(("rank", "sender", "status", "probability", "effect", "at", "on map"), rows)


def print_progress(investigation: Json) -> None:
    update_time = format_time(investigation["next_update_at"])
    print(escape_text(investigation["detail"]) + (f" Next result at {update_time}." if update_time else ""))


def describe_finding(finding: Json) -> str:
    senders = " together with ".join(
        f"{x} at {values}" if (values := _format_values(finding["sender_values"].get(x, {}))) else x
        for x in finding["senders"]
    )
    position = _format_values(finding["receiver_values"])
    receiver = finding["receiver"] + f" at {position}" * bool(position)
    parts = [f"{senders} -> {receiver}: {_format_effect(finding)}."]
    source = f"investigation {finding['investigation_id']}, {format_time(finding['found_at'])}"
    evidence = f"p <= {finding['p_value']:.2g}, {source}"
    if finding["method"] == "push":
        parts.append(f"Confirmed by randomized pushes ({evidence}).")
    else:
        parts.append(f"Found by returning it to neutral at random times, so this is no verdict ({evidence}).")
    if finding["unheld_loops"]:
        parts.append(f"It acts directly or through {format_sample(finding['unheld_loops'])}.")
    if finding["is_undeclared"]:
        parts.append("The fleet declares no resource for this path: add it to both loops.")
    return escape_text(" ".join(parts))


def _describe_suspect(receiver: str, suspect: Json) -> str:
    return escape_text(
        f"{suspect['sender']} -> {receiver}: {_format_effect(suspect)} in the screens after the sweep. "
        f"No randomized test has confirmed that: run `vantra investigate {receiver}`."
    )


def _describe_unexplained(receiver: str, channel: Json) -> str:
    if not channel["unexplained"]:
        return escape_text(
            f"{channel['channel']} of {receiver} had {channel['spike_count']} spikes while its neighbors "
            "optimized, far more often than in the sweep. No neighbor's trials explain them."
        )
    size = f"{format_value(channel['unexplained'])} {channel['unit']}".rstrip()
    return escape_text(
        f"Together, the neighbors add {size} (root mean square) to {channel['channel']} of {receiver}, "
        "which no pair explains."
    )


def _describe_excess_noise(receiver: str, excess: Json) -> str:
    noise, usual = (f"{excess[x]:.3g} {excess['unit']}".rstrip() for x in ("noise", "usual_noise"))
    subject = f"{excess['channel']} of {receiver}"
    if excess["basis"] == "operating_point":
        return escape_text(
            f"At its operating point, {subject} varies by {noise} while its neighbors optimize, against "
            f"{usual} in the sweep. No coupling explains that."
        )
    basis = "in earlier sweeps" if excess["basis"] == "earlier_sweeps" else "on similar channels"
    return escape_text(
        f"The noise on {subject} was {noise} in the sweep, against {usual} {basis}. Its uncoupled verdicts "
        "rule out only effects far above the usual noise. A loop on an undeclared resource may cause that."
    )


def print_findings(entries: Sequence[Json], empty_message: str = "") -> None:
    lines = [describe_finding(x) for entry in entries for x in entry["findings"]]
    lines += [
        _describe_unexplained(entry["receiver"], x)
        for entry in entries
        for x in entry["unexplained_channels"]
    ]
    lines += [
        _describe_excess_noise(entry["receiver"], x)
        for entry in entries
        for x in entry.get("excess_noise", ())
    ]
    lines += [_describe_suspect(entry["receiver"], x) for entry in entries for x in entry.get("suspects", ())]
    if lines or empty_message:
        print("\n".join(lines) or empty_message)


def print_findings_section(entries: Sequence[Json]) -> None:
    if entries:
        print("\nFound by investigations, under conditions that a sweep does not test:")
        print_findings(entries)


def print_investigation(investigation: Json) -> None:
    receiver, channels = investigation["request"]["loop"], investigation["channels"]
    round_count = investigation["round_count"]
    print_fields(
        {
            "Investigation": f"{investigation['id']} of {receiver}",
            "Neighbors": investigation["neighbor_count"],
            "State": investigation["outcome"] or investigation["state"],
            "Started": f"{format_time(investigation['started_at'])} by {investigation['started_by']}",
            "Finished": format_time(investigation["finished_at"]),
            "Cost": f"{investigation['held_loop_hours']:.1f} held loop-hours and "
            f"{investigation['pulse_count']} pulses in {round_count} round{'s' * (round_count != 1)}",
            "Noise": ", ".join(f"{x['channel']} {x['noise']:.3g} {x['unit']}".rstrip() for x in channels)
            or None,
            "Ruled out": ", ".join(
                f"{x['channel']} from {x['ruled_out_effect']:.3g} {x['unit']}".rstrip()
                for x in channels
                if x.get("ruled_out_effect") and investigation["outcome"] in ("no_cause", "incomplete")
            )
            or None,
            "Beyond guardrail": [x["channel"] for x in channels if x["is_beyond_guardrail"]] or None,
            "Not held": format_sample(investigation["unobserved_loops"]) or None,
        }
    )
    print()
    if investigation["outcome"] != "no_cause":
        print_ranking(investigation)
        print()
    print_progress(investigation)
    unexplained = [x for x in channels if x["unexplained"] and investigation["outcome"]]
    print_findings(
        [{"receiver": receiver, "findings": investigation["findings"], "unexplained_channels": unexplained}]
    )
    if investigation["outcome"] == "no_cause":
        print("A harm below the ruled-out size may be missed. If the noise is far above the usual,")
        print("a loop on an undeclared resource may cause it. Name that loop with --sender.")


def print_investigations(investigations: Sequence[Json]) -> None:
    rows = [
        (
            x["id"],
            x["request"]["loop"],
            x["outcome"] or x["state"],
            format_time(x["started_at"]),
            [sender for finding in x["findings"] for sender in finding["senders"]],
        )
        for x in investigations
    ]
    print_table(("id", "loop", "state", "started", "causes"), rows, "There are no investigations.")
