"""Frees space for a cancellation that a full store blocks."""

import asyncio
from contextlib import suppress

from vantra.coordinator.membership.election import Election
from vantra.protocol.sweeps import SweepState
from vantra.store.interface import MAX_TRANSACTION_OPERATIONS, Compare, Delete, Store, StoreError
from vantra.store.mirror import iterate_pages
from vantra.store.receivers import DEMAND_CODEC, DEMAND_PREFIX
from vantra.store.sweeps import SweepRepository

CHECK_INTERVAL_HEARTBEATS = 4


async def free_space_periodically(store: Store, election: Election, heartbeat_seconds: float) -> None:
    """This needs no leader, because none can be elected while the store is full."""
    while True:
        await asyncio.sleep(CHECK_INTERVAL_HEARTBEATS * heartbeat_seconds)
        if election.is_store_full:
            with suppress(StoreError):
                await _delete_open_demands(store)


async def _delete_open_demands(store: Store) -> None:
    """Only planning needs them. The cancellation then writes small ones, from the receivers' states."""
    control, guard = await SweepRepository(store).load_control()
    if control.sweep and control.sweep.state is SweepState.CANCELLING and not control.sweep.diagnosis:
        async for page in iterate_pages(store, DEMAND_PREFIX, page_size=MAX_TRANSACTION_OPERATIONS - 1):
            if entries := [x for x in page.entries if DEMAND_CODEC.decode(x.value).open_count]:
                compares = [guard, *(Compare(x.key, x.revision) for x in entries)]
                await store.commit(compares, [Delete(x.key) for x in entries])
