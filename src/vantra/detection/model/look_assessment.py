"""Weigh a test's looks when they disagree: was the response a disturbance, or is it not always active?

A response that is clearly not zero may be intermittent, or active at some times of day. The first is ruled
out by enough looks without it. The second is ruled out by looks within an hour of the time of day at which it
showed. A confirmed coupling needs them on both sides of that time, because it is active on at least one.
"""

import itertools
import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from scipy.special import ndtri

from vantra.protocol.verdicts import DAY_SECONDS, TIME_OF_DAY_TOLERANCE_SECONDS, TimeSpan

# A look that is more standard errors than this from its test's median disagrees with it.
OUTLIER_SCORE = 3.0
# The relative standard deviation that a wrong lag adds to the difference of two looks.
LAG_DISAGREEMENT = 0.2
# The prior probability that a test has a response which is not always active, and the share of looks in
# which such a response shows.
INTERMITTENT_PROBABILITY = 0.002
ACTIVE_FRACTION = 0.5
# Looks without the response before a test waits for its time of day. An intermittent one often shows in them.
RETRY_COUNT = 2
MAX_RETRY_COUNT = 8  # The same while they show a part of it.
# Two responses of opposite signs show a change of the plant if their sizes are within this ratio, and if a
# disturbance or another sender imitates neither with more than this probability.
MAX_REVERSAL_RATIO, MAX_REVERSAL_PROBABILITY = 4.0, 0.01
MAX_REFERENCE_COUNT = 3  # Times of day that are offered to the planner.
# Looks on both sides of a time of day, at most this far apart, rule out a coupling that is active this long.
MIN_ACTIVE_SECONDS = 4 * 3600
NEAR_SECONDS = 600  # Or one look this near, which is about the length of the train that confirmed it.


class Look(NamedTuple):
    """One test's estimate from one hold."""

    fit_index: int
    time: float  # Service time of its first pulse.
    effect: float
    error: float
    delay: float  # Of the lag under which it is estimated.
    has_variance_response: bool
    # If it shows a response: the probability that a disturbance would have imitated that. Otherwise None.
    imitation_probability: float | None


class LookAssessment(NamedTuple):
    weights: dict[int, float]  # By fit index, for the looks that disagree.
    support: float  # The response in standard errors without its strongest look.
    is_recurrent: bool = False  # A response has shown that the looks do not rule out.
    is_contradicted: bool = False  # A recurrent response is absent from a look that disagrees.
    is_repeated: bool = False  # It has shown more than once, or in the newest look.
    response_times: tuple[float, ...] = ()  # Of the looks that show it, if it is probably no disturbance.
    required_windows: tuple[TimeSpan, ...] = ()  # Where further looks are needed, if not at any time.
    delay: float = 0.0  # Of the response, which a look must wait for.
    absence_count: float = 0.0  # Looks without the response.
    steady_fits: tuple[int, ...] = ()  # Of those looks, if the response is a rise of the spread.
    # Service time after which a look outside of `required_windows` widens them; infinite if none does.
    window_expiry: float = math.inf
    reversed_look: Look | None = None  # The newest one whose response a later look shows with the other sign.


def _weigh_looks(looks: Sequence[Look], voters: Sequence[Look]) -> dict[int, float]:
    """Return the weights of the `looks` that disagree with the weighted median of `voters`."""
    # The first look may be why the others were taken, so it counts for less.
    votes = sorted((x.effect, x.error, 1 / x.error / (1 + (x is looks[0]))) for x in voters)
    remaining = sum(vote for _, _, vote in votes) / 2
    median, error = next((x, y) for x, y, vote in votes if (remaining := remaining - vote) <= 0)
    weights = {}
    for look in looks:
        variance = look.error**2 + error**2 + LAG_DISAGREEMENT**2 * max(look.effect * median, 0.0)
        if (ratio := (look.effect - median) ** 2 / variance / OUTLIER_SCORE**2) > 1:
            weights[look.fit_index] = ratio**-2
    return weights


