"""Pauses another controller of the loop's parameters for a hold, and resumes it afterwards.

Invariants:
- `resume_deadline` is in the saved marker from before `pause_controller` is called until `resume_controller`
  has succeeded and no pause can take effect later. A replacement or a watchdog can thus resume (P7).
- `resume_controller` is repeated until it succeeds. A slow call continues beside its repetitions.
- `pause_controller` is not called while a resume may still take effect, as that would end the pause.
"""

import math

from vantra.agent.actuation import WriteRejectedError
from vantra.agent.context import Call, CallKind, Context

RESUME_RETRY_TRIALS = 0.25
# A closing agent waits for a slow resume for this many call timeouts.
CLOSE_TIMEOUT_CALLS = 4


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
        self._slow_calls: list[Call] = []  # Resumes that have not returned within their timeout.
        self._resume_required_at = -math.inf  # An earlier call may have preceded a pause.
        self._is_resumed = False  # A call since then has succeeded.
        self._resume_resolution_time = -math.inf  # Until then, a failed resume may still take effect.
        self._awaits_slow_call = False
        self._unresolved_call: Call | None = None  # A pause that failed or timed out.
        self._resolution_time: float | None = None  # Until then, such a pause may still take effect.

    @property
    def is_calling(self) -> bool:
        return bool(self._pause_call or self._resume_call)

    @property
    def blocks_close(self) -> bool:
        return self._awaits_slow_call or (self.is_calling and not self._is_resumed)

    @property
    def has_unresolved_resume(self) -> bool:
        return bool(self._slow_calls) or self._context.now < self._resume_resolution_time

    def request_pause(self, resume_deadline: float) -> None:
        if not self._should_pause:
            self._should_pause, self.has_pause_failed, self.resume_deadline = True, False, resume_deadline
            self._is_resumed, self._resume_required_at = False, math.inf

    def adopt_pause(self, resume_deadline: float) -> None:
        """Take responsibility for a pause of an earlier incarnation, whose call may still be in progress."""
        if self._context.has_controller:
            self.resume_deadline = resume_deadline
            self._require_resume()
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
        self._collect_resumes()
        if (call := self._unresolved_call) and call.finished_at is not None:
            self._unresolved_call = None
            self._require_resume()
        if self._resolution_time is not None and context.poll_deadline(self._resolution_time):
            self._resolution_time = None
            self._require_resume()
        is_settled = self._resolution_time is None and self._unresolved_call is None and not self.is_calling
        if is_settled and not self.needs_resume and not self._should_pause:
            self.resume_deadline = None

    def start_next_call(self, is_held: bool, is_marker_saved: bool) -> None:
        """`is_held` is whether the agent controls the actuator."""
        context = self._context
        if not is_held and (self._should_pause or self.is_paused):
            self._should_pause = self.is_paused = False
            self._require_resume()
        if self.is_calling:
            return
        if self._should_pause:
            is_resolved = not self._slow_calls and context.poll_deadline(self._resume_resolution_time)
            if is_marker_saved and is_resolved and not self.is_paused and not self.has_pause_failed:
                self._pause_call = context.start_call(CallKind.PAUSE_CONTROLLER)
        elif self.needs_resume and not is_held and context.poll_deadline(self._retry_time):
            self.needs_resume = False
            self._resume_call = context.start_call(CallKind.RESUME_CONTROLLER)
        if self.is_calling:
            context.poll_deadline(context.now + context.call_timeout_seconds)

    def _require_resume(self) -> None:
        self.needs_resume, self._is_resumed, self._resume_required_at = True, False, self._context.now

    def _collect_resumes(self) -> None:
        context, configuration = self._context, self._context.configuration
        if (call := self._resume_call) and (
            call.finished_at is not None
            or context.poll_deadline(call.started_at + context.call_timeout_seconds)
        ):
            self._resume_call = None
            self._slow_calls.append(call)
            if call.finished_at is None:
                context.warnings.append(
                    f"{call.kind} did not return within {context.call_timeout_seconds:g} s"
                )
            if not (call.has_succeeded or self._is_resumed):
                self.needs_resume = True
                self._retry_time = context.now + RESUME_RETRY_TRIALS * configuration.trial_seconds
        self._slow_calls = [call for call in self._slow_calls if not self._resolve_resume(call)]
        self._awaits_slow_call = (
            bool(self._slow_calls)
            and not (self._is_resumed or self._should_pause)
            and not context.poll_deadline(
                self._resume_required_at + CLOSE_TIMEOUT_CALLS * context.call_timeout_seconds
            )
        )

    def _resolve_resume(self, call: Call) -> bool:
        """Return whether `call` has ended. It is cancelled after `max_hold_seconds`."""
        context, configuration = self._context, self._context.configuration
        if call.finished_at is None:
            if not context.poll_deadline(call.started_at + configuration.max_hold_seconds):
                return False
            context.abandoned_calls.append(call)
        if call.has_succeeded and call.started_at >= self._resume_required_at:
            self.needs_resume, self._is_resumed = False, True
        elif not (call.has_succeeded or isinstance(call.error, WriteRejectedError)):
            self._resume_resolution_time = context.now + configuration.assumed_apply_seconds
        return True
