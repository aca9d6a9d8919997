"""State a round's jobs as a scheduling problem: who holds for how long around each, and what conflicts."""

import numpy as np
from numpy.typing import NDArray

from vantra.planning.rounds.arrays import (
    IntArray,
    RaggedArray,
    gather_rows,
    group_values,
    reduce_groups,
    round_up,
)
from vantra.planning.rounds.demand import MAX_ROUND_CELLS, Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.jobs import MAX_PLAIN_VOID_FRACTION, Jobs, sum_lock_lengths
from vantra.planning.rounds.participants import Participants, list_participants
from vantra.planning.rounds.schedule import HOLD_OVERHEAD, Problem

# A job's urgency is what running it in this round is worth beyond its own held time. It trades held
# time against the sweep's duration: a fraction of that time, plus a term for the busiest locks.
URGENCY = 0.06
CRITICAL_URGENCY = 0.6
# A train that waits may be shared by more suspects.
TRAIN_URGENCY_RATIO = 0.3
LATE_URGENCY = 4.0  # At the deadline, for all jobs and again for trains.
# A lock with more members takes most of a week, so its rounds are filled even if loops then hold idly.
CROWDED_MEMBER_COUNT = 150
# Below this fraction of first-pass jobs, a round starts before all of its loops have rested.
SPARSE_ROUND_FRACTION = 0.03
# While faults are frequent: a crashed loop leaves its locks idle for the rest of the round.
FAULTY_ROUND_CELLS = 200
# Cost of losing a mixed channel's window to another push, relative to the window's own cost.
FIRST_COLLISION_COST = 2.5
COLLISION_COST = 6.0
# Jobs of equal length would otherwise request their leases in the same cells, over a thousand at once.
MIN_STAGGERED_JOB_COUNT = 20_000
STAGGER_CELLS = 5


def _list_quiet_resources(
    fleet: FleetArrays,
    requests: Requests,
    request_jobs: IntArray,
    jobs: Jobs,
    lock_keys: IntArray,
    values: NDArray[np.float64],
) -> tuple[RaggedArray, NDArray[np.float64]]:
    """Return the other resources of each job's mixed channels, and the cost of a collision on each."""
    mixed = np.flatnonzero(fleet.is_mixed[requests.channels])
    owners, resources = gather_rows(fleet.channel_resources, requests.channels[mixed])
    rows, lock_count = mixed[owners], len(fleet.lock_indexes)
    keys, inverse = np.unique(request_jobs[rows] * lock_count + resources, return_inverse=True)
    ratios = np.where(requests.is_first[rows], FIRST_COLLISION_COST, COLLISION_COST)
    ratios /= np.bincount(jobs.block_jobs)[request_jobs[rows]]
    # A lost window also forfeits its share of the job's value, or a job that serves nobody could pay off.
    shares = (values / np.bincount(request_jobs))[request_jobs[rows]]
    # Whole numbers add and subtract without rounding errors.
    costs = np.ceil(np.bincount(inverse, np.maximum(ratios * jobs.lengths[request_jobs[rows]], 1.5 * shares)))
    is_other = ~np.isin(keys, lock_keys)
    job_indexes, resources = np.divmod(keys[is_other], lock_count)
    return group_values(job_indexes, resources, len(jobs.senders)), costs[is_other].astype(float)


def _compute_start_ranges(
    fleet: FleetArrays, demand: RoundDemand, jobs: Jobs, participants: Participants, is_sparse: bool
) -> tuple[IntArray, IntArray, int]:
    """Return each job's earliest and latest start, and the round's duration."""
    job_indexes, loops, befores, afters = participants
    earliest_starts = reduce_groups(np.maximum, job_indexes, befores, np.zeros_like(jobs.lengths))
    job_afters = reduce_groups(np.maximum, job_indexes, afters, np.zeros_like(jobs.lengths))
    max_cells = FAULTY_ROUND_CELLS if demand.void_fraction > MAX_PLAIN_VOID_FRACTION else MAX_ROUND_CELLS
    horizon = max(min(demand.cap_cells[loops].max(), max_cells), (earliest_starts + job_afters).max())
    horizon = int(min(horizon, demand.window_cells))
    if is_sparse or fleet.held_limit < len(fleet.loop_ids) or fleet.is_mixed.any():
        waits = round_up((demand.ready_at[loops] - demand.ready_at[loops].min()) / fleet.cell_seconds)
        earliest_starts = reduce_groups(np.maximum, job_indexes, befores + waits, earliest_starts)
        # A full round waits for the jobs of half of its participants. The others come late, or not at all.
        waits = reduce_groups(np.maximum, job_indexes, waits, np.zeros_like(jobs.lengths))[job_indexes]
        shortest = (earliest_starts + job_afters)[job_indexes].min()
        horizon = max(horizon + int(waits.max() if is_sparse else np.median(waits)), shortest)
    latest_starts = horizon - job_afters
    if len(jobs.senders) >= MIN_STAGGERED_JOB_COUNT:
        earliest_starts += np.minimum(
            jobs.senders % STAGGER_CELLS, (latest_starts - earliest_starts).clip(min=0)
        )
    return earliest_starts, latest_starts, int(horizon)


