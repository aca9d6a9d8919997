"""A sender's limits, and the measurements that they still need: a pure function of its recordings.

1. Scan every side of every parameter at fixed levels.
2. Measure where the limits are uncertain.
3. Push the parameters to their limits together. A corner that exceeds a tolerance is treated like a side,
   and its limit scales all of its parameters.
4. If a harm of the verdict has not shown, it may be slower than expected: repeat it with longer pulses.
"""

import itertools
import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from vantra.diagnosis.cases import Case, Target, compute_harm
from vantra.diagnosis.curves import Curve, Points, Prior, fit_curve
from vantra.diagnosis.directions import (
    MAX_LEVEL,
    Direction,
    build_direction,
    find_level,
    scale_direction,
    split_sides,
)
from vantra.diagnosis.limits import Limit, compute_allowance
from vantra.diagnosis.recordings import Recording
from vantra.diagnosis.regression import Estimates, estimate_effects
from vantra.experiment.lag import Lag

# A side is scanned at as many levels as single pulses can tell apart, within these bounds.
SCAN_STEP_NOISE_UNITS = 2.5
MIN_SCAN_COUNT = 3
MAX_SCAN_COUNT = 8
REFINEMENT_PULSE_COUNT = 16
MIN_REFINEMENT_PULSE_COUNT = 6
MIN_PULSE_GAIN = 6.0  # The expected reduction of a limit's variance, in squared levels.
CHECK_PULSE_COUNT = 4
MAX_CORNER_COUNT = 4
# Per target, for single pushes and again for joint ones.
MAX_REFINEMENT_COUNT = 6
# A correct limit puts a corner at the tolerance, so a check fails only this many standard errors above it.
CHECK_STANDARD_ERRORS = 2.5
# The trials by which successive searches for a harm extend the time constant. The last is that of C2.
SLOW_SEARCH_TRIALS = (4, 12, 40)


class PushRequest(NamedTuple):
    pushes: list[Direction]  # The most useful first.
    lags: dict[Target, Lag]  # Of the targets that must record them.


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


def _select_points(target: Target, estimates: Estimates, direction: Direction) -> Points:
    levels = np.array([find_level(direction, push) or 0 for push in estimates.pushes], np.int64)
    rows = np.flatnonzero(levels)
    covariance = estimates.covariance[np.ix_(rows, rows)]
    return Points(levels[rows], estimates.effects[rows] / target.tolerance, covariance / target.tolerance**2)


def exceeds_tolerance(target: Target, effect: float, error: float) -> bool:
    return bool(
        compute_harm(target.goal, np.array(effect)) - CHECK_STANDARD_ERRORS * error > target.tolerance
    )


