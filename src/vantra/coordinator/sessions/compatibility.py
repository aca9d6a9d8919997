"""The configuration in the form that agents of the first release decode. They reject unknown fields."""

from typing import TypeVar

from msgspec.structs import replace

from vantra.fleet.model import Channel, Loop, Parameter, Settings

Configuration = TypeVar("Configuration", Channel, Loop, Parameter, Settings)

_FIRST_RELEASE_FIELDS = {
    Settings: "trial_seconds lease_seconds false_alarm_rate min_effect detection_probability "
    "max_hold_seconds min_rest_seconds max_held_fraction max_concurrent_pushes exclusion_groups",
    Parameter: "low neutral high max_slew_rate",
    Channel: "id resources goal lag_seconds min max unit min_effect_absolute max_lag_seconds",
    Loop: "id resources channels parameters probes kind owner fenced_actuator trial_seconds "
    "max_hold_seconds max_apply_seconds min_dwell_seconds max_pushes_per_day",
}


def expand_probes(loop: Loop) -> Loop:
    """Return `loop` with its probes listed, unless every release derives the same ones.

    An agent ends its hold when its configuration changes, as on a move between nodes of two releases.
    """
    probes = loop.list_probes()
    is_implied = probes == (dict.fromkeys(loop.parameters, "high"), dict.fromkeys(loop.parameters, "low"))
    return loop if is_implied else replace(loop, probes=probes)


def downgrade_configuration(loop: Loop, settings: Settings) -> tuple[Loop, Settings]:
    """Reset each field that the first release lacks to its default, which is not encoded."""
    channels = tuple(_reset_new_fields(channel) for channel in loop.channels)
    parameters = {name: _reset_new_fields(parameter) for name, parameter in loop.parameters.items()}
    loop = replace(_reset_new_fields(loop), channels=channels, parameters=parameters)
    return loop, _reset_new_fields(settings)


def _reset_new_fields(record: Configuration) -> Configuration:
    names = _FIRST_RELEASE_FIELDS[type(record)].split()
    return type(record)(**{name: getattr(record, name) for name in names})
