"""The typical cost of a diagnosis, and what remains of it."""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from vantra.diagnosis.assessment import (
    CHECK_PULSE_COUNTS,
    PushRequest,
    list_scan_pushes,
    split_by_lag,
)
from vantra.diagnosis.cases import Case, Target
from vantra.diagnosis.corners import list_covering_orthants
from vantra.diagnosis.directions import MAX_LEVEL, Direction, compute_bounded_value
from vantra.experiment.demand import compute_held_limit
from vantra.experiment.lag import Lag
from vantra.fleet.topology import Topology
from vantra.planning.costs.budgets import limit_cost
from vantra.planning.costs.timeline import PlannedCost
from vantra.planning.diagnoses.jobs import compute_cap_cells, size_job
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.sweeps.workload import compute_duty_cycle
from vantra.protocol.diagnoses import DiagnosisPlan, SenderPlan
from vantra.protocol.sweeps import HoldBudgets, LoopCost, SweepCost
from vantra.protocol.verdicts import UndecidedReason

# Means over generated fleets, by round: for the target that is harmed most, and for each other one.
EXPECTED_REFINEMENT_PULSES = (16, 12, 8, 6, 6)
EXPECTED_FURTHER_PULSES = (8, 6, 6)
# A corner whose largest harm is below this many tolerances needs about this many holds to bound a slow part.
MAX_BOUNDED_SIZE = 3.0
EXPECTED_BOUNDING_COUNT = 6
# The holds that rule out a slow part on sides without an effect. Two pushes cover all of those sides.
EXPECTED_WEAK_HOLD_COUNT = 3
# A round of several senders lasts as long as its longest job, which delays the others by about this factor.
SHARED_ROUND_FACTOR = 1.2
MAX_SAMPLED_SENDERS = 500


def _list_expected_requests(case: Case, scan: list[Direction]) -> list[PushRequest]:
    """Only the number of each request's pushes is meaningful."""
    if not (case.targets and scan):
        return []
    checks = scan[:1] * CHECK_PULSE_COUNTS[0] * sum(len(x) > 1 for x in list_covering_orthants(case, ()))
    groups = split_by_lag({target: target.expected_lag for target in case.targets})
    worst, *others = sorted(case.targets, key=lambda target: -target.compute_size())
    harmed_targets: dict[int, dict[Target, Lag]] = {}  # Each probe stands for one corner.
    for target in case.targets:
        probe_index = min(target.list_harmful_probes(), default=0)
        harmed_targets.setdefault(probe_index, {})[target] = target.expected_lag
    return [
        *(PushRequest(scan[:1] * 2, lags, is_sustained=True) for lags in harmed_targets.values()),
        *(
            PushRequest(scan[:1], lags, is_sustained=True)
            for lags in harmed_targets.values()
            if max(target.compute_size() for target in lags) < MAX_BOUNDED_SIZE
            for _ in range(EXPECTED_BOUNDING_COUNT)
        ),
        *(
            PushRequest(scan[:1], lags, is_sustained=True)
            for lags in harmed_targets.values()
            if not all(target.is_declared_lag_covered(lag) for target, lag in lags.items())
            for _ in range(EXPECTED_WEAK_HOLD_COUNT * min(len(case.sender.parameters), 2))
        ),
        *(PushRequest(scan + checks, lags) for lags in groups),
        *(PushRequest(scan[:1] * x, {worst: worst.expected_lag}) for x in EXPECTED_REFINEMENT_PULSES),
        *(PushRequest(scan[:1] * x, {y: y.expected_lag}) for y in others for x in EXPECTED_FURTHER_PULSES),
    ]


def _describe_sender(case: Case, amplitude: float) -> SenderPlan:
    sender, receivers = case.sender, {verdict.receiver for verdict in case.verdicts}
    neighbors = {loop_id for target in case.targets for loop_id in target.neighbors} - receivers
    values = {name: [parameter.neutral] for name, parameter in sender.parameters.items()}
    for ((name, sign),) in case.sides:
        values[name].append(compute_bounded_value(sender.parameters[name], sign * amplitude))
    ranges = {name: (min(pushed), max(pushed)) for name, pushed in values.items()}
    return SenderPlan(sender.id, sender.owner, tuple(sorted(receivers)), tuple(sorted(neighbors)), ranges)


def _list_held_loops(senders: Sequence[SenderPlan]) -> set[str]:
    return {loop_id for x in senders for loop_id in (x.sender, *x.receivers, *x.held_neighbors)}


class _Stage(NamedTuple):
    """The typical jobs of one sender with short pulses, or with sustained pushes."""

    held_seconds: Counter[str]  # By loop.
    seconds: float
    job_count: float
    pulse_count: float


class RemainingWork(NamedTuple):
    held_seconds: dict[str, float]  # By loop.
    duration_seconds: float
    pulse_count: float


class SenderProgress(NamedTuple):
    requests: Sequence[PushRequest] = ()  # Alternatives for its next job.
    short_pulse_count: int = 0
    sustained_count: int = 0


