"""What the benchmarks of the error rates share: their options, their processes and one sweep."""

import argparse
import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from threadpoolctl import threadpool_limits

from vantra.detection.analysis import compile_detector
from vantra.fleet.model import Settings
from vantra.planning.rounds.planner import compile_planner
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.scenario import Scenario
from vantra.simulation.scoring import exceeds_rate, score_run
from vantra.simulation.signal_kinds import TUNER_KINDS, replace_tuners
from vantra.simulation.virtual.runner import run_simulation


def add_run_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--tuners", choices=TUNER_KINDS, default=TUNER_KINDS[0], help="Of every loop.")
    parser.add_argument("--processes", type=int, default=os.cpu_count())


def start_pool(process_count: int) -> ProcessPoolExecutor:
    threadpool_limits(1)
    compile_detector()
    compile_planner()
    return ProcessPoolExecutor(process_count)


def map_scenario(
    scenario: Scenario, tuner_kind: str, seed: int, sweep_type: type[IdealSweep] | None = IdealSweep
) -> tuple[dict, float]:
    """Return the verdicts by pair, and the held loop-hours.

    Without a `sweep_type`, and for reactive tuners, real agents and a coordinator run in virtual time.
    """
    scenario = replace_tuners(scenario, tuner_kind, seed)
    if sweep_type is None or scenario.plant.reactive_tuners:
        result = run_simulation(scenario, seed)
        verdicts = {(row.sender, row.receiver): row for row in result.verdicts}
        return verdicts, score_run(scenario, result.build_record()).held_loop_hours
    sweep = sweep_type(scenario, seed)
    sweep.can_align = True
    return sweep.run_rounds(), sweep.held_seconds / 3600


def exceeds_error_rates(false_alarm_rate: float, counts: Counter[str]) -> bool:
    return exceeds_rate(counts["false"], counts["uncoupled"], false_alarm_rate) or exceeds_rate(
        counts["missed"], counts["coupled"], 1 - Settings().detection_probability
    )
