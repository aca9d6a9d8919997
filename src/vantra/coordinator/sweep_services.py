"""The fleet, rounds, sweeps and map of one node."""

import asyncio

from vantra.coordinator.audit import AuditLog
from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.maps.reader import MapReader
from vantra.coordinator.maps.snapshots import MapSnapshots
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.round_feed import RoundFeed
from vantra.coordinator.safety.amplitudes import Amplitudes
from vantra.coordinator.sweeps.opening import share_sweep_opening
from vantra.coordinator.sweeps.operations import SweepService
from vantra.coordinator.tasks import RunBlocking, run_inline
from vantra.store.history import HistoryRepository
from vantra.store.interface import Store
from vantra.store.receivers import ReceiverRepository


class SweepServices:
    def __init__(
        self,
        store: Store,
        service_clock: ServiceClock,
        audit: AuditLog,
        run_blocking: RunBlocking = run_inline,
    ) -> None:
        self.store = store
        self.clock = service_clock
        self.run_blocking = run_blocking
        self.fleets = FleetRegistry(store, audit, run_blocking)
        self.rounds = RoundFeed(store, self.fleets, run_blocking)
        self.receivers = ReceiverRepository(store)
        self.amplitudes = Amplitudes(store, audit, service_clock)
        self.history = HistoryRepository(store)
        self.sweeps = SweepService(store, self.fleets, self.rounds, service_clock, audit, run_blocking)
        self.snapshots = MapSnapshots(store, self.fleets, run_blocking)
        self.maps = MapReader(store, self.fleets, self.snapshots, run_blocking)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for service in (self.fleets, self.rounds, self.snapshots, self.snapshots.heads):
                group.create_task(service.run())
            group.create_task(share_sweep_opening(self.store, self.fleets))
