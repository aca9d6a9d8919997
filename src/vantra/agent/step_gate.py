"""Delays the steps of a ramp while a scraped read-back may hide a write that the tuner has not recorded.

A step from the position that such a write has replaced would move the loop back toward the push.
"""

import math

from vantra.agent.context import Context

# A tuner that writes in each trial, at any point of it, has done so within this many.
TUNER_WRITE_TRIALS = 2


class StepGate:
    """After a failed write, each new sample permits one attempt. After any other, the ramp waits for a sample
    that follows the tuner's next trial. It shows the tuner's values, or that the tuner does not write.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self._active_since = math.inf  # When the tuner could first write without a record.
        self._active_until = -math.inf
        self._sampled_at = -math.inf  # Of the latest sample.
        self._first_sampled_at = -math.inf  # Likewise, at `_waiting_since`.
        self._written_at = -math.inf
        self._has_failed = False  # The last write.
        self._is_open = False  # It stays open after a later failure, or each would stall the ramp again.
        self._waiting_since = math.inf

    @property
    def is_waiting(self) -> bool:
        return self._waiting_since < math.inf

    def record_tuner_activity(self, time: float) -> None:
        """The tuner or a controller may have written until `time`."""
        self._active_since, self._active_until = min(self._active_since, time), time

    def clear_tuner_activity(self) -> None:
        self._active_since, self._active_until = math.inf, -math.inf
        self._is_open, self._waiting_since = False, math.inf

    def record_sample(self, measured_at: float) -> None:
        self._sampled_at = measured_at

    def record_write(self, has_succeeded: bool) -> None:
        self._written_at, self._has_failed, self._waiting_since = (
            self._context.now,
            not has_succeeded,
            math.inf,
        )

    def check_step(self) -> bool:
        """Return whether a step may start from the known position."""
        context = self._context
        if self._is_open or not context.has_slow_readback or self._sampled_at >= self._active_until:
            return True
        if not self.is_waiting:
            self._waiting_since, self._first_sampled_at = context.now, self._sampled_at
        if self._has_failed and context.is_later_sample(self._sampled_at, self._first_sampled_at):
            return True  # The sample has just arrived, so no attempt can have a more recent position.
        self._waiting_since = min(self._waiting_since, context.now)  # The clock may step backward.
        write_seconds = TUNER_WRITE_TRIALS * context.configuration.trial_seconds
        has_sample = self._sampled_at >= max(self._written_at, self._active_since) + write_seconds
        has_timed_out = context.now >= self._waiting_since + write_seconds + context.sample_wait_seconds
        self._is_open = has_sample or has_timed_out
        return self._is_open
