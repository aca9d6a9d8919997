"""Choose the requests that get a lock's time if the budgets, the held limit or the deadline do not allow all.

Suspects come first, then the first looks at pairs without a verdict, and then all others, the oldest verdict
first. Work that fits in any order is not rationed, so the planner still arranges it at the least cost.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.lag import FloatArray
from vantra.planning.rounds.arrays import IntArray, gather_rows, reduce_groups
from vantra.planning.rounds.demand import PROBE_KEY_COUNT, Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.protocol.verdicts import SUSPECT_PRIORITY, UNMAPPED_PRIORITY

# The time of a first look with all retests and trains that follow, and with the trains alone, over its own.
COMPLETION_RATIO = 4.0
CONFIRMATION_RATIO = 3.0
# Scales the progress of the work that does not fit a deadline, which then only fills gaps.
FILLING_WEIGHT = 0.1
# A round chooses from the work that fits this part of the capacity, as the estimates may err by its inverse.
ADMITTED_FRACTION = 0.5
MIN_ADMITTED_ROUNDS = 3  # Or from this much, since a smaller choice of jobs leaves the locks idle.
MIN_CONFIRMING_FRACTION = 0.5  # Of a round. Fewer suspects do not get a lock to themselves.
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


def _compute_capacities(
    fleet: FleetArrays, demand: RoundDemand, loads: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the time that each lock has until the deadline, and within its members' budgets.

    All members of a lock hold for most of its entry in `loads`.
    """
    available = np.flatnonzero(demand.cap_cells > 0)
    indexes, locks = gather_rows(fleet.locks, available)
    budgets = demand.budget_cells[available[indexes]]
    times = np.full(len(loads), demand.remaining_cells)
    held_cells = reduce_groups(np.maximum, indexes, loads[locks], np.zeros(len(available))).sum()
    if held_cells > fleet.held_limit * loads.max(initial=0):  # Not all locks can be busy at once.
        times *= np.maximum(fleet.held_limit * loads / held_cells, 1e-9)
    return times, reduce_groups(np.minimum, locks, budgets, np.full(len(loads), np.inf))


def _reduce_locks(fleet: FleetArrays, function: np.ufunc, values: NDArray[Any]) -> NDArray[Any]:
    """Combine, for each loop, the `values` of its locks."""
    return np.asarray(function.reduceat(values[fleet.locks.values], fleet.locks.offsets[:-1]))


def _mark_scans(requests: Requests) -> NDArray[np.bool_]:
    """Mark the first looks at pairs without a verdict."""
    return np.asarray(requests.is_first & (requests.priorities == UNMAPPED_PRIORITY))


def _shorten_scans(requests: Requests, fractions: FloatArray) -> Requests:
    """Scale the information of each scan by its sender's entry in `fractions`."""
    fractions = np.where(_mark_scans(requests), fractions.clip(MIN_LOOK_FRACTION, 1)[requests.senders], 1.0)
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
    limits = np.maximum(ADMITTED_FRACTION * capacities, MIN_ADMITTED_ROUNDS * demand.round_cells)
    is_admitted = (np.bincount(entries, starts >= limits[locks], len(keys)) == 0)[groups]
    probe_keys, is_screening = requests.probe_keys, requests.cell_counts == 0
    counts = np.bincount(probe_keys, is_screening)
    is_shared = np.bincount(probe_keys, is_admitted & is_screening) >= MIN_SHARED_FRACTION * counts
    return np.asarray(is_admitted | is_shared[probe_keys] & is_screening)


def ration_requests(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> Requests:
    """Return the requests that the round may serve, with `is_urgent` on the suspects that cannot wait."""
    loads = _sum_lock_loads(fleet, demand, requests)
    loads += (COMPLETION_RATIO - 1) * _sum_lock_loads(fleet, demand, requests.select_rows(requests.is_first))
    times, budgets = _compute_capacities(fleet, demand, loads)
    capacities = np.minimum(times, budgets)
    is_short = loads > ADMITTED_FRACTION * capacities
    is_budgeted = is_short & (budgets < times)
    if not is_short.any():
        return requests
    # Under a held limit, a train may need clearances first.
    required_counts = np.diff(demand.required_neighbors.offsets)[requests.channels]
    requests = requests.select_rows((requests.cell_counts == 0) | (required_counts < fleet.held_limit))
    if not len(requests.senders):
        return requests
    is_scan, is_suspect = _mark_scans(requests), requests.priorities == SUSPECT_PRIORITY
    scan_loads, suspect_loads = (
        _sum_lock_loads(fleet, demand, requests.select_rows(x)) * is_short for x in (is_scan, is_suspect)
    )
    fractions = (budgets - suspect_loads) / (CONFIRMATION_RATIO * scan_loads).clip(min=1)
    requests = _shorten_scans(requests, _reduce_locks(fleet, np.minimum, np.where(scan_loads, fractions, 1)))
    # A scan holds all members of a resource, and a train among scans delays them while those idle. So the
    # trains wait for the scans as long as the capacity allows, and then have the lock to themselves.
    is_scanning = (scan_loads > 0) & (
        suspect_loads + CONFIRMATION_RATIO * np.minimum(scan_loads, demand.round_cells) <= capacities
    )
    is_confirming = ~is_scanning & (suspect_loads > MIN_CONFIRMING_FRACTION * demand.round_cells)
    is_admitted = _mark_admitted_requests(fleet, demand, requests, capacities)
    is_admitted |= is_scan & _reduce_locks(fleet, np.logical_and, is_scanning | ~is_short)[requests.senders]
    is_rationed, is_budgeted, is_reserved, is_waiting = (
        _reduce_locks(fleet, np.logical_or, x)[requests.senders]
        for x in (is_short, is_budgeted, is_budgeted & is_confirming, is_scanning)
    )
    requests = requests._replace(
        is_carried=requests.is_carried & ~is_rationed,
        is_urgent=is_suspect & is_rationed & (is_reserved | ~is_waiting),
        ration_weights=np.where(is_admitted, 1, FILLING_WEIGHT).astype(np.float32) * is_rationed,
    )
    # Idle lock time is lost before a deadline, but it saves a budget.
    return requests.select_rows(np.where(is_reserved, is_suspect, is_admitted | ~is_budgeted))