def build_problem(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, request_jobs: IntArray, jobs: Jobs
) -> Problem | None:
    """Return the scheduling problem, or None if no job is feasible."""
    job_count, loop_count, lock_count = len(jobs.senders), len(fleet.loop_ids), len(fleet.lock_indexes)
    batches = (
        list_participants(fleet, demand, *batch, jobs) for batch in requests.iterate_batches(request_jobs)
    )
    participants = Participants._make(map(np.concatenate, zip(*batches, strict=True)))
    job_indexes, loops, befores, afters = participants
    if not len(loops):
        return None
    costs = np.bincount(job_indexes, befores + afters + HOLD_OVERHEAD, job_count)
    lock_jobs, locks = gather_rows(fleet.locks, jobs.senders)
    lock_keys = lock_jobs * lock_count + locks
    member_counts = reduce_groups(np.maximum, lock_jobs, fleet.member_counts[locks], np.zeros(job_count))
    # The rest of the fleet keeps its own pace, although a crowded lock ends the sweep much later.
    is_uncrowded = member_counts <= CROWDED_MEMBER_COUNT
    is_counted = ((costs > 0) & is_uncrowded)[lock_jobs]
    loads = sum_lock_lengths(lock_jobs, locks, jobs.lengths[lock_jobs] * is_counted, job_count)
    load_ratios = np.where(is_uncrowded, loads / max(loads.max(), 1.0), 1.0)
    urgencies = URGENCY * costs + CRITICAL_URGENCY * np.sqrt(costs * jobs.lengths) * load_ratios**3
    urgencies *= np.where(jobs.is_train, TRAIN_URGENCY_RATIO + LATE_URGENCY * demand.lateness**2, 1.0)
    urgencies *= 1 + LATE_URGENCY * demand.lateness
    urgencies += costs * (member_counts / CROWDED_MEMBER_COUNT - 1).clip(min=0)
    if requests.is_carried.any():  # No other job is worth more of a lock's time.
        max_rate = ((costs + urgencies) / jobs.lengths.clip(min=1)).max()
        is_carried = (np.bincount(request_jobs, requests.is_carried, job_count) > 0) & (costs > 0)
        urgencies += max_rate * jobs.lengths * is_carried
    is_first = np.bincount(request_jobs, requests.is_first, job_count) > 1
    is_sparse = is_first[is_uncrowded | ~is_uncrowded.any()].mean() <= SPARSE_ROUND_FRACTION
    earliest_starts, latest_starts, horizon = _compute_start_ranges(
        fleet, demand, jobs, participants, is_sparse
    )
    if not (earliest_starts <= latest_starts)[costs > 0].any():
        return None
    quiet_resources, collision_costs = _list_quiet_resources(
        fleet, requests, request_jobs, jobs, lock_keys, costs + urgencies
    )
    order = np.argsort(loops, kind="stable")
    return Problem(
        lengths=jobs.lengths,
        earliest_starts=earliest_starts,
        latest_starts=latest_starts,
        values=costs + urgencies,
        delay_costs=urgencies / (2.5 * horizon),
        locks=group_values(lock_jobs, locks, job_count),
        quiet_resources=quiet_resources,
        participants=group_values(job_indexes, loops, job_count),
        collision_costs=collision_costs,
        participant_jobs=job_indexes,
        befores=befores,
        afters=afters,
        participations=group_values(loops[order], order, loop_count),
        cap_cells=demand.cap_cells,
        margin_cells=round_up((fleet.margin_seconds / 2 + fleet.phase_seconds) / fleet.cell_seconds),
        lock_count=lock_count,
        held_limit=fleet.held_limit,
        push_limit=fleet.settings.max_concurrent_pushes or job_count,
    )
