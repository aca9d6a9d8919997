"""Decides when the agent measures its clock offset. An idle agent never does."""

import math

from vantra.agent.context import Context
from vantra.protocol.messages import ClockReply, ClockRequest

# In fleet-wide trials: the drift that triggers a measurement, and the error that repeats one.
MAX_DRIFT_TRIALS = 0.1
MAX_ERROR_TRIALS = 0.25
MAX_BACKOFF_EXPONENT = 6


class ClockSync:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._next_request_time = -math.inf
        self._request_count = 0

    def reset_backoff(self) -> None:
        self._next_request_time, self._request_count = -math.inf, 0

    def handle_reply(self, reply: ClockReply, needs_accuracy: bool) -> float | None:
        """Return the discrepancy as in `ClockOffset.add_reply`, or None if `reply` is outdated."""
        context = self._context
        discrepancy = context.clock.add_reply(reply, context.now)
        if discrepancy is not None:
            max_error = MAX_ERROR_TRIALS * context.configuration.settings.trial_seconds
            # A reply reveals only a step that is larger than its round trip.
            is_prompt = context.now - reply.local_time <= max(2 * max_error, context.speed)
            if is_prompt:
                context.clock_verified_at = reply.local_time
            is_inaccurate = needs_accuracy and context.clock.compute_error(context.now) > max_error
            context.needs_clock_sync = is_inaccurate or not is_prompt
            if not context.needs_clock_sync:
                self.reset_backoff()
        return discrepancy

    def send_due_request(self, is_clock_in_use: bool) -> None:
        context, clock = self._context, self._context.clock
        if is_clock_in_use and not context.needs_clock_sync:
            drift_seconds = MAX_DRIFT_TRIALS * context.configuration.settings.trial_seconds / clock.rate_error
            context.needs_clock_sync = context.poll_deadline(clock.measured_at + drift_seconds)
        if context.needs_clock_sync and context.poll_deadline(self._next_request_time):
            # First in the queue, so that the other messages add nothing to the round trip.
            context.messages.insert(0, ClockRequest(context.now))
            backoff_seconds = 1 << min(self._request_count, MAX_BACKOFF_EXPONENT)
            self._request_count += 1
            self._next_request_time = context.now + backoff_seconds * context.speed
            context.poll_deadline(self._next_request_time)
