"""Rounds make progress on hard channels."""

import pytest
from msgspec.structs import replace

from vantra.detection.ledger import Ledger
from vantra.detection.receiver import summarize_demand
from vantra.fleet.model import Settings
from vantra.planning.rounds.planner import LoopConstraint, RoundPlanner, RoundRequest
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.signal_kinds import SIGNAL_KINDS, build_uniform_scenario


def test_request_that_needs_most_of_a_hold_is_not_deferred_with_the_shortest_pulse():
    scenario = build_uniform_scenario(SIGNAL_KINDS["white"], Settings(min_effect=0.5), 2, 0, 1, 0)
    sweep = IdealSweep(scenario, 0)
    assert len(sweep.run_rounds(max_round_count=60)) == 2


def plan_push_seconds(experiment_count):
    """Return the push time of the next round for a pair whose tests have a small deficit."""
    sweep = IdealSweep(build_uniform_scenario(SIGNAL_KINDS["white"], Settings(), 2, 0, 1, 0), 0)
    ledger = Ledger(sweep.topology, sweep.states["loop-0"])
    ledger.channels[0].tests[["error", "deficit"]] = 0.3, 2.0
    ledger.pairs[0].experiment_count = experiment_count
    demands = {"loop-0": summarize_demand(sweep.topology, ledger.store_evidence(sweep.states["loop-0"]))}
    request = RoundRequest(round_id=1, sweep_id=1, earliest_start=0.0, demands=demands)
    experiments = RoundPlanner(sweep.topology).plan_round(request).experiments
    return sum(pulse.end - pulse.start for experiment in experiments for pulse in experiment.pulses)


def test_looks_grow_only_after_many_have_left_their_pair_open():
    assert plan_push_seconds(10) == plan_push_seconds(1)
    assert plan_push_seconds(50) > 4 * plan_push_seconds(1)


@pytest.mark.parametrize("other_receivers", [["loop-2"], ["loop-1", "loop-2"]])
@pytest.mark.parametrize("short_deficit", [20.0, 40.0])
def test_job_that_fills_every_round_does_not_starve_shorter_ones(short_deficit, other_receivers):
    """The demands never change, as if the test of "loop-0" needed many holds."""
    settings = Settings(max_hold_seconds=480, min_rest_seconds=60)
    sweep, demands = IdealSweep(build_uniform_scenario(SIGNAL_KINDS["white"], settings, 4, 0, 1, 0), 0), {}
    needs = [("loop-0", "loop-1", 1000.0), *((x, "loop-3", short_deficit) for x in other_receivers)]
    for receiver, sender, deficit in needs:
        ledger = Ledger(sweep.topology, sweep.states[receiver])
        tests = ledger.channels[0].tests
        tests[["error", "deficit"]] = 0.3, 0.0
        tests["deficit"][tests["sender"] == ledger.sender_indexes[sender]] = deficit
        demands[receiver] = summarize_demand(sweep.topology, ledger.store_evidence(sweep.states[receiver]))
    planner, constraints, now, held_loops = RoundPlanner(sweep.topology), {}, 0.0, []
    for index in range(12):
        fields = {"earliest_start": now, "demands": demands, "constraints": constraints, "seed": index}
        plan = planner.plan_round(RoundRequest(round_id=index + 1, sweep_id=1, **fields))
        constraints |= {x.loop: LoopConstraint(available_at=x.end + 60) for x in plan.holds}
        now = plan.end
        held_loops.append({hold.loop for hold in plan.holds})
    for index in range(len(held_loops) - 4):
        assert set.union(*held_loops[index : index + 5]) >= demands.keys(), held_loops


def test_confirmation_of_a_carried_pair_precedes_the_short_looks_of_others():
    """The looks fill the lock for several rounds, and are worth more for each cell than the long train."""
    sweep = IdealSweep(build_uniform_scenario(SIGNAL_KINDS["white"], Settings(), 20, 0, 1, 0), 0)
    sweep.analyze_holds(sweep.execute_round(sweep.plan_round()))
    demands = {}
    for receiver, state in sweep.states.items():
        ledger = Ledger(sweep.topology, state)
        tests, ledger.is_open[:] = ledger.channels[0].tests, True
        tests[["error", "score", "cleared", "deficit"]] = 0.3, 0.0, 0, 8.0
        if receiver == "loop-0":
            tests[["effect", "score", "is_suspect", "width_seconds"]][0] = 3.0, 10.0, True, 150.0
        demand = summarize_demand(sweep.topology, state, ledger)
        demands[receiver] = replace(demand, carried_senders=tuple(range(19)), open_count=19)
    request = RoundRequest(round_id=2, sweep_id=1, earliest_start=sweep.time, demands=demands)
    assert any(x.train for x in RoundPlanner(sweep.topology).plan_round(request).experiments)
