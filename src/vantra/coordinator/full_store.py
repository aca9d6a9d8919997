"""Frees space for a cancellation that a full store blocks."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import suppress

from vantra.coordinator.membership.election import Election
from vantra.protocol.sweeps import SweepState
from vantra.store.groups import GroupedStore, gather_results
from vantra.store.interface import (
    MAX_TRANSACTION_OPERATIONS,
    Compare,
    Delete,
    Put,
    Store,
    StoreError,
    StoreFullError,
)
from vantra.store.mirror import iterate_pages
from vantra.store.receiver_states import get_root_key
from vantra.store.receivers import COUPLING_HEAD_KEY, DEMAND_PREFIX, decode_demand
from vantra.store.sweeps import SweepRepository

CHECK_INTERVAL_HEARTBEATS = 4


async def free_space_periodically(store: Store, election: Election, heartbeat_seconds: float) -> None:
    """Without data groups this needs no leader, because none can be elected while the store is full."""
    while True:
        await asyncio.sleep(CHECK_INTERVAL_HEARTBEATS * heartbeat_seconds)
        with suppress(StoreError):
            if isinstance(store, GroupedStore):
                if election.leadership and (guard := await _load_cancellation(store)):
                    await gather_results(_free_group(x, store.control, guard) for x in store.groups)
            elif election.is_store_full and (guard := await _load_cancellation(store)):
                async for compares, deletes in _iterate_open_work(store):
                    await store.commit([guard, *compares], deletes)


async def _load_cancellation(store: Store) -> Compare | None:
    """Return the guard of the control record, if a sweep of pairs is being cancelled."""
    control, guard = await SweepRepository(store).load_control()
    sweep = control.sweep
    return guard if sweep and sweep.state is SweepState.CANCELLING and not sweep.diagnosis else None


async def _free_group(group: Store, control: Store, guard: Compare) -> None:
    try:
        await group.commit([], [Put(COUPLING_HEAD_KEY, b"")])  # Only a refused write shows that it is full.
    except StoreFullError:
        async for compares, deletes in _iterate_open_work(group):
            # A full group accepts no new fence. `compares` cover the time after this check.
            if await control.commit([guard], []):
                await group.commit(compares, deletes)


async def _iterate_open_work(store: Store) -> AsyncIterator[tuple[list[Compare], list[Delete]]]:
    """Yield transactions that delete open receivers' demands and readings. A cancellation needs neither."""
    async for page in iterate_pages(store, DEMAND_PREFIX, page_size=MAX_TRANSACTION_OPERATIONS // 2):
        if entries := [x for x in page.entries if decode_demand(x.value).open_count]:
            keys = [key for x in entries for key in (x.key, get_root_key(x.key.removeprefix(DEMAND_PREFIX)))]
            yield [Compare(x.key, x.revision) for x in entries], list(map(Delete, keys))
