"""The schedule distribution of a confirmation, shared by the planner and the detector.

A train has an even number of equal cells. A uniformly random half of them are pushed.
"""

import functools
import itertools
import math
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtri

from vantra.protocol.rounds import Pulse, TrainDesign

PAIRED_PROBES = (0, 1)  # The two probes of a paired train. By default, they push all parameters high and low.
MIN_CELL_COUNT = 4
MAX_CELL_COUNT = 64
# Standard deviations by which a coupled pair should pass its train.
CONFIRMATION_MARGIN = 1.5
# A train has enough cells for this many schedules to lie above the threshold.
MIN_TAIL_SCHEDULES = 4
# A train or a slot spends the share of its level that equals its estimated power, up to this bound.
MAX_SPENT_SHARE = 0.85


def count_schedules(cell_count: int) -> int:
    return math.comb(cell_count, cell_count // 2)


def count_min_cells(level: float) -> int:
    """Return the fewest cells of a train that is tested at `level`."""
    count = MIN_CELL_COUNT
    while count_schedules(count) * level < MIN_TAIL_SCHEDULES:
        count += 2
    return count


def compute_needed_deflection(level: Any) -> Any:
    """Return the effect, in standard errors, that a train at `level` is likely to confirm."""
    return CONFIRMATION_MARGIN - ndtri(level)


@functools.cache
def list_schedules(cell_count: int) -> NDArray[np.bool_]:
    """Return every schedule once. The result is shared, and must not be modified."""
    rows = np.array(list(itertools.product((False, True), repeat=cell_count)))
    return np.asarray(rows[rows.sum(axis=1) == cell_count // 2])


def draw_schedules(cell_count: int, schedule_count: int, rng: np.random.Generator) -> NDArray[np.bool_]:
    """Return one row per schedule, true in the pushed cells."""
    cells = np.arange(cell_count) < cell_count // 2
    return rng.permuted(np.tile(cells, (schedule_count, 1)), axis=1)


def draw_pulses(design: TrainDesign, rng: np.random.Generator) -> tuple[Pulse, ...]:
    schedule = draw_schedules(design.cell_count, 1, rng)[0]
    if design.opposite_probe_index is not None:
        starts = (design.start + design.cell_seconds * np.arange(design.cell_count)).tolist()
        probes = np.where(schedule, design.probe_index, design.opposite_probe_index).tolist()
        seconds = design.cell_seconds - design.gap_seconds
        return tuple(Pulse(x, x + seconds, probe) for x, probe in zip(starts, probes, strict=True))
    edges = design.start + design.cell_seconds * np.flatnonzero(np.diff(np.pad(schedule, 1)))
    return tuple(Pulse(start, end, design.probe_index) for start, end in edges.reshape(-1, 2).tolist())


def recover_schedule(design: TrainDesign, pulses: tuple[Pulse, ...]) -> NDArray[np.bool_]:
    """Return the schedule from which `draw_pulses` made `pulses`."""
    if design.opposite_probe_index is not None:
        return np.array([pulse.probe_index == design.probe_index for pulse in pulses])
    centers = design.start + design.cell_seconds * (np.arange(design.cell_count) + 0.5)
    edges = [time for pulse in pulses for time in (pulse.start, pulse.end)]
    return np.asarray(np.searchsorted(edges, centers) % 2 == 1)
