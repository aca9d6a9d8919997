"""Which bystanders of a train align their trials, and how their waits are charged."""

import pytest
from msgspec.structs import replace

from tests.detection.sweeps import MODEL, ChangingSweep, build_coupling, build_scenario
from vantra.fleet.model import Settings
from vantra.fleet.topology import Topology
from vantra.planning.rounds.request import LoopConstraint, RoundRequest
from vantra.planning.sweeps.ledger import RoundUsage, SweepLedger
from vantra.planning.sweeps.reservations import build_reservation
from vantra.planning.sweeps.rules import FleetStatus, SweepRules
from vantra.protocol.sweeps import SweepPolicy

LOOP_IDS = "abcdefgh"


def plan_first_train(gain=6, constraints=(), **options):
    """Return the sweep, the first train of "a", its plan, and the loops that hold throughout it."""
    sweep = ChangingSweep(build_scenario(LOOP_IDS, [build_coupling("ab", gain)], **options), 0)
    sweep.can_align = True
    while (plan := sweep.plan_round()) and not any(x.train for x in plan.experiments):
        sweep.analyze_holds(sweep.execute_round(plan))
    # Without the other pairs' requests, only the train decides who holds.
    sweep.constraints.update(constraints)
    plan = sweep._plan_requests({"b": sweep._demands["b"]}, sweep.time + 1000)
    experiment = next(x for x in plan.experiments if x.train)
    held_ids = {
        x.loop for x in plan.holds if x.start <= experiment.train.start and experiment.train.end <= x.end
    }
    return sweep, experiment, plan, held_ids


def test_each_bystander_aligns_or_holds():
    sweep, experiment, plan, held_ids = plan_first_train(constraints={"h": LoopConstraint(can_align=False)})
    assert {"a", "b", "h"} <= held_ids
    assert len(experiment.aligned_loops) >= 4
    assert sorted([*held_ids, *experiment.aligned_loops]) == list(LOOP_IDS)
    assert experiment.train.cell_seconds == sweep.topology.settings.trial_seconds
    assert {f"loop:{x}" for x in LOOP_IDS} <= build_reservation(sweep.topology, plan, None).locks


def test_all_hold_if_a_response_hardly_shows_within_half_a_trial():
    _, experiment, _, held_ids = plan_first_train(4, model=replace(MODEL, time_constant_seconds=60.0))
    assert (experiment.aligned_loops, held_ids) == ((), set(LOOP_IDS))


def test_no_loop_aligns_under_a_held_limit():
    assert not plan_first_train(settings=Settings(max_held_fraction=0.9))[1].aligned_loops


def test_no_loop_aligns_while_faults_void_many_experiments():
    sweep = plan_first_train()[0]
    constraints = dict.fromkeys(LOOP_IDS, LoopConstraint(can_align=True))
    request = RoundRequest(
        round_id=99,
        sweep_id=1,
        earliest_start=0.0,
        demands={"b": sweep._demands["b"]},
        constraints=constraints,
    )
    plans = [sweep._planner.plan_round(replace(request, void_fraction=x)) for x in (0.02, 0.1)]
    assert [[bool(x.aligned_loops) for x in plan.experiments if x.train] for plan in plans] == [
        [True],
        [False],
    ]
    plan = sweep._planner.plan_round(replace(request, void_fraction=0.1, late_grant_fraction=0.08))
    assert [bool(x.aligned_loops) for x in plan.experiments if x.train] == [True]


def test_waits_spend_the_hold_budget_and_need_no_rest():
    topology, ledger = Topology(build_scenario("ab", []).fleet), SweepLedger(1)
    rules = SweepRules(SweepPolicy(weekly_hold_budget_seconds=4000, incident_reserve_fraction=0.0), ledger)
    status = FleetStatus({"a": 0.0, "b": 0.0}, aligning_loops=frozenset("ab"))
    ledger.add_round(RoundUsage(1, 1, 5000.0, wait_seconds={"a": 600.0}))
    a, b = rules.compute_constraints(topology, status, 5000.0).loops.values()
    assert (a.remaining_hold_seconds, a.available_at) == (3400, 0)
    # The rest of its budget does not cover both a hold and the waits of one round.
    assert (a.can_align, b.can_align) == (False, True)
    assert ledger.list_loop_costs()["a"].held_seconds == 600
    assert ledger.totals.held_hours_by_rule == {"confirmation": {"alignment": pytest.approx(600 / 3600)}}
    assert ledger.totals.held_loop_hours == pytest.approx(600 / 3600)
