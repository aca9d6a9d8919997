"""Plans the partitions that the leader has assigned to this process.

Like the leader's driver, an owner reads the stored state and acts on it until that state changes or a write
fails. Each write compares the owner's record and the sweep's control record. So an owner that was paused or
cut off changes nothing once its partitions have moved, and it needs no leader until then.
"""

import asyncio
import logging
import random
from collections.abc import Callable, Collection, Mapping
from contextlib import aclosing

from msgspec.structs import replace

from vantra.coordinator.membership.election import TIMELINE_KEY
from vantra.coordinator.sweeps.absences import LoopAbsences
from vantra.coordinator.sweeps.component_group import ComponentGroup, PlanningTimeoutError
from vantra.coordinator.sweeps.context import ClusterState, SweepContext, run_until_first_returns
from vantra.coordinator.sweeps.owner_progress import OwnerProgress
from vantra.coordinator.sweeps.receivers import SweepReceivers
from vantra.coordinator.sweeps.round_writer import RoundWriter
from vantra.coordinator.sweeps.runner_factory import RunnerFactory, compute_change_timeout
from vantra.coordinator.sweeps.steps import repeat_steps, wait_for_change
from vantra.fleet.topology import Topology
from vantra.planning.rounds.policies import LagTotals
from vantra.planning.sweeps.partitions import Partition
from vantra.protocol.fleets import PendingReason
from vantra.protocol.sweeps import Sweep
from vantra.store.fleets import FLEET_HEAD_KEY
from vantra.store.groups import revoke_stale_fences
from vantra.store.interface import Compare
from vantra.store.mirror import Mirror, follow_prefix
from vantra.store.owners import OWNER_CODEC, OwnerRecord, OwnerRepository, OwnerStatus
from vantra.store.partitions import load_partitions
from vantra.store.sweeps import OWNER_PREFIX, require_commit

logger = logging.getLogger(__name__)

# Event-loop seconds between checks of the fleet changes for which a plan waits; the interval doubles.
MIN_CHECK_SECONDS = 0.25
MAX_CHECK_SECONDS = 8.0
# For one computation of a plan. It takes about 1 ms for each loop, and a partition may have the whole fleet.
MIN_PLANNING_TIMEOUT_SECONDS = 600.0
PLANNING_TIMEOUT_SECONDS_PER_LOOP = 0.01


async def own_partitions(cluster: ClusterState, rng: random.Random) -> None:
    """Run until cancelled. A process without a record keeps nothing but its watch."""
    records = Mirror(cluster.store, OWNER_PREFIX + cluster.election.node, OWNER_CODEC.decode)

    async def wait_until(predicate: Callable[[], object]) -> None:
        while not predicate():
            await records.wait_for_update()

    async with asyncio.TaskGroup() as group:
        group.create_task(records.run())
        while True:
            await wait_until(lambda: records.values)
            await cluster.wait_until_ready()
            await run_until_first_returns(
                PartitionOwner(cluster, rng, records).run(), wait_until(lambda: not records.values)
            )


class _OwnerRounds(RoundWriter):
    async def _update_credit(self) -> None:
        self.false_alarms.fixed_credit = await OwnerRepository(self._cluster.store).load_credit(
            self.ledger.sweep_id
        )


class _OwnerScope:
    """Implements `PartitionScope`."""

    def __init__(
        self, assignment: Mapping[str, int], numbers: Collection[int], receivers: SweepReceivers
    ) -> None:
        self.numbers: frozenset[int] | None = frozenset(numbers)
        self._assignment = assignment
        self._receivers = receivers

    async def load_assignment(self, topology: Topology) -> Mapping[str, int]:
        return self._assignment

    async def load_demands(self, partitions: Collection[Partition]) -> None:
        await self._receivers.select_receivers(x for part in partitions for x in part.topology.loops)


