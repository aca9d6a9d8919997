"""The leader's background work on leases. No promise depends on when it runs."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import suppress

from vantra.clock import sleep_for
from vantra.coordinator.analysis.alignments import ALIGNMENT_PREFIX
from vantra.coordinator.analysis.hold_context import CONTAMINATION_SECONDS, HOLD_PREFIX
from vantra.coordinator.analysis.outcomes import REPORT_PREFIX
from vantra.coordinator.membership.election import Leadership
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.plans import Plans
from vantra.coordinator.safety.leases import Leases
from vantra.coordinator.safety.quarantines import Quarantines
from vantra.coordinator.scale import LARGE_LOOP_COUNT
from vantra.store.groups import list_stores
from vantra.store.interface import MAX_TRANSACTION_OPERATIONS, Delete, Store, StoreError
from vantra.store.leases import (
    INCIDENT_PREFIX,
    LEASE_PREFIX,
    RESTORE_ROUND_ID,
    is_restore_lease,
    parse_round_id,
)
from vantra.store.mirror import iterate_pages
from vantra.store.rounds import RoundRepository

SCANS_PER_LEASE = 2
MIN_SCAN_SECONDS = 1.0  # Event-loop time.
SCANS_PER_DELETION = 30
DELETE_PAUSE_SECONDS = 0.01  # Event-loop time.


class Maintenance:
    def __init__(
        self, store: Store, plans: Plans, leases: Leases, quarantines: Quarantines, clock: ServiceClock
    ) -> None:
        self._store = store
        self._plans = plans
        self._leases = leases
        self._quarantines = quarantines
        self._clock = clock
        self._check_times: dict[str, float] = {}  # By experiment id: when its lease may have expired.

    async def run(self, leadership: Leadership) -> None:
        is_deletion_due = asyncio.Event()
        async with asyncio.TaskGroup() as group:
            group.create_task(self._scan_leases(leadership, is_deletion_due))
            while True:
                await is_deletion_due.wait()
                is_deletion_due.clear()
                with suppress(StoreError):
                    await self.delete_old_records()

    async def _scan_leases(self, leadership: Leadership, is_deletion_due: asyncio.Event) -> None:
        scan_count, large_round_ids = 0, set[int]()
        while True:
            lease_seconds = self._plans.fleets.topology.settings.lease_seconds
            interval_seconds = max(lease_seconds / SCANS_PER_LEASE, MIN_SCAN_SECONDS * self._clock.speed)
            with suppress(StoreError):
                await self._cancel_earlier_timelines(leadership)
                await self._expire_leases(lease_seconds - interval_seconds if scan_count else 0.0)
                scan_count += 1
                # A large round is deleted at once, before the next round's grants begin.
                round_ids = {x.plan.id for x in self._plans.list_rounds() if len(x.holds) >= LARGE_LOOP_COUNT}
                if scan_count % SCANS_PER_DELETION == 1 or large_round_ids - round_ids:
                    is_deletion_due.set()
                large_round_ids = round_ids
            await sleep_for(self._clock, interval_seconds)

    async def delete_old_records(self) -> None:
        """Delete the records of finished rounds without an open lease, and old incidents."""
        await self._commit_deletes(self._list_incident_deletes())
        control, *groups = list_stores(self._store)
        await self._delete_round_records(
            control, (LEASE_PREFIX, HOLD_PREFIX, ALIGNMENT_PREFIX, REPORT_PREFIX)
        )
        for group in groups:
            with suppress(StoreError):
                await self._delete_round_records(group, (REPORT_PREFIX,))

    async def _delete_round_records(self, store: Store, prefixes: Sequence[str]) -> None:
        finished = [
            (prefix, round_id)
            for prefix in prefixes
            async for round_id in _iterate_round_ids(store, prefix)
            if round_id != RESTORE_ROUND_ID
            and self._plans.get_round(round_id) is None
            and await self._plans.feed.load_round(round_id) is None
        ]
        open_ids = set[int]()
        if finished and LEASE_PREFIX in prefixes:
            # No lease can be granted in these rounds any more, so this list is complete.
            open_ids.update(map(parse_round_id, await self._leases.repository.list_open_experiment_ids()))
        for prefix, round_id in finished:
            if prefix != LEASE_PREFIX or round_id not in open_ids:
                await self._delete_prefix(store, f"{prefix}{round_id}-")

    async def _delete_prefix(self, store: Store, prefix: str) -> None:
        """Delete in small transactions.

        One transaction of many keys stalls etcd, and permanently enlarges a buffer that etcd 3.5 copies for
        each read after a write.
        """
        async for page in iterate_pages(store, prefix):
            await self._commit_deletes([Delete(entry.key) for entry in page.entries])

    async def _commit_deletes(self, deletes: list[Delete]) -> None:
        for start in range(0, len(deletes), MAX_TRANSACTION_OPERATIONS):
            await self._store.commit([], deletes[start : start + MAX_TRANSACTION_OPERATIONS])
            await asyncio.sleep(DELETE_PAUSE_SECONDS)

    async def _cancel_earlier_timelines(self, leadership: Leadership) -> None:
        for round_id, active_round in list(self._plans.feed.rounds.items()):
            if not active_round.is_cancelled and not self._plans.is_active(round_id):
                await RoundRepository(self._store).cancel_round(
                    round_id, self._clock.get_time(), [leadership.fence]
                )

    async def _expire_leases(self, min_remaining_seconds: float) -> None:
        """`min_remaining_seconds` is the least validity of a lease that no earlier scan has seen."""
        repository, now = self._leases.repository, self._clock.get_time()
        self._check_times = {
            name: self._check_times.get(name, now + min_remaining_seconds)
            for name in await repository.list_open_experiment_ids()
        }
        for record in await repository.read_records(
            [x for x, time in self._check_times.items() if time <= now]
        ):
            self._check_times[record.lease.experiment_id] = record.lease.expires_at
            await self._leases.expire_if_due(record)

    def _list_incident_deletes(self) -> list[Delete]:
        starts = [index.plan.start for index in self._plans.list_rounds()]
        horizon = min([self._clock.get_time(), *starts]) - 2 * CONTAMINATION_SECONDS
        deletes = []
        for name, record in self._quarantines.mirror.values.items():
            if record and record.lease.closed_at is not None and record.lease.closed_at < horizon:
                if is_restore_lease(record.lease):
                    if self._quarantines.is_restore_unconfirmed:  # Its loop would be quarantined again.
                        continue
                    deletes.append(Delete(LEASE_PREFIX + name))
                deletes.append(Delete(INCIDENT_PREFIX + name))
        return deletes


async def _iterate_round_ids(store: Store, prefix: str) -> AsyncIterator[int]:
    start_after = ""
    while entries := (await store.get_range(prefix, start_after=start_after, limit=1)).entries:
        round_id = entries[0].key.removeprefix(prefix).partition("-")[0]
        yield int(round_id)
        start_after = f"{prefix}{round_id}."  # "." follows "-" and precedes every digit.
