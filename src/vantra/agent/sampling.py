"""Reads the channels once a trial and checks the guardrails."""

import bisect
import math
from array import array
from collections.abc import Iterable, Iterator
from functools import partial
from typing import NamedTuple

import msgspec

from vantra.agent.context import Call, CallKind, Context
from vantra.agent.limits import Values
from vantra.agent.reading import DatedReading
from vantra.fleet.model import Channel
from vantra.protocol.messages import GuardrailViolation

# Below 1, so that a push ends within one trial of a guardrail read that hangs.
READ_TIMEOUT_TRIALS = 0.9
# A sensor that is merely slow must not end every push, so a read may take this multiple of the slowest.
SLOW_READ_FACTOR = 2
# A backward step of a clock postpones the schedule. A guardrail is read after this long regardless.
MAX_GUARDRAIL_GAP_TRIALS = 1.5
# A coordinator refuses an observation with more rows.
MAX_ROWS_PER_TRIAL = 3
MIN_ROW_SECONDS = 0.001  # So that rounding cannot give two rows one time.

_Columns = tuple[list[float], list[float], dict[str, list[float]]]


class Sample(msgspec.Struct, frozen=True, gc=False):
    time: float  # Service time.
    time_error: float
    values: Values  # Finite readings by channel id; empty if the read failed or timed out.
    origin: float | None = None  # Of its schedule; None for a read between two schedules.


class _Measurement(NamedTuple):
    channel_id: str
    time: float
    time_error: float
    value: float


def _date_reading(reading: DatedReading, time: float, time_error: float) -> tuple[float, float]:
    """Return the time at which `reading` was measured and its error, from those of its read."""
    return time + reading.spread_seconds / 2 - reading.age_seconds, time_error + reading.spread_seconds / 2


class SampleLog:
    """The samples of one hold in time order, as rows of floats: time, time error and each channel's value."""

    def __init__(self, channels: tuple[Channel, ...]) -> None:
        self._dated_readings: dict[tuple[int, str], DatedReading] = {}  # By row index and channel id.
        self._origin = 0.0  # The start of the hold.
        self._missing_values = {channel.id: math.nan for channel in channels}
        self._row_length = 2 + len(channels)
        self._rows = array("d")

    def __len__(self) -> int:
        return len(self._rows) // self._row_length

    def append_sample(self, sample: Sample) -> None:
        for channel_id, value in sample.values.items():
            if type(value) is DatedReading:
                self._dated_readings[len(self), channel_id] = value
                self._origin = sample.origin or 0.0
        row = [sample.time, sample.time_error, *(self._missing_values | sample.values).values()]
        self._rows.fromlist(row[: self._row_length])  # The values of unknown channels come last.

    def count_samples(self, end: float) -> int:
        """Return the number of samples up to the service time `end`."""
        return bisect.bisect(self._rows[:: self._row_length], end)

    def truncate_samples(self, count: int) -> None:
        del self._rows[count * self._row_length :]
        self._dated_readings = {key: value for key, value in self._dated_readings.items() if key[0] < count}

    def add_time_error(self, first_index: int, seconds: float) -> None:
        for index in range(first_index, len(self)):
            self._rows[index * self._row_length + 1] += seconds

    def get_last_time(self) -> float:
        return self._rows[-self._row_length]

    def compute_delay(self) -> float:
        """Return the age that the samples of the slowest channel have at least when they are read."""
        delays: dict[str, float] = {}
        for (_, channel_id), reading in self._dated_readings.items():
            if channel_id in self._missing_values:
                delays[channel_id] = min(delays.get(channel_id, math.inf), reading.age_seconds)
        return max(delays.values(), default=0.0)

    def list_columns(self, end: float, includes_later_reads: bool = False) -> _Columns:
        """Return the times up to `end`, their errors, and the values by channel id."""
        row_count = len(self) if includes_later_reads and self._dated_readings else self.count_samples(end)
        rows = self._rows[: row_count * self._row_length]
        times, errors, *values = [rows[i :: self._row_length].tolist() for i in range(self._row_length)]
        columns = times, errors, dict(zip(self._missing_values, values, strict=True))
        if not self._dated_readings or not times:
            return columns
        max_row_count = MAX_ROWS_PER_TRIAL * max(self.count_samples(end), 1)
        end = min(end, times[-1])
        measurements = [m for m in self._iterate_measurements(*columns) if self._origin < m.time <= end]
        return _tabulate_measurements(measurements, self._missing_values, max_row_count)

    def _iterate_measurements(
        self, times: list[float], errors: list[float], values: dict[str, list[float]]
    ) -> Iterator[_Measurement]:
        """Yield each measurement once, with the time at which it was made."""
        for channel_id, column in values.items():
            measured_until = -math.inf
            for index, (time, error, value) in enumerate(zip(times, errors, column, strict=True)):
                if (reading := self._dated_readings.get((index, channel_id))) is not None:
                    if reading.measured_at - reading.spread_seconds <= measured_until:
                        continue
                    measured_until = reading.measured_at
                    time, error = _date_reading(reading, time, error)
                if not math.isnan(value):
                    yield _Measurement(channel_id, time, error, value)


