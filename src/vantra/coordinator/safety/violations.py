"""Attributes each guardrail violation that is reported to this node to the pushes before it.

A reading cannot tell the push in force from an earlier one with a delayed effect, so each of them is reduced.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterator
from functools import partial

from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.plans import Plans
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.safety.amplitudes import Amplitudes, compute_push_values
from vantra.coordinator.safety.guardrail_monitor import compute_report_timeout
from vantra.coordinator.safety.guardrails import has_guardrail, list_guarded_resources
from vantra.coordinator.safety.quarantines import Quarantines
from vantra.coordinator.safety.suspect_pushes import SuspectPushes
from vantra.coordinator.safety.violation_reports import SuspectPush, ViolationReport
from vantra.coordinator.tasks import RequestTasks, retry_store_errors
from vantra.coordinator.timing import CoordinatorTiming
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Loop, Settings
from vantra.fleet.topology import Topology
from vantra.leasing.rules import QUARANTINE_DELAY_LEASES
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import Experiment
from vantra.store.leases import is_restore_lease, parse_round_id

# A push can cause a violation until this many lag time constants, plus trials of the reporting loop, later.
DELAYED_EFFECT_TIME_CONSTANTS = 3
DELAYED_EFFECT_TRIALS = 2
REPORT_TRIALS = 1  # A loop reads its guardrails once a trial.
# A violation that a push has caused ends within this many trials after `DELAYED_EFFECT_TRIALS`.
RECOVERY_TRIALS = 2

ChannelKey = tuple[str, int | None]  # A loop id and a channel index.


def compute_effect_delay(loop: Loop, settings: Settings, extra_trial_count: int) -> float:
    lag_seconds = max((x.lag_seconds for x in loop.channels if x.has_guardrail), default=0.0)
    trial_count = DELAYED_EFFECT_TRIALS + extra_trial_count
    return DELAYED_EFFECT_TIME_CONSTANTS * lag_seconds + trial_count * loop.get_trial_seconds(settings)


def follows_other_suspect(index: RoundIndex, experiment: Experiment, amplitudes: Amplitudes) -> bool:
    """Return whether a violation would reduce two suspects of an earlier one again; one may be innocent.

    Such an experiment gets no lease. So a sender is halved at most once for the violations of another.
    """
    topology, sender = index.topology, index.topology.loops[experiment.sender]
    if (record := amplitudes.get_reduction(sender)) is None:
        return False
    records, suspect_ids = {sender.id: record}, [sender.id]  # Those that shared violations connect to it.
    for suspect_id in suspect_ids:
        for other in filter(None, map(topology.loops.get, amplitudes.list_other_suspects(suspect_id))):
            if other.id not in records and (other_record := amplitudes.get_reduction(other)):
                records[other.id] = other_record
                suspect_ids.append(other.id)
    earlier = (
        x
        for suspect_id in suspect_ids
        for x in index.list_own_experiments(suspect_id)
        if (x.lease_start, x.id) < (experiment.lease_start, experiment.id)
        and x.amplitude <= records[suspect_id].amplitude
    )
    last_allowed: dict[str, Experiment] = {}  # By sender. An experiment that this rule denies has no effect.

    def is_denied(later: Experiment) -> bool:
        others = filter(None, map(last_allowed.get, amplitudes.list_other_suspects(later.sender)))
        return any(_can_act_together(topology, x, later) for x in others)

    for candidate in sorted(earlier, key=lambda x: (x.lease_start, x.id)):
        if not is_denied(candidate):
            last_allowed[candidate.sender] = candidate
    return is_denied(experiment)


def _can_act_together(topology: Topology, earlier: Experiment, later: Experiment) -> bool:
    """Return whether `earlier` can still cause a violation of a guardrail that `later` reaches."""
    senders = topology.loops[earlier.sender], topology.loops[later.sender]
    gap_seconds = later.lease_start - earlier.lease_end - senders[0].compute_ramp_seconds()
    for loop in map(topology.loops.__getitem__, (later.sender, *topology.list_receivers(later.sender))):
        resources = set(list_guarded_resources(loop))
        is_reached = all(not resources.isdisjoint(x.resources) for x in senders)
        if is_reached and gap_seconds <= compute_effect_delay(loop, topology.settings, REPORT_TRIALS):
            return True
    return False


def _compute_push_end(active_round: ActiveRound, experiment: Experiment) -> float:
    """Return the planned end. After a cancellation, no lease is granted or renewed."""
    if (cancelled_at := active_round.get_cancellation_time(experiment.id)) is None:
        return experiment.end
    if cancelled_at < experiment.lease_start:
        return -math.inf
    return min(experiment.end, cancelled_at + active_round.index.topology.settings.lease_seconds)


class ViolationRecorder:
    """Also covers a violation that starts after the lease has closed, or after its round has finished."""

    def __init__(
        self,
        presence: Presence,
        plans: Plans,
        quarantines: Quarantines,
        amplitudes: Amplitudes,
        suspects: SuspectPushes,
        clock: ServiceClock,
        tasks: RequestTasks,
        timing: CoordinatorTiming,
    ) -> None:
        self._presence = presence
        self._plans = plans
        self._quarantines = quarantines
        self._amplitudes = amplitudes
        self._suspects = suspects
        self._clock = clock
        self._tasks = tasks
        self._timing = timing
        self._latest_intervals: dict[ChannelKey, tuple[float, float]] = {}
        # The last round in which the channel's violations were attributed to senders, and those senders.
        self._attributions: dict[ChannelKey, tuple[int, list[str]]] = {}
        self._checked_keys: set[ChannelKey] = set()  # Those with a check for an outside cause in progress.
        # Those whose violations an agent can still report, and until when their pushes can cause one.
        self._finished_rounds: dict[int, tuple[ActiveRound, float]] = {}
        # By sender: its configuration and amplitude in the last report, and its push values with those.
        self._push_values: dict[str, tuple[Loop, float, tuple[dict[str, float], ...]]] = {}
        plans.feed.add_listener(self._retain_finished_round)
        presence.add_listener(self._record_alarms)

    def _retain_finished_round(self, active_round: ActiveRound) -> None:
        outline, topology = active_round.outline, active_round.fleet.topology
        if not active_round.is_finished:
            return
        self._push_values.clear()
        loop_ids = {x for resource in outline.resources for x in topology.receivers_by_resource[resource]}
        loops = filter(has_guardrail, map(topology.loops.__getitem__, loop_ids))
        delays = (compute_effect_delay(x, topology.settings, RECOVERY_TRIALS) for x in loops)
        if delay := max(delays, default=0.0):
            self._finished_rounds[outline.id] = active_round, self._clock.get_time() + delay
            # A new session repeats the reports of this long.
            seconds = (delay + topology.settings.max_hold_seconds) / self._clock.speed
            asyncio.get_running_loop().call_later(seconds, self._finished_rounds.pop, outline.id, None)

    def _record_alarms(self, loop_id: str) -> None:
        for alarm in self._presence.get_local_presence(loop_id).alarms:
            key = (loop_id, alarm.channel_index)
            start, end = self._latest_intervals.get(key, (None, 0.0))
            if alarm.reason is not VoidReason.GUARDRAIL or (alarm.start == start and alarm.end <= end):
                continue
            self._latest_intervals[key] = alarm.start, alarm.end
            round_id, senders = self._attributions.get(key, (0, []))
            _, effect_end = self._finished_rounds.get(round_id, (None, 0.0))
            is_running = self._plans.get_round(round_id) or self._clock.get_time() < effect_end
            if (
                senders
                and is_running
                and key not in self._checked_keys
                and self._is_current(loop_id, alarm.end)
            ):
                report = self._build_report(key, self._clock.get_time(), RECOVERY_TRIALS, uses_lag_bound=True)
                check = partial(self._check_outside_cause, report, senders)
                self._checked_keys.add(key)
                self._tasks.start_task(self._repeat_check(key, check))
            if (
                alarm.start != start
                and (report := self._build_report(key, alarm.start, REPORT_TRIALS)).suspects
            ):
                self._tasks.start_task(self._reduce_amplitudes(key, report))

    def _is_current(self, loop_id: str, alarm_end: float) -> bool:
        """Return False for a report that a new session repeats after the loop's next reading was due."""
        topology = self._plans.fleets.topology
        trial_seconds = (
            topology.loops[loop_id].get_trial_seconds(topology.settings) if loop_id in topology.loops else 0.0
        )
        read_at = alarm_end - compute_report_timeout(trial_seconds, self._clock.speed)
        return self._clock.get_time() - read_at <= REPORT_TRIALS * trial_seconds

    def _build_report(
        self, key: ChannelKey, time: float, extra_trial_count: int, uses_lag_bound: bool = False
    ) -> ViolationReport:
        """Return the experiments that can act on the channel at `time`, if their leases say so too.

        With `uses_lag_bound`, that includes the slowest response that `max_lag_seconds` allows for.
        """
        topology, (loop_id, channel_index) = self._plans.fleets.topology, key
        if (loop := topology.loops.get(loop_id)) is None:
            return ViolationReport(loop_id, time, ())
        since = time - compute_effect_delay(loop, topology.settings, extra_trial_count)
        if uses_lag_bound:
            excesses = ((x.max_lag_seconds or 0.0) - x.lag_seconds for x in loop.channels if x.has_guardrail)
            since -= DELAYED_EFFECT_TIME_CONSTANTS * max([0.0, *excesses])
        resources = set(list_guarded_resources(loop, channel_index))
        suspects: dict[str, SuspectPush] = {}
        late_names = set()
        for name, sender, amplitude, start, end in self._iterate_pushes(loop_id, resources, since):
            if start > time:
                late_names.add(name)
            elif not (name in suspects or name in late_names or resources.isdisjoint(sender.resources)):
                values = self._get_push_values(sender, amplitude)
                suspects[name] = SuspectPush(name, sender.id, amplitude, values, start, end)
        return ViolationReport(loop_id, since, tuple(suspects.values()))

    def _get_push_values(self, sender: Loop, amplitude: float) -> tuple[dict[str, float], ...]:
        """The reports of a burst share one copy, which can have 30 probes of 64 parameters."""
        cached = self._push_values.get(sender.id)
        if cached is None or cached[0] is not sender or cached[1] != amplitude:
            cached = self._push_values[sender.id] = sender, amplitude, compute_push_values(sender, amplitude)
        return cached[2]

    def _iterate_pushes(
        self, loop_id: str, resources: set[str], since: float
    ) -> Iterator[tuple[str, Loop, float, float, float]]:
        """Yield the id, sender, amplitude, start and end of each push that may last until `since`."""
        rounds = (*(x for x, _ in self._finished_rounds.values()), *self._plans.feed.rounds.values())
        sorted_resources = sorted(resources)
        for active_round in (x for x in rounds if x.may_concern(loop_id, resources)):
            for x in active_round.index.list_experiments_on(sorted_resources, loop_id):
                loops, settings = active_round.index.topology.loops, active_round.index.topology.settings
                ramp_seconds = loops[x.sender].compute_ramp_seconds()
                if since <= x.end + ramp_seconds + QUARANTINE_DELAY_LEASES * settings.lease_seconds:
                    end = _compute_push_end(active_round, x) + ramp_seconds
                    yield x.id, loops[x.sender], x.amplitude, x.start, end
        for lease in self._quarantines.list_incidents(sorted_resources):
            sender = self._plans.fleets.topology.loops.get(lease.sender)
            record = self._quarantines.mirror.values.get(lease.experiment_id)
            if (
                sender
                and record
                and since <= (end := lease.closed_at or since)
                and not is_restore_lease(lease)
            ):
                yield lease.experiment_id, sender, record.amplitude, lease.granted_at, end

    async def _reduce_amplitudes(self, key: ChannelKey, report: ViolationReport) -> None:
        for cause in await self._suspects.reduce_amplitudes(report):
            round_id = parse_round_id(cause.experiment_id)
            if self._attributions.get(key, (0, []))[0] != round_id:
                self._attributions[key] = (round_id, [])
            self._attributions[key][1].append(cause.sender)

    async def _repeat_check(self, key: ChannelKey, check: Callable[[], Awaitable[None]]) -> None:
        try:
            await retry_store_errors(check, self._timing.retry_seconds)
        finally:
            self._checked_keys.discard(key)

    async def _check_outside_cause(self, report: ViolationReport, senders: list[str]) -> None:
        """Mark the violations of `senders` if no push explains the present one."""
        if not await self._suspects.read_possible_causes(report):
            for sender in tuple(senders):
                await self._amplitudes.record_outside_cause(sender, report.reporter)
            senders.clear()
