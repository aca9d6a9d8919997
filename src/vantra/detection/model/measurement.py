"""Estimate a channel's tests under every lag of the family. Nothing here changes state."""

import copy
import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.arrays import BoolArray, IndexArray, mark_members
from vantra.detection.channel import CERTAIN_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import Neighbor
from vantra.detection.model.competition import fit_competing_responses
from vantra.detection.model.design import NO_INDEX
from vantra.detection.model.fitting import ChannelFit
from vantra.detection.model.imitation import (
    is_late,
    is_replicated,
)
from vantra.detection.model.look_assessment import LookAssessment
from vantra.detection.model.looks import (
    History,
    LookEstimates,
    Spreads,
    assess_tests,
    list_looks,
    pool_spreads,
)
from vantra.detection.model.pooling import ANY_LOOK, Estimates, LookEquations
from vantra.detection.model.regression import SegmentFit, share_lines
from vantra.detection.model.responses import MAX_EXCESS_DELAY_TRIALS, LagFamily, LagRange
from vantra.detection.readings.sensor import compute_visible_fraction
from vantra.experiment.lag import FloatArray, Lag

SUSPECT_SCORE = 4.0  # In standard errors: a response that is cheaper to confirm than to clear.
# A response that an earlier sweep, a look or the trial logs have shown is a suspect from this score.
EXPECTED_SUSPECT_SCORE = 2.0
# Log-likelihood that a lag must gain to replace the channel's own: one in 50 with two free parameters.
LAG_PENALTY = 4.0
# A reading of this many noise units is no noise, even if the unit is twice too small.
FAR_ABOVE_NOISE_SCORE = 2 * CERTAIN_SCORE
# Responses that start within this many trials of each other are not told apart.
AMBIGUOUS_TRIALS = 1.5
# Placebo responses at neighboring delays overlap, so about this many of their scores count as one.
PLACEBO_OVERLAP = 8


class Measurement(NamedTuple):
    """Arrays are by test and member of `family`. Sizes are in the channel's unit."""

    family: LagFamily
    rows: IndexArray  # Of each test's sender in `ChannelFit.senders`.
    is_partial: BoolArray  # The probe moves only some parameters.
    sizes: FloatArray  # To exclude.
    effects: FloatArray
    errors: FloatArray
    is_placebo: BoolArray  # A long delay that a hold covered: mostly a pulse that did not take place.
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


def select_member(log_likelihoods: FloatArray) -> IndexArray:
    """Return the index of the member that fits each row best, or 0 unless it clearly beats the own lag."""
    threshold = np.maximum(log_likelihoods[..., 0], SUSPECT_SCORE**2 / 2) + LAG_PENALTY
    return np.asarray(log_likelihoods.argmax(axis=-1) * (log_likelihoods.max(axis=-1) > threshold))


