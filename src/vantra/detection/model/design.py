"""The regression model of one segment: every term that can explain its readings, with its prior."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from operator import itemgetter
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vantra.detection.arrays import mark_members
from vantra.detection.evidence import (
    EXPLORER_DTYPE,
    LOOK_DTYPE,
    PULSE_DTYPE,
    Neighbor,
    ParameterLog,
    Segment,
    Table,
)
from vantra.detection.model.curves import Curve
from vantra.detection.model.probe_shape import ProbeShape, compute_shape_responses
from vantra.detection.model.responses import compute_responses
from vantra.detection.model.step_response import StepResponse
from vantra.experiment.lag import FloatArray, Lag

NO_INDEX = -1
FREE_DEVIATION = 1e6
# Prior deviation of a ramp, in noise units. A steeper one shows in the readings, and widens its own prior.
DRIFT_PER_TRIAL = 0.04
LINE_DEVIATION = 3.0
# Variance that uniform exploration adds through a one-sided linear response of size 1.
EXPLORATION_VARIANCE = 5 / 48
# The size of a response that nothing has shown yet, as a fraction of `min_effect`.
UNSEEN_SIZE_FRACTION = 1 / 60
LINE_COUNT = 6
MAX_OVERLAP = 0.5  # Of a response. A lag leaves less of it in the next pulse; a late release does not.
# The least relative deviation of a subtracted response's amplitude from one hold to the next.
MIN_CURVE_ERROR = 0.05


class SignalModel(NamedTuple):
    """What a channel's earlier readings have shown. Sizes are in the channel's unit."""

    scale: float
    min_effect: float
    spectrum: FloatArray
    lines: list[float]
    trial_seconds: float
    own_lag: Lag
    own_lag_error: float
    neighbors: Mapping[int, Neighbor]
    disturbance_rate: float
    response_rate: float
    own_shape: StepResponse | None = None

    def get_lag(self, sender: int) -> Lag:
        neighbor = self.neighbors.get(sender)
        return (neighbor and neighbor.lag) or self.own_lag

    def get_shape(self, sender: int, probe: int) -> ProbeShape | None:
        return self.neighbors[sender].shapes.get(probe) if sender in self.neighbors else None

    def mark_own_lags(self, lags: FloatArray) -> NDArray[np.bool_]:
        return np.asarray((lags == (self.own_lag.time_constant, self.own_lag.delay)).all(axis=-1))


class Design(NamedTuple):
    """Values are in units of `scale`. The columns start with the looks and end with the spectral lines."""

    scale: float
    times: FloatArray
    values: FloatArray  # The readings less `subtracted`.
    subtracted: FloatArray  # The responses to `covariates`, plus `level`.
    level: float  # Of the readings without those responses; 0 without `covariates`.
    ramp_index: int  # Of its column, counted from the end, so that added looks do not change it.
    looks: Table
    pulses: FloatArray  # For `compute_responses`, with the looks as inputs.
    explorers: Table
    columns: FloatArray
    own_lag_responses: FloatArray  # To each look, with the channel's own lag or its probe's shape.
    deviations: FloatArray  # Of each coefficient's prior; 0 for a response that has not shown yet.
    owners: NDArray[np.int64]  # The sender whose effect a column describes, or `NO_INDEX`.
    sources: NDArray[np.int64]  # The look from whose pulses it is computed, or `NO_INDEX`.
    covariates: list[ParameterLog]
    is_curve_error: NDArray[np.bool_]  # By column: a correct curve makes it unnecessary.
    added_variances: FloatArray  # By reading: of the own transients' errors, and of known spreads.
    explorer_variances: FloatArray  # By explorer: about the variance that it adds.

    def mark_other_spreads(self, responses: FloatArray) -> NDArray[np.bool_]:
        """Mark where `responses`, one series or several as rows, overlap another one with a known spread."""
        overlaps = self.own_lag_responses.sum(axis=1) - responses
        return np.asarray((self.added_variances > 1) & (overlaps > MAX_OVERLAP))

    def mark_probe_columns(self, sender: int, probe: int) -> NDArray[np.bool_]:
        return mark_members(
            self.sources, np.flatnonzero((self.looks["sender"] == sender) & (self.looks["probe"] == probe))
        )


class _Terms:
    """Collects lagged responses, so that one kernel call computes them all."""

    def __init__(self) -> None:
        self.pulses: list[float] = []  # Flat rows for `compute_responses`.
        self.rows: list[float] = []  # Flat rows of time constant, delay, prior deviation, owner and source.
        self.differences: list[tuple[int, int]] = []  # A column, and the one to subtract from it.
        self.count = 0
        self.curve_errors: list[int] = []

    def add_term(
        self,
        edges: Iterable[tuple[float, float]],
        lag: Lag,
        deviation: float,
        owner: int = NO_INDEX,
        source: int = NO_INDEX,
    ) -> None:
        for start, end in edges:
            self.pulses += self.count, start, end, 1.0
        self.rows += lag.time_constant, lag.delay, deviation, owner, source
        self.count += 1

    def copy_term(self, index: int) -> None:
        """Add an empty column with the prior, the owner and the source of the term at `index`."""
        self.rows += self.rows[5 * index : 5 * index + 5]
        self.count += 1


def _add_look_terms(
    terms: _Terms, model: SignalModel, looks: Table, pulses: Table, deviations: list[float]
) -> list[int]:
    """Give known neighbors their lags, and allow for the error of the lag where the response is strong.

    Returns the column that has each look's response with the own lag.
    """
    known, own_lag_columns = [], list(range(len(looks)))
    for index, (sender, probe, is_valid) in enumerate(looks.tolist()):
        lag, owner, neighbor = model.own_lag, sender if is_valid else NO_INDEX, model.neighbors.get(sender)
        if neighbor and probe in neighbor.shapes:  # It is only a nuisance term for the family of lags.
            owner = NO_INDEX
        elif neighbor:
            known.append((index, lag := model.get_lag(sender), owner, neighbor.sizing_seconds))
        terms.rows += lag.time_constant, lag.delay, deviations[index], owner, index
    edges, terms.count = defaultdict(list), len(looks)
    for look, start, end in sorted(pulses.tolist(), key=itemgetter(0)):
        terms.pulses += look, start, end, 1.0
        edges[look].append((start, end))
    for index, lag, owner, slow_seconds in known:
        if lag != model.own_lag:
            own_lag_columns[index] = terms.count
            terms.add_term(edges[index], model.own_lag, 0.0, owner, index)
        if deviations[index] and slow_seconds > lag.time_constant:  # Or a slow part would be fitted as noise.
            terms.add_term(edges[index], Lag(slow_seconds, lag.delay), deviations[index], owner, index)
        if deviations[index] > 20 and lag.time_constant:
            step = (lag.time_constant + model.trial_seconds) / 10
            for other in (
                Lag(lag.time_constant + step, lag.delay),
                Lag(lag.time_constant, lag.delay + step / 2),
            ):
                terms.differences.append((terms.count, index))
                terms.add_term(edges[index], other, deviations[index] / 2, owner, index)
    return own_lag_columns


def _add_shape_terms(
    terms: _Terms,
    model: SignalModel,
    segment: Segment,
    times: FloatArray,
    deviations: FloatArray,
    hidden_look: int | None,
) -> dict[int, FloatArray]:
    """Return the columns of the probes with their own shapes, by index.

    A look's column is what it adds to the earlier ones. Three terms allow for the level at the start of
    the hold, and for errors of the time constants.
    """
    if not any(neighbor.shapes for neighbor in model.neighbors.values()):
        return {}
    looks, pulses = np.frombuffer(segment.looks, LOOK_DTYPE), np.frombuffer(segment.pulses, PULSE_DTYPE)
    columns, pulses = dict[int, FloatArray](), pulses[pulses["look"] != hidden_look]
    for sender, neighbor in model.neighbors.items():
        for probe, shape in neighbor.shapes.items():
            indexes = ((looks["sender"] == sender) & (looks["probe"] == probe)).nonzero()[0]
            own, row = pulses[mark_members(pulses["look"], indexes)], shape.build_row()
            edges = np.column_stack([own["start"], own["end"]]).astype(float)
            shapes = row * (1 + np.array([(0, 0, 0, 0), (0.1, 0, 0, 0), (0, 0, 0.1, 0)]))
            responses, remainders = compute_shape_responses(times, edges, shapes)
            source, extras = NO_INDEX, [(remainders[:, 0], neighbor.size / model.scale)]
            if len(indexes):
                totals = compute_shape_responses(times, edges, row, own["look"] <= indexes[:, None])[0]
                columns.update(zip(indexes.tolist(), np.diff(totals, prepend=0.0).T, strict=True))
                source = int(indexes[0])
                extras += [(x - responses[:, 0], deviations[indexes].max() / 2) for x in responses.T[1:]]
            for column, deviation in extras:
                if column.any() and deviation:
                    columns[terms.count] = column
                    # The level at the start stays in the design when the hidden look's columns are removed.
                    terms.add_term(
                        [], Lag(0.0), deviation, source=NO_INDEX if source == hidden_look else source
                    )
    return columns


def _compute_exploration_variance(model: SignalModel, sender: int, size: float) -> float:
    return (
        EXPLORATION_VARIANCE * size**2 / (1 + 2 * model.get_lag(sender).time_constant / model.trial_seconds)
    )


def _add_explorer_terms(
    terms: _Terms, model: SignalModel, explorers: Table, covariates: list[ParameterLog], scale: float
) -> FloatArray:
    """Add each noisy explorer's mean effect and settling, and return `Design.explorer_variances`."""
    variances = (UNSEEN_SIZE_FRACTION * model.min_effect / scale) ** 2 * ~explorers["is_unavailable"]
    rows = explorers.tolist() if model.neighbors else ()
    for index, (sender, start, end, has_log, is_unavailable) in enumerate(rows):
        neighbor = model.neighbors.get(sender)
        if neighbor is None or not (size := neighbor.largest_size / scale):
            continue
        if is_unavailable and not has_log and not neighbor.curves:
            continue
        lag, level_deviation = model.get_lag(sender), size / 2
        logs = [log for log in covariates if log.sender == sender]
        variances[index] = sum(curve.variance for curve in neighbor.curves.values()) / scale**2
        variances[index] = variances[index] or _compute_exploration_variance(model, sender, size)
        if logs and len(logs) == len(neighbor.curves):
            curve = max(neighbor.curves.values(), key=lambda curve: curve.variance)
            # Each fitted coefficient or knee adds the variance of one reading, spread over all readings.
            variances[index] = 2 * len(curve.get_terms()) / curve.reading_count
            level_deviation *= _compute_curve_error(curve)
            lag, settled_at = curve.lag, float(np.frombuffer(logs[0].times, "<f4")[0])
        else:
            settled_at = max(start, 0.0) if start < end else -math.inf
        if start < end:
            terms.curve_errors += [terms.count] * bool(has_log)
            terms.add_term([(-np.inf, start), (end, np.inf)], lag, level_deviation, sender)
        if lag.time_constant and settled_at + lag.delay > -lag.time_constant * math.log1p(10 * size):
            terms.add_term([(-np.inf, settled_at)], lag, size / 2)
    return np.asarray(variances)


