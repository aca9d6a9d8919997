"""The plant timeline, which all shards of a run share."""

import math

from vantra.clock import Clock


class PlantClock:
    """A local clock plus an offset that follows a reference clock. It never goes back."""

    def __init__(self, local_clock: Clock, offset: float) -> None:
        self.local_clock = local_clock
        self.speed = local_clock.speed
        self.offset = offset
        self._latest_time = -math.inf

    def get_time(self) -> float:
        self._latest_time = max(self._latest_time, self.local_clock.get_time() + self.offset)
        return self._latest_time

    def add_measurement(self, requested_at: float, reference_time: float) -> None:
        """Move `offset` as little as the round trip since the local time `requested_at` requires.

        A slow reply therefore adds no error, and an exact offset, as on the reference's machine, stays exact.
        """
        lowest_offset = reference_time - self.local_clock.get_time()
        self.offset = min(max(self.offset, lowest_offset), reference_time - requested_at)
