"""Pure rules: whether a diagnosis's curves account for the harms that a verdict lists.

Two verdicts can be compared only at equal pushes. The curves are in the parameter's unit, so they can be
compared with any push.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from vantra.coordinator.maps.change_rules import MIN_CHANGE_FRACTION
from vantra.coordinator.maps.effects import SIGNIFICANT_STANDARD_ERRORS
from vantra.diagnosis.cases import compute_harm
from vantra.diagnosis.directions import MAX_LEVEL
from vantra.diagnosis.limits import CHECK_STANDARD_ERRORS, EXCEEDANCE_PROBABILITIES, MIN_EXCESS_FRACTION
from vantra.fleet.topology import Topology
from vantra.protocol.diagnoses import UNDECIDED_REASON, ChannelDiagnosis, DiagnosisRecord, ResponseCurve
from vantra.protocol.verdicts import MAX_AMPLITUDE_VARIATION, Effect, UndecidedReason, Verdict

# Of a push's distance from neutral. A diagnosis rounds its pushes to levels.
PUSH_TOLERANCE_FRACTION = 0.02
MAX_TOLERANCES = max(EXCEEDANCE_PROBABILITIES)  # Of the harm within a limit.
# Of a curve's rise beyond a limit, in the outer half. A line has twice that, and a curve that saturates less.
MIN_RISE_FRACTION = 0.25
# Of a verdict's effect: midway between a gain that varies by 5% and an onset that moves by 10% of the push.
MIN_ONSET_EXCESS_FRACTION = 0.075
# From this fraction on, a joint check has excluded an interaction, and a new result's limits are narrowed.
MIN_SHIFT_FRACTION = MIN_EXCESS_FRACTION / 2
SHIFT_STANDARD_ERRORS = 2.0  # The excess that a narrowed limit allows for includes these.


class _Excess(NamedTuple):
    """The harm of one effect of a verdict beyond a diagnosis's curves."""

    channel: ChannelDiagnosis
    push: Mapping[str, tuple[float, float]]  # The neutral and the pushed value, by parameter.
    harm: float
    fraction: float  # Of the effect.
    error: float
    total_error: float  # Includes that of the joint check that `harm` excludes.
    is_full_push: bool  # Otherwise an actuator may have rounded the push to a larger one.


def _list_excesses(topology: Topology, diagnosis: DiagnosisRecord, verdict: Verdict) -> list[_Excess]:
    """Return those above `min_effect`. An incomplete curve claims no bound, so it has none."""
    if verdict.receiver in diagnosis.incomplete_receivers or verdict.sender not in topology.loops:
        return []
    # A verdict has the amplitude of its shortest side, although the actuator may reach the other extremes.
    if diagnosis.amplitude > verdict.amplitude and not has_lower_amplitude(diagnosis, verdict):
        verdict = replace(verdict, amplitude=diagnosis.amplitude)
    excesses = []
    for channel in (x for x in diagnosis.channels if x.receiver == verdict.receiver):
        for effect, push in _list_pushes(topology, verdict, channel):
            sides = (side for curve in channel.curves if curve.parameter in push for side in curve.sides)
            error = math.hypot(effect.effect_error, *(side.largest_effect_error or 0.0 for side in sides))
            values = {name: value for name, (_, value) in push.items()}
            interaction, interaction_error = _find_interaction(channel, push)
            if (harm := _compute_excess(channel, effect.effect, values) - interaction) > channel.min_effect:
                is_full_push = max(verdict.amplitude, verdict.get_probe_amplitude(effect.probe_index)) >= 1
                errors = error, math.hypot(error, interaction_error)
                excesses.append(
                    _Excess(channel, push, harm, harm / abs(effect.effect), *errors, is_full_push)
                )
    return excesses


def exceeds_curves(topology: Topology, diagnosis: DiagnosisRecord, verdict: Verdict) -> bool:
    """`verdict` must have the diagnosis's units and neutral values."""
    return any(
        (x.harm > SIGNIFICANT_STANDARD_ERRORS * x.error and x.fraction > MIN_CHANGE_FRACTION)
        or (
            x.harm > SIGNIFICANT_STANDARD_ERRORS * x.total_error
            and x.fraction > MIN_ONSET_EXCESS_FRACTION
            and _list_exposed_curves(diagnosis, x)
        )
        for x in _list_excesses(topology, diagnosis, verdict)
    )


