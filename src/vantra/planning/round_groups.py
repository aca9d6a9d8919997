"""Decide which requests share one experiment."""

import numpy as np
from numpy.typing import NDArray

from vantra.planning.round_arrays import IntArray
from vantra.planning.round_demand import Requests, RoundDemand
from vantra.planning.round_fleet import FleetArrays

# A sender is in its first pass while more than this fraction of its requests have no evidence.
FIRST_PASS_FRACTION = 0.7
# A sender's trains wait until it has at most this many retests, whose suspects could share them.
MAX_OPEN_RETESTS = 4
# A sender's jobs are split by resource unless this many times its receivers may hold at once.
SPLIT_RATIO = 2.0

_PROBE_KEY_COUNT = 64


def group_requests(fleet: FleetArrays, demand: RoundDemand) -> tuple[Requests, IntArray]:
    """Return the requests to serve and the job index of each. Jobs are ordered by sender."""
    requests, loop_count = demand.requests, len(fleet.loop_ids)
    is_screening = requests.cell_counts == 0
    can_confirm = np.bincount(requests.senders, is_screening, loop_count) <= MAX_OPEN_RETESTS
    requests = requests.select_rows(is_screening | can_confirm[requests.senders])
    is_train = requests.cell_counts > 0
    senders = requests.senders
    # A first pass has the same receivers for every probe, so two probes share one lease.
    is_first_pass = np.bincount(senders, requests.is_first) > FIRST_PASS_FRACTION * np.bincount(senders)
    variants = np.where(is_first_pass[senders] & ~is_train, requests.probes // 2, requests.probes)
    keys = (senders * _PROBE_KEY_COUNT + variants) * 2 + is_train
    if fleet.held_limit < loop_count:
        is_split = SPLIT_RATIO * np.diff(fleet.senders.offsets)[requests.senders] > fleet.held_limit
        resources = fleet.channel_resources.values[fleet.channel_resources.offsets[requests.channels]]
        keys = keys * len(fleet.lock_indexes) + resources * is_split
        is_served = _limit_participants(fleet.held_limit, demand, requests, keys)
        requests, keys = requests.select_rows(is_served), keys[is_served]
    return requests, np.unique(keys, return_inverse=True)[1]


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
