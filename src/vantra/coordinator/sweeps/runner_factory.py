"""Creates the runners of one step, in the leader or in an owner."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.sweeps.absences import LoopAbsences
from vantra.coordinator.sweeps.component import Component
from vantra.coordinator.sweeps.component_runner import ComponentRunner
from vantra.coordinator.sweeps.context import ClusterState, SweepContext
from vantra.coordinator.sweeps.progress import ProgressPublisher
from vantra.coordinator.sweeps.round_writer import RoundWriter
from vantra.coordinator.sweeps.rounds import compute_report_timeout
from vantra.coordinator.sweeps.work import PairWork
from vantra.coordinator.tasks import RunBlocking
from vantra.planning.sweeps.effort import ComponentEffort
from vantra.planning.sweeps.rules import LoopLimit, SweepRules, select_valid_limits


def compute_change_timeout(cluster: ClusterState) -> float:
    """Return the event-loop seconds for which a plan waits for fleet changes. They are a part of the rest."""
    speed = cluster.service_clock.speed
    return compute_report_timeout(cluster.fleets.topology.settings, speed) / speed / 2


@dataclass(frozen=True)
class RunnerFactory:
    cluster: ClusterState
    context: SweepContext
    work: PairWork
    rounds: RoundWriter
    absences: LoopAbsences
    publisher: ProgressPublisher
    rng: random.Random
    limits: Mapping[str, LoopLimit] | None  # Of a reviewed plan.
    run_blocking: RunBlocking
    wait_for_activation: Callable[[], Awaitable[None]]  # Of the changes that waited for a finished round.
    bind_component: Callable[[Component], Component] | None = None

    async def create_runner(self, component: Component, fleet: FleetVersion) -> ComponentRunner:
        limits = self.limits and await self.run_blocking(select_valid_limits, component.topology, self.limits)
        return ComponentRunner(
            self.bind_component(component) if self.bind_component else component,
            fleet,
            self.cluster,
            self.context,
            SweepRules(self.context.control.policy, self.rounds.ledger, limits),
            self.work,
            self.rounds,
            self.absences,
            self.publisher,
            self.rng,
            self.publisher.efforts.get(component.id, ComponentEffort(0)),
            self.wait_for_changes,
            self.run_blocking,
        )

    async def wait_for_changes(self) -> None:
        """A slow reconciliation is not awaited to its end: a save cancels what its version forbids."""
        await self.wait_for_activation()
        with suppress(TimeoutError):
            async with asyncio.timeout(compute_change_timeout(self.cluster)):
                await self.context.wait_for_fleet(self.cluster.fleets.version)
