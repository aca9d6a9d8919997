"""Guardrail reports that are slow, delayed or missing."""

import asyncio
import math

import pytest

from tests.coordinator.scripted_cluster import build_fleet, run_on_cluster
from tests.coordinator.test_amplitudes import read_amplitudes
from tests.coordinator.test_guardrails import MONITOR, TRIAL_SECONDS, get_reasons
from tests.coordinator.test_violation_attribution import complete_first_experiment, set_store_full
from vantra.coordinator.sweeps.rounds import SweepRounds
from vantra.planning.sweeps.ledger import LoopUsage, RoundUsage
from vantra.protocol.messages import GuardrailHeartbeat, GuardrailViolation, LeaseDenied, LeaseGranted
from vantra.protocol.records import VoidReason
from vantra.store.interface import Compare, Delete
from vantra.store.leases import LEASE_PREFIX
from vantra.store.rounds import RoundRepository, get_header_key

VIOLATION = GuardrailViolation("temperature", 51, 0)


async def request_lease_after_reports(cluster, reports, silent_trials):
    """The monitor sends `reports`, one a trial, and the sender asks for its lease `silent_trials` later."""
    await cluster.start_fleet(build_fleet(MONITOR))
    monitor, sender = await cluster.connect_agent(0, "monitor"), await cluster.connect_agent(1, "a")
    (experiment,) = await cluster.save_round("a", delay=(len(reports) + silent_trials) * TRIAL_SECONDS + 2)
    for report in reports:
        await asyncio.sleep(TRIAL_SECONDS)
        monitor.send_message(report)
    await asyncio.sleep(silent_trials * TRIAL_SECONDS)
    return await sender.acquire_lease(experiment)


@pytest.mark.parametrize("silent_trials", [1.8, 2.01])
@run_on_cluster
async def test_standing_violation_lasts_until_the_next_reading_is_overdue(cluster, silent_trials):
    assert isinstance(await request_lease_after_reports(cluster, [VIOLATION], silent_trials), LeaseDenied)


@pytest.mark.parametrize("reports", [[VIOLATION], [GuardrailHeartbeat()] * 2])
@run_on_cluster
async def test_loop_that_falls_silent_before_a_push_prevents_its_grant(cluster, reports):
    assert isinstance(await request_lease_after_reports(cluster, reports, 4), LeaseDenied)


@pytest.mark.parametrize(
    ("reports", "silent_trials"),
    [([VIOLATION, GuardrailHeartbeat()], 1.8), ([], 4)],
    ids=["ended", "before-first-report"],
)
@run_on_cluster
async def test_lease_is_granted_if_no_report_is_overdue(cluster, reports, silent_trials):
    assert isinstance(await request_lease_after_reports(cluster, reports, silent_trials), LeaseGranted)


@run_on_cluster
async def test_delayed_report_ends_the_present_push_but_reduces_only_its_cause(cluster):
    agents, first, second = await complete_first_experiment(cluster, "b")
    await agents["b"].acquire_lease(second)
    await cluster.sleep_until(second.start + 10)
    agents["monitor"].send_message(GuardrailViolation("temperature", 51, first.end - 5, time_error=1.0))
    await asyncio.sleep(1)
    assert await read_amplitudes(cluster.nodes[2]) == {"a": 0.5}
    assert get_reasons(agents["b"]) == {VoidReason.GUARDRAIL_PREEXISTING}


@pytest.mark.parametrize(
    ("offset_seconds", "time_error"), [(-10, 0.0), (1000, 0.0), (-1000, math.inf), (math.nan, 0.0), (0, -1e3)]
)
@run_on_cluster
async def test_report_without_proof_of_a_delay_counts_at_its_arrival(cluster, offset_seconds, time_error):
    agents, _, second = await complete_first_experiment(cluster, "b")
    await agents["b"].acquire_lease(second)
    await cluster.sleep_until(second.start + 2.1 * TRIAL_SECONDS - 10)
    agents["monitor"].send_message(GuardrailHeartbeat())
    await asyncio.sleep(10)
    time = cluster.get_clock().get_time() + offset_seconds
    agents["monitor"].send_message(GuardrailViolation("temperature", 51, time, time_error=time_error))
    await asyncio.sleep(1)
    assert await read_amplitudes(cluster.nodes[2]) == {"b": 0.5}


@run_on_cluster
async def test_report_that_is_repeated_long_after_its_round_reduces_the_sender(cluster):
    _, first, _ = await complete_first_experiment(cluster, "b")
    await cluster.store.commit([], [Delete(get_header_key(1))])
    await asyncio.sleep(1000)
    monitor = await cluster.connect_agent(2, "monitor")
    age_seconds = cluster.get_clock().get_time() - first.end + 1
    monitor.send_message(GuardrailViolation("temperature", 51, 0, age_seconds))
    await asyncio.sleep(1)
    assert await read_amplitudes(cluster.nodes[2]) == {"a": 0.5}


