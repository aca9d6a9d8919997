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

from vantra.detection.evidence import EXPLORER_DTYPE, LOOK_DTYPE, Segment
from vantra.detection.model.events import READING_PROBABILITY, SIGNIFICANT_SCORE, Events, list_edges
from vantra.detection.model.responses import MAX_EXCESS_DELAY_TRIALS, MAX_LONG_DELAY_TRIALS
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
# The releases to score, as fractions of the longest. Adjacent ones differ by 3 trials under the default cap.
_RELEASE_FRACTIONS = np.linspace(0.15, 1.0, 18)
MIN_WASHOUT_COUNT = 3  # With fewer, a burst of the value that begins with a pulse can pass for a response.
RELEASE_PENALTY = math.log(10)  # The negative logarithm of a late release's prior.
OTHER_CAUSE_PENALTY = math.log(100)  # So that at most 1% of the probes that cause one are ruled out.


class RateChange(NamedTuple):
    score: float
    delay: float  # The likeliest, in seconds.
    # The best score of a change by `READING_PROBABILITY`, within the excluded delays. If there is such a
    # change, it ever falls below the logarithm of a probability with at most that probability.
    smallest_change_score: float
    release: float = 0.0  # The likeliest time in seconds for which the change outlasts a pulse.


class ReleaseScores(NamedTuple):
    """Of a rate that stays high after the sender's trials, relative to a constant rate."""

    own: float  # It is as high after the probe's pulses.
    other: float  # It is not. Another probe, or any loop's trials, can cause that.
    release: float  # The likeliest under `own`, in seconds.

    @property
    def is_probe_possible(self) -> bool:
        return self.own > max(RELEASE_PENALTY, self.other - OTHER_CAUSE_PENALTY)

    @property
    def probe_score(self) -> float:
        return self.own - max(self.other, 0.0) - RELEASE_PENALTY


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


def _get_hold(segment: Segment, sender: int) -> tuple[float, float]:
    """Return the interval in which `sender` did not explore."""
    explorers = np.frombuffer(segment.explorers, EXPLORER_DTYPE)
    holds = explorers[explorers["sender"] == sender][["start", "end"]].tolist()
    return holds[0] if holds else (0.0, math.inf)


def _count_released_transitions(history: Events, sender: int, probe: int, releases: FloatArray) -> FloatArray:
    """Return the transitions while a response is on that the sender's trials cause.

    The axes are: whether `probe` causes it too, whether the sender's other probes do, and `releases`.
    """
    segment, times, is_event = history
    own_edges, edges = list_edges(segment, sender, probe), list_edges(segment, sender)
    is_own, is_other = (
        times <= np.append(-math.inf, x[:, 1])[x[:, 0].searchsorted(times)] + releases[:, None]
        for x in (own_edges, edges[~np.isin(edges[:, 0], own_edges[:, 0])])
    )
    start, end = _get_hold(segment, sender)
    is_on = (times <= start + releases[:, None]) | (times > end)
    marks = np.array([[is_on, is_on | is_other], [is_on | is_own, is_on | is_own | is_other]])
    return np.tensordot(marks, _count_transitions(is_event), 1)


def score_releases(history: Sequence[Events], sender: int, probe: int, max_release: float) -> ReleaseScores:
    """Pool all of `history`, because one washout has too few readings. `max_release` is in seconds."""
    releases = max_release * _RELEASE_FRACTIONS
    raised = np.sum([_count_released_transitions(x, sender, probe, releases) for x in history], axis=0)
    totals = np.sum([_count_transitions(x.is_event).sum(axis=0) for x in history], axis=0)
    terms = _compute_log_likelihoods(totals - raised, _RATES)[..., None, :, :] + _LOG_PRIORS
    terms = terms + _compute_log_likelihoods(raised[..., None, :, :], _PUSHED_RATES[: len(_FRACTIONS), None])
    likelihoods = logsumexp(terms, axis=-1).sum(axis=-1)
    likelihoods -= logsumexp(_compute_log_likelihoods(totals, _RATES) + _LOG_PRIORS, axis=-1).sum()
    other, own = logsumexp(likelihoods, axis=(1, 3)) - math.log(likelihoods[0].size)  # By release.
    return ReleaseScores(float(logsumexp(own)), float(logsumexp(other)), float(releases[own.argmax()]))


class RateScorer:
    """In `history`, each reading of the value is an event."""

    def __init__(
        self, history: Sequence[Events], own_delay: float, trial_seconds: float, max_hold_seconds: float
    ) -> None:
        self._history = history
        self._delays = own_delay + trial_seconds * np.arange(len(_DELAY_PENALTIES))
        self._min_washout_seconds = MAX_LONG_DELAY_TRIALS * trial_seconds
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
        change = RateChange(float(scores.max()), float(self._delays[scores.argmax()]), float(smallest.max()))
        late = self._score_release(sender, probe)
        if late and late.probe_score > max(change.score, SIGNIFICANT_SCORE):
            return change._replace(score=late.probe_score, delay=float(self._delays[0]), release=late.release)
        return change

    def _score_release(self, sender: int, probe: int) -> ReleaseScores | None:
        """Score a response that the sender's trials keep on, from pulses that follow a washout."""
        history = [x for x, senders in zip(self._history, self._senders, strict=True) if sender in senders]
        leads = sorted(
            list_edges(x.segment, sender)[:, 0].min() - _get_hold(x.segment, sender)[0]
            for x in history
            if len(list_edges(x.segment, sender, probe))
        )
        if len(leads) < MIN_WASHOUT_COUNT or leads[-MIN_WASHOUT_COUNT] < self._min_washout_seconds:
            return None
        return score_releases(history, sender, probe, leads[-MIN_WASHOUT_COUNT])
