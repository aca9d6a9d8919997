"""Choose the loops of a round when `max_held_fraction` admits fewer than the requests need.

Loops that share a resource serve each other as senders and receivers, so whole resources are taken in turn.
"""

import numpy as np
from numpy.typing import NDArray

from vantra.planning.rounds.arrays import IntArray, gather_rows, group_values
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays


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


def select_cohort(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, rng: np.random.Generator
) -> Requests:
    """Return the requests that at most `fleet.held_limit` loops can serve together."""
    if fleet.held_limit >= len(fleet.loop_ids) or not len(requests.senders):
        return requests
    # While other loops have work for a round, it does not wait for those that rest.
    ready_at = np.maximum(demand.ready_at[requests.senders], demand.ready_at[requests.receivers])
    is_rested = ready_at <= ready_at.min() + fleet.settings.min_rest_seconds / 4
    if requests.cells[is_rested].sum() >= min(
        requests.cells.sum() / 3, fleet.held_limit * demand.cap_cells.max()
    ):
        requests = requests.select_rows(is_rested)
    is_member, lock_count = np.zeros(len(fleet.loop_ids), bool), len(fleet.lock_indexes)
    by_resource = group_values(requests.resources, np.arange(len(requests.senders)), lock_count)
    priorities = np.bincount(requests.resources, requests.cells, lock_count) * rng.uniform(
        0.5, 1.0, lock_count
    )
    room = fleet.held_limit
    for resource in np.argsort(-priorities)[: np.count_nonzero(priorities)].tolist():
        indexes = by_resource.values[by_resource.offsets[resource] : by_resource.offsets[resource + 1]]
        rows, loops = _list_needed_loops(
            fleet, demand, Requests._make(column[indexes] for column in requests)
        )
        added = np.unique(loops[~is_member[loops]])
        if len(added) <= room:
            is_member[added], room = True, room - len(added)
        elif 3 * room >= min(fleet.held_limit, 2 * len(added)):
            _add_densest_part(is_member, room, rows, loops)
            room = fleet.held_limit - int(is_member.sum())
        if room < 2:
            break
    requests = requests.select_rows(is_member[requests.senders] & is_member[requests.receivers])
    rows, loops = _list_needed_loops(fleet, demand, requests)
    return requests.select_rows(np.bincount(rows, ~is_member[loops], len(requests.senders)) == 0)
