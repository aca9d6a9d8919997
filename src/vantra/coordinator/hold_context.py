"""Collects what an analysis must know: how each relevant lease ended, and who else was held."""

import asyncio
from collections.abc import Sequence

from vantra.clock import sleep_for
from vantra.coordinator.batch_writer import BatchWriter
from vantra.coordinator.batching import BATCH_SIZE
from vantra.coordinator.lease_repository import INCIDENT_VERSION_KEY, RESOURCE_LOCK_PREFIX, LeaseRepository
from vantra.coordinator.leases import Leases
from vantra.coordinator.quarantines import Quarantines
from vantra.coordinator.service_clock import ServiceClock
from vantra.coordinator.timing import CoordinatorTiming
from vantra.detection.analysis import HoldContext
from vantra.experiment.round_index import RoundIndex
from vantra.leasing import rules
from vantra.protocol.records import Lease, LeaseState, Observation, VoidReason
from vantra.protocol.rounds import Experiment
from vantra.store.codec import Codec
from vantra.store.interface import Store

HOLD_PREFIX = "hold/"
# A push that did not go as planned is reported to analyses for this long after its proof of neutral.
CONTAMINATION_SECONDS = 3600.0
REPORT_TIMEOUT_TRIALS = 4.0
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
        clock: ServiceClock,
        timing: CoordinatorTiming,
    ) -> None:
        self._index = index
        self._store = store
        self._repository = LeaseRepository(store)
        self._leases = leases
        self._quarantines = quarantines
        self._clock = clock
        self._timing = timing
        self._settings = index.topology.settings
        self._poll_seconds = max(self._settings.trial_seconds / 8, MIN_POLL_SECONDS * clock.speed)
        self._closed_leases: dict[str, Lease] = {}
        self._reported_holds: dict[str, tuple[float, float]] = {}
        self._read_limit = asyncio.Semaphore(MAX_CONCURRENT_READS)

    def publish_hold(self, observation: Observation, writer: BatchWriter) -> None:
        """Make the hold's actual interval known to the analyses, on any node, that require it."""
        holds = map(self._index.holds.get, self._index.topology.list_receivers(observation.loop))
        is_required = any(hold and observation.loop in hold.required_loops for hold in holds)
        if is_required and observation.loop not in self._reported_holds:
            interval = self._reported_holds[observation.loop] = (observation.start, observation.end)
            writer.enqueue_value(self._format_hold_key(observation.loop), _INTERVAL_CODEC.encode(interval))

    async def read_context(self, observation: Observation) -> HoldContext:
        """Wait until no lease that can affect `observation` is active, or can still be granted."""
        if not observation.times:
            return HoldContext(self._index, [], {})
        experiments = self._index.list_reaching_experiments(observation.loop)
        leases = await self._wait_for_leases([x for x in experiments if x.start < observation.end])
        reported_holds = await self._wait_for_holds(observation)
        async with self._read_limit:
            leases += await self._read_other_leases(observation)
        return HoldContext(self._index, leases, reported_holds)

    async def _wait_for_leases(self, experiments: Sequence[Experiment]) -> list[Lease]:
        closed, delay_seconds = self._closed_leases, self._poll_seconds
        quarantined: dict[str, Lease] = {}

        def list_pending() -> list[Experiment]:
            return [x for x in experiments if x.id not in closed and x.id not in quarantined]

        while list_pending():
            async with self._read_limit:
                quarantined |= await self._resolve_leases(list_pending())
            if list_pending():
                await sleep_for(self._clock, delay_seconds)
                delay_seconds = min(2 * delay_seconds, 8 * self._poll_seconds)
        return [closed.get(x.id) or quarantined[x.id] for x in experiments]

    async def _resolve_leases(self, experiments: Sequence[Experiment]) -> dict[str, Lease]:
        """Cache the closed leases, cancel overdue experiments and return the quarantined leases."""
        missing = {experiment.id: experiment for experiment in experiments}
        quarantined = {}
        for record in await self._repository.read_records(list(missing)):
            lease = (await self._leases.expire_if_due(record)).lease
            del missing[lease.experiment_id]
            if lease.state is LeaseState.QUARANTINED:
                quarantined[lease.experiment_id] = lease
            elif not rules.is_open(lease):
                self._closed_leases[lease.experiment_id] = lease
        now = self._clock.get_time()
        tombstones = [
            rules.cancel_experiment(experiment, VoidReason.NOT_STARTED, now)
            for experiment in missing.values()
            if now > rules.compute_grant_window(experiment, self._settings)[1]
        ]
        if await self._repository.create_tombstones(tombstones):
            self._closed_leases.update((lease.experiment_id, lease) for lease in tombstones)
        return quarantined

    async def _wait_for_holds(self, observation: Observation) -> dict[str, tuple[float, float]]:
        holds, reported = self._index.holds, self._reported_holds
        required = [loop_id for loop_id in holds[observation.loop].required_loops if loop_id in holds]
        timeout_seconds = max(
            REPORT_TIMEOUT_TRIALS * self._settings.trial_seconds,
            self._timing.report_timeout_seconds * self._clock.speed,
        )
        started_at, delay_seconds = self._clock.get_time(), self._poll_seconds
        while missing := [loop_id for loop_id in required if loop_id not in reported]:
            now = self._clock.get_time()
            async with self._read_limit:
                missing = await self._read_holds([loop_id for loop_id in missing if loop_id not in reported])
            if not missing:
                break
            due_at = max(started_at, *(holds[loop_id].end for loop_id in missing))
            if now > due_at + timeout_seconds:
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
                if entry:
                    self._reported_holds[loop_id] = _INTERVAL_CODEC.decode(entry.value)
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
