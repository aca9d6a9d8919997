"""The check of one target's limits against what the fit of its mean drops or explains away.

Within a complete range, a push must not make the level ramp or leave it shifted, and must change neither the
frequency nor the size of the excursions. Each of these parts that the readings do not rule out is measured in
further holds, and added to the curves. An ordinary channel shows none of them, and needs no further hold.
"""

from collections.abc import Mapping, Sequence
from contextlib import suppress

import numpy as np

from vantra.diagnosis.cases import Target, compute_harm
from vantra.diagnosis.corners import find_worst_sides
from vantra.diagnosis.curves import DEVIATION_PROBABILITIES, Curve, Points, Prior, fit_curve, select_points
from vantra.diagnosis.directions import MAX_LEVEL, Direction, find_level, scale_direction
from vantra.diagnosis.excursions import count_exposures, find_side_level, fit_excursion_curves
from vantra.diagnosis.latches import Shift, list_shifts, measure_remainders
from vantra.diagnosis.limits import HARMLESS_FRACTION, MAX_LOST_FRACTION, Limit, compute_allowance
from vantra.diagnosis.outliers import SplitRecording
from vantra.diagnosis.ramps import (
    MAX_SETTLED_FRACTION,
    MIN_SLOPE_SCORE,
    compute_ramp_probability,
    estimate_rates,
    find_harmful_slopes,
    measure_ramp,
)
from vantra.diagnosis.recordings import Recording
from vantra.diagnosis.sustained import (
    CONFIRMED_PROBABILITY,
    MAX_BOUND_LOSS_LEVELS,
    MIN_BOUNDED_HARM,
    SustainedTest,
)
from vantra.experiment.lag import FloatArray, Lag

# Over the hold cap. Daily cycles drift about this fast, so less counts only beside a slow response.
MIN_RAMP_NOISE_UNITS = 8.0
# A ramp is dismissed below the first probability. After the last hold, it counts from the second.
DISMISSED_PROBABILITY, UNDECIDED_PROBABILITY = 0.05, 0.25
MAX_RAMP_CHECK_COUNT = 4
MAX_SIDE_HOLD_COUNT = 16  # For the curve of a rate or of a shift.
# Holds that try to repeat a shift, and twice as many if it has shown in several. Each may start with it.
MAX_SHIFT_CHECK_COUNT = 4
# A day's tolerance is far below the error of any measured rate, so only a standard shape can show a range to
# be harmless. The deviations of `curves.py` therefore need evidence for them.
RATE_DEVIATION_PROBABILITIES = (0.99, 0.007, 0.003)
# Per side. They give about 1,000 pushed and 1,000 neutral readings, which tell a rate of 4% from one of 2%.
MAX_EXCURSION_HOLD_COUNT = 16


class _MissingHoldError(Exception):
    """The next step needs the holds in `requests`."""


