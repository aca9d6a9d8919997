"""Tells the read-back of a ramp's own steps, which may lag or be rounded, from another writer's values."""

import itertools
import math

from vantra.agent.context import Context
from vantra.agent.limits import Values
from vantra.agent.readback import compute_span, compute_tolerance


def _find_nearest(path: list[float], value: float) -> float:
    return sorted((min(path), value, max(path)))[1]


def is_between(values: Values, start: Values, end: Values) -> bool:
    return all(_find_nearest([start.get(x, end[x]), end[x]], value) == value for x, value in values.items())


class RampPath:
    """A lagging reading lies on the path written so far. Rounding passes no value that the actuator takes."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self.started_at = math.inf
        self._paths: dict[str, list[float]] = {}  # By parameter, from where it was last seen.
        self._last_writes: list[Values] = []  # The last one that succeeded, and those attempted since.
        self._attained_values: dict[str, set[float]] = {}  # Readings that matched a write, or were repeated.
        self._last_reading: Values = {}
        self._inexact_names: set[str] = set()  # A reading of an own step has matched no write.

    def clear_path(self) -> None:
        self._paths, self.started_at = {}, math.inf

    def record_attempt(self, origin: Values | None, values: Values) -> None:
        self.started_at = min(self.started_at, self._context.now)
        if self._last_writes and values != self._last_writes[-1]:
            self._last_writes.append(values)
        for name, value in values.items():
            if name in self._paths or (origin and name in origin):
                path = self._paths.setdefault(name, [])
                path += (x for x in ((origin or {}).get(name, value), value) if [x] != path[-1:])

    def record_success(self, values: Values) -> None:
        self._last_writes = [values]

    def record_attained_values(self, reading: Values) -> None:
        for name, value in reading.items():
            self._attained_values.setdefault(name, set()).add(value)

    def check_reading(self, reading: Values) -> bool:
        """Return whether `reading` shows another writer. If not, learn from it."""
        paths = {name: path for name, path in self._paths.items() if name in reading}
        for name, path in paths.items():
            if not self._may_be_rounding(name, _find_nearest(path, reading[name]), reading[name]):
                return True
        for name, path in paths.items():
            value = reading[name]
            is_exact = any(abs(value - x) <= self._compute_tolerance(name, x) for x in path[-2:])
            if is_exact or value == self._last_reading.get(name):
                self.record_attained_values({name: value})
            if not is_exact:
                self._inexact_names.add(name)
            for index, (start, end) in enumerate(itertools.pairwise(path)):
                if min(start, end) <= value <= max(start, end):
                    self._paths[name] = [value, *path[index + 1 :]]
                    break
        self._last_reading = reading
        return False

    def check_settled_reading(self, reading: Values) -> bool:
        """Return whether `reading`, which is too late to lag, shows another writer."""
        return bool(self._last_writes) and not any(
            all(
                self._may_be_rounding(name, value, reading[name])
                if name in self._inexact_names
                else abs(reading[name] - value) <= 2 * self._compute_tolerance(name, value)
                for name, value in values.items()
                if name in reading
            )
            for values in self._last_writes
        )

    def has_jumped(self, reading: Values) -> bool:
        """Return whether `reading` is over half a push off the path, so that the ramp is obsolete."""
        parameters = self._context.configuration.loop.parameters
        return any(
            abs(reading[name] - _find_nearest(path, reading[name]))
            > compute_span(parameters[name], path[-1]) / 2
            for name, path in self._paths.items()
            if name in reading and name in parameters
        )

    def _may_be_rounding(self, name: str, written: float, value: float) -> bool:
        tolerance = self._compute_tolerance(name, written)
        if abs(value - written) <= 2 * tolerance:
            return True
        sign = math.copysign(1, value - written)
        return not any(
            sign * (x - written) > tolerance and sign * (value - x) > 2 * tolerance
            for x in self._attained_values.get(name, ())
        )

    def _compute_tolerance(self, name: str, value: float) -> float:
        parameter = self._context.configuration.loop.parameters.get(name)
        return compute_tolerance(parameter, value) if parameter else math.inf
