"""Keep the loops that one job needs within `max_held_fraction`."""

import numpy as np
from numpy.typing import NDArray

from vantra.planning.rounds.arrays import IntArray, count_distinct, gather_rows, group_values
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays


def list_needed_loops(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests
) -> tuple[IntArray, IntArray]:
    """Return (request index, loop) for each loop that a request needs. Optional ones count if they fit."""
    indexes, trains = np.arange(len(requests.senders)), np.flatnonzero(requests.cell_counts)
    owners, required = gather_rows(demand.required_neighbors, requests.channels[trains])
    counts = np.diff(demand.noisy_neighbors.offsets)[requests.channels] + 2
    counts[trains] += np.diff(demand.required_neighbors.offsets)[requests.channels[trains]]
    quiet = np.flatnonzero(counts <= fleet.held_limit)
    rows, noisy = gather_rows(demand.noisy_neighbors, requests.channels[quiet])
    relay_rows, relays = demand.list_possible_relays(requests)
    is_fitting = np.bincount(relay_rows)[relay_rows] < fleet.held_limit
    return (
        np.concatenate([indexes, indexes, trains[owners], quiet[rows], relay_rows[is_fitting]]),
        np.concatenate([requests.senders, requests.receivers, required, noisy, relays[is_fitting]]),
    )


def mark_fitting_requests(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> NDArray[np.bool_]:
    """Mark requests so that no probe's pulses need more than `fleet.held_limit` loops."""
    is_kept = np.ones(len(requests.senders), bool)
    if fleet.held_limit >= len(fleet.loop_ids) or not len(is_kept):
        return is_kept
    rows, loops = list_needed_loops(fleet, demand, requests)
    groups = np.unique(requests.probe_keys, return_inverse=True)[1][rows]
    counts = count_distinct(groups, loops)
    by_group, by_row = group_values(groups, rows, len(counts)), group_values(rows, loops, len(is_kept))
    for group in np.flatnonzero(counts > fleet.held_limit).tolist():
        held: set[int] = set()
        for row in sorted(set(by_group.list_row(group)), key=requests.resources.__getitem__):
            union = held.union(by_row.list_row(row))
            is_kept[row] = len(union) <= fleet.held_limit
            held = union if is_kept[row] else held
    return is_kept
