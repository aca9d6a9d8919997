"""The quick subset of benchmarks/fault_schedules.py."""

import pytest

from tests.simulation.schedules import create_loop, create_scenario, list_failed_checks
from vantra.coordinator.safety.stops import Stops
from vantra.fleet.model import Parameter
from vantra.simulation.faults.invariants import PromiseChecker
from vantra.simulation.faults.runner import check_history, run_schedule
from vantra.simulation.faults.schedule import (
    PUSH_TRIGGER,
    READBACK_KINDS,
    Fault,
    FaultSchedule,
    Kind,
    Target,
    generate_partitioned_schedule,
    generate_readback_schedule,
    generate_schedule,
)
from vantra.store.interface import StoreUnavailableError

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


def test_ramp_back_without_a_token_is_no_rest(monkeypatch):
    parameters = {"setpoint": Parameter(16, 18, 22, max_slew_rate=0.2)}
    scenario = create_scenario([create_loop(x, fenced_actuator=True, parameters=parameters) for x in "abc"])
    # One of them rejects the write that ends a pulse.
    faults = [Fault(Kind.WRITE_REJECT, Target.LOOP, PUSH_TRIGGER, x, delay_seconds=25) for x in (45, 60, 75)]
    schedules = [FaultSchedule(0, scenario, (fault,)) for fault in faults]
    results = [run_schedule(schedule, uses_scripted_detector=True) for schedule in schedules]
    assert not any(result.violations for result in results)
    monkeypatch.setattr(PromiseChecker, "_list_tokenless_ramps", lambda *_: ())
    results = [check_history(x, y.history, y.sweep) for x, y in zip(schedules, results, strict=True)]
    assert any("short_rest" in list_failed_checks(result) for result in results)


def test_stop_that_a_node_without_a_quorum_accepts_after_its_release_is_released_again(monkeypatch):
    """The answer to the first release is lost, so the operator repeats the stop on a random node."""
    release_counts, clear_stop = [], Stops.clear_stop

    async def lose_first_answer(*arguments):
        await clear_stop(*arguments)
        release_counts[-1] += 1
        if release_counts[-1] == 1:
            raise StoreUnavailableError("the answer was lost")

    monkeypatch.setattr(Stops, "clear_stop", lose_first_answer)
    faults = (
        Fault(Kind.EMERGENCY_STOP, Target.COORDINATOR, PUSH_TRIGGER, 60),
        Fault(Kind.STORE_PARTITION, Target.COORDINATOR, PUSH_TRIGGER, 600, delay_seconds=59),
    )
    for seed in range(8):
        release_counts.append(0)
        schedule = FaultSchedule(seed, create_scenario(), faults)
        assert run_schedule(schedule, uses_scripted_detector=True).violations == [], seed
    assert set(release_counts) == {1, 2}
