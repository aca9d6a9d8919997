"""Changes the fleet at chosen steps of the protocol."""

import asyncio
import random

from msgspec.structs import replace

from vantra.documents.errors import DocumentError
from vantra.fleet.model import Loop
from vantra.fleet.validation import validate_fleet
from vantra.simulation.change_operator import edit_limit
from vantra.simulation.faults.history import History
from vantra.simulation.faults.injection import ScheduleInjector
from vantra.simulation.faults.schedule import PUSH_TRIGGER, ChangeFault, ChangeKind, Fault, Kind, Step, Target
from vantra.simulation.fleet_editor import FleetEditor
from vantra.simulation.run_record import ChangeRow
from vantra.simulation.virtual.deployment import Deployment
from vantra.simulation.virtual.fleet_changes import VirtualFleetService, VirtualTuners

RANGE_FACTORS = {ChangeKind.TIGHTEN: 0.5, ChangeKind.LOOSEN: 1.25}
MIN_LOOP_COUNT = 3  # No removal goes below this, so that pairs remain.
FAILOVER_SECONDS = 120.0  # A simulated failover ends within this time.
TRANSACTION_SECONDS = 0.01
MAX_TUNER_DELAY_SECONDS = 300.0  # From the request that adds or evicts a loop to its tuner's start or end.
# Quarantines are released after the last change, and until then they may prevent every train.
STEP_TIMEOUT_SECONDS = 3 * 3600.0
_MESSAGE_TRIGGERS = ("Assignment", "AcquireLease", "LeaseGranted", "RenewLease", "ReleaseLease")
_STOPPING_KINDS = (Kind.PAUSE, Kind.CRASH, Kind.PARTITION)


