"""Pauses another controller of the loop's parameters for a hold, and resumes it afterwards.

Invariants:
- `resume_deadline` is in the saved marker from before `pause_controller` is called until `resume_controller`
  has succeeded and no pause can take effect later. A replacement or a watchdog can thus resume (P7).
- `resume_controller` is repeated until it succeeds.
"""

import math

from vantra.agent.context import Call, CallKind, Context

RESUME_RETRY_TRIALS = 0.25


class Controller:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.resume_deadline: float | None = None  # Set while the controller may be paused.
        self.is_paused = False
        self.has_pause_failed = False
        self.needs_resume = False
        self._should_pause = False
        self._pause_call: Call | None = None
        self._resume_call: Call | None = None
        self._retry_time = -math.inf
        self._unresolved_call: Call | None = None  # A pause that failed or timed out.
        self._resolution_time: float | None = None  # Until then, such a pause may still take effect.

    @property
    def is_calling(self) -> bool:
        return bool(self._pause_call or self._resume_call)

    def request_pause(self, resume_deadline: float) -> None:
        if not self._should_pause:
            self._should_pause, self.has_pause_failed, self.resume_deadline = True, False, resume_deadline

    def adopt_pause(self, resume_deadline: float) -> None:
        """Take responsibility for a pause of an earlier incarnation, whose call may still be in progress."""
        if self._context.has_controller:
            self.needs_resume, self.resume_deadline = True, resume_deadline
            self._resolution_time = self._context.now + self._context.configuration.assumed_apply_seconds

    def collect_results(self) -> None:
        context = self._context
        if (call := self._pause_call) and (
            call.finished_at is not None
            or context.poll_deadline(call.started_at + context.call_timeout_seconds)
        ):
            self._pause_call = None
            self.is_paused, self.has_pause_failed = call.has_succeeded, not call.has_succeeded
            if self.has_pause_failed:
                self._unresolved_call = call
                self._resolution_time = context.now + context.configuration.assumed_apply_seconds
        if (call := self._resume_call) and not context.poll_pending_call(call):
            self._resume_call = None
            if not call.has_succeeded:
                self.needs_resume = True
                self._retry_time = context.now + RESUME_RETRY_TRIALS * context.configuration.trial_seconds
        if (call := self._unresolved_call) and call.finished_at is not None:
            self._unresolved_call, self.needs_resume = None, True
        if self._resolution_time is not None and context.poll_deadline(self._resolution_time):
            self._resolution_time, self.needs_resume = None, True
        is_settled = self._resolution_time is None and self._unresolved_call is None and not self.is_calling
        if is_settled and not self.needs_resume and not self._should_pause:
            self.resume_deadline = None

    def start_next_call(self, is_held: bool, is_marker_saved: bool) -> None:
        """`is_held` is whether the agent controls the actuator."""
        context = self._context
        if not is_held and (self._should_pause or self.is_paused):
            self._should_pause = self.is_paused = False
            self.needs_resume = True
        if self.is_calling:
            return
        if self._should_pause:
            if is_marker_saved and not self.is_paused and not self.has_pause_failed:
                self._pause_call = context.start_call(CallKind.PAUSE_CONTROLLER)
        elif self.needs_resume and not is_held and context.poll_deadline(self._retry_time):
            self.needs_resume = False
            self._resume_call = context.start_call(CallKind.RESUME_CONTROLLER)
        if self.is_calling:
            context.poll_deadline(context.now + context.call_timeout_seconds)
