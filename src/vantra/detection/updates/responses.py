"""Write each test's estimate and each sender's lag and size, and select the suspects."""

import math
from collections.abc import Sequence

import numpy as np

from vantra.detection.arrays import BoolArray
from vantra.detection.channel import CERTAIN_SCORE, VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import Neighbor, Table
from vantra.detection.model.exclusions import UNEXPLAINED_SCORE, UNIT_VARIANCE
from vantra.detection.model.measurement import (
    EXPECTED_SUSPECT_SCORE,
    LAG_PENALTY,
    SUSPECT_SCORE,
    Measurement,
    select_member,
)
from vantra.detection.model.regression import MIN_RESPONSE_RATE
from vantra.detection.model.responses import LagRange
from vantra.detection.model.sizing import SLOW_TRIALS, size_response
from vantra.detection.updates.response_times import PairContext
from vantra.experiment.lag import FloatArray, Lag

SLOWER_RATIO = 1.25  # A neighbor is slower from this multiple of the own lag.


def _score_absorbed_responses(channel: ChannelState, fit: Measurement) -> FloatArray:
    """Return the score of each sharp response that several looks fit as disturbances, and 0 for the others.

    It gets its lag, so that the next fit offers it as a response before it raises the noise unit.
    """
    scores = np.abs(fit.effects) / fit.errors
    is_absorbed = (
        fit.is_far_above_noise & (2 * fit.errors > channel.min_effect) & (fit.look_counts > 1)[:, None]
    )
    return np.asarray(scores * (is_absorbed & (scores > UNEXPLAINED_SCORE)))


def write_responses(
    context: PairContext, channel: ChannelState, senders: Sequence[int], tests: Table, fit: Measurement
) -> None:
    """Set each test's effect, error and score, and each sender's lag and size."""
    tests["effect"], tests["error"] = fit.effects[:, 0], fit.errors[:, 0]
    tests["score"] = np.abs(fit.effects[:, 0]) / fit.errors[:, 0]
    is_uncleared, neighbors = tests["deficit"] > 0, channel.model.neighbors
    # Looks with different references can favor a spread although their pooled excess is not positive.
    has_spread = (fit.spreads.log_likelihoods > CERTAIN_SCORE) & (fit.spreads.effects > 0)
    members = select_member(fit.log_likelihoods)[fit.rows]
    selection = np.arange(len(tests)), members
    scores = np.abs(fit.effects[selection]) / fit.errors[selection] * is_uncleared
    absorbed = _score_absorbed_responses(channel, fit) * is_uncleared[:, None]
    rows = {*fit.rows[(scores > VISIBLE_SCORE) | (has_spread & is_uncleared) | absorbed.any(axis=1)].tolist()}
    for row in rows.union(row for row, sender in enumerate(senders) if sender in neighbors):
        neighbor = neighbors.pop(senders[row], None) or Neighbor()
        was_noisy, is_selected = bool(neighbor.largest_size), (fit.rows == row) & is_uncleared
        neighbor.lag, neighbor.size, neighbor.is_slower, neighbor.sizing_seconds = None, 0.0, None, 0.0
        neighbor.has_long_delay = False
        if (score := scores[is_selected].max(initial=0.0)) > VISIBLE_SCORE:
            _write_visible_response(context, channel, neighbor, tests, is_selected, fit)
        elif absorbed[is_selected].any() and not has_spread[is_selected].any():
            neighbor.lag = Lag(*fit.family.lags[absorbed[is_selected].max(axis=0).argmax()].tolist())
        neighbor.size = neighbor.size or float(fit.spreads.effects[is_selected & has_spread].max(initial=0.0))
        if neighbor != Neighbor():
            neighbors[senders[row]] = neighbor
        if neighbor.size and not was_noisy and score > CERTAIN_SCORE:
            channel.model.noise.is_stale |= channel.model.noise.is_exposed or bool(neighbor.lag)
    # A larger spread can imitate a response of the mean, so failed trains alternate between the two.
    is_refuted = tests["failure_count"] % 2 == 1
    is_refuted &= ~np.array([context.pairs[sender].is_confirmed for sender in senders])[fit.rows]
    tests["is_variance"] = is_variance = has_spread & (is_refuted | (tests["score"] < SUSPECT_SCORE))
    tests["effect"][is_variance] = fit.spreads.effects[is_variance]
    tests["error"][is_variance] = fit.spreads.errors[is_variance] * math.sqrt(2 * UNIT_VARIANCE)
    tests["score"][is_variance] = np.sqrt(fit.spreads.log_likelihoods[is_variance])
    tests["score"] *= is_uncleared


