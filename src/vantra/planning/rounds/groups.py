"""Decide which requests share one sender's pulses."""

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.lag import FloatArray
from vantra.planning.rounds.arrays import IntArray, reduce_groups
from vantra.planning.rounds.demand import MAX_WAITING_LATENESS, PROBE_KEY_COUNT, Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.jobs import compute_lock_loads
from vantra.planning.rounds.saturation import (
    MAX_JOINED_FRACTION,
    add_observers,
    compute_retest_limits,
    mark_due_requests,
)

# At a lateness of 1, a train no longer waits for its channel's screening if it needs at most this fraction of
# the loops that may hold. Two such trains can run at once.
MAX_EARLY_HELD_FRACTION = 0.4
MAX_CARRIED_HELD_COUNT = 40  # Nor does that of a carried pair wait if it needs at most this many loops.
# A sender's trains wait for its retests, whose suspects could share them, until at most this many
# are left, or this many per neighbor.
MAX_OPEN_RETESTS = 4
MAX_OPEN_RETEST_FRACTION = 0.03
# They wait further while more senders than this keep one of its locks busy with screening.
MAX_SCREENING_SENDERS = 30
# Requests that need this many times longer pulses than the sender's easiest get their own experiment.
SPLIT_RATIO = 3.5
# Each receiver of a train brings neighbors that must hold, so sharing one saves less.
TRAIN_SPLIT_RATIO = 1.8
TRAIN_OVERHEAD_CELLS = 3  # The gap after a train, and a reference reading on each side.
# A longer train may not fit beside its settling time, and would then get cells that are too narrow.
MAX_POOLED_TRAIN_FRACTION = 2 / 3


def _defer_washouts(demand: RoundDemand, requests: Requests, retest_limits: FloatArray) -> Requests:
    """A washout shortens all jobs of its sender, so it waits for its urgent trains and most of its retests.

    Other trains may queue for their locks for hours. They wait instead, if they do not fit after the washout.
    """
    is_train, senders, count = requests.cell_counts > 0, requests.senders, len(retest_limits)
    is_urgent = demand.mark_urgent_requests(requests)
    has_washout = (requests.washout_cells > 0) & ~is_train & ~requests.is_first
    may_wait = has_washout & ~is_urgent
    is_deferred = np.bincount(senders, ~may_wait & ~is_train, count) > retest_limits
    is_deferred |= np.bincount(senders, is_train & is_urgent, count) > 0
    is_deferred &= demand.lateness <= MAX_WAITING_LATENESS
    # However late it is, one that leaves no room for an urgent train waits, or neither would be feasible.
    min_cells = (requests.min_cell_counts + TRAIN_OVERHEAD_CELLS) * requests.width_cells * is_train
    urgent_cells = reduce_groups(np.maximum, senders, min_cells * is_urgent, np.zeros(count, np.int64))[
        senders
    ]
    caps = np.minimum(demand.cap_cells[senders], demand.cap_cells[requests.receivers])
    is_blocking = has_washout & (urgent_cells > 0) & (requests.washout_cells + urgent_cells > caps)
    is_waiting = may_wait & is_deferred[senders] | is_blocking
    washouts = requests.select_rows(has_washout & ~is_waiting).compute_sender_washouts(count)[senders]
    cells = washouts + np.maximum(min_cells, requests.cells + requests.lag_cells)
    return requests.select_rows(~(is_waiting | is_train & ~is_urgent & (washouts > 0) & (cells > caps)))


