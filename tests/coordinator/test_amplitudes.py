"""A reduced amplitude outlasts its sweep unless the violation had another cause than the push."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.coordinator.scripted_cluster import build_fleet, run_on_cluster
from tests.coordinator.sweep_records import build_state, build_verdict
from tests.coordinator.test_guardrails import MONITOR, TRIAL_SECONDS, start_pushes
from vantra.coordinator.sweeps.rounds import SweepRounds
from vantra.fleet import model
from vantra.planning.sweeps.rules import MIN_AMPLITUDE
from vantra.protocol.messages import GuardrailHeartbeat, GuardrailViolation
from vantra.protocol.records import VoidReason
from vantra.protocol.verdicts import ChannelBound, Effect
from vantra.store.interface import Compare
from vantra.store.sweeps import StaleStateError


async def read_amplitudes(node):
    return {x.loop: x.amplitude for x in await node.amplitudes.list_amplitudes(node.fleets.topology)}


async def read_next_sweep_amplitudes(node):
    await node.amplitudes.restore_amplitudes(node.fleets.topology, [])
    return await read_amplitudes(node)


@pytest.mark.parametrize(("report_count", "expected"), [(3, {"a": 0.5}), (6, {})])
@run_on_cluster
async def test_violation_that_outlasts_the_push_binds_only_its_sweep(cluster, report_count, expected):
    monitor, sender, _ = await start_pushes(cluster)
    for _ in range(report_count):
        monitor.send_message(GuardrailViolation("temperature", 51, 0))
        await sender.release_lease(cluster.plan.experiments[0], None, void_reason=VoidReason.GUARDRAIL)
        await asyncio.sleep(TRIAL_SECONDS)
    monitor.send_message(GuardrailHeartbeat())
    assert await read_amplitudes(cluster.nodes[2]) == {"a": 0.5}
    assert await read_next_sweep_amplitudes(cluster.nodes[2]) == expected


@run_on_cluster
async def test_violation_within_the_declared_lag_bound_has_no_outside_cause(cluster, monkeypatch):
    channel = replace(MONITOR.channels[0], max_lag_seconds=6 * TRIAL_SECONDS)
    monkeypatch.setattr("tests.coordinator.test_guardrails.MONITOR", replace(MONITOR, channels=(channel,)))
    monitor, sender, _ = await start_pushes(cluster)
    for _ in range(6):
        monitor.send_message(GuardrailViolation("temperature", 51, 0))
        await sender.release_lease(cluster.plan.experiments[0], None, void_reason=VoidReason.GUARDRAIL)
        await asyncio.sleep(TRIAL_SECONDS)
    assert await read_next_sweep_amplitudes(cluster.nodes[2]) == {"a": 0.5}


async def record_violation(node, amplitude, reporter, /, effect, **fields):
    await node.amplitudes.record_violation(node.fleets.topology.loops["b"], amplitude)
    await node.amplitudes.record_violation(node.fleets.topology.loops["b"], amplitude, reporter)
    await save_verdict(node, reporter, effect, **fields)


async def save_verdict(node, reporter, /, effect, **fields):
    stored = await node.receivers.load_receiver(reporter)
    verdict = build_verdict("b", reporter, effect, version=stored.revision + 1, **fields)
    state = build_state(reporter, [replace(verdict, decided_at=node.service_clock.get_time())])
    assert await node.receivers.save_receiver(stored, state, None)


@run_on_cluster
async def test_violation_at_an_uncoupled_loop_is_forgotten_unless_it_recurs(cluster):
    await cluster.start_fleet()
    node = cluster.nodes[0]
    await record_violation(node, 1.0, "a", effect=5.0)
    await record_violation(node, 0.5, "c", effect=0.0)
    assert await read_amplitudes(node) == {"b": 0.25}
    assert await read_next_sweep_amplitudes(node) == {"b": 0.5}
    await record_violation(node, 0.5, "c", effect=0.0)
    assert await read_next_sweep_amplitudes(node) == {"b": 0.25}


@pytest.mark.parametrize(
    ("amplitudes", "effect", "expected"),
    [([0.06], 0.0, MIN_AMPLITUDE), ([0.06], 5.0, 0.03), ([0.5], 0.0, 0.25), ([1, 0.06], 0.0, 0.03)],
)
@run_on_cluster
async def test_earlier_clearance_lifts_only_a_stop_by_a_small_push(cluster, amplitudes, effect, expected):
    await cluster.start_fleet()
    node = cluster.nodes[0]
    await save_verdict(node, "c", effect)
    await asyncio.sleep(1)
    for amplitude in amplitudes:
        await node.amplitudes.record_violation(node.fleets.topology.loops["b"], amplitude, "c")
    assert await read_next_sweep_amplitudes(node) == {"b": expected}


@pytest.mark.parametrize("amplitude", [0.02, 0.06, 0.1])
@pytest.mark.parametrize("is_recurring", [False, True])
@run_on_cluster
async def test_resumed_sender_needs_a_new_clearance_for_full_amplitude(cluster, amplitude, is_recurring):
    await cluster.start_fleet()
    node = cluster.nodes[0]
    sender = node.fleets.topology.loops["b"]
    await save_verdict(node, "c", 0.0)
    await asyncio.sleep(1)
    await node.amplitudes.record_violation(sender, amplitude, "c")
    for _ in range(2):
        assert await read_next_sweep_amplitudes(node) == {"b": MIN_AMPLITUDE}
    if is_recurring:
        await node.amplitudes.record_violation(sender, MIN_AMPLITUDE, "c")
        assert await read_next_sweep_amplitudes(node) == {"b": amplitude / 2}
    else:
        await save_verdict(node, "c", 0.0)
        assert await read_next_sweep_amplitudes(node) == {}


@run_on_cluster
async def test_reduction_survives_a_release_with_more_default_probes(cluster, monkeypatch):
    await cluster.start_fleet()
    node = cluster.nodes[0]
    sender = node.fleets.topology.loops["a"]
    await node.amplitudes.record_violation(sender, 1.0)
    probes = (*sender.list_probes(), {"setpoint": "neutral"})
    monkeypatch.setattr(model, "list_default_probes", lambda _: probes)
    assert await read_amplitudes(node) == {"a": 0.5}


@run_on_cluster
async def test_reduction_survives_removed_and_reordered_probes(cluster):
    await cluster.start_fleet()
    node = cluster.nodes[0]
    sender = node.fleets.topology.loops["a"]
    await node.amplitudes.record_violation(sender, 1.0)
    probes, parameter = sender.list_probes(), sender.parameters["setpoint"]
    narrower = {"setpoint": replace(parameter, high=(parameter.neutral + parameter.high) / 2)}
    changes = {"probes": probes[:1]}, {"probes": probes[::-1]}, {"parameters": narrower}
    assert await node.amplitudes.read_amplitudes([replace(sender, **x) for x in changes]) == [0.5, 0.5, 1.0]


@run_on_cluster
async def test_own_push_of_the_reporter_explains_a_violation(cluster):
    await cluster.start_fleet()
    node = cluster.nodes[0]
    for sender, other in ("ab", "ba"):
        await node.amplitudes.record_violation(node.fleets.topology.loops[sender], 1.0, "a", (other,))
    await node.amplitudes.restore_amplitudes(node.fleets.topology, [], only_explained=True)
    assert await read_amplitudes(node) == {"a": 0.5, "b": 0.5}
    await record_violation(node, 1.0, "a", effect=0.0)
    await node.amplitudes.restore_amplitudes(node.fleets.topology, [], only_explained=True)
    assert await read_amplitudes(node) == {"a": 0.5}


@run_on_cluster
async def test_deposed_leader_does_not_undo_a_reset(cluster):
    await cluster.start_fleet()
    node, sender = cluster.nodes[0], await cluster.connect_agent(1, "a")
    (experiment,) = await cluster.save_round("a", delay=5, duration=80)
    grant = await sender.acquire_lease(experiment)
    await cluster.sleep_until(experiment.start + 1)
    await sender.release_lease(experiment, grant.token, void_reason=VoidReason.GUARDRAIL)
    rounds = SweepRounds(node, Compare("leader-of-an-earlier-term", 1))
    rounds._wait_for_outcome = lambda active_round: node.outcomes.read_outcome(active_round.index)
    rounds.amplitudes.wait_for_revision = AsyncMock()
    with pytest.raises(StaleStateError):
        await rounds.finish_round(node.rounds.rounds[1])
    assert await read_amplitudes(node) == {}


@pytest.mark.parametrize(
    ("effects", "bounds", "expected"),
    [
        ([Effect("temperature", 0, 0.5, 0.1, 30.0)], [], 1),
        ([Effect("temperature", 0, 1.0, 0.1, 30.0)], [], 0.875),  # It doubles at the violation's amplitude.
        ([Effect("temperature", 0, 0.5, 0.5, 30.0)], [], 0.8125),
        ([Effect("temperature", 0, 0.5, 0.1, 49.0)], [], 0.5),
        ([Effect("temperature", 0, 0.5, 0.1, 60.0)], [], 0.5),
        ([Effect("temperature", 0, 0.5, 0.1, 30.0, moment="variance")], [], 0.75),
        ([Effect("temperature", 0, 0.5, 0.1, 30.0), Effect("temperature", 1, 5.0, 0.1, 30.0)], [], 0.5),
        ([Effect("load", 0, 50.0, 0.1, 30.0)], [ChannelBound("temperature", 0.5, 60.0)], 1),
        ([Effect("load", 0, 50.0, 0.1, 30.0)], [], 0.5),
    ],
)
@run_on_cluster
async def test_violation_that_a_coupling_is_too_weak_to_explain_is_forgotten_unless_it_recurs(
    cluster, effects, bounds, expected
):
    await cluster.start_fleet(build_fleet(MONITOR))  # Its temperature has a maximum of 50.
    node, fields = cluster.nodes[0], {"effects": tuple(effects), "bounds": tuple(bounds), "amplitude": 0.5}
    await record_violation(node, 1.0, "monitor", effect=1.0, **fields)
    assert await read_next_sweep_amplitudes(node) == ({} if expected == 1 else {"b": expected})
    await record_violation(node, 1.0, "monitor", effect=1.0, **fields)
    assert await read_next_sweep_amplitudes(node) == {"b": 0.5}


async def list_weekly_amplitudes(node, compute_effect, sweep_count):
    """Measure `b` at its present amplitude in each sweep. The monitor's margin is 20."""
    amplitudes = []
    for _ in range(sweep_count):
        amplitude = (await read_amplitudes(node)).get("b", 1.0)
        effects = (Effect("temperature", 0, compute_effect(amplitude), 0.1, 30.0),)
        await save_verdict(node, "monitor", 1.0, effects=effects, amplitude=amplitude)
        await read_next_sweep_amplitudes(node)  # A new leader repeats the opening of a sweep.
        amplitudes.append((await read_next_sweep_amplitudes(node)).get("b", 1.0))
    return amplitudes


