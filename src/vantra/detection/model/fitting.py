"""Fit a channel's stored readings: its noise, its neighbors' responses and each segment.

The model learns from each segment once, in their order, and marks it as fitted. So the fit of a history is
the same whether it is computed at once, after every segment, or any number of times.
"""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import ChannelModel, Segment
from vantra.detection.model import calibration, neighbors, noise_unit
from vantra.detection.model.design import subtract_curves
from vantra.detection.model.lines import drop_transients, find_lines
from vantra.detection.model.noise import is_red
from vantra.detection.model.raw_scale import is_unsettled, measure_raw_scale
from vantra.detection.model.regression import SegmentFit, share_lines

# The noise is fitted again, and every test with it, whenever the readings have grown by this factor.
REFIT_GROWTH = 3.3
# The noise is fitted until its scale changes by less than this factor, or this many times.
MAX_SCALE_RATIO = 1.35
MAX_NOISE_PASS_COUNT = 3


class ChannelFit(NamedTuple):
    model: ChannelModel
    segment_fits: list[SegmentFit]  # Of every segment with a valid look at one of `senders`, oldest first.
    senders: list[int]  # Sorted. Their tests are outdated.
    is_refit: bool  # The noise model has changed.


class _Fitter:
    """Owns a copy of the prior's model, to which it adds segments."""

    def __init__(self, prior: ChannelState) -> None:
        self.channel = prior.copy_state()
        self.model = self.channel.model
        self.model.segments = []
        self.is_refit = False
        self._fits: dict[float, SegmentFit | None] = {}  # By the start of a segment, under `_fitted_state`.
        self._fitted_state: object = None

    def fit_segments(self, segments: Sequence[Segment]) -> list[SegmentFit]:
        model = self.channel.build_signal_model()
        state = model.lines, neighbors.list_curves(self.channel)
        if state != self._fitted_state:
            self._fits, self._fitted_state = {}, state
        for segment in segments:
            if segment.start not in self._fits:
                design = self.channel.build_design(segment, model)
                self._fits[segment.start] = fit = SegmentFit(segment, design, model) if design else None
                if fit:
                    fit.fit_exposure()
        return [fit for segment in segments if (fit := self._fits[segment.start])]

    def add_segment(self, segment: Segment) -> None:
        if segment.is_fitted:
            self.model.segments.append(segment)
            return
        channel, noise, segment = self.channel, self.model.noise, replace(segment, is_fitted=True)
        self.model.segments.append(segment)
        if not noise.scale:
            calibration.initialize_noise(channel, segment)
        fits = self.fit_segments([segment]) if segment.logs else []
        is_due = (
            any(neighbors.update_curves(channel, x, self.fit_segments) for x in fits) or self._is_noise_due()
        )
        line_count = len(noise.lines)
        if is_due or noise.lines:  # A frequency must fit the newest hold too.
            self._find_lines()
        if is_due or not line_count / 2 <= len(noise.lines) <= 2 * line_count:
            self.fit_noise()
        for fit in self.fit_segments([segment]):
            neighbors.update_holds(channel, fit)

    def _count_readings(self) -> int:
        return sum(segment.reading_count for segment in self.model.segments)

    def _is_noise_due(self) -> bool:
        """Return whether the readings have grown enough, for how doubtful the noise model is."""
        channel, noise = self.channel, self.model.noise
        if not channel.is_calibrated and np.isfinite(channel.tests["error"]).all():
            return True
        for fit in self.fit_segments(self.model.segments[-1:]) if noise.fitted_count else ():
            changes = (fit.residuals[1:] - fit.residuals[:-1]) * fit.design.scale
            # These readings alone would raise the noise unit by a fifth.
            noise.is_stale |= bool(
                changes @ changes / 2 > (len(changes) + noise.fitted_count / 2) * noise.unit**2
            )
        growth = REFIT_GROWTH
        if noise.is_stale or noise.is_unexplained or not channel.is_calibrated:
            growth **= 1 / 4
        elif (
            noise.placebo_factor > MAX_SCALE_RATIO
            or is_red(channel.build_spectrum())
            or noise.difference_count < noise_unit.MIN_PRECISE_COUNT
        ):
            growth **= 1 / 2  # Its tests are expensive, and a few readings often make them seem more so.
        return self._count_readings() >= growth * noise.fitted_count

    def _find_lines(self) -> None:
        model, own_lag, unit = self.model, self.channel.own_lag, self.model.noise.unit
        segments = [
            drop_transients(subtract_curves(x, model.neighbors), own_lag, unit) for x in model.segments
        ]
        model.noise.lines = find_lines(segments, self.channel.period_seconds, unit)

    def fit_noise(self) -> None:
        noise = self.model.noise
        if not noise.scale:
            calibration.initialize_noise(self.channel, self.model.segments[-1])
        raw_scale = measure_raw_scale(self.channel)
        calibration.reset_inflated_noise(self.channel, raw_scale)
        neighbors.drop_unused_logs(self.channel)
        for _ in range(MAX_NOISE_PASS_COUNT):
            previous = noise.scale
            if fits := self.fit_segments(self.model.segments):
                calibration.update_noise(self.channel, fits, raw_scale)
                self._fits = {}
            if abs(math.log(noise.scale / previous)) < math.log(MAX_SCALE_RATIO):
                break
        noise.is_unsettled = is_unsettled(self.channel)
        noise.fitted_count, noise.is_stale, self.is_refit = self._count_readings(), False, True


def fit_channel(
    segments: Sequence[Segment], prior: ChannelState, senders: Collection[int] | None = None
) -> ChannelFit:
    """Return the fit of `segments`, and change no argument.

    `prior` has the own lag, the responses that tests have shown, and what the model has learned from
    earlier sweeps and from the segments that are marked as fitted. Unless the noise model changes, only the
    segments with looks at `senders` are fitted. None selects all.
    """
    fitter = _Fitter(prior)
    for segment in segments:
        fitter.add_segment(segment)
    if segments and not fitter.model.noise.fitted_count:
        fitter.fit_noise()
    looks = [segment.list_measured_senders() for segment in fitter.model.segments]
    selected = set().union(*looks) if senders is None or fitter.is_refit else set(senders)
    selected.intersection_update(prior.tests["sender"].tolist())
    fits = fitter.fit_segments([x for x, y in zip(fitter.model.segments, looks, strict=True) if y & selected])
    share_lines(fits)
    return ChannelFit(fitter.model, fits, sorted(selected), fitter.is_refit)
