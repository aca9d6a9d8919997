"""The last write to a slew-limited actuator, shared by a loop's agents and its watchdog.

A scraped sample can be many steps old. While trials are blocked, only those processes and a fence move the
actuator, so their last write gives its position, and a ramp continues without waiting for a sample (P7).
No write waits for the journal, so a process that dies can leave it one step ahead or behind.
"""

import math

from vantra.agent.actuation import Actuation
from vantra.agent.context import Call, CallKind, Context
from vantra.agent.limits import Values
from vantra.agent.marker import HoldMarker, WriteRecord
from vantra.agent.ramp import MAX_WRITE_TRIALS


class WriteJournal:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._record: WriteRecord | None = None  # Of this process.
        self._valid_since = math.inf  # The tuner may have replaced an earlier write.
        self._call: Call | None = None

    def adopt_hold(self, hold: HoldMarker) -> None:
        self._valid_since = hold.deadline - self._context.configuration.max_hold_seconds

    def invalidate_records(self) -> None:
        """Call while the tuner may write."""
        self._valid_since = math.inf

    def record_write(self, actuation: Actuation | None) -> None:
        """Call at the start of a write, and with None if it has failed."""
        context, configuration = self._context, self._context.configuration
        if not (context.has_dated_readback and configuration.ramp_seconds):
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

    def infer_reading(self, call: Call, includes_own_write: bool) -> Values | None:
        """Return the values in force after the read-back `call`, or None if no record shows them."""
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
        if record.fence_deadline is not None and context.now >= record.fence_deadline:
            values, changed_at = context.configuration.loop.get_neutral_values(), record.fence_deadline
        write_seconds = MAX_WRITE_TRIALS * context.configuration.settings.trial_seconds
        reading: Values = call.result
        return reading if call.measured_at >= changed_at + write_seconds else reading | values
