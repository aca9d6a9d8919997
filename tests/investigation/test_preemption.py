"""An investigation takes only its own loops out of a sweep's running round."""

import asyncio
from collections import Counter
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.investigation.harness import LATENCY, RECEIVER, Incident, build_loop, build_loops, compute_minutes
from vantra.agent.machine import AgentMachine
from vantra.coordinator.sweeps.claims import SharedReservations, StartSchedule
from vantra.coordinator.tasks import run_inline
from vantra.detection.evidence import decode_evidence
from vantra.planning.sweeps.ledger import LoopUsage, RoundUsage, SweepLedger
from vantra.planning.sweeps.reservations import Reservation, ReservationConflictError
from vantra.protocol.records import VoidReason
from vantra.simulation.faults.runner import run_schedule
from vantra.simulation.faults.schedule import add_investigations, generate_partitioned_schedule
from vantra.store.rounds import RoundRepository

FAR_IDS = [f"{rack}-{index}" for rack in ("east", "west", "north") for index in range(6)]


def create_incident():
    """A chain of resources puts all loops into one component, and so into one round."""
    links = [("feed", "near"), ("near", "east"), ("east", "west"), ("west", "north")]
    loops = [
        *build_loops(4),
        *(build_loop(f"link-{first}", first, second) for first, second in links),
        *(build_loop(x, x.split("-")[0]) for x in FAR_IDS),
    ]
    return Incident(loops, lambda u: 20 * u("batch-2"), {"batch-2": 0.8})


def get_leader(incident):
    return next(x.coordinator for x in incident.nodes if x.coordinator.is_leader)


async def start_round(incident, loop_id=RECEIVER):
    """Return the sweep's round, once the loop has held for two minutes."""
    incident.sweep = await incident.start_sweep()
    await incident.wait_until(lambda: loop_id in incident.list_held_loops(), "a hold", 7200)
    await asyncio.sleep(120)
    [active_round] = get_leader(incident).rounds.rounds.values()
    return active_round


async def load_usage(incident, active_round):
    await incident.wait_until(lambda: active_round.is_finished, "the end of the round", 7200)
    return await RoundRepository(incident.store.data).load_usage(active_round.index.plan.id)


def test_loops_on_other_resources_finish_their_round():
    incident = create_incident()

    async def run_scenario():
        active_round = await start_round(incident)
        far_ids = set(FAR_IDS).intersection(incident.list_held_loops())
        investigation = await incident.start_investigation()
        await asyncio.sleep(30)
        listed_ids = [x.loop for x in incident.nodes[0].coordinator.sweeps.list_held_loops()]
        for held_ids in (incident.list_held_loops(), listed_ids):
            assert len(far_ids) > 1 and far_ids <= set(held_ids)
            assert set(held_ids).isdisjoint([RECEIVER, "link-feed"])
        usage = await load_usage(incident, active_round)
        return active_round.index, usage, await incident.wait_for_end(investigation)

    index, usage, result = incident.run_test(run_scenario)
    assert [x.senders for x in result.findings] == [("batch-2",)] and compute_minutes(result) < 75
    planned_counts = Counter(x.sender for x in index.plan.experiments if x.sender in FAR_IDS)
    assert planned_counts and planned_counts == {x: usage.loops[x].completed_count for x in planned_counts}
    assert usage.loops[RECEIVER].hold_failure is VoidReason.CANCELLED
    assert not any(x.send_failure for x in usage.loops.values())
    incident.check_caps_and_rests()


def test_preempted_hold_counts_against_the_budget_before_its_round_is_finished():
    incident = create_incident()

    async def run_scenario():
        active_round = await start_round(incident)
        await asyncio.sleep(300)
        await incident.update_policy(loop_hold_budget_seconds={RECEIVER: 1000})
        await incident.wait_for_end(await incident.start_investigation())
        await load_usage(incident, active_round)
        usages = RoundRepository(incident.store.data).iterate_usage()
        return [x.loops[RECEIVER].held_seconds async for x in usages if RECEIVER in x.loops]

    seconds = incident.run_test(run_scenario)
    assert len(seconds) == 2 and min(seconds) > 300 and sum(seconds) <= 1000


