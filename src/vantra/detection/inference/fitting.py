"""Fit a channel's stored readings: its noise, its neighbors' responses and each segment."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import LOOK_DTYPE, Segment
from vantra.detection.inference import calibration, neighbors
from vantra.detection.signal.lines import find_lines
from vantra.detection.signal.regression import SegmentFit, share_lines

# The noise is fitted again, and every test with it, whenever the readings have grown by this factor.
REFIT_GROWTH = 3.3


class ChannelFit(NamedTuple):
    segment_fits: list[SegmentFit]  # Of every segment with a valid look at one of `senders`, oldest first.
    senders: list[int]  # Sorted. Their tests are outdated.
    is_refit: bool  # The noise model has changed.


def _list_senders(segment: Segment) -> set[int]:
    return {sender for sender, _, is_valid in np.frombuffer(segment.looks, LOOK_DTYPE).tolist() if is_valid}


def update_fit(channel: ChannelState, senders: set[int] | None) -> ChannelFit:
    """Fit the segments with looks at `senders`, or all if `senders` is None or the model has changed."""
    segments, noise = channel.model.segments, channel.model.noise
    if not noise.scale:
        calibration.initialize_noise(channel, segments[-1])

    def fit_segments(selected: Sequence[Segment]) -> list[SegmentFit]:
        model = channel.build_signal_model()
        # The newest comes first, because it can reveal lags.
        fits = [calibration.fit_segment(channel, x, model, x is segments[-1]) for x in reversed(selected)]
        return [fit for fit in reversed(fits) if fit]

    if segments[-1].logs and not segments[-1].is_surveyed and (fits := fit_segments(segments[-1:])):
        if neighbors.update_curves(channel, fits[0], fit_segments):
            senders = None
        segments[-1].is_surveyed = True
    counts = np.cumsum([len(segment.times) // 4 for segment in reversed(segments)])
    recent = segments[-1 - min(int(counts.searchsorted(calibration.MAX_SPECTRUM_COUNT)), len(counts) - 1) :]
    is_doubtful = noise.is_stale or noise.is_unexplained or not channel.is_calibrated
    is_due = counts[-1] >= REFIT_GROWTH ** (0.25 if is_doubtful else 1) * noise.fitted_count
    is_due |= not channel.is_calibrated and np.isfinite(channel.tests["error"]).all()
    line_count = len(noise.lines)
    if is_due or noise.lines:  # A frequency must fit the newest hold too.
        noise.lines = find_lines(recent, channel.period_seconds, noise.unit)
    if senders is None or is_due or len(noise.lines) > 2 * line_count:
        noise.is_stale = False
        for _ in range(3):
            previous = noise.scale
            if fits := fit_segments(segments):
                calibration.update_noise(channel, fits)
            if abs(math.log(noise.scale / previous)) < 0.3:
                break
            for segment in segments:
                segment.exposure = None
        noise.fitted_count, selected, is_refit = int(counts[-1]), segments, True
        senders = set().union(*map(_list_senders, segments))
    else:
        selected, is_refit = [x for x in segments if not senders.isdisjoint(_list_senders(x))], False
    senders = senders.intersection(channel.tests["sender"].tolist())
    fits = fit_segments(selected) if senders else []
    share_lines(fits)
    return ChannelFit(fits, sorted(senders), is_refit)


def review_neighbors(channel: ChannelState, fit: ChannelFit) -> None:
    """Decide which neighbors hold, once the tests are updated."""
    segments, fits = channel.model.segments, fit.segment_fits
    if fits and fits[-1].segment is segments[-1]:
        neighbors.update_holds(channel, fits[-1])
