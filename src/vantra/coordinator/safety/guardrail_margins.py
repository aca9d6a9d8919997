"""The amplitude up to which a measured coupling keeps its receiver within its guardrails."""

import math

from vantra.fleet.model import Channel, Loop
from vantra.protocol.verdicts import Effect, Verdict

# The margin is the distance from the baseline to the nearer limit. An effect may grow with this power of the
# amplitude, and must then stay within this fraction of the margin.
GROWTH_EXPONENT = 4
MAX_PROJECTED_FRACTION = 0.8
# An effect whose linear extrapolation to a violation's amplitude exceeds this fraction explains it, together
# with the receiver's noise and its own trials.
MAX_LINEAR_FRACTION = 0.5
# Up to this fraction, the extrapolation is 8 times too low before it exceeds `MAX_PROJECTED_FRACTION`.
NEGLIGIBLE_FRACTION = 0.1
AMPLITUDE_STEP = 1 / 16  # The noise of an estimate then rarely changes the result.
STANDARD_DEVIATION_COUNT = 3.0  # Bounds an estimate, and the readings of a channel with added noise.


def compute_safe_amplitude(verdict: Verdict, sender: Loop, receiver: Loop, amplitude: float) -> float:
    """Return the amplitude that `verdict` permits after a violation at `amplitude`; 0 if it explains that."""
    if not verdict.coupled:
        return amplitude
    fraction = _compute_margin_fraction(verdict, sender, receiver)
    linear_fraction = fraction * max(1.0, amplitude / verdict.amplitude)
    if linear_fraction <= NEGLIGIBLE_FRACTION:
        return amplitude
    if linear_fraction > MAX_LINEAR_FRACTION:
        return 0.0
    safe_amplitude = verdict.amplitude * math.pow(MAX_PROJECTED_FRACTION / fraction, 1 / GROWTH_EXPONENT)
    return min(amplitude, math.floor(safe_amplitude / AMPLITUDE_STEP) * AMPLITUDE_STEP)


def _compute_margin_fraction(verdict: Verdict, sender: Loop, receiver: Loop) -> float:
    """Return the largest fraction of a guarded channel's margin that the measured push uses, or inf."""
    channels = [
        channel
        for channel in receiver.channels
        if channel.has_guardrail and set(sender.resources) & set(receiver.get_channel_resources(channel))
    ]
    if verdict.is_provisional or not channels:
        return math.inf
    fractions = [0.0]
    for channel in channels:
        effects = [effect for effect in verdict.list_effects() if effect.channel == channel.id]
        if not (effects or any(bound.channel == channel.id for bound in verdict.bounds)):
            return math.inf
        fractions += (_compute_effect_fraction(effect, channel) for effect in effects)
    return max(fractions)


def _compute_effect_fraction(effect: Effect, channel: Channel) -> float:
    """The sign is ignored, because a controller that rejects a push overshoots the other way at its end."""
    if effect.horizon_seconds:  # A long enough push uses any margin.
        return math.inf
    size = abs(effect.effect) + STANDARD_DEVIATION_COUNT * effect.effect_error
    if effect.moment == "variance":
        size *= STANDARD_DEVIATION_COUNT
    margin = min(
        math.inf if channel.max is None else channel.max - effect.baseline,
        math.inf if channel.min is None else effect.baseline - channel.min,
    )
    return size / margin if margin > 0 and math.isfinite(size) else math.inf
