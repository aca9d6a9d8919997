"""Print where the plant time of `measure_sweep.py --profile` or simulate_sweep.py went.

Hours count from the first round's start. Held hours and shares are from the plant's record; lock hours and
the rounds with a push are from the plans, so they include voided experiments. A pair is finished at its last
verdict, and a loop or resource with the last of its pairs.
"""

import argparse
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from benchmarks.fair_bound import compute_loop_costs
from vantra.experiment.demand import compute_held_limit
from vantra.fleet.topology import Topology
from vantra.protocol.rounds import RoundPlan
from vantra.simulation.run_record import ACTUATIONS_FILE, VERDICTS_FILE, ActuationRow, read_rows
from vantra.simulation.scenario import load_scenario

SAMPLE_SECONDS = 5.0
LAST_PAIR_COUNT = 10
TAIL_FRACTION = 0.01
QUANTILES = {"50%": 0.5, "90%": 0.9, "99%": 0.99, "last": 1.0}

Mask = NDArray[np.bool_]


class PlanRow(msgspec.Struct):
    plan: RoundPlan
    time: float = 0.0  # Unix time, in a run on real processes.


class Decision(msgspec.Struct, gc=False):
    sender: str
    receiver: str
    coupled: bool
    channel: str
    decided_at: float
    revised_at: float | None = None

    @property
    def finished_at(self) -> float:
        return self.revised_at or self.decided_at


def load_plans(directory: Path) -> list[PlanRow]:
    return list(read_rows(next(directory.rglob("plans.jsonl")), PlanRow))


def load_decisions(directory: Path) -> list[Decision]:
    return sorted(read_rows(directory / "record" / VERDICTS_FILE, Decision), key=lambda x: x.finished_at)


def compute_quantiles(values: Iterable[float]) -> dict[str, float]:
    quantiles = np.quantile(list(values) or [0.0], list(QUANTILES.values()), method="inverted_cdf")
    return dict(zip(QUANTILES, quantiles.round(2).tolist(), strict=True))


def compute_percentages(totals: dict[str, float]) -> dict[str, float]:
    return {name: round(100 * value / sum(totals.values()), 1) for name, value in totals.items()}


def count_first_matches(masks: dict[str, Mask], default_name: str) -> dict[str, int]:
    """Count each sample for the first of `masks` that contains it, or else for `default_name`."""
    counts, is_left = {}, np.ones_like(next(iter(masks.values())))
    for name, mask in masks.items():
        counts[name] = int((mask & is_left).sum())
        is_left &= ~mask
    return counts | {default_name: int(is_left.sum())}


class SweepRun:
    """Its times are service time."""

    def __init__(self, directory: Path) -> None:
        self.scenario = load_scenario(directory / "scenario")
        self.topology = Topology(self.scenario.fleet)
        self.plans = [row.plan for row in load_plans(directory)]
        self.decisions = load_decisions(directory)
        self.start = self.plans[0].start
        self.experiments = [x for plan in self.plans for x in plan.experiments]
        self.members = defaultdict(list)
        for loop in self.scenario.fleet.loops:
            for resource in loop.resources:
                self.members[resource].append(loop.id)
        self.loop_ends: dict[str, float] = {}
        self.resource_ends: dict[str, float] = {}
        for decision in self.decisions:
            self.loop_ends[decision.sender] = self.loop_ends[decision.receiver] = decision.finished_at
            self.resource_ends |= dict.fromkeys(self.list_shared_resources(decision), decision.finished_at)
        self.intervals = self._load_intervals(directory / "record" / ACTUATIONS_FILE)

    def list_shared_resources(self, decision: Decision) -> list[str]:
        loops = self.topology.loops
        return [x for x in loops[decision.sender].resources if x in loops[decision.receiver].resources]

    def convert_to_hours(self, time: float) -> float:
        return round((time - self.start) / 3600, 2)

    def _load_intervals(self, path: Path) -> dict[tuple[str, str], list[tuple[float, float]]]:
        """Return the intervals by loop and mode. The first push aligns the plant's clock with the plans."""
        rows = sorted(read_rows(path, ActuationRow), key=lambda row: row.time)
        offset = min(x.start for x in self.experiments) - next(x.time for x in rows if x.mode == "push")
        intervals, previous_rows = defaultdict(list), dict[str, ActuationRow]()
        for row in rows:
            if previous := previous_rows.get(row.loop):
                intervals[row.loop, previous.mode].append((previous.time + offset, row.time + offset))
            previous_rows[row.loop] = row
        return intervals


