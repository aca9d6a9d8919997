"""Reads the channels once a trial and checks the guardrails."""

import math
from typing import NamedTuple

from vantra.agent.context import Call, CallKind, Context
from vantra.agent.limits import Values
from vantra.fleet.model import Channel
from vantra.protocol.messages import GuardrailViolation


class Sample(NamedTuple):
    time: float  # Service time.
    time_error: float
    values: Values  # Finite readings by channel id; empty if the read failed or timed out.


def find_violation(guardrails: tuple[Channel, ...], sample: Sample) -> GuardrailViolation | None:
    """Return a reading outside its limits, else a missing reading, else None."""
    missing = None
    for channel in guardrails:
        value = sample.values.get(channel.id)
        if value is None:
            missing = missing or GuardrailViolation(channel.id, math.nan, sample.time)
        elif (channel.min is not None and value < channel.min) or (
            channel.max is not None and value > channel.max
        ):
            return GuardrailViolation(channel.id, value, sample.time)
    return missing


class Sampler:
    """Reads at the service times `origin + (k + 0.5) * trial_seconds`, for k >= 0."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._origin: float | None = None
        self._next_index = 0
        self._call: Call | None = None

    def set_origin(self, origin: float | None) -> None:
        """Change the schedule. None stops the reads."""
        if origin == self._origin:
            return
        context = self._context
        if self._call is not None:
            context.abandoned_calls.append(self._call)
        self._origin, self._call = origin, None
        if origin is not None:
            elapsed_trials = (context.service_time - origin) / context.configuration.trial_seconds
            self._next_index = max(0, math.ceil(elapsed_trials - 0.5))

    def collect_sample(self) -> Sample | None:
        """Return the current read's result. A read still running when the next is due is stale."""
        call, context = self._call, self._context
        if call is None:
            return None
        if call.finished_at is None:
            if not self._is_read_due():
                return None
            context.abandoned_calls.append(call)
        self._call = None
        half_duration = (context.now - call.started_at) / 2
        clock = context.clock
        return Sample(
            call.started_at + half_duration + clock.offset,
            half_duration + clock.compute_error(context.now),
            call.result or {},
        )

    def start_due_read(self) -> None:
        if self._origin is None or not self._is_read_due():
            return
        context = self._context
        self._call = context.start_call(CallKind.READ)
        # Reads missed during a pause are skipped, and two reads are at least half a trial apart.
        elapsed_trials = (context.service_time - self._origin) / context.configuration.trial_seconds
        self._next_index = max(self._next_index + 1, math.ceil(elapsed_trials))
        self._is_read_due()

    def _is_read_due(self) -> bool:
        assert self._origin is not None
        context = self._context
        read_time = self._origin + (self._next_index + 0.5) * context.configuration.trial_seconds
        return context.is_due(read_time - context.clock.offset)
