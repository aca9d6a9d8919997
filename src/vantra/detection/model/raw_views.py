"""Regress readings on pulses without a noise model: nothing is dropped, and errors follow from the readings.

A view clips the readings, so that a huge value cannot hide smaller ones, and removes part of their memory.
Its error is that of the same pulses at any other time, whatever the distribution of the readings.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from scipy.fft import next_fast_len, rfft

from vantra.detection.model.responses import compute_responses, repeat_lags
from vantra.experiment.lag import FloatArray

# An effect is the change after a push of this many trials, because a level may never settle.
HORIZON_TRIALS = 10
RAMP_TRIALS = 1e4  # A response with this time constant is a ramp.
MIN_RISE_COUNT = 3  # Pulses whose scatter gives an error.
MIN_GAP_TRIALS = 2.5  # Before a pulse, so that its rise does not include the fall of the previous one.
NUISANCE_SCORE = 4.0  # In standard errors. Chance seldom gives any of the tests more.
BASE_QUANTILE = 0.15  # Of a hold's readings. It is the level without a load that fills up to 70% of them.
MIN_LOAD_FRACTION = 0.25  # A reading has a load from this fraction of its usual size.

IndexArray = NDArray[np.intp]


def compute_heights(values: FloatArray, sign: float) -> FloatArray:
    """Return the distances from the level without a load, which has the `sign`, along the last axis."""
    ordered = np.sort(values := math.copysign(1.0, sign) * values)  # NaNs come last.
    indexes = (BASE_QUANTILE * np.isfinite(values).sum(axis=-1, keepdims=True)).astype(int)
    return np.asarray(values - np.take_along_axis(ordered, indexes, axis=-1))


class RawView(msgspec.Struct, array_like=True, frozen=True):
    """One way to compare readings with pulses."""

    limit: float  # At which the distances from the usual level are clipped, in the channel's unit.
    whitening: float  # The fraction of the previous reading that is subtracted; 1 tests the changes.
    time_constant: float  # Of the expected response, in seconds, as is the delay.
    delay: float
    is_counter: bool = False  # Unused. It keeps the stored position of the next field.
    load_size: float = 0.0  # Unless it is 0, only a recurring load's differences from this size count.

    def filter_series(self, values: FloatArray) -> FloatArray:
        """Whiten along the last axis, which loses the first value."""
        return np.asarray(values[..., 1:] - self.whitening * values[..., :-1])

    def transform_readings(self, values: FloatArray) -> FloatArray:
        """`values` count from their usual level. Missing ones are NaN, and stay so."""
        if self.load_size:
            fractions = compute_heights(values, self.load_size) / abs(self.load_size)
            values = self.load_size * (fractions - 1) * (fractions > MIN_LOAD_FRACTION)
        return self.filter_series(values.clip(-self.limit, self.limit))

    def compute_responses(self, times: FloatArray, pulses: FloatArray, trial_seconds: float) -> FloatArray:
        """Return the responses to an effect of 1, by input. `pulses` is for `responses.compute_responses`."""
        lags = repeat_lags(np.array([(self.time_constant, self.delay)]), int(pulses[-1, 0]) + 1)
        final = -math.expm1(-HORIZON_TRIALS * trial_seconds / (self.time_constant or 1e-9))
        return np.asarray(compute_responses(times, pulses, lags).T / final)

    def compute_templates(self, times: FloatArray, pulses: FloatArray, trial_seconds: float) -> FloatArray:
        return self.filter_series(self.compute_responses(times, pulses, trial_seconds))


class RawSize(msgspec.Struct, array_like=True, frozen=True):
    """The change of the readings after a push of `seconds`, in the channel's unit."""

    effect: float
    error: float
    seconds: float


class RawHold(NamedTuple):
    times: FloatArray
    values: FloatArray  # From the hold's usual level, in the channel's unit.
    pulses: FloatArray  # For `compute_responses`, sorted. The inputs index `tests`.
    tests: IndexArray  # Those with a valid look in the hold.


class RawEstimates(NamedTuple):
    """By test, in the channel's unit."""

    effects: FloatArray
    null_errors: FloatArray  # If the test has no effect. Infinite without a look.
    errors: (
        FloatArray  # Around `effects`: from the residuals, or from the scatter of the looks if it is larger.
    )


def _center_rows(values: FloatArray) -> FloatArray:
    """Subtract each row's mean, and replace its NaNs by 0."""
    is_present = ~np.isnan(values)
    values = np.where(is_present, values, 0.0)
    return np.asarray((values - (values.sum(axis=1) / is_present.sum(axis=1))[:, None]) * is_present)


