"""The looks at a channel's tests one by one: which show a response, and which disagree."""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from scipy.special import ndtr

from vantra.detection.arrays import BoolArray, IndexArray, mark_members
from vantra.detection.channel import CERTAIN_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import Table
from vantra.detection.model.design import NO_INDEX
from vantra.detection.model.imitation import (
    compute_imitation_probability,
    compute_local_noise,
    mark_disturbances,
)
from vantra.detection.model.look_assessment import (
    INTERMITTENT_PROBABILITY,
    OUTLIER_SCORE,
    Look,
    LookAssessment,
    assess_looks,
    find_corroborated_tests,
)
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.screening import MIN_MARGIN_FRACTION
from vantra.detection.model.spread import VARIANCE_FACTOR, is_explained_by_mean, measure_spreads
from vantra.experiment.lag import FloatArray, Lag

# Even on a channel that has shown none, a rare spike is likelier than a response in a part of a pulse.
PARTIAL_IMITATION_PROBABILITY = 2 * INTERMITTENT_PROBABILITY


class History(NamedTuple):
    """What is known of the measured tests apart from the stored readings. Arrays are by test."""

    tests: Table  # Their previous rows.
    previous_effects: FloatArray  # From the verdict of an earlier sweep, or 0.
    response_times: Mapping[int, Sequence[float]]  # By test, of responses whose readings are gone.
    is_confirmed: BoolArray  # A train of this sweep has confirmed the pair through this channel.
    is_measured: BoolArray  # The pair has an experiment of this sweep.
    former_tests: Collection[int] = ()  # An earlier verdict has their response, possibly in an old unit.
    released_tests: Sequence[int] = ()  # Their pulses show a response after washouts.


class LookTable(NamedTuple):
    """One row per valid look at a measured test that has no shape of its own."""

    fits: Sequence[SegmentFit]
    tests: IndexArray
    fit_indexes: IndexArray
    look_indexes: IndexArray
    spreads: FloatArray  # See `measure_spreads`.
    is_disturbed: BoolArray  # A spike or a level shift lies in its pulses.
    tail_seconds: FloatArray  # From the end of its first pulse to the end of the hold.


class LookEstimates(NamedTuple):
    """By row of a `LookTable`."""

    effects: FloatArray
    errors: FloatArray
    lags: FloatArray


class Spreads(NamedTuple):
    """Evidence of a rise of the standard deviation, by look or by test."""

    log_likelihoods: FloatArray
    effects: FloatArray
    errors: FloatArray

    def compute_mean_variances(self) -> FloatArray:
        """Return the variance that a push which raises the spread adds to its own mean."""
        return np.asarray(2 * self.errors**2 * (self.log_likelihoods > 0))


def list_looks(channel: ChannelState, fits: Sequence[SegmentFit], indexes: IndexArray) -> LookTable:
    """Return the looks in `fits` at the tests at `indexes`."""
    positions = np.full(len(channel.tests), -1)
    positions[indexes] = np.arange(len(indexes))
    rows, spreads = list[float](), []
    for fit_index, fit in enumerate(fits):
        design, last_time = fit.design, fit.design.times.item(-1)
        tests, is_found = channel.find_tests(design.looks)
        tests = positions[tests]
        looks = (is_found & (design.owners[: len(tests)] != NO_INDEX) & (tests >= 0)).nonzero()[0]
        spreads.append(measure_spreads(fit, channel.model.noise.unit, looks))
        tails = {look: last_time - end for look, _, end, _ in reversed(design.pulses.tolist())}
        is_disturbed = [False] * len(tests)
        if fit.disturbance_count:
            is_disturbed = (mark_disturbances(fit, 0.0, True).dot(design.own_lag_responses) > 1 / 2).tolist()
        for look in looks.tolist():
            rows += tests.item(look), fit_index, look, is_disturbed[look], tails.get(look, 0.0)
    table = np.array(rows, float).reshape(-1, 5).T
    tests, fit_indexes, looks = table[:3].astype(np.intp)
    sums = np.concatenate(spreads)
    # The log-likelihoods remain, so that the variance rule keeps such a test open.
    log_likelihoods = np.maximum(np.bincount(tests, sums[:, 0]), np.bincount(tests, sums[:, -1]))
    for test in (log_likelihoods > CERTAIN_SCORE).nonzero()[0].tolist():
        test_looks = [(fits[fit_indexes[x]], int(looks[x])) for x in (tests == test).nonzero()[0]]
        if is_explained_by_mean(test_looks, channel.model.noise.unit):
            sums[tests == test, 1] = 0.0
    return LookTable(fits, tests, fit_indexes, looks, sums, table[3] > 0, table[4])


