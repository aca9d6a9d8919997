"""Map fleets of 8 loops whose step responses are not of first order."""

import argparse
import statistics
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import numpy as np

from tests.detection.linear_plant import STEP_RESPONSES, create_sweep
from vantra.fleet.model import Channel
from vantra.protocol.sweeps import DEFAULT_DEADLINE_SECONDS

# By name: the step response, and the number of trials over which the noise is averaged.
CASES = {name: (response, 1) for name, response in STEP_RESPONSES.items()} | {
    "third_order": (lambda t: 1 - np.exp(-t / 40) * (1 + t / 40 + (t / 40) ** 2 / 2), 1),
    "rate_1m": (lambda t: np.minimum(t / 60, 1), 4),
    "rate_5m": (STEP_RESPONSES["moving_average"], 20),
}
COUNT_COLUMNS = ("coupled", "cleared", "undecided", "false", "missized", "beyond_two_errors")


class FleetResult(NamedTuple):
    coupled: int
    cleared: int
    undecided: int
    false: int
    missized: int  # By over 25%.
    beyond_two_errors: int
    sweep_hours: float


def run_case(name: str, seed: int, arguments: argparse.Namespace) -> FleetResult:
    response, averaged_count = CASES[name]
    channels = (Channel("load", min_effect_absolute=arguments.min_effect_absolute),)
    sweep, gains = create_sweep([response] * 2, seed, arguments.gains, averaged_count, channels=channels)
    while sweep.time < DEFAULT_DEADLINE_SECONDS and (plan := sweep.plan_round()):
        sweep.analyze_holds(sweep.execute_round(plan))
    decided = [
        (verdict, gains[verdict.sender, verdict.receiver] * (-1) ** verdict.probe_index)
        for state in sweep.states.values()
        for verdict in state.verdicts
        if verdict.coupled or verdict.sender not in {*state.open_senders, *state.undecided}
    ]
    found = [(verdict, effect) for verdict, effect in decided if verdict.coupled and effect]
    return FleetResult(
        sum(map(bool, gains.values())),
        sum(bool(effect) and not verdict.coupled for verdict, effect in decided),
        len(gains) - len(decided),
        sum(verdict.coupled and not effect for verdict, effect in decided),
        sum(abs(verdict.effect / effect - 1) > 0.25 for verdict, effect in found),
        sum(abs(verdict.effect - effect) > 2 * verdict.effect_error for verdict, effect in found),
        sweep.time / 3600,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument(
        "--gains", type=float, nargs=2, default=[3, 12], help="In standard deviations of noise."
    )
    parser.add_argument("--min-effect-absolute", type=float)
    parser.add_argument("--fleets", type=int, default=6)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.fleets)
    with ProcessPoolExecutor(arguments.processes) as pool:
        futures = {x: [pool.submit(run_case, x, seed, arguments) for seed in seeds] for x in arguments.cases}
        print("case", *COUNT_COLUMNS, "median_hours", "max_hours", sep=" | ")
        for name, fleets in futures.items():
            results = [future.result() for future in fleets]
            counts = (sum(getattr(x, column) for x in results) for column in COUNT_COLUMNS)
            hours = [x.sweep_hours for x in results]
            print(name, *counts, round(statistics.median(hours)), round(max(hours)), sep=" | ", flush=True)


if __name__ == "__main__":
    main()
