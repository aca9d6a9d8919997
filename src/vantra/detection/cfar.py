"""The two-edge CFAR test (P6), calibrated on the schedules that could have been drawn."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.design import Design
from vantra.detection.phases import CompletedPush
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray, Lag
from vantra.experiment.trains import count_schedules, draw_schedules
from vantra.protocol.rounds import TrainDesign

# Schedules expected above the threshold; fewer would make the threshold itself noisy.
TAIL_SCHEDULE_COUNT = 12
MAX_SCHEDULE_COUNT = 100_000
# Index into `NOISE_SHAPES`. It is fixed, because the estimated shape depends on the draw.
DETRENDING_SHAPE = 3


class EdgeResult(NamedTuple):
    rise: float
    fall: float
    threshold: float  # Infinite if the train has too few schedules to decide at the given level.
    p_value: float
    # Has mean 1 on an uncoupled channel, so it may multiply the level of a further train.
    e_value: float
    is_detection: bool


def compute_cell_sums(
    design: Design, push: CompletedPush, train: TrainDesign, lag: Lag
) -> tuple[FloatArray, FloatArray]:
    """Return the weighted sum of readings and the weight per cell, with the two outer neutral cells.

    Transients and other experiments are removed by a fit that does not use the drawn schedule.
    """
    is_other = np.ones(len(design.regressors), bool)
    is_other[: len(design.probes)] = [other is not push for other, _ in design.probes]
    # A lagged response is centered later than its cell; the shift serves as the guard interval.
    shift = lag.delay + lag.time_constant * math.log(2)
    cells = np.floor((design.times - train.start - shift) / train.cell_seconds).astype(int) + 1
    is_inside = (cells >= 0) & (cells < train.cell_count + 2)
    span = np.array([train.start, train.start + train.cell_count * train.cell_seconds])
    mean_response = -np.diff(lag.compute_step_responses(design.times, span), axis=0)
    nuisance = design._replace(
        regressors=np.concatenate([design.regressors[is_other], mean_response]),
        precisions=np.append(design.precisions[is_other], design.precisions[0]),
    )
    coefficients = nuisance.fit_samples().coefficients[DETRENDING_SHAPE]
    residuals = design.values - coefficients[:-1] @ nuisance.regressors[:-1]
    weights = 1 / (1 + design.extra_variances[is_inside])
    sums = np.bincount(
        cells[is_inside], weights * (residuals[is_inside] - residuals[-1]), train.cell_count + 2
    )
    return sums.astype(float), np.bincount(cells[is_inside], weights, train.cell_count + 2).astype(float)


@compile_kernel
def compute_edges(schedules: NDArray[np.bool_], sums: FloatArray, weights: FloatArray) -> FloatArray:
    """Return the pooled (rise, fall) of each schedule, between adjacent push and neutral windows."""
    edges = np.zeros((len(schedules), 2))
    totals = np.zeros(2)
    cell_count = schedules.shape[1]
    for row in range(len(schedules)):
        totals[0] = totals[1] = 1e-300
        previous_sum = previous_weight = window_sum = window_weight = 0.0
        is_pushed = False
        for cell in range(cell_count + 2):
            window_sum += sums[cell]
            window_weight += weights[cell]
            is_next_pushed = cell < cell_count and schedules[row, cell]
            if is_next_pushed == is_pushed and cell <= cell_count:
                continue
            if window_weight > 0 and previous_weight > 0:
                weight = window_weight * previous_weight / (window_weight + previous_weight)
                column = 0 if is_pushed else 1
                edges[row, column] += weight * (window_sum / window_weight - previous_sum / previous_weight)
                totals[column] += weight
            previous_sum, previous_weight, window_sum, window_weight = window_sum, window_weight, 0.0, 0.0
            is_pushed = is_next_pushed
        edges[row, 0] /= totals[0]
        edges[row, 1] /= totals[1]
    return edges


def evaluate_edges(
    schedule: NDArray[np.bool_],
    sums: FloatArray,
    weights: FloatArray,
    sign: float,
    level: float,
    rng: np.random.Generator,
) -> EdgeResult:
    """Test for a rise of `sign` and an opposite fall, with false-alarm probability at most `level`.

    The bound holds for any `sums` and `weights` that are independent of `schedule`.
    """
    count = min(math.ceil(TAIL_SCHEDULE_COUNT / level), MAX_SCHEDULE_COUNT)
    schedules = draw_schedules(len(schedule), count, rng)
    schedules[0] = schedule
    edges = compute_edges(schedules, sums, weights)
    statistics = np.minimum(sign * edges[:, 0], -sign * edges[:, 1])
    ordered = np.sort(statistics)
    ranks = count - ordered.searchsorted(ordered)  # Ties count against detection.
    rank = count - int(ordered.searchsorted(statistics[0]))
    can_decide = level * min(count, count_schedules(len(schedule))) >= 2
    threshold = max(0.0, float(ordered[-1 - int(level * count)])) if can_decide else math.inf
    e_value = float(rank**-2.0 / np.mean(ranks**-2.0))
    rise, fall = edges[0].tolist()
    return EdgeResult(rise, fall, threshold, rank / count, e_value, bool(statistics[0] > threshold))
