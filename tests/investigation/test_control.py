"""Investigations beside sweeps, under limits and under faults."""

import asyncio
import itertools
from datetime import UTC, datetime

import pytest

from tests.investigation.harness import RECEIVER, Incident, build_loop, build_loops, compute_minutes
from vantra.fleet.model import Settings
from vantra.protocol.investigations import InvestigationState, Outcome
from vantra.protocol.sweeps import Blackout, ConflictError


def create_incident(loops=None, **fields):
    return Incident(loops or build_loops(), lambda u: 20 * u("batch-2"), {"batch-2": 0.8}, **fields)


def list_senders(investigation):
    return [x.senders for x in investigation.findings]


@pytest.mark.parametrize("settings", [Settings(), Settings(max_held_fraction=0.8, max_concurrent_pushes=2)])
def test_it_goes_ahead_of_a_sweep_that_continues_elsewhere(settings):
    others = [build_loop(f"other-{index}", "far") for index in range(12)]
    loops = [
        *build_loops(4),
        build_loop("bridge", "feed", "near"),
        build_loop("link", "near", "far"),
        *others,
    ]
    incident = create_incident(loops, settings=settings)

    async def run_scenario():
        sweep = await incident.start_sweep()
        await incident.wait_until(lambda: RECEIVER in incident.list_held_loops(), "a hold", 7200)
        start = incident.event_loop.now
        result = await incident.wait_for_end(await incident.start_investigation())
        end = incident.event_loop.now
        return result, start, end, await incident.wait_for_sweep(sweep, end + 5 * 86400)

    result, start, end, sweep = incident.run_test(run_scenario)
    assert list_senders(result) == [("batch-2",)] and compute_minutes(result) < 75
    pushing = {x.loop for x in incident.actuations if x.mode == "push" and start + 15 < x.time < end}
    assert pushing & {x.id for x in loops if "feed" in x.resources} == {"batch-2"} and len(pushing) > 1
    assert (sweep.outcome, sweep.progress.undecided_count, sweep.progress.coupled_count) == (
        "completed",
        0,
        1,
    )
    incident.check_caps_and_rests()
    intervals = [y for x in loops for y in incident.list_intervals(x.id, "hold", "push")]
    edges = sorted(x for first, last in intervals for x in ((first, 1), (last, -1)))
    assert max(itertools.accumulate(x for _, x in edges)) <= settings.max_held_fraction * len(loops)


@pytest.mark.parametrize("minutes", [0, 5, 20, 33])
def test_it_survives_the_loss_of_the_leader(minutes):
    incident = create_incident()

    async def run_scenario():
        investigation = await incident.start_investigation()
        await asyncio.sleep(60 * minutes)
        leader = next(x for x in incident.nodes if x.coordinator.is_leader)
        await incident.start_fault("crash", "coordinator", leader.id)
        return await incident.wait_for_end(investigation)

    result = incident.run_test(run_scenario)
    assert list_senders(result) == [("batch-2",)] and compute_minutes(result) < 80
    incident.check_caps_and_rests()


def test_cancellation_ends_the_holds_and_keeps_the_ranking():
    incident = create_incident()

    async def run_scenario():
        investigation = await incident.start_investigation()
        assert (await incident.start_investigation()).id == investigation.id
        with pytest.raises(ConflictError, match="investigation 1 of loop 'database' is running"):
            await incident.start_investigation(channel="latency")
        await incident.wait_until(incident.list_pushing_loops, "a push", 7200)
        reply = await incident.retry_request(
            lambda x: x.investigations.cancel_investigation(investigation.id)
        )
        await asyncio.sleep(5)
        assert reply.state is InvestigationState.CANCELLING and incident.list_held_loops() == []
        result = await incident.wait_for_end(investigation)
        keys = [x.key for x in (await incident.store.data.get_range("")).entries]
        assert [
            x for x in keys if x.startswith(("investigation/active", "investigation/recording", "priority-"))
        ] == []
        return result

    result = incident.run_test(run_scenario)
    assert (result.state, result.outcome, result.findings) == (InvestigationState.CANCELLED, None, ())
    assert result.ranking[0].sender == "batch-2"


def test_emergency_stop_ends_the_holds_until_it_is_released():
    incident = create_incident()

    async def run_scenario():
        investigation = await incident.start_investigation()
        await asyncio.sleep(100)
        await incident.retry_request(lambda x: x.stops.create_stop((), "test", "test", "stop-1"))
        for _ in range(20):
            await asyncio.sleep(90)
            assert incident.list_held_loops() == []
        assert "emergency_stop" in (await incident.reload_investigation(investigation)).detail
        await incident.retry_request(lambda x: x.stops.clear_stop("stop-1", "test"))
        return await incident.wait_for_end(investigation)

    assert list_senders(incident.run_test(run_scenario)) == [("batch-2",)]


