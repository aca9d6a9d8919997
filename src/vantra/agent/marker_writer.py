"""Keeps the saved marker equal to the agent's state, with one save in progress at a time."""

import math

from vantra.agent.context import Call, CallKind, Context
from vantra.agent.marker import Marker


class MarkerWriter:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.saved_marker: Marker | None = None
        self.is_current = True
        self.is_failing = False  # The last save raised, or the current one has timed out.
        self.is_overdue = False  # The marker on disk makes a watchdog write.
        self._watchdog_time = math.inf
        self._call: Call | None = None
        self._retry_time = -math.inf

    def adopt_marker(self, marker: Marker) -> None:
        """A watchdog may be ending the push or hold of the incarnation that saved `marker`."""
        if marker.push or marker.compute_watchdog_time() <= self._context.now:
            self.is_overdue = True
            self._expect_watchdog_write()

    def collect_result(self) -> None:
        context, call = self._context, self._call
        if not self.is_overdue and context.poll_deadline(self._watchdog_time):
            self.is_overdue = True
            self._expect_watchdog_write()
        if call is None:
            return
        if call.finished_at is None:
            self.is_failing |= context.poll_deadline(call.started_at + context.call_timeout_seconds / 2)
            return
        self._call = None
        self.is_failing = call.error is not None
        if self.is_failing:
            self._retry_time = context.now + context.call_timeout_seconds
        else:
            self.saved_marker = call.arguments[0]
            self._watchdog_time = call.arguments[0].compute_watchdog_time()
            if self.is_overdue:
                self._expect_watchdog_write()
                self.is_overdue = self._watchdog_time <= context.now

    def save_marker(self, marker: Marker) -> None:
        self.is_current = self._call is None and not self.is_failing and marker == self.saved_marker
        if not self.is_current and self._call is None and self._context.poll_deadline(self._retry_time):
            self._call = self._context.start_call(CallKind.SAVE_MARKER, marker)
            self.collect_result()

    def _expect_watchdog_write(self) -> None:
        context = self._context
        seconds = context.call_timeout_seconds + context.configuration.assumed_apply_seconds
        context.watchdog_active_until = context.now + seconds
