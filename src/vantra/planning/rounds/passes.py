"""Replace the trains of a resource by interleaved passes, where those are shorter.

A train needs idle cells of its own to rank its pulses against. A pass pushes each suspect's probe once,
and ranks all of them against the same shams. All members of the resource hold for it, or those of the
round's `train_cohort`. Durations are in cells. See journal/interleaved-passes.md.
"""

import functools
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np

from vantra.experiment.demand import PULSE_CELLS
from vantra.experiment.lag import FloatArray
from vantra.experiment.slots import draw_slots
from vantra.experiment.trains import MAX_SPENT_SHARE, compute_needed_deflection
from vantra.planning.rounds.arrays import IntArray, group_values, reduce_groups, round_nearest, round_up
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.false_alarms import LENT_SHARE
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.jobs import Jobs
from vantra.planning.rounds.request import FalseAlarmFunds
from vantra.protocol.rounds import Experiment, SlotDesign

SHAM_COUNTS = np.array([5, 6, 7, 9, 11, 14, 18, 24])
# The levels at which a slot that exceeds that many shams is a detection.
LEVELS = 1.001 / (MAX_SPENT_SHARE * (SHAM_COUNTS + 1))
# Standard errors beyond those of a train, because the largest sham is a noisier threshold than a quantile.
EXTRA_DEFLECTION = 0.2
# Slots are sized for at least this multiple of `min_effect`. A weaker suspect carries its level to a train.
MIN_SIZE = 1.0
# A pass locks the other resources of all of its senders, and one fault voids all of its slots.
MIN_LENGTH_RATIO = 1.1  # Of the trains to their pass.
MIN_SLOT_COUNT = 4  # Without the shams.
MAX_VOID_FRACTION = 0.05
MAX_EXPOSURE = 0.1  # The expected number of faults during a pass.
REFERENCE_CELLS = 4  # Of a hold, around its pass.


class _Candidates(NamedTuple):
    """Train jobs of one resource that a slot can replace."""

    jobs: IntArray
    lengths: IntArray
    attempt_counts: IntArray  # Its requests that need a grant.
    widths: FloatArray  # By job and sham count: of its pulse, or infinity if a level is too low.
    gaps: IntArray

    def select_rows(self, selection: IntArray) -> "_Candidates":
        return _Candidates._make(column[selection] for column in self)


class _Pass(NamedTuple):
    rows: IntArray  # In `_Candidates`.
    width: int
    gap: int
    slot_count: int
    grant: float  # The least for each of its attempts.


def _compute_widths(demand: RoundDemand, requests: Requests) -> FloatArray:
    """Return the pulse width that each request needs, by sham count, or infinity."""
    pairs = zip(requests.receivers.tolist(), requests.senders.tolist(), strict=True)
    sizes, levels = np.array([demand.slot_requests.get(x, (0.0, 0.0)) for x in pairs]).reshape(-1, 2).T
    levels = np.where(requests.grants > 0, requests.grants / (1 + requests.grants), levels)
    needed = (compute_needed_deflection(1 / (SHAM_COUNTS + 1)) + EXTRA_DEFLECTION) ** 2
    gains = (
        demand.gains[3 * requests.channels.astype(np.int64) + 2, 0]
        * np.maximum(sizes, MIN_SIZE * (sizes > 0))[:, None] ** 2
    )
    is_enough = (gains[:, None] >= needed[:, None]) & (levels[:, None] >= LEVELS)[..., None]
    widths = np.where(is_enough, PULSE_CELLS, np.inf).min(axis=2)
    return np.asarray(np.maximum(widths, round_up(demand.period_cells[requests.channels])[:, None]))


