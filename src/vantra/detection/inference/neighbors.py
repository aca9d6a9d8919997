"""Learn the responses to the neighbors' reported trials, and decide which neighbors must hold."""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence

import numpy as np

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import EXPLORER_DTYPE, LogKey, Neighbor, Segment
from vantra.detection.signal import survey
from vantra.detection.signal.curve_search import CurveStart, StackedReadings, fit_curves
from vantra.detection.signal.curves import Curve
from vantra.detection.signal.regression import SegmentFit

# The log-likelihood that a curve must gain, if its sender's pulses have shown a response and otherwise.
EXPECTED_CURVE_PENALTY = -math.log(1e-2)
CURVE_PENALTY = -math.log(1e-5)
# A survey's shapes and lags gain at least this fraction of what a fitted curve does.
SURVEY_EFFICIENCY = 0.65
# A log that gains this much is stored, as about one in twenty is by chance.
STORED_LOG_GAIN = 3.0
MAX_START_COUNT = 6
MAX_PASS_COUNT = 4
# A curve is fitted again when its readings have grown by the first factor, or after a misfit by the second.
CURVE_GROWTH = 2.0
MISFIT_GROWTH = 1.1
MAX_CURVE_READING_COUNT = 1000
# A neighbor holds if it raises the variance of the looks by more than its hold would raise the cost.
MAX_EXPOSURE_LOSS = 1.9
# Readings after which a misfit is no longer put down to a lack of them.
MIN_MISFIT_READING_COUNT = 40

FitSegments = Callable[[Sequence[Segment]], list[SegmentFit]]


def list_curves(channel: ChannelState) -> dict[LogKey, Curve]:
    neighbors = channel.model.neighbors
    return {(x, name): curve for x in sorted(neighbors) for name, curve in neighbors[x].curves.items()}


def _store_curves(channel: ChannelState, curves: dict[LogKey, Curve]) -> None:
    for neighbor in channel.model.neighbors.values():
        neighbor.curves = {}
    for (sender, name), curve in curves.items():
        channel.model.neighbors.setdefault(sender, Neighbor()).curves[name] = curve


def _get_penalty(channel: ChannelState, key: LogKey) -> float:
    neighbor = channel.model.neighbors.get(key[0])
    if neighbor and neighbor.curves:
        return CURVE_PENALTY
    # Unavailable loops are few, and a needless curve cannot make them hold.
    explorers = np.frombuffer(channel.model.segments[-1].explorers, EXPLORER_DTYPE).tolist()
    is_unavailable = any(row[0] == key[0] and row[-1] for row in explorers)
    return EXPECTED_CURVE_PENALTY if is_unavailable or (neighbor and neighbor.size) else CURVE_PENALTY


def _survey_logs(channel: ChannelState, readings: StackedReadings) -> dict[LogKey, tuple[float, CurveStart]]:
    """Survey the parameters without a curve."""
    model, curves = readings.fits[0].model, list_curves(channel)
    keys = sorted({log.key for fit in readings.fits for log in fit.segment.logs} - curves.keys())
    return survey.survey_logs(readings, {key: model.get_lag(key[0]) for key in keys})


def _has_misfit(fit: SegmentFit) -> bool:
    limit = 2 * fit.model.disturbance_rate * len(fit.trials) + 1
    return bool(fit.disturbance_count > limit or fit.compute_exposure_loss() > MAX_EXPOSURE_LOSS**0.5)


def _list_outdated_curves(channel: ChannelState, fit: SegmentFit) -> list[LogKey]:
    """Return the curves that the newest segment's `fit` gives reason to fit again."""
    if not (keys := [log.key for log in fit.design.covariates]):
        return []
    counts: dict[LogKey, int] = defaultdict(int)
    for segment in channel.model.segments:
        for log in segment.logs:
            counts[log.key] += segment.reading_count
    curves, count = list_curves(channel), fit.segment.reading_count
    growth = MISFIT_GROWTH if _has_misfit(fit) else CURVE_GROWTH
    # The readings have grown by `growth` whenever their logarithm to that base passes an integer.
    return [
        key
        for key in keys
        if int(math.log(counts[key], growth)) > int(math.log(max(counts[key] - count, 1), growth))
        and (growth < CURVE_GROWTH or curves[key].reading_count < min(counts[key], MAX_CURVE_READING_COUNT))
    ]


def _select_segments(segments: Sequence[Segment], keys: set[LogKey]) -> list[Segment]:
    """Return the newest segments that have a log of one of `keys`."""
    selected, count = [], 0
    for segment in reversed(segments):
        if count < MAX_CURVE_READING_COUNT and any(log.key in keys for log in segment.logs):
            selected.append(segment)
            count += segment.reading_count
    return selected[::-1]