def _summarize_spreads(sums: FloatArray) -> Spreads:
    """`sums` are rows of `measure_spreads`."""
    log_likelihoods, excess, weights, _ = sums.T
    effects = np.sqrt(np.maximum(excess, 0.0) / (weights + 1e-9))
    return Spreads(log_likelihoods, effects, effects / np.sqrt(weights + 1e-9))


def pool_spreads(table: LookTable, history: History, assessments: Mapping[int, LookAssessment]) -> Spreads:
    """Return each test's evidence, without the looks in which a recurrent rise was not active."""
    tests, is_used = history.tests, np.ones(len(table.tests), bool)
    for test, assessment in assessments.items():
        for fit_index in assessment.steady_fits:
            is_used &= (table.tests != test) | (table.fit_indexes != fit_index)
    sums = np.zeros((len(tests), table.spreads.shape[1]))
    np.add.at(sums, table.tests[is_used], table.spreads[is_used])
    # If trains do not confirm a response of the mean, its readings may be those of a smaller rise.
    if (is_smaller := sums[:, -1] > CERTAIN_SCORE).any():
        senders = tests["sender"][(tests["failure_count"] > 0) | tests["is_variance"]]
        is_smaller &= mark_members(tests["sender"], senders)
        sums[is_smaller, 0] = np.maximum(sums[is_smaller, 0], sums[is_smaller, -1])
    return _summarize_spreads(sums)


def assess_tests(
    channel: ChannelState,
    original_fits: Sequence[SegmentFit],
    table: LookTable,
    estimates: LookEstimates,
    history: History,
    sizes: FloatArray,
    is_partial: BoolArray,
) -> tuple[FloatArray, dict[int, LookAssessment]]:
    """Return each look's weight, and assess the tests with a response or with looks that may disagree.

    `sizes` and `is_partial` are by test. `original_fits` have all of the channel's disturbances.
    """
    effects, spreads = estimates.effects, _summarize_spreads(table.spreads)
    weights = 1 / (1 + spreads.compute_mean_variances() / estimates.errors**2)
    errors, look_sizes = estimates.errors / np.sqrt(weights), sizes[table.tests]
    weights[history.tests["is_variance"][table.tests]] = 1.0  # The pooled error has their spread.
    is_shown = np.abs(effects) > CERTAIN_SCORE * errors
    is_shown |= effects * np.sign(history.previous_effects[table.tests]) > VISIBLE_SCORE * errors
    is_shown &= np.abs(effects) > (1 - MIN_MARGIN_FRACTION) * look_sizes  # A smaller one could be cleared.
    # A response that starts or ends in the middle of a pulse also shows as a rise of the spread.
    has_spread = ((spreads.log_likelihoods > 0) | table.is_disturbed) & ~is_shown & ~is_partial[table.tests]
    has_spread &= spreads.effects > VARIANCE_FACTOR / 2 * look_sizes
    # Two looks disagree only if one of them is this far from 0.
    may_disagree = np.abs(effects) > OUTLIER_SCORE / math.sqrt(2) * errors
    may_disagree &= np.bincount(table.tests)[table.tests] > 1
    is_assessed = np.zeros(len(sizes), bool)
    is_assessed[table.tests[is_shown | has_spread | may_disagree]] = True
    is_assessed[list(history.response_times)] = True
    looks: dict[int, list[Look]] = defaultdict(list, {x: [] for x in history.response_times})
    for row in (is_assessed[table.tests] & np.isfinite(errors)).nonzero()[0].tolist():
        fit_index, look = int(table.fit_indexes[row]), int(table.look_indexes[row])
        fit, lag, probability = table.fits[fit_index], Lag(*estimates.lags[row].tolist()), None
        if is_shown[row]:
            size = abs(effects[row])
            probability = compute_imitation_probability(channel, original_fits, fit, look, size, lag)
            probability += 2 * float(ndtr(-size / errors[row] / compute_local_noise(fit, look, lag)))
        elif has_spread[row]:
            size, is_uncertain = spreads.effects[row], spreads.log_likelihoods[row] < CERTAIN_SCORE**2 / 2
            probability = compute_imitation_probability(channel, original_fits, fit, look, size, None)
            probability += PARTIAL_IMITATION_PROBABILITY * bool(is_uncertain)
        time = fit.segment.start + float(fit.design.pulses[(fit.design.pulses[:, 0] == look).argmax(), 1])
        looks[int(table.tests[row])].append(
            Look(
                fit_index,
                time,
                effects[row],
                errors[row],
                lag.delay,
                bool(has_spread[row]),
                probability and min(probability, 1.0),
            )
        )
    miss_rate = 1 - channel.settings.detection_probability
    corroborated_tests = find_corroborated_tests(looks, history.tests["sender"].tolist())
    return weights, {
        test: assess_looks(
            rows,
            history.response_times.get(test, ()),
            history.previous_effects[test],
            sizes[test],
            miss_rate,
            test in history.former_tests or test in corroborated_tests,
        )
        for test, rows in looks.items()
    }
