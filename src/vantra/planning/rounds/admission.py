"""Choose the requests of a round when not all receivers can be measured at once.

A pulse is cheap only if many of its receivers hold, and a hold only if it spans many pulses. So a round
admits whole cohorts, as many as `max_held_fraction` allows and as rarely collide on mixed channels. Requests
that few others share use the remaining capacity.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.lag import FloatArray
from vantra.planning.rounds.arrays import gather_rows, group_values, reduce_groups
from vantra.planning.rounds.cohorts import SENDER_SLOT_COUNT, Cohorts, assign_cohorts, estimate_collisions
from vantra.planning.rounds.demand import MAX_WAITING_LATENESS, Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.held_limit import mark_fitting_requests
from vantra.planning.rounds.train_cohort import choose_train_cohort

# Fraction of a cohort's requests that admitting it may contaminate. At about this fraction, repeating them
# costs what the simultaneous cohorts save by sharing senders. See journal/round-cohorts.md.
MAX_COLLISION_FRACTION = 0.15
MAX_FILLING_COLLISION_FRACTION = 0.3  # The same for the requests of a cohort that is not dense.
MIN_MIXED_FRACTION = 0.35  # Of a sender's first looks. With fewer on mixed channels, its retests do not wait.
# A request through another resource joins a cohort's pulses if it needs at most this multiple of them.
MAX_JOINING_RATIO = 1.5
# A cohort waits for the rest of its last receiver. That time is lost, whereas its work is only deferred.
WAIT_EXPONENT = 4


class _Choice(NamedTuple):
    is_chosen: NDArray[np.bool_]  # By cohort.
    is_member: NDArray[np.bool_]  # By loop: the chosen cohorts reserve capacity for it.


def _rank_cohorts(
    requests: Requests, cohorts: Cohorts, waits: FloatArray, lateness: FloatArray, rng: np.random.Generator
) -> FloatArray:
    """Return each cohort's priority, which is 0 unless it is dense. `waits` are in rounds."""
    indexes, count = cohorts.request_cohorts, len(cohorts.resources)
    work = np.bincount(indexes, requests.cells, count) * cohorts.is_dense
    # The most work goes first, for the shortest sweep. If that will not fit, the cheapest requests do.
    mean_cells = (work / np.bincount(indexes, None, count).clip(min=1)).clip(min=1)
    work = work * (mean_cells.max() / mean_cells) ** (2 * lateness)
    work *= 1 + count * (np.bincount(indexes, requests.is_carried, count) > 0)
    return np.asarray(work / (1 + waits) ** WAIT_EXPONENT * rng.uniform(0.7, 1.0, count))


def _choose_cohorts(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, cohorts: Cohorts, rng: np.random.Generator
) -> _Choice:
    """Admit dense cohorts by priority. `requests` are all for screening."""
    count, ready_at = len(cohorts.resources), demand.ready_at[requests.receivers]
    waits = (ready_at - ready_at.min(initial=np.inf)) / (fleet.cell_seconds * demand.round_cells)
    waits = reduce_groups(np.maximum, cohorts.request_cohorts, waits, np.zeros(count))
    lateness = reduce_groups(
        np.maximum, cohorts.request_cohorts, demand.lateness[requests.senders], np.zeros(count)
    )
    priorities = _rank_cohorts(requests, cohorts, waits, lateness, rng)
    # A cohort that would miss most of the first one's round leaves the capacity to another.
    priorities *= waits <= waits[priorities.argmax()] + 0.5
    rows = group_values(cohorts.request_cohorts, np.arange(len(requests.senders)), count)
    collisions, losses = estimate_collisions(fleet, requests, cohorts), np.zeros(count)
    is_chosen, is_member = np.zeros(count, bool), np.zeros(len(fleet.loop_ids), bool)
    free_count = fleet.held_limit
    busy_resources: set[int] = set()
    for cohort in np.argsort(-priorities)[: np.count_nonzero(priorities)].tolist():
        is_colliding = losses[cohort] * (1 - lateness[cohort]) > MAX_COLLISION_FRACTION
        if is_colliding or cohorts.resources[cohort] in busy_resources:
            continue
        indexes = rows.values[rows.offsets[cohort] : rows.offsets[cohort + 1]]
        loops, slot_count = np.unique(requests.receivers[indexes]), SENDER_SLOT_COUNT
        if not cohorts.is_partial[cohort]:
            loops, slot_count = np.union1d(loops, requests.senders[indexes]), 0
        size = int(np.count_nonzero(~is_member[loops])) + slot_count
        if size > free_count and busy_resources:
            continue
        is_chosen[cohort] = is_member[loops] = True
        busy_resources.add(cohorts.resources[cohort])
        free_count = max(free_count - size, 0)
        noisy = gather_rows(demand.noisy_neighbors, np.unique(requests.channels[indexes]))[1]
        noisy, channel_counts = np.unique(noisy[~is_member[noisy]], return_counts=True)
        is_member[noisy[np.argsort(-channel_counts, kind="stable")[:free_count]]] = True
        free_count = max(free_count - len(noisy), 0)
        entries = slice(collisions.indptr[cohort], collisions.indptr[cohort + 1])
        losses[collisions.indices[entries]] += collisions.data[entries]
    return _Choice(is_chosen, is_member)


