"""Puts the recorder's monotonic clock on the timeline of the plants' and agents' logs."""

import dataclasses
import socket
import struct
import time
from typing import Any

import msgspec

MEASUREMENT_COUNT = 50
TIMEOUT_SECONDS = 60

_HEADER = struct.Struct(">I")


@dataclasses.dataclass(frozen=True)
class PlantClock:
    speed: float
    monotonic_origin: float
    unix_origin: float

    def get_time(self) -> float:
        return (time.monotonic() - self.monotonic_origin) * self.speed


def measure_plant_clock(address: str) -> PlantClock:
    """Read the time of the plant at `address` (HOST:PORT); keep the shortest round trip."""
    host, _, port = address.rpartition(":")
    with socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as peer, peer.makefile("rb") as replies:

        def call_plant(request_name: str) -> Any:
            payload = msgspec.msgpack.encode((0, [request_name]))
            peer.sendall(_HEADER.pack(len(payload)) + payload)
            (size,) = _HEADER.unpack(replies.read(_HEADER.size))
            return msgspec.msgpack.decode(replies.read(size))[1]

        _, _, speed, *_ = call_plant("GetStatus")
        measurements = []
        for _ in range(MEASUREMENT_COUNT):
            start = time.monotonic()
            _, plant_time = call_plant("GetTime")
            end = time.monotonic()
            measurements.append((end - start, (start + end) / 2 - plant_time / speed))
    origin = min(measurements)[1]
    return PlantClock(speed, origin, origin + time.time() - time.monotonic())
