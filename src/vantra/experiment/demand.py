"""The measurements that a receiver still needs: the payload of a `ReceiverDemand`."""

import math
import zlib
from collections.abc import Iterable

import msgspec
import numpy as np

from vantra.fleet.topology import Topology

# `sender` indexes `Topology.list_senders(receiver)`, and `channel` the receiver's channels.
REQUEST_DTYPE = np.dtype(
    [
        ("sender", "<u2"),
        ("channel", "<u2"),
        ("probe", "<u2"),
        ("is_first", "?"),  # No useful evidence exists yet.
        ("cell_count", "u1"),  # Least cells of a confirmation train; 0 requests screening.
        ("seconds", "<f4"),  # Screening: total push time. Confirmation: duration of the train.
    ]
)
CHANNEL_DTYPE = np.dtype(
    [
        ("settling_seconds", "<f4"),
        ("lag_seconds", "<f4"),
        ("pulse_seconds", "<f4"),  # Efficient width of a screening pulse.
        ("is_calibrated", "?"),  # The noise unit is known; until then, all neighbors should hold.
    ]
)
# A neighbor that must hold while the channel confirms, and if `is_noisy` also while it screens.
NEIGHBOR_DTYPE = np.dtype([("sender", "<u2"), ("channel", "<u2"), ("is_noisy", "?")])


class DemandPayload(msgspec.Struct, frozen=True, array_like=True, gc=False):
    layout_checksum: int
    requests: bytes
    channels: bytes
    neighbors: bytes  # Sorted by channel.


decode_payload = msgspec.msgpack.Decoder(DemandPayload).decode


def compute_layout_checksum(senders: Iterable[str], channel_ids: Iterable[str]) -> int:
    """Identify the lists that a payload indexes, so that one of another fleet version is ignored."""
    return zlib.crc32("\n".join([*senders, "", *channel_ids]).encode())


def compute_held_limit(topology: Topology) -> int:
    """Return how many loops `max_held_fraction` allows to hold at once."""
    return math.floor(topology.settings.max_held_fraction * len(topology.loops) + 1e-9)