def test_it_uses_the_incident_reserve_and_then_says_that_the_budget_is_spent():
    incident = create_incident()

    async def run_scenario():
        await incident.update_policy(weekly_hold_budget_seconds=1800, incident_reserve_fraction=1.0)
        return [await incident.wait_for_end(await incident.start_investigation()) for _ in range(2)]

    first, second = incident.run_test(run_scenario)
    assert first.outcome is Outcome.CAUSE_FOUND
    assert second.outcome is Outcome.INCOMPLETE and "hold_budget" in second.detail
    assert incident.findings[0].findings == first.findings


def test_neighbors_that_cannot_hold_are_named_and_not_cleared():
    unavailable = {"batch-0": "excluded", "batch-1": "offline"}
    [finding] = create_incident(unavailable_loops=unavailable).investigate_receiver().findings
    assert (finding.senders, finding.unheld_loops) == (("batch-2",), ("batch-0", "batch-1"))
    incident = create_incident(unavailable_loops={"batch-2": "offline"})
    result = incident.investigate_receiver()
    assert (result.outcome, result.unobserved_loops) == (Outcome.INCOMPLETE, ("batch-2",))
    assert incident.list_intervals("batch-2", "hold", "push") == []


def test_small_held_fraction_searches_in_groups_and_confirms_by_holds():
    incident = create_incident(build_loops(9), settings=Settings(max_held_fraction=0.4))
    [finding] = incident.investigate_receiver().findings
    assert (finding.senders, finding.method) == (("batch-2",), "hold")


def test_requested_sender_that_may_not_push_does_not_keep_the_others_from_being_searched():
    loops = [*build_loops(9), build_loop("hidden", "rack-9")]
    incident = create_incident(loops, settings=Settings(max_held_fraction=0.2))
    assert list_senders(incident.investigate_receiver(senders=("hidden",))) == [("batch-2",)]


def test_daily_push_limit_and_a_short_cap_apply():
    loops = [
        x if x.id != "batch-2" else build_loop(x.id, max_pushes_per_day=3, max_hold_seconds=600)
        for x in build_loops()
    ]
    incident = create_incident(loops)
    assert list_senders(incident.investigate_receiver()) == [("batch-2",)]
    assert len(incident.list_intervals("batch-2", "push")) <= 3
    incident.check_caps_and_rests()


def test_new_blackout_cancels_its_round_and_delays_the_next():
    incident = create_incident()

    async def run_scenario():
        investigation = await incident.start_investigation()
        await asyncio.sleep(100)
        times = (datetime.fromtimestamp(investigation.started_at + x, UTC).isoformat() for x in (0, 7200))
        await incident.update_policy(blackouts=(Blackout(*times),))
        for _ in range(110):
            await asyncio.sleep(60)
            assert incident.list_held_loops() == []
        return await incident.wait_for_end(investigation)

    assert list_senders(incident.run_test(run_scenario)) == [("batch-2",)]


def test_investigations_on_one_resource_run_in_order():
    incident = create_incident()

    async def run_scenario():
        first, second = [await incident.start_investigation(x) for x in (RECEIVER, "batch-0")]
        await asyncio.sleep(600)
        assert "Waiting for investigation 1" in (await incident.reload_investigation(second)).detail
        return [(await incident.wait_for_end(x)).outcome for x in (first, second)]

    assert incident.run_test(run_scenario) == [Outcome.CAUSE_FOUND, Outcome.NO_CAUSE]
    incident.check_caps_and_rests()


@pytest.mark.parametrize(
    ("fields", "error", "message"),
    [
        ({"loop": "absent"}, LookupError, "loop 'absent' is not in the fleet"),
        ({"channel": "heat"}, LookupError, "channel 'heat' is not in loop 'database'"),
        ({"senders": (RECEIVER,)}, ValueError, "must be another loop"),
        ({"senders": ("batch-0",) * 4}, ValueError, "may name 3 loops, got 4"),
        ({"loop": "alone"}, ValueError, "has no neighbor"),
        ({"loop": "batch-0"}, ConflictError, "excluded_loops"),
        ({"loop": "batch-1"}, ConflictError, "is not connected"),
    ],
)
def test_invalid_request_is_refused(fields, error, message):
    loops = [*build_loops(3), build_loop("alone", "rack")]
    incident = create_incident(loops, unavailable_loops={"batch-0": "excluded", "batch-1": "offline"})

    async def run_scenario():
        with pytest.raises(error, match=message):
            await incident.start_investigation(**fields)
        assert await incident.retry_request(lambda x: x.investigations.list_investigations()) == []

    incident.run_test(run_scenario)
