"""The part of the rule on raw readings that tests the size of a recurring load, such as a scheduled job.

Such a load inflates the noise unit, and its mean is uncertain by a large part of its size. Its size is as
precise as the sensor, though, so a few excursions within a push show whether the push changes it.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import MIN_READING_COUNT, Neighbor, RawResponse
from vantra.detection.model.design import compute_median
from vantra.detection.model.events import mark_pulses
from vantra.detection.model.measurement import SUSPECT_SCORE
from vantra.detection.model.raw_views import (
    MIN_LOAD_FRACTION,
    RawHold,
    RawRegression,
    RawSize,
    RawView,
    compute_heights,
)
from vantra.detection.model.regression import SegmentFit
from vantra.detection.rules.interface import MeasurementRequest
from vantra.detection.rules.raw_series import EXCURSION_MULTIPLE, measure_quiet_scale, select_looks
from vantra.experiment.lag import FloatArray
from vantra.experiment.rule_ids import RuleId

MAX_DEVIATION = 0.12  # Of a reading of the load from its usual size, relative to that size.
# Of the load's readings between pulses, within that deviation. A sender's trials may change the others.
MIN_REGULAR_FRACTION = 0.5
MAX_CHANGE = 0.25  # Of the median size under a push that is cleared, relative to the usual one.
MIN_OCCUPANCY = 0.05  # Of the readings. Rarer excursions are left to the test of the mean.
SETTLING_TIME_CONSTANTS = 4.0
MIN_RUN_COUNT = 3  # A level shift is one run of readings, and has a regular size too.
MIN_PUSHED_COUNT = 2  # Readings of the load within a test's pulses.
# If its pulses should have met this many of them, the load has ended, or the push changes its frequency.
MAX_EXPECTED_COUNT = 16
MAX_CHANGED_FACTOR = 6  # On that number, for a size that differs but does not yet make a suspect.


class RegularLoad(NamedTuple):
    size: float  # Negative for dips.
    occupancy: float  # The fraction of the readings that have it.


def _describe_load(
    holds: Sequence[tuple[FloatArray, NDArray[np.bool_]]], sign: float, min_size: float
) -> RegularLoad | None:
    """Each of `holds` has its values, and marks those at neutral."""
    heights = np.concatenate([np.append(compute_heights(x, sign), 0.0) for x, _ in holds])
    if (heights > min_size).mean() < MIN_OCCUPANCY:
        return None
    usual = heights[np.concatenate([np.append(x, False) for _, x in holds])]
    if (usual > min_size).sum() < MIN_RUN_COUNT:
        return None
    size = float(np.median(usual[usual > min_size]))
    is_regular = np.abs(usual[usual > MIN_LOAD_FRACTION * size] / size - 1) < MAX_DEVIATION
    is_on = heights > MIN_LOAD_FRACTION * size
    if is_regular.mean() < MIN_REGULAR_FRACTION or (is_on[:-1] > is_on[1:]).sum() < MIN_RUN_COUNT:
        return None
    return RegularLoad(sign * size, float(is_on.mean()))


def _select_readings(
    channel: ChannelState, fit: SegmentFit, sender: int | None
) -> tuple[FloatArray, FloatArray]:
    """Return the readings outside the own transients and the confirmed responses to all but `sender`.

    Nothing is subtracted, because the model fits its terms to the load.
    """
    design, pulses, (times, values) = fit.design, fit.design.pulses, fit.segment.get_readings()
    senders = design.looks["sender"][pulses[:, 0].astype(int)]
    parts = [np.repeat(fit.segment.transient_starts, 2).reshape(-1, 2)]
    for other, neighbor in channel.model.neighbors.items():
        if neighbor.is_confirmed and other != sender:
            # After each pulse, a late release has one size, like a load.
            release_seconds = max((x.fall.delay for x in neighbor.shapes.values()), default=0.0)
            parts.append(pulses[senders == other, 1:3] + np.array([0.0, release_seconds]))
    edges = np.vstack(parts)
    seconds = channel.own_lag.delay + SETTLING_TIME_CONSTANTS * channel.own_lag.time_constant
    is_kept = ~mark_pulses(times, edges + np.array([0.0, seconds]))
    is_kept |= is_kept.sum() < MIN_READING_COUNT
    return times[is_kept], values[is_kept]


def _find_load(channel: ChannelState, fits: Sequence[SegmentFit]) -> RegularLoad | None:
    """Return the excursions that recur with one size, if there are any."""
    series = [(x, *_select_readings(channel, x, None)) for x in fits]
    holds = [(values, ~mark_pulses(times, fit.design.pulses[:, 1:3])) for fit, times, values in series]
    scale = max(measure_quiet_scale([values for values, _ in holds]), channel.model.sensor.quantum / 2)
    min_size = EXCURSION_MULTIPLE * channel.settings.min_effect * scale
    min_size = max(min_size, channel.configuration.min_effect_absolute or 0.0)
    deviations = np.concatenate([values - compute_median(values) for values, _ in holds])
    sign = math.copysign(1.0, (np.sign(deviations) * (np.abs(deviations) > min_size)).sum())
    return _describe_load(holds, sign, min_size)


def _select_pushed_fractions(load: RegularLoad, holds: Sequence[RawHold], test: int) -> FloatArray:
    """Return the readings within the test's pulses, as fractions of the load."""
    parts = [np.empty(0)]
    for hold in holds:
        if len(edges := hold.pulses[hold.tests[hold.pulses[:, 0].astype(int)] == test, 1:3]):
            parts.append(compute_heights(hold.values, load.size)[mark_pulses(hold.times, edges)])
    return np.concatenate(parts) / abs(load.size)


