"""The simulated operator who applies a scenario's fleet changes, in virtual time or to a real cluster."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterable
from typing import Protocol

from msgspec.structs import replace

from vantra.clock import Clock, sleep_for
from vantra.fleet.model import Fleet, Loop
from vantra.protocol.sweeps import ConflictError
from vantra.protocol.views import FleetUpdate
from vantra.simulation.run_record import ChangeRow
from vantra.simulation.scenario import FleetChange, Scenario

UNREACHABLE_LIMIT = 1e12  # Plus the index of the edit, so that each edit differs from the previous one.
# A tuner must start or end within two minutes, so each of these steps may take only a part of them.
REGISTRATION_TIMEOUT_SECONDS = 30.0  # A new tuner starts even if the service has not saved its loop.
RECONNECTION_TIMEOUT_SECONDS = 45.0  # A tuner that is about to end waits for its agent's connection.
CLOSE_TIMEOUT_SECONDS = 45.0  # The loop is then absent, even if its agent still retries a report.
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


class Tuners(Protocol):
    async def start_tuner(self, loop_id: str) -> None: ...

    async def end_tuner(self, loop_id: str) -> None:
        """Return when the loop is absent. A tuner under a fault ends after that fault."""


class ChangeOperator:
    """Changes of one loop are applied in order. Those of different loops never wait for each other's tuners.

    `rows` count plant time from `start_time`.
    """

    def __init__(
        self, scenario: Scenario, service: FleetService, tuners: Tuners, clock: Clock, start_time: float = 0.0
    ) -> None:
        self.rows: list[ChangeRow] = []
        self._scenario = scenario
        self._service = service
        self._tuners = tuners
        self._clock = clock
        self._start_time = start_time
        self._definitions = {loop.id: loop for loop in scenario.fleet.loops}
        self._loops = {loop.id: loop for loop in scenario.build_initial_fleet().loops}  # As requested.
        self._version: int | None = None
        self._loop_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._tuner_tasks: list[asyncio.Task[None]] = []
        self._unsaved: list[tuple[ChangeRow, Loop | None, asyncio.Event]] = []
        # By loop id, the saved changes that are not in force yet, each with the loop as it requested it.
        self._pending: defaultdict[str, list[tuple[ChangeRow, Loop | None]]] = defaultdict(list)
        self._last_saved: dict[str, ChangeRow] = {}
        self._removals: dict[str, ChangeRow] = {}
        self._has_unsaved = asyncio.Event()
        self._has_pending = asyncio.Event()
        self._is_stopped = asyncio.Event()

    async def run(self) -> None:
        """Apply changes until `stop` is called, and return when all are in force or have timed out."""
        if not self._scenario.plant.changes:
            return
        async with asyncio.TaskGroup() as group:
            steps = (
                self._issue_changes(group),
                self._save_changes(),
                self._poll_fleet(),
                self._poll_quarantines(),
            )
            services = [group.create_task(step) for step in steps]
            await self._is_stopped.wait()
            deadline = self._get_time() + ACTIVATION_TIMEOUT_SECONDS
            while any(row.applied_at is None for row in self.rows) and self._get_time() < deadline:
                await sleep_for(self._clock, MIN_POLL_SECONDS)
            for task in (*services, *self._tuner_tasks):
                task.cancel()

    async def stop(self) -> None:
        """Issue no further change, and return when the tuners have followed the earlier ones."""
        self._is_stopped.set()
        await asyncio.gather(*self._tuner_tasks)

    def _get_time(self) -> float:
        return self._clock.get_time() - self._start_time

    async def _issue_changes(self, group: asyncio.TaskGroup) -> None:
        for index, change in enumerate(self._scenario.plant.changes):
            while (remaining_seconds := change.time - self._get_time()) > 0:  # A real timer may fire early.
                await sleep_for(self._clock, remaining_seconds)
            if self._is_stopped.is_set():
                return
            self.rows.append(ChangeRow(change.time, change.kind, change.loop))
            self._tuner_tasks.append(group.create_task(self._issue_change(change, index, self.rows[-1])))

    async def _issue_change(self, change: FleetChange, index: int, row: ChangeRow) -> None:
        async with self._loop_locks[change.loop]:
            if change.kind == "edit":
                loop = self._loops[change.loop]
                channel = replace(loop.channels[0], max=UNREACHABLE_LIMIT + index)
                self._request_loop(row, replace(loop, channels=(channel, *loop.channels[1:])))
            elif change.kind == "add":
                is_saved = self._request_loop(row, self._definitions[change.loop])
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(REGISTRATION_TIMEOUT_SECONDS / self._clock.speed):
                        await is_saved.wait()
                await self._tuners.start_tuner(change.loop)
            else:
                await self._tuners.end_tuner(change.loop)
                self._removals[change.loop] = row
                self._request_loop(row, None)

    def _request_loop(self, row: ChangeRow, loop: Loop | None) -> asyncio.Event:
        """Return an event that is set when the service has saved the change."""
        if loop is None:
            del self._loops[row.loop]
        else:
            self._loops[row.loop] = loop
        self._unsaved.append((row, loop, is_saved := asyncio.Event()))
        self._has_unsaved.set()
        return is_saved

    async def _save_changes(self) -> None:
        while await self._has_unsaved.wait():
            self._has_unsaved.clear()
            batch, self._unsaved = self._unsaved, []
            fleet = replace(self._scenario.fleet, loops=tuple(self._loops.values()))
            changed_ids = await self._save_fleet(fleet)
            # The whole fleet is sent, which would hide that the service has lost an earlier change.
            for loop_id in (changed_ids - {row.loop for row, _, _ in batch}) & self._last_saved.keys():
                self._last_saved[loop_id].is_lost = True
            for row, loop, is_saved in batch:
                row.saved_at, self._last_saved[row.loop] = self._get_time(), row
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
            saved_at = self._get_time()
            while self._pending and not self._has_pending.is_set():
                counts = {loop_id: len(changes) for loop_id, changes in self._pending.items()}
                loops = {loop.id: loop for loop in (await self._service.fetch_fleet()).loops}
                for loop_id, count in counts.items():
                    self._mark_applied(loop_id, loops.get(loop_id), count)
                delay_seconds = max(MIN_POLL_SECONDS, POLL_FRACTION * (self._get_time() - saved_at))
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(delay_seconds / self._clock.speed):
                        await self._has_pending.wait()

    def _mark_applied(self, loop_id: str, loop_in_force: Loop | None, saved_count: int) -> None:
        """A change is applied when it, or a later one of the first `saved_count`, is in force."""
        changes = self._pending[loop_id]
        count = max((i + 1 for i in range(saved_count) if changes[i][1] == loop_in_force), default=0)
        for row, _ in changes[:count]:
            row.applied_at = self._get_time()
        del changes[:count]
        if not changes:
            del self._pending[loop_id]

    async def _poll_quarantines(self) -> None:
        """No agent is left to prove that a removed loop is at neutral, so the operator asserts it."""
        while True:
            await sleep_for(self._clock, QUARANTINE_POLL_SECONDS)
            if self._removals:
                for loop_id in await self._service.release_quarantines(set(self._removals)):
                    self._removals[loop_id].needed_release = True
