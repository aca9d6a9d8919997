"""The parameters of a generated scenario."""

import dataclasses
from pathlib import Path

from vantra.fleet.validation import MAX_DURATION_SECONDS, MAX_LOOPS, MAX_RESOURCE_MEMBERS
from vantra.simulation.scenario import ScenarioError


@dataclasses.dataclass(frozen=True)
class GeneratorOptions:
    """docs/simulation.md describes each option. A `_fraction` of a feature counts loops."""

    loop_count: int = 400
    seed: int = 0
    mixed_channels: bool = False
    exact_effects: bool = False
    harsh: bool = False
    trace_directory: Path | None = None
    faults: bool = False
    single_channel: bool = False
    mixed_trial_periods: bool = False
    crowded_resources: tuple[int, ...] = ()  # The member count of each.
    resource_multiplier: float = 1.0  # Gives a small fleet several resources of each kind.
    coupled_fraction: float = 0.03  # Of the pairs on each resource.
    max_effect: float = 12.0  # In units of the channel's `sigma`.
    max_hold_seconds: float | None = None
    max_held_fraction: float = 1.0
    guardrail_fraction: float = 0.0
    faulty_sensor_fraction: float = 0.0
    reactive_fraction: float = 0.0
    converged_fraction: float = 0.0
    non_reporting_fraction: float = 0.0
    readback_fraction: float = 0.0
    unavailable_fraction: float = 0.0
    equipment_limit_fraction: float = 0.0
    monitor_only_fraction: float = 0.0
    churn_fraction: float = 0.0  # Replaced every hour. Twice as many loops are edited.
    burst_loop_count: int = 0  # Replaced within one minute, every `burst_interval_seconds`.
    burst_interval_seconds: float = 6 * 3600.0
    short_lived_per_hour: float = 0.0  # Additional loops, each of which lives for `short_lived_seconds`.
    short_lived_seconds: float = 300.0

    def validate_fields(self) -> None:
        validate_range("loop_count", self.loop_count, 2, MAX_LOOPS)
        validate_range("max_effect", self.max_effect, 1, 1e6)
        validate_range("resource_multiplier", self.resource_multiplier, 0, 100)
        validate_range("burst_loop_count", self.burst_loop_count, 0, self.loop_count)
        validate_range("burst_interval_seconds", self.burst_interval_seconds, 60, MAX_DURATION_SECONDS)
        validate_range("short_lived_per_hour", self.short_lived_per_hour, 0, 3600)
        validate_range("short_lived_seconds", self.short_lived_seconds, 1, MAX_DURATION_SECONDS)
        for field in dataclasses.fields(self):
            if field.name.endswith("_fraction"):
                validate_range(field.name, getattr(self, field.name), 0, 1)
        for index, member_count in enumerate(self.crowded_resources):
            validate_range(f"crowded_resources[{index}]", member_count, 2, MAX_RESOURCE_MEMBERS)
        validate_range("the sum of crowded_resources", sum(self.crowded_resources), 0, self.loop_count)
        if self.trace_directory is not None and not self.harsh:
            raise ScenarioError(f"trace_directory is {str(self.trace_directory)!r}: requires harsh")


def validate_range(name: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:
        raise ScenarioError(f"{name} is {value}: must be from {minimum:g} to {maximum:g}")
