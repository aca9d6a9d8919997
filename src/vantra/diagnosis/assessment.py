"""A sender's limits, and the measurements that they still need: a pure function of its recordings.

1. Scan every side of every parameter at fixed levels.
2. Measure where the limits are uncertain.
3. Push the parameters to their limits together, in every combination of two parameters' sides, without a
   third that helps. If a corner exceeds a tolerance, measure its harmful sides alone again. If it still
   does, narrow those sides by a small excess. With a larger one, it is treated like a side, and its limit
   scales all of its parameters.
4. If a harm of the verdict has not shown, it may be slower than expected: repeat it with longer pulses.
5. Sustain a push at the limits, as `sustained.py` describes.
6. Check the limits against what those fits leave out, as `raw_check.py` describes.
"""

import itertools
import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from enum import Enum
from typing import NamedTuple

import numpy as np

from vantra.detection.model.kalman import MEDIAN_DEVIATION
from vantra.diagnosis.cases import Case, Target, compute_harm
from vantra.diagnosis.corners import (
    build_corner,
    find_masking_sides,
    find_worst_sides,
    list_covering_orthants,
    list_harmful_orthants,
    offset_excess,
    scale_levels,
)
from vantra.diagnosis.counters import unwrap_counters
from vantra.diagnosis.curves import Curve, Prior, fit_curve, select_points
from vantra.diagnosis.directions import MAX_LEVEL, Direction, find_level, scale_direction, split_sides
from vantra.diagnosis.error_codes import remove_error_codes
from vantra.diagnosis.limits import (
    CHECK_STANDARD_ERRORS,
    MIN_EXCESS_FRACTION,
    Limit,
    compute_allowance,
    exceeds_tolerance,
    may_exceed_margin,
)
from vantra.diagnosis.outliers import MIN_EXCURSION_SCORE, SplitRecording, add_error_codes, split_recordings
from vantra.diagnosis.raw_check import RawCheck
from vantra.diagnosis.recordings import Recording
from vantra.diagnosis.regression import Estimates, estimate_effects
from vantra.diagnosis.sustained import FitCache, SustainedTest, find_strong_push
from vantra.experiment.lag import Lag
from vantra.protocol.verdicts import Effect

# A side is scanned at as many levels as single pulses can tell apart, within these bounds.
SCAN_STEP_NOISE_UNITS = 2.5
MIN_SCAN_COUNT = 3
MAX_SCAN_COUNT = 8
REFINEMENT_PULSE_COUNT = 16
MIN_REFINEMENT_PULSE_COUNT = 6
# A short pulse costs a thirtieth of a sustained hold, so pulses locate a limit four times as precisely.
PULSE_LOSS_FACTOR = 0.25
MAX_CORRECTED_UNIT_FRACTION = 0.6  # Three standard errors of one sustained hold's estimate below 1.
MIN_PULSE_GAIN = 6.0  # The expected reduction of a limit's variance, in squared levels.
# A corner gets the first number of pulses, and each further one until its check fails or bounds its harm.
# At the default tolerance, the last makes a check fail from the margin of a limit on.
CHECK_PULSE_COUNTS = (2, 6, 14, 24, 48)
# Before a failed corner shrinks, each harmful side needs this many pulses within this fraction of its limit.
VERIFICATION_PULSE_COUNT, NEARBY_LEVEL_FRACTION = 6, 0.2
# Per target, for single pushes and again for joint ones.
MAX_REFINEMENT_COUNT = 6
# The trials by which successive searches for a harm extend the time constant. The last is that of C2.
SLOW_SEARCH_TRIALS = (4, 12, 40)
# Of the spread at a push, for the weight of its readings. Too much weight costs more than too little.
SPREAD_QUANTILE = 0.9
# Of a joint probe's harm. It is below the fraction from which a result is inconclusive.
UNEXPLAINED_FRACTION = MIN_EXCESS_FRACTION / 2


class Placement(Enum):
    """The start and the end of a single sustained push, as fractions of its hold and within its margins."""

    LONGEST = 0.0, 1.0  # It shows the latest response.
    # The neutral phases measure the drift, so for a slow part one such hold is worth three of the longest.
    CENTERED = 1 / 6, 3 / 4
    LATE = 2 / 5, 1.0  # For a rate, which the readings after the push do not measure.


