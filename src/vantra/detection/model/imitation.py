"""The probability that a disturbance or another sender imitates the response that a look shows."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import Neighbor
from vantra.detection.model import kalman
from vantra.detection.model.competition import MAX_SPIKE_READINGS
from vantra.detection.model.events import mark_exploration
from vantra.detection.model.look_assessment import ACTIVE_FRACTION
from vantra.detection.model.regression import MIN_DISTURBANCE_RATE, MIN_RESPONSE_RATE, SegmentFit
from vantra.detection.model.responses import MAX_EXCESS_DELAY_TRIALS
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray, Lag

# The weight of `MIN_DISTURBANCE_RATE` as the prior rate of large disturbances, in readings.
PRIOR_READING_COUNT = 100
# A few holds say little of rare large disturbances, so a smaller one counts as this part of one.
EDGE_SHARE = 0.25
# The probability that a disturbance which starts with a pulse also ends with it.
WIDTH_MATCH_PROBABILITY = 0.25


def is_late(channel: ChannelState, lag: Lag | None) -> bool:
    """Return whether a response with `lag` reaches a reading further into later pulses than the own one."""
    return lag is not None and lag.total_seconds >= channel.own_lag.total_seconds + channel.trial_seconds


def is_replicated(channel: ChannelState, sender: int) -> bool:
    """Return whether the response to `sender` is confirmed, or a suspect that no train has refuted."""
    neighbor, tests = channel.model.neighbors.get(sender, Neighbor()), channel.tests
    is_suspect = tests["is_suspect"] & (tests["failure_count"] == 0) & (tests["sender"] == sender)
    return bool(neighbor.is_confirmed or neighbor.previous_effects or is_suspect.any())


def mark_disturbances(fit: SegmentFit, min_size: float, includes_spikes: bool) -> NDArray[np.bool_]:
    """Mark the readings with a level shift, or optionally a spike, above `min_size` in the channel's unit."""
    spikes = fit.extras[kalman.SPIKES] - fit.design.added_variances
    return np.asarray(
        fit.extras[kalman.SHIFTS] + includes_spikes * spikes > (min_size / fit.design.scale) ** 2
    )


def _mark_pulse_readings(
    fit: SegmentFit, is_selected: NDArray[np.bool_], delay: float, padding: float
) -> NDArray[np.bool_]:
    """Mark the readings during the selected looks' pulses, shifted by `delay` and widened by `padding`."""
    return mark_looks(fit.design.times, fit.design.pulses, is_selected, float(delay), float(padding))


@compile_kernel
def mark_looks(
    times: FloatArray, pulses: FloatArray, is_selected: NDArray[np.bool_], delay: float, padding: float
) -> NDArray[np.bool_]:
    is_marked = np.zeros(len(times), np.bool_)
    for look, start, end, _ in pulses:
        for index in range(len(times) if is_selected[int(look)] else 0):
            is_marked[index] |= start - padding < times[index] - delay < end + padding
    return is_marked


def compute_local_noise(fit: SegmentFit, look: int, lag: Lag) -> float:
    """Return by what factor the readings around a look are noisier than its error assumes, at least 1."""
    is_look, padding = (
        np.arange(len(fit.design.looks)) == look,
        MAX_EXCESS_DELAY_TRIALS * fit.model.trial_seconds,
    )
    changes = np.diff(fit.design.values - fit.design.columns @ fit.coefficients)
    squares = np.sort(changes[_mark_pulse_readings(fit, is_look, lag.delay, padding)[1:]] ** 2)
    # The largest may be the edges of a response that starts or ends within a pulse.
    variance = squares[:-2].sum() / max(len(squares) - 2, 1) / 2
    return math.sqrt(max(variance / fit.variance_factor, 1.0))


