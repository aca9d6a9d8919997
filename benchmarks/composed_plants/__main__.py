"""Sweeps plants that are composed at random from physical blocks. Exits with status 1 if it misses a target.

Run it as `python -m benchmarks.composed_plants` in the repository's root. docs/error-rates.md has the method.
"""

import argparse
import contextlib
import csv
import dataclasses
import os
import pprint
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import msgspec
from threadpoolctl import threadpool_limits

from benchmarks.composed_plants.blocks import STEP_SECONDS
from benchmarks.composed_plants.report import list_missed_targets, print_report
from benchmarks.composed_plants.scoring import Outcome, compute_true_harm, score_sweep
from benchmarks.composed_plants.sweep import BYSTANDER, LOOP_IDS, RECEIVER, SENDER, SweepResult, run_sweep
from benchmarks.composed_plants.truth import compose_plant
from vantra.simulation.virtual.event_loop import SimulationError


def run_seed(effect_range: tuple[float, float], seed: int) -> Outcome:
    started_at = time.process_time()
    plant, truth = compose_plant(seed, *effect_range)
    try:
        outcome = score_sweep(seed, plant, truth, run_sweep(plant, seed))
    except SimulationError as error:
        harm = compute_true_harm(plant, truth)
        outcome = Outcome(seed, plant.block_types, truth.compute_peak(), harm, "error", str(error))
    return dataclasses.replace(outcome, cpu_seconds=time.process_time() - started_at)


def describe_seed(effect_range: tuple[float, float], seed: int, trace_path: Path | None) -> None:
    plant, truth = compose_plant(seed, *effect_range)
    pprint.pp(plant, width=110)
    print(f"\nNoise unit: {truth.noise_unit:.4g}")
    for position, response in truth.responses.items():
        print(
            f"True change in each trial at {position:+g}:", *(f"{x:.4g}" for x in response.means), flush=True
        )
    result = run_sweep(plant, seed)
    for sender in (SENDER, BYSTANDER):
        view = msgspec.structs.replace(result.pairs[sender, RECEIVER], trace=None)
        print(f"\n{msgspec.json.encode(view).decode()}")
    print()
    pprint.pp(score_sweep(seed, plant, truth, result), width=110)
    if trace_path:
        save_trace(result, trace_path)


def save_trace(result: SweepResult, path: Path) -> None:
    modes, rows = dict.fromkeys(LOOP_IDS, "optimize"), sorted(result.actuations, key=lambda row: -row.time)
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["time", "reading", *modes])
        for step, reading in enumerate(result.readings):
            while rows and rows[-1].time <= step * STEP_SECONDS:
                row = rows.pop()
                modes[row.loop] = row.mode
            writer.writerow([step * STEP_SECONDS, reading, *modes.values()])


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=300)
    parser.add_argument("--seeds", type=int, nargs="+", help="Run these instead of a range.")
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    parser.add_argument(
        "--effects",
        type=float,
        nargs=2,
        default=(10.0, 300.0),
        metavar=("MIN", "MAX"),
        help="In noise units.",
    )
    parser.add_argument("--output", type=Path, help="Save each plant's outcome as a line of JSON.")
    parser.add_argument("--report", type=Path, nargs="+", help="Only report the outcomes in these files.")
    parser.add_argument(
        "--describe", type=int, metavar="SEED", help="Print one plant, its truth and its map."
    )
    parser.add_argument("--trace", type=Path, help="With --describe, save the readings and modes as CSV.")
    arguments = parser.parse_args()
    if not 0 < arguments.effects[0] < arguments.effects[1]:
        parser.error(f"--effects is {arguments.effects}: must be positive and increasing")
    return arguments


def run_seeds(arguments: argparse.Namespace) -> list[Outcome]:
    seeds = arguments.seeds or range(arguments.first_seed, arguments.first_seed + arguments.count)
    outcomes = []
    with (
        ProcessPoolExecutor(arguments.processes) as pool,
        arguments.output.open("wb", buffering=0) if arguments.output else contextlib.nullcontext() as file,
    ):
        for outcome in pool.map(partial(run_seed, arguments.effects), seeds):
            outcomes.append(outcome)
            if file:
                file.write(msgspec.json.encode(outcome) + b"\n")
    return outcomes


def main() -> int:
    arguments = parse_arguments()
    threadpool_limits(1)
    if arguments.describe is not None:
        describe_seed(arguments.effects, arguments.describe, arguments.trace)
        return 0
    if arguments.report:
        decoder = msgspec.json.Decoder(Outcome)
        outcomes = [
            outcome for path in arguments.report for outcome in decoder.decode_lines(path.read_bytes())
        ]
    else:
        outcomes = run_seeds(arguments)
    print_report(outcomes)
    return bool(list_missed_targets(outcomes))


if __name__ == "__main__":
    sys.exit(main())
