"""Measure a channel's noise unit, which sets `min_effect`, apart from the effects of its neighbors.

An overestimate clears real couplings, and an underestimate only costs time. So a neighbor's exploration, and
the misfit of its response, must not count. Bursts of the channel's own noise must.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import maximum_filter1d

from vantra.detection.arrays import mark_members
from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.model import survey
from vantra.detection.model.bursts import list_burst_senders
from vantra.detection.model.design import EXPLORATION_VARIANCE, MIN_CURVE_ERROR, compute_median
from vantra.detection.model.irregular_changes import mark_irregular_changes
from vantra.detection.model.isolated_values import mark_isolated_readings
from vantra.detection.model.kalman import MEDIAN_DEVIATION
from vantra.detection.model.neighbors import list_curves
from vantra.detection.model.noise import estimate_unit
from vantra.detection.model.raw_scale import (
    MAX_CALM_RATIO,
    RawScale,
    bound_operating_unit,
    is_unverified_lattice,
)
from vantra.detection.model.regression import SegmentFit
from vantra.detection.model.spread import NEUTRAL_FRACTION, measure_spreads
from vantra.detection.readings import sensor
from vantra.experiment.lag import FloatArray

MIN_DIFFERENCE_COUNT = 24
MIN_PRECISE_COUNT = 75  # Changes from which the noise unit has a standard error of a tenth.
# `_collect_differences` accepts each less strict source of the noise unit after this many more holds.
HOLDS_PER_FALLBACK = 4
MAX_UNTESTED_HOLD_COUNT = 3 * HOLDS_PER_FALLBACK  # After these, a retest has exhausted all three sources.
# A neighbor that no probe reveals must not enter the noise unit. Unlike bursts, it lifts many changes.
# These limit a hold's changes against those of stricter sources: with neighbors' logs, and without.
MAX_CHANGE_RATIOS = (2.5, 1.5)
# The largest fraction of the squared noise unit that is put down to responses too weak to be fitted.
MAX_HIDDEN_FRACTION = 0.8
# In scales. The misfit of a smaller response stays below the noise.
MAX_EXACT_ACTIVITY = 5.0
MISFIT_SCORE = 2.5  # Standard errors by which the changes beside large responses may rank higher.
OUTLIER_SCORE = 4.0
MAX_MISFIT_FRACTION = 0.25  # Of a response. A burst that passes for one is about as large as its edges.
BOUND_SCORE = 1.5  # Standard errors in an upper bound that fails about as often as a test misses.
MAX_CYCLE_READING_COUNT = 6  # A longer cycle adds little to the changes between readings.
CYCLE_SCORE = 3.0  # Standard errors by which the changes over a cycle are smaller than consecutive ones.
# Readings after older edges rank equal, or an idle interval at the end of a washout would set the unit.
MAX_EDGE_AGE_TRIALS, MAX_EDGE_AGE_LAGS = 20, 10
MAX_UNIT_RATIO = 1.15  # One standard error of the ratio of two units from `MIN_PRECISE_COUNT` changes.


def _mark_quiet_readings(channel: ChannelState, fit: SegmentFit, unscreened: set[int]) -> NDArray[np.bool_]:
    """Mark the undisturbed readings, in three rows from the strictest to the least strict.

    In row 0, every neighbor held, apart from unavailable ones that report nothing. Row 1 allows those that
    are subtracted or whose logs show no response, and row 2 those whose probes show none.
    """
    bounds, subtracted = [[-math.inf, math.inf] for _ in range(3)], [x.sender for x in fit.design.covariates]
    # A neighbor that can add only a small part of this segment's variance does not disturb it.
    limit = max(1.0, fit.variance_factor, float(np.diff(fit.residuals).var()) / 2) / 15
    explorers = zip(fit.design.explorers.tolist(), fit.design.explorer_variances.tolist(), strict=True)
    burst_senders = list_burst_senders(channel)
    for (sender, start, end, has_log, is_unavailable), variance in explorers:
        neighbor = None if sender in burst_senders else channel.model.neighbors.get(sender)
        count = 1 if has_log else 0 if is_unavailable else 3 if sender in unscreened else 2
        if neighbor and neighbor.largest_size and variance > limit:
            is_subtracted = subtracted.count(sender) == len(neighbor.curves)
            count = 3 if not (has_log and is_subtracted) else 1 if neighbor.curves else 2
        if neighbor and (neighbor.spreads or neighbor.shapes) and not is_unavailable:
            count = 3  # No curve describes its trials.
        for row in bounds[:count]:
            row[0], row[1] = max(row[0], start + channel.own_lag.total_seconds), min(row[1], end)
    limits, design = np.array(bounds), fit.design
    return np.asarray(
        (design.times > limits[:, :1]) & (design.times <= limits[:, 1:]) & (design.added_variances < 0.1)
    )


def _list_untested_explorers(channel: ChannelState, fit: SegmentFit, measured: set[int]) -> set[int]:
    """Return the explorers that a retest has not `measured`, if the readings have become far noisier.

    Their clearances are of a plant that may have changed since. They count again if they never hold.
    """
    if len(channel.model.segments) >= MAX_UNTESTED_HOLD_COUNT:
        return set()
    limit = MAX_UNIT_RATIO**3 * channel.model.noise.reference_unit
    untested = set(fit.design.explorers["sender"].tolist()) - measured
    is_noisier = untested and limit and estimate_unit(np.diff(fit.residuals)) * fit.design.scale > limit
    return untested if is_noisier else set()


def _mark_spread_changes(channel: ChannelState, fit: SegmentFit) -> NDArray[np.bool_]:
    """Mark the changes during pulses that may raise the spread, until their tests are cleared.

    They are judged against the scale. In the unit, they would raise the size from which they are a response.
    """
    indexes, is_found = channel.find_tests(fit.design.looks)
    is_spread = is_found & channel.mark_uncleared(channel.planned_ranges)[indexes]
    if len(looks := is_spread.nonzero()[0]):
        # A single spike of heavy-tailed noise rarely gains this much.
        is_spread[looks] = measure_spreads(fit, channel.quiet_scale, looks)[:, 0] > VISIBLE_SCORE**2 / 2
    is_pushed = fit.design.own_lag_responses @ is_spread > NEUTRAL_FRACTION
    return np.asarray(is_pushed[1:] | is_pushed[:-1])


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
    activities = np.zeros(len(design.times))
    if np.count_nonzero(design.is_curve_error):
        responses = np.abs(design.columns[:, design.is_curve_error]).max(axis=1)
        activities = np.maximum(responses, np.roll(responses, 1))
    if rows := [row for row in rows if row[2] > MAX_EXACT_ACTIVITY]:
        starts, ends, heights = np.array(rows).T[..., None]
        # The lag may be twice as long as it seems.
        seconds = 2 * channel.own_lag.total_seconds + channel.trial_seconds
        decays = np.exp(-np.maximum(design.times - ends, 0.0) / seconds)
        activities += (heights * (design.times > starts) * decays).max(axis=0)
    return np.asarray(activities)


def _mark_outlying_misfits(fit: SegmentFit, activities: FloatArray, max_scale: float) -> NDArray[np.bool_]:
    """Mark the outlying changes that a response explains.

    They lie beside a far larger response or a mistimed subtracted step, or at both edges of one pulse. The
    fit can take equal responses to consecutive pulses for a level shift, with a spike in each gap.
    """
    differences = fit.residuals[1:] - fit.residuals[:-1]
    changes = np.abs(differences)
    deviation = min(compute_median(changes) / MEDIAN_DEVIATION, math.sqrt(2) * max_scale / fit.design.scale)
    if not np.count_nonzero(is_outlying := changes > OUTLIER_SCORE * deviation):
        return np.asarray(is_outlying)
    steps = np.diff(fit.design.subtracted)
    limits = np.maximum(3 * maximum_filter1d(np.abs(steps), 3), MAX_MISFIT_FRACTION * activities)
    is_explained = changes < limits
    edges = (fit.design.times.searchsorted(fit.design.pulses[:, 1:3]) - 1).clip(0, len(changes) - 1)
    is_explained[edges[(differences * is_outlying)[edges].prod(axis=1) < 0]] = True
    return np.asarray(is_outlying & is_explained)


def _compute_edge_activity(fit: SegmentFit) -> FloatArray:
    """Rank the readings by how recent the last edge is, for responses that the fit has taken for noise."""
    times, edges = fit.design.times, np.sort(np.append(fit.design.pulses[:, 1:3], -math.inf))
    ages = times - edges[edges.searchsorted(times) - 1]
    max_age = max(
        MAX_EDGE_AGE_TRIALS * fit.model.trial_seconds, MAX_EDGE_AGE_LAGS * fit.model.own_lag.total_seconds
    )
    return np.asarray((2 * MAX_EXACT_ACTIVITY + 1 / ages) * (np.minimum(ages, times) < max_age))


def _drop_misfits(changes: FloatArray, activities: FloatArray) -> FloatArray:
    """Return the columns of `changes` without those of high `activities`, if those are clearly larger."""
    differences = changes[0]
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


def _drop_dominant_hold(holds: list[FloatArray]) -> list[FloatArray]:
    """Drop a hold that alone doubles the variance. It may have a response that no test has shown yet."""
    sums, counts = np.array([(x[0] @ x[0], x.shape[1]) for x in holds]).T
    index = int(sums.argmax())
    count = counts.sum() - counts[index]
    is_dominant = (
        count >= MIN_PRECISE_COUNT and sums.mean() / counts.mean() > 2 * (sums.sum() - sums[index]) / count
    )
    return holds[:index] + holds[index + 1 :] if is_dominant else holds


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


def _compute_hidden_variances(
    fit: SegmentFit, logged: dict[int, float], silent: dict[int, float]
) -> FloatArray:
    """Return, by reading, the sum of the explorers' variances, from `logged` or `silent` by their logs."""
    explorers = fit.design.explorers.tolist()
    variances = [
        (logged if has_log else silent).get(sender, logged.get(sender, 0.0))
        for sender, _, _, has_log, _ in explorers
    ]
    return np.asarray(fit.is_exploring @ np.array(variances))


