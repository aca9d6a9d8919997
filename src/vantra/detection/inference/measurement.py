"""Estimate a channel's tests under every lag of the family. Nothing here changes state."""

import copy
import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtr, ndtri

from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import Neighbor, Table
from vantra.detection.inference.fitting import ChannelFit
from vantra.detection.inference.imitation import (
    compute_imitation_probability,
    compute_local_noise,
    is_late,
    is_replicated,
    mark_disturbances,
)
from vantra.detection.inference.recurrence import (
    INTERMITTENT_PROBABILITY,
    OUTLIER_SCORE,
    Look,
    LookAssessment,
    assess_looks,
)
from vantra.detection.inference.screening import MIN_MARGIN_FRACTION
from vantra.detection.signal.competition import fit_competing_responses
from vantra.detection.signal.pooling import Estimates, LookEquations
from vantra.detection.signal.regression import (
    SegmentFit,
    share_lines,
)
from vantra.detection.signal.responses import MAX_EXCESS_DELAY_TRIALS, LagFamily, LagRange
from vantra.detection.signal.sensor import compute_visible_fraction
from vantra.detection.signal.spread import VARIANCE_FACTOR, measure_spreads
from vantra.experiment.lag import FloatArray, Lag

# In standard errors: a response that is cheaper to confirm than to clear, and one that is clearly not zero.
SUSPECT_SCORE = 4.0
CERTAIN_SCORE = 6.0
# Log-likelihood that a lag must gain to replace the channel's own: one in 50 with two free parameters.
LAG_PENALTY = 4.0
# Even on a channel that has shown none, a rare spike is likelier than a response in a part of a pulse.
PARTIAL_IMITATION_PROBABILITY = 2 * INTERMITTENT_PROBABILITY
# Responses that start within this many trials of each other are not told apart.
AMBIGUOUS_TRIALS = 1.5
# Placebo responses at neighboring delays overlap, so about this many of their scores count as one.
PLACEBO_OVERLAP = 8

BoolArray = NDArray[np.bool_]
IndexArray = NDArray[np.intp]


class History(NamedTuple):
    """What is known of the measured tests apart from the stored readings. Arrays are by test."""

    tests: Table  # Their previous rows.
    previous_effects: FloatArray  # From the verdict of an earlier sweep, or 0.
    response_times: Mapping[int, Sequence[float]]  # By test, of responses whose readings are gone.
    is_confirmed: BoolArray  # A train of this sweep has confirmed the pair through this channel.
    is_measured: BoolArray  # The pair has an experiment of this sweep.


class Spreads(NamedTuple):
    """Evidence of a rise of the standard deviation, by test."""

    log_likelihoods: FloatArray
    effects: FloatArray
    errors: FloatArray

    def compute_mean_variances(self) -> FloatArray:
        """Return the variance that a push which raises the spread adds to its own mean."""
        return np.asarray(2 * self.errors**2 * (self.log_likelihoods > 0))


def _summarize_spreads(sums: FloatArray) -> Spreads:
    """`sums` are rows of `measure_spreads`."""
    log_likelihoods, excess, weights = sums.T[:3]
    effects = np.sqrt(np.maximum(excess, 0.0) / (weights + 1e-9))
    return Spreads(log_likelihoods, effects, effects / np.sqrt(weights + 1e-9))


class Measurement(NamedTuple):
    """Arrays are by test and member of `family`. Sizes are in the channel's unit."""

    family: LagFamily
    rows: IndexArray  # Of each test's sender in `ChannelFit.senders`.
    is_partial: BoolArray  # The probe moves only some parameters.
    sizes: FloatArray  # To exclude.
    effects: FloatArray
    errors: FloatArray
    is_placebo: (
        BoolArray  # A long delay that a hold covered: for most tests, a pulse that did not take place.
    )
    # A sharp response whose single readings are certain. Its error is large if it is fitted as disturbances.
    is_far_above_noise: BoolArray
    is_pursued: BoolArray  # The member would explain a response that a look attributes to a delay.
    log_likelihoods: FloatArray  # By sender and member.
    spreads: Spreads
    look_counts: IndexArray
    assessments: dict[int, LookAssessment]  # Of the tests with a response, or looks that may disagree.
    placebo_factor: float  # On variances; `errors` include it.
    fits: list[SegmentFit]
    weights: FloatArray  # By fit and sender.


