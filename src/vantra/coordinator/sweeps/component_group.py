"""Runs the partitions of the fleet, and replaces a changed one between its rounds."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.sweeps.absences import LoopAbsences
from vantra.coordinator.sweeps.assignment import PartitionScope
from vantra.coordinator.sweeps.component import Component
from vantra.coordinator.sweeps.component_runner import ComponentRunner
from vantra.coordinator.sweeps.context import ClusterState
from vantra.coordinator.sweeps.runner_factory import RunnerFactory
from vantra.coordinator.sweeps.work import PairWork
from vantra.coordinator.tasks import Result, limit_calls, wait_for_event
from vantra.planning.sweeps.ledger import RoundUsage
from vantra.planning.sweeps.partitions import Partition, split_partitions

# Fleet versions that no runner waits for take at most about this fraction of the time to split.
MAX_SPLIT_FRACTION = 0.1
# A second thread runs while the first is in a compiled kernel. Eight delay a heartbeat by seconds.
PLANNING_THREAD_COUNT = 2


class PlanningTimeoutError(Exception):
    """The thread of the computation may still run."""


def _share_receivers(first: Partition, second: Partition) -> bool:
    return not first.receiver_topology.loops.keys().isdisjoint(second.receiver_topology.loops)


class ComponentGroup:
    """The components outlast a step of the driver, because building one is CPU-bound."""

    def __init__(self, cluster: ClusterState) -> None:
        self._cluster = cluster
        self._fleet: FleetVersion | None = None
        self._assignment: Mapping[str, int] = {}
        self._numbers: frozenset[int] | None = None
        self._parts: dict[str, Partition] = {}  # Of the three above, by component id.
        self._components: dict[str, Component] = {}
        self._ids_by_resource: dict[str, list[str]] = {}  # Of the components whose topologies have it.
        self._runners: dict[str, ComponentRunner] = {}  # Those that are running.
        self._unchecked_ids: set[str] = set()  # Those that may have open pairs, and no runner.
        self._has_changed = asyncio.Event()
        self._has_idle_component = asyncio.Event()
        self._split_seconds = 0.0  # Event-loop time, for the last version.
        self.run_planning = limit_calls(self._run_with_timeout, PLANNING_THREAD_COUNT)
        self.planning_timeout_seconds: float | None = (
            None  # Event-loop time, for each call of `run_planning`.
        )

    async def _run_with_timeout(self, function: Callable[..., Result], /, *arguments: Any) -> Result:
        try:
            async with asyncio.timeout(self.planning_timeout_seconds) as timeout:
                return await self._cluster.run_blocking(function, *arguments)
        except TimeoutError as error:
            if not timeout.expired():
                raise
            raise PlanningTimeoutError(
                f"{function!r} exceeded planning_timeout_seconds={self.planning_timeout_seconds}"
            ) from error

    def list_fleet_versions(self) -> list[int]:
        return [runner.fleet.version for runner in self._runners.values()]

    @contextmanager
    def follow_conditions(self, absences: LoopAbsences) -> Iterator[None]:
        """Tell `absences` and the stalled components of changes in presence, quarantines and stops."""
        cluster = self._cluster
        with ExitStack() as cleanup:
            for source, listener in (
                (cluster.presence, absences.record_presence),
                (cluster.presence, self._notify_loop),
                (cluster.quarantines, self._notify_loop),
            ):
                source.add_listener(listener)
                cleanup.callback(source.remove_listener, listener)
            for fleet_source in (cluster.stops, cluster.priority_claims):
                fleet_source.add_listener(self._notify_components)
                cleanup.callback(fleet_source.remove_listener, self._notify_components)
            yield

    def notify_reopened_receiver(self, loop_id: str) -> None:
        """A finished or stalled component then measures its pairs."""
        self._unchecked_ids.update(self._list_component_ids(loop_id))
        self._has_changed.set()
        self._notify_loop(loop_id)

    def _list_component_ids(self, loop_id: str) -> list[str]:
        loop = self._fleet and self._fleet.topology.loops.get(loop_id)
        return self._ids_by_resource.get(loop.resources[0], []) if loop else []

    def _notify_loop(self, loop_id: str) -> None:
        for component in filter(None, map(self._components.get, self._list_component_ids(loop_id))):
            component.has_new_conditions.set()

    def _notify_components(self) -> None:
        for component in self._components.values():
            component.has_new_conditions.set()

    async def run_components(
        self,
        factory: RunnerFactory,
        scope: PartitionScope,
        active_rounds: Sequence[ActiveRound],
        finish_round: Callable[[ActiveRound], Awaitable[RoundUsage]],
        report_finished: Callable[[bool], None] | None = None,
    ) -> None:
        """Return once no component has an open pair, or report that to `report_finished` and continue.

        A runner first waits for its part of `active_rounds`, which an earlier step has saved.
        """
        context, work, publisher = factory.context, factory.work, factory.publisher
        reservations = factory.rounds.reservations
        has_changed, unchecked_ids, is_first = self._has_changed, self._unchecked_ids, True
        has_run = False  # A runner, since the last couplings were shared.
        rounds_by_id: dict[str, list[ActiveRound]] = {}

        async def run_runner(runner: ComponentRunner, own_rounds: list[ActiveRound]) -> None:
            if own_rounds:
                await runner.restore_progress()
                for active_round in own_rounds:
                    await runner.count_round(active_round, await finish_round(active_round))
                await runner.wait_for_changes()
            if not own_rounds or runner.fleet is context.fleet:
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
                    if await self._load_fleet(scope, fleet := context.fleet, is_first):
                        unchecked_ids.update(self._parts)
                    if is_first:
                        rounds_by_id = self._group_rounds(fleet, active_rounds)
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
                            runner = await factory.create_runner(
                                await self._load_component(component_id), fleet
                            )
                            self._runners[component_id], has_run = runner, True
                            group.create_task(run_runner(runner, rounds_by_id.pop(component_id, [])))
                        elif progress := publisher.components.get(component_id):
                            progress.clear_forecast()
                    reservations.set_partitions(self._runners.keys() | unchecked_ids)
                    for component_id in (
                        publisher.components.keys() - self._parts.keys() - self._runners.keys()
                    ):
                        del publisher.components[component_id]
                    is_first = False
                    if report_finished and self._runners:
                        report_finished(False)
                    if self._runners or unchecked_ids or fleet is not context.fleet:
                        await has_changed.wait()
                        if self._runners and self._split_seconds:
                            seconds = self._split_seconds / MAX_SPLIT_FRACTION
                            await wait_for_event(self._has_idle_component, seconds)
                    elif reopened_ids := await self._share_lag_policies(work) if has_run else ():
                        unchecked_ids.update(reopened_ids)
                    elif report_finished:
                        report_finished(True)
                        has_run = False
                        await has_changed.wait()
                        await asyncio.sleep(self._split_seconds / MAX_SPLIT_FRACTION)
                    else:
                        return
        finally:
            context.remove_listener(has_changed.set)
            self._runners = {}
            reservations.set_partitions(())

    def _group_rounds(
        self, fleet: FleetVersion, active_rounds: Sequence[ActiveRound]
    ) -> dict[str, list[ActiveRound]]:
        """A round belongs to the component with most of its holds. Its reservation keeps the others off."""
        homes = {x: name for name, part in self._parts.items() for x in part.receiver_topology.loops}
        groups = defaultdict(list)
        for active_round in active_rounds:
            # The empty id stands for the components of other owners.
            counts = Counter(homes.get(x, "") for x in active_round.index.holds if x in fleet.topology.loops)
            for component_id, _ in counts.most_common(1):
                groups[component_id].append(active_round)
        return groups

    async def _share_lag_policies(self, work: PairWork) -> list[str]:
        """Apply the last couplings to the partitions that finished first, and return the reopened ones."""
        topologies = {x: part.receiver_topology for x, part in self._parts.items() if self._assignment}
        for topology in topologies.values():
            await work.update_lag_policies(topology, is_final=False)
        return [x for x, topology in topologies.items() if work.select_open_demands(topology)]

    async def _load_fleet(self, scope: PartitionScope, fleet: FleetVersion, is_first: bool) -> bool:
        """Return whether the partitions may be new."""
        assignment = await scope.load_assignment(fleet.topology)
        if (self._fleet, self._assignment, self._numbers) == (fleet, assignment, scope.numbers):
            await scope.load_demands(self._parts.values() if is_first else ())
            return is_first
        get_time = asyncio.get_running_loop().time
        started_at = get_time()
        parts = await self._cluster.run_blocking(
            split_partitions, fleet.topology, assignment, self._parts, scope.numbers
        )
        self._split_seconds = get_time() - started_at
        await scope.load_demands([y for x, y in parts.items() if is_first or y is not self._parts.get(x)])
        self._fleet, self._assignment, self._numbers, self._parts = fleet, assignment, scope.numbers, parts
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
