"""Choose the trains whose bystanders align their trials instead of holding, by the predicted cost.

Such a train learns only from the part of a response that shows within half a trial, so it needs more cells.
"""

from collections import defaultdict
from collections.abc import Mapping

import numpy as np

from vantra.experiment.lag import FloatArray
from vantra.experiment.trains import MAX_CELL_COUNT, count_min_cells
from vantra.planning.rounds.arrays import IntArray, gather_rows, reduce_groups
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.groups import TRAIN_OVERHEAD_CELLS
from vantra.planning.rounds.jobs import Jobs, compute_phase_cells
from vantra.planning.rounds.participants import list_participants
from vantra.planning.rounds.saturation import mark_held_trains
from vantra.planning.rounds.schedule import NO_HOLD, Schedule

# In nats, beyond the logarithm of the level. About 85% of the trains then decide.
INFORMATION_MARGIN = 2.0
LAST_CELL_COUNT = 1  # The last cell follows from the others, so it yields nothing.
# A cell of a train's locks costs as much as this fraction of its resource's members holding for it. A late
# sweep adds the second value.
LOCK_PRICE, LATE_LOCK_PRICE = 0.3, 2.0
# The fraction of a train for which a bystander waits, if its trials last a whole number of cells, or not.
SYNCHRONOUS_WAIT_FRACTION, OTHER_WAIT_FRACTION = 0.1, 0.65
# A void after its grant spends an aligned train's attempt. More of them lower all levels by too much.
MAX_VOID_FRACTION = 0.05


