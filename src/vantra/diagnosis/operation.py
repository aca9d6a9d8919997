"""The harm of a sender's ordinary trials: its reported parameters, looked up in the measured curves."""

import math
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from vantra.diagnosis.cases import compute_harm
from vantra.experiment.lag import FloatArray
from vantra.fleet.model import Loop
from vantra.fleet.positions import compute_value
from vantra.protocol.diagnoses import (
    ChannelDiagnosis,
    ChannelHarm,
    Diagnosis,
    DiagnosisRecord,
    Operation,
    RemovedHarm,
)
from vantra.protocol.records import TrialLog

BIN_COUNT = 20
# A trial's weight falls by a factor of e in this many later trials. The standard deviation of a share is then
# at most 0.035, so a steady tuner's share stays within `DRIFT_SHARE` of its lowest value.
MEMORY_TRIALS = 100.0
# A sender has drifted once its harmful share is this far above its lowest, until half of that is left.
DRIFT_SHARE = 0.25
# The rise that counts is smaller, down to this, where the lowest share and so its noise is near 0.
MIN_DRIFT_SHARE = 0.1
# A harm is removed at this share, which needs as many trials as it takes for one to exceed it. It returns at
# `MIN_DRIFT_SHARE`, so a single trial changes nothing.
REMOVED_SHARE = 0.02
# Relative to the configured range. It absorbs the rounding of reported positions.
RANGE_RESOLUTION = 1e-6


def update_operation(
    diagnosis: Diagnosis, previous: Operation | None, log: TrialLog, sender: Loop, trial_seconds: float
) -> Operation | None:
    """Add the part of `log` after `previous`. Return None if that part has no known parameters."""
    names = [limit.parameter for limit in diagnosis.limits]
    if not (names and log.times and log.positions.keys() & sender.parameters.keys() >= set(names)):
        return None
    times = np.maximum([*log.times, log.end], previous.updated_at if previous else -math.inf)
    positions = np.array([log.positions[name] for name in names])
    is_known = np.isfinite(positions).all(axis=0)
    weights = np.diff(times)[is_known] / trial_seconds
    if not (new_count := float(weights.sum())) > 0:
        return None
    if previous and previous.sweep_id != diagnosis.sweep_id:
        previous = None
    values = {
        name: np.array([compute_value(sender.parameters[name], x) for x in row[is_known].tolist()])
        for name, row in zip(names, positions, strict=True)
    }
    trial_count = new_count + (previous.trial_count * math.exp(-new_count / MEMORY_TRIALS) if previous else 0)
    weights, old_weight = weights / trial_count, 1 - new_count / trial_count

    histograms = {}
    for limit in diagnosis.limits:
        span = limit.configured_high - limit.configured_low or 1.0
        fractions = ((values[limit.parameter] - limit.configured_low) / span).clip(0, 1)
        shares = np.histogram(fractions, BIN_COUNT, (0, 1), weights=weights)[0]
        old_shares = np.array(previous.histograms[limit.parameter] if previous else 0.0)
        histograms[limit.parameter] = tuple((shares + old_weight * old_shares).tolist())

    harms = []
    limited_values = {
        x.parameter: values[x.parameter].clip(min(x.low, x.high), max(x.low, x.high))
        for x in diagnosis.limits
    }
    for index, channel in enumerate(diagnosis.channels):
        old = previous.harms[index] if previous else None
        trial_harms = _predict_harms(channel, values)
        is_harmful = trial_harms > channel.tolerance
        is_unmeasured = _find_unmeasured_trials(diagnosis, channel, values) & ~is_harmful
        share = float(weights @ (is_harmful | is_unmeasured))
        share = min(share + (old_weight * old.harmful_share if old else 0.0), 1.0)
        unmeasured_share = float(weights @ is_unmeasured) + (old_weight * old.unmeasured_share if old else 0)
        is_settled = old and trial_count > 0.8 * MEMORY_TRIALS
        lowest_share = min(share, old.lowest_share) if old and is_settled else share
        drifted_since = old.drifted_since if old else None
        margin = min(MIN_DRIFT_SHARE + math.sqrt(lowest_share) / 2, DRIFT_SHARE) / (2 if drifted_since else 1)
        removable_harm = float(weights @ (trial_harms - _predict_harms(channel, limited_values)))
        if old and old.removable_harm is not None:
            removable_harm += old_weight * old.removable_harm
        else:  # Only the new trials are known.
            removable_harm /= 1 - old_weight
        harms.append(
            ChannelHarm(
                sender.id,
                channel.receiver,
                channel.channel,
                channel.moment,
                channel.unit,
                channel.tolerance,
                float(weights @ trial_harms) + (old_weight * old.mean_harm if old else 0.0),
                share,
                (drifted_since or log.end) if share > lowest_share + margin else None,
                lowest_share,
                log.end,
                channel.unheld_loops,
                min(unmeasured_share, share),
                max(removable_harm, 0.0),
            )
        )
    return Operation(sender.id, diagnosis.sweep_id, log.end, trial_count, histograms, tuple(harms))