def summarize_limits(run: SweepRun) -> dict[str, Any]:
    """The limit is the largest of the fair bound's three durations. `measured` has those of this run."""
    settings = run.topology.settings
    costs, lease_seconds = compute_loop_costs(run.scenario), Counter[str]()
    resource = max(run.members, key=lambda x: sum(costs[y].lock_seconds for y in run.members[x]))
    member_ids, seconds_by_kind, pushed_probes = set(run.members[resource]), Counter[str](), set()
    for experiment in run.experiments:
        seconds = experiment.lease_end - experiment.lease_start
        lease_seconds[experiment.sender] += seconds
        probes = {(experiment.sender, pulse.probe_index) for pulse in experiment.pulses}
        kind = "trains" if experiment.train else "retests" if probes <= pushed_probes else "first_looks"
        seconds_by_kind[kind] += seconds * (experiment.sender in member_ids)
        pushed_probes |= probes
    held_limit = compute_held_limit(run.topology)
    probe_count = sum(run.topology.loops[x].probe_count for x in member_ids)

    def summarize_costs(lock_seconds: dict[str, float], held_seconds: dict[str, float]) -> dict[str, Any]:
        longest = max(held_seconds.values())
        rest_seconds = (math.ceil(longest / settings.max_hold_seconds) - 1) * settings.min_rest_seconds
        return {
            "lock_hours": round(sum(lock_seconds[x] for x in member_ids) / 3600, 1),
            "most_held_loop_hours_with_rests": round((longest + rest_seconds) / 3600, 1),
            "hours_at_held_limit": round(sum(held_seconds.values()) / held_limit / 3600, 1),
            "held_loop_hours": round(sum(held_seconds.values()) / 3600),
        }

    measured_seconds = {
        x: sum(end - start for mode in ("hold", "push") for start, end in run.intervals[x, mode])
        for x in costs
    }
    return {
        "busiest_resource": {"id": resource, "members": len(member_ids), "probes": probe_count},
        "measured_lock_hours": {kind: round(x / 3600, 1) for kind, x in seconds_by_kind.items()},
        "fair_bound": summarize_costs(
            {x: cost.lock_seconds for x, cost in costs.items()},
            {x: cost.held_seconds for x, cost in costs.items()},
        ),
        "measured": summarize_costs(lease_seconds, measured_seconds),
    }


def summarize_phases(run: SweepRun) -> dict[str, dict[str, float]]:
    first_pushes: dict[tuple[str, int], float] = {}
    for experiment in run.experiments:
        for pulse in experiment.pulses:
            first_pushes.setdefault((experiment.sender, pulse.probe_index), pulse.end)
    phases = {
        "first_push_of_probes": first_pushes.values(),
        "pairs_cleared": [x.decided_at for x in run.decisions if not x.coupled],
        "pairs_confirmed": [x.decided_at for x in run.decisions if x.coupled],
        "couplings_sized": [x.finished_at for x in run.decisions if x.coupled],
        "pairs": [x.finished_at for x in run.decisions],
        "loops": run.loop_ends.values(),
        "resources": run.resource_ends.values(),
    }
    return {name: compute_quantiles(map(run.convert_to_hours, times)) for name, times in phases.items()}


