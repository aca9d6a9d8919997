"""Learn the responses to the neighbors' reported trials, and decide which neighbors must hold."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import EXPLORER_DTYPE, LogKey, Neighbor, Segment, Table
from vantra.detection.model import survey
from vantra.detection.model.curve_search import CurveStart, fit_curves
from vantra.detection.model.curves import Curve
from vantra.detection.model.regression import MIN_RESPONSE_RATE, SegmentFit
from vantra.detection.model.stacking import StackedReadings
from vantra.experiment.lag import FloatArray
from vantra.fleet.model import Loop

# The log-likelihood that a curve must gain, if its sender's pulses have shown a response and otherwise.
EXPECTED_CURVE_PENALTY = -math.log(1e-3)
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
SEARCH_GROWTH = 1.4  # The same for a search that has found no curve.
# Readings from which the survey of all neighbors' logs is precise enough for the noise unit.
MAX_SURVEY_COUNT = 400
MAX_CURVE_READING_COUNT = 1000
# A neighbor holds if it raises the variance of the looks by more than its hold would raise the cost.
MAX_EXPOSURE_LOSS = 1.9
# Ratios of variances that are worth another fit: two standard errors of 100 readings, and of 400.
MISFIT_RATIO = 1.35
NEW_CURVE_RATIO = 1.15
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


def apply_own_shape(channel: ChannelState, is_first: bool) -> None:
    """Update the curves that have the channel's own shape. After its first shape, all are searched again."""
    lag, shape = channel.own_lag, channel.model.own_lag.shape
    curves = {} if is_first else list_curves(channel)
    _store_curves(
        channel, {key: replace(x, lag=lag, shape=shape) if x.shape else x for key, x in curves.items()}
    )


def is_survey_due(channel: ChannelState) -> bool:
    """Return whether any neighbor may be hidden in the noise unit."""
    noise = channel.model.noise
    return not channel.is_calibrated or (noise.is_exposed and noise.difference_count < MAX_SURVEY_COUNT)


def _has_misfit(fit: SegmentFit) -> bool:
    is_wrong = fit.design.is_curve_error & (
        fit.coefficients**2 > VISIBLE_SCORE**2 * fit.covariance.diagonal()
    )
    return bool(
        fit.disturbance_count > 2 * fit.model.disturbance_rate * len(fit.trials) + 1
        or is_wrong.any()
        or fit.compute_exposure_loss() > MISFIT_RATIO
    )


def _list_expected_senders(channel: ChannelState) -> set[int]:
    """Return the senders that are likely to have a curve that is not known yet."""
    # Unavailable loops are few, and a needless curve cannot make them hold.
    explorers = np.frombuffer(channel.model.segments[-1].explorers, EXPLORER_DTYPE)
    senders = set(explorers["sender"][explorers["is_unavailable"]].tolist())
    senders.update(sender for sender, neighbor in channel.model.neighbors.items() if neighbor.size)
    # A curve that is less clear than this may belong to another of its sender's parameters.
    return senders - {
        x for (x, _), curve in list_curves(channel).items() if curve.score**2 / 2 > 2 * CURVE_PENALTY
    }


