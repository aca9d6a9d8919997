"""Simulates consecutive sweeps of a scenario, and prints each one's cost and the error of its forecast."""

import argparse
from pathlib import Path

from vantra.protocol.sweeps import Sweep
from vantra.simulation.scenario import Scenario, load_scenario
from vantra.simulation.virtual.runner import run_simulation
from vantra.simulation.virtual.snapshot import StoreSnapshot

ELAPSED_FRACTIONS = (0.25, 0.35, 0.5, 0.65, 0.8, 0.92)


def measure_sweep(scenario: Scenario, seed: int, previous: StoreSnapshot | None) -> StoreSnapshot:
    expected_ends: dict[float, float] = {}

    def record_forecast(_: float, sweep: Sweep) -> None:
        if sweep.progress.counted_at and sweep.progress.expected_end_at:
            expected_ends[sweep.progress.counted_at] = sweep.progress.expected_end_at

    result = run_simulation(scenario, seed, previous=previous, on_progress=record_forecast)
    sweep, progress, ratios = result.sweep, result.sweep.progress, []
    for fraction in ELAPSED_FRACTIONS:
        now = sweep.started_at + fraction * progress.active_seconds
        if sweep.finished_at and (times := [time for time in expected_ends if time <= now]):
            ratios.append(round((expected_ends[max(times)] - now) / (sweep.finished_at - now), 2))
    print(
        f"sweep {sweep.id}: {progress.held_loop_hours:.0f} held loop-hours in "
        f"{progress.active_seconds / 3600:.1f} h, {progress.undecided_count} of {progress.pair_count} pairs "
        f"undecided; expected over actual remaining time at {ELAPSED_FRACTIONS}: {ratios}",
        flush=True,
    )
    return result.snapshot


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_directory", type=Path)
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--count", type=int, default=6)
    arguments = parser.parse_args()
    scenario, snapshot = load_scenario(arguments.scenario_directory), None
    for _ in range(arguments.count):
        snapshot = measure_sweep(scenario, arguments.seed, snapshot)


if __name__ == "__main__":
    main()
