"""Fit a channel's segments, and learn its noise and the neighbors that disturb it from their residuals."""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import Neighbor, Segment
from vantra.detection.signal import sensor
from vantra.detection.signal.design import PIECE_COUNT, SignalModel, compute_median
from vantra.detection.signal.kalman import MEDIAN_DEVIATION
from vantra.detection.signal.noise import estimate_unit, fit_spectrum
from vantra.detection.signal.regression import SegmentFit
from vantra.experiment.lag import FloatArray

MIN_DIFFERENCE_COUNT = 24
# The spectrum is fitted to at most this many recent readings.
MAX_SPECTRUM_COUNT = 1200
# Between its spikes a channel may be constant. No reading is trusted beyond this fraction of the noise unit.
MIN_SCALE_FRACTION = 0.4
# Each less strict source of the noise unit is accepted after this many more holds; see `_select_differences`.
HOLDS_PER_FALLBACK = 4
# A neighbor holds if it raises the variance of the looks by more than its hold would raise the cost.
MAX_EXPOSURE_LOSS = 1.6


def fit_segment(
    channel: ChannelState, segment: Segment, model: SignalModel, is_new: bool
) -> SegmentFit | None:
    """Fit `segment`. If it `is_new`, also search its trial logs for responses."""
    while design := channel.build_design(segment, model):
        fit = SegmentFit(segment, design, model)
        fit.fit_exposure()
        if not is_new or not (found := fit.find_covariate()):
            return fit
        neighbor = channel.model.neighbors.setdefault(found[0].sender, Neighbor())
        neighbor.parameter_sizes[found[0].parameter], segment.exposure = max(found[1], neighbor.size), None
    return None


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
    """Mark the undisturbed readings, in four rows from the strictest to the least strict.

    In row 0, every available neighbor held. Row 1 allows those whose logs show no response. Row 2 also allows
    those whose probes show none, and row 3 those that are subtracted.
    """
    bounds, subtracted = (
        np.full((4, 2), (-np.inf, np.inf)).tolist(),
        {log.sender for log in fit.design.covariates},
    )
    for sender, start, end, has_log, is_unavailable in fit.design.explorers.tolist():
        neighbor = channel.model.neighbors.get(sender)
        count = 1 if has_log else 4 if sender in unscreened else 2
        if neighbor and neighbor.largest_size:
            count = 3 if sender in subtracted else 4
        for row in bounds[: count * (not is_unavailable)]:
            row[0], row[1] = max(row[0], start + channel.own_lag.total_seconds), min(row[1], end)
    limits, design = np.array(bounds), fit.design
    return np.asarray(
        (design.times > limits[:, :1]) & (design.times <= limits[:, 1:]) & (design.added_variances < 0.1)
    )


