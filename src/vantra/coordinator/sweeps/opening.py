"""Bulk changes to receivers' states, and the opening of a full sweep, which all nodes share.

A node claims a shard of receivers and opens it. A claim only avoids duplicate work: opening is idempotent,
and the leader finally opens whatever is left, so a node may fail after its claim.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import aclosing
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.tasks import RunBlocking, run_inline
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.fleet.topology import Topology
from vantra.protocol.sweeps import Sweep
from vantra.protocol.verdicts import ReceiverState
from vantra.store.batching import BATCH_SIZE, create_batching_store
from vantra.store.groups import find_data_index, revoke_stale_fences
from vantra.store.interface import Compare, Store, StoreError, StoreUnavailableError
from vantra.store.mirror import RETRY_SECONDS, follow_prefix
from vantra.store.receiver_recovery import restart_recovered_pairs
from vantra.store.receivers import ReceiverRepository, ReceiverWrite, StoredReceiver, prepare_write
from vantra.store.sweeps import CONTROL_KEY, SweepRepository, require_commit

SHARD_SIZE = 256
CONCURRENT_BATCHES = 2  # One is transformed while the other is saved.

# Maps a receiver's id and state to its new state, or to None for no change.
Transform = Callable[[str, ReceiverState | None], ReceiverState | None]
# Gets a batch after it was loaded. Returns those to change, their topology and transform, and more compares.
SelectBatch = Callable[
    [list[StoredReceiver]], Awaitable[tuple[list[StoredReceiver], Topology, Transform, list[Compare]]]
]
_Result = TypeVar("_Result")


async def _gather_results(calls: Iterable[Awaitable[_Result]]) -> list[_Result]:
    """Like `asyncio.gather`, but raise the first error only after every call has finished."""
    futures = [asyncio.ensure_future(call) for call in calls]
    await asyncio.gather(*futures, return_exceptions=True)
    return [future.result() for future in futures]


def _prepare_update(topology: Topology, stored: StoredReceiver, transform: Transform) -> ReceiverWrite | None:
    old_state = stored.state and restart_recovered_pairs(topology, stored.state)
    if (state := transform(stored.receiver, old_state)) is None:
        return None
    demand = summarize_demand(topology, state) if stored.receiver in topology.loops else None
    return prepare_write(stored.state, state, demand, (), stored.encoded)


@dataclass(frozen=True)
class ReceiverUpdater:
    """Raises `StaleStateError`, in an exception group, once one of `compares` is false."""

    receivers: ReceiverRepository
    compares: Sequence[Compare]
    # On the event loop, transforms would delay every step of the leader's other requests.
    run_blocking: RunBlocking = run_inline

    async def open_unclaimed_shards(self, topology: Topology, sweep: Sweep) -> None:
        """A failed claim reads the later ones, or each process of a cluster would try every shard."""
        loop_ids, repository = list(topology.loops), SweepRepository(self.receivers.store)
        claimed_starts: set[int] = set()
        for start in range(0, len(loop_ids), SHARD_SIZE):
            if start in claimed_starts:
                continue
            if await repository.claim_shard(start, self.compares):
                await self.open_receivers(topology, loop_ids[start : start + SHARD_SIZE], sweep)
            elif start + SHARD_SIZE < len(loop_ids):
                claimed_starts = await repository.list_later_claims(start)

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

        async def select_all(
            batch: list[StoredReceiver],
        ) -> tuple[list[StoredReceiver], Topology, Transform, list[Compare]]:
            return batch, topology, transform, []

        await self.update_selected_receivers(receiver_ids, select_all)

    async def update_selected_receivers(self, receiver_ids: Sequence[str], select_batch: SelectBatch) -> None:
        # A batch of one data group's receivers takes one request for each step.
        receiver_ids = sorted(receiver_ids, key=partial(find_data_index, self.receivers.store))
        starts = iter(range(0, len(receiver_ids), BATCH_SIZE))
        store = create_batching_store(self.receivers.store)

        async def update_batches() -> None:
            for start in starts:
                remaining = receiver_ids[start : start + BATCH_SIZE]
                while remaining:
                    try:
                        remaining = await self._update_batch(remaining, select_batch, store)
                    except StoreUnavailableError:
                        await asyncio.sleep(RETRY_SECONDS)

        async with asyncio.TaskGroup() as group:
            merging = group.create_task(store.run())
            await asyncio.wait([group.create_task(update_batches()) for _ in range(CONCURRENT_BATCHES)])
            merging.cancel()

    async def _update_batch(
        self, receiver_ids: Sequence[str], select_batch: SelectBatch, store: Store
    ) -> list[str]:
        """Return the receivers whose state has changed meanwhile.

        A request costs more than a transform, so all saves take each step together, and share its requests.
        """
        writes: list[tuple[StoredReceiver, ReceiverWrite]] = []
        batch, topology, transform, compares = await select_batch(
            await self.receivers.load_receivers(receiver_ids)
        )
        for stored in batch:
            if write := await self.run_blocking(_prepare_update, topology, stored, transform):
                writes.append((stored, write))
                await asyncio.sleep(0)
        await _gather_results(self.receivers.save_evidence(write, stored.base) for stored, write in writes)
        revisions = await _gather_results(
            ReceiverRepository(store).commit_write(write, stored.revision, [*self.compares, *compares], ())
            for stored, write in writes
        )
        if None in revisions:
            require_commit(await self.receivers.store.commit(self.compares, []))
        return [x.receiver for (x, _), revision in zip(writes, revisions, strict=True) if revision is None]


async def share_sweep_opening(receivers: ReceiverRepository, fleets: FleetRegistry) -> None:
    """Open shards of each new full sweep, until cancelled."""
    store = receivers.store

    async def open_shards() -> None:
        try:
            while True:
                control, control_guard = await SweepRepository(store).load_control()
                if not (sweep := control.opening_sweep):
                    return
                head, _ = await fleets.repository.load_head()
                # The leader then reconciles no further version until the control record changes.
                if head.reconciled_version >= sweep.fleet_version and not head.reconciling_version:
                    break
                await asyncio.sleep(RETRY_SECONDS)
            topology = (await fleets.load_version(head.reconciled_version)).topology
            await revoke_stale_fences(store)  # A delayed write of the last sweep would close the new pairs.
            await ReceiverUpdater(receivers, [control_guard]).open_unclaimed_shards(topology, sweep)
        except* StoreError:
            pass  # The leader opens the rest.

    async with asyncio.TaskGroup() as group, aclosing(follow_prefix(store, CONTROL_KEY)) as updates:
        async for _ in updates:
            group.create_task(open_shards())
