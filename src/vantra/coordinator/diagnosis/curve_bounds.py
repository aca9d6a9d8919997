"""Pure rules: whether a diagnosis's curves account for the harms that a verdict lists.

Two verdicts can be compared only at equal pushes. The curves are in the parameter's unit, so they can be
compared with any push.
"""

import math
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from vantra.coordinator.maps.change_rules import MIN_CHANGE_FRACTION
from vantra.coordinator.maps.effects import SIGNIFICANT_STANDARD_ERRORS
from vantra.diagnosis.cases import compute_harm
from vantra.fleet.topology import Topology
from vantra.protocol.diagnoses import ChannelDiagnosis, DiagnosisRecord
from vantra.protocol.verdicts import Effect, UndecidedReason, Verdict

# Of a push's distance from neutral. A diagnosis rounds its pushes to levels.
PUSH_TOLERANCE_FRACTION = 0.02


def exceeds_curves(topology: Topology, diagnosis: DiagnosisRecord, verdict: Verdict) -> bool:
    """`verdict` must have the diagnosis's units and neutral values. An incomplete curve claims no bound."""
    if verdict.receiver in diagnosis.incomplete_receivers or verdict.sender not in topology.loops:
        return False
    for channel in (x for x in diagnosis.channels if x.receiver == verdict.receiver):
        for effect, push in _list_pushes(topology, verdict, channel):
            sides = (side for curve in channel.curves if curve.parameter in push for side in curve.sides)
            error = math.hypot(effect.effect_error, *(side.largest_effect_error or 0.0 for side in sides))
            margin = max(
                MIN_CHANGE_FRACTION * abs(effect.effect),
                SIGNIFICANT_STANDARD_ERRORS * error,
                channel.min_effect,
            )
            values = {name: value for name, (_, value) in push.items()}
            if _compute_excess(channel, effect.effect, values) - _find_interaction(channel, push) > margin:
                return True
    return False


def mark_understated_receivers(topology: Topology, diagnosis: DiagnosisRecord) -> DiagnosisRecord:
    """The harm may have been smaller only while the diagnosis ran, as it is at some times of day."""
    receivers = [x.receiver for x in diagnosis.verdicts if exceeds_curves(topology, diagnosis, x)]
    reasons = dict.fromkeys(receivers, UndecidedReason.INCONCLUSIVE.value)
    return replace(diagnosis, incomplete_receivers=diagnosis.incomplete_receivers | reasons)


def list_harmed_receivers(diagnosis: DiagnosisRecord) -> set[str]:
    """Return those that set a limit, exceed their tolerance or are incomplete, whatever their verdicts."""
    causes = {cause[0] for x in diagnosis.limits for cause in (x.low_cause, x.high_cause) if cause}
    return (
        causes
        | diagnosis.incomplete_receivers.keys()
        | {
            channel.receiver
            for channel in diagnosis.channels
            for curve in channel.curves
            if compute_harm(channel.goal, np.array(curve.effects)).max() > channel.tolerance
        }
    )


def _list_pushes(
    topology: Topology, verdict: Verdict, channel: ChannelDiagnosis
) -> list[tuple[Effect, dict[str, tuple[float, float]]]]:
    """Return each effect on `channel`, with the neutral and the pushed value of its probe's parameters."""
    sender = topology.find_sender(verdict.sender, verdict.decided_at)
    pushes = []
    for effect in verdict.effects:
        is_listed = (effect.channel, effect.moment) == (channel.channel, channel.moment)
        if is_listed and effect.probe_index < sender.probe_count:
            values = sender.compute_push_values(effect.probe_index, verdict.amplitude)
            names = sender.list_probes()[effect.probe_index]
            pushes.append((effect, {x: (sender.parameters[x].neutral, values[x]) for x in names}))
    return pushes


def _find_interaction(channel: ChannelDiagnosis, push: Mapping[str, tuple[float, float]]) -> float:
    """Return the largest harm beyond the single parameters' curves in a joint check within `push`."""

    def is_within(name: str, value: float) -> bool:
        neutral, end = push.get(name, (value, value))
        return end != neutral and 0 <= (value - neutral) / (end - neutral) <= 1 + PUSH_TOLERANCE_FRACTION

    checks = (x for x in channel.joint_checks if all(is_within(*item) for item in x.values.items()))
    return max((_compute_excess(channel, x.effect, x.values) for x in checks), default=0.0)


def _compute_excess(channel: ChannelDiagnosis, effect: float, values: Mapping[str, float]) -> float:
    """Return by how much the harm of `effect` exceeds that of the curves, which end flat."""
    curves = (x for x in channel.curves if x.parameter in values)
    expected = sum(np.interp(values[x.parameter], x.values, x.effects) for x in curves)
    measured_harm, expected_harm = compute_harm(channel.goal, np.array([effect, expected])).clip(0)
    return max(float(measured_harm - expected_harm), 0.0)
