"""The leader's side of a large fleet's sweep: it assigns the partitions to owners, and finishes their rounds.

The leader plans only if no other process may, so planning does not delay its heartbeats. It finishes every
round, so a reservation ends with its round even if the owner has stalled.
"""

import asyncio
import logging
import zlib
from collections.abc import Mapping

import msgspec

from vantra.coordinator.membership.election import CoordinatorRole
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.sweeps.assignment import AssignmentCache
from vantra.coordinator.sweeps.context import ClusterState, SweepContext, run_until_first_returns
from vantra.coordinator.sweeps.owner_statuses import OwnerStatuses
from vantra.coordinator.sweeps.progress import PROGRESS_INTERVAL_SECONDS, ProgressPublisher
from vantra.coordinator.sweeps.receivers import SweepReceivers
from vantra.coordinator.sweeps.rounds import SweepRounds
from vantra.coordinator.tasks import wait_for_event
from vantra.planning.sweeps.ownership import distribute_partitions
from vantra.store.owners import FalseAlarmCredit, OwnerRecord, OwnerRepository, OwnerStatus

logger = logging.getLogger(__name__)

# An owner keeps its partitions for this many heartbeat intervals after its heartbeat was removed.
OWNER_GRACE_HEARTBEATS = 10
# A process that has a heartbeat, but does not act on its record for this many, gets no partition.
ACKNOWLEDGMENT_HEARTBEATS = 60
EXCLUSION_HEARTBEATS = 1200  # Then it is a candidate again, since the store may have caused its delay.