def _compute_edge_rate(
    channel: ChannelState,
    fits: Sequence[SegmentFit],
    sender: int,
    size: float,
    delay: float,
    includes_spikes: bool,
) -> float:
    """Return the rate per reading of edges of about `size` or more that no sender is known to cause."""
    count, reading_count = MIN_DISTURBANCE_RATE * PRIOR_READING_COUNT, PRIOR_READING_COUNT
    for fit in fits:
        senders = fit.design.looks["sender"]
        is_quiet = ~_mark_pulse_readings(fit, senders == sender, delay, channel.trial_seconds)
        is_quiet &= ~mark_exploration(fit.segment, fit.design.times, sender)
        reading_count += int(np.count_nonzero(is_quiet))
        if fit.disturbance_count:
            is_large = mark_disturbances(fit, size / 2, includes_spikes)
            count += float(np.maximum(is_large, EDGE_SHARE * mark_disturbances(fit, 0.0, True)) @ is_quiet)
        # A disturbance that coincides with a pulse is fitted as its response.
        for other, coefficient in zip(senders.tolist(), fit.coefficients.tolist(), strict=False):
            if abs(coefficient) * fit.design.scale > size / 2 and other != sender:
                count += 2 * (not is_replicated(channel, other))
    return count / reading_count


def compute_imitation_probability(
    channel: ChannelState,
    fits: Sequence[SegmentFit],
    fit: SegmentFit,
    look: int,
    size: float,
    lag: Lag | None,
) -> float:
    """The response in `look` of `fit` has `size` and `lag`, or is a rise of the spread if `lag` is None.

    `fits` show how often the channel is disturbed.
    """
    design, own, trial_seconds, is_spread = fit.design, channel.own_lag, channel.trial_seconds, lag is None
    is_look, sender, lag = np.arange(len(design.looks)) == look, int(design.looks["sender"][look]), lag or own
    reading_count = int(_mark_pulse_readings(fit, is_look, lag.delay, 0.0).sum())
    is_short = reading_count <= MAX_SPIKE_READINGS
    if (is_short or is_late(channel, lag)) and channel.get_probe_factor(
        sender, int(design.looks["probe"][look])
    ) > 1:
        return MIN_RESPONSE_RATE  # Partial probes have many short pulses, which rare spikes match.
    probability = _compute_edge_rate(channel, fits, sender, size, lag.delay, is_spread or is_short)
    is_disturbed = mark_disturbances(fit, size / 2, True) & _mark_pulse_readings(
        fit, is_look, lag.delay, trial_seconds
    )
    # A disturbance may be at any reading, at either edge of the pulse, or must match both.
    probability *= (
        reading_count if is_spread or is_short else 2 if is_disturbed.any() else WIDTH_MATCH_PROBABILITY
    )
    # A lag that was fitted to the look could have matched a disturbance at any shorter delay.
    probability *= 1 + max(lag.delay - own.delay, 0.0) / trial_seconds
    pulse_looks = design.pulses[:, 0].astype(int)
    rival_delays = design.pulses[(pulse_looks == look).argmax(), 1] + lag.delay - design.pulses[:, 1]
    is_rival = (rival_delays > 0) & (design.looks["sender"][pulse_looks] != sender)
    rivals = {*design.looks["sender"][pulse_looks[is_rival]].tolist()}
    is_near = _mark_pulse_readings(fit, is_look, lag.delay, MAX_EXCESS_DELAY_TRIALS * trial_seconds)
    explorers = {*design.explorers["sender"][fit.is_exploring[is_near].any(axis=0)].tolist()}
    is_slow = lag.time_constant > own.time_constant + trial_seconds
    for other, neighbor in channel.model.neighbors.items():
        is_lasting = is_late(channel, neighbor.lag) and is_replicated(channel, other)
        is_active = other in explorers or (
            is_lasting and other in {*rivals, *design.explorers["sender"].tolist()}
        )
        # A slow response also resembles the decay of a neighbor's trials from before the hold.
        if other != sender and ((is_active and 2 * neighbor.largest_size > size) or (is_slow and is_lasting)):
            return ACTIVE_FRACTION  # A misfit of that response shows as often as an intermittent one.
    if (
        is_slow
        and (pulse_looks == look).sum() == 1
        and lag.time_constant > reading_count * channel.period_seconds
    ):
        return probability + MIN_RESPONSE_RATE  # It outlasts its only pulse, as a level shift would.
    max_delay = own.delay + MAX_EXCESS_DELAY_TRIALS * trial_seconds
    if not channel.policy.has_long_delays and lag.delay <= max_delay:
        is_rival &= rival_delays <= max_delay * is_late(channel, lag)
    return probability + MIN_RESPONSE_RATE * bool(is_rival.any())