class _CurveLearner:
    """Learns from the logs of a channel's newest segment."""

    def __init__(self, channel: ChannelState, newest: SegmentFit, fit_segments: FitSegments) -> None:
        self.channel, self.newest, self.fit_segments = channel, newest, fit_segments
        self.curves, self.has_misfit = list_curves(channel), _has_misfit(newest)
        self.reading_counts: dict[LogKey, int] = defaultdict(int)
        for segment in channel.model.segments:
            for log in segment.logs:
                self.reading_counts[log.key] += segment.reading_count
        self.expected_senders = _list_expected_senders(channel)

    def get_penalty(self, key: LogKey) -> float:
        return EXPECTED_CURVE_PENALTY if key[0] in self.expected_senders else CURVE_PENALTY

    def has_grown(self, key: LogKey, factor: float) -> bool:
        """Return whether the newest segment took the readings with this log past a power of `factor`."""
        count = self.reading_counts[key]
        previous = max(count - self.newest.segment.reading_count, 1)
        return int(math.log(count, factor)) > int(math.log(previous, factor))

    def list_outdated_curves(self) -> list[LogKey]:
        keys = [log.key for log in self.newest.design.covariates]
        if self.has_misfit:
            return [key for key in keys if self.has_grown(key, MISFIT_GROWTH)]
        return [
            key
            for key in keys
            if self.has_grown(key, CURVE_GROWTH)
            and self.curves[key].reading_count < min(self.reading_counts[key], MAX_CURVE_READING_COUNT / 2)
        ]

    def survey_newest(self, keys: Sequence[LogKey], table: bytes) -> tuple[dict[LogKey, float], list[LogKey]]:
        """Return about what a curve would gain for each of `keys`, and the keys that are worth a search."""
        gains = dict(zip(keys, survey.compute_pooled_gains(table, keys).tolist(), strict=True))
        is_due, certain = self.has_misfit or is_survey_due(self.channel), set()
        if searched := [key for key in keys if is_due or key[0] in self.expected_senders]:
            lags = {key: self.newest.model.get_lag(key[0]) for key in searched}
            for key, (gain, _) in survey.survey_logs(StackedReadings([self.newest]), lags).items():
                gains[key] = max(gains[key], gain * (gain > SURVEY_EFFICIENCY * self.get_penalty(key)))
                certain |= {key} if gain > CURVE_PENALTY else set()
        return gains, [
            key
            for key in keys
            if key in certain
            or (gains[key] > SURVEY_EFFICIENCY * self.get_penalty(key) and self.has_grown(key, SEARCH_GROWTH))
        ]

    def list_starts(
        self, readings: StackedReadings, candidates: Iterable[LogKey], outdated: Iterable[LogKey]
    ) -> dict[LogKey, CurveStart]:
        """Return the searches in their order: the best `candidates`, then the largest `outdated` curves."""
        get_lag = self.newest.model.get_lag
        results = survey.survey_logs(readings, {key: get_lag(key[0]) for key in sorted(candidates)})
        starts = {
            key: start._replace(penalty=self.get_penalty(key))
            for key, (gain, start) in sorted(results.items(), key=lambda item: -item[1][0])[:MAX_START_COUNT]
            if gain > SURVEY_EFFICIENCY * self.get_penalty(key)
        }
        for key in sorted(outdated, key=lambda key: (-self.curves[key].variance, key)):
            terms, lag = self.curves[key].get_terms(), self.curves[key].lag
            starts[key] = CurveStart(terms, lag, get_lag(key[0]), EXPECTED_CURVE_PENALTY, not self.has_misfit)
        return starts

    def search_curves(self, candidates: Sequence[LogKey], outdated: Sequence[LogKey]) -> float:
        """Fit the curves in passes. Return the factor by which they have lowered the residual variance."""
        segments: list[Segment] = []
        count, keys, total_ratio = 0, {*candidates, *outdated}, 1.0
        for segment in reversed(self.channel.model.segments):
            if count < MAX_CURVE_READING_COUNT and any(log.key in keys for log in segment.logs):
                segments.insert(0, segment)
                count += segment.reading_count
        for _ in range(MAX_PASS_COUNT if segments else 0):
            readings = StackedReadings(self.fit_segments(segments))
            logged = {log.key for fit in readings.fits for log in fit.segment.logs}
            starts = self.list_starts(
                readings, logged.intersection(candidates), logged.intersection(outdated)
            )
            curves, ratio = fit_curves(readings, self.curves, starts) if starts else (self.curves, 1.0)
            if curves == self.curves:
                break
            self.curves, total_ratio = curves, total_ratio * ratio
            _store_curves(self.channel, curves)
            if ratio < MISFIT_RATIO:
                break
            # The weights were those of a much larger noise, which hid detail and weaker responses.
            candidates, limit = sorted(logged - curves.keys()), self.channel.model.noise.scale**2 / 4
            outdated = [key for key, curve in curves.items() if curve.variance > limit]
        return total_ratio


def update_curves(channel: ChannelState, newest: SegmentFit, fit_segments: FitSegments) -> bool:
    """Learn from the logs of the `newest` segment, and drop those that show nothing.

    Returns whether the curves now explain much of what passed for noise.
    """
    learner, model, segment = _CurveLearner(channel, newest, fit_segments), channel.model, newest.segment
    known = learner.curves
    logs = [log for log in segment.logs if log.key not in known]
    table = survey.add_segment(model.survey, newest, logs)
    gains, candidates = learner.survey_newest([log.key for log in logs], table)
    ratio = learner.search_curves(candidates, learner.list_outdated_curves())
    if logs and ratio > NEW_CURVE_RATIO:
        logs = [log for log in logs if log.key not in learner.curves]
        table = survey.add_segment(model.survey, fit_segments([segment])[0], logs)
    model.survey = table
    # A response that pulses have shown may need many readings to show in the logs.
    expected = _list_expected_senders(channel)
    segment.logs = [
        log
        for log in segment.logs
        if log.key in learner.curves or gains.get(log.key, 0.0) > STORED_LOG_GAIN or log.sender in expected
    ]
    return ratio > (NEW_CURVE_RATIO if learner.curves.keys() - known.keys() else MISFIT_RATIO)


