"""Score whether a probe changes the rate of an exact value, such as a timeout, at any delay.

The value's occurrences are a Markov chain, so that a long run is little more evidence than a short one. A
score is a logarithmic Bayes factor: the rates outside the delayed pulses are integrated out.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit, logsumexp

from vantra.detection.evidence import LOOK_DTYPE
from vantra.detection.signal.events import READING_PROBABILITY, Events, list_edges
from vantra.detection.signal.responses import MAX_EXCESS_DELAY_TRIALS, MAX_LONG_DELAY_TRIALS
from vantra.experiment.lag import FloatArray

# By delay in trials, beyond the channel's own: the negative logarithm of its prior, relative to no delay.
_DELAY_PENALTIES = np.full(MAX_LONG_DELAY_TRIALS + 1, math.log(20))
_DELAY_PENALTIES[: MAX_EXCESS_DELAY_TRIALS + 1] = 0.0
MAX_WAIT_FRACTION = 0.25  # Of the hold cap. The planner waits for a response for at most a third.
_RATES = expit(np.linspace(-7, 5, 37))
# By the previous reading and rate. A run's start is uniform in its log-odds, and its continuation is uniform.
_LOG_PRIORS = np.array([np.zeros(len(_RATES)), np.log(_RATES * (1 - _RATES))])
# A push sets this fraction of the other readings to the value, or else removes that fraction of the value.
_FRACTIONS = np.array([READING_PROBABILITY, 0.6, 0.95])[:, None]
# The last two rows are the smallest rise and fall that a clearance excludes.
_PUSHED_RATES = np.vstack(
    [
        1 - (1 - _FRACTIONS) * (1 - _RATES),
        (1 - _FRACTIONS) * _RATES,
        np.clip(_RATES + np.array([[READING_PROBABILITY], [-READING_PROBABILITY]]), _RATES[0], _RATES[-1]),
    ]
)
_LOG_WEIGHTS = np.log(np.repeat([0.8, 0.2], len(_FRACTIONS)) / len(_FRACTIONS))


class RateChange(NamedTuple):
    score: float
    delay: float  # The likeliest, in seconds.
    # The best score of a change by `READING_PROBABILITY`, within the excluded delays. If there is such a
    # change, it ever falls below the logarithm of a probability with at most that probability.
    smallest_change_score: float


def count_excluded_delays(trial_seconds: float, max_hold_seconds: float) -> int:
    """Return the longest delay in trials at which a clearance excludes a change of the rate."""
    count = int(MAX_WAIT_FRACTION * max_hold_seconds / trial_seconds)
    return min(max(count, MAX_EXCESS_DELAY_TRIALS), MAX_LONG_DELAY_TRIALS)


def _count_transitions(is_event: NDArray[np.bool_]) -> FloatArray:
    """Return, by reading, an indicator of its previous and its own state."""
    states = 2 * np.append(False, is_event)[:-1] + is_event
    return np.asarray(np.eye(4)[states].reshape(-1, 2, 2))


def _compute_log_likelihoods(counts: FloatArray, rates: FloatArray) -> FloatArray:
    """The last axis of `counts` is the reading's state, and that of the result is the one of `rates`."""
    return np.asarray(counts[..., :1] * np.log1p(-rates) + counts[..., 1:] * np.log(rates))


class RateScorer:
    """In `history`, each reading of the value is an event."""

    def __init__(
        self, history: Sequence[Events], own_delay: float, trial_seconds: float, max_hold_seconds: float
    ) -> None:
        self._history = history
        self._delays = own_delay + trial_seconds * np.arange(len(_DELAY_PENALTIES))
        self._excluded_count = 1 + count_excluded_delays(trial_seconds, max_hold_seconds)
        self._sums = [np.cumsum([np.zeros((2, 2)), *_count_transitions(x.is_event)], axis=0) for x in history]
        self._totals = sum((x[-1] for x in self._sums), np.zeros((2, 2)))
        self._senders = [set(np.frombuffer(x.segment.looks, LOOK_DTYPE)["sender"].tolist()) for x in history]

    def score_probe(self, sender: int, probe: int) -> RateChange:
        pushed = np.zeros((len(self._delays), 2, 2))
        for (segment, times, _), sums, senders in zip(self._history, self._sums, self._senders, strict=True):
            if sender in senders:
                edges = list_edges(segment, sender, probe)[..., None] + self._delays
                pushed += np.diff(sums[times.searchsorted(edges, "right")], axis=1).sum(axis=(0, 1))
        others = _compute_log_likelihoods(self._totals - pushed, _RATES) + _LOG_PRIORS
        unchanged = logsumexp(others + _compute_log_likelihoods(pushed, _RATES), axis=-1).sum(axis=-1)
        changed = others + _compute_log_likelihoods(pushed, _PUSHED_RATES[:, None, None])
        factors = logsumexp(changed, axis=-1).sum(axis=-1) - unchanged  # By alternative and delay.
        scores = logsumexp(factors[:-2] + _LOG_WEIGHTS[:, None], axis=0) - _DELAY_PENALTIES
        can_fall = self._totals[0, 1] > READING_PROBABILITY * self._totals[0].sum()
        smallest = factors[-2 : None if can_fall else -1, : self._excluded_count]
        return RateChange(float(scores.max()), float(self._delays[scores.argmax()]), float(smallest.max()))
