"""What running a job in this round is worth beyond its own held time. It trades that against duration."""

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.lag import FloatArray
from vantra.experiment.rule_ids import RuleId
from vantra.planning.rounds.arrays import IntArray, gather_rows, reduce_groups
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import CROWDED_MEMBER_COUNT, FleetArrays
from vantra.planning.rounds.jobs import Jobs, compute_lock_loads, sum_lock_lengths
from vantra.protocol.verdicts import SUSPECT_PRIORITY, UNMAPPED_PRIORITY

# A fraction of the job's held time, plus a term for the busiest locks.
URGENCY = 0.06
CRITICAL_URGENCY = 0.6
# Only other jobs can fill the references of a sizing pulse, so it must not be left for the last rounds.
SIZING_PRICE_RATIO = 2.5
# A train that waits may be shared by more suspects.
TRAIN_URGENCY_RATIO = 0.3
LATE_URGENCY = 4.0  # At a lateness of 1, for all jobs and again for trains.
# At a lateness of 1, progress toward verdicts is worth this multiple of all other urgency.
PROGRESS_URGENCY = 3.0
# Progress is counted in pairs. A pair has about four tests, and a retest is usually its last open one. A
# coupling, which only a train puts on the map, counts as much as the uncoupled pairs that come with it.
FIRST_LOOK_PROGRESS = 0.25
TRAIN_PROGRESS = 20.0
SUSPECT_PROGRESS = 4.0  # Of a retest, which about one time in five leads to a coupling's train.
# A job comes first once its receiver has waited for this many turns longer than another on its lock. A turn
# is the time in which every loop can hold once, so one missed turn is ordinary packing.
MAX_WAITING_TURNS = 2
# Jobs that need less of a round on their lock all fit, beside their settling times and references.
MIN_CONTENDED_FRACTION = 0.5


def _estimate_progress(requests: Requests, request_jobs: IntArray, jobs: Jobs) -> FloatArray:
    """Return each job's progress. A request that needs many such jobs contributes little to each."""
    weights = np.where(requests.is_first, FIRST_LOOK_PROGRESS, 1.0)
    weights[requests.priorities == SUSPECT_PRIORITY] = SUSPECT_PROGRESS
    # The other trains size a coupling that is already on the map.
    weights[(requests.cell_counts > 0) & (requests.priorities != UNMAPPED_PRIORITY)] = TRAIN_PROGRESS
    weights *= np.where(requests.ration_weights > 0, requests.ration_weights, 1.0)
    weights *= np.minimum(jobs.lengths[request_jobs] / requests.cells, 1.0)
    return np.asarray(np.bincount(request_jobs, weights, len(jobs.senders)), float)


def _mark_starved_jobs(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, request_jobs: IntArray, jobs: Jobs
) -> NDArray[np.bool_]:
    """Mark the jobs with a receiver whose last hold was long before that of a competing job's receiver."""
    rest_ends, infinities = demand.available_at[requests.receivers], np.full(len(jobs.senders), np.inf)
    earliest_ends = reduce_groups(np.minimum, request_jobs, rest_ends, infinities)
    latest_ends = reduce_groups(np.maximum, request_jobs, rest_ends, -infinities)
    lock_jobs, locks = gather_rows(fleet.locks, jobs.senders)
    lock_ends = reduce_groups(np.maximum, locks, latest_ends[lock_jobs], np.zeros(len(fleet.lock_indexes)))
    latest_ends = reduce_groups(np.maximum, lock_jobs, lock_ends[locks], latest_ends)
    turn_seconds = demand.round_cells * fleet.cell_seconds + fleet.settings.min_rest_seconds
    turn_seconds *= len(fleet.loop_ids) / max(fleet.held_limit, 1)
    return np.asarray(latest_ends - earliest_ends > MAX_WAITING_TURNS * turn_seconds)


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
    scarcity = np.maximum(lateness, np.bincount(request_jobs, requests.ration_weights, job_count) > 0)
    if (is_late := (scarcity > 0) & (costs > 0)).any():
        # If not everything fits, the work that decides most per cell comes first.
        progress = _estimate_progress(requests, request_jobs, jobs) * is_late
        urgencies += PROGRESS_URGENCY * scarcity * progress * urgencies[is_late].sum() / progress.sum()
    urgencies += costs * (crowding - 1).clip(min=0)
    is_sizing = np.bincount(request_jobs, requests.is_sizing_pulse, job_count) > 0
    prices = demand.lock_prices[jobs.senders] * np.where(is_sizing, SIZING_PRICE_RATIO, 1.0)
    urgencies += prices * jobs.lengths * (costs > 0)
    is_carried = np.bincount(request_jobs, requests.is_carried, job_count) > 0
    is_contended = (
        compute_lock_loads(fleet, jobs.senders, jobs.lengths) > MIN_CONTENDED_FRACTION * demand.round_cells
    )
    is_starved = is_contended & _mark_starved_jobs(fleet, demand, requests, request_jobs, jobs)
    # The looks of a carried pair's channel may never end before its confirmation, and short jobs pack better.
    is_carried_train = requests.is_carried & (requests.rule_ids == RuleId.CONFIRMATION)
    for is_preferred in (is_starved, is_carried, np.bincount(request_jobs, is_carried_train, job_count) > 0):
        # No other job is then worth more of a lock's time.
        max_rate = ((costs + urgencies) / jobs.lengths.clip(min=1)).max()
        urgencies += max_rate * jobs.lengths * (is_preferred & (costs > 0))
    return np.asarray(urgencies)
