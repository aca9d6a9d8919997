"""Decide which requests share one experiment."""

import numpy as np
from numpy.typing import NDArray

from vantra.planning.rounds.arrays import IntArray, reduce_groups
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.jobs import CELL_TIME_CONSTANTS, compute_lock_loads

# A sender is in its first pass while more than this fraction of its requests have no evidence.
FIRST_PASS_FRACTION = 0.7
# A sender's trains wait for its retests, whose suspects could share them, until at most this many
# are left, or this many per neighbor.
MAX_OPEN_RETESTS = 4
MAX_OPEN_RETEST_FRACTION = 0.02
# They wait further while more senders than this keep one of its locks busy with screening.
MAX_SCREENING_SENDERS = 30
# A sender's jobs are split by resource unless this many times its receivers may hold at once.
SPLIT_RATIO = 2.0

_PROBE_KEY_COUNT = 64


def select_due_requests(fleet: FleetArrays, requests: Requests) -> Requests:
    """Leave out the requests that will share a train with more requests if they wait."""
    loop_count, is_screening = len(fleet.loop_ids), requests.cell_counts == 0
    limits = np.maximum(MAX_OPEN_RETESTS, MAX_OPEN_RETEST_FRACTION * np.diff(fleet.senders.offsets))
    has_many_retests = np.bincount(requests.senders, is_screening, loop_count) > limits
    sender_counts = compute_lock_loads(fleet, np.arange(loop_count), has_many_retests.astype(np.int64))
    can_confirm = sender_counts <= MAX_SCREENING_SENDERS
    return requests.select_rows(
        np.where(has_many_retests[requests.senders], is_screening, can_confirm[requests.senders])
    )


def group_requests(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> tuple[Requests, IntArray]:
    """Return the requests to serve and the job index of each. Jobs are ordered by sender."""
    is_train = requests.cell_counts > 0
    senders = requests.senders
    # A first pass has the same receivers for every probe, so two probes share one lease.
    is_first_pass = np.bincount(senders, requests.is_first) > FIRST_PASS_FRACTION * np.bincount(senders)
    variants = np.where(is_first_pass[senders] & ~is_train, requests.probes // 2, requests.probes)
    keys = (senders * _PROBE_KEY_COUNT + variants) * 2 + is_train
    keys += _find_train_retests(demand, requests) & ~is_first_pass[senders]
    if fleet.held_limit < len(fleet.loop_ids):
        is_split = SPLIT_RATIO * np.diff(fleet.senders.offsets)[requests.senders] > fleet.held_limit
        resources = fleet.channel_resources.values[fleet.channel_resources.offsets[requests.channels]]
        keys = keys * len(fleet.lock_indexes) + resources * is_split
        is_served = _limit_participants(fleet.held_limit, demand, requests, keys)
        requests, keys = requests.select_rows(is_served), keys[is_served]
    return requests, np.unique(keys, return_inverse=True)[1]


def _find_train_retests(demand: RoundDemand, requests: Requests) -> NDArray[np.bool_]:
    """Mark the retests that a train of the same probe serves too, because its cells are wide enough."""
    rows = np.flatnonzero(~requests.is_first)
    groups = np.unique(
        requests.senders[rows] * _PROBE_KEY_COUNT + requests.probes[rows], return_inverse=True
    )[1]
    is_train, lags = requests.cell_counts[rows] > 0, demand.lag_cells[requests.channels[rows]]
    widths = np.maximum(CELL_TIME_CONSTANTS * lags[is_train], 0.5)
    widths = reduce_groups(np.maximum, groups[is_train], widths, np.full(len(rows), -np.inf))
    marks = np.zeros(len(requests.senders), bool)
    marks[rows] = ~is_train & (lags <= widths[groups])
    return marks


def _limit_participants(
    held_limit: int, demand: RoundDemand, requests: Requests, keys: IntArray
) -> NDArray[np.bool_]:
    """Select requests so that no job needs more than `held_limit` loops; the others wait."""
    required, noisy = demand.required_neighbors, demand.noisy_neighbors
    sizes = 1 + np.where(
        requests.cell_counts > 0, *(np.diff(x.offsets)[requests.channels] for x in (required, noisy))
    )
    jobs = np.unique(keys, return_inverse=True)[1]
    is_served: NDArray[np.bool_] = (np.bincount(jobs, sizes) < held_limit)[jobs]
    participants: dict[int, set[int]] = {}
    columns = (
        np.arange(len(keys)),
        jobs,
        requests.senders,
        requests.receivers,
        requests.channels,
        requests.cell_counts,
    )
    for index, job, sender, receiver, channel, cell_count in np.column_stack(columns)[~is_served].tolist():
        loops = participants.setdefault(job, {sender})
        added = {receiver, *(required.list_row(channel) if cell_count else ())} - loops
        if len(loops) + len(added) <= held_limit:
            is_served[index] = True
            loops |= added
            loops.update(noisy.list_row(channel)[: held_limit - len(loops)])
    return is_served
