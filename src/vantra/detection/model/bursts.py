"""Recognize a channel whose bursts of noise pass for the responses of many senders."""

import math
from collections import Counter

import numpy as np

from vantra.detection.channel import VISIBLE_SCORE, ChannelState
from vantra.detection.evidence import EXPLORER_DTYPE

# A response to the outer fiftieth of a sender's trials shows about four times in this many readings.
MIN_LOGGED_READING_COUNT = 200


def list_burst_senders(channel: ChannelState) -> set[int]:
    """Return the neighbors whose responses are likely to be bursts of the channel's own noise.

    A real response above the noise usually gets a curve from its sender's logs. If clearly most neighbors,
    by a sign test, have logs and neither a curve nor a confirmation, bursts pass for responses.
    """
    neighbors = channel.model.neighbors
    min_count = (len(neighbors) + VISIBLE_SCORE * math.sqrt(len(neighbors))) / 2
    senders = {x for x, neighbor in neighbors.items() if not (neighbor.curves or neighbor.is_confirmed)}
    if len(senders) > min_count:
        reading_counts = Counter[int]()
        for segment in channel.model.segments:
            explorers = np.frombuffer(segment.explorers, EXPLORER_DTYPE)
            logged = explorers["sender"][explorers["has_log"]].tolist()
            reading_counts.update(dict.fromkeys(logged, segment.reading_count))
        senders = {x for x in senders if reading_counts[x] >= MIN_LOGGED_READING_COUNT}
    return senders if len(senders) > min_count else set()
