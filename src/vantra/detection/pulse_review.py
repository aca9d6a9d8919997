"""Compare a confirmed pair's large effects with the change that each single pulse has caused.

An estimate assumes that all pushes have the same response. That of a latch depends on its state, and a gain
can change with the time of day. The error of such an effect must include the differences between its pulses.
"""

import math
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from vantra.detection.channel import HARMFUL_SIGNS, STRONG_MULTIPLE, STRONG_SCORE, ChannelState
from vantra.detection.evidence import Neighbor
from vantra.detection.model.design import SignalModel
from vantra.detection.model.events import list_edges, mark_pulses
from vantra.detection.model.fitting import fit_channel
from vantra.detection.model.probe_shape import ProbeShape, compute_shape_responses
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.step_tests import compute_step_seconds
from vantra.detection.rules.raw_series import RawSeries
from vantra.experiment.lag import FloatArray, Lag
from vantra.protocol.verdicts import Effect

NOISE_FACTOR = 2.0  # On the variance at neutral. Noise alone then seldom widens an error.
SLOW_TRIALS = (5, 10, 20, 40)  # The time constants of a suspected slow part.
MIN_WIDTH_FRACTION = 0.45  # Of `longest_push_seconds`, for a pulse that checks an effect without a shape.
RELEASE_TIME_CONSTANTS = 2.0  # Until then, what the sender's trials have left reduces a pulse's change.
MIN_PULSE_SCORE = 2.0  # Of the effect in a typical pulse. With more noise, single pulses say nothing of it.
# A harm that no estimate has needs this many pulses, at this multiple of the largest change at neutral.
MIN_HARM_COUNT, MIN_HARM_RATIO = 2, 1.5
MIN_RAMP_RATIO = 0.5  # Of two opposite ramps. A smaller one may be the level's return by itself.
TAIL_TRIALS = 2  # After a pulse and its delay, before the readings count as neutral.

_Hold = tuple[SegmentFit, RawSeries]


class _Pulse(NamedTuple):
    hold: int
    first: int  # The indexes of the readings before its rise and before its fall.
    last: int
    seconds: float


def _list_pulses(
    holds: Sequence[_Hold], key: tuple[int, int], delay: float, min_lead: float, min_gap: float
) -> list[_Pulse]:
    """Return the valid pulses of the sender and probe `key`.

    They start at least `min_lead` after the sender's trials, and `min_gap` after its previous pulse.
    """
    pulses = []
    for index, (fit, series) in enumerate(holds):
        ends, explorers = list_edges(fit.segment, key[0])[:, 1], fit.design.explorers
        held_at = explorers["start"][explorers["sender"] == key[0]].max(initial=0.0)
        is_valid = (*key, True) in fit.design.looks.tolist()
        for start, end in list_edges(fit.segment, *key).tolist() if is_valid else ():
            first, last = (series.times.searchsorted([start + delay, end + delay]) - 1).tolist()
            gap = start - ends[ends <= start].max(initial=-math.inf)
            if 0 <= first < last and start - held_at >= min_lead and gap >= min_gap:
                pulses.append(_Pulse(index, first, last, end - start))
    return pulses


def _compute_changes(series: Sequence[FloatArray], pulses: Sequence[_Pulse]) -> FloatArray:
    return np.array([series[x.hold][x.last] - series[x.hold][x.first] for x in pulses])


def _compute_responses(
    model: SignalModel, holds: Sequence[_Hold], key: tuple[int, int], lag: Lag | None = None
) -> list[FloatArray]:
    """Return, by hold, the response to the sender and probe `key` for an effect of 1."""
    shape, responses = None if lag else model.get_shape(*key), []
    lag = lag or model.get_lag(key[0])
    for fit, series in holds:
        edges = list_edges(fit.segment, *key)
        if model.own_shape and not shape and lag == model.own_lag:
            pulses = np.column_stack([np.zeros(len(edges)), edges, np.ones(len(edges))])
            responses.append(model.own_shape.compute_responses(series.times, pulses, 1)[:, 0])
        else:
            row = (shape or ProbeShape(lag, lag)).build_row()
            responses.append(compute_shape_responses(series.times, edges, row)[0][:, 0])
    return responses


def _compute_noise(channel: ChannelState, series: Sequence[FloatArray], pulses: Sequence[_Pulse]) -> float:
    """Return the summed variance of the changes in `pulses`. `series` are NaN unless they are at neutral."""
    total = 0.0
    for length, count in Counter(x.last - x.first for x in pulses).items():
        squares = np.concatenate([x[length:] - x[:-length] for x in series]) ** 2
        variance = float(np.nansum(squares) / max(np.isfinite(squares).sum(), 1))
        total += count * max(variance, 2 * channel.model.noise.unit**2)
    return total


