"""The checker of overlapping rounds exempts only preempted loops and the neighbors of an investigation."""

import asyncio
from types import SimpleNamespace

import pytest

from tests.coordinator.scripted_cluster import build_fleet, run_on_cluster
from vantra.protocol.rounds import Experiment, Hold, HoldPosition, Pulse, RoundPlan
from vantra.simulation.faults.round_overlaps import RoundOverlaps
from vantra.store.fleets import FleetRecord, FleetRepository
from vantra.store.rounds import RoundRepository

SWEEP, INVESTIGATION = 1, -1  # Values of `RoundPlan.sweep_id`.


def build_plan(sweep_id, held_ids, neutral_ids="", sender_ids="", round_id=2, start=1000.0):
    holds = tuple(
        Hold(
            x,
            start,
            start + 2000,
            position=HoldPosition.NEUTRAL if x in neutral_ids else HoldPosition.DEFAULT,
        )
        for x in held_ids
    )
    experiments = tuple(Experiment(f"{round_id}-{x}", x, (Pulse(start, start + 60, 0),)) for x in sender_ids)
    return RoundPlan(round_id, sweep_id, start, start + 2000, holds, experiments)


async def list_conflicts(store, first_plan, preempted_ids, second_plan):
    """Save `first_plan`, preempt `preempted_ids` at time 100, and then save `second_plan`."""
    await FleetRepository(store).save_record(1, FleetRecord(build_fleet()), [])
    overlaps, rounds = RoundOverlaps(), RoundRepository(store)
    checker = asyncio.create_task(overlaps.follow_rounds(SimpleNamespace(data=store)))
    assert await rounds.save_round(first_plan, 1)
    await asyncio.sleep(1)
    assert await rounds.cancel_experiments(first_plan.id, (), 100.0, preempted_ids=preempted_ids)
    assert await rounds.save_round(second_plan, 1)
    await asyncio.sleep(1)
    checker.cancel()
    await asyncio.wait([checker])
    assert overlaps.concurrent_count == 1
    return overlaps.conflicts


@pytest.mark.parametrize(
    ("held_ids", "preempted_ids", "second_plan", "has_conflict"),
    [
        pytest.param("abc", "ab", build_plan(INVESTIGATION, "a"), False, id="all members are preempted"),
        pytest.param("abc", "a", build_plan(INVESTIGATION, "a"), True, id="one member still holds"),
        pytest.param("abc", "", build_plan(INVESTIGATION, "a"), True, id="no member is preempted"),
        pytest.param("abc", "ab", build_plan(SWEEP, "a"), True, id="no priority"),
        pytest.param("c", "", build_plan(INVESTIGATION, "ab", "b"), False, id="neighbor only holds"),
        pytest.param("c", "", build_plan(INVESTIGATION, "ab", "b", "b"), True, id="neighbor pushes"),
        pytest.param("b", "", build_plan(INVESTIGATION, "db", "b"), True, id="neighbor holds in both rounds"),
        pytest.param("c", "", build_plan(SWEEP, "ab", "b"), True, id="neutral hold in a sweep"),
        pytest.param("abc", "ab", build_plan(INVESTIGATION, "a", start=110.0), True, id="unexpired leases"),
    ],
)
@run_on_cluster
async def test_conflict_with_a_round_of_a_sweep(cluster, held_ids, preempted_ids, second_plan, has_conflict):
    first_plan = build_plan(SWEEP, held_ids, round_id=1, start=0.0)
    assert bool(await list_conflicts(cluster.store, first_plan, preempted_ids, second_plan)) == has_conflict


@run_on_cluster
async def test_preempted_loops_of_a_round_with_priority_are_not_exempt(cluster):
    first_plan = build_plan(INVESTIGATION, "abc", round_id=1, start=0.0)
    assert await list_conflicts(cluster.store, first_plan, "ab", build_plan(INVESTIGATION, "a"))
