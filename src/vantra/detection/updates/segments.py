"""Turn one channel's part of an observation into a segment, and validate its experiments (P5)."""

import math
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from vantra.detection.arrays import mark_members
from vantra.detection.channel import ChannelState
from vantra.detection.evidence import (
    EXPLORER_DTYPE,
    LOOK_DTYPE,
    MIN_READING_COUNT,
    PULSE_DTYPE,
    ParameterLog,
    Segment,
)
from vantra.detection.ledger import Ledger
from vantra.detection.model.coincidences import EVENT_SCORE
from vantra.detection.model.design import compute_median
from vantra.detection.model.kalman import MEDIAN_DEVIATION
from vantra.detection.model.neighbors import apply_own_shape
from vantra.detection.model.own_lag import MIN_RAMP_TRIALS, OwnLag, learn_own_lag
from vantra.detection.model.own_shape import is_shape_outweighed, learn_own_shape
from vantra.detection.plan_changes import list_members, list_unplanned_senders
from vantra.detection.readings import phases, sensor
from vantra.detection.readings.counters import CounterEvidence, compute_rates, update_counter_evidence
from vantra.detection.readings.phases import CompletedPush, HoldContext, Push
from vantra.detection.readings.ramps import update_ramp_evidence
from vantra.detection.readings.sensor import MAX_READING
from vantra.detection.updates.exact_values import add_codes, ingest_exact_values
from vantra.experiment.lag import FloatArray, Lag
from vantra.protocol.records import Observation, VoidReason

# After this many time constants, a trial's effect is below 1% of its size.
LEAD_TIME_CONSTANTS = 5
MIN_QUANTUM_RATIO = 1.5  # A finer lattice divides the quantum by at least 2.
# An own effect of 2,000 noise units decays below one in this many. A slower transient is excluded in part.
TRANSIENT_TIME_CONSTANTS, MAX_TRANSIENT_TRIALS = 8, 16


class Readings(NamedTuple):
    times: FloatArray
    values: FloatArray
    is_stuck: bool  # Some readings were removed as stuck.
    codes: FloatArray  # The times and the values of the error codes, as two rows.
    last_times: FloatArray  # That of the last reading, if any, also if it is in a guard cell.


class ValidatedSegment(NamedTuple):
    segment: Segment
    pushes: list[CompletedPush]  # By look.
    voids: list[tuple[CompletedPush, VoidReason]]


def _mark_intervals(times: FloatArray, pushes: Sequence[Push]) -> NDArray[np.bool_]:
    bounds = np.array([(push.start, push.end) for push in pushes]).reshape(-1, 2)
    return np.asarray(((times >= bounds[:, :1]) & (times <= bounds[:, 1:])).any(axis=0))


def _mark_guard_cells(
    times: FloatArray, errors: FloatArray, pushes: Sequence[Push], lag: Lag
) -> NDArray[np.bool_]:
    """Mark the readings whose position relative to an edge is too uncertain to model."""
    parts = [push.possible_edges for push in pushes if isinstance(push, CompletedPush)]
    edges = np.concatenate([np.empty((0, 2)), *parts]) + lag.delay
    earliest, latest = edges[:, :1] - errors, edges[:, 1:] + errors
    is_ambiguous = (times >= earliest) & (times <= latest) & (latest - earliest >= lag.time_constant / 2)
    is_guard = np.asarray(is_ambiguous.any(axis=0))
    for push in pushes if lag.delay else ():
        if isinstance(push, CompletedPush) and push.experiment.design:
            # Each cell boundary is a possible edge, so an estimated delay can align one with every reading.
            first, last = push.possible_edges[0, 0], push.possible_edges[-1, 1]
            is_inside = (times + errors >= first + lag.delay) & (times - errors <= last + lag.delay)
            if 2 * is_guard[is_inside].sum() > is_inside.sum():
                is_guard[is_inside] = _mark_guard_cells(times, errors, pushes, Lag(lag.time_constant))[
                    is_inside
                ]
    return is_guard


def _compute_offsets(pushes: Sequence[Push], origin: float) -> FloatArray:
    edges = [push.edges for push in pushes if isinstance(push, CompletedPush)]
    return np.concatenate([np.empty((0, 2)), *edges]) - origin


def _list_ramp_seconds(pushes: Sequence[Push]) -> FloatArray:
    """Return the duration of each edge of `_compute_offsets`. All possible edges of a train have the same."""
    parts = [
        np.resize(np.diff(x.possible_edges), x.edges.size) for x in pushes if isinstance(x, CompletedPush)
    ]
    return np.concatenate([np.empty(0), *parts])