def _measure_deviation(
    channel: ChannelState, holds: Sequence[_Hold], sender: int, effect: Effect, effects: Sequence[Effect]
) -> float:
    """Return how far the effect of a single pulse typically lies from `effect`, apart from noise.

    `effects` are all listed effects of `sender` on the channel's mean.
    """
    model, key, series = (
        channel.build_signal_model(),
        (sender, effect.probe_index),
        [x.values for _, x in holds],
    )
    neighbor, shape = model.neighbors.get(sender, Neighbor()), model.get_shape(*key)
    raw, lag = neighbor.raw_responses.get(key[1]), shape.rise if shape else model.get_lag(sender)
    delay, slow_seconds = raw.view.delay if raw else lag.delay, []
    if channel.is_misdescribed(sender):  # Only long pulses have an expected change.
        gap = max(compute_step_seconds(channel), shape.fall.delay if shape else 0.0)
        pulses = _list_pulses(holds, key, 0.0, gap, gap)
        pulses = [x for x in pulses if x.seconds >= MIN_WIDTH_FRACTION * (effect.longest_push_seconds or 0.0)]
        horizon = None if channel.model.counter.is_counter else effect.horizon_seconds
        fractions = np.array([x.seconds / horizon if horizon else 1.0 for x in pulses])
        deviations = _compute_changes(series, pulses) - fractions * effect.effect
    else:
        lead = shape.fall.delay + RELEASE_TIME_CONSTANTS * shape.fall.time_constant if shape else 0.0
        pulses = _list_pulses(holds, key, delay, lead, 0.0)
        for other in effects:
            responses = _compute_responses(model, holds, (sender, other.probe_index))
            series = [x - other.effect * y for x, y in zip(series, responses, strict=True)]
        fractions = _compute_changes(_compute_responses(model, holds, key), pulses)
        deviations = _compute_changes(series, pulses)
        slow_seconds = [
            x * channel.trial_seconds for x in SLOW_TRIALS if neighbor.sizing_seconds and not shape
        ]
    if not fractions.any():
        return 0.0
    squares = float(deviations @ deviations)
    for seconds in slow_seconds:  # The effect may have a fast and a slow part, which its lag averages.
        lags = Lag(0.0, delay), model.own_lag, Lag(seconds, delay)
        columns = np.array([_compute_changes(_compute_responses(model, holds, key, x), pulses) for x in lags])
        columns = (columns - fractions).T
        residuals = deviations - columns @ np.linalg.lstsq(columns, deviations, rcond=1e-6)[0]
        squares = min(squares, float(residuals @ residuals))
    tail = np.array([0.0, delay + TAIL_TRIALS * channel.trial_seconds])
    neutral_series = [
        np.where(mark_pulses(x.times, list_edges(fit.segment, sender) + tail), np.nan, values)
        for (fit, x), values in zip(holds, series, strict=True)
    ]
    spread = neighbor.spreads.get(key[1])
    noise = _compute_noise(channel, neutral_series, pulses) + (
        len(pulses) * spread.effect**2 if spread else 0.0
    )
    if MIN_PULSE_SCORE**2 * noise > (information := float(fractions @ fractions)) * effect.effect**2:
        return 0.0
    return math.sqrt(max(squares - NOISE_FACTOR * noise, 0.0) / information)


def _measure_release_seconds(holds: Sequence[_Hold], sender: int, probe: int) -> float:
    """Return the longest neutral time after a pulse of another probe than `probe`."""
    seconds = 0.0
    for fit, series in holds:
        edges = list_edges(fit.segment, sender)
        gaps = np.append(edges[1:, 0], series.times[-1])[: len(edges)] - edges[:, 1]
        is_other = ~np.isin(edges[:, 0], list_edges(fit.segment, sender, probe)[:, 0])
        seconds = max(seconds, float(gaps[is_other].max(initial=0.0)))
    return seconds


