"""Measure a response without a model: as the change during one long pulse that follows a long neutral time.

Only a sender's first pulse in a hold counts. A later one starts where a latch, a tank or a slow release has
left the channel, so its change is not that of a push during ordinary operation.
"""

import math
from typing import NamedTuple

import numpy as np
from scipy.ndimage import median_filter

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import EXPLORER_DTYPE, LOOK_DTYPE, PULSE_DTYPE, Neighbor, Segment
from vantra.detection.model.design import subtract_curves
from vantra.experiment.lag import FloatArray

WIDTH_HORIZONS = 2  # Of the pulse. The neutral time before it is as long, and twice that is requested.
MAX_WIDTH_FRACTION = 1 / 6  # Of the hold cap.
LEVEL_READING_COUNT = 3  # Their median is the level before a pulse.
SIGNIFICANT_SCORE, SETTLED_SCORE = 4.0, 2.0
# A response that ends below this fraction of its peak is being rejected, as by a controller.
MAX_REJECTED_FRACTION = 0.5
# Of a ramp, the last third of the pulse adds at least this fraction of what the third before it adds. That
# is a time constant of about three pulses.
MIN_RAMP_RATIO = 0.75
# A jump of a level exceeds the median of this many changes, plus `min_effect`, by this factor.
JUMP_WINDOW_LENGTH, JUMP_FACTOR = 5, 5.0
RISE_TRIALS = 4
# A cycling response reverses this often within a pulse, by this fraction of its peak in one trial.
MIN_REVERSAL_COUNT, MIN_CYCLE_FRACTION = 3, 0.2
FINAL_PART_COUNT = 10  # In the last of these parts, each pulse of a ramp keeps half of the mean rate.


class StepSize(NamedTuple):
    """The mean change after `seconds` of a push, in the channel's unit."""

    effect: float
    error: float
    neutral_error: float  # Of one pulse, from the changes without a pulse.
    seconds: float
    pulse_count: int
    rate: float | None  # Per second in the pulse's second half, if it still grows at about the same rate.

    has_settled: bool  # The second half of the pulse clearly adds less than a quarter of `effect`.

    @property
    def is_significant(self) -> bool:
        return abs(self.effect) > SIGNIFICANT_SCORE * self.error


