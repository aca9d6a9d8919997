"""The last stage of a diagnosis, for one target: pushes that are as long as the hold cap allows.

1. Sustain each corner that harms the target. A short pulse far beyond it comes first in the same hold,
   because a slow part shows there long before it exceeds the noise at the limit.
2. While a slow part is plausible, or one that is not ruled out would move a limit far, sustain that short
   pulse's push.
3. If that confirms it, sustain each side alone, add the slow part to its curve, and sustain the new corners.
4. Repeat a check that is above the tolerance. If it fails, shrink its corner and check that.
5. Narrow the limits for the multiples of the short pulses' harm that the readings do not rule out.
6. On a weak side, short pulses do too little harm for that. Sustain those sides at their limits until their
   harm is known to be within the margin. Otherwise go to step 3, or narrow their limits.
7. Check the final limits, unless their check was the last hold.

Each step uses only the recordings that the steps up to it ask for. So a later recording never changes an
earlier step, and the limits that a check has passed can only shrink.
"""

from collections.abc import Hashable, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from vantra.diagnosis.cases import Case, Target, compute_harm
from vantra.diagnosis.corners import (
    build_corner,
    find_masking_sides,
    find_worst_sides,
    group_sides,
    list_harmful_orthants,
    scale_levels,
)
from vantra.diagnosis.curves import SAMPLE_COUNT, Curve, Prior, fit_curve, select_points
from vantra.diagnosis.directions import MAX_LEVEL, Direction, scale_direction, split_sides
from vantra.diagnosis.limits import (
    CHECK_STANDARD_ERRORS,
    EXCEEDANCE_PROBABILITIES,
    HARMLESS_FRACTION,
    MAX_LOST_FRACTION,
    Limit,
    compute_allowance,
    exceeds_tolerance,
    find_steady_level,
    is_check_ambiguous,
)
from vantra.diagnosis.recordings import Recording
from vantra.diagnosis.slow_parts import SustainedEstimates, estimate_sustained_effects, sample_weak_effects
from vantra.experiment.lag import FloatArray, Lag

# The probabilities of a slow part at which it costs one more hold, and at which it is measured in full.
PLAUSIBLE_PROBABILITY = 0.1
CONFIRMED_PROBABILITY = 0.9
MAX_CONFIRMATION_COUNT = 3
MAX_BOUNDING_COUNT = 6  # With the confirmations. Six holds leave 40% of the error of one.
# A check fails without a repetition only if it also would with this multiple of its error.
REPEAT_ERROR_FACTOR = 2.0
MAX_ATTEMPT_COUNT = 3  # Holds whose readings give no estimate of one push.
MAX_REFINEMENT_COUNT = 3  # Per side.
MAX_REDUCTION_COUNT = 4
MIN_REDUCTION_FACTOR = 0.25
# In tolerances. A smaller response does not measure the steady-state gain, so the prior alone would narrow
# its side. See journal/sustained-checks.md.
MIN_BOUNDED_HARM = 1.0
# Of 1.25 tolerances within a limit, on a side with a confirmed slow part. Its few noisy points favor a shape
# that starts late more often than their posterior says, so this is below a limit's usual probability.
FITTED_EXCEEDANCE_PROBABILITY = 0.015
# The same under the steady-state gain: as much again for a slow part as for the curve's error.
STEADY_EXCEEDANCE_PROBABILITY = 0.05
# A limit is located to this many levels, or to `MAX_LOST_FRACTION` of itself. A slow part that could move it
# further needs more holds.
MAX_BOUND_LOSS_LEVELS = 7
# The numbers of holds after which a push on weak sides is assessed. The last leaves an error of about a fifth
# of the margin at a tolerance of 2 noise units.
WEAK_HOLD_COUNTS = (1, 2, 3, 4, 6, 8, 12)
# Of a harm beyond the margin, at which that push passes. Each assessment is another chance to pass, so this
# is below a limit's usual probability. After the last one, it passes unless the harm is plausible.
WEAK_EXCEEDANCE_PROBABILITY = 0.008