class OwnerDelegation:
    """Serves one step of the driver."""

    def __init__(
        self,
        cluster: ClusterState,
        context: SweepContext,
        rounds: SweepRounds,
        receivers: SweepReceivers,
        publisher: ProgressPublisher,
        assignments: AssignmentCache,
    ) -> None:
        self._cluster = cluster
        self._context = context
        self._rounds = rounds
        self._receivers = receivers
        self._publisher = publisher
        self._assignments = assignments
        self._repository = OwnerRepository(cluster.store)
        self._has_changed = asyncio.Event()
        self._statuses = OwnerStatuses(cluster.store, self._apply_statuses)
        self._records: dict[str, tuple[OwnerRecord | None, int]] = {}  # With revisions, by process id.
        self._generation = 0
        self._credit: FalseAlarmCredit | None = None  # As stored.
        self._cut: tuple[Mapping[str, int], set[int], int] | None = None  # With its numbers and checksum.
        # By owner, the event-loop times at which it last had a heartbeat, and had acknowledged its record.
        self._live_times: dict[str, float] = {}
        self._acknowledged_times: dict[str, float] = {}
        self._exclusion_ends: dict[str, float] = {}  # Of the processes that did not acknowledge in time.

    async def run(self) -> None:
        """Return when no round is left and no pair is open. No owner can save a round afterwards."""
        self._records = await self._repository.load_records()
        self._generation = max((x.generation for x, _ in self._records.values() if x), default=0)
        await run_until_first_returns(
            self._statuses.run(), self._finish_rounds(), self._assign_until_finished()
        )
        await self._repository.save_records(dict.fromkeys(self._records), self._context.compares)
        self._publisher.efforts.update(await self._cluster.sweeps.repository.load_efforts())

    async def _assign_until_finished(self) -> None:
        """The last generation saves no round, so each owner has applied the others' final couplings."""
        checked_count = None  # The finished rounds at the start of this generation.
        await self._statuses.is_loaded.wait()
        while True:
            self._has_changed.clear()
            await self._save_credit()
            await self._assign_partitions()
            if self._records and all(
                (status := self._get_current_status(x)) and status.is_finished for x in self._records
            ):
                await self._rounds.synchronize_rounds()
                if not self._rounds.list_sweep_rounds():
                    await self._receivers.synchronize_demands()
                    is_open = self._receivers.select_open_demands(self._context.fleet.topology)
                    if checked_count == self._rounds.ledger.totals.round_count and not is_open:
                        return
                    checked_count, self._generation = (
                        self._rounds.ledger.totals.round_count,
                        self._generation + 1,
                    )
                    self._has_changed.set()
            await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)
            await wait_for_event(self._has_changed, self._cluster.timing.heartbeat_seconds)

    async def _finish_rounds(self) -> None:
        async def finish_round(active_round: ActiveRound) -> None:
            await self._rounds.cancel_if_disallowed(self._context, active_round)
            await self._rounds.finish_round(active_round)
            await self._receivers.synchronize_demands()  # It recovers the grants of the missing reports.
            self._receivers.has_progress.set()
            self._has_changed.set()

        started_ids: set[int] = set()
        async with asyncio.TaskGroup() as group:
            while True:
                active_rounds = {x.index.plan.id: x for x in self._rounds.list_sweep_rounds()}
                for round_id in sorted(active_rounds.keys() - started_ids):
                    group.create_task(finish_round(active_rounds[round_id]))
                started_ids = set(active_rounds)
                await self._cluster.rounds.wait_for_update()

    async def _save_credit(self) -> None:
        sweep_id = self._publisher.sweep.id
        if (credit := FalseAlarmCredit(sweep_id, self._rounds.false_alarms.sum_credit())) != self._credit:
            await self._repository.save_credit(credit, self._context.compares)
            self._credit = credit

    async def _assign_partitions(self) -> None:
        context = self._context
        assignment = await self._assignments.load_assignment(
            context, context.fleet.topology, self._publisher.sweep
        )
        if not self._cut or (self._cut[0] is not assignment and self._cut[0] != assignment):
            self._cut = assignment, set(assignment.values()), zlib.crc32(msgspec.msgpack.encode(assignment))
        _, numbers, checksum = self._cut
        # A write of an earlier step with an unknown outcome may commit at any time.
        self._records = await self._repository.load_records()
        previous = {x: record.numbers for x, (record, _) in self._records.items() if record}
        shares = distribute_partitions(numbers, self._list_candidates(), previous)
        changes: dict[str, OwnerRecord | None] = dict.fromkeys(sorted(self._records.keys() - shares.keys()))
        for index, (process_id, share) in enumerate(shares.items()):
            record = OwnerRecord(
                share,
                context.control_revision,
                checksum,
                len(numbers),
                context.unix_offset,
                self._generation,
                context.fleet.version,
                index,
            )
            if not ((old := self._records.get(process_id, (None, 0))[0]) and old.has_same_work(record)):
                changes[process_id] = record
        if changes:
            await self._repository.save_records(changes, context.compares)
            self._records = await self._repository.load_records()
            self._acknowledged_times = {x: y for x, y in self._acknowledged_times.items() if x not in changes}
        if shares != previous:
            logger.info("Assigned the partitions of sweep %d: %r", self._publisher.sweep.id, shares)

    def _list_candidates(self) -> list[str]:
        election, now = self._cluster.election, asyncio.get_running_loop().time()
        seconds = self._cluster.timing.heartbeat_seconds
        live_ids = {x for x, beat in election.heartbeats.items() if beat.role is not CoordinatorRole.SERVER}
        self._live_times = {x: now if x in live_ids else self._live_times.get(x, now) for x in self._records}
        self._exclusion_ends = {
            x: end for x, end in self._exclusion_ends.items() if x in live_ids and now < end
        }
        for process_id in self._records:
            if self._get_current_status(process_id):
                self._acknowledged_times[process_id] = now
            elif (
                now - self._acknowledged_times.setdefault(process_id, now)
                > ACKNOWLEDGMENT_HEARTBEATS * seconds
            ):
                self._exclusion_ends[process_id] = now + EXCLUSION_HEARTBEATS * seconds
        live_ids.update(
            x for x, time in self._live_times.items() if now - time <= OWNER_GRACE_HEARTBEATS * seconds
        )
        live_ids -= {x for x, beat in election.heartbeats.items() if beat.is_draining}
        return sorted(live_ids - self._exclusion_ends.keys() - {election.node}) or [election.node]

    def _get_current_status(self, process_id: str) -> OwnerStatus | None:
        status = self._statuses.values.get(process_id)
        return status if status and status.record_revision == self._records[process_id][1] else None

    def _apply_statuses(self) -> None:
        if statuses := self._statuses.values:
            self._publisher.components = {x: status.progress for x, status in statuses.items()}
        self._receivers.has_progress.set()
        self._has_changed.set()


async def dismiss_owners(cluster: ClusterState, context: SweepContext) -> None:
    """Call before the leader plans by itself, since the fleet may have been large in an earlier step."""
    repository = OwnerRepository(cluster.store)
    await repository.save_records(dict.fromkeys(await repository.load_records()), context.compares)
