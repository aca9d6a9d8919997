"""The cost of a diagnosis, before it starts."""

from collections.abc import Collection, Mapping

import numpy as np

from vantra.diagnosis.assessment import (
    CHECK_PULSE_COUNT,
    PushRequest,
    list_scan_pushes,
    split_by_lag,
)
from vantra.diagnosis.cases import Case
from vantra.diagnosis.directions import MAX_LEVEL, Direction, compute_values
from vantra.fleet.topology import Topology
from vantra.planning.diagnoses.jobs import compute_cap_cells, size_job
from vantra.planning.rounds.fleet import FleetArrays
from vantra.protocol.diagnoses import DiagnosisPlan, SenderPlan

# The mean over generated fleets. Most of them serve only the target that is harmed most.
EXPECTED_REFINEMENT_PULSES = 24


def _list_expected_requests(case: Case, scan: list[Direction]) -> list[PushRequest]:
    """Only the number of each request's pushes is meaningful."""
    if not (case.targets and scan):
        return []
    checks = scan[:1] * CHECK_PULSE_COUNT * (len(case.sender.parameters) > 1)
    groups = split_by_lag({target: target.expected_lag for target in case.targets})
    worst = max(case.targets, key=lambda target: target.compute_size())
    return [
        *(PushRequest(scan + checks, lags) for lags in groups),
        PushRequest(scan[:1] * EXPECTED_REFINEMENT_PULSES, {worst: worst.expected_lag}),
    ]


def estimate_diagnosis(
    topology: Topology, cases: Collection[Case], amplitudes: Mapping[str, float]
) -> DiagnosisPlan:
    fleet, rng = FleetArrays(topology), np.random.default_rng(0)
    caps = compute_cap_cells(fleet)
    senders, held_loops, held_cells, pulse_count = [], set(), 0.0, 0
    for case in cases:
        sender = case.sender
        pushes = list_scan_pushes(case, int(MAX_LEVEL * amplitudes.get(sender.id, 1.0)))
        receivers, neighbors = sorted(verdict.receiver for verdict in case.verdicts), set()
        for request in _list_expected_requests(case, pushes):
            if job := size_job(fleet, sender.id, request, caps, len(request.pushes), rng):
                held_cells += len(job.loops) * job.length * len(request.pushes) / len(job.pushes)
                pulse_count += len(request.pushes)
                held_loops.update(job.loops)
                neighbors |= set(job.loops) - {sender.id, *receivers}
        values = [compute_values(sender, push) for push in pushes]
        ranges = {}
        for name, parameter in sender.parameters.items():
            pushed = [parameter.neutral, *(x[name] for x in values if name in x)]
            ranges[name] = min(pushed), max(pushed)
        senders.append(
            SenderPlan(sender.id, sender.owner, tuple(receivers), tuple(sorted(neighbors)), ranges)
        )
    return DiagnosisPlan(
        sum(len(case.verdicts) for case in cases),
        len(held_loops),
        round(held_cells * fleet.cell_seconds / 3600, 4),
        pulse_count,
        tuple(senders),
    )