def _count_aligned_cells(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> FloatArray:
    """Return the cells of each request's aligned train, or infinity if it can have none."""
    counts = np.full(len(requests.senders), np.inf)
    keys = zip(requests.receivers.tolist(), requests.senders.tolist(), strict=True)
    for row, (key, grant) in enumerate(zip(keys, requests.grants.tolist(), strict=True)):
        if offer := demand.alignment_offers.get(key):
            information, level = offer[0], max(offer[1], grant / (1 + grant), 1e-12)
            count = (INFORMATION_MARGIN - np.log(level)) / information + LAST_CELL_COUNT
            counts[row] = max(2 * np.ceil(count / 2), count_min_cells(level))
    # Its cells last one trial. The exploration of an unavailable, coupled neighbor is not subtracted.
    is_possible = compute_phase_cells(fleet, requests.senders, fleet.trial_cells[requests.senders]) == 1
    owners, covariates = gather_rows(demand.covariates, requests.channels)
    is_possible[owners[demand.is_unavailable[covariates]]] = False
    caps = np.minimum(demand.cap_cells[requests.senders], demand.cap_cells[requests.receivers])
    limits = np.minimum(np.minimum(caps * 2 // 3, 2 * demand.pulse_limits[requests.senders]), MAX_CELL_COUNT)
    return np.where(is_possible & (requests.washout_cells == 0) & (counts <= limits), counts, np.inf)


def _count_held_loops(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests
) -> tuple[FloatArray, FloatArray]:
    """Return, by request, the loops that hold for its train, and their equivalent if it is aligned."""
    owners, loops = demand.list_bystanders(requests)
    is_synchronous = np.isclose(fleet.trial_seconds, fleet.trial_cells * fleet.cell_seconds)
    fractions = np.where(is_synchronous, SYNCHRONOUS_WAIT_FRACTION, OTHER_WAIT_FRACTION)
    savings, count = (1 - fractions) * demand.can_align, len(requests.senders)
    held_counts = np.bincount(owners, minlength=count).astype(np.float64) + 1
    required_owners, required = demand.list_required_loops(
        requests._replace(is_aligned=requests.holds_relays)
    )
    saved = np.bincount(owners, savings[loops], count) - np.bincount(
        required_owners, savings[required], count
    )
    return held_counts, held_counts - saved


def select_aligned_trains(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> Requests:
    """Return `requests` with the shapes of the aligned trains. Those of a probe on a resource agree."""
    if not (demand.alignment_offers and demand.can_align.any() and requests.holds_relays.any()):
        return requests
    if demand.untolerated_void_fraction > MAX_VOID_FRACTION:
        return requests
    rows, trains = np.flatnonzero(requests.holds_relays), requests.select_rows(requests.holds_relays)
    counts = _count_aligned_cells(fleet, demand, trains)
    held_counts, aligned_counts = _count_held_loops(fleet, demand, trains)
    prices = (LOCK_PRICE + LATE_LOCK_PRICE * demand.lateness[trains.senders]) * held_counts
    overheads = TRAIN_OVERHEAD_CELLS + trains.lag_cells
    groups = np.unique(trains.probe_keys * len(fleet.lock_indexes) + trains.resources, return_inverse=True)[1]
    held_costs, aligned_costs = (
        reduce_groups(np.maximum, groups, (loops + prices) * (cells + overheads), np.zeros(len(rows)))[groups]
        for loops, cells in ((held_counts, trains.cells), (aligned_counts, counts))
    )
    # No other job fills a saturated lock while all of its members rest.
    rest_fraction = fleet.settings.min_rest_seconds / fleet.settings.max_hold_seconds
    held_costs *= 1 + rest_fraction * mark_held_trains(fleet, trains)
    is_cheaper = (aligned_costs < held_costs) & (aligned_counts < held_counts)
    if fleet.held_limit < len(fleet.loop_ids):
        # All bystanders must fit the limit, and an aligned train reserves it for longer than a held one.
        is_excluded = (held_counts > fleet.held_limit) | (trains.ration_weights > 0)
        is_cheaper &= (np.bincount(groups, is_excluded) == 0)[groups]
    rows, counts = rows[is_cheaper], counts[is_cheaper]
    columns = {"is_aligned": True, "width_cells": 1, "cell_counts": counts, "cells": counts}
    updated = {name: getattr(requests, name).copy() for name in columns}
    for name, values in columns.items():
        updated[name][rows] = values
    return requests._replace(**updated)


def exclude_widened_trains(requests: Requests, request_jobs: IntArray, jobs: Jobs) -> Requests:
    """Let the bystanders hold for a train whose cells have become wider for a request that shares it."""
    if not requests.is_aligned.any():
        return requests
    return requests._replace(is_aligned=requests.is_aligned & (jobs.width_cells[request_jobs] == 1))


def reserve_aligned_loops(fleet: FleetArrays, requests: Requests) -> Requests:
    """Return the requests to schedule. A loop that waits for a cell counts toward `max_held_fraction`."""
    if fleet.held_limit >= len(fleet.loop_ids):
        return requests
    return requests._replace(is_aligned=np.zeros_like(requests.is_aligned))


def release_aligned_loops(
    fleet: FleetArrays,
    demand: RoundDemand,
    requests: Requests,
    request_jobs: IntArray,
    jobs: Jobs,
    schedule: Schedule,
) -> Schedule:
    """Return `schedule` without the holds that only `reserve_aligned_loops` has added."""
    if fleet.held_limit >= len(fleet.loop_ids) or not requests.is_aligned.any():
        return schedule
    job_indexes, loops, befores, afters = list_participants(fleet, demand, requests, request_jobs, jobs)
    starts, (reserved_starts, reserved_ends) = schedule.starts[job_indexes], schedule.holds.T
    hold_starts = reduce_groups(np.minimum, loops, starts - befores, np.full(len(reserved_ends), NO_HOLD))
    hold_ends = reduce_groups(np.maximum, loops, starts + afters, np.zeros_like(reserved_ends))
    holds = np.column_stack([np.maximum(hold_starts, reserved_starts), np.minimum(hold_ends, reserved_ends)])
    return schedule._replace(holds=holds)


def list_aligned_loops(
    fleet: FleetArrays,
    demand: RoundDemand,
    requests: Requests,
    request_jobs: IntArray,
    jobs: Jobs,
    schedule: Schedule,
) -> Mapping[int, tuple[str, ...]]:
    """Return `Experiment.aligned_loops` by job. They omit the loops that hold throughout it anyway."""
    trains, train_jobs = requests.select_rows(requests.is_aligned), request_jobs[requests.is_aligned]
    owners, loops = demand.list_bystanders(trains)
    owners, (hold_starts, hold_ends) = train_jobs[owners], schedule.holds[loops].T
    is_held = (hold_starts < schedule.starts[owners]) & (
        hold_ends >= (schedule.starts + jobs.lengths)[owners]
    )
    loop_ids = defaultdict[int, set[str]](set)
    for job, loop in np.column_stack([owners, loops])[demand.can_align[loops] & ~is_held].tolist():
        loop_ids[job].add(fleet.loop_ids[loop])
    return {job: tuple(sorted(x)) for job, x in loop_ids.items()}
