"""Bulk changes to receivers' states, and the opening of a full sweep, which all nodes share.

A node claims a shard of receivers and opens it. A claim only avoids duplicate work: opening is idempotent,
and the leader finally opens whatever is left, so a node may fail after its claim.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import aclosing
from dataclasses import dataclass, replace

from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.fleet.topology import Topology
from vantra.protocol.sweeps import Sweep, SweepState
from vantra.protocol.verdicts import ReceiverState
from vantra.store.interface import Compare, StoreError, StoreUnavailableError
from vantra.store.mirror import RETRY_SECONDS, follow_prefix
from vantra.store.receivers import ReceiverRepository, StoredReceiver
from vantra.store.sweeps import CONTROL_KEY, SweepRepository, require_commit

SHARD_SIZE = 256
BATCH_SIZE = 16
CONCURRENT_BATCHES = 16
CONCURRENT_SHARD_BATCHES = 2  # All nodes open shards at once, so more would only queue in the store.

# Maps a receiver's id and state to its new state, or to None for no change.
Transform = Callable[[str, ReceiverState | None], ReceiverState | None]


@dataclass(frozen=True)
class ReceiverUpdater:
    """Raises `StaleStateError`, in an exception group, once one of `compares` is false."""

    receivers: ReceiverRepository
    compares: Sequence[Compare]
    concurrency: int = CONCURRENT_BATCHES

    async def open_unclaimed_shards(self, topology: Topology, sweep: Sweep) -> None:
        loop_ids, updater = list(topology.loops), replace(self, concurrency=CONCURRENT_SHARD_BATCHES)
        for start in range(0, len(loop_ids), SHARD_SIZE):
            if await SweepRepository(self.receivers.store).claim_shard(start, self.compares):
                await updater.open_receivers(topology, loop_ids[start : start + SHARD_SIZE], sweep)

    async def open_receivers(self, topology: Topology, receiver_ids: Sequence[str], sweep: Sweep) -> None:
        def open_receiver(receiver: str, state: ReceiverState | None) -> ReceiverState | None:
            is_open = state and state.sweep_id == sweep.id
            return (
                None if is_open else open_pairs(topology, receiver, state, sweep.id, None, sweep.started_at)
            )

        await self.update_receivers(topology, receiver_ids, open_receiver)

    async def update_receivers(
        self, topology: Topology, receiver_ids: Sequence[str], transform: Transform
    ) -> None:
        """`transform` may be applied twice to a receiver, after a write with an unknown outcome."""
        starts = iter(range(0, len(receiver_ids), BATCH_SIZE))

        async def update_batches() -> None:
            for start in starts:
                remaining = list(receiver_ids[start : start + BATCH_SIZE])
                while remaining:
                    try:
                        for stored in await self.receivers.load_receivers(remaining):
                            if await self._update_receiver(topology, stored, transform):
                                remaining.remove(stored.receiver)
                    except StoreUnavailableError:
                        await asyncio.sleep(RETRY_SECONDS)

        async with asyncio.TaskGroup() as group:
            for _ in range(self.concurrency):
                group.create_task(update_batches())

    async def _update_receiver(
        self, topology: Topology, stored: StoredReceiver, transform: Transform
    ) -> bool:
        """Return False if `stored` is outdated."""
        if (state := transform(stored.receiver, stored.state)) is None:
            return True
        demand = summarize_demand(topology, state) if stored.receiver in topology.loops else None
        if await self.receivers.save_receiver(stored, state, demand, compares=self.compares):
            return True
        require_commit(await self.receivers.store.commit(self.compares, []))
        return False


async def share_sweep_opening(receivers: ReceiverRepository, fleets: FleetRegistry) -> None:
    """Open shards of each new full sweep, until cancelled."""
    store = receivers.store

    async def open_shards() -> None:
        try:
            control, control_guard = await SweepRepository(store).load_control()
            if (
                (sweep := control.sweep)
                and not control.is_opened
                and sweep.state is not SweepState.CANCELLING
            ):
                head, head_guard = await fleets.repository.load_head()
                if head.reconciled_version == head.version:
                    topology = (await fleets.resolve_head(head, head_guard)).topology
                    await ReceiverUpdater(receivers, [control_guard, head_guard]).open_unclaimed_shards(
                        topology, sweep
                    )
        except* StoreError:
            pass  # The leader opens the rest.

    async with asyncio.TaskGroup() as group, aclosing(follow_prefix(store, CONTROL_KEY)) as updates:
        async for _ in updates:
            group.create_task(open_shards())
