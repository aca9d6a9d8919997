"""What the actuator reads back for each value that is written, and so whether a reading confirms a move."""

import math

from vantra.agent.context import Context
from vantra.agent.limits import Values
from vantra.agent.move import Move
from vantra.agent.push_state import PushState
from vantra.agent.readback import compute_tolerance, is_clamped, is_plausible_rounding

FLOAT32_TOLERANCE = 2**-23


class ReadbackModel:
    """While a push may be in force, a reading confirms a move only if it tells the push from neutral."""

    def __init__(self, context: Context, push: PushState) -> None:
        self._context = context
        self._push = push
        self.rounded_readings: dict[tuple[str, float], float] = {}  # By parameter and target.
        self._confirming_readings: dict[tuple[str, float], float] = {}  # Likewise, also within the tolerance.
        # Each parameter and direction in which a read-back has confirmed a write, also in earlier holds.
        self._confirmed_directions: set[tuple[str, bool]] = set()
        self._settled_readings: dict[str, set[float]] = {}  # By parameter, since the agent took control.
        self.noisy_names: set[str] = set()  # Parameters whose read-back varies between two writes.
        self.has_long_scrapes = False  # A sample has shown a write of over a trial after its timestamp.

    def clear_readings(self) -> None:
        self.rounded_readings.clear()
        self._confirming_readings.clear()
        self._settled_readings.clear()

    def clear_directions(self) -> None:
        self._confirmed_directions.clear()

    def get_expected_reading(self, name: str, target: float) -> float:
        return self.rounded_readings.get((name, target), target)

    def get_applied_value(self, name: str, target: float) -> float:
        """Return the value that was in force after the last confirmed write of `target`."""
        if name in self.noisy_names:
            return self.get_expected_reading(name, target)
        reading = self._confirming_readings.get((name, target), target)
        parameter = self._context.configuration.loop.parameters[name]
        offset = self._confirming_readings.get((name, parameter.neutral), math.inf) - parameter.neutral
        if abs(offset) <= compute_tolerance(parameter, parameter.neutral):  # The read-back's own error.
            reading = min(reading, reading - offset, key=lambda value: abs(value - target))
        return target if math.isclose(reading, target, rel_tol=FLOAT32_TOLERANCE, abs_tol=1e-12) else reading

    def list_mismatches(self, reading: Values, target: Values, tolerance_factor: float = 1) -> list[str]:
        """Return the parameters whose `reading` does not confirm `target`."""
        names = []
        for name, parameter in (
            self._context.configuration.loop.parameters.items() if reading != target else ()
        ):
            if name in target:
                value = reading.get(name, math.nan)
                error = abs(value - self.get_expected_reading(name, target[name]))
                is_close = error <= tolerance_factor * compute_tolerance(parameter, target[name])
                if not is_close or self._is_ambiguous(name, value, target[name]):
                    names.append(name)
        return names

    def record_settled_reading(self, reading: Values) -> None:
        """Record values at which the actuator has come to rest. They bound its step."""
        for name, value in reading.items():
            if math.isfinite(value):
                self._settled_readings.setdefault(name, set()).add(value)

    def record_confirming_value(self, name: str, target: float, value: float) -> None:
        self._confirming_readings[name, target] = value
        parameter = self._context.configuration.loop.parameters.get(name)
        is_push = any(level.get(name) == target for level in self._push.levels[1:])
        if (
            parameter
            and is_push
            and target != parameter.neutral
            and (name, target) not in self.rounded_readings
        ):
            self._confirmed_directions.add((name, target > parameter.neutral))

    def has_confirming_reading(self, name: str, target: float) -> bool:
        return (name, target) in self._confirming_readings

    def has_confirmed_push(self, target: Values) -> bool:
        """Return whether a reading has shown `target`, or an earlier push in its direction."""
        return all(
            target[name] == parameter.neutral
            or self.has_confirming_reading(name, target[name])
            or (name, target[name] > parameter.neutral) in self._confirmed_directions
            for name, parameter in self._context.configuration.loop.parameters.items()
            if name in target
        )

    def accept_reading(self, reading: Values, move: Move) -> bool:
        """Return whether `reading` confirms `move`, and remember how the actuator rounds its target."""
        previous, move.last_reading = move.last_reading or {}, reading
        parameters = self._context.configuration.loop.parameters
        rounded_readings = {}
        for name in self.list_mismatches(reading, move.target):
            value, target = reading.get(name, math.nan), move.target[name]
            if self._is_ambiguous(name, value, target) and not move.may_round_to_neutral:
                return False
            if value == previous.get(name) and self._may_be_rounded(name, value, move):
                rounded_readings[name, target] = value
                continue
            # A slow or stuck actuator never moves away from its target.
            error_growth = abs(value - target) - abs(previous.get(name, math.nan) - target)
            if not (move.yields_to_writer and error_growth > compute_tolerance(parameters[name], target)):
                return False
        self.rounded_readings |= rounded_readings
        return True

    def is_rounding(self, name: str, value: float, move: Move) -> bool:
        """Return whether an actuator that shows `value` may have rounded the target of `move`."""
        parameter, target = self._context.configuration.loop.parameters[name], move.target[name]
        if not is_plausible_rounding(parameter, target, value):
            return False
        step = self._context.configuration.owner_limits.steps.get(name)
        if move.token and (
            round(abs(value - target) / step, 9) >= 1
            if step
            else is_clamped(parameter, target, value, self._settled_readings.get(name, ()))
        ):
            self._context.warnings.append(
                f"the actuator stops at {name}={value!r} instead of {target!r}; "
                "set the parameter's low and high to values that it reaches, or pause what limits it"
            )
            return False
        return True

    def _may_be_rounded(self, name: str, value: float, move: Move) -> bool:
        """The readings at neutral and at the pre-hold parameters are known from before the push."""
        target = move.target[name]
        if self._push.token is not None and self._push.levels:
            is_known = target == self._push.levels[0].get(name) if move.token else not move.follows_tuner
            if is_known or (name, target) in self.rounded_readings:
                return False
        return self.is_rounding(name, value, move)

    def _is_ambiguous(self, name: str, value: float, target: float) -> bool:
        """Return whether `value` is at least as near to the level that the move leaves as to `target`."""
        if self._push.token is None:
            return False
        expected = self.get_expected_reading(name, target)
        p = self._context.configuration.loop.parameters[name]
        neutral, *targets = self._push.levels or ({name: level} for level in (p.neutral, p.low, p.high))
        levels = (
            [neutral] if self._push.is_rising else [x for x in targets if x.get(name) != neutral.get(name)]
        )
        others = {self.get_expected_reading(name, x[name]) for x in levels if name in x} - {expected}
        return any(abs(value - other) <= abs(value - expected) for other in others)
