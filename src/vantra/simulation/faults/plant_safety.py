"""Checks guardrails, equipment limits, push deadlines and emergency stops against a history."""

import math
from bisect import bisect_right
from collections.abc import Iterator, Mapping
from itertools import groupby, pairwise
from operator import itemgetter

from vantra.fleet.model import Channel, Loop
from vantra.protocol.records import VoidReason
from vantra.simulation.faults.history import Grant, StopEpisode
from vantra.simulation.faults.injection import MAX_CLOCK_RATE_ERROR, READ_FAULTS, WRITE_FAULTS
from vantra.simulation.faults.invariants import MAX_UNREAD_TRIALS, PromiseChecker, Violation
from vantra.simulation.faults.schedule import READBACK_KINDS, Kind
from vantra.simulation.fleet_timeline import FleetPeriod
from vantra.simulation.timeline import Interval, compute_peak_concurrency, has_overlap
from vantra.simulation.virtual.actuator import MAX_APPLY_SECONDS, AppliedWrite

# After a fault ends, a host may need this long to reconnect and to resolve its writes.
RECOVERY_SECONDS = 60.0
SECONDS_PER_DAY = 86400.0
STEPS_PER_TRIAL = 5  # Of a ramp.
_TOLERANCE = 1.001  # Covers the rate error of a healthy clock.
_PROCESS_FAULTS = (Kind.PAUSE, Kind.CRASH, Kind.STATE_LOSS)
_CLOCK_FAULTS = (Kind.CLOCK_STEP, Kind.CLOCK_RATE)
_CONNECTIVITY_FAULTS = frozenset(Kind) - {
    *READ_FAULTS,
    *READBACK_KINDS,
    Kind.SLOW_TRIAL,
    Kind.OWNER_ABORT,
    Kind.EMERGENCY_STOP,
    Kind.WALL_CLOCK_STEP,
}
_URGENT_REASONS = (
    VoidReason.GUARDRAIL,
    VoidReason.GUARDRAIL_STALE,
    VoidReason.EMERGENCY_STOP,
    VoidReason.OWNER_VETO,
)


def _is_within_limits(channel: Channel, value: float | None) -> bool:
    minimum = -math.inf if channel.min is None else channel.min
    return value is not None and minimum <= value <= (math.inf if channel.max is None else channel.max)


def _is_step_back(loop: Loop, previous_values: Mapping[str, float], values: Mapping[str, float]) -> bool:
    """Return whether each of `values` lies between its previous value and neutral, in a loop that ramps."""
    return bool(loop.compute_ramp_seconds()) and all(
        (previous_values[name] - values[name]) * (values[name] - neutral) >= 0
        for name, neutral in loop.get_neutral_values().items()
    )