class _Measurer:
    def __init__(self, channel: ChannelState, fit: ChannelFit, indexes: IndexArray, history: History) -> None:
        self.channel, self.history, self.senders = channel, history, fit.senders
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
        self.lags = np.concatenate([family.lags, family.lags[:1]])[None].repeat(len(fit.senders), axis=0)
        for row, sender in enumerate(fit.senders):
            if (neighbor := channel.model.neighbors.get(sender)) and (lag := neighbor.lag):
                self.lags[row, -1] = lag.time_constant, lag.delay
        # A train has shown the delay of a confirmed response, so a much later one is another sender's.
        is_confirmed = np.bincount(self.rows, history.is_confirmed, len(fit.senders)) > 0
        self.is_refuted = is_confirmed[:, None] & (
            self.lags[..., 1] > self.lags[:, -1:, 1] + MAX_EXCESS_DELAY_TRIALS * channel.trial_seconds
        )
        table = channel.min_effect * np.minimum(table, table[:, :1])
        self.deviations = table[:, None] * np.concatenate([family.factors, [1.0]])[:, None]
        self.deviations[:, -1] = self.deviations[:, 0] * (1 + self.lags[:, -1:, 0] / channel.trial_seconds)
        self.equations = LookEquations(
            self.fits, fit.senders, self.lags[:, :, None], probe_count, channel.model.own_lag.shape
        )
        for segment_fit, part in zip(self.fits, self.equations.parts, strict=True):
            self._discount_hidden_responses(segment_fit, *part)
        self.looks = list_looks(channel, self.fits, indexes)
        self.look_counts = np.bincount(self.looks.tests, minlength=len(indexes))
        # By sender and member: that response may be the cause of one that is attributed to a delay.
        self.is_pursued = np.zeros((len(fit.senders), len(family.lags)), bool)
        for (segment_fit, responses), part in zip(results, self.equations.parts, strict=True):
            self._drop_ambiguous_members(segment_fit, responses, *part)

    def _discount_hidden_responses(
        self, fit: SegmentFit, rows: NDArray[np.int64], equations: FloatArray
    ) -> None:
        """Scale a hold's equations by the visible part of an effect. A whole quantum is always visible."""
        design, sensor = fit.design, self.channel.model.sensor
        if not (sensor.quantum or sensor.has_dead_band):
            return
        values = (design.values + design.subtracted) * design.scale
        if (fraction := compute_visible_fraction(sensor, values, self.channel.min_effect)) == 1:
            return
        sizes = np.abs(fit.coefficients * fit.is_selected)[: len(design.looks)] * design.scale
        responding = design.looks["sender"][sensor.is_coarse & (sizes > sensor.quantum)]
        fractions = np.where(mark_members(np.array(self.senders)[rows], responding), 1.0, fraction)
        equations *= fractions[:, None, None, None]
        equations[..., :-1] *= fractions[:, None, None, None]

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
        for look, lag in responses:
            pulse_senders = look_senders[design.pulses[:, 0].astype(int)]
            sender = int(look_senders[look])
            is_single = (design.pulses[:, 0] == look).sum() == 1
            if not is_single or not is_late(channel, lag) or is_replicated(channel, sender):
                continue
            onset = design.pulses[(design.pulses[:, 0] == look).argmax(), 1] + lag.delay
            offsets = np.abs(design.pulses[:, 1:2] + self.family.lags[:, 1] - onset)
            is_ambiguous = (offsets < AMBIGUOUS_TRIALS * trial_seconds) & (
                self.family.ranges == LagRange.DELAYED.value
            )
            is_pulse = np.array(self.senders)[rows, None] == pulse_senders
            positions, members = ((is_pulse & (pulse_senders != sender)) @ is_ambiguous).nonzero()
            equations[positions, members] = 0.0
            self.is_pursued[rows[positions], members] |= lag.delay >= own.delay + trial_seconds

    def estimate_effects(self, weights: FloatArray) -> Estimates:
        estimates = self.equations.estimate_effects(self.equations.sum_equations(weights), self.deviations)
        estimates.log_likelihoods[self.is_refuted] = 0.0
        return estimates

    def estimate_looks(self, log_likelihoods: FloatArray) -> LookEstimates:
        """Estimate each look under the member that fits its sender's looks together, or one by one."""
        table, parts, factor = self.looks, self.equations.parts, self.channel.model.noise.placebo_factor
        rows, totals = np.concatenate([x for x, _ in parts]), np.zeros(log_likelihoods.shape)
        counts, min_gain = np.bincount(rows, minlength=len(self.senders)), factor * CERTAIN_SCORE**2 / 2
        # Looks without the response dilute its gain about in proportion.
        may_differ = (counts > 1) & (counts * log_likelihoods.max(axis=1) > min_gain)
        for part_rows, equations in parts if may_differ.any() else ():
            if (is_selected := may_differ[part_rows]).any():
                selected = part_rows[is_selected]
                gains = self.equations.estimate_effects(
                    equations[is_selected], self.deviations[selected]
                ).log_likelihoods
                totals[selected] += gains * (gains.max(axis=1) > min_gain)[:, None]
        members = select_member(np.maximum(log_likelihoods, totals * ~self.is_refuted) / factor)
        estimates = self.equations.estimate_effects(
            np.concatenate([y[np.arange(len(x)), members[x], None] for x, y in parts]),
            self.deviations[rows, members[rows], None],
        )
        keys = np.repeat(np.arange(len(parts)), [len(x) for x, _ in parts]) * len(self.senders) + rows
        positions = keys.searchsorted(table.fit_indexes * len(self.senders) + self.rows[table.tests])
        selection = positions, 0, self.probes[table.tests]
        look_rows = self.rows[table.tests]
        lags = self.lags[look_rows, members[look_rows]]
        return LookEstimates(estimates.effects[selection], estimates.errors[selection] * factor**0.5, lags)

    def mark_placebos(self) -> BoolArray:
        family, tails = self.family, np.zeros(len(self.rows))
        np.maximum.at(tails, self.looks.tests, self.looks.tail_seconds)
        is_placebo = (family.ranges == LagRange.DELAYED.value) & (family.lags[:, 0] == family.lags[0, 0])
        return np.asarray(
            is_placebo & (tails[:, None] > family.lags[:, 1]) & (self.probe_factors == 1)[:, None]
        )