def _mark_cohort_requests(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, cohorts: Cohorts, choice: _Choice
) -> NDArray[np.bool_]:
    """Mark the screening requests of the chosen cohorts, and others that the same pulses serve."""
    channels, noisy = gather_rows(demand.noisy_neighbors, np.arange(len(fleet.channel_loops)))
    is_exposed = np.bincount(channels, ~choice.is_member[noisy], len(fleet.channel_loops)) > 0
    # A first look may do without its noisy neighbors, but a retest is likely to have failed because of them.
    is_possible = choice.is_member[requests.receivers] & (requests.cell_counts == 0)
    is_possible &= requests.is_first | ~is_exposed[requests.channels]
    is_own, keys = is_possible & choice.is_chosen[cohorts.request_cohorts], requests.probe_keys
    mean_cells = np.bincount(keys, requests.cells * is_own) / np.bincount(keys, is_own).clip(min=1)
    is_possible &= requests.cells <= MAX_JOINING_RATIO * mean_cells[keys]
    return np.asarray(is_own | is_possible)


def _mark_waiting_retests(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, cohorts: Cohorts
) -> NDArray[np.bool_]:
    """Mark the retests that wait for their sender's first looks on mixed channels, to share more pulses.

    Few such pulses can run at once, so each retest delays the first looks of all cohorts. It does not wait if
    its probe is still pushed for first looks in its own cohort.
    """
    indexes, senders = cohorts.request_cohorts, requests.senders
    weights = (requests.is_first & cohorts.is_dense[indexes]) * (
        fleet.is_mixed[requests.channels] - MIN_MIXED_FRACTION
    )
    is_waiting = np.bincount(senders, weights, len(fleet.loop_ids)) > 0
    is_waiting &= demand.lateness <= MAX_WAITING_LATENESS
    groups = np.unique(requests.probe_keys * len(cohorts.resources) + indexes, return_inverse=True)[1]
    is_waiting = is_waiting[senders] & (np.bincount(groups, requests.is_first) == 0)[groups]
    return np.asarray(is_waiting & (requests.cell_counts == 0) & ~demand.mark_urgent_requests(requests))


def _admit_cohorts(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, rng: np.random.Generator
) -> tuple[RoundDemand, Requests]:
    cohorts = assign_cohorts(fleet, demand, requests)
    if (is_waiting := _mark_waiting_retests(fleet, demand, requests, cohorts)).any():
        requests = requests.select_rows(~is_waiting)
        cohorts = assign_cohorts(fleet, demand, requests)
    loop_count, is_screening = len(fleet.loop_ids), requests.cell_counts == 0
    screening_cohorts = cohorts._replace(request_cohorts=cohorts.request_cohorts[is_screening])
    choice = _choose_cohorts(fleet, demand, requests.select_rows(is_screening), screening_cohorts, rng)
    is_admitted = _mark_cohort_requests(fleet, demand, requests, cohorts, choice)
    is_other = ~is_admitted
    if is_admitted.any():
        # Other requests use the capacity that the cohorts leave, unless they would displace first looks.
        margins = np.bincount(cohorts.request_cohorts, requests.is_first - 0.5, len(cohorts.resources))
        losses = estimate_collisions(fleet, requests, cohorts) @ (choice.is_chosen & (margins > 0)).astype(
            float
        )
        losses = losses[cohorts.request_cohorts] * (1 - demand.lateness[requests.senders])
        is_other &= demand.mark_urgent_requests(requests) | (losses <= MAX_FILLING_COLLISION_FRACTION)
        is_other &= ~(cohorts.is_dense[cohorts.request_cohorts] & is_screening)
    if (
        fleet.held_limit < loop_count
    ):  # Further receivers would make the jobs of a cohort's senders too large.
        is_other &= (np.bincount(requests.senders, is_admitted, loop_count) == 0)[requests.senders]
    is_subtracting = np.bincount(requests.channels, is_admitted, len(fleet.channel_loops)) > 0
    is_admitted[is_other] = mark_fitting_requests(fleet, demand, requests.select_rows(is_other))
    requests = requests.select_rows(is_admitted)
    return demand.restrict_holds(requests, is_subtracting, choice.is_member), requests


def admit_requests(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, rng: np.random.Generator
) -> tuple[RoundDemand, Requests]:
    """Return the round's requests, whose jobs each fit `fleet.held_limit`, and `demand` as they see it."""
    is_limited = fleet.held_limit < len(fleet.loop_ids)
    if not (len(requests.senders) and (is_limited or fleet.is_mixed[requests.channels].any())):
        return demand, requests
    if is_limited and (trains := choose_train_cohort(fleet, demand, requests, rng)):
        requests, demand = requests.select_rows(trains.is_admitted), demand.restrict_relays(trains.is_member)
        if trains.is_exclusive:
            is_restricted = np.ones(len(fleet.channel_loops), bool)
            return demand.restrict_holds(requests, is_restricted, trains.is_member), requests
    return _admit_cohorts(fleet, demand, requests, rng)
