"""An observation is analysed once, and only after every lease that can affect it has ended."""

import asyncio
import gc
import math
import random

import pytest
from msgspec.structs import replace

from tests.coordinator.scripted_cluster import run_on_cluster
from vantra.coordinator.analysis.hold_context import HoldContextReader
from vantra.coordinator.timing import CoordinatorTiming
from vantra.detection.receiver import open_pairs, summarize_demand
from vantra.protocol.messages import HoldProgress, ObservationProcessed, SubmitObservation
from vantra.protocol.records import LeaseState, Observation, VoidReason
from vantra.store.leases import LOCK_PREFIX


async def start_receiver(cluster):
    await cluster.start_fleet()
    receivers, topology = cluster.nodes[0].receivers, cluster.nodes[0].fleets.topology
    state = open_pairs(topology, "b", None, 1)
    await receivers.save_receiver(
        await receivers.load_receiver("b"), state, summarize_demand(topology, state)
    )
    return await cluster.connect_agent(1, "b"), state


async def load_state(cluster):
    return (await cluster.nodes[0].receivers.load_receiver("b")).state


def build_observation(plan, loop_id="b"):
    times = [plan.start + 15 * (index + 0.5) for index in range(int((plan.end - plan.start) / 15))]
    rng = random.Random(1)
    readings = {"load": [rng.gauss(0, 1) for _ in times]}
    return Observation(loop_id, plan.id, plan.start, plan.end, times, [0.01] * len(times), readings)


async def read_context(cluster, observation):
    node = cluster.nodes[1]
    index = node.rounds.rounds[observation.round_id].index
    reader = HoldContextReader(
        index,
        cluster.store,
        node.leases,
        node.quarantines,
        node.presence,
        node.service_clock,
        CoordinatorTiming(),
    )
    return await reader.read_context(observation)


async def read_outcome(cluster):
    node = cluster.nodes[2]
    return await node.outcomes.read_outcome(node.rounds.rounds[cluster.plan.id].index)


@run_on_cluster
async def test_observation_counts_once_despite_repeats_and_an_unknown_outcome(cluster):
    receiver, initial_state = await start_receiver(cluster)
    sender, second_session = await cluster.connect_agent(0, "a"), await cluster.connect_agent(2, "b")
    completed, absent = await cluster.save_round("a", "c")
    grant = await sender.acquire_lease(completed)
    await cluster.sleep_until(completed.end)
    await sender.release_lease(completed, grant.token)
    await cluster.sleep_until(cluster.plan.end)
    sender.send_message(HoldProgress(completed.id, cluster.plan.start, cluster.plan.end))
    await asyncio.sleep(1)
    cluster.links[1].timed_out_prefix = "receiver/"
    for agent in (receiver, second_session, receiver):
        agent.send_message(SubmitObservation(build_observation(cluster.plan)))
        await asyncio.sleep(0.15)
    await asyncio.sleep(1)
    assert await cluster.store.commit(*cluster.links[1].timed_out_write) is None
    assert ObservationProcessed(1) in receiver.received and ObservationProcessed(1) in second_session.received
    assert (await load_state(cluster)).version == initial_state.version + 1
    outcome = await read_outcome(cluster)
    assert outcome.experiment_voids == {absent.id: VoidReason.NOT_STARTED}
    assert (outcome.held_seconds, outcome.pulse_counts) == ({"b": pytest.approx(160)}, {"a": 1})
    assert outcome.missing_loops == ["a", "c", "d"]
    assert (await cluster.read_lease(absent)).state is LeaseState.CANCELLED


@pytest.mark.parametrize("report", ["progress", "observation", "foreign_progress"])
@run_on_cluster
async def test_context_waits_for_the_hold_that_the_sender_reports(cluster, report):
    await cluster.start_fleet()
    sender, next_sender = await cluster.connect_agent(0, "a"), await cluster.connect_agent(0, "b")
    (experiment,) = await cluster.save_round("a")
    plan, grant = cluster.plan, await sender.acquire_lease(experiment)
    await cluster.sleep_until(experiment.end)
    await sender.release_lease(experiment, grant.token)
    context = asyncio.create_task(read_context(cluster, build_observation(plan)))
    await cluster.sleep_until(plan.end + 20)
    if report == "observation":
        sender.send_message(SubmitObservation(build_observation(plan, "a")))
    else:
        agent = sender if report == "progress" else next_sender
        agent.send_message(HoldProgress(experiment.id, plan.start, plan.end))
    (lease,) = (await context).leases
    assert lease.sender_hold == (None if report == "foreign_progress" else (plan.start, plan.end))


