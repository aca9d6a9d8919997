"""The limit along one direction, and the levels whose measurement would improve it most."""

import math
from collections.abc import Collection, Mapping

import numpy as np
from numpy.typing import NDArray

from vantra.diagnosis.cases import Target, compute_harm
from vantra.diagnosis.curves import SAMPLE_COUNT, Curve
from vantra.diagnosis.directions import Direction, scale_direction
from vantra.experiment.lag import FloatArray

# No measurement can tell a harm just below the tolerance from one just above it. So within a limit, the
# harm exceeds each of these multiples of the tolerance with at most the given probability.
EXCEEDANCE_PROBABILITIES = {1.0: 0.2, 1.25: 0.025}
# A limit is final once its expected loss, of the range in which the harm stays below `HARMLESS_FRACTION` of
# the tolerance, is at most one level beyond both bounds. The first is for a noise unit of one tolerance.
MAX_LOST_LEVELS = 14.0
MAX_LOST_FRACTION = 0.2
HARMLESS_FRACTION = 0.9
# A correct limit puts a corner at the tolerance, so a check fails only this many standard errors above it.
CHECK_STANDARD_ERRORS = 2.5
# A joint check is repeated until its harm is this many standard errors below the margin of a limit.
BOUND_STANDARD_ERRORS = 1.3
# Of a verdict's harm. The curves may miss this much, because real curves' ends scatter by up to 6%.
MIN_EXCESS_FRACTION = 0.08


class Limit:
    def __init__(
        self,
        direction: Direction,
        curves: Mapping[Target, Curve],
        allowances: Mapping[Target, float],
        max_level: int,
        loss_factor: float = 1.0,
    ) -> None:
        """`allowances` has the fraction of a target's tolerance that `direction` may use (default: 1).

        `loss_factor` scales the loss of range at which the limit is final.
        """
        self.direction = direction
        self._harms = {
            target: compute_harm(target.goal, curve.samples[:, : max_level + 1]) / allowances.get(target, 1.0)
            for target, curve in curves.items()
        }
        levels = {}
        self._safe_levels = harmless_levels = np.full(SAMPLE_COUNT, max_level)
        for target, harms in self._harms.items():
            peaks = np.maximum.accumulate(harms, axis=1)
            levels[target] = min(
                _compute_quantile(_find_last_levels(peaks, multiple), probability)
                for multiple, probability in EXCEEDANCE_PROBABILITIES.items()
            )
            self._safe_levels = np.minimum(self._safe_levels, _find_last_levels(peaks, 1.0))
            harmless_levels = np.minimum(harmless_levels, _find_last_levels(peaks, HARMLESS_FRACTION))
        self.level = min(levels.values(), default=max_level)
        self.cause = next((x for x, level in levels.items() if level == self.level < max_level), None)
        # The targets that keep the limit from being wider.
        self.uncertain_targets: list[Target] = []
        noise = min(self.cause.summary.noise_unit / self.cause.tolerance, 1.0) if self.cause else 0.0
        max_loss = 1 + loss_factor * min(MAX_LOST_LEVELS * noise, MAX_LOST_FRACTION * harmless_levels.mean())
        if np.maximum(harmless_levels - self.level, 0).mean() > max_loss:
            self.uncertain_targets = [
                target
                for target, level in levels.items()
                if np.maximum(harmless_levels - level, 0).mean() > max_loss / 2
            ]
        elif self.cause and np.median(self._harms[self.cause].max(axis=1)) < HARMLESS_FRACTION / 2:
            self.uncertain_targets = [self.cause]  # Most probably an outlier, and no limit is needed.
        elif self.cause and self._is_harmless_beyond(
            self._harms[self.cause], self.level + math.ceil(max_loss)
        ):
            self.uncertain_targets = [self.cause]  # An irregular curve follows a single noisy pulse.

    @staticmethod
    def _is_harmless_beyond(harms: FloatArray, level: int) -> bool:
        """Return whether `harms` are probably small again after `level`, before any is certain."""
        lowest, medians = np.quantile(harms, [min(EXCEEDANCE_PROBABILITIES.values()), 0.5], axis=0)
        is_unconfirmed = np.maximum.accumulate(lowest) < 1
        has_peaked = np.maximum.accumulate(medians) > HARMLESS_FRACTION
        return bool((is_unconfirmed & has_peaked & (medians < HARMLESS_FRACTION / 2))[level + 1 :].any())

    def compute_expected_level(self) -> int:
        """Return the median of the last level within the tolerances."""
        return _compute_quantile(self._safe_levels, 0.5)

    def is_safe_level_below(self, level: int) -> bool:
        return bool(np.quantile(self._safe_levels, 1 - EXCEEDANCE_PROBABILITIES[1.0]) <= level)

    def rank_pushes(self, targets: Collection[Target], count: int) -> list[tuple[float, Direction]]:
        """Choose `count` pushes greedily, each with its expected reduction of the safe level's variance.

        The covariances are updated as in a Kalman filter, so that the pushes complement each other.
        """
        if not (targets := [x for x in self.uncertain_targets if x in targets]):
            return []
        scale = SAMPLE_COUNT**-0.5
        errors = scale * (self._safe_levels - self._safe_levels.mean())
        harms = np.array([self._harms[target][:, 1:] for target in targets])
        # One pulse and its neutral phase measure about as well as 1.2 noise units.
        noises = np.array([1.2 * x.summary.noise_unit / x.tolerance for x in targets])
        anomalies = scale * (harms - harms.mean(axis=1, keepdims=True)) / noises[:, None, None]
        covariances, cross_covariances = anomalies.mT @ anomalies, errors @ anomalies
        pushes = []
        for _ in range(count):
            variances = 1 + np.diagonal(covariances, axis1=1, axis2=2)
            gains = (cross_covariances**2 / variances).sum(axis=0)
            index = int(gains.argmax())
            pushes.append((float(gains[index]), scale_direction(self.direction, index + 1)))
            updates = covariances[:, index] / variances[:, index, None]
            cross_covariances = cross_covariances - updates * cross_covariances[:, index, None]
            covariances = covariances - updates[:, :, None] * covariances[:, None, index]
        return pushes


