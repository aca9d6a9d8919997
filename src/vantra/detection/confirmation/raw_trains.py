"""Measure a train on the raw readings, for a response that the channel's model does not describe (P6).

The view is that of earlier holds, and the readings are selected by the train's cells, so nothing that enters
the test depends on the draw.
"""

import math

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vantra.detection.channel import ChannelState
from vantra.detection.confirmation import cfar
from vantra.detection.evidence import Neighbor, RawResponse, Segment
from vantra.detection.model.design import compute_median
from vantra.detection.model.raw_views import RawView
from vantra.detection.model.responses import list_unit_pulses
from vantra.experiment.lag import FloatArray
from vantra.experiment.trains import MAX_CELL_COUNT, MIN_CELL_COUNT
from vantra.protocol.verdicts import EvidenceTrace

REFERENCE_COUNT = 3  # Readings before the first cell, and after the response to the last one.
BLOCKS_PER_CELL = 2
MIN_RAW_CELL_COUNT = 6  # The planner narrows the cells of a train until this many fit a hold.


def shape_raw_train(
    channel: ChannelState, response: RawResponse, width_seconds: float
) -> tuple[int, int, int, float]:
    """Return the cell width in fleet-wide trials, the cell count, its minimum, and the lag in seconds.

    The channel's noise model does not tell the power of this train, so it fills a hold.
    """
    width = max(math.ceil(width_seconds / channel.settings.trial_seconds), 1)
    count = int(channel.max_hold_seconds / channel.settings.trial_seconds / width)
    lag_seconds = response.view.delay + REFERENCE_COUNT * channel.period_seconds
    return width, min(max(count, MIN_RAW_CELL_COUNT), MAX_CELL_COUNT), MIN_RAW_CELL_COUNT, lag_seconds


class RawTrain:
    """The readings around the cells with `boundaries`, relative to the segment's start and baseline."""

    def __init__(
        self, channel: ChannelState, segment: Segment, view: RawView, boundaries: FloatArray
    ) -> None:
        self._segment, self._view, self._trial_seconds = segment, view, channel.trial_seconds
        self._steps = list_unit_pulses(np.column_stack([boundaries, np.full(len(boundaries), math.inf)]))
        self._first_edge = boundaries[0] + view.delay
        self._block_seconds = (boundaries[1] - boundaries[0]) / BLOCKS_PER_CELL
        (times, values), (code_times, codes) = segment.get_readings(), segment.get_codes()
        margin = REFERENCE_COUNT * channel.period_seconds
        # The segment ends before a later train, but its error codes do not.
        end = min(boundaries[-1] + view.delay + margin, max(times[-1], boundaries[-1]))
        is_near = (times > boundaries[0] - margin) & (times <= end)
        self._level = compute_median(values[is_near] if is_near.any() else values)
        times, values = np.append(times, code_times), np.append(values, codes - segment.baseline)
        order = times.argsort()
        order = order[(times[order] > boundaries[0] - margin) & (times[order] <= end)]
        self.times, self.values = times[order], values[order]

    def measure_steps(self, scale: float) -> cfar.Steps:
        """Return the equations for effects in units of `scale`."""
        series = self._view.transform_readings(self.values - self._level) / scale
        templates = self._view.compute_templates(self.times, self._steps, self._trial_seconds)
        # The test weighs schedules as if the noise were white, which holds for the sums of long blocks.
        blocks = np.floor((self.times[1:] - self._first_edge) / self._block_seconds)
        starts = np.flatnonzero(np.diff(blocks, prepend=-math.inf))
        weights = np.diff(starts, append=len(blocks)) ** -0.5
        series, templates = (
            weights * np.add.reduceat(x - x.mean(axis=-1, keepdims=True), starts, axis=-1)
            for x in (series, templates)
        )
        noise = math.sqrt(series @ series / len(series)) or 1.0  # With the response, so it errs upward.
        series, templates = series / noise, templates / noise
        return cfar.Steps(templates @ templates.T, templates @ series, series)

    def replace_readings(
        self, trace: EvidenceTrace, schedule: NDArray[np.bool_], effect: float
    ) -> EvidenceTrace:
        """Return `trace` with the tested readings, and with a response of size `effect` to `schedule`."""
        changes = np.diff(schedule.astype(float), prepend=0, append=0)
        fitted = effect * changes @ self._view.compute_responses(self.times, self._steps, self._trial_seconds)
        readings = self._segment.baseline + self.values
        return replace(
            trace,
            times=(self._segment.start + self.times).tolist(),
            readings=readings.tolist(),
            adjusted_readings=readings.tolist(),
            fitted_readings=(fitted + (readings - fitted).mean()).tolist(),
        )


def select_raw_train(
    channel: ChannelState, segment: Segment, key: tuple[int, int], boundaries: FloatArray
) -> RawTrain | None:
    """Return the train of the test with the sender and probe `key`, if the raw readings are to test it."""
    response = channel.model.neighbors.get(key[0], Neighbor()).raw_responses.get(key[1])
    train = RawTrain(channel, segment, response.view, boundaries) if response else None
    return train if train and len(train.times) > MIN_CELL_COUNT else None


def is_train_paired(channel: ChannelState, test: int) -> bool:
    response = channel.model.neighbors.get(int(channel.tests["sender"][test]), Neighbor()).raw_responses.get(
        int(channel.tests["probe"][test])
    )
    return bool(response and response.is_paired)
