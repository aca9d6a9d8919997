"""Sends changes of loops to the service, through faults, and notes when each is in force."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Protocol

from msgspec.structs import replace

from vantra.clock import Clock, sleep_for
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

    async def apply_fleet(self, fleet: Fleet, expected_version: int | None, dry_run: bool) -> FleetUpdate:
        """Raises `ConflictError`, also if an attempt with an unknown outcome has saved `fleet`."""

    async def fetch_fleet(self) -> Fleet:
        """Return the fleet in force."""

    async def release_quarantines(self, loop_ids: set[str]) -> Iterable[str]:
        """Release those of `loop_ids`, and return the ids that had one."""


class FleetEditor:
    """`fleet` is the one that the service has. Times are plant time from `start_time`."""

    def __init__(self, fleet: Fleet, service: FleetService, clock: Clock, start_time: float = 0.0) -> None:
        self.loops = {loop.id: loop for loop in fleet.loops}  # As requested.
        self.removals: dict[str, ChangeRow] = {}  # Of the loops whose tuners have ended.
        self._fleet = fleet
        self._service = service
        self._clock = clock
        self._start_time = start_time
        self._version: int | None = None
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
        """Return after at most `ACTIVATION_TIMEOUT_SECONDS`."""
        deadline = self.get_time() + ACTIVATION_TIMEOUT_SECONDS
        while any(row.applied_at is None for row in rows) and self.get_time() < deadline:
            await sleep_for(self._clock, MIN_POLL_SECONDS)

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
        while await self._has_unsaved.wait():
            self._has_unsaved.clear()
            batch, self._unsaved = self._unsaved, []
            fleet = replace(self._fleet, loops=tuple(self.loops.values()))
            changed_ids = await self._save_fleet(fleet)
            # The whole fleet is sent, which would hide that the service has lost an earlier change.
            for loop_id in (changed_ids - {row.loop for row, _, _ in batch}) & self._last_saved.keys():
                self._last_saved[loop_id].is_lost = True
            for row, loop, is_saved in batch:
                row.saved_at, self._last_saved[row.loop] = self.get_time(), row
                self._pending[row.loop].append((row, loop))
                is_saved.set()
            self._has_pending.set()

    async def _save_fleet(self, fleet: Fleet) -> set[str]:
        """Return the ids of the loops that differed. The expected version fences off earlier attempts."""
        while True:
            if self._version is None:
                self._version = (await self._service.apply_fleet(fleet, None, dry_run=True)).version
            try:
                update = await self._service.apply_fleet(fleet, self._version, dry_run=False)
            except ConflictError:
                self._version = None
            else:
                self._version, difference = update.version, update.difference
                return {*difference.added_loops, *difference.removed_loops, *difference.changed_loops}

    async def _poll_fleet(self) -> None:
        while await self._has_pending.wait():
            self._has_pending.clear()
            saved_at = self.get_time()
            while self._pending and not self._has_pending.is_set():
                counts = {loop_id: len(changes) for loop_id, changes in self._pending.items()}
                loops = {loop.id: loop for loop in (await self._service.fetch_fleet()).loops}
                for loop_id, count in counts.items():
                    self._mark_applied(loop_id, loops.get(loop_id), count)
                delay_seconds = max(MIN_POLL_SECONDS, POLL_FRACTION * (self.get_time() - saved_at))
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(delay_seconds / self._clock.speed):
                        await self._has_pending.wait()

    def _mark_applied(self, loop_id: str, loop_in_force: Loop | None, saved_count: int) -> None:
        """A change is applied when it, or a later one of the first `saved_count`, is in force."""
        changes = self._pending[loop_id]
        count = max((i + 1 for i in range(saved_count) if changes[i][1] == loop_in_force), default=0)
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
