"""The functions of the neighbors' trials and holds that may explain a receiver's readings."""

import itertools
import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import softmax

from vantra.experiment.lag import FloatArray, Lag
from vantra.experiment.round_index import REPORT_LEAD_TRIALS
from vantra.fleet.model import Loop
from vantra.investigation.noise import compute_log_bayes_factors
from vantra.investigation.recordings import Recording, sample_log

ALL_NEIGHBORS = ""  # The sender of the feature for many small effects together.
SAMPLES_PER_TRIAL = 3
# In trials. The prior probability of a lag halves with each trial of delay.
LAG_TIME_CONSTANTS = (0.0, 0.5, 1.0, 2.0, 4.0, 10.0)
LAG_DELAYS = (0.0, 1.0, 2.0, 3.0, 4.0)
OWN_LAG_PROBABILITY = 0.7  # That a neighbor acts with the time constant of the channel's own settling.
SETTLING_READINGS = slice(1, 12)
KNEE_POSITIONS = (0.0, 0.25, 0.5)
STEP_POSITIONS = (0.15, 0.35, 0.55)
FINE_POSITIONS = np.arange(0.0, 1.0, 0.025)
JOINT_THRESHOLDS = np.arange(0.3, 1.75, 0.05)  # For the sum of two positions.
# Beyond this many parameters of all neighbors together, each gets only a linear feature.
MAX_NONLINEAR_PARAMETER_COUNT = 400


class Feature(NamedTuple):
    """A function of its senders' positions that is 0 at neutral."""

    senders: tuple[str, ...]
    samples: FloatArray  # On the grid.
    # For a feature of one side: by sender, the position that it depends on, with that side positive.
    oriented_positions: tuple[FloatArray, ...] = ()


class FeatureGrid:
    """The neighbors' positions and holds, sampled during `recordings` and for some time before each."""

    def __init__(self, recordings: Sequence[Recording], senders: Sequence[Loop]) -> None:
        self.recordings = recordings
        self._times = [_list_sample_times(x) for x in recordings]
        self.is_recorded = np.concatenate(
            [x >= y.start for x, y in zip(self._times, recordings, strict=True)]
        )
        self.is_held = {x.id: self._sample_holds(x.id) for x in senders}
        self.positions = {x.id: self._sample_positions(x) for x in senders}

    def list_lags(
        self, declared_seconds: float, series: Sequence[tuple[FloatArray, FloatArray]]
    ) -> tuple[list[Lag], FloatArray]:
        """Return the lags to try, and their prior probabilities, which favor the channel's own lag."""
        trial_seconds = self.recordings[0].trial_seconds
        time_constants = [x * trial_seconds for x in LAG_TIME_CONSTANTS]
        time_constants += [declared_seconds] * (declared_seconds > time_constants[-1])
        lags = [Lag(x, y * trial_seconds) for x, y in itertools.product(time_constants, LAG_DELAYS)]
        shares = softmax(sum(_score_decays(*x, np.array(time_constants)) for x in series))
        shares = OWN_LAG_PROBABILITY * shares + (1 - OWN_LAG_PROBABILITY) / len(shares)
        weights = np.outer(shares, 0.5 ** np.array(LAG_DELAYS)).ravel()
        return lags, weights / weights.sum()

    def apply_lag(
        self, lag: Lag, samples: NDArray[np.float32], reading_times: Sequence[FloatArray]
    ) -> NDArray[np.float32]:
        """Return the responses, at each recording's times, to the columns of `samples` on the grid."""
        responses, splits = [], np.cumsum([len(x) for x in self._times])[:-1]
        for recording, grid, part, times in zip(
            self.recordings, self._times, np.split(samples, splits), reading_times, strict=True
        ):
            edges = grid - recording.trial_seconds / SAMPLES_PER_TRIAL / 2
            steps = lag.compute_step_responses(times, np.append(edges, math.inf))
            steps[0] = 1.0  # The first sample stands for all earlier ones.
            weights = steps[:-1] - steps[1:]
            weights[weights < 1e-9] = 0.0  # Subnormal products are slow.
            responses.append(weights.T.astype(np.float32) @ part)
        return np.concatenate(responses)

    def list_features(self) -> list[Feature]:
        is_nonlinear = sum(map(len, self.positions.values())) <= MAX_NONLINEAR_PARAMETER_COUNT
        features = [Feature((ALL_NEIGHBORS,), 1 - np.mean(list(self.is_held.values()), axis=0))]
        for sender, by_name in self.positions.items():
            features.append(Feature((sender,), (~self.is_held[sender]).astype(float)))
            if len(by_name) > 1:
                features.append(Feature((sender,), np.mean(list(by_name.values()), axis=0)))
            for positions in by_name.values():
                features.append(Feature((sender,), positions))
                if is_nonlinear:
                    features.append(Feature((sender,), positions**2))
                    for oriented in (positions, -positions):
                        shapes = _list_shapes(oriented, np.array(KNEE_POSITIONS), np.array(STEP_POSITIONS))
                        features += (Feature((sender,), x, (oriented,)) for x in shapes)
        return [x for x in features if np.ptp(x.samples) > 1e-3]

    def _sample_holds(self, loop_id: str) -> NDArray[np.bool_]:
        parts = []
        for recording, times in zip(self.recordings, self._times, strict=True):
            start, end = recording.reported_holds.get(loop_id, (0.0, 0.0))
            parts.append((start <= times) & (times < end))
        return np.concatenate(parts)

    def _sample_positions(self, loop: Loop) -> dict[str, FloatArray]:
        """Return the parameters that the loop has reported. An unknown position is the mean of the others."""
        result, is_held = {}, self.is_held[loop.id]
        for name in loop.parameters:
            positions = np.concatenate(
                [
                    sample_log(x.logs[loop.id], name, times) if loop.id in x.logs else times * math.nan
                    for x, times in zip(self.recordings, self._times, strict=True)
                ]
            )
            if (is_known := np.isfinite(positions) & ~is_held).any():
                fallback = np.where(is_held, 0.0, positions[is_known].mean())
                result[name] = np.where(np.isfinite(positions), positions, fallback)
        return result


