"""What the agent knows of the tuner's trials and parameters."""

import math
from dataclasses import dataclass, field

from vantra.agent.actuator import Actuator
from vantra.agent.context import Context
from vantra.agent.limits import Values
from vantra.agent.readback import compute_tolerance

# Caps and rests keep this relative margin for the rate error of the local clock.
CLOCK_RATE_MARGIN = 0.002


@dataclass(slots=True)
class TunerState:
    running_trial_count: int = 0
    trial_started_at: float = -math.inf
    trial_ended_at: float = -math.inf  # Of the last one that ended during a move of the agent.
    values: Values | None = None  # The tuner's latest parameters, if known.
    values_changed_at: float = -math.inf
    recorded_names: set[str] = field(default_factory=set)  # Those of `values` that are not from a reading.
    unresolved_until: float = -math.inf  # Until then, a failed write of a trial may still take effect.
    hold_values: Values | None = None  # Replaces neutral in later holds without a push.
    rest_until: float = -math.inf
    first_trial_started_at: float = math.inf
    has_veto: bool | None = None  # As in `Availability`.

    def compute_values(self, context: Context) -> Values:
        """Return the tuner's parameters where they are known, else neutral, within the owner's limits."""
        configuration = context.configuration
        neutral = configuration.loop.get_neutral_values()
        values = {name: (self.values or neutral).get(name, value) for name, value in neutral.items()}
        permitted = configuration.owner_limits.clamp_values(values)
        clamped = {name: value for name, value in permitted.items() if value != values[name]}
        return permitted | context.resolution.round_values(configuration.loop, clamped, {})

    def record_participation(self, can_participate: bool) -> None:
        if not can_participate or self.has_veto:
            self.has_veto = not can_participate

    def record_values(self, values: Values, now: float) -> None:
        self.values, self.values_changed_at = (self.values or {}) | values, now
        self.recorded_names.update(values)

    def adopt_reading(self, context: Context, actuator: Actuator, reading: Values) -> None:
        """Replace the values that `reading` contradicts. Its offset must not be added at each hold."""
        loop, values, restore = context.configuration.loop, dict(self.values or {}), actuator.confirmed_move
        for name, parameter in loop.parameters.items():
            if (value := values.get(name)) is not None:
                is_inexact = name in self.recorded_names or name in actuator.readback.noisy_names
                if is_inexact and abs(reading[name] - value) <= compute_tolerance(parameter, value):
                    continue
                is_restored = restore is not None and restore.target.get(name) == value
                if restore and is_restored and (restore.last_reading or {}).get(name) == reading[name]:
                    continue
            values[name] = context.resolution.correct_reading(loop, name, reading[name])
            self.recorded_names.discard(name)
        self.values = values

    def has_recorded_values(self, context: Context) -> bool:
        """Return whether the tuner is the only writer, and has recorded all parameters."""
        return (
            not context.has_controller and self.recorded_names >= context.configuration.loop.parameters.keys()
        )

    def get_last_write_time(self, context: Context) -> float:
        """Unless the last trial has recorded its write, one may have occurred just now."""
        is_recorded = self.values_changed_at >= self.trial_started_at and self.values_changed_at > -math.inf
        return self.values_changed_at if is_recorded and not context.has_controller else context.now

    def start_rest(self, context: Context) -> None:
        configuration = context.configuration
        rest_seconds = configuration.settings.min_rest_seconds * (1 + CLOCK_RATE_MARGIN)
        self.rest_until = context.now + rest_seconds + configuration.trial_seconds / 2
