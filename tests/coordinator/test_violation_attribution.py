"""Every push that can have caused a violation is reduced, and no lease exceeds a saved amplitude."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.coordinator.scripted_cluster import build_fleet, run_on_cluster
from tests.coordinator.test_amplitudes import read_amplitudes
from tests.coordinator.test_guardrails import MONITOR, TRIAL_SECONDS, get_reasons, start_pushes
from tests.coordinator.test_leases import is_denied, start_push
from tests.coordinator.test_push_limit import activate_fleet
from vantra.protocol.messages import (
    GuardrailHeartbeat,
    GuardrailViolation,
    LeaseDenied,
    LeaseGranted,
    RenewLease,
)
from vantra.protocol.records import VoidReason
from vantra.protocol.rounds import Experiment, Pulse, RoundPlan
from vantra.store.interface import Delete
from vantra.store.rounds import RoundRepository, get_header_key


def report_violation(cluster, monitor):
    monitor.send_message(GuardrailViolation("temperature", 51, cluster.get_clock().get_time()))
    monitor.send_message(GuardrailHeartbeat())


def set_store_full(cluster, is_full):
    for link in cluster.links.values():
        link.is_full = is_full


async def complete_first_experiment(cluster, next_sender):
    """`a` pushes for one trial, and the push of `next_sender` is planned one trial later."""
    await cluster.start_fleet(build_fleet(MONITOR))
    agents = {x: await cluster.connect_agent(index, x) for index, x in enumerate(("monitor", "a", "b"))}
    now = cluster.get_clock().get_time()
    first = Experiment("1-0", "a", (Pulse(now + 5, now + 20, 0),))
    second = Experiment("1-1", next_sender, (Pulse(now + 35, now + 95, 0),))
    await RoundRepository(cluster.store).save_round(RoundPlan(1, 1, now, now + 200, (), (first, second)), 1)
    await asyncio.sleep(0.2)
    grant = await agents["a"].acquire_lease(first)
    await cluster.sleep_until(first.end)
    agents["monitor"].send_message(GuardrailHeartbeat())
    await agents["a"].release_lease(first, grant.token)
    return agents, first, second


@pytest.mark.parametrize(
    "report_trials", [1.5, 2.9]
)  # The violation started up to a trial before its report.
@run_on_cluster
async def test_violation_during_the_next_push_also_reduces_the_previous_sender(cluster, report_trials):
    agents, first, second = await complete_first_experiment(cluster, "b")
    assert isinstance(await agents["b"].acquire_lease(second), LeaseGranted)
    await cluster.sleep_until(first.end + report_trials * TRIAL_SECONDS)
    report_violation(cluster, agents["monitor"])
    await asyncio.sleep(1)
    assert await read_amplitudes(cluster.nodes[2]) == {"a": 0.5, "b": 0.5}


@pytest.mark.parametrize(("report_trials", "expected"), [(0.9, {"a": 0.5}), (3.1, {"b": 0.5})])
@run_on_cluster
async def test_violation_reduces_no_sender_whose_push_cannot_act_then(cluster, report_trials, expected):
    agents, first, second = await complete_first_experiment(cluster, "b")
    await agents["b"].acquire_lease(second)
    await cluster.sleep_until(first.end + report_trials * TRIAL_SECONDS)
    report_violation(cluster, agents["monitor"])
    await asyncio.sleep(1)
    assert await read_amplitudes(cluster.nodes[2]) == expected


@pytest.mark.parametrize("case", ["next_is_not_granted", "round_is_finished"])
@run_on_cluster
async def test_delayed_violation_reduces_only_the_sender_that_pushed(cluster, case):
    agents, first, _ = await complete_first_experiment(cluster, "b")
    if case == "round_is_finished":
        await cluster.store.commit([], [Delete(get_header_key(1))])
    await cluster.sleep_until(first.end + 1.5 * TRIAL_SECONDS)
    report_violation(cluster, agents["monitor"])
    await asyncio.sleep(1)
    assert await read_amplitudes(cluster.nodes[2]) == {"a": 0.5}


@pytest.mark.parametrize("case", ["voided", "quarantined"])
@run_on_cluster
async def test_violation_reduces_a_sender_whose_push_did_not_complete(cluster, case):
    monitor, sender, _ = await start_pushes(cluster)
    if case == "voided":
        await sender.release_lease(cluster.plan.experiments[0], None, void_reason=VoidReason.OWNER_VETO)
    await asyncio.sleep(TRIAL_SECONDS if case == "voided" else 600)
    report_violation(cluster, monitor)
    await asyncio.sleep(1)
    assert await read_amplitudes(cluster.nodes[2]) == {"a": 0.5}


@pytest.mark.parametrize("watch_delay", [0, 100])
@run_on_cluster
async def test_planned_experiment_above_a_reduced_amplitude_gets_no_lease(cluster, watch_delay):
    agents, _, second = await complete_first_experiment(cluster, "a")
    cluster.links[1].watch_delays["amplitude/"] = watch_delay
    report_violation(cluster, agents["monitor"])
    await asyncio.sleep(1)
    assert await read_amplitudes(cluster.nodes[2]) == {"a": 0.5}
    assert isinstance(await agents["a"].acquire_lease(second), LeaseDenied)


@run_on_cluster
async def test_reduction_revokes_only_a_lease_above_it(cluster):
    await cluster.start_fleet(build_fleet(MONITOR))
    await cluster.connect_agent(0, "monitor")
    node, a, d = cluster.nodes[2], await cluster.connect_agent(0, "a"), await cluster.connect_agent(0, "d")
    await start_push(cluster, a, "a")
    await start_push(cluster, d, "d", amplitude=0.5)
    for loop_id in "ad":
        await node.amplitudes.record_violation(node.fleets.topology.loops[loop_id], 1.0)
    await asyncio.sleep(0.1)
    assert (get_reasons(a), get_reasons(d)) == ({VoidReason.GUARDRAIL}, set())


@run_on_cluster
async def test_full_store_ends_only_the_guarded_pushes_within_one_trial(cluster):
    monitor, sender, unrelated = await start_pushes(cluster)
    set_store_full(cluster, True)
    report_violation(cluster, monitor)
    await asyncio.sleep(TRIAL_SECONDS / 2)
    assert (get_reasons(sender), get_reasons(unrelated)) == ({VoidReason.GUARDRAIL_STALE}, set())


@pytest.mark.parametrize("fault", ["restart", "node_loss", "restart_without_quorum"])
@run_on_cluster
async def test_reduction_that_the_store_refused_outlasts_its_node(cluster, fault):
    monitor, _, _ = await start_pushes(cluster)
    if fault == "restart_without_quorum":
        cluster.links[0].connected.clear()
    else:
        set_store_full(cluster, True)
    report_violation(cluster, monitor)
    await asyncio.sleep(200)
    if fault == "node_loss":
        await cluster.crash_nodes(0)
        set_store_full(cluster, False)
    else:
        await cluster.crash_nodes()
        await cluster.start_nodes()
    await asyncio.sleep(3)
    assert await read_amplitudes(cluster.nodes[2]) == {"a": 0.5}
    assert not any(cluster.storages[index].load_values() for index in cluster.nodes)


async def request_last_of_successive_pushes(cluster, other_suspects, senders):
    """Reduce each sender in `other_suspects`, plan a push for each of `senders`, return the last reply."""
    await cluster.start_fleet(build_fleet(MONITOR))
    node, now = cluster.nodes[0], cluster.get_clock().get_time()
    for loop_id, others in other_suspects.items():
        await node.amplitudes.record_violation(node.fleets.topology.loops[loop_id], 1.0, "monitor", others)
    experiments = tuple(
        Experiment(f"1-{index}", sender, (Pulse(now + 5 + 20 * index, now + 10 + 20 * index, 0),), 0.5)
        for index, sender in enumerate(senders)
    )
    await RoundRepository(cluster.store).save_round(RoundPlan(1, 1, now, now + 200, (), experiments), 1)
    await cluster.sleep_until(experiments[-1].start - 25)
    (await cluster.connect_agent(0, "monitor")).send_message(GuardrailHeartbeat())
    return await (await cluster.connect_agent(1, senders[-1])).acquire_lease(experiments[-1])


@pytest.mark.parametrize(("other_suspects", "reply_type"), [((), LeaseGranted), (("b",), LeaseDenied)])
@run_on_cluster
async def test_suspects_of_one_violation_do_not_push_in_close_succession(cluster, other_suspects, reply_type):
    reply = await request_last_of_successive_pushes(cluster, {"a": other_suspects, "b": ()}, "ab")
    assert isinstance(reply, reply_type)


@run_on_cluster
async def test_reduction_binds_after_its_guardrail_is_removed(cluster):
    await cluster.start_fleet()
    node, agent = cluster.nodes[2], await cluster.connect_agent(0, "a")
    await node.amplitudes.record_violation(node.fleets.topology.loops["a"], 1.0)
    assert await is_denied(cluster, agent, "a")
    await start_push(cluster, agent, "a", amplitude=0.5)


@run_on_cluster
async def test_push_ends_within_one_trial_although_its_worker_gets_alarms_late(cluster):
    monitor, sender, _ = await start_pushes(cluster)
    cluster.links[1].watch_delays = dict.fromkeys(("presence/", "amplitude/"), 2 * TRIAL_SECONDS)
    report_violation(cluster, monitor)
    await asyncio.sleep(TRIAL_SECONDS)
    assert get_reasons(sender)


@pytest.mark.parametrize("ending", ["reset", "new_push_values"])
@run_on_cluster
async def test_repeated_report_does_not_undo_the_end_of_a_reduction(cluster, ending):
    await cluster.start_fleet(fleet := build_fleet(MONITOR))
    node, sender = cluster.nodes[2], await cluster.connect_agent(1, "a")
    monitor = await cluster.connect_agent(0, "monitor")
    (experiment,) = await cluster.save_round("a", delay=5, duration=80)
    await sender.acquire_lease(experiment)
    await cluster.sleep_until(experiment.start + 1)
    report_violation(cluster, monitor)
    await sender.release_lease(experiment, None, void_reason=VoidReason.GUARDRAIL)
    await asyncio.sleep(100)
    await cluster.store.commit([], [Delete(get_header_key(1))])
    await asyncio.sleep(100)
    assert await read_amplitudes(node) == {"a": 0.5}
    if ending == "reset":
        await node.amplitudes.reset_amplitude("a", "operator", "")
    else:
        parameters = {name: replace(x, high=0.9 * x.high) for name, x in fleet.loops[0].parameters.items()}
        loops = (replace(fleet.loops[0], parameters=parameters), *fleet.loops[1:])
        await activate_fleet(cluster, replace(fleet, loops=loops))
    monitor = await cluster.connect_agent(2, "monitor")
    age_seconds = cluster.get_clock().get_time() - experiment.start - 1
    monitor.send_message(GuardrailViolation("temperature", 51, 0, age_seconds))
    await asyncio.sleep(1)
    assert await read_amplitudes(node) == {}


@run_on_cluster
async def test_new_violation_after_a_reset_reduces_the_same_push_again(cluster):
    monitor, _, _ = await start_pushes(cluster)
    for _ in range(2):  # The push is quarantined, so it may still be in force.
        report_violation(cluster, monitor)
        await asyncio.sleep(300)
        assert await read_amplitudes(cluster.nodes[2]) == {"a": 0.5}
        await cluster.nodes[2].amplitudes.reset_amplitude("a", "operator", "")
        await asyncio.sleep(1)


@pytest.mark.parametrize(
    ("other_suspects", "senders"), [({"a": ("c",), "b": ()}, "ab"), ({"a": ("b",), "b": ("a",)}, "aba")]
)
@run_on_cluster
async def test_reduced_sender_gets_a_lease_unless_its_other_suspect_has_just_pushed(
    cluster, other_suspects, senders
):
    assert isinstance(await request_last_of_successive_pushes(cluster, other_suspects, senders), LeaseGranted)


@run_on_cluster
async def test_only_a_guarded_push_needs_all_clears_and_they_cause_few_writes(cluster):
    _, sender, unguarded = await start_pushes(cluster)
    assert unguarded.list_messages(LeaseGranted)[0].all_clear_until is None
    first = sender.list_messages(LeaseGranted)[0]
    expiry_times = {first.expires_at}
    for _ in range(4):
        await asyncio.sleep(5)
        reply = await sender.send_request(RenewLease(first.experiment_id, first.token))
        assert reply.all_clear_until - cluster.get_clock().get_time() == pytest.approx(TRIAL_SECONDS, abs=0.2)
        expiry_times.add(reply.expires_at)
    assert len(expiry_times) == 2
