"""Size jobs: experiments that have a shape, but no start time yet."""

from typing import NamedTuple

import numpy as np

from vantra.experiment.lag import FloatArray
from vantra.experiment.trains import MIN_CELL_COUNT
from vantra.planning.rounds.arrays import IntArray, gather_rows, reduce_groups, round_nearest, round_up
from vantra.planning.rounds.demand import Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays

# A screening job's push time is this power mean of its requests: near the largest, but not ruled by one.
SCREENING_MEAN_POWER = 3.0
MAX_REQUEST_RATIO = 3.0  # To the geometric mean.
# Neutral time between pulses, relative to their width.
GAP_FRACTION = 0.1
# Repeated pulses are too far from the job's outer references, and need their own; two probes share them.
REPEATED_GAP_FRACTION = 0.8
# A train's cell lasts at least this many time constants of its slowest receiver.
CELL_TIME_CONSTANTS = 1.5
MAX_TRAIN_CELLS = 64

MAX_PULSES_PER_PROBE = 6

# A fault voids a whole experiment. While that is frequent, a job repeats a part of about this length.
MAX_PLAIN_VOID_FRACTION = 0.25
PART_CELLS = 12
# If fewer than this fraction of the parts complete, their pulses narrow in proportion, down to a floor.
MIN_COMPLETED_FRACTION = 0.35
MIN_WIDTH_RATIO = 0.25
# Where its locks would be idle, a job grows to this many times its length, and to at least this length.
REDUNDANCY = 3.0
MIN_REDUNDANT_CELLS = 60
# The jobs of a lock grow only until they last this long together.
MAX_REDUNDANT_LOAD_CELLS = 150


class Jobs(NamedTuple):
    """One row per job. Durations are in cells."""

    senders: IntArray
    probe_masks: IntArray
    lead_cells: IntArray  # Neutral time before the first pulse or train cell.
    width_cells: IntArray  # Of a screening pulse or a train cell.
    gap_cells: IntArray  # After each screening pulse, or after the train.
    pulse_counts: IntArray  # For a train, the largest possible number.
    train_cell_counts: IntArray  # 0 for screening.
    lengths: IntArray  # For which the job occupies its locks.
    part_counts: IntArray  # Equal experiments that share the job's length and pulses.

    @property
    def probe_counts(self) -> IntArray:
        return np.bitwise_count(self.probe_masks).astype(np.int64)


