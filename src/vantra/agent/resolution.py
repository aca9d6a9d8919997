"""Which values an actuator accepts: as its owner declares in `steps`, or as its behavior shows."""

import math
from collections import Counter
from collections.abc import Mapping

from vantra.agent.actuation import Actuation
from vantra.agent.limits import Values
from vantra.agent.readback import compute_tolerance
from vantra.fleet.model import Loop

# A failure may be an outage, so only a parameter that has always had the type `int` is taken for an integer,
# once fractions have failed this often. The release then reports the rounded values.
MIN_FRACTION_FAILURE_COUNT = 2
_SIGNIFICANT_DIGITS = 15  # Removes the floating-point error of 3 * 0.1.


class Resolution:
    """A parameter with a step takes the values `neutral + k * step`, with the fleet's `neutral`."""

    def __init__(
        self, steps: Mapping[str, float], ranges: Mapping[str, tuple[float, float]] | None = None
    ) -> None:
        self._declared_steps = steps
        self._ranges = ranges or {}
        self._int_names: set[str] = set()  # The tuner or `read_parameters` has used the type `int`.
        self._fractional_names: set[str] = set()  # A fraction has been in force.
        self._failure_counts: Counter[str] = Counter()

    def observe_values(self, values: Mapping[str, float | None]) -> None:
        """Learn from values that are in force, before their conversion to `float`."""
        if self._fractional_names.issuperset(values):
            return
        for name, value in values.items():
            if isinstance(value, int):
                self._int_names.add(name)
            elif value is not None and value % 1 > 0:
                self._fractional_names.add(name)

    def observe_failure(self, loop: Loop, values: Values) -> None:
        """Learn from the argument of an `apply` that raised."""
        for name, p in loop.parameters.items():
            if values.get(name, 0) % 1 and not (p.low % 1 or p.neutral % 1 or p.high % 1):
                self._failure_counts[name] += 1

    def get_step(self, name: str) -> float | None:
        if name in self._declared_steps:
            return self._declared_steps[name]
        is_integer = self.has_only_int_values(name) and (
            self._failure_counts[name] >= MIN_FRACTION_FAILURE_COUNT
        )
        return 1 if is_integer else None

    def round_values(self, loop: Loop, values: Mapping[str, float], toward: Mapping[str, float]) -> Values:
        """Round each of `values` to its step, in the direction of `toward`.

        A push is thus never larger than its amplitude, and still covers every value within that amplitude.
        A value within the owner's limits stays within them: it is rounded the other way, or not at all.
        """
        rounded = dict(values)
        for name, parameter in loop.parameters.items():
            if name in values and (neighbors := self._list_neighbors(loop, name, values[name])):
                is_above = values[name] > toward.get(name, parameter.neutral)
                rounded[name] = neighbors[0 if is_above else -1]
        return rounded

    def round_ramp_step(self, loop: Loop, values: Values, target: Values) -> Values:
        """Round `values` toward neutral, but not past `target`, which is written as it is."""
        rounded = self.round_values(loop, values, {})
        return {
            name: rounded[name] if (rounded[name] - value) * (values[name] - value) > 0 else value
            for name, value in target.items()
        }

    def correct_reading(self, loop: Loop, name: str, reading: float) -> float:
        """Return the step or the extreme that is within the tolerance of `reading`, or else `reading`."""
        parameter = loop.parameters[name]
        clamped = sorted((parameter.low, reading, parameter.high))[1]
        candidates = self._list_neighbors(loop, name, reading)
        if clamped != reading or not candidates:
            candidates.insert(0, clamped)
        value = min(candidates, key=lambda candidate: abs(candidate - reading))
        return value if abs(value - reading) <= compute_tolerance(parameter, value) else reading

    def is_reading_of(self, loop: Loop, reading: Values, position: Values) -> bool:
        """Return whether `reading` is within its tolerance of `position`, or of the step written for it."""
        written = self.round_values(loop, position, {})
        return all(
            min(abs(reading[name] - x[name]) for x in (position, written))
            <= compute_tolerance(p, position[name])
            for name, p in loop.parameters.items()
            if name in reading and name in position
        )

    def _list_neighbors(self, loop: Loop, name: str, value: float) -> list[float]:
        """Return the permitted steps below and above `value`, or nothing if it is not to be rounded."""
        parameter, step = loop.parameters[name], self.get_step(name)
        if not step or value in (parameter.low, parameter.high):
            return []
        count = round((value - parameter.neutral) / step, 9)
        neighbors = [
            float(f"{parameter.neutral + step * k:.{_SIGNIFICANT_DIGITS}g}")
            for k in (math.floor(count), math.ceil(count))
        ]
        minimum, maximum = self._ranges.get(name, (-math.inf, math.inf))
        return [x for x in neighbors if minimum <= x <= maximum] if minimum <= value <= maximum else neighbors

    def build_argument(self, actuation: Actuation) -> Actuation:
        """Return a copy of `actuation` for `apply`, in which integers are `int`."""
        values = dict(actuation)
        for name, value in values.items():
            step = self.get_step(name)
            is_int = step % 1 == 0 if step else self.has_only_int_values(name)
            if is_int and value % 1 == 0:
                values[name] = int(value)
        return Actuation(values, actuation.token, actuation.deadline_seconds, actuation.revoked_token)

    def has_only_int_values(self, name: str) -> bool:
        return name in self._int_names and name not in self._fractional_names
