"""Collects what an analysis must know: how each relevant lease ended, and who else was held."""

import asyncio
import math
from collections.abc import Sequence

from msgspec.structs import replace

from vantra.clock import sleep_for
from vantra.coordinator.analysis.alignments import RoundAlignments
from vantra.coordinator.errors import InvalidMessageError
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.safety.leases import Leases
from vantra.coordinator.safety.quarantines import Quarantines
from vantra.coordinator.timing import CoordinatorTiming
from vantra.detection.analysis import HoldContext
from vantra.experiment.round_index import RoundIndex
from vantra.leasing import rules
from vantra.protocol.messages import HoldProgress
from vantra.protocol.records import Lease, LeaseState, Observation, VoidReason
from vantra.protocol.rounds import MIN_OBSERVATION_TIMEOUT_TRIALS, Experiment, compute_observation_timeout
from vantra.store.batch_writer import BatchWriter
from vantra.store.batching import BATCH_SIZE, PACED_BATCH_SIZE
from vantra.store.codec import Codec
from vantra.store.groups import GroupedStore
from vantra.store.interface import Store
from vantra.store.leases import (
    INCIDENT_VERSION_KEY,
    RESOURCE_LOCK_PREFIX,
    LeaseRecord,
    LeaseRepository,
)
from vantra.store.mirror import decode_optional

HOLD_PREFIX = "hold/"
# A push that did not go as planned is reported to analyses for this long after its proof of neutral.
CONTAMINATION_SECONDS = 3600.0
MAX_CONCURRENT_READS = BATCH_SIZE
MIN_POLL_SECONDS = 0.05  # Event-loop time.

_INTERVAL_CODEC = Codec(tuple[float, float])


