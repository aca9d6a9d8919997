"""`max_pushes_per_day` holds when neither the agent nor the ledger has seen every push."""

from tests.simulation.schedules import create_loop, create_scenario, run_faults
from vantra.simulation.faults.schedule import Fault, Kind, Target


def test_limit_survives_a_restore_together_with_lost_state():
    sender = create_loop("a", channels=(), max_pushes_per_day=12, fenced_actuator=True)
    scenario = create_scenario([sender, create_loop("b", parameters={})], [], min_effect=0.5)
    restore = Fault(Kind.RESTORE, Target.LEADER, "Assignment", 4000)
    state_loss = Fault(Kind.STATE_LOSS, Target.LOOP, "ReleaseLease", 2400, 1800, delay_seconds=5)
    result = run_faults(restore, state_loss, scenario=scenario)
    assert "max_pushes_per_day" not in {violation.check for violation in result.violations}
