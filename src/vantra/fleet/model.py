"""The fleet configuration. Durations are seconds of plant time."""

from typing import Literal

import msgspec
from msgspec.structs import replace

from vantra.fleet.probes import Level, list_default_probes


class _Configuration(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, gc=False):
    pass


class Settings(_Configuration, frozen=True):
    trial_seconds: float = 15.0
    lease_seconds: float = 90.0
    false_alarm_rate: float = 0.001
    min_effect: float = 2.0
    detection_probability: float = 0.9
    max_hold_seconds: float = 1800.0
    min_rest_seconds: float = 900.0
    max_held_fraction: float = 1.0
    max_concurrent_pushes: int | None = None
    # At most one sender pushes on the resources of one group at a time.
    exclusion_groups: tuple[tuple[str, ...], ...] = ()
    # The latest release of a response that washouts rule out; None for 60 trials. Longer washouts raise the
    # held time, so set it only for a plant with such releases. See journal/washouts.md.
    max_release_seconds: float | None = None


class Resource(_Configuration, frozen=True):
    id: str
    kind: str = ""


# Each entry has a probe index, a parameter of that probe, and the parameter's amplitude under it.
ParameterAmplitudes = tuple[tuple[int, str, float], ...]


class Parameter(_Configuration, frozen=True):
    low: float
    neutral: float
    high: float
    # Largest change per second, in the parameter's unit.
    max_slew_rate: float | None = None


class Channel(_Configuration, frozen=True):
    id: str
    resources: tuple[str, ...] | None = None
    goal: Literal["minimize", "maximize"] | None = None
    lag_seconds: float = 0.0
    min: float | None = None
    max: float | None = None
    unit: str = ""
    # Smallest effect of interest in the channel's unit; replaces `Settings.min_effect`.
    min_effect_absolute: float | None = None
    # Bound on the time constant plus the delay of any neighbor's effect; None derives it.
    max_lag_seconds: float | None = None
    # A counter accumulates and may wrap or reset. A level, such as a charge, keeps moving during a push.
    # A gauge settles. None derives it from the readings.
    kind: Literal["gauge", "counter", "level"] | None = None

    @property
    def has_guardrail(self) -> bool:
        return self.min is not None or self.max is not None


class Loop(_Configuration, frozen=True):
    """One autotuner. A loop without parameters is monitor-only and never sends."""

    id: str
    resources: tuple[str, ...]
    channels: tuple[Channel, ...] = ()
    parameters: dict[str, Parameter] = msgspec.field(default_factory=dict)
    probes: tuple[dict[str, Level], ...] = ()
    kind: str = ""
    owner: str = ""
    fenced_actuator: bool = False
    trial_seconds: float | None = None
    max_hold_seconds: float | None = None
    # Time after which a write that timed out can no longer take effect; None if unbounded.
    max_apply_seconds: float | None = None
    min_dwell_seconds: float = 0.0
    # Counts pulses in any 24 hours.
    max_pushes_per_day: int | None = None
    labels: dict[str, str] = msgspec.field(default_factory=dict)
    replaces: str | None = None  # The id of a loop whose couplings it inherits when that one is removed.

    def remove_inventory_fields(self) -> "Loop":
        """Return the loop without the fields that no experiment uses, and that agents of 0.4.0 reject."""
        return replace(self, labels={}, replaces=None) if self.labels or self.replaces else self

    def remove_channel_kinds(self) -> "Loop":
        """Return the loop without `Channel.kind`, which no agent uses and those of 0.4.0 reject."""
        return replace(self, channels=tuple(replace(x, kind=None) for x in self.channels))

    def get_trial_seconds(self, settings: Settings) -> float:
        return self.trial_seconds or settings.trial_seconds

    def get_max_hold_seconds(self, settings: Settings) -> float:
        return self.max_hold_seconds or settings.max_hold_seconds

    def get_channel_resources(self, channel: Channel) -> tuple[str, ...]:
        return self.resources if channel.resources is None else channel.resources

    @property
    def probe_count(self) -> int:
        return len(self.list_probes())

    def list_probes(self) -> tuple[dict[str, Level], ...]:
        if self.probes or not self.parameters:
            return self.probes
        return list_default_probes(
            tuple((name, p.high != p.neutral, p.low != p.neutral) for name, p in self.parameters.items())
        )

    def get_neutral_values(self) -> dict[str, float]:
        return {name: parameter.neutral for name, parameter in self.parameters.items()}

    def compute_push_values(
        self, probe_index: int, amplitude: float = 1.0, overrides: ParameterAmplitudes = ()
    ) -> dict[str, float]:
        """Return the values at `amplitude` (0 to 1) between neutral and the probe's extremes.

        A parameter with an entry for the probe in `overrides` has that amplitude instead.
        """
        amplitudes = {name: value for index, name, value in overrides if index == probe_index}
        probe = self.list_probes()[probe_index]
        values = self.get_neutral_values()
        for name, level in probe.items():
            extreme: float = getattr(self.parameters[name], level)
            values[name] = extreme - (1 - amplitudes.get(name, amplitude)) * (extreme - values[name])
        return values

    def compute_ramp_seconds(self) -> float:
        """Return the longest time that the slew limits require between neutral and an extreme."""
        return max(
            (
                max(abs(p.high - p.neutral), abs(p.neutral - p.low)) / p.max_slew_rate
                for p in self.parameters.values()
                if p.max_slew_rate
            ),
            default=0.0,
        )


class Fleet(_Configuration, frozen=True):
    resources: tuple[Resource, ...]
    loops: tuple[Loop, ...]
    settings: Settings = Settings()
