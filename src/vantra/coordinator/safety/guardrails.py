"""Decides whether a guardrail of any loop, on any node, forbids a push.

Alarms travel with presence, so every node has them and the sender's own node ends the push.
"""

import asyncio
import math
from collections.abc import Iterable
from functools import partial

from vantra.coordinator.membership.presence import GuardrailAlarm, Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.round_feed import RoundFeed
from vantra.coordinator.safety.amplitudes import Amplitudes
from vantra.coordinator.tasks import Observable, RequestTasks, retry_store_errors, wait_for_event
from vantra.coordinator.timing import CoordinatorTiming
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import Experiment
from vantra.store.interface import Store
from vantra.store.leases import LeaseRepository

# A push continues for this many trials after a loop with a guardrail disconnects, so that an agent
# can move to another node.
RECONNECT_TRIALS = 0.5
# A push can cause a violation until this many lag time constants, plus trials of the reporting loop, later.
DELAYED_EFFECT_TIME_CONSTANTS = 3
DELAYED_EFFECT_TRIALS = 2


def has_guardrail(loop: Loop) -> bool:
    return any(channel.has_guardrail for channel in loop.channels)


def _list_guarded_resources(loop: Loop, channel_index: int | None = None) -> list[str]:
    return [
        resource
        for index, channel in enumerate(loop.channels)
        if (channel.has_guardrail if channel_index is None else index == channel_index)
        for resource in loop.get_channel_resources(channel)
    ]


class Guardrails(Observable[[]]):
    """Listeners are called when pushes in progress must be checked again."""

    def __init__(self, presence: Presence, clock: ServiceClock) -> None:
        super().__init__()
        self._presence = presence
        self._clock = clock
        self._topology: Topology | None = None
        self._guarded_resources: set[str] = set()
        # By resource: the loops on it that have an alarm, or have a guardrail and are offline.
        self._suspects: dict[str, dict[str, Loop]] = {}
        self._offline_deadlines: dict[str, float] = {}  # Event-loop time.
        self._first_deadline = math.inf
        self._has_earlier_deadline = asyncio.Event()
        presence.add_listener(self._apply_presence)

    def set_topology(self, topology: Topology) -> None:
        self._topology, self._suspects, self._guarded_resources = topology, {}, set()
        for loop in topology.loops.values():
            self._guarded_resources.update(_list_guarded_resources(loop))
            self._index_loop(loop)

    def is_guarded(self, resources: Iterable[str]) -> bool:
        return not self._guarded_resources.isdisjoint(resources)

    def find_objection(
        self, resources: Iterable[str], since: float, push_start: float, *, is_granted: bool
    ) -> VoidReason | None:
        """Return why a lease that is, or would be, held from `since` must not push, if it must not."""
        objection = None
        for resource in resources:
            for loop in self._suspects.get(resource, {}).values():
                is_reconnecting = is_granted and loop.id in self._offline_deadlines
                is_offline = not self._presence.is_online(loop.id) and not is_reconnecting
                if is_offline and resource in _list_guarded_resources(loop):
                    objection = VoidReason.GUARDRAIL_STALE
                for alarm in self._presence.list_alarms(loop.id):
                    if alarm.end < since or resource not in _list_guarded_resources(
                        loop, alarm.channel_index
                    ):
                        continue
                    if alarm.reason is not VoidReason.GUARDRAIL:
                        objection = alarm.reason
                    elif alarm.start < push_start or not is_granted:
                        objection = VoidReason.GUARDRAIL_PREEXISTING
                    else:
                        return VoidReason.GUARDRAIL
        return objection

    async def run(self) -> None:
        event_loop = asyncio.get_running_loop()
        while True:
            await self._has_earlier_deadline.wait()
            while self._first_deadline < math.inf:
                self._has_earlier_deadline.clear()
                await wait_for_event(self._has_earlier_deadline, self._first_deadline - event_loop.time())
                if not self._has_earlier_deadline.is_set():
                    self._expire_deadlines(max(self._first_deadline, event_loop.time()))

    def _expire_deadlines(self, now: float) -> None:
        self._offline_deadlines = {
            loop_id: deadline for loop_id, deadline in self._offline_deadlines.items() if deadline > now
        }
        self._first_deadline = min(self._offline_deadlines.values(), default=math.inf)
        self._notify_listeners()

    def _apply_presence(self, loop_id: str) -> None:
        if not self._topology or not (loop := self._topology.loops.get(loop_id)):
            return
        self._offline_deadlines.pop(loop_id, None)
        if not self._index_loop(loop):
            return
        if self._presence.is_online(loop_id):
            self._notify_listeners()
        else:
            seconds = RECONNECT_TRIALS * loop.get_trial_seconds(self._topology.settings) / self._clock.speed
            deadline = self._offline_deadlines[loop_id] = asyncio.get_running_loop().time() + seconds
            if deadline < self._first_deadline:
                self._first_deadline = deadline
                self._has_earlier_deadline.set()

    def _index_loop(self, loop: Loop) -> bool:
        is_online = self._presence.is_online(loop.id)
        is_suspect = bool(self._presence.list_alarms(loop.id)) if is_online else has_guardrail(loop)
        for resource in loop.resources:
            if is_suspect:
                self._suspects.setdefault(resource, {})[loop.id] = loop
            elif resource in self._suspects:
                self._suspects[resource].pop(loop.id, None)
        return is_suspect


