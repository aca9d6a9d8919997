"""Decide which requests share one sender's pulses."""

import numpy as np
from numpy.typing import NDArray

from vantra.planning.rounds.arrays import IntArray, reduce_groups
from vantra.planning.rounds.demand import MAX_WAITING_LATENESS, PROBE_KEY_COUNT, Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.jobs import compute_lock_loads

# At a lateness of 1, a train no longer waits for its channel's screening if it needs at most this fraction of
# the loops that may hold. Two such trains can run at once.
MAX_EARLY_HELD_FRACTION = 0.4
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


def select_due_requests(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> Requests:
    """Leave out the trains that will need fewer loops, or be shared by more requests, if they wait."""
    max_counts = MAX_EARLY_HELD_FRACTION * fleet.held_limit * demand.lateness**2
    trains = np.flatnonzero(requests.cell_counts)
    trains = trains[demand.is_unscreened[requests.channels[trains]]]
    required_counts = np.diff(demand.required_neighbors.offsets)[requests.channels[trains]]
    is_due = np.ones(len(requests.senders), bool)
    is_due[trains] = required_counts <= max_counts[requests.senders[trains]]
    requests = requests.select_rows(is_due)

    loop_count, is_screening = len(fleet.loop_ids), requests.cell_counts == 0
    limits = np.maximum(MAX_OPEN_RETESTS, MAX_OPEN_RETEST_FRACTION * np.diff(fleet.senders.offsets))
    has_many_retests = np.bincount(requests.senders, is_screening, loop_count) > limits
    sender_counts = compute_lock_loads(fleet, np.arange(loop_count), has_many_retests.astype(np.int64))
    can_confirm = (sender_counts <= MAX_SCREENING_SENDERS) | (demand.lateness > MAX_WAITING_LATENESS)
    return requests.select_rows(
        np.where(has_many_retests[requests.senders], is_screening, can_confirm[requests.senders])
        | demand.mark_urgent_requests(requests)
    )


def _classify_needs(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, is_first_pass: NDArray[np.bool_]
) -> IntArray:
    """Return 0 for each sender's easiest requests, and 1 or 2 for those that need much longer pulses."""
    # Screening can stop after any pulse, so requests that differ only in their pulse counts share pulses.
    cells = np.where(requests.cell_counts > 0, requests.cells, demand.estimate_pulse_cells(requests))
    logarithms = np.log(cells + 2)
    # In a first pass, the members of a resource hold for each other anyway.
    sums, counts = (
        np.bincount(requests.resources, x * is_first_pass * ~requests.is_partial) for x in (logarithms, 1.0)
    )
    is_pooled = is_first_pass & (counts[requests.resources] > 0)
    logarithms = np.where(
        is_pooled, (sums / counts.clip(min=1))[requests.resources], np.maximum(logarithms, 2)
    )
    groups = requests.senders * 2 + (requests.cell_counts > 0)
    least = reduce_groups(np.minimum, groups, logarithms, np.full(2 * len(fleet.loop_ids), np.inf))
    ratios = np.where(requests.cell_counts > 0, TRAIN_SPLIT_RATIO, SPLIT_RATIO)
    return np.asarray(np.minimum((logarithms - least[groups]) / np.log(ratios), 2), np.int64)


def group_requests(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> IntArray:
    """Return a key for each request. Equal keys share pulses, and keys sort by sender.

    Keys that differ only modulo `PROBE_KEY_COUNT`, which is the probe, may share an experiment.
    """
    senders, is_train = requests.senders.astype(np.int64), requests.cell_counts > 0
    probe_keys = requests.probe_keys
    is_first_pass = (2 * np.bincount(probe_keys, requests.is_first) > np.bincount(probe_keys))[probe_keys]
    is_first_pass &= ~is_train
    classes = _classify_needs(fleet, demand, requests, is_first_pass)
    # A train also serves the retests of its probe, if its cells are wide enough for them.
    shortest = is_train & (classes == 0)
    widths = reduce_groups(
        np.maximum, probe_keys[shortest], requests.width_cells[shortest], np.full(probe_keys.max() + 1, -1)
    )
    is_joined = ~is_train & ~is_first_pass & (demand.lag_cells[requests.channels] <= widths[probe_keys])
    # Short experiments pack better, and two long pulses of one sender would hide each other's slow response.
    # Only the partial probes of a first pass, which have the same receivers, share an experiment.
    is_shared = is_first_pass & requests.is_partial
    variants = np.where(is_shared, PROBE_KEY_COUNT, requests.probes).astype(np.int64) * 2 + (
        is_train | is_joined
    )
    keys = senders * 3 + classes * ~is_joined
    return np.asarray((keys * (2 * PROBE_KEY_COUNT + 2) + variants) * PROBE_KEY_COUNT + requests.probes)
