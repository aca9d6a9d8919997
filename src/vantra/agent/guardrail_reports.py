"""Guardrail reports. No node acknowledges them, so each new session repeats the recent ones."""

import math
from collections import defaultdict, deque
from dataclasses import dataclass

from msgspec.structs import replace

from vantra.agent.context import Context
from vantra.protocol.messages import GuardrailHeartbeat, GuardrailViolation

MAX_EPISODE_COUNT = 4  # Per channel and kind. A node has ended the pushes long before more are lost.
MAX_READING_GAP_TRIALS = 2.0  # Readings that are further apart do not show that a violation has lasted.


@dataclass(slots=True)
class _Episode:
    """Consecutive readings that violate one guardrail. Times are local."""

    violation: GuardrailViolation  # The last one.
    start: float  # When the first one was measured.
    measured_at: float  # Of the last one. A node derives that time from `violation.time`.
    end: float  # When the last one was read.


class GuardrailReports:
    def __init__(self, context: Context) -> None:
        self._context = context
        # By channel id, and by whether the readings are missing.
        self._episodes: dict[tuple[str, bool], deque[_Episode]] = defaultdict(
            lambda: deque(maxlen=MAX_EPISODE_COUNT)
        )
        self._guardrails = context.configuration.guardrails  # Those that the episodes refer to.
        self._read_at = -math.inf
        self._is_within_limits = False

    def send_reading(self, violations: list[GuardrailViolation], read_time: float) -> None:
        """`read_time` is service time. The time of a violation in a dated sample precedes it."""
        context, now = self._context, self._context.now
        self._discard_outdated_readings()
        is_consecutive = now - self._read_at <= MAX_READING_GAP_TRIALS * context.configuration.trial_seconds
        for violation in violations:
            episodes = self._episodes[violation.channel, math.isnan(violation.value)]
            is_continued = is_consecutive and episodes and episodes[-1].end == self._read_at
            measured_at = now - max(read_time - violation.time, 0.0)
            start = episodes.pop().start if is_continued else measured_at
            episodes.append(_Episode(violation, start, measured_at, now))
        self._read_at, self._is_within_limits = now, not violations
        context.messages += violations or [GuardrailHeartbeat()]

    def repeat_reports(self) -> None:
        """Send the violations that a running round may have caused, and the last reading if it is current."""
        context, configuration, now = self._context, self._context.configuration, self._context.now
        self._discard_outdated_readings()
        for episode in sorted((x for row in self._episodes.values() for x in row), key=lambda x: x.end):
            if 0 <= now - episode.end <= configuration.settings.max_hold_seconds:
                age_seconds, duration_seconds = (
                    now - episode.end,
                    max(episode.measured_at - episode.start, 0.0),
                )
                context.messages.append(
                    replace(episode.violation, age_seconds=age_seconds, duration_seconds=duration_seconds)
                )
        if self._is_within_limits and 0 <= now - self._read_at <= configuration.trial_seconds:
            context.messages.append(GuardrailHeartbeat())

    def _discard_outdated_readings(self) -> None:
        if self._guardrails != self._context.configuration.guardrails:
            self._guardrails, self._read_at = self._context.configuration.guardrails, -math.inf
            self._episodes.clear()