class PushRequest(NamedTuple):
    pushes: list[Direction]  # The most useful first.
    lags: dict[Target, Lag]  # Of the targets that must record them.
    is_sustained: bool = False  # Only the last push is sustained. The others precede it if they fit.
    cap_fraction: float = 1.0  # Of the hold cap, for a sustained push.
    placement: Placement = Placement.LONGEST  # Of a sustained push.


def split_by_lag(lags: Mapping[Target, Lag]) -> list[dict[Target, Lag]]:
    """Separate the fast targets from the slow ones, if that holds less than common long pulses."""

    def compute_pulse_seconds(target: Target) -> float:
        return target.trial_seconds + 2 * lags[target].time_constant

    def compute_cost(group: list[Target]) -> float:
        loops = {loop_id for x in group for loop_id in (x.receiver, *x.neighbors)}
        return (1 + len(loops)) * max(map(compute_pulse_seconds, group), default=0.0)

    targets = sorted(lags, key=compute_pulse_seconds)
    splits = ((targets[:index], targets[index:]) for index in range(len(targets) + 1))
    groups = min(splits, key=lambda split: sum(map(compute_cost, split)))
    return [{target: lags[target] for target in group} for group in groups if group]


def list_scan_pushes(case: Case, max_level: int) -> list[Direction]:
    counts = dict.fromkeys(case.sides, MIN_SCAN_COUNT)
    for target, side in itertools.product(case.targets, case.sides):
        harm = target.tolerance * compute_harm(target.goal, np.array(_build_prior(case, target, side).effect))
        count = math.ceil(harm / (SCAN_STEP_NOISE_UNITS * target.summary.noise_unit))
        counts[side] = max(counts[side], min(count, MAX_SCAN_COUNT))
    return [
        scale_direction(side, math.ceil(max_level * (index + 1) / count))
        for side, count in counts.items()
        for index in range(count)
    ]


def _build_prior(case: Case, target: Target, side: Direction) -> Prior:
    """Attribute the effect of the smallest probe that includes `side` to one of that probe's parameters."""
    size = target.compute_size()
    probes = {x: set(case.probes[x.probe_index]) for x in target.effects}
    candidates = [
        effect
        for effect, probe in probes.items()
        if side[0] in probe and not any(other < probe for other in probes.values())
    ]
    if not candidates:
        return Prior(size)
    effect = min(candidates, key=lambda effect: len(probes[effect]))
    # The sweep selected the effect for its size, and may have measured it from another neutral.
    error = math.hypot(1.5 * effect.effect_error, 0.1 * effect.effect) / target.tolerance
    level = round(MAX_LEVEL * target.verdict_amplitude)
    return Prior(size, 0.9 / len(probes[effect]), level, effect.effect / target.tolerance, error)


def _measure_noise(target: Target, recordings: Iterable[Recording]) -> float:
    """Second differences leave out a transient, and their median the edges of a sustained push."""
    parts = [np.diff(x.series[target.channel.id].values, 2) for x in recordings]
    changes = np.abs(np.concatenate([np.empty(0), *parts]))
    return float(np.median(changes)) / MEDIAN_DEVIATION / math.sqrt(6) if len(changes) else 0.0


def _correct_noise_unit(case: Case, target: Target, recordings: Sequence[Recording]) -> Target:
    """The noise unit behind a provisional verdict rests on few readings, and so does a default tolerance."""
    summary, channel = target.summary, target.channel
    if not any(x.receiver == target.receiver and x.is_provisional for x in case.verdicts):
        return target
    sustained = [
        x for x in recordings if x.is_sustained and x.receiver == target.receiver and channel.id in x.series
    ]
    unit = _measure_noise(target, sustained[:1])  # A later hold must not change the earlier steps again.
    if not 0 < unit < MAX_CORRECTED_UNIT_FRACTION * summary.noise_unit:
        return target
    min_effect = channel.min_effect_absolute or summary.min_effect * unit / summary.noise_unit
    return target._replace(
        summary=summary._replace(noise_unit=unit, min_effect=min_effect),
        tolerance=min_effect if target.tolerance == summary.min_effect else target.tolerance,
    )


