"""Sends changes of loops to the service, through faults, and notes when each is in force."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import Protocol

import msgspec

from vantra.clock import Clock, sleep_for
from vantra.fleet.difference import FleetDifference, compute_difference
from vantra.fleet.edits import FleetEdit
from vantra.fleet.model import Fleet, Loop
from vantra.protocol.sweeps import ConflictError
from vantra.protocol.views import FleetUpdate
from vantra.simulation.run_record import ChangeRow

# Covers the rounds that a change may wait for, each at most one hold long, and faults during them.
ACTIVATION_TIMEOUT_SECONDS = 6 * 3600.0
# The fleet in force is read at this fraction of the newest change's age, which bounds the delay's error.
POLL_FRACTION = 0.1
MIN_POLL_SECONDS = 1.0
QUARANTINE_POLL_SECONDS = 300.0
RELEASE_REASON = "its tuner has ended, and the loop is absent"


class FleetService(Protocol):
    """The service's interface for operators. Each call retries until a node answers."""

    async def edit_fleet(self, edit: FleetEdit) -> FleetUpdate:
        """Raises `ConflictError`."""

    async def fetch_loops(self, loop_ids: Collection[str]) -> Iterable[Loop]:
        """Return those of `loop_ids` that are in the fleet in force, and possibly others."""

    async def release_quarantines(self, loop_ids: set[str]) -> Iterable[str]:
        """Release those of `loop_ids`, and return the ids that had one."""


def _convert_to_json(difference: FleetDifference) -> object:
    """Return the changes of loops as the HTTP API transmits them, with lists for tuples."""
    changes = difference.added_loops, difference.removed_loops, difference.changes
    return msgspec.json.decode(msgspec.json.encode(changes))


