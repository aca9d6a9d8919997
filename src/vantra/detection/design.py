"""The regression model of one channel in one hold.

Every experiment's probe has a free amplitude, so only neutral readings act as references.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.phases import CompletedPush, Push
from vantra.detection.regression import FREE_PRECISION, Fit, fit_regression
from vantra.experiment.lag import FloatArray, Lag

# Prior standard deviation of linear drift, in noise units per trial.
DRIFT_PER_TRIAL = 0.05


class Design(NamedTuple):
    times: FloatArray
    values: FloatArray
    trial_seconds: float
    # The first rows are the responses to `probes`; drift and transients follow.
    regressors: FloatArray
    precisions: FloatArray
    extra_variances: FloatArray
    probes: list[tuple[CompletedPush, int]]
    effect_count: int  # Later entries of `probes` repeat these, for further lags.

    def add_variances(self, variances: FloatArray) -> "Design":
        return self._replace(extra_variances=self.extra_variances + variances)

    def fit_values(self) -> Fit:
        trials = self.times / self.trial_seconds
        return fit_regression(trials, self.values, self.regressors, self.precisions, self.extra_variances)


def mark_intervals(times: FloatArray, pushes: Sequence[Push], delay: float = 0.0) -> NDArray[np.bool_]:
    """Mark the times from the start of any push until `delay` after its end."""
    marks = np.zeros(len(times), bool)
    for push in pushes:
        marks[times.searchsorted(push.start) : times.searchsorted(push.end + delay, "right")] = True
    return marks


def find_ambiguous_readings(
    times: FloatArray, time_errors: FloatArray, pushes: Sequence[CompletedPush], lag: Lag
) -> NDArray[np.bool_]:
    """Mark guard cells: readings whose position relative to an edge is too uncertain to model."""
    if not pushes:
        return np.zeros(len(times), bool)
    edges = np.concatenate([push.possible_edges for push in pushes]) + lag.delay
    earliest, latest = edges[:, :1] - time_errors, edges[:, 1:] + time_errors
    is_ambiguous = (times >= earliest) & (times <= latest) & (latest - earliest >= lag.time_constant / 2)
    return np.asarray(is_ambiguous.any(axis=0))


def build_responses(
    times: FloatArray, pushes: Sequence[CompletedPush], lags: Sequence[Lag]
) -> tuple[list[tuple[CompletedPush, int]], FloatArray]:
    """Return the probes of `pushes`, and their unit responses by lag, probe and time."""
    probes: list[tuple[CompletedPush, int]] = []
    rows: list[int] = []
    for push in pushes:
        indexes = sorted({pulse.probe_index for pulse in push.experiment.pulses})
        rows += [len(probes) + indexes.index(pulse.probe_index) for pulse in push.experiment.pulses]
        probes += [(push, index) for index in indexes]
    if not probes:
        return probes, np.empty((len(lags), 0, len(times)))
    edges = np.concatenate([push.edges for push in pushes]).ravel()
    steps = np.array([lag.compute_step_responses(times, edges) for lag in lags])
    return probes, (np.arange(len(probes))[:, None] == rows) @ (steps[:, ::2] - steps[:, 1::2])


def build_design(
    times: FloatArray,
    values: FloatArray,
    trial_seconds: float,
    pushes: Sequence[CompletedPush],
    coupling_lags: Sequence[Lag],
    transient_starts: Sequence[float],
    own_lag: Lag,
    lag_error: float,
    noise_scale: float,
) -> Design:
    """Model `values` as responses to `pushes`, drift, and a decay from each of `transient_starts`.

    A response is any mixture of `coupling_lags`, and the coefficient of its first row is its steady state.
    """
    probes, responses = build_responses(times, pushes, coupling_lags)
    responses[1:] -= responses[0]
    effect_count, probes = len(probes), probes * len(coupling_lags)
    trials = (times - times[-1]) / trial_seconds
    half = len(times) // 2
    slope = compute_median((values[-half:] - values[:half]) / (trials[-half:] - trials[:half]))
    regressors = [*responses.reshape(-1, len(times)), trials]
    precisions = [FREE_PRECISION] * len(probes) + [1 / (DRIFT_PER_TRIAL**2 + (slope / noise_scale) ** 2)]
    extra_variances = np.zeros((2, len(times)))
    if own_lag.time_constant:
        level = compute_median(values)
        for first in sorted(set(times.searchsorted(transient_starts).tolist()) - {len(times)}):
            elapsed = np.clip((times - times[first]) / own_lag.time_constant, 0.0, 40.0)
            decay = np.exp(-elapsed) * (times >= times[first])
            size = 1 + abs(values[first] - level) / noise_scale
            regressors += [decay, elapsed * decay]
            precisions += [FREE_PRECISION, FREE_PRECISION + (1.5 * lag_error * size) ** -2]
            extra_variances[0] += (lag_error / 4 * size * decay) ** 2
    for lag in coupling_lags[1:]:
        if lag.time_constant:
            decays = 1 - lag.compute_step_responses(times, np.array(transient_starts))
            regressors.extend(decays * (times >= np.array(transient_starts)[:, None]))
            precisions += [FREE_PRECISION] * len(decays)
    return Design(
        times,
        values,
        trial_seconds,
        np.array(regressors),
        np.array(precisions),
        extra_variances,
        probes,
        effect_count,
    )


def compute_median(values: FloatArray) -> float:
    """Return the upper median, which is one of `values`."""
    return float(np.sort(values)[len(values) // 2])
