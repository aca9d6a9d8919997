"""Who holds for each job, and for how long before and after its start."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.demand import compute_reference_cells
from vantra.planning.rounds.arrays import (
    IntArray,
    RaggedArray,
    compute_offsets,
    gather_rows,
    reduce_groups,
    round_nearest,
    round_up,
)
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.jobs import Jobs, compute_settling_cells, compute_tail_limits
from vantra.protocol.rounds import HoldRole

# Readings that show the latest response of the detection contract.
LATE_READING_COUNT = 3
# A sender holds for these fractions of its receivers' references.
SENDER_LEAD_FRACTION = 1.3
SENDER_TAIL_FRACTION = 0.35
MIN_SKIPPED_FRACTION = 0.5  # Of its references. A receiver that would skip less of a washout records it all.


class Participants(NamedTuple):
    """One row per job and loop. Durations are cells from the job's start."""

    jobs: IntArray
    loops: IntArray
    befores: IntArray
    afters: IntArray

    def select_rows(self, selection: NDArray[np.bool_] | IntArray) -> "Participants":
        return Participants._make(column[selection] for column in self)


class RoleParticipants(NamedTuple):
    """The loops that hold in one role. A job and a loop have a row for each request that needs them."""

    role: HoldRole
    participants: Participants
    rule_ids: NDArray[np.uint8]
    settling_cells: IntArray  # The first part of `participants.befores`.

    def select_rows(self, selection: NDArray[np.bool_]) -> "RoleParticipants":
        participants = self.participants.select_rows(selection)
        return RoleParticipants(
            self.role, participants, self.rule_ids[selection], self.settling_cells[selection]
        )


def _find_feasible_jobs(demand: RoundDemand, jobs: Jobs, served_jobs: IntArray) -> NDArray[np.bool_]:
    """Mark the jobs that serve a request and that fit their sender's pulse limit together."""
    is_feasible = (np.bincount(served_jobs, minlength=len(jobs.senders)) > 0) & (jobs.pulse_counts > 0)
    pulse_counts = jobs.pulse_counts * is_feasible
    totals = np.cumsum(pulse_counts)
    totals -= (totals - pulse_counts)[np.searchsorted(jobs.senders, jobs.senders)]
    return np.asarray(is_feasible & (totals <= demand.pulse_limits[jobs.senders]))