def compute_settling_cells(demand: RoundDemand, requests: Requests) -> IntArray:
    """Return each request's wait for its own transient; under a tight cap, more of it is fitted."""
    return np.asarray(
        np.minimum(demand.settling_cells[requests.channels], demand.cap_cells[requests.receivers] // 2)
    )


class _Limits(NamedTuple):
    """What each job's shape must respect."""

    lead_cells: IntArray
    ramp_cells: IntArray
    phase_cells: IntArray  # Least duration of a push or neutral phase.
    total_cells: IntArray  # Available after the lead.
    width_cells: IntArray
    pulse_counts: IntArray


def _compute_limits(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, jobs: IntArray, senders: IntArray
) -> _Limits:
    trials = reduce_groups(
        np.maximum, jobs, fleet.trial_cells[requests.receivers], fleet.trial_cells[senders]
    )
    phases = np.maximum(trials + fleet.ramp_cells[senders], fleet.dwell_cells[senders])
    totals = demand.cap_cells[requests.receivers] - compute_settling_cells(demand, requests) - 1
    trains = np.flatnonzero(requests.cell_counts)
    owners, neighbors = gather_rows(demand.required_neighbors, requests.channels[trains])
    totals = reduce_groups(np.minimum, trains[owners], demand.cap_cells[neighbors] - 1, totals)
    # A request that cannot fit the shortest experiment is left out later, and does not shrink the job.
    is_feasible = totals >= phases[jobs] * np.where(requests.cell_counts > 0, MIN_CELL_COUNT + 2, 3) - 1
    sender_totals = demand.cap_cells[senders] - 2 - 2 * fleet.dwell_cells[senders]
    totals = reduce_groups(np.minimum, jobs[is_feasible], totals[is_feasible], sender_totals)
    totals -= trials - 1
    return _Limits(
        trials - 1, fleet.ramp_cells[senders], phases, totals, totals // 2, demand.pulse_limits[senders]
    )


def _shape_screening(
    demand: RoundDemand, requests: Requests, jobs: IntArray, limits: _Limits, probe_counts: IntArray
) -> tuple[IntArray, ...]:
    """Return the fields of `Jobs` from `width_cells` on, as if every job screened."""
    counts, power = np.bincount(jobs), SCREENING_MEAN_POWER
    outlier_limits = MAX_REQUEST_RATIO * np.exp(np.bincount(jobs, np.log(requests.cells)) / counts)
    powers = np.minimum(requests.cells, outlier_limits[jobs]) ** power
    push_cells = (np.bincount(jobs, powers) / counts) ** (1 / power)
    max_widths = reduce_groups(
        np.maximum, jobs, 1.5 * demand.pulse_cells[requests.channels], limits.phase_cells
    )
    repeats = round_up(push_cells / max_widths).clip(1, MAX_PULSES_PER_PROBE)
    widths = round_nearest(push_cells / repeats) + limits.ramp_cells
    widths = np.maximum(np.minimum(widths, limits.width_cells), limits.phase_cells)
    gap_fractions = np.where(repeats > 1, REPEATED_GAP_FRACTION / probe_counts, GAP_FRACTION)
    gaps = np.maximum(round_nearest(gap_fractions * widths), limits.phase_cells)
    pulse_counts = np.minimum(repeats * probe_counts, limits.pulse_counts)
    pulse_counts = np.minimum(pulse_counts, limits.total_cells // (widths + gaps))
    return (
        widths,
        gaps,
        pulse_counts,
        np.zeros_like(widths),
        limits.lead_cells + pulse_counts * (widths + gaps),
    )


def _shape_trains(
    demand: RoundDemand, requests: Requests, jobs: IntArray, limits: _Limits, min_cell_counts: IntArray
) -> tuple[IntArray, ...]:
    """Return the fields of `Jobs` from `width_cells` on, as if every job confirmed."""
    zeros, gaps = np.zeros(len(min_cell_counts)), limits.phase_cells
    # A train pushes half of the time, and a screening request counts push time.
    durations = reduce_groups(np.maximum, jobs, requests.cells * (1 + (requests.cell_counts == 0)), zeros)
    lags = reduce_groups(np.maximum, jobs, demand.lag_cells[requests.channels], zeros)
    preferred = np.maximum(CELL_TIME_CONSTANTS * lags, durations / MAX_TRAIN_CELLS)
    widths = (
        round_nearest(np.minimum(preferred, durations / np.maximum(min_cell_counts, 1))) + limits.ramp_cells
    )
    max_widths = np.minimum(limits.width_cells, limits.total_cells // (2 * MIN_CELL_COUNT + 2))
    widths = np.maximum(np.minimum(widths, max_widths), limits.phase_cells)
    counts = np.maximum(2 * round_up(durations / (widths - limits.ramp_cells) / 2), min_cell_counts)
    counts = np.minimum(
        counts, 2 * np.minimum(limits.pulse_counts, (limits.total_cells - gaps) // widths // 2)
    )
    counts = np.where(counts >= MIN_CELL_COUNT, np.minimum(counts, MAX_TRAIN_CELLS), 0)
    return widths, gaps, counts // 2, counts, limits.lead_cells + counts * widths + gaps


def compute_lock_loads(fleet: FleetArrays, senders: IntArray, lengths: IntArray) -> FloatArray:
    """Return, for each job, the total length of the jobs on its busiest lock, or 1 if that is 0."""
    jobs, locks = gather_rows(fleet.locks, senders)
    return np.maximum(sum_lock_lengths(jobs, locks, lengths[jobs], len(senders)), 1.0)


def sum_lock_lengths(jobs: IntArray, locks: IntArray, lengths: IntArray, job_count: int) -> FloatArray:
    """Sum `lengths` by lock, and return each job's largest sum. The arrays have one row per job and lock."""
    return reduce_groups(np.maximum, jobs, np.bincount(locks, lengths)[locks], np.zeros(job_count))


def _repeat_parts(parts: Jobs, cells: FloatArray, limits: _Limits) -> Jobs:
    """Return jobs that repeat `parts` for about `cells`, with references after each pulse or train."""
    gaps = np.maximum(round_nearest(REPEATED_GAP_FRACTION * parts.width_cells), parts.gap_cells)
    gap_counts = np.where(parts.train_cell_counts > 0, 1, parts.pulse_counts)
    periods = (parts.lengths + gap_counts * (gaps - parts.gap_cells)).clip(min=1)
    counts = np.minimum(round_nearest(cells / periods), limits.total_cells // periods)
    counts = np.minimum(counts, limits.pulse_counts // parts.pulse_counts.clip(min=1))
    repeated = parts._replace(
        gap_cells=gaps, pulse_counts=counts * parts.pulse_counts, lengths=counts * periods, part_counts=counts
    )
    return Jobs._make(np.where(counts > 1, repeated, parts))


def shape_jobs(fleet: FleetArrays, demand: RoundDemand, requests: Requests, jobs: IntArray) -> Jobs:
    """Size each job for its requests, within its participants' caps and its sender's equipment limits."""
    zeros = np.zeros(jobs.max() + 1, np.int64)
    senders = reduce_groups(np.maximum, jobs, requests.senders, zeros)
    probe_masks = reduce_groups(np.bitwise_or, jobs, 1 << requests.probes, zeros)
    min_cell_counts = reduce_groups(np.maximum, jobs, requests.cell_counts, zeros)
    limits = _compute_limits(fleet, demand, requests, jobs, senders)
    probe_counts = np.bitwise_count(probe_masks).astype(np.int64)

    def shape_within(limits: _Limits) -> Jobs:
        screening = _shape_screening(demand, requests, jobs, limits, probe_counts)
        trains = _shape_trains(demand, requests, jobs, limits, min_cell_counts)
        shapes = np.where(min_cell_counts > 0, trains, screening)
        return Jobs._make((senders, probe_masks, limits.lead_cells, *shapes, zeros + 1))

    undivided = shape_within(limits)
    if demand.void_fraction <= MAX_PLAIN_VOID_FRACTION:
        return undivided
    min_pulse_counts = np.where(min_cell_counts > 0, MIN_CELL_COUNT // 2, probe_counts)
    width_ratio = np.clip((1 - demand.void_fraction) / MIN_COMPLETED_FRACTION, MIN_WIDTH_RATIO, 1.0)
    widths = round_up(width_ratio * undivided.width_cells)
    pulse_counts = np.minimum(np.maximum(PART_CELLS // (2 * widths), min_pulse_counts), limits.pulse_counts)
    parts = shape_within(limits._replace(width_cells=widths, pulse_counts=pulse_counts))
    loads = compute_lock_loads(fleet, senders, undivided.lengths)
    cells = undivided.lengths * np.maximum(MAX_REDUNDANT_LOAD_CELLS / loads, 1.0)
    cells = np.minimum(cells, np.maximum(REDUNDANCY * undivided.lengths, MIN_REDUNDANT_CELLS))
    return _repeat_parts(parts, cells, limits)
