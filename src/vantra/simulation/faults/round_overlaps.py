"""Checks in the store that no two unfinished rounds share a resource. It uses none of the planner's rules.

Only a round with priority may use the loops that a sweep's round lists as preempted, and it must start at
least `lease_seconds` after their preemption.
"""

import asyncio
from contextlib import aclosing

from vantra.coordinator.sweeps.context import run_until_first_returns
from vantra.protocol.rounds import HoldPosition
from vantra.simulation.faults.owner_activity import OwnerActivity
from vantra.simulation.virtual.store import StoreCluster
from vantra.store.fleets import FleetRepository
from vantra.store.memory import MemoryStore
from vantra.store.mirror import follow_prefix
from vantra.store.rounds import (
    HEADER_CODEC,
    PLAN_CODEC,
    ROUND_COUNTER_KEY,
    ROUND_PREFIX,
    RoundHeader,
    RoundRepository,
)

RESTORE_CHECK_SECONDS = 10.0  # Less than any round lasts.


class RoundOverlaps:
    def __init__(self) -> None:
        self.conflicts: list[str] = []
        self.concurrent_count = 0  # Rounds that were saved while another was unfinished.
        self.preempted_keys: set[str] = set()  # Of the rounds that went on without some of their loops.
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
        unfinished: dict[str, dict[str, set[str]]] = {}  # By header key, the result of `_list_held_names`.
        preemption_times: dict[str, dict[str, float]] = {}  # By header key and loop id.
        priority_keys: set[str] = set()
        async with aclosing(follow_prefix(data, ROUND_PREFIX)) as updates:
            async for update in updates:
                for change in update.changes:
                    if change.value is None:
                        unfinished.pop(change.key, None)
                    elif change.key != ROUND_COUNTER_KEY:
                        header = HEADER_CODEC.decode(change.value)
                        preemption_times[change.key] = header.preempted_loops
                        if header.preempted_loops:
                            self.preempted_keys.add(change.key)
                        if change.key in unfinished:
                            continue
                        deadline, names = await _list_held_names(data, change.key, header)
                        if deadline is not None:
                            priority_keys.add(change.key)
                        self.concurrent_count += bool(unfinished)
                        for key, others in unfinished.items():
                            held_ids = set(others)
                            if deadline is not None and key not in priority_keys:
                                held_ids -= {
                                    x for x, time in preemption_times[key].items() if time <= deadline
                                }
                            other_names = set[str]().union(*(others[x] for x in held_ids))
                            if shared := other_names & set[str]().union(*names.values()):
                                self.conflicts.append(f"{key} and {change.key} share {sorted(shared)}")
                        unfinished[change.key] = names


async def _list_held_names(
    data: MemoryStore, key: str, header: RoundHeader
) -> tuple[float | None, dict[str, set[str]]]:
    """Return a deadline, and by held loop the names of it and of its resources.

    The round may use the loops that were preempted by the deadline, which is None without priority.
    A neighbor that an investigation only holds records nothing, so other rounds may use its resources.
    """
    if (entry := await RoundRepository(data).load_plan(int(key.removeprefix(ROUND_PREFIX)))) is None:
        return None, {}
    plan = PLAN_CODEC.decode(entry.value)
    names = {hold.loop: {f"loop {hold.loop}"} for hold in plan.holds}
    passive_ids = {x.loop for x in plan.holds if plan.priority_id and x.position is HoldPosition.NEUTRAL}
    passive_ids -= {x.sender for x in plan.experiments}
    fleet = (await FleetRepository(data).load_version(header.fleet_version)).fleet
    for loop in fleet.loops:
        if loop.id in names and loop.id not in passive_ids:
            names[loop.id].update(f"resource {x}" for x in loop.resources)
    return plan.start - fleet.settings.lease_seconds if plan.priority_id else None, names
