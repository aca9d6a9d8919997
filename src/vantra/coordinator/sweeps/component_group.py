"""Runs the partitions of the fleet, and replaces a changed one between its rounds."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Mapping, Sequence

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.sweeps.assignment import AssignmentCache
from vantra.coordinator.sweeps.component import Component
from vantra.coordinator.sweeps.component_runner import ComponentRunner
from vantra.coordinator.sweeps.context import ClusterState, SweepContext
from vantra.coordinator.sweeps.progress import ProgressPublisher
from vantra.coordinator.sweeps.work import PairWork
from vantra.coordinator.tasks import limit_calls, wait_for_event
from vantra.planning.sweeps.ledger import RoundUsage
from vantra.planning.sweeps.partitions import Partition, split_partitions
from vantra.planning.sweeps.reservations import Reservations
from vantra.protocol.sweeps import Sweep

# Fleet versions that no runner waits for take at most about this fraction of the time to split.
MAX_SPLIT_FRACTION = 0.1
# A second thread runs while the first is in a compiled kernel. Eight delay a heartbeat by seconds.
PLANNING_THREAD_COUNT = 2

Finisher = tuple[ActiveRound, asyncio.Task[RoundUsage]]


def _share_receivers(first: Partition, second: Partition) -> bool:
    return not first.receiver_topology.loops.keys().isdisjoint(second.receiver_topology.loops)


class ComponentGroup:
    """The components outlast a step of the driver, because building one is CPU-bound."""

    def __init__(self, cluster: ClusterState) -> None:
        self._cluster = cluster
        self._assignments = AssignmentCache(cluster)
        self._fleet: FleetVersion | None = None
        self._assignment: Mapping[str, int] = {}
        self._parts: dict[str, Partition] = {}  # Of `_fleet` and `_assignment`, by component id.
        self._components: dict[str, Component] = {}
        self._ids_by_resource: dict[str, list[str]] = {}  # Of the components whose topologies have it.
        self._runners: dict[str, ComponentRunner] = {}  # Those that are running.
        self._unchecked_ids: set[str] = set()  # Those that may have open pairs, and no runner.
        self._has_changed = asyncio.Event()
        self._has_idle_component = asyncio.Event()
        self._split_seconds = 0.0  # Event-loop time, for the last version.
        self.run_planning = limit_calls(lambda *x: cluster.run_blocking(*x), PLANNING_THREAD_COUNT)

    def list_fleet_versions(self) -> list[int]:
        return [runner.fleet.version for runner in self._runners.values()]

    def notify_loop(self, loop_id: str) -> None:
        if self._fleet and (loop := self._fleet.topology.loops.get(loop_id)):
            for component in filter(
                None, map(self._components.get, self._ids_by_resource[loop.resources[0]])
            ):
                component.has_new_conditions.set()

    def notify_components(self) -> None:
        for component in self._components.values():
            component.has_new_conditions.set()

    def check_components(self) -> None:
        """Call after pairs were opened, so that finished and stalled components measure them."""
        self._unchecked_ids.update(self._parts)
        self._has_changed.set()
        self.notify_components()

    async def run_components(
        self,
        context: SweepContext,
        work: PairWork,
        publisher: ProgressPublisher,
        reservations: Reservations,
        create_runner: Callable[[Component, FleetVersion], Awaitable[ComponentRunner]],
        finishers: Sequence[Finisher],
    ) -> None:
        """Return once no component has an open pair. A runner first waits for its rounds in `finishers`."""
        has_changed, unchecked_ids, is_first = self._has_changed, self._unchecked_ids, True
        finishers_by_id: dict[str, list[Finisher]] = {}

        async def run_runner(runner: ComponentRunner, own_finishers: list[Finisher]) -> None:
            if own_finishers:
                await runner.restore_progress()
                for active_round, task in own_finishers:
                    await runner.count_round(active_round, await task)
                await runner.wait_for_changes()
            if not own_finishers or runner.fleet is context.fleet:
                await runner.run()
            component = self._runners.pop(runner.component.id).component
            if runner.fleet is not context.fleet or work.select_open_demands(component.receiver_topology):
                unchecked_ids.add(component.id)
            has_changed.set()
            self._has_idle_component.set()

        context.add_listener(has_changed.set)
        try:
            async with asyncio.TaskGroup() as group:
                while True:
                    has_changed.clear()
                    self._has_idle_component.clear()
                    if await self._load_fleet(context, fleet := context.fleet, publisher.sweep) or is_first:
                        unchecked_ids.update(self._parts)
                    if is_first:
                        finishers_by_id = self._group_finishers(finishers)
                    unchecked_ids.intersection_update(self._parts)
                    outdated = [
                        x.component.partition for x in self._runners.values() if not self._update_runner(x)
                    ]
                    reservations.set_partitions(self._runners.keys() | unchecked_ids)
                    for component_id in sorted(unchecked_ids - self._runners.keys()):
                        part = self._parts[component_id]
                        if any(_share_receivers(part, other) for other in outdated):
                            continue
                        unchecked_ids.remove(component_id)
                        if is_first or work.select_open_demands(part.receiver_topology):
                            runner = await create_runner(await self._load_component(component_id), fleet)
                            self._runners[component_id] = runner
                            group.create_task(run_runner(runner, finishers_by_id.pop(component_id, [])))
                        elif progress := publisher.components.get(component_id):
                            progress.clear_forecast()
                    reservations.set_partitions(self._runners.keys() | unchecked_ids)
                    for component_id in (
                        publisher.components.keys() - self._parts.keys() - self._runners.keys()
                    ):
                        del publisher.components[component_id]
                    is_first = False
                    if self._runners or unchecked_ids or fleet is not context.fleet:
                        await has_changed.wait()
                        if self._runners and self._split_seconds:
                            seconds = self._split_seconds / MAX_SPLIT_FRACTION
                            await wait_for_event(self._has_idle_component, seconds)
                    elif reopened_ids := await self._share_lag_policies(work):
                        unchecked_ids.update(reopened_ids)
                    else:
                        return
        finally:
            context.remove_listener(has_changed.set)
            self._runners = {}

    def _group_finishers(self, finishers: Sequence[Finisher]) -> dict[str, list[Finisher]]:
        """A round belongs to the component with most of its holds. Its reservation keeps the others off."""
        homes = {x: name for name, part in self._parts.items() for x in part.receiver_topology.loops}
        groups = defaultdict(list)
        for finisher in finishers:
            counts = Counter(homes[x] for x in finisher[0].index.holds if x in homes)
            for component_id, _ in counts.most_common(1):
                groups[component_id].append(finisher)
        return groups

    async def _share_lag_policies(self, work: PairWork) -> list[str]:
        """Apply the last couplings to the partitions that finished first, and return the reopened ones."""
        topologies = {x: part.receiver_topology for x, part in self._parts.items() if self._assignment}
        for topology in topologies.values():
            await work.update_lag_policies(topology, is_final=False)
        return [x for x, topology in topologies.items() if work.select_open_demands(topology)]

    async def _load_fleet(self, context: SweepContext, fleet: FleetVersion, sweep: Sweep) -> bool:
        """Return whether `fleet` or its assignment is new."""
        assignment = await self._assignments.load_assignment(context, fleet.topology, sweep)
        if self._fleet is fleet and self._assignment == assignment:
            return False
        get_time = asyncio.get_running_loop().time
        started_at = get_time()
        parts = await self._cluster.run_blocking(split_partitions, fleet.topology, assignment, self._parts)
        self._split_seconds = get_time() - started_at
        self._fleet, self._assignment, self._parts = fleet, assignment, parts
        for component in self._components.values():
            if component.partition is not parts.get(component.id):
                component.has_new_conditions.set()
        self._components = {x: y for x, y in self._components.items() if x in parts}
        self._ids_by_resource = defaultdict(list)
        for component_id, part in parts.items():
            for resource in part.topology.resource_kinds:
                self._ids_by_resource[resource].append(component_id)
        return True

    def _update_runner(self, runner: ComponentRunner) -> bool:
        """Return whether the runner's component is a part of the newest fleet."""
        is_current = runner.component.partition is self._parts.get(runner.component.id)
        if is_current and self._fleet:
            runner.fleet = self._fleet
        return is_current

    async def _load_component(self, component_id: str) -> Component:
        old, part = self._components.get(component_id), self._parts[component_id]
        if old and old.partition is part:
            return old
        component = await self.run_planning(Component, component_id, part)
        if old:
            component.projections = old.projections
        self._components[component_id] = component
        return component
