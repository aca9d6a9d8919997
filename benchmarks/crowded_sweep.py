"""Runs an ideal sweep of a scenario with its analyses on several cores, and prints its progress by round.

It serves resources of hundreds of members, whose whole simulation would take a day on one core.
"""

import argparse
import multiprocessing
import os
from collections import Counter
from pathlib import Path

from threadpoolctl import threadpool_limits

from vantra.detection.analysis import analyze_hold, compile_detector
from vantra.protocol.rounds import Experiment, RoundPlan
from vantra.protocol.sweeps import DEFAULT_DEADLINE_SECONDS
from vantra.simulation.ground_truth import compute_true_effects
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.scenario import load_scenario

_pending_holds = []  # The arguments of `analyze_hold`. Forked processes inherit them without a copy.


def analyze_pending_hold(index: int):
    analysis = analyze_hold(*_pending_holds[index])
    return analysis.state, analysis.demand


class ParallelSweep(IdealSweep):
    process_count = 1

    def analyze_holds(self, results) -> None:
        _pending_holds[:] = [(self.states[x.loop], x, context) for x, context in results]
        with multiprocessing.get_context("fork").Pool(self.process_count) as pool:
            for state, demand in pool.imap_unordered(analyze_pending_hold, range(len(results))):
                self.states[state.receiver], self._demands[state.receiver] = state, demand


def classify_experiment(experiment: Experiment) -> str:
    if experiment.train:
        return "aligned trains" if experiment.aligned_loops else "other trains"
    return "pulses"


def sum_lock_hours(plan: RoundPlan, previous_end: float, gap_seconds: float) -> Counter[str]:
    """Divide the time since `previous_end`. All senders must share one lock, as with `--single-feed`."""
    seconds = Counter({"between rounds": plan.start - previous_end})
    for experiment in (x for x in plan.experiments if not x.slots):
        seconds[classify_experiment(experiment)] += (
            experiment.lease_end - experiment.lease_start + gap_seconds
        )
    seconds["passes"] = sum(x.end - x.start for x in {x.slots for x in plan.experiments if x.slots})
    seconds["idle within rounds"] = plan.end - previous_end - seconds.total()
    return Counter({name: value / 3600 for name, value in seconds.items()})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument("--no-alignment", action="store_true", help="All bystanders of a train hold.")
    arguments = parser.parse_args()
    threadpool_limits(1)
    compile_detector()
    scenario = load_scenario(arguments.scenario_directory)
    sweep, truth = ParallelSweep(scenario, arguments.seed), compute_true_effects(scenario)
    sweep.process_count, sweep.can_align = arguments.processes, not arguments.no_alignment
    expected = {pair for pair, x in truth.items() if x.noise_units >= scenario.fleet.settings.min_effect}
    hours_by_rule, lock_hours = Counter[str](), Counter[str]()
    while (plan := sweep.plan_round()) and plan.end < DEFAULT_DEADLINE_SECONDS:
        lock_hours.update(sum_lock_hours(plan, sweep.time, scenario.fleet.settings.trial_seconds))
        sweep.analyze_holds(sweep.execute_round(plan))
        hours_by_rule.update({rule: sum(x.values()) / 3600 for rule, x in plan.planned_seconds.items()})
        coupled = {(x.sender, x.receiver) for y in sweep.states.values() for x in y.verdicts if x.coupled}
        print(
            f"hour {sweep.time / 3600:.1f}: {sweep.held_seconds / 3600:.0f} loop-hours, "
            f"{sum(len(x.open_senders) for x in sweep.states.values())} open pairs, "
            f"{len(coupled & expected)} of {len(expected)} couplings, {len(coupled - truth.keys())} false, "
            f"{sum(bool(x.train) for x in plan.experiments)} trains, "
            f"{sum(bool(x.slots) for x in plan.experiments)} slots",
            flush=True,
        )
    print("held loop-hours:", {rule: round(hours) for rule, hours in hours_by_rule.most_common()})
    print("hours of the lock:", {name: round(hours, 1) for name, hours in lock_hours.most_common()})


if __name__ == "__main__":
    main()
