"""The figures of a set of outcomes, and the targets that they must meet."""

import statistics
from collections import Counter
from collections.abc import Callable, Sequence

from benchmarks.composed_plants.blocks import BLOCK_TYPES
from benchmarks.composed_plants.scoring import Outcome
from vantra.fleet.model import Settings
from vantra.simulation.scoring import exceeds_rate

MAX_CLEARED_FRACTION = 0.01
MIN_COUPLED_FRACTION = 0.85
MIN_RIGHT_SIZE_FRACTION = 0.9
LARGE_HARM = 10.0  # In noise units.
COLUMNS = ("plants", "coupled", "undecided", "cleared", "hidden harms", "right sizes", "false detections")


def hides_harm(outcome: Outcome, min_harm: float = LARGE_HARM) -> bool:
    return outcome.is_only_helpful and outcome.true_harm >= min_harm


def list_size_matches(outcomes: Sequence[Outcome]) -> list[bool]:
    return [size.matches_push or size.matches_steady_state for x in outcomes for size in x.sizes]


def format_fraction(count: int, total: int) -> str:
    return f"{count} of {total} ({count / max(total, 1):.0%})"


def format_row(name: str, outcomes: Sequence[Outcome]) -> str:
    statuses, matches = Counter(x.status for x in outcomes), list_size_matches(outcomes)
    cells = (
        name,
        len(outcomes),
        *(f"{statuses[x]} ({statuses[x] / max(len(outcomes), 1):.0%})" for x in COLUMNS[1:4]),
        sum(map(hides_harm, outcomes)),
        format_fraction(sum(matches), len(matches)),
        sum(x.false_detection_count for x in outcomes),
    )
    return f"| {' | '.join(map(str, cells))} |"


def list_missed_targets(outcomes: Sequence[Outcome]) -> list[str]:
    statuses, matches = Counter(x.status for x in outcomes), list_size_matches(outcomes)
    false_count = sum(x.false_detection_count for x in outcomes)
    uncoupled_count = sum(x.uncoupled_count for x in outcomes)
    checks = {
        "errors": statuses["error"] > 0,
        "cleared": statuses["cleared"] > MAX_CLEARED_FRACTION * len(outcomes),
        "coupled": statuses["coupled"] < MIN_COUPLED_FRACTION * len(outcomes),
        "hidden harms": any(map(hides_harm, outcomes)),
        "right sizes": sum(matches) < MIN_RIGHT_SIZE_FRACTION * len(matches),
        "false detections": exceeds_rate(false_count, uncoupled_count, Settings().false_alarm_rate),
    }
    return [name for name, is_missed in checks.items() if is_missed]


def print_report(outcomes: Sequence[Outcome]) -> None:
    """A plant counts in the row of each type of block that it has."""

    def list_seeds(predicate: Callable[[Outcome], object]) -> list[int]:
        return [outcome.seed for outcome in outcomes if predicate(outcome)]

    print(f"| block | {' | '.join(COLUMNS)} |\n|{' --- |' * (len(COLUMNS) + 1)}")
    for name in BLOCK_TYPES:
        print(format_row(name, [x for x in outcomes if name in x.block_types]))
    print(format_row("one block", [x for x in outcomes if len(x.block_types) == 1]))
    print(format_row("all", outcomes), end="\n\n")
    sizes = [size for outcome in outcomes for size in outcome.sizes]
    for label, value in {
        "Reasons of undecided pairs": dict(Counter(x.reason for x in outcomes if x.status == "undecided")),
        "Uncoupled sender on the same channel": dict(Counter(x.bystander_status for x in outcomes)),
        "Uncoupled pairs": sum(x.uncoupled_count for x in outcomes),
        "Sizes that match the steady state": format_fraction(
            sum(x.matches_steady_state for x in sizes), len(sizes)
        ),
        "Median sweep hours": round(statistics.median(x.sweep_hours for x in outcomes), 1),
        "Mean held loop-hours": round(statistics.mean(x.held_loop_hours for x in outcomes), 1),
        "CPU minutes": round(sum(x.cpu_seconds for x in outcomes) / 60, 1),
        "Cleared seeds": list_seeds(lambda x: x.status == "cleared"),
        "Seeds with a hidden harm": list_seeds(hides_harm),
        "Seeds with a hidden harm of min_effect": list_seeds(lambda x: hides_harm(x, Settings().min_effect)),
        "Seeds with a false detection": list_seeds(lambda x: x.false_detection_count),
        "Seeds with a wrong size": list_seeds(lambda x: not all(list_size_matches([x]))),
        "Undecided seeds": list_seeds(lambda x: x.status == "undecided"),
        "Seeds with an error": list_seeds(lambda x: x.status == "error"),
        "Missed targets": ", ".join(list_missed_targets(outcomes)) or "none",
    }.items():
        print(f"{label}: {value}")