def summarize_shares(run: SweepRun) -> dict[str, dict[str, float]]:
    """Return percentages of the time until 90% of the resources had finished."""
    end = run.start + 3600 * compute_quantiles(map(run.convert_to_hours, run.resource_ends.values()))["90%"]
    times, rest_seconds = np.arange(run.start, end, SAMPLE_SECONDS), run.topology.settings.min_rest_seconds

    def build_mask(intervals: Iterable[tuple[float, float]]) -> Mask:
        mask = np.zeros(len(times), bool)
        for first, last in np.searchsorted(times, list(intervals)):
            mask[first:last] = True
        return mask

    in_round = build_mask((x.start, x.end) for x in run.plans)
    in_rest = build_mask((x.end, x.end + rest_seconds) for x in run.plans)
    rounds_by_sender = defaultdict(set)
    for plan in run.plans:
        for experiment in plan.experiments:
            rounds_by_sender[experiment.sender].add((plan.start, plan.end))
    resource_counts, loop_counts, pushes = Counter[str](), Counter[str](), {}
    for resource, loop_ids in run.members.items():
        pushes[resource] = build_mask(y for x in loop_ids for y in run.intervals[x, "push"])
        masks = {
            "finished": times > run.resource_ends.get(resource, -math.inf),
            "push": pushes[resource],
            "neutral_in_round": build_mask(set().union(*(rounds_by_sender[x] for x in loop_ids))),
            "round_without_own_experiment": in_round,
            "rest_between_rounds": in_rest,
        }
        resource_counts.update(count_first_matches(masks, "between_rounds_after_rest"))
    for loop in run.scenario.fleet.loops:
        holds = run.intervals[loop.id, "hold"]
        is_held = build_mask(holds)
        masks = {
            "push": build_mask(run.intervals[loop.id, "push"]),
            "held_for_push": is_held & np.any([pushes[x] for x in loop.resources], axis=0),
            "held_without_push": is_held,
            "finished": times > run.loop_ends.get(loop.id, -math.inf),
            "rest": build_mask((last, last + rest_seconds) for _, last in holds),
        }
        loop_counts.update(count_first_matches(masks, "optimizing_with_open_pairs"))
    return {"resources": compute_percentages(resource_counts), "loops": compute_percentages(loop_counts)}


def summarize_rounds(run: SweepRun) -> list[dict[str, float]]:
    finish_times = [x.finished_at for x in run.decisions]
    return [
        {
            "hour": run.convert_to_hours(plan.start),
            "minutes": round((plan.end - plan.start) / 60),
            "open_pairs": len(finish_times) - int(np.searchsorted(finish_times, plan.start)),
            "holds": len(plan.holds),
            "screening_experiments": sum(not x.train for x in plan.experiments),
            "trains": sum(bool(x.train) for x in plan.experiments),
        }
        for plan in run.plans
    ]


def summarize_tail(run: SweepRun) -> dict[str, Any]:
    """Compare the last `TAIL_FRACTION` of the pairs with all of them."""
    starts_by_sender = defaultdict(set)
    for plan in run.plans:
        for experiment in plan.experiments:
            starts_by_sender[experiment.sender].add(plan.start)

    def summarize_pairs(decisions: list[Decision]) -> dict[str, float]:
        starts = [sorted(y for y in starts_by_sender[x.sender] if y < x.finished_at) for x in decisions]
        sizes = [max(len(run.members[y]) for y in run.list_shared_resources(x)) for x in decisions]
        gaps = [np.diff([run.start, *x]).max() / 3600 for x in starts]
        return {
            "count": len(decisions),
            "coupled_count": sum(x.coupled for x in decisions),
            "median_member_count": float(np.median(sizes)),
            "median_rounds_with_push": float(np.median([len(x) for x in starts])),
            "median_longest_hours_without_push": round(float(np.median(gaps)), 1),
        }

    count = math.ceil(TAIL_FRACTION * len(run.decisions))
    return {"all": summarize_pairs(run.decisions), "last": summarize_pairs(run.decisions[-count:])}


def describe_pair(run: SweepRun, decision: Decision) -> dict[str, Any]:
    experiments = [x for x in run.experiments if x.sender == decision.sender]
    channel = run.scenario.plant.channels[decision.receiver][decision.channel]
    return {
        "pair": [decision.sender, decision.receiver],
        "coupled": decision.coupled,
        "decided_hour": run.convert_to_hours(decision.decided_at),
        "finished_hour": run.convert_to_hours(decision.finished_at),
        "member_counts": {x: len(run.members[x]) for x in run.list_shared_resources(decision)},
        "time_constant_seconds": channel.time_constant_seconds,
        "screening_hours": [run.convert_to_hours(x.start) for x in experiments if not x.train],
        "train_hours": [run.convert_to_hours(x.start) for x in experiments if x.train],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="Of the run.")
    run = SweepRun(parser.parse_args().output_directory)
    summary = {
        "limits": summarize_limits(run),
        "phases": summarize_phases(run),
        "shares": summarize_shares(run),
        "resources": [
            {"id": x, "members": len(run.members[x]), "hour": run.convert_to_hours(end)}
            for x, end in sorted(run.resource_ends.items(), key=lambda item: item[1])
        ],
        "rounds": summarize_rounds(run),
        "tail": summarize_tail(run),
        "last_pairs": [describe_pair(run, x) for x in run.decisions[-LAST_PAIR_COUNT:]],
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
