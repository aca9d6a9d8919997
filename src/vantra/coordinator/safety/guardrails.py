"""Decides whether a guardrail of any loop, on any node, forbids a push.

Alarms travel with presence, so every node has them and the sender's own node ends the push.
"""

import asyncio
import heapq
from collections.abc import Iterable, Set

from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.tasks import Observable, wait_for_event
from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology
from vantra.protocol.records import VoidReason

# A push continues for this many trials after a loop with a guardrail disconnects, so that an agent
# can move to another node.
RECONNECT_TRIALS = 0.5


def has_guardrail(loop: Loop) -> bool:
    return any(channel.has_guardrail for channel in loop.channels)


def list_guarded_resources(loop: Loop, channel_index: int | None = None) -> list[str]:
    return [
        resource
        for index, channel in enumerate(loop.channels)
        if (channel.has_guardrail if channel_index is None else index == channel_index)
        for resource in loop.get_channel_resources(channel)
    ]


class Guardrails(Observable[[Set[str]]]):
    """Listeners get the resources whose pushes in progress must be checked again."""

    def __init__(self, presence: Presence, clock: ServiceClock) -> None:
        super().__init__()
        self._presence = presence
        self._clock = clock
        self._topology: Topology | None = None
        self._guarding_loops: dict[str, set[str]] = {}  # By resource.
        # By resource: its loops that have an alarm, or have a guardrail and are offline or yet to report.
        self._suspects: dict[str, dict[str, Loop]] = {}
        self._offline_deadlines: dict[str, float] = {}  # Event-loop time.
        self._deadline_heap: list[tuple[float, str]] = []  # It keeps those of loops that have returned.
        self._has_earlier_deadline = asyncio.Event()
        presence.add_listener(self._apply_presence)

    def set_topology(self, topology: Topology) -> None:
        old, self._topology, resources = self._topology, topology, set[str]()
        for loop_id in topology.list_changed_loops(old) if old else topology.loops:
            if old and (old_loop := old.loops.get(loop_id)):
                self._remove_loop(old_loop)
            if loop := topology.loops.get(loop_id):
                for resource in list_guarded_resources(loop):
                    self._guarding_loops.setdefault(resource, set()).add(loop_id)
                    resources.add(resource)
                self._index_loop(loop)
        self._notify_listeners(resources)  # A new guardrail binds the running pushes too.

    def _remove_loop(self, loop: Loop) -> None:
        for resource in loop.resources:
            self._suspects.get(resource, {}).pop(loop.id, None)
            if (loop_ids := self._guarding_loops.get(resource)) is not None:
                loop_ids.discard(loop.id)
                if not loop_ids:
                    del self._guarding_loops[resource]

    @property
    def has_guardrails(self) -> bool:
        return bool(self._guarding_loops)

    def is_guarded(self, resources: Iterable[str]) -> bool:
        return not self._guarding_loops.keys().isdisjoint(resources)

    def has_remote_guardrail(self, resources: Iterable[str]) -> bool:
        """Return whether an alarm for one of `resources` could have to pass through the store."""
        loop_ids = (x for resource in resources for x in self._guarding_loops.get(resource, ()))
        return not all(map(self._presence.is_local, loop_ids))

    def find_revocation_reason(
        self, resources: Iterable[str], since: float, push_start: float, *, is_granted: bool
    ) -> VoidReason | None:
        """Return why a lease that is, or would be, held from `since` must not push, if it must not."""
        revocation_reason = None
        for resource in resources:
            for loop in self._suspects.get(resource, {}).values():
                is_reconnecting = is_granted and loop.id in self._offline_deadlines
                is_offline = not self._presence.is_online(loop.id) and not is_reconnecting
                is_unobserved = is_offline or (not is_granted and self._presence.is_report_awaited(loop.id))
                if is_unobserved and resource in list_guarded_resources(loop):
                    revocation_reason = VoidReason.GUARDRAIL_STALE
                for alarm in self._presence.list_alarms(loop.id):
                    if alarm.end < since or resource not in list_guarded_resources(loop, alarm.channel_index):
                        continue
                    if alarm.reason is not VoidReason.GUARDRAIL:
                        revocation_reason = alarm.reason
                    elif alarm.start < push_start or not is_granted:
                        revocation_reason = VoidReason.GUARDRAIL_PREEXISTING
                    else:
                        return VoidReason.GUARDRAIL
        return revocation_reason

    async def run(self) -> None:
        event_loop = asyncio.get_running_loop()
        while True:
            await self._has_earlier_deadline.wait()
            while self._deadline_heap:
                self._has_earlier_deadline.clear()
                deadline, _ = self._deadline_heap[0]
                await wait_for_event(self._has_earlier_deadline, deadline - event_loop.time())
                if not self._has_earlier_deadline.is_set():
                    self._expire_deadlines(max(deadline, event_loop.time()))

    def _expire_deadlines(self, now: float) -> None:
        resources = set[str]()
        while self._deadline_heap and self._deadline_heap[0][0] <= now:
            deadline, loop_id = heapq.heappop(self._deadline_heap)
            if self._offline_deadlines.get(loop_id) == deadline:
                del self._offline_deadlines[loop_id]
                if self._topology and (loop := self._topology.loops.get(loop_id)):
                    resources.update(loop.resources)
        if resources:
            self._notify_listeners(resources)

    def _apply_presence(self, loop_id: str) -> None:
        if not self._topology or not (loop := self._topology.loops.get(loop_id)):
            return
        self._offline_deadlines.pop(loop_id, None)
        if not self._index_loop(loop):
            return
        if self._presence.is_online(loop_id):
            self._notify_listeners(set(loop.resources))
        else:
            seconds = RECONNECT_TRIALS * loop.get_trial_seconds(self._topology.settings) / self._clock.speed
            deadline = self._offline_deadlines[loop_id] = asyncio.get_running_loop().time() + seconds
            if not self._deadline_heap or deadline < self._deadline_heap[0][0]:
                self._has_earlier_deadline.set()
            heapq.heappush(self._deadline_heap, (deadline, loop_id))

    def _index_loop(self, loop: Loop) -> bool:
        presence = self._presence
        has_state = presence.has_guardrail_state(loop.id)
        is_unobserved = not presence.is_online(loop.id) or (has_state and presence.is_report_awaited(loop.id))
        is_suspect = (has_state and bool(presence.list_alarms(loop.id))) or (
            is_unobserved and has_guardrail(loop)
        )
        for resource in loop.resources:
            if is_suspect:
                self._suspects.setdefault(resource, {})[loop.id] = loop
            elif resource in self._suspects:
                self._suspects[resource].pop(loop.id, None)
        return is_suspect
