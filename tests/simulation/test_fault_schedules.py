"""The quick subset of benchmarks/fault_schedules.py."""

import pytest

from vantra.simulation.faults.runner import run_schedule
from vantra.simulation.faults.schedule import (
    READBACK_KINDS,
    Kind,
    Target,
    generate_partitioned_schedule,
    generate_readback_schedule,
    generate_schedule,
)

SEEDS = range(20)
READBACK_SEEDS = range(100, 106)
REGRESSION_SEEDS = (
    202122,  # A diagnosis is saved twice.
    204056,  # A cancelled first round inflates a projection.
    973051,  # A stop ends a hold between another writer's change and the next read-back.
    976083,  # A dwell time separates a ramp's read-back from its first step.
)


@pytest.mark.parametrize("seed", [*SEEDS, *REGRESSION_SEEDS])
def test_schedule_breaks_no_invariant_and_completes_its_sweep(seed):
    result = run_schedule(generate_schedule(seed))
    assert result.history.faults
    assert result.violations == []


@pytest.mark.parametrize("seed", READBACK_SEEDS)
def test_slow_and_failing_read_backs_break_no_invariant(seed):
    result = run_schedule(generate_readback_schedule(seed))
    assert any(fault.kind in READBACK_KINDS for fault in result.history.faults)
    assert result.violations == []


def test_subset_covers_every_kind_and_target():
    faults = [fault for seed in SEEDS for fault in generate_schedule(seed).faults]
    assert {fault.kind for fault in faults} == set(Kind) - set(READBACK_KINDS)
    assert {fault.target for fault in faults} == set(Target) - {Target.OWNER}
    assert Target.OWNER in {fault.target for fault in generate_partitioned_schedule(0).faults}
    faults = [fault for seed in READBACK_SEEDS for fault in generate_readback_schedule(seed).faults]
    assert {fault.kind for fault in faults} >= set(READBACK_KINDS)


def test_stop_that_nodes_accepted_without_service_time_stays_released():
    assert run_schedule(generate_schedule(3100279)).violations == []
