"""Removes from fleet-wide results what a restricted credential may not read. Fleet-wide counts stay."""

from collections.abc import Iterable
from typing import TypeVar

from msgspec.structs import replace

from vantra.coordinator.safety.amplitudes import ReducedAmplitude
from vantra.coordinator.safety.quarantines import Quarantine
from vantra.coordinator.safety.stops import StopStatus
from vantra.fleet.edits import select_owner_fleet
from vantra.fleet.topology import Topology
from vantra.fleet.visibility import Visibility
from vantra.protocol.diagnoses import DiagnosisRequest, DiagnosisView, HarmRow, LimitRow, ParameterLimit
from vantra.protocol.fleets import PendingChanges
from vantra.protocol.investigations import Finding
from vantra.protocol.sweeps import MeasuredSweep, PairScope, Sweep

_Limit = TypeVar("_Limit", bound=ParameterLimit)
_Value = TypeVar("_Value")


class Redactor:
    """Each method returns its input unchanged for an unrestricted credential."""

    def __init__(self, visibility: Visibility, topology: Topology) -> None:
        self._visibility = visibility
        self._topology = topology

    def covers_loop(self, loop_id: str | None) -> bool:
        return self._visibility.covers_loop(self._topology, loop_id)

    def covers_pair(self, sender: str, receiver: str) -> bool:
        return self._visibility.covers_pair(self._topology, sender, receiver)

    def require_resource(self, resource_id: str) -> None:
        if self._visibility.is_restricted:
            self._visibility.require_resource(self._topology, resource_id)

    def select_loops(self, loop_ids: Iterable[str]) -> list[str]:
        return list(filter(self.covers_loop, loop_ids))

    def select_values(self, values_by_loop: dict[str, _Value]) -> dict[str, _Value]:
        return {loop_id: x for loop_id, x in values_by_loop.items() if self.covers_loop(loop_id)}

    def redact_sweep(self, sweep: Sweep) -> Sweep:
        if not self._visibility.is_restricted:
            return sweep
        progress, warning = sweep.progress, sweep.progress.deadline_warning
        blocking_loops = tuple(x for x in progress.blocking_loops if self.covers_loop(x.loop))
        progress = replace(
            progress,
            blocking_loops=blocking_loops,
            blocking_loop_count=len(blocking_loops),
            deadline_warning=warning if warning and self.covers_loop(warning.loop) else None,
            stopped_resources=(),
        )
        scope, diagnosis = sweep.scope and PairScope(), sweep.diagnosis and DiagnosisRequest()
        return replace(sweep, progress=progress, scope=scope, diagnosis=diagnosis)

    def redact_pending_changes(self, changes: PendingChanges) -> PendingChanges:
        if not self._visibility.is_restricted:
            return changes
        items = tuple(x for x in changes.items if self.covers_loop(x.loop))
        return PendingChanges(len(items), items)

    def redact_cost(self, sweep: MeasuredSweep) -> MeasuredSweep:
        if not self._visibility.is_restricted:
            return sweep
        fleet = select_owner_fleet(sweep.fleet, self._visibility.owner)
        costs = {x.id: sweep.cost.loops[x.id] for x in fleet.loops if x.id in sweep.cost.loops}
        return replace(sweep, fleet=fleet, cost=replace(sweep.cost, loops=costs))

    def redact_stops(self, statuses: list[StopStatus]) -> list[StopStatus]:
        """Keep the stops of the whole fleet, and those on a covered resource."""
        if not (statuses and self._visibility.is_restricted):
            return statuses
        resources = self._visibility.list_resources(self._topology)
        return [
            replace(
                x,
                stop=replace(x.stop, resources=tuple(r for r in x.stop.resources if r in resources)),
                unconfirmed_loops=self.select_loops(x.unconfirmed_loops),
                quarantined_loops=self.select_loops(x.quarantined_loops),
            )
            for x in statuses
            if not x.stop.resources or x.unknown_resources or any(r in resources for r in x.stop.resources)
        ]

    def redact_quarantines(self, quarantines: list[Quarantine]) -> list[Quarantine]:
        """Keep those on a covered resource, because their pushes may still act on its loops."""
        if not (quarantines and self._visibility.is_restricted):
            return quarantines
        resources = self._visibility.list_resources(self._topology)
        return [
            x if self.covers_loop(x.loop) else replace(x, resources=shared, values=())
            for x in quarantines
            if (shared := tuple(r for r in x.resources if r in resources))
        ]

    def select_amplitudes(self, amplitudes: list[ReducedAmplitude]) -> list[ReducedAmplitude]:
        return [x for x in amplitudes if self.covers_loop(x.loop)]

    def redact_harms(self, rows: list[HarmRow]) -> list[HarmRow]:
        """The total of another owner's receiver includes the couplings of third parties."""
        return [
            x if self.covers_loop(x.receiver) else replace(x, total=None)
            for x in rows
            if self.covers_pair(x.sender, x.receiver)
        ]

    def redact_finding(self, finding: Finding) -> Finding | None:
        """Of another owner's receiver, keep what concerns the covered senders."""
        if not (senders := tuple(self.select_loops(finding.senders))):
            return None
        return replace(
            finding,
            senders=senders,
            sender_values=self.select_values(finding.sender_values),
            receiver_values={},
            trains=tuple(x for x in finding.trains if x.sender in senders),
            unheld_loops=tuple(self.select_loops(finding.unheld_loops)),
        )

    def redact_limit_rows(self, rows: list[LimitRow]) -> list[LimitRow]:
        return [
            x
            if self.covers_loop(x.loop)
            else replace(x, incomplete_receivers=self.select_values(x.incomplete_receivers))
            for x in self._redact_limits(rows)
            if x.is_narrowed
        ]

    def redact_diagnosis(self, sender: str, view: DiagnosisView) -> DiagnosisView:
        """Of another owner's sender, keep what concerns the covered receivers."""
        if self.covers_loop(sender):
            return view
        diagnosis, operation = view.diagnosis, view.operation
        running_receivers = tuple(self.select_loops(view.running_receivers))
        if not (diagnosis and (receivers := tuple(self.select_loops(diagnosis.receivers)))):
            return DiagnosisView(None, False, None, None, running_receivers)
        diagnosis = replace(
            diagnosis,
            limits=tuple(self._redact_limits(diagnosis.limits)),
            channels=tuple(x for x in diagnosis.channels if x.receiver in receivers),
            tolerances=tuple(x for x in diagnosis.tolerances if x.receiver in receivers),
            receivers=receivers,
            incomplete_receivers=self.select_values(diagnosis.incomplete_receivers),
        )
        if operation:
            operation = replace(operation, harms=tuple(x for x in operation.harms if x.receiver in receivers))
        return replace(view, diagnosis=diagnosis, operation=operation, running_receivers=running_receivers)

    def _redact_limits(self, limits: Iterable[_Limit]) -> list[_Limit]:
        """An end that protects a third party is shown as configured."""
        result = []
        for limit in limits:
            if not self.covers_loop(limit.loop):
                if not (limit.low_cause and self.covers_loop(limit.low_cause[0])):
                    limit = replace(limit, low=limit.configured_low, low_cause=None)
                if not (limit.high_cause and self.covers_loop(limit.high_cause[0])):
                    limit = replace(limit, high=limit.configured_high, high_cause=None)
            result.append(limit)
        return result
