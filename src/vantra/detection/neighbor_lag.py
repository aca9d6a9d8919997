"""Learn from a neighbor's visible effect with which lag it reaches a channel."""

import itertools
import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy.ndimage import median_filter

from vantra.detection.design import Design, build_responses
from vantra.detection.evidence import MIN_DEFAULT_BOUND_SECONDS, ChannelModel, NoiseModel
from vantra.detection.lag_estimation import round_to_delay
from vantra.detection.lag_model import (
    PLAUSIBLE_LAG_RATIO,
    get_lag_bound,
    get_likely_lag,
    get_own_lag,
    is_lag_longer,
)
from vantra.detection.noise import MIN_VARIANCE, add_fit, compute_shape_weights
from vantra.detection.phases import CompletedPush
from vantra.detection.regression import NOISE_SHAPES, SHAPE_UNIT_VARIANCES, whiten_series
from vantra.experiment.lag import FloatArray, Lag

# A fitted lag must gain this log-likelihood, and show an effect of this many standard errors.
MIN_LIKELIHOOD_GAIN = 6.0
MIN_EFFECT_SCORE = 5.0
# Per trial of delay. A delay of one pulse period fits too, by matching each pulse to the next.
DELAY_PENALTY = 0.7
MAX_BOUND_RATIO = 1.2  # A longer lag would let a level shift pass for a response.
REFINEMENT_COUNT = 5
# A mismatch changes the running median of the residuals by this many noise units within a few trials.
MIN_RESIDUAL_CHANGE = 4.0
MEDIAN_TRIALS = 3
CHANGE_TRIALS = 4
MISMATCH_RATIO = 2.0
MISMATCH_REPETITIONS = 4


class NeighborFit(NamedTuple):
    lag: Lag
    probe_index: int  # The strongest effect, in `Design.probes`.


def _score_lags(
    design: Design, pushes: Sequence[CompletedPush], shape: int, lags: Sequence[Lag]
) -> tuple[FloatArray, FloatArray]:
    """Return each lag's penalized log-likelihood, and each probe's effect in standard errors under it."""
    responses = build_responses(design.times, pushes, lags)[1]
    others = np.vstack([design.regressors[len(design.probes) :], design.values - design.values[-1]])
    series = np.ascontiguousarray(np.vstack([others, *responses]).T)
    whitened = whiten_series(
        design.times / design.trial_seconds,
        series,
        design.extra_variances,
        NOISE_SHAPES[[shape]],
        SHAPE_UNIT_VARIANCES[[shape]],
    )[0][0].T
    nuisance, rows = np.split(whitened, [len(others) - 1])
    rows = rows - rows @ np.linalg.pinv(nuisance) @ nuisance
    values, responses = rows[0], rows[1:].reshape(responses.shape)
    covariances = np.linalg.inv(responses @ responses.mT + 1e-6 * np.eye(design.effect_count))
    effects = np.einsum("lij,lj->li", covariances, responses @ values)
    residuals = values - np.einsum("li,lit->lt", effects, responses)
    freedom = max(len(values) - len(others) - design.effect_count - 2, 1e-9)
    variances = ((residuals**2).sum(axis=1) + MIN_VARIANCE) / freedom
    penalties = DELAY_PENALTY * np.array([lag.delay for lag in lags]) / design.trial_seconds
    errors = np.sqrt(np.abs(covariances.diagonal(axis1=1, axis2=2)) * variances[:, None])
    return -freedom / 2 * np.log(variances) - penalties, np.abs(effects) / errors


