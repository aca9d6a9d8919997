"""Measures misses, cost and sizing for each case of the detection contract.

A factor multiplies the smallest effect that the case must find. Exits with status 1 if a row exceeds the
false-alarm or miss rate, leaves a pair undecided, or costs more than twice what its first factor does.
"""

import argparse
import sys
import time
from collections import Counter

from sweep_runs import add_run_options, exceeds_error_rates, map_scenario, start_pool

from vantra.fleet.model import Settings
from vantra.simulation.contract_cases import CONTRACT_CASES, build_case_scenario, count_outcomes
from vantra.simulation.ideal_sweep import IdealSweep

MAX_COST_RATIO = 2.0
COLUMNS = (
    "coupled",
    "missed",
    "missized",
    "beyond_two_errors",
    "uncoupled",
    "false",
    "undecided",
    "cpu_seconds",
)


def run_case(name: str, factor: float, seed: int, arguments: argparse.Namespace) -> Counter[str]:
    started_at = time.process_time()
    scenario, couplings = build_case_scenario(CONTRACT_CASES[name], factor, arguments.resources, seed)
    verdicts, held_hours = map_scenario(
        scenario, arguments.tuners, seed, None if arguments.agents else IdealSweep
    )
    counts = count_outcomes(scenario, couplings, verdicts)
    counts.update(
        loops=len(scenario.fleet.loops), held_hours=held_hours, cpu_seconds=time.process_time() - started_at
    )
    return counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CONTRACT_CASES, default=list(CONTRACT_CASES))
    parser.add_argument("--factors", type=float, nargs="+", default=[1, 3, 10])
    parser.add_argument("--fleets", type=int, default=10, help="Fleets per case and factor.")
    parser.add_argument("--resources", type=int, default=10, help="Resources per fleet.")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--agents", action="store_true", help="Run real agents and a coordinator.")
    add_run_options(parser)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.fleets)
    first_costs, has_failed = {}, False
    with start_pool(arguments.processes) as pool:
        futures = {
            (name, factor): [pool.submit(run_case, name, factor, seed, arguments) for seed in seeds]
            for name in arguments.cases
            for factor in arguments.factors
        }
        print("case", "factor", *COLUMNS, "hours_per_loop", "result", sep=" | ")
        for (name, factor), fleets in futures.items():
            counts = sum((future.result() for future in fleets), Counter())
            cost = counts["held_hours"] / counts["loops"]
            checks = {
                "EXCEEDED": exceeds_error_rates(Settings().false_alarm_rate, counts),
                "UNDECIDED": counts["undecided"],
                "COST": cost > MAX_COST_RATIO * first_costs.setdefault(name, cost),
            }
            has_failed |= any(checks.values())
            result = " ".join(filter(checks.get, checks)) or "ok"
            print(
                name,
                factor,
                *(round(counts[x]) for x in COLUMNS),
                f"{cost:.2f}",
                result,
                sep=" | ",
                flush=True,
            )
    return has_failed


if __name__ == "__main__":
    sys.exit(main())
