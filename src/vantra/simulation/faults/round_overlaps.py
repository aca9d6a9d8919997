"""Checks in the store that no two unfinished rounds share a resource. It uses none of the planner's rules."""

import asyncio
from contextlib import aclosing

from vantra.coordinator.sweeps.context import run_until_first_returns
from vantra.simulation.faults.owner_activity import OwnerActivity
from vantra.simulation.virtual.store import StoreCluster
from vantra.store.fleets import FleetRepository
from vantra.store.memory import MemoryStore
from vantra.store.mirror import follow_prefix
from vantra.store.rounds import HEADER_CODEC, PLAN_CODEC, ROUND_COUNTER_KEY, ROUND_PREFIX, RoundRepository

RESTORE_CHECK_SECONDS = 10.0  # Less than any round lasts.


class RoundOverlaps:
    def __init__(self) -> None:
        self.conflicts: list[str] = []
        self.concurrent_count = 0  # Rounds that were saved while another was unfinished.
        self.owners = OwnerActivity()

    async def follow_rounds(self, store: StoreCluster) -> None:
        """Run until cancelled."""

        async def wait_for_restore(data: MemoryStore) -> None:
            while store.data is data:
                await asyncio.sleep(RESTORE_CHECK_SECONDS)

        while True:
            await run_until_first_returns(
                self._check_rounds(store.data),
                self.owners.follow_store(store.data),
                wait_for_restore(store.data),
            )

    async def _check_rounds(self, data: MemoryStore) -> None:
        unfinished: dict[str, set[str]] = {}  # By header key, the held loops and their resources.
        async with aclosing(follow_prefix(data, ROUND_PREFIX)) as updates:
            async for update in updates:
                for change in update.changes:
                    if change.value is None:
                        unfinished.pop(change.key, None)
                    elif change.key != ROUND_COUNTER_KEY and change.key not in unfinished:
                        names = await _list_held_names(data, change.key, change.value)
                        self.concurrent_count += bool(unfinished)
                        self.conflicts += (
                            f"{key} and {change.key} share {sorted(shared)}"
                            for key, other_names in unfinished.items()
                            if (shared := names & other_names)
                        )
                        unfinished[change.key] = names


async def _list_held_names(data: MemoryStore, key: str, header: bytes) -> set[str]:
    if (entry := await RoundRepository(data).load_plan(int(key.removeprefix(ROUND_PREFIX)))) is None:
        return set()
    held_ids = {hold.loop for hold in PLAN_CODEC.decode(entry.value).holds}
    fleet = (await FleetRepository(data).load_version(HEADER_CODEC.decode(header).fleet_version)).fleet
    loops = (loop for loop in fleet.loops if loop.id in held_ids)
    return {name for x in loops for name in (f"loop {x.id}", *(f"resource {r}" for r in x.resources))}