def _compute_curve_error(curve: Curve) -> float:
    return min(max(2 / curve.score, MIN_CURVE_ERROR), 1.0)


def _compute_delayed_variances(
    model: SignalModel, times: FloatArray, explorers: Table, covariates: list[ParameterLog], scale: float
) -> FloatArray:
    """Return the variance from unknown trials whose effect arrives after a hold or a log has begun."""
    variances = np.zeros(len(times))
    for sender, neighbor in model.neighbors.items():
        if (
            neighbor.size
            and neighbor.lag
            and neighbor.lag.delay
            and all(log.sender != sender for log in covariates)
        ):
            start = explorers["start"][explorers["sender"] == sender].max(initial=0.0)
            is_exposed = (times > start) & (times < start + neighbor.lag.delay)
            variances += is_exposed * _compute_exploration_variance(model, sender, neighbor.size / scale)
        for probe in neighbor.spreads.keys() & neighbor.shapes.keys():  # It may be released late.
            start = explorers["start"][explorers["sender"] == sender].max(initial=0.0)
            is_exposed = times < start + neighbor.shapes[probe].fall.total_seconds
            variances += is_exposed * (neighbor.spreads[probe].effect / scale) ** 2
    for log in covariates:
        curve = model.neighbors[log.sender].curves[log.parameter]
        if times[0] < (end := np.frombuffer(log.times, "<f4")[0] + curve.lag.delay):
            variances += (times < end) * curve.variance / scale**2
    return variances