def _examine_test(
    channel: ChannelState,
    load: RegularLoad,
    holds: Sequence[RawHold],
    keys: Sequence[tuple[int, int]],
    test: int,
) -> MeasurementRequest | None:
    fractions = _select_pushed_fractions(load, holds, test)
    loaded = fractions[fractions > MIN_LOAD_FRACTION]
    is_shown, expected_count = len(loaded) >= MIN_PUSHED_COUNT, len(fractions) * load.occupancy
    if is_shown and abs(np.median(loaded) - 1) < MAX_CHANGE:
        return None
    # A push that moves the other readings too has a response that the model describes.
    has_base_level = (np.abs(fractions) < MAX_DEVIATION / 2).sum() > len(fractions) * (1 - load.occupancy) / 3
    is_changed = is_shown and has_base_level
    seconds = min(MIN_PUSHED_COUNT / load.occupancy * channel.period_seconds, channel.max_hold_seconds / 4)
    request = MeasurementRequest(RuleId.RAW_READINGS, seconds, is_deferred=not is_changed)
    if is_changed:
        view, horizon = RawView(math.inf, 0.0, 0.0, 0.0, load_size=load.size), channel.horizon_seconds
        regression = RawRegression(holds, len(keys), channel.trial_seconds)
        effect, null_error, error = (float(x[test]) for x in regression.estimate_effects(view))
        is_known = keys[test][1] in channel.model.neighbors.get(keys[test][0], Neighbor()).raw_responses
        score = abs(effect) / min(null_error, error)
        if score > (VISIBLE_SCORE if is_known else SUSPECT_SCORE) and regression.look_counts[test] > 1:
            response = RawResponse(view, effect, abs(effect) / score, RawSize(effect, error, horizon))
            return request._replace(width_seconds=horizon, overrides_model=True, response=response)
    return (
        request if expected_count < MAX_EXPECTED_COUNT * (MAX_CHANGED_FACTOR if is_changed else 1) else None
    )


def request_load_sizes(
    channel: ChannelState, fits: Sequence[SegmentFit], indexes: NDArray[np.intp]
) -> dict[int, MeasurementRequest]:
    """Return the requests of the tests at `indexes` that may change the size of a regular load."""
    tests, requests = channel.tests[indexes], dict[int, MeasurementRequest]()
    if not (load := _find_load(channel, fits)):
        return requests
    confirmed = [sender for sender, x in channel.model.neighbors.items() if x.is_confirmed]
    groups = [(None, ~np.isin(tests["sender"], confirmed)), *((x, tests["sender"] == x) for x in confirmed)]
    for sender, selection in groups:
        keys = tests[["sender", "probe"]][selection].tolist()
        positions = {key: position for position, key in enumerate(keys)}
        holds = [select_looks(x, *_select_readings(channel, x, sender), positions) for x in fits if keys]
        for test, index in enumerate(indexes[selection].tolist()):
            is_full = channel.get_probe_factor(*keys[test]) == 1
            request = _examine_test(channel, load, holds, keys, test) if is_full else None
            if request and (request.response or channel.tests["score"][index] <= VISIBLE_SCORE):
                requests[index] = request
    return requests