def _list_candidates(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, request_jobs: IntArray, jobs: Jobs
) -> dict[int, _Candidates]:
    """Return the candidates by resource. Its members include those of a job's other resources."""
    is_train, count = requests.cell_counts > 0, len(jobs.senders)
    trains, train_jobs = requests.select_rows(is_train), request_jobs[is_train]
    widths = _compute_widths(demand, trains)
    widths[fleet.is_mixed[trains.channels] | ~trains.holds_relays | (trains.washout_cells > 0)] = np.inf
    # An aligned train holds few loops, so a slot replaces it only if the lock's time is rationed.
    widths[trains.is_aligned & (trains.ration_weights == 0)] = np.inf
    widths = reduce_groups(np.maximum, train_jobs, widths, np.zeros((count, len(SHAM_COUNTS))))
    lags = reduce_groups(np.maximum, train_jobs, demand.lag_cells[trains.channels], np.zeros(count))
    is_excluded = (fleet.dwell_cells > 0) | demand.was_interrupted | (demand.guardrail_gap_cells > 0)
    is_possible = jobs.is_train & (jobs.part_counts == 1) & ~is_excluded[jobs.senders]
    is_possible &= np.isfinite(widths).any(axis=1)
    columns = (
        np.arange(count),
        jobs.lengths,
        np.bincount(train_jobs, trains.grants > 0, count).astype(np.int64),
        np.maximum(widths, jobs.gap_cells[:, None]),
        jobs.gap_cells + round_nearest(lags),
    )
    resources, by_resource = group_values(train_jobs, trains.resources, count), defaultdict(list)
    list_members = functools.cache(lambda resource: set(fleet.members_by_lock.list_row(resource)))
    for job in np.flatnonzero(is_possible).tolist():
        largest, *others = sorted(set(resources.list_row(job)), key=lambda x: -fleet.member_counts[x])
        if all(list_members(x) <= list_members(largest) for x in others):
            by_resource[largest].append(job)
    return {
        resource: _Candidates(*columns).select_rows(np.array(rows))
        for resource, rows in by_resource.items()
        if len(rows) >= MIN_SLOT_COUNT
        if fleet.member_counts[resource] <= fleet.held_limit or demand.is_train_member is not None
    }


