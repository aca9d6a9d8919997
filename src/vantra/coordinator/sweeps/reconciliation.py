"""Brings the receivers' states up to the fleet in force, while rounds run, and deletes unused versions."""

import asyncio
from collections.abc import Callable, Collection, Sequence

from msgspec.structs import replace

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.sweeps.context import ClusterState, SweepContext
from vantra.coordinator.sweeps.receivers import SweepReceivers
from vantra.coordinator.sweeps.rounds import SweepRounds
from vantra.store.fleets import FleetHead
from vantra.store.interface import Compare
from vantra.store.owners import OwnerRepository
from vantra.store.sweeps import require_commit

# A snapshot follows once the deltas have about a tenth of its size, which bounds the time to load a version.
SNAPSHOT_DELTA_BYTES_PER_LOOP = 50
MIN_SNAPSHOT_DELTA_BYTES = 64 * 1024


class FleetReconciler:
    def __init__(
        self,
        cluster: ClusterState,
        receivers: SweepReceivers,
        rounds: SweepRounds,
        fence: Compare,
        list_planned_versions: Callable[[], Collection[int]],
    ) -> None:
        """`list_planned_versions` returns the fleet versions for which a round may yet be saved."""
        self._cluster = cluster
        self._receivers = receivers
        self._rounds = rounds
        self._fence = fence
        self._list_planned_versions = list_planned_versions

    async def follow_fleet(self, context: SweepContext) -> None:
        """Keep `context.fleet` up to date, until cancelled."""
        fleets, has_changed = self._cluster.fleets, asyncio.Event()
        fleets.add_listener(has_changed.set)
        try:
            while True:
                has_changed.clear()
                if context.fleet.version < fleets.version:
                    await self.reconcile_receivers(context)
                await has_changed.wait()
        finally:
            fleets.remove_listener(has_changed.set)

    async def reconcile_receivers(self, context: SweepContext) -> None:
        """Advance `context.fleet` to the version in force. An interrupted call's version comes first.

        All nodes open a sweep with the first reconciled version that is at least that of its start. Later
        versions wait until the sweep is open.
        """
        fleets = self._cluster.fleets
        head, guard = await fleets.repository.load_head()
        newest, fleet = (
            await fleets.resolve_head(head, guard),
            await fleets.load_version(head.reconciled_version),
        )
        self._set_fleet(context, fleet)
        if head.reconciling_version:
            await self._advance_receivers(context, await fleets.load_version(head.reconciling_version))
        sweep = context.control.opening_sweep
        if context.fleet.version < (sweep.fleet_version if sweep else newest.version):
            await self._advance_receivers(context, newest)
        loop_count = len(newest.topology.loops)
        if head.delta_bytes > max(MIN_SNAPSHOT_DELTA_BYTES, SNAPSHOT_DELTA_BYTES_PER_LOOP * loop_count):
            await self.save_snapshot(newest)
            await self.apply_retention(context)

    async def _advance_receivers(self, context: SweepContext, fleet: FleetVersion) -> None:
        cluster, control, old = self._cluster, context.control, context.fleet
        # A sweep that is not yet opened must find its receivers in an earlier sweep.
        sweep = control.active_sweep if control.is_opened else None
        sweep = None if sweep and sweep.diagnosis else sweep  # A diagnosis opens no pair.
        pairs = await cluster.receiver_changes.load_pairs(old.version, fleet.version, sweep)
        if pairs.receiver_ids:
            await self._update_head(
                lambda head: replace(head, reconciling_version=fleet.version), context.compares
            )
            await self._receivers.reconcile_fleet(pairs, fleet.version, context.compares)
            await cluster.amplitudes.delete_outdated_amplitudes(cluster.fleets.topology, context.compares)
        await self._update_head(
            lambda head: replace(head, reconciled_version=fleet.version, reconciling_version=0),
            context.compares,
        )
        self._set_fleet(context, fleet)

    def _set_fleet(self, context: SweepContext, fleet: FleetVersion) -> None:
        self._receivers.fleet = fleet
        context.set_fleet(fleet)

    async def save_snapshot(self, fleet: FleetVersion) -> None:
        repository = self._cluster.fleets.repository
        if fleet.version in (await repository.load_head())[0].stored_versions:
            return
        record = await self._cluster.run_blocking(fleet.build_record)
        require_commit(await repository.save_record(fleet.version, record, [self._fence]))
        await self._update_head(
            lambda head: replace(head, stored_versions=(*head.stored_versions, fleet.version), delta_bytes=0)
        )

    async def apply_retention(self, context: SweepContext) -> None:
        """Keep the snapshots of the archived maps, and all versions from the oldest that a round needs."""
        cluster = self._cluster
        versions = {x.sweep.fleet_version for x in await cluster.history.delete_expired_sweeps(self._fence)}
        owner_versions = await OwnerRepository(cluster.store).list_fleet_versions()
        await self._rounds.load_counter()  # The feed then has the rounds that an owner no longer reports.
        round_versions = (x.fleet.version for x in cluster.rounds.rounds.values())
        oldest_version = min(
            [context.fleet.version, *round_versions, *owner_versions, *self._list_planned_versions()]
        )
        stored_versions = (await cluster.fleets.repository.load_head())[0].stored_versions
        if not (base_version := max((x for x in stored_versions if x <= oldest_version), default=0)):
            return
        retained = tuple(x for x in stored_versions if x in versions or x >= base_version)
        await self._update_head(lambda head: replace(head, stored_versions=retained))
        await cluster.fleets.repository.delete_unused_versions(retained, base_version, self._fence)

    async def _update_head(
        self, transform: Callable[[FleetHead], FleetHead], compares: Sequence[Compare] = ()
    ) -> None:
        repository = self._cluster.fleets.repository
        async with self._rounds.write_lock:
            head, guard = await repository.load_head()
            if transform(head) != head:
                require_commit(await repository.save_head(transform(head), [self._fence, guard, *compares]))
