"""The posterior of a response along one direction. Sizes are in tolerances.

A curve is a multiple of one of many shapes, plus a Brownian deviation that may be zero, small or dominant.
So a simple response needs few measurements, and any other is still followed. Given the shape and the size of
the deviation the model is Gaussian, which makes the posterior an exact mixture.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.diagnosis.directions import MAX_LEVEL, Direction, find_level
from vantra.diagnosis.regression import Estimates
from vantra.experiment.lag import FloatArray
from vantra.protocol.diagnoses import Shape

SAMPLE_COUNT = 400
# The deviation's standard deviation at the last level, relative to the response's size, and its probability.
_DEVIATIONS, DEVIATION_PROBABILITIES = np.array([0.0, 0.15, 1.0]), (0.85, 0.1, 0.05)
# Of a response at all, on a direction where the sweep saw none.
UNSEEN_RESPONSE_PROBABILITY = 0.15

_POSITIONS = np.arange(MAX_LEVEL + 1) / MAX_LEVEL


def _build_shapes() -> tuple[list[tuple[Shape, int | None]], FloatArray, FloatArray]:
    """Return each shape's name and knee level, its values, and its probability. Names are equally likely."""
    shapes: list[tuple[Shape, int | None, FloatArray]] = [
        ("linear", None, _POSITIONS),
        ("quadratic", None, _POSITIONS**2),
    ]
    for level in range(1, MAX_LEVEL):
        knee = level / MAX_LEVEL
        shapes.append(("step", level, np.heaviside(_POSITIONS - knee, 0)))
        if level % 2 == 0 and level >= 10:
            shapes.append(("dead_zone", level, np.maximum(_POSITIONS - knee, 0) / (1 - knee)))
        if level % 3 == 0 and level <= 90:
            shapes.append(("saturation", level, np.minimum(_POSITIONS / knee, 1)))
        if level % 5 == 0 and 10 <= level <= 80:
            for end in (0.0, 1 / 3, 2 / 3):
                shapes.append(("peak", level, np.interp(_POSITIONS, [0, knee, 1], [0, 1, end])))
            shapes.append(("peak", level, np.interp(_POSITIONS, [knee / 2, knee, (1 + knee) / 2], [0, 1, 0])))
    names = [name for name, _, _ in shapes]
    probabilities = np.array([1 / names.count(name) for name in names]) / len(set(names))
    return [(name, knee) for name, knee, _ in shapes], np.array([x for _, _, x in shapes]), probabilities


_LABELS, SHAPES, SHAPE_PROBABILITIES = _build_shapes()


class Prior(NamedTuple):
    """With `probability`, the response at `level` is the sweep's `effect`, with the standard `error`."""

    size: float  # Typical of the sender's effects on the channel.
    probability: float = 0.0
    level: int = MAX_LEVEL
    effect: float = 0.0
    error: float = 1.0


class Points(NamedTuple):
    levels: NDArray[np.int64]
    effects: FloatArray
    covariance: FloatArray


class Curve(NamedTuple):
    points: Points
    samples: FloatArray  # One row per draw from the posterior, and one column per level.
    shape_indexes: NDArray[np.int64]  # Of each sample; -1 for no response, and -2 for an irregular one.

    def compute_medians(self) -> FloatArray:
        return np.asarray(np.median(self.samples, axis=0))

    def summarize_shape(self, has_response: bool) -> tuple[Shape, float, int | None]:
        """Return "none" or else the most probable shape, its probability and its median knee level."""
        labels = [[*_LABELS, ("irregular", None), ("none", None)][x] for x in self.shape_indexes.tolist()]
        names = [name for name, _ in labels]
        candidates = [name for name in dict.fromkeys(names) if has_response and name != "none"]
        name = max(candidates or ["irregular" if has_response else "none"], key=names.count)
        knees = [knee for other, knee in labels if other == name and knee is not None]
        return name, names.count(name) / len(names), round(np.median(knees)) if knees else None