class FleetEditor:
    """`fleet` is the one that the service has. Times are plant time from `start_time`."""

    def __init__(self, fleet: Fleet, service: FleetService, clock: Clock, start_time: float = 0.0) -> None:
        self.loops = {loop.id: loop for loop in fleet.loops}  # As requested.
        self.removals: dict[str, ChangeRow] = {}  # Of the loops whose tuners have ended.
        self._saved_loops = dict(self.loops)
        self._service = service
        self._clock = clock
        self._start_time = start_time
        self._version = 0
        self._unsaved: list[tuple[ChangeRow, Loop | None, asyncio.Event]] = []
        # By loop id, the saved changes that are not in force yet, each with the loop as it requested it.
        self._pending: defaultdict[str, list[tuple[ChangeRow, Loop | None]]] = defaultdict(list)
        self._last_saved: dict[str, ChangeRow] = {}
        self._has_unsaved = asyncio.Event()
        self._has_pending = asyncio.Event()

    def get_time(self) -> float:
        return self._clock.get_time() - self._start_time

    async def run(self) -> None:
        """Run until cancelled."""
        async with asyncio.TaskGroup() as group:
            for step in (self._save_changes(), self._poll_fleet(), self._poll_quarantines()):
                group.create_task(step)

    async def wait_until_applied(self, rows: Sequence[ChangeRow]) -> None:
        """Wait for at most `ACTIVATION_TIMEOUT_SECONDS`, and then check that no change has been undone."""
        deadline = self.get_time() + ACTIVATION_TIMEOUT_SECONDS
        while any(row.applied_at is None for row in rows) and self.get_time() < deadline:
            await sleep_for(self._clock, MIN_POLL_SECONDS)
        if rows:
            loops = await self._fetch_loops(self._last_saved)
            self._mark_lost(x for x in self._last_saved if loops.get(x) != self._saved_loops.get(x))

    def request_loop(self, row: ChangeRow, loop: Loop | None) -> asyncio.Event:
        """Return an event that is set when the service has saved the change."""
        if loop is None:
            del self.loops[row.loop]
        else:
            self.loops[row.loop] = loop
        self._unsaved.append((row, loop, is_saved := asyncio.Event()))
        self._has_unsaved.set()
        return is_saved

    async def _save_changes(self) -> None:
        self._version = (await self._service.edit_fleet(FleetEdit())).version
        while await self._has_unsaved.wait():
            self._has_unsaved.clear()
            batch, self._unsaved = self._unsaved, []
            loops = {row.loop: loop for row, loop, _ in batch}
            try:
                is_in_force = await self._save_loops(loops)
            except ConflictError:  # No one else changes the fleet, so it is not as the service acknowledged.
                is_in_force = False
                self._mark_lost(loops)
            for row, loop, is_saved in batch:
                row.saved_at, self._last_saved[row.loop] = self.get_time(), row
                self._pending[row.loop].append((row, loop))
                is_saved.set()
            if is_in_force:
                for loop_id, loop in loops.items():
                    self._mark_applied(loop_id, loop, len(self._pending[loop_id]))
            else:
                self._has_pending.set()

    async def _save_loops(self, loops: dict[str, Loop | None]) -> bool:
        """Return whether the service says that they are in force."""
        old_loops = tuple(self._saved_loops[x] for x in loops if x in self._saved_loops)
        edit = FleetEdit(
            tuple(filter(None, loops.values())),
            tuple(loop.id for loop in old_loops if loops[loop.id] is None),
            expected_versions={loop.id: self._version for loop in old_loops},
        )
        for loop_id in edit.removed_loops:
            del self._saved_loops[loop_id]
        self._saved_loops.update((loop.id, loop) for loop in edit.loops)
        update = await self._service.edit_fleet(edit)
        self._version = update.version
        if update.difference.is_empty:  # An attempt with an unknown outcome has saved the edit.
            return False
        # This edit would otherwise hide that the service has lost an earlier one of the same loop.
        expected = compute_difference(Fleet((), old_loops), Fleet((), edit.loops))
        if _convert_to_json(update.difference) != _convert_to_json(expected):
            self._mark_lost(loops)
        return not update.is_pending

    def _mark_lost(self, loop_ids: Iterable[str]) -> None:
        for loop_id in self._last_saved.keys() & loop_ids:
            self._last_saved[loop_id].is_lost = True

    async def _fetch_loops(self, loop_ids: Iterable[str]) -> dict[str, Loop]:
        return {loop.id: loop for loop in await self._service.fetch_loops(list(loop_ids))}

    async def _poll_fleet(self) -> None:
        while await self._has_pending.wait():
            self._has_pending.clear()
            saved_at = self.get_time()
            while self._pending and not self._has_pending.is_set():
                counts = {loop_id: len(changes) for loop_id, changes in self._pending.items()}
                loops = await self._fetch_loops(counts)
                for loop_id, count in counts.items():
                    self._mark_applied(loop_id, loops.get(loop_id), count)
                delay_seconds = max(MIN_POLL_SECONDS, POLL_FRACTION * (self.get_time() - saved_at))
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(delay_seconds / self._clock.speed):
                        await self._has_pending.wait()

    def _mark_applied(self, loop_id: str, loop_in_force: Loop | None, saved_count: int) -> None:
        """A change is applied when it, or a later one of the first `saved_count`, is in force."""
        changes = self._pending[loop_id]
        count = max((i for i, (_, x) in enumerate(changes[:saved_count], 1) if x == loop_in_force), default=0)
        for row, _ in changes[:count]:
            row.applied_at = self.get_time()
        del changes[:count]
        if not changes:
            del self._pending[loop_id]

    async def _poll_quarantines(self) -> None:
        """No agent is left to prove that a removed loop is at neutral, so the operator asserts it."""
        while True:
            await sleep_for(self._clock, QUARANTINE_POLL_SECONDS)
            if self.removals:
                for loop_id in await self._service.release_quarantines(set(self.removals)):
                    self.removals[loop_id].needed_release = True