def test_readings_of_a_loop_that_missed_its_preemption_are_discarded():
    incident = create_incident()

    async def run_scenario():
        active_round = await start_round(incident)
        await incident.start_fault("partition", "loop", "batch-0")
        await incident.start_investigation()
        await asyncio.sleep(300)
        assert "batch-0" in incident.list_held_loops()
        await incident.end_fault("partition", "loop", "batch-0")
        usage = await load_usage(incident, active_round)
        stored = await incident.retry_request(lambda x: x.receivers.load_receivers(["batch-0", "batch-1"]))
        return usage, [any(x.segments for x in decode_evidence(y.state).channels) for y in stored]

    usage, has_readings = incident.run_test(run_scenario)
    assert has_readings == [False, True] and usage.loops["batch-0"].held_seconds > 400
    incident.check_caps_and_rests()


def test_preempted_loop_still_ends_a_push_that_violates_its_guardrail():
    """The link is preempted for "feed", while the sweep pushes on its other resource."""
    link = build_loop("link", "feed", "east", channel=replace(LATENCY, max=200.0))
    loops = [*build_loops(1), link, *(build_loop(f"east-{index}", "east") for index in range(8))]
    incident, violation_times = Incident(loops, None), []
    read_channels = incident.plant.read_channels

    def read_violating_channels(loop_id, now):
        is_pushed = any(incident.plant.get_mode(x.id) == "push" for x in loops[3:])
        if loop_id == "link" and violation_times and is_pushed:
            return {"latency": 300.0}
        return read_channels(loop_id, now)

    async def run_scenario():
        active_round = await start_round(incident, "link")
        await incident.start_investigation()
        await asyncio.sleep(60)
        assert "link" in active_round.preempted_loops and "link" not in incident.list_held_loops()
        violation_times.append(incident.event_loop.now)
        return await load_usage(incident, active_round)

    incident.plant.read_channels = read_violating_channels
    assert incident.run_test(run_scenario).voids[VoidReason.GUARDRAIL] > 0


def test_round_is_cancelled_for_an_agent_that_ignores_preemption(monkeypatch):
    build_hello = AgentMachine.build_hello
    monkeypatch.setattr(
        AgentMachine, "build_hello", lambda x: replace(build_hello(x), accepts_preemption=False)
    )
    incident = create_incident()

    async def run_scenario():
        active_round = await start_round(incident)
        await incident.start_investigation()
        await asyncio.sleep(30)
        return active_round.is_cancelled, incident.list_held_loops()

    assert incident.run_test(run_scenario) == (True, [])


@pytest.mark.parametrize("finished_id", [1, 2])
def test_lock_of_a_preempted_round_stays_reserved_until_both_rounds_are_finished(finished_id):
    reservations, topology = SharedReservations(run_inline, StartSchedule()), Mock()
    priority = Reservation(frozenset({"feed"}), has_priority=True)
    reservations.add_reservation(1, Reservation(frozenset({"feed", "far"})))
    reservations.check_reservation("priority-1", topology, reservations.remove_preempted_locks(priority, [1]))
    reservations.add_reservation(2, priority)
    with pytest.raises(ReservationConflictError):
        reservations.check_reservation(
            "priority-2", topology, reservations.remove_preempted_locks(priority, [1])
        )
    reservations.release_reservation(finished_id)
    with pytest.raises(ReservationConflictError, match=f"reserved by {3 - finished_id}"):
        reservations.check_reservation("partition", topology, Reservation(frozenset({"feed"})))
    reservations.release_reservation(3 - finished_id)
    reservations.check_reservation("partition", topology, Reservation(frozenset({"feed", "far"})))


def test_rest_counts_from_the_latest_hold_if_the_preempted_round_finishes_last():
    ledger = SweepLedger(1)
    ledger.add_round(RoundUsage(2, -1, 2000.0, loops={"a": LoopUsage(2000.0, 600.0)}))
    ledger.add_round(RoundUsage(1, 1, 3000.0, loops={"a": LoopUsage(300.0, 200.0)}))
    assert (ledger.get_last_hold_end("a"), ledger.sum_held_seconds("a", 0.0)) == (2000.0, 800.0)


def test_preemptions_under_faults_break_no_invariant():
    schedules = (add_investigations(generate_partitioned_schedule(seed)) for seed in (200, 201))
    results = [run_schedule(x, uses_scripted_detector=True) for x in schedules]
    assert [x.violations for x in results] == [[], []]
    assert any(x.history.round_overlaps.preempted_keys for x in results)
