"""The text of `vantra status`."""

import msgspec
import pytest

from vantra.cli import sweeps
from vantra.protocol.fleets import PendingChanges
from vantra.protocol.sweeps import Sweep, SweepProgress, SweepState, SweepStatus


@pytest.mark.parametrize(("next_round_at", "is_shown"), [(None, True), (1000.0, True), (9000.0, False)])
def test_expected_end_is_never_before_the_next_round(capsys, next_round_at, is_shown):
    sweep = Sweep(1, "full", SweepState.RUNNING, 0.0, "", 1, progress=SweepProgress(expected_end_at=5000.0))
    status = msgspec.to_builtins(
        SweepStatus(1.0, 2, 0, sweep, None, None, next_round_at, None, PendingChanges())
    )
    sweeps._print_status(status | {"online_loop_count": 2, "stop_count": 0, "quarantine_count": 0})
    (line,) = (x for x in capsys.readouterr().out.splitlines() if x.startswith("expected end"))
    assert line.endswith(sweeps.format_time(5000.0) if is_shown else "after the next round")
