"""The limits that an agent enforces: its owner's, the equipment's and the fleet's."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from numbers import Real

from msgspec.structs import replace

from vantra.fleet.model import Loop, Settings

Values = dict[str, float]

SECONDS_PER_DAY = 86_400.0
# A first-order lag reaches 95% of a step in three time constants.
SETTLING_TIME_CONSTANTS = 3


@dataclass(frozen=True)
class OwnerLimits:
    """Limits that the loop's owner sets locally. No message from the service loosens them."""

    ranges: Mapping[str, tuple[float, float]] | None = None
    max_hold_seconds: float | None = None
    max_apply_seconds: float | None = None
    steps: Mapping[str, float] = field(default_factory=dict)

    def __post_init__(self) -> None:
        for name, bounds in (self.ranges or {}).items():
            if not (isinstance(bounds, tuple | list) and len(bounds) == 2 and bounds[0] <= bounds[1]):
                raise ValueError(f"limits[{name!r}] must be (minimum, maximum), got {bounds!r}")
        for name, step in self.steps.items():
            if not (isinstance(step, Real) and 0 < float(step) < math.inf):
                raise ValueError(f"steps[{name!r}] must be a positive number, got {step!r}")
        if self.max_hold_seconds is not None and not self.max_hold_seconds > 0:
            raise ValueError(f"max_hold_seconds must be positive, got {self.max_hold_seconds!r}")
        if self.max_apply_seconds is not None and not 0 <= self.max_apply_seconds < math.inf:
            raise ValueError(f"max_apply_seconds must be finite and >= 0, got {self.max_apply_seconds!r}")
        # These numbers reach the marker and the messages, whose encoders refuse other types, such as numpy's.
        converted_fields = {
            "ranges": self.ranges and {name: (float(a), float(b)) for name, (a, b) in self.ranges.items()},
            "max_hold_seconds": self.max_hold_seconds and float(self.max_hold_seconds),
            "max_apply_seconds": None if self.max_apply_seconds is None else float(self.max_apply_seconds),
            "steps": {name: float(step) for name, step in self.steps.items()},
        }
        for name, value in converted_fields.items():
            object.__setattr__(self, name, value)

    def find_violation(self, values: Mapping[str, float]) -> str | None:
        """Describe the first value that the agent must not apply, if there is one."""
        if self.ranges is None:
            return None
        for name, value in values.items():
            if name not in self.ranges:
                return f"parameter {name!r} has no entry in limits"
            if not self.ranges[name][0] <= value <= self.ranges[name][1]:
                return f"{name}={value!r} is outside limits[{name!r}]={tuple(self.ranges[name])!r}"
        return None

    def clamp_values(self, values: Mapping[str, float]) -> Values:
        """Return the nearest permitted values, without parameters that have no range."""
        ranges = self.ranges
        if ranges is None:
            return dict(values)
        return {n: min(max(v, ranges[n][0]), ranges[n][1]) for n, v in values.items() if n in ranges}


class LoopConfiguration:
    """A loop's fleet configuration combined with its owner's limits."""

    def __init__(self, loop: Loop, settings: Settings, owner_limits: OwnerLimits) -> None:
        self.loop = loop
        self.settings = settings
        self.owner_limits = owner_limits
        self.trial_seconds = loop.get_trial_seconds(settings)
        self.ramp_seconds = loop.compute_ramp_seconds()
        self.transition_seconds = self.ramp_seconds + loop.min_dwell_seconds
        self.max_hold_seconds = min(
            loop.get_max_hold_seconds(settings), owner_limits.max_hold_seconds or math.inf
        )
        declared = (loop.max_apply_seconds, owner_limits.max_apply_seconds)
        self.max_apply_seconds = max((s for s in declared if s is not None), default=math.inf)
        # For a write that cannot start a push, where an assumed bound puts no other sender at risk.
        is_bounded = self.max_apply_seconds < math.inf
        self.assumed_apply_seconds = self.max_apply_seconds if is_bounded else settings.lease_seconds
        self.settling_seconds = SETTLING_TIME_CONSTANTS * max(
            (channel.lag_seconds for channel in loop.channels), default=0.0
        )
        self.guardrails = tuple(channel for channel in loop.channels if channel.has_guardrail)

    def center_loop(self, hold_values: Mapping[str, float]) -> Loop:
        """Return the loop with `hold_values`, clamped between the extremes, as its neutral."""
        if not hold_values:
            return self.loop
        parameters = dict(self.loop.parameters)
        for name, parameter in parameters.items():
            value = sorted((parameter.low, hold_values.get(name, parameter.neutral), parameter.high))[1]
            parameters[name] = replace(parameter, neutral=value)
        return replace(self.loop, parameters=parameters)

    def compute_travel_seconds(self, position: Values, target: Values) -> float:
        """Return the time that the slew limits require from `position` to `target`."""
        return max(
            (
                abs(target[name] - position[name]) / parameter.max_slew_rate
                for name, parameter in self.loop.parameters.items()
                if parameter.max_slew_rate and name in target and name in position
            ),
            default=0.0,
        )

    def compute_ramp_step(self, position: Values, target: Values, seconds: float) -> Values:
        """Return the values nearest to `target` that the slew limits allow in `seconds`."""
        values = dict(target)
        for name, parameter in self.loop.parameters.items():
            if parameter.max_slew_rate and name in values and name in position:
                step = parameter.max_slew_rate * seconds
                values[name] = min(max(values[name], position[name] - step), position[name] + step)
        return values
