"""Size jobs: experiments that have a shape, but no start time yet."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.lag import FloatArray
from vantra.experiment.trains import MAX_CELL_COUNT, MIN_CELL_COUNT
from vantra.planning.rounds.arrays import (
    IntArray,
    gather_rows,
    reduce_groups,
    round_nearest,
    round_up,
    sort_distinct,
)
from vantra.planning.rounds.demand import PROBE_KEY_COUNT, UNLIMITED_PULSES, Requests, RoundDemand
from vantra.planning.rounds.fleet import FleetArrays
from vantra.planning.rounds.pulses import choose_pulses

# On a saturated lock, a block's pulses and gaps last at most this long, or one pulse. Other senders' pulses
# then replace the gaps, and each result can end the test.
MAX_SATURATED_BLOCK_CELLS = 16
MAX_REPEATING_QUEUE_ROUNDS = 2  # Behind more work, a test's next look precedes its lock's last job anyway.
# Probes share an experiment up to this fraction of a hold. Longer jobs leave more of a hold unused.
MAX_JOB_FRACTION = 0.28
MIN_SHARED_JOB_CELLS = 24  # Or up to this length, if that is more.

# A fault voids a whole experiment, so one of length L completes with probability exp(-hazard * L). If its
# information grows with L ** n, it yields the most per second at hazard * L = n - 1. Within the lag, n is 2
# to 3. The upper end is not safe: a few rounds cannot measure a completion probability below exp(-2).
MAX_EXPOSURE = 1.25
# In pulse widths: what each further experiment of a block spends on its gap, its level and its edges.
PART_OVERHEAD = 2.5
# With more of the experiments lost, rounds are shorter, and each lock's jobs divide a round among them.
MAX_PLAIN_VOID_FRACTION = 0.25
FAULTY_ROUND_CELLS = 200  # A crashed loop leaves its locks idle for the rest of the round.
# A job then grows to at most this many times its length, or to this length if that is more.
REDUNDANCY = 3.0
MIN_REDUNDANT_CELLS = 60
UNLIMITED_CELLS = 1 << 30


class Blocks(NamedTuple):
    """One row per probe of a job: equal pulses with gaps as wide, or a train. Durations are in cells."""

    probes: IntArray
    width_cells: IntArray
    pulse_counts: IntArray  # For a train, the largest possible number. 0 if nothing fits.
    train_cell_counts: IntArray  # 0 for screening.
    gap_cells: IntArray  # After the block, and in a paired train after each pulse.
    is_paired: NDArray[np.bool_]  # Of a train; see `TrainDesign.opposite_probe_index`.

    @property
    def lengths(self) -> IntArray:
        counts = np.where(self.train_cell_counts > 0, self.train_cell_counts, 2 * self.pulse_counts - 1)
        return np.asarray((counts * self.width_cells + self.gap_cells) * (self.pulse_counts > 0))


class Jobs(NamedTuple):
    """One row per job, ordered by sender. Durations are in cells."""

    senders: IntArray
    lead_cells: IntArray  # Neutral time before the first block.
    width_cells: IntArray  # Of the widest pulse or train cell.
    gap_cells: IntArray
    pulse_counts: IntArray
    is_train: NDArray[np.bool_]
    lengths: IntArray  # For which the job occupies its locks.
    part_counts: IntArray  # Equal experiments that share the job's length and pulses.
    blocks: Blocks
    block_jobs: IntArray
    # The slots of an interleaved pass are scheduled as one job, their leader. Any other job is its own.
    leaders: IntArray
    slot_counts: IntArray  # Of its pass, with the shams; else 0.
    length_ratios: FloatArray  # Of the trains that its pass replaces, to that pass; else 1.
    max_delays: IntArray  # After its earliest start; see `washout_filling`.


def compute_settling_cells(demand: RoundDemand, requests: Requests) -> IntArray:
    """Return each request's wait for its own transient; under a tight cap, more of it is fitted."""
    return np.asarray(
        np.minimum(demand.settling_cells[requests.channels], demand.cap_cells[requests.receivers] // 3)
    )


def compute_tail_limits(demand: RoundDemand, requests: Requests) -> IntArray:
    """Return the longest wait for each request's response. A train's washout lasts for one release."""
    washouts = requests.washout_cells * (requests.cell_counts > 0)
    return np.asarray(np.maximum(demand.cap_cells[requests.receivers] // 3, washouts))


class _Limits(NamedTuple):
    """What each block must respect."""

    lead_cells: IntArray
    ramp_cells: IntArray
    phase_cells: IntArray  # Least duration of a push or neutral phase.
    total_cells: IntArray  # Available after the lead.
    width_cells: IntArray
    pulse_counts: IntArray


def _compute_available_cells(
    demand: RoundDemand, requests: Requests, phase_cells: IntArray
) -> tuple[IntArray, NDArray[np.bool_]]:
    """Return the longest block that each request allows, and whether the shortest experiment fits.

    A request for which it does not is left out later, and must not shrink the block.
    """
    caps = demand.cap_cells[requests.receivers]
    totals = caps - np.maximum(compute_settling_cells(demand, requests), requests.washout_cells) - 1
    trains = np.flatnonzero(requests.cell_counts)
    owners, neighbors = gather_rows(demand.required_neighbors, requests.channels[trains])
    totals = reduce_groups(np.minimum, trains[owners], demand.cap_cells[neighbors] - 1, totals)
    shortest = phase_cells * np.where(requests.cell_counts > 0, MIN_CELL_COUNT + 2, 3) - 1
    return np.maximum(
        totals - np.minimum(requests.lag_cells, compute_tail_limits(demand, requests)), shortest
    ), totals >= shortest


def compute_phase_cells(fleet: FleetArrays, senders: IntArray, trial_cells: IntArray) -> IntArray:
    """Return the least time between two edges of each of `senders`.

    A dwell time starts when the write has returned. Without a cell for that, the edges would drift.
    """
    cells: IntArray = np.maximum(trial_cells + fleet.ramp_cells[senders], fleet.dwell_cells[senders] + 1)
    return cells


def _compute_limits(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, blocks: IntArray, senders: IntArray
) -> _Limits:
    periods = np.maximum(fleet.trial_cells[fleet.channel_loops], round_up(demand.period_cells))
    trials = reduce_groups(np.maximum, blocks, periods[requests.channels], fleet.trial_cells[senders])
    phases = compute_phase_cells(fleet, senders, trials)
    totals = demand.cap_cells[senders] - 2 - 2 * fleet.dwell_cells[senders]
    washouts = requests.compute_sender_washouts(len(fleet.loop_ids))
    totals -= (washouts - fleet.dwell_cells).clip(min=0)[senders]  # The first dwell time passes during it.
    for batch, batch_blocks in requests.iterate_batches(blocks):
        cells, is_feasible = _compute_available_cells(demand, batch, phases[batch_blocks])
        totals = reduce_groups(np.minimum, batch_blocks[is_feasible], cells[is_feasible], totals)
    totals -= trials - 1
    return _Limits(
        trials - 1, fleet.ramp_cells[senders], phases, totals, totals // 2, demand.pulse_limits[senders]
    )


def _shape_trains(requests: Requests, blocks: IntArray, limits: _Limits) -> tuple[IntArray, IntArray]:
    """Return each block's cell width and cell count. The count is -1 unless a train is requested."""
    is_train = requests.cell_counts > 0
    trains, zeros = requests.select_rows(is_train), np.zeros(len(limits.lead_cells), np.int64)
    widths, min_counts, durations = (
        reduce_groups(np.maximum, blocks[is_train], values, zeros)
        for values in (trains.width_cells, trains.min_cell_counts, trains.cell_counts * trains.width_cells)
    )
    available = limits.total_cells - limits.phase_cells
    max_widths = np.minimum(limits.width_cells, available // min_counts.clip(1, 2 * MIN_CELL_COUNT))
    widths = np.maximum(np.minimum(widths + limits.ramp_cells, max_widths), limits.phase_cells)
    counts = np.maximum(2 * round_up(durations / (widths - limits.ramp_cells) / 2), min_counts)
    counts = np.minimum(counts, 2 * np.minimum(limits.pulse_counts, available // widths // 2))
    counts = np.where(counts >= MIN_CELL_COUNT, np.minimum(counts, MAX_CELL_COUNT), 0)
    return widths, np.where(min_counts > 0, counts, -1)


def _shape_blocks(
    demand: RoundDemand,
    requests: Requests,
    blocks: IntArray,
    probes: IntArray,
    limits: _Limits,
    has_short_queue: NDArray[np.bool_],
) -> Blocks:
    ramps, phases = limits.ramp_cells, limits.phase_cells
    cell_widths, cell_counts = _shape_trains(requests, blocks, limits)
    is_train = cell_counts >= 0
    # A request's least width yields to the limits, so that it never excludes the shorter pulses that fit.
    least_widths = reduce_groups(np.maximum, blocks, requests.width_cells, np.zeros(len(phases), np.int64))
    least_widths = np.minimum(
        least_widths, np.minimum(limits.width_cells, limits.total_cells - phases) - ramps
    )
    bounds = (
        np.maximum(phases - ramps, least_widths),
        limits.width_cells - ramps,
        limits.total_cells - phases - ramps,
        limits.pulse_counts * ~is_train,
    )
    widths, counts = choose_pulses(demand, requests, blocks, np.column_stack(bounds).astype(float)).T
    widths = np.where(is_train, cell_widths, np.maximum(widths + ramps, 1))
    # A look is repeated for as long as it would take alone, so wider pulses for others repeat less often.
    repeats = requests.min_cell_counts * np.minimum((requests.cells + phases[blocks]) / widths[blocks], 1.0)
    # Repeats only save rounds, so they neither spend limited pulses nor risk another interrupted hold.
    repeats *= ~(demand.was_interrupted[requests.senders] | demand.was_interrupted[requests.receivers])
    repeats *= limits.pulse_counts[blocks] == UNLIMITED_PULSES
    repeats = reduce_groups(np.maximum, blocks, repeats.astype(np.int64), np.zeros_like(counts))
    repeats *= has_short_queue  # A repeat takes lock time for its gap, and may not have been needed.
    counts = np.maximum(counts, repeats * (counts > 0))
    counts = np.minimum(counts, ((limits.total_cells - phases) // widths + 1) // 2).clip(min=0)
    # A paired train needs a pulse and a neutral phase in each cell, and serves no other train's request.
    is_unpaired = (requests.cell_counts > 0) & ~requests.is_paired
    is_paired = (cell_counts > 0) & (np.bincount(blocks, is_unpaired, len(phases)) == 0)
    is_paired &= (widths >= 2 * phases) & (cell_counts <= limits.pulse_counts)
    counts = np.where(is_train, cell_counts // (2 - is_paired), counts)
    return Blocks(probes, widths, counts, cell_counts.clip(min=0), phases, is_paired)


def compute_lock_loads(fleet: FleetArrays, senders: IntArray, lengths: IntArray) -> FloatArray:
    """Return, for each job, the total length of the jobs on its busiest lock, or 1 if that is 0."""
    jobs, locks = gather_rows(fleet.locks, senders)
    return np.maximum(sum_lock_lengths(jobs, locks, lengths[jobs], len(senders)), 1.0)


def sum_lock_lengths(jobs: IntArray, locks: IntArray, lengths: IntArray, job_count: int) -> FloatArray:
    """Sum `lengths` by lock, and return each job's largest sum. The arrays have one row per job and lock."""
    return reduce_groups(np.maximum, jobs, np.bincount(locks, lengths)[locks], np.zeros(job_count))


def _shorten_saturated_blocks(
    fleet: FleetArrays, demand: RoundDemand, senders: IntArray, blocks: Blocks
) -> Blocks:
    """Defer repeated screening pulses, as far as their senders' locks still have work for a whole hold."""
    counts = np.maximum((MAX_SATURATED_BLOCK_CELLS // blocks.width_cells + 1) // 2, 1)
    deferred_counts = (blocks.pulse_counts - counts).clip(min=0) * (blocks.train_cell_counts == 0)
    shortest = blocks._replace(pulse_counts=blocks.pulse_counts - deferred_counts)
    loads, least_loads = (compute_lock_loads(fleet, senders, x.lengths) for x in (blocks, shortest))
    fractions = (loads - demand.cap_cells[senders]) / (loads - least_loads).clip(min=1)
    # A test with many steps left must not need more rounds than all work on its lock.
    round_counts = np.maximum(loads / demand.round_cells, 1.0)
    deferred_counts = np.minimum(
        deferred_counts, blocks.pulse_counts - round_up(blocks.pulse_counts / round_counts)
    )
    return blocks._replace(
        pulse_counts=blocks.pulse_counts - round_nearest(fractions.clip(0, 1) * deferred_counts)
    )


def _divide_blocks(blocks: Blocks, limits: _Limits, hazard_per_cell: float) -> Blocks:
    """Return the part of each block that yields the most information per cell at `hazard_per_cell`."""
    is_train = blocks.train_cell_counts > 0
    max_widths = MAX_EXPOSURE / hazard_per_cell / np.where(is_train, MIN_CELL_COUNT, 1)
    max_widths = np.maximum(max_widths, limits.phase_cells)
    widths = round_up(np.minimum(blocks.width_cells, max_widths))
    # This many widths minimize the sum of the fractions that the overhead and the faults take.
    width_counts = np.sqrt(PART_OVERHEAD / (hazard_per_cell * widths))
    min_counts = np.where(is_train, MIN_CELL_COUNT // 2, 1)
    counts = round_nearest(np.minimum(np.maximum(width_counts / 2, min_counts), blocks.pulse_counts))
    cell_counts = np.minimum(2 * counts, blocks.train_cell_counts)
    is_paired = blocks.is_paired & (widths >= 2 * limits.phase_cells)
    counts = np.where(is_train, cell_counts // (2 - is_paired), counts)
    return blocks._replace(
        width_cells=widths, pulse_counts=counts, train_cell_counts=cell_counts, is_paired=is_paired
    )


def _share_faulty_round(fleet: FleetArrays, senders: IntArray, lengths: IntArray) -> FloatArray:
    """Return the lengths at which the jobs of each lock fill a round, as far as `REDUNDANCY` allows.

    On an idle lock, repeated parts replace lost ones. On a busy lock, each job gets few parts, because a
    crash loses the rest of a sender's job and all readings of a receiver's hold.
    """
    shares = lengths / compute_lock_loads(fleet, senders, lengths)
    max_lengths = np.maximum(REDUNDANCY * lengths, MIN_REDUNDANT_CELLS)
    return np.asarray(np.minimum(shares * FAULTY_ROUND_CELLS, max_lengths))


def _assign_jobs(keys: IntArray, blocks: Blocks, limits: _Limits, max_lengths: FloatArray) -> IntArray:
    """Return each block's job. Consecutive blocks with equal `keys` share one as far as they fit."""
    jobs, job, last_key, total_length, total_count = [], -1, None, 0, 0
    columns = keys, blocks.lengths, blocks.pulse_counts, max_lengths, limits.pulse_counts
    for key, length, count, max_length, max_count in zip(*(x.tolist() for x in columns), strict=True):
        total_length, total_count = total_length + length, total_count + count
        if key != last_key or total_length > max_length or total_count > max_count or not count:
            job, last_key, total_length, total_count = job + 1, key if count else None, length, count
        jobs.append(job)
    return np.array(jobs, np.int64)


def shape_jobs(
    fleet: FleetArrays, demand: RoundDemand, requests: Requests, keys: IntArray
) -> tuple[Jobs, IntArray]:
    """Size jobs within their participants' caps and equipment limits. Return them, and each request's job."""
    request_keys, keys = keys, sort_distinct(keys)
    request_blocks, block_rows = np.searchsorted(keys, request_keys), np.zeros_like(keys)
    block_rows[request_blocks] = np.arange(len(request_blocks))
    senders, probes = requests.senders[block_rows], requests.probes[block_rows]
    limits = _compute_limits(fleet, demand, requests, request_blocks, senders)
    indexes, locks = gather_rows(fleet.locks, senders)
    is_long = demand.sum_lock_loads(requests)[locks] > MAX_REPEATING_QUEUE_ROUNDS * demand.round_cells
    has_short_queue = np.bincount(indexes, is_long, len(senders)) == 0
    blocks = _shape_blocks(demand, requests, request_blocks, probes, limits, has_short_queue)
    blocks = undivided = _shorten_saturated_blocks(fleet, demand, senders, blocks)
    max_lengths = np.minimum(
        np.maximum(MAX_JOB_FRACTION * limits.total_cells, MIN_SHARED_JOB_CELLS), limits.total_cells
    )
    if hazard := demand.hazard_per_cell:
        blocks = _divide_blocks(blocks, limits, hazard)
        max_lengths = np.minimum(max_lengths, np.sqrt(PART_OVERHEAD / hazard))
    block_jobs = _assign_jobs(keys // PROBE_KEY_COUNT, blocks, limits, max_lengths)
    starts = np.flatnonzero(np.diff(block_jobs, prepend=-1))
    leads, widths, gaps = (
        np.maximum.reduceat(x, starts) for x in (limits.lead_cells, blocks.width_cells, blocks.gap_cells)
    )
    pulse_counts, lengths = (
        np.add.reduceat(blocks.pulse_counts, starts),
        leads + np.add.reduceat(blocks.lengths, starts),
    )
    total_cells, periods = np.minimum.reduceat(limits.total_cells, starts), lengths + widths
    needed_cells = np.add.reduceat(undivided.lengths, starts)
    if demand.void_fraction > MAX_PLAIN_VOID_FRACTION:
        part_counts = round_nearest(_share_faulty_round(fleet, senders[starts], needed_cells) / periods)
    else:
        part_counts = round_nearest((needed_cells + widths) / periods)
    part_counts = np.minimum(part_counts, total_cells // periods)
    part_counts = np.minimum(part_counts, limits.pulse_counts[starts] // pulse_counts.clip(min=1)).clip(min=1)
    # The next lease is granted within this job's closing phase, which it contaminates if it is then voided.
    # One more cell prevents that, and pays if the expected loss is larger.
    has_guard_cell = (demand.void_fraction * lengths > 1) & (lengths < total_cells)
    lengths = np.where(part_counts > 1, part_counts * periods, lengths + has_guard_cell)
    is_train = blocks.train_cell_counts[starts] > 0
    jobs = Jobs(
        senders[starts],
        leads,
        widths,
        gaps,
        part_counts * pulse_counts,
        is_train,
        lengths,
        part_counts,
        blocks,
        block_jobs,
        np.arange(len(starts)),
        np.zeros(len(starts), np.int64),
        np.ones(len(starts)),
        np.full(len(starts), UNLIMITED_CELLS),
    )
    return jobs, block_jobs[request_blocks]
