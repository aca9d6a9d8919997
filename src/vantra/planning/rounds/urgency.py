"""What running a job in this round is worth beyond its own held time. It trades that against duration."""

import numpy as np

from vantra.experiment.lag import FloatArray
from vantra.planning.rounds.arrays import IntArray, gather_rows
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import CROWDED_MEMBER_COUNT, FleetArrays
from vantra.planning.rounds.jobs import Jobs, sum_lock_lengths

# A fraction of the job's held time, plus a term for the busiest locks.
URGENCY = 0.06
CRITICAL_URGENCY = 0.6
# A train that waits may be shared by more suspects.
TRAIN_URGENCY_RATIO = 0.3
LATE_URGENCY = 4.0  # At a lateness of 1, for all jobs and again for trains.
# At a lateness of 1, progress toward verdicts is worth this multiple of all other urgency.
PROGRESS_URGENCY = 3.0
# Progress is counted in pairs. A pair has about four tests, and a retest is usually its last open one. A
# coupling, which only a train puts on the map, counts as much as the uncoupled pairs that come with it.
FIRST_LOOK_PROGRESS = 0.25
TRAIN_PROGRESS = 20.0


def _estimate_progress(requests: Requests, request_jobs: IntArray, jobs: Jobs) -> FloatArray:
    """Return each job's progress. A request that needs many such jobs contributes little to each."""
    weights = np.where(requests.is_first, FIRST_LOOK_PROGRESS, 1.0)
    weights[requests.cell_counts > 0] = TRAIN_PROGRESS
    weights *= np.minimum(jobs.lengths[request_jobs] / requests.cells, 1.0)
    return np.asarray(np.bincount(request_jobs, weights, len(jobs.senders)), float)


def compute_urgencies(
    fleet: FleetArrays,
    demand: RoundDemand,
    requests: Requests,
    request_jobs: IntArray,
    jobs: Jobs,
    costs: FloatArray,
) -> FloatArray:
    """`costs` are the jobs' held cells if each ran alone, and 0 for those that are not feasible."""
    job_count, lateness = len(jobs.senders), demand.lateness[jobs.senders]
    lock_jobs, locks = gather_rows(fleet.locks, jobs.senders)
    crowding = fleet.largest_member_counts[jobs.senders] / CROWDED_MEMBER_COUNT
    # The rest of the fleet keeps its own pace, although a crowded lock ends the sweep much later.
    is_counted = ((costs > 0) & (crowding <= 1))[lock_jobs]
    loads = sum_lock_lengths(lock_jobs, locks, jobs.lengths[lock_jobs] * is_counted, job_count)
    load_ratios = np.where(crowding <= 1, loads / max(loads.max(), 1.0), 1.0)
    urgencies = URGENCY * costs + CRITICAL_URGENCY * np.sqrt(costs * jobs.lengths) * load_ratios**3
    urgencies *= np.where(jobs.is_train, TRAIN_URGENCY_RATIO + LATE_URGENCY * lateness**2, 1.0)
    urgencies *= 1 + LATE_URGENCY * lateness
    if (is_late := (lateness > 0) & (costs > 0)).any():
        # If not everything fits before the deadline, the work that decides most per cell comes first.
        progress = _estimate_progress(requests, request_jobs, jobs) * is_late
        urgencies += PROGRESS_URGENCY * lateness * progress * urgencies[is_late].sum() / progress.sum()
    urgencies += costs * (crowding - 1).clip(min=0)
    if requests.is_carried.any():  # No other job is worth more of a lock's time.
        max_rate = ((costs + urgencies) / jobs.lengths.clip(min=1)).max()
        is_carried = (np.bincount(request_jobs, requests.is_carried, job_count) > 0) & (costs > 0)
        urgencies += max_rate * jobs.lengths * is_carried
    return np.asarray(urgencies)