def fit_neighbor_lag(
    model: ChannelModel, design: Design, pushes: Sequence[CompletedPush]
) -> NeighborFit | None:
    """Return the lag of the effects of `pushes`, if one is visible. The likely lag is preferred."""
    bound, trial_seconds = get_lag_bound(model) or MIN_DEFAULT_BOUND_SECONDS, design.trial_seconds
    noise = model.noise
    if not noise.log_likelihoods:  # Under the prior's white noise, drift would pass for an effect.
        add_fit(noise := NoiseModel(), design.fit_values())
    shape, expected = int(compute_shape_weights(noise).argmax()), get_likely_lag(model)
    ratio, delay_step = (16 * max(bound / trial_seconds, 1.0)) ** 0.2, bound / 6
    time_constants, delays = trial_seconds / 8 * ratio ** np.arange(6), delay_step * np.arange(7.0)
    offsets = np.array([-1.0, 0.0, 1.0])
    for _ in range(1 + REFINEMENT_COUNT):
        grid = itertools.product(time_constants.tolist(), delays.tolist())
        lags = [
            expected,
            *(Lag(*point) for point in grid if sum(point) <= MAX_BOUND_RATIO * bound + trial_seconds),
        ]
        likelihoods, scores = _score_lags(design, pushes, shape, lags)
        best = int(likelihoods.argmax())
        if not scores[best].max() > MIN_EFFECT_SCORE:
            return None
        lag, ratio, delay_step = lags[best], math.sqrt(ratio), delay_step / 2
        time_constants, delays = lag.time_constant * ratio**offsets, np.abs(lag.delay + delay_step * offsets)
    if likelihoods[best] < likelihoods[0] + MIN_LIKELIHOOD_GAIN:
        lag = expected
    elif 3 * lag.time_constant < trial_seconds:
        lag = round_to_delay(lag, trial_seconds)
    return NeighborFit(lag, int(scores[best].argmax()))


def _is_much_longer(seconds: float, other_seconds: float, trial_seconds: float) -> bool:
    return is_lag_longer(seconds / MISMATCH_RATIO, other_seconds, trial_seconds)


def find_lag_mismatch(
    model: ChannelModel, design: Design, pushes: Sequence[CompletedPush], residuals: FloatArray
) -> NeighborFit | None:
    """Return an effect that is much slower or faster than the loop's own. `residuals` are in noise units."""
    own_seconds, trial_seconds = get_likely_lag(model).effective_seconds, design.trial_seconds
    if np.ptp(residuals) < MIN_RESIDUAL_CHANGE:
        return None
    levels = median_filter(residuals, MEDIAN_TRIALS, mode="mirror")
    change = np.abs(levels[CHANGE_TRIALS:] - levels[:-CHANGE_TRIALS]).max(initial=0.0)
    if change < MIN_RESIDUAL_CHANGE or not (fit := fit_neighbor_lag(model, design, pushes)):
        return None
    shorter, longer = sorted((own_seconds, fit.lag.effective_seconds))
    return fit if _is_much_longer(longer, shorter, trial_seconds) else None


def record_lag_mismatch(model: ChannelModel, sender: str, probe: int, lag: Lag) -> None:
    """Count the mismatch. One that repeats is no disturbance, and screening restarts with a bound."""
    key, own_lag = f"{sender}/{probe}", get_likely_lag(model)
    model.lag_mismatch_counts[key] = model.lag_mismatch_counts.get(key, 0) + 1
    if model.lag_mismatch_counts[key] >= MISMATCH_REPETITIONS and model.observed_lag_bound is None:
        bound = own_lag.time_constant + own_lag.delay
        if lag.effective_seconds > own_lag.effective_seconds:
            bound = max(PLAUSIBLE_LAG_RATIO * bound, MIN_DEFAULT_BOUND_SECONDS)
        model.neighbor_lag, model.observed_lag_bound, model.is_bound_infeasible = lag, bound, False
        model.invalidate_evidence()


def discard_outdated_mismatches(model: ChannelModel, previous_lag: Lag, trial_seconds: float) -> None:
    """Discard the mismatches and their bound if the own lag has moved far from `previous_lag`."""
    shorter, longer = sorted((previous_lag.effective_seconds, get_own_lag(model).effective_seconds))
    if is_lag_longer(longer, shorter, trial_seconds):
        model.lag_mismatch_counts = {}
        if model.observed_lag_bound:
            model.observed_lag_bound = model.neighbor_lag = None
            model.invalidate_evidence()


def discount_lag_mismatches(model: ChannelModel, probes: Sequence[tuple[CompletedPush, int]]) -> None:
    """Cancel one mismatch of each of `probes`, which showed none in this hold."""
    counts = Counter(model.lag_mismatch_counts) - Counter(
        {f"{push.sender}/{probe}" for push, probe in probes}
    )
    model.lag_mismatch_counts = dict(counts)
