"""Find the channels whose noise in a sweep is far above the usual, which makes their clearances weak."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence

import numpy as np

from vantra.detection.model.kalman import MEDIAN_DEVIATION
from vantra.fleet.topology import Topology
from vantra.investigation.screens import MIN_EXCESS_RATIO
from vantra.protocol.investigations import ExcessNoise
from vantra.protocol.verdicts import ChannelNoise

MIN_SIMILAR_CHANNEL_COUNT = 5
MIN_OUTLIER_SCORE = 6.0  # In robust standard deviations of the logarithms of the similar channels' noise.


def list_noisy_channels(
    topology: Topology, noise_by_receiver: Mapping[str, Sequence[ChannelNoise]]
) -> dict[str, list[ExcessNoise]]:
    """Compare each channel with its earlier sweeps, and with the fleet's channels of the same id and unit."""
    groups: dict[tuple[str, str], list[tuple[str, ChannelNoise]]] = defaultdict(list)
    for receiver in sorted(noise_by_receiver.keys() & topology.loops.keys()):
        units = {x.id: x.unit for x in topology.loops[receiver].channels}
        for level in (x for x in noise_by_receiver[receiver] if x.channel in units):
            groups[level.channel, units[level.channel]].append((receiver, level))
    noisy: dict[str, list[ExcessNoise]] = defaultdict(list)
    for (channel, unit), members in groups.items():
        logarithms = np.log([x.noise for _, x in members])
        median = float(np.median(logarithms))
        spread = float(np.median(np.abs(logarithms - median))) / MEDIAN_DEVIATION
        limit = median + max(math.log(MIN_EXCESS_RATIO), MIN_OUTLIER_SCORE * spread)
        for receiver, level in members:
            if level.noise > MIN_EXCESS_RATIO * level.usual_noise > 0:
                excess = ExcessNoise(channel, unit, level.noise, level.usual_noise, "earlier_sweeps")
            elif len(members) >= MIN_SIMILAR_CHANNEL_COUNT and math.log(level.noise) > limit:
                excess = ExcessNoise(channel, unit, level.noise, math.exp(median), "similar_channels")
            else:
                continue
            noisy[receiver].append(excess)
    return dict(noisy)
