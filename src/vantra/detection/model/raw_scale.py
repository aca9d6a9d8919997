"""Estimate a channel's scale from raw readings, without a fit.

Where responses make up half of the changes, a fit that takes them for noise confirms its own scale.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from vantra.detection.arrays import compute_midpoint
from vantra.detection.channel import ChannelState
from vantra.detection.evidence import EXPLORER_DTYPE, PULSE_DTYPE, Segment, Table
from vantra.detection.model.design import compute_median
from vantra.detection.model.isolated_values import list_operating_segments
from vantra.detection.model.kalman import MEDIAN_DEVIATION
from vantra.detection.model.noise import estimate_unit
from vantra.detection.model.regression import SegmentFit
from vantra.detection.readings.frequent_values import DOMINANT_FRACTION
from vantra.experiment.compilation import compile_kernel
from vantra.experiment.lag import FloatArray

MIN_CHANGE_COUNT = 3
# The true scale may exceed that of `PRECISE_COUNT` changes by this factor, and that of fewer by more.
MAX_SCALE_RATIO = 2.0
PRECISE_COUNT = 24
MIN_RELATIVE_SCALE = 1e-14  # Of the level. Sums of 64-bit numbers have rounding errors of a tenth of that.
# The relative standard error of a scale from the median of n changes is this over the root of n.
MEDIAN_ERROR = 1.3
# White noise reverses two thirds of its changes, and a random walk half. The rest may be those of a decay.
MIN_REVERSAL_FRACTION = 1 / 6
MIN_PAIR_COUNT = 8  # Of consecutive changes while all neighbors held.
MAX_ROUNDING_FRACTION = 1e-9  # Of the readings' range. Smaller reversals are rounding errors.
MIN_MISFIT_FRACTION = 2e-6  # Of that range. Readings and their times are stored with 32 bits.
MIN_RELATIVE_NOISE = 1e-4  # Of a channel's responses, whose lags are fitted no more precisely.
# Of the level or the narrowest range. A wider range may be that of an error code, which hides the noise.
MAX_RANGE_RATIO = 10.0
MAX_STEP_ERROR = 0.05  # Between equal steps of a quantized sensor, whose readings may be rounded for display.
MAX_CALM_RATIO = 1.5  # Two standard errors of `RawScale.calm_scale`, which rests on 20 changes or more.
SETTLING_TRIALS = 40  # The remainder of a washout then has `PRECISE_COUNT` changes.
# The medians of two sets of this many normal changes differ by this factor less than once in a million.
MIN_GAIN_CHANGE_COUNT = 8
MIN_GAIN_RATIO = 20.0
MAX_GAIN_MISMATCH = 1 / 3  # Of the logarithm of the level's factor, relative to the noise's.
MIN_RESIDUAL_FRACTION = 1 / 3  # Of the changes. A fit leaves more of noise, and less of responses.
_DECAYS = np.linspace(0, 1, 11)[:, None]


class RawScale(NamedTuple):
    upper_bound: float
    estimate: float
    # The least scale that the changes between edges, or those that no push reached, make plausible.
    # It is infinite for a channel without noise.
    quiet_scale: float = math.inf
    calm_scale: float = math.inf  # The noise in washouts, where the other readings may all have responses.


def compute_min_scale(channel: ChannelState) -> float:
    """A change of one quantum must not pass for a spike, nor a rounding error for a response."""
    scale = max(channel.model.sensor.quantum / 3, MIN_RELATIVE_SCALE * _compute_level(channel), 1e-15)
    return max(scale, _compute_noiseless_scale(channel))


def _find_extremes(channel: ChannelState) -> tuple[float, float]:
    """Return the lowest and the highest reading, each relative to the baseline of its segment."""
    values = np.frombuffer(b"".join([x.values for x in channel.model.segments]), "<f4")
    return float(values.min(initial=0.0)), float(values.max(initial=0.0))


def _compute_noiseless_scale(channel: ChannelState) -> float:
    """Return the precision of a fit if the channel has no noise, and else 0.

    At the end of a washout, such a channel's changes are far smaller than the misfit of any response.
    """
    low, high = _find_extremes(channel)
    if channel.model.noise.unit >= MAX_SCALE_RATIO * MIN_RELATIVE_NOISE * (high - low):
        return 0.0  # No smaller range is relevant either.
    narrowest, widest = _compute_ranges(channel)
    size = max([narrowest, *(min(x.size, widest) for x in channel.model.neighbors.values())])
    scale = max(MIN_RELATIVE_NOISE * size, MIN_MISFIT_FRACTION * widest)
    is_relevant = channel.model.noise.unit < MAX_SCALE_RATIO * scale
    return scale if is_relevant and not _has_noise(channel) else 0.0


def _compute_level(channel: ChannelState) -> float:
    """One hold may consist of huge error codes."""
    return min(abs(x.baseline) for x in channel.model.segments)


def _compute_ranges(channel: ChannelState) -> tuple[float, float]:
    """Return the narrowest nonzero range of a hold, without two glitches, and the widest plausible one."""
    holds = [x.get_readings()[1] for x in list_operating_segments(channel)]
    narrowest = min(filter(None, (float(np.sort(np.abs(x))[-3:][0]) for x in holds)), default=0.0)
    widest = max((float(np.ptp(x)) for x in holds), default=0.0)
    return narrowest, min(widest, MAX_RANGE_RATIO * max(_compute_level(channel), narrowest))


def _estimate_median_scale(changes: FloatArray) -> float:
    return compute_median(np.abs(changes)) / MEDIAN_DEVIATION / math.sqrt(2)


def estimate_scale(channel: ChannelState, changes: FloatArray) -> float:
    return max(_estimate_median_scale(changes), compute_min_scale(channel))


@compile_kernel
def _mark_changes(times: FloatArray, pulses: Table, explorers: Table) -> NDArray[np.bool_]:
    start, end = -np.inf, np.inf
    for explorer in explorers:
        start, end = max(start, explorer.start), min(end, explorer.end)
    marks, previous_count = np.zeros((4, max(len(times) - 1, 0)), np.bool_), 0
    for index, time in enumerate(times):
        edge_count = 0
        for pulse in pulses:
            edge_count += int(pulse.start < time) + int(pulse.end < time)
        if index and edge_count == previous_count:
            is_held, is_neutral = times[index - 1] > start and time <= end, edge_count % 2 == 0
            marks[0, index - 1], marks[1, index - 1] = True, is_held
            marks[2, index - 1], marks[3, index - 1] = is_neutral, is_neutral and is_held
        previous_count = edge_count
    return marks


def mark_undisturbed_changes(segment: Segment) -> tuple[FloatArray, NDArray[np.bool_]]:
    """Return the changes, and rows of marks: no edge; all neighbors held too; both outside pulses."""
    times, values = segment.get_readings()
    pulses, explorers = (
        np.frombuffer(segment.pulses, PULSE_DTYPE),
        np.frombuffer(segment.explorers, EXPLORER_DTYPE),
    )
    return values[1:] - values[:-1], _mark_changes(times, pulses, explorers)


def _list_undisturbed_changes(segment: Segment) -> list[FloatArray]:
    changes, marks = mark_undisturbed_changes(segment)
    return [changes[is_marked] for is_marked in marks]


def _list_pairs(channel: ChannelState) -> list[FloatArray]:
    """Return, for each of the first two rows of marks, two rows: the consecutive marked changes."""
    parts = [mark_undisturbed_changes(x) for x in channel.model.segments]
    pairs = np.concatenate([(changes[:-1], changes[1:]) for changes, _ in parts], axis=1)
    marks = np.concatenate([x[:2, :-1] & x[:2, 1:] for _, x in parts], axis=1)
    return [pairs.compress(is_marked, axis=1) for is_marked in marks]


def _has_noise(channel: ChannelState) -> bool:
    """Return whether the readings often reverse their direction while nothing moves. No decay does."""
    pairs = _list_pairs(channel)
    held = pairs[1] if pairs[1].shape[1] >= MIN_PAIR_COUNT else pairs[0]
    limit = MAX_ROUNDING_FRACTION * _compute_ranges(channel)[1]
    return bool((held[0] * held[1] < -(limit**2)).sum() >= max(held.shape[1] * MIN_REVERSAL_FRACTION, 1))


def is_unverified_lattice(channel: ChannelState, segment: Segment) -> bool:
    """Return whether the readings alternate between two values, by a step that no other hold shows.

    The two may be error codes as well as the levels of a quantized sensor.
    """
    readings = segment.get_readings()[1]
    if len(set(readings.tolist())) > 2 + (1 - DOMINANT_FRACTION) * len(readings):
        return False
    values, counts = np.unique(readings, return_counts=True)
    indexes = counts.argsort()[-2:]
    if counts[indexes].sum() <= DOMINANT_FRACTION * counts.sum() or not (step := np.ptp(values[indexes])):
        return False

    def count_steps(other: Segment) -> int:
        return int((np.abs(np.abs(_list_undisturbed_changes(other)[0]) / step - 1) < MAX_STEP_ERROR).sum())

    others = (x for x in channel.model.segments if x.start != segment.start)
    return count_steps(segment) >= MIN_CHANGE_COUNT and not any(map(count_steps, others))


def _estimate_decay_scale(channel: ChannelState, min_count: int) -> float:
    """Return the scale of what a decay leaves of the changes; infinite with fewer than `min_count`."""
    remainders = (np.abs(x[1] - _DECAYS * x[0]) for x in _list_pairs(channel) if x.shape[1] >= min_count)
    medians = (float(np.sort(x)[:, x.shape[1] // 2].min()) for x in remainders)
    scales = (x / MEDIAN_DEVIATION / math.sqrt(2) for x in medians)
    return max(min(scales, default=math.inf), compute_min_scale(channel))


def _list_settled_changes(channel: ChannelState, segment: Segment) -> list[FloatArray]:
    """Return the changes `SETTLING_TRIALS` after the last planned move, and those while all loops held."""
    times, (changes, marks) = segment.get_readings()[0][:-1], mark_undisturbed_changes(segment)
    starts = np.frombuffer(segment.explorers, EXPLORER_DTYPE)["start"]
    moves = np.sort([*segment.transient_starts, *starts, *np.frombuffer(segment.pulses, PULSE_DTYPE)["end"]])
    elapsed = times - moves[moves.searchsorted(times, side="right") - 1]
    return [changes[x & (elapsed > SETTLING_TRIALS * channel.trial_seconds)] for x in marks[2:]]


def measure_settled_scale(channel: ChannelState) -> float:
    """Return the noise after all responses have decayed; infinite unless it is needed and measured."""
    segments = channel.model.segments if channel.needs_settled_readings else []
    parts = zip(*(_list_settled_changes(channel, x) for x in segments), strict=True)
    units = [estimate_unit(x) for x in map(np.concatenate, parts) if len(x) >= PRECISE_COUNT]
    return max(min(units), compute_min_scale(channel)) if units else math.inf


def bound_operating_unit(channel: ChannelState) -> float:
    """Return the unit of the raw changes between edges, without isolated values; infinite if there are none.

    The fit of a large isolated value also distorts the residuals of the other readings.
    """
    segments = list_operating_segments(channel) if channel.model.sensor.isolated_values else []
    changes = np.concatenate([np.empty(0), *(_list_undisturbed_changes(x)[0] for x in segments)])
    return (len(changes) >= MIN_CHANGE_COUNT and estimate_unit(changes)) or math.inf


def measure_raw_scale(channel: ChannelState) -> RawScale:
    """Return the scale of the changes that no immediate response can reach; infinite if they are too few."""
    scales, quiet_scale = [RawScale(math.inf, math.inf)], math.inf
    min_scale = compute_min_scale(channel)
    parts = map(_list_undisturbed_changes, channel.model.segments)
    for changes in map(np.concatenate, zip(*parts, strict=True)):
        if len(changes) >= MIN_CHANGE_COUNT:
            scale = max(_estimate_median_scale(changes), min_scale)
            ratio = MAX_SCALE_RATIO ** math.sqrt(max(1.0, PRECISE_COUNT / len(changes)))
            scales.append(RawScale(ratio * scale, scale))
            quiet_scale = min(quiet_scale, scale * math.exp(1.5 * MEDIAN_ERROR / math.sqrt(len(changes))))
    if (settled_scale := measure_settled_scale(channel)) < math.inf:
        scales.append(RawScale(MAX_SCALE_RATIO * settled_scale, settled_scale))
    calm_scale = min(channel.model.noise.calm_scale or math.inf, settled_scale)
    if not _has_noise(channel):
        return min(scales)._replace(calm_scale=calm_scale)
    decay_scale = _estimate_decay_scale(channel, PRECISE_COUNT // 2)
    quiet_scale = min(quiet_scale, MAX_SCALE_RATIO * decay_scale, MAX_CALM_RATIO * calm_scale)
    return min(scales)._replace(quiet_scale=quiet_scale, calm_scale=calm_scale)


def _find_scale_change(sizes: FloatArray) -> int:
    """Return the index at which the mean logarithm of `sizes` changes most clearly."""
    logarithms = np.log(sizes)
    counts = np.arange(MIN_GAIN_CHANGE_COUNT, len(sizes) - MIN_GAIN_CHANGE_COUNT + 1)
    sums = (logarithms - logarithms.mean()).cumsum()[counts - 1]
    return int(counts[(sums**2 / counts / (len(sizes) - counts)).argmax()])


def _has_equal_responses(calm_levels: FloatArray, noisy_levels: FloatArray) -> bool:
    """Return whether responses that the calm readings show too explain the magnitudes of the noisy ones.

    Around a level near 0, a train raises the changes and the level alike. A gain also raises the peaks.
    """
    calm_peak, noisy_peak = (np.sort(x)[-3] for x in (calm_levels, noisy_levels))  # Without two glitches.
    return bool(compute_median(noisy_levels) <= calm_peak and noisy_peak < MIN_GAIN_RATIO / 2 * calm_peak)


def _has_calm_interval(calm_changes: FloatArray, noisy_changes: FloatArray) -> bool:
    """Return whether the noisy changes settle to the scale of the calm ones. A gain raises all of them."""
    windows = sliding_window_view(noisy_changes, min(2 * MIN_GAIN_CHANGE_COUNT, len(noisy_changes)))
    return bool(np.median(windows, axis=1).min() < MAX_SCALE_RATIO * compute_median(calm_changes))


def has_gain_changed(channel: ChannelState, newest_fit: SegmentFit | None) -> bool:
    """Return whether the noise and the level have changed by one large factor, as after a change of unit.

    A push can cause the newer noise, so a rise counts only once it has lasted for a whole hold. Lagged
    responses raise the changes and a level near 0 alike, so it must also remain in that hold's residuals.
    """
    baselines, (low, high) = [x.baseline for x in channel.model.segments], _find_extremes(channel)
    low, high = min(baselines) + low, max(baselines) + high
    if low * high > 0 and max(low / high, high / low) < MIN_GAIN_RATIO ** (1 - MAX_GAIN_MISMATCH):
        return False  # No two levels differ enough.
    parts = [
        (*mark_undisturbed_changes(x), x.baseline + x.get_readings()[1][1:]) for x in channel.model.segments
    ]
    changes, marks, levels = (np.concatenate(x, axis=-1) for x in zip(*parts, strict=True))
    changes, levels = np.array([changes, levels])[:, marks[0] & (changes != 0)]
    table = np.abs([changes, levels])
    if table.shape[1] < 2 * MIN_GAIN_CHANGE_COUNT:
        return False
    index = _find_scale_change(table[0])
    older, newer = ([compute_midpoint(x) + 1e-300 for x in y] for y in (table[:, :index], table[:, index:]))
    noise_change, level_change = np.log(newer) - np.log(older)
    if (
        abs(noise_change) < math.log(MIN_GAIN_RATIO)
        or abs(level_change - noise_change) > MAX_GAIN_MISMATCH * abs(noise_change)
        or not _has_noise(channel)
    ):
        return False
    calm, noisy = np.hsplit(table, [index])[:: 1 if noise_change > 0 else -1]
    # A transient that decays to a level near 0 shrinks both too, but it neither reverses nor keeps its level.
    signs = np.sign(changes[:index] if noise_change < 0 else changes[index:])
    low, high = np.quantile(noisy[1], (1 / 4, 3 / 4))
    if np.mean(signs[1:] != signs[:-1]) < MIN_REVERSAL_FRACTION * (1 if high < MAX_SCALE_RATIO * low else 2):
        return False
    if _has_equal_responses(calm[1], noisy[1]) or _has_calm_interval(calm[0], noisy[0]):
        return False
    # Around 0, the level does not tell a gain from lagged responses, whose fit may leave large residuals.
    response_size = sum(x.size for x in channel.model.neighbors.values()) * channel.is_lagged
    if noise_change > 0 and older[1] < MIN_GAIN_RATIO * older[0] and newer[1] < response_size:
        return False
    if noise_change > 0 and newest_fit:
        residual_change = compute_median(np.abs(np.diff(newest_fit.residuals))) * newest_fit.design.scale
        if residual_change < MIN_RESIDUAL_FRACTION * newer[0]:
            return False
    return bool(noise_change < 0 or table.shape[1] - index >= parts[-1][1][0].sum())


def is_unsettled(channel: ChannelState) -> bool:
    """Return whether the changes between edges are too predictable to be noise of the channel's scale.

    Each change of a decaying response is a fixed fraction of the previous one. Smooth noise is alike, so
    this does not bound the scale.
    """
    if not channel.needs_settled_readings:
        return False
    scale = _estimate_decay_scale(channel, MIN_CHANGE_COUNT)
    return scale == math.inf or channel.model.noise.scale > MAX_SCALE_RATIO * scale
