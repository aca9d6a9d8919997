"""Measures what partitions cost, in a sweep of a generated fleet with the scripted detector.

The cut, the reservations and the planner are the production code. There is no plant, agent, store or fault,
so every round goes as planned, and a loop takes about 0.07 CPU-seconds.
"""

import argparse
import gc
import heapq
import itertools
import json
import math
import random
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from vantra.detection.analysis import HoldContext
from vantra.detection.receiver import apply_lag_policies, open_pairs, summarize_demand
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.topology import Topology
from vantra.planning.rounds.planner import LoopConstraint, RoundPlanner, RoundRequest, compile_planner
from vantra.planning.rounds.policies import LagTotals, update_policies
from vantra.planning.sweeps import graph_cut
from vantra.planning.sweeps.borders import is_mostly_blocked, restrict_constraints, restrict_demands
from vantra.planning.sweeps.partitions import split_partitions
from vantra.planning.sweeps.reservations import Reservations, build_reservation
from vantra.protocol.records import AppliedPulse, Lease, LeaseState, Observation
from vantra.protocol.rounds import Experiment, RoundPlan
from vantra.protocol.sweeps import DEFAULT_DEADLINE_SECONDS
from vantra.protocol.verdicts import ReceiverDemand
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.scenario import Scenario
from vantra.simulation.scripted_detector import ScriptedDetector


