"""A reading that was measured before it was read."""

import math
from typing import Self


class DatedReading(float):
    """A value that `read` may return for a source that samples on its own schedule.

    It is evidence once, at the time of its measurement. Guardrails check it at every read.

    Attributes:
        measured_at: When it was measured, in seconds on the source's clock.
        read_at: The time of the read, on the same clock.
        spread_seconds: If it combines several measurements, the time from the first to `measured_at`.
    """

    __slots__ = ("measured_at", "read_at", "spread_seconds")
    measured_at: float
    read_at: float
    spread_seconds: float

    def __new__(cls, value: float, measured_at: float, read_at: float, spread_seconds: float = 0.0) -> Self:
        reading = super().__new__(cls, value)
        reading.measured_at, reading.read_at = float(measured_at), float(read_at)
        reading.spread_seconds = float(spread_seconds)
        return reading

    @property
    def is_finite(self) -> bool:
        """Whether the value and its dates are finite."""
        return math.isfinite(self) and math.isfinite(self.age_seconds)

    @property
    def age_seconds(self) -> float:
        """The age of its first measurement."""
        return self.read_at - self.measured_at + self.spread_seconds
