"""Pure rules: which couplings a request selects, and when a diagnosis is out of date."""

import math
from collections.abc import Mapping, Sequence

from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.maps.change_rules import list_effect_changes
from vantra.coordinator.maps.effects import is_harmful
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
            if all(_needs_retest(self.fleet, verdict) for verdict in verdicts):
                raise ConflictError(
                    f"{name} was measured before a fleet change or an upgrade: run 'vantra sweep retest'"
                )

    def select_verdicts(
        self, request: DiagnosisRequest, summaries: Mapping[str, DiagnosisRecord]
    ) -> dict[str, list[Verdict]]:
        """Return the verdicts by sender, except for senders with a current and complete summary."""
        senders, pairs = set(request.senders), set(request.pairs)
        selected = {}
        for sender in sorted(senders.union(sender for sender, _ in pairs) or self.outgoing):
            outgoing = [x for x in self.outgoing.get(sender, ()) if not _needs_retest(self.fleet, x)]
            summary = summaries.get(sender)
            if (
                summary
                and not summary.incomplete_receivers
                and summary.sustained_seconds is not None
                and not is_outdated(self.fleet, summary, outgoing)
            ):
                continue
            selected[sender] = [
                x
                for x in outgoing
                if sender in senders or (sender, x.receiver) in pairs or may_harm(self.fleet, x)
            ]
        return {sender: verdicts for sender, verdicts in selected.items() if verdicts}


def is_outdated(fleet: FleetVersion, diagnosis: DiagnosisRecord, outgoing: Sequence[Verdict]) -> bool:
    """`outgoing` has the sender's current couplings."""
    current = {verdict.receiver: verdict for verdict in outgoing}
    for old in diagnosis.verdicts:
        new = current.pop(old.receiver, None)
        if new is None or _needs_retest(fleet, old):
            return True
        if new.version != old.version and list_effect_changes(fleet.topology, old, new):
            return True
    return any(may_harm(fleet, verdict) for verdict in current.values())


def is_verdict_current(fleet: FleetVersion, diagnosed: Verdict, newest: Verdict) -> bool:
    """Return whether curves that were measured for `diagnosed` still bound the harm of its pair.

    A new range of the sender leaves them valid, because they are in the parameter's unit.
    """
    if diagnosed.decided_at <= fleet.record.receiver_change_times.get(diagnosed.receiver, -math.inf):
        return False
    return newest.version == diagnosed.version or not any(
        change.kind in ("new", "grown") for change in list_effect_changes(fleet.topology, diagnosed, newest)
    )


def should_replace(
    previous: DiagnosisRecord | None, is_previous_outdated: bool, diagnosis: DiagnosisRecord
) -> bool:
    """A diagnosis that was cut short does not replace a current one that protects more receivers."""
    if previous is None or not previous.channels:
        return previous is None or diagnosis.token >= previous.token
    protected = set(previous.receivers) - previous.incomplete_receivers.keys()
    has_loss = not is_previous_outdated and not protected.isdisjoint(diagnosis.incomplete_receivers)
    return bool(diagnosis.channels) and not has_loss


def may_harm(fleet: FleetVersion, verdict: Verdict) -> bool:
    return is_harmful(fleet.topology, verdict) is not False


def _needs_retest(fleet: FleetVersion, verdict: Verdict) -> bool:
    """A verdict of format 1 has no `effects`, and its receiver no noise unit or lag."""
    return not verdict.effects or verdict.decided_at <= max(
        fleet.record.sender_change_times.get(verdict.sender, -math.inf),
        fleet.record.receiver_change_times.get(verdict.receiver, -math.inf),
    )
