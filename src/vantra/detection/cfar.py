"""The two-edge CFAR test (P6), calibrated on the schedules that could have been drawn.

Rise and fall are separate least-squares coefficients: the mean step at the starts of the pulses and
at their ends. The threshold is their noise level times a multiplier that only a fraction `level`
of all schedules would exceed on the same readings.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.design import Design
from vantra.detection.phases import CompletedPush
from vantra.detection.regression import NOISE_SHAPES, SHAPE_UNIT_VARIANCES, whiten_series
from vantra.experiment.lag import FloatArray, Lag
from vantra.experiment.trains import count_schedules, draw_schedules

# Schedules expected above the threshold; fewer would make the threshold itself noisy.
TAIL_SCHEDULE_COUNT = 16
MAX_SCHEDULE_COUNT = 40_000


class Steps(NamedTuple):
    """Normal equations for a step at each cell boundary of a train, with all other terms projected out."""

    information: FloatArray
    scores: FloatArray


class EdgeResult(NamedTuple):
    rise: float
    fall: float
    threshold: float  # Infinite if the train has too few schedules to decide at the given level.
    p_value: float
    # Has mean 1 on an uncoupled channel, so it may multiply the level of a further train.
    e_value: float
    is_detection: bool


def measure_steps(design: Design, push: CompletedPush, lag: Lag, shape: int) -> Steps:
    """Summarize the readings without using the drawn schedule. `shape` must not depend on it either."""
    is_other = np.ones(len(design.regressors), bool)
    is_other[: len(design.probes)] = [other is not push for other, _ in design.probes]
    steps = lag.compute_step_responses(design.times, push.possible_edges.mean(axis=1))
    series = np.column_stack([design.regressors[is_other].T, steps.T, design.values - design.values[-1]])
    whitened = whiten_series(
        design.times / design.trial_seconds,
        np.ascontiguousarray(series),
        design.extra_variances,
        NOISE_SHAPES[[shape]],
        SHAPE_UNIT_VARIANCES[[shape]],
    )[0][0]
    others, tested = np.split(whitened, [is_other.sum()], axis=1)
    cross = others.T @ tested
    products = tested.T @ tested
    products -= cross.T @ np.linalg.solve(others.T @ others + np.diag(design.precisions[is_other]), cross)
    return Steps(products[:-1, :-1], products[:-1, -1])


def compute_edges(schedules: NDArray[np.bool_], steps: Steps) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return each schedule's rise, fall, and their standard error up to a common factor."""
    changes = np.diff(schedules.astype(np.int8), prepend=0, append=0)
    rises, falls = (changes > 0).astype(float), (changes < 0).astype(float)
    ridge = 1e-9 * (1 + abs(steps.information).max())
    weighted_rises = rises @ steps.information
    rise_information = np.einsum("ij,ij->i", weighted_rises, rises) + ridge
    fall_information = np.einsum("ij,ij->i", falls @ steps.information, falls) + ridge
    cross = np.einsum("ij,ij->i", weighted_rises, falls)
    rise_scores, fall_scores = rises @ steps.scores, falls @ steps.scores
    determinants = np.maximum(rise_information * fall_information - cross**2, ridge**2)
    return (
        (fall_information * rise_scores - cross * fall_scores) / determinants,
        (rise_information * fall_scores - cross * rise_scores) / determinants,
        np.sqrt(np.abs(rise_information + fall_information) / determinants),
    )


def evaluate_edges(
    schedule: NDArray[np.bool_], steps: Steps, sign: float, level: float, rng: np.random.Generator
) -> EdgeResult:
    """Test for a rise of `sign` and an opposite fall, with false-alarm probability at most `level`.

    The bound holds for any `steps` that are independent of `schedule`.
    """
    count = min(math.ceil(TAIL_SCHEDULE_COUNT / level), MAX_SCHEDULE_COUNT)
    schedules = draw_schedules(len(schedule), count, rng)
    schedules[0] = schedule
    rises, falls, errors = compute_edges(schedules, steps)
    statistics = np.minimum(sign * rises, -sign * falls) / errors
    # Ties count against detection, including those that differ by rounding.
    ordered, tolerance = np.sort(statistics), 1e-9 * np.abs(statistics).max()
    ranks = count - ordered.searchsorted(statistics - tolerance)
    multiplier = max(0.0, ordered[-1 - int(level * count)]) + tolerance
    can_decide = level * min(count, count_schedules(len(schedule))) >= 2
    threshold = float(multiplier * errors[0]) if can_decide else math.inf
    rise, fall, rank = float(rises[0]), float(falls[0]), int(ranks[0])
    # Among few schedules a real coupling ranks first; among many, a weak one only ranks high.
    power = -1.0 if can_decide else -2.0
    e_value = float(rank**power / np.mean(ranks**power))
    return EdgeResult(
        rise, fall, threshold, rank / count, e_value, min(sign * rise, -sign * fall) > threshold
    )
