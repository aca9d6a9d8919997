"""Print where the real time of `measure_sweep.py --profile` went, until 90% of the pairs had finished.

summarize_messages.py and the last line of sweep/service.jsonl have the latencies of single requests.
"""

import argparse
import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

import msgspec
from summarize_plant_time import PlanRow, compute_percentages, compute_quantiles, load_decisions, load_plans
from summarize_sweep import read_rows as read_json_rows

from vantra.simulation.run_record import read_rows

COUNTERS = ("user_seconds", "system_seconds", "queue_seconds", "written_bytes")


class Message(msgspec.Struct, frozen=True):
    type: str = ""
    round_id: int = 0
    service_time: float = 0.0


class Row(msgspec.Struct):
    time: float
    loop: str
    message: Message = Message()
    endpoint: str = ""


class MessageTimes:
    """The service times at which the agents received each round's messages."""

    def __init__(self, directory: Path) -> None:
        rows = [row for path in directory.glob("state/*.messages.jsonl") for row in read_rows(path, Row)]
        replies = (row for row in rows if row.message.type == "ClockReply")
        offset = statistics.median(row.message.service_time - row.time for row in replies)
        self.assignments: dict[int, list[float]] = defaultdict(list)
        self.analyses: dict[int, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))  # By node.
        endpoints = {}
        for row in rows:
            if row.endpoint:
                endpoints[row.loop] = row.endpoint
            elif row.message.type == "Assignment":
                self.assignments[row.message.round_id].append(row.time + offset)
            elif row.message.type == "ObservationProcessed":
                self.analyses[row.message.round_id][endpoints[row.loop]].append(row.time + offset)
        self.agent_counts = Counter(endpoints.values())


def summarize_round_phases(plans: list[PlanRow], times: MessageTimes, speed: float) -> dict[str, Any]:
    """Return medians over the rounds, in real seconds."""
    phases = defaultdict(list)
    for plan in (row.plan for row in plans):
        assignments, analyses = times.assignments[plan.id], times.analyses[plan.id]
        node_ends = {node: max(values) for node, values in analyses.items()}
        durations = {
            "delivery_after_first_assignment": [x - min(assignments) for x in assignments],
            "assignment_until_start": [plan.start - min(assignments)],
            "holds": [x.end - plan.start for x in plan.holds],
            "analyses_after_end": [y - plan.end for x in analyses.values() for y in x],
            "nodes_after_end": [x - plan.end for x in node_ends.values()],
            **{f"{node}_after_end": [x - plan.end] for node, x in node_ends.items()},
        }
        if next_assignments := times.assignments.get(plan.id + 1):
            durations["planning"] = [min(next_assignments) - max(node_ends.values())]
        for name, values in durations.items():
            phases[name].append(compute_quantiles(x / speed for x in values))
    return {
        name: {key: round(statistics.median(x[key] for x in rows), 2) for key in rows[0]}
        for name, rows in sorted(phases.items())
    }


def summarize_machine(rows: list[dict[str, Any]], rounds: list[tuple[float, float]]) -> dict[str, Any]:
    """`rounds` are intervals of Unix time. A process that is not in the first of `rows` counts from 0."""
    processes = {key: value for row in rows for key, value in row["processes"].items()}
    totals, states = defaultdict(Counter), Counter[str]()
    for process_id, counters in processes.items():
        first = rows[0]["processes"].get(process_id, {})
        totals[counters["role"]].update({x: round(counters[x] - first.get(x, 0)) for x in COUNTERS})
    for row in rows[1:]:
        phase = "in_round" if any(start < row["time"] <= end for start, end in rounds) else "between_rounds"
        states.update({f"{state}_{phase}": count for state, count in row["states"].items()})
    return {
        "seconds": round(rows[-1]["time"] - rows[0]["time"]),
        "by_role": totals,
        "state_percentages": compute_percentages(dict(sorted(states.items()))),
        "sent_bytes": {name: x - rows[0]["sent_bytes"][name] for name, x in rows[-1]["sent_bytes"].items()},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="Of measure_sweep.py.")
    parser.add_argument("--speed", type=float, required=True, help="Of that run.")
    parser.add_argument("--fraction", type=float, default=0.9, help="Of the pairs; 1 is the whole sweep.")
    arguments = parser.parse_args()
    directory, speed = arguments.output_directory, arguments.speed
    plans, decisions, times = load_plans(directory), load_decisions(directory), MessageTimes(directory)
    # The monitor sees each plan up to one poll after its first assignment.
    offset = min(row.time - min(times.assignments[row.plan.id]) / speed for row in plans)
    end = decisions[round(arguments.fraction * (len(decisions) - 1))].finished_at
    plans = [row for row in plans if row.plan.start < end]
    rounds = [(row.plan.start / speed + offset, row.plan.end / speed + offset) for row in plans]
    machines = {}
    for path in sorted(directory.glob("*/threads.jsonl")):
        rows = read_json_rows(path.parent, path.name)
        rows = [row for row in rows if plans[0].time <= row["time"] <= end / speed + offset]
        machines[path.parent.name] = summarize_machine(rows, rounds)
    phases = summarize_round_phases(plans, times, speed)
    print(json.dumps({"agents": times.agent_counts, "round_phases": phases, "machines": machines}))


if __name__ == "__main__":
    main()
