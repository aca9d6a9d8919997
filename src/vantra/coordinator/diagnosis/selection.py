"""Pure rules: which couplings a request selects."""

import math
from collections.abc import Mapping

from vantra.coordinator.diagnosis.curve_bounds import list_harmed_receivers
from vantra.coordinator.diagnosis.validity import is_outdated, may_harm, needs_retest
from vantra.coordinator.fleet_registry import FleetVersion
from vantra.documents.errors import format_value
from vantra.planning.sweeps.scope import get_loop
from vantra.protocol.diagnoses import DiagnosisRecord, DiagnosisRequest
from vantra.protocol.sweeps import ConflictError
from vantra.protocol.verdicts import Verdict


class Couplings:
    """The coupled verdicts between the loops of `fleet`. The constructor is CPU-bound."""

    def __init__(self, fleet: FleetVersion, rows: Mapping[str, Mapping[str, Verdict]]) -> None:
        self.fleet = fleet
        self.rows = rows  # By receiver and sender.
        self.outgoing: dict[str, list[Verdict]] = {}
        for receiver in sorted(rows.keys() & fleet.topology.loops.keys()):
            for sender, verdict in rows[receiver].items():
                if sender in fleet.topology.loops:
                    self.outgoing.setdefault(sender, []).append(verdict)

    def validate_request(self, request: DiagnosisRequest) -> None:
        """Raise `LookupError` for an unknown id, `ValueError` for other bad input, or `ConflictError`."""
        topology = self.fleet.topology
        for tolerance in request.tolerances:
            receiver, channel = tolerance.receiver, format_value(tolerance.channel)
            loops = topology.loops.values() if receiver is None else [get_loop(topology, receiver)]
            if not any(x.id == tolerance.channel for loop in loops for x in loop.channels):
                owner = "the fleet" if receiver is None else f"loop {receiver!r}"
                raise LookupError(f"tolerances: channel {channel} is not in {owner}")
            if not 0 < tolerance.harm < math.inf:
                raise ValueError(f"the tolerance of channel {channel} is {tolerance.harm}: must be above 0")
        for sender, receiver in (*((sender, None) for sender in request.senders), *request.pairs):
            get_loop(topology, sender)
            name = repr(sender) + ("" if receiver is None else f" -> {get_loop(topology, receiver).id!r}")
            verdicts = [x for x in self.outgoing.get(sender, ()) if receiver in (None, x.receiver)]
            if not verdicts:
                raise ConflictError(f"the map has no coupling from {name}")
            if all(needs_retest(self.fleet, verdict) for verdict in verdicts):
                raise ConflictError(
                    f"{name} was measured before a fleet change or an upgrade: run 'vantra sweep retest'"
                )

    def select_verdicts(
        self, request: DiagnosisRequest, summaries: Mapping[str, DiagnosisRecord]
    ) -> dict[str, list[Verdict]]:
        """Return the verdicts by sender. An incremental request skips current, complete summaries."""
        senders, pairs = set(request.senders), set(request.pairs)
        selected = {}
        for sender in sorted(senders.union(sender for sender, _ in pairs) or self.outgoing):
            outgoing, summary = self.outgoing.get(sender, []), summaries.get(sender)
            if (
                request.is_incremental
                and summary
                and not (summary.list_incomplete_receivers() or is_outdated(self.fleet, summary, outgoing))
            ):
                continue
            harmed = list_harmed_receivers(summary) if summary else set()
            selected[sender] = [
                x
                for x in outgoing
                if not needs_retest(self.fleet, x)
                and (
                    sender in senders
                    or (sender, x.receiver) in pairs
                    or x.receiver in harmed
                    or may_harm(self.fleet, x)
                )
            ]
        return {sender: verdicts for sender, verdicts in selected.items() if verdicts}
