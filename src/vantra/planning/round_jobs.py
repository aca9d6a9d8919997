"""Group requests into jobs: experiments with a shape and participants, but no start time yet."""

from typing import NamedTuple

import numpy as np

from vantra.experiment.trains import MIN_CELL_COUNT
from vantra.planning.round_arrays import IntArray, gather_rows, reduce_groups, round_up
from vantra.planning.round_demand import Requests, RoundDemand
from vantra.planning.round_fleet import FleetArrays

# A screening job's push time is this power mean of its requests: near the largest, but not ruled by one.
SCREENING_MEAN_POWER = 4.0
MAX_REQUEST_RATIO = 4.0  # To the geometric mean.
# Neutral time between pulses, and a receiver's reference window on each side, relative to a pulse.
GAP_FRACTION = 0.2
REFERENCE_FRACTION = 0.85
# Channels that need pulses this many times longer than the sender's fastest get their own job.
SLOW_PULSE_RATIO = 2.6
# A train's cell lasts at least this many time constants of its slowest receiver.
CELL_TIME_CONSTANTS = 1.5
MAX_TRAIN_CELLS = 64
FIRST_PASS_FRACTION = 0.7
MAX_OPEN_RETESTS = 2
MAX_PULSES_PER_PROBE = 6
_PROBE_KEY_COUNT = 64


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


