"""Group screening requests into cohorts: receivers that share their holds and their senders' pulses.

A cohort is the members of one resource. If they exceed `max_held_fraction`, it is a fixed part of them, and
the other members take turns as senders. Parts depend only on the fleet, because a sender repeats its pulses
for every different set of receivers.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array

from vantra.planning.rounds.arrays import IntArray, RaggedArray, count_distinct, gather_rows, reduce_groups
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays

# Senders from outside a cohort that hold at once: one pushes, one settles and one closes its reference.
SENDER_SLOT_COUNT = 3
# A pulse is widely shared if it has this fraction of its cohort as receivers, and at least this many.
MIN_SHARED_FRACTION = 0.4
MIN_SHARED_COUNT = 4
# Shared pulses that last less than this fraction of a round do not justify reserving it for their cohort.
MIN_LOAD_FRACTION = 0.25


class Cohorts(NamedTuple):
    request_cohorts: IntArray
    # By cohort.
    resources: IntArray
    is_partial: NDArray[np.bool_]  # It has only a part of its resource's members.
    is_dense: NDArray[np.bool_]  # Most of its work is in widely shared pulses.


def assign_cohorts(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> Cohorts:
    loops, locks = gather_rows(fleet.locks, np.arange(len(fleet.loop_ids)))
    part_size = max(fleet.held_limit - SENDER_SLOT_COUNT, fleet.held_limit // 2, 1)
    member_counts = fleet.member_counts
    part_counts = np.where(member_counts > fleet.held_limit, -(-member_counts // part_size), 1)
    cohorts = (np.cumsum(part_counts) - part_counts)[requests.resources]
    for resource in np.flatnonzero(part_counts > 1).tolist():
        members, parts = loops[locks == resource], np.zeros(len(fleet.loop_ids), np.int64)
        # A pulse lasts at least a trial of its slowest receiver.
        members = members[np.argsort(fleet.trial_cells[members], kind="stable")]
        parts[members] = np.arange(len(members)) * part_counts[resource] // len(members)
        rows = np.flatnonzero(requests.resources == resource)
        cohorts[rows] += parts[requests.receivers[rows]]
    resources = np.repeat(np.arange(len(part_counts)), part_counts)
    sizes = (member_counts // part_counts)[resources]

    groups = np.unique(requests.probe_keys * len(resources) + cohorts, return_inverse=True)[1]
    min_counts = np.maximum(MIN_SHARED_FRACTION * sizes - 1, MIN_SHARED_COUNT)
    is_shared = count_distinct(groups, requests.receivers)[groups] >= min_counts[cohorts]
    # The members of a cohort share the time of their washouts, whoever receives each pulse.
    has_washout = (requests.washout_cells > 0) & (requests.cell_counts == 0)
    is_shared |= has_washout & (np.bincount(cohorts, has_washout, len(resources)) >= sizes)[cohorts]
    is_shared &= requests.cell_counts == 0
    is_dense = np.bincount(cohorts, requests.cells * (is_shared - 0.5), len(resources)) > 0
    lengths = demand.estimate_pulse_cells(requests) + 1
    loads = np.bincount(cohorts, is_shared * lengths / np.bincount(groups)[groups], len(resources))
    loads += reduce_groups(np.maximum, cohorts, requests.washout_cells * is_shared, np.zeros(len(resources)))
    is_dense &= loads > MIN_LOAD_FRACTION * demand.round_cells
    return Cohorts(cohorts, resources, part_counts[resources] > 1, is_dense)


def _build_matrix(array: RaggedArray, column_count: int) -> csr_array:
    shape = len(array.offsets) - 1, column_count
    return csr_array((np.ones(len(array.values)), array.values, array.offsets), shape)


def estimate_collisions(fleet: FleetArrays, requests: Requests, cohorts: Cohorts) -> csr_array:
    """Return, for each two cohorts, the summed fractions of their requests that the other contaminates.

    A push reaches all resources of its sender, and so the mixed channels of other cohorts.
    """
    indexes, count, lock_count = cohorts.request_cohorts, len(cohorts.resources), len(fleet.lock_indexes)
    weights = 1 / np.bincount(indexes)[indexes]
    senders = csr_array((weights, (indexes, requests.senders)), (count, len(fleet.loop_ids)))
    channels = csr_array((weights, (indexes, requests.channels)), (count, len(fleet.channel_loops)))
    exposures = (channels @ _build_matrix(fleet.channel_resources, lock_count)).tocoo()
    exposures.data *= exposures.col != cohorts.resources[exposures.row]  # A cohort's pushes lock that one.
    fractions = senders @ _build_matrix(fleet.locks, lock_count) @ exposures.T
    return csr_array(fractions + fractions.T)