class RawRegression:
    """The looks at `test_count` tests in `holds`, at least one of which has a look."""

    def __init__(self, holds: Sequence[RawHold], test_count: int, trial_seconds: float) -> None:
        self._holds, self._test_count, self._trial_seconds = holds, test_count, trial_seconds
        self._values = np.full((len(holds), max(len(x.times) for x in holds)), np.nan)
        for row, hold in zip(self._values, holds, strict=True):
            row[: len(hold.values)] = hold.values
        self._look_holds = np.repeat(np.arange(len(holds)), [len(x.tests) for x in holds])
        self._look_tests = np.concatenate([x.tests for x in holds])
        self._degrees_of_freedom = max(sum(len(x.times) - 2 for x in holds), 1)
        self.look_counts = np.bincount(self._look_tests, minlength=test_count)
        self.pushed_counts = np.zeros(test_count)  # Readings.
        for times, _, pulses, tests in holds:
            counts = np.diff(times.searchsorted(pulses[:, 1:3]))[:, 0]
            np.add.at(self.pushed_counts, tests[pulses[:, 0].astype(int)], counts)

    def measure_memory(self, limit: float) -> float:
        """Return the correlation of consecutive readings that are clipped at `limit`, from 0 to 1."""
        values = self._values.clip(-limit, limit) / limit
        squares = np.nansum(_center_rows(values) ** 2)
        return max(1 - float(np.nansum(np.diff(values) ** 2) / (2 * squares + 1e-30)), 0.0)

    def measure_switching(self, limit: float, reading_count: int) -> float:
        """Return the mean squared change over `reading_count` readings, relative to that of one excursion."""
        values = self._values.clip(-limit, limit) / limit
        squares = (values[:, reading_count:] - values[:, :-reading_count]) ** 2
        return float(np.nansum(squares) / max(np.isfinite(squares).sum(), 1))

    def measure_rise(self, test: int) -> RawSize | None:
        """Return the mean change over the test's long pulses, which assumes no shape; None without enough."""
        pulses = []
        for hold in self._holds:
            for look, start, end, _ in hold.pulses.tolist():
                if hold.tests[int(look)] == test and end - start > (HORIZON_TRIALS - 1) * self._trial_seconds:
                    gap = start - hold.pulses[:, 2][hold.pulses[:, 2] <= start].max(initial=hold.times[0])
                    if gap > MIN_GAP_TRIALS * self._trial_seconds:
                        pulses.append((hold, start, end - start))
        if len(pulses) < MIN_RISE_COUNT:
            return None
        seconds = sorted(width for *_, width in pulses)[min(len(pulses) // 2, len(pulses) - MIN_RISE_COUNT)]
        rises = [
            np.diff(hold.values[hold.times.searchsorted([start, start + seconds]) - 1])
            for hold, start, width in pulses
            if width > seconds - self._trial_seconds / 2
        ]
        return RawSize(float(np.mean(rises)), float(np.std(rises, ddof=1)) / math.sqrt(len(rises)), seconds)

    def _sum_by_test(self, values: FloatArray) -> FloatArray:
        sums = np.zeros((self._test_count, *values.shape[1:]))
        np.add.at(sums, self._look_tests, values)
        return sums

    def estimate_effects(self, view: RawView) -> RawEstimates:
        series = _center_rows(view.transform_readings(self._values))
        templates, row = np.zeros((len(self._look_tests), series.shape[1])), 0
        for times, _, pulses, tests in self._holds:
            if len(tests):
                part = view.compute_templates(times, pulses, self._trial_seconds)
                templates[row : row + len(tests), : part.shape[1]] = part - part.mean(axis=1, keepdims=True)
                row += len(tests)
        estimates = self._regress_series(series, templates)
        scores = np.abs(estimates.effects) / estimates.errors
        if scores.max() < NUISANCE_SCORE or self._test_count == 1:
            return estimates
        # The clearest response lies in the other tests' references, and would give them the opposite sign.
        is_clearest = np.arange(self._test_count) == scores.argmax()
        looks = is_clearest[self._look_tests]
        series[self._look_holds[looks]] -= estimates.effects[is_clearest] * templates[looks]
        return RawEstimates(*np.where(is_clearest, estimates, self._regress_series(series, templates)))

    def _regress_series(self, series: FloatArray, templates: FloatArray) -> RawEstimates:
        """`series` is by hold, and `templates` by look."""
        energies, products = (templates**2).sum(axis=1), (templates * series[self._look_holds]).sum(axis=1)
        information = self._sum_by_test(energies) + 1e-30
        effects = self._sum_by_test(products) / information
        # The variance of a template's product with the series is the sum of the products of their spectra.
        size = next_fast_len(2 * series.shape[1], real=True)
        spectra, template_spectra = rfft(series, size), rfft(templates, size)
        powers = self._sum_by_test(np.abs(template_spectra) ** 2)
        cross = self._sum_by_test((spectra[self._look_holds] * template_spectra.conj()).real)
        weights = 2 * powers / size / self._degrees_of_freedom
        null_variances = weights @ (np.abs(spectra) ** 2).sum(axis=0)
        explained = effects * (weights * (2 * cross - effects[:, None] * powers)).sum(axis=1)
        scatter = self._sum_by_test((products - effects[self._look_tests] * energies) ** 2)
        scatter *= self.look_counts / np.maximum(self.look_counts - 1, 1)
        variances = np.array([null_variances, np.maximum(null_variances - explained, scatter)])
        errors = np.where(information > 1e-9, np.sqrt(variances) / information + 1e-30, np.inf)
        return RawEstimates(effects * (information > 1e-9), *errors)
