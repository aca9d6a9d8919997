"""Pure rules that compare two verdicts of one pair."""

import math
from collections.abc import Collection
from typing import Literal, NamedTuple

from vantra.coordinator.maps.effects import (
    SIGNIFICANT_STANDARD_ERRORS,
    find_channel,
    find_receiver,
    is_above_min_effect,
    is_channel_reached,
    is_effect_harmful,
    list_bounds,
)
from vantra.fleet.coverage import list_covering_probes
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import EXCESS_TRIALS, Effect, Verdict

MIN_CHANGE_FRACTION = 0.25
# From the detection contract: a bound holds for a rise of the standard deviation at this multiple.
VARIANCE_BOUND_MULTIPLE = 5.0


class EffectChange(NamedTuple):
    """`before` or `after` is None if that verdict lists no such effect."""

    kind: Literal["new", "grown", "shrunk", "resolved"]
    before: Effect | None
    after: Effect | None


def is_push_covered(topology: Topology, effect: Effect, source: Verdict, other: Verdict) -> bool:
    """Return whether `other` has made the push of `effect`, which is an effect of `source`.

    That includes the pushes under which `source` has the same effect with another size from `min_effect`.
    """
    old, new = (topology.find_sender(x.sender, x.decided_at) for x in (source, other))
    receiver = find_receiver(topology, source)
    overrides = source.parameter_amplitudes, other.parameter_amplitudes
    return all(
        any(
            index < (other.probe_count or math.inf)
            for index in list_covering_probes(
                old, x.probe_index, source.amplitude, new, other.amplitude, *overrides
            )
        )
        for x in (effect, *source.list_effects())
        if x == effect or (_get_group(x) == _get_group(effect) and is_above_min_effect(receiver, x, 0.0))
    )


def list_successor_channels(
    topology: Topology, channel_id: str, source: Verdict, channel_ids: Collection[str]
) -> list[str]:
    """Return `channel_id` if `channel_ids` has it, or else those that may be its new name since `source`."""
    successors = topology.find_successor_channels(source.receiver, channel_id, source.decided_at)
    return [channel_id] if channel_id in channel_ids else [x for x in channel_ids if x in successors]


def is_effect_ruled_out(
    topology: Topology, effect: Effect, source: Verdict, other: Verdict, converted: Collection[str] = ()
) -> bool:
    """Return whether `other` has made the push of `effect`, an effect of `source`, with a bound below it.

    The `converted` channels have another unit or name in each verdict, and are compared in noise units.
    """
    if other.is_withdrawn or not is_push_covered(topology, effect, source, other):
        return False
    trial_seconds = topology.loops[other.receiver].get_trial_seconds(topology.settings)
    bounds, channel_ids, size = list_bounds(other), [effect.channel], abs(effect.effect)
    if is_converted := effect.channel in converted:
        channel_ids = list_successor_channels(topology, effect.channel, source, [x.channel for x in bounds])
        # A verdict of an earlier release has no noise units. Without any, it counts as one of `min_effect`.
        noise_unit = dict(source.noise_units).get(effect.channel) or topology.find_old_noise_unit(
            source.receiver, effect.channel, source.decided_at
        )
        size = size / noise_unit if noise_unit else topology.settings.min_effect
    bounded_ids = set()
    for bound in bounds:
        if bound.channel in channel_ids:
            excess_seconds = max(0.0, (effect.lag_seconds or 0.0) - (bound.lag_seconds or 0.0))
            # The lag of an effect includes its release, and a later one than was tested may have masked it.
            release_seconds = math.inf if bound.release_seconds is None else bound.release_seconds
            if excess_seconds > release_seconds + EXCESS_TRIALS * trial_seconds:
                continue
            multiple = 1 + excess_seconds / (EXCESS_TRIALS * trial_seconds)
            if effect.moment == "variance":
                multiple *= VARIANCE_BOUND_MULTIPLE
            if (
                multiple * _compute_relative_min_effect(topology, other, bound.channel) <= size
                if is_converted
                else multiple * bound.ruled_out_effect < size
            ):
                bounded_ids.add(bound.channel)
    # Any of several successors can be the harmed channel.
    return bool(channel_ids) and bounded_ids.issuperset(channel_ids)


def _compute_relative_min_effect(topology: Topology, clearance: Verdict, channel_id: str) -> float:
    """Return the size in noise units that `clearance` rules out, or infinity if that is not recorded."""
    min_effect = find_channel(topology.loops[clearance.receiver], channel_id).min_effect_absolute
    if min_effect is None:
        return topology.settings.min_effect
    noise_unit = dict(clearance.noise_units).get(channel_id)
    return min_effect / noise_unit if noise_unit else math.inf


