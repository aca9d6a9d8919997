"""What an earlier sweep's verdict says about a suspect. It affects only the power and the cost of a test."""

import math

from vantra.detection.channel import ChannelState
from vantra.detection.evidence import Neighbor

# Of an earlier verdict's effect, as a fraction of it or of `min_effect`. It includes a change of the plant.
PREVIOUS_EFFECT_ERROR = 0.2
SELECTION_BIAS = 0.5  # In standard errors. A suspect was selected for an estimate above its effect.


def get_previous_effect(channel: ChannelState, test: int) -> float:
    """Return the effect on the mean that an earlier verdict lists, if the suspect repeats it; else 0."""
    sender, probe, effect = channel.tests[test].item()[:3]
    previous = channel.model.neighbors.get(sender, Neighbor()).previous_effects.get(probe, 0.0)
    is_doubtful = channel.tests["failure_count"][test] or channel.tests["is_variance"][test]
    return previous if previous * effect > 0 and not is_doubtful else 0.0


def estimate_effect(channel: ChannelState, test: int) -> float:
    """Return the effect for which a suspect's confirmation is sized."""
    effect, error, score = channel.tests[["effect", "error", "score"]][test].item()
    if previous := get_previous_effect(channel, test):
        # A larger difference than both errors explain is a change of the plant.
        variance = (PREVIOUS_EFFECT_ERROR * max(abs(previous), channel.min_effect)) ** 2
        variance = max(variance, (effect - previous) ** 2 / 4 - error**2)
        effect += (previous - effect) * error**2 / (error**2 + variance)
        score = math.hypot(score, previous / math.sqrt(variance))
    return float(effect * (1 - SELECTION_BIAS / max(score, 1.0)))
