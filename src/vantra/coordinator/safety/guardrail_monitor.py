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
        has_valid_times = all(0 <= x < math.inf for x in (violation.age_seconds, violation.duration_seconds))
        if has_guardrail(loop):
            reason = VoidReason.GUARDRAIL if is_violated else VoidReason.GUARDRAIL_STALE
            age_seconds, duration_seconds = (
                (violation.age_seconds, violation.duration_seconds) if has_valid_times else (0.0, 0.0)
            )
            read_at = self._clock.get_time() - age_seconds
            self._raise_alarm(
                index, reason, read_at - duration_seconds, read_at + VIOLATION_TRIALS * trial_seconds
            )
            if age_seconds <= trial_seconds:
                self._record_report(read_at)
        if not has_valid_times:
            raise InvalidMessageError(
                f"age_seconds={violation.age_seconds} and duration_seconds={violation.duration_seconds} "
                "must be finite and not negative"
            )
        if index is None or not (is_violated or math.isnan(value)):
            raise InvalidMessageError(
                f"value={value} of channel={violation.channel[:80]!r} violates no guardrail"
            )

    def record_heartbeat(self, trial_seconds: float) -> None:
        now = self._clock.get_time()
        self._set_alarms(
            [
                replace(alarm, end=min(alarm.end, now))
                for alarm in self._get_alarms()
                if alarm.end > now - RETENTION_TRIALS * trial_seconds
            ]
        )
        self._record_report(now)

    def await_first_report(self, windows: tuple[tuple[float, float], ...]) -> None:
        """Deny grants until a new session reports, if one of `windows` is yet to end.

        A connection is no reading, so the silence of earlier sessions that never reported continues.
        """
        now, entries = self._clock.get_time(), self._presence.list_recent_entries(self._loop_id)
        if any(end > now for _, end in windows):
            self._set_unreported_since(min([now, *(x.unreported_since or now for x in entries)]))

    def record_activity(self) -> None:
        """End a silence. Between pushes an agent sends no heartbeat, so any message has to do."""
        if self._is_silent:
            self._is_silent, self._reported_at = False, self._clock.get_time()
            self._raise_alarm(None, VoidReason.GUARDRAIL_STALE, self._reported_at, self._reported_at)

    async def expect_reports(
        self,
        windows: tuple[tuple[float, float], ...],
        trial_seconds: float,
        is_round_active: Callable[[], bool],
    ) -> None:
        """Raise an alarm whenever the loop stays silent during one of `windows`."""
        timeout_seconds = STALE_TRIALS * trial_seconds + NETWORK_SLACK_SECONDS * self._clock.speed
        for start, end in windows:
            unreported_since = self._presence.get_local_presence(self._loop_id).unreported_since
            since = max(start, unreported_since or self._clock.get_time())
            while since + timeout_seconds < end:
                await self._clock.sleep_until(since + timeout_seconds)
                if not is_round_active():
                    return
                if self._reported_at > since:
                    since = self._reported_at
                else:
                    self._is_silent, since = True, self._clock.get_time()
                    self._raise_alarm(None, VoidReason.GUARDRAIL_STALE, since, math.inf)

    def _raise_alarm(self, channel_index: int | None, reason: VoidReason, start: float, end: float) -> None:
        """An alarm continues one of its kind that it overlaps, also one of an earlier session."""
        kind, entries = (channel_index, reason), self._presence.list_recent_entries(self._loop_id)
        earlier = (x for entry in entries for x in entry.alarms if (x.channel_index, x.reason) == kind)
        start = min([start, *(alarm.start for alarm in earlier if alarm.end >= start)])
        others = [alarm for alarm in self._get_alarms() if (alarm.channel_index, alarm.reason) != kind]
        self._set_alarms([*others, GuardrailAlarm(channel_index, reason, start, end)])

    def _record_report(self, read_at: float) -> None:
        self._reported_at = max(self._reported_at, read_at)
        self._set_unreported_since(None)

    def _set_unreported_since(self, time: float | None) -> None:
        entry = self._presence.get_local_presence(self._loop_id)
        if entry.unreported_since != time:
            self._presence.set_local_presence(self._loop_id, replace(entry, unreported_since=time))

    def _get_alarms(self) -> tuple[GuardrailAlarm, ...]:
        return self._presence.get_local_presence(self._loop_id).alarms

    def _set_alarms(self, alarms: list[GuardrailAlarm]) -> None:
        entry = self._presence.get_local_presence(self._loop_id)
        if entry.alarms != tuple(alarms):
            self._presence.set_local_presence(self._loop_id, replace(entry, alarms=tuple(alarms)))