@run_on_cluster
async def test_late_progress_keeps_the_locks_of_the_next_sender(cluster):
    await cluster.start_fleet()
    sender, next_sender = await cluster.connect_agent(0, "a"), await cluster.connect_agent(1, "b")
    (experiment,) = await cluster.save_round("a")
    plan, grant = cluster.plan, await sender.acquire_lease(experiment)
    await cluster.sleep_until(experiment.end)
    await sender.release_lease(experiment, grant.token)
    await next_sender.acquire_lease(*await cluster.save_round("b"))
    locks = (await cluster.store.get_range(LOCK_PREFIX)).entries
    sender.send_message(HoldProgress(experiment.id, plan.start, plan.end))
    await asyncio.sleep(1)
    assert (await cluster.read_lease(experiment)).sender_hold == (plan.start, plan.end)
    assert locks and (await cluster.store.get_range(LOCK_PREFIX)).entries == locks


@run_on_cluster
async def test_context_waits_until_an_active_lease_has_expired(cluster):
    await cluster.start_fleet()
    (experiment,) = await cluster.save_round("a")
    grant = await (await cluster.connect_agent(0, "a")).acquire_lease(experiment)
    (lease,) = (await read_context(cluster, build_observation(cluster.plan))).leases
    assert lease.state is LeaseState.QUARANTINED
    assert cluster.nodes[1].service_clock.get_time() >= grant.expires_at


@pytest.mark.parametrize("is_released", [False, True])
@run_on_cluster
async def test_context_has_the_lease_of_an_earlier_round_despite_a_lagging_mirror(cluster, is_released):
    await cluster.start_fleet()
    cluster.links[1].watch_delays["incident/"] = 30
    sender = await cluster.connect_agent(0, "a")
    (experiment,) = await cluster.save_round("a")
    grant = await sender.acquire_lease(experiment)
    await cluster.save_round()
    if is_released:
        await sender.release_lease(experiment, grant.token, void_reason=VoidReason.ACTUATOR_ERROR)
    context = await read_context(cluster, build_observation(cluster.plan))
    assert [lease.token for lease in context.leases] == [grant.token]
    assert not (await read_context(cluster, build_observation(cluster.plan, "c"))).leases


@run_on_cluster
async def test_context_has_the_holds_that_required_loops_reported_to_other_nodes(cluster):
    await cluster.start_fleet()
    await cluster.save_round(required_loops=("a", "c"))
    plan = cluster.plan
    context = asyncio.create_task(read_context(cluster, build_observation(plan)))
    await cluster.sleep_until(plan.end + 20)
    (await cluster.connect_agent(0, "a")).send_message(SubmitObservation(build_observation(plan, "a")))
    assert (await context).reported_holds == {"a": (plan.start, plan.end)}


@pytest.mark.parametrize("is_connected", [False, True])
@run_on_cluster
async def test_analysis_waits_longer_for_the_hold_of_a_connected_neighbor(cluster, is_connected):
    await cluster.start_fleet()
    if is_connected:
        await cluster.connect_agent(0, "a")
    await cluster.save_round(required_loops=("a",))
    context = asyncio.create_task(read_context(cluster, build_observation(cluster.plan)))
    await cluster.sleep_until(cluster.plan.end + 100)
    assert context.done() != is_connected
    await cluster.sleep_until(cluster.plan.end + 330)
    assert context.done()


@pytest.mark.parametrize(
    "fields",
    [
        {"end": math.inf},
        {"start": math.nan},
        {"times": [0.0] * 10},
        {"times": [math.nan] * 10},
        {"time_errors": [-1.0] * 10},
        {"readings": {"load": [1.0]}},
        {"readings": {"other": [1.0] * 10}},
    ],
)
@run_on_cluster
async def test_invalid_observation_is_recorded_as_a_missing_phase(cluster, fields):
    receiver, _ = await start_receiver(cluster)
    await cluster.save_round("a")
    receiver.send_message(SubmitObservation(replace(build_observation(cluster.plan), **fields)))
    await asyncio.sleep(1)
    assert ObservationProcessed(1) in receiver.received
    assert (await read_outcome(cluster)).hold_aborts == {"b": VoidReason.MISSING_PHASE}


@run_on_cluster
async def test_loop_cannot_submit_the_observation_of_another_loop(cluster):
    _, initial_state = await start_receiver(cluster)
    await cluster.save_round()
    (await cluster.connect_agent(0, "a")).send_message(SubmitObservation(build_observation(cluster.plan)))
    await asyncio.sleep(1)
    assert await load_state(cluster) == initial_state
    assert not (await read_outcome(cluster)).held_seconds


@run_on_cluster
async def test_waiting_observation_is_not_kept_decoded(cluster):
    receiver, initial_state = await start_receiver(cluster)
    await cluster.save_round("a")
    observation = build_observation(cluster.plan)
    observation.readings["load"][0] = 0.125  # Unlike the observations of other tests.
    readings = tuple(observation.readings["load"])
    receiver.send_message(SubmitObservation(observation))
    del observation
    await asyncio.sleep(0.3)
    assert ObservationProcessed(1) not in receiver.received  # The lease of "a" can still be granted.
    observations = [x for x in gc.get_objects() if type(x) is Observation]
    assert readings not in [tuple(x.readings.get("load", ())) for x in observations]
    await cluster.sleep_until(cluster.plan.end + 60)
    assert (await load_state(cluster)).version == initial_state.version + 1
