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
from vantra.diagnosis.limits import EXCEEDANCE_PROBABILITIES
from vantra.fleet.topology import Topology
from vantra.protocol.diagnoses import UNDECIDED_REASON, ChannelDiagnosis, DiagnosisRecord
from vantra.protocol.verdicts import MAX_AMPLITUDE_VARIATION, Effect, UndecidedReason, Verdict

# Of a push's distance from neutral. A diagnosis rounds its pushes to levels.
PUSH_TOLERANCE_FRACTION = 0.02
MAX_TOLERANCES = max(EXCEEDANCE_PROBABILITIES)  # Of the harm within a limit.
# Of a curve's rise beyond a limit, in the outer half. A line has twice that, and a curve that saturates less.
MIN_RISE_FRACTION = 0.25
# Of a verdict's effect: midway between a gain that varies by 5% and an onset that moves by 10% of the push.
MIN_ONSET_EXCESS_FRACTION = 0.075


def exceeds_curves(topology: Topology, diagnosis: DiagnosisRecord, verdict: Verdict) -> bool:
    """`verdict` must have the diagnosis's units and neutral values. An incomplete curve claims no bound."""
    if verdict.receiver in diagnosis.incomplete_receivers or verdict.sender not in topology.loops:
        return False
    # A verdict has the amplitude of its shortest side, although the actuator may reach the other extremes.
    if diagnosis.amplitude > verdict.amplitude and not has_lower_amplitude(diagnosis, verdict):
        verdict = replace(verdict, amplitude=diagnosis.amplitude)
    for channel in (x for x in diagnosis.channels if x.receiver == verdict.receiver):
        for effect, push in _list_pushes(topology, verdict, channel):
            sides = (side for curve in channel.curves if curve.parameter in push for side in curve.sides)
            error = math.hypot(effect.effect_error, *(side.largest_effect_error or 0.0 for side in sides))
            values = {name: value for name, (_, value) in push.items()}
            interaction, interaction_error = _find_interaction(channel, push)
            excess = _compute_excess(channel, effect.effect, values) - interaction
            if excess <= max(SIGNIFICANT_STANDARD_ERRORS * error, channel.min_effect):
                continue
            if excess > MIN_CHANGE_FRACTION * abs(effect.effect):
                return True
            if max(verdict.amplitude, verdict.get_probe_amplitude(effect.probe_index)) < 1:
                continue  # An actuator may have rounded the push to a larger one.
            margin = max(
                MIN_ONSET_EXCESS_FRACTION * abs(effect.effect),
                SIGNIFICANT_STANDARD_ERRORS * math.hypot(error, interaction_error),
            )
            if excess > margin and _may_start_within_limits(diagnosis, channel, push, excess):
                return True
    return False


def has_lower_amplitude(diagnosis: DiagnosisRecord, verdict: Verdict) -> bool:
    """Return whether `verdict` has pushes shorter than the furthest on each side in `diagnosis`."""
    limits, amplitudes = {x.parameter: x for x in diagnosis.limits}, [diagnosis.amplitude]
    for curve in (x for channel in diagnosis.channels for x in channel.curves):
        limit = limits[curve.parameter]
        ends = (curve.values[0], limit.configured_low), (curve.values[-1], limit.configured_high)
        amplitudes += (
            (end - limit.neutral) / (extreme - limit.neutral)
            for end, extreme in ends
            if limit.neutral not in (end, extreme)
        )
    return verdict.amplitude < min(amplitudes) - MAX_AMPLITUDE_VARIATION


def mark_understated_receivers(topology: Topology, diagnosis: DiagnosisRecord) -> DiagnosisRecord:
    """The harm may have been smaller only while the diagnosis ran, as it is at some times of day.

    A verdict of a lower amplitude may lack a harmed channel, which the diagnosis has then not measured.
    """
    receivers = [x.receiver for x in diagnosis.verdicts if exceeds_curves(topology, diagnosis, x)]
    reasons = {x.receiver: UNDECIDED_REASON for x in diagnosis.verdicts if _may_lack_harm(diagnosis, x)}
    reasons |= diagnosis.incomplete_receivers | dict.fromkeys(receivers, UndecidedReason.INCONCLUSIVE.value)
    return replace(diagnosis, incomplete_receivers=reasons)


