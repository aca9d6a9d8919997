"""Simulates consecutive sweeps of a scenario, and prints each one's cost and the error of its forecast."""

import argparse
import math
from pathlib import Path

from vantra.protocol.sweeps import Sweep
from vantra.simulation.scenario import Scenario, load_scenario
from vantra.simulation.virtual.runner import run_simulation
from vantra.simulation.virtual.snapshot import StoreSnapshot

ELAPSED_FRACTIONS = (0.25, 0.35, 0.5, 0.65, 0.8, 0.92)


class ForecastRecorder:
    def __init__(self) -> None:
        self._expected_ends: dict[float, float] = {}

    def record_forecast(self, _: float, sweep: Sweep) -> None:
        if sweep.progress.counted_at and sweep.progress.expected_end_at:
            self._expected_ends[sweep.progress.counted_at] = sweep.progress.expected_end_at

    def list_ratios(self, sweep: Sweep) -> list[float]:
        """Return the expected over the actual remaining time at each of `ELAPSED_FRACTIONS`, or NaN."""
        ratios = []
        for fraction in ELAPSED_FRACTIONS:
            now, ratio = sweep.started_at + fraction * sweep.progress.active_seconds, math.nan
            if sweep.finished_at and (times := [time for time in self._expected_ends if time <= now]):
                ratio = (self._expected_ends[max(times)] - now) / (sweep.finished_at - now)
            ratios.append(round(ratio, 2))
        return ratios


def measure_sweep(scenario: Scenario, seed: int, previous: StoreSnapshot | None) -> StoreSnapshot:
    recorder = ForecastRecorder()
    result = run_simulation(scenario, seed, previous=previous, on_progress=recorder.record_forecast)
    sweep, progress, ratios = result.sweep, result.sweep.progress, recorder.list_ratios(result.sweep)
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