def _list_receivers(
    fleet: FleetArrays,
    demand: RoundDemand,
    requests: Requests,
    request_jobs: IntArray,
    jobs: Jobs,
    settling: IntArray,
) -> Participants:
    """Return one row per request, with reference windows as far as the receiver's cap allows."""
    lengths = jobs.lengths[request_jobs]
    spare = np.maximum(demand.cap_cells[requests.receivers] - settling - lengths - 1, 0)
    widths, periods = jobs.width_cells[request_jobs], demand.period_cells[requests.channels]
    # A request that the job serves with room to spare needs shorter references, and a train has its own.
    references = compute_reference_cells(np.minimum(widths, requests.cells), periods)
    references = np.where(
        jobs.is_train[request_jobs], periods, references * np.minimum(1.5 * requests.cells / widths, 1)
    )
    references = np.maximum(round_nearest(references), round_up(periods))
    lags = np.where(
        requests.cell_counts > 0, requests.lag_cells, round_nearest(demand.lag_cells)[requests.channels]
    )
    late = requests.lag_cells + round_up(LATE_READING_COUNT * periods) - widths
    tails = np.maximum(references + lags, late * (requests.cell_counts == 0)) - jobs.gap_cells[request_jobs]
    tails = np.minimum(tails, np.maximum(compute_tail_limits(demand, requests), round_up(periods)))
    leads = references - lags // 2 - jobs.lead_cells[request_jobs] - 1
    leads = leads.clip(0, np.maximum(spare - tails, spare // 4))
    # A retest that needs several holds uses each in full: first for its delay, and then for the reference
    # before its pulses, without which a slow response looks like drift.
    is_long = (requests.cells > demand.cap_cells[requests.receivers]) & ~requests.is_first
    is_long &= ~jobs.is_train[request_jobs]
    tails = np.where(is_long, np.maximum(tails, late), tails)
    leads = np.where(is_long, (spare - tails).clip(0, references), leads)
    befores, afters = settling + 1 + leads, lengths + tails.clip(0, spare - leads)
    return Participants(request_jobs, requests.receivers, befores, afters)


def _list_senders(
    fleet: FleetArrays, caps: IntArray, jobs: Jobs, receivers: Participants, washouts: IntArray
) -> Participants:
    """Return one row per job, which covers the mean reference windows of its screening `receivers`.

    A sender's exploration during them would shift the reference toward a one-sided effect.
    `washouts` are by loop.
    """
    job_count, dwells = len(jobs.senders), fleet.dwell_cells[jobs.senders]
    counts = np.bincount(receivers.jobs, minlength=job_count).clip(min=1)
    befores, afters = (
        round_nearest(np.bincount(receivers.jobs, cells, job_count) / counts)
        for cells in (receivers.befores, receivers.afters)
    )
    afters = jobs.lengths + round_nearest(SENDER_TAIL_FRACTION * (afters - jobs.lengths))
    min_befores = 1 + np.maximum(dwells, washouts[jobs.senders])
    befores = np.maximum(round_nearest(SENDER_LEAD_FRACTION * befores), min_befores)
    afters = np.maximum(np.minimum(afters, caps[jobs.senders] - min_befores), jobs.lengths + dwells)
    return Participants(np.arange(job_count), jobs.senders, befores, afters)


def _merge_participants(fleet: FleetArrays, demand: RoundDemand, parts: list[Participants]) -> Participants:
    """Return one sorted row per job and loop. Past the held limit, the last of `parts` is left out."""
    caps, rows = demand.cap_cells, Participants._make(map(np.concatenate, zip(*parts, strict=True)))
    keys, first_rows, inverse = np.unique(
        rows.jobs * len(caps) + rows.loops, return_index=True, return_inverse=True
    )
    jobs, loops = np.divmod(keys, len(caps))
    afters = reduce_groups(np.maximum, inverse, rows.afters, np.zeros_like(keys))
    befores = reduce_groups(np.maximum, inverse, rows.befores, np.zeros_like(keys))
    if (leads := demand.guardrail_lead_cells[loops]).any():
        longest = reduce_groups(np.maximum, jobs, befores * (leads == 0), np.zeros(jobs.max() + 1, np.int64))
        befores = np.maximum(befores, (longest[jobs] + leads) * (leads > 0))
    merged = Participants(jobs, loops, np.minimum(befores, caps[loops] - afters), afters)
    if fleet.held_limit == len(caps):
        return merged
    ranks = np.arange(len(keys)) - np.searchsorted(jobs, jobs)
    return merged.select_rows(np.sort(np.lexsort((first_rows, jobs))[ranks < fleet.held_limit]))


def merge_passes(fleet: FleetArrays, demand: RoundDemand, jobs: Jobs, rows: Participants) -> Participants:
    """Return the sorted `rows` with those of each pass under its leader."""
    if not (is_slot := jobs.slot_counts[rows.jobs] > 0).any():
        return rows
    slots = rows.select_rows(is_slot)
    slots = _merge_participants(fleet, demand, [slots._replace(jobs=jobs.leaders[slots.jobs])])
    rows = Participants._make(map(np.concatenate, zip(rows.select_rows(~is_slot), slots, strict=True)))
    return rows.select_rows(np.argsort(rows.jobs, kind="stable"))


def _find_sender_rules(requests: Requests, request_jobs: IntArray, job_count: int) -> NDArray[np.uint8]:
    """Return each job's first rule. A washout prolongs all jobs of its sender, so its rule has precedence."""
    last = np.iinfo(np.uint8).max
    ranks = requests.rule_ids + (last + 1) * (requests.washout_cells == 0)
    ranks = reduce_groups(np.minimum, request_jobs, ranks, np.full(job_count, 2 * last + 1))
    return np.asarray(ranks % (last + 1), np.uint8)


def _list_washout_observers(
    requests: Requests, request_jobs: IntArray, jobs: Jobs, is_shortened: NDArray[np.bool_], leads: IntArray
) -> RoleParticipants:
    """Let the receivers that miss the start of a washout hold for `leads` before each job of its sender.

    An earlier pulse that they did not record could have started the response again.
    """
    rows, job_offsets = np.flatnonzero(is_shortened), compute_offsets(np.bincount(jobs.senders))
    owners, observed = gather_rows(
        RaggedArray(job_offsets, np.arange(len(jobs.senders))), requests.senders[rows]
    )
    is_other = observed != request_jobs[rows[owners]]
    rows, observed = rows[owners[is_other]], observed[is_other]
    participants = Participants(observed, requests.receivers[rows], leads[rows], np.ones_like(observed))
    return RoleParticipants(HoldRole.RECEIVER, participants, requests.rule_ids[rows], leads[rows])


def list_roles(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, request_jobs: IntArray, jobs: Jobs
) -> list[RoleParticipants]:
    """Return each feasible job's sender, its receivers, and the neighbors that must hold for them."""
    caps, lengths = demand.cap_cells, jobs.lengths[request_jobs]
    settling = compute_settling_cells(demand, requests)
    extensions = (requests.washout_cells - settling).clip(min=0)
    receivers = _list_receivers(fleet, demand, requests, request_jobs, jobs, settling + extensions)
    is_served = receivers.befores + receivers.afters <= caps[receivers.loops]
    # The job keeps the span that fits with the whole washout, so that it also fits the round's window.
    skipped_cells = (extensions - requests.reference_cells) * (requests.reference_cells > 0)
    skipped_cells *= skipped_cells >= MIN_SKIPPED_FRACTION * requests.reference_cells
    extensions, receivers = (
        extensions - skipped_cells,
        receivers._replace(befores=receivers.befores - skipped_cells),
    )
    required_rows, required = demand.list_required_loops(requests)
    is_served[required_rows[caps[required] <= lengths[required_rows]]] = False
    is_feasible = _find_feasible_jobs(demand, jobs, request_jobs[is_served])
    is_served &= is_feasible[request_jobs]

    noisy_rows, noisy = gather_rows(demand.noisy_neighbors, requests.channels)
    relay_rows, relays = demand.list_possible_relays(requests)
    rows = np.concatenate([required_rows, noisy_rows, relay_rows])
    loops = np.concatenate([required, noisy, relays])
    dwells = fleet.dwell_cells[loops] * (loops == requests.senders[rows])
    afters = np.minimum(receivers.afters[rows], caps[loops] - 1 - dwells)
    # A neighbor's exploration is far smaller than the receiver's own, so it needs less settling.
    references = receivers._replace(befores=receivers.befores - settling * 2 // 3)
    neighbors = Participants(
        request_jobs[rows], loops, np.minimum(references.befores[rows], caps[loops] - afters), afters
    )
    screened = references._replace(befores=references.befores - extensions)
    screened = screened.select_rows(is_served & (requests.cell_counts == 0))
    washouts = requests.compute_sender_washouts(len(caps))
    senders = _list_senders(fleet, caps, jobs, screened, washouts)
    is_held = is_served[rows] & (caps[loops] > lengths[rows])
    is_noisy = np.repeat([False, True, False], [len(required), len(noisy), len(relays)])
    sender_rules = _find_sender_rules(requests, request_jobs, len(jobs.senders))
    bystanders = RoleParticipants(HoldRole.BYSTANDER, neighbors, requests.rule_ids[rows], np.zeros_like(rows))
    observers = _list_washout_observers(
        requests, request_jobs, jobs, (skipped_cells > 0) & is_served, settling + extensions // 2
    )
    roles = [
        (RoleParticipants(HoldRole.SENDER, senders, sender_rules, washouts[jobs.senders]), is_feasible),
        (RoleParticipants(HoldRole.RECEIVER, receivers, requests.rule_ids, settling + extensions), is_served),
        (observers, is_feasible[observers.participants.jobs]),
        (bystanders._replace(role=HoldRole.NOISY_NEIGHBOR), is_held & is_noisy),
        (bystanders, is_held & ~is_noisy),
    ]
    return [role.select_rows(is_selected) for role, is_selected in roles]


def list_participants(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, request_jobs: IntArray, jobs: Jobs
) -> Participants:
    """Return one row for each job and each loop that has a role in it."""
    roles = list_roles(fleet, demand, requests, request_jobs, jobs)
    return _merge_participants(fleet, demand, [role.participants for role in roles])
