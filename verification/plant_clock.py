"""Puts the recorder's monotonic clock on the timeline of the plants' and agents' logs."""

import dataclasses
import time

from verification.plant_connection import connect_to_plant

MEASUREMENT_COUNT = 50


@dataclasses.dataclass(frozen=True)
class PlantClock:
    speed: float
    monotonic_origin: float
    unix_origin: float

    def get_time(self) -> float:
        return (time.monotonic() - self.monotonic_origin) * self.speed


def measure_plant_clock(address: str) -> PlantClock:
    """Read the time of the plant at `address` (HOST:PORT); keep the shortest round trip."""
    with connect_to_plant(address) as call_plant:
        _, _, speed, *_ = call_plant("GetStatus")
        measurements = []
        for _ in range(MEASUREMENT_COUNT):
            start = time.monotonic()
            _, plant_time = call_plant("GetTime")
            end = time.monotonic()
            measurements.append((end - start, (start + end) / 2 - plant_time / speed))
    origin = min(measurements)[1]
    return PlantClock(speed, origin, origin + time.time() - time.monotonic())