class HoldContextReader:
    """Serves one round. Final records are cached, so a node reads each at most a few times."""

    def __init__(
        self,
        index: RoundIndex,
        store: Store,
        leases: Leases,
        quarantines: Quarantines,
        presence: Presence,
        clock: ServiceClock,
        timing: CoordinatorTiming,
    ) -> None:
        self._index = index
        self._store = store
        self._repository = LeaseRepository(store)
        self._leases = leases
        self._quarantines = quarantines
        self._presence = presence
        self._clock = clock
        self._settings = index.topology.settings
        self._poll_seconds = max(self._settings.trial_seconds / 8, MIN_POLL_SECONDS * clock.speed)
        self.report_timeout_seconds = max(
            MIN_OBSERVATION_TIMEOUT_TRIALS * self._settings.trial_seconds,
            timing.report_timeout_seconds * clock.speed,
        )
        self.alignments = RoundAlignments(
            index, store, clock, self._poll_seconds, self.report_timeout_seconds
        )
        self._required_loops = set[str]().union(*(hold.required_loops for hold in index.plan.holds))
        self._final_leases: dict[str, Lease] = {}
        self._sender_holds: dict[str, tuple[float, float]] = {}  # By experiment id, as reported to this node.
        self._reported_holds: dict[str, tuple[float, float]] = {}
        self._read_limit = asyncio.Semaphore(
            PACED_BATCH_SIZE if isinstance(store, GroupedStore) else MAX_CONCURRENT_READS
        )

    async def publish_progress(self, loop_id: str, progress: HoldProgress) -> None:
        experiment = self._index.experiments.get(progress.experiment_id)
        if experiment is None or experiment.sender != loop_id:
            raise InvalidMessageError(
                f"experiment_id={progress.experiment_id!r} does not belong to loop {loop_id!r}"
            )
        if not -math.inf < progress.start <= progress.end < math.inf:
            raise InvalidMessageError(
                f"start={progress.start} and end={progress.end} must be finite and ordered"
            )
        await self._publish_sender_hold([experiment], (progress.start, progress.end))

    async def publish_hold(self, observation: Observation, writer: BatchWriter) -> None:
        """Make the hold's actual interval known to the analyses, on any node, that require it."""
        interval = (observation.start, observation.end)
        if observation.loop in self._required_loops and observation.loop not in self._reported_holds:
            self._reported_holds[observation.loop] = interval
            writer.enqueue_value(self._format_hold_key(observation.loop), _INTERVAL_CODEC.encode(interval))
        experiments = self._index.list_own_experiments(observation.loop)
        await self._publish_sender_hold(
            [x for x in experiments if x.start < self._clock.get_time()], interval
        )

    async def read_context(self, observation: Observation) -> HoldContext:
        """Wait until no lease that can affect `observation` is active, or can still be granted."""
        if not observation.times:
            return HoldContext(self._index, [], {})
        leases = await self._wait_for_leases(observation)
        reported_holds = await self._wait_for_holds(observation)
        misaligned_loops = await self.alignments.read_misaligned_loops(observation.loop, leases)
        async with self._read_limit:
            leases += await self._read_other_leases(observation)
        return HoldContext(self._index, leases, reported_holds, misaligned_loops=misaligned_loops)

    async def _publish_sender_hold(
        self, experiments: list[Experiment], interval: tuple[float, float]
    ) -> None:
        if pending := [x for x in experiments if x.id not in self._final_leases]:
            self._sender_holds.update((experiment.id, interval) for experiment in pending)
            for experiment in pending:
                if lease := await self._leases.add_sender_hold(experiment, interval):
                    self._final_leases[experiment.id] = lease
            await self._resolve_leases([x for x in pending if x.id not in self._final_leases])

    async def _wait_for_leases(self, observation: Observation) -> list[Lease]:
        experiments = self._index.list_reaching_experiments(observation.loop)
        pending = experiments = [x for x in experiments if x.start < observation.end]
        started_at, delay_seconds = self._clock.get_time(), self._poll_seconds
        final = self._final_leases
        unfinished: dict[str, Lease] = {}

        def is_pending(experiment: Experiment) -> bool:
            lease = unfinished.get(experiment.id)
            if lease is None or lease.state is LeaseState.ACTIVE:
                return True
            due_at = max(started_at, self._index.holds[lease.sender].end) + self.report_timeout_seconds
            is_needed = experiment.end < observation.end
            return rules.lacks_sender_hold(lease) and is_needed and self._clock.get_time() <= due_at

        while pending:
            async with self._read_limit:
                unfinished |= await self._resolve_leases([x for x in pending if x.id not in final])
            if pending := [x for x in pending if x.id not in final and is_pending(x)]:
                await sleep_for(self._clock, delay_seconds)
                delay_seconds = min(2 * delay_seconds, 8 * self._poll_seconds)
        return [final.get(x.id) or unfinished[x.id] for x in experiments]

    async def _resolve_leases(self, experiments: Sequence[Experiment]) -> dict[str, Lease]:
        """Cache the final leases, cancel overdue experiments and return the leases that may still change."""
        missing = {experiment.id: experiment for experiment in experiments}
        unfinished = {}
        for record in await self._repository.read_records(list(missing)):
            lease = await self._update_lease(record)
            del missing[lease.experiment_id]
            if rules.is_open(lease) or rules.lacks_sender_hold(lease):
                unfinished[lease.experiment_id] = lease
            else:
                self._final_leases[lease.experiment_id] = lease
        now = self._clock.get_time()
        tombstones = [
            rules.cancel_experiment(experiment, VoidReason.NOT_STARTED, now)
            for experiment in missing.values()
            if now > rules.compute_grant_window(experiment, self._settings)[1]
        ]
        if await self._repository.create_tombstones(tombstones):
            self._final_leases.update((lease.experiment_id, lease) for lease in tombstones)
        return unfinished

    async def _update_lease(self, record: LeaseRecord) -> Lease:
        """Record the lease's expiry, or the hold that its sender has reported to this node."""
        lease = record.lease
        if rules.lacks_sender_hold(lease) and (interval := self._sender_holds.get(lease.experiment_id)):
            experiment = self._index.experiments[lease.experiment_id]
            if final_lease := await self._leases.add_sender_hold(experiment, interval):
                return final_lease
            updated = await self._repository.replace_lease(record, replace(lease, sender_hold=interval))
            return (updated or record).lease
        return (await self._leases.expire_if_due(record)).lease

    async def _wait_for_holds(self, observation: Observation) -> dict[str, tuple[float, float]]:
        holds, reported = self._index.holds, self._reported_holds
        required = [loop_id for loop_id in holds[observation.loop].required_loops if loop_id in holds]
        timeout_seconds = self.report_timeout_seconds
        started_at, delay_seconds = self._clock.get_time(), self._poll_seconds
        while missing := [loop_id for loop_id in required if loop_id not in reported]:
            now = self._clock.get_time()
            async with self._read_limit:
                missing = await self._read_holds([loop_id for loop_id in missing if loop_id not in reported])
            if not missing:
                break
            due_at = max(started_at, *(holds[loop_id].end for loop_id in missing))
            # A connected agent may be waiting for the late samples of its hold.
            is_awaited = now <= due_at + compute_observation_timeout(self._settings)
            if now > due_at + timeout_seconds and not (
                is_awaited and any(map(self._presence.is_online, missing))
            ):
                break
            if now < due_at:  # A cancelled or aborted hold is reported before its planned end.
                await sleep_for(self._clock, min(due_at - now, timeout_seconds) + delay_seconds)
            else:
                await sleep_for(self._clock, delay_seconds)
                delay_seconds = min(2 * delay_seconds, timeout_seconds / 4)
        return {loop_id: reported[loop_id] for loop_id in required if loop_id in reported}

    async def _read_holds(self, loop_ids: list[str]) -> list[str]:
        """Cache the reported holds of `loop_ids` and return the loops that have not reported."""
        if loop_ids:
            entries = await self._store.get_many([self._format_hold_key(loop_id) for loop_id in loop_ids])
            for loop_id, entry in zip(loop_ids, entries, strict=True):
                if interval := decode_optional(entry, _INTERVAL_CODEC.decode):
                    self._reported_holds[loop_id] = interval
        return [loop_id for loop_id in loop_ids if loop_id not in self._reported_holds]

    async def _read_other_leases(self, observation: Observation) -> list[Lease]:
        """Return the uncompleted leases of other rounds that may have disturbed the hold."""
        resources = self._index.topology.loops[observation.loop].resources
        keys = [INCIDENT_VERSION_KEY, *(RESOURCE_LOCK_PREFIX + resource for resource in resources)]
        # In this snapshot, each such lease either owns a lock or has been recorded as an incident.
        version, *locks = await self._store.get_many(keys)
        if version:
            await self._quarantines.mirror.wait_for_revision(version.revision)
        leases = {lease.experiment_id: lease for lease in self._quarantines.list_incidents(resources)}
        holders = sorted({lock.value.decode() for lock in locks if lock})
        holders = [name for name in holders if name not in leases and name not in self._index.experiments]
        for record in await self._repository.read_records(holders):
            leases[record.lease.experiment_id] = (await self._leases.expire_if_due(record)).lease
        return [
            lease
            for lease in leases.values()
            if lease.experiment_id not in self._index.experiments
            and lease.state is not LeaseState.COMPLETED
            and lease.granted_at < observation.end
            and (lease.closed_at is None or lease.closed_at > observation.start - CONTAMINATION_SECONDS)
        ]

    def _format_hold_key(self, loop_id: str) -> str:
        return f"{HOLD_PREFIX}{self._index.plan.id}-{loop_id}"