def is_resolved(topology: Topology, old: Verdict, new: Verdict, converted: Collection[str] = ()) -> bool:
    """Return whether `new` is uncoupled at full amplitude, with a bound below the coupling `old`.

    Every harm must be ruled out, or every effect if none was harmful, unless the sender cannot reach it.
    """
    effects = list(_group_effects(old).values())
    harms = [effect for effect in effects if is_effect_harmful(topology.loops[old.receiver], effect)]
    return (
        not new.coupled
        and new.amplitude == 1
        and all(
            is_effect_ruled_out(topology, effect, old, new, converted)
            for effect in harms or effects
            if is_channel_reached(topology, old, effect.channel)
        )
    )


def list_effect_changes(
    topology: Topology, old: Verdict, new: Verdict, converted: Collection[str] = ()
) -> list[EffectChange]:
    """Compare the largest effect on each channel in each direction, under whichever probe it occurs."""
    old_effects, new_effects = _group_effects(old), _group_effects(new)
    changes = []
    for key in old_effects | new_effects:
        before, after = old_effects.get(key), new_effects.get(key)
        if key[0] in converted:
            if after and not before and _is_clear_harm(topology, after, new):
                changes.append(EffectChange("new", None, after))
        elif before and after:
            if abs(after.effect) > abs(before.effect) or is_push_covered(topology, before, old, new):
                changes += _compare_sizes(before, after, old, new)
        elif before and is_effect_ruled_out(topology, before, old, new):
            changes.append(EffectChange("resolved", before, None))
        elif after and _is_new_effect(topology, after, old, new):
            changes.append(EffectChange("new", None, after))
    return changes


def list_harm_changes(
    topology: Topology, old: Verdict, new: Verdict, converted: Collection[str] = ()
) -> list[EffectChange]:
    """Compare the possible harms of two couplings under each probe, which must be the same push in both."""
    receiver, changes = topology.loops[new.receiver], []
    old_harms, new_harms = (
        {
            (x.channel, x.moment, x.effect > 0, x.probe_index): x
            for x in verdict.effects
            if is_effect_harmful(receiver, x) is not False
        }
        for verdict in (old, new)
    )
    for key in old_harms | new_harms if old.effects and new.effects else ():
        before, after = old_harms.get(key), new_harms.get(key)
        if before and after and key[0] not in converted:
            changes += _compare_sizes(before, after, old, new)
        elif after and not before and _lacks_harm(topology, old, after, new):
            changes.append(EffectChange("new", None, after))
        elif before and not after and key[0] not in converted and _lacks_harm(topology, new, before, old):
            changes.append(EffectChange("resolved", before, None))
    return changes


def _lacks_harm(topology: Topology, verdict: Verdict, harm: Effect, source: Verdict) -> bool:
    """Return whether `verdict` would list `harm`, an effect of `source`, if it had existed."""
    return (
        not verdict.is_provisional
        and verdict.get_probe_amplitude(harm.probe_index) >= source.get_probe_amplitude(harm.probe_index)
        and harm.probe_index < (verdict.probe_count or math.inf)
        and _is_clear_harm(topology, harm, source)
    )


def _is_clear_harm(topology: Topology, effect: Effect, verdict: Verdict) -> bool:
    """Only an effect that is clearly above `min_effect` is listed in every verdict."""
    receiver = find_receiver(topology, verdict)
    return is_above_min_effect(receiver, effect) and is_effect_harmful(receiver, effect) is not False


def _compare_sizes(before: Effect, after: Effect, old: Verdict, new: Verdict) -> list[EffectChange]:
    growth = abs(after.effect) - abs(before.effect)
    probe_index = (after if growth > 0 else before).probe_index
    amplitude_change = new.get_probe_amplitude(probe_index) - old.get_probe_amplitude(probe_index)
    if not _is_different(before, after) or growth * amplitude_change > 0:
        return []
    return [EffectChange("grown" if growth > 0 else "shrunk", before, after)]


def _group_effects(verdict: Verdict) -> dict[tuple[str, str, bool], Effect]:
    """Return the largest effect by channel, moment and direction."""
    effects = sorted(verdict.list_effects(), key=lambda effect: abs(effect.effect))
    return {_get_group(effect): effect for effect in effects}


def _get_group(effect: Effect) -> tuple[str, str, bool]:
    return effect.channel, effect.moment, effect.effect > 0


def _is_different(before: Effect, after: Effect) -> bool:
    return abs(after.effect - before.effect) > max(
        MIN_CHANGE_FRACTION * max(abs(before.effect), abs(after.effect)),
        SIGNIFICANT_STANDARD_ERRORS * math.hypot(before.effect_error, after.effect_error),
    )


def _is_new_effect(topology: Topology, effect: Effect, old: Verdict, new: Verdict) -> bool:
    """Return whether `old`, which lists no such effect, contradicts `effect`.

    It lists every effect of at least `min_effect`, so an unlisted one near that size may be unchanged.
    """
    receiver, test = find_receiver(topology, new), (effect.channel, effect.moment, effect.probe_index)
    if any((x.channel, x.moment, x.probe_index) == test for x in old.list_effects()):
        return True
    return is_above_min_effect(receiver, effect) and (
        bool(is_effect_harmful(receiver, effect)) or is_effect_ruled_out(topology, effect, new, old)
    )
