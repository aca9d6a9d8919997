"""Which loops are connected to some node, when they can hold, and their guardrail alarms.

Each node publishes only its own sessions, under `presence/<node>/`. So a node that
notices a dead connection late cannot overwrite the entry of the node to which the agent moved.
"""

import asyncio
import math
import sys
import zlib
from collections.abc import Callable

import msgspec

from vantra.coordinator.membership.election import PRESENCE_PREFIX, Election
from vantra.coordinator.membership.presence_records import (
    LOG_CODEC,
    LOG_PREFIX,
    GuardrailAlarm,
    LoopPresence,
    Shard,
    find_shard_index,
)
from vantra.coordinator.membership.presence_writer import PresenceWriter, Priority
from vantra.coordinator.tasks import Observable
from vantra.coordinator.timing import CoordinatorTiming
from vantra.store.interface import Store
from vantra.store.large_mirror import LargeMirror

__all__ = ["GuardrailAlarm", "LoopPresence", "Presence", "compute_process_id"]

_ABSENT = LoopPresence()


def compute_process_id(incarnation: str) -> int:
    """Return a short form of `incarnation`, since every node decodes the presence of every loop."""
    return zlib.crc32(incarnation.encode())


def _decode_shard(data: bytes) -> Shard:
    """The fleet's loop ids are interned too, so all indexes share one text."""
    return {sys.intern(loop_id): entry for loop_id, entry in LOG_CODEC.decode(data).items()}


class _Session(msgspec.Struct, frozen=True, gc=False):
    node: str
    entry: LoopPresence


def _list_process_ids(sessions: tuple[_Session, ...]) -> tuple[int, ...]:
    if len(sessions) < 2:
        return sessions[0].entry.process_ids if sessions else ()
    return tuple({x for session in sessions for x in session.entry.process_ids})


