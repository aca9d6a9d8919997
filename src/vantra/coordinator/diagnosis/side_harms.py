"""Pure rules: the harms that a diagnosis has found on each side of a parameter, as effects of a verdict.

A verdict can lack them: it has no band that ends before the extreme, no slow part, and no harm below
`min_effect`.
"""

import math
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from vantra.coordinator.diagnosis.validity import is_measurable, list_valid_limits
from vantra.coordinator.fleet_registry import FleetVersion
from vantra.coordinator.maps.effects import find_channel
from vantra.diagnosis.cases import compute_harm
from vantra.protocol.diagnoses import DiagnosisRecord, ParameterLimit
from vantra.protocol.verdicts import Effect, Verdict


def add_side_harms(fleet: FleetVersion, diagnosis: DiagnosisRecord, verdict: Verdict) -> Verdict:
    """Add to `verdict` the harms of its receiver in `diagnosis` that the fleet cannot measure again."""
    if not any(x.receiver == verdict.receiver and x.version == verdict.version for x in diagnosis.verdicts):
        return verdict  # It is retained from an earlier diagnosis, whose harms it has.
    probes = fleet.topology.find_sender(verdict.sender, verdict.decided_at).list_probes()
    effects = list(verdict.list_effects())
    for limit in list_valid_limits(fleet, diagnosis):
        for side in ("low", "high"):
            indexes = [index for index, probe in enumerate(probes) if probe.get(limit.parameter) == side]
            indexes.sort(key=lambda index: len(probes[index]))
            for harm in _iterate_side_harms(fleet, diagnosis, verdict, limit, side):
                harms = [replace(harm, probe_index=index) for index in indexes]
                if not any(is_measurable(fleet, verdict, x) for x in harms):
                    effects += harms[:1]
    return replace(verdict, effects=tuple(dict.fromkeys(effects)))


def _iterate_side_harms(
    fleet: FleetVersion, diagnosis: DiagnosisRecord, verdict: Verdict, limit: ParameterLimit, side: str
) -> Iterator[Effect]:
    """Yield the harm of each channel that sets `side` of `limit`, or exceeds its tolerance on that side.

    Each has a size of at least `min_effect`, so that a clearance can rule it out, and no valid `probe_index`.
    """
    cause = limit.low_cause if side == "low" else limit.high_cause
    extent = (limit.configured_low if side == "low" else limit.configured_high) - limit.neutral
    channels = [x for x in diagnosis.channels if x.receiver == verdict.receiver]
    for channel in channels:
        curves = (x for x in channel.curves if x.parameter == limit.parameter)
        points = (point for x in curves for point in zip(x.values, x.effects, strict=True))
        effects = np.array([0.0, *(y for value, y in points if (value - limit.neutral) * extent > 0)])
        harms = compute_harm(channel.goal, effects)
        if harms.max() > channel.tolerance or cause == (channel.receiver, channel.channel):
            size = max(float(harms.max()), channel.tolerance, channel.min_effect)
            effect = _orient_harm(channel.goal, math.copysign(size, effects[harms.argmax()]))
            yield Effect(channel.channel, 0, effect, 0.0, 0.0, moment=channel.moment)
    if cause and cause[0] == verdict.receiver and all(x.channel != cause[1] for x in channels):
        # An incomplete diagnosis has taken over the limit, but not the curve.
        goal = find_channel(fleet.topology.loops[verdict.receiver], cause[1]).goal
        for x in verdict.list_effects():
            if x.channel == cause[1] and x.moment == "mean":
                yield replace(x, effect=_orient_harm(goal, x.effect))
            elif x.channel == cause[1]:
                yield x


def _orient_harm(goal: str | None, effect: float) -> float:
    """Return the effect of that size against `goal`."""
    return effect if goal is None else math.copysign(effect, 1 if goal == "minimize" else -1)