class Assessment:
    """`requests` are alternatives, the most urgent first. Without any, the diagnosis is complete."""

    def __init__(
        self,
        case: Case,
        recordings: Sequence[Recording],
        amplitude: float,
        abandoned: Collection[str] = (),
        fits: FitCache | None = None,
    ) -> None:
        """No push exceeds `amplitude`, and the receivers in `abandoned` are not measured any more.

        Successive assessments of one diagnosis may share `fits`, which changes no result.
        """
        recordings = sorted(recordings, key=lambda x: x.tokens)
        targets = [_correct_noise_unit(case, x, recordings) for x in case.targets]
        self.case = case = Case(case.sender, case.verdicts, targets, case.tolerances)
        self.max_level = math.floor(MAX_LEVEL * amplitude)
        self.requests: list[PushRequest] = []
        self._raw_recordings = {(x.receiver, x.tokens[0]): x for x in recordings}
        self._recordings = remove_error_codes(case.targets, unwrap_counters(case.targets, recordings))
        self._abandoned = abandoned
        self._corners: list[Direction] = []
        self._fits = fits or FitCache()
        self._split_recordings: dict[Target, list[SplitRecording]] = {}
        # The same recordings must give the same corners, or their checks would be repeated.
        self._rng = np.random.default_rng(0)

        self.lags: dict[Target, Lag] = {}
        self.curves: dict[Target, dict[Direction, Curve]] = {}
        self._fitted_targets: dict[Target, Target] = {}  # With their spreads and horizons.
        for target in sorted(case.targets, key=lambda x: x.moment == "mean"):
            self._fit_curves(target)
        self.curves = {x: self.curves[x] for x in case.targets if x in self.curves}
        self._short_curves = dict(self.curves)
        self.measured_targets = targets = list(self.curves)
        self.max_levels = {side: self._find_max_level(side) for side in case.sides}
        allowances = {
            x: compute_allowance(np.array([*find_worst_sides(x.goal, curves, self.max_level).values()]))
            for x, curves in self.curves.items()
        }
        limits = [
            Limit(side, {x: self.curves[x][side] for x in targets}, allowances, max_level, PULSE_LOSS_FACTOR)
            for side, max_level in self.max_levels.items()
        ]
        # By side: the last level of the recommended range, and the target that sets it.
        self.levels = {limit.direction: limit.level for limit in limits}
        self.causes = {limit.direction: limit.cause for limit in limits}
        self.joint_estimates: dict[Target, Estimates] = {}
        self.sustained_tests: dict[Target, SustainedTest] = {}  # A level has none.
        self.raw_checks: dict[Target, RawCheck] = {}
        self._request_missing(list_scan_pushes(case, self.max_level), 1, case.targets, is_joint=False)
        for target in [] if self.requests else targets:
            self._request_missing(self._list_isolated_pushes(target), 2, [target], is_joint=False)
        if not self._request_refinement([x for x in limits if not self._is_limit_at_step(x)], is_joint=False):
            self._check_corners()
        for target in [] if self.requests else targets:
            self._measure_interactions(target)
        for target in [] if self.requests else targets:
            self._search_slow_harm(target)
        if not self.requests:
            self._sustain_limits()
        if not self.requests:
            self._check_raw_readings()

    def list_inconclusive_targets(self) -> list[Target]:
        """Return the targets with a harm of the verdict that has not shown, or without a passed check."""
        return [
            *(x for x, test in self.sustained_tests.items() if not test.has_passed),
            *(x for x, check in self.raw_checks.items() if not check.is_conclusive),
            *filter(self._list_missing_harm, self.measured_targets),
        ]

    def measure_noise_unit(self, target: Target) -> float:
        """Return the sweep's unit, or more if a neighbor that could not hold has moved the channel."""
        recordings = (x for x in self._list_recordings(target) if x.is_sustained and target.neighbors)
        return max(_measure_noise(target, recordings), target.summary.noise_unit)

    def list_tokens(self) -> tuple[int, ...]:
        return tuple(sorted({token for recording in self._recordings for token in recording.tokens}))

    def count_pulses(self, target: Target, push: Direction) -> int:
        """Return the number behind the curve's point at `push`, which is on one side."""
        (side,), recordings = split_sides(push), self._list_recordings(target)
        if self.curves[target][side].points is self._short_curves[target][side].points:
            recordings = self._select_recordings(target, False)
        return sum(recording.get_measured_pushes().count(push) for recording in recordings)

    def _fit_curves(self, target: Target) -> None:
        """The spread of the same channel must be fitted before its mean."""
        fitted = self._add_spreads(target.convert_to_level() if target.horizon_seconds else target)
        if target.moment == "mean":  # Excursions are part of a spread.
            self._split_recordings[target] = split_recordings(fitted, self._list_recordings(target))
        recordings = self._select_recordings(target, False)
        estimates = estimate_effects(fitted, recordings, fitted.expected_lag)
        if target.moment == "mean" and estimates.lag.time_constant > target.max_hold_seconds:
            fitted = fitted.convert_to_level()  # No hold is long enough to see it settle.
            estimates = estimate_effects(fitted, recordings, fitted.expected_lag)
        self._fitted_targets[target] = fitted
        self.lags[target] = estimates.lag
        if estimates.has_readings:
            self.curves[target] = {
                side: fit_curve(
                    select_points(estimates, side, target.tolerance),
                    _build_prior(self.case, target, side),
                    self._rng,
                )
                for side in self.case.sides
            }

    def _add_spreads(self, target: Target) -> Target:
        """Without them, the readings of one noisy push would widen the error of every other push."""
        key = target.receiver, target.channel.id
        other = next((x for x in self.curves if (x.receiver, x.channel.id) == key), None)
        if other is None:
            return target
        sizes = {
            side: other.tolerance * np.quantile(curve.samples, SPREAD_QUANTILE, axis=0).clip(0)
            for side, curve in self.curves[other].items()
        }
        pushes = {push for x in self._list_recordings(target) for push in x.get_measured_pushes()}
        spreads = (
            (push, float(sum(sizes[side][level] for side, level in scale_levels(push, MAX_LEVEL).items())))
            for push in sorted(pushes)
        )
        return target._replace(spreads=tuple(spreads))

    def _list_recordings(self, target: Target) -> list[Recording]:
        if target in self._split_recordings:
            return [x.recording for x in self._split_recordings[target]]
        return [
            x for x in self._recordings if x.receiver == target.receiver and target.channel.id in x.series
        ]

    def _select_recordings(self, target: Target, is_joint: bool) -> list[Recording]:
        """Return those of short pulses."""
        recordings = (x for x in self._list_recordings(target) if not x.is_sustained)
        return [x for x in recordings if (len(x.pushes[0]) > 1) == is_joint]

    def _list_recorded_pushes(self, target: Target, is_joint: bool) -> list[Direction]:
        return [push for recording in self._select_recordings(target, is_joint) for push in recording.pushes]

    def _list_applied_levels(self, side: Direction) -> list[tuple[int, int]]:
        """Return the requested level of each short pulse on `side`, and the level that was in force."""
        return [
            (level, find_level(side, applied) or 0)
            for recording in self._recordings
            for push, applied in zip(recording.pushes, recording.get_measured_pushes(), strict=True)
            if not recording.is_sustained and (level := find_level(side, push))
        ]

    def _find_max_level(self, side: Direction) -> int:
        """An actuator that rounds, or another controller, may keep the furthest push short."""
        levels = [applied for level, applied in self._list_applied_levels(side) if level == self.max_level]
        return min(max(levels, default=self.max_level), self.max_level)

    def _is_limit_at_step(self, limit: Limit) -> bool:
        """Return whether the harm probably starts between two steps of the actuator, where no push goes."""
        pairs = self._list_applied_levels(limit.direction)
        end = max((level for level, applied in pairs if applied <= limit.level < level), default=0)
        return end > 0 and limit.is_safe_level_below(end)

    def _lower_levels(self, levels: Mapping[Direction, int], cause: Target | None) -> None:
        for side, level in levels.items():
            if level < self.levels[side]:
                self.levels[side], self.causes[side] = level, cause

    def _add_request(
        self, targets: Iterable[Target], pushes: Sequence[Direction], lag: Lag | None = None
    ) -> None:
        lags = {x: lag or self.lags[x] for x in targets if x.receiver not in self._abandoned}
        self.requests += [PushRequest(list(pushes), group) for group in split_by_lag(lags)]

    def _request_missing(
        self, pushes: Sequence[Direction], count: int, targets: Iterable[Target], is_joint: bool
    ) -> None:
        """Request that each of `targets` records each of `pushes` `count` times."""
        groups: dict[tuple[Direction, ...], list[Target]] = {}
        for target in targets:
            recorded = self._list_recorded_pushes(target, is_joint)
            missing = tuple(x for index in range(count) for x in pushes if x and recorded.count(x) <= index)
            budget = count * len(pushes) + self._get_pulse_budget()
            if missing and self._count_budgeted_pulses(target, is_joint) < budget:
                groups.setdefault(missing, []).append(target)
        for missing, group in groups.items():
            self._add_request(group, missing)

    def _list_isolated_pushes(self, target: Target) -> list[Direction]:
        """Return those whose large effect a further push lacks. One pulse cannot tell a peak from a spike."""
        pushes = []
        for side, curve in self.curves[target].items() if target.moment == "mean" else ():
            levels, sizes = curve.points.levels, np.abs(curve.points.effects)
            min_size = MIN_EXCURSION_SCORE * target.summary.noise_unit / target.tolerance
            pushes += [
                scale_direction(side, int(level))
                for level, size in zip(levels, sizes, strict=True)
                if size > min_size and (sizes[levels > level] < size / 2).any()
            ]
        return [x for x in pushes if self.count_pulses(target, x) < 2]

    def _count_budgeted_pulses(self, target: Target, is_joint: bool) -> int:
        """The checks of the corners have their own limit, in `CHECK_PULSE_COUNTS`."""
        checks = Counter(dict.fromkeys(self._corners, CHECK_PULSE_COUNTS[-1]))
        return (Counter(self._list_recorded_pushes(target, is_joint)) - checks).total()

    def _get_pulse_budget(self) -> int:
        budget = MAX_REFINEMENT_COUNT * REFINEMENT_PULSE_COUNT
        return min(budget, self.case.sender.max_pushes_per_day or budget)

    def _request_refinement(self, limits: Sequence[Limit], is_joint: bool) -> bool:
        budget = MAX_SCAN_COUNT * len(self.case.sides) + self._get_pulse_budget()
        targets = [
            target
            for limit in limits
            for target in limit.uncertain_targets
            if target.receiver not in self._abandoned
            and self._count_budgeted_pulses(target, is_joint) < budget
        ]
        for lags in split_by_lag({target: self.lags[target] for target in targets}):
            ranked = [item for limit in limits for item in limit.rank_pushes(lags, REFINEMENT_PULSE_COUNT)]
            ranked = sorted(ranked, reverse=True)[:REFINEMENT_PULSE_COUNT]
            count = max(sum(gain > MIN_PULSE_GAIN for gain, _ in ranked), MIN_REFINEMENT_PULSE_COUNT)
            self.requests.append(PushRequest([push for _, push in ranked[:count]], lags))
        return bool(targets)

    def _check_corners(self) -> None:
        harmful_orthants = list_harmful_orthants(self.case, self.curves, self.max_level)
        orthants = list_covering_orthants(
            self.case, harmful_orthants, find_masking_sides(self.curves, self.levels)
        )
        corners = [x for x in dict.fromkeys(build_corner(x, self.levels) for x in orthants) if len(x) > 1]
        self._corners, targets = corners, self.measured_targets if corners else []
        self._request_missing(corners, CHECK_PULSE_COUNTS[0], targets, is_joint=True)
        self.joint_estimates = {x: self._estimate_joint_effects(x) for x in targets}
        for corner in [] if self.requests else corners:
            self._repeat_ambiguous_checks(corner, targets)
        failures = {corner: self._fit_failed_checks(corner) for corner in corners}
        offsets = []
        for target in targets:
            failed_corners = [x for x, curves in failures.items() if target in curves]
            self._verify_single_limits(target, failed_corners)
            for corner in failed_corners:
                result = self.joint_estimates[target].get_results().get(corner)
                if result and (levels := offset_excess(target, self.curves[target], corner, *result)):
                    offsets.append((levels, target))
                    del failures[corner][target]
        limits = [Limit(corner, curves, {}, MAX_LEVEL) for corner, curves in failures.items()]
        if not self.requests:
            self._request_refinement(limits, is_joint=True)
        for limit in limits:
            self._lower_levels(scale_levels(limit.direction, limit.level), limit.cause)
        for levels, target in offsets:
            self._lower_levels(levels, target)

    def _verify_single_limits(self, target: Target, failed_corners: Sequence[Direction]) -> None:
        """Push the harmful sides of `failed_corners` alone to their limits, unless pulses were made there.

        If one of those limits is too wide, scaling a whole corner would narrow harmless parameters too.
        """
        sides = {side for corner in failed_corners for side in split_sides(corner)}
        pushes, recorded = [], self._list_recorded_pushes(target, False)
        for side in sorted(sides & find_worst_sides(target.goal, self.curves[target], self.max_level).keys()):
            level, levels = self.levels[side], [find_level(side, x) for x in recorded]
            count = sum(abs(x - level) <= 1 + NEARBY_LEVEL_FRACTION * level for x in levels if x)
            pushes += [scale_direction(side, level)] * (VERIFICATION_PULSE_COUNT - count)
        if pushes and len(recorded) < MAX_SCAN_COUNT * len(self.case.sides) + self._get_pulse_budget():
            self._add_request([target], pushes)

    def _repeat_ambiguous_checks(self, corner: Direction, targets: Iterable[Target]) -> None:
        groups: dict[int, list[Target]] = {}
        max_count = max(
            self._get_pulse_budget(), CHECK_PULSE_COUNTS[2]
        )  # A daily limit makes more take days.
        for target in targets:
            recorded_count = self._list_recorded_pushes(target, True).count(corner)
            count = next((x for x in CHECK_PULSE_COUNTS if recorded_count < x <= max_count), None)
            checks = self.joint_estimates[target].get_results()
            expected = self._sum_curves(target, scale_levels(corner, MAX_LEVEL))
            if count and corner in checks and may_exceed_margin(target, *checks[corner], expected):
                groups.setdefault(count - recorded_count, []).append(target)
        for count, group in groups.items():
            self._add_request(group, [corner] * count)

    def _fit_failed_checks(self, corner: Direction) -> dict[Target, Curve]:
        curves = {}
        for target, estimates in self.joint_estimates.items():
            points = select_points(estimates, corner, target.tolerance)
            sizes = target.tolerance * np.array([points.effects, np.sqrt(np.diag(points.covariance))])
            if any(exceeds_tolerance(target, effect, error) for effect, error in sizes.T):
                curves[target] = fit_curve(points, Prior(1.0), self._rng)
        return curves

    def _measure_interactions(self, target: Target) -> None:
        """Repeat each joint probe whose harm the single parameters do not explain.

        Only that tells an interaction from a harm that has become weaker since the sweep.
        """
        level, pushes = self._find_verdict_level(target), []
        for effect in target.effects if level <= self.max_level else ():
            expected, measured = compute_harm(
                target.goal, np.array([effect.effect, self._predict_effect(target, effect, level)])
            ).clip(0)
            # A result is inconclusive only beyond 4 of these errors, combined with those of its curves.
            error = CHECK_STANDARD_ERRORS * effect.effect_error
            margin = max(UNEXPLAINED_FRACTION * expected, error, target.summary.min_effect)
            if len(probe := self.case.probes[effect.probe_index]) > 1 and expected - measured > margin:
                pushes.append(scale_direction(probe, level))
        self._request_missing(pushes, CHECK_PULSE_COUNTS[0], [target], is_joint=True)
        if pushes and target not in self.joint_estimates:
            self.joint_estimates[target] = self._estimate_joint_effects(target)

    def _estimate_joint_effects(self, target: Target) -> Estimates:
        recordings = self._select_recordings(target, True)
        return estimate_effects(self._fitted_targets[target], recordings, self.lags[target])

    def _find_verdict_level(self, target: Target) -> int:
        """A verdict has the amplitude of its shortest side, although the actuator may reach the others."""
        level = round(MAX_LEVEL * target.verdict_amplitude)
        return max(level, self.max_level) if level + 1 >= min(self.max_levels.values()) else level

    def _predict_effect(self, target: Target, effect: Effect, level: int) -> float:
        """Return the sum of the single parameters' curves under the probe of `effect`."""
        sides = split_sides(self.case.probes[effect.probe_index])
        return self._sum_curves(target, {x: min(level, self.max_levels[x]) for x in sides})

    def _sum_curves(self, target: Target, levels: Mapping[Direction, int]) -> float:
        """Return the effect without an interaction. `levels` are by side."""
        medians = (np.median(self.curves[target][x].samples[:, level]) for x, level in levels.items())
        return target.tolerance * float(sum(medians))

    def _list_missing_harm(self, target: Target) -> list[Direction]:
        """Return the single pushes of a probe whose harm in the verdict the curves do not reproduce."""
        level = self._find_verdict_level(target)
        joint = self.joint_estimates.get(target)
        for effect in target.effects if level <= self.max_level else ():
            sides = split_sides(self.case.probes[effect.probe_index])
            total = self._predict_effect(target, effect, level)
            effects = np.array([effect.effect, total, *(joint.effects if joint else ())])
            expected, *measured = compute_harm(target.goal, effects)
            if expected - CHECK_STANDARD_ERRORS * effect.effect_error > max(
                2 * max(measured), target.tolerance
            ):
                return [scale_direction(side, level) for side in sides]
        return []

    def _search_slow_harm(self, target: Target) -> None:
        pushes = self._list_missing_harm(target) * 2
        count = sum(set(x.pushes) <= set(pushes) for x in self._select_recordings(target, False))
        if pushes and not self._fitted_targets[target].horizon_seconds and count < len(SLOW_SEARCH_TRIALS):
            seconds = target.expected_lag.effective_seconds + SLOW_SEARCH_TRIALS[count] * target.trial_seconds
            self._add_request([target], pushes, Lag(seconds))

    def _sustain_limits(self) -> None:
        levels, curves = dict(self.levels), dict(self.curves)
        strong_pushes: dict[Target, dict[Direction, Direction]] = {target: {} for target in curves}
        for orthant, targets in list_harmful_orthants(self.case, curves, self.max_level).items():
            if corner := build_corner(orthant, levels):
                push = find_strong_push(corner, {x: curves[x] for x in targets}, self.max_level)
                for target in targets:
                    strong_pushes[target][corner] = push
        groups: dict[tuple[Direction, ...], dict[Target, Lag]] = {}
        for target, lag in ((x, self.lags[x]) for x in curves):
            recordings = self._list_recordings(target)
            test = self.sustained_tests[target] = SustainedTest(
                self.case,
                self._fitted_targets[target],
                recordings,
                lag,
                curves[target],
                levels,
                self.max_levels,
                strong_pushes[target],
                self._fits,
            )
            for pushes in test.requests if target.receiver not in self._abandoned else ():
                groups.setdefault(pushes, {})[target] = lag
        for pushes, lags in groups.items():
            is_centered = all(self.sustained_tests[x].needs_precision(pushes) for x in lags)
            placement = Placement.CENTERED if is_centered else Placement.LONGEST
            self.requests.append(PushRequest(list(pushes), lags, is_sustained=True, placement=placement))

    def _check_raw_readings(self) -> None:
        groups: dict[tuple[Direction, ...], dict[Target, Lag]] = {}
        for target, test in list(self.sustained_tests.items()):
            result: SustainedTest | RawCheck = test
            if target.moment == "mean":
                recordings = [self._restore_error_codes(target, x) for x in self._split_recordings[target]]
                lag = self.lags[target]
                check = RawCheck(self._fitted_targets[target], recordings, lag, test, self.max_levels)
                result = self.raw_checks[target] = check
                if check.horizon_seconds:
                    del self.sustained_tests[target]
                for pushes in check.requests if target.receiver not in self._abandoned else ():
                    groups.setdefault(pushes, {})[target] = lag
            self.curves[target] = result.curves
            self._lower_levels(result.levels, target)
        self.requests += [
            PushRequest(list(pushes), lags, is_sustained=True, placement=Placement.LATE)
            for pushes, lags in groups.items()
        ]

    def _restore_error_codes(self, target: Target, split: SplitRecording) -> SplitRecording:
        recording, channel = split.recording, target.channel.id
        times = self._raw_recordings[recording.receiver, recording.tokens[0]].series[channel].times
        return add_error_codes(
            target, split, np.setdiff1d(times, [*recording.series[channel].times, *split.times])
        )
