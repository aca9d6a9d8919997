"""Measure the cost and the completeness of sweeps on varied fleets, against the fair bound.

python -m benchmarks.varied_fleets --first-seed 201 --count 32 --traces DIRECTORY
"""

import argparse
import functools
import os
import random
import statistics
from pathlib import Path
from typing import NamedTuple

from benchmarks.fair_bound import compute_fair_bound
from benchmarks.sweep_runs import start_pool
from benchmarks.sweep_series import ELAPSED_FRACTIONS, ForecastRecorder
from benchmarks.varied_generator import generate_varied_scenario
from vantra.fleet.topology import Topology
from vantra.simulation.dry_run import assume_plant, estimate_sweep
from vantra.simulation.scoring import Score, score_run
from vantra.simulation.virtual.runner import run_simulation

# A fleet with more of its pairs open gets a second sweep.
MAX_OPEN_FRACTION = 0.02


class FleetResult(NamedTuple):
    seed: int
    score: Score  # Of the first sweep.
    bound_multiple: float
    open_fractions: list[float]  # Of the pairs that no sweep has decided, after each sweep.
    forecast_ratios: list[float]  # Of the first sweep; see `ForecastRecorder.list_ratios`.
    estimate_ratio: float  # The held time of `vantra plan`, over that of the first sweep.


def measure_fleet(trace_directory: Path | None, is_plant_assumed: bool, seed: int) -> FleetResult:
    scenario = generate_varied_scenario(seed, trace_directory)
    topology = Topology(scenario.fleet)
    if is_plant_assumed:
        scenario = assume_plant(topology, random.Random(seed))
    recorder = ForecastRecorder()
    first = run_simulation(scenario, seed, on_progress=recorder.record_forecast)
    score = score_run(scenario, first.build_record())
    open_fractions = [score.pairs_without_verdict / score.candidate_pairs]
    if open_fractions[0] > MAX_OPEN_FRACTION:
        verdicts = [*first.verdicts, *run_simulation(scenario, seed, previous=first.snapshot).verdicts]
        open_fractions.append(1 - len({(x.sender, x.receiver) for x in verdicts}) / score.candidate_pairs)
    bound_multiple = score.held_loop_hours / compute_fair_bound(scenario)
    estimated_hours = sum(x.held_seconds for x in estimate_sweep(topology).loops.values()) / 3600
    ratios = recorder.list_ratios(first.sweep), estimated_hours / score.held_loop_hours
    return FleetResult(seed, score, bound_multiple, open_fractions, *ratios)


def print_fleet(result: FleetResult) -> None:
    score = result.score
    print(
        f"seed {result.seed}: {score.held_loop_hours:.0f} loop-hours, {result.bound_multiple:.2f} x bound,",
        f"in {score.sweep_hours:.0f} h; open {', '.join(f'{x:.1%}' for x in result.open_fractions)};",
        f"{score.misses} of {score.relevant_pairs} couplings not found; {score.false_detections} false;",
        f"vantra plan over the held time: {result.estimate_ratio:.2f};",
        f"expected over actual remaining time at {ELAPSED_FRACTIONS}: {result.forecast_ratios}",
        *score.violations,
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=32)
    parser.add_argument("--traces", type=Path, help="Recorded noise: *.dat files with one number per line.")
    parser.add_argument("--assumed-plant", action="store_true", help="Use the plant of vantra plan.")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    arguments, results = parser.parse_args(), []
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with start_pool(arguments.processes) as pool:
        measure_seed = functools.partial(measure_fleet, arguments.traces, arguments.assumed_plant)
        for result in pool.map(measure_seed, seeds):
            results.append(result)
            print_fleet(result)
    missed_fraction = sum(x.score.misses for x in results) / sum(x.score.relevant_pairs for x in results)
    open_counts = [sum(x.open_fractions[index] > MAX_OPEN_FRACTION for x in results) for index in (0, -1)]
    mean_multiple = statistics.geometric_mean(result.bound_multiple for result in results)
    print(f"cost over the bound, geometric mean: {mean_multiple:.2f}")
    print(f"couplings not found: {missed_fraction:.1%}")
    print(f"fleets over {MAX_OPEN_FRACTION:.0%} open after one sweep; after two:", *open_counts)


if __name__ == "__main__":
    main()