class FitCache:
    """Each assessment repeats the steps of the one before. With their fits, it computes only the new ones."""

    def __init__(self) -> None:
        self.estimates: dict[Hashable, SustainedEstimates] = {}
        self.weak_effects: dict[Hashable, FloatArray | None] = {}


class SustainedResult(NamedTuple):
    push: Direction
    seconds: float
    effect: float
    error: float


class _MissingResultError(Exception):
    """The next step needs a push that has no estimate."""


def _is_slow_part_plausible(estimates: SustainedEstimates) -> bool:
    """One that is more probable than not may also do harm on a side that no corner has."""
    return estimates.risk > PLAUSIBLE_PROBABILITY or estimates.slow_probability > 0.5


def find_strong_push(
    corner: Direction, curves: Mapping[Target, Mapping[Direction, Curve]], max_level: int
) -> Direction:
    """Return the harmful sides of `corner`, each at the last level that has most of its harm."""
    levels: dict[Direction, int] = {}
    for target, target_curves in curves.items():
        corner_curves = {side: target_curves[side] for side in split_sides(corner)}
        for side in find_worst_sides(target.goal, corner_curves, max_level):
            harms = compute_harm(target.goal, corner_curves[side].compute_medians()[: max_level + 1])
            levels.setdefault(side, int(np.flatnonzero(harms >= harms.max() / 2)[-1]))
    return sum((scale_direction(*item) for item in sorted(levels.items())), ())


