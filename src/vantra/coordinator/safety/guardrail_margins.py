"""Whether a measured coupling can explain a violation of its receiver's guardrails."""

import math

from vantra.fleet.model import Channel, Loop
from vantra.protocol.verdicts import Effect, Verdict

# Of the distance from the baseline to the limit. An effect that grows with the fourth power of the amplitude
# is 8 times its linear extrapolation from half the amplitude, and so still stays within that distance.
MAX_MARGIN_FRACTION = 0.1
STANDARD_DEVIATION_COUNT = 3.0  # Bounds an estimate, and the readings of a channel with added noise.


def can_explain_violation(verdict: Verdict, sender: Loop, receiver: Loop, amplitude: float) -> bool:
    """Return False only if `verdict` shows that a push at `amplitude` stays far from every limit."""
    if not verdict.coupled:
        return False
    channels = [
        channel
        for channel in receiver.channels
        if channel.has_guardrail and set(sender.resources) & set(receiver.get_channel_resources(channel))
    ]
    if verdict.is_provisional or not channels:
        return True
    factor = max(1.0, amplitude / verdict.amplitude)
    for channel in channels:
        effects = [effect for effect in verdict.list_effects() if effect.channel == channel.id]
        if not (effects or any(bound.channel == channel.id for bound in verdict.bounds)):
            return True
        if not all(_is_within_margin(effect, channel, factor) for effect in effects):
            return True
    return False


def _is_within_margin(effect: Effect, channel: Channel, factor: float) -> bool:
    size = abs(effect.effect) + STANDARD_DEVIATION_COUNT * effect.effect_error
    if effect.moment == "variance":
        size *= STANDARD_DEVIATION_COUNT
    margin = min(
        math.inf if channel.max is None else channel.max - effect.baseline,
        math.inf if channel.min is None else effect.baseline - channel.min,
    )
    return factor * size <= MAX_MARGIN_FRACTION * margin