def _select_settled_readings(segment: Segment, model: SignalModel) -> tuple[FloatArray, FloatArray]:
    times, values = segment.get_readings()
    if delay := model.own_shape.memory_seconds if model.own_shape else model.own_lag.delay:
        # A delay is known only to within a trial, and one reading of a transient would dominate the fit.
        elapsed = times - np.array(segment.transient_starts)[:, None]
        is_settled = ((elapsed < 0) | (elapsed > delay + min(delay, model.trial_seconds / 2))).all(axis=0)
        return times[is_settled], values[is_settled]
    return times, values


def _build_drift_columns(
    segment: Segment, model: SignalModel, times: FloatArray, values: FloatArray
) -> tuple[FloatArray, list[float], FloatArray]:
    """Return a ramp and the own loop's transients, their prior deviations, and `Design.added_variances`."""
    trials, half = (times - times[-1]) / model.trial_seconds, len(times) // 2
    slope = compute_median((values[-half:] - values[:half]) / (trials[-half:] - trials[:half]))
    columns, deviations, variances = [trials], [math.hypot(slope, DRIFT_PER_TRIAL)], np.zeros(len(times))
    if shape := model.own_shape:
        for start in segment.transient_starts:
            if (first := times.searchsorted(start)) < len(times):
                modes = shape.compute_modes(np.abs(times - times[first])) * (times >= times[first])
                modes = modes[: 1 + bool(shape.angular_frequency)]
                error = model.own_lag_error * (1 + np.abs(values[first : first + 3]).max())
                columns += [*modes, *(modes * (times - times[first]) / shape.time_constant)]
                deviations += [FREE_DEVIATION] * len(modes) + [2 * error] * len(modes)
    elif time_constant := model.own_lag.time_constant:
        for first in set(times.searchsorted(segment.transient_starts).tolist()) - {len(times)}:
            elapsed = np.minimum(np.abs(times - times[first]) / time_constant, 40.0)
            decay, error = np.exp(-elapsed), model.own_lag_error * (1 + abs(values[first]))
            decay[:first] = 0.0
            columns += [decay, elapsed * decay]
            deviations += [FREE_DEVIATION, 2 * error]
            variances += (error / 3 * decay) ** 2  # A plant is not exactly of first order.
    return np.array(columns).T, deviations, variances