class _LookTable(NamedTuple):
    """One row per valid look at a measured test."""

    tests: IndexArray
    fit_indexes: IndexArray
    look_indexes: IndexArray
    spreads: FloatArray  # See `measure_spreads`.
    is_disturbed: BoolArray  # A spike or a level shift lies in its pulses.
    tail_seconds: FloatArray  # From the end of its first pulse to the end of the hold.


def select_member(log_likelihoods: FloatArray) -> IndexArray:
    """Return the index of the member that fits each row best, or 0 unless it clearly beats the own lag."""
    threshold = np.maximum(log_likelihoods[..., 0], SUSPECT_SCORE**2 / 2) + LAG_PENALTY
    return np.asarray(log_likelihoods.argmax(axis=-1) * (log_likelihoods.max(axis=-1) > threshold))


def _list_looks(channel: ChannelState, fits: Sequence[SegmentFit], indexes: IndexArray) -> _LookTable:
    positions = np.full(len(channel.tests), -1)
    positions[indexes] = np.arange(len(indexes))
    parts = []
    for fit_index, fit in enumerate(fits):
        design = fit.design
        tests, is_found = channel.find_tests(design.looks)
        looks = (is_found & design.looks["is_valid"] & (positions[tests] >= 0)).nonzero()[0]
        tails = np.zeros(len(design.looks))
        tails[design.pulses[::-1, 0].astype(int)] = design.times[-1] - design.pulses[::-1, 2]
        spreads = measure_spreads(fit, channel.model.noise.unit)
        is_disturbed = mark_disturbances(fit, 0.0, True) @ design.own_lag_responses > 1 / 2
        columns = spreads[looks], is_disturbed[looks], tails[looks]
        parts.append((positions[tests[looks]], np.full(len(looks), fit_index), looks, *columns))
    return _LookTable(*map(np.concatenate, zip(*parts, strict=True)))