class Assessment:
    """`requests` are alternatives, the most urgent first. Without any, the diagnosis is complete."""

    def __init__(
        self, case: Case, recordings: Sequence[Recording], amplitude: float, abandoned: Collection[str] = ()
    ) -> None:
        """No push exceeds `amplitude`, and the receivers in `abandoned` are not measured any more."""
        self.case = case
        self.max_level = math.floor(MAX_LEVEL * amplitude)
        self.requests: list[PushRequest] = []
        self._recordings = sorted(recordings, key=lambda recording: recording.tokens)
        self._abandoned = abandoned
        # The same recordings must give the same corners, or their checks would be repeated.
        self._rng = np.random.default_rng(0)

        estimates = {
            x: estimate_effects(x, self._select_recordings(x, False), x.expected_lag) for x in case.targets
        }
        self.lags = {target: x.lag for target, x in estimates.items()}
        self.measured_targets = targets = [target for target, x in estimates.items() if x.has_readings]
        self.curves = {
            side: {
                x: fit_curve(_select_points(x, estimates[x], side), _build_prior(case, x, side), self._rng)
                for x in targets
            }
            for side in case.sides
        }
        self._worst_sides = {target: self._find_worst_sides(target) for target in targets}
        allowances = {x: compute_allowance(np.array([*self._worst_sides[x].values()])) for x in targets}
        limits = [Limit(side, curves, allowances, self.max_level) for side, curves in self.curves.items()]
        # By side: the last level of the recommended range, and the target that sets it.
        self.limits = {limit.direction: (limit.level, limit.cause) for limit in limits}
        self._request_missing(list_scan_pushes(case, self.max_level), 1, case.targets, is_joint=False)
        self.joint_estimates: dict[Target, Estimates] = {}
        if not self._request_refinement(limits, is_joint=False):
            self._check_corners()
        self.unexplained_targets = [] if self.requests else [x for x in targets if self._search_slow_harm(x)]

    def list_tokens(self) -> tuple[int, ...]:
        return tuple(sorted({token for recording in self._recordings for token in recording.tokens}))

    def _select_recordings(self, target: Target, is_joint: bool) -> list[Recording]:
        return [
            x
            for x in self._recordings
            if x.receiver == target.receiver
            and target.channel.id in x.series
            and (len(x.pushes[0]) > 1) == is_joint
        ]

    def _list_recorded_pushes(self, target: Target, is_joint: bool) -> list[Direction]:
        return [push for recording in self._select_recordings(target, is_joint) for push in recording.pushes]

    def _find_worst_sides(self, target: Target) -> dict[Direction, float]:
        """Return the largest harm of each parameter that does any, under its more harmful side."""
        harms = {}
        for side, curves in self.curves.items():
            samples = compute_harm(target.goal, curves[target].samples[:, : self.max_level + 1]).max(axis=1)
            if np.quantile(samples, 0.05) > 0:
                harms[side] = float(np.median(samples))
        worst = {side[0][0]: side for side in sorted(harms, key=harms.__getitem__)}
        return {side: harms[side] for side in worst.values()}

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
            if missing and len(recorded) < count * len(pushes) + self._get_pulse_budget():
                groups.setdefault(missing, []).append(target)
        for missing, group in groups.items():
            self._add_request(group, missing)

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
            and len(self._list_recorded_pushes(target, is_joint)) < budget
        ]
        for lags in split_by_lag({target: self.lags[target] for target in targets}):
            ranked = [item for limit in limits for item in limit.rank_pushes(lags, REFINEMENT_PULSE_COUNT)]
            ranked = sorted(ranked, reverse=True)[:REFINEMENT_PULSE_COUNT]
            count = max(sum(gain > MIN_PULSE_GAIN for gain, _ in ranked), MIN_REFINEMENT_PULSE_COUNT)
            self.requests.append(PushRequest([push for _, push in ranked[:count]], lags))
        return bool(targets)

    def _list_corners(self) -> dict[Direction, list[Target]]:
        """Return the corners of the limits that are most likely to do harm, with the targets at risk."""
        corners: dict[Direction, list[Target]] = {}
        case = self.case
        for target, worst_sides in self._worst_sides.items():
            probes = [case.probes[x] for x in target.list_harmful_probes()]
            for side in worst_sides:
                probe = max((x for x in case.probes if side[0] in x), key=len)
                if not case.sender.probes:  # Declared probes are the only combinations that may be pushed.
                    probe = build_direction(dict(probe) | dict(x[0] for x in worst_sides))
                probes.append(probe)
            for probe in dict.fromkeys(probes):
                sides = (scale_direction(side, self.limits[side][0]) for side in split_sides(probe))
                if len(corner := sum(sides, ())) > 1:
                    corners.setdefault(corner, []).append(target)
        return dict(sorted(corners.items(), key=lambda item: -len(item[1]))[:MAX_CORNER_COUNT])

    def _check_corners(self) -> None:
        corners = self._list_corners()
        targets = list(dict.fromkeys(target for group in corners.values() for target in group))
        self._request_missing(list(corners), CHECK_PULSE_COUNT, targets, is_joint=True)
        self.joint_estimates = {
            x: estimate_effects(x, self._select_recordings(x, True), self.lags[x]) for x in targets
        }
        limits = [Limit(corner, self._fit_failed_checks(corner), {}, MAX_LEVEL) for corner in corners]
        self._request_refinement(limits, is_joint=True)
        for limit in limits:
            for side, (_, position) in zip(split_sides(limit.direction), limit.direction, strict=True):
                level = math.floor(round(abs(position) * limit.level, 6))
                if level < self.limits[side][0]:
                    self.limits[side] = level, limit.cause

    def _fit_failed_checks(self, corner: Direction) -> dict[Target, Curve]:
        curves = {}
        for target, estimates in self.joint_estimates.items():
            points = _select_points(target, estimates, corner)
            sizes = target.tolerance * np.array([points.effects, np.sqrt(np.diag(points.covariance))])
            if any(exceeds_tolerance(target, effect, error) for effect, error in sizes.T):
                curves[target] = fit_curve(points, Prior(1.0), self._rng)
        return curves

    def _search_slow_harm(self, target: Target) -> bool:
        """Return whether a harm of the verdict is missing, and if so request longer pulses."""
        level = round(MAX_LEVEL * target.verdict_amplitude)
        joint = self.joint_estimates.get(target)
        for effect in target.effects if level <= self.max_level else ():
            sides = split_sides(self.case.probes[effect.probe_index])
            total = sum(np.median(self.curves[side][target].samples[:, level]) for side in sides)
            effects = np.array([effect.effect, target.tolerance * total, *(joint.effects if joint else ())])
            expected, *measured = compute_harm(target.goal, effects)
            if expected - CHECK_STANDARD_ERRORS * effect.effect_error > max(
                2 * max(measured), target.tolerance
            ):
                pushes = [scale_direction(side, level) for side in sides] * 2
                count = sum(set(x.pushes) <= set(pushes) for x in self._select_recordings(target, False))
                if count < len(SLOW_SEARCH_TRIALS):
                    seconds = (
                        target.expected_lag.effective_seconds
                        + SLOW_SEARCH_TRIALS[count] * target.trial_seconds
                    )
                    self._add_request([target], pushes, Lag(seconds))
                return True
        return False
