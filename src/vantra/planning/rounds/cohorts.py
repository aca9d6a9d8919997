"""Choose the requests of a round when `max_held_fraction` admits fewer loops than they need.

Many requests of one sender are cheap only if all of their loops hold together. Those loops form a cohort of
whole resources, whose members serve each other. Smaller groups of requests use the remaining capacity.
"""

import numpy as np
from numpy.typing import NDArray

from vantra.planning.rounds.arrays import IntArray, gather_rows, group_values, reduce_groups
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.jobs import PROBE_KEY_COUNT

# A resource needs a cohort if its senders' pulses need, on average, this fraction of the loops that may hold.
MIN_COHORT_FRACTION = 0.4
MIN_COHORT_SIZE = 4


def _list_needed_loops(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests
) -> tuple[IntArray, IntArray]:
    """Return (request index, loop) for each loop that a request needs, except noisy ones past the limit."""
    indexes, trains = np.arange(len(requests.senders)), np.flatnonzero(requests.cell_counts)
    owners, required = gather_rows(demand.required_neighbors, requests.channels[trains])
    counts = np.diff(demand.noisy_neighbors.offsets)[requests.channels] + 2
    counts[trains] += np.diff(demand.required_neighbors.offsets)[requests.channels[trains]]
    quiet = np.flatnonzero(counts <= fleet.held_limit)
    rows, noisy = gather_rows(demand.noisy_neighbors, requests.channels[quiet])
    return (
        np.concatenate([indexes, indexes, trains[owners], quiet[rows]]),
        np.concatenate([requests.senders, requests.receivers, required, noisy]),
    )


def _add_densest_part(is_member: NDArray[np.bool_], room: int, rows: IntArray, loops: IntArray) -> None:
    """Add up to `room` of `loops`, so that they complete many of the requests in `rows`."""
    names, columns = np.unique(loops, return_inverse=True)
    rows, columns = np.divmod(np.unique(rows * len(names) + columns), len(names))
    while (is_missing := ~is_member[names[columns]]).any():
        rows, columns = rows[is_missing], columns[is_missing]
        missing_counts = np.bincount(rows)
        values = np.bincount(columns, missing_counts[rows] ** -3.0)
        scores = (
            np.bincount(rows, values[columns]) / missing_counts.clip(min=1) ** 2 * (missing_counts <= room)
        )
        if not scores.any():
            return
        is_member[names[columns[rows == scores.argmax()]]] = True
        room -= int(missing_counts[scores.argmax()])


def _count_loops(groups: IntArray, loops: IntArray, loop_count: int) -> IntArray:
    """Return the number of distinct `loops` in each group."""
    return np.bincount(np.unique(groups * loop_count + loops) // loop_count)


def _select_members(
    fleet: FleetArrays,
    requests: Requests,
    rows: IntArray,
    loops: IntArray,
    is_rested: NDArray[np.bool_],
    rng: np.random.Generator,
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Mark the loops of the cohort, and the resources that need one."""
    loop_count, lock_count = len(fleet.loop_ids), len(fleet.lock_indexes)
    keys = (requests.senders.astype(np.int64) * PROBE_KEY_COUNT + requests.probes) * lock_count
    groups = np.unique(keys + requests.resources, return_inverse=True)[1]
    sizes = _count_loops(groups[rows], loops, loop_count)[groups]
    limits = np.minimum(np.bincount(fleet.locks.values), fleet.held_limit)[requests.resources]
    is_large = (
        ((sizes > MIN_COHORT_FRACTION * limits) | requests.is_first)
        & (sizes > MIN_COHORT_SIZE)
        & (requests.cell_counts == 0)
    )
    is_dense = np.bincount(requests.resources, requests.cells * (is_large - 0.5), lock_count) > 0
    priorities = np.bincount(requests.resources, requests.cells * is_rested, lock_count) * is_dense
    rested = np.flatnonzero(is_rested[rows])
    by_resource = group_values(requests.resources[rows[rested]], rested, lock_count)
    is_member, room = np.zeros(loop_count, bool), fleet.held_limit
    order = np.argsort(-priorities * rng.uniform(0.5, 1.0, lock_count))
    for resource in order[: np.count_nonzero(priorities)].tolist():
        entries = by_resource.list_row(resource)
        added = np.unique(loops[entries][~is_member[loops[entries]]])
        if len(added) <= room:
            is_member[added] = True
        elif 3 * room >= min(fleet.held_limit, 2 * len(added)):
            _add_densest_part(is_member, room, rows[entries], loops[entries])
        if (room := fleet.held_limit - int(is_member.sum())) < 2:
            break
    return is_member, is_dense


def _trim_groups(
    fleet: FleetArrays, requests: Requests, rows: IntArray, loops: IntArray
) -> NDArray[np.bool_]:
    """Mark requests of `rows` so that no probe's pulses need more loops than may hold."""
    is_kept = np.bincount(rows, minlength=len(requests.senders)) > 0
    keys = requests.senders[rows].astype(np.int64) * PROBE_KEY_COUNT + requests.probes[rows]
    groups = np.unique(keys, return_inverse=True)[1]
    counts = _count_loops(groups, loops, len(fleet.loop_ids))
    by_group, by_row = group_values(groups, rows, len(counts)), group_values(rows, loops, len(is_kept))
    for group in np.flatnonzero(counts > fleet.held_limit).tolist():
        held: set[int] = set()
        for row in sorted(set(by_group.list_row(group)), key=requests.resources.__getitem__):
            union = held.union(by_row.list_row(row))
            is_kept[row] = len(union) <= fleet.held_limit
            held = union if is_kept[row] else held
    return is_kept


def select_cohort(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, rng: np.random.Generator
) -> Requests:
    """Return requests such that each job needs at most `fleet.held_limit` loops."""
    if fleet.held_limit >= len(fleet.loop_ids) or not len(requests.senders):
        return requests
    # While other loops have work for a round, it does not wait for those that rest.
    rows, loops = _list_needed_loops(fleet, demand, requests)
    ready_at = reduce_groups(np.maximum, rows, demand.ready_at[loops], np.zeros(len(requests.senders)))
    is_rested = ready_at <= ready_at.min() + fleet.settings.min_rest_seconds / 4
    is_member, is_dense = _select_members(fleet, requests, rows, loops, is_rested, rng)
    is_inside = np.bincount(rows, ~is_member[loops]) == 0
    # Small groups are shared by more requests later, so they only run beside a cohort that is half empty.
    # Further receivers would make the jobs of the cohort's senders too large.
    has_cohort = np.bincount(requests.senders, is_inside & is_dense[requests.resources], len(is_member)) > 0
    is_small = ~(is_dense[requests.resources] | has_cohort[requests.senders])
    is_selected = (is_inside | is_small & (2 * is_member.sum() <= fleet.held_limit))[rows]
    return requests.select_rows(_trim_groups(fleet, requests, rows[is_selected], loops[is_selected]))
