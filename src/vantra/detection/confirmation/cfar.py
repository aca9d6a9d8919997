"""The two-edge CFAR test (P6), calibrated on the schedules that could have been drawn.

Rise and fall are separate least-squares coefficients: the mean step at the starts of the pulses and
at their ends. The threshold is their noise level times a multiplier that only a fraction `level`
of all schedules would exceed on the same readings.

A train need not spend its whole level. The rest is divided among the schedules that are not detections,
by their likelihood, and the drawn schedule's part is the level of the next train.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.experiment.lag import FloatArray
from vantra.experiment.trains import MAX_SPENT_SHARE, count_schedules, draw_schedules, list_schedules

# Schedules expected above the threshold; fewer would make the threshold itself noisy.
TAIL_SCHEDULE_COUNT = 16
MIN_SCHEDULE_COUNT = 200
MAX_ENUMERATED_COUNT = 1000
MAX_SCHEDULE_COUNT = 40_000
MAX_CARRIED_LEVEL = 0.6
# The best schedule is taken to leave at least this fraction of the squared readings unexplained.
MIN_RESIDUAL_FRACTION = 0.02


def _compute_cell_changes(schedules: NDArray[np.bool_]) -> FloatArray:
    return np.diff(schedules.astype(float), prepend=0, append=0)


class Steps(NamedTuple):
    """Normal equations for a step at each of a train's possible edges, with all other terms projected out."""

    information: FloatArray
    scores: FloatArray
    residuals: FloatArray  # The whitened readings during the train.
    # Returns each schedule's steps for an effect of 1. By default, the edges are the cell boundaries.
    compute_changes: Callable[[NDArray[np.bool_]], FloatArray] = _compute_cell_changes


class EdgeResult(NamedTuple):
    rise: float
    fall: float
    threshold: float
    p_value: float
    is_detection: bool
    next_level: float  # For a further train, if this one is not a detection.


def compute_edges(schedules: NDArray[np.bool_], steps: Steps) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return each schedule's rise, fall, and the root of the sum of their variances."""
    changes = steps.compute_changes(schedules)
    rises, falls = np.maximum(changes, 0.0), np.maximum(-changes, 0.0)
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


def _compute_log_likelihoods(schedules: NDArray[np.bool_], steps: Steps, effect: float) -> FloatArray:
    """Return how well each schedule explains the readings if a push has `effect`, at any noise level."""
    changes = effect * steps.compute_changes(schedules)
    energies = np.einsum("ij,ij->i", changes @ steps.information, changes)
    gains, total = 2 * changes @ steps.scores - energies, steps.residuals @ steps.residuals
    # A slow response reaches only a small part of `effect` within a train.
    least_sum = max(
        total - gains.max(), MIN_RESIDUAL_FRACTION * (total + min(effect**2, energies.mean())), 1e-30
    )
    return np.asarray(-len(steps.residuals) / 2 * np.log(least_sum + (gains.max() - gains)))


def _compute_probabilities(log_likelihoods: FloatArray) -> FloatArray:
    likelihoods = np.exp(log_likelihoods - log_likelihoods.max())
    return np.asarray(likelihoods / likelihoods.sum())


def _list_alternatives(
    schedule: NDArray[np.bool_], level: float, rng: np.random.Generator
) -> NDArray[np.bool_]:
    """Return `schedule`, followed by all other schedules or by a random sample of schedules."""
    if count_schedules(len(schedule)) <= MAX_ENUMERATED_COUNT:
        schedules = list_schedules(len(schedule))
        return np.vstack([schedule, schedules[(schedules != schedule).any(axis=1)]])
    count = math.ceil(TAIL_SCHEDULE_COUNT / level) if level else MAX_SCHEDULE_COUNT
    count = min(max(count, MIN_SCHEDULE_COUNT), MAX_SCHEDULE_COUNT)
    return np.vstack([schedule, draw_schedules(len(schedule), count - 1, rng)])


def evaluate_edges(
    schedule: NDArray[np.bool_],
    steps: Steps,
    effect: float,
    level: float,
    rng: np.random.Generator,
    train_count: int = 1,
    *,
    alternatives: NDArray[np.bool_] | None = None,
) -> EdgeResult:
    """Test for a rise with the sign of the expected `effect`, and an opposite fall.

    `train_count` counts this train and the earlier ones whose evidence `level` carries. `alternatives`
    are all other schedules, each as likely as `schedule`. By default they are those of a train.

    If `steps` and `effect` are independent of `schedule`, the probability of a detection plus the mean
    of `next_level` is at most `level`. So is the probability of a detection by any of the later trains.
    """
    schedules = (
        _list_alternatives(schedule, level, rng)
        if alternatives is None
        else np.vstack([schedule, alternatives])
    )
    count = len(schedules)
    rises, falls, errors = compute_edges(schedules, steps)
    sign = math.copysign(1.0, effect)
    statistics = np.minimum(sign * rises, -sign * falls) / errors
    # Ties count against detection, including those that differ by rounding.
    ordered, tolerance = np.sort(statistics), 1e-9 * np.abs(statistics).max()
    ranks = count - ordered.searchsorted(statistics - tolerance)
    log_likelihoods = _compute_log_likelihoods(schedules, steps, effect)
    power = _compute_probabilities(log_likelihoods) @ (ranks <= level * count)
    # At a large level the quantile can be 0, but an edge must still exceed the standard error of the trains'
    # mean edge. That of one train would reject most weak trains, however much evidence they have together.
    quantile = ordered[-1 - int(min(power, MAX_SPENT_SHARE) * level * count)]
    multiplier = max(math.sqrt(0.5 / train_count), quantile) + tolerance
    is_detection, next_level = statistics > multiplier, 0.0
    if not is_detection[0]:
        probability = _compute_probabilities(log_likelihoods[~is_detection])[0]
        next_level = min(float(probability * (level * count - is_detection.sum())), MAX_CARRIED_LEVEL)
    rise, fall, threshold = float(rises[0]), float(falls[0]), float(multiplier * errors[0])
    return EdgeResult(rise, fall, threshold, int(ranks[0]) / count, bool(is_detection[0]), next_level)
