"""What an owner exchanges with the other processes: its status, theirs, and the sweep's active time."""

from collections.abc import Callable
from contextlib import aclosing

from msgspec.structs import replace

from vantra.coordinator.sweeps.context import ClusterState, SweepContext, run_until_first_returns
from vantra.coordinator.sweeps.owner_statuses import OwnerStatuses
from vantra.coordinator.sweeps.progress import ProgressPublisher
from vantra.coordinator.sweeps.receivers import SweepReceivers
from vantra.coordinator.sweeps.round_writer import RoundWriter
from vantra.planning.rounds.policies import LagTotals, sum_couplings
from vantra.planning.sweeps.component_progress import merge_progress
from vantra.planning.sweeps.effort import ComponentEffort
from vantra.planning.sweeps.overrun import select_largest_overrun
from vantra.protocol.sweeps import Sweep, SweepCost
from vantra.store.codec import SkipCorruptRecord
from vantra.store.mirror import follow_prefix
from vantra.store.owners import OwnerRecord, OwnerRepository, OwnerStatus
from vantra.store.sweeps import PROGRESS_CODEC, PROGRESS_KEY

_OTHER_OWNERS = ""  # Their key in `LagTotals`, whose other keys are loop ids.


class OwnerProgress(ProgressPublisher):
    """Serves one step of an owner. It saves the owner's status in place of the sweep's progress."""

    def __init__(
        self,
        cluster: ClusterState,
        context: SweepContext,
        sweep: Sweep,
        receivers: SweepReceivers,
        rounds: RoundWriter,
        previous_cost: SweepCost | None,
        efforts: dict[str, ComponentEffort],
        record: OwnerRecord,
        status: OwnerStatus,
        list_fleet_versions: Callable[[], list[int]],
    ) -> None:
        """`status` is the stored one, which has acknowledged `record`."""
        super().__init__(cluster, context, sweep, receivers, rounds.ledger, None, previous_cost, efforts)
        self.status = status
        self.is_finished = False
        self.statuses = OwnerStatuses(cluster.store, self._apply_statuses)
        self._record = record
        self._saved_revision = 0  # Of the last status that this step has saved.
        self._reservations = rounds.reservations
        self._lag_totals: LagTotals = receivers.lag_totals
        self._list_fleet_versions = list_fleet_versions

    async def run(self) -> None:
        await run_until_first_returns(super().run(), self.statuses.run(), self._follow_active_time())

    async def save_progress(self) -> None:
        if not (self.components or self.is_finished):  # The last step's status stands until then.
            return
        progress = merge_progress(self.components.values())
        efforts = (self.efforts[x] for x in self.components if x in self.efforts)
        progress.deadline_warning = select_largest_overrun(
            [progress.deadline_warning, *(x.deadline_warning for x in efforts)]
        )
        status = replace(
            self.status,
            number_count=self._record.own_count,
            fleet_version=min([self._context.fleet.version, *self._list_fleet_versions()]),
            is_finished=self.is_finished,
            progress=progress,
            requests=self._reservations.list_requests(),
            lag_totals={
                kind: sum_couplings([y for x, y in list(reports.items()) if x != _OTHER_OWNERS])
                for kind, reports in list(self._lag_totals.items())
            },
        )
        if status != self.status or self._is_overwritten():
            node, compares = self._cluster.election.node, self._context.compares
            self._saved_revision = await OwnerRepository(self._cluster.store).save_status(
                node, status, compares
            )
            self.status = status

    def _is_overwritten(self) -> bool:
        """A save with an unknown outcome may commit after a later one."""
        return self.statuses.revisions.get(self._cluster.election.node, 0) > self._saved_revision

    async def _follow_active_time(self) -> None:
        async with aclosing(follow_prefix(self._cluster.store, PROGRESS_KEY)) as updates:
            async for update in updates:
                if update.changes and (value := update.changes[-1].value):
                    with SkipCorruptRecord(PROGRESS_KEY):
                        progress = PROGRESS_CODEC.decode(value)
                        self._active_seconds, self._counted_at = progress.active_seconds, progress.counted_at

    def _apply_statuses(self) -> None:
        if self._is_overwritten():
            self._receivers.has_progress.set()
        others = [y for x, y in sorted(self.statuses.values.items()) if x != self._cluster.election.node]
        number_count = self._record.own_count + sum(x.number_count for x in others)
        self._reservations.set_remote_requests(
            {x: request for status in others for x, request in status.requests.items()},
            max(0, self._record.number_count - number_count),
        )
        for kind in {*self._lag_totals, *(kind for status in others for kind in status.lag_totals)}:
            reports = [x.lag_totals[kind] for x in others if kind in x.lag_totals]
            self._lag_totals.setdefault(kind, {})[_OTHER_OWNERS] = sum_couplings(reports)