@run_on_cluster
async def test_sender_whose_strong_coupling_stays_below_the_limit_regains_its_amplitude(cluster):
    await cluster.start_fleet(build_fleet(MONITOR))
    node, sender = cluster.nodes[0], cluster.nodes[0].fleets.topology.loops["b"]
    await node.amplitudes.record_violation(sender, 1.0, "monitor")
    assert await list_weekly_amplitudes(node, lambda x: 8 * x, 3) == [0.6875, 0.875, 1.0]
    await node.amplitudes.record_violation(sender, 1.0, "monitor")
    assert await list_weekly_amplitudes(node, lambda x: 8 * x, 2) == [0.5, 0.5]


@pytest.mark.parametrize("exponent", [1, 2, 3, 4])
@run_on_cluster
async def test_cause_of_a_violation_never_regains_an_amplitude_that_reaches_the_limit(cluster, exponent):
    await cluster.start_fleet(build_fleet(MONITOR))
    node = cluster.nodes[0]
    await node.amplitudes.record_violation(node.fleets.topology.loops["b"], 1.0, "monitor")
    amplitudes = await list_weekly_amplitudes(node, lambda x: 21 * x**exponent, 4)
    assert 21 * max(amplitudes) ** exponent <= 16


@pytest.mark.parametrize("reporters", [("monitor", None), (None, "monitor")])
@run_on_cluster
async def test_violation_at_a_raised_amplitude_undoes_the_increase_and_delays_the_next(cluster, reporters):
    await cluster.start_fleet(build_fleet(MONITOR))
    node, sender = cluster.nodes[0], cluster.nodes[0].fleets.topology.loops["b"]
    await node.amplitudes.record_violation(sender, 1.0, "monitor")
    assert await list_weekly_amplitudes(node, lambda x: 8 * x, 1) == [0.6875]
    for reporter in reporters:  # The round's end records the violation too, without its reporter.
        await node.amplitudes.record_violation(sender, 0.6875, reporter)
        assert await read_amplitudes(node) == {"b": 0.5}
    [record] = await node.amplitudes.list_amplitudes(node.fleets.topology)
    assert [x.reporter for x in record.violations] == ["monitor"] * 2
    assert await list_weekly_amplitudes(node, lambda x: 8 * x, 2) == [0.5] * 2
    await node.amplitudes.record_violation(sender, 0.5, "monitor")
    assert await read_amplitudes(node) == {"b": 0.25}
