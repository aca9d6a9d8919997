"""Frees space for a cancellation that a full store blocks."""

import asyncio
from contextlib import suppress

from vantra.coordinator.membership.election import Election
from vantra.protocol.sweeps import SweepState
from vantra.store.interface import MAX_TRANSACTION_OPERATIONS, Compare, Delete, Store, StoreError
from vantra.store.mirror import iterate_pages
from vantra.store.receiver_states import get_root_key
from vantra.store.receivers import DEMAND_PREFIX, decode_demand
from vantra.store.sweeps import SweepRepository

CHECK_INTERVAL_HEARTBEATS = 4


async def free_space_periodically(store: Store, election: Election, heartbeat_seconds: float) -> None:
    """This needs no leader, because none can be elected while the store is full."""
    while True:
        await asyncio.sleep(CHECK_INTERVAL_HEARTBEATS * heartbeat_seconds)
        if election.is_store_full:
            with suppress(StoreError):
                await _delete_open_work(store)


async def _delete_open_work(store: Store) -> None:
    """Delete the demands and readings of receivers with open pairs. A cancellation needs only the states."""
    control, guard = await SweepRepository(store).load_control()
    if control.sweep and control.sweep.state is SweepState.CANCELLING and not control.sweep.diagnosis:
        async for page in iterate_pages(store, DEMAND_PREFIX, page_size=MAX_TRANSACTION_OPERATIONS // 2):
            if entries := [x for x in page.entries if decode_demand(x.value).open_count]:
                keys = [
                    key for x in entries for key in (x.key, get_root_key(x.key.removeprefix(DEMAND_PREFIX)))
                ]
                compares = [guard, *(Compare(x.key, x.revision) for x in entries)]
                await store.commit(compares, list(map(Delete, keys)))
