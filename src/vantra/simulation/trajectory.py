"""A loop's parameter positions over time, and the lagged response of a channel to them."""

import hashlib
import math
import struct
from bisect import bisect_right
from collections.abc import Callable, Sequence

Positions = Sequence[float]

EXPLORATION_LIMIT = 0.8
_POSITION_UNIT = EXPLORATION_LIMIT / 2**31
_MIN_RETAINED_SEGMENTS = 16
_pack_time = struct.Struct("<d").pack


class Trajectory:
    """Piecewise-constant positions. A segment without positions explores: it redraws every trial.

    The draws are a hash of `key` and the trial's start, so unobserved trials cost nothing.
    """

    __slots__ = (
        "_capacity",
        "_format",
        "_key",
        "_positions",
        "_starts",
        "constant_since",
        "dependents",
        "retention_seconds",
        "trial_seconds",
    )

    def __init__(self, key: str, parameter_count: int, trial_seconds: float, first_trial_time: float) -> None:
        self.trial_seconds = trial_seconds
        self.retention_seconds = 0.0
        self.constant_since = math.nan  # The start of the last segment; NaN while it explores.
        self.dependents: list[ChannelState] = []
        self._key = key.encode()
        self._format = struct.Struct(f"<{parameter_count}i")
        self._starts = [first_trial_time]  # The first segment also extends into the past.
        self._positions: list[Positions | None] = [None]
        self._capacity = _MIN_RETAINED_SEGMENTS

    def append_segment(self, time: float, positions: Positions | None) -> None:
        starts = self._starts
        if positions is not None and positions == self._positions[-1]:
            return
        if time <= starts[-1]:
            time = math.nextafter(starts[-1], math.inf)  # A start identifies its segment.
        starts.append(time)
        self._positions.append(positions)
        self.constant_since = math.nan if positions is None else time
        for dependent in self.dependents:
            dependent.settled_value = None
        if len(starts) > self._capacity:
            expired_count = max(0, bisect_right(starts, time - self.retention_seconds) - 4)
            del starts[:expired_count], self._positions[:expired_count]
            self._capacity = len(starts) + _MIN_RETAINED_SEGMENTS

    def get_current_positions(self, now: float) -> Positions:
        """Return the positions of the last segment, also if several were appended at `now`."""
        return self.get_step(max(now, self._starts[-1]))[2]

    def get_step(self, time: float) -> tuple[float, float, Positions]:
        """Return the start, end and positions of the constant interval that contains `time`."""
        starts = self._starts
        index = bisect_right(starts, time, 1)
        start, positions = starts[index - 1], self._positions[index - 1]
        end = starts[index] if index < len(starts) else math.inf
        if positions is not None:
            return start, end, positions
        trial_index = (time - start) // self.trial_seconds
        if start + (trial_index + 1) * self.trial_seconds <= time:  # Rounding at a trial boundary.
            trial_index += 1
        end = min(end, start + (trial_index + 1) * self.trial_seconds)
        start += trial_index * self.trial_seconds
        digest = hashlib.shake_128(self._key + _pack_time(start)).digest(self._format.size)
        return start, end, [(integer + 0.5) * _POSITION_UNIT for integer in self._format.unpack(digest)]


class LaggedResponse:
    """A first-order lag of `compute_target(positions)`, integrated exactly when it is read.

    Inputs older than `memory_seconds` are ignored. `compute_target` is called once per constant
    interval, so it may draw random numbers.
    """

    __slots__ = (
        "_compute_target",
        "_memory_seconds",
        "_state",
        "_step_start",
        "_target",
        "_time",
        "_time_constant",
        "trajectory",
    )

    def __init__(
        self,
        trajectory: Trajectory,
        compute_target: Callable[[Positions], float],
        time_constant: float,
        memory_seconds: float,
    ) -> None:
        self.trajectory = trajectory
        self._compute_target = compute_target
        self._time_constant = time_constant
        self._memory_seconds = memory_seconds
        self._time = self._step_start = -math.inf
        self._state = self._target = 0.0

    @property
    def is_settled(self) -> bool:
        """Whether the state stays as it is until the trajectory's next segment."""
        return self._time >= self.trajectory.constant_since + self._memory_seconds

    def compute_state(self, time: float) -> float:
        """Return the state at `time`, which must not decrease between calls."""
        time_constant = self._time_constant
        if self._step_start != self.trajectory.constant_since:
            if self._time < time - self._memory_seconds:
                self._time, self._state = time - self._memory_seconds, 0.0
            while True:
                start, end, positions = self.trajectory.get_step(self._time)
                if start != self._step_start:
                    self._step_start, self._target = start, self._compute_target(positions)
                if end > time:
                    break
                self._state -= (self._target - self._state) * math.expm1((self._time - end) / time_constant)
                self._time = end
        if not time_constant:
            return self._target
        self._state -= (self._target - self._state) * math.expm1((self._time - time) / time_constant)
        self._time = time
        return self._state


class ChannelState:
    """The lag is linear, so a channel's state is the sum of one response per term of its target."""

    __slots__ = ("_responses", "settled_value")

    def __init__(self, responses: Sequence[LaggedResponse]) -> None:
        self.settled_value: float | None = None  # While it is set, `compute_value` would return it.
        self._responses = responses
        for response in responses:
            response.trajectory.dependents.append(self)

    def compute_value(self, time: float) -> float:
        value, is_settled = 0.0, True
        for response in self._responses:
            value += response.compute_state(time)
            is_settled = is_settled and response.is_settled
        if is_settled:
            self.settled_value = value
        return value
