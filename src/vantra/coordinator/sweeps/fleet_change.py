"""The leader's activation of requested fleet changes, loop by loop.

- A loop that joins, and a harmless edit, take effect at once.
- A restriction, move or removal cancels the loop's experiments at once, and waits only for its open lease.
- Any other change takes effect between the loop's rounds. It cancels a round of the screening.

Settings that forbid the planned rounds cancel them, and take effect once no lease is active.
The activation of a change and the save of a round exclude each other, so neither misses the other.
"""

import asyncio
import logging
from collections.abc import Collection, Mapping
from contextlib import aclosing, suppress

import msgspec

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.round_feed import ActiveRound
from vantra.coordinator.sweeps.context import ClusterState
from vantra.coordinator.sweeps.rounds import SweepRounds
from vantra.coordinator.tasks import wait_for_event
from vantra.detection.receiver import summarize_channels
from vantra.fleet.difference import compute_patch_difference
from vantra.fleet.patch import FleetPatch, merge_patches
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.patch_review import PatchReview, review_patch, split_patch
from vantra.planning.sweeps.scope import list_guarded_resources
from vantra.planning.sweeps.succession import find_successors
from vantra.protocol.fleets import PendingChange, PendingChanges, PendingReason
from vantra.protocol.records import Lease, LeaseState
from vantra.protocol.rounds import is_automatic
from vantra.store.codec import SkipCorruptRecord
from vantra.store.fleet_queue import (
    QUEUE_COUNTER_KEY,
    FleetQueue,
    QueueCounter,
    QueueStatus,
    build_counter_put,
)
from vantra.store.fleet_records import FleetDelta
from vantra.store.groups import GroupedStore, find_data_index
from vantra.store.interface import Compare, StoreError, StoreUnavailableError
from vantra.store.mirror import RETRY_SECONDS, follow_prefix
from vantra.store.sweeps import require_commit

logger = logging.getLogger(__name__)

# Event-loop seconds between checks of the leases for which a change waits; the interval doubles.
MIN_CHECK_SECONDS = 0.25
MAX_CHECK_SECONDS = 8.0
MAX_RETRY_SECONDS = 2.0
MAX_REQUEST_COUNT = 32  # Their deletion must fit one transaction.
MAX_LISTED_COUNT = 100

_Waits = dict[str | None, tuple[PendingReason, str]]  # By loop id, or None for the settings.


def _describe_lease(lease: Lease) -> tuple[PendingReason, str]:
    if lease.state is LeaseState.ACTIVE:
        return PendingReason.LEASE, f"the push of experiment {lease.experiment_id} is ending"
    return PendingReason.QUARANTINE, (
        f"the lease of experiment {lease.experiment_id} has expired without a proof of neutral; "
        "see `vantra quarantine list`"
    )