def _tabulate_measurements(
    measurements: list[_Measurement], channel_ids: Iterable[str], max_row_count: int
) -> _Columns:
    """Give each time a row. Beyond `max_row_count`, close times share a row, with a larger error."""
    times = sorted({measurement.time for measurement in measurements})
    row_seconds = (times[-1] - times[0]) / (max_row_count - 1) if len(times) > max_row_count else 0.0
    rows: dict[float, dict[str, _Measurement]] = {}
    for measurement in measurements:
        index = (measurement.time - times[0]) // max(row_seconds, MIN_ROW_SECONDS)
        rows.setdefault(index, {})[measurement.channel_id] = measurement
    times, errors = [], []
    values: dict[str, list[float]] = {channel_id: [] for channel_id in channel_ids}
    for _, row in sorted(rows.items()):
        times.append(sum(entry.time for entry in row.values()) / len(row))
        errors.append(max(abs(entry.time - times[-1]) + entry.time_error for entry in row.values()))
        for channel_id, column in values.items():
            column.append(row[channel_id].value if channel_id in row else math.nan)
    return times, errors, values


def list_violations(guardrails: tuple[Channel, ...], sample: Sample) -> list[GuardrailViolation]:
    """Return the readings outside their limits, and then the missing ones. Each guards its own resources."""
    build_violation = partial(GuardrailViolation, time=sample.time, time_error=sample.time_error)
    exceeded, missing = [], []
    for channel in guardrails:
        value = sample.values.get(channel.id)
        if value is None:
            missing.append(build_violation(channel.id, math.nan))
        elif (channel.min is not None and value < channel.min) or (
            channel.max is not None and value > channel.max
        ):
            time, time_error = sample.time, sample.time_error
            if type(value) is DatedReading:  # The service attributes it to the pushes at that time.
                time, time_error = _date_reading(value, time, time_error)
            exceeded.append(build_violation(channel.id, float(value), time=time, time_error=time_error))
    return exceeded + missing


class Sampler:
    """Reads at the service times `origin + (k + 0.5) * trial_seconds`; k < 0 only for guardrails."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._origin: float | None = None
        self._next_index = 0
        self._call: Call | None = None
        self._call_origin: float | None = None
        self.reaction_seconds = math.inf  # As in `Assignment`.
        self._read_at = math.inf  # When the last read, or else the schedule, started.
        self._max_read_seconds = 0.0
        self._overdue_call: Call | None = None

    def set_origin(self, origin: float | None) -> None:
        """Change the schedule. None stops the reads."""
        if origin == self._origin:
            return
        context = self._context
        if self._origin is None:
            self._read_at = context.now
        if origin is not None:
            elapsed_trials = (context.service_time - origin) / context.configuration.trial_seconds
            self._next_index = math.ceil(elapsed_trials - 0.5)
            if not context.configuration.guardrails:
                self._next_index = max(0, self._next_index)
            elif self._origin is not None and self._call is None:
                # Without this read, two guardrail checks could be two trials apart.
                self._call, self._call_origin = context.start_call(CallKind.READ), None
        self._origin = origin

    def collect_sample(self) -> Sample | None:
        """Return the current read's result. A read that times out is stale."""
        call, context = self._call, self._context
        if call is None:
            return None
        if call.finished_at is None:
            if not context.poll_deadline(
                call.started_at + READ_TIMEOUT_TRIALS * context.configuration.trial_seconds
            ):
                return None
            context.abandoned_calls.append(call)
        elif call.result:
            self._max_read_seconds = max(self._max_read_seconds, call.finished_at - call.started_at)
        self._call = None
        half_duration = (context.now - call.started_at) / 2
        clock = context.clock
        return Sample(
            call.started_at + half_duration + clock.offset,
            half_duration + clock.compute_error(context.now),
            call.result or {},
            self._call_origin,
        )

    def detect_overdue_read(self) -> bool:
        """Return True once for a read that outlasts `reaction_seconds`. Its result is still awaited."""
        call = self._call
        if call is None or call is self._overdue_call:
            return False
        seconds = max(READ_TIMEOUT_TRIALS * self.reaction_seconds, SLOW_READ_FACTOR * self._max_read_seconds)
        if self._context.poll_deadline(call.started_at + seconds):
            self._overdue_call = call
        return call is self._overdue_call

    def start_due_read(self) -> None:
        context, origin = self._context, self._origin
        trial_seconds = context.configuration.trial_seconds
        if self._call is None and origin is not None:
            local_origin = origin - context.clock.offset
            if context.poll_deadline(local_origin + (self._next_index + 0.5) * trial_seconds):
                self._call, self._call_origin = context.start_call(CallKind.READ), origin
                # Reads missed during a pause are skipped, and two reads are at least half a trial apart.
                elapsed_trials = (context.now - local_origin) / trial_seconds
                self._next_index = max(self._next_index + 1, math.ceil(elapsed_trials))
            elif context.configuration.guardrails and (
                context.now < self._read_at
                or context.poll_deadline(self._read_at + MAX_GUARDRAIL_GAP_TRIALS * trial_seconds)
            ):
                self._call, self._call_origin = context.start_call(CallKind.READ), None
        if self._call is not None:
            self._read_at = self._call.started_at
            context.poll_deadline(self._call.started_at + READ_TIMEOUT_TRIALS * trial_seconds)
