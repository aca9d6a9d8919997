"""`max_pushes_per_day` holds when neither the agent nor the ledger has seen every push."""

from tests.simulation.schedules import create_loop, create_scenario, run_faults
from vantra.fleet.model import Parameter
from vantra.simulation.faults.schedule import PUSH_TRIGGER, Fault, Kind, Target


def create_limited_scenario(**fields):
    loops = [create_loop("a", channels=(), max_pushes_per_day=12, **fields), create_loop("b", parameters={})]
    return create_scenario(loops, [], min_effect=0.5)


def test_limit_survives_a_restore_together_with_lost_state():
    restore = Fault(Kind.RESTORE, Target.LEADER, "Assignment", 4000)
    state_loss = Fault(Kind.STATE_LOSS, Target.LOOP, "ReleaseLease", 2400, 1800, delay_seconds=5)
    result = run_faults(restore, state_loss, scenario=create_limited_scenario(fenced_actuator=True))
    assert "max_pushes_per_day" not in {violation.check for violation in result.violations}


def test_late_writes_count_against_the_limit():
    scenario = create_limited_scenario(parameters={"setpoint": Parameter(16, 18, 22, max_slew_rate=0.2)})
    result = run_faults(Fault(Kind.WRITE_LATE, Target.LOOP, PUSH_TRIGGER, 2400), scenario=scenario)
    assert "max_pushes_per_day" not in {violation.check for violation in result.violations}