def select_points(estimates: Estimates, direction: Direction, tolerance: float) -> Points:
    levels = np.array([find_level(direction, push) or 0 for push in estimates.pushes], np.int64)
    rows = np.flatnonzero(levels)
    covariance = estimates.covariance[np.ix_(rows, rows)]
    return Points(levels[rows], estimates.effects[rows] / tolerance, covariance / tolerance**2)


def draw_indexes(weights: FloatArray, rng: np.random.Generator) -> NDArray[np.intp]:
    """Return flat indexes. Systematic sampling gives each its share to within one sample."""
    cumulative = np.cumsum(weights)
    quantiles = (rng.permutation(SAMPLE_COUNT) + 0.5) / SAMPLE_COUNT
    return np.asarray(np.searchsorted(cumulative, quantiles * cumulative[-1]))


def fit_curve(
    points: Points,
    prior: Prior,
    rng: np.random.Generator,
    deviation_probabilities: Sequence[float] = DEVIATION_PROBABILITIES,
) -> Curve:
    levels, effects, covariance = points
    size = max(prior.size, np.max(np.abs(effects) - 2 * np.sqrt(np.diag(covariance)), initial=0.0))
    # One row for each distribution of the shape's multiple: zero, unknown, and that of the sweep's effect.
    gains = np.maximum(SHAPES[:, prior.level], 1e-3)
    means = np.outer([0, 0, prior.effect], 1 / gains)
    variances = np.array([0 * gains, size + 0 * gains, prior.error / gains]) ** 2
    unseen = np.array([1 - UNSEEN_RESPONSE_PROBABILITY, UNSEEN_RESPONSE_PROBABILITY])
    probabilities = np.outer([*(1 - prior.probability) * unseen, prior.probability], SHAPE_PROBABILITIES)
    probabilities[2] *= gains > 1e-3

    kernels = (size * _DEVIATIONS[:, None, None]) ** 2 * np.minimum(_POSITIONS[levels, None], _POSITIONS)
    covariances = covariance + kernels[:, :, levels]
    precisions, shapes = np.linalg.inv(covariances), SHAPES[:, levels]
    weighted = shapes @ precisions
    information, scores = (weighted * shapes).sum(axis=2)[:, None], (weighted @ effects)[:, None]
    gradients = scores - means * information
    posterior_variances = variances / (1 + variances * information)
    deviances = (effects @ precisions @ effects + np.linalg.slogdet(covariances)[1])[:, None, None]
    deviances = deviances - means * (scores + gradients) - posterior_variances * gradients**2
    deviances += np.log1p(variances * information)
    with np.errstate(divide="ignore"):
        deviances -= 2 * np.log(np.array(deviation_probabilities)[:, None, None] * probabilities)

    draws = draw_indexes(np.exp((deviances.min() - deviances) / 2), rng)
    deviation_indexes, row_indexes, shape_indexes = np.unravel_index(draws, deviances.shape)
    multiples = rng.normal(
        (means + posterior_variances * gradients).ravel()[draws], np.sqrt(posterior_variances.ravel()[draws])
    )
    samples = multiples[:, None] * SHAPES[shape_indexes]
    for index in range(1, len(_DEVIATIONS)):
        rows = np.flatnonzero(deviation_indexes == index)
        steps = rng.normal(0, size * _DEVIATIONS[index] / MAX_LEVEL**0.5, (len(rows), MAX_LEVEL))
        samples[rows, 1:] += steps.cumsum(axis=1)
        noise = rng.standard_normal((len(rows), len(levels))) @ np.linalg.cholesky(covariance).T
        samples[rows] += (effects + noise - samples[rows][:, levels]) @ precisions[index] @ kernels[index]
    shape_indexes = np.where(row_indexes == 0, -1, shape_indexes)
    return Curve(points, samples, np.where(deviation_indexes == len(_DEVIATIONS) - 1, -2, shape_indexes))