def select_due_requests(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> Requests:
    """Leave out the trains that will need fewer loops, or be shared by more requests, if they wait."""
    limits = np.maximum(MAX_OPEN_RETESTS, MAX_OPEN_RETEST_FRACTION * np.diff(fleet.senders.offsets))
    limits = compute_retest_limits(fleet, limits)
    requests = _defer_washouts(demand, requests, limits)
    max_counts = MAX_EARLY_HELD_FRACTION * fleet.held_limit * demand.lateness**2
    trains = np.flatnonzero(requests.cell_counts)
    trains = trains[demand.is_unscreened[requests.channels[trains]]]
    required_counts = np.diff(demand.required_neighbors.offsets)[requests.channels[trains]]
    is_due = np.ones(len(requests.senders), bool)
    # The screening of a carried pair's channel may not end before its confirmation.
    max_counts = np.maximum(
        max_counts[requests.senders[trains]], MAX_CARRIED_HELD_COUNT * requests.is_carried[trains]
    )
    is_due[trains] = required_counts <= max_counts
    requests = requests.select_rows(is_due | requests.is_urgent | fleet.is_saturated[requests.senders])

    loop_count, is_screening = len(fleet.loop_ids), requests.cell_counts == 0
    has_many_retests = np.bincount(requests.senders, is_screening, loop_count) > limits
    sender_counts = compute_lock_loads(fleet, np.arange(loop_count), has_many_retests.astype(np.int64))
    can_confirm = (sender_counts <= MAX_SCREENING_SENDERS) | (demand.lateness > MAX_WAITING_LATENESS)
    is_due = np.where(has_many_retests[requests.senders], is_screening, can_confirm[requests.senders])
    if (is_saturated := fleet.is_saturated[requests.senders]).any():
        is_due = np.where(is_saturated, mark_due_requests(fleet, requests, limits), is_due)
    return add_observers(fleet, requests, is_due | demand.mark_urgent_requests(requests))


def _compute_log_needs(demand: RoundDemand, requests: Requests) -> FloatArray:
    # Screening can stop after any pulse, so requests that differ only in their pulse counts share pulses.
    cells = np.where(requests.cell_counts > 0, requests.cells, demand.estimate_pulse_cells(requests))
    return np.asarray(np.log(cells + 2))


def _pool_log_needs(demand: RoundDemand, requests: Requests, is_first_pass: NDArray[np.bool_]) -> FloatArray:
    """Return each resource's mean in a first pass, or NaN. Its members then hold for each other anyway."""
    is_counted = is_first_pass & ~requests.is_partial
    sums = np.bincount(requests.resources, _compute_log_needs(demand, requests) * is_counted)
    counts = np.bincount(requests.resources, is_counted)
    return np.where(counts > 0, sums / counts.clip(min=1), np.nan)


def _pool_train_needs(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> FloatArray:
    """Return the need of one train for all requests of a probe through a resource, or NaN if that is worse.

    Such trains have the same bystanders, so one that is shorter than their sum saves held time and lock time.
    """
    rows = np.flatnonzero(requests.cell_counts)
    keys = requests.probe_keys[rows] * len(fleet.lock_indexes) + requests.resources[rows]
    keys, groups = np.unique(keys, return_inverse=True)
    longest, widths, min_counts = (
        reduce_groups(np.maximum, groups, x[rows], np.zeros(len(keys)))
        for x in (requests.cells, requests.width_cells, requests.min_cell_counts)
    )
    cells = np.maximum(longest, widths * min_counts)
    is_pooled = (
        cells <= np.bincount(groups, requests.cells[rows] + TRAIN_OVERHEAD_CELLS) - TRAIN_OVERHEAD_CELLS
    )
    is_pooled &= cells <= MAX_POOLED_TRAIN_FRACTION * demand.round_cells
    needs = np.full(len(requests.senders), np.nan)
    needs[rows] = np.where(is_pooled, np.log(cells + 2), np.nan)[groups]
    return needs


def _classify_needs(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, pooled_needs: FloatArray
) -> IntArray:
    """Return 0 for each sender's easiest requests, and 1 or 2 for those that need much longer pulses."""
    own_needs = np.maximum(_compute_log_needs(demand, requests), 2)
    logarithms = np.where(np.isnan(pooled_needs), own_needs, pooled_needs)
    groups = requests.senders * 2 + (requests.cell_counts > 0)
    least = reduce_groups(np.minimum, groups, logarithms, np.full(2 * len(fleet.loop_ids), np.inf))
    ratios = np.where(requests.cell_counts > 0, TRAIN_SPLIT_RATIO, SPLIT_RATIO)
    return np.asarray(np.minimum((logarithms - least[groups]) / np.log(ratios), 2), np.int64)


def group_requests(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> IntArray:
    """Return a key for each request. Equal keys share pulses, and keys sort by sender.

    Keys that differ only modulo `PROBE_KEY_COUNT`, which is the probe, may share an experiment.
    """
    is_first_probe = 2 * np.bincount(requests.probe_keys, requests.is_first) > np.bincount(
        requests.probe_keys
    )
    is_first_pass = is_first_probe[requests.probe_keys] & (requests.cell_counts == 0)
    resource_needs = _pool_log_needs(demand, requests, is_first_pass)
    keys = np.empty(len(is_first_pass), np.int64)
    for batch, rows in requests.iterate_batches(np.arange(len(keys))):
        keys[rows] = _compute_keys(fleet, demand, batch, is_first_pass[rows], resource_needs)
    return keys


def _compute_keys(
    fleet: FleetArrays,
    demand: RoundDemand,
    requests: Requests,
    is_first_pass: NDArray[np.bool_],
    resource_needs: FloatArray,
) -> IntArray:
    """`requests` must have either all or none of a sender's."""
    senders, is_train = requests.senders.astype(np.int64), requests.cell_counts > 0
    probe_keys = requests.probe_keys
    pooled_needs = np.where(
        is_first_pass, resource_needs[requests.resources], _pool_train_needs(fleet, demand, requests)
    )
    classes = _classify_needs(fleet, demand, requests, pooled_needs)
    # Aligned trains differ only in their lengths, which cost little. Any other would widen their cells, or
    # hold its bystanders for longer.
    has_aligned = (np.bincount(probe_keys, requests.is_aligned) > 0)[probe_keys]
    classes = np.maximum(classes, is_train & has_aligned) * ~requests.is_aligned
    # A train also serves the retests of its probe, if its cells are wide enough for them. On a saturated
    # lock, it is enough that the whole train is long enough.
    shortest = is_train & (classes == 0)
    widths = reduce_groups(
        np.maximum, probe_keys[shortest], requests.width_cells[shortest], np.full(probe_keys.max() + 1, -1)
    )
    lengths = reduce_groups(np.maximum, probe_keys[shortest], requests.cells[shortest], np.zeros(len(widths)))
    is_joined = fleet.is_saturated[senders] & (requests.cells <= MAX_JOINED_FRACTION * lengths[probe_keys])
    is_joined |= demand.lag_cells[requests.channels] <= widths[probe_keys]
    is_joined &= ~is_train & ~is_first_pass
    # Short experiments pack better, and two long pulses of one sender would hide each other's slow response.
    # Only the partial probes of a first pass, which have the same receivers, share an experiment.
    is_shared = is_first_pass & requests.is_partial
    variants = np.where(is_shared, PROBE_KEY_COUNT, requests.probes).astype(np.int64) * 2 + (
        is_train | is_joined
    )
    keys = senders * 3 + classes * ~is_joined
    return np.asarray((keys * (2 * PROBE_KEY_COUNT + 2) + variants) * PROBE_KEY_COUNT + requests.probes)
