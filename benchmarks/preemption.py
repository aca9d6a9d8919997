"""Count how much of a sweep's running round goes on when an investigation starts.

Each case investigates a random loop of a generated fleet, at a random time of a round that holds a neighbor.

    python -m benchmarks.preemption --loops 400 --rounds 12
"""

import argparse
import random
import statistics

from vantra.experiment.round_index import RoundIndex
from vantra.planning.sweeps.preemption import has_useful_remainder, select_preemption
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.ideal_sweep import IdealSweep

CASES_PER_ROUND = 20


def measure_kept_fraction(index: RoundIndex, rng: random.Random) -> float:
    """Return the fraction of the unfinished experiments that go on."""
    topology, plan = index.topology, index.plan
    now = rng.uniform(plan.start, max(x.lease_end for x in plan.experiments))
    locks = frozenset(topology.list_locks(rng.choice(plan.holds).loop))
    cancelled_ids = set(select_preemption(index, locks).experiment_ids)
    if not has_useful_remainder(index, cancelled_ids, now):
        return 0.0
    return statistics.fmean(x.id not in cancelled_ids for x in plan.experiments if x.lease_end > now)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loops", type=int, default=400)
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    scenario = generate_scenario(GeneratorOptions(loop_count=arguments.loops, seed=arguments.seed))
    sweep, rng, fractions = IdealSweep(scenario, arguments.seed), random.Random(arguments.seed), []
    for _ in range(arguments.rounds):
        if (plan := sweep.plan_round()) is None:
            break
        index = RoundIndex(sweep.topology, plan)
        kept = [measure_kept_fraction(index, rng) for _ in range(CASES_PER_ROUND * bool(plan.experiments))]
        print(f"round {plan.id}: {sum(map(bool, kept))} of {len(kept)} go on", flush=True)
        fractions += kept
        sweep.analyze_holds(sweep.execute_round(plan))
    print(
        f"{sum(map(bool, fractions))} of {len(fractions)} rounds go on,",
        f"with {statistics.fmean(fractions):.0%} of all unfinished experiments",
    )


if __name__ == "__main__":
    main()
