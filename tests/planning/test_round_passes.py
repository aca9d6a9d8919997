"""When the planner replaces trains by an interleaved pass, and what it reserves for one."""

import itertools

import pytest
from msgspec.structs import replace

from tests.detection.sweeps import MODEL, build_coupling, build_scenario
from tests.detection.test_interleaved_passes import LOOP_IDS, build_dense_scenario, plan_first_pass
from tests.planning.test_round_planner import check_constraints, check_fleet_limits
from vantra.experiment.trains import MAX_SPENT_SHARE
from vantra.fleet.model import Channel, Resource, Settings
from vantra.planning.rounds.false_alarms import summarize_funds
from vantra.planning.rounds.planner import LoopConstraint, RoundPlanner, RoundRequest, shift_round
from vantra.planning.rounds.request import FalseAlarmFunds
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.scenario import Scenario


@pytest.fixture(scope="module")
def sweep():
    """A sweep whose next round can have a pass."""
    sweep = IdealSweep(build_dense_scenario(), 0)
    plan_first_pass(sweep)
    return sweep


def plan_round(sweep, **fields):
    funds = summarize_funds(sweep._demands.values(), 1)
    request = RoundRequest(round_id=99, sweep_id=1, earliest_start=0.0, demands=sweep._demands)
    request = replace(request, **{"false_alarm_funds": funds} | fields)
    plan = RoundPlanner(sweep.topology).plan_round(request)
    check_fleet_limits(sweep.topology, plan)
    check_constraints(sweep.topology, plan, request)
    return plan, [x for x in plan.experiments if x.slots]


def sum_held_seconds(plan):
    return sum(x.end - x.start for x in plan.holds)


def test_all_members_hold_throughout_a_pass(sweep):
    plan, slots = plan_round(sweep)
    [design] = {x.slots for x in slots}
    assert sorted(x.loop for x in plan.holds if x.start < design.start and design.end < x.end) == [*LOOP_IDS]
    assert len(slots) + len(design.sham_slots) == design.slot_count
    assert all((x.lease_start, x.lease_end) == (x.start, x.start + design.pulse_seconds) for x in slots)
    assert {x.slots.start for x in shift_round(plan, 7.0).experiments if x.slots} == {design.start + 7}


def test_draw_does_not_depend_on_the_order_of_the_senders(sweep):
    first_senders = {plan_round(sweep, seed=seed)[1][0].sender for seed in range(8)}
    assert len(first_senders) >= 4


def test_pass_takes_less_held_time_for_each_confirmation_than_trains(sweep):
    plans = [plan_round(sweep, void_fraction=x)[0] for x in (0.0, 0.06)]
    costs = [sum_held_seconds(x) / sum(len(hold.confirmations) for hold in x.holds) for x in plans]
    assert costs[0] < 0.75 * costs[1]


@pytest.mark.parametrize("fields", [{"void_fraction": 0.1}, {"hazard_per_second": 1e-3}])
def test_faults_keep_the_trains(sweep, fields):
    plan, slots = plan_round(sweep, **fields)
    assert not slots and any(x.train for x in plan.experiments)


@pytest.mark.parametrize(("fraction", "has_slots"), [(0.1, True), (0.2, False)])
def test_moderate_late_grants_keep_the_passes(sweep, fraction, has_slots):
    assert bool(plan_round(sweep, void_fraction=fraction, late_grant_fraction=fraction)[1]) == has_slots


def test_pass_above_the_held_limit_holds_that_many_loops_and_names_all_others_as_relays():
    sweep = IdealSweep(build_dense_scenario(), 0)
    first = plan_first_pass(sweep)
    plan, slots = plan_round(sweep, held_limit=8, round_id=first.id, earliest_start=first.start)
    [design] = {x.slots for x in slots}
    held = {x.loop for x in plan.holds if x.start < design.start and design.end < x.end}
    assert len(held) == 8
    sweep.analyze_holds(sweep.execute_round(plan))
    pairs = [(y.sender, x.loop) for x in plan.holds for y in slots if y.id in x.confirmations]
    verdicts = [x for pair, x in sweep.run_rounds(0).items() if pair in pairs and x.coupled]
    assert len(verdicts) >= 4
    assert all(set(x.unheld_loops) == set(LOOP_IDS) - held for x in verdicts)


def test_pass_fits_the_false_alarm_balance(sweep):
    funds = replace(summarize_funds(sweep._demands.values(), 1), balance=0.6)
    plan, slots = plan_round(sweep, false_alarm_funds=funds)
    assert 4 <= len(slots) < len(plan_round(sweep)[1])
    assert sum(sum(x.false_alarm_grants.values()) for x in plan.holds) <= funds.balance


def test_every_pass_of_a_round_has_the_level_that_a_detection_needs(sweep):
    for balance in (0.5, 0.7, 1.0, 1.5, 2.0, 3.0):
        plan, slots = plan_round(sweep, false_alarm_funds=FalseAlarmFunds(balance, 0.25))
        for experiment in slots:
            holds = (x for x in plan.holds if experiment.id in x.confirmations)
            grant = min(x.false_alarm_grants[experiment.sender] for x in holds)
            assert MAX_SPENT_SHARE * grant / (1 + grant) * (len(experiment.slots.sham_slots) + 1) >= 1


@pytest.mark.parametrize(
    "constraint",
    [
        LoopConstraint(can_send=False),
        LoopConstraint(is_available=False),
        LoopConstraint(was_interrupted=True),
    ],
)
def test_restricted_sender_gets_no_slot(sweep, constraint):
    senders = {x.sender for x in plan_round(sweep, constraints={"c": constraint})[1]}
    assert len(senders) >= 4 and "c" not in senders


def test_few_suspects_keep_their_trains():
    couplings = [build_coupling(pair, 12) for pair in ("ab", "cd", "ef")]
    sweep = IdealSweep(build_scenario(LOOP_IDS, couplings, settings=Settings(false_alarm_rate=0.02)), 0)
    for plan in iter(sweep.plan_round, None):
        assert not any(x.slots for x in plan.experiments)
        sweep.analyze_holds(sweep.execute_round(plan))


@pytest.mark.parametrize("max_concurrent_pushes", [None, 2])
def test_pass_locks_the_other_resources_of_its_senders(max_concurrent_pushes):
    """Each sender shares a second resource with one more loop, whose tests stay open for longer."""
    dense = build_dense_scenario(max_concurrent_pushes=max_concurrent_pushes)
    channels = (Channel("load", ("shared",)),)
    loops = [replace(x, resources=("shared", f"side-{x.id}"), channels=channels) for x in dense.fleet.loops]
    loops += [
        replace(
            x,
            id=x.id.upper(),
            resources=(f"side-{x.id}",),
            channels=(Channel("load", min_effect_absolute=0.3),),
        )
        for x in dense.fleet.loops[:4]
    ]
    resources = tuple(map(Resource, sorted({resource for x in loops for resource in x.resources})))
    fleet = replace(dense.fleet, loops=tuple(loops), resources=resources)
    plant = replace(dense.plant, channels={x.id: {"load": MODEL} for x in loops})
    sweep, slot_count = IdealSweep(Scenario(fleet, plant), 0), 0
    for plan in itertools.islice(iter(sweep.plan_round, None), 40):
        check_fleet_limits(sweep.topology, plan)
        sweep.analyze_holds(sweep.execute_round(plan))
        if slot_count := sum(bool(x.slots) for x in plan.experiments):
            break
    assert slot_count >= 4