class PlantSafetyChecker:
    def __init__(self, promises: PromiseChecker) -> None:
        self._promises = promises
        self._history, self._timeline = promises.history, promises.timeline
        self._fleets = promises.fleets
        self._loops, self._settings = promises.topology.loops, promises.topology.settings
        self._service_ids = {fault.target for fault in self._history.faults} - self._loops.keys()

    def find_violations(self) -> Iterator[Violation]:
        yield from self._check_writes()
        peak_count = compute_peak_concurrency(p for pushes in self._timeline.pushes.values() for p in pushes)
        if peak_count > (self._settings.max_concurrent_pushes or math.inf):
            yield Violation("max_concurrent_pushes", f"{peak_count} pushes at once")
        for loop in self._loops.values():
            yield from self._check_daily_pushes(loop)
            yield from self._check_dwell_times(loop)
            yield from self._check_push_deadlines(loop)
            yield from self._check_guardrails(loop)
            for stop in self._history.stops:
                for episode in self._clip_stop(loop, stop):
                    yield from self._check_emergency_stop(loop, episode)

    def is_connected(self, loop_ids: list[str], start: float, end: float) -> bool:
        host_ids = {*loop_ids, *self._service_ids}
        return not self._promises.has_fault(host_ids, _CONNECTIVITY_FAULTS, start - RECOVERY_SECONDS, end)

    def _compute_targets(self, loop_id: str, grant: Grant) -> list[dict[str, float]]:
        return grant.experiment.compute_pulse_values(self._fleets.get_loop(loop_id, grant.times[0]))

    def _has_write_fault(self, loop: Loop, start: float, end: float) -> bool:
        """Return whether the timing of the loop's writes was beyond its agent's control."""
        is_delayed = self._promises.has_fault([loop.id], WRITE_FAULTS, start - MAX_APPLY_SECONDS, end)
        return is_delayed or self._promises.has_other_writer(loop.id, start, end)

    def _compute_local_seconds(self, loop: Loop, start: float, end: float) -> float:
        """An agent cannot tell a forward step of its monotonic clock from a suspension."""
        steps = [s for time, host, s in self._history.clock_steps if host == loop.id and start <= time <= end]
        has_rate_error = self._promises.has_fault([loop.id], [Kind.CLOCK_RATE], start, end)
        return (end - start) * (1 + MAX_CLOCK_RATE_ERROR * has_rate_error) + sum(steps)

    def _check_writes(self) -> Iterator[Violation]:
        """A ramp is a staircase, and its first step of a fifth of a trial is applied at once."""
        written_at: dict[str, float] = {}
        step_seconds = self._settings.trial_seconds / STEPS_PER_TRIAL
        for write in self._history.writes:
            loop = self._loops[write.loop]
            previous_time = written_at.get(loop.id, -math.inf)
            seconds = min(self._compute_local_seconds(loop, previous_time, write.time), 2 * step_seconds)
            written_at[loop.id] = write.time
            for name, parameter in loop.parameters.items():
                value = write.actuation[name]
                if not parameter.low <= value <= parameter.high:
                    yield Violation("parameter_limits", f"{name} in {write}")
                max_change = (parameter.max_slew_rate or math.inf) * max(seconds, step_seconds) * _TOLERANCE
                is_too_fast = abs(value - write.previous_values[name]) > max_change
                if is_too_fast and not self._has_write_fault(loop, write.time - 2 * step_seconds, write.time):
                    yield Violation("max_slew_rate", f"{name} in {write}")

    def _check_daily_pushes(self, loop: Loop) -> Iterator[Violation]:
        remainders = set(self._list_interrupted_falls(loop))
        starts = [start for start, end in self._timeline.pushes[loop.id] if (start, end) not in remainders]
        for first, last in zip(starts, starts[loop.max_pushes_per_day or len(starts) :], strict=False):
            if last - first < SECONDS_PER_DAY:
                yield Violation("max_pushes_per_day", f"{loop.id} at {(first, last)}")
                return

    def _list_interrupted_falls(self, loop: Loop) -> Iterator[Interval]:
        """The steps of a ramp back carry the token, so another writer splits one pulse into several."""
        for (sender, token), grant in self._history.grants.items():
            if sender != loop.id or not loop.compute_ramp_seconds():
                continue
            targets = self._compute_targets(loop.id, grant)
            writes = [w for w in self._history.writes if w.loop == loop.id and w.actuation.token == token]
            # Unlike `PromiseChecker.pulses`, this has a first step that was overwritten at the same instant.
            first, last = self._timeline.token_spans.get((sender, token), (0.0, 0.0))
            pulses = [pulse for pulse in self._timeline.pushes[sender] if first <= pulse[0] < last]
            for (_, interrupted_at), (start, end) in pairwise(pulses[len(targets) - 1 :]):
                if not self._follows_other_writer(loop, interrupted_at, start):
                    continue
                is_unseen = self._may_miss_other_writer(loop, writes, interrupted_at, start)
                if not self._is_stalled(loop, start, end) and all(
                    write.actuation not in targets
                    and (
                        _is_step_back(loop, write.previous_values, write.actuation)
                        or (is_unseen and _is_step_back(loop, previous.actuation, write.actuation))
                    )
                    for previous, write in pairwise(writes)
                    if start <= write.time < end
                ):
                    yield start, end

    def _may_miss_other_writer(
        self, loop: Loop, writes: list[AppliedWrite], interrupted_at: float, start: float
    ) -> bool:
        """Return whether another write fell between one of `writes` and its adjacent read-back."""
        seconds = MAX_UNREAD_TRIALS * self._settings.trial_seconds / STEPS_PER_TRIAL
        return any(abs(w.time - interrupted_at) <= seconds for w in writes) or self._promises.has_fault(
            [loop.id], (*_PROCESS_FAULTS, *WRITE_FAULTS), interrupted_at - MAX_APPLY_SECONDS, start
        )

    def _follows_other_writer(self, loop: Loop, interrupted_at: float, start: float) -> bool:
        """Another writer's values outlast its fault, until the agent applies neutral."""
        has_applied_neutral = any(
            w.loop == loop.id
            and interrupted_at <= w.time < start
            and w.actuation == loop.get_neutral_values()
            for w in self._history.writes
        )
        return self._promises.has_other_writer(
            loop.id, start if has_applied_neutral else interrupted_at, start
        )

    def _is_stalled(self, loop: Loop, start: float, end: float) -> bool:
        """Return whether a ramp from `start` to `end` takes too long, although its agent could write."""
        max_seconds = loop.compute_ramp_seconds() + self._settings.trial_seconds
        return not (
            end - start <= max_seconds + self._history.clock_errors[loop.id]
            or self._promises.has_fault([loop.id], (*_PROCESS_FAULTS, *WRITE_FAULTS), start, end)
            # The end of this fault kills one of the two processes.
            or any(
                fault.target == loop.id and fault.kind == Kind.DUPLICATE_PROCESS and start <= fault.end <= end
                for fault in self._history.faults
            )
        )

    def _check_dwell_times(self, loop: Loop) -> Iterator[Violation]:
        """The dwell time applies at neutral and at a push's target, not to a ramp that is reversed."""
        dwell_seconds = loop.min_dwell_seconds / _TOLERANCE - self._history.clock_errors[loop.id]
        for (_, start), (end, _) in pairwise(self._timeline.pushes[loop.id]):
            if end - start < dwell_seconds and not self._has_write_fault(loop, start, end):
                yield Violation("min_dwell_seconds", f"{loop.id} is neutral at {(start, end)}")
        changes = [w for w in self._history.writes if w.loop == loop.id and w.actuation != w.previous_values]
        # A delayed step of the ramp back may land after the neutral write. The agent did not push again.
        late_step_times = {w.time for w in changes if w.is_delayed and loop.compute_ramp_seconds()}
        for write, next_write in pairwise(changes):
            start, end = write.time, next_write.time
            grant = self._history.grants.get((loop.id, write.actuation.token or 0))
            if grant is None or end - start >= dwell_seconds:
                continue
            targets = self._compute_targets(loop.id, grant)
            pulses = self._promises.pulses[loop.id, write.actuation.token or 0]
            is_last_pulse = all(time <= start or time in late_step_times for time, _ in pulses)
            # A step of the ramp back may equal the target of another pulse.
            pulse_end = min((time for _, time in pulses if time > start), default=start)
            is_last_pulse &= not any(
                w.time > start
                and w.actuation.token == write.actuation.token
                and w.actuation in targets
                and (w.time > pulse_end or not _is_step_back(loop, w.previous_values, w.actuation))
                for w in changes
            )
            is_urgent = any(grant.void_reasons.get(reason, math.inf) <= end for reason in _URGENT_REASONS)
            if (
                write.actuation == targets[min(sum(time <= start for time, _ in pulses), len(targets)) - 1]
                and not (is_last_pulse and (is_urgent or self._is_stopped(loop, end)))
                and not self._has_write_fault(loop, start, end)
                and not self._promises.has_fault([loop.id], (*_PROCESS_FAULTS, Kind.OWNER_ABORT), start, end)
            ):
                yield Violation("min_dwell_seconds", f"{loop.id} pushes at {(start, end)}")

    def _is_stopped(self, loop: Loop, time: float) -> bool:
        return self._promises.has_fault(self._service_ids, [Kind.EMERGENCY_STOP], time, time) and any(
            stop.requested_at <= time and (not stop.resources or set(stop.resources) & set(loop.resources))
            for stop in self._history.stops
        )

    def _check_push_deadlines(self, loop: Loop) -> Iterator[Violation]:
        """A pulse ends on time if any process or fence can end it."""
        has_watchdog = loop.id in self._promises.schedule.watchdog_loops
        outage_kinds = () if loop.fenced_actuator else (Kind.STATE_LOSS,) if has_watchdog else _PROCESS_FAULTS
        slack_seconds = 2 * (self._settings.trial_seconds + loop.compute_ramp_seconds())
        slack_seconds += sum(self._history.clock_errors[host] for host in (loop.id, *self._service_ids))
        for (sender, token), grant in self._history.grants.items():
            max_seconds = max(pulse.end - pulse.start for pulse in grant.experiment.pulses) + slack_seconds
            for start, end in self._promises.pulses[sender, token] if sender == loop.id else ():
                if (
                    end - start > max_seconds
                    and not self._has_write_fault(loop, start, end)
                    and not self._promises.has_fault([loop.id], outage_kinds, start, end)
                ):
                    yield Violation("push_past_deadline", f"{loop.id} at {(start, end)}")

    def _check_guardrails(self, receiver: Loop) -> Iterator[Violation]:
        """A connected sender starts back within one trial of a bad reading, or of two trials without one."""
        for index in range(len(receiver.channels)):
            for sender in self._loops.values():
                for channel, start, end in self._list_guarded_pushes(sender.id, receiver.id, index):
                    time = self._find_guardrail_violation(receiver, channel, start, end)
                    deadline = time + sender.get_trial_seconds(self._settings) + sender.compute_ramp_seconds()
                    if end > deadline and self.is_connected([sender.id, receiver.id], time, deadline):
                        yield Violation(
                            "guardrail_reaction", f"{sender.id} -> {receiver.id} at {(time, end)}"
                        )

    def _list_guarded_pushes(
        self, sender_id: str, receiver_id: str, channel_index: int
    ) -> Iterator[tuple[Channel, float, float]]:
        """Yield the channel with each part of a push during which its guardrail applied to the sender."""

        def is_guarded(period: FleetPeriod) -> bool:
            sender, receiver = period.topology.loops[sender_id], period.topology.loops[receiver_id]
            channel = receiver.channels[channel_index]
            return (
                channel.has_guardrail
                and receiver_id in period.member_ids
                and not set(sender.resources).isdisjoint(receiver.get_channel_resources(channel))
            )

        for push in self._timeline.pushes[sender_id]:
            for has_guardrail, group in groupby(self._fleets.list_periods(*push), is_guarded):
                if has_guardrail and (periods := list(group)):
                    channel = periods[0].topology.loops[receiver_id].channels[channel_index]
                    yield channel, periods[0].start, periods[-1].end

    def _find_guardrail_violation(self, receiver: Loop, channel: Channel, start: float, end: float) -> float:
        """Return the first time from `start` on at which the reading is bad or stale."""
        readings = self._history.readings[receiver.id]
        stale_seconds = 2 * receiver.get_trial_seconds(self._settings)
        stale_at = start + stale_seconds
        first, last = (bisect_right(readings, time, key=itemgetter(0)) for time in (start, end))
        for time, values in readings[first:last]:
            if time > stale_at or not _is_within_limits(channel, values[channel.id]):
                return min(time, stale_at)
            stale_at = time + stale_seconds
        return stale_at

    def _clip_stop(self, loop: Loop, stop: StopEpisode) -> Iterator[StopEpisode]:
        """Yield `stop` for each interval in which the loop is on one of its resources."""

        def is_bound(period: FleetPeriod) -> bool:
            return not stop.resources or not set(stop.resources).isdisjoint(
                period.topology.loops[loop.id].resources
            )

        for has_stop, group in groupby(
            self._fleets.list_periods(stop.requested_at, stop.cleared_at), is_bound
        ):
            if has_stop:
                periods = list(group)
                start, end = periods[0].start, periods[-1].end
                reports = [report for report in stop.reports if start <= report[0] <= end]
                yield StopEpisode(
                    stop.id, stop.resources, start, max(stop.acknowledged_at, start), end, reports
                )

    def _check_emergency_stop(self, loop: Loop, stop: StopEpisode) -> Iterator[Violation]:
        pushes = self._timeline.pushes[loop.id]
        holds = [
            hold for hold in self._timeline.holds[loop.id] if self._promises.is_agent_hold(loop.id, hold)
        ]
        push_seconds = loop.get_trial_seconds(self._settings) + loop.compute_ramp_seconds()
        hold_seconds = push_seconds + loop.min_dwell_seconds
        for time, unconfirmed_loops in stop.reports:
            if loop.id not in unconfirmed_loops and has_overlap(pushes, time, stop.cleared_at):
                yield Violation("false_stop_confirmation", f"{loop.id} pushes after {time}")
                break
        # The stop must reach the loop when it is acknowledged, or else after a fault ends.
        recovery_times = [fault.end + RECOVERY_SECONDS + 1 for fault in self._history.faults]
        for time in sorted({max(stop.acknowledged_at, time) for time in (0.0, *recovery_times)}):
            for intervals, seconds in (
                (pushes, push_seconds),
                (holds, hold_seconds),
            ):
                deadline = time + seconds
                if (
                    deadline < stop.cleared_at
                    and has_overlap(intervals, deadline, stop.cleared_at)
                    and self.is_connected([loop.id], time, deadline)
                ):
                    yield Violation("emergency_stop", f"{loop.id} is not optimizing after {deadline}")
                    return