class FleetActivator:
    def __init__(self, cluster: ClusterState, rounds: SweepRounds, fence: Compare) -> None:
        self._cluster = cluster
        self._rounds = rounds
        self._fence = fence
        self._waits: _Waits = {}  # Of the last examination.
        self._reasons: set[PendingReason] = set()  # Those in `_waits`.
        self._is_due = asyncio.Event()
        self._started_count = self._finished_count = 0  # Examinations.
        self._has_finished = asyncio.Condition()

    async def run(self) -> None:
        self._cluster.rounds.add_listener(self._notice_round)
        self._cluster.quarantines.add_listener(self._notice_lease)
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._examine_continuously())
                async with aclosing(follow_prefix(self._cluster.store, QUEUE_COUNTER_KEY)) as updates:
                    async for _ in updates:
                        self._is_due.set()
        finally:
            self._cluster.rounds.remove_listener(self._notice_round)
            self._cluster.quarantines.remove_listener(self._notice_lease)

    async def wait_for_activation(self) -> None:
        """Return once the changes that waited for a finished round are in force, and no settings wait."""
        count = 1
        if PendingReason.ROUND in self._reasons:
            count = self._started_count + 1
            self._is_due.set()
        async with self._has_finished:
            await self._has_finished.wait_for(
                lambda: self._finished_count >= count and None not in self._waits
            )

    def _notice_round(self, active_round: ActiveRound) -> None:
        is_closed = active_round.is_closed.is_set()
        # An owner may have saved a new round just before a restriction became pending.
        if PendingReason.ROUND in self._reasons if is_closed else self._reasons - {PendingReason.ROUND}:
            self._is_due.set()

    def _notice_lease(self, sender: str) -> None:
        if sender in self._waits or None in self._waits:
            self._is_due.set()

    async def _examine_continuously(self) -> None:
        interval_seconds = MIN_CHECK_SECONDS
        while True:
            if self._reasons - {PendingReason.ROUND}:
                await wait_for_event(self._is_due, interval_seconds)
            else:
                await self._is_due.wait()
            is_woken = self._is_due.is_set()
            interval_seconds = MIN_CHECK_SECONDS if is_woken else min(2 * interval_seconds, MAX_CHECK_SECONDS)
            self._is_due.clear()
            self._started_count += 1
            started_at = asyncio.get_running_loop().time()
            try:
                await self._examine_queue()
            except StoreError as error:
                logger.debug("Examining the fleet's changes again after %r", error)
                self._is_due.set()
                # An owner may need this interval for a save, which takes about as long as an examination.
                seconds = asyncio.get_running_loop().time() - started_at
                await asyncio.sleep(min(max(seconds, RETRY_SECONDS), MAX_RETRY_SECONDS))
                continue
            async with self._has_finished:
                self._finished_count = self._started_count
                self._has_finished.notify_all()

    async def _examine_queue(self) -> None:
        cluster, rounds = self._cluster, self._rounds
        async with rounds.write_lock:
            queue = await cluster.fleets.queue.load_queue(MAX_REQUEST_COUNT)
            if not queue.requests and queue.pending.is_empty:
                self._waits, self._reasons = {}, set()
                return
            counter = await rounds.load_counter()
            current = await cluster.fleets.resolve_head(queue.head, queue.head_guard)
            review = await cluster.run_blocking(review_patch, current.topology, queue.merge_patches())
            for active_round in list(cluster.rounds.rounds.values()):
                await rounds.restrict_round(active_round, review.restrictions)
                index = active_round.index
                if (
                    is_automatic(index.plan.priority_id)
                    and index.holds.keys() & review.reconfigured_loops.keys()
                ):
                    await rounds.cancel_round(active_round)
            waits = await self._list_waits(current.topology, review)
            ready, pending = split_patch(current.topology, review.patch, waits.keys())
            # No round may have been saved since the feed was read.
            compares = [self._fence, counter.guard]
            await self._activate_patch(queue, current, ready, pending.is_empty, compares)
            await self._fence_guardrails(merge_patches([ready, *queue.requests.values()]))
            version = max([queue.status.examined_version, *queue.requests])
            status = QueueStatus(version, self._summarize_waits(waits, queue.status.changes))
            if queue.requests or (pending, status) != (queue.pending, queue.status):
                require_commit(await cluster.fleets.queue.replace_requests(queue, pending, status, compares))
        self._waits, self._reasons = waits, {reason for reason, _ in waits.values()}
        if version < queue.counter.requested_version:
            self._is_due.set()

    async def _list_waits(self, topology: Topology, review: PatchReview) -> _Waits:
        """Call it after the cancellation of the restricted experiments, so that no grant can follow."""
        cluster, waits = self._cluster, _Waits()
        if review.restrictions.settings or review.successors:
            leases = await cluster.leases.list_open_leases()
        else:
            leases = await cluster.leases.repository.read_open_leases(review.reconfigured_loops)
        for lease in leases:
            if lease.sender in review.reconfigured_loops:
                waits[lease.sender] = _describe_lease(lease)
            if locks := review.list_new_locks(topology, lease):
                await self._extend_lease(lease, locks)
            if review.restrictions.settings and lease.state is LeaseState.ACTIVE:
                waits[None] = _describe_lease(lease)
        if None in waits:  # The loops were validated with the new settings.
            return (
                dict.fromkeys(review.patch.loops, (PendingReason.SETTINGS, "new settings come first")) | waits
            )
        unrestricted_loops = review.reconfigured_loops.keys() - review.restrictions.loops.keys()
        for round_id, active_round in cluster.rounds.rounds.items():
            holds = () if active_round.is_cancelled else active_round.index.holds
            for loop_id in sorted(x for x in unrestricted_loops if x in holds):
                waits[loop_id] = PendingReason.ROUND, f"the loop takes part in round {round_id}"
        return waits

    async def _extend_lease(self, lease: Lease, locks: Collection[str]) -> None:
        """Its push may already act on `locks`. Take the free ones, and end the pushes that own the others."""
        owner_ids = require_commit(
            await self._cluster.leases.repository.add_locks(lease.experiment_id, locks)
        )
        for active_round in list(self._cluster.rounds.rounds.values()):
            await self._rounds.cancel_experiments(
                active_round, [x for x in owner_ids if x in active_round.index.experiments]
            )

    async def _activate_patch(
        self,
        queue: FleetQueue,
        current: FleetVersion,
        patch: FleetPatch,
        is_complete: bool,
        compares: list[Compare],
    ) -> None:
        """A version has the number of the last request that it includes, or a new one if that is used."""
        cluster, counter, operations = self._cluster, queue.counter, []
        version = max([queue.status.examined_version, *queue.requests])
        if patch.is_empty and not (is_complete and version > current.version):
            return
        if version <= current.version:
            if counter.version > current.version:  # A later request remains to be examined.
                raise StoreError(f"version {counter.version} is not among the first {MAX_REQUEST_COUNT}")
            version = counter.version + 1
            operations.append(build_counter_put(QueueCounter(version, counter.requested_version)))
            compares = [*compares, queue.counter_guard]
        difference = await cluster.run_blocking(compute_patch_difference, current.topology, patch)
        noise_units = await self._load_noise_units(current.topology, patch)
        delta = FleetDelta(
            version,
            current.version,
            cluster.service_clock.get_time(),
            patch,
            difference.invalidated_senders,
            difference.invalidated_receivers,
            noise_units,
            find_successors(current.topology, patch),
        )
        repository = cluster.fleets.repository
        require_commit(
            await repository.activate_delta(queue.head, delta, [*compares, queue.head_guard], operations)
        )
        await cluster.fleets.load_current()

    async def _fence_guardrails(self, patch: FleetPatch) -> None:
        """Rewrite the headers of the rounds that push on a guardrail of `patch`.

        A node whose watches lag then grants no lease in them before it has loaded the fleet in force.
        """
        feed, now = self._cluster.rounds, self._cluster.service_clock.get_time()
        resources = sorted(list_guarded_resources(filter(None, patch.loops.values())))
        for round_id, active_round in list(feed.rounds.items()):
            if not active_round.is_closed.is_set() and active_round.index.list_experiments_on(resources, ""):
                revision = await feed.repository.cancel_experiments(round_id, (), now, [self._fence])
                await feed.wait_for_revision(require_commit(revision))

    async def _load_noise_units(self, old: Topology, patch: FleetPatch) -> dict[str, dict[str, float]]:
        noise_units, store, failed_indexes = {}, self._cluster.store, set[int]()
        for loop_id, after in patch.loops.items():
            if not (after and (before := old.loops.get(loop_id))):
                continue
            if {(x.id, x.unit) for x in before.channels} <= {(x.id, x.unit) for x in after.channels}:
                continue
            # Unreadable evidence must not block the activation.
            if (group_index := find_data_index(store, loop_id)) in failed_indexes:
                continue
            try:
                with SkipCorruptRecord(loop_id), suppress(msgspec.DecodeError):
                    if state := (await self._cluster.receivers.load_receiver(loop_id)).state:
                        summaries = summarize_channels(state, before, old.settings)
                        noise_units[loop_id] = {name: float(x.noise_unit) for name, x in summaries.items()}
            except StoreUnavailableError:
                if not isinstance(store, GroupedStore):
                    raise
                failed_indexes.add(group_index)  # The patch may have a guardrail, which waits for no group.
        return noise_units

    def _summarize_waits(
        self, waits: Mapping[str | None, tuple[PendingReason, str]], previous: PendingChanges
    ) -> PendingChanges:
        now, times = self._cluster.service_clock.get_time(), {x.loop: x.since for x in previous.items}
        changes = [PendingChange(x, *wait, times.get(x, now)) for x, wait in waits.items()]
        changes.sort(key=lambda x: (x.reason is not PendingReason.QUARANTINE, x.loop or ""))
        return PendingChanges(len(changes), tuple(changes[:MAX_LISTED_COUNT]))