def _bound_exploration_variances(channel: ChannelState) -> dict[int, float]:
    """Return, by sender, what its exploration would add to the squared unit if its response were linear.

    This is for senders that report nothing and cannot all hold. The sum is an upper bound.
    """
    tests = channel.tests[np.isfinite(channel.tests["error"]) & ~channel.tests["is_variance"]]
    tests = tests[[channel.get_probe_factor(*key) == 1 for key in tests[["sender", "probe"]].tolist()]]
    squares, variances = tests["effect"].astype(float) ** 2, tests["error"].astype(float) ** 2
    errors = 2 * variances**2 + 4 * variances * np.maximum(squares - variances, 0.0)
    squares += BOUND_SCORE * errors / math.sqrt(errors.sum() + 1e-300) - variances
    # A lag smooths the exploration, and so shrinks the changes between readings.
    decay = math.exp(-channel.trial_seconds / (channel.own_lag.time_constant or 1e-9))
    sums = np.bincount(tests["sender"], squares) * EXPLORATION_VARIANCE * (1 - decay) ** 2 / (1 + decay)
    return dict(enumerate(sums.tolist()))


def _estimate_acyclic_fraction(differences: FloatArray, indexes: FloatArray) -> float:
    """Return the fraction of the squared unit that is not a short cycle. `indexes` number the changes.

    Tuners that react to their own channels oscillate alike, so their logs do not tell their responses apart.
    A cycle cancels in the change over its period, whereas noise is no smaller there than in one reading.
    """
    order, unit, fractions = indexes.argsort(), estimate_unit(differences), [1.0]
    indexes, levels = indexes[order], np.append(0.0, differences[order].cumsum())
    for period in range(2, MAX_CYCLE_READING_COUNT + 1) if unit else ():
        is_consecutive = indexes[period - 1 :] - indexes[: 1 - period] == period - 1
        changes = (levels[period:] - levels[:-period])[is_consecutive]
        if 2 * len(changes) >= MIN_DIFFERENCE_COUNT:
            fraction = (estimate_unit(changes) / unit) ** 2
            # For white noise, the logarithm of the fraction has a variance of 2 per change.
            fractions += [fraction] * (fraction < math.exp(-CYCLE_SCORE * math.sqrt(2 / len(changes))))
    return min(fractions)


