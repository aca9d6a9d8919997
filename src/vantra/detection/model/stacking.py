"""Put segments on one timeline, so that one regression on their trial logs covers them all."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.evidence import LogKey
from vantra.detection.model import kalman
from vantra.detection.model.curves import (
    filter_trials,
)
from vantra.detection.model.design import LINE_COUNT
from vantra.detection.model.regression import SegmentFit
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray

# More disturbances in a segment may be a neighbor's steps. Then only those far above their median are masked.
MAX_MASKED_COUNT = 2
MASKED_SIZE_RATIO = 3.0
# A look with a larger score is fitted freely, so that a tuner which reacts to it cannot explain it.
FREE_LOOK_SCORE = 2.0


class Trials(NamedTuple):
    """One parameter's log, on the timeline of a `StackedReadings`."""

    starts: FloatArray
    positions: FloatArray
    is_logged: NDArray[np.bool_]  # By reading.


def _whiten_segment(fit: SegmentFit) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return a filter, the whitened readings, and a basis that removes the terms that are not curves."""
    design, extras = fit.design, fit.extras.copy()
    if fit.disturbance_count > MAX_MASKED_COUNT:
        extras[kalman.SPIKES] -= design.added_variances
        typical = np.sort(extras[:2], axis=None)[-1 - fit.disturbance_count // 2]
        extras[:2] *= extras[:2] > MASKED_SIZE_RATIO**2 * typical
        extras[kalman.SPIKES] += design.added_variances
    rows = kalman.build_filter(fit.trials, fit.model.spectrum, extras)
    is_look = np.arange(len(fit.is_selected)) < len(design.looks)
    is_free = fit.is_selected | is_look & (
        fit.coefficients**2 > FREE_LOOK_SCORE**2 * fit.covariance.diagonal()
    )
    is_free &= ~design.is_curve_error
    # A tuner may oscillate. If it cannot hold, only its log tells that from periodic noise.
    if fit.model.lines and (design.explorers["is_unavailable"] & design.explorers["has_log"]).any():
        is_free[-2 * LINE_COUNT :] = False
    series = np.column_stack([design.columns.compress(is_free, axis=1), design.values + design.subtracted])
    whitened = kalman.whiten_series(rows, np.ascontiguousarray(series))
    columns, deviations = (
        whitened[:, :-1],
        np.where(design.deviations > 0, design.deviations, np.inf)[is_free],
    )
    products = columns.T @ columns
    precisions = 1 / (deviations**2 + 4 * fit.coefficients[is_free] ** 2) + 1e-12 * (1 + products.diagonal())
    values, vectors = np.linalg.eigh(products + np.diag(precisions))
    basis = columns @ (vectors / np.sqrt(np.maximum(values, 1e-14 * values[-1])))
    # `I - basis @ basis.T` is the precision that remains. Its square root has the same form.
    values, vectors = np.linalg.eigh(basis.T @ basis)
    return rows, whitened[:, -1], basis @ (vectors / np.sqrt(1 + np.sqrt(np.maximum(1 - values, 0.0))))


@compile_kernel
def _project_segments(
    series: FloatArray, basis: FloatArray, bounds: NDArray[np.int64], weights: FloatArray
) -> FloatArray:
    """Remove from each segment of `series` its part along that segment's `basis`, and weight the rest."""
    width = series.shape[1]
    for segment in range(len(weights)):
        products = np.zeros((bounds[segment, 2], width))
        for index in range(bounds[segment, 0], bounds[segment, 1]):
            for term in range(len(products)):
                for column in range(width):
                    products[term, column] += basis[index, term] * series[index, column]
        for index in range(bounds[segment, 0], bounds[segment, 1]):
            for term in range(len(products)):
                for column in range(width):
                    series[index, column] -= basis[index, term] * products[term, column]
            for column in range(width):
                series[index, column] *= weights[segment]
    return series


class StackedReadings:
    """Segments on one timeline, transformed so that their noise is white with a variance of about 1."""

    def __init__(self, fits: Sequence[SegmentFit]) -> None:
        self.fits, self.trial_seconds = fits, fits[0].model.trial_seconds
        # No lag carries a response across half of this.
        self._spacing = 1e4 * self.trial_seconds + 4 * max(fit.design.times[-1] for fit in fits)
        self.times = np.concatenate([fit.design.times + x * self._spacing for x, fit in enumerate(fits)])
        rows, values, bases = zip(*map(_whiten_segment, fits), strict=True)
        self._counts, widths = np.array([basis.shape for basis in bases]).T
        ends = self._counts.cumsum()
        self.bounds = np.column_stack([ends - self._counts, ends, widths])
        self._rows, self._basis = np.concatenate(rows), np.zeros((ends[-1], widths.max()))
        for (first, end, width), basis in zip(self.bounds.tolist(), bases, strict=True):
            self._basis[first:end, :width] = basis
        self._freedoms = np.maximum(
            self._counts - 1 - np.add.reduceat(self._basis**2, ends - self._counts).sum(1), 1
        )
        scales, self._weights = np.array([fit.design.scale for fit in fits]), np.ones(len(fits))
        self.values = self._project_series(np.concatenate(values).reshape(-1, 1))[:, 0]
        self._weights /= scales
        self.residuals = self.values.copy()
        if any(fit.design.covariates for fit in fits):
            subtracted = np.concatenate([fit.design.subtracted * fit.design.scale for fit in fits])
            self.residuals -= self.transform_series(subtracted.reshape(-1, 1))[:, 0]
        # A segment counts for less if it is noisier than the filter assumes.
        factors = (
            np.maximum(np.add.reduceat(self.residuals**2, ends - self._counts) / self._freedoms, 1) ** -0.5
        )
        self._weights *= factors
        self.values *= np.repeat(factors, self._counts)
        self.residuals *= np.repeat(factors, self._counts)

    def _project_series(self, whitened: FloatArray) -> FloatArray:
        return _project_segments(whitened, self._basis, self.bounds, self._weights)

    def transform_series(self, series: FloatArray) -> FloatArray:
        """`series` is in the channel's unit. The filter starts anew in each segment."""
        return self._project_series(kalman.whiten_series(self._rows, series))

    def count_freedoms(self, is_selected: NDArray[np.bool_]) -> float:
        return float(self._freedoms @ is_selected[self.bounds[:, 0]])

    def list_trials(self, key: LogKey) -> Trials:
        starts, positions, is_logged = [], [], []
        for index, fit in enumerate(self.fits):
            log = next((x for x in fit.segment.logs if x.key == key), None)
            times, values = log.get_trials() if log else (np.zeros(1), np.zeros(1))
            times[0] = -self._spacing / 2
            starts.append(np.maximum(times, times[0]) + index * self._spacing)
            positions.append(values)
            is_logged.append(log is not None)
        return Trials(np.concatenate(starts), np.concatenate(positions), np.repeat(is_logged, self._counts))

    def compute_columns(self, trials: Trials, targets: FloatArray, lags: FloatArray) -> FloatArray:
        """The channel's own shape replaces its own lag among `lags`."""
        model, series = self.fits[0].model, filter_trials(self.times, trials.starts, targets, lags)
        if model.own_shape and (is_own := model.mark_own_lags(lags)).any():
            shaped = model.own_shape.filter_trials(self.times, trials.starts, targets)
            series.reshape(len(series), len(lags), -1)[:, is_own] = shaped[:, None]
        return self.transform_series(series)
