"""The simulated operator who applies a scenario's fleet changes, in virtual time or to a real cluster."""

import asyncio
import contextlib
from collections import defaultdict
from typing import Protocol

from msgspec.structs import replace

from vantra.clock import Clock, sleep_for
from vantra.fleet.model import Loop
from vantra.simulation.fleet_editor import FleetEditor, FleetService
from vantra.simulation.run_record import ChangeRow
from vantra.simulation.scenario import FleetChange, Scenario

UNREACHABLE_LIMIT = 1e12
# A tuner must start or end within two minutes, so each of these steps may take only a part of them.
REGISTRATION_TIMEOUT_SECONDS = 30.0  # A new tuner starts even if the service has not saved its loop.
RECONNECTION_TIMEOUT_SECONDS = 45.0  # A tuner that is about to end waits for its agent's connection.
CLOSE_TIMEOUT_SECONDS = 45.0  # The loop is then absent, even if its agent still retries a report.


class Tuners(Protocol):
    async def start_tuner(self, loop_id: str) -> None: ...

    async def end_tuner(self, loop_id: str) -> None:
        """Return when the loop is absent. A tuner under a fault ends after that fault."""


def edit_limit(loop: Loop, index: int) -> Loop:
    """Give the first channel a `max` that is never reached, and that differs for each `index`."""
    return replace(
        loop, channels=(replace(loop.channels[0], max=UNREACHABLE_LIMIT + index), *loop.channels[1:])
    )


class ChangeOperator:
    """Changes of one loop are applied in order. Those of different loops never wait for each other's tuners.

    `rows` count plant time from `start_time`.
    """

    def __init__(
        self, scenario: Scenario, service: FleetService, tuners: Tuners, clock: Clock, start_time: float = 0.0
    ) -> None:
        self.rows: list[ChangeRow] = []
        self._changes = scenario.plant.changes
        self._editor = FleetEditor(scenario.build_initial_fleet(), service, clock, start_time)
        self._tuners = tuners
        self._clock = clock
        self._definitions = {loop.id: loop for loop in scenario.fleet.loops}
        self._loop_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._tuner_tasks: list[asyncio.Task[None]] = []
        self._is_stopped = asyncio.Event()

    async def run(self) -> None:
        """Apply changes until `stop` is called, and return when all are in force or have timed out."""
        if not self._changes:
            return
        async with asyncio.TaskGroup() as group:
            services = [group.create_task(self._issue_changes(group)), group.create_task(self._editor.run())]
            await self._is_stopped.wait()
            await self._editor.wait_until_applied(self.rows)
            for task in (*services, *self._tuner_tasks):
                task.cancel()

    async def stop(self) -> None:
        """Issue no further change, and return when the tuners have followed the earlier ones."""
        self._is_stopped.set()
        await asyncio.gather(*self._tuner_tasks)

    async def _issue_changes(self, group: asyncio.TaskGroup) -> None:
        for index, change in enumerate(self._changes):
            while (seconds := change.time - self._editor.get_time()) > 0:  # A real timer may fire early.
                await sleep_for(self._clock, seconds)
            if self._is_stopped.is_set():
                return
            self.rows.append(ChangeRow(change.time, change.kind, change.loop))
            self._tuner_tasks.append(group.create_task(self._issue_change(change, index, self.rows[-1])))

    async def _issue_change(self, change: FleetChange, index: int, row: ChangeRow) -> None:
        editor = self._editor
        async with self._loop_locks[change.loop]:
            if change.kind == "edit":
                editor.request_loop(row, edit_limit(editor.loops[change.loop], index))
            elif change.kind == "add":
                is_saved = editor.request_loop(row, self._definitions[change.loop])
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(REGISTRATION_TIMEOUT_SECONDS / self._clock.speed):
                        await is_saved.wait()
                await self._tuners.start_tuner(change.loop)
            else:
                await self._tuners.end_tuner(change.loop)
                editor.removals[change.loop] = row
                editor.request_loop(row, None)
