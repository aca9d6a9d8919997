"""What the parts of the leader's sweep driver share."""

import asyncio
from collections.abc import Coroutine, Mapping
from dataclasses import dataclass, field
from typing import Any, Protocol

from vantra.coordinator.analysis.outcomes import Outcomes
from vantra.coordinator.fleet_registry import FleetRegistry, FleetVersion
from vantra.coordinator.maps.snapshots import MapSnapshots
from vantra.coordinator.membership.election import Election
from vantra.coordinator.membership.loop_faults import LoopFaults
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.round_feed import RoundFeed
from vantra.coordinator.safety.amplitudes import Amplitudes, ReducedAmplitude
from vantra.coordinator.safety.leases import Leases
from vantra.coordinator.safety.quarantines import Quarantines
from vantra.coordinator.safety.stops import Stops
from vantra.coordinator.sweeps.operations import SweepService
from vantra.coordinator.sweeps.policy_updates import PolicyUpdates
from vantra.coordinator.sweeps.work import SenderWork
from vantra.coordinator.tasks import RunBlocking
from vantra.planning.sweep_calendar import SweepCalendar
from vantra.store.fleets import FleetHead
from vantra.store.history import HistoryRepository
from vantra.store.interface import Compare, Store
from vantra.store.receivers import ReceiverRepository
from vantra.store.sweeps import SweepControl


class ClusterState(Protocol):
    """The services of a `Coordinator` that the driver consults."""

    amplitudes: Amplitudes
    election: Election
    faults: LoopFaults
    fleets: FleetRegistry
    history: HistoryRepository
    leases: Leases
    outcomes: Outcomes
    policy_updates: PolicyUpdates
    presence: Presence
    quarantines: Quarantines
    receivers: ReceiverRepository
    rounds: RoundFeed
    run_blocking: RunBlocking
    service_clock: ServiceClock
    snapshots: MapSnapshots
    stops: Stops
    store: Store
    sweeps: SweepService

    def create_diagnosis_work(
        self, amplitudes: Mapping[str, ReducedAmplitude], fence: Compare
    ) -> SenderWork: ...


@dataclass
class SweepContext:
    """The stored state on which one step of the driver acts."""

    control: SweepControl
    head: FleetHead
    fleet: FleetVersion
    compares: list[Compare]  # True while this node leads, and `control` and `head` are current.
    unix_offset: float
    calendar: SweepCalendar = field(init=False)
    excluded_loops: frozenset[str] = field(init=False)

    def __post_init__(self) -> None:
        sweep = self.control.active_sweep
        hours = sweep.measurement_hours if sweep else ()
        self.calendar = SweepCalendar(self.control.policy, self.unix_offset, hours)
        self.excluded_loops = frozenset(self.control.policy.excluded_loops)


async def run_until_first_returns(*coroutines: Coroutine[Any, Any, object]) -> None:
    """Run `coroutines` concurrently, and cancel the others when one returns or raises."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(coroutine) for coroutine in coroutines]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.cancel()
