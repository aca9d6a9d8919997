"""Runs seeded fault schedules in parallel. Exits with status 1 if any breaks an invariant."""

import argparse
import json
import os
import sys
import time
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from threadpoolctl import threadpool_limits

from vantra.detection.analysis import compile_detector
from vantra.fleet.model import Settings
from vantra.planning.rounds.planner import compile_planner
from vantra.simulation.faults.invariants import Violation
from vantra.simulation.faults.runner import run_schedule
from vantra.simulation.faults.schedule import (
    FaultSchedule,
    add_data_groups,
    add_investigations,
    generate_change_schedule,
    generate_partitioned_schedule,
    generate_readback_schedule,
    generate_safety_schedule,
    generate_schedule,
)
from vantra.simulation.scoring import exceeds_rate

POOLED_COUNTS = ("false_detections", "uncoupled_pairs", "misses", "relevant_pairs")


def run_seed(
    generate: Callable[[int], FaultSchedule],
    is_scripted: bool,
    has_groups: bool,
    has_investigations: bool,
    seed: int,
) -> tuple[list[Violation], Counter[str]]:
    try:
        schedule = add_data_groups(generate(seed)) if has_groups else generate(seed)
        schedule = add_investigations(schedule) if has_investigations else schedule
        result = run_schedule(schedule, uses_scripted_detector=is_scripted)
    except Exception:
        return [Violation("exception", traceback.format_exc())], Counter()
    counts = Counter({name: getattr(result.score, name) for name in POOLED_COUNTS})
    counts.update(f"faults.{fault.kind}" for fault in result.history.faults)
    counts.update(f"faults.{kind}" for kind in result.history.safety_faults)
    changes = zip(result.history.fleet_changes, result.history.change_steps, strict=True)
    counts.update(f"changes.{name}" for (row, _), step in changes for name in (row.kind, f"in_{step}"))
    counts.update({f"voids.{reason}": count for reason, count in result.sweep.progress.voids.items()})
    counts.update(leases=len(result.history.grants), map_reads=len(result.history.map_reads))
    counts.update(concurrent_rounds=result.history.round_overlaps.concurrent_count)
    counts.update(preempted_rounds=len(result.history.round_overlaps.preempted_keys))
    counts.update(owner_failovers=result.history.round_overlaps.owners.failover_count)
    return result.violations, counts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=10_000)
    parser.add_argument("--processes", type=int, default=os.cpu_count())
    variants = parser.add_mutually_exclusive_group()
    variants.add_argument("--safety", action="store_true", help="Run the safety schedules instead.")
    variants.add_argument("--readback", action="store_true", help="Add slow and failing read-backs.")
    variants.add_argument("--changes", action="store_true", help="Add fleet changes.")
    variants.add_argument("--partitions", action="store_true", help="Use tiny partitions, with failovers.")
    parser.add_argument("--groups", action="store_true", help="Add data groups and their outages.")
    parser.add_argument("--investigations", action="store_true", help="Add investigations to the sweep.")
    parser.add_argument("--scripted-detector", action="store_true", help="Faster, and has no error rates.")
    arguments = parser.parse_args()
    generate = generate_readback_schedule if arguments.readback else generate_schedule
    generate = generate_safety_schedule if arguments.safety else generate
    generate = generate_change_schedule if arguments.changes else generate
    generate = generate_partitioned_schedule if arguments.partitions else generate
    threadpool_limits(1)
    compile_detector()
    compile_planner()
    started_at, totals = time.monotonic(), Counter(schedules=arguments.count, failed_schedules=0)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    run = partial(run_seed, generate, arguments.scripted_detector, arguments.groups, arguments.investigations)
    with ProcessPoolExecutor(arguments.processes) as pool:
        for seed, (violations, counts) in zip(seeds, pool.map(run, seeds), strict=True):
            totals.update(counts, failed_schedules=bool(violations))
            for check, detail in {v.check: v.detail for v in reversed(violations)}.items():
                totals[f"violations.{check}"] += 1
                print(f"seed {seed}: {check}: {detail}", flush=True)
    print(json.dumps({"seconds": round(time.monotonic() - started_at), **totals}, indent=2, sort_keys=True))
    settings = Settings()
    return bool(
        totals["failed_schedules"]
        or exceeds_rate(totals["false_detections"], totals["uncoupled_pairs"], settings.false_alarm_rate)
        # The safety schedules reduce amplitudes, and changes reduce ranges, at which a verdict claims less.
        or (
            not (arguments.safety or arguments.changes)
            and exceeds_rate(totals["misses"], totals["relevant_pairs"], 1 - settings.detection_probability)
        )
    )


if __name__ == "__main__":
    sys.exit(main())