class PartitionedSweep:
    def __init__(self, scenario: Scenario, seed: int, loop_count: int, max_cut_fraction: float) -> None:
        self.topology = topology = Topology(scenario.fleet)
        self.cpu_seconds: dict[str, list[float]] = defaultdict(list)  # Of each call, by phase.
        self.time = self.held_seconds = 0.0
        with self._measure_phase("cut"):
            assignment = graph_cut.assign_resources(topology, {}, loop_count, max_cut_fraction)
        with self._measure_phase("split"):
            self.partitions = split_partitions(topology, assignment)
        with self._measure_phase("build_planners"):
            self._planners = {x: RoundPlanner(partition.topology) for x, partition in self.partitions.items()}
        self._detector, self._rng = ScriptedDetector(scenario.plant), random.Random(seed)
        self._states = {x: open_pairs(topology, x, None, 1) for x in topology.loops}
        self._demands = {x: summarize_demand(topology, state) for x, state in self._states.items()}
        self._reservations, self._unfinished_ids = Reservations(), set(self.partitions)
        self._reservations.set_partitions(self._unfinished_ids)
        self._rest_ends: dict[str, float] = {}
        self._lag_totals: LagTotals = {}
        self._round_ids, self._tokens = itertools.count(1), itertools.count(1)

    def run_rounds(self, is_first_round_only: bool) -> None:
        idle_ids, rounds = sorted(self.partitions), list[tuple[float, str, RoundPlan]]()
        while self._unfinished_ids:
            # A partition that gets priority in the first pass may have all of its locks in the second.
            for partition_id in idle_ids[::-1] * 2:
                if partition_id in self._unfinished_ids.intersection(idle_ids) and (
                    plan := self._plan_round(partition_id)
                ):
                    idle_ids.remove(partition_id)
                    heapq.heappush(rounds, (plan.end, partition_id, plan))
            if is_first_round_only or not rounds:
                return
            self.time, partition_id, plan = heapq.heappop(rounds)
            self._analyze_round(plan)
            self._reservations.release_reservation(plan.id)
            idle_ids.append(partition_id)

    def count_open_pairs(self) -> int:
        return sum(demand.open_count for demand in self._demands.values())

    @contextmanager
    def _measure_phase(self, name: str) -> Iterator[None]:
        started_at = time.process_time()
        yield
        self.cpu_seconds[name].append(time.process_time() - started_at)

    def _select_open_demands(self, loop_ids: Iterable[str]) -> dict[str, ReceiverDemand]:
        return {x: self._demands[x] for x in loop_ids if self._demands[x].open_count}

    def _plan_round(self, partition_id: str) -> RoundPlan | None:
        topology, partition, reservations = self.topology, self.partitions[partition_id], self._reservations
        demands = [self._demands[x] for x in partition.receiver_topology.loops]
        for x, policies in update_policies(demands, False, self._lag_totals).items():
            self._states[x] = apply_lag_policies(topology, self._states[x], policies, False, self.time)
            self._demands[x] = summarize_demand(topology, self._states[x])
        if not (own_demands := self._select_open_demands(partition.receiver_topology.loops)):
            self._unfinished_ids.remove(partition_id)
            reservations.set_partitions(self._unfinished_ids)
            return None
        with self._measure_phase("plan"):
            claim = reservations.claim_locks(partition_id, topology, partition.build_request(own_demands))
            assert claim, "the generated fleet has no fleet-wide limit"
            free_loops, remaining_seconds = (
                partition.list_free_loops(claim),
                DEFAULT_DEADLINE_SECONDS - self.time,
            )
            constraints = {
                x: LoopConstraint(available_at=self._rest_ends.get(x, 0.0)) for x in partition.topology.loops
            }
            request = RoundRequest(
                round_id=next(self._round_ids),
                sweep_id=1,
                earliest_start=self.time + topology.settings.trial_seconds,
                demands=restrict_demands(
                    partition.topology, self._select_open_demands(free_loops), free_loops
                ),
                constraints=restrict_constraints(constraints, free_loops),
                remaining_fraction=remaining_seconds / DEFAULT_DEADLINE_SECONDS,
                remaining_seconds=remaining_seconds,
                seed=self._rng.getrandbits(63),
            )
            is_waiting = claim.missing_locks and is_mostly_blocked(
                partition.topology, own_demands, free_loops
            )
            plan = None if is_waiting else self._planners[partition_id].plan_round(request)
        reservations.release_reservation(partition_id)
        if plan:
            reservation = build_reservation(topology, plan, None)
            reservations.check_reservation(partition_id, topology, reservation)
            reservations.add_reservation(plan.id, reservation)
            reservations.count_round(partition_id, not claim.missing_locks)
        else:
            reservations.request_priority(partition_id)
        return plan

    def _analyze_round(self, plan: RoundPlan) -> None:
        topology, index, settings = self.topology, RoundIndex(self.topology, plan), self.topology.settings
        # An agent takes over at a trial boundary, on average half a trial early.
        spans = {hold.loop: (hold.start - settings.trial_seconds / 2, hold.end) for hold in plan.holds}
        leases = {x.id: self._complete_lease(x, spans[x.sender]) for x in plan.experiments}
        for hold in plan.holds:
            loop, (start, end) = topology.loops[hold.loop], spans[hold.loop]
            self._rest_ends[loop.id] = end + settings.min_rest_seconds
            self.held_seconds += end - start
            if self._demands[loop.id].open_count:
                count = math.ceil((end - hold.start) / settings.trial_seconds - 0.5)
                times = [hold.start + (x + 0.5) * settings.trial_seconds for x in range(count)]
                zeros = [0.0] * count
                readings = {channel.id: zeros for channel in loop.channels}
                reaching = [leases[x.id] for x in index.list_reaching_experiments(loop.id) if x.start < end]
                analysis = self._detector.analyze_hold(
                    self._states[loop.id],
                    Observation(loop.id, plan.id, start, end, times, zeros, readings),
                    HoldContext(index, reaching, spans),
                )
                self._states[loop.id], self._demands[loop.id] = analysis.state, analysis.demand

    def _complete_lease(self, experiment: Experiment, sender_hold: tuple[float, float]) -> Lease:
        return Lease(
            experiment.id,
            experiment.sender,
            LeaseState.COMPLETED,
            next(self._tokens),
            pulses=tuple(AppliedPulse(x.start, x.start, x.end, x.end) for x in experiment.pulses),
            sender_hold=sender_hold,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loops", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--partition-loops", type=int, default=graph_cut.DEFAULT_PARTITION_LOOP_COUNT)
    parser.add_argument("--max-cut-fraction", type=float, default=graph_cut.DEFAULT_MAX_CUT_FRACTION)
    parser.add_argument("--first-round", action="store_true", help="Only time the cut and the first plans.")
    arguments = parser.parse_args()
    gc.disable()  # A sweep creates no cycles, and full collections would dominate the timings.
    compile_planner()
    scenario = generate_scenario(GeneratorOptions(arguments.loops, arguments.seed))
    sweep = PartitionedSweep(scenario, arguments.seed, arguments.partition_loops, arguments.max_cut_fraction)
    sweep.run_rounds(arguments.first_round)
    report = vars(arguments) | {
        "detector": "scripted",
        "partition_count": len(sweep.partitions),
        "open_count": sweep.count_open_pairs(),
        "held_hours_per_loop": round(sweep.held_seconds / 3600 / arguments.loops, 3),
        "sweep_hours": round(sweep.time / 3600, 1),
        "cpu_seconds": {name: round(sum(values), 2) for name, values in sweep.cpu_seconds.items()},
        "longest_plan_cpu_seconds": round(max(sweep.cpu_seconds["plan"]), 2),
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