def list_preceding_experiments(index: RoundIndex, loop: Loop, alarm: GuardrailAlarm) -> list[Experiment]:
    """Return, for each resource of the alarm's channel, the last experiment that can have caused it."""
    lag_seconds = max((x.lag_seconds for x in loop.channels if x.has_guardrail), default=0.0)
    max_delay = DELAYED_EFFECT_TIME_CONSTANTS * lag_seconds
    max_delay += DELAYED_EFFECT_TRIALS * loop.get_trial_seconds(index.topology.settings)
    resources = _list_guarded_resources(loop, alarm.channel_index)
    latest_by_resource = {
        resource: experiment
        for experiment in index.list_reaching_experiments(loop.id)
        if experiment.start <= alarm.start <= experiment.end + max_delay
        for resource in index.topology.loops[experiment.sender].resources
        if resource in resources
    }
    return list(dict.fromkeys(latest_by_resource.values()))


class ViolationRecorder:
    """Halves the amplitude behind each violation reported to this node, also after the lease has closed."""

    def __init__(
        self,
        store: Store,
        presence: Presence,
        feed: RoundFeed,
        amplitudes: Amplitudes,
        tasks: RequestTasks,
        timing: CoordinatorTiming,
    ) -> None:
        self._presence = presence
        self._repository = LeaseRepository(store)
        self._feed = feed
        self._amplitudes = amplitudes
        self._tasks = tasks
        self._timing = timing
        self._latest_starts: dict[tuple[str, int | None], float] = {}  # By loop id and channel index.

    def record_alarms(self, loop_id: str) -> None:
        for alarm in self._presence.get_local_presence(loop_id).alarms:
            key = (loop_id, alarm.channel_index)
            if alarm.reason is not VoidReason.GUARDRAIL or self._latest_starts.get(key) == alarm.start:
                continue
            self._latest_starts[key] = alarm.start
            for active_round in self._feed.rounds.values():
                loops = active_round.index.topology.loops
                if loop_id in loops:
                    for experiment in list_preceding_experiments(active_round.index, loops[loop_id], alarm):
                        save = partial(self._reduce_amplitude, loops[experiment.sender], experiment)
                        self._tasks.start_task(retry_store_errors(save, self._timing.retry_seconds))

    async def _reduce_amplitude(self, sender: Loop, experiment: Experiment) -> None:
        record = await self._repository.read_record(experiment.id)
        if record and record.lease.void_reason in (None, VoidReason.GUARDRAIL):
            await self._amplitudes.reduce_amplitude(sender, experiment.amplitude / 2)
