"""Measures error rates on random combinations of lag, noise, sensor faults, disturbances and limits.

A combination's number determines it. Give one that stands out more --fleets, to tell a defect from chance.
"""

import argparse
import random
import sys
from collections import Counter

from false_alarms import run_fleet
from sweep_runs import add_run_options, exceeds_error_rates, start_pool

from vantra.fleet.model import Settings
from vantra.simulation.scenario import ChannelModel, Disturbance
from vantra.simulation.signal_kinds import SignalKind

LOOP_COUNT = 14
COUPLED_FRACTION = 0.2
NOISE_TERMS = (
    {},
    {},
    {"ar_sigma": 0.7, "ar_seconds": 60},
    {"ar_sigma": 2, "ar_seconds": 200},
    {"walk_sigma": 0.3},
    {"tail_df": 3},
    {"cycle_amplitude": 4, "cycle_seconds": 600},
)
SENSOR_FAULTS = ({}, {}, {}, {"dropout": 0.2}, {"quantum": 2.5}, {"stuck_fraction": 0.15})
DISTURBANCES = (
    Disturbance("shared", "periodic", 200, 4, 45),
    Disturbance("shared", "burst", 1200, 10, 90),
    Disturbance("shared", "step", 1800, 6),
)
REGRESSION_NUMBERS = (1146, 1224)
COLUMNS = ("coupled", "cleared", "undecided_coupled", "uncoupled", "false", "undecided", "held_hours")


def draw_combination(number: int) -> tuple[dict, dict]:
    """Return the fields of a `ChannelModel`, and the other fields of its `SignalKind`."""
    choose = random.Random(number).choice
    time_constant = choose((0, 0, 6, 12, 25, 45, 90))
    model = {
        "own_gain": choose((25, 100, 1000)),
        "time_constant_seconds": time_constant,
        "delay_seconds": choose((0,) * 9 + (5, 20, 45)),
    }
    options = {
        "declared_lag_seconds": time_constant * choose((0, 0.5, 1, 1, 2.5)),
        "disturbances": choose(((), (choose(DISTURBANCES),))),
    }
    variants = (
        {"trial_periods": (5, 15, 30)},
        {"max_hold_seconds": max(600, 14 * time_constant)},
        {"strong_fraction": 0.1},
    )
    return model | choose(NOISE_TERMS) | choose(SENSOR_FAULTS), options | choose(({}, choose(variants)))


def run_combination(number: int, fleet_index: int, tuner_kind: str) -> Counter[str]:
    model, options = draw_combination(number)
    kind = SignalKind(ChannelModel(sigma=1, offset=100, **model), **options)
    seed = number + 1_000_000 * fleet_index
    return run_fleet(kind, Settings().false_alarm_rate, LOOP_COUNT, False, tuner_kind, seed, COUPLED_FRACTION)


def report_counts(name: object, counts: Counter[str], *details: object) -> bool:
    """Print a row, and return whether it exceeds a rate."""
    is_exceeded = exceeds_error_rates(Settings().false_alarm_rate, counts)
    result = "EXCEEDED" if is_exceeded else "ok"
    print(name, *(round(counts[column]) for column in COLUMNS), result, *details, sep=" | ", flush=True)
    return is_exceeded


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=0, help="The number of the first combination.")
    parser.add_argument("--count", type=int, default=400)
    parser.add_argument("--fleets", type=int, default=1, help="Fleets per combination.")
    parser.add_argument("--include", type=int, nargs="*", default=REGRESSION_NUMBERS, help="Further numbers.")
    add_run_options(parser)
    arguments = parser.parse_args()
    totals = Counter()
    with start_pool(arguments.processes) as pool:
        futures = {
            number: [
                pool.submit(run_combination, number, index, arguments.tuners)
                for index in range(arguments.fleets)
            ]
            for number in sorted(
                {*range(arguments.first, arguments.first + arguments.count), *arguments.include}
            )
        }
        print("number", *COLUMNS, "result", "model", "options", sep=" | ")
        for number, fleets in futures.items():
            counts = sum((future.result() for future in fleets), Counter())
            totals.update(counts)
            report_counts(number, counts, *draw_combination(number))
    return report_counts("all", totals)


if __name__ == "__main__":
    sys.exit(main())