class RawCheck:
    """`curves` and `levels`, by side, start as those of `test`. Without `requests`, it has ended."""

    def __init__(
        self,
        target: Target,
        recordings: Sequence[SplitRecording],
        lag: Lag,
        test: SustainedTest,
        max_levels: Mapping[Direction, int],
    ) -> None:
        self.curves, self.levels = dict(test.curves), dict(test.levels)
        self.requests: list[tuple[Direction, ...]] = []  # The pushes of each hold. A single one starts late.
        self.horizon_seconds: float | None = None  # Of a level, whose curves are the change over that time.
        self.push_seconds: list[float] = []  # Of the holds that have measured a level's rates.
        self.has_excursion_harm = False
        self.is_conclusive = True
        self._target, self._lag, self._max_levels = target, lag, max_levels
        self._recordings, self._has_slow_part = recordings, test.slow_lag is not None
        self._sustained = [x.recording for x in recordings if x.recording.is_sustained]
        self._own_recordings = [x for x in self._sustained if x.tokens[0] > test.last_token]
        self._rng = np.random.default_rng(0)
        with suppress(_MissingHoldError):
            shifts = list_shifts(target, recordings)
            if target.horizon_seconds or self._confirm_ramp(shifts):
                # The rates replace the slow parts of the sustained test, which assumes that they settle.
                self.curves, self.levels = dict(test.short_curves), dict(test.short_levels)
                self._add_rates()
            else:
                self._add_shifts(shifts)
            self._add_excursions()

    def _count_holds(self, push: Direction) -> int:
        return sum(x.pushes == [push] for x in self._own_recordings)

    def _select_recordings(self, push: Direction) -> list[Recording]:
        return [x for x in self._sustained if x.pushes == [push]]

    def _request_holds(self, pushes: Sequence[Direction]) -> None:
        if pushes:
            self.requests = [(push,) for push in pushes]
            raise _MissingHoldError

    def _confirm_ramp(self, shifts: Sequence[Shift]) -> bool:
        """A harmful slope at the end of a push may be drift, the rest of a slow part, or a ramp."""
        target, sustained_pushes = self._target, {x.pushes[-1] for x in self._sustained}
        is_slow = self._lag.time_constant > MAX_SETTLED_FRACTION * target.max_hold_seconds
        harms = find_worst_sides(target.goal, self.curves, MAX_LEVEL) if is_slow else {}
        extremes = {scale_direction(x, self._max_levels[x]) for x in harms if harms[x] > MIN_BOUNDED_HARM}
        unsettled = sorted(x for x in extremes - sustained_pushes if x)
        self._request_holds(
            [x for x in unsettled if self._compute_ramp_probability(x) > DISMISSED_PROBABILITY]
        )
        # Under short pulses, a fast ramp looks like shifts.
        extremes = {
            scale_direction(x, y)
            for x, y in self._max_levels.items()
            if any(find_level(x, z.push) for z in shifts)
        }
        self._request_holds(sorted(x for x in extremes - sustained_pushes if x))
        min_rate = MIN_RAMP_NOISE_UNITS * target.summary.noise_unit / target.max_hold_seconds
        for push, rate in find_harmful_slopes(target, self._sustained, self._lag).items():
            if (is_slow or self._has_slow_part or abs(rate) > min_rate) and self._test_ramp(push, rate):
                return True
        return False

    def _test_ramp(self, push: Direction, final_rate: float) -> bool:
        """Drift has `final_rate` before the push too, and a slow part is curved."""
        if (probability := self._compute_ramp_probability(push)) < DISMISSED_PROBABILITY:
            return False
        count, is_significant = self._count_holds(push), False
        if count and (slope := measure_ramp(self._target, self._select_recordings(push), self._lag)):
            if slope.rate / final_rate < 0.5:
                return False
            is_significant = abs(slope.rate) > MIN_SLOPE_SCORE * slope.error
        if count < MAX_RAMP_CHECK_COUNT and not (is_significant and probability > CONFIRMED_PROBABILITY):
            self._request_holds([push])
        return is_significant and probability > UNDECIDED_PROBABILITY

    def _compute_ramp_probability(self, push: Direction) -> float:
        recordings = [x.recording for x in self._recordings if x.recording.pushes[0] == push]
        return compute_ramp_probability(self._target, recordings, self._lag)

    def _add_rates(self) -> None:
        """Measure the rate on each side, and add the change that it makes over the horizon."""
        target = self._target
        self.horizon_seconds = horizon = target.convert_to_level().horizon_seconds or 0.0
        extremes = {x: scale_direction(x, level) for x, level in self._max_levels.items() if level}
        self._request_holds([x for x in extremes.values() if not self._count_holds(x)])
        self.push_seconds = [x.edges[-1][1] - x.edges[-1][0] for x in self._own_recordings]
        rates = estimate_rates(target, (x for x in self._sustained if len(x.pushes) == 1), self._lag)
        points = {side: select_points(rates, side, target.tolerance / horizon) for side in extremes}
        if not all(len(x.levels) for x in points.values()):
            self.is_conclusive = False
            return
        self._request_holds(self._add_parts(points, RATE_DEVIATION_PROBABILITIES))

    def _add_parts(
        self, points: Mapping[Direction, Points], deviation_probabilities: Sequence[float]
    ) -> list[Direction]:
        """Add a curve through each side's `points`. Return the pushes that would locate the limits better."""
        target, pushes = self._target, []
        size = max([1.0, *(float(np.abs(x.effects).max()) for x in points.values())])
        for side, side_points in points.items():
            part = fit_curve(side_points, Prior(size), self._rng, deviation_probabilities)
            effects = side_points.effects + self.curves[side].compute_medians()[side_points.levels]
            samples = self._add_samples(side, part.samples)
            self.curves[side] = Curve(side_points._replace(effects=effects), samples, part.shape_indexes)
        for side, side_points in points.items():
            # `Limit` takes the noise unit for the error of one further measurement.
            error = target.tolerance * float(np.sqrt(np.median(np.diag(side_points.covariance))))
            part_target = target._replace(summary=target.summary._replace(noise_unit=error))
            limit = self._find_limit(side, self.curves, part_target)
            if limit.level < self.levels[side] and self._count_side_holds(side) < MAX_SIDE_HOLD_COUNT:
                pushes += [push for _, push in limit.rank_pushes([part_target], 1)]
            self.levels[side] = min(self.levels[side], limit.level)
        return pushes

    def _add_shifts(self, shifts: Sequence[Shift]) -> None:
        """Push to a candidate limit, and then to the extreme, whose shift shows that one was possible."""
        recordings = [x for x in self._recordings if x.recording in self._own_recordings]
        for side, max_level in self._max_levels.items():
            levels = {x.token: level for x in shifts if (level := find_side_level(side, x.push))}
            extreme, hold_count = scale_direction(side, max_level), self._count_side_holds(side)
            if not (levels and extreme):
                continue
            points = measure_remainders(self._target, recordings, side)
            if len(points.levels):
                pushes = self._add_parts({side: points}, DEVIATION_PROBABILITIES)
            elif hold_count < MAX_SHIFT_CHECK_COUNT * min(len(levels), 2):
                pushes = [scale_direction(side, max(self.levels[side] // 2, 1))]
            else:
                # An unrelated shift can coincide with a pulse, but hardly in several holds.
                pushes, single_levels = [], {x.token: y for x in shifts if (y := find_level(side, x.push))}
                if len(single_levels) > 1:
                    self.levels[side], self.is_conclusive = (
                        min(self.levels[side], min(single_levels.values()) - 1),
                        False,
                    )
            if pushes:
                self.requests = [tuple(dict.fromkeys((pushes[0], extreme)))]
                raise _MissingHoldError

    def _count_side_holds(self, side: Direction) -> int:
        return sum(bool(find_level(side, x.pushes[-1])) for x in self._own_recordings)

    def _add_excursions(self) -> None:
        """Narrow a side on which the push changes the excursions. An undecided side is inconclusive."""
        exposures = count_exposures(self._target, self._recordings)
        if not any(len(x.sizes) for x in exposures.values()):
            return
        parts = fit_excursion_curves(exposures, self.curves, self._rng)
        curves = {
            x: y._replace(samples=self._add_samples(x, parts[x].samples)) for x, y in self.curves.items()
        }
        pushes, open_sides = [], []
        for side, level in self.levels.items():
            limit = self._find_limit(side, curves, self._target)
            has_response = parts[side].has_response
            safe_level = min(limit.compute_expected_level(), level) if has_response else level
            max_loss = min(MAX_BOUND_LOSS_LEVELS, 1 + MAX_LOST_FRACTION * safe_level)
            # A side that needs no limit should get none.
            if safe_level - limit.level > max_loss * (safe_level < self._max_levels[side]):
                next_level = (
                    safe_level if has_response else self._find_riskiest_level(parts[side].samples, level)
                )
                pushes.append(scale_direction(side, next_level))
                open_sides += [side] * (not has_response)
            if side not in open_sides or parts[side].response_probability > 0.5:
                self.levels[side] = min(level, limit.level)
            if has_response:
                self.curves[side] = curves[side]
                self.has_excursion_harm |= limit.level < level
        self.is_conclusive &= not open_sides
        rate_count = MAX_SIDE_HOLD_COUNT * len(self.curves) * bool(self.horizon_seconds)
        if len(self._own_recordings) < MAX_EXCURSION_HOLD_COUNT * max(len(pushes), 1) + rate_count:
            self._request_holds(sorted(pushes, key=self._count_holds))

    def _find_riskiest_level(self, samples: FloatArray, max_level: int) -> int:
        """Return the last level with most of the largest expected harm, which also tests those below it."""
        harms = compute_harm(self._target.goal, samples[:, : max_level + 1]).clip(0, 1).mean(axis=0)
        return int(np.flatnonzero(harms >= HARMLESS_FRACTION * harms.max())[-1])

    def _add_samples(self, side: Direction, samples: FloatArray) -> FloatArray:
        """A part counts where it adds harm, because a trial that is short or has no excursion lacks it."""
        goal, known = self._target.goal, self.curves[side].samples
        return np.where(
            compute_harm(goal, known + samples) > compute_harm(goal, known), known + samples, known
        )

    def _find_limit(self, side: Direction, curves: Mapping[Direction, Curve], target: Target) -> Limit:
        harms = find_worst_sides(target.goal, curves, MAX_LEVEL)
        allowances = {target: compute_allowance(np.array([*harms.values()]))}
        return Limit(side, {target: curves[side]}, allowances, self._max_levels[side])