class DiagnosisWorkModel:
    """What diagnoses typically take, whatever their readings show. All methods are CPU-bound."""

    def __init__(self, topology: Topology, cases: Sequence[Case]) -> None:
        """Beyond `MAX_SAMPLED_SENDERS` cases, it sizes the jobs of a sample, and scales their sum."""
        self._topology, self._cases = topology, cases
        self._sample = cases[:: math.ceil(len(cases) / MAX_SAMPLED_SENDERS) or 1]
        loop_ids = _list_held_loops([_describe_sender(case, 1.0) for case in self._sample])
        loops = tuple(topology.loops[x] for x in loop_ids if x in topology.loops)
        self._fleet = FleetArrays(Topology(replace(topology.fleet, loops=loops)))
        self._fleet.held_limit = compute_held_limit(topology)
        self._caps = compute_cap_cells(self._fleet)
        self._stages = {}
        for case in self._sample:
            requests = _list_expected_requests(case, list_scan_pushes(case, MAX_LEVEL))
            self._stages[case.sender.id] = tuple(
                self._measure_stage(case.sender.id, [x for x in requests if x.is_sustained == is_sustained])
                for is_sustained in (False, True)
            )

    def measure_work(self, progress: Mapping[str, SenderProgress]) -> RemainingWork:
        """Return what remains for the senders in `progress`. Each needs at least its next job."""
        topology, rest_seconds = self._topology, self._topology.settings.min_rest_seconds
        cases = [x for x in self._cases if x.sender.id in progress]
        sample = [x for x in cases if x.sender.id in self._stages]
        held_seconds, push_seconds, longest_seconds, pulse_count = (
            defaultdict[str, float](float),
            0.0,
            0.0,
            0.0,
        )
        scale = len(cases) / max(len(sample), 1)
        for sender in (case.sender.id for case in sample):
            parts = self._list_remaining_stages(sender, progress[sender])
            for stage, fraction in parts:
                for loop_id, seconds in stage.held_seconds.items():
                    held_seconds[loop_id] += scale * fraction * seconds
                push_seconds += scale * fraction * stage.seconds
                pulse_count += scale * fraction * stage.pulse_count
            own_seconds = sum(fraction * (x.seconds + x.job_count * rest_seconds) for x, fraction in parts)
            longest_seconds = max(longest_seconds, own_seconds)
        if not sample:
            return RemainingWork({}, 0.0, 0.0)
        # The senders of one lock push in turn, and a loop rests between its holds.
        lock_counts = Counter(lock for case in cases for lock in topology.list_locks(case.sender.id))
        loop_seconds = (
            y / scale / compute_duty_cycle(topology.loops[x], topology.settings)
            for x, y in held_seconds.items()
        )
        duration_seconds = max(
            longest_seconds,
            max(lock_counts.values()) * push_seconds / len(cases),
            sum(held_seconds.values()) / max(self._fleet.held_limit, 1),
            *loop_seconds,
        )
        duration_seconds *= SHARED_ROUND_FACTOR if len(cases) > 1 else 1.0
        return RemainingWork(held_seconds, duration_seconds, pulse_count)

    def _list_remaining_stages(self, sender: str, progress: SenderProgress) -> list[tuple[_Stage, float]]:
        """Return each stage with the fraction of it that remains."""
        short, sustained = self._stages[sender]
        fractions = [
            max(1 - progress.short_pulse_count / max(short.pulse_count, 1), 0.0),
            max(1 - progress.sustained_count / max(sustained.job_count, 1), 0.0),
        ]
        parts = [(short, fractions[0]), (sustained, fractions[1])]
        for request in progress.requests[:1]:
            if request.is_sustained:
                parts[0] = short, 0.0
            stage, fraction = parts[request.is_sustained]
            if (job := self._measure_stage(sender, [request])).seconds > fraction * stage.seconds:
                parts[request.is_sustained] = job, 1.0
        return parts

    def _measure_stage(self, sender: str, requests: Sequence[PushRequest]) -> _Stage:
        fleet, rng = self._fleet, np.random.default_rng(0)
        held_seconds, seconds, job_count, pulse_count = Counter[str](), 0.0, 0.0, 0
        for request in requests:
            if job := size_job(fleet, sender, request, self._caps, len(request.pushes), rng):
                count = 1.0 if request.is_sustained else len(request.pushes) / len(job.pushes)
                job_seconds = count * job.length * fleet.cell_seconds
                held_seconds.update(dict.fromkeys(job.loops, round(job_seconds)))
                seconds, job_count = seconds + job_seconds, job_count + count
                pulse_count += len(request.pushes)
        return _Stage(held_seconds, seconds, job_count, pulse_count)


def estimate_typical_cost(topology: Topology, cases: Sequence[Case], budgets: HoldBudgets) -> PlannedCost:
    work = DiagnosisWorkModel(topology, cases).measure_work({x.sender.id: SenderProgress() for x in cases})
    loops = {x: LoopCost(seconds) for x, seconds in work.held_seconds.items()}
    cost, limited_loops, fraction = limit_cost(SweepCost(work.duration_seconds, loops), budgets, True)
    return PlannedCost(
        sum(x.held_seconds for x in cost.loops.values()),
        cost.active_seconds,
        0,
        round(fraction * work.pulse_count),
        reasons=(UndecidedReason.HOLD_BUDGET,) * bool(limited_loops),
    )


def build_diagnosis_plan(
    cases: Sequence[Case], amplitudes: Mapping[str, float], cost: PlannedCost
) -> DiagnosisPlan:
    senders = tuple(_describe_sender(case, amplitudes.get(case.sender.id, 1.0)) for case in cases)
    return DiagnosisPlan(
        sum(len(case.verdicts) for case in cases),
        len(_list_held_loops(senders)),
        round(cost.held_seconds / 3600, 4),
        cost.pulse_count,
        senders,
        round(cost.duration_seconds / 3600, 4),
        cost.reasons,
    )
