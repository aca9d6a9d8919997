"""What the parts of the leader's sweep driver, and those of an owner, share."""

import asyncio
from collections.abc import Coroutine, Mapping
from typing import Any, Protocol

from vantra.coordinator.analysis.outcomes import Outcomes
from vantra.coordinator.fleet_registry import FleetRegistry, FleetVersion
from vantra.coordinator.maps.snapshots import MapSnapshots
from vantra.coordinator.membership.election import Election
from vantra.coordinator.membership.loop_faults import LoopFaults
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.priority_claims import PriorityClaims
from vantra.coordinator.round_feed import RoundFeed
from vantra.coordinator.safety.amplitudes import Amplitudes, ReducedAmplitude
from vantra.coordinator.safety.leases import Leases
from vantra.coordinator.safety.quarantines import Quarantines
from vantra.coordinator.safety.stops import Stops
from vantra.coordinator.sweeps.operations import SweepService
from vantra.coordinator.sweeps.policy_updates import PolicyUpdates
from vantra.coordinator.sweeps.receiver_changes import ReceiverChanges
from vantra.coordinator.sweeps.work import SenderWork
from vantra.coordinator.tasks import Observable, RunBlocking
from vantra.coordinator.timing import CoordinatorTiming
from vantra.planning.sweep_calendar import SweepCalendar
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
    priority_claims: PriorityClaims
    quarantines: Quarantines
    receiver_changes: ReceiverChanges
    receivers: ReceiverRepository
    rounds: RoundFeed
    run_blocking: RunBlocking
    service_clock: ServiceClock
    snapshots: MapSnapshots
    stops: Stops
    store: Store
    sweeps: SweepService
    timing: CoordinatorTiming

    async def wait_until_ready(self) -> None: ...

    def create_diagnosis_work(
        self, amplitudes: Mapping[str, ReducedAmplitude], fence: Compare
    ) -> SenderWork: ...


class SweepContext(Observable[[]]):
    """The stored state on which one step of the driver acts. Listeners are called when `fleet` changes."""

    def __init__(
        self, control: SweepControl, fleet: FleetVersion, compares: list[Compare], unix_offset: float
    ) -> None:
        super().__init__()
        self.control = control
        self.fleet = fleet  # The version whose pairs the receivers' states hold. It advances during the step.
        self.compares = compares  # The fence of this process, the guard of `control`, and perhaps more.
        self.unix_offset = unix_offset
        sweep = control.active_sweep
        self.calendar = SweepCalendar(control.policy, unix_offset, sweep.measurement_hours if sweep else ())
        self.excluded_loops = frozenset(control.policy.excluded_loops)
        self._has_new_fleet = asyncio.Event()

    @property
    def control_revision(self) -> int:
        return self.compares[1].revision

    def set_fleet(self, fleet: FleetVersion) -> None:
        if fleet is not self.fleet:
            self.fleet = fleet
            self._has_new_fleet.set()
            self._has_new_fleet = asyncio.Event()
            self._notify_listeners()

    async def wait_for_fleet(self, version: int) -> None:
        while self.fleet.version < version:
            await self._has_new_fleet.wait()


async def run_until_first_returns(*coroutines: Coroutine[Any, Any, object]) -> None:
    """Run `coroutines` concurrently, and cancel the others when one returns or raises."""
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(coroutine) for coroutine in coroutines]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.cancel()