class PartitionOwner:
    """Its ledger, planners and lag totals outlast a step, because loading them is expensive."""

    def __init__(self, cluster: ClusterState, rng: random.Random, records: Mirror[OwnerRecord]) -> None:
        self._cluster = cluster
        self._rng = rng
        self._records = records
        self._rounds = _OwnerRounds(cluster)
        self._components = ComponentGroup(cluster)
        self._absences = LoopAbsences(cluster)
        self._absences.has_other_writers = True
        self._lag_totals: LagTotals = {}
        self._record: OwnerRecord | None = None  # Of the last step that reached its partitions.
        self._publisher: OwnerProgress | None = None

    async def run(self) -> None:
        with self._components.follow_conditions(self._absences):
            await run_until_first_returns(self._rounds.amplitudes.run(), repeat_steps(self._run_step))

    async def _run_step(self) -> None:
        cluster, records = self._cluster, self._records
        record, revision = records.values.get(""), records.revisions.get("", 0)
        fence = Compare(OWNER_PREFIX + cluster.election.node, revision)

        async def wait_for_record() -> None:
            while records.revisions.get("", 0) == revision:
                await records.wait_for_update()

        control, control_guard = await cluster.sweeps.repository.load_control()
        if not (
            record and (sweep := control.active_sweep) and control_guard.revision == record.control_revision
        ):
            await wait_for_record()
            return
        # A round must not be planned in an earlier timeline, and saved in a later one.
        compares = [fence, control_guard, cluster.election.get_fence(TIMELINE_KEY)]
        status = self._publisher.status if self._publisher else OwnerStatus()
        status = replace(status, record_revision=revision, is_finished=False)
        await OwnerRepository(cluster.store).save_status(cluster.election.node, status, compares)
        await revoke_stale_fences(cluster.store)  # Those of the partitions' earlier owners.
        head, _ = await cluster.fleets.repository.load_head()
        fleet = await cluster.fleets.load_version(head.reconciled_version)
        context = SweepContext(control, fleet, compares, record.unix_offset)
        receivers = SweepReceivers(
            cluster, fence, self._rounds.false_alarms, self._lag_totals, loads_all=False
        )
        self._components.planning_timeout_seconds = max(
            MIN_PLANNING_TIMEOUT_SECONDS, PLANNING_TIMEOUT_SECONDS_PER_LOOP * len(fleet.topology.loops)
        )
        try:
            await run_until_first_returns(
                wait_for_record(),
                wait_for_change(cluster, control_guard),
                receivers.run(),
                self._follow_fleet(context, receivers),
                self._run_sweep(context, sweep, record, status, receivers),
            )
        except* PlanningTimeoutError:
            # The leader replaces an owner whose status does not acknowledge its record.
            logger.warning("Giving up the partitions %r of sweep %d", record.numbers, sweep.id, exc_info=True)
            status = replace(self._publisher.status if self._publisher else status, record_revision=0)
            await OwnerRepository(cluster.store).save_status(cluster.election.node, status, compares)
            await wait_for_record()

    async def _follow_fleet(self, context: SweepContext, receivers: SweepReceivers) -> None:
        fleets = self._cluster.fleets
        async with aclosing(follow_prefix(self._cluster.store, FLEET_HEAD_KEY)) as updates:
            async for _ in updates:
                head, _ = await fleets.repository.load_head()
                receivers.fleet = await fleets.load_version(head.reconciled_version)
                context.set_fleet(receivers.fleet)
                receivers.has_progress.set()

    async def _run_sweep(
        self,
        context: SweepContext,
        sweep: Sweep,
        record: OwnerRecord,
        status: OwnerStatus,
        receivers: SweepReceivers,
    ) -> None:
        cluster, rounds, repository = self._cluster, self._rounds, self._cluster.sweeps.repository
        await rounds.amplitudes.wait_until_loaded()
        await rounds.load_ledger(sweep.id)
        self._apply_record(record)
        cut = await load_partitions(cluster.store)
        stored = require_commit((await repository.load_control_with_progress()).sweep)
        previous = await repository.load_cost() if sweep.kind == "full" else None
        self._publisher = publisher = OwnerProgress(
            cluster,
            context,
            replace(sweep, progress=stored.progress),
            receivers,
            rounds,
            previous.cost if previous else None,
            await repository.load_efforts(),
            record,
            status,
            self._components.list_fleet_versions,
        )
        factory = RunnerFactory(
            cluster,
            context,
            receivers,
            rounds,
            self._absences,
            publisher,
            self._rng,
            await repository.load_limits() if sweep.has_plan else None,
            self._components.run_planning,
            self._wait_for_activation,
        )
        scope = _OwnerScope(cut.assignment if cut else {}, record.numbers, receivers)
        await run_until_first_returns(
            publisher.run(),
            rounds.follow_rounds(),
            self._run_partitions(factory, scope, publisher, receivers),
        )

    def _apply_record(self, record: OwnerRecord) -> None:
        old, self._record = self._record, record
        starts = self._rounds.reservations.starts
        starts.set_slot(record.owner_index, max(record.number_count, 1) / max(record.own_count, 1))
        if not old or old.control_revision != record.control_revision:
            starts.set_origin(self._cluster.service_clock.get_time())
        if old and (old.cut_checksum != record.cut_checksum or not set(old.numbers) <= set(record.numbers)):
            self._lag_totals.clear()

    async def _run_partitions(
        self, factory: RunnerFactory, scope: _OwnerScope, publisher: OwnerProgress, receivers: SweepReceivers
    ) -> None:
        def report_finished(is_finished: bool) -> None:
            publisher.is_finished = is_finished
            receivers.has_progress.set()

        await publisher.statuses.is_loaded.wait()
        receivers.add_listener(self._components.notify_reopened_receiver)
        await factory.wait_for_changes()
        await self._components.run_components(
            factory, scope, self._rounds.list_sweep_rounds(), self._rounds.finish_round, report_finished
        )

    async def _wait_for_activation(self) -> None:
        """Like `FleetActivator.wait_for_activation`, from the status that the leader saves."""
        cluster, get_time, seconds = self._cluster, asyncio.get_running_loop().time, MIN_CHECK_SECONDS
        deadline = get_time() + compute_change_timeout(cluster)
        while changes := (await cluster.fleets.queue.load_status())[0].changes.items:
            holds = [x.index.holds for x in cluster.rounds.rounds.values() if not x.is_cancelled]
            is_due = any(
                x.reason is PendingReason.ROUND and not any(x.loop in loop_ids for loop_ids in holds)
                for x in changes
            )
            if all(x.loop for x in changes) and not (is_due and get_time() < deadline):
                break
            await asyncio.sleep(seconds)
            seconds = min(2 * seconds, MAX_CHECK_SECONDS)
        await cluster.fleets.load_current()
