"""The part of a channel's mean that its excursions make up, as a function of one side's level.

The sum of the excursions of one sign, in units of their typical size, is treated as a Poisson count. So a
push that makes them larger counts like one that makes them more frequent. Their rate is a background plus a
multiple of one of the curves' shapes, and the posterior is evaluated on a grid.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

import numpy as np
from scipy.special import xlogy

from vantra.diagnosis.cases import Target
from vantra.diagnosis.curves import SHAPE_PROBABILITIES, SHAPES, draw_indexes
from vantra.diagnosis.directions import MAX_LEVEL, Direction, find_level
from vantra.diagnosis.outliers import SplitRecording
from vantra.experiment.lag import FloatArray

# That a push changes the excursions on a side. It is above the prior of an unseen response of the mean,
# because the sweep's estimates leave excursions out, so they are no evidence against one.
RESPONSE_PROBABILITY = 0.4
# The added rates, per reading, are equally likely per octave. No diagnosis sees a lower one.
_ADDED_RATES = 2.0 ** np.arange(-10, 0.1, 0.5)
_REMOVED_FRACTIONS = np.array([0.25, 0.5, 0.75, 1.0])  # Of the background.
REMOVAL_PROBABILITY = 0.2  # Given a response.
_BACKGROUND_FACTORS = 2.0 ** np.concatenate([np.arange(-9, -1.5), np.arange(-1.5, 1.1, 0.125)])
# Rare events are mostly absent or common, so the prior of the background is a gamma density of this shape.
BACKGROUND_SHAPE = 0.25
MIN_RESPONSE_PROBABILITY = 0.8  # From this posterior on, the side counts as a cause.
NEUTRAL: Direction = ()


class Exposure(NamedTuple):
    """Of one push, or of `NEUTRAL`."""

    reading_count: int
    sizes: FloatArray  # Of the excursions among the readings, in tolerances.


class ExcursionCurve(NamedTuple):
    samples: FloatArray  # As in `Curve`.
    response_probability: float

    @property
    def has_response(self) -> bool:
        return self.response_probability > MIN_RESPONSE_PROBABILITY


def count_exposures(target: Target, recordings: Iterable[SplitRecording]) -> dict[Direction, Exposure]:
    counts, sizes = defaultdict[Direction, int](int), defaultdict[Direction, list[float]](list)
    for split in recordings:
        recording, is_counted = split.recording, np.isin(split.times, split.counted_times)
        edges = np.ravel(recording.edges) + target.expected_lag.delay
        pushes = [NEUTRAL, *(y for x in recording.get_measured_pushes() for y in (x, NEUTRAL))]
        phases = np.searchsorted(edges, split.counted_times)
        for push, count in zip(pushes, np.bincount(phases, minlength=len(pushes)).tolist(), strict=True):
            counts[push] += count
        phases = np.searchsorted(edges, split.times[is_counted])
        for phase, size in zip(phases.tolist(), split.sizes[is_counted].tolist(), strict=True):
            sizes[pushes[phase]].append(size / target.tolerance)
    return {push: Exposure(count, np.array(sizes[push])) for push, count in counts.items() if count}


def find_side_level(side: Direction, push: Direction) -> int:
    """Return the level of `side` within `push`, which may have other parameters too."""
    return max((find_level(side, (item,)) or 0 for item in push), default=0)


def fit_excursion_curves(
    exposures: Mapping[Direction, Exposure], sides: Collection[Direction], rng: np.random.Generator
) -> dict[Direction, ExcursionCurve]:
    """A joint push counts for each of its sides, unless another side is known to cause excursions alone."""
    single = {x: _fit_side(exposures, x, [y for y in exposures if len(y) == 1], rng) for x in sides}
    causes = {side for side, curve in single.items() if curve.has_response}
    return {
        side: _fit_side(
            exposures,
            side,
            [x for x in exposures if not any(find_side_level(y, x) for y in causes - {side})],
            rng,
        )
        for side in sides
    }


def _fit_side(
    exposures: Mapping[Direction, Exposure],
    side: Direction,
    pushes: Iterable[Direction],
    rng: np.random.Generator,
) -> ExcursionCurve:
    levels = {NEUTRAL: 0} | {x: level for x in pushes if (level := find_side_level(side, x))}
    rows = [(level, exposures[x]) for x, level in levels.items() if x in exposures]
    counts = np.bincount([x for x, _ in rows], [x.reading_count for _, x in rows], MAX_LEVEL + 1).astype(
        float
    )
    all_sizes = np.concatenate([x.sizes for x in exposures.values()])
    samples, probability = np.zeros((1, 1)), 0.0
    for sign in (-1.0, 1.0):
        if len(sizes := sign * all_sizes[sign * all_sizes > 0]):
            typical_size = float(sizes @ sizes / sizes.sum())  # It gives the count the variance of the sum.
            sums = [(sign * x.sizes).clip(0).sum() for _, x in rows]
            events = np.bincount([x for x, _ in rows], sums, MAX_LEVEL + 1) / typical_size
            rates, response_probability = _sample_rates(counts, events, rng)
            rates *= rng.lognormal(
                0, 1 / len(sizes), (len(rates), 1)
            )  # The first few may be unusually small.
            samples, probability = (
                samples + sign * typical_size * rates,
                max(probability, response_probability),
            )
    return ExcursionCurve(samples, probability)


def _sample_rates(
    counts: FloatArray, events: FloatArray, rng: np.random.Generator
) -> tuple[FloatArray, float]:
    """Return samples of the change of the rate by level, and the probability of a change."""
    levels = np.flatnonzero(counts)
    counts, events = counts[levels], events[levels]
    backgrounds = _BACKGROUND_FACTORS * (events.sum() + 1) / (counts.sum() + 1)
    background_weights = backgrounds**BACKGROUND_SHAPE * np.gradient(np.log(backgrounds))
    gains = np.column_stack(
        [
            0 * backgrounds,
            np.outer(backgrounds, -_REMOVED_FRACTIONS),
            np.outer(1 + 0 * backgrounds, _ADDED_RATES),
        ]
    )
    gain_weights = np.concatenate(
        [
            [1 / RESPONSE_PROBABILITY - 1],
            np.full(len(_REMOVED_FRACTIONS), REMOVAL_PROBABILITY / len(_REMOVED_FRACTIONS)),
            np.full(len(_ADDED_RATES), (1 - REMOVAL_PROBABILITY) / len(_ADDED_RATES)),
        ]
    )
    # The axes are the background, the gain, the shape and the level.
    shapes, has_events = SHAPES[:, levels], events > 0
    rates = backgrounds[:, None, None, None] + gains[:, :, None, None] * shapes[:, has_events]
    likelihoods = xlogy(events[has_events], rates.clip(0)).sum(axis=3)
    likelihoods -= backgrounds[:, None, None] * counts.sum() + gains[:, :, None] * (shapes @ counts)
    weights = np.exp(likelihoods - likelihoods.max()) * SHAPE_PROBABILITIES
    weights *= np.outer(background_weights, gain_weights)[:, :, None]
    background_indexes, gain_indexes, shape_indexes = np.unravel_index(
        draw_indexes(weights, rng), weights.shape
    )
    samples = gains[background_indexes, gain_indexes, None] * SHAPES[shape_indexes]
    return samples, float(weights[:, 1:].sum() / weights.sum())