class ChangeFaults:
    def __init__(
        self, deployment: Deployment, history: History, injector: ScheduleInjector, seed: int
    ) -> None:
        self._deployment = deployment
        self._history = history
        self._injector = injector
        self._fleet = deployment.initial_fleet
        self._editor = FleetEditor(self._fleet, VirtualFleetService(deployment), deployment.event_loop)
        self._tuners = VirtualTuners(deployment, injector.has_fault)
        self._rng = random.Random(f"{seed}/change faults")
        self._spares = [loop for loop in deployment.scenario.fleet.loops if loop.id not in self._editor.loops]
        self._available_ids = set(self._editor.loops)  # Their tuners have started, and are not to end.

    def start_services(self) -> None:
        for service in (self._history.follow_fleet(), self._editor.run()):
            self._deployment.event_loop.root.start_service(service)

    async def wait_until_applied(self) -> None:
        await self._editor.wait_until_applied([row for row, _ in self._history.fleet_changes])

    async def inject_change(self, change: ChangeFault) -> None:
        """Return when the tuner and any fault have ended. It is skipped if its step does not occur."""
        await asyncio.sleep(change.earliest_time - self._deployment.event_loop.now)
        if loop_id := await self._wait_for_step(change.step):
            async with asyncio.TaskGroup() as group:
                await self._enter_step(change, loop_id, group)
                await self._apply_change(change, loop_id)

    async def _wait_for_step(self, step: Step) -> str | None:
        """Return the loop that has reached it."""
        triggers = {Step.ANALYSIS: "SubmitObservation", Step.MESSAGE: self._rng.choice(_MESSAGE_TRIGGERS)}
        deadline = self._deployment.event_loop.now + STEP_TIMEOUT_SECONDS
        while loop_id := await self._injector.wait_for_trigger(triggers.get(step, PUSH_TRIGGER)):
            if self._deployment.event_loop.now > deadline:
                return None
            grants = [grant for (sender, _), grant in self._history.grants.items() if sender == loop_id]
            if step is not Step.TRAIN or grants[-1].experiment.train:
                break
        return loop_id

    async def _enter_step(self, change: ChangeFault, loop_id: str, group: asyncio.TaskGroup) -> None:
        """Start the step's fault in `group`, and wait for the moment of the change."""
        settings = self._fleet.settings

        def start_fault(target: Target, seconds: float, delay_seconds: float = 0.0) -> None:
            async def inject_fault() -> None:
                await asyncio.sleep(delay_seconds)
                fault = Fault(self._rng.choice(_STOPPING_KINDS), target, "", seconds)
                for host in self._injector.draw_hosts(target, loop_id):
                    await self._injector.inject_on_host(fault, host)

            group.create_task(inject_fault())

        match change.step:
            case Step.PULSE:
                await asyncio.sleep(change.fraction * settings.trial_seconds)
            case Step.TRAIN:  # In one of its first pulses, or between them.
                await asyncio.sleep(change.fraction * 8 * settings.trial_seconds)
            case Step.QUARANTINE:
                start_fault(Target.LOOP, settings.lease_seconds * self._rng.uniform(3, 10))
                await asyncio.sleep((1 + change.fraction) * settings.lease_seconds)
            case Step.FAILOVER if change.fraction < 0.5:  # The leader stops while it handles the change.
                start_fault(Target.LEADER, 2 * FAILOVER_SECONDS, 4 * change.fraction * TRANSACTION_SECONDS)
            case Step.FAILOVER:
                start_fault(Target.LEADER, 2 * FAILOVER_SECONDS)
                await asyncio.sleep((2 * change.fraction - 1) * FAILOVER_SECONDS)
            case _:
                await asyncio.sleep(change.fraction * TRANSACTION_SECONDS)

    async def _apply_change(self, change: ChangeFault, loop_id: str) -> None:
        if change.targets_neighbor or loop_id not in self._available_ids:
            topology = self._history.fleets.periods[-1].topology
            neighbor_ids = {*topology.list_senders(loop_id), *topology.list_receivers(loop_id)}
            loop_id = self._rng.choice(sorted(neighbor_ids & self._available_ids or self._available_ids))
        loop = self._editor.loops[loop_id]
        match change.kind:
            case ChangeKind.ADD:
                await self._add_loop(change, self._spares.pop())
            case ChangeKind.REMOVE | ChangeKind.EVICT:
                if len(self._available_ids) > MIN_LOOP_COUNT:
                    await self._remove_loop(change, loop_id)
            case ChangeKind.MOVE:
                self._request_loop(change, loop_id, self._move_loop(loop))
            case ChangeKind.EDIT:
                self._request_loop(change, loop_id, edit_limit(loop, len(self._history.fleet_changes)))
            case _:
                self._request_loop(change, loop_id, _scale_ranges(loop, RANGE_FACTORS[change.kind]))

    def _request_loop(self, change: ChangeFault, loop_id: str, loop: Loop | None) -> ChangeRow | None:
        """Return None and request nothing if the fleet would be the same or invalid."""
        loops = [x for x in (self._editor.loops | {loop_id: loop}).values() if x]
        try:
            validate_fleet(replace(self._fleet, loops=tuple(loops)))
        except DocumentError:
            return None
        if loop == self._editor.loops.get(loop_id):
            return None
        row = ChangeRow(self._editor.get_time(), change.kind, loop_id)
        self._history.fleet_changes.append((row, loop))
        self._history.change_steps.append(change.step)
        self._editor.request_loop(row, loop)
        return row

    async def _add_loop(self, change: ChangeFault, loop: Loop) -> None:
        if self._request_loop(change, loop.id, loop):
            await asyncio.sleep(self._draw_tuner_delay())
            await self._tuners.start_tuner(loop.id)
            self._history.observe_host(self._deployment.loops[loop.id])
            self._injector.observe_host(self._deployment.loops[loop.id])
            self._available_ids.add(loop.id)

    async def _remove_loop(self, change: ChangeFault, loop_id: str) -> None:
        self._available_ids.remove(loop_id)
        if change.kind is ChangeKind.EVICT:
            row = self._request_loop(change, loop_id, None)
            await asyncio.sleep(self._draw_tuner_delay())
            await self._tuners.end_tuner(loop_id)
        else:
            await self._tuners.end_tuner(loop_id)
            row = self._request_loop(change, loop_id, None)
        assert row, f"the fleet is invalid without {loop_id=}"
        self._editor.removals[loop_id] = row

    def _draw_tuner_delay(self) -> float:
        return MAX_TUNER_DELAY_SECONDS * self._rng.random() ** 3

    def _move_loop(self, loop: Loop) -> Loop:
        """The plant stays as it is, so the loop leaves only a resource that carries none of its couplings."""
        couplings = self._deployment.scenario.plant.couplings
        coupled = {x.resource for x in couplings if loop.id in (x.sender, x.receiver)}
        kinds = {resource.id: resource.kind for resource in self._fleet.resources}
        moves = [
            {old: new}
            for old in loop.resources
            for new in kinds
            if old not in coupled and new not in loop.resources and kinds[new] == kinds[old]
        ]
        move = self._rng.choice(moves or [{}])

        def move_resources(resources: tuple[str, ...]) -> tuple[str, ...]:
            return tuple(move.get(resource, resource) for resource in resources)

        channels = tuple(
            replace(x, resources=x.resources and move_resources(x.resources)) for x in loop.channels
        )
        return replace(loop, resources=move_resources(loop.resources), channels=channels)


def _scale_ranges(loop: Loop, factor: float) -> Loop:
    parameters = {
        name: replace(
            p, low=p.neutral + factor * (p.low - p.neutral), high=p.neutral + factor * (p.high - p.neutral)
        )
        for name, p in loop.parameters.items()
    }
    return replace(loop, parameters=parameters)
