"""Fit one segment by generalized least squares, with sparse terms for whatever is not normal noise.

Every look is a random effect. One that stands out gets a free amplitude, unless a spike or a level
shift explains its readings better.
"""

import math
from collections.abc import Sequence

import numpy as np

from vantra.detection.evidence import Segment
from vantra.detection.model import kalman, least_squares
from vantra.detection.model.design import FREE_DEVIATION, LINE_COUNT, Design, SignalModel
from vantra.detection.model.lines import MAX_SPAN_TRIALS
from vantra.detection.model.noise import Residuals
from vantra.experiment.lag import FloatArray

# Lower bounds on prior probabilities: of a visible response, and of a spike or a level shift at a reading.
MIN_RESPONSE_RATE = 0.02
MIN_DISTURBANCE_RATE = 0.001
# A smaller variance of the explorers is not worth estimating, unless the readings contradict it.
NEGLIGIBLE_EXPOSURE = 0.25
# Nearly equal columns give a covariance larger entries than this. Their rounding errors, 1e-16 of that, can
# then exceed the information that the design leaves of a response.
MAX_EXPLICIT_VARIANCE = 1e7
_EXPOSURES = np.append(0.0, NEGLIGIBLE_EXPOSURE * 4.0 ** np.arange(30))


def list_penalties(model: SignalModel, reading_count: int, column_count: int) -> FloatArray:
    """Return the argument of `kalman.select_terms`: the negative logarithm of each term's prior."""
    rate = min(max(model.disturbance_rate, MIN_DISTURBANCE_RATE), MIN_RESPONSE_RATE / 2)
    penalties = np.empty(2 * reading_count + column_count)
    penalties[: 2 * reading_count], penalties[2 * reading_count :] = (
        -math.log(rate),
        -math.log(MIN_RESPONSE_RATE),
    )
    return penalties


def _select_cheapest_terms(
    rows: FloatArray, whitened: FloatArray, deviations: FloatArray, penalties: FloatArray
) -> FloatArray:
    """Return the result of `kalman.select_terms`, or that with the responses first if its penalty is lower.

    A greedy search can take equal responses to consecutive pulses for a level shift with a spike in each gap.
    """
    columns, values = whitened[:, :-1].copy(), whitened[:, -1].copy()
    precisions = (deviations > 0) / (deviations * deviations + 1e-12)
    count, first = len(values), kalman.select_terms(rows, columns, values, precisions, penalties)
    if len(disturbances := first[: 2 * count].nonzero()[0]) < 2 or disturbances[-1] < count:
        return first
    response_penalties = np.append(np.full(2 * count, np.inf), penalties[2 * count :])
    is_response = kalman.select_terms(rows, columns, values, precisions, response_penalties)[2 * count :] != 0
    if first[2 * count :][is_response].all():
        return first
    forced_precisions = np.maximum(precisions, is_response / FREE_DEVIATION**2)
    second = kalman.select_terms(rows, columns, values, forced_precisions, penalties)
    return second if penalties @ (second != 0) < penalties @ (first != 0) else first


