"""The cost of a diagnosis, before it starts."""

from collections.abc import Collection, Mapping

import numpy as np

from vantra.diagnosis.assessment import (
    CHECK_PULSE_COUNT,
    REFINEMENT_PULSE_COUNT,
    PushRequest,
    list_scan_pushes,
)
from vantra.diagnosis.cases import Case
from vantra.diagnosis.directions import MAX_LEVEL, compute_values
from vantra.fleet.topology import Topology
from vantra.planning.diagnoses.jobs import compute_cap_cells, size_job
from vantra.planning.rounds.fleet import FleetArrays
from vantra.protocol.diagnoses import DiagnosisPlan, SenderPlan

# The refinements of a sender cost about as much as this many with all of its receivers.
EXPECTED_REFINEMENT_COUNT = 1.0


def estimate_diagnosis(
    topology: Topology, cases: Collection[Case], amplitudes: Mapping[str, float]
) -> DiagnosisPlan:
    fleet, rng = FleetArrays(topology), np.random.default_rng(0)
    caps = compute_cap_cells(fleet)
    senders, held_loops, held_cells, pulse_count = [], set(), 0.0, 0.0
    for case in cases:
        sender = case.sender
        pushes = list_scan_pushes(case, int(MAX_LEVEL * amplitudes.get(sender.id, 1.0)))
        request = PushRequest(pushes, {target: target.expected_lag for target in case.targets})
        receivers, neighbors = sorted(verdict.receiver for verdict in case.verdicts), set()
        if job := size_job(fleet, sender.id, request, caps, len(pushes), rng):
            count = len(pushes) + EXPECTED_REFINEMENT_COUNT * REFINEMENT_PULSE_COUNT
            count += 2 * CHECK_PULSE_COUNT * (len(sender.parameters) > 1)
            held_cells += len(job.loops) * job.length * count / len(job.pushes)
            pulse_count += count
            held_loops.update(job.loops)
            neighbors = set(job.loops) - {sender.id, *receivers}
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
        round(pulse_count),
        tuple(senders),
    )
