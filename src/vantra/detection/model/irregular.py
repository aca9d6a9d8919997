"""Estimate what a sender's one lag does not describe: a probe with its own shape, and a push's added noise.

Nothing here changes state.
"""

import functools
import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from scipy.special import bdtrc, softmax

from vantra.detection.arrays import compute_midpoint
from vantra.detection.channel import CERTAIN_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import Estimate, Neighbor
from vantra.detection.model import events
from vantra.detection.model.coincidences import mark_abrupt_changes
from vantra.detection.model.events import MAX_COINCIDENCE_SCORE, SIGNIFICANT_SCORE, Events
from vantra.detection.model.isolated_values import mark_isolated_readings, measure_rate_changes
from vantra.detection.model.noise_unit import MAX_MISFIT_FRACTION
from vantra.detection.model.probe_shape import ProbeShape, compute_shape_responses
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.responses import MAX_EXCESS_DELAY_TRIALS
from vantra.detection.model.shape_search import MeanModel, ShapeSearch, SpreadModel
from vantra.detection.model.sizing import NOISE_ERROR_FACTORS, compute_error_factor, summarize_mixture
from vantra.detection.model.spread import NEUTRAL_FRACTION, VARIANCE_FACTOR
from vantra.detection.model.value_rates import RateModel
from vantra.experiment.lag import FloatArray

# Log-likelihood that a shape must gain over its alternatives, and that keeps it or is worth another look.
SHAPE_PENALTY = 10.0
MIN_SHAPE_GAIN = 3.0
MAX_LOOK_COUNT = 12  # Only this many of a test's longest looks are analyzed.
# A shape must rise this many times its size in all, because a single rise may be a level shift.
MIN_RISE_COUNT = 1.5
# Noise moves readings both ways. The decay of an overshoot, or a misfit, moves them one way.
MAX_DIRECTION_RATIO = 6.0
# Variations of a lag, in the units of `ShapeSearch.list_nearby_shapes`: of its rise, its fall and both.
_VARIATIONS = np.array(
    [
        np.multiply(mask, change * 2)
        for change in [(0, 0), (0, 1), (0, 3), (-2, 0), (-0.5, 0), (0.5, 0), (1.5, 0), (3, 0), (4.5, 0)]
        for mask in [(1, 1, 0, 0), (0, 0, 1, 1), (1, 1, 1, 1)]
    ]
)
# The shapes over which an effect is averaged. The steps of the time constants grow from `MIN_OFFSET`.
MIN_OFFSET = 0.04
SAMPLE_COUNT = 200  # Equally likely effects that stand for the posterior.
_LOG_OFFSETS = MIN_OFFSET * np.sinh(np.linspace(-4.8, 4.8, 13))
_POSTERIOR_OFFSETS = np.array(
    [(x, y, z, 0) for x in _LOG_OFFSETS for y in (-0.4, 0, 0.4) for z in _LOG_OFFSETS]
)


class Irregularity(NamedTuple):
    shape: ProbeShape | None
    mean: Estimate | None  # If there is a shape or a spread.
    spread: Estimate | None
    is_ambiguous: bool  # Further looks may show a shape or a spread.
    look_count: int
    pushed_count: int  # Readings.
    is_chance: bool = False  # Chance runs of isolated values explain the test's fitted effect or spread.


