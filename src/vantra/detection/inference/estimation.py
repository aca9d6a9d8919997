"""Compute a channel's tests from its stored readings."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import LOOK_DTYPE, Neighbor
from vantra.detection.inference import screening
from vantra.detection.inference.fitting import review_neighbors, update_fit
from vantra.detection.inference.neighbor_lags import LAG_PENALTY, fit_response
from vantra.detection.signal.pooling import LookPool
from vantra.detection.signal.regression import MIN_RESPONSE_RATE, SegmentFit
from vantra.detection.signal.responses import MAX_LONG_DELAY_TRIALS, LagRange
from vantra.detection.signal.sensor import compute_visible_fraction
from vantra.detection.signal.spread import measure_spreads
from vantra.experiment.lag import FloatArray, Lag

# In standard errors: a response that is cheaper to confirm than to clear, and one that is never cleared.
SUSPECT_SCORE = 4.0
CERTAIN_SCORE = 6.0
# Further standard errors for a response so slow that its sender's earlier trials still show, like drift.
SLOW_MARGIN = 0.15


def update_tests(channel: ChannelState, senders: set[int] | None) -> None:
    """Update the tests of `senders` after a new segment, or all tests if `senders` is None."""
    fit = update_fit(channel, senders)
    if fit.senders and fit.segment_fits:
        _Evaluation(channel, fit.segment_fits, fit.senders, fit.is_refit).update_tests()
    review_neighbors(channel, fit)


class _Evaluation:
    """Arrays have one row per test of `senders`, and one column per member of the lag family."""

    def __init__(
        self, channel: ChannelState, fits: Sequence[SegmentFit], senders: list[int], is_refit: bool
    ) -> None:
        self.channel, self.fits, self.senders, model = channel, fits, senders, channel.model
        self.family = family = channel.build_lag_family()
        positions = np.minimum(np.searchsorted(senders, channel.tests["sender"]), len(senders) - 1)
        self.indexes = (np.array(senders)[positions] == channel.tests["sender"]).nonzero()[0]
        self.tests, self.rows = channel.tests[self.indexes], positions[self.indexes]
        factors = [channel.list_probe_factors(sender) for sender in senders]
        self.probe_count = max(*map(len, factors), 1 + int(self.tests["probe"].max()))
        table = np.array([row + (1.0,) * (self.probe_count - len(row)) for row in factors])
        self.is_partial = table[self.rows, self.tests["probe"]] > 1
        table, self.previous_effects = table * channel.min_effect, self._list_previous_effects()
        fractions = [
            compute_visible_fraction(model.sensor, fit.design.values * fit.design.scale, channel.min_effect)
            for fit in fits
        ]
        self.pool = LookPool(fits, fractions, senders)
        sizes = table[:, None] * family.factors[:, None]
        lags = np.broadcast_to(family.lags, (len(senders), *family.lags.shape))
        estimates = self.pool.estimate_effects(senders, lags, np.minimum(sizes, sizes[..., :1]), True)
        selection = self.rows, slice(None), self.tests["probe"]
        self.sizes, self.effects, errors = (
            sizes[selection],
            estimates.effects[selection],
            estimates.errors[selection],
        )
        # A coupling is resolved only by a bound below its earlier effect.
        ratios = np.abs(self.previous_effects) / self.sizes[:, 0]
        self.sizes *= np.where(ratios > 0, np.clip(ratios, 0.4, 1.0), 1.0)[:, None]
        self._measure_looks()
        if is_refit:
            is_null = estimates.log_likelihoods.max(axis=1) < CERTAIN_SCORE**2 / 2
            is_null &= [not model.neighbors.get(sender, Neighbor()).size for sender in senders]
            scores = (self.effects / errors)[self.is_placebo & is_null[self.rows, None]]
            model.noise.placebo_factor = _compute_placebo_factor(scores)
        self.log_likelihoods = estimates.log_likelihoods / model.noise.placebo_factor
        # A push that raises the spread also adds that much noise to its own mean.
        added = np.where(self.spread_scores > 0, 2 * self.spreads**2 / self.spread_weights, 0.0)
        self.errors = np.sqrt(model.noise.placebo_factor * errors**2 + added[:, None])
        self.scores = np.abs(self.effects) / self.errors

    def _list_previous_effects(self) -> FloatArray:
        effects = np.zeros(len(self.tests))
        for sender, neighbor in self.channel.model.neighbors.items():
            for probe, effect in neighbor.previous_effects.items():
                effects[(self.tests["sender"] == sender) & (self.tests["probe"] == probe)] = effect
        return effects

    def _measure_looks(self) -> None:
        """Pool each test's evidence on the spread, and find the long delays that its holds covered."""
        channel, family = self.channel, self.family
        sums, tails = np.zeros((len(channel.tests), 3)), np.zeros(len(channel.tests))
        looks = np.frombuffer(b"".join(fit.segment.looks for fit in self.fits), LOOK_DTYPE)
        indexes, is_found = channel.find_tests(looks)
        is_found &= looks["is_valid"]
        spreads = np.concatenate([measure_spreads(fit, channel.model.noise.unit) for fit in self.fits])
        look_tails, offset = np.zeros(len(looks)), 0
        for fit in self.fits:
            look_tails[offset + fit.design.pulses[::-1, 0].astype(int)] = (
                fit.design.times[-1] - fit.design.pulses[::-1, 2]
            )
            offset += len(fit.design.looks)
        np.add.at(sums, indexes[is_found], spreads[is_found])
        np.maximum.at(tails, indexes[is_found], look_tails[is_found])
        self.spread_scores, excess, weights = sums[self.indexes].T
        self.spread_weights = weights + 1e-9
        self.spreads = np.sqrt(np.maximum(excess, 0.0) / self.spread_weights)
        self.is_placebo = (family.ranges == LagRange.DELAYED) & (
            tails[self.indexes, None] > family.lags[:, 1]
        )
        self.is_placebo &= ~self.is_partial[:, None] & (family.lags[:, 0] == family.lags[0, 0])

    def update_tests(self) -> None:
        tests = self.tests
        is_pending = self._clear_tests()
        tests["effect"], tests["error"], tests["score"] = (
            self.effects[:, 0],
            self.errors[:, 0],
            self.scores[:, 0],
        )
        is_uncleared = tests["deficit"] > 0
        known = [row for row, sender in enumerate(self.senders) if sender in self.channel.model.neighbors]
        for row in {*self.rows[is_uncleared].tolist(), *known}:
            self._update_neighbor(row, (self.rows == row) & is_uncleared, is_pending)
        tests["is_variance"] = is_variance = (self.spread_scores > CERTAIN_SCORE) & (
            tests["score"] < SUSPECT_SCORE
        )
        tests["effect"][is_variance] = self.spreads[is_variance]
        tests["error"][is_variance] = (self.spreads / np.sqrt(self.spread_weights))[is_variance]
        tests["score"][is_variance] = np.sqrt(self.spread_scores[is_variance])
        tests["score"] *= is_uncleared
        self._mark_suspects()
        self.channel.tests[self.indexes] = tests

    def _clear_tests(self) -> NDArray[np.bool_]:
        """Update the clearances, bounds and deficits. Return the responses that keep each test open."""
        channel, tests, family, sizes = self.channel, self.tests, self.family, self.sizes
        miss_rate, is_relative = (
            1 - channel.settings.detection_probability,
            not channel.configuration.min_effect_absolute,
        )
        # `min_effect` inherits the relative error of the noise unit.
        unit_variance = (
            0.75 * is_relative * channel.is_calibrated / max(channel.model.noise.difference_count, 1)
        )
        errors = np.sqrt(self.errors**2 + unit_variance * sizes**2)
        deflections, scores = sizes / errors, np.abs(self.effects) / errors
        ranges = family.ranges * (~self.is_partial[:, None] | (family.factors == 1))
        is_bounded = (family.ranges & channel.planned_ranges & ~LagRange.DELAYED > 0) & (family.factors == 1)
        least = deflections[:, is_bounded].min(axis=1)
        first = np.where(
            tests["first_deflection"] > 0,
            tests["first_deflection"],
            least * (least >= screening.MIN_DEFLECTION),
        )
        margins = screening.compute_margins(deflections, np.maximum(first, 1e-9)[:, None], miss_rate)
        margins += SLOW_MARGIN * (family.lags[:, 0] > MAX_LONG_DELAY_TRIALS * channel.trial_seconds)
        margins += 0.75 * (self.previous_effects != 0)[:, None]  # A wrong "resolved" is worse than a miss.
        is_excluded = (scores + margins < deflections) & (first > 0)[:, None]
        # A clearance is withdrawn if later estimates of the noise, lag or effect take half its margin.
        is_retained = scores + screening.compute_margins(np.ones(1), np.ones(1), miss_rate) / 2 < deflections
        is_certain = (
            is_relative & (self.scores > CERTAIN_SCORE) & ((family.factors == 1) | (4 * scores > deflections))
        )
        is_unexplained = self.is_placebo & ~is_excluded & (2 * scores > deflections) & (scores > 1)
        is_blocked = is_unexplained.any(axis=1) | ((self.spread_scores > 0) & ~self.is_partial)
        uncovered = np.bitwise_or.reduce(ranges * ~is_excluded, axis=1) | is_blocked * np.uint8(255)
        withdrawn = np.bitwise_or.reduce(ranges * ~is_retained, axis=1)
        cleared = (~uncovered | tests["cleared"] & ~withdrawn) * ~is_certain.any(axis=1)
        bounds = ((np.clip(scores + margins, 1e-9, 1e30) * errors)[:, is_bounded]).max(axis=1)
        is_cleared = cleared & channel.planned_ranges == channel.planned_ranges
        tests["bound"] = np.where(is_cleared, np.minimum(bounds, sizes[:, 0]), bounds)
        if channel.is_calibrated:
            tests["cleared"], tests["first_deflection"] = cleared, first
        is_pending = (ranges & channel.planned_ranges > 0) & ~is_excluded & ~is_cleared[:, None]
        deficits = np.zeros(is_pending.shape)
        deficits[is_pending] = screening.compute_deficits(
            scores[is_pending], deflections[is_pending], first[is_pending.nonzero()[0]], miss_rate
        )
        ratios = (channel.min_effect / sizes[:, 0]) ** 2
        least_deficit = screening.compute_first_deficit(miss_rate) / 4
        tests["deficit"] = np.maximum(deficits.max(axis=1), least_deficit) * ratios * ~is_cleared
        tests["delay"] = ((is_pending | is_unexplained) * family.lags[:, 1]).max(axis=1)
        return np.asarray(is_pending | is_unexplained | is_certain)

    def _update_neighbor(
        self, row: int, is_selected: NDArray[np.bool_], is_pending: NDArray[np.bool_]
    ) -> None:
        """Fit the lag and the sizes of one sender's uncleared tests, which `is_selected` marks."""
        channel, sender, tests = self.channel, self.senders[row], self.tests
        neighbor = channel.model.neighbors.pop(sender, None) or Neighbor()
        was_noisy, gains = bool(neighbor.largest_size), self.log_likelihoods[row]
        best = int(gains.argmax()) if gains.max() > max(gains[0], SUSPECT_SCORE**2 / 2) + LAG_PENALTY else 0
        score = self.scores[is_selected, best].max(initial=0.0)
        neighbor.lag, neighbor.size, neighbor.is_slower = None, 0.0, None
        if score > VISIBLE_SCORE:
            is_strong = channel.is_lagged and score > 2 * CERTAIN_SCORE
            if best or is_strong or channel.model.sensor.is_coarse:
                start = Lag(*self.family.lags[best].tolist())
                response = fit_response(channel, self.pool, sender, start, self.probe_count)
                if best or response.log_likelihood > gains[0] + LAG_PENALTY:
                    neighbor.lag = response.lag
                if neighbor.lag or channel.model.sensor.is_coarse:
                    probes = tests["probe"][is_selected]
                    for name, values in zip(("effect", "error", "score"), response[2:], strict=True):
                        tests[name][is_selected] = values[probes]
            is_visible = is_selected & (tests["score"] > VISIBLE_SCORE)
            neighbor.size = float(np.abs(tests["effect"][is_visible]).max(initial=0.0))
            # The sender's other probes have the same lag. Under any other, this response leaks into them.
            is_small = np.abs(tests["effect"]) + 2 * tests["error"] < self.sizes[:, best]
            tests["deficit"][is_selected & ~is_visible & is_small & is_visible.any()] = 0.0
            if neighbor.lag:
                neighbor.is_slower = neighbor.lag.total_seconds > 1.25 * channel.own_lag.total_seconds
            elif gains[1] < gains[0] - LAG_PENALTY / 2:
                neighbor.is_slower = False
        elif (
            is_selected.any()
            and not (is_selected & tests["is_variance"] & (self.spread_scores > CERTAIN_SCORE)).any()
        ):
            # Spikes and level shifts may have absorbed a response. With its lag, it competes with them.
            is_large = is_pending[is_selected] & (
                2 * np.abs(self.effects[is_selected]) > self.sizes[is_selected]
            )
            best = int((self.scores[is_selected] * is_large).max(axis=0).argmax())
            is_strong = (np.abs(self.effects) > 2 * self.sizes)[is_selected, best].any()
            if self.family.factors[best] > 1 or (best and is_strong):
                neighbor.lag = Lag(*self.family.lags[best].tolist())
        spreads = self.spreads[is_selected & (self.spread_scores > CERTAIN_SCORE)]
        neighbor.size = neighbor.size or float(spreads.max(initial=0.0))
        if neighbor != Neighbor():
            channel.model.neighbors[sender] = neighbor
        if (
            neighbor.size
            and not was_noisy
            and (channel.model.noise.is_exposed or neighbor.lag)
            and score > CERTAIN_SCORE
        ):
            channel.model.noise.is_stale = True

    def _mark_suspects(self) -> None:
        tests, model = self.tests, self.channel.model
        is_expected = (self.previous_effects * tests["effect"] > 0) & (tests["failure_count"] == 0)
        tests["is_suspect"] = tests["score"] > np.where(is_expected, SUSPECT_SCORE / 2, SUSPECT_SCORE)
        # A disturbance, or another sender's late response, can imitate a response in one look.
        is_calm = model.noise.disturbance_rate < MIN_RESPONSE_RATE / 2
        for index in (tests["is_suspect"] & ~is_expected).nonzero()[0].tolist():
            sender, probe = tests[index].item()[:2]
            is_plain = not (
                self.is_partial[index]
                or tests["is_variance"][index]
                or model.neighbors.get(sender, Neighbor()).lag
            )
            tests["is_suspect"][index] = (is_calm and is_plain) or self.pool.consistent_counts.get(
                (sender, probe), 0
            ) > 1


def _compute_placebo_factor(scores: FloatArray) -> float:
    """Return by how much the scores of pulses that did not take place exceed their stated variance."""
    if not len(scores):
        return 1.0
    # Neighboring delays overlap, so about an eighth of the scores are independent.
    return max(1.0, float(np.minimum(scores**2, VISIBLE_SCORE**2).mean()) - math.sqrt(16 / len(scores)))