@run_on_cluster
async def test_repeated_report_adds_no_suspect_whose_push_was_only_planned(cluster):
    agents, _, second = await complete_first_experiment(cluster, "b")
    await cluster.sleep_until(second.start + 1)
    agents["monitor"].send_message(VIOLATION)
    await asyncio.sleep(1)
    leases = (await cluster.store.get_range(LEASE_PREFIX)).entries
    await cluster.store.commit([], [Delete(get_header_key(1)), *(Delete(x.key) for x in leases)])
    agents["monitor"].connection.close()
    await asyncio.sleep(1000)
    monitor = await cluster.connect_agent(2, "monitor")
    age_seconds = cluster.get_clock().get_time() - second.start - 1
    monitor.send_message(GuardrailViolation("temperature", 51, 0, age_seconds))
    await asyncio.sleep(1)
    assert await read_amplitudes(cluster.nodes[2]) == {"a": 0.5}


async def report_violation_after_deletion(cluster, time):
    """Return the amplitudes after a violation at `time`, when the round's leases have been deleted."""
    await cluster.store.commit([], [Delete(get_header_key(1)), Delete(LEASE_PREFIX, is_prefix=True)])
    await cluster.sleep_until(time)
    monitor = await cluster.connect_agent(2, "monitor")
    monitor.send_message(VIOLATION)
    await asyncio.sleep(1)
    return await read_amplitudes(cluster.nodes[2])


@pytest.mark.parametrize("next_sender", "ab")
@run_on_cluster
async def test_push_that_was_planned_after_a_cancellation_is_no_suspect(cluster, next_sender):
    _, _, second = await complete_first_experiment(cluster, next_sender)
    await RoundRepository(cluster.store).cancel_round(1, cluster.get_clock().get_time())
    await asyncio.sleep(1)
    assert await report_violation_after_deletion(cluster, second.end) == {}


@pytest.mark.parametrize(("pulse_count", "expected"), [(0, {}), (1, {"b": 0.5})])
@run_on_cluster
async def test_planned_sender_is_a_suspect_only_if_the_ledger_has_its_pulses(cluster, pulse_count, expected):
    _, _, second = await complete_first_experiment(cluster, "b")
    usage = RoundUsage(1, 1, second.end, 2, {"b": LoopUsage(second.end, 100.0, pulse_count)})
    await RoundRepository(cluster.store).finish_round(usage, [])
    assert await report_violation_after_deletion(cluster, second.end) == expected


async def finish_round(cluster):
    """Enter round 1 in the ledger as a leader does, without waiting for its reports."""
    node = cluster.nodes[0]
    rounds = SweepRounds(node, Compare("absent-key", 0))
    rounds._wait_for_outcome = lambda active_round: node.outcomes.read_outcome(active_round.index)
    await rounds.finish_round(node.rounds.rounds[1])


@run_on_cluster
async def test_push_without_a_lease_is_no_suspect_although_its_sender_had_another(cluster):
    _, _, second = await complete_first_experiment(cluster, "a")
    await finish_round(cluster)
    assert await report_violation_after_deletion(cluster, second.end) == {}


@pytest.mark.parametrize(("delay_seconds", "expected"), [(10, {"a": 0.5}), (70, {})])
@run_on_cluster
async def test_aborted_push_is_a_suspect_only_until_its_release_can_act(cluster, delay_seconds, expected):
    agents, _, second = await complete_first_experiment(cluster, "a")
    await cluster.sleep_until(second.start - 1)
    agents["monitor"].send_message(GuardrailHeartbeat())
    grant = await agents["a"].acquire_lease(second)
    await cluster.sleep_until(second.start + 1)
    await agents["a"].release_lease(second, grant.token, pulses=(), void_reason=VoidReason.OWNER_VETO)
    await finish_round(cluster)
    assert await report_violation_after_deletion(cluster, second.start + 25 + delay_seconds) == expected


@run_on_cluster
async def test_guardrail_on_the_worker_of_the_sender_still_acts_on_a_full_store(cluster):
    await cluster.start_fleet(build_fleet(MONITOR))
    monitor, sender = await cluster.connect_agent(0, "monitor"), await cluster.connect_agent(0, "a")
    (experiment,) = await cluster.save_round("a", delay=5)
    await sender.acquire_lease(experiment)
    await cluster.sleep_until(experiment.start + 1)
    set_store_full(cluster, True)
    await asyncio.sleep(TRIAL_SECONDS / 2)
    monitor.send_message(VIOLATION)
    await asyncio.sleep(1)
    assert get_reasons(sender) == {VoidReason.GUARDRAIL}


@pytest.mark.parametrize(("onset_seconds", "expected"), [(-1, {"a": 0.5}), (40, {"b": 0.5})])
@run_on_cluster
async def test_push_that_an_older_violation_has_ended_is_a_suspect_of_later_ones(
    cluster, onset_seconds, expected
):
    agents, _, second = await complete_first_experiment(cluster, "b")
    grant = await agents["b"].acquire_lease(second)
    for _ in range(4):
        await asyncio.sleep(TRIAL_SECONDS)
        agents["monitor"].send_message(GuardrailHeartbeat())
    await agents["b"].release_lease(
        second, grant.token, pulses=(), void_reason=VoidReason.GUARDRAIL_PREEXISTING
    )
    assert (await cluster.read_lease(second)).void_reason is VoidReason.GUARDRAIL_PREEXISTING
    await asyncio.sleep(TRIAL_SECONDS)
    agents["monitor"].send_message(
        GuardrailViolation("temperature", 51, second.start + onset_seconds, time_error=0.0)
    )
    await asyncio.sleep(1)
    assert await read_amplitudes(cluster.nodes[2]) == expected
