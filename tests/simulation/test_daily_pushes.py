"""`max_pushes_per_day` holds when neither the agent nor the ledger has seen every push."""

from tests.simulation.schedules import create_loop, create_scenario, run_faults
from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Parameter
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.ledger import summarize_loop_usage
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import Experiment, Hold, Pulse, RoundPlan
from vantra.simulation.faults.schedule import PUSH_TRIGGER, Fault, Kind, Target


def test_limit_survives_a_restore_together_with_lost_state():
    sender = create_loop("a", channels=(), max_pushes_per_day=12, fenced_actuator=True)
    scenario = create_scenario([sender, create_loop("b", parameters={})], [], min_effect=0.5)
    restore = Fault(Kind.RESTORE, Target.LEADER, "Assignment", 4000)
    state_loss = Fault(Kind.STATE_LOSS, Target.LOOP, "ReleaseLease", 2400, 1800, delay_seconds=5)
    result = run_faults(restore, state_loss, scenario=scenario)
    assert "max_pushes_per_day" not in {violation.check for violation in result.violations}


def test_late_writes_count_against_the_limit():
    parameters = {"setpoint": Parameter(16, 18, 22, max_slew_rate=0.2)}
    sender = create_loop("a", channels=(), max_pushes_per_day=12, parameters=parameters)
    scenario = create_scenario([sender, create_loop("b", parameters={})], [], min_effect=0.5)
    result = run_faults(Fault(Kind.WRITE_LATE, Target.LOOP, PUSH_TRIGGER, 2400), scenario=scenario)
    assert "max_pushes_per_day" not in {violation.check for violation in result.violations}


def test_pulses_count_from_the_end_of_a_hold_that_a_replacement_refused():
    sender = create_loop("a", max_pushes_per_day=12)
    experiment = Experiment("1-0", "a", (Pulse(1400, 1500, 0),))
    plan = RoundPlan(1, 1, 0, 1600, (Hold("a", 0, 1600),), (experiment,))
    index = RoundIndex(Topology(create_scenario([sender], []).fleet), plan)
    usages = summarize_loop_usage(index, None, (), {"a": 0.0}, {"a": VoidReason.NOT_STARTED}, {}, {"a": 1})
    assert usages["a"].hold_end >= experiment.end
