"""Fit a channel's segments, and learn its noise and the neighbors that disturb it from their residuals."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import maximum_filter1d

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import Segment
from vantra.detection.inference.neighbors import list_curves
from vantra.detection.signal import sensor, survey
from vantra.detection.signal.design import compute_median
from vantra.detection.signal.kalman import MEDIAN_DEVIATION, score_noise
from vantra.detection.signal.noise import add_white_noise, estimate_unit, fit_spectrum
from vantra.detection.signal.regression import SegmentFit
from vantra.experiment.lag import FloatArray

MIN_DIFFERENCE_COUNT = 24
MIN_PRECISE_COUNT = 75  # Changes from which the noise unit has a standard error of a tenth.
# The spectrum is fitted to about this many readings.
MAX_SPECTRUM_COUNT = 1200
# Between its spikes a channel may be constant. No reading is trusted beyond this fraction of the noise unit.
MIN_SCALE_FRACTION = 0.4
# `_collect_differences` accepts each less strict source of the noise unit after this many more holds.
HOLDS_PER_FALLBACK = 4
# A neighbor that no probe reveals must not enter the noise unit. Unlike bursts, it lifts many changes.
# These limit a hold's upper change against that of stricter sources: with neighbors' logs, and without.
MAX_CHANGE_RATIOS = (2.5, 1.5)
# The largest fraction of the squared noise unit that is put down to responses too weak to be fitted.
MAX_HIDDEN_FRACTION = 0.6
# In scales. The misfit of a smaller response stays below the noise.
MAX_EXACT_ACTIVITY = 5.0
MISFIT_SCORE = 2.5
OUTLIER_SCORE = 4.0
MAX_UNIT_RATIO = 1.25  # To an earlier unit, of two estimates of the same noise.


def initialize_noise(channel: ChannelState, segment: Segment) -> None:
    """Set a rough scale from the raw readings, so that the first fit can tell responses from noise."""
    noise, differences = channel.model.noise, np.diff(segment.get_readings()[1])
    noise.scale = noise.unit = max(
        compute_median(np.abs(differences)) / MEDIAN_DEVIATION / math.sqrt(2), _compute_min_scale(channel)
    )


def _compute_min_scale(channel: ChannelState) -> float:
    """A change of one quantum must not pass for a spike, nor a rounding error for a response."""
    segment = channel.model.segments[-1]
    return max(channel.model.sensor.quantum / 3, 1e-12 * abs(segment.baseline), 1e-15)


def _mark_quiet_readings(channel: ChannelState, fit: SegmentFit, unscreened: set[int]) -> NDArray[np.bool_]:
    """Mark the undisturbed readings, in three rows from the strictest to the least strict.

    In row 0, every neighbor held, apart from unavailable ones that report nothing. Row 1 allows those that
    are subtracted or whose logs show no response, and row 2 those whose probes show none.
    """
    bounds, subtracted = [[-math.inf, math.inf] for _ in range(3)], [x.sender for x in fit.design.covariates]
    # A neighbor that can add only a small part of this segment's variance does not disturb it.
    limit = max(1.0, fit.variance_factor, float(np.diff(fit.residuals).var()) / 2) / 15
    explorers = zip(fit.design.explorers.tolist(), fit.design.explorer_variances.tolist(), strict=True)
    for (sender, start, end, has_log, is_unavailable), variance in explorers:
        neighbor = channel.model.neighbors.get(sender)
        count = 1 if has_log else 0 if is_unavailable else 3 if sender in unscreened else 2
        if neighbor and neighbor.largest_size and variance > limit:
            is_subtracted = subtracted.count(sender) == len(neighbor.curves)
            count = 3 if not (has_log and is_subtracted) else 1 if neighbor.curves else 2
        for row in bounds[:count]:
            row[0], row[1] = max(row[0], start + channel.own_lag.total_seconds), min(row[1], end)
    limits, design = np.array(bounds), fit.design
    return np.asarray(
        (design.times > limits[:, :1]) & (design.times <= limits[:, 1:]) & (design.added_variances < 0.1)
    )


def _compute_activity(channel: ChannelState, fit: SegmentFit) -> FloatArray:
    """Return, by reading, the size of the neighbors' recent responses, to which a misfit is proportional."""
    design, sizes = fit.design, np.abs(fit.coefficients * fit.is_selected).tolist()
    rows = [(start, end, sizes[int(look)]) for look, start, end, _ in design.pulses.tolist()]
    holds = {sender: (start, end) for sender, start, end, *_ in design.explorers.tolist()}
    subtracted = {log.sender for log in design.covariates}
    for sender, neighbor in channel.model.neighbors.items():
        start, end = holds.get(sender, (0.0, math.inf))
        size = neighbor.largest_size / design.scale
        size = min(size, 2 * MAX_EXACT_ACTIVITY) if sender in subtracted else size
        rows += [(-math.inf, start, size), (end, math.inf, size)]
    responses = np.abs(design.columns[:, design.is_curve_error]).max(axis=1, initial=0.0)
    activities = np.maximum(responses, np.roll(responses, 1))
    if rows := [row for row in rows if row[2] > MAX_EXACT_ACTIVITY]:
        starts, ends, heights = np.array(rows).T[..., None]
        # The lag may be twice as long as it seems.
        seconds = 2 * channel.own_lag.total_seconds + channel.trial_seconds
        decays = np.exp(-np.maximum(design.times - ends, 0.0) / seconds)
        activities += (heights * (design.times > starts) * decays).max(axis=0)
    return np.asarray(activities)


