"""The fleet changes that need a confirmation."""

import pytest

from vantra.fleet.loading import parse_fleet
from vantra.fleet.risks import list_risky_changes

FLEET_YAML = """\
settings: {max_concurrent_pushes: 2, min_rest_seconds: 600, exclusion_groups: [[r, s]]}
resources: [{id: r}, {id: s}, {id: t}]
loops:
  - id: a
    resources: [r, s]
    max_pushes_per_day: 10
    max_hold_seconds: 900
    max_apply_seconds: 30
    min_dwell_seconds: 60
    parameters: {setpoint: {low: 16, neutral: 18, high: 22, max_slew_rate: 1}}
    probes: [{setpoint: high}]
    channels: [{id: temp, min: 0, max: 27}]
"""


def list_risks(old, new):
    assert old in FLEET_YAML
    return list_risky_changes(
        parse_fleet(FLEET_YAML.encode()), parse_fleet(FLEET_YAML.replace(old, new).encode())
    )


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("high: 22", "high: 220", "raises parameters.setpoint.high from 22 to 220 in loop a"),
        ("low: 16", "low: 1.6", "lowers parameters.setpoint.low from 16 to 1.6 in loop a"),
        (", max_slew_rate: 1", "", "removes parameters.setpoint.max_slew_rate (1) in loop a"),
        ("probes: [{setpoint: high}]", "", "adds a push of setpoint to 16 in loop a"),
        ("max: 27", "max: null", "removes channels.temp.max (27) in loop a"),
        ("min: 0", "min: -1", "lowers channels.temp.min from 0 to -1 in loop a"),
        ("id: temp", "id: load", "removes channels.temp.min (0) in loop a"),
        ("id: temp", "id: temp, resources: [r]", "removes s from the guardrail of channels.temp in loop a"),
        ("max_pushes_per_day: 10", "", "removes max_pushes_per_day (10) in loop a"),
        ("max_hold_seconds: 900", "", "raises max_hold_seconds from 900 to 1800 in loop a"),
        ("apply_seconds: 30", "apply_seconds: 3", "lowers max_apply_seconds from 30 to 3 in loop a"),
        ("min_dwell_seconds: 60", "", "lowers min_dwell_seconds from 60 to 0 in loop a"),
        ("max_concurrent_pushes: 2, ", "", "removes settings.max_concurrent_pushes (2)"),
        ("[[r, s]]", "[[r, t]]", "removes the exclusion group of r, s"),
    ],
)
def test_change_that_permits_more_is_risky(old, new, expected):
    assert expected in list_risks(old, new)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("high: 22", "high: 21"),
        ("neutral: 18", "neutral: 19"),
        ("max: 27", "max: 26"),
        ("[[r, s]]", "[[r, s, t]]"),
        ("max_apply_seconds: 30", "owner: b"),
        ("min_rest_seconds: 600, ", ""),
    ],
)
def test_change_that_permits_no_more_is_not_risky(old, new):
    assert list_risks(old, new) == []


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("resources: [r, s]", "resources: [r]", "removes the resource s in loop a"),
        ("resources: [r, s]", "resources: [r, s, t]", "adds the resource t in loop a"),
        ("neutral: 18", "neutral: 17", "moves parameters.setpoint.neutral from 18 to 17 in loop a"),
        ("neutral: 18", "neutral: 16", "moves parameters.setpoint.neutral from 18 to 16 in loop a"),
        ("id: a", "id: a\n    fenced_actuator: true", "raises fenced_actuator from false to true in loop a"),
        ("id: a", "id: a\n    trial_seconds: 150", "raises trial_seconds from 15 to 150 in loop a"),
        ("settings: {", "settings: {lease_seconds: 900, ", "raises settings.lease_seconds from 90 to 900"),
        ("settings: {", "settings: {trial_seconds: 150, ", "raises settings.trial_seconds from 15 to 150"),
        ("id: temp", "id: temp, unit: K", "changes the unit of the guardrail of channels.temp in loop a"),
        (
            "parameters: {",
            "parameters: {fan: {low: 0, neutral: 1, high: 2}, ",
            "adds parameters.fan in loop a",
        ),
    ],
)
def test_change_that_is_not_known_to_be_harmless_is_risky(old, new, expected):
    assert expected in list_risks(old, new)


def test_first_bound_on_the_time_of_a_write_is_risky():
    old = parse_fleet(FLEET_YAML.replace("max_apply_seconds: 30", "").encode())
    assert list_risky_changes(old, parse_fleet(FLEET_YAML.encode())) == [
        "lowers max_apply_seconds from unbounded to 30 in loop a"
    ]


def test_new_combination_of_extremes_is_risky():
    text = FLEET_YAML.replace("parameters: {", "parameters: {fan: {low: 1, neutral: 1, high: 2}, ")
    single, joint = (
        parse_fleet(text.replace("[{setpoint: high}]", probes).encode())
        for probes in ("[{setpoint: high}, {fan: high}]", "[{setpoint: high, fan: high}]")
    )
    assert list_risky_changes(single, joint) == ["adds a push of fan to 2 and setpoint to 22 in loop a"]
    assert list_risky_changes(joint, single) == []
