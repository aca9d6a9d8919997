"""The cost of a diagnosis, before it starts."""

import math
from collections.abc import Mapping, Sequence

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
from vantra.planning.diagnoses.jobs import compute_cap_cells, size_job
from vantra.planning.rounds.fleet import FleetArrays
from vantra.protocol.diagnoses import DiagnosisPlan, SenderPlan

# The mean over generated fleets. Most of them serve only the target that is harmed most.
EXPECTED_REFINEMENT_PULSES = 28
# A corner whose largest harm is below this many tolerances needs about this many holds to bound a slow part.
MAX_BOUNDED_SIZE = 3.0
EXPECTED_BOUNDING_COUNT = 3
# The holds that rule out a slow part on sides without an effect. Two pushes cover all of those sides.
EXPECTED_WEAK_HOLD_COUNT = 3
MAX_SAMPLED_SENDERS = 500


def _list_expected_requests(case: Case, scan: list[Direction]) -> list[PushRequest]:
    """Only the number of each request's pushes is meaningful."""
    if not (case.targets and scan):
        return []
    checks = scan[:1] * CHECK_PULSE_COUNTS[0] * sum(len(x) > 1 for x in list_covering_orthants(case, ()))
    groups = split_by_lag({target: target.expected_lag for target in case.targets})
    worst = max(case.targets, key=lambda target: target.compute_size())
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
        PushRequest(scan[:1] * EXPECTED_REFINEMENT_PULSES, {worst: worst.expected_lag}),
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


def estimate_diagnosis(
    topology: Topology, cases: Sequence[Case], amplitudes: Mapping[str, float]
) -> DiagnosisPlan:
    """`cases` must not be empty."""
    senders = [_describe_sender(case, amplitudes.get(case.sender.id, 1.0)) for case in cases]
    step, rng = math.ceil(len(cases) / MAX_SAMPLED_SENDERS), np.random.default_rng(0)
    loops = tuple(topology.loops[loop_id] for loop_id in _list_held_loops(senders[::step]))
    fleet = FleetArrays(Topology(replace(topology.fleet, loops=loops)))
    fleet.held_limit = compute_held_limit(topology)
    caps, held_cells, pulse_count = compute_cap_cells(fleet), 0.0, 0
    for case in cases[::step]:
        for request in _list_expected_requests(case, list_scan_pushes(case, MAX_LEVEL)):
            if job := size_job(fleet, case.sender.id, request, caps, len(request.pushes), rng):
                held_cells += len(job.loops) * job.length * len(request.pushes) / len(job.pushes)
                pulse_count += len(request.pushes)
    scale = len(cases) / len(cases[::step])
    return DiagnosisPlan(
        sum(len(case.verdicts) for case in cases),
        len(_list_held_loops(senders)),
        round(scale * held_cells * fleet.cell_seconds / 3600, 4),
        round(scale * pulse_count),
        tuple(senders),
    )