def _mark_misplaced_steps(fit: SegmentFit) -> NDArray[np.bool_]:
    """Mark the outlying changes beside a subtracted step that is about as large, and so may be mistimed."""
    if not fit.design.covariates:
        return np.zeros(len(fit.residuals) - 1, bool)
    changes, steps = np.abs(np.diff([fit.residuals, fit.design.subtracted]))
    is_outlier = changes > OUTLIER_SCORE * compute_median(changes) / MEDIAN_DEVIATION
    return np.asarray(is_outlier & (changes < 3 * maximum_filter1d(steps, 3)))


def _drop_misfits(changes: FloatArray) -> FloatArray:
    """Return the columns of `changes` without those beside large responses, if those are clearly larger."""
    differences, _, activities = changes
    order = np.argsort(activities, kind="stable")
    count = int((activities <= MAX_EXACT_ACTIVITY).sum())
    count = count if count >= MIN_DIFFERENCE_COUNT else max(len(order) // 4, MIN_DIFFERENCE_COUNT)
    if count + 3 > len(order) or activities[order[0]] == activities[order[-1]]:
        return changes
    # A misfit lifts many changes. Bursts of noise, which can pass for responses, lift few.
    calm, active = (np.abs(differences[x]) for x in (order[:count], order[count:]))
    pair_count = len(calm) * len(active)
    excess = np.sort(calm).searchsorted(active).sum() - pair_count / 2  # Of Mann and Whitney's statistic.
    is_lifted = excess > MISFIT_SCORE * math.sqrt(pair_count * len(order) / 12)
    return changes[:, order[:count]] if is_lifted else changes


def _summarize_changes(differences: FloatArray) -> FloatArray:
    """Return the sizes that half, a tenth and two of `differences` exceed."""
    count = len(differences)
    return np.asarray(np.sort(np.abs(differences))[[count // 2, -1 - count // 10, -min(3, count)]])


def _is_consistent(differences: FloatArray, limits: FloatArray, has_logs: bool) -> bool:
    """Return whether `differences` are free of a hidden neighbor, given the `limits` on their summary.

    A burst lifts few changes. A neighbor that does so too would show in its log.
    """
    median, upper, _ = _summarize_changes(differences)
    return bool(upper <= limits[1] or (median <= limits[0] and (has_logs or upper <= limits[2])))


def _compute_hidden_variances(fit: SegmentFit, variances: dict[int, float]) -> FloatArray:
    """Return, by reading, the sum of the `variances` of the senders that explore."""
    return np.asarray(
        fit.is_exploring @ np.array([variances.get(x, 0.0) for x in fit.design.explorers["sender"].tolist()])
    )


def _collect_differences(
    channel: ChannelState, fits: Sequence[SegmentFit]
) -> tuple[FloatArray, list[FloatArray], bool]:
    """Return changes between undisturbed residuals, the readings behind them, and whether they suffice.

    The changes are scaled down by what responses that are too weak to be fitted add to them.
    """
    unscreened = set(channel.tests["sender"][np.isinf(channel.tests["error"])].tolist())
    variances = survey.estimate_hidden_variances(
        channel.model.survey, list(list_curves(channel)), channel.model.noise.unit
    )
    changes, marks, series = [], [], []
    for fit in fits:
        design, count = fit.design, len(fit.design.looks)
        responses = design.columns[:, :count] @ (fit.coefficients * fit.is_selected)[:count]
        is_usable = design.times[1:] - design.times[:-1] < 1.5 * channel.period_seconds
        is_usable &= np.abs(responses[1:] - responses[:-1]) < 1
        is_usable &= ~_mark_misplaced_steps(fit)
        is_quiet = _mark_quiet_readings(channel, fit, unscreened)
        residuals = (fit.residuals + fit.compute_lines()) * design.scale  # Lines are part of the noise unit.
        hidden = _compute_hidden_variances(fit, variances)[1:]
        activities = _compute_activity(channel, fit)[1:]
        changes.append(np.array([residuals[1:] - residuals[:-1], hidden, activities])[:, is_usable])
        marks.append((is_quiet[:, 1:] & is_quiet[:, :-1])[:, is_usable])
        if channel.model.sensor.quantum:
            values = design.values + design.subtracted
            fitted = values - fit.residuals
            is_level = _mark_quiet_readings(channel, fit, set())[2] & (
                np.abs(fitted - compute_median(fitted)) < 2
            )
            series.append(fit.segment.baseline + design.scale * values[is_level])
    counts = np.concatenate(marks, axis=1).sum(axis=1)[: 2 + len(fits) // HOLDS_PER_FALLBACK]
    if counts[-1] < MIN_DIFFERENCE_COUNT:
        return np.concatenate(changes, axis=1)[0], series, False
    row = int((counts >= MIN_DIFFERENCE_COUNT).argmax())
    selected = [x[:, is_quiet[row]] for x, is_quiet in zip(changes, marks, strict=True)]
    for index, ratio in list(enumerate(MAX_CHANGE_RATIOS))[row:]:
        limits = (
            ratio * _summarize_changes(np.concatenate(selected, axis=1)[0]) + channel.model.sensor.quantum
        )
        further = (x[:, rows[index + 1] & ~rows[index]] for x, rows in zip(changes, marks, strict=True))
        selected += [x for x in further if x.size and _is_consistent(x[0], limits, not index)]
    differences, hidden, _ = _drop_misfits(np.concatenate(selected, axis=1))
    channel.model.noise.is_exposed = bool(2 * counts[0] < len(differences))
    fraction = hidden.mean() / (differences @ differences / len(differences) / 2 + 1e-300)
    return differences * math.sqrt(1 - min(max(fraction, 0.0), MAX_HIDDEN_FRACTION)), series, True


def _count_reference_readings(channel: ChannelState, fits: Sequence[SegmentFit]) -> int:
    """Return the number of readings during which every neighbor with a known response held."""
    limit = channel.model.noise.unit / 2  # A smaller response cannot explain the unit.
    senders = {
        sender for sender, neighbor in channel.model.neighbors.items() if neighbor.largest_size > limit
    }
    count = 0
    for fit in fits:
        explorers = fit.design.explorers.tolist()
        is_known = [
            x in senders and (has_log or not is_unavailable) for x, _, _, has_log, is_unavailable in explorers
        ]
        count += int((~fit.is_exploring[:, is_known].any(axis=1)).sum())
    return count


def _limit_unit(channel: ChannelState, fits: Sequence[SegmentFit]) -> None:
    """Let the unit rise only on readings that tell more noise from a known neighbor's misfit."""
    noise = channel.model.noise
    if _count_reference_readings(channel, fits) >= MIN_DIFFERENCE_COUNT:
        noise.reference_unit = noise.unit
    elif noise.reference_unit and noise.unit > MAX_UNIT_RATIO * noise.reference_unit:
        noise.unit = noise.reference_unit
        noise.difference_count *= len(fits) >= HOLDS_PER_FALLBACK  # Until then, the neighbors hold.
    elif noise.difference_count >= MIN_PRECISE_COUNT:
        noise.reference_unit = min(noise.reference_unit or math.inf, noise.unit)


def update_noise(channel: ChannelState, fits: Sequence[SegmentFit]) -> None:
    """Estimate the channel's spectrum, scale and noise unit."""
    noise, sensor_model = channel.model.noise, channel.model.sensor
    differences, series, is_calibrated = _collect_differences(channel, fits)
    noise.unit, noise.difference_count = estimate_unit(differences), len(differences) * is_calibrated
    if is_calibrated:
        _limit_unit(channel, fits)
    if quantum := sensor_model.quantum:
        sensor_model.dither = sensor.estimate_dither(quantum, series, noise.unit)
        if sensor_model.is_coarse:
            noise.unit = quantum * math.hypot(sensor_model.dither, 1 / math.sqrt(12))
    holds = [fit.get_residuals() for fit in fits]
    counts = np.array([fit.degrees_of_freedom for fit in fits])
    spectrum = channel.build_spectrum()
    if 2 * counts.sum() > min(noise.spectrum_count, MAX_SPECTRUM_COUNT):
        order = np.argsort(-counts)
        longest = order[: 1 + int(counts[order].cumsum().searchsorted(MAX_SPECTRUM_COUNT))]
        spectrum, noise.spectrum_count = (
            fit_spectrum([holds[x] for x in longest], spectrum),
            int(counts.sum()),
        )
    sums = np.array(
        [score_noise(x.trials, x.values, spectrum[None], x.extras, np.ones(1))[0, 0] for x in holds]
    )
    variances = sums / counts * [fit.design.scale**2 for fit in fits]
    # A segment that is much noisier than most has its own variance factor.
    variances = np.minimum(variances, 2 * compute_median(np.repeat(variances, counts.astype(int))))
    scale = math.sqrt(variances @ counts / counts.sum())
    if channel.is_calibrated and not sensor_model.is_coarse:
        scale = min(scale, 1.25 * noise.unit)
    # A noiseless channel is as noisy as the rounding of its responses. A few glitches do not count as those.
    ranges = (np.sort(np.abs(fit.design.values))[-3] * fit.design.scale for fit in fits)
    floor = max(_compute_min_scale(channel), 1e-5 * min(filter(None, ranges), default=0.0))
    noise.scale = float(max(scale, MIN_SCALE_FRACTION * noise.unit, floor))
    noise.spectrum = add_white_noise(spectrum, 1 - (scale / noise.scale) ** 2)[:-1].tolist()
    noise.unit = float(max(noise.unit, floor * 3 / math.sqrt(12)))
    noise.disturbance_rate = float(sum(fit.disturbance_count for fit in fits) / counts.sum())
    is_visible = np.concatenate(
        [
            fit.is_selected[: len(fit.design.looks)] & (fit.design.deviations[: len(fit.design.looks)] == 0)
            for fit in fits
        ]
    )
    noise.response_rate = float(is_visible.sum() / (len(is_visible) + 10))
    channel.model.gains = b""