def find_steady_level(harms: FloatArray, probability: float) -> int:
    """Return the limit for samples of the steady-state `harms`, in tolerances, with one column per level."""
    levels = _find_last_levels(np.maximum.accumulate(harms, axis=1), max(EXCEEDANCE_PROBABILITIES))
    return _compute_quantile(levels, probability)


def exceeds_tolerance(target: Target, effect: float, error: float) -> bool:
    """Return whether a check has failed."""
    harm = float(compute_harm(target.goal, np.array(effect)))
    return harm - CHECK_STANDARD_ERRORS * error > target.tolerance


def is_check_ambiguous(target: Target, effect: float, error: float) -> bool:
    """Return whether a check has not failed, although its estimate is beyond the margin of a limit."""
    harm = float(compute_harm(target.goal, np.array(effect)))
    return harm > max(EXCEEDANCE_PROBABILITIES) * target.tolerance and not exceeds_tolerance(
        target, effect, error
    )


def may_exceed_margin(target: Target, effect: float, error: float, expected_effect: float) -> bool:
    """Return whether a check has neither failed nor shown that its harm is within the margin of a limit.

    A harm below that of `expected_effect`, the sum of the single parameters' curves, is probably noise.
    """
    harm = float(compute_harm(target.goal, np.array([effect, expected_effect])).max())
    is_bounded = harm + BOUND_STANDARD_ERRORS * error <= max(EXCEEDANCE_PROBABILITIES) * target.tolerance
    return not (is_bounded or exceeds_tolerance(target, effect, error))


def compute_allowance(harms: FloatArray) -> float:
    """Return the largest cap on each parameter's harm that keeps the sum of `harms` within the tolerance."""
    harms = np.sort(harms)
    caps = (1 - (np.cumsum(harms) - harms)) / np.arange(len(harms), 0, -1)
    return float(caps[np.argmax(harms > caps)]) if harms.sum() > 1 else 1.0


def _find_last_levels(peaks: FloatArray, harm: float) -> NDArray[np.int64]:
    """Return each sample's last level before its running maximum, `peaks`, reaches `harm`."""
    return np.asarray((peaks < harm).sum(axis=1) - 1)


def _compute_quantile(levels: NDArray[np.int64], probability: float) -> int:
    return int(np.sort(levels)[int(probability * len(levels))])
