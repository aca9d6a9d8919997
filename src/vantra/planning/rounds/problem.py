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
    sort_distinct,
)
from vantra.planning.rounds.demand import MAX_ROUND_CELLS, Requests, RoundDemand
from vantra.planning.rounds.fleet import CROWDED_MEMBER_COUNT, FleetArrays
from vantra.planning.rounds.jobs import FAULTY_ROUND_CELLS, MAX_PLAIN_VOID_FRACTION, Jobs
from vantra.planning.rounds.participants import Participants, list_participants, merge_passes
from vantra.planning.rounds.schedule import HOLD_OVERHEAD, Problem
from vantra.planning.rounds.urgency import compute_urgencies

# Below this fraction of first-pass jobs, a round starts before all of its loops have rested.
SPARSE_ROUND_FRACTION = 0.03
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
    shares = (values / np.bincount(request_jobs, minlength=len(values)).clip(min=1))[request_jobs[rows]]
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
    latest_starts = np.minimum(horizon - job_afters, earliest_starts + jobs.max_delays)
    if len(jobs.senders) >= MIN_STAGGERED_JOB_COUNT:
        earliest_starts += np.minimum(
            jobs.senders % STAGGER_CELLS, (latest_starts - earliest_starts).clip(min=0)
        )
    return earliest_starts, latest_starts, int(horizon)


def build_problem(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, request_jobs: IntArray, jobs: Jobs
) -> tuple[Problem, IntArray] | None:
    """Return the scheduling problem and the feasible jobs, or None if there are none."""
    job_count, loop_count, lock_count = len(jobs.senders), len(fleet.loop_ids), len(fleet.lock_indexes)
    batches = (
        list_participants(fleet, demand, *batch, jobs) for batch in requests.iterate_batches(request_jobs)
    )
    participants = Participants._make(map(np.concatenate, zip(*batches, strict=True)))
    feasible_jobs = np.flatnonzero(np.bincount(participants.jobs))
    job_indexes, loops, befores, afters = participants = merge_passes(fleet, demand, jobs, participants)
    if not len(loops):
        return None
    costs = np.asarray(np.bincount(job_indexes, befores + afters + HOLD_OVERHEAD, job_count), float)
    lock_jobs, locks = gather_rows(fleet.locks, jobs.senders)
    lock_keys = sort_distinct(jobs.leaders[lock_jobs] * lock_count + locks)
    lock_jobs, locks = np.divmod(lock_keys, lock_count)
    request_jobs = jobs.leaders[request_jobs]
    jobs = jobs._replace(lengths=jobs.lengths * (jobs.leaders == np.arange(job_count)))
    urgencies = jobs.length_ratios * compute_urgencies(fleet, demand, requests, request_jobs, jobs, costs)
    is_uncrowded = fleet.largest_member_counts[jobs.senders] <= CROWDED_MEMBER_COUNT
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
    problem = Problem(
        lengths=jobs.lengths + demand.guardrail_gap_cells[jobs.senders],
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
    return problem, feasible_jobs