def predict_effects(channel: ChannelState, tests: Table, get_loop: Callable[[int], Loop]) -> FloatArray:
    """Return the effect that the curves predict for each of `tests`; 0 if below half of `min_effect`.

    Exploration does not reach the extremes, so this may make a suspect, but never clears a test.
    """
    effects = np.zeros(len(tests))
    for (sender, name), curve in list_curves(channel).items():
        if curve.score**2 / 2 < CURVE_PENALTY or not (
            rows := (tests["sender"] == sender).nonzero()[0].tolist()
        ):
            continue
        probes, targets = get_loop(sender).list_probes(), curve.compute_targets(np.array([-1.0, 1.0]))
        for row in rows:
            if (probe := int(tests["probe"][row])) < len(probes):
                level = probes[probe].get(name)
                effects[row] += targets[0] if level == "low" else targets[1] if level == "high" else 0.0
    return np.asarray(effects * (np.abs(effects) > channel.min_effect / 2))


def drop_unused_logs(channel: ChannelState) -> None:
    """Drop the stored logs of parameters whose first readings suggested a response that later ones do not."""
    model, curves = channel.model, list_curves(channel)
    keys = sorted({log.key for segment in model.segments for log in segment.logs} - curves.keys())
    gains = survey.compute_pooled_gains(model.survey, keys).tolist() if keys else []
    expected = _list_expected_senders(channel)
    unused = {
        x for x, gain in zip(keys, gains, strict=True) if gain < STORED_LOG_GAIN and x[0] not in expected
    }
    if unused:
        model.segments[:-1] = [
            replace(x, logs=[log for log in x.logs if log.key not in unused]) for x in model.segments[:-1]
        ]


def update_holds(channel: ChannelState, fit: SegmentFit) -> None:
    """Charge what the newest segment's explorers cost to the one that is the likely cause."""
    neighbors, noise, explorers = channel.model.neighbors, channel.model.noise, fit.design.explorers
    noise.is_unexplained &= not explorers["has_log"].all()
    if not channel.is_calibrated or not len(explorers):
        return
    loss, counts = max(fit.compute_exposure_loss(), 1.0), fit.is_exploring.sum(axis=0).tolist()
    excess, variances = (fit.exposure + fit.variance_factor - 1) * fit.design.scale**2, {}
    for (sender, *_, is_unavailable), count in zip(explorers.tolist(), counts, strict=True):
        if (neighbor := neighbors.get(sender)) and neighbor.largest_size and count and not is_unavailable:
            variances[sender] = neighbor.largest_size**2, count
    # A misfit is smaller than the exploration itself.
    cause = max(variances, key=lambda sender: math.prod(variances[sender]), default=None)
    is_explained = cause is not None and variances[cause][0] > 8 * excess
    if cause is not None and noise.disturbance_rate > MIN_RESPONSE_RATE / 2:
        # Bursts of noise pass both for a response and for its misfit.
        is_explained &= bool(neighbors[cause].curves or neighbors[cause].is_confirmed)
    for sender in variances.keys() & explorers["sender"][explorers["has_log"]].tolist():
        neighbor, count = neighbors[sender], variances[sender][1]
        # Older readings count for less, since the curve has improved.
        neighbor.explored_count += count
        weight = count / min(neighbor.explored_count + 1e-9, count + MIN_MISFIT_READING_COUNT)
        neighbor.loss += weight * (math.log(loss) * (is_explained and sender == cause) - neighbor.loss)
        limit = math.log(MAX_EXPOSURE_LOSS) * max(
            MIN_MISFIT_READING_COUNT / (neighbor.explored_count + 1), 1.0
        )
        neighbor.must_hold = neighbor.loss > limit
    if cause is not None and neighbors[cause].must_hold:
        # If its hold covered most readings and the noise remained, its misfit hides another neighbor.
        is_explained &= 2 * variances[cause][1] > len(fit.trials)
    # The next hold examines every neighbor's trials. If they explain nothing, the noise has changed.
    noise.is_unexplained |= (
        not is_explained and loss > MAX_EXPOSURE_LOSS**2 and not explorers["has_log"].all()
    )
