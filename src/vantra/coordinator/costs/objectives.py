"""What holds have cost in the loops' objectives, beside the harm that the recommended limits would remove."""

from collections import Counter

from vantra.coordinator.costs.hold_history import HoldHistory
from vantra.coordinator.diagnosis.results import HarmReport
from vantra.coordinator.diagnosis.service import DiagnosisService
from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.maps.directory import resolve_filter
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.tasks import RunBlocking
from vantra.diagnosis.operation import REMOVED_SHARE
from vantra.fleet.model import Loop
from vantra.fleet.visibility import UNRESTRICTED, Visibility
from vantra.planning.costs.objective_costs import ObjectiveCosts, RemovableHarms
from vantra.protocol.costs import LoopCosts, OwnerCosts
from vantra.protocol.views import CouplingFilter


def sum_removable_harms(report: HarmReport) -> RemovableHarms:
    """Only a change of the mean can be compared with a hold's cost."""
    means: dict[tuple[str, str], float] = {}
    unmeasured_pairs = {(x.sender, x.receiver) for x in report.unmeasured_pairs}
    for row in report.rows:
        is_comparable = row.moment == "mean" and row.horizon_seconds is None
        if is_comparable and row.removable_harm is not None:
            key = row.receiver, row.channel
            means[key] = means.get(key, 0.0) + row.removable_harm
        is_understated = not row.is_complete or row.unmeasured_share >= REMOVED_SHARE
        if is_understated or not is_comparable or row.removable_harm is None:
            unmeasured_pairs.add((row.sender, row.receiver))
    return RemovableHarms(means, Counter(receiver for _, receiver in unmeasured_pairs))


class ObjectiveCostService:
    """Raises `LookupError` for an unknown name, and `AccessDeniedError` for a loop that is not covered."""

    def __init__(
        self,
        fleets: FleetRegistry,
        history: HoldHistory,
        diagnoses: DiagnosisService,
        clock: ServiceClock,
        run_blocking: RunBlocking,
    ) -> None:
        self._fleets = fleets
        self._history = history
        self._diagnoses = diagnoses
        self._clock = clock
        self._run_blocking = run_blocking

    async def list_loop_costs(
        self,
        start: int,
        end: int,
        loop: str | None = None,
        owner: str | None = None,
        visibility: Visibility = UNRESTRICTED,
    ) -> tuple[list[LoopCosts], int]:
        """Return a slice of the loops, the costliest first, and the number of all."""
        loops = await self._select_loops(loop, owner, visibility)
        # The harms do not affect the order, so only those of the slice are read.
        costs = await self._compute_costs(loops)
        indexes = await self._run_blocking(lambda: costs.rank_loops()[start:end])
        harms = await self._load_harms([loops[x] for x in indexes])
        return await self._run_blocking(costs.list_loop_costs, indexes, harms), len(loops)

    async def list_owner_costs(self, visibility: Visibility = UNRESTRICTED) -> list[OwnerCosts]:
        loops = await self._select_loops(None, None, visibility)
        costs = await self._compute_costs(loops)
        return await self._run_blocking(costs.list_owner_costs, await self._load_harms(loops))

    async def _select_loops(self, loop: str | None, owner: str | None, visibility: Visibility) -> list[Loop]:
        fleet = await self._fleets.load_current()
        names, topology = resolve_filter(fleet, CouplingFilter(loop=loop, owner=owner)), fleet.topology
        if names.loop:
            visibility.require_loop(topology, names.loop)
        loops = [topology.loops[names.loop]] if names.loop else visibility.list_loops(topology)
        return [x for x in loops if names.owner in (None, x.owner)]

    async def _compute_costs(self, loops: list[Loop]) -> ObjectiveCosts:
        async with self._history.open_table(now := self._clock.get_time()) as table:
            return await self._run_blocking(ObjectiveCosts, table, loops, now)

    async def _load_harms(self, loops: list[Loop]) -> RemovableHarms:
        report = await self._diagnoses.load_incoming_harms([loop.id for loop in loops])
        return await self._run_blocking(sum_removable_harms, report)
