"""The stored form of a hold's comparison with the ordinary trials before it."""

import struct
import zlib
from collections.abc import Mapping

import numpy as np

from vantra.fleet.model import Channel, Loop
from vantra.protocol.records import ObjectiveMeans

MEANS_DTYPE = np.dtype([("channel", "<u4"), ("ordinary_mean", "<f4"), ("change", "<f4"), ("interval", "<f4")])
_RECORD = struct.Struct("<Ifff")
_MAX_VALUE = float(np.finfo(np.float32).max)


def is_comparable(channel: Channel) -> bool:
    """The mean of a counter or a level depends on its past, so a hold's says nothing about that hold."""
    return channel.goal is not None and channel.kind in (None, "gauge")


def compute_channel_key(channel: Channel) -> int:
    """It outlasts a fleet change that reorders the channels, but not one of the unit."""
    return zlib.crc32(f"{channel.id}\0{channel.unit}".encode())


def encode_means(loop: Loop, objective_means: Mapping[str, ObjectiveMeans]) -> bytes:
    """Return records of `MEANS_DTYPE`. Unknown channels, and values that are not finite, are left out."""
    return b"".join(
        _RECORD.pack(compute_channel_key(channel), *values)
        for channel in (loop.channels if objective_means else ())
        if (x := objective_means.get(channel.id)) and is_comparable(channel)
        for values in [(x.ordinary_mean, x.held_mean - x.ordinary_mean, x.interval_seconds)]
        if all(abs(value) < _MAX_VALUE for value in values)
    )