def _may_lack_harm(diagnosis: DiagnosisRecord, verdict: Verdict) -> bool:
    """Return whether a recommended range reaches beyond the pushes of `verdict`."""
    fraction = verdict.amplitude + PUSH_TOLERANCE_FRACTION
    return has_lower_amplitude(diagnosis, verdict) and any(
        abs(end - x.neutral) > fraction * abs(extreme - x.neutral)
        for x in diagnosis.limits
        for end, extreme in ((x.low, x.configured_low), (x.high, x.configured_high))
    )


def refutes_limits(diagnosis: DiagnosisRecord, previous: DiagnosisRecord) -> bool:
    """Return whether `diagnosis` shows that a range of `previous` is too wide, even if it is incomplete."""
    limits = {x.parameter: x for x in previous.limits}
    tolerances = {(x.receiver, x.channel, x.moment): x.tolerance for x in previous.channels}
    for channel in diagnosis.channels:
        tolerance = tolerances.get((channel.receiver, channel.channel, channel.moment), channel.tolerance)
        for curve in (x for x in channel.curves if x.parameter in limits):
            limit = limits[curve.parameter]
            for point in (x for x in curve.points if limit.low <= x.value <= limit.high):
                harm = float(compute_harm(channel.goal, np.array(point.effect)))
                if harm - SIGNIFICANT_STANDARD_ERRORS * point.effect_error > MAX_TOLERANCES * tolerance:
                    return True
    return diagnosis.amplitude < previous.amplitude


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
            values = sender.compute_push_values(
                effect.probe_index, verdict.amplitude, verdict.parameter_amplitudes
            )
            names = sender.list_probes()[effect.probe_index]
            pushes.append((effect, {x: (sender.parameters[x].neutral, values[x]) for x in names}))
    return pushes


def _may_start_within_limits(
    diagnosis: DiagnosisRecord,
    channel: ChannelDiagnosis,
    push: Mapping[str, tuple[float, float]],
    excess: float,
) -> bool:
    """Return whether a harm that starts nearer to neutral explains `excess`, and makes a limit unsafe.

    A slightly larger gain leaves the limits safe. But a threshold that moves, as the spare capacity does
    with the time of day, adds as much harm at a limit as at the end of a rising curve.
    """
    limits, max_harm = {x.parameter: x for x in diagnosis.limits}, MAX_TOLERANCES * channel.tolerance
    for curve in (x for x in channel.curves if x.parameter in push):
        (neutral, end), limit = push[curve.parameter], limits[curve.parameter]
        allowed = float(np.clip(end, limit.low, limit.high))
        if end == neutral or not (_is_within(neutral, curve.values[-(end > neutral)], end)):
            continue  # The diagnosis has not measured this push.
        effects = np.interp([allowed, (allowed + end) / 2, end], curve.values, curve.effects)
        allowed_harm, middle_harm, end_harm = compute_harm(channel.goal, effects).tolist()
        is_rising = end_harm - middle_harm >= MIN_RISE_FRACTION * (end_harm - allowed_harm)
        is_rising &= end_harm > channel.min_effect
        # At the earliest, the harm is proportional to the distance from neutral.
        proportional_harm = (end_harm + excess) * (allowed - neutral) / (end - neutral)
        if is_rising and min(allowed_harm + excess, proportional_harm) > max_harm:
            return True
    return False


def _is_within(neutral: float, end: float, value: float) -> bool:
    return end != neutral and 0 <= (value - neutral) / (end - neutral) <= 1 + PUSH_TOLERANCE_FRACTION


def _find_interaction(
    channel: ChannelDiagnosis, push: Mapping[str, tuple[float, float]]
) -> tuple[float, float]:
    """Return the largest harm beyond the single parameters' curves in a joint check within `push`.

    The second result is its standard error.
    """
    checks = (
        check
        for check in channel.joint_checks
        if all(name in push and _is_within(*push[name], x) for name, x in check.values.items())
    )
    return max(
        ((_compute_excess(channel, x.effect, x.values), x.effect_error) for x in checks), default=(0.0, 0.0)
    )


def _compute_excess(channel: ChannelDiagnosis, effect: float, values: Mapping[str, float]) -> float:
    """Return by how much the harm of `effect` exceeds that of the curves, which end flat."""
    curves = (x for x in channel.curves if x.parameter in values)
    expected = sum(np.interp(values[x.parameter], x.values, x.effects) for x in curves)
    measured_harm, expected_harm = compute_harm(channel.goal, np.array([effect, expected])).clip(0)
    return max(float(measured_harm - expected_harm), 0.0)