def narrow_understated_limits(topology: Topology, diagnosis: DiagnosisRecord) -> DiagnosisRecord:
    """Allow for an onset that lies nearer to neutral at other times, if `exceeds_curves` accepts its harm."""
    limits = {x.parameter: x for x in diagnosis.limits}
    for excess in (x for y in diagnosis.verdicts for x in _list_excesses(topology, diagnosis, y)):
        if excess.harm <= CHECK_STANDARD_ERRORS * excess.total_error or excess.fraction <= MIN_SHIFT_FRACTION:
            continue
        cause = excess.channel.receiver, excess.channel.channel
        for curve in _list_exposed_curves(diagnosis, excess):
            limit, value = limits[curve.parameter], _find_shifted_limit(curve, excess)
            if limit.neutral <= value < limit.high and excess.push[curve.parameter][1] > limit.neutral:
                limits[curve.parameter] = replace(limit, high=value, high_cause=cause)
            elif limit.low < value and excess.push[curve.parameter][1] < limit.neutral:
                limits[curve.parameter] = replace(limit, low=value, low_cause=cause)
    return replace(diagnosis, limits=tuple(limits.values()))


def _find_shifted_limit(curve: ResponseCurve, excess: _Excess) -> float:
    """Return the limit of `curve` after a shift toward neutral that adds `excess` at the end of its push."""
    channel, (neutral, end) = excess.channel, excess.push[curve.parameter]
    fractions = np.linspace(0, 1, MAX_LEVEL + 1)
    effects = np.interp(neutral + fractions * (end - neutral), curve.values, curve.effects)
    harms = np.maximum.accumulate(compute_harm(channel.goal, effects))
    harmful_curves = (x for x in channel.curves if _compute_max_harm(channel, x) > channel.min_effect)
    allowance = channel.tolerance / max(len([*harmful_curves]), 1)
    fraction = float(fractions[harms <= allowance].max(initial=0.0))
    added_harm = excess.harm + SHIFT_STANDARD_ERRORS * excess.total_error
    shift = added_harm * (1 - fraction) / max(float(harms[-1]) - allowance, added_harm)
    # At the earliest, the harm is proportional to the distance from neutral.
    fraction = max(fraction - shift, min(allowance / (float(harms[-1]) + added_harm), fraction))
    return neutral + fraction * (end - neutral)


def _compute_max_harm(channel: ChannelDiagnosis, curve: ResponseCurve) -> float:
    return float(compute_harm(channel.goal, np.array(curve.effects)).max())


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
            if _compute_max_harm(channel, curve) > channel.tolerance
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


def _list_exposed_curves(diagnosis: DiagnosisRecord, excess: _Excess) -> list[ResponseCurve]:
    """Return the curves on which an onset nearer to neutral explains `excess`, and makes the limit unsafe.

    A slightly larger gain leaves the limits safe. But a threshold that moves, as the spare capacity does
    with the time of day, adds as much harm at a limit as at the end of a rising curve.
    """
    channel, push, curves = excess.channel, excess.push, []
    limits, max_harm = {x.parameter: x for x in diagnosis.limits}, MAX_TOLERANCES * channel.tolerance
    for curve in (x for x in channel.curves if x.parameter in push and excess.is_full_push):
        (neutral, end), limit = push[curve.parameter], limits[curve.parameter]
        allowed = float(np.clip(end, limit.low, limit.high))
        if end == neutral or not (_is_within(neutral, curve.values[-(end > neutral)], end)):
            continue  # The diagnosis has not measured this push.
        effects = np.interp([allowed, (allowed + end) / 2, end], curve.values, curve.effects)
        allowed_harm, middle_harm, end_harm = compute_harm(channel.goal, effects).tolist()
        is_rising = end_harm - middle_harm >= MIN_RISE_FRACTION * (end_harm - allowed_harm)
        is_rising &= end_harm > channel.min_effect
        # At the earliest, the harm is proportional to the distance from neutral.
        proportional_harm = (end_harm + excess.harm) * (allowed - neutral) / (end - neutral)
        if is_rising and min(allowed_harm + excess.harm, proportional_harm) > max_harm:
            curves.append(curve)
    return curves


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
