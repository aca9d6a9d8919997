"""State a round's jobs as a scheduling problem: who holds for how long around each, and what conflicts."""

import numpy as np
from numpy.typing import NDArray

from vantra.planning.round_arrays import (
    IntArray,
    RaggedArray,
    gather_rows,
    group_values,
    reduce_groups,
    round_up,
)
from vantra.planning.round_demand import Requests, RoundDemand
from vantra.planning.round_fleet import FleetArrays
from vantra.planning.round_jobs import REFERENCE_FRACTION, Jobs, compute_settling_cells
from vantra.planning.round_schedule import Problem

# Cost of delaying a job by one round, relative to its cost alone: for any job, and for one on the
# busiest lock. They trade held time against the duration of the sweep.
DELAY_COST = 0.03
CRITICAL_DELAY_COST = 0.3
# Neutral time on a resource after a job.
PADDING_CELLS = 0.0
PADDING_TIME_CONSTANTS = 2.5
SPREAD_FRACTION = 0.4
TRAIN_DELAY_RATIO = 0.3
SPARE_ROUND_COUNT = 4
WAIT_FRACTION = 0.0
TAIL_FRACTION = 1.5
MAX_ROUND_COUNT = 14
# A round is at most this long unless a job needs more, so that results guide the next one.
MAX_ROUND_CELLS = 480
# Cost of losing a mixed channel's window to another push, relative to the window's own cost.
FIRST_COLLISION_COST = 5.0
COLLISION_COST = 50.0


def _find_feasible_jobs(demand: RoundDemand, jobs: Jobs, served_jobs: IntArray) -> NDArray[np.bool_]:
    """Mark the jobs that serve a request and that fit their sender's pulse limit together."""
    is_feasible = (np.bincount(served_jobs, minlength=len(jobs.senders)) > 0) & (jobs.pulse_counts > 0)
    pulse_counts = jobs.pulse_counts * is_feasible
    totals = np.cumsum(pulse_counts)
    totals -= (totals - pulse_counts)[np.searchsorted(jobs.senders, jobs.senders)]
    return np.asarray(is_feasible & (totals <= demand.pulse_limits[jobs.senders]))


