"""Changes receivers' states in any process, while the leader reconciles others with a new fleet version.

A state has the layout of the head's `reconciled_version`, unless the running reconciliation concerns it. The
head is read after the state, so a save fails its compare if a later reconciliation has changed that state.
"""

import asyncio
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from vantra.coordinator.fleet_registry import FleetRegistry, FleetVersion
from vantra.coordinator.sweeps.opening import ReceiverUpdater, Transform
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import ReceiverState
from vantra.store.interface import Compare
from vantra.store.mirror import RETRY_SECONDS
from vantra.store.receivers import StoredReceiver

MAX_RETRY_SECONDS = 2.0  # Event-loop time.

# Like `Transform`, with the topology of the state's layout. That may be newer than the caller's.
LayoutTransform = Callable[[Topology, str, ReceiverState | None], ReceiverState | None]


class StateLayouts(NamedTuple):
    reconciled: FleetVersion
    reconciling: FleetVersion  # The same version if no reconciliation runs.
    head_guard: Compare

    def is_reconciling(self, receiver: str) -> bool:
        loop = self.reconciling.topology.loops.get(receiver)
        return not loop or self.reconciling.record.get_neighborhood_version(loop) > self.reconciled.version


class ReconciledUpdater:
    def __init__(self, fleets: FleetRegistry, updater: ReceiverUpdater) -> None:
        self._fleets = fleets
        self._updater = updater
        self._layouts: StateLayouts | None = None  # It keeps both versions in the registry's cache.

    async def load_layouts(self) -> StateLayouts:
        head, guard = await self._fleets.repository.load_head()
        reconciled = await self._fleets.load_version(head.reconciled_version)
        reconciling = await self._fleets.load_version(head.reconciling_version or head.reconciled_version)
        self._layouts = StateLayouts(reconciled, reconciling, guard)
        return self._layouts

    async def update_receivers(self, receiver_ids: Sequence[str], transform: LayoutTransform) -> None:
        """Wait for the reconciliation only if it concerns one of `receiver_ids`."""
        delay_seconds = RETRY_SECONDS
        while receiver_ids := await self.update_idle_receivers(receiver_ids, transform):
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_SECONDS)

    async def update_idle_receivers(
        self, receiver_ids: Sequence[str], transform: LayoutTransform
    ) -> list[str]:
        """Return the receivers that were skipped, because the running reconciliation concerns them."""
        skipped_ids: dict[str, None] = {}

        async def select_batch(
            batch: list[StoredReceiver],
        ) -> tuple[list[StoredReceiver], Topology, Transform, list[Compare]]:
            layouts = await self.load_layouts()
            topology = layouts.reconciled.topology
            batch = [x for x in batch if x.receiver in topology.loops]
            skipped_ids.update((x.receiver, None) for x in batch if layouts.is_reconciling(x.receiver))
            batch = [x for x in batch if x.receiver not in skipped_ids]
            # A reconciliation does not write an absent state, so that state's own compare would pass.
            compares = [] if all(x.state for x in batch) else [layouts.head_guard]
            return batch, topology, partial(transform, topology), compares

        await self._updater.update_selected_receivers(receiver_ids, select_batch)
        return list(skipped_ids)
