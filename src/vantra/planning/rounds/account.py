"""Attribute each planned cell of a hold to the rule that requests it and to the loop's role."""

from collections import defaultdict

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.compilation import compile_kernel
from vantra.experiment.rule_ids import RuleId
from vantra.planning.rounds.arrays import IntArray, compute_offsets
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.jobs import Jobs
from vantra.planning.rounds.participants import list_roles
from vantra.planning.rounds.schedule import Schedule
from vantra.protocol.rounds import NO_RULE, HeldTime, HoldRole

_ROLES = tuple(HoldRole)
_RULE_COUNT = 256
_IDLE_CAUSE = _ROLES.index(HoldRole.IDLE) * _RULE_COUNT


@compile_kernel
def _assign_causes(cells: NDArray[np.int16], starts: IntArray, ends: IntArray, causes: IntArray) -> None:
    """Lower each of `cells[starts[i]:ends[i]]` to `causes[i]`."""
    for row in range(len(causes)):
        for cell in range(starts[row], ends[row]):
            cells[cell] = min(cells[cell], causes[row])


def attribute_held_time(
    fleet: FleetArrays,
    demand: RoundDemand,
    requests: Requests,
    request_jobs: IntArray,
    jobs: Jobs,
    schedule: Schedule,
) -> HeldTime:
    """Return the seconds of the holds of `schedule`, which serves all of `requests`.

    A cell with several causes counts for the first in the order of `HoldRole`, and then of `RuleId`.
    """
    hold_starts, hold_ends = schedule.holds.T
    offsets = compute_offsets((hold_ends - hold_starts).clip(min=0))
    cells = np.full(offsets[-1], _IDLE_CAUSE, np.int16)
    for batch in requests.iterate_batches(request_jobs):
        for role, (job_indexes, loops, befores, afters), rule_ids, settling in list_roles(
            fleet, demand, *batch, jobs
        ):
            origins = schedule.starts[job_indexes] - hold_starts[loops] + offsets[loops]
            starts, settled, ends = (
                (origins + x).clip(offsets[loops], offsets[loops + 1])
                for x in (-befores, settling - befores, afters)
            )
            for part, first, last in ((HoldRole.SETTLING, starts, settled), (role, settled, ends)):
                causes = _ROLES.index(part) * _RULE_COUNT + rule_ids.astype(np.int64)
                _assign_causes(cells, first, last, causes)
    seconds: HeldTime = defaultdict(dict)
    counts = np.bincount(cells)
    for cause in np.flatnonzero(counts).tolist():
        role_index, rule_id = divmod(cause, _RULE_COUNT)
        label = RuleId(rule_id).label if rule_id else NO_RULE
        seconds[label][_ROLES[role_index]] = float(counts[cause] * fleet.cell_seconds)
    return dict(seconds)
