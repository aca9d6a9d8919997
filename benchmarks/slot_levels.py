"""Measures the level and the power of slots for each kind of signal. Exits with status 1 above the level.

A densely coupled fleet is screened once. Each run then draws a pass from that state, and the slots of half of
the senders do not reach the plant, so that a detection of their pairs is false.
"""

import argparse
import math
import os
import sys
from collections import Counter
from pathlib import Path
from unittest.mock import patch

from sweep_runs import start_pool

from vantra.detection.confirmation import cfar
from vantra.fleet.model import Settings
from vantra.planning.rounds import passes, planner
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.scenario import load_trace
from vantra.simulation.scoring import exceeds_rate
from vantra.simulation.signal_kinds import SIGNAL_KINDS, SignalKind, build_uniform_scenario

LOOP_COUNT, COUPLED_FRACTION, EFFECT = 16, 0.12, 4.0
SETTINGS = Settings(false_alarm_rate=0.05)  # Its balance allows a high level, which shows an excess early.
LOAN = 0.25
COLUMNS = ("null_slots", "false", "allowed", "carried", "coupled_slots", "detected")


def select_screening(fleet, demand, requests):
    return requests.select_rows(requests.cell_counts == 0)


class HalfNullSweep(IdealSweep):
    def is_null(self, sender: str) -> bool:
        return int(sender.split("-")[1]) % 2 == self._round_id % 2

    def list_applied_pulses(self, experiment):
        return () if experiment.slots and self.is_null(experiment.sender) else experiment.pulses


def measure_kind(kind: SignalKind, run_count: int, seed: int) -> Counter[str]:
    sweep = HalfNullSweep(
        build_uniform_scenario(kind, SETTINGS, LOOP_COUNT, COUPLED_FRACTION, EFFECT, seed), seed
    )
    with patch.object(planner, "select_due_requests", select_screening):
        while (plan := sweep.plan_round()) and not any(x.design for x in plan.experiments):
            sweep.analyze_holds(sweep.execute_round(plan))
    states, demands, counts = dict(sweep.states), dict(sweep._demands), Counter[str]()
    null_tokens, evaluate_edges, lend_budget = set(), cfar.evaluate_edges, planner.lend_budget

    def count_test(schedule, steps, effect, level, rng, *arguments, alternatives=None):
        result = evaluate_edges(schedule, steps, effect, level, rng, *arguments, alternatives=alternatives)
        if alternatives is not None and rng.bit_generator.seed_seq.entropy[0] in null_tokens:
            counts.update(null_slots=1, false=result.is_detection, allowed=level, carried=result.next_level)
        elif alternatives is not None:
            counts.update(coupled_slots=1, detected=result.is_detection)
        return result

    def lend_most(fleet, funds, requests):
        return lend_budget(fleet, type(funds)(funds.balance * 10, LOAN), requests)

    with (
        patch.object(cfar, "evaluate_edges", count_test),
        patch.object(planner, "lend_budget", lend_most),
        patch.object(passes, "MIN_LENGTH_RATIO", 0.0),
    ):
        for _ in range(run_count if plan else 0):
            plan = sweep.plan_round()
            if not any(x.slots for x in plan.experiments):
                continue
            results = [
                x for x in sweep.execute_round(plan) if x[1].round_index.holds[x[0].loop].confirmations
            ]
            null_tokens = {x.token for _, y in results for x in y.leases if sweep.is_null(x.sender)}
            sweep.analyze_holds(results)
            sweep.states, sweep._demands = dict(states), dict(demands)
    return counts


def report_counts(name: str, counts: Counter[str]) -> bool:
    """Print a row, and return whether it exceeds the level."""
    level = counts["allowed"] / counts["null_slots"] if counts["null_slots"] else 1.0
    is_exceeded = level < 1 and exceeds_rate(counts["false"], counts["null_slots"], level)
    print(
        name,
        *(math.floor(counts[x] + 0.5) for x in COLUMNS),
        "EXCEEDED" if is_exceeded else "ok",
        sep=" | ",
        flush=True,
    )
    return is_exceeded


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=100, help="Passes for each kind.")
    parser.add_argument("--kinds", nargs="*", choices=SIGNAL_KINDS, default=list(SIGNAL_KINDS))
    parser.add_argument("--traces", type=Path, help="A directory of *.dat files; each becomes a kind.")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    kinds = {name: SIGNAL_KINDS[name] for name in arguments.kinds}
    for path in sorted(arguments.traces.glob("*.dat")) if arguments.traces else ():
        kinds[path.stem] = SignalKind(trace=load_trace(path))
    totals, is_exceeded = Counter[str](), False
    print("kind", *COLUMNS, "result", sep=" | ")
    with start_pool(arguments.processes) as pool:
        futures = {x: pool.submit(measure_kind, y, arguments.runs, arguments.seed) for x, y in kinds.items()}
        for name, future in futures.items():
            totals.update(counts := future.result())
            is_exceeded |= report_counts(name, counts)
    return report_counts("all", totals) or is_exceeded


if __name__ == "__main__":
    sys.exit(main())