def _find_reversed_look(looks: Sequence[Look]) -> Look | None:
    """Each of the two responses must be unlikely to be a disturbance, and neither a misfit of the other."""
    credible = [
        x
        for x in looks
        if (x.imitation_probability or 1.0) <= MAX_REVERSAL_PROBABILITY and not x.has_variance_response
    ]
    ratios = ((x, -x.effect / credible[-1].effect) for x in reversed(credible))
    return next((x for x, ratio in ratios if 1 / MAX_REVERSAL_RATIO < ratio < MAX_REVERSAL_RATIO), None)


def _pool_looks(looks: Sequence[Look]) -> tuple[float, float]:
    """Return the mean effect and its standard error."""
    if not (information := sum(x.error**-2 for x in looks)):
        return 0.0, math.inf
    return sum(x.effect / x.error**2 for x in looks) / information, information**-0.5


def _excludes_size(looks: Sequence[Look], size: float, margin: float) -> bool:
    effect, error = _pool_looks(looks)
    return abs(effect) + margin * error < size


def _list_missing_windows(
    looks: Sequence[Look], time: float, size: float, margin: float, needs_both: bool, has_gap: bool = False
) -> list[TimeSpan]:
    """Return the windows around the time of day of `time` in which `looks` do not exclude `size`.

    If it `has_gap` and one side is missing, either of the two windows returned for that side suffices.
    """
    time, hour = int(time), TIME_OF_DAY_TOLERANCE_SECONDS

    def is_missing(offset: int, length: int) -> bool:
        inside = [x for x in looks if (x.time - time - offset) % DAY_SECONDS < length]
        return not _excludes_size(inside, size, margin)

    windows = [
        x for x in ([(-hour, hour), (1, hour)] if needs_both else [(-hour, 2 * hour)]) if is_missing(*x)
    ]
    if needs_both and has_gap and len(windows) == 1:
        length = MIN_ACTIVE_SECONDS - hour
        wide = (1 if windows[0][0] > 0 else -length), length
        # No round starts in the last third of an hour's window, so the requested one is that much longer.
        near = -NEAR_SECONDS, 3 * NEAR_SECONDS // 2 + hour // 3
        windows = [wide, near] * (is_missing(*wide) and is_missing(-NEAR_SECONDS, 2 * NEAR_SECONDS))
    starts = ((time + offset) % DAY_SECONDS for offset, _ in windows)
    return [(start, start + length) for start, (_, length) in zip(starts, windows, strict=True)]


def find_corroborated_tests(looks: Mapping[int, Sequence[Look]], senders: Sequence[int]) -> set[int]:
    """Return the tests whose response their sender's other probe shows with the other sign within an hour.

    That takes two rare disturbances, so it counts as a confirmed response. `looks` and `senders` are by test.
    """
    credible = [
        (test, x)
        for test, rows in looks.items()
        for x in rows
        if (x.imitation_probability or 1.0) <= INTERMITTENT_PROBABILITY and not x.has_variance_response
    ]
    return {
        test
        for (test, x), (other, y) in itertools.permutations(credible, 2)
        if test != other and senders[test] == senders[other] and x.effect * y.effect < 0
        if abs(x.time - y.time) < TIME_OF_DAY_TOLERANCE_SECONDS
    }