class _Measurer:
    def __init__(self, channel: ChannelState, fit: ChannelFit, indexes: IndexArray, history: History) -> None:
        self.channel, self.history, self.senders = channel, history, fit.senders
        self.original_fits = fit.segment_fits
        results = [fit_competing_responses(x) for x in fit.segment_fits]
        self.fits = [x for x, _ in results]
        if channel.model.noise.lines and self.fits != fit.segment_fits:
            self.fits = [copy.copy(x) for x in self.fits]
            share_lines(self.fits)
        self.family = family = channel.build_lag_family()
        self.rows, self.probes = np.searchsorted(fit.senders, history.tests["sender"]), history.tests["probe"]
        factors = [channel.list_probe_factors(sender) for sender in fit.senders]
        probe_count = max(*map(len, factors), 1 + int(self.probes.max()))
        table = np.array([row + (1.0,) * (probe_count - len(row)) for row in factors])
        self.probe_factors = table[self.rows, self.probes]
        self.sizes = channel.min_effect * self.probe_factors[:, None] * family.factors
        # A coupling is resolved only by a bound below its earlier effect.
        ratios = np.abs(history.previous_effects) / self.sizes[:, 0]
        self.sizes *= np.where(ratios > 0, np.minimum(ratios, 1.0), 1.0)[:, None]
        # The last column is the sender's fitted lag, under which its looks are compared.
        self.lags = np.tile(np.vstack([family.lags, family.lags[:1]]), (len(fit.senders), 1, 1))
        for row, sender in enumerate(fit.senders):
            if lag := channel.model.neighbors.get(sender, Neighbor()).lag:
                self.lags[row, -1] = lag.time_constant, lag.delay
        # A train has shown the delay of a confirmed response, so a much later one is another sender's.
        is_confirmed = np.bincount(self.rows, history.is_confirmed, len(fit.senders)) > 0
        self.is_refuted = is_confirmed[:, None] & (
            self.lags[..., 1] > self.lags[:, -1:, 1] + MAX_EXCESS_DELAY_TRIALS * channel.trial_seconds
        )
        table = channel.min_effect * np.minimum(table, table[:, :1])
        self.deviations = table[:, None] * np.append(family.factors, 1.0)[:, None]
        self.deviations[:, -1] = self.deviations[:, 0] * (1 + self.lags[:, -1:, 0] / channel.trial_seconds)
        fractions = [
            compute_visible_fraction(
                channel.model.sensor,
                (x.design.values + x.design.subtracted) * x.design.scale,
                channel.min_effect,
            )
            for x in self.fits
        ]
        self.equations = LookEquations(self.fits, fractions, fit.senders, self.lags[:, :, None], probe_count)
        self.looks = _list_looks(channel, self.fits, indexes)
        self.look_counts = np.bincount(self.looks.tests, minlength=len(indexes))
        # By sender and member: that response may be the cause of one that is attributed to a delay.
        self.is_pursued = np.zeros((len(fit.senders), len(family.lags)), bool)
        for (segment_fit, responses), part in zip(results, self.equations.parts, strict=True):
            self._drop_ambiguous_members(segment_fit, responses, *part)

    def _drop_ambiguous_members(
        self,
        fit: SegmentFit,
        responses: list[tuple[int, Lag]],
        rows: NDArray[np.int64],
        equations: FloatArray,
    ) -> None:
        """Drop a hold's evidence on each delayed member that starts with another sender's tentative response.

        One look does not tell which of several earlier pulses caused a late response.
        """
        channel, design, trial_seconds = self.channel, fit.design, self.channel.trial_seconds
        look_senders, own, neighbors = design.looks["sender"], channel.own_lag, channel.model.neighbors
        for sender, neighbor in neighbors.items():
            if is_late(channel, neighbor.lag) and neighbor.lag and neighbor.size:
                is_visible = (look_senders == sender) & (
                    np.abs(fit.coefficients[: len(look_senders)]) * design.scale > neighbor.size / 2
                )
                responses = responses + [(look, neighbor.lag) for look in is_visible.nonzero()[0].tolist()]
        pulse_senders = look_senders[design.pulses[:, 0].astype(int)]
        for look, lag in responses:
            sender = int(look_senders[look])
            is_single = (design.pulses[:, 0] == look).sum() == 1
            if not is_single or not is_late(channel, lag) or is_replicated(channel, sender):
                continue
            onset = design.pulses[(design.pulses[:, 0] == look).argmax(), 1] + lag.delay
            offsets = np.abs(design.pulses[:, 1:2] + self.family.lags[:, 1] - onset)
            is_ambiguous = (offsets < AMBIGUOUS_TRIALS * trial_seconds) & (
                self.family.ranges == LagRange.DELAYED
            )
            is_pulse = np.array(self.senders)[rows, None] == pulse_senders
            positions, members = ((is_pulse & (pulse_senders != sender)) @ is_ambiguous).nonzero()
            equations[positions, members] = 0.0
            self.is_pursued[rows[positions], members] |= lag.delay >= own.delay + trial_seconds

    def estimate_effects(self, weights: FloatArray) -> Estimates:
        estimates = self.equations.estimate_effects(self.equations.sum_equations(weights), self.deviations)
        estimates.log_likelihoods[self.is_refuted] = 0.0
        return estimates

    def estimate_looks(self, log_likelihoods: FloatArray) -> tuple[FloatArray, FloatArray, IndexArray]:
        """Return the effect and the error of each look, and by sender the member under which they hold.

        That member fits the looks best together, or those with a response one by one.
        """
        table, parts, factor = self.looks, self.equations.parts, self.channel.model.noise.placebo_factor
        rows, totals = np.concatenate([x for x, _ in parts]), np.zeros(log_likelihoods.shape)
        counts, min_gain = np.bincount(rows, minlength=len(self.senders)), factor * CERTAIN_SCORE**2 / 2
        # Looks without the response dilute its gain about in proportion.
        may_differ = (counts > 1) & (counts * log_likelihoods.max(axis=1) > min_gain)
        for part_rows, equations in parts if may_differ.any() else ():
            if (is_selected := may_differ[part_rows]).any():
                selected = part_rows[is_selected]
                gains = self.equations.estimate_effects(equations[is_selected], self.deviations[selected])[2]
                totals[selected] += gains * (gains.max(axis=1) > min_gain)[:, None]
        members = select_member(np.maximum(log_likelihoods, totals * ~self.is_refuted) / factor)
        estimates = self.equations.estimate_effects(
            np.concatenate([y[np.arange(len(x)), members[x], None] for x, y in parts]),
            self.deviations[rows, members[rows], None],
        )
        keys = np.repeat(np.arange(len(parts)), [len(x) for x, _ in parts]) * len(self.senders) + rows
        positions = keys.searchsorted(table.fit_indexes * len(self.senders) + self.rows[table.tests])
        selection = positions, 0, self.probes[table.tests]
        return estimates.effects[selection], estimates.errors[selection] * factor**0.5, members

    def assess_tests(self, log_likelihoods: FloatArray, weights: FloatArray) -> dict[int, LookAssessment]:
        channel, table, history = self.channel, self.looks, self.history
        effects, errors, members = self.estimate_looks(log_likelihoods)
        spreads = _summarize_spreads(table.spreads)
        shares = 1 / (1 + spreads.compute_mean_variances() / errors**2)
        # Such a look counts for less. If its test is known to raise the spread, the pooled error has that.
        is_chance = ~history.tests["is_variance"][table.tests]
        np.minimum.at(weights, (table.fit_indexes, self.rows[table.tests]), np.where(is_chance, shares, 1.0))
        errors = errors / np.sqrt(shares)
        expected, sizes = history.previous_effects[table.tests], self.sizes[table.tests, 0]
        is_shown = (np.abs(effects) > CERTAIN_SCORE * errors) | (
            effects * np.sign(expected) > VISIBLE_SCORE * errors
        )
        is_shown &= (
            np.abs(effects) > (1 - MIN_MARGIN_FRACTION) * sizes
        )  # A smaller one could be cleared itself.
        # A response that starts or ends in the middle of a pulse also shows as a rise of the spread.
        has_spread = ((spreads.log_likelihoods > 0) | table.is_disturbed) & (
            spreads.effects > VARIANCE_FACTOR / 2 * sizes
        )
        has_spread &= ~is_shown & (self.probe_factors[table.tests] == 1)
        # Two looks disagree only if one of them is this far from 0.
        is_large = np.abs(effects) > OUTLIER_SCORE / math.sqrt(2) * errors
        is_assessed = np.zeros(len(self.rows), bool)
        is_assessed[table.tests[is_shown | has_spread | (is_large & (self.look_counts[table.tests] > 1))]] = (
            True
        )
        is_assessed[list(history.response_times)] = True
        looks: dict[int, list[Look]] = defaultdict(list, {x: [] for x in history.response_times})
        for index in (is_assessed[table.tests] & np.isfinite(errors)).nonzero()[0].tolist():
            test, fit_index, look = (int(x[index]) for x in table[:3])
            fit, effect, error, probability = self.fits[fit_index], effects[index], errors[index], None
            lag = Lag(*self.lags[self.rows[test], members[self.rows[test]]].tolist())
            if has_spread[index] or is_shown[index]:
                size = spreads.effects[index] if has_spread[index] else abs(effect)
                probability = compute_imitation_probability(
                    channel, self.original_fits, fit, look, size, None if has_spread[index] else lag
                )
                if has_spread[index] and spreads.log_likelihoods[index] < CERTAIN_SCORE**2 / 2:
                    probability += PARTIAL_IMITATION_PROBABILITY
                probability = min(
                    probability
                    + float(ndtr(-size / error / compute_local_noise(fit, look, lag)) * 2 * is_shown[index]),
                    1.0,
                )
            pulses = fit.design.pulses
            time = fit.segment.start + float(pulses[(pulses[:, 0] == look).argmax(), 1])
            looks[test].append(
                Look(fit_index, time, effect, error, lag.delay, bool(has_spread[index]), probability)
            )
        miss_rate = 1 - channel.settings.detection_probability
        margin = max(-float(ndtri(miss_rate)), 1.0)
        return {
            test: assess_looks(
                test_looks,
                history.response_times.get(test, ()),
                history.previous_effects[test],
                self.sizes[test, 0],
                miss_rate,
                margin,
            )
            for test, test_looks in looks.items()
        }

    def pool_spreads(self, assessments: Mapping[int, LookAssessment]) -> Spreads:
        table, sums = self.looks, np.zeros((len(self.rows), 4))
        is_used = np.ones(len(table.tests), bool)
        for test, assessment in assessments.items():
            for fit_index in assessment.steady_fits:
                is_used &= (table.tests != test) | (table.fit_indexes != fit_index)
        np.add.at(sums, table.tests[is_used], table.spreads[is_used])
        # If trains do not confirm a response of the mean, its readings may be those of a smaller rise.
        has_failure = (self.history.tests["failure_count"] > 0) | self.history.tests["is_variance"]
        has_failed = np.isin(self.rows, self.rows[has_failure]) & (sums[:, 3] > CERTAIN_SCORE)
        sums[has_failed, 0] = sums[has_failed][:, [0, 3]].max(axis=1)
        return _summarize_spreads(sums)

    def mark_placebos(self) -> BoolArray:
        family, tails = self.family, np.zeros(len(self.rows))
        np.maximum.at(tails, self.looks.tests, self.looks.tail_seconds)
        is_placebo = (family.ranges == LagRange.DELAYED) & (family.lags[:, 0] == family.lags[0, 0])
        return np.asarray(
            is_placebo & (tails[:, None] > family.lags[:, 1]) & (self.probe_factors == 1)[:, None]
        )