class SegmentFit:
    """Values are in units of `design.scale`."""

    def __init__(self, segment: Segment, design: Design, model: SignalModel) -> None:
        self.segment, self.design, self.model = segment, design, model
        self.trials = design.times / model.trial_seconds
        self.extras = np.zeros((3, len(design.times)))
        self.is_exploring, self.profile, self.exposure = least_squares.profile_exploration(
            design.times, design.explorers, design.explorer_variances
        )
        self._expected = self.exposure
        self._fit_terms()

    def _fit_terms(self) -> None:
        design, model, extras, count = self.design, self.model, self.extras, len(self.trials)
        extras[kalman.SPIKES], extras[kalman.SHIFTS] = design.added_variances, 0.0
        extras[kalman.EXPOSURE] = self.exposure * self.profile
        series = np.empty((count, len(design.deviations) + 1))
        series[:, :-1], series[:, -1] = design.columns, design.values
        self.rows = kalman.build_filter(self.trials, model.spectrum, extras)
        self.whitened = kalman.whiten_series(self.rows, series)
        penalties = list_penalties(model, count, len(design.deviations))
        estimates = _select_cheapest_terms(self.rows, self.whitened, design.deviations, penalties)
        self.disturbance_count = len(estimates[: 2 * count].nonzero()[0])
        if self.disturbance_count:
            extras[:2] += estimates[: 2 * count].reshape(2, count) ** 2
            self.rows = kalman.build_filter(self.trials, model.spectrum, extras)
            self.whitened = kalman.whiten_series(self.rows, series)
        # About half as many responses are too weak to be selected, and those are of about `min_effect`.
        variance = max(model.response_rate, MIN_RESPONSE_RATE) / 2 * (model.min_effect / design.scale) ** 2
        self.products = self.whitened.T.dot(self.whitened)
        self.is_selected, self.prior_variances = least_squares.add_priors(
            self.products, design.deviations, estimates[2 * count :], variance + 1e-12
        )
        self.solve_equations(self.products[:-1])
        self.residuals, residual_sum, freedoms = least_squares.compute_residuals(
            series, self.whitened, self.coefficients, self.covariance, self.is_selected, self.prior_variances
        )
        self.degrees_of_freedom = max(count - 1 - freedoms, 1.0)
        ratio = residual_sum / self.degrees_of_freedom
        # The channel's scale applies unless this segment is noisier by two standard errors.
        self.variance_factor = ratio if ratio > 1 + 2 * math.sqrt(2 / self.degrees_of_freedom) else 1.0

    def solve_equations(self, equations: FloatArray) -> None:
        """Set the coefficients from normal `equations`, whose last column is the right-hand side."""
        self._equations, self.covariance = equations, np.empty((len(equations), len(equations)))
        if not least_squares.invert_information(equations, self.covariance):
            # Rounding has made nearly equal columns indefinite.
            self.covariance[:] = np.linalg.inv(equations[:, :-1])
        self.coefficients, self._trace = least_squares.solve_coefficients(equations, self.covariance)

    def regress_products(self, products: FloatArray) -> FloatArray:
        """Return the coefficients of series that have these `products` with the whitened design."""
        if self._trace < MAX_EXPLICIT_VARIANCE:
            return np.asarray(self.covariance.dot(products))
        return np.ascontiguousarray(np.linalg.solve(self._equations[:, :-1], products), float)

    def fit_exposure(self) -> None:
        """Estimate the variance that the explorers add, and fit again if it is not what was assumed."""
        is_plausible = self.variance_factor == 1 and self.disturbance_count < 2
        if not self._expected or (is_plausible and self._expected < NEGLIGIBLE_EXPOSURE):
            return
        largest = max(4 * self._expected, float(self.residuals.max() - self.residuals.min()) ** 2 / 2, 1.0)
        exposures = _EXPOSURES[: _EXPOSURES.searchsorted(largest)]
        spectra = self.model.spectrum[None].repeat(len(exposures), axis=0)
        for _ in range(2):
            extras = self.extras.copy()
            extras[kalman.EXPOSURE] = self.profile
            scores = kalman.score_noise(self.trials, self.residuals, spectra, extras, exposures).sum(axis=0)
            scores[np.abs(exposures - self.exposure).argmin()] -= 4  # Two standard errors.
            exposure = float(exposures[scores.argmin()])
            if abs(exposure - self.exposure) <= 0.6 * exposure + NEGLIGIBLE_EXPOSURE / 2:
                break
            self.exposure = exposure
            self._fit_terms()

    def compute_probe_response(self, sender: int, probe: int) -> FloatArray:
        is_fitted = self.is_selected & self.design.mark_probe_columns(sender, probe)
        return np.asarray(self.design.columns @ (self.coefficients * is_fitted))

    def compute_lines(self) -> FloatArray:
        lines = slice(len(self.coefficients) - 2 * LINE_COUNT * bool(self.model.lines), None)
        return self.design.columns[:, lines] @ self.coefficients[lines]

    def get_residuals(self) -> Residuals:
        """Return the residuals with the looks that noise alone may have made stand out."""
        is_insignificant = self.is_selected & (self.design.deviations == 0)
        is_insignificant &= (
            self.coefficients**2 < -2 * math.log(MIN_DISTURBANCE_RATE) * self.covariance.diagonal()
        )
        return Residuals(
            self.trials,
            self.residuals + self.design.columns @ (self.coefficients * is_insignificant),
            self.extras,
        )

    def project_series(self, series: FloatArray) -> tuple[FloatArray, FloatArray]:
        """Return the whitened columns of `series` and the readings, and what the design leaves of them."""
        whitened, columns = (
            kalman.whiten_series(self.rows, np.ascontiguousarray(series)),
            self.whitened[:, :-1],
        )
        coefficients = np.column_stack([self.regress_products(columns.T @ whitened), self.coefficients])
        whitened = np.column_stack([whitened, self.whitened[:, -1]])
        return whitened, whitened - columns @ coefficients

    def score_series(self, series: FloatArray) -> FloatArray:
        """Return three rows: each column's score, its information, and that shared with the last column."""
        whitened = kalman.whiten_series(self.rows, np.ascontiguousarray(series))
        fitted = self.regress_products(self.whitened.T.dot(whitened)[:-1])
        return least_squares.multiply_remainders(whitened, self.whitened, fitted, self.coefficients)

    def compute_exposure_loss(self) -> float:
        """Return the factor by which explorers and excess noise raise the variance of the looks."""
        if self.exposure < NEGLIGIBLE_EXPOSURE / 10:
            return self.variance_factor
        extras, count = self.extras.copy(), len(self.design.looks)
        extras[kalman.EXPOSURE] = 0.0
        rows = kalman.build_filter(self.trials, self.model.spectrum, extras)
        quiet = kalman.whiten_series(rows, self.design.columns[:, :count].copy())
        return self.variance_factor * float(
            (quiet**2).sum() / ((self.whitened[:, :count] ** 2).sum() + 1e-30)
        )


def share_lines(fits: Sequence[SegmentFit]) -> None:
    """Solve each fit again with what all the others show of the spectral lines."""
    fits = [fit for fit in fits if fit.model.lines and fit.design.scale == fit.model.scale]
    while fits:
        # A frequency fits the newest span. Over a longer time, its error shifts the phase.
        start = fits[-1].segment.start - MAX_SPAN_TRIALS * fits[-1].model.trial_seconds
        _share_phases([fit for fit in fits if fit.segment.start >= start])
        fits = [fit for fit in fits if fit.segment.start < start]


def _share_phases(fits: Sequence[SegmentFit]) -> None:
    size, parts = 2 * LINE_COUNT + 1, []
    for fit in fits:
        count, products = len(fit.products) - size, fit.products.copy()
        products[count:, count:] = fit.whitened[:, count:].T @ fit.whitened[:, count:]
        parts.append(_eliminate_leading(products, count) / fit.variance_factor)
    total = sum(parts)
    for fit, part in zip(fits, parts, strict=True):
        equations = fit.products.copy()
        equations[-size:, -size:] += total - part
        fit.solve_equations(equations[:-1])


def _eliminate_leading(products: FloatArray, count: int) -> FloatArray:
    """Return the normal equations that remain when the first `count` coefficients are integrated out."""
    cross = products[:count, count:]
    return np.asarray(products[count:, count:] - cross.T @ np.linalg.solve(products[:count, :count], cross))