def _list_participants(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, request_jobs: IntArray, jobs: Jobs
) -> tuple[IntArray, IntArray, IntArray, IntArray]:
    """Return each (job, loop), sorted, and the cells that the loop holds before and after the job's start."""
    caps, lengths = demand.cap_cells, jobs.lengths[request_jobs]
    settling = compute_settling_cells(fleet, demand, requests)
    spare = caps[requests.receivers] - settling - lengths - 1
    is_served = spare >= 0
    trains = np.flatnonzero(requests.cell_counts)
    owners, required = gather_rows(demand.required_neighbors, requests.channels[trains])
    required_rows = trains[owners]
    is_served[required_rows[caps[required] <= lengths[required_rows]]] = False
    is_feasible = _find_feasible_jobs(demand, jobs, request_jobs[is_served])
    is_served &= is_feasible[request_jobs]

    # A request assumes references as long as its pulse; more push time lets them be shorter.
    push_cells = (jobs.width_cells * jobs.pulse_counts / np.bitwise_count(jobs.probe_masks)).clip(min=1)[
        request_jobs
    ]
    pulse_cells = demand.channels["pulse_seconds"][requests.channels] / fleet.cell_seconds
    needed = np.minimum(np.minimum(requests.cells, pulse_cells), push_cells)
    references = np.rint(REFERENCE_FRACTION / (3 / needed - 2 / push_cells)).astype(np.int64)
    references = references.clip(min=fleet.trial_cells[requests.receivers])
    lag_cells = np.rint(demand.channels["lag_seconds"][requests.channels] / fleet.cell_seconds).astype(
        np.int64
    )
    befores = settling + 1 + (references - lag_cells - jobs.lead_cells[request_jobs] - 1).clip(0, spare // 2)
    afters = lengths + (references + lag_cells - jobs.gap_cells[request_jobs]).clip(0, spare // 2)
    served, feasible = np.flatnonzero(is_served), np.flatnonzero(is_feasible)
    owners, noisy = gather_rows(demand.noisy_neighbors, requests.channels[served])
    rows, neighbors = np.concatenate([required_rows, served[owners]]), np.concatenate([required, noisy])
    is_held = is_served[rows] & (caps[neighbors] > lengths[rows])
    rows, neighbors = rows[is_held], neighbors[is_held]
    neighbor_afters = np.minimum(afters[rows], caps[neighbors] - 1)
    # A neighbor's exploration is far smaller than the receiver's own, so it needs less settling.
    neighbor_befores = np.minimum(befores[rows] - settling[rows] * 2 // 3, caps[neighbors] - neighbor_afters)
    senders = jobs.senders[feasible]
    dwells = fleet.dwell_cells[senders]
    # The sender also holds during the references: its exploration would shift them toward the effect.
    counts = np.bincount(request_jobs[served])[feasible]
    sender_befores, sender_afters = (
        np.rint(np.bincount(request_jobs[served], cells[served])[feasible] / counts).astype(np.int64)
        for cells in (befores - settling * 2 // 3, afters)
    )
    sender_afters = np.maximum(
        np.minimum(sender_afters, caps[senders] - 1 - dwells), jobs.lengths[feasible] + dwells
    )

    loop_count = len(caps)
    keys = np.concatenate([feasible, request_jobs[served], request_jobs[rows]]) * loop_count
    keys += np.concatenate([senders, requests.receivers[served], neighbors])
    keys, first_rows, inverse = np.unique(keys, return_index=True, return_inverse=True)
    job_indexes, loops = np.divmod(keys, loop_count)
    zeros = np.zeros(len(keys), np.int64)
    afters = np.concatenate([sender_afters, afters[served], neighbor_afters])
    afters = reduce_groups(np.maximum, inverse, afters, zeros)
    befores = reduce_groups(
        np.maximum,
        inverse,
        np.concatenate([np.maximum(sender_befores, 1 + dwells), befores[served], neighbor_befores]),
        zeros,
    )
    befores = np.minimum(befores, caps[loops] - afters)
    is_kept = np.ones(len(keys), bool)
    if fleet.held_limit < loop_count:  # Noisy neighbors come last, and are the ones left out.
        ranks = np.arange(len(keys)) - np.searchsorted(job_indexes, job_indexes)
        is_kept[np.lexsort((first_rows, job_indexes))] = ranks < fleet.held_limit
    return job_indexes[is_kept], loops[is_kept], befores[is_kept], afters[is_kept]


def _list_quiet_resources(
    fleet: FleetArrays, requests: Requests, request_jobs: IntArray, jobs: Jobs, lock_keys: IntArray
) -> tuple[RaggedArray, NDArray[np.float32]]:
    """Return the other resources of each job's mixed channels, and the cost per cell of a push there."""
    mixed = np.flatnonzero((np.diff(fleet.channel_resources.offsets) > 1)[requests.channels])
    owners, resources = gather_rows(fleet.channel_resources, requests.channels[mixed])
    rows, lock_count = mixed[owners], len(fleet.lock_indexes)
    keys, inverse = np.unique(request_jobs[rows] * lock_count + resources, return_inverse=True)
    probe_counts = np.bitwise_count(jobs.probe_masks)[request_jobs[rows]]
    ratios = np.where(probe_counts > 1, FIRST_COLLISION_COST, COLLISION_COST) / probe_counts
    # Whole numbers add and subtract without rounding errors.
    costs = np.ceil(np.bincount(inverse, ratios * jobs.lengths[request_jobs[rows]]))
    is_other = ~np.isin(keys, lock_keys)
    job_indexes, resources = np.divmod(keys[is_other], lock_count)
    return group_values(job_indexes, resources, len(jobs.senders)), costs[is_other].astype(np.float32)


def _compute_lock_lengths(
    fleet: FleetArrays,
    demand: RoundDemand,
    requests: Requests,
    request_jobs: IntArray,
    jobs: Jobs,
    lock_keys: IntArray,
) -> IntArray:
    """Extend each lock past its job, so that the channels on it settle and get a reference window."""
    lock_count = len(fleet.lock_indexes)
    rows, resources = gather_rows(fleet.channel_resources, requests.channels)
    keys = request_jobs[rows] * lock_count + resources
    entries = np.searchsorted(lock_keys, keys).clip(max=len(lock_keys) - 1)
    lag_cells = demand.channels["lag_seconds"][requests.channels[rows]] / fleet.cell_seconds
    paddings = (PADDING_CELLS + PADDING_TIME_CONSTANTS * lag_cells) * (lock_keys[entries] == keys)
    paddings = reduce_groups(np.maximum, entries, paddings, np.zeros(len(lock_keys)))
    lengths = jobs.lengths[lock_keys // lock_count].clip(min=0)
    lengths = lengths + np.minimum(paddings, lengths)
    # In a first pass all loops hold until the busy locks are done, so the others can spread their jobs.
    locks, is_first = (
        lock_keys % lock_count,
        (np.bitwise_count(jobs.probe_masks) > 1)[lock_keys // lock_count],
    )
    if is_first.any():
        loads = np.bincount(locks, lengths * is_first)[locks[is_first]]
        lengths[is_first] *= 1 + SPREAD_FRACTION * (np.quantile(loads, 0.8) / loads.clip(min=1) - 1).clip(
            0, 0.6
        )
    return np.asarray(np.rint(lengths), np.int64)


def build_problem(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, request_jobs: IntArray, jobs: Jobs
) -> Problem | None:
    """Return the scheduling problem, or None if no job is feasible."""
    job_count, loop_count, lock_count = len(jobs.senders), len(fleet.loop_ids), len(fleet.lock_indexes)
    job_indexes, loops, befores, afters = _list_participants(fleet, demand, requests, request_jobs, jobs)
    if not len(loops):
        return None
    costs = np.bincount(job_indexes, befores + afters, job_count)
    lock_jobs, locks = gather_rows(fleet.locks, jobs.senders)
    lock_keys = lock_jobs * lock_count + locks
    lock_lengths = _compute_lock_lengths(fleet, demand, requests, request_jobs, jobs, lock_keys)
    loads = np.bincount(locks, lock_lengths * (costs > 0)[lock_jobs], lock_count)
    job_loads = reduce_groups(np.maximum, lock_jobs, loads[locks], np.zeros(job_count))
    job_befores = reduce_groups(np.maximum, job_indexes, befores, np.zeros(job_count, np.int64))
    job_afters = reduce_groups(np.maximum, job_indexes, afters, np.zeros(job_count, np.int64))
    horizon = int(max(min(demand.cap_cells[loops].max(), MAX_ROUND_CELLS), (job_befores + job_afters).max()))
    # Few loops hold at a time after the first pass, so those that are rested need not wait for the others.
    waits = (demand.ready_at[loops] - demand.ready_at[loops].min()) / fleet.cell_seconds
    is_sparse = not (np.bitwise_count(jobs.probe_masks) > 1).mean() > 0.03
    waits = round_up(waits - waits.max() * (WAIT_FRACTION if is_sparse else 1.0)).clip(min=0)
    ready_starts = reduce_groups(np.maximum, job_indexes, befores + waits, job_befores)
    if is_sparse:
        horizon = int(
            max(min(horizon * TAIL_FRACTION, demand.window_cells), (job_befores + job_afters).max())
        )
    quiet_resources, quiet_costs = _list_quiet_resources(fleet, requests, request_jobs, jobs, lock_keys)
    order = np.argsort(loops, kind="stable")
    return Problem(
        lengths=jobs.lengths,
        earliest_starts=job_befores,
        latest_starts=horizon - job_afters,
        standalone_costs=costs.astype(float),
        delay_costs=(
            DELAY_COST * costs
            + CRITICAL_DELAY_COST * np.sqrt(costs * jobs.lengths) * (job_loads / loads.max()) ** 3
        )
        * np.where(jobs.train_cell_counts > 0, TRAIN_DELAY_RATIO, 1.0),
        ready_starts=ready_starts,
        locks=group_values(lock_jobs, locks, job_count),
        lock_lengths=lock_lengths,
        quiet_resources=quiet_resources,
        quiet_costs=quiet_costs,
        participants=group_values(job_indexes, loops, job_count),
        participant_jobs=job_indexes,
        befores=befores,
        afters=afters,
        participations=group_values(loops[order], order, loop_count),
        cap_cells=demand.cap_cells,
        lock_count=lock_count,
        horizon=horizon,
        round_count=min(int(1.3 * loads.max() / horizon) + SPARE_ROUND_COUNT, MAX_ROUND_COUNT),
        held_limit=fleet.held_limit,
        push_limit=fleet.settings.max_concurrent_pushes or job_count,
    )
