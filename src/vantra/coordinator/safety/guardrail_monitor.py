"""Turns one loop's guardrail reports, and their absence, into alarms."""

import math
from collections.abc import Callable

from msgspec.structs import replace

from vantra.coordinator.errors import InvalidMessageError
from vantra.coordinator.membership.presence import GuardrailAlarm, Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.safety.guardrails import has_guardrail
from vantra.fleet.model import Channel, Loop
from vantra.protocol.messages import GuardrailViolation
from vantra.protocol.records import VoidReason

# In trials of the reporting loop, which reports once a trial.
STALE_TRIALS = 2.0
VIOLATION_TRIALS = 1.5
# An ended alarm stays published, so that a node whose mirror lags still revokes the leases it hit.
RETENTION_TRIALS = 4.0
NETWORK_SLACK_SECONDS = 0.25  # Event-loop time.


def _exceeds_limits(channel: Channel, value: float) -> bool:
    return (channel.min is not None and value < channel.min) or (
        channel.max is not None and value > channel.max
    )


class GuardrailMonitor:
    def __init__(self, loop_id: str, presence: Presence, clock: ServiceClock) -> None:
        self._loop_id = loop_id
        self._presence = presence
        self._clock = clock
        self._reported_at = -math.inf
        self._is_silent = False

    def record_violation(self, violation: GuardrailViolation, loop: Loop, trial_seconds: float) -> None:
        """Raises `InvalidMessageError` if the fleet's limits contradict the report.

        The loop's guardrails, if any, then count as unobserved: pushes end, but no amplitude is reduced.
        """
        indexes = {channel.id: index for index, channel in enumerate(loop.channels) if channel.has_guardrail}
        index, value = indexes.get(violation.channel), violation.value
        is_violated = index is not None and _exceeds_limits(loop.channels[index], value)
        if has_guardrail(loop):
            reason = VoidReason.GUARDRAIL if is_violated else VoidReason.GUARDRAIL_STALE
            self._reported_at = self._clock.get_time()
            self._raise_alarm(index, reason, self._reported_at + VIOLATION_TRIALS * trial_seconds)
        if index is None or not (is_violated or math.isnan(value)):
            raise InvalidMessageError(
                f"value={value} of channel={violation.channel[:80]!r} violates no guardrail"
            )

    def record_heartbeat(self, trial_seconds: float) -> None:
        now = self._reported_at = self._clock.get_time()
        self._set_alarms(
            [
                replace(alarm, end=min(alarm.end, now))
                for alarm in self._get_alarms()
                if alarm.end > now - RETENTION_TRIALS * trial_seconds
            ]
        )

    def record_activity(self) -> None:
        """End a silence. Between pushes an agent sends no heartbeat, so any message has to do."""
        if self._is_silent:
            self._is_silent, self._reported_at = False, self._clock.get_time()
            self._raise_alarm(None, VoidReason.GUARDRAIL_STALE, self._reported_at)

    async def expect_reports(
        self,
        windows: tuple[tuple[float, float], ...],
        trial_seconds: float,
        is_round_active: Callable[[], bool],
    ) -> None:
        """Raise an alarm whenever the loop stays silent during one of `windows`."""
        timeout_seconds = STALE_TRIALS * trial_seconds + NETWORK_SLACK_SECONDS * self._clock.speed
        for start, end in windows:
            since = max(start, self._clock.get_time())
            while since + timeout_seconds < end:
                await self._clock.sleep_until(since + timeout_seconds)
                if not is_round_active():
                    return
                if self._reported_at > since:
                    since = self._reported_at
                else:
                    self._is_silent, since = True, self._clock.get_time()
                    self._raise_alarm(None, VoidReason.GUARDRAIL_STALE, math.inf)

    def _raise_alarm(self, channel_index: int | None, reason: VoidReason, end: float) -> None:
        start, alarms = self._clock.get_time(), []
        for alarm in self._get_alarms():
            if (alarm.channel_index, alarm.reason) != (channel_index, reason):
                alarms.append(alarm)
            elif alarm.end >= start:
                start = alarm.start
        self._set_alarms([*alarms, GuardrailAlarm(channel_index, reason, start, end)])

    def _get_alarms(self) -> tuple[GuardrailAlarm, ...]:
        return self._presence.get_local_presence(self._loop_id).alarms

    def _set_alarms(self, alarms: list[GuardrailAlarm]) -> None:
        entry = self._presence.get_local_presence(self._loop_id)
        if entry.alarms != tuple(alarms):
            self._presence.set_local_presence(self._loop_id, replace(entry, alarms=tuple(alarms)))
