"""Rounds use the held limit and their locks fully: during washouts, and for trains on a large resource."""

import string

import pytest

from tests.detection.response_plant import Response, ResponseSweep
from tests.planning.test_round_admission import build_topology, list_receivers, plan_round
from tests.planning.test_round_planner import check_fleet_limits
from vantra.fleet.model import Settings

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