def _search_curves(channel: ChannelState, readings: StackedReadings, outdated: Sequence[LogKey]) -> float:
    """Fit the `outdated` curves and new ones. Return the factor by which the explained variance has grown."""
    curves, get_lag = list_curves(channel), readings.fits[0].model.get_lag
    ranked = sorted(_survey_logs(channel, readings).items(), key=lambda item: -item[1][0])
    starts = {
        key: start._replace(penalty=_get_penalty(channel, key))
        for key, (gain, start) in ranked[:MAX_START_COUNT]
        if gain > SURVEY_EFFICIENCY * _get_penalty(channel, key)
    }
    logged = {log.key for fit in readings.fits for log in fit.segment.logs}
    for key in sorted(logged.intersection(outdated, curves), key=lambda key: (-curves[key].variance, key)):
        curve = curves[key]
        starts[key] = CurveStart(curve.get_terms(), curve.lag, get_lag(key[0]), EXPECTED_CURVE_PENALTY, True)
    if not starts:
        return 1.0
    curves, ratio = fit_curves(readings, curves, starts)
    _store_curves(channel, curves)
    return ratio


def update_curves(channel: ChannelState, newest: SegmentFit, fit_segments: FitSegments) -> bool:
    """Learn from the logs of the `newest` segment, and drop those that show nothing.

    Returns whether that has explained much of what passed for noise.
    """
    model, segment, known = channel.model, newest.segment, list_curves(channel)
    outdated, readings = _list_outdated_curves(channel, newest), None
    gains: dict[LogKey, float] = {}
    if surveyed := [log for log in segment.logs if log.key not in known]:
        readings, keys = StackedReadings([newest]), [log.key for log in surveyed]
        results, pooled = _survey_logs(channel, readings), survey.add_segment(model.survey, newest, surveyed)
        pooled_gains = survey.compute_pooled_gains(pooled, keys).tolist()
        gains = {
            x: max(results[x][0] - STORED_LOG_GAIN / 2, y) for x, y in zip(keys, pooled_gains, strict=True)
        }
    promising = [key for key, gain in gains.items() if gain > SURVEY_EFFICIENCY * _get_penalty(channel, key)]
    selected, total_ratio = _select_segments(model.segments, {*outdated, *promising}), 1.0
    for index in range(MAX_PASS_COUNT if selected else 0):
        if index or readings is None or len(selected) > 1:
            readings = StackedReadings([*fit_segments(selected[:-1]), newest])
        before = list_curves(channel)
        ratio = _search_curves(channel, readings, outdated)
        curves, total_ratio = list_curves(channel), total_ratio * ratio
        if curves == before:
            break
        for changed in selected:
            changed.exposure = None
        newest = fit_segments([segment])[0]
        if ratio < MAX_EXPOSURE_LOSS**0.5:
            break
        # The weights were those of a much larger noise, so the curves have more detail to resolve.
        outdated = [key for key, curve in curves.items() if curve.variance > model.noise.scale**2 / 4]
    curves = list_curves(channel)
    if surveyed:
        remaining = [log for log in surveyed if log.key not in curves]
        model.survey = pooled if curves == known else survey.add_segment(model.survey, newest, remaining)
    # A response that pulses have shown may need many readings to show in the logs.
    segment.logs = [
        log
        for log in segment.logs
        if log.key in curves
        or gains.get(log.key, 0.0) > STORED_LOG_GAIN
        or _get_penalty(channel, log.key) < CURVE_PENALTY
    ]
    return total_ratio > MAX_EXPOSURE_LOSS**0.25 and bool(curves.keys() - known.keys())


def update_holds(channel: ChannelState, fit: SegmentFit) -> None:
    """Charge what the newest segment's explorers cost to the one that is the likely cause."""
    neighbors, noise, explorers = channel.model.neighbors, channel.model.noise, fit.design.explorers
    noise.is_unexplained &= not explorers["has_log"].all()
    if not channel.is_calibrated or not len(explorers):
        return
    loss, counts = max(fit.compute_exposure_loss(), 1.0), fit.is_exploring.sum(axis=0).tolist()
    excess, variances = (fit.exposure + fit.variance_factor - 1) * fit.design.scale**2, {}
    for (sender, _, _, has_log, is_unavailable), count in zip(explorers.tolist(), counts, strict=True):
        if (neighbor := neighbors.get(sender)) and neighbor.largest_size and not is_unavailable and has_log:
            variances[sender] = neighbor.largest_size**2, count
    # A misfit is smaller than the exploration itself.
    cause = max(variances, key=lambda sender: math.prod(variances[sender]), default=None)
    is_explained = cause is not None and variances[cause][0] > 8 * excess
    for sender, (_, count) in variances.items():
        neighbor = neighbors[sender]
        # Older readings count for less, since the curve has improved.
        neighbor.explored_count += count
        weight = count / min(neighbor.explored_count + 1e-9, count + MIN_MISFIT_READING_COUNT)
        neighbor.loss += weight * (math.log(loss) * (is_explained and sender == cause) - neighbor.loss)
        limit = math.log(MAX_EXPOSURE_LOSS) * max(
            MIN_MISFIT_READING_COUNT / (neighbor.explored_count + 1), 1.0
        )
        neighbor.must_hold = neighbor.loss > limit
    # The next hold examines every neighbor's trials. If they explain nothing, the noise has changed.
    noise.is_unexplained |= (
        not is_explained and loss > MAX_EXPOSURE_LOSS**2 and not explorers["has_log"].all()
    )