class Presence(Observable[[str]]):
    """Listeners get the id of each loop whose presence changed."""

    def __init__(self, store: Store, election: Election, timing: CoordinatorTiming) -> None:
        super().__init__()
        self.duplicated_loops: set[str] = set()  # Those for which several processes are connected.
        # Called with a loop's id and its previous and present process ids, if those may differ.
        self.process_listeners: list[Callable[[str, tuple[int, ...], tuple[int, ...]], None]] = []
        self._election = election
        self._mirror = LargeMirror(store, PRESENCE_PREFIX, _decode_shard, self._apply_shard)
        # By loop id. A dictionary by node would take twice the memory, in every process of every node.
        self._sessions: dict[str, tuple[_Session, ...]] = {}
        # By loop id: the guardrail state of its last session that has ended, until another one has reported.
        self._ended_entries: dict[str, LoopPresence] = {}
        # By node and loop id: the name of the last log key that has the loop.
        self._log_names: dict[str, dict[str, str]] = {}
        self._writer = PresenceWriter(
            store,
            election.node,
            election.build_heartbeat,
            lambda: self.online_count,
            timing.retry_seconds,
            lambda: election.record.server_count if election.record else 0,
        )

    @property
    def online_count(self) -> int:
        return len(self._sessions)

    def is_online(self, loop_id: str) -> bool:
        return loop_id in self._sessions

    def is_local(self, loop_id: str) -> bool:
        """Return whether the loop is connected to this node, and to no other."""
        return [x.node for x in self._sessions.get(loop_id, ())] == [self._election.node]

    def reports_trials(self, loop_id: str) -> bool:
        """Return whether the loop is online, and both its agent and its node support trial logs."""
        return any(entry.reports_trials for entry in self._list_entries(loop_id))

    def supports_diagnosis(self, loop_id: str) -> bool:
        return any(entry.supports_diagnosis for entry in self._list_entries(loop_id))

    def ignores_preemption(self, loop_id: str) -> bool:
        return any(entry.ignores_preemption for entry in self._list_entries(loop_id))

    def can_align(self, loop_id: str) -> bool:
        entries = self._list_entries(loop_id)
        return bool(entries) and all(entry.can_align for entry in entries)

    def list_process_ids(self, loop_id: str) -> frozenset[int]:
        return frozenset(_list_process_ids(self._sessions.get(loop_id, ())))

    def get_available_at(self, loop_id: str) -> float:
        return max((entry.available_at for entry in self._list_entries(loop_id)), default=0.0)

    def get_max_hold_seconds(self, loop_id: str) -> float:
        entries = self._list_entries(loop_id)
        return min((entry.max_hold_seconds or math.inf for entry in entries), default=math.inf)

    def get_veto(self, loop_id: str) -> bool | None:
        vetoes = (entry.has_veto for entry in self._list_entries(loop_id))
        return max((veto for veto in vetoes if veto is not None), default=None)

    def list_unseen_spans(self, loop_id: str) -> list[tuple[float, float]]:
        return [entry.unseen_span for entry in self._list_entries(loop_id) if entry.unseen_span]

    def list_alarms(self, loop_id: str) -> list[GuardrailAlarm]:
        """Return the loop's alarms. Silence on one node is none if the agent has moved to another."""
        entries = self._list_entries(loop_id)
        is_silent = all(any(alarm.is_silence for alarm in entry.alarms) for entry in entries)
        return [alarm for entry in entries for alarm in entry.alarms if is_silent or not alarm.is_silence]

    def has_guardrail_state(self, loop_id: str) -> bool:
        """If it returns False, the loop has no alarm, and no report is awaited."""
        for session in self._sessions.get(loop_id, ()):
            if session.entry.alarms or session.entry.unreported_since is not None:
                return True
        return False

    def is_report_awaited(self, loop_id: str) -> bool:
        return any(entry.unreported_since is not None for entry in self._list_entries(loop_id))

    def list_recent_entries(self, loop_id: str) -> list[LoopPresence]:
        """Return the loop's entries on all nodes, and that of its previous session."""
        return [*self._list_entries(loop_id), self._ended_entries.get(loop_id, _ABSENT)]

    def get_local_presence(self, loop_id: str) -> LoopPresence:
        return self._find_entry(loop_id, self._election.node) or _ABSENT

    def set_local_presence(
        self, loop_id: str, entry: LoopPresence | None, *, has_guardrail: bool = True
    ) -> None:
        """Record a session of this node, or with None its end. This node sees the change at once.

        No grant waits for the connection of a loop without a guardrail, so that is published like a rest.
        """
        if (published := self._writer.get_entry(loop_id)) == entry:
            return
        is_awaited = has_guardrail and published is None
        priority = Priority.CONNECTION if entry is None or is_awaited else Priority.REST
        previous = self.get_local_presence(loop_id)
        if entry and entry.process_ids != previous.process_ids and self.is_online(loop_id):
            priority = Priority.CONNECTION
        if entry and (entry.alarms, entry.unreported_since) != (previous.alarms, previous.unreported_since):
            priority = Priority.ALARM
        self._writer.set_entry(loop_id, entry, priority)
        self._set_entry(loop_id, self._election.node, entry)

    async def wait_until_loaded(self) -> None:
        await self._mirror.wait_until_loaded()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._mirror.run())
            group.create_task(self._follow_writes())
            await self._writer.run()

    async def _follow_writes(self) -> None:
        while True:
            await self._mirror.wait_for_update()
            self._writer.check_writes(self._mirror.revision, self._mirror.values)

    def _apply_shard(self, key: str, old_shard: Shard | None, new_shard: Shard | None) -> None:
        node, _, name = key.partition("/")
        if node == self._election.node:
            self._writer.check_key(name, new_shard)
            return
        node, old_shard, new_shard = sys.intern(node), old_shard or {}, new_shard or {}
        if name.startswith(LOG_PREFIX):
            self._apply_log(node, key, old_shard, new_shard)
            return
        log_names = self._log_names.get(node, ())
        for loop_id in old_shard | new_shard:
            if old_shard.get(loop_id) != new_shard.get(loop_id) and loop_id not in log_names:
                self._update_entry(loop_id, node, new_shard.get(loop_id))

    def _apply_log(self, node: str, key: str, old_changes: Shard, new_changes: Shard) -> None:
        """The mirror already has the whole update, so a deleted key gives way to the final shard."""
        log_names = self._log_names.setdefault(node, {})
        for loop_id, entry in new_changes.items():
            last_key = log_names.get(loop_id, "")
            if last_key <= key or last_key not in self._mirror.values:
                log_names[loop_id] = key
                self._update_entry(loop_id, node, entry)
        for loop_id in () if new_changes else old_changes:
            if log_names.get(loop_id) == key:
                del log_names[loop_id]
                shard = self._mirror.values.get(f"{node}/{find_shard_index(loop_id)}", {})
                self._update_entry(loop_id, node, shard.get(loop_id))
        if not log_names:
            del self._log_names[node]

    def _update_entry(self, loop_id: str, node: str, entry: LoopPresence | None) -> None:
        if self._find_entry(loop_id, node) != entry:
            self._set_entry(loop_id, node, entry)
        elif entry:  # The equal object of the mirror replaces that of a deleted key.
            self._store_entry(loop_id, node, entry)

    def _list_entries(self, loop_id: str) -> list[LoopPresence]:
        return [session.entry for session in self._sessions.get(loop_id, ())]

    def _find_entry(self, loop_id: str, node: str) -> LoopPresence | None:
        for session in self._sessions.get(loop_id, ()):
            if session.node == node:
                return session.entry
        return None

    def _store_entry(self, loop_id: str, node: str, entry: LoopPresence | None) -> None:
        sessions = self._sessions.get(loop_id, ())
        index = 0
        while index < len(sessions) and sessions[index].node != node:
            index += 1
        if sessions := sessions[:index] + ((_Session(node, entry),) if entry else ()) + sessions[index + 1 :]:
            self._sessions[loop_id] = sessions
        else:
            self._sessions.pop(loop_id, None)

    def _set_entry(self, loop_id: str, node: str, entry: LoopPresence | None) -> None:
        if entry is None:
            ended = self._find_entry(loop_id, node)
            if ended and (ended.alarms or ended.unreported_since is not None):
                self._ended_entries[loop_id] = ended
        elif entry.unreported_since is None:
            self._ended_entries.pop(loop_id, None)
        old_ids = _list_process_ids(self._sessions.get(loop_id, ()))
        self._store_entry(loop_id, node, entry)
        if (process_ids := _list_process_ids(self._sessions.get(loop_id, ()))) != old_ids:
            if len(process_ids) > 1:
                self.duplicated_loops.add(loop_id)
            else:
                self.duplicated_loops.discard(loop_id)
            for listener in self.process_listeners:
                listener(loop_id, old_ids, process_ids)
        self._notify_listeners(loop_id)
