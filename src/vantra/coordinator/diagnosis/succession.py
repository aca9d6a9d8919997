"""Pure rules: which receivers a diagnosis still protects, and what the next one takes over from it."""

from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from vantra.coordinator.diagnosis.curve_bounds import list_harmed_receivers, refutes_limits
from vantra.coordinator.diagnosis.side_harms import add_side_harms
from vantra.coordinator.diagnosis.validity import (
    list_measurable_effects,
    list_unmeasurable_harms,
    list_valid_limits,
    may_harm,
    needs_retest,
)
from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.maps.change_rules import is_resolved
from vantra.diagnosis.cases import DatedTolerance
from vantra.planning.sweeps.scope import is_candidate_pair
from vantra.protocol.diagnoses import UNDECIDED_REASON, DiagnosisRecord, ParameterLimit, Tolerance
from vantra.protocol.verdicts import Verdict


def list_tolerances(
    previous: DiagnosisRecord | None, requested: Iterable[Tolerance], time: float
) -> list[DatedTolerance]:
    """Return those of `previous`, and those `requested` at `time`, which replace them.

    One for all receivers also replaces the larger earlier ones of single receivers.
    """
    requested = list(requested)
    general = {x.channel: x.harm for x in requested if x.receiver is None}
    entries: list[DatedTolerance] = []
    if previous:
        times = previous.tolerance_times or (previous.decided_at,) * len(previous.tolerances)
        dated = zip(previous.tolerances, times, strict=True)
        entries += ((x, given_at) for x, given_at in dated if x.harm <= general.get(x.channel, x.harm))
    entries += ((tolerance, time) for tolerance in requested)
    return list({(entry[0].receiver, entry[0].channel): entry for entry in entries}.values())


def select_tolerances(
    fleet: FleetVersion, entries: Iterable[DatedTolerance], receiver: str
) -> list[Tolerance]:
    """Return those that were given in the units that the receiver's channels have."""
    return [x for x, time in entries if x.channel not in fleet.topology.find_old_units(receiver, time)]


def record_tolerances(diagnosis: DiagnosisRecord, entries: Iterable[DatedTolerance]) -> DiagnosisRecord:
    entries = [entry for entry in entries if entry[0].receiver in (None, *diagnosis.receivers)]
    return replace(
        diagnosis, tolerances=tuple(x for x, _ in entries), tolerance_times=tuple(x for _, x in entries)
    )


def should_replace(
    previous: DiagnosisRecord | None, is_previous_outdated: bool, diagnosis: DiagnosisRecord
) -> bool:
    """A diagnosis that was cut short does not replace a current one that protects more receivers.

    One that refutes the other's limits does, and `retain_protection` keeps it within them.
    """
    if previous is None or not previous.channels:
        return previous is None or diagnosis.token >= previous.token
    protected = set(previous.receivers) - previous.incomplete_receivers.keys()
    has_loss = not is_previous_outdated and not protected.isdisjoint(diagnosis.incomplete_receivers)
    return bool(diagnosis.channels) and (not has_loss or refutes_limits(diagnosis, previous))


def list_protected_verdicts(
    fleet: FleetVersion, diagnosis: DiagnosisRecord, clearances: Mapping[str, Verdict]
) -> list[Verdict]:
    """Return the diagnosed couplings of the fleet that none of `clearances`, by receiver, resolves.

    If a clearance resolves all that can be measured again, only the other harms of the coupling remain.
    """
    protected = []
    for old in (*diagnosis.verdicts, *diagnosis.retained_verdicts):
        if not is_candidate_pair(fleet.topology, old.sender, old.receiver):
            continue
        if old.receiver not in clearances or not _is_resolved(fleet, old, clearances[old.receiver]):
            protected.append(old)
        elif harms := list_unmeasurable_harms(fleet, add_side_harms(fleet, diagnosis, old)):
            protected.append(replace(old, effects=harms))
    return protected


def _is_resolved(fleet: FleetVersion, old: Verdict, clearance: Verdict) -> bool:
    """Return whether `clearance` resolves the effects of `old` that can be measured again."""
    topology, effects = fleet.topology, list_measurable_effects(fleet, old)
    converted = topology.find_old_units(old.receiver, old.decided_at)
    return not fleet.record.is_verdict_outdated(clearance) and is_resolved(
        topology, replace(old, coupled=bool(effects), effects=effects), clearance, converted
    )