def _collect_differences(
    channel: ChannelState, fits: Sequence[SegmentFit], max_scale: float
) -> tuple[FloatArray, list[FloatArray], bool]:
    """Return changes between undisturbed residuals, the readings behind them, and whether they suffice.

    The changes are scaled down by what the responses that no curve describes add to them.
    """
    unscreened = set(channel.tests["sender"][np.isinf(channel.tests["error"])].tolist())
    # A departed sender has no probes to wait for. Its trials count once the stricter sources are exhausted.
    unscreened = set(filter(channel.list_probe_factors, unscreened))
    variances = survey.estimate_hidden_variances(
        channel.model.survey, list(list_curves(channel)), channel.model.noise.unit
    )
    # Only a cleared test can be left from an earlier sweep.
    measured = set(channel.tests["sender"][channel.tests["cleared"] == 0].tolist())
    measured.update(*(x.list_measured_senders() for x in channel.model.segments))
    quiet_marks = [
        _mark_quiet_readings(channel, x, unscreened | _list_untested_explorers(channel, x, measured))
        for x in fits
    ]
    has_reference = sum(int(is_quiet[1].sum()) for is_quiet in quiet_marks) >= MIN_PRECISE_COUNT
    bounds = {} if has_reference else _bound_exploration_variances(channel)
    changes, marks, series, index_offset = [], [], [], 0
    max_regular_size = channel.quiet_scale / MIN_CURVE_ERROR * MAX_EXACT_ACTIVITY
    irregular_marks = mark_irregular_changes(channel, fits, max_regular_size)
    for fit, is_quiet, is_irregular in zip(fits, quiet_marks, irregular_marks, strict=True):
        design, count = fit.design, len(fit.design.looks)
        responses = design.columns[:, :count] @ (fit.coefficients * fit.is_selected)[:count]
        is_usable = design.times[1:] - design.times[:-1] < 1.5 * channel.period_seconds
        is_usable &= np.abs(responses[1:] - responses[:-1]) < 1
        if channel.model.sensor.is_event_count:  # A response of a count adds noise, however weak it is.
            is_pushed = design.own_lag_responses.sum(axis=1) > NEUTRAL_FRACTION
            is_usable &= ~(is_pushed[1:] | is_pushed[:-1])
        if channel.model.sensor.isolated_values:
            is_isolated = mark_isolated_readings(channel, fit.segment, design.times)
            is_usable &= ~(is_isolated[1:] | is_isolated[:-1])
        activities = _compute_activity(channel, fit)[1:]
        is_usable &= ~_mark_outlying_misfits(fit, activities, max_scale) & ~_mark_spread_changes(channel, fit)
        is_usable &= ~is_irregular[1:]
        residuals = (fit.residuals + fit.compute_lines()) * design.scale  # Lines are part of the noise unit.
        hidden = _compute_hidden_variances(fit, variances, bounds)[1:]
        indexes = np.arange(len(hidden)) + index_offset
        index_offset += len(residuals)
        rows = residuals[1:] - residuals[:-1], hidden, indexes, activities, _compute_edge_activity(fit)[1:]
        changes.append(np.array(rows, float).compress(is_usable, axis=1))
        is_quiet &= not is_unverified_lattice(channel, fit.segment)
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
    kept = np.concatenate(_drop_dominant_hold(selected), axis=1)
    for activity_row in (3, 4):
        kept = _drop_misfits(kept, kept[activity_row])
    differences, hidden, indexes = kept[:3]
    channel.model.noise.is_exposed = bool(2 * counts[0] < len(differences))
    variance = float(differences @ differences) / len(differences) / 2
    fraction = 1 - min(max(float(hidden.mean()) / (variance or 1.0), 0.0), MAX_HIDDEN_FRACTION)
    if channel.model.noise.is_exposed:
        fraction = min(fraction, _estimate_acyclic_fraction(differences, indexes))
    return differences * math.sqrt(fraction), series, True