class SustainedTest:
    """`curves` and `levels`, by side, start as those of short pulses. Without `requests`, it has ended."""

    def __init__(
        self,
        case: Case,
        target: Target,
        recordings: Sequence[Recording],
        lag: Lag,
        curves: Mapping[Direction, Curve],
        levels: Mapping[Direction, int],
        max_levels: Mapping[Direction, int],
        strong_pushes: Mapping[Direction, Direction],
        fits: FitCache,
    ) -> None:
        """`strong_pushes` has the corners to check, each with the short pulse before it."""
        self.curves, self.levels = dict(curves), dict(levels)
        self.requests: list[tuple[Direction, ...]] = []  # The pushes of each hold, the sustained one last.
        self.results: dict[Direction, SustainedResult] = {}  # Of the corners, in the order of their checks.
        self.slow_lag: Lag | None = None
        # By side: up to here, a slow part that the curve lacks keeps the harm within the margin of a limit.
        self.steady_levels: dict[Direction, int] = {}
        self.has_passed = False
        self.last_token = 0  # Of the recordings in use.
        self._case, self._target, self._lag = case, target, lag
        self.short_curves, self._max_levels = curves, max_levels
        self._max_level = max(max_levels.values(), default=0)
        self.short_levels, self._corners = levels, set(strong_pushes)
        self._holds = [(x, corner) if x and x != corner else (corner,) for corner, x in strong_pushes.items()]
        self._recordings = [x for x in recordings if x.is_sustained]
        self._short_recordings = [x for x in recordings if not x.is_sustained]
        self._counts: dict[Direction, int] = {}  # How many recordings of each sustained push are in use.
        self._fits = fits
        self._refining_pushes: set[Direction] = set()  # Points on the curve of a slow part.
        self._rng = np.random.default_rng(0)
        if target.horizon_seconds:  # A level does not settle, so `raw_check.py` sustains its pushes.
            return
        with suppress(_MissingResultError):
            orthants = [sum(split_sides(corner), ()) for corner in strong_pushes]
            is_slow = bool(self._holds) and self._confirm_slow_part(self._holds)
            self.has_passed = self._verify_limits(orthants, is_slow)

    def needs_precision(self, pushes: tuple[Direction, ...]) -> bool:
        """Return whether the requested hold only refines an estimate, so that it need not be the longest."""
        return pushes[-1] in self._refining_pushes or any(x.pushes == [*pushes] for x in self._recordings)

    def _verify_limits(self, orthants: list[Direction], is_slow: bool) -> bool:
        """Run steps 3 to 7, and return whether the last check has passed."""
        if is_slow:
            self._fit_slow_parts()
            harmful_orthants = list_harmful_orthants(self._case, {self._target: self.curves}, self._max_level)
            orthants = [*orthants, *harmful_orthants]
        if not self._check_limits(orthants):
            return False
        if self._counts:
            self._bound_slow_part()
        weak_pushes = self._list_weak_pushes(is_slow)
        for push in weak_pushes:
            if self._bound_weak_sides(push, is_slow):
                return self._verify_limits(orthants, True)
        corners = self._list_corners(orthants)
        if corners and not is_slow and self._corners == set(corners) != {*self._counts, *weak_pushes}:
            self._measure_pushes(self._holds, 1 + max(self._counts[corner] for corner in corners))
        return self._check_limits(orthants)

    def _confirm_slow_part(self, holds: Sequence[tuple[Direction, ...]]) -> bool:
        estimates = self._measure_corners(holds)
        for count in range(1, MAX_BOUNDING_COUNT + 1):
            is_plausible = count <= MAX_CONFIRMATION_COUNT and _is_slow_part_plausible(estimates)
            if not (is_plausible or self._is_bound_imprecise(estimates.slow_gains)):
                break
            for push, *corner in holds:
                estimates = self._measure_pushes([(push,)], count if corner else count + 1)
            if estimates.slow_probability > CONFIRMED_PROBABILITY:
                return True
        return _is_slow_part_plausible(estimates)

    def _fit_slow_parts(self) -> None:
        extremes = {x: push for x, level in self._max_levels.items() if (push := scale_direction(x, level))}
        estimates = self._measure_pushes([(push,) for push in extremes.values()])
        for count in range(MAX_REFINEMENT_COUNT + 1):
            for side in extremes:
                self._fit_slow_part(side, estimates)
            allowances = {self._target: self._compute_allowance(self.curves)}
            limits = [
                Limit(side, {self._target: curve}, allowances, self._max_levels[side])
                for side, curve in self.curves.items()
                if curve is not self.short_curves[side]
            ]
            pushes = [push for limit in limits for _, push in limit.rank_pushes([self._target], 1)]
            if not (pushes := [x for x in pushes if x not in self._counts]) or count == MAX_REFINEMENT_COUNT:
                break
            self._refining_pushes.update(pushes)
            estimates = self._measure_pushes([(push,) for push in pushes])
        self._lower_levels({limit.direction: limit.level for limit in limits})

    def _fit_slow_part(self, side: Direction, estimates: SustainedEstimates) -> None:
        """A slow part counts where it adds harm. Short trials still have the response of short pulses."""
        target, short = self._target, self.short_curves[side]
        points = select_points(estimates.totals, side, target.tolerance)
        expected = short.compute_medians()[points.levels]
        harms, errors = compute_harm(target.goal, points.effects), np.sqrt(np.diag(points.covariance))
        excesses = harms - compute_harm(target.goal, expected).clip(0)
        self.curves[side] = short
        if ((excesses > errors) & (harms > CHECK_STANDARD_ERRORS * errors)).any():
            prior = Prior(1.0, CONFIRMED_PROBABILITY, error=max(float(excesses.max()), 1.0))
            slow = fit_curve(points._replace(effects=points.effects - expected), prior, self._rng)
            totals = short.samples + slow.samples
            is_worse = compute_harm(target.goal, totals) > compute_harm(target.goal, short.samples)
            shape_indexes = (slow if excesses.max() > np.abs(expected).max() else short).shape_indexes
            self.curves[side] = Curve(points, np.where(is_worse, totals, short.samples), shape_indexes)
            self.slow_lag = estimates.slow_lag

    def _bound_slow_part(self) -> None:
        gains = self._estimate_effects().gains
        self.steady_levels = self._find_steady_levels(gains, STEADY_EXCEEDANCE_PROBABILITY)
        self._lower_levels(self.steady_levels)
        allowance = self._compute_allowance(self.curves)
        for side, curve in self.curves.items():
            if curve is not self.short_curves[side]:
                harms = compute_harm(self._target.goal, curve.samples[:, : self._max_levels[side] + 1])
                self._lower_levels(
                    {side: find_steady_level(harms / allowance, FITTED_EXCEEDANCE_PROBABILITY)}
                )

    def _list_weak_pushes(self, is_slow: bool) -> list[Direction]:
        """Return pushes to the short pulses' limits on the sides that have no bound yet.

        A side that helps is pushed alone, because it could offset the harm of another.
        """
        if self._target.moment == "variance":  # Its estimates have no slow part.
            return []
        if not is_slow and self._target.is_declared_lag_covered(self._lag):
            return []
        helpful_sides = find_masking_sides({self._target: self.short_curves}, self.short_levels)
        sides = [
            side
            for side, curve in self.short_curves.items()
            if self.levels[side] and self.curves[side] is curve
            if side not in self.steady_levels
        ]
        weak_sides = [x for x in sides if x not in helpful_sides]
        groups = weak_sides if is_slow else group_sides(self._case, weak_sides)
        return [
            build_corner(x, self.short_levels)
            for x in (*groups, *(side for side in sides if side in helpful_sides))
        ]

    def _bound_weak_sides(self, push: Direction, is_slow: bool) -> bool:
        """Return True, with unchanged limits, if `push` confirms a slow part and `is_slow` is not set."""
        for count in WEAK_HOLD_COUNTS:
            if len(recordings := self._use_recordings(push, count)) < count:
                self.requests = [(push,)]
                raise _MissingResultError
            if (effects := self._sample_weak_effects(recordings)) is None:
                if count >= MAX_ATTEMPT_COUNT:
                    raise _MissingResultError
                continue
            harms = compute_harm(self._target.goal, effects)
            risk = np.mean(harms > max(EXCEEDANCE_PROBABILITIES))
            if risk <= WEAK_EXCEEDANCE_PROBABILITY:
                return False
            if risk > CONFIRMED_PROBABILITY and not is_slow:
                self._counts[push] = max(self._counts.get(push, 0), count)
                return True
        if risk > PLAUSIBLE_PROBABILITY:
            level = find_steady_level(
                np.outer(harms, np.linspace(0, 1, MAX_LEVEL + 1)), WEAK_EXCEEDANCE_PROBABILITY
            )
            self.steady_levels |= scale_levels(push, level)
            self._lower_levels(self.steady_levels)
        return False

    def _is_bound_imprecise(self, gains: FloatArray) -> bool:
        """A gain that may be negative would turn the helpful sides into harmful ones."""
        probability = min(EXCEEDANCE_PROBABILITIES.values())
        levels = self._find_steady_levels(gains, probability)
        if levels and np.quantile(gains, probability) < 0:
            return True
        return any(
            self.levels[side] - level > max(MAX_BOUND_LOSS_LEVELS, MAX_LOST_FRACTION * self.levels[side])
            for side, level in levels.items()
        )

    def _find_steady_levels(self, gains: FloatArray, probability: float) -> dict[Direction, int]:
        """Return the limits of the short pulses' curves times the steady-state gain."""
        goal, allowance, levels = self._target.goal, self._compute_allowance(self.short_curves), {}
        for side, curve in self.short_curves.items():
            harms = compute_harm(goal, curve.samples[:, : self._max_levels[side] + 1]) / allowance
            if np.median(harms.max(axis=1)) > MIN_BOUNDED_HARM:
                # Short trials still have the response of short pulses.
                steady_harms = np.maximum(gains, 1.0)[:, None] * harms
                levels[side] = find_steady_level(steady_harms, probability)
        return levels

    def _compute_allowance(self, curves: Mapping[Direction, Curve]) -> float:
        return compute_allowance(
            np.array([*find_worst_sides(self._target.goal, curves, self._max_level).values()])
        )

    def _check_limits(self, orthants: Sequence[Direction]) -> bool:
        """The first reduction of a corner spares the parameters that do no harm by themselves."""
        harmful_sides = find_worst_sides(self._target.goal, self.curves, self._max_level)
        for count in range(MAX_REDUCTION_COUNT + 1):
            if not (failures := self._list_failures(self._list_corners(orthants))):
                return True
            for result in failures:
                factor = HARMLESS_FRACTION * self._target.tolerance / (abs(result.effect) + result.error)
                levels = scale_levels(result.push, int(MAX_LEVEL * max(factor, MIN_REDUCTION_FACTOR)))
                harmful_levels = {x: level for x, level in levels.items() if x in harmful_sides and not count}
                self._lower_levels(harmful_levels or levels)
        return False

    def _list_corners(self, orthants: Sequence[Direction]) -> list[Direction]:
        return list(dict.fromkeys(filter(None, (build_corner(x, self.levels) for x in orthants))))

    def _lower_levels(self, levels: Mapping[Direction, int]) -> None:
        self.levels |= {side: min(level, self.levels[side]) for side, level in levels.items()}

    def _list_failures(self, corners: Sequence[Direction]) -> list[SustainedResult]:
        """Check each of `corners`. One above the tolerance is repeated, unless it is far above."""
        holds = [(corner,) for corner in corners]
        self._measure_corners(holds)
        for result in [self.results[corner] for corner in corners]:
            if is_check_ambiguous(self._target, result.effect, REPEAT_ERROR_FACTOR * result.error):
                self._measure_pushes([(result.push,)], 2)
        self._measure_corners(holds)
        results = (self.results[corner] for corner in corners)
        return [x for x in results if exceeds_tolerance(self._target, x.effect, x.error)]

    def _measure_corners(self, holds: Sequence[tuple[Direction, ...]]) -> SustainedEstimates:
        estimates = self._measure_pushes(holds)
        for *_, corner in holds:
            seconds = max(x.edges[-1][1] - x.edges[-1][0] for x in self._select_recordings(corner))
            self.results[corner] = SustainedResult(corner, seconds, *estimates.totals.get_results()[corner])
        return estimates

    def _measure_pushes(self, holds: Sequence[tuple[Direction, ...]], count: int = 1) -> SustainedEstimates:
        """Use `count` recordings of each hold. Raises `_MissingResultError`, with or without `requests`."""
        for attempt in range(MAX_ATTEMPT_COUNT):
            self._counts |= {x[-1]: max(self._counts.get(x[-1], 0), count + attempt) for x in holds}
            self.requests = [x for x in holds if len(self._select_recordings(x[-1])) < self._counts[x[-1]]]
            if self.requests:
                break
            estimates = self._estimate_effects()
            if not (holds := [x for x in holds if x[-1] not in estimates.totals.pushes]):
                return estimates
        raise _MissingResultError

    def _estimate_effects(self) -> SustainedEstimates:
        target, short_recordings = self._target, self._short_recordings
        recordings = [x for item in self._counts.items() for x in self._use_recordings(*item)]
        curve_sums = [float(x.samples.sum()) for x in self.short_curves.values()]
        key = (self._build_key([*recordings, *short_recordings]), frozenset(self._corners), *curve_sums)
        if key not in self._fits.estimates:
            self._fits.estimates[key] = estimate_sustained_effects(
                target, recordings, short_recordings, self._lag, self._sample_effects, self._corners
            )
        return self._fits.estimates[key]

    def _sample_weak_effects(self, recordings: Sequence[Recording]) -> FloatArray | None:
        if (key := self._build_key(recordings)) not in self._fits.weak_effects:
            self._fits.weak_effects[key] = sample_weak_effects(self._target, recordings, self._lag)
        return self._fits.weak_effects[key]

    def _build_key(self, recordings: Sequence[Recording]) -> Hashable:
        """A later recording can show that readings of an earlier one are error codes or excursions."""
        channel = self._target.channel.id
        return self._target, self._lag, *((x.tokens[0], sum(x.series[channel].times)) for x in recordings)

    def _use_recordings(self, push: Direction, count: int) -> list[Recording]:
        recordings = self._select_recordings(push)[:count]
        self.last_token = max([self.last_token, *(x.tokens[0] for x in recordings)])
        return recordings

    def _select_recordings(self, push: Direction) -> list[Recording]:
        return [recording for recording in self._recordings if recording.pushes[-1] == push]

    def _sample_effects(self, push: Direction) -> FloatArray:
        """Return samples of the effect that the curves of short pulses predict."""
        samples = [self.short_curves[side].samples[:, x] for side, x in scale_levels(push, MAX_LEVEL).items()]
        return self._target.tolerance * sum(samples, np.zeros(SAMPLE_COUNT))