class ProbeAnalysis:
    """The looks at one test."""

    def __init__(
        self,
        channel: ChannelState,
        fits: Sequence[SegmentFit],
        history: Sequence[Events],
        sender: int,
        probe: int,
    ) -> None:
        """`history` has the events of `fits`."""
        self.channel, self.history, self.key = channel, history, (sender, probe)
        fits = [x for x in fits if (sender, probe, True) in x.design.looks.tolist()]
        counts = [
            int(events.mark_pulses(x.design.times, events.list_edges(x.segment, sender, probe)).sum())
            for x in fits
        ]
        self.look_count, self.pushed_count = len(fits), sum(counts)
        self.fits = [fits[x] for x in sorted(np.argsort(counts, kind="stable")[-MAX_LOOK_COUNT:].tolist())]
        self.neighbor = channel.model.neighbors.get(sender, Neighbor())
        lag = self.neighbor.lag or channel.own_lag
        self.known, self.sender_shape = self.neighbor.shapes.get(probe), ProbeShape(lag, lag).build_row()
        self.start = self.known.build_row() if self.known else self.sender_shape

    @functools.cached_property
    def model(self) -> MeanModel:
        return MeanModel(self.fits, *self.key, has_disturbances=False)

    def compute_response(self, fit: SegmentFit, shape: FloatArray) -> FloatArray:
        edges = events.list_edges(fit.segment, *self.key)
        return compute_shape_responses(fit.design.times, edges, shape)[0][:, 0]

    def score_isolated_values(self) -> float:
        """Return the negative log-probability of so many isolated values in pulses that also leave them."""
        counts, return_count = np.zeros((2, 2), int), 0  # Of other and of pushed readings: isolated, all.
        for fit in self.fits:
            is_isolated = mark_isolated_readings(self.channel, fit.segment, fit.design.times)
            is_pushed = self.compute_response(fit, self.start) > 1 / 2
            counts += [(is_isolated[x].sum(), x.sum()) for x in (~is_pushed, is_pushed)]
            return_count += int((is_pushed[1:] & is_pushed[:-1] & is_isolated[:-1] & ~is_isolated[1:]).sum())
        rate = (counts[0, 0] + 2) / (counts[0, 1] + 4)  # Agresti and Coull's estimate, which errs upward.
        return -math.log(bdtrc(counts[1, 0] - 1, counts[1, 1], rate) + 1e-300) if return_count > 1 else 0.0

    def _compute_spread_release(self, fit: SegmentFit) -> float:
        """Return until when the sender's trials may keep the late spread of another of its probes on."""
        shapes, explorers = self.neighbor.shapes, fit.design.explorers
        probes = (self.neighbor.spreads.keys() & shapes.keys()) - {self.key[1]}
        seconds = max((shapes[x].fall.total_seconds for x in probes), default=-math.inf)
        return float(explorers["start"][explorers["sender"] == self.key[0]].max(initial=0.0)) + seconds

    @functools.cached_property
    def spread(self) -> tuple[float, Estimate | None]:
        """The score of the abrupt changes between pushed readings, and the spread that they show."""
        channel, (sender, _) = self.channel, self.key
        marks = [mark_abrupt_changes(channel, x, allows_spreads=False)[1:] for x in self.fits]
        if not (channel.model.sensor.isolated_values or any(map(np.count_nonzero, marks))):
            return 0.0, None
        background = events.estimate_background(self.history, sender, channel.own_lag, channel.period_seconds)
        score, parts, references = 0.0, [], []
        for fit, is_event in zip(self.fits, marks, strict=True):
            design, changes = fit.design, np.diff(fit.residuals) * fit.design.scale
            response = self.compute_response(fit, self.start)
            is_inside = (response > response.max() / 2) & ~design.mark_other_spreads(response)
            is_inside &= design.times > self._compute_spread_release(fit)
            is_inside = is_inside[1:] & is_inside[:-1]
            steps = np.abs(np.diff(design.values - fit.residuals)) * design.scale
            is_event &= np.abs(changes) > MAX_MISFIT_FRACTION * steps
            score += background.score_blocks(is_event[is_inside])
            parts.append(np.array([changes, response[1:] ** 2 + response[:-1] ** 2, is_event])[:, is_inside])
            is_idle = (response < NEUTRAL_FRACTION) & (design.added_variances < 0.1)
            is_idle &= ~events.mark_pulses(design.times, events.list_edges(fit.segment, sender))
            is_idle &= ~events.mark_exploration(fit.segment, design.times, sender)
            references.append(changes[is_idle[1:] & is_idle[:-1]] ** 2)
        changes, weights, is_event = np.hstack(parts)
        if channel.model.sensor.isolated_values:
            score = max(score, self.score_isolated_values())
        rises, falls = (float((changes[changes * is_event * sign > 0] ** 2).sum()) for sign in (1, -1))
        if not max(rises, falls) < MAX_DIRECTION_RATIO * min(rises, falls):
            return min(score, SIGNIFICANT_SCORE / 2), None
        squares, reference = changes**2, np.concatenate(references)
        excess = max(squares.mean() - reference.sum() / max(len(reference), 1), squares.mean() / 2)
        spread = math.sqrt(excess / weights.mean())
        # Consecutive changes share a reading, which multiplies the variance of their mean by 1.5.
        deviation = max(float(squares.std()), math.sqrt(2) * float(squares.mean()))
        error = spread * deviation / excess * math.sqrt(1.5 / len(squares)) / 2
        return score, Estimate(spread, float(error), math.sqrt(2 * max(score, 0.0)))

    def has_better_shape(self) -> bool:
        """Return whether a visible response is worth the time of a search."""
        model = self.model
        search = ShapeSearch(model.compute_costs, self.channel.trial_seconds)
        costs = model.compute_costs(search.list_nearby_shapes(self.start, _VARIATIONS))
        return bool(min(costs[0], model.compute_intermittent_cost(self.start)) - costs.min() > MIN_SHAPE_GAIN)

    def refit_segments(self, shape: ProbeShape, effect: float) -> list[SegmentFit]:
        """Looks with a delayed release get the prior of `effect`, or level shifts could replace their edges.

        Those of other shapes do not, because this refit is what refutes a shape that a misfit suggests.
        """
        max_delay = shape.rise.delay + MAX_EXCESS_DELAY_TRIALS * self.channel.trial_seconds
        effect *= shape.fall.delay > max_delay
        (sender, probe), model = self.key, self.channel.build_signal_model()
        neighbor = replace(self.neighbor, shapes=self.neighbor.shapes | {probe: shape})
        model = model._replace(neighbors={**model.neighbors, sender: neighbor})
        designs = ((x.segment, self.channel.build_design(x.segment, model)) for x in self.fits)
        fits = []
        for segment, design in designs:
            if design:
                looks = design.mark_probe_columns(sender, probe)[: len(design.looks)].nonzero()[0]
                design.deviations[looks] = np.maximum(
                    design.deviations[looks], 2 * abs(effect) / design.scale
                )
                fits.append(SegmentFit(segment, design, model))
                fits[-1].fit_exposure()
        return fits

    def is_repeated(self, model: MeanModel, shape: FloatArray) -> bool:
        """Return whether several rises show the response, and most looks that could."""
        amplitudes = model.fit_amplitudes(shape)
        is_precise, is_shown = (
            x[:, 0] > VISIBLE_SCORE**2 / 2 for x in (amplitudes.expected_gains, amplitudes.gains)
        )
        responses = (self.compute_response(fit, shape) for fit in itertools.compress(self.fits, is_shown))
        rise_count = sum(np.diff(x, prepend=0.0).clip(min=0).sum() / (x.max() + 1e-9) for x in responses)
        return bool(rise_count > MIN_RISE_COUNT and 2 * is_shown.sum() > is_precise.sum())

    def search_mean_shape(self, has_other_response: bool) -> tuple[ProbeShape | None, float]:
        """Return the best shape if it is established, and its gain over the simpler alternatives."""
        model, trial_seconds = self.model, self.channel.trial_seconds
        search, penalty = ShapeSearch(model.compute_costs, trial_seconds), self.get_penalty()
        symmetric, symmetric_cost = search.search_symmetric(self.sender_shape)
        shape, cost = search.search_asymmetric(self.start, symmetric, self.channel.max_hold_seconds)
        # Any linear response falls as it rises, and the sender's lags size it.
        gain = symmetric_cost - cost
        if gain > MIN_SHAPE_GAIN:
            gain = min(gain, model.compute_linear_cost(symmetric, trial_seconds) - cost + penalty / 2)
        if is_symmetric := gain <= penalty and has_other_response:
            shape, gain = symmetric, max(gain, search.select_shape([self.sender_shape])[1] - symmetric_cost)
        amplitudes = model.fit_amplitudes(shape)
        # A delay, or a level that never falls, also explains the looks in which a response was not active.
        gain = min(gain, model.compute_intermittent_cost(self.sender_shape) - float(amplitudes.costs[0]))
        if own_shape := self.channel.model.own_lag.shape:  # `sender_shape` only approximates it.
            gain = min(gain, model.compute_step_cost(own_shape) - float(amplitudes.costs[0]))
        if amplitudes.gains.sum() < SHAPE_PENALTY:
            return None, 0.0
        if gain <= penalty or not self.is_repeated(model, shape):
            return None, gain
        self.fits = self.refit_segments(ProbeShape.from_row(shape), float(amplitudes.effects[0]))
        model = MeanModel(self.fits, *self.key, has_disturbances=True)
        shape = ShapeSearch(model.compute_costs, trial_seconds).refine_shape(shape, is_symmetric)[0]
        fraction = compute_midpoint(model.fit_amplitudes(shape).initial_fractions[:, 0])
        return ProbeShape.from_row(shape, fraction), gain

    def search_spread_shape(self, spread: float) -> ProbeShape | None:
        model = SpreadModel(self.fits, *self.key, spread, self.channel.quiet_scale)
        search = ShapeSearch(model.compute_costs, self.channel.trial_seconds)
        symmetric = search.search_symmetric(self.sender_shape)[0]
        shape, cost = search.search_asymmetric(self.start, symmetric, self.channel.max_hold_seconds)
        is_better = cost + self.get_penalty() < search.select_shape([self.sender_shape])[1]
        return ProbeShape.from_row(shape) if is_better else None

    def get_penalty(self) -> float:
        return MIN_SHAPE_GAIN if self.known else SHAPE_PENALTY

    def size_mean(self, shape: ProbeShape | None) -> Estimate:
        """Return the effect, averaged over the shapes near `shape`, or at the sender's lag."""
        channel, model = self.channel, MeanModel(self.fits, *self.key, has_disturbances=True)
        row = shape.build_row() if shape else self.sender_shape
        offsets = _POSTERIOR_OFFSETS if shape else np.zeros((1, 4))
        effects, log_masses = model.sample_effects(
            ShapeSearch(model.compute_costs, channel.trial_seconds).list_nearby_shapes(row, offsets)
        )
        # The prior is uniform in the logarithms of the time constants, whose grid is wider far from `row`.
        log_masses += np.log(np.hypot(offsets[:, ::2], MIN_OFFSET)).sum(axis=1)
        factor = channel.model.noise.placebo_factor
        weights = softmax(log_masses / factor)
        indexes = weights.cumsum().searchsorted((np.arange(SAMPLE_COUNT) + 0.5) / SAMPLE_COUNT)
        weights, variances = np.ones(SAMPLE_COUNT), np.gradient(effects, axis=0).ravel()[indexes] ** 2 / 12
        effect, error = summarize_mixture(weights, weights, effects.ravel()[indexes], variances, 0.0)
        error *= compute_error_factor(float(row[0]), channel.trial_seconds)
        gain = float(model.fit_amplitudes(row).gains.sum())
        return Estimate(effect, error, math.sqrt(2 * max(gain, 0.0) / factor))

    def average_pushed_readings(self, shape: ProbeShape | None, spread: float) -> Estimate:
        """Return the mean beside a large `spread`. With weights, one mistimed reading would set it."""
        parts = []
        for fit in self.fits:
            design, response = (
                fit.design,
                self.compute_response(fit, shape.build_row() if shape else self.sender_shape),
            )
            values = design.scale * (fit.residuals + fit.compute_probe_response(*self.key))
            # The response to the sender's trials is released as late as that to a push.
            times = design.times - (shape.fall.delay if shape else 0.0)
            is_released = (times > 0) & ~events.mark_exploration(fit.segment, times, self.key[0])
            if (is_idle := (response < NEUTRAL_FRACTION) & (is_released | (not shape))).any():
                parts.append(
                    np.array([response, values - np.median(values[is_idle])])[
                        :, response > response.max() / 2
                    ]
                )
        responses, values = np.hstack([np.empty((2, 0)), *parts])
        norm = math.sqrt(responses @ responses) + 1e-9
        effect = float(responses @ values) / norm**2
        error = spread * math.sqrt((responses**4).sum() + 1e-9) / norm**2
        error = math.hypot(error, self.channel.model.noise.scale / norm) * NOISE_ERROR_FACTORS[0]
        return Estimate(effect, error, abs(effect) / error)

    def measure_rate_response(self, fitted_effect: float) -> Irregularity | None:
        """Return the response if the probe changes the rate of isolated values, and is not just a trip.

        Without evidence of a change, it replaces a `fitted_effect` that chance runs of those values explain.
        """
        channel, sensor = self.channel, self.channel.model.sensor
        if len(sensor.isolated_values) == len(sensor.list_error_codes()):
            return None
        [change] = measure_rate_changes(channel, [self.key])
        model = RateModel(channel, self.fits, *self.key)
        if change.score < SIGNIFICANT_SCORE / (1 + bool(self.known)):
            moments = model.measure_moments(self.sender_shape, change.score)
            if not (moments and abs(model.gap) / 4 < abs(fitted_effect) < 2 * abs(model.gap)):
                return None
            mean = replace(moments[0], score=min(abs(moments[0].effect) / moments[0].error, VISIBLE_SCORE))
            return Irregularity(None, mean, None, False, self.look_count, self.pushed_count, is_chance=True)
        search = ShapeSearch(model.compute_costs, channel.trial_seconds)
        # Few readings tell little of a shape, so each more general one must fit clearly better.
        shape, cost = search.select_shape([(0.0, change.delay, 0.0, change.delay + change.release)])
        symmetric = search.search_symmetric(np.tile(shape[:2], 2))
        if symmetric[1] + MIN_SHAPE_GAIN < cost and not change.release:
            shape, cost = symmetric
        asymmetric = search.search_asymmetric(shape, symmetric[0], channel.max_hold_seconds)
        shape = asymmetric[0] if asymmetric[1] + 2 * MIN_SHAPE_GAIN < cost else shape
        moments = model.measure_moments(shape, change.score)
        # Pulses without the value also score as a fall of its rate if it is frequent only early in each hold.
        if not moments or abs(moments[0].effect) < moments[0].error:
            return None
        return Irregularity(ProbeShape.from_row(shape), *moments, False, self.look_count, self.pushed_count)

    def measure_irregularity(self, shape: ProbeShape | None, is_ambiguous: bool) -> Irregularity:
        """`is_ambiguous` is that of the shape."""
        score, spread = self.spread
        if spread and score > SIGNIFICANT_SCORE / (1 + (self.key[1] in self.neighbor.spreads)):
            spread = replace(spread, score=max(spread.score, CERTAIN_SCORE))
        else:
            spread, is_ambiguous = None, is_ambiguous or score > MAX_COINCIDENCE_SCORE
        if spread and spread.effect > VARIANCE_FACTOR * self.channel.quiet_scale:
            mean: Estimate | None = self.average_pushed_readings(shape, spread.effect)
        else:
            mean = self.size_mean(shape) if shape or spread else None
        return Irregularity(shape, mean, spread, is_ambiguous, self.look_count, self.pushed_count)

    def find_irregularity(self, mean: float, is_unexplained: bool, has_other_response: bool) -> Irregularity:
        """Search for a shape too. `mean` is the effect that the test has shown so far, or 0."""
        (score, spread), shape, gain = self.spread, None, 0.0
        if spread and score > MAX_COINCIDENCE_SCORE and 2 * spread.effect > abs(mean):
            shape = self.search_spread_shape(spread.effect) if score > SIGNIFICANT_SCORE else self.known
        elif is_unexplained or self.known or (mean and self.has_better_shape()):
            shape, gain = self.search_mean_shape(has_other_response)
        return self.measure_irregularity(shape, not shape and gain > MIN_SHAPE_GAIN)
