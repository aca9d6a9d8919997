"""Learn a channel's noise model from the residuals of its segments."""

import math
from collections.abc import Sequence

import numpy as np

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import Segment
from vantra.detection.model.design import compute_median
from vantra.detection.model.kalman import score_noise
from vantra.detection.model.noise import add_white_noise, fit_spectrum
from vantra.detection.model.noise_unit import update_unit
from vantra.detection.model.raw_scale import RawScale, compute_min_scale, estimate_scale
from vantra.detection.model.regression import SegmentFit

# The spectrum is fitted to about this many readings.
MAX_SPECTRUM_COUNT = 1200
# Between its spikes a channel may be constant. No reading is trusted beyond this fraction of the noise unit.
MIN_SCALE_FRACTION = 0.4


def initialize_noise(channel: ChannelState, segment: Segment) -> None:
    """Set a rough scale from the raw readings, so that the first fit can tell responses from noise."""
    noise = channel.model.noise
    noise.scale = noise.unit = estimate_scale(channel, np.diff(segment.get_readings()[1]))


def reset_inflated_noise(channel: ChannelState, raw_scale: RawScale) -> None:
    """Restart the noise model if the readings between edges are far calmer than its scale."""
    noise = channel.model.noise
    if noise.scale > raw_scale.upper_bound:
        noise.scale = noise.unit = raw_scale.estimate
        noise.spectrum, noise.spectrum_count = [], 0


def update_noise(channel: ChannelState, fits: Sequence[SegmentFit], raw_scale: RawScale) -> None:
    """Estimate the channel's spectrum, scale and noise unit."""
    noise, sensor_model = channel.model.noise, channel.model.sensor
    has_noise = raw_scale.quiet_scale < math.inf
    noise.quiet_scale = raw_scale.quiet_scale if has_noise and not sensor_model.is_event_count else 0.0
    update_unit(channel, fits, raw_scale)
    if not channel.is_calibrated:  # The unit then includes disturbed changes.
        noise.unit = min(noise.unit, raw_scale.upper_bound)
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
    floor = compute_min_scale(channel)
    noise.scale = float(max(scale, MIN_SCALE_FRACTION * noise.unit, floor))
    noise.unit = float(max(noise.unit, floor * 3 / math.sqrt(12)))
    if sensor_model.is_event_count:
        # An effect on a count brings its own Poisson variance, and those events must not pass for spikes.
        noise.scale = math.sqrt(noise.scale**2 + sensor_model.quantum * channel.min_effect)
    noise.spectrum = add_white_noise(spectrum, 1 - (scale / noise.scale) ** 2)[:-1].tolist()
    noise.disturbance_rate = float(sum(fit.disturbance_count for fit in fits) / counts.sum())
    is_visible = np.concatenate(
        [
            fit.is_selected[: len(fit.design.looks)] & (fit.design.deviations[: len(fit.design.looks)] == 0)
            for fit in fits
        ]
    )
    noise.response_rate = float(is_visible.sum() / (len(is_visible) + 10))
    channel.model.gains = b""
