"""Choose the requests that get a lock's time if the budgets, the held limit or the deadline do not allow all.

Suspects come first, then the scans, which are the first looks at pairs without a verdict, and then all other
requests, the oldest verdict first. Work that fits in any order is not rationed, so that the planner can still
arrange it at the least cost. Durations are in cells. See journal/couplings-first.md.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.lag import FloatArray
from vantra.planning.rounds.arrays import IntArray, gather_rows, reduce_groups
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.protocol.verdicts import SUSPECT_PRIORITY, UNMAPPED_PRIORITY

# The time of a first look with all that follows it, and with only its suspects' trains, over its estimate.
COMPLETION_RATIO = 4.0
CONFIRMATION_RATIO = 3.0
# A round chooses from the work that fits this part of the capacity, as the estimates may err by its inverse.
ADMITTED_FRACTION = 0.5
MIN_ADMITTED_ROUNDS = 3  # Or from this much, since a smaller choice of jobs leaves the locks idle.
MIN_CONFIRMING_FRACTION = 0.5  # Of a round. Fewer suspects do not get a lock to themselves.
# A first look with this part of its information still makes a suspect of twice `min_effect`.
MIN_LOOK_FRACTION = 0.25
# Pulses that serve this part of a probe's requests serve the others too, whose receivers mostly hold anyway.
MIN_SHARED_FRACTION = 0.25
# Scales the progress of the work that does not fit a deadline, which then only fills gaps.
FILLING_WEIGHT = 0.1


def _reduce_locks(fleet: FleetArrays, function: np.ufunc, values: NDArray[Any]) -> NDArray[Any]:
    """Combine, for each loop, the `values` of its locks."""
    return np.asarray(function.reduceat(values[fleet.locks.values], fleet.locks.offsets[:-1]))


def _compute_time_capacities(fleet: FleetArrays, demand: RoundDemand, loads: FloatArray) -> FloatArray:
    """Return the time that each lock has until the deadline. A loop holds for the `loads` of its locks."""
    capacities = np.full(len(loads), demand.remaining_cells)
    held_cells = _reduce_locks(fleet, np.maximum, loads).sum()
    if held_cells > fleet.held_limit * loads.max():  # Not all locks can be busy at once.
        capacities *= max(fleet.held_limit, 1) * loads.clip(min=1) / held_cells
    return capacities


def _compute_budget_capacities(fleet: FleetArrays, demand: RoundDemand) -> FloatArray:
    """Return each lock's median budget, over the members that can hold. A few small ones ration nothing."""
    available = np.flatnonzero(demand.cap_cells > 0)
    indexes, locks = gather_rows(fleet.locks, available)
    budgets, counts = (
        demand.budget_cells[available[indexes]],
        np.bincount(locks, None, len(fleet.lock_indexes)),
    )
    capacities = np.full(len(counts), np.inf)
    middles = (np.cumsum(counts) - counts // 2 - 1)[counts > 0]
    capacities[counts > 0] = budgets[np.lexsort((budgets, locks))][middles]
    return capacities


def _mark_scans(requests: Requests) -> NDArray[np.bool_]:
    return np.asarray(requests.is_first & (requests.priorities == UNMAPPED_PRIORITY))


def _shorten_scans(requests: Requests, fractions: FloatArray) -> Requests:
    """Scale the information of each scan by its sender's entry in `fractions`."""
    fractions = np.where(_mark_scans(requests), fractions.clip(MIN_LOOK_FRACTION, 1)[requests.senders], 1.0)
    return requests._replace(
        deficits=(requests.deficits * fractions).astype(np.float32),
        cells=(requests.cells * fractions).clip(min=1),
    )


def _rank_requests(requests: Requests) -> IntArray:
    """Within a priority, begun pairs are finished first, so that their evidence does not expire.

    Scans precede the other work on unmapped pairs, because they find the strong couplings.
    """
    stages = np.where(requests.cell_counts > 0, 0, 1 + requests.is_first)
    stages = np.where(requests.priorities == UNMAPPED_PRIORITY, ~requests.is_first, stages)
    return np.asarray(3 * (requests.priorities.astype(np.int64) - SUSPECT_PRIORITY) + stages)


def _mark_admitted_requests(
    fleet: FleetArrays,
    demand: RoundDemand,
    requests: Requests,
    capacities: FloatArray,
    is_budgeted: NDArray[np.bool_],
) -> NDArray[np.bool_]:
    """Give each lock's capacity to the senders' requests by rank, and within a rank by count per cell."""
    keys, groups = np.unique(
        _rank_requests(requests) * len(fleet.loop_ids) + requests.senders, return_inverse=True
    )
    ranks, senders = np.divmod(keys, len(fleet.loop_ids))
    cells, counts = demand.estimate_lock_cells(requests, groups, len(keys)), np.bincount(groups)
    order = np.lexsort((cells / counts, ranks))
    ratios = np.select([_mark_scans(requests), requests.is_first], [CONFIRMATION_RATIO, COMPLETION_RATIO], 1)
    cells *= reduce_groups(np.maximum, groups, ratios, np.ones(len(keys)))
    indexes, locks = gather_rows(fleet.locks, senders[order])
    by_lock = np.argsort(locks, kind="stable")
    entries, locks = order[indexes[by_lock]], locks[by_lock]
    # A pulse for a few receivers takes the whole lock, but only their budgets.
    shares = np.minimum((counts[entries] + 1) / fleet.member_counts[locks], 1.0)
    is_train = np.bincount(groups, requests.cell_counts > 0) > 0
    costs = cells[entries] * np.where(is_budgeted[locks] & ~is_train[entries], shares, 1.0)
    starts = np.cumsum(costs) - costs
    starts -= starts[np.searchsorted(locks, locks)]
    limits = np.maximum(ADMITTED_FRACTION * capacities, MIN_ADMITTED_ROUNDS * demand.round_cells)
    is_admitted = (np.bincount(entries, starts >= limits[locks], len(keys)) == 0)[groups]
    probe_keys, is_screening = requests.probe_keys, requests.cell_counts == 0
    is_shared = np.bincount(probe_keys, is_screening * (is_admitted - MIN_SHARED_FRACTION)) >= 0
    return np.asarray(is_admitted | is_shared[probe_keys] & is_screening)


def ration_requests(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> Requests:
    """Return the requests that the round may serve, with their `is_urgent` and `ration_weights`."""
    if not len(requests.senders):
        return requests
    loads = demand.sum_lock_loads(requests)
    loads += (COMPLETION_RATIO - 1) * demand.sum_lock_loads(requests.select_rows(requests.is_first))
    times, budgets = _compute_time_capacities(fleet, demand, loads), _compute_budget_capacities(fleet, demand)
    capacities = np.minimum(times, budgets)
    is_short = loads > ADMITTED_FRACTION * capacities
    if not is_short.any():
        return requests
    # Under a held limit, a train may need clearances first.
    required_counts = np.diff(demand.required_neighbors.offsets)[requests.channels]
    requests = requests.select_rows((requests.cell_counts == 0) | (required_counts < fleet.held_limit))
    if not len(requests.senders):
        return requests
    is_scan, is_suspect = _mark_scans(requests), requests.priorities == SUSPECT_PRIORITY
    scan_loads, suspect_loads = (
        demand.sum_lock_loads(requests.select_rows(x)) * is_short for x in (is_scan, is_suspect)
    )
    fractions = (budgets - suspect_loads) / (CONFIRMATION_RATIO * scan_loads).clip(min=1)
    requests = _shorten_scans(requests, _reduce_locks(fleet, np.minimum, np.where(scan_loads, fractions, 1)))
    # A scan holds all members of a resource, and they idle during a train among the scans. So the trains
    # wait as long as the capacity allows another round of scans, and then have the budgets to themselves.
    next_loads = CONFIRMATION_RATIO * np.minimum(scan_loads, demand.round_cells)
    is_scanning = (scan_loads > 0) & (suspect_loads + next_loads <= capacities)
    is_confirming = ~is_scanning & (suspect_loads > MIN_CONFIRMING_FRACTION * demand.round_cells)
    is_budgeted = is_short & (budgets < times)
    is_admitted = _mark_admitted_requests(fleet, demand, requests, capacities, is_budgeted)
    is_admitted |= is_scan & _reduce_locks(fleet, np.logical_and, is_scanning | ~is_short)[requests.senders]
    is_rationed, has_budget, is_reserved, is_waiting = (
        _reduce_locks(fleet, np.logical_or, x)[requests.senders]
        for x in (is_short, is_budgeted, is_budgeted & is_confirming, is_scanning)
    )
    # The screening for which an admitted train would wait may never be admitted.
    is_urgent = is_suspect | is_admitted & (requests.cell_counts > 0)
    # An unmapped pair goes before any renewal of a verdict, however little a round advances it.
    is_renewal = requests.priorities > UNMAPPED_PRIORITY
    requests = requests._replace(
        is_carried=np.where(is_rationed, is_admitted & ~is_renewal & is_renewal.any(), requests.is_carried),
        is_urgent=is_urgent & is_rationed & (is_reserved | ~is_waiting),
        ration_weights=np.where(is_admitted, 1, FILLING_WEIGHT).astype(np.float32) * is_rationed,
    )
    # Idle lock time is lost before a deadline, but it saves a budget.
    return requests.select_rows(np.where(is_reserved, is_suspect, is_admitted | ~has_budget))