def compute_median(values: FloatArray) -> float:
    """Return the upper median, which is one of `values`."""
    (ordered := values.copy()).sort()
    return float(ordered[len(values) // 2])


def _list_covariates(
    segment: Segment, neighbors: Mapping[int, Neighbor]
) -> tuple[list[ParameterLog], list[Curve]]:
    logs = [x for x in segment.logs if x.sender in neighbors and x.parameter in neighbors[x.sender].curves]
    return logs, [neighbors[log.sender].curves[log.parameter] for log in logs]


def subtract_curves(segment: Segment, neighbors: Mapping[int, Neighbor]) -> Segment:
    """Return `segment` without the known responses to its logs."""
    logs, curves = _list_covariates(segment, neighbors)
    if not logs:
        return segment
    times, values = segment.get_readings()
    for log, curve in zip(logs, curves, strict=True):
        values -= curve.compute_response(times, *log.get_trials())
    return replace(segment, values=values.astype("<f4").tobytes(), logs=[])


def build_design(
    segment: Segment,
    model: SignalModel,
    look_effects: FloatArray,
    look_spreads: FloatArray,
    hidden_look: int | None = None,
) -> Design | None:
    """Return None if too few readings remain. The effects and spreads are 0 unless they are visible.

    No column of another look depends on the pulses of `hidden_look`.
    """
    times, values = _select_settled_readings(segment, model)
    if len(times) < 3:
        return None
    scale = max(model.scale, 1e-7 * float(np.abs(values).max()))  # Above the error of float32.
    covariates, curves = _list_covariates(segment, model.neighbors)
    parts = [
        curve.compute_response(times, *log.get_trials())[:, None] / scale
        for log, curve in zip(covariates, curves, strict=True)
    ]
    values, subtracted, level = values / scale, np.zeros(len(times)), 0.0
    if parts:
        subtracted = np.concatenate(parts, axis=1).sum(axis=1)
        # The transients' errors are sized by their distance from the level.
        level = compute_median(values - subtracted)
        values, subtracted = values - subtracted - level, subtracted + level
    looks, stored = np.frombuffer(segment.looks, LOOK_DTYPE), np.frombuffer(segment.pulses, PULSE_DTYPE)
    terms, explorers = _Terms(), np.frombuffer(segment.explorers, EXPLORER_DTYPE)
    look_deviations = 2 / scale * np.abs(look_effects)
    own_lag_columns = _add_look_terms(terms, model, looks, stored, look_deviations.tolist())
    shape_columns = slice(terms.count, terms.count + len(looks))
    for index in range(len(looks)) if model.own_shape else ():  # A response may have either shape.
        terms.copy_term(index)
    explorer_variances = _add_explorer_terms(terms, model, explorers, covariates, scale)
    for neighbor in model.neighbors.values():
        if neighbor.size and neighbor.lag:  # Its exploration before the hold settles at its own rate.
            terms.add_term([(-np.inf, 0.0)], neighbor.lag, neighbor.size / scale / 2)
    shaped = _add_shape_terms(terms, model, segment, times, look_deviations, hidden_look)
    rows, pulses = np.array(terms.rows, float).reshape(-1, 5), np.array(terms.pulses, float).reshape(-1, 4)
    columns = compute_responses(times, pulses, rows[None, :, :2].copy())
    for index, other in terms.differences:
        columns[:, index] -= columns[:, other]
    if model.own_shape:
        is_shaped = model.mark_own_lags(rows[:, :2]) & (np.arange(len(rows)) >= shape_columns.start)
        is_shaped[shape_columns] = True
        columns[:, is_shaped] = model.own_shape.compute_responses(times, pulses, len(rows))[:, is_shaped]
    for index, column in shaped.items():
        columns[:, index] = column
    drifts, drift_deviations, added_variances = _build_drift_columns(segment, model, times, values)
    own_lag_responses = columns.take(own_lag_columns, axis=1)
    if np.count_nonzero(look_spreads):
        added_variances += own_lag_responses**2 @ (look_spreads / scale) ** 2
    if model.neighbors:
        added_variances += _compute_delayed_variances(model, times, explorers, covariates, scale)
    deviations = terms.rows[2::5] + drift_deviations + [_compute_curve_error(x) for x in curves]
    if model.lines:
        waves = np.zeros((len(times), LINE_COUNT), complex)
        waves[:, : len(model.lines)] = np.exp(2j * np.pi * np.outer(segment.start + times, model.lines))
        parts.append(waves.view(float))
        deviations += [LINE_DEVIATION] * 2 * LINE_COUNT
    columns, first = np.concatenate([columns, drifts, *parts], axis=1), len(rows) + len(drift_deviations)
    is_curve_error = np.zeros(columns.shape[1], bool)
    if terms.curve_errors or curves:
        is_curve_error[[*terms.curve_errors, *range(first, first + len(curves))]] = True
    padding: list[float] = [NO_INDEX] * (len(deviations) - len(rows))
    return Design(
        scale,
        times,
        values,
        subtracted,
        level,
        len(rows) - columns.shape[1],
        looks,
        pulses[: len(stored)],
        explorers,
        columns,
        own_lag_responses,
        np.array(deviations, float),
        np.array(terms.rows[3::5] + padding, np.int64),
        np.array(terms.rows[4::5] + padding, np.int64),
        covariates,
        is_curve_error,
        added_variances,
        explorer_variances,
    )
