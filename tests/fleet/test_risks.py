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
