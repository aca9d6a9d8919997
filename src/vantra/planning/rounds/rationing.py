"""Choose the requests that get a lock's time if the budgets, the held limit or the deadline do not allow all.

Suspects come first, then the first looks at pairs without a verdict, and then all others, the oldest verdict
first. Work that fits in any order is not rationed, so the planner still arranges it at the least cost.
"""

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.lag import FloatArray
from vantra.planning.rounds.arrays import IntArray, gather_rows, reduce_groups
from vantra.planning.rounds.demand import PROBE_KEY_COUNT, Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.protocol.verdicts import SUSPECT_PRIORITY, UNMAPPED_PRIORITY

# The time of a first look with all retests and trains that follow, and with the trains alone, over its own.
COMPLETION_RATIO = 3.0
CONFIRMATION_RATIO = 2.0
# A round chooses from the work that fits this part of the capacity, as the estimates may err by its inverse.
ADMITTED_FRACTION = 0.5
# A first look with this part of its information still makes a suspect of twice `min_effect`.
MIN_LOOK_FRACTION = 0.25
# Pulses that serve this part of a probe's requests serve the others too, whose receivers mostly hold anyway.
MIN_SHARED_FRACTION = 0.25


def _estimate_lock_cells(demand: RoundDemand, requests: Requests, groups: IntArray) -> FloatArray:
    """Return the lock time of each of `groups`, in which the requests for one probe share their pulses."""
    keys = 2 * (groups * PROBE_KEY_COUNT + requests.probes) + (requests.cell_counts > 0)
    # A need of more than a hold is too uncertain to count.
    cells = np.minimum(requests.cells, demand.round_cells) + 1
    cells = reduce_groups(np.maximum, keys, cells, np.zeros(2 * PROBE_KEY_COUNT * (groups.max() + 1)))
    return np.asarray(cells.reshape(-1, 2 * PROBE_KEY_COUNT).sum(axis=1))


def _sum_lock_loads(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> FloatArray:
    """Return the time that `requests` need of each lock."""
    if not len(requests.senders):
        return np.zeros(len(fleet.lock_indexes))
    cells = _estimate_lock_cells(demand, requests, requests.senders.astype(np.int64))
    senders, locks = gather_rows(fleet.locks, np.arange(len(cells)))
    return np.asarray(np.bincount(locks, cells[senders], len(fleet.lock_indexes)), float)


def _compute_capacities(fleet: FleetArrays, demand: RoundDemand, loads: FloatArray) -> FloatArray:
    """Return the time that each lock has left. All of its members hold for most of its `loads`."""
    loops, locks = gather_rows(fleet.locks, np.flatnonzero(demand.cap_cells > 0))
    loops = np.flatnonzero(demand.cap_cells > 0)[loops]
    capacities = np.full(len(loads), demand.remaining_cells)
    held_cells = reduce_groups(np.maximum, loops, loads[locks], np.zeros(len(fleet.loop_ids))).sum()
    if held_cells > fleet.held_limit * loads.max(initial=0):  # Not all locks can be busy at once.
        capacities *= np.maximum(fleet.held_limit * loads / held_cells, 1e-9)
    return reduce_groups(np.minimum, locks, demand.budget_cells[loops], capacities)


def _mark_scans(requests: Requests) -> NDArray[np.bool_]:
    return np.asarray(requests.is_first & (requests.priorities == UNMAPPED_PRIORITY))


def _shorten_scans(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, capacities: FloatArray
) -> Requests:
    """Size the first looks at pairs without a verdict so that their strong couplings can be confirmed."""
    is_scan = _mark_scans(requests)
    loads = CONFIRMATION_RATIO * _sum_lock_loads(fleet, demand, requests.select_rows(is_scan))
    senders, locks = gather_rows(fleet.locks, np.arange(len(fleet.loop_ids)))
    fractions = (capacities / loads.clip(min=1))[locks]
    fractions = reduce_groups(np.minimum, senders, fractions, np.ones(len(fleet.loop_ids)))
    fractions = np.where(is_scan, fractions.clip(min=MIN_LOOK_FRACTION)[requests.senders], 1.0)
    return requests._replace(
        deficits=(requests.deficits * fractions).astype(np.float32),
        cells=(requests.cells * fractions).clip(min=1),
    )


def _mark_admitted_requests(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, capacities: FloatArray
) -> NDArray[np.bool_]:
    """Give each lock's capacity to the senders' requests by rank, and within a rank by count per cell."""
    is_scan, loop_count = _mark_scans(requests), len(fleet.loop_ids)
    # Pairs with a verdict are finished before others of their age are begun, so that their evidence counts.
    is_later = np.where(requests.priorities == UNMAPPED_PRIORITY, ~requests.is_first, requests.is_first)
    ranks = 2 * (requests.priorities.astype(np.int64) - SUSPECT_PRIORITY) + is_later
    keys, groups = np.unique(ranks * loop_count + requests.senders, return_inverse=True)
    ranks, senders = np.divmod(keys, loop_count)
    cells = _estimate_lock_cells(demand, requests, groups)
    order = np.lexsort((cells / np.bincount(groups), ranks))
    ratios = np.where(is_scan, CONFIRMATION_RATIO, np.where(requests.is_first, COMPLETION_RATIO, 1.0))
    cells *= reduce_groups(np.maximum, groups, ratios, np.ones(len(keys)))
    indexes, locks = gather_rows(fleet.locks, senders[order])
    by_lock = np.argsort(locks, kind="stable")
    entries, locks = order[indexes[by_lock]], locks[by_lock]
    starts = np.cumsum(cells[entries]) - cells[entries]
    starts -= starts[np.searchsorted(locks, locks)]
    limits = np.maximum(ADMITTED_FRACTION * capacities, demand.round_cells)
    is_admitted = (np.bincount(entries, starts >= limits[locks], len(keys)) == 0)[groups]
    probe_keys, is_screening = requests.probe_keys, requests.cell_counts == 0
    counts = np.bincount(probe_keys, is_screening)
    is_shared = np.bincount(probe_keys, is_admitted & is_screening) >= MIN_SHARED_FRACTION * counts
    return np.asarray(is_admitted | is_shared[probe_keys] & is_screening)


def ration_requests(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> Requests:
    """Return the requests that the round may serve. Where time is short, the suspects' are urgent."""
    loads = _sum_lock_loads(fleet, demand, requests)
    loads += (COMPLETION_RATIO - 1) * _sum_lock_loads(fleet, demand, requests.select_rows(requests.is_first))
    capacities = _compute_capacities(fleet, demand, loads)
    is_short = loads > ADMITTED_FRACTION * capacities
    if not is_short.any():
        return requests
    senders, locks = gather_rows(fleet.locks, np.arange(len(fleet.loop_ids)))
    is_rationed = np.bincount(senders, is_short[locks], len(fleet.loop_ids)) > 0
    # Under a held limit, a train may need clearances first.
    required_counts = np.diff(demand.required_neighbors.offsets)[requests.channels]
    is_blocked = (requests.cell_counts > 0) & (required_counts >= fleet.held_limit)
    is_urgent = is_rationed[requests.senders] & (requests.priorities == SUSPECT_PRIORITY)
    requests = requests._replace(is_urgent=is_urgent).select_rows(~is_blocked)
    if not len(requests.senders):
        return requests
    requests = _shorten_scans(fleet, demand, requests, capacities)
    return requests.select_rows(_mark_admitted_requests(fleet, demand, requests, capacities))
