"""Messages that the agent repeats until a coordinator acknowledges them."""

import bisect
import math
import zlib
from dataclasses import dataclass

from msgspec.structs import replace

from vantra.agent.context import Context
from vantra.protocol.messages import ReleaseLease, SubmitObservation
from vantra.protocol.records import Observation, VoidReason

# Event-loop seconds before the first repetition. The interval doubles up to the maximum.
RELEASE_RETRY_SECONDS = 1.5
OBSERVATION_RETRY_SECONDS = 45.0  # The analysis first waits for leases and for other loops' reports.
MAX_RETRY_SECONDS = 120.0
# An observation can be measured again, and the service requests a release that it still needs.
MAX_ATTEMPT_COUNT = 30
# Most holds of a round end together. Their observations are spread over this many event-loop seconds, so that
# they delay neither the restoring writes nor the last lease releases.
OBSERVATION_SPREAD_SECONDS = 2.0
MAX_SPREAD_REST_FRACTION = 0.1


@dataclass(slots=True)
class _Entry:
    message: ReleaseLease | SubmitObservation
    retry_seconds: float
    attempt_count: int = 0
    next_time: float = -math.inf


@dataclass(slots=True)
class _UnverifiedObservation:
    observation: Observation
    verified_until: float  # Service time.
    ended_at: float
    sync_time: float


def _add_clock_error(observation: Observation, seconds: float) -> Observation:
    start = min(observation.start + seconds, observation.end)
    time_errors = [error + seconds for error in observation.time_errors]
    return replace(
        observation, start=start, end=max(start, observation.end - seconds), time_errors=time_errors
    )


def _truncate_observation(observation: Observation, end: float) -> Observation:
    count = bisect.bisect(observation.times, end)
    return replace(
        observation,
        end=max(observation.start, end),
        times=observation.times[:count],
        time_errors=observation.time_errors[:count],
        readings={channel: values[:count] for channel, values in observation.readings.items()},
        abort_reason=VoidReason.CLOCK_ERROR,
    )


class Outbox:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._entries: dict[str | int, _Entry] = {}  # By experiment id or round id.
        self._unverified: list[_UnverifiedObservation] = []

    def __len__(self) -> int:
        return len(self._entries) + len(self._unverified)

    @property
    def has_lease_release(self) -> bool:
        return any(isinstance(e.message, ReleaseLease) and e.message.token for e in self._entries.values())

    def add_release(self, release: ReleaseLease) -> None:
        """Queue `release`. A queued release with the same token is sent again instead."""
        entry = self._entries.get(release.experiment_id)
        if entry and isinstance(entry.message, ReleaseLease) and entry.message.token == release.token:
            entry.next_time = -math.inf
        elif entry is None or release.token is not None:
            self._entries[release.experiment_id] = _Entry(release, RELEASE_RETRY_SECONDS)

    def add_observation(self, observation: Observation, is_incomplete: bool = False) -> None:
        """Queue `observation` until a later clock measurement: a clock step may have ended its hold.

        One that `is_incomplete` first waits for `complete_observation`.
        """
        context = self._context
        if observation.start == observation.end:
            self._submit_observation(observation)
            return
        delay = 0.0 if observation.abort_reason else self._compute_observation_delay(observation.loop)
        verified_until = min(observation.end, context.clock_verified_at + context.clock.offset)
        ended_at = math.inf if is_incomplete else context.now
        self._unverified.append(
            _UnverifiedObservation(observation, verified_until, ended_at, ended_at + delay)
        )

    def complete_observation(self, incomplete: Observation, complete: Observation) -> None:
        """Replace `incomplete`, unless a clock error has changed it."""
        for item in self._unverified:
            if item.ended_at == math.inf:
                item.observation = complete if item.observation is incomplete else item.observation
                item.ended_at = item.sync_time = self._context.now

    def _submit_observation(self, observation: Observation) -> None:
        self._entries[observation.round_id] = _Entry(
            SubmitObservation(observation), OBSERVATION_RETRY_SECONDS
        )

    def _compute_observation_delay(self, loop_id: str) -> float:
        context = self._context
        rest_seconds = context.configuration.settings.min_rest_seconds
        max_seconds = min(OBSERVATION_SPREAD_SECONDS * context.speed, MAX_SPREAD_REST_FRACTION * rest_seconds)
        return max_seconds * zlib.crc32(loop_id.encode()) / 2**32

    def verify_observations(self, discrepancy: float) -> None:
        """Apply the result of a clock measurement to the observations that wait for one."""
        context = self._context
        waiting, self._unverified = self._unverified, []
        for item in waiting:
            if discrepancy > context.configuration.settings.trial_seconds / 2:
                item.observation = _truncate_observation(item.observation, item.verified_until)
            elif discrepancy:
                item.observation = _add_clock_error(item.observation, discrepancy)
            if context.clock_verified_at >= item.ended_at:
                self._submit_observation(item.observation)
            else:
                self._unverified.append(item)

    def acknowledge_message(self, key: str | int) -> None:
        self._entries.pop(key, None)

    def clear(self) -> None:
        self._entries.clear()
        self._unverified.clear()

    def reset_backoff(self) -> None:
        for entry in self._entries.values():
            entry.attempt_count, entry.next_time = 0, -math.inf

    def send_due_messages(self) -> None:
        context = self._context
        if self._unverified and context.poll_deadline(min(x.sync_time for x in self._unverified)):
            context.needs_clock_sync = True
        for key, entry in list(self._entries.items()):
            if not context.poll_deadline(entry.next_time):
                continue
            if entry.attempt_count == MAX_ATTEMPT_COUNT:
                del self._entries[key]
                continue
            context.messages.append(entry.message)
            seconds = min(entry.retry_seconds * (1 << entry.attempt_count), MAX_RETRY_SECONDS)
            entry.attempt_count += 1
            entry.next_time = context.now + seconds * context.speed
            context.poll_deadline(entry.next_time)