def compute_settling_cells(fleet: FleetArrays, demand: RoundDemand, requests: Requests) -> IntArray:
    """Return each request's wait for its own transient; under a tight cap, more of it is fitted."""
    settling = np.rint(demand.channels["settling_seconds"] / fleet.cell_seconds).clip(0, 1e6).astype(np.int64)
    return np.minimum(settling[requests.channels], demand.cap_cells[requests.receivers] // 2)


def group_requests(fleet: FleetArrays, demand: RoundDemand) -> tuple[Requests, IntArray]:
    """Return the requests to serve and the job index of each."""
    requests, loop_count = demand.requests, len(fleet.loop_ids)
    # A sender's trains wait for its retests, whose further suspects can then share them.
    screening_counts = np.bincount(requests.senders, requests.cell_counts == 0, loop_count)
    requests = requests.select_rows(
        (requests.cell_counts == 0) | (screening_counts[requests.senders] <= MAX_OPEN_RETESTS)
    )
    demand.requests = requests
    is_train = requests.cell_counts > 0
    widths = demand.channels["pulse_seconds"][requests.channels]
    min_widths = reduce_groups(np.minimum, requests.senders, widths, np.full(loop_count, np.inf))
    groups = 2 * requests.senders + (widths > SLOW_PULSE_RATIO * min_widths[requests.senders])
    first_counts = np.bincount(groups, requests.is_first)
    # A first pass has the same receivers for every probe, so two probes share one lease.
    is_first_pass = (first_counts > FIRST_PASS_FRACTION * np.bincount(groups))[groups] & ~is_train
    keys = (
        groups * _PROBE_KEY_COUNT + np.where(is_first_pass, requests.probes // 2, requests.probes)
    ) * 2 + is_train
    if fleet.held_limit < loop_count:
        is_split = 2 * np.diff(fleet.senders.offsets)[requests.senders] > fleet.held_limit
        resources = fleet.channel_resources.values[fleet.channel_resources.offsets[requests.channels]]
        keys = keys * len(fleet.lock_indexes) + resources * is_split
        is_served = _limit_participants(fleet.held_limit, demand, keys)
        requests, keys = requests.select_rows(is_served), keys[is_served]
    return requests, np.unique(keys, return_inverse=True)[1]


def _limit_participants(held_limit: int, demand: RoundDemand, keys: IntArray) -> np.typing.NDArray[np.bool_]:
    """Select requests so that no job needs more than `held_limit` loops; the others wait."""
    requests, required = demand.requests, demand.required_neighbors
    participants: dict[int, set[int]] = {}
    is_served = np.zeros(len(keys), bool)
    columns = (keys, requests.senders, requests.receivers, requests.channels, requests.cell_counts)
    for index, (key, sender, receiver, channel, cell_count) in enumerate(np.column_stack(columns).tolist()):
        loops, added = participants.setdefault(key, {sender}), {receiver}
        if cell_count:
            added.update(required.values[required.offsets[channel] : required.offsets[channel + 1]].tolist())
        if len(loops) + len(added - loops) <= held_limit:
            loops |= added
            is_served[index] = True
            noisy = demand.noisy_neighbors
            loops.update(
                noisy.values[noisy.offsets[channel] : noisy.offsets[channel + 1]][
                    : held_limit - len(loops)
                ].tolist()
            )
    return is_served


def shape_jobs(fleet: FleetArrays, demand: RoundDemand, requests: Requests, jobs: IntArray) -> Jobs:
    """Size each job for its requests, within its participants' caps and its sender's equipment limits."""
    zeros = np.zeros(jobs.max() + 1, np.int64)
    senders = reduce_groups(np.maximum, jobs, requests.senders, zeros)
    probe_masks = reduce_groups(np.bitwise_or, jobs, 1 << requests.probes, zeros)
    probe_counts = np.bitwise_count(probe_masks).astype(np.int64)
    min_cell_counts = reduce_groups(np.maximum, jobs, requests.cell_counts, zeros)
    trials = reduce_groups(
        np.maximum, jobs, fleet.trial_cells[requests.receivers], fleet.trial_cells[senders]
    )
    ramps, pulse_limits = fleet.ramp_cells[senders], demand.pulse_limits[senders]
    min_phases = np.maximum(trials + ramps, fleet.dwell_cells[senders])

    # A participant that cannot fit the shortest experiment is left out later, and does not shrink the job.
    limits = demand.cap_cells[requests.receivers] - compute_settling_cells(fleet, demand, requests) - 1
    trains = np.flatnonzero(requests.cell_counts)
    owners, neighbors = gather_rows(demand.required_neighbors, requests.channels[trains])
    limits = reduce_groups(np.minimum, trains[owners], demand.cap_cells[neighbors] - 1, limits)
    is_feasible = limits >= min_phases[jobs] * np.where(requests.cell_counts > 0, MIN_CELL_COUNT + 2, 3) - 1
    sender_limits = demand.cap_cells[senders] - 2 - 2 * fleet.dwell_cells[senders]
    limits = reduce_groups(np.minimum, jobs[is_feasible], limits[is_feasible], sender_limits)

    power = SCREENING_MEAN_POWER
    counts = np.bincount(jobs)
    outlier_limits = MAX_REQUEST_RATIO * np.exp(np.bincount(jobs, np.log(requests.cells)) / counts)
    push_cells = (np.bincount(jobs, np.minimum(requests.cells, outlier_limits[jobs]) ** power) / counts) ** (
        1 / power
    )
    pulse_cells = demand.channels["pulse_seconds"][requests.channels] / fleet.cell_seconds
    repeats = round_up(push_cells / reduce_groups(np.maximum, jobs, 1.5 * pulse_cells, min_phases))
    repeats = repeats.clip(1, MAX_PULSES_PER_PROBE)
    leads = trials - 1
    widths = np.rint(push_cells / repeats).astype(np.int64) + ramps
    widths = np.maximum(np.minimum(widths, (limits - leads) // 2), min_phases)
    gaps = np.maximum(np.rint(GAP_FRACTION * widths).astype(np.int64), min_phases)
    pulse_counts = np.minimum(
        np.minimum(repeats * probe_counts, pulse_limits), (limits - leads) // (widths + gaps)
    )

    durations = reduce_groups(np.maximum, jobs, requests.cells, zeros)
    lags = reduce_groups(np.maximum, jobs, demand.channels["lag_seconds"][requests.channels], zeros)
    cell_widths = np.maximum(CELL_TIME_CONSTANTS * lags / fleet.cell_seconds, durations / MAX_TRAIN_CELLS)
    cell_widths = np.rint(np.minimum(cell_widths, durations / np.maximum(min_cell_counts, 1))).astype(
        np.int64
    )
    cell_widths = np.maximum(np.minimum(cell_widths + ramps, limits // (2 * MIN_CELL_COUNT + 2)), min_phases)
    cell_counts = np.maximum(2 * round_up(durations / (cell_widths - ramps) / 2), min_cell_counts)
    cell_counts = np.minimum(
        cell_counts, 2 * np.minimum(pulse_limits, (limits - leads - min_phases) // cell_widths // 2)
    )
    cell_counts = np.where(cell_counts >= MIN_CELL_COUNT, np.minimum(cell_counts, MAX_TRAIN_CELLS), 0)

    screening = (leads, widths, gaps, pulse_counts, zeros, leads + pulse_counts * (widths + gaps))
    train = (
        leads,
        cell_widths,
        min_phases,
        cell_counts // 2,
        cell_counts,
        leads + cell_counts * cell_widths + min_phases,
    )
    return Jobs(senders, probe_masks, *np.where(min_cell_counts > 0, train, screening))
