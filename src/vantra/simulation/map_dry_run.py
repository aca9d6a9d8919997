"""Prices a retest or a diagnosis by running it on the plant that the map describes.

As a module, it answers each pickled `DryRunJob` on stdin with a `PlannedCost`, as a line of JSON on stdout.
See journal/planned-estimates.md.
"""

import gc
import os
import pickle
import random
import signal
import sys
from collections.abc import Collection, Mapping
from contextlib import suppress

import msgspec
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from vantra.detection.receiver import apply_lag_policies, open_pairs, summarize_demand
from vantra.diagnosis.assessment import Assessment, PushRequest
from vantra.diagnosis.recordings import Recording, record_hold
from vantra.diagnosis.sustained import FitCache
from vantra.planning.costs.dry_run_jobs import DryRunJob
from vantra.planning.costs.timeline import PlannedCost, RoundTimeline, combine_costs
from vantra.planning.diagnoses.planner import DiagnosisPlanner
from vantra.planning.rounds.false_alarms import summarize_funds
from vantra.protocol.rounds import RoundPlan
from vantra.protocol.verdicts import ReceiverDemand
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.map_plant import build_map_scenario

# One run's cost varies as much as the real one. Runs are repeated until one of these counts is reached.
MAX_RUN_COUNT = 5
MAX_ANALYSIS_COUNT = 100
NICENESS = 10


class _DryRun(IdealSweep):
    def __init__(self, job: DryRunJob, seed: int) -> None:
        self.analysis_count = 0
        self._job, topology, now = job, job.build_topology(), job.conditions.now
        scenario = build_map_scenario(topology, job.states, random.Random(seed))
        super().__init__(scenario, seed, topology, now)
        self._timeline = RoundTimeline(topology, job.conditions)

    def start_sweep(self) -> None:
        self._sweep_id = self._job.sweep_id

    def run_job(self) -> PlannedCost:
        timeline = self._timeline
        while open_senders := self._list_open_senders():
            if plan := self._plan_next_round():
                self._round_id = plan.id
                self._measure_round(plan)
                timeline.add_round(plan)
            elif not timeline.wait_for_renewal(open_senders):
                break
            self.time = timeline.now
        return timeline.summarize_cost(self._list_open_senders())

    def _list_open_senders(self) -> Mapping[str, Collection[str]]:
        raise NotImplementedError

    def _plan_next_round(self) -> RoundPlan | None:
        raise NotImplementedError

    def _measure_round(self, plan: RoundPlan) -> None:
        raise NotImplementedError


class _RetestDryRun(_DryRun):
    def start_sweep(self) -> None:
        super().start_sweep()
        job, topology = self._job, self.topology
        self.states = {
            x: open_pairs(topology, x, job.states.get(x), job.sweep_id, senders, self.time)
            for x, senders in job.senders.items()
        }
        self._demands = {x: summarize_demand(topology, state) for x, state in self.states.items()}

    def _list_open_senders(self) -> Mapping[str, Collection[str]]:
        return {x: state.open_senders for x, state in self.states.items() if state.open_senders}

    def _plan_next_round(self) -> RoundPlan | None:
        """The lag policies stay, unless pairs wait for one that the fleet's couplings have not decided."""
        if plan := self._plan_demands():
            return plan
        for x in self._list_open_senders():
            self.states[x] = apply_lag_policies(self.topology, self.states[x], {}, True, self.time)
            self._demands[x] = summarize_demand(self.topology, self.states[x])
        if plan := self._plan_demands():
            return plan
        return self._plan_demands() if self._apply_lag_policies(is_final=True) else None

    def _plan_requests(self, demands: Mapping[str, ReceiverDemand], start: float) -> RoundPlan | None:
        self._timeline.now = self.time
        request = self._timeline.build_request(self._sweep_id, self._rng.getrandbits(63))
        funds = summarize_funds(self._demands.values(), self._sweep_id)
        return self._planner.plan_round(replace(request, demands=demands, false_alarm_funds=funds))

    def _measure_round(self, plan: RoundPlan) -> None:
        receivers = self._list_open_senders()
        results = [x for x in self.execute_round(plan) if x[0].loop in receivers]
        self.analyze_holds(results)
        self.analysis_count += len(results)


class _DiagnosisDryRun(_DryRun):
    def start_sweep(self) -> None:
        super().start_sweep()
        self._cases = {case.sender.id: case for case in self._job.cases}
        self._recordings = {x: list[Recording]() for x in self._cases}
        self._fits = {x: FitCache() for x in self._cases}
        self._requests = {x: self._assess_sender(x) for x in self._cases}
        self._diagnosis_planner = DiagnosisPlanner(self.topology)

    def _assess_sender(self, sender: str) -> list[PushRequest]:
        case, amplitude = self._cases[sender], self._job.conditions.status.amplitudes.get(sender, 1.0)
        self.analysis_count += len(case.targets)
        return Assessment(case, self._recordings[sender], amplitude, (), self._fits[sender]).requests

    def _list_open_senders(self) -> Mapping[str, Collection[str]]:
        senders: dict[str, set[str]] = {}
        for sender, requests in self._requests.items():
            for target in (target for request in requests for target in request.lags):
                senders.setdefault(target.receiver, set()).add(sender)
        return senders

    def _plan_next_round(self) -> RoundPlan | None:
        request = self._timeline.build_request(self._sweep_id, self._rng.getrandbits(63))
        return self._diagnosis_planner.plan_round(request, self._requests)

    def _measure_round(self, plan: RoundPlan) -> None:
        for observation, context in self.execute_round(plan):
            for recording in record_hold(observation, context)[0]:
                self._recordings[recording.sender].append(recording)
        for sender in sorted({experiment.sender for experiment in plan.experiments}):
            self._requests[sender] = self._assess_sender(sender)


def run_dry_runs(job: DryRunJob) -> PlannedCost:
    """The result depends only on `job`."""
    costs, analysis_count = list[PlannedCost](), 0
    while len(costs) < MAX_RUN_COUNT and analysis_count < MAX_ANALYSIS_COUNT:
        run = (_DiagnosisDryRun if job.cases else _RetestDryRun)(job, len(costs))
        costs.append(run.run_job())
        analysis_count += run.analysis_count
    return combine_costs(costs)


def _serve_jobs() -> None:
    """Return at the end of stdin, so also if the worker is killed."""
    os.nice(NICENESS)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threadpool_limits(1)
    gc.freeze()
    gc.set_threshold(100_000)  # A run leaves few reference cycles.
    with suppress(EOFError):
        while True:
            print(msgspec.json.encode(run_dry_runs(pickle.load(sys.stdin.buffer))).decode(), flush=True)


if __name__ == "__main__":
    _serve_jobs()
