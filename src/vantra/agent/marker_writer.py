"""Keeps the saved marker equal to the agent's state, with one save in progress at a time."""

import math

from vantra.agent.context import Call, CallKind, Context
from vantra.agent.marker import Marker

# A watchdog locks the marker's file for a few microseconds to test the flag.
FLAG_RETRY_TRIALS = 0.2


class MarkerWriter:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.saved_marker: Marker | None = None
        self.is_current = True
        self.is_failing = False  # The last save raised, or the current one has timed out.
        self.has_error = False  # The last save raised.
        self.is_overdue = False  # The marker on disk makes a watchdog write.
        self._watchdog_times: list[float] = []  # Those of the marker on disk that are still to come.
        self._call: Call | None = None
        self._flag_call: Call | None = None  # Set while the marker on disk is flagged as obsolete.
        self._retry_time = -math.inf

    @property
    def is_watchdog_active(self) -> bool:
        """Whether a watchdog may be repeating a write, as it does until a read-back confirms it."""
        return self.is_overdue and not (self._flag_call and self._flag_call.has_succeeded)

    def adopt_marker(self, marker: Marker) -> None:
        """A watchdog may be ending the push or hold of the incarnation that saved `marker`."""
        self._watchdog_times = marker.list_watchdog_times()
        if marker.push or min(self._watchdog_times, default=math.inf) <= self._context.now:
            self.is_overdue = True
            self._expect_watchdog_write()

    def covers_writes(self, token: int | None) -> bool:
        """Return whether the saved marker and the one being saved have a pending write under `token`."""
        markers = [self.saved_marker, *(self._call.arguments if self._call else ())]
        return all(x and x.push and x.push.token == token and x.push.is_write_pending for x in markers)

    def collect_result(self) -> None:
        context, call = self._context, self._call
        while self._watchdog_times and context.poll_deadline(self._watchdog_times[0]):
            del self._watchdog_times[0]
            self.is_overdue = True
            self._expect_watchdog_write()
        if call is None:
            return
        if call.finished_at is None:
            self.is_failing |= context.poll_deadline(call.started_at + context.call_timeout_seconds / 2)
            return
        self._call = None
        self.is_failing = self.has_error = call.error is not None
        if self.is_failing:
            self._retry_time = context.now + context.call_timeout_seconds
        else:
            self.saved_marker = call.arguments[0]
            self._watchdog_times = call.arguments[0].list_watchdog_times()
            is_overdue = min(self._watchdog_times, default=math.inf) <= context.now
            if self.is_overdue or is_overdue:
                self._expect_watchdog_write()
            self.is_overdue = is_overdue

    def save_marker(self, marker: Marker) -> None:
        self.is_current = self._call is None and not self.is_failing and marker == self.saved_marker
        if not self.is_current and self._call is None and self._context.poll_deadline(self._retry_time):
            self._call = self._context.start_call(CallKind.SAVE_MARKER, marker)
            self.collect_result()
        self._update_flag(marker)

    def _update_flag(self, marker: Marker) -> None:
        """Keep a watchdog from enforcing the deadlines of a marker that cannot be replaced."""
        context, call = self._context, self._flag_call
        retry_seconds = FLAG_RETRY_TRIALS * context.configuration.trial_seconds
        if not self.is_failing or marker.list_watchdog_times() or marker.resume_deadline is not None:
            if call:
                context.start_call(CallKind.FLAG_MARKER, False)
            self._flag_call = None
        elif call is None or (call.error and context.poll_deadline(call.started_at + retry_seconds)):
            self._flag_call = context.start_call(CallKind.FLAG_MARKER, True)

    def _expect_watchdog_write(self) -> None:
        context = self._context
        seconds = context.call_timeout_seconds + context.configuration.assumed_apply_seconds
        context.watchdog_active_until = context.now + seconds