def _choose_pass(candidates: _Candidates, max_length: int, budget: float) -> _Pass | None:
    """Return the pass that saves the most, within the false-alarm `budget`. `candidates` are by length."""
    best, best_saving = None, 0.0
    for index, (sham_count, level) in enumerate(zip(SHAM_COUNTS.tolist(), LEVELS.tolist(), strict=True)):
        widths, grant = candidates.widths[:, index], level / (1 - level)
        shapes = np.column_stack([widths, candidates.gaps])[np.isfinite(widths)].astype(np.int64)
        for width, gap in np.unique(shapes, axis=0).tolist():
            is_fitting = (widths <= width) & (candidates.gaps <= gap) & (candidates.lengths > width + gap)
            rows = np.flatnonzero(is_fitting)[: max(max_length // (width + gap) - sham_count, 0)]
            rows = rows[candidates.attempt_counts[rows].cumsum() * grant <= budget]
            length = (len(rows) + sham_count) * (width + gap)
            saving = candidates.lengths[rows].sum() - MIN_LENGTH_RATIO * length
            # Saving per slot: a wide pass must not take the strong suspects that narrow slots would serve.
            if len(rows) >= MIN_SLOT_COUNT and saving / length > best_saving:
                best, best_saving = _Pass(rows, width, gap, len(rows) + sham_count, grant), saving / length
    return best


def _iterate_passes(
    candidates: _Candidates, max_length: int, budget: float
) -> Iterator[tuple[_Candidates, _Pass]]:
    candidates = candidates.select_rows(np.argsort(-candidates.lengths, kind="stable"))
    while len(candidates.jobs) >= MIN_SLOT_COUNT and (best := _choose_pass(candidates, max_length, budget)):
        yield candidates.select_rows(best.rows), best
        candidates = candidates.select_rows(np.delete(np.arange(len(candidates.jobs)), best.rows))


def _compute_max_length(fleet: FleetArrays, demand: RoundDemand, resource: int) -> float:
    """Return for how long all available members of `resource` can hold together."""
    members = np.array(fleet.members_by_lock.list_row(resource))
    caps = (demand.cap_cells - demand.guardrail_lead_cells)[members[demand.cap_cells[members] > 0]]
    return float(min(caps.min(), demand.round_cells, MAX_EXPOSURE / (demand.hazard_per_cell + 1e-12)))


def _write_pass(jobs: Jobs, members: _Candidates, shape: _Pass) -> None:
    """Give the jobs of `members` one pulse each, and the length of their pass."""
    rows, lead = members.jobs, jobs.lead_cells[members.jobs].max()
    jobs.leaders[rows], jobs.slot_counts[rows], jobs.lead_cells[rows] = rows[0], shape.slot_count, lead
    jobs.lengths[rows] = lead + shape.slot_count * (shape.width + shape.gap)
    jobs.length_ratios[rows] = members.lengths.sum() / jobs.lengths[rows]
    jobs.width_cells[rows], jobs.gap_cells[rows], jobs.pulse_counts[rows] = shape.width, shape.gap, 1
    block_rows = jobs.block_jobs.searchsorted(rows)  # The job of a train has one block.
    jobs.blocks.pulse_counts[block_rows], jobs.blocks.train_cell_counts[block_rows] = 1, 0


def interleave_trains(
    fleet: FleetArrays,
    demand: RoundDemand,
    funds: FalseAlarmFunds,
    requests: Requests,
    request_jobs: IntArray,
    jobs: Jobs,
) -> tuple[Requests, IntArray]:
    """Turn trains of `jobs` into slots, in place. Return the requests that remain, and their jobs."""
    if not demand.slot_requests or demand.untolerated_void_fraction > MAX_VOID_FRACTION:
        return requests, request_jobs
    by_resource = _list_candidates(fleet, demand, requests, request_jobs, jobs)
    max_grants = np.full(len(jobs.senders), np.inf, np.float32)
    is_waiting = np.zeros(len(jobs.senders), bool)
    overheads = (demand.settling_cells + 2 * demand.lag_cells)[requests.channels] * (requests.cell_counts > 0)
    overheads = reduce_groups(np.maximum, request_jobs, overheads, np.zeros(len(jobs.senders)))
    overheads += jobs.lead_cells + REFERENCE_CELLS
    for resource, candidates in by_resource.items():
        # The passes of a round share the balance, as far as they can run at once.
        share = max(fleet.member_counts[resource] / len(fleet.loop_ids), 1 / len(by_resource))
        budget = LENT_SHARE * funds.balance * share
        max_length = int(_compute_max_length(fleet, demand, resource) - overheads[candidates.jobs].max())
        passes = list(_iterate_passes(candidates, max_length, budget))
        # Below its level a pass detects nothing, so those that the budget does not cover wait.
        debits = np.cumsum([x.attempt_counts.sum() * shape.grant for x, shape in passes])
        for (members, shape), debit in zip(passes, debits.tolist(), strict=True):
            if debit <= budget:
                _write_pass(jobs, members, shape)
                max_grants[members.jobs] = shape.grant * budget / max(debits[debits <= budget][-1], 1e-12)
            else:
                is_waiting[members.jobs] = True
    is_slot = jobs.slot_counts[request_jobs] > 0
    requests = requests._replace(
        grants=np.minimum(requests.grants, max_grants[request_jobs]),
        is_aligned=requests.is_aligned & ~is_slot,
    )
    # A retest would hold its loops for the whole pass, and a washout would have to precede all slots.
    is_in_pass = np.bincount(requests.senders, is_slot)[requests.senders] > 0
    is_kept = np.where(is_slot, requests.cell_counts > 0, ~is_in_pass | (requests.washout_cells == 0))
    is_kept &= ~is_waiting[request_jobs]
    return requests.select_rows(is_kept), request_jobs[is_kept]


def draw_passes(
    fleet: FleetArrays,
    jobs: Jobs,
    experiment_ids: Mapping[int, list[str]],
    experiments: tuple[Experiment, ...],
    rng: np.random.Generator,
) -> tuple[Experiment, ...]:
    """Return `experiments` by start time, with each pass drawn. Its pulses are in its first slot."""
    by_id, by_leader = {x.id: x for x in experiments}, defaultdict(list)
    for job, ids in experiment_ids.items():
        if jobs.slot_counts[job]:
            by_leader[jobs.leaders[job]].append(by_id[ids[0]])
    for leader, members in by_leader.items():
        width, gap = (float(x[leader] * fleet.cell_seconds) for x in (jobs.width_cells, jobs.gap_cells))
        design = SlotDesign(members[0].start, width + gap, width, int(jobs.slot_counts[leader]))
        by_id.update((x.id, x) for x in draw_slots(members, design, rng))
    return tuple(sorted(by_id.values(), key=lambda experiment: experiment.start))
