"""A loop's invalid messages harm only itself, and a node's own failure is not blamed on a loop."""

import asyncio
import math

import numpy as np
import pytest
from msgspec.structs import replace

from tests.coordinator.scripted_cluster import run_on_cluster
from tests.coordinator.test_guardrails import get_reasons, start_pushes
from tests.coordinator.test_observations import build_observation, load_state, read_outcome, start_receiver
from vantra.coordinator.analysis import child
from vantra.protocol.messages import Availability, GuardrailViolation, ObservationProcessed, SubmitObservation
from vantra.protocol.records import VoidReason

NO_READINGS = {"times": [], "time_errors": [], "readings": {}}


@pytest.mark.parametrize(
    ("loop_id", "channel", "expected_reasons"),
    [
        ("b", "load", set()),
        ("monitor", "temperature", {VoidReason.GUARDRAIL_STALE}),
        ("monitor", "unknown", {VoidReason.GUARDRAIL_STALE}),
    ],
)
@run_on_cluster
async def test_report_that_violates_no_limit_reduces_no_amplitude(
    cluster, loop_id, channel, expected_reasons
):
    _, sender, _ = await start_pushes(cluster)
    (await cluster.connect_agent(0, loop_id)).send_message(GuardrailViolation(channel, 49.0, 0))
    await asyncio.sleep(1)
    node = cluster.nodes[2]
    assert not await node.amplitudes.list_amplitudes(node.fleets.topology)
    assert get_reasons(sender) == expected_reasons
    assert "violates no guardrail" in node.faults.list_faults()[loop_id]


@pytest.mark.parametrize(
    ("fields", "expected_aborts"),
    [
        (NO_READINGS, {"b": VoidReason.MISSING_PHASE}),
        (NO_READINGS | {"start": 1e308, "end": 1e308}, {"b": VoidReason.MISSING_PHASE}),
        ({"time_errors": [1e300] * 10}, {"b": VoidReason.MISSING_PHASE}),
        ({"readings": {"load": [math.nan] * 10}}, {}),
    ],
)
@run_on_cluster
async def test_loop_with_an_empty_observation_is_named(cluster, fields, expected_aborts):
    receiver, _ = await start_receiver(cluster)
    await cluster.save_round()
    receiver.send_message(SubmitObservation(replace(build_observation(cluster.plan), **fields)))
    await asyncio.sleep(1)
    assert (await read_outcome(cluster)).hold_aborts == expected_aborts
    assert list(cluster.nodes[2].faults.list_faults()) == ["b"]


@pytest.mark.parametrize("rest_seconds", [1e308, math.nan])
@run_on_cluster
async def test_loop_with_an_unbounded_rest_is_named(cluster, rest_seconds):
    await cluster.start_fleet()
    (await cluster.connect_agent(0, "a")).send_message(Availability(rest_seconds))
    await asyncio.sleep(1)
    assert "rest_seconds" in cluster.nodes[2].faults.list_faults()["a"]


@run_on_cluster
async def test_observation_is_not_acknowledged_while_the_detector_fails(cluster, monkeypatch):
    def fail_analysis(*arguments):
        raise np.linalg.LinAlgError("Singular matrix")

    receiver, initial_state = await start_receiver(cluster)
    await cluster.save_round()
    message, node = SubmitObservation(build_observation(cluster.plan)), cluster.nodes[1]
    with monkeypatch.context() as patch:
        patch.setattr(child, "analyze_hold", fail_analysis)
        receiver.send_message(message)
        await asyncio.sleep(1)
    assert ObservationProcessed(1) not in receiver.received
    assert (node.tasks.failure_count, node.faults.list_faults()) == (1, {})
    node.tasks.failure_count = 0
    receiver.send_message(message)
    await asyncio.sleep(1)
    assert (await load_state(cluster)).version == initial_state.version + 1
