"""Measures the CPU time of one partition owner's first plans, without a store or agents.

It does what an owner does between its record and its first saves, for its share of a generated fleet.
"""

import argparse
import gc
import json
import time
from collections.abc import Callable
from typing import Any, TypeVar

from vantra.coordinator.sweeps.component import Component
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.fleet.topology import Topology
from vantra.planning.rounds.planner import RoundRequest, compile_planner
from vantra.planning.sweeps import graph_cut
from vantra.planning.sweeps.ledger import LoopUsage, RoundUsage, SweepLedger
from vantra.planning.sweeps.ownership import distribute_partitions
from vantra.planning.sweeps.partitions import split_partitions
from vantra.simulation.generator import GeneratorOptions, generate_scenario

Result = TypeVar("Result")

HOLDS_PER_LOOP = 25  # In one sweep.


def build_ledger(topology: Topology) -> SweepLedger:
    """Return the ledger of a whole sweep, which every owner loads."""
    ledger, loops = SweepLedger(1), dict.fromkeys(topology.loops, LoopUsage(1800.0, 1800.0, 4, 1))
    for round_id in range(1, HOLDS_PER_LOOP + 1):
        ledger.add_round(RoundUsage(round_id, 1, 1800.0, loops=loops))
    return ledger


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loops", type=int, default=150_000)
    parser.add_argument("--owners", type=int, default=7)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    gc.disable()  # Full collections would dominate the timings.
    compile_planner()
    scenario = generate_scenario(GeneratorOptions(arguments.loops, arguments.seed))
    topology, seconds = Topology(scenario.fleet), dict[str, list[float]]()

    def measure_call(function: Callable[..., Result], *values: Any) -> Result:
        started_at, result = time.process_time(), function(*values)
        seconds.setdefault(function.__name__, []).append(round(time.process_time() - started_at, 2))
        return result

    options = graph_cut.DEFAULT_PARTITION_LOOP_COUNT, graph_cut.DEFAULT_MAX_CUT_FRACTION
    assignment = measure_call(graph_cut.assign_resources, topology, {}, *options)  # By the leader.
    process_ids = [str(index) for index in range(arguments.owners)]
    numbers = distribute_partitions(set(assignment.values()), process_ids, {})["0"]
    measure_call(build_ledger, topology)
    for name, partition in measure_call(split_partitions, topology, assignment, {}, numbers).items():
        component = measure_call(Component, name, partition)
        receivers = partition.receiver_topology.loops
        demands = {x: summarize_demand(topology, open_pairs(topology, x, None, 1)) for x in receivers}
        measure_call(component.workloads.measure_workload, demands)
        request = RoundRequest(round_id=1, sweep_id=1, earliest_start=0.0, demands=demands)
        measure_call(component.planner.plan_round, request)
    print(json.dumps(vars(arguments) | {"cpu_seconds": seconds}))


if __name__ == "__main__":
    main()
