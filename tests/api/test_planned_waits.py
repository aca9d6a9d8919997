"""`VantraSweepStalled` excuses each wait that the calendar or the time of day requires."""

import re
from types import SimpleNamespace

import pytest
import yaml

from tests.api.test_metrics import ROOT
from vantra.api.routes.monitoring import _collect_status_metrics
from vantra.protocol.sweeps import IdleReason, Sweep, SweepState


@pytest.mark.parametrize(
    ("idle_reason", "is_excused"),
    [
        (IdleReason.MEASUREMENT_HOURS, True),
        (IdleReason.TIME_OF_DAY, True),
        (IdleReason.BLOCKED, False),
    ],
)
def test_stall_rule_excuses_planned_waits(idle_reason, is_excused):
    [group] = yaml.safe_load((ROOT / "deploy" / "alerts.yml").read_text())["groups"]
    [rule] = [x for x in group["rules"] if x["alert"] == "VantraSweepStalled"]
    excuses = re.findall(r"max\(max_over_time\((\w+)\[12h\]\)\) == 0", rule["expr"])
    counts = dict.fromkeys(("loop_count", "online_loop_count", "held_loop_count"), 0)
    sweep = Sweep(1, "full", SweepState.RUNNING, 0.0, "operator", 1)
    status = SimpleNamespace(time=1.0, sweep=sweep, blackout_until=None, idle_reason=idle_reason, **counts)
    status.is_restore_unconfirmed = False
    values = {x.name: x.samples[0].value for x in _collect_status_metrics(status) if x.name in excuses}
    assert values.keys() == set(excuses) and any(values.values()) == is_excused