def _select_differences(
    channel: ChannelState, fits: Sequence[SegmentFit]
) -> tuple[FloatArray, list[FloatArray], bool]:
    """Return changes between undisturbed residuals, the readings behind them, and whether they suffice."""
    unscreened = set(channel.tests["sender"][np.isinf(channel.tests["error"])].tolist())
    parts = []
    for fit in fits:
        design, count = fit.design, len(fit.design.looks)
        responses = design.columns[:, :count] @ (fit.coefficients * fit.is_selected)[:count]
        is_usable = (np.diff(design.times) < 1.5 * channel.period_seconds) & (np.abs(np.diff(responses)) < 1)
        is_quiet = _mark_quiet_readings(channel, fit, unscreened)
        marks = is_quiet[:, 1:] & is_quiet[:, :-1] & is_usable
        values = design.values[
            is_quiet[2]
            & (np.abs(design.values - fit.residuals - np.median(design.values - fit.residuals)) < 2)
        ]
        parts.append((np.diff(fit.residuals) * design.scale, marks, values * design.scale, is_usable))
    counts = sum(marks.sum(axis=1) for _, marks, _, _ in parts) * np.ones(4, int)
    rows = (
        counts[: 2 + len(channel.model.segments) // HOLDS_PER_FALLBACK] >= MIN_DIFFERENCE_COUNT
    ).nonzero()[0]
    if not len(rows):
        return np.concatenate([x[is_usable] for x, _, _, is_usable in parts]), [], False
    reference = np.concatenate([differences[marks[rows[0]]] for differences, marks, _, _ in parts])
    selected, limit = [reference], 1.25 * estimate_unit(reference)
    for differences, marks, _, _ in parts:
        # A neighbor that no probe or log reveals must not enter the noise unit.
        further = differences[marks[2] & ~marks[rows[0]]]
        if estimate_unit(further) <= limit:
            selected.append(further)
    channel.model.noise.is_exposed = bool(rows[0])
    return np.concatenate(selected), [values for _, _, values, _ in parts], True


def update_noise(channel: ChannelState, fits: Sequence[SegmentFit]) -> None:
    """Estimate the channel's spectrum, scale and noise unit."""
    noise, sensor_model = channel.model.noise, channel.model.sensor
    differences, series, is_calibrated = _select_differences(channel, fits)
    if is_calibrated or not channel.is_calibrated:
        unit = estimate_unit(differences)
        if unit > 1.25 * noise.unit:
            noise.unexplained_count = 0  # The excess was the channel's own.
        if quantum := sensor_model.quantum:
            sensor_model.dither = sensor.estimate_dither(quantum, series, unit)
            if sensor_model.is_coarse:
                unit = quantum * math.hypot(sensor_model.dither, 1 / math.sqrt(12))
        noise.unit, noise.difference_count = unit, len(differences) * is_calibrated
    holds = [fit.get_residuals() for fit in fits]
    spectrum, sums = fit_spectrum(holds, channel.build_spectrum())
    counts = np.array([fit.degrees_of_freedom for fit in fits])
    variances = sums / counts * [fit.design.scale**2 for fit in fits]
    # A segment that is much noisier than most has its own variance factor.
    variances = np.minimum(variances, 2 * compute_median(np.repeat(variances, counts.astype(int))))
    scale = math.sqrt(variances @ counts / counts.sum())
    if channel.is_calibrated and not sensor_model.is_coarse:
        scale = min(scale, 1.25 * noise.unit)
    # A noiseless channel is as noisy as the rounding of its responses. A few glitches do not count as those.
    ranges = (np.sort(np.abs(fit.design.values))[-3] * fit.design.scale for fit in fits)
    floor = max(_compute_min_scale(channel), 1e-5 * min(filter(None, ranges), default=0.0))
    noise.spectrum, noise.scale = (
        spectrum[:-1].tolist(),
        float(max(scale, MIN_SCALE_FRACTION * noise.unit, floor)),
    )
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


def update_covariate_sizes(channel: ChannelState, fits: Sequence[SegmentFit]) -> None:
    """Size each covariate's prior by its fitted response, and drop one that has none after all."""
    sizes = {}
    for fit in fits:
        for log, sides in zip(fit.design.covariates, fit.get_covariate_coefficients(), strict=True):
            curves = (sides[:, 1:] + sides[:, :1] / PIECE_COUNT).cumsum(axis=1)
            sizes[log.sender, log.parameter] = float(np.abs(curves).max()) * fit.design.scale
    for (sender, parameter), size in sizes.items():
        channel.model.neighbors[sender].parameter_sizes[parameter] = size
        if size < channel.model.noise.unit / 2:
            del channel.model.neighbors[sender].parameter_sizes[parameter]


def attribute_excess_noise(channel: ChannelState, fit: SegmentFit) -> None:
    """Find the neighbor to hold if a new segment was much noisier than the channel is by itself."""
    if not channel.is_calibrated or (loss := fit.compute_exposure_loss()) < MAX_EXPOSURE_LOSS:
        return
    design, explorers = fit.design, fit.design.explorers
    variances = design.explorer_variances.copy()
    if design.covariates:
        # Pieces fit a smooth response well, however large it is.
        pieces = fit.get_covariate_coefficients()
        roughness = (np.diff(pieces[..., 1:]) ** 2).sum(axis=(1, 2))
        is_owner = explorers["sender"][:, None] == [log.sender for log in design.covariates]
        sizes = design.deviations[-pieces.size :: pieces[0].size]
        variances *= np.where(is_owner.any(axis=1), is_owner @ (roughness / np.square(sizes)), 1.0)
    variances *= fit.is_exploring.mean(axis=0) * ~explorers["is_unavailable"]
    if not variances.any():
        return
    neighbor = channel.model.neighbors.get(int(explorers["sender"][variances.argmax()]))
    if neighbor and neighbor.largest_size and variances.max() > fit.exposure / 30:
        neighbor.must_hold |= bool(explorers["has_log"][variances.argmax()])
    elif loss > MAX_EXPOSURE_LOSS**2:
        channel.model.noise.unexplained_count += 1
