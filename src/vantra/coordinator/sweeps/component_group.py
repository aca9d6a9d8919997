"""Runs the independent parts of the fleet, and replaces a changed one between its rounds."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.sweeps.component import Component, get_component_id
from vantra.coordinator.sweeps.component_runner import ComponentRunner
from vantra.coordinator.sweeps.context import ClusterState, SweepContext
from vantra.coordinator.sweeps.progress import ProgressPublisher
from vantra.coordinator.sweeps.work import PairWork
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.ledger import RoundUsage
from vantra.planning.sweeps.scope import split_components

Finisher = tuple[ActiveRound, asyncio.Task[RoundUsage]]


def _split_fleet(topology: Topology) -> dict[str, Topology]:
    return {get_component_id(part): part for part in split_components(topology) if part.loops}


def _overlap(first: Topology, second: Topology) -> bool:
    return not (
        first.loops.keys().isdisjoint(second.loops)
        and first.resource_kinds.keys().isdisjoint(second.resource_kinds)
    )


class ComponentGroup:
    """The components outlast a step of the driver, because building one is CPU-bound."""

    def __init__(self, cluster: ClusterState) -> None:
        self._cluster = cluster
        self._fleet: FleetVersion | None = None
        self._parts: dict[str, Topology] = {}  # Of `_fleet`, by component id.
        self._components: dict[str, Component] = {}
        self._components_by_loop: dict[str, Component] = {}
        self._runners: dict[str, ComponentRunner] = {}  # Those that are running.

    def list_fleet_versions(self) -> list[int]:
        return [runner.fleet.version for runner in self._runners.values()]

    def notify_loop(self, loop_id: str) -> None:
        if component := self._components_by_loop.get(loop_id):
            component.has_new_conditions.set()

    def notify_components(self) -> None:
        for component in self._components.values():
            component.has_new_conditions.set()

    async def run_components(
        self,
        context: SweepContext,
        work: PairWork,
        publisher: ProgressPublisher,
        create_runner: Callable[[Component, FleetVersion], Awaitable[ComponentRunner]],
        finishers: Sequence[Finisher],
    ) -> None:
        """Return once no component has an open pair. A runner first waits for its rounds in `finishers`."""
        finishers_by_loop: dict[str, list[Finisher]] = {}
        for finisher in finishers:
            for loop_id in finisher[0].index.holds:
                finishers_by_loop.setdefault(loop_id, []).append(finisher)
        has_changed, unchecked_ids, is_first = asyncio.Event(), set[str](), True

        async def run_runner(runner: ComponentRunner, own_finishers: list[Finisher]) -> None:
            if own_finishers:
                await runner.restore_progress()
                for active_round, task in own_finishers:
                    await runner.count_round(active_round, await task)
                await runner.wait_for_changes()
            if not own_finishers or runner.fleet is context.fleet:
                await runner.run()
            del self._runners[runner.component.id]
            if runner.fleet is not context.fleet or work.select_open_demands(runner.component.topology):
                unchecked_ids.add(runner.component.id)
            has_changed.set()

        context.add_listener(has_changed.set)
        try:
            async with asyncio.TaskGroup() as group:
                while True:
                    has_changed.clear()
                    if await self._load_fleet(fleet := context.fleet) or is_first:
                        unchecked_ids.update(self._parts)
                    unchecked_ids &= self._parts.keys()
                    outdated = [
                        x.component.topology for x in self._runners.values() if not self._update_runner(x)
                    ]
                    for component_id in sorted(unchecked_ids - self._runners.keys()):
                        part = self._parts[component_id]
                        if any(_overlap(part, other) for other in outdated):
                            continue
                        unchecked_ids.remove(component_id)
                        if is_first or work.select_open_demands(part):
                            runner = await create_runner(await self._load_component(component_id), fleet)
                            self._runners[component_id] = runner
                            own = {id(x): x for y in part.loops for x in finishers_by_loop.pop(y, ())}
                            group.create_task(run_runner(runner, list(own.values())))
                        elif progress := publisher.components.get(component_id):
                            progress.clear_forecast()
                    for component_id in (
                        publisher.components.keys() - self._parts.keys() - self._runners.keys()
                    ):
                        del publisher.components[component_id]
                    is_first = False
                    if not (self._runners or unchecked_ids or fleet is not context.fleet):
                        return
                    await has_changed.wait()
        finally:
            context.remove_listener(has_changed.set)
            self._runners = {}

    async def _load_fleet(self, fleet: FleetVersion) -> bool:
        """Return whether `fleet` is new. A part that it leaves unchanged stays the same object."""
        if self._fleet is fleet:
            return False
        parts = await self._cluster.run_blocking(_split_fleet, fleet.topology)
        for component_id, part in parts.items():
            old = self._parts.get(component_id)
            if old and (old.loops, old.resource_kinds, old.settings) == (
                part.loops,
                part.resource_kinds,
                part.settings,
            ):
                parts[component_id] = old
        self._fleet, self._parts = fleet, parts
        for component in self._components.values():
            if component.topology is not parts.get(component.id):
                component.has_new_conditions.set()
        self._components = {x: y for x, y in self._components.items() if x in parts}
        self._components_by_loop = {
            x: y for x, y in self._components_by_loop.items() if x in fleet.topology.loops
        }
        return True

    def _update_runner(self, runner: ComponentRunner) -> bool:
        """Return whether the runner's component is a part of the newest fleet."""
        is_current = runner.component.topology is self._parts.get(runner.component.id)
        if is_current and self._fleet:
            runner.fleet = self._fleet
        return is_current

    async def _load_component(self, component_id: str) -> Component:
        old, part = self._components.get(component_id), self._parts[component_id]
        if old and old.topology is part:
            return old
        component = self._components[component_id] = await self._cluster.run_blocking(Component, part)
        if old:
            component.projections = old.projections
        self._components_by_loop |= dict.fromkeys(part.loops, component)
        return component