def _has_abrupt_changes(
    channel: ChannelState, push: CompletedPush, times: FloatArray, values: FloatArray
) -> bool:
    """Return whether the readings jump both ways from the start of one of the pulses to its end."""
    if not (len(changes := np.diff(values)) and channel.is_calibrated):
        return False
    deviation = max(
        math.sqrt(2) * channel.model.noise.unit, compute_median(np.abs(changes)) / MEDIAN_DEVIATION
    )
    bounds = times.searchsorted(push.edges + channel.own_lag.delay).tolist()
    windows = (changes[max(start - 1, 0) : end] for start, end in bounds)
    limit = max(EVENT_SCORE * deviation, channel.min_effect)
    return any(min(x.max(initial=0.0), -x.min(initial=0.0)) > limit for x in windows)


class SegmentBuilder:
    def __init__(self, ledger: Ledger, observation: Observation, context: HoldContext) -> None:
        self._ledger, self._observation, self._context = ledger, observation, context
        self._hold = context.round_index.holds[observation.loop]
        self._times = np.maximum.accumulate(np.array(observation.times, float))
        # Stored times have 24 bits.
        self._errors = np.array(observation.time_errors) + 1e-6 * (observation.end - observation.start)
        intervals = self._times - np.concatenate([[-np.inf], self._times[:-1]])
        self._is_timely = intervals > 1e-6 * (observation.end - observation.start)
        self._is_timely &= (self._times > observation.start) & (self._times <= observation.end)
        self._logs: dict[int, list[ParameterLog]] = {}

    def _recognize_counter(self, channel: ChannelState, values: FloatArray) -> bool:
        """Return whether the channel is a counter. A new answer discards all that its readings have shown."""
        model, kind = channel.model, channel.configuration.kind
        counter = CounterEvidence(kind == "counter")
        if kind is None or kind == "level":
            # A declared level is measured as a counter only if it has resets, which a ramp cannot describe.
            is_evidence = kind is None or model.counter.is_counter or (np.diff(values) < 0).any()
            counter = update_counter_evidence(model.counter, values) if is_evidence else model.counter
        if counter.is_counter != model.counter.is_counter:
            channel.discard_segments()
            model.sensor = sensor.Sensor()
            model.own_lag = OwnLag() if self._ledger.loop.parameters else model.own_lag
        model.counter = counter
        return counter.is_counter

    def _mark_own_transients(self, channel: ChannelState, pushes: Sequence[Push]) -> NDArray[np.bool_]:
        """Mark the readings that the own last trial and pushes move. In a short hold they resemble a ramp."""
        if channel.is_level:
            return np.zeros(len(self._times), bool)
        lag, times = channel.own_lag, self._times
        seconds = lag.delay + min(
            TRANSIENT_TIME_CONSTANTS * lag.time_constant, MAX_TRANSIENT_TRIALS * channel.trial_seconds
        )
        is_marked = times < self._observation.start + seconds
        for push in pushes:
            if push.sender == self._observation.loop:
                is_marked |= (times >= push.start) & (times < push.end + seconds)
        return np.asarray(is_marked)

    def ingest_readings(self, channel: ChannelState, pushes: Sequence[Push]) -> Readings:
        """Return the usable readings, and learn the sensor's resolution and sampling from them."""
        times = self._times
        values = np.array(
            self._observation.readings.get(channel.model.id) or np.full(len(times), np.nan), float
        )
        indexes = (self._is_timely & (np.abs(values) < MAX_READING)).nonzero()[0]
        settled = indexes[~self._mark_own_transients(channel, pushes)[indexes]]
        channel.model.ramp = update_ramp_evidence(channel.model.ramp, times[settled], values[settled])
        if self._recognize_counter(channel, values[indexes]):
            values[indexes] = channel.horizon_seconds * compute_rates(times[indexes], values[indexes])
            indexes = indexes[np.abs(values[indexes]) < MAX_READING]
        model = channel.model.sensor
        completed = [
            (self._ledger.sender_indexes.get(x.sender), x) for x in pushes if isinstance(x, CompletedPush)
        ]
        is_usable = ingest_exact_values(
            channel,
            self._observation.start,
            (times[indexes], values[indexes]),
            completed,
            lambda: self._list_explorers(channel)[0],
        )
        indexes, codes = indexes[is_usable], np.array([times, values])[:, indexes[~is_usable]]
        had_dead_band, quantum = model.has_dead_band, model.quantum
        sensor.update_dead_band(model, values[indexes])
        if had_dead_band and not model.has_dead_band:
            channel.discard_segments()  # Their repeated readings were stuck.
        elif model.quantum != quantum:
            channel.model.noise.fitted_count = 0
        sensor.update_resolution(model, values[indexes])
        # The noise unit includes the rounding error, and the first own pulses can pass for one quantum.
        channel.model.noise.is_stale |= 0 < model.quantum < quantum / MIN_QUANTUM_RATIO
        is_stuck = sensor.find_stuck_readings(model, values[indexes])
        is_stuck &= ~mark_members(values[indexes], model.caused_values)
        indexes = indexes[~is_stuck]
        if len(indexes) > 3 and (len(indexes) >= sensor.BLOCK_LENGTH or not model.period_seconds):
            steps = compute_median(times[indexes[1:]] - times[indexes[:-1]]) / channel.trial_seconds
            model.period_seconds = max(round(steps), 1) * channel.trial_seconds
            model.spread_seconds = 2 * compute_median(self._errors[indexes])
        last_times = times[indexes[-1:]]
        indexes = indexes[~_mark_guard_cells(times[indexes], self._errors[indexes], pushes, channel.own_lag)]
        model.reading_count += int(sensor.mark_live_readings(model, values[indexes]).sum())
        model.sampled_seconds += max(self._observation.end - self._hold.start, 0.0)
        if incomplete := [push for push in pushes if type(push) is Push]:
            indexes = indexes[~_mark_intervals(times[indexes], incomplete)]
        return Readings(times[indexes], values[indexes], bool(is_stuck.any()), codes, last_times)

    def update_own_lag(self, channel: ChannelState, pushes: Sequence[Push], readings: Readings) -> None:
        own = [push for push in pushes if push.sender == self._observation.loop]
        known, origin = channel.model.own_lag, self._observation.start
        if known.is_final or any(type(push) is Push for push in own):
            return
        others = [push for push in pushes if push.sender != self._observation.loop]
        pulses = _compute_offsets(own, origin), _compute_offsets(others, origin)
        is_live = sensor.mark_live_readings(channel.model.sensor, readings.values)
        times = readings.times[is_live] - origin
        values = readings.values[is_live] - self._predict_exploration(channel, times)
        hold, quantum = (times, values, *pulses, channel.trial_seconds), channel.model.sensor.quantum
        ramp_seconds = _list_ramp_seconds(own)
        if not known.shape or known.is_outdated:
            lag = learn_own_lag(known, *hold, channel.model.noise.unit or math.inf, quantum, ramp_seconds)
            known = lag if lag.was_missed or not known.shape else known
        # The response to a ramp has the shape of the ramp, which is not that of the channel.
        if known.shape or (ramp_seconds <= MIN_RAMP_TRIALS * channel.trial_seconds).all():
            estimate = learn_own_shape(known, *hold, quantum)
            known = known if is_shape_outweighed(channel.model.own_lag, estimate) else estimate
        shape, channel.model.own_lag = channel.model.own_lag.shape, known
        if known.shape != shape:
            apply_own_shape(channel, is_first=shape is None)

    def _predict_exploration(self, channel: ChannelState, times: FloatArray) -> FloatArray:
        """Return the known responses to the logs that `build_segment` has loaded."""
        responses = np.zeros(len(times))
        for sender, neighbor in channel.model.neighbors.items():
            for log in self._logs.get(sender, ()):
                if curve := neighbor.curves.get(log.parameter):
                    responses += curve.compute_response(times, *log.get_trials())
        return responses

    def build_segment(
        self, channel: ChannelState, pushes: Sequence[Push], readings: Readings, cleared: Collection[int]
    ) -> ValidatedSegment:
        """`pushes` are those that reach the channel. Those of `cleared` senders count if they show."""
        ledger, origin = self._ledger, self._observation.start
        unmodelled = [x for x in pushes if type(x) is Push or x.sender not in ledger.sender_indexes]
        times, values, _, codes, last_times = readings
        if unmodelled:
            is_kept = ~_mark_intervals(times, unmodelled)
            times, values, codes = (
                times[is_kept],
                values[is_kept],
                codes[:, ~_mark_intervals(codes[0], unmodelled)],
            )
        # The rule on raw readings uses the error codes. Voiding the looks that meet them would bias it.
        raw_times = np.union1d(times, codes[0]) if codes.size and len(times) >= MIN_READING_COUNT else times
        # A delay moves the guard cells of a ramp back over the closing phase, in every repetition.
        neutral_times = np.sort(np.concatenate([raw_times, last_times]))
        neutral_times = neutral_times[~_mark_intervals(neutral_times, pushes)]
        looks: list[tuple[int, int, bool]] = []
        pulses, look_pushes, voids = [], [], []
        for push in pushes:
            sender = ledger.sender_indexes.get(push.sender)
            if sender is None or not isinstance(push, CompletedPush):
                continue
            is_valid = ledger.is_open[sender] or (
                sender in cleared and _has_abrupt_changes(channel, push, times, values)
            )
            is_valid = is_valid and phases.is_covered(push, self._observation, channel.trial_seconds)
            probes = [pulse.probe_index for pulse in push.experiment.pulses]
            indexes = {probe: index for index, probe in enumerate(sorted(set(probes)), len(looks))}
            margin = phases.MIN_PHASE_TRIALS * channel.trial_seconds
            if is_valid and (
                phases.is_contaminated(push, pushes) or phases.is_contaminated(push, unmodelled, margin)
            ):
                voids.append((push, VoidReason.CONTAMINATED))
                is_valid = False
            is_long = is_valid and phases.is_long_enough(push, channel.trial_seconds)
            flags = [
                is_long and phases.has_complete_phases(push, x, raw_times, neutral_times) for x in indexes
            ]
            if is_valid and not any(flags):
                voids.append((push, VoidReason.MISSING_PHASE))
            looks += [(sender, probe, flag) for probe, flag in zip(indexes, flags, strict=True)]
            look_pushes += [push] * len(indexes)
            pulses += [
                (indexes[x], *edges) for x, edges in zip(probes, (push.edges - origin).tolist(), strict=True)
            ]
        baseline = compute_median(values) if len(values) else 0.0
        explorers, logs = self._list_explorers(channel)
        segment = Segment(
            origin,
            baseline,
            (times - origin).astype("<f4").tobytes(),
            (values - baseline).astype("<f4").tobytes(),
            np.array(looks, LOOK_DTYPE).tobytes(),
            np.array(pulses, PULSE_DTYPE).tobytes(),
            [0.0, *(push.end - origin for push in unmodelled)],
            explorers,
            logs,
        )
        return ValidatedSegment(add_codes(segment, codes[0] - origin, codes[1]), look_pushes, voids)

    def _list_explorers(self, channel: ChannelState) -> tuple[bytes, list[ParameterLog]]:
        ledger, hold, origin = self._ledger, self._hold, self._observation.start
        planned = self._context.round_index.topology
        loop_ids = list_members(planned, ledger, channel) | list_unplanned_senders(planned, ledger, channel)
        holds, rows, logs = self._context.round_index.holds, [], []
        first, last = hold.start + channel.trial_seconds / 2, hold.end - channel.trial_seconds / 2
        for loop_id in sorted(loop_ids):
            other = holds.get(loop_id)
            if other and other.start <= first and other.end >= last:
                continue
            if (sender := ledger.sender_indexes.get(loop_id)) is not None:
                own_logs = self._load_logs(sender) if loop_id in hold.covariate_loops else []
                span = (other.start - origin, other.end - origin) if other else (0.0, 0.0)
                rows.append((sender, *span, bool(own_logs), loop_id in hold.unavailable_loops))
                logs += own_logs
        return np.array(rows, EXPLORER_DTYPE).tobytes(), logs

    def _compute_lead_seconds(self, sender: int) -> float:
        """Return how long before the hold a trial of `sender` may still act on one of the channels."""
        lags = [channel.own_lag for channel in self._ledger.channels]
        for channel in self._ledger.channels:
            if neighbor := channel.model.neighbors.get(sender):
                lags += [neighbor.lag or channel.own_lag, *(curve.lag for curve in neighbor.curves.values())]
        seconds = max(lag.delay + LEAD_TIME_CONSTANTS * lag.time_constant for lag in lags)
        return max(seconds, (self._observation.end - self._observation.start) / 4)

    def _load_logs(self, sender: int) -> list[ParameterLog]:
        """Return the sender's reported trials, or nothing unless they are known for most of the hold."""
        if sender not in self._logs:
            pair, start, end = self._ledger.pairs[sender], self._observation.start, self._observation.end
            log, self._logs[sender] = self._context.trial_logs.get(pair.sender), []
            if log and log.times:
                times = np.array(log.times)
                positions = np.array(list(log.positions.values()), float).reshape(-1, len(times))
                durations = np.diff(np.append(times, log.end).clip(start, end))
                if durations @ np.isfinite(positions).all(axis=0) > 0.9 * (end - start):
                    first, last = times.searchsorted([start - self._compute_lead_seconds(sender), end])
                    kept = slice(max(first - 1, 0), last)
                    offsets = (times[kept] - start).astype("<f4").tobytes()
                    rows = (
                        np.where(np.isnan(positions), 0.0, positions)[:, kept].clip(-100, 100).astype("<f2")
                    )
                    self._logs[sender] = [
                        ParameterLog(sender, name, offsets, row.tobytes())
                        for name, row in zip(log.positions, rows, strict=True)
                    ]
            pair.is_silent = not self._logs[sender]
        return self._logs[sender]
