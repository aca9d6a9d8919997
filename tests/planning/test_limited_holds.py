"""Rounds use the held limit and their locks fully: during washouts, and for trains on a large resource."""

import string

import numpy as np
import pytest
from msgspec.structs import replace

from tests.detection.response_plant import Response, ResponseSweep
from tests.detection.sweeps import MODEL, build_coupling
from tests.planning.test_round_admission import build_topology, list_receivers, plan_round
from tests.planning.test_round_planner import check_fleet_limits
from vantra.fleet.model import Settings
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.scenario import PlantModel, Scenario

WASHOUT_SECONDS = 70 * 15.0


@pytest.mark.parametrize("seed", range(3))
def test_lock_is_busy_during_the_first_washouts_and_every_sender_gets_one(seed):
    topology = build_topology(24, 24, max_hold_seconds=3600)
    plan = plan_round(topology, seed=seed)
    early = [x for x in plan.experiments if x.end < plan.start + WASHOUT_SECONDS]
    assert sum(x.end - x.start for x in early) > 0.6 * WASHOUT_SECONDS
    for hold in plan.holds:
        pulses = [y for x in plan.experiments if x.sender == hold.loop for y in x.pulses]
        assert pulses
        before, after = min(x.start for x in pulses) - hold.start, hold.end - max(x.end for x in pulses)
        assert max(before, after) >= WASHOUT_SECONDS - 30.0


def test_trains_on_a_resource_above_the_held_limit_share_one_set_of_held_loops():
    loop_ids = string.ascii_lowercase[:24]
    senders_by_receiver = {x: [loop_ids[(i + 5 * y) % 24] for y in (1, 2, 3)] for i, x in enumerate(loop_ids)}
    responses = [Response(y + x, 6) for x, senders in senders_by_receiver.items() for y in senders]
    settings = Settings(max_held_fraction=0.4, max_hold_seconds=3600)
    sweep, train_counts = ResponseSweep(loop_ids, responses, 0, settings=settings), []
    while len(train_counts) < 3:
        plan = sweep.plan_round()
        check_fleet_limits(sweep.topology, plan)
        # Only the required neighbors hold for a sizing train, which has no false-alarm grant.
        ids = {y for x in plan.holds if x.false_alarm_grants for y in x.confirmations}
        senders = {y for x in plan.holds for y in x.false_alarm_grants}
        if len(trains := [x for x in plan.experiments if x.id in ids and x.sender in senders]) > 2:
            held_sets = {frozenset({x.sender, *list_receivers(sweep.topology, plan, x)}) for x in trains}
            assert [len(x) for x in held_sets] == [9]
            train_counts.append(len(trains))
        sweep.analyze_holds(sweep.execute_round(plan))
    assert max(train_counts) >= 6


def test_aligned_loops_count_toward_the_held_limit_but_do_not_hold():
    topology = build_topology(24, 8, max_held_fraction=0.4)
    members = [topology.senders_by_resource[f"tier0-{index}"] for index in range(3)]
    couplings = tuple(
        replace(
            build_coupling("ab", 6),
            sender=x[0],
            receiver=x[1],
            resource=f"tier0-{index}",
            parameter="setpoint",
            channel="c",
        )
        for index, x in enumerate(members)
    )
    channels = {x: {"c": MODEL} for x in topology.loops}
    sweep = IdealSweep(Scenario(topology.fleet, PlantModel(channels, couplings)), 0)
    sweep.can_align, aligned_counts = True, []
    for plan in iter(sweep.plan_round, None):
        check_fleet_limits(topology, plan)
        for experiment in (x for x in plan.experiments if x.aligned_loops):
            start, end = experiment.train.start, experiment.train.end
            aligned_counts.append(len(experiment.aligned_loops))
            for time in np.linspace(start, end, 20):
                loop_ids = {x.loop for x in plan.holds if x.start <= time <= x.end}
                trains = (x for x in plan.experiments if x.train and x.train.start <= time <= x.train.end)
                assert len(loop_ids.union(*(x.aligned_loops for x in trains))) <= 9
        sweep.analyze_holds(sweep.execute_round(plan))
    assert len(aligned_counts) >= 3 and sum(aligned_counts) >= 9
    assert {pair for pair, x in sweep.run_rounds(0).items() if x.coupled} == {(x[0], x[1]) for x in members}
