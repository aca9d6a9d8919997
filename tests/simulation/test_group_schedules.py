"""Fault schedules with several data groups, and outages of one of them."""

import pytest

from vantra.simulation.faults.runner import run_schedule
from vantra.simulation.faults.schedule import (
    add_data_groups,
    generate_change_schedule,
    generate_partitioned_schedule,
    generate_schedule,
)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    "generate", [generate_schedule, generate_change_schedule, generate_partitioned_schedule]
)
def test_schedule_breaks_no_invariant_and_completes_its_sweep(generate, seed):
    result = run_schedule(add_data_groups(generate(seed)), uses_scripted_detector=True)
    assert result.violations == []
    assert any(fault.target.startswith("group-") for fault in result.history.faults)