def _write_visible_response(
    context: PairContext,
    channel: ChannelState,
    neighbor: Neighbor,
    tests: Table,
    is_selected: BoolArray,
    fit: Measurement,
) -> None:
    """Size one sender's uncleared tests, which `is_selected` marks."""
    first = int(is_selected.argmax())
    sender, row, probes = int(tests["sender"][first]), fit.rows[first], tests["probe"]
    gains, own_lag = fit.log_likelihoods[row], channel.own_lag
    member, is_sender = int(select_member(gains)), fit.rows == row
    is_strong = channel.is_lagged and tests["score"][is_selected].max() > 2 * CERTAIN_SCORE
    is_confirmed = context.pairs[sender].is_confirmed
    is_reported = is_confirmed or sender in context.train_senders
    if member or is_strong or is_reported or channel.model.sensor.is_coarse:
        sizes = np.zeros(max(len(channel.list_probe_factors(sender)), 1 + int(probes[is_sender].max())))
        is_finite = is_sender & np.isfinite(fit.errors[:, member])
        sizes[probes[is_finite]] = np.abs(fit.effects[is_finite, member])
        start = Lag(*fit.family.lags[member].tolist())
        score = float((np.abs(fit.effects) / fit.errors)[is_sender, member].max())
        response = size_response(
            channel, fit.fits, fit.weights[:, row], sender, start, sizes, score, is_confirmed
        )
        # Drift imitates a slow part, and the spectrum may be from too few readings to have shown it.
        channel.model.noise.is_stale |= is_confirmed and bool(response.slow_seconds)
        if response.lag != own_lag and (member or response.lag_gain > LAG_PENALTY):
            neighbor.lag = response.lag
        is_slow = response.lag.time_constant > 2 * own_lag.total_seconds + channel.trial_seconds
        neighbor.sizing_seconds = max(
            response.lag.time_constant * (is_slow or channel.model.sensor.is_coarse),
            min(response.slow_seconds, SLOW_TRIALS * channel.trial_seconds),
        )
        is_sized = is_selected & is_finite
        tests["effect"][is_sized], tests["error"][is_sized] = (
            response.effects[probes[is_sized]],
            response.errors[probes[is_sized]],
        )
        if neighbor.lag or channel.model.sensor.is_coarse:
            tests["score"][is_sized] = response.scores[probes[is_sized]]
    is_visible = is_selected & (tests["score"] > VISIBLE_SCORE)
    neighbor.size = float(np.abs(tests["effect"][is_visible]).max(initial=0.0))
    is_delayed, selected = fit.family.ranges == LagRange.DELAYED, is_visible.nonzero()[0].tolist()
    is_repeated = any(fit.assessments[x].support > VISIBLE_SCORE for x in selected if x in fit.assessments)
    neighbor.has_long_delay = is_repeated and bool(
        gains[is_delayed].max() > gains[~is_delayed].max() + 2 * LAG_PENALTY
    )
    if neighbor.lag:
        neighbor.is_slower = neighbor.lag.total_seconds > SLOWER_RATIO * own_lag.total_seconds
    elif abs(gains[1] - gains[0]) > LAG_PENALTY / 2:
        neighbor.is_slower = bool(gains[1] > gains[0])


def write_suspects(
    channel: ChannelState, tests: Table, fit: Measurement, expected_effects: FloatArray
) -> None:
    is_expected = (expected_effects * tests["effect"] > 0) & (tests["failure_count"] == 0)
    tests["is_suspect"] = tests["score"] > np.where(is_expected, EXPECTED_SUSPECT_SCORE, SUSPECT_SCORE)
    are_disturbances_rare = channel.model.noise.disturbance_rate < MIN_RESPONSE_RATE / 2
    for test in (tests["is_suspect"] & ~is_expected).nonzero()[0].tolist():
        assessment = fit.assessments.get(test)
        # A disturbance, or another sender's late response, can imitate a response in one look.
        needs_second_look = (
            not are_disturbances_rare
            or fit.is_partial[test]
            or tests["is_variance"][test]
            or channel.model.neighbors.get(int(tests["sender"][test]), Neighbor()).lag
        )
        neighbor = channel.model.neighbors.get(int(tests["sender"][test]), Neighbor())
        if tests["probe"][test] in (*neighbor.shapes, *neighbor.spreads):  # Several pulses have shown it.
            continue
        if assessment and assessment.is_contradicted:
            tests["is_suspect"][test] = assessment.is_repeated
        elif needs_second_look:
            tests["is_suspect"][test] = fit.look_counts[test] > 1 and (
                tests["is_variance"][test] or not assessment or assessment.support > EXPECTED_SUSPECT_SCORE
            )
