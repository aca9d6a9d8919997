"""Attributes each guardrail violation that is reported to this node to the pushes before it."""

from collections.abc import Awaitable, Callable
from functools import partial

from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.round_feed import RoundFeed
from vantra.coordinator.safety.amplitudes import Amplitudes
from vantra.coordinator.safety.guardrails import list_guarded_resources
from vantra.coordinator.tasks import RequestTasks, retry_store_errors
from vantra.coordinator.timing import CoordinatorTiming
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Loop
from vantra.protocol.records import LeaseState, VoidReason
from vantra.protocol.rounds import Experiment
from vantra.store.interface import Store
from vantra.store.leases import LeaseRepository

# A push can cause a violation until this many lag time constants, plus trials of the reporting loop, later.
DELAYED_EFFECT_TIME_CONSTANTS = 3
DELAYED_EFFECT_TRIALS = 2
# A violation that a push has caused ends within this many further trials.
RECOVERY_TRIALS = 2

ChannelKey = tuple[str, int | None]  # A loop id and a channel index.


def _compute_effect_delay(index: RoundIndex, loop: Loop, trial_count: int) -> float:
    lag_seconds = max((x.lag_seconds for x in loop.channels if x.has_guardrail), default=0.0)
    return DELAYED_EFFECT_TIME_CONSTANTS * lag_seconds + trial_count * loop.get_trial_seconds(
        index.topology.settings
    )


def _group_preceding_experiments(
    index: RoundIndex, key: ChannelKey, time: float, max_delay: float
) -> list[list[Experiment]]:
    """Return, for each resource of the channel, the experiments that can act on it at `time`, in order."""
    loops, (loop_id, channel_index) = index.topology.loops, key
    experiments = [
        x for x in index.list_reaching_experiments(loop_id) if x.start <= time <= x.end + max_delay
    ]
    return [
        group
        for resource in list_guarded_resources(loops[loop_id], channel_index)
        if (group := [x for x in experiments if resource in loops[x.sender].resources])
    ]


class ViolationRecorder:
    """Also covers a violation that starts after the lease has closed."""

    def __init__(
        self,
        store: Store,
        presence: Presence,
        feed: RoundFeed,
        amplitudes: Amplitudes,
        clock: ServiceClock,
        tasks: RequestTasks,
        timing: CoordinatorTiming,
    ) -> None:
        self._repository = LeaseRepository(store)
        self._presence = presence
        self._feed = feed
        self._amplitudes = amplitudes
        self._clock = clock
        self._tasks = tasks
        self._timing = timing
        self._latest_intervals: dict[ChannelKey, tuple[float, float]] = {}
        # The last round in which the channel's violations were attributed to senders, and those senders.
        self._attributions: dict[ChannelKey, tuple[int, list[str]]] = {}

    def record_alarms(self, loop_id: str) -> None:
        for alarm in self._presence.get_local_presence(loop_id).alarms:
            key = (loop_id, alarm.channel_index)
            start, end = self._latest_intervals.get(key, (None, 0.0))
            if alarm.reason is not VoidReason.GUARDRAIL or (alarm.start == start and alarm.end <= end):
                continue
            self._latest_intervals[key] = alarm.start, alarm.end
            round_id, senders = self._attributions.get(key, (0, []))
            if senders and (active_round := self._feed.rounds.get(round_id)):
                now = self._clock.get_time()
                self._start_task(partial(self._check_outside_cause, active_round.index, key, senders, now))
            if alarm.start != start:
                self._attribute_violation(key, alarm.start)

    def _attribute_violation(self, key: ChannelKey, time: float) -> None:
        for active_round in self._feed.rounds.values():
            index = active_round.index
            if loop := index.topology.loops.get(key[0]):
                max_delay = _compute_effect_delay(index, loop, DELAYED_EFFECT_TRIALS)
                groups = _group_preceding_experiments(index, key, time, max_delay)
                for experiment in {group[-1].id: group[-1] for group in groups}.values():
                    self._start_task(partial(self._reduce_amplitude, index, key, experiment))

    async def _reduce_amplitude(self, index: RoundIndex, key: ChannelKey, experiment: Experiment) -> None:
        record = await self._repository.read_record(experiment.id)
        if record and record.lease.void_reason in (None, VoidReason.GUARDRAIL):
            sender = index.topology.loops[experiment.sender]
            await self._amplitudes.record_violation(sender, experiment.amplitude, key[0])
            round_id, senders = self._attributions.get(key, (0, []))
            self._attributions[key] = (
                index.plan.id,
                [*(senders if round_id == index.plan.id else ()), sender.id],
            )

    async def _check_outside_cause(
        self, index: RoundIndex, key: ChannelKey, senders: list[str], time: float
    ) -> None:
        """Mark the violations of `senders` if no push explains that the channel is in violation at `time`."""
        loop = index.topology.loops[key[0]]
        max_delay = _compute_effect_delay(index, loop, DELAYED_EFFECT_TRIALS + RECOVERY_TRIALS)
        groups = _group_preceding_experiments(index, key, time, max_delay)
        for record in await self._repository.read_records([x.id for group in groups for x in group]):
            lease = record.lease
            if lease.state is not LeaseState.CANCELLED and time <= (lease.closed_at or time) + max_delay:
                return
        for sender in tuple(senders):
            await self._amplitudes.record_outside_cause(sender, loop.id)
        senders.clear()

    def _start_task(self, operation: Callable[[], Awaitable[None]]) -> None:
        self._tasks.start_task(retry_store_errors(operation, self._timing.retry_seconds))