def _compute_placebo_factor(scores: FloatArray) -> float:
    """Return by how much the scores of pulses that did not take place exceed their stated variance."""
    if not len(scores):
        return 1.0
    standard_error = math.sqrt(2 * PLACEBO_OVERLAP / len(scores))
    return max(1.0, float(np.minimum(scores**2, VISIBLE_SCORE**2).mean()) - standard_error)


def isolate_probes(channel: ChannelState, fit: Measurement, history: History) -> Measurement:
    """Measure a sender's other probes with its visible responses as nuisance terms, at their own lag.

    Under a common lag, such a response leaks into the other probes at every member but its own.
    """
    tests = history.tests
    is_visible = (tests["score"] > CERTAIN_SCORE) & ~tests["is_variance"] & np.isfinite(fit.errors[:, 0])
    if not (
        is_visible.any() and (is_other := mark_members(fit.rows, fit.rows[is_visible]) & ~is_visible).any()
    ):
        return fit
    rows, positions = np.unique(fit.rows[is_other], return_index=True)
    senders, keys = (
        tests["sender"][is_other][positions].tolist(),
        tests[["sender", "probe"]][is_other].tolist(),
    )
    fits = [copy.copy(x) for x in fit.fits]
    for segment_fit in fits:
        design = segment_fit.design
        looks = [x for x, key in enumerate(design.looks[["sender", "probe"]].tolist()) if key in keys]
        is_kept = mark_members(design.sources, [*looks, ANY_LOOK])
        segment_fit.design = design._replace(owners=np.where(is_kept, design.owners, NO_INDEX))
    probes, family = tests["probe"][is_other], fit.family
    lags = np.tile(family.lags[:, None], (len(senders), 1, 1, 1))
    equations = LookEquations(fits, senders, lags, 1 + int(probes.max()), channel.model.own_lag.shape)
    deviations = np.tile(
        channel.min_effect * family.factors[:, None], (len(senders), 1, 1 + int(probes.max()))
    )
    estimates = equations.estimate_effects(equations.sum_equations(fit.weights[:, rows]), deviations)
    selection = rows.searchsorted(fit.rows[is_other]), slice(None), probes
    variances = fit.placebo_factor * estimates.errors[selection] ** 2
    effects, errors = fit.effects.copy(), fit.errors.copy()
    effects[is_other] = estimates.effects[selection]
    errors[is_other] = np.sqrt(variances + fit.spreads.compute_mean_variances()[is_other, None])
    return fit._replace(effects=effects, errors=errors)


def measure_tests(
    channel: ChannelState, fit: ChannelFit, indexes: IndexArray, history: History
) -> Measurement:
    """Measure the tests at `indexes`, which are those of `fit.senders`."""
    measurer = _Measurer(channel, fit, indexes, history)
    weights, rows = np.ones((len(measurer.fits), len(fit.senders))), measurer.rows
    estimates = measurer.estimate_effects(weights)
    table, look_estimates = measurer.looks, measurer.estimate_looks(estimates.log_likelihoods)
    look_weights, assessments = assess_tests(
        channel,
        fit.segment_fits,
        table,
        look_estimates,
        history,
        measurer.sizes[:, 0],
        measurer.probe_factors > 1,
    )
    np.minimum.at(weights, (table.fit_indexes, rows[table.tests]), look_weights)
    # A sender's probes are fitted together, so they share a weight. A recurrent response sets it.
    recurrent_rows = {rows[test] for test, x in assessments.items() if x.is_contradicted}
    for test, assessment in assessments.items():
        if assessment.is_contradicted or rows[test] not in recurrent_rows:
            for fit_index, weight in assessment.weights.items():
                weights[fit_index, rows[test]] = min(weights[fit_index, rows[test]], weight)
    if (weights < 1).any():
        estimates = measurer.estimate_effects(weights)
    selection = rows, slice(-1), measurer.probes
    effects, errors = estimates.effects[selection], estimates.errors[selection]
    is_placebo = measurer.mark_placebos()
    factor, spreads = channel.model.noise.placebo_factor, pool_spreads(table, history, assessments)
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
        is_sharp & (np.abs(effects) > FAR_ABOVE_NOISE_SCORE * channel.model.noise.scale),
        measurer.is_pursued[rows] & (measurer.probe_factors == 1)[:, None],
        estimates.log_likelihoods[:, :-1] / factor,
        spreads,
        measurer.look_counts,
        assessments,
        factor,
        measurer.fits,
        weights,
    )