def _compute_placebo_factor(scores: FloatArray) -> float:
    """Return by how much the scores of pulses that did not take place exceed their stated variance."""
    if not len(scores):
        return 1.0
    standard_error = math.sqrt(2 * PLACEBO_OVERLAP / len(scores))
    return max(1.0, float(np.minimum(scores**2, VISIBLE_SCORE**2).mean()) - standard_error)


def measure_tests(
    channel: ChannelState, fit: ChannelFit, indexes: IndexArray, history: History
) -> Measurement:
    """Measure the tests at `indexes`, which are those of `fit.senders`."""
    measurer = _Measurer(channel, fit, indexes, history)
    weights, rows = np.ones((len(measurer.fits), len(fit.senders))), measurer.rows
    estimates = measurer.estimate_effects(weights)
    assessments = measurer.assess_tests(estimates.log_likelihoods, weights)
    # A sender's probes are fitted together, so they share a weight. A recurrent response sets it.
    recurrent_rows = {rows[test] for test, x in assessments.items() if x.is_contradicted}
    for test, assessment in assessments.items():
        if assessment.is_contradicted or rows[test] not in recurrent_rows:
            for fit_index, weight in assessment.weights.items():
                weights[fit_index, rows[test]] = min(weights[fit_index, rows[test]], weight)
    if (weights < 1).any():
        estimates = measurer.estimate_effects(weights)
    selection = rows, slice(-1), measurer.probes
    effects, errors, is_placebo = (
        estimates.effects[selection],
        estimates.errors[selection],
        measurer.mark_placebos(),
    )
    factor, spreads = channel.model.noise.placebo_factor, measurer.pool_spreads(assessments)
    if fit.is_refit:
        is_null = estimates.log_likelihoods.max(axis=1) < CERTAIN_SCORE**2 / 2
        is_null &= [not channel.model.neighbors.get(sender, Neighbor()).size for sender in fit.senders]
        factor = _compute_placebo_factor(
            (effects / errors)[is_placebo & is_null[rows, None] & np.isfinite(errors)]
        )
    is_sharp = measurer.family.lags[:, 0] <= channel.own_lag.time_constant
    return Measurement(
        measurer.family,
        rows,
        measurer.probe_factors > 1,
        measurer.sizes,
        effects,
        np.sqrt(factor * errors**2 + spreads.compute_mean_variances()[:, None]),
        is_placebo,
        is_sharp & (np.abs(effects) > 2 * CERTAIN_SCORE * channel.model.noise.scale),
        measurer.is_pursued[rows] & (measurer.probe_factors == 1)[:, None],
        estimates.log_likelihoods[:, :-1] / factor,
        spreads,
        measurer.look_counts,
        assessments,
        factor,
        measurer.fits,
        weights,
    )