def retain_protection(
    fleet: FleetVersion,
    previous: DiagnosisRecord,
    protected: Sequence[Verdict],
    couplings: Mapping[str, Verdict],
    diagnosis: DiagnosisRecord,
) -> DiagnosisRecord:
    """Keep `diagnosis` within the limits of `previous` unless it has measured each of `protected` in full.

    `protected` are the unresolved verdicts of `previous`, and `couplings` the sender's, by receiver.
    """
    limits = {x.parameter: x for x in list_valid_limits(fleet, previous) if x.is_narrowed}
    harmed = list_harmed_receivers(previous)
    measured = set(diagnosis.receivers) - diagnosis.incomplete_receivers.keys()
    diagnosed = [add_side_harms(fleet, previous, old) for old in protected]
    diagnosis = _retain_unmeasurable_harms(fleet, limits, diagnosed, diagnosis)
    unmeasured = [
        old
        for old in protected
        if old.receiver not in measured
        and list_measurable_effects(fleet, old)
        and (old.receiver in harmed or may_harm(fleet, old))
        # A harm that only the diagnosis has found is not refuted by another helpful verdict.
        and not (may_harm(fleet, old) and _is_only_helpful(fleet, couplings.get(old.receiver), old))
    ]
    if not (limits and unmeasured):
        return diagnosis
    omitted = {old.receiver: old for old in unmeasured if old.receiver not in diagnosis.receivers}
    return replace(
        diagnosis,
        limits=tuple(_intersect_limits(x, limits.get(x.parameter, x)) for x in diagnosis.limits),
        receivers=tuple(sorted({*diagnosis.receivers, *omitted})),
        incomplete_receivers=diagnosis.incomplete_receivers | dict.fromkeys(omitted, UNDECIDED_REASON),
        verdicts=(*diagnosis.verdicts, *omitted.values()),
    )


def _retain_unmeasurable_harms(
    fleet: FleetVersion,
    limits: Mapping[str, ParameterLimit],
    protected: Sequence[Verdict],
    diagnosis: DiagnosisRecord,
) -> DiagnosisRecord:
    """Keep `diagnosis` within `limits` on the sides of the harmful pushes that no sweep can repeat."""
    retained, sides = [], set[tuple[str, str]]()
    for old in protected if limits else ():
        if harms := list_unmeasurable_harms(fleet, old):
            retained.append(replace(old, effects=harms))
            sender = fleet.topology.find_sender(old.sender, old.decided_at)
            probes = (
                sender.list_probes()[x.probe_index] for x in harms if x.probe_index < sender.probe_count
            )
            sides.update(side for probe in probes for side in probe.items())

    def retain_sides(limit: ParameterLimit) -> ParameterLimit:
        other = limits.get(limit.parameter, limit)
        narrowed = _intersect_limits(limit, other)
        # Where the fleet's extreme has moved inside the range, the earlier one keeps that end narrowed.
        if (limit.parameter, "low") in sides and other.low != other.configured_low:
            configured = other if narrowed.low == limit.configured_low else limit
            limit = replace(limit, low=narrowed.low, configured_low=configured.configured_low)
            limit = replace(limit, low_cause=narrowed.low_cause or other.low_cause)
        if (limit.parameter, "high") in sides and other.high != other.configured_high:
            configured = other if narrowed.high == limit.configured_high else limit
            limit = replace(limit, high=narrowed.high, configured_high=configured.configured_high)
            limit = replace(limit, high_cause=narrowed.high_cause or other.high_cause)
        return limit

    return replace(
        diagnosis,
        limits=tuple(map(retain_sides, diagnosis.limits)),
        retained_verdicts=tuple(dict.fromkeys(retained)),
    )


def _is_only_helpful(fleet: FleetVersion, coupling: Verdict | None, old: Verdict) -> bool:
    """Return whether `coupling` rules out a harm of `min_effect` for the pushes of `old`."""
    return (
        coupling is not None
        and not old.has_larger_push(coupling)
        and not (coupling.is_provisional or needs_retest(fleet, coupling) or may_harm(fleet, coupling))
    )


def _intersect_limits(limit: ParameterLimit, other: ParameterLimit) -> ParameterLimit:
    """Both have the same neutral value."""
    low = min(limit, other, key=lambda x: abs(x.low - x.neutral))
    high = min(limit, other, key=lambda x: abs(x.high - x.neutral))
    return replace(limit, low=low.low, low_cause=low.low_cause, high=high.high, high_cause=high.high_cause)
