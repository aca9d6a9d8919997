"""The Kalman kernels equal generalized least squares with the dense covariance matrix."""

import numpy as np
import pytest
from scipy.linalg import cholesky, solve_triangular

from vantra.detection.model import kalman

READING_COUNT = 60


def compute_covariance(trials, spectrum, extras):
    distances, indexes = np.abs(trials[:, None] - trials), np.arange(len(trials))
    earlier = np.minimum.outer(indexes, indexes)
    steps = np.diff(trials, prepend=-np.inf)
    level_variances = np.cumsum(
        [kalman.FREE_VARIANCE, *(spectrum[kalman.WALK] * steps[1:] + extras[kalman.SHIFTS, 1:])]
    )
    exposure_variances = [0.0]
    for retained, target in zip(
        np.exp(-2 * steps / spectrum[kalman.EXPOSURE_TRIALS]), extras[kalman.EXPOSURE], strict=True
    ):
        exposure_variances.append(retained * exposure_variances[-1] + (1 - retained) * target)
    oscillation = np.cos(2 * np.pi * spectrum[kalman.PEAK_FREQUENCY] * distances)
    return (
        np.diag(spectrum[kalman.WHITE] + extras[kalman.SPIKES])
        + level_variances[earlier]
        + spectrum[kalman.CORRELATED] * np.exp(-distances / spectrum[kalman.CORRELATION_TRIALS])
        + np.array(exposure_variances[1:])[earlier] * np.exp(-distances / spectrum[kalman.EXPOSURE_TRIALS])
        + spectrum[kalman.PEAK] * np.exp(-distances / spectrum[kalman.PEAK_TRIALS]) * oscillation
    )


def whiten_densely(covariance, series):
    return solve_triangular(cholesky(covariance, lower=True), series, lower=True)


@pytest.fixture(params=[0.0, 2.0], ids=["three_states", "five_states"])
def noise(request):
    """Irregular times, and a spectrum and extras in which every term is present."""
    rng = np.random.default_rng(0)
    trials = np.cumsum(rng.choice([0.5, 1.0, 1.0, 3.0], READING_COUNT))
    spectrum = np.array([0.8, 0.05, 0.6, 4.0, request.param, 0.13, 25.0, 2.0])
    extras = rng.uniform(0, 5, (3, READING_COUNT)) * (rng.random((3, READING_COUNT)) < [[0.1], [0.1], [0.6]])
    return trials, spectrum, extras


def test_innovations_equal_the_cholesky_whitened_series(noise):
    series = np.random.default_rng(1).normal(size=(READING_COUNT, 3))
    whitened = kalman.whiten_series(kalman.build_filter(*noise), series)
    assert whitened == pytest.approx(whiten_densely(compute_covariance(*noise), series), abs=1e-5)


def test_noise_scores_equal_the_restricted_likelihood(noise):
    trials, spectrum, extras = noise
    values, factors = np.random.default_rng(2).normal(size=READING_COUNT) + 0.3 * trials, np.array([0.0, 4.0])
    scores = kalman.score_noise(trials, values, np.array([spectrum] * 2), extras, factors)
    differences = np.diff(np.eye(READING_COUNT), axis=0)  # They remove the unknown level.
    for factor, score in zip(factors, scores.T, strict=True):
        covariance = compute_covariance(trials, spectrum, extras * [[1], [1], [factor]])
        covariance = differences @ covariance @ differences.T
        readings, ramp = whiten_densely(covariance, differences @ np.column_stack([values, trials])).T
        residual_sum = readings @ readings - (readings @ ramp) ** 2 / (ramp @ ramp)
        log_determinant = np.linalg.slogdet(covariance)[1] + np.log(ramp @ ramp)
        assert score == pytest.approx([residual_sum, log_determinant], rel=1e-5)


def test_selected_terms_and_their_coefficients_equal_the_dense_fit(noise):
    rng, count = np.random.default_rng(3), READING_COUNT
    covariance, rows = compute_covariance(*noise), kalman.build_filter(*noise)
    columns = np.column_stack([noise[0], *rng.normal(size=(2, count))])
    candidates = np.column_stack([np.eye(count), np.tri(count), columns])
    # A spike, a level shift, the column with a prior, and one of the two others.
    expected_terms = [17, count + 41, 2 * count, 2 * count + 2]
    values = candidates[:, expected_terms] @ [25.0, -25.0, 0.2, 3.0] + rng.normal(size=count)
    precisions = np.array([4.0, 0.0, 0.0])
    coefficients = kalman.select_terms(
        rows,
        kalman.whiten_series(rows, columns),
        kalman.whiten_series(rows, values[:, None])[:, 0].copy(),
        precisions,
        np.full(2 * count + 3, 7.0),
    )
    assert coefficients.nonzero()[0].tolist() == expected_terms
    design = whiten_densely(covariance, candidates[:, expected_terms])
    equations = design.T @ design + np.diag([0, 0, precisions[0], 0])
    expected = np.linalg.solve(equations, design.T @ whiten_densely(covariance, values))
    assert coefficients[expected_terms] == pytest.approx(expected, rel=1e-4)
