"""The last write to a slew-limited actuator, shared by a loop's agents and its watchdog.

A scraped sample can be many steps old. While one of those processes controls the actuator, only they and a
fence move it, so their last write gives its position, and a ramp continues without waiting for a sample.
While none does, an operator may end the push, and a ramp from the record would repeat it. So after such
a gap, a ramp waits for a sample for as long as the hold's cap allows (P7).
No write waits for the journal, so a process that dies can leave it one step ahead or behind.
"""

import math

from vantra.agent.actuation import Actuation
from vantra.agent.context import Call, CallKind, Context
from vantra.agent.limits import Values
from vantra.agent.marker import HoldMarker, WriteRecord
from vantra.agent.ramp import MAX_WRITE_TRIALS, RAMP_STEPS_PER_TRIAL

# A process that writes a ramp records a step several times in this long.
MAX_TAKEOVER_TRIALS = 1.0
# A sample of at most one ramp step before a takeover is as current as a direct read-back would be.
MAX_SAMPLE_LEAD_TRIALS = 1 / RAMP_STEPS_PER_TRIAL
# Two reads and the step between them precede a ramp's first write, and the wait for a sample is polled.
RAMP_LEAD_TRIALS = 2.0


class WriteJournal:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._record: WriteRecord | None = None  # Of this process.
        self._valid_since = math.inf  # The tuner may have replaced an earlier write.
        self._call: Call | None = None
        self.is_takeover_immediate = False  # The agent was running at this watchdog's previous poll.
        self._hold_deadline = -math.inf  # Of an adopted hold.
        self._latest_ramp_start = math.inf  # For a restore that ends by `_hold_deadline`.

    @property
    def is_ramp_due(self) -> bool:
        """Whether a delay of the ramp would make an adopted hold miss a cap that it can still meet."""
        return self._latest_ramp_start <= self._context.now <= self._hold_deadline

    def adopt_hold(self, hold: HoldMarker, has_push: bool) -> None:
        configuration = self._context.configuration
        self._valid_since = hold.deadline - configuration.max_hold_seconds
        self._hold_deadline = hold.deadline
        lead_seconds = RAMP_LEAD_TRIALS * configuration.trial_seconds
        lead_seconds += configuration.ramp_seconds if has_push else 0.0
        self._latest_ramp_start = hold.compute_restore_time(configuration.trial_seconds) - lead_seconds

    def invalidate_records(self) -> None:
        """Call while the tuner may write."""
        self._valid_since = math.inf

    def record_write(self, actuation: Actuation | None) -> None:
        """Call at the start of a write, and with None if it has failed."""
        context, configuration = self._context, self._context.configuration
        # A process whose reads have all failed cannot tell whether its predecessor has left a record.
        may_have_record = context.has_dated_readback or self._hold_deadline > -math.inf
        if not (may_have_record and configuration.ramp_seconds):
            return
        seconds = actuation.deadline_seconds if actuation and configuration.loop.fenced_actuator else None
        values = dict(actuation) if actuation else None
        self._record = WriteRecord(context.now, values, None if seconds is None else context.now + seconds)
        self._valid_since = min(self._valid_since, context.now)
        self.save_record()

    def save_record(self) -> None:
        """Save the latest record, with one save in progress at a time."""
        call = self._call
        if self._record and not (call and (call.finished_at is None or call.arguments[0] is self._record)):
            self._call = self._context.start_call(CallKind.SAVE_LAST_WRITE, self._record)

    def find_other_write_time(self, call: Call) -> float:
        """Return the start of the last write that `call` has found, if another process made it."""
        record = call.last_write
        is_other = record is not None and not (self._record and record.started_at <= self._record.started_at)
        return record.started_at if record and is_other else -math.inf

    def infer_reading(self, call: Call, adopted_at: float, includes_own_write: bool) -> Values | None:
        """Return the values in force after the read-back `call`, or None if no record shows them.

        `adopted_at` is when this process took over from another.
        """
        context, record = self._context, self._record
        if call.last_write and (record is None or call.last_write.started_at > record.started_at):
            record = call.last_write
        elif not includes_own_write:
            return None
        if (
            record is None
            or record.values is None
            or not self._valid_since <= record.started_at <= context.now
        ):
            return None
        values, changed_at = record.values, record.started_at
        neutral = context.configuration.loop.get_neutral_values()
        if record.fence_deadline is not None and context.now >= record.fence_deadline:
            values, changed_at = neutral, record.fence_deadline
        write_seconds = MAX_WRITE_TRIALS * context.configuration.settings.trial_seconds
        reading: Values = call.result
        if call.measured_at < changed_at + write_seconds:
            reading = reading | values
        is_neutral = neutral.items() <= reading.items()  # A ramp from there repeats no part of a push.
        return (
            reading
            if is_neutral or not self._must_await_sample(record, call.measured_at, adopted_at)
            else None
        )

    def _must_await_sample(self, record: WriteRecord, sampled_at: float, adopted_at: float) -> bool:
        """Return whether the actuator was without control after `record`, and waiting costs no restore."""
        context, trial_seconds = self._context, self._context.configuration.settings.trial_seconds
        if (
            self.is_takeover_immediate
            or record.started_at >= adopted_at - MAX_TAKEOVER_TRIALS * trial_seconds
            or sampled_at >= adopted_at - MAX_SAMPLE_LEAD_TRIALS * trial_seconds
        ):
            return False
        return adopted_at > self._hold_deadline or context.now < self._latest_ramp_start