def _find_hidden_harm(
    channel: ChannelState, holds: Sequence[_Hold], key: tuple[int, int], helpful: Effect
) -> Effect | None:
    """Return the harm that some pulses of the sender and probe `key` show, beyond any change at neutral.

    A level at its limit shows none in a step test, but does once the `helpful` probe has moved it away.
    """
    sign, release_seconds = -math.copysign(1.0, helpful.effect), _measure_release_seconds(holds, *key)
    neutral_series, sizes = [], []
    for fit, series in holds:
        is_pushed = mark_pulses(series.times, list_edges(fit.segment, key[0]))
        # Equal counts mark the readings that no pulse separates.
        neutral_series.append((sign * series.values, is_pushed.cumsum()))
    for hold, first, last, seconds in _list_pulses(holds, key, 0.0, 0.0, 0.0):
        (fit, series), length = holds[hold], last - first
        ends = list_edges(fit.segment, key[0], helpful.probe_index)[:, 1]
        elapsed = series.times[last] - ends[ends < series.times[last]]
        if len(elapsed) and elapsed.min() > release_seconds:
            continue  # No neutral time has shown what the release of the helpful response does this late.
        changes = [(x[length:] - x[:-length])[y[length:] == y[:-length]] for x, y in neutral_series]
        usual = float(np.concatenate(changes).max(initial=0.0))
        change = sign * float(series.values[last] - series.values[first])
        if change > MIN_HARM_RATIO * usual + STRONG_MULTIPLE * channel.min_effect:
            sizes.append((seconds, change - usual))
    if len(sizes) < MIN_HARM_COUNT:
        return None
    seconds, size = max(sizes, key=lambda x: x[1])
    if helpful.horizon_seconds and not channel.model.counter.is_counter:
        size *= helpful.horizon_seconds / seconds
    return replace(
        helpful, probe_index=key[1], effect=sign * size, effect_error=size / 2, longest_push_seconds=seconds
    )


def _find_opposite_ramp(channel: ChannelState, key: tuple[int, int], helpful: Effect) -> Effect | None:
    """Return the harm of the sender and probe `key`, if the model fits it a ramp like the `helpful` one.

    Step tests do not refute that ramp, because the level returns to its limit before each of them.
    """
    tests = channel.tests[channel.tests["sender"] == key[0]]
    estimates = {probe: x for probe, *x in tests[["probe", "effect", "score"]].tolist()}
    (effect, score), (helpful_effect, _) = (
        estimates.get(x, (0.0, 0.0)) for x in (key[1], helpful.probe_index)
    )
    if not (
        helpful.horizon_seconds and helpful_effect and score > STRONG_SCORE and channel.is_unsettled(*key)
    ):
        return None
    if not MIN_RAMP_RATIO < -effect / helpful_effect < 1 / MIN_RAMP_RATIO:
        return None
    size = helpful.effect * effect / helpful_effect
    return replace(helpful, probe_index=key[1], effect=size, effect_error=abs(size) / 4)


def _list_holds(channel: ChannelState, sender: int) -> list[_Hold]:
    fits = fit_channel(channel.model.segments, channel, [sender]).segment_fits
    return [(x, RawSeries(channel, x, sender)) for x in fits]


def _list_means(channel: ChannelState, effects: Sequence[Effect]) -> list[Effect]:
    return [x for x in effects if (x.channel, x.moment) == (channel.model.id, "mean")]


def list_hidden_harms(channel: ChannelState, sender: int, effects: Sequence[Effect]) -> list[Effect]:
    """Return the harms that only single pulses show, if the pair's `effects` on the channel all help."""
    means, sign = _list_means(channel, effects), HARMFUL_SIGNS[channel.configuration.goal]
    if not (means and all(sign * x.effect < 0 for x in means) and channel.is_misdescribed(sender)):
        return []
    probes = {x for x, factor in enumerate(channel.list_probe_factors(sender)) if factor == 1}
    probes -= {x.probe_index for x in means}
    holds = _list_holds(channel, sender) if probes else []
    keys = ((sender, x) for x in sorted(probes))
    harms = (
        _find_hidden_harm(channel, holds, x, means[0]) or _find_opposite_ramp(channel, x, means[0])
        for x in keys
    )
    return list(filter(None, harms))


def review_pulses(channel: ChannelState, sender: int, effects: Sequence[Effect]) -> list[Effect]:
    """Return the pair's `effects`. Two errors of a large one reach the typical deviation of one pulse."""
    means = _list_means(channel, effects)
    checked = [x for x in means if abs(x.effect) >= STRONG_MULTIPLE * channel.min_effect]
    holds = _list_holds(channel, sender) if checked else []
    return [
        replace(x, effect_error=max(x.effect_error, _measure_deviation(channel, holds, sender, x, means) / 2))
        if x in checked
        else x
        for x in effects
    ]
