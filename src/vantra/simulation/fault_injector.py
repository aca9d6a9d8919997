"""Fires a scenario's faults, in virtual time or against real processes."""

import asyncio
import random
from collections.abc import Sequence
from typing import Protocol

from vantra.clock import Clock, sleep_for
from vantra.simulation.run_record import FaultRow
from vantra.simulation.scenario import FaultKind, FaultModel, FaultTarget

TARGET_POLL_SECONDS = 15.0


class FaultTargets(Protocol):
    async def list_targets(self, target: FaultTarget) -> Sequence[str]:
        """Return the ids of the pushing loops, the held loops, all coordinators or all store members."""

    async def start_fault(self, kind: FaultKind, target: FaultTarget, target_id: str) -> None: ...

    async def end_fault(self, kind: FaultKind, target: FaultTarget, target_id: str) -> None: ...


class FaultInjector:
    """Each target has one fault at a time, and only a minority of the store has any.

    `rows` count plant time from `start_time`.
    """

    def __init__(
        self,
        faults: Sequence[FaultModel],
        targets: FaultTargets,
        clock: Clock,
        seed: int,
        start_time: float = 0.0,
    ) -> None:
        self.rows: list[FaultRow] = []
        self._faults = faults
        self._targets = targets
        self._clock = clock
        self._seed = seed
        self._start_time = start_time
        self._faulty_ids: set[str] = set()
        self._is_stopped = asyncio.Event()

    async def run(self) -> None:
        """Inject faults until `stop` is called, and return when the last one has ended."""
        async with asyncio.TaskGroup() as group:
            schedulers = [
                group.create_task(
                    self._schedule_faults(group, fault, random.Random(f"{self._seed}/fault/{i}"))
                )
                for i, fault in enumerate(self._faults)
            ]
            await self._is_stopped.wait()
            for scheduler in schedulers:
                scheduler.cancel()

    def stop(self) -> None:
        self._is_stopped.set()

    def has_fault(self, target_id: str) -> bool:
        return target_id in self._faulty_ids

    async def _schedule_faults(self, group: asyncio.TaskGroup, fault: FaultModel, rng: random.Random) -> None:
        while True:
            await sleep_for(self._clock, rng.expovariate(1 / fault.mean_interval_seconds))
            while not (candidates := await self._list_eligible_targets(fault.target)):
                await sleep_for(self._clock, TARGET_POLL_SECONDS)
            target_id = rng.choice(candidates)
            self._faulty_ids.add(target_id)
            group.create_task(self._inject_fault(fault, target_id))

    async def _list_eligible_targets(self, target: FaultTarget) -> list[str]:
        target_ids = await self._targets.list_targets(target)
        healthy_ids = [target_id for target_id in target_ids if target_id not in self._faulty_ids]
        if target == "store" and 2 * (len(healthy_ids) - 1) <= len(target_ids):
            return []
        return healthy_ids

    async def _inject_fault(self, fault: FaultModel, target_id: str) -> None:
        await self._targets.start_fault(fault.kind, fault.target, target_id)
        start = self._clock.get_time() - self._start_time
        await sleep_for(self._clock, fault.duration_seconds)
        self.rows.append(FaultRow(start, self._clock.get_time() - self._start_time, fault.kind, target_id))
        await self._targets.end_fault(fault.kind, fault.target, target_id)
        self._faulty_ids.discard(target_id)