def assess_looks(
    looks: Sequence[Look],
    earlier_times: Sequence[float],
    earlier_effect: float,
    size: float,
    miss_rate: float,
    was_confirmed: bool = False,
) -> LookAssessment:
    """Assess `looks`, oldest first, of a test that must exclude `size`.

    A response of `earlier_effect` (0 if unknown) showed at `earlier_times`, whose readings are gone.
    `was_confirmed` marks a corroborated response, or that of an earlier verdict even if its size is unknown.
    """
    shown = [x for x in looks if x.imitation_probability]
    margin = max(-float(ndtri(miss_rate)), 1.0)
    likeliest = min(shown, key=lambda x: x.imitation_probability or 1.0, default=None)
    sign = earlier_effect or (likeliest.effect if likeliest else 0.0)
    responses = [x for x in shown if x.has_variance_response or x.effect * sign > 0]
    weights = _weigh_looks(looks, looks) if len(looks) > 1 else {}
    agreeing = sorted((x for x in looks if x.fit_index not in weights), key=lambda x: abs(x.effect) / x.error)
    rest, error = _pool_looks(agreeing[:-1])
    unshown = LookAssessment(
        weights, rest / error * math.copysign(1.0, agreeing[-1].effect) if agreeing else 0.0
    )
    if reversed_look := _find_reversed_look(looks):
        return unshown._replace(reversed_look=reversed_look)
    if not responses and not earlier_times:
        return unshown
    odds = (1.0 if earlier_times else INTERMITTENT_PROBABILITY / ACTIVE_FRACTION) * math.prod(
        ACTIVE_FRACTION / (x.imitation_probability or 1.0) for x in responses
    )
    effect = min(
        (abs(x.effect) for x in responses if not x.has_variance_response), default=abs(earlier_effect)
    )
    others, size = [x for x in looks if x not in responses], max(size, effect / 2)
    absences = [x for x in others if _excludes_size([x], max(size, effect), margin)]
    # Evidence around any one of these times suffices, so none may be of a look that is likely a disturbance.
    credible = [x for x in responses if (x.imitation_probability or 1.0) <= INTERMITTENT_PROBABILITY]
    response_times = tuple(x.time for x in credible or responses * (not earlier_times)) if odds >= 1 else ()
    references = [*(earlier_times or response_times)][-MAX_REFERENCE_COUNT:]
    # Once a whole day has passed without a look, as under frequent faults, the second window is wider.
    gaps = (later.time - earlier.time for earlier, later in itertools.pairwise(looks[RETRY_COUNT - 1 :]))
    needs_both, has_gap = was_confirmed or bool(earlier_effect), any(gap > DAY_SECONDS for gap in gaps)
    missing = [_list_missing_windows(others, x, size, margin, needs_both, has_gap) for x in references]
    fewest = min(map(len, missing), default=0)
    # Weak looks rule out together what none does alone, as often as their information allows.
    absence_count = len(absences) + sum(
        min((max(size, effect) / x.error / 2 / margin) ** 2, 1.0) / 2 for x in others if x not in absences
    )
    if not fewest and odds * (1 - ACTIVE_FRACTION) ** absence_count < miss_rate:
        return unshown
    voters = [x for x in responses if not x.has_variance_response]
    steady_fits = tuple(x.fit_index for x in absences) if responses and not voters else ()
    # If the other looks show a smaller response, it is always active, and a disturbance added to it.
    rest, error = _pool_looks(others)
    rest_score = rest / error * math.copysign(1.0, sign)
    if voters and rest_score < OUTLIER_SCORE:
        weights = _weigh_looks(looks, voters)
    is_newest_shown = bool(looks and looks[-1] in responses)
    # A part of the response in the other looks is more likely confirmed by more of them than at another time.
    is_waiting = not is_newest_shown and absence_count >= (MAX_RETRY_COUNT if rest_score > 1 else RETRY_COUNT)
    # If only the second window is missing, a look at any time widens it, once a day has passed.
    has_one_window = any(not _list_missing_windows(others, x, size, margin, False) for x in references)
    return LookAssessment(
        weights,
        unshown.support,
        is_recurrent=True,
        is_contradicted=bool(steady_fits or (voters and any(x.fit_index in weights for x in absences))),
        is_repeated=is_newest_shown or len(responses) + bool(earlier_times) > 1,
        response_times=response_times,
        required_windows=tuple(y for x in missing if len(x) == fewest and is_waiting for y in x),
        delay=max((x.delay for x in responses), default=0.0),
        absence_count=absence_count,
        steady_fits=steady_fits,
        window_expiry=looks[-1].time + DAY_SECONDS if has_one_window and not has_gap else math.inf,
    )
