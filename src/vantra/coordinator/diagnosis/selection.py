"""Pure rules: which couplings a request selects."""

import math
from collections.abc import Mapping

from vantra.coordinator.diagnosis.curve_bounds import list_harmed_receivers
from vantra.coordinator.diagnosis.shares import ToleranceShares
from vantra.coordinator.diagnosis.validity import is_outdated, may_harm, needs_retest
from vantra.coordinator.fleet_registry import FleetVersion
from vantra.documents.errors import format_value
from vantra.planning.sweeps.scope import get_loop
from vantra.protocol.diagnoses import DiagnosisRecord, DiagnosisRequest
from vantra.protocol.sweeps import ConflictError
from vantra.protocol.verdicts import DAY_SECONDS, Verdict

MAX_HORIZON_SECONDS = 366 * DAY_SECONDS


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
            if (
                tolerance.horizon_seconds is not None
                and not 0 < tolerance.horizon_seconds <= MAX_HORIZON_SECONDS
            ):
                raise ValueError(
                    f"horizon_seconds of channel {channel} is {tolerance.horizon_seconds}: "
                    f"must be above 0 and at most {MAX_HORIZON_SECONDS:.0f}"
                )
        for sender, receiver in (*((sender, None) for sender in request.senders), *request.pairs):
            get_loop(topology, sender)
            name = repr(sender) + ("" if receiver is None else f" -> {get_loop(topology, receiver).id!r}")
            verdicts = [x for x in self.outgoing.get(sender, ()) if receiver in (None, x.receiver)]
            if not verdicts:
                raise ConflictError(
                    f"the map has no coupling from {name}: 'vantra sweep retest' can look for one"
                )
            if all(needs_retest(self.fleet, verdict) for verdict in verdicts):
                raise ConflictError(
                    f"{name} was measured before a fleet change or an upgrade: run 'vantra sweep retest'"
                )

    def select_verdicts(
        self, request: DiagnosisRequest, summaries: Mapping[str, DiagnosisRecord]
    ) -> dict[str, list[Verdict]]:
        """Return the verdicts by sender. An incremental request skips current, complete summaries.

        A sender is added if it shares a tolerance with a selected one, and its limits exceed its part.
        """
        named_senders, saved_shares = (
            request.list_named_senders(),
            ToleranceShares(self.fleet, self.rows, summaries),
        )
        selected = {
            sender: self._list_verdicts(request, sender, summaries.get(sender))
            for sender in named_senders or self.outgoing
            if not (request.is_incremental and self._is_current(summaries.get(sender), saved_shares))
        }
        shares = ToleranceShares(self.fleet, self.rows, summaries, request, math.inf)
        # A named sender may have finished earlier in the same sweep.
        receivers = [
            x.receiver for sender in named_senders | selected.keys() for x in self.outgoing.get(sender, ())
        ]
        visited = set(receivers)
        while receivers:
            for sender in self.rows[receiver := receivers.pop()].keys() - selected.keys():
                if shares.exceeds_share(sender, receiver):
                    selected[sender] = self._list_verdicts(request, sender, summaries[sender])
                    receivers += {x.receiver for x in selected[sender]} - visited
                    visited.update(receivers)
        return {sender: verdicts for sender, verdicts in sorted(selected.items()) if verdicts}

    def is_outdated(self, summary: DiagnosisRecord, shares: ToleranceShares) -> bool:
        outgoing = self.outgoing.get(summary.sender, ())
        return is_outdated(self.fleet, summary, outgoing) or shares.exceeds_share(summary.sender)

    def _is_current(self, summary: DiagnosisRecord | None, shares: ToleranceShares) -> bool:
        return bool(
            summary and not (summary.list_incomplete_receivers() or self.is_outdated(summary, shares))
        )

    def _list_verdicts(
        self, request: DiagnosisRequest, sender: str, summary: DiagnosisRecord | None
    ) -> list[Verdict]:
        harmed = list_harmed_receivers(summary) if summary else set()
        return [
            x
            for x in self.outgoing.get(sender, ())
            if not needs_retest(self.fleet, x)
            and (
                sender in request.senders
                or (sender, x.receiver) in request.pairs
                or x.receiver in harmed
                or may_harm(self.fleet, x)
            )
        ]
