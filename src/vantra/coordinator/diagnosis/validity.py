"""Pure rules: which parts of a saved diagnosis still hold after the fleet or the map has changed.

Its limits protect a receiver until that coupling is resolved, even if the diagnosis is out of date.
"""

from collections.abc import Sequence

from vantra.coordinator.diagnosis.curve_bounds import exceeds_curves
from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.maps.change_rules import (
    EffectChange,
    list_effect_changes,
    list_harm_changes,
    list_successor_channels,
)
from vantra.coordinator.maps.effects import (
    find_receiver,
    is_above_min_effect,
    is_channel_reached,
    is_effect_harmful,
    is_harmful,
)
from vantra.fleet.coverage import list_covering_probes
from vantra.planning.sweeps.scope import is_candidate_pair
from vantra.protocol.diagnoses import DiagnosisRecord, ParameterLimit
from vantra.protocol.verdicts import Effect, Verdict


def may_harm(fleet: FleetVersion, verdict: Verdict) -> bool:
    return is_harmful(fleet.topology, verdict) is not False


def needs_retest(fleet: FleetVersion, coupling: Verdict) -> bool:
    """A verdict of format 1 has no `effects`, and its receiver no noise unit or lag."""
    return not coupling.effects or fleet.record.is_verdict_outdated(coupling)


def is_outdated(fleet: FleetVersion, diagnosis: DiagnosisRecord, outgoing: Sequence[Verdict]) -> bool:
    """`outgoing` has all of the sender's couplings on the map."""
    current = {verdict.receiver: verdict for verdict in outgoing}
    for old in diagnosis.verdicts:
        new = current.pop(old.receiver, None)
        if new is None or needs_retest(fleet, old) or _has_new_goal(fleet, diagnosis, old.receiver):
            return True
        if _list_changes(fleet, old, new) or exceeds_curves(fleet.topology, diagnosis, new):
            return True
    return any(may_harm(fleet, verdict) for verdict in current.values())


def is_harm_bounded(
    fleet: FleetVersion, diagnosis: DiagnosisRecord, diagnosed: Verdict, newest: Verdict | None
) -> bool:
    """Return whether the curves that were measured for `diagnosed` still bound the harm of its pair.

    This is the part of `is_outdated` that can hide a harm. A new range of the sender cannot, because the
    curves are in the parameter's unit. `newest` is the pair's verdict on the map.
    """
    if not are_curves_valid(fleet, diagnosis, diagnosed.receiver):
        return False
    has_new_parameter = len(fleet.topology.loops[diagnosis.sender].parameters) > len(diagnosis.limits)
    if has_new_parameter or fleet.record.is_receiver_outdated(diagnosed):
        return False
    if newest is None:
        return True
    has_grown = any(change.kind in ("new", "grown") for change in _list_changes(fleet, diagnosed, newest))
    return not (has_grown or exceeds_curves(fleet.topology, diagnosis, newest))


def are_curves_valid(fleet: FleetVersion, diagnosis: DiagnosisRecord, receiver: str) -> bool:
    """Return whether the pair exists, with the neutral values and the goals that were diagnosed."""
    return (
        is_candidate_pair(fleet.topology, diagnosis.sender, receiver)
        and len(list_valid_limits(fleet, diagnosis)) == len(diagnosis.limits)
        and not _has_new_goal(fleet, diagnosis, receiver)
    )


def list_valid_limits(fleet: FleetVersion, diagnosis: DiagnosisRecord) -> list[ParameterLimit]:
    """Return the limits of the parameters that still have the same neutral value."""
    loop = fleet.topology.loops.get(diagnosis.sender)
    values = loop.get_neutral_values() if loop else {}
    return [limit for limit in diagnosis.limits if values.get(limit.parameter) == limit.neutral]


def list_unmeasurable_harms(fleet: FleetVersion, old: Verdict) -> tuple[Effect, ...]:
    """Return the possible harms of `old` whose channel has left the fleet, or whose push no probe covers."""
    receiver = fleet.topology.loops[old.receiver]
    return tuple(
        effect
        for effect in _list_reached_effects(fleet, old)
        if not is_measurable(fleet, old, effect)
        and is_effect_harmful(receiver, effect) is not False
        and is_above_min_effect(find_receiver(fleet.topology, old), effect, 0.0)
    )


def list_measurable_effects(fleet: FleetVersion, old: Verdict) -> tuple[Effect, ...]:
    return tuple(x for x in _list_reached_effects(fleet, old) if is_measurable(fleet, old, x))


def _list_reached_effects(fleet: FleetVersion, old: Verdict) -> list[Effect]:
    """An effect on a channel that the sender cannot reach needs no bound."""
    return [x for x in old.list_effects() if is_channel_reached(fleet.topology, old, x.channel)]


def is_measurable(fleet: FleetVersion, old: Verdict, effect: Effect) -> bool:
    topology = fleet.topology
    old_sender, sender = topology.find_sender(old.sender, old.decided_at), topology.loops[old.sender]
    return bool(
        list_successor_channels(
            topology, effect.channel, old, [x.id for x in topology.loops[old.receiver].channels]
        )
        and list_covering_probes(
            old_sender, effect.probe_index, old.amplitude, sender, 1.0, old.parameter_amplitudes
        )
    )


def _has_new_goal(fleet: FleetVersion, diagnosis: DiagnosisRecord, receiver: str) -> bool:
    return fleet.record.goal_change_versions.get(receiver, 0) > diagnosis.fleet_version


def _list_changes(fleet: FleetVersion, old: Verdict, new: Verdict) -> list[EffectChange]:
    """Limits are per parameter and side, so a harm that moves to another probe is a change."""
    if new.version == old.version:
        return []
    return list_effect_changes(fleet.topology, old, new) + list_harm_changes(fleet.topology, old, new)