def _score_decays(times: FloatArray, values: FloatArray, time_constants: FloatArray) -> FloatArray:
    """Return the log Bayes factor for a decay of each time constant in the first readings of a hold."""
    times, values = times[SETTLING_READINGS], values[SETTLING_READINGS] - values[SETTLING_READINGS].mean()
    decays = np.exp((times[0] - times) / np.maximum(time_constants, 1e-9)[:, None])
    decays -= decays.mean(axis=1, keepdims=True)
    fractions = (decays @ values) ** 2 / ((decays**2).sum(axis=1) * (values @ values) + 1e-300)
    return compute_log_bayes_factors(fractions, len(values) - 1)


def _list_sample_times(recording: Recording) -> FloatArray:
    """Every reading is at the time of a sample."""
    seconds = recording.trial_seconds / SAMPLES_PER_TRIAL
    count = round((recording.times[-1] - recording.times[0]) / seconds) + 1
    return recording.times[0] + seconds * np.arange(-REPORT_LEAD_TRIALS * SAMPLES_PER_TRIAL, count)


def _list_shapes(positions: FloatArray, knees: FloatArray, steps: FloatArray) -> list[FloatArray]:
    shapes = [*np.maximum(positions - knees[:, None], 0.0), *(positions > steps[:, None]).astype(float)]
    return [x for x in shapes if np.ptp(x) > 1e-3]


def list_refined_features(oriented_positions: Mapping[str, FloatArray]) -> list[Feature]:
    """Return finer shapes of these senders, and for every two, those of a capacity that their sum exceeds."""
    features: list[Feature] = []
    for sender, positions in oriented_positions.items():
        saturations = np.clip(positions, 0.0, FINE_POSITIONS[4::4, None])
        shapes = [*_list_shapes(positions, FINE_POSITIONS[::4], FINE_POSITIONS), *saturations]
        features += (Feature((sender,), x) for x in shapes)
    for senders in itertools.combinations(sorted(oriented_positions), 2):
        first, second = (oriented_positions[x] for x in senders)
        shapes = _list_shapes(first + second, JOINT_THRESHOLDS[::2], JOINT_THRESHOLDS)
        features += (
            Feature(senders, x, (first, second))
            for x in (*shapes, np.maximum(np.minimum(first, second), 0.0))
        )
    return features
