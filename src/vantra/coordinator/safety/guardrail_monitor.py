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
# An ended alarm stays published, so that a node whose mirror lags still revokes the leases it hit.
RETENTION_TRIALS = 4.0
NETWORK_SLACK_SECONDS = 0.25  # Event-loop time.


def compute_report_timeout(trial_seconds: float, speed: float) -> float:
    """Return for how long a report stands. A violation's alarm lasts until a silence would replace it."""
    return STALE_TRIALS * trial_seconds + NETWORK_SLACK_SECONDS * speed


def _compute_transit_delay(violation: GuardrailViolation, read_at: float) -> float:
    """Return by how much the reading certainly preceded `read_at`, as after a pause of this node."""
    error = violation.time_error
    delay = read_at - violation.time - error if error is not None and error >= 0 else 0.0
    return delay if math.isfinite(delay) else 0.0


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
        self._is_violated = False  # By the last report.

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
            timeout_seconds = compute_report_timeout(trial_seconds, self._clock.speed)
            if (delay := _compute_transit_delay(violation, read_at)) > trial_seconds:
                # The agent's clock may be wrong instead, so the present pushes end without a reduction.
                self._raise_alarm(index, VoidReason.GUARDRAIL_STALE, read_at, read_at + timeout_seconds)
                read_at, age_seconds = read_at - delay, age_seconds + delay
            self._raise_alarm(index, reason, read_at - duration_seconds, read_at + timeout_seconds)
            if age_seconds <= trial_seconds:
                self._record_report(read_at, is_violated=True)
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
        self._record_report(now, is_violated=False)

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
        """Raise an alarm whenever the loop stays silent until the last of `windows` ends.

        An agent reports only once it has its assignment. So a silence before a window counts only after a
        violation, or after a report from outside the windows.
        """
        timeout_seconds = compute_report_timeout(trial_seconds, self._clock.speed)
        previous_end = self._clock.get_time()
        since = self._presence.get_local_presence(self._loop_id).unreported_since or previous_end
        is_continuous = False
        for start, end in windows:
            while since + timeout_seconds < end:
                await self._clock.sleep_until(since + timeout_seconds)
                if not is_round_active():
                    return
                is_continuous |= previous_end + trial_seconds < self._reported_at < start - trial_seconds
                if self._reported_at > since:
                    since = self._reported_at
                elif since < start and not (is_continuous or self._is_violated):
                    since = min(start, self._clock.get_time())
                else:
                    self._is_silent, since = True, self._clock.get_time()
                    self._raise_alarm(None, VoidReason.GUARDRAIL_STALE, since, math.inf)
            previous_end = max(previous_end, end)

    def _raise_alarm(self, channel_index: int | None, reason: VoidReason, start: float, end: float) -> None:
        """An alarm continues one of its kind that it overlaps, also one of an earlier session."""
        kind, entries = (channel_index, reason), self._presence.list_recent_entries(self._loop_id)
        earlier = (x for entry in entries for x in entry.alarms if (x.channel_index, x.reason) == kind)
        start = min([start, *(alarm.start for alarm in earlier if alarm.end >= start)])
        others = [alarm for alarm in self._get_alarms() if (alarm.channel_index, alarm.reason) != kind]
        self._set_alarms([*others, GuardrailAlarm(channel_index, reason, start, end)])

    def _record_report(self, read_at: float, *, is_violated: bool) -> None:
        self._reported_at, self._is_violated = max(self._reported_at, read_at), is_violated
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