def has_known_trial(diagnosis: Diagnosis, log: TrialLog) -> bool:
    """Return whether an entry of `log` has a value for each diagnosed parameter."""
    rows = [log.positions.get(limit.parameter, ()) for limit in diagnosis.limits]
    return any(all(map(math.isfinite, entry)) for entry in zip(*rows, strict=False))


def list_removed_harms(
    diagnosis: DiagnosisRecord, operation: Operation, previous: Sequence[RemovedHarm]
) -> list[RemovedHarm]:
    """Curves without a sustained check may understate the harm, so they show no removal."""
    verdicts = {verdict.receiver: verdict for verdict in diagnosis.verdicts}
    previous_keys = {(x.verdict.receiver, x.channel, x.moment) for x in previous}

    def is_removed(harm: ChannelHarm) -> bool:
        if diagnosis.sustained_seconds is None or harm.receiver in diagnosis.incomplete_receivers:
            return False
        if (harm.receiver, harm.channel, harm.moment) in previous_keys:
            return harm.harmful_share < MIN_DRIFT_SHARE
        return harm.harmful_share < REMOVED_SHARE and operation.trial_count * REMOVED_SHARE > 1

    return [RemovedHarm(verdicts[x.receiver], x.channel, x.moment) for x in operation.harms if is_removed(x)]


def _find_unmeasured_trials(
    diagnosis: Diagnosis, channel: ChannelDiagnosis, values: dict[str, FloatArray]
) -> NDArray[np.bool_]:
    """Return which trials lie outside the range in which the sum of the channel's curves holds."""
    ranges = {curve.parameter: [curve.values[0], curve.values[-1]] for curve in channel.curves}
    if channel.receiver in diagnosis.incomplete_receivers:
        ranges = {}
    # The curves omit whatever made these checks fail, so they hold only up to the limits.
    unexplained_values = [
        check.values
        for check in (*channel.joint_checks, *channel.sustained_checks)
        if check.exceeds_tolerance and _predict_harms(channel, check.values) <= channel.tolerance
    ]
    is_outside = []
    for limit in diagnosis.limits:
        name = limit.parameter
        minimum, maximum = ranges.get(name, (limit.neutral, limit.neutral))
        steady_minimum, steady_maximum = channel.steady_ranges.get(name, (minimum, maximum))
        side_values = [x[name] for x in unexplained_values if name in x]
        if channel.slow_lag_seconds:  # A slow part is measured at few levels beyond the limits.
            side_values += [minimum, maximum]
        for value in side_values:
            if value > limit.neutral:
                maximum = min(maximum, max(limit.low, limit.high))
            else:
                minimum = max(minimum, min(limit.low, limit.high))
        minimum, maximum = max(minimum, steady_minimum), min(maximum, steady_maximum)
        margin = RANGE_RESOLUTION * abs(limit.configured_high - limit.configured_low)
        is_outside.append((values[name] < minimum - margin) | (values[name] > maximum + margin))
    return np.asarray(np.any(is_outside, axis=0))


def _predict_harms(channel: ChannelDiagnosis, values: Mapping[str, FloatArray | float]) -> FloatArray:
    """The responses to different parameters are taken to add up. One that `values` lacks is at neutral."""
    effects = [
        np.interp(values[x.parameter], x.values, x.effects) for x in channel.curves if x.parameter in values
    ]
    return np.maximum(compute_harm(channel.goal, np.sum(effects, axis=0)), 0.0)
