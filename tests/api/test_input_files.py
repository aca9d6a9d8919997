"""`vantra fleet apply` and `vantra schedule` with files and options as operators write them."""

import json

import pytest

from tests.api.sample_map import FLEET
from tests.api.test_commands import run_command as run_command

SCHEDULE_YAML = """\
schedule: {weekday: sat, time: 2:00}
timezone: utc
blackouts:
  - {start: "08:00", end: "18:00", weekdays: [Mon, FRIDAY]}
weekly_hold_budget_seconds: 28800
loop_hold_budget_seconds: {a: 7200}
"""


async def test_schedule_accepts_ordinary_spellings_and_its_own_output(run_command, tmp_path):
    (tmp_path / "schedule.yaml").write_text(SCHEDULE_YAML, encoding="utf-8-sig")
    policy = json.loads(await run_command("schedule", "apply", "schedule.yaml", "--json"))
    assert (policy["schedule"]["weekday"], policy["timezone"]) == ("saturday", "UTC")
    assert policy["blackouts"][0]["weekdays"] == ["monday", "friday"]
    assert (policy["weekly_hold_budget_seconds"], policy["loop_hold_budget_seconds"]) == (28800, {"a": 7200})
    output = await run_command("schedule", "set", "--weekday", "tue", "--timezone", "europe/berlin", "--json")
    assert '"tuesday"' in output and '"Europe/Berlin"' in output
    (tmp_path / "schedule.json").write_text(output)
    assert await run_command("schedule", "apply", "schedule.json", "--json") == output
    (tmp_path / "schedule.yaml").write_text(SCHEDULE_YAML.replace("28800", ""))
    error = await run_command("schedule", "apply", "schedule.yaml", expected_code=1)
    assert "weekly_hold_budget_seconds is blank" in error


async def test_wider_push_needs_a_confirmation(server, run_command, tmp_path):
    fleet = json.loads(json.dumps(FLEET))
    fleet["loops"][0]["parameters"]["setpoint"]["high"] = 220
    (tmp_path / "fleet.json").write_text(json.dumps(fleet))
    error = await run_command("fleet", "apply", "fleet.json", expected_code=1)
    assert "raises parameters.setpoint.high from 22 to 220 in loop a; pass --yes" in error
    assert server.coordinator.fleets.version == 1
    assert "Saved fleet version 2" in await run_command("fleet", "apply", "fleet.json", "--yes")


@pytest.mark.parametrize(
    ("arguments", "expected_example"),
    [
        (("diagnose", "--tolerance", "heat=0,5"), "without a unit, such as 0.5"),
        (("diagnose", "--tolerance", "heat=0.5°C"), "without a unit, such as 0.5"),
        (("sweep", "start", "--measurement-hours", "14:00-22:00"), "as in 14:00/22:00"),
    ],
)
async def test_malformed_option_error_has_an_example(run_command, arguments, expected_example):
    assert expected_example in await run_command(*arguments, expected_code=2)


async def test_horizon_ignores_the_case_of_its_unit(run_command):
    error = await run_command("diagnose", "--tolerance", "absent=3/8H", "--yes", expected_code=1)
    assert "channel 'absent' is not in the fleet" in error
