"""Pure rules for a verdict's effects: their resources, harm and relative size."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from vantra.fleet.model import Channel, Loop
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import ChannelBound, Effect, PairEstimate, Verdict
from vantra.protocol.views import BoundRow

# A difference of this many standard errors is not noise.
SIGNIFICANT_STANDARD_ERRORS = 4.0
# An estimate is on one side of `min_effect` in one sweep, and this far on the other side in the next, with a
# probability of at most 0.5%: the square of the normal tail beyond half the margin.
MARGIN_STANDARD_ERRORS = 3.0

RankKey = tuple[float, str, str]  # The negated size, the sender and the receiver.


def find_channel(receiver: Loop, channel_id: str) -> Channel:
    """A channel that has left the fleet has no goal or unit, and all of the receiver's resources."""
    for channel in receiver.channels:
        if channel.id == channel_id:
            return channel
    return Channel(channel_id)


def find_receiver(topology: Topology, verdict: Verdict) -> Loop:
    """Return the receiver with the units of `verdict`, and without a `min_effect_absolute` in another."""
    receiver = topology.loops[verdict.receiver]
    old_units = topology.find_old_units(receiver.id, verdict.decided_at)
    if not old_units:
        return receiver
    restored = {
        x: replace(find_channel(receiver, x), unit=unit, min_effect_absolute=None)
        for x, unit in old_units.items()
    }
    return replace(receiver, channels=tuple(({x.id: x for x in receiver.channels} | restored).values()))


def list_shared_resources(sender: Loop, receiver: Loop, channel_id: str) -> tuple[str, ...]:
    """Return the resources through which `sender` reaches the channel."""
    resources = receiver.get_channel_resources(find_channel(receiver, channel_id))
    return tuple([resource for resource in resources if resource in sender.resources])


def is_channel_reached(topology: Topology, verdict: Verdict, channel_id: str) -> bool:
    """Return False if the sender has left the channel's resources, so that no bound covers it."""
    sender = topology.loops.get(verdict.sender)
    return sender is None or bool(list_shared_resources(sender, topology.loops[verdict.receiver], channel_id))


def list_bounds(verdict: Verdict) -> Sequence[ChannelBound | BoundRow]:
    """Return `bounds`, or the single bound of an uncoupled verdict of format 1."""
    if verdict.bounds or verdict.coupled:
        return verdict.bounds
    return [
        BoundRow(
            verdict.channel, verdict.ruled_out_effect, verdict.ruled_out_lag_seconds, None, None, None, None
        )
    ]


def is_effect_harmful(receiver: Loop, effect: Effect | PairEstimate) -> bool | None:
    """Return None for a change of the mean of a channel without a goal."""
    goal = "minimize" if effect.moment == "variance" else find_channel(receiver, effect.channel).goal
    if goal is None:
        return None
    return effect.effect > 0 if goal == "minimize" else effect.effect < 0


def is_above_min_effect(
    receiver: Loop, effect: Effect, margin_standard_errors: float = MARGIN_STANDARD_ERRORS
) -> bool:
    """An effect of an earlier release has no `min_effect`, and counts as above it."""
    min_effect = find_channel(receiver, effect.channel).min_effect_absolute or effect.min_effect
    return not min_effect or abs(effect.effect) - margin_standard_errors * effect.effect_error >= min_effect


def assess_harm(receiver: Loop, effects: Iterable[Effect]) -> bool | None:
    """Return True if any effect is harmful; else None if any has no goal; else False."""
    harms = {is_effect_harmful(receiver, effect) for effect in effects}
    return True in harms or (None if None in harms else False)


def is_harmful(topology: Topology, verdict: Verdict) -> bool | None:
    return assess_harm(topology.loops[verdict.receiver], verdict.list_effects())


def select_effects(
    topology: Topology, verdict: Verdict, *, resource: str | None = None, harmful: bool | None = None
) -> Sequence[Effect]:
    """Return the effects through `resource` that match `harmful`.

    True selects those that are harmful or have no goal. False selects none unless all are helpful.
    """
    sender, receiver = topology.loops[verdict.sender], topology.loops[verdict.receiver]
    effects: Sequence[Effect] = verdict.list_effects()
    if resource is not None:
        effects = [x for x in effects if resource in list_shared_resources(sender, receiver, x.channel)]
    if harmful is None:
        return effects
    harms = [effect for effect in effects if is_effect_harmful(receiver, effect) is not False]
    return harms if harmful else () if harms else effects


def compute_noise_floor(verdict: Verdict, effect: Effect) -> float:
    """Return the size below which a level of the effect's channel cannot be told from zero."""
    if effect.channel == verdict.channel:
        return verdict.threshold
    return SIGNIFICANT_STANDARD_ERRORS * effect.effect_error


def compute_relative_size(verdict: Verdict, effect: Effect) -> float:
    """Return the effect relative to the channel's level, or to its noise floor if that is larger."""
    scale = max(abs(effect.baseline), compute_noise_floor(verdict, effect))
    return abs(effect.effect) / scale if scale > 0 else 1.0


def compute_rank_key(verdict: Verdict, effects: Iterable[Effect]) -> RankKey:
    """Order verdicts by the largest relative size among `effects`."""
    return -max([compute_relative_size(verdict, x) for x in effects]), verdict.sender, verdict.receiver