def compute_step_seconds(channel: ChannelState) -> float:
    """Return the width of a step test's pulse, in whole trials."""
    seconds = min(WIDTH_HORIZONS * channel.horizon_seconds, MAX_WIDTH_FRACTION * channel.max_hold_seconds)
    return max(seconds // channel.trial_seconds, 1) * channel.trial_seconds


def _find_first_pulse(channel: ChannelState, segment: Segment, key: tuple[int, int]) -> tuple[float, float]:
    """Return the start of the sender's first pulse and the neutral time before it.

    Both are 0 unless it is a step test of the probe `key`, and the second is 0 if other loops optimized.
    """
    pulses = np.frombuffer(segment.pulses, PULSE_DTYPE)
    looks = np.frombuffer(segment.looks, LOOK_DTYPE)[pulses["look"]]
    if not (is_own := looks["sender"] == key[0]).any():
        return 0.0, 0.0
    first = np.where(is_own, pulses["start"], np.inf).argmin()
    _, start, end = pulses[first].item()
    if looks[first].item() != (*key, True) or end - start < compute_step_seconds(channel) - 1:
        return 0.0, 0.0
    confirmed = [sender for sender, x in channel.model.neighbors.items() if x.is_confirmed]
    explorers = np.frombuffer(segment.explorers, EXPLORER_DTYPE)
    others = explorers[~explorers["is_unavailable"] & (explorers["sender"] != key[0])]
    # A tuner that reacts to the pulse would add its own effect. A limit can keep it from holding.
    if channel.settings.max_held_fraction == 1 and ((others["start"] > start) | (others["end"] < end)).any():
        return start, 0.0
    ends = [
        *segment.transient_starts,
        *pulses["end"][np.isin(looks["sender"], confirmed)].tolist(),
        *explorers["start"][explorers["sender"] == key[0]].tolist(),
    ]
    return start, start - max(x for x in ends if x <= start)


def _remove_jumps(channel: ChannelState, values: FloatArray, start: int) -> FloatArray:
    """Return a level without its isolated jumps, except those at the rise of the pulse at index `start`."""
    changes = np.diff(values)
    usual = median_filter(changes, JUMP_WINDOW_LENGTH, mode="mirror")
    is_jump = np.abs(changes - usual) > JUMP_FACTOR * (np.abs(usual) + channel.min_effect)
    is_jump[start : start + RISE_TRIALS] = False
    return np.append(values[0], np.where(is_jump, usual, changes)).cumsum()


def _measure_changes(channel: ChannelState, segment: Segment, start: float, seconds: float) -> FloatArray:
    """Return the change since `start` after each trial of a pulse, and the same for the time before it.

    The second row runs backward. Both are without a trend that has lasted throughout that time.
    """
    (times, values), (code_times, codes) = segment.get_readings(), segment.get_codes()
    times, values = np.append(times, code_times), np.append(values, codes - segment.baseline)
    order, count = times.argsort(), round(seconds / channel.trial_seconds)
    offsets = channel.trial_seconds * np.arange(-count, count + 1)
    # A reading that was dropped as stuck has repeated the one before it.
    values = values[order][(times[order].searchsorted(start + offsets, "right") - 1).clip(min=0)]
    if channel.is_level:
        values = _remove_jumps(channel, values, count)
    halves = np.array_split(np.arange(count + 1), 2) if count >= 2 * LEVEL_READING_COUNT else []
    slopes = [np.polyfit(offsets[x], values[x], 1)[0] for x in halves]
    if slopes and slopes[0] * slopes[1] > 0 and max(map(abs, slopes)) < 2 * min(map(abs, slopes)):
        values = values - np.polyfit(offsets[: count + 1], values[: count + 1], 1)[0] * offsets
    values = values - np.median(values[max(count + 1 - LEVEL_READING_COUNT, 0) : count + 1])
    return np.array([values[count + 1 :], values[count - 1 :: -1]])


def count_step_attempts(channel: ChannelState, key: tuple[int, int]) -> int:
    """Return the holds in which the probe `key` was pushed first, with the width of a step test."""
    return sum(bool(_find_first_pulse(channel, x, key)[0]) for x in channel.model.segments)


def _is_cycling(means: FloatArray, errors: FloatArray) -> bool:
    """Return whether the mean response keeps reversing by a large part of its size, as behind a breaker."""
    steps = np.diff(means)
    min_steps = np.maximum(
        SIGNIFICANT_SCORE * np.hypot(errors[1:], errors[:-1]), MIN_CYCLE_FRACTION * np.abs(means).max()
    )
    signs = np.sign(steps[np.abs(steps) > min_steps])
    return bool(np.count_nonzero(np.diff(signs)) >= MIN_REVERSAL_COUNT)


def measure_step(channel: ChannelState, key: tuple[int, int]) -> StepSize | None:
    """Return the response to the sender and probe `key`; None with fewer than two step tests."""
    seconds, rows = compute_step_seconds(channel), []
    neighbor = channel.model.neighbors.get(key[0], Neighbor())
    shape, raw = neighbor.shapes.get(key[1]), neighbor.raw_responses.get(key[1])
    # The sender's trials may have kept a response on until its release. A latch has none.
    min_lead = max(seconds, shape.fall.delay if shape and not (raw and raw.is_paired) else 0.0)
    for segment in channel.model.segments:
        start, lead = _find_first_pulse(channel, segment, key)
        if lead >= min_lead:
            segment = subtract_curves(segment, channel.model.neighbors)
            rows.append(_measure_changes(channel, segment, start, seconds))
    if len(rows) < 2:
        return None
    changes, neutral_changes = np.array(rows).swapaxes(0, 1)
    # A few pulses can agree by chance, so the changes without a pulse bound the error too.
    min_variance = max(float(np.mean(neutral_changes**2)), 2 * channel.quiet_scale**2)
    means = changes.mean(axis=0)
    errors = np.sqrt(np.maximum(changes.var(axis=0, ddof=1), min_variance) / len(rows))
    if _is_cycling(means, errors):  # Its last reading and its peak depend on the phase.
        tail = changes[:, len(means) // 2 :]
        error = math.sqrt(tail.mean(axis=1).var(ddof=1) / len(rows) + tail.var() / tail.shape[1])
        return StepSize(float(tail.mean()), error, math.sqrt(min_variance), seconds, len(rows), None, True)
    peak, last = int(np.argmax(np.abs(means) - SIGNIFICANT_SCORE * errors)), len(means) - 1
    is_rejected = means[last] / (means[peak] or math.inf) < MAX_REJECTED_FRACTION
    index = peak if is_rejected and abs(means[peak]) > SIGNIFICANT_SCORE * errors[peak] else last
    middle, late = np.diff(means[[last // 3, 2 * last // 3, last]]) / (means[last] or math.inf)
    is_ramp = index == last and 1 / 5 < middle < 2 / 3 and MIN_RAMP_RATIO * middle < late < 2 / 3
    # A step at varying times, or a tank that fills up, has a mean that resembles a ramp.
    final_count = len(means) // FINAL_PART_COUNT + 1
    final_growths = (changes[:, last] - changes[:, last - final_count]) * np.sign(means[last])
    min_growth = abs(means[last]) * final_count / len(means) / 2 - SETTLED_SCORE * math.sqrt(2 * min_variance)
    is_ramp = is_ramp and final_growths.min() > min_growth
    rate = float(means[last] - means[last // 2]) / max(last - last // 2, 1) / channel.trial_seconds
    growth = (means[last] - means[last // 2]) * np.sign(means[index]) + SETTLED_SCORE * errors[last]
    has_settled = bool(growth < abs(means[index]) / 4)
    seconds = (index + 1) * channel.trial_seconds
    return StepSize(
        float(means[index]),
        float(errors[index]),
        math.sqrt(min_variance),
        seconds,
        len(rows),
        rate if is_ramp else None,
        has_settled,
    )