def _count_reference_readings(channel: ChannelState, fits: Sequence[SegmentFit]) -> int:
    """Return the number of readings during which every neighbor with a known response held."""
    limit = channel.model.noise.unit / 2  # A smaller response cannot explain the unit.
    senders = {
        sender for sender, neighbor in channel.model.neighbors.items() if neighbor.largest_size > limit
    } - list_burst_senders(channel)
    count = 0
    for fit in fits:
        # Where one neighbor that reports nothing has a response, others are likely to have weaker ones.
        explorers = fit.design.explorers
        has_silent_response = bool(senders) and not explorers["has_log"].any()
        is_known = mark_members(explorers["sender"], senders) | has_silent_response
        is_known &= explorers["has_log"] | ~explorers["is_unavailable"]
        count += int((~fit.is_exploring[:, is_known].any(axis=1)).sum())
    return count


def _limit_unit(channel: ChannelState, fits: Sequence[SegmentFit]) -> None:
    """Let the unit rise only on readings that tell more noise from a known neighbor's misfit."""
    noise = channel.model.noise
    if _count_reference_readings(channel, fits) >= MIN_DIFFERENCE_COUNT:
        noise.reference_unit = noise.unit
    elif noise.reference_unit and noise.unit > MAX_UNIT_RATIO * noise.reference_unit:
        explorers = fits[-1].design.explorers
        can_hold = not mark_members(
            explorers["sender"][explorers["is_unavailable"]], list(channel.model.neighbors)
        ).any()
        if (
            can_hold
            and noise.unit > MAX_UNIT_RATIO**3 * noise.reference_unit
            and (len(fits) < HOLDS_PER_FALLBACK or list_burst_senders(channel))
        ):
            noise.difference_count = 0  # The known neighbors hold until the channel is calibrated.
        noise.unit = MAX_UNIT_RATIO * noise.reference_unit
    elif noise.difference_count >= MIN_PRECISE_COUNT:
        noise.reference_unit = min(noise.reference_unit or math.inf, noise.unit)


def update_unit(channel: ChannelState, fits: Sequence[SegmentFit], raw_scale: RawScale) -> None:
    """Estimate the noise unit, and the dither of a quantized sensor."""
    noise, sensor_model = channel.model.noise, channel.model.sensor
    differences, series, is_calibrated = _collect_differences(channel, fits, raw_scale.upper_bound)
    noise.unit, noise.difference_count = estimate_unit(differences), len(differences) * is_calibrated
    if noise.unit > MAX_CALM_RATIO * raw_scale.calm_scale:  # The excess consists of responses.
        noise.unit = raw_scale.calm_scale
        noise.difference_count = max(noise.difference_count, MIN_DIFFERENCE_COUNT)
    if noise.unit > MAX_CALM_RATIO * (operating_unit := bound_operating_unit(channel)):
        noise.unit = operating_unit
    if is_calibrated:
        _limit_unit(channel, fits)
    if quantum := sensor_model.quantum:
        if not sensor_model.has_dead_band:
            sensor_model.dither = sensor.estimate_dither(quantum, series, noise.unit)
        if sensor_model.is_coarse:
            noise.unit = quantum * math.hypot(sensor_model.dither, 1 / math.sqrt(12))
