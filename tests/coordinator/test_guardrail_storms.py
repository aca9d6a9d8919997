"""The work that simultaneous reports of many agents cause is bounded, and loses none of them."""

import asyncio
import math
import random

import pytest
from msgspec.structs import replace

from tests.coordinator.scripted_cluster import ScriptedAgent, build_fleet, run_on_cluster
from tests.coordinator.test_amplitudes import read_amplitudes
from tests.coordinator.test_guardrails import MONITOR, TRIAL_SECONDS
from tests.coordinator.test_violation_attribution import set_store_full
from vantra.coordinator.safety import amplitudes
from vantra.coordinator.safety.stop_records import CONFIRMED_PREFIX
from vantra.coordinator.safety.violation_onsets import ViolationOnset
from vantra.coordinator.safety.violation_reports import SuspectPush, ViolationReport
from vantra.fleet.model import Loop
from vantra.protocol.messages import (
    GuardrailViolation,
    Hello,
    LeaseClosed,
    LeaseGranted,
    ReleaseLease,
    RevokeLease,
    StopState,
)
from vantra.protocol.records import LeaseState, VoidReason
from vantra.store.codec import Codec, StoredFormatError
from vantra.store.compressing_codec import CompressingCodec
from vantra.store.interface import Put

REPORTER_IDS = [f"monitor-{index}" for index in range(300)]
VIOLATION = GuardrailViolation("temperature", 51, 0)


async def connect_reporters(cluster, node_offset=0, **fields):
    agents = [ScriptedAgent(cluster.nodes[(index + node_offset) % 3]) for index in range(len(REPORTER_IDS))]
    for agent, loop_id in zip(agents, REPORTER_IDS, strict=True):
        agent.send_message(Hello(loop_id, "first", **fields))
    await asyncio.sleep(1)
    return agents


def build_storm_fleet(**sender_fields):
    fleet = build_fleet(*(replace(MONITOR, id=loop_id) for loop_id in REPORTER_IDS))
    return replace(fleet, loops=(replace(fleet.loops[0], **sender_fields), *fleet.loops[1:]))


async def start_push(cluster, **sender_fields):
    """Return the reporters, the sender `a` and its experiment, with the requests so far forgotten."""
    await cluster.start_fleet(build_storm_fleet(**sender_fields))
    reporters, sender = await connect_reporters(cluster), await cluster.connect_agent(0, "a")
    (experiment,) = await cluster.save_round("a", delay=5, duration=80)
    assert isinstance(await sender.acquire_lease(experiment), LeaseGranted)
    await cluster.sleep_until(experiment.start + 1)
    clear_requests(cluster)
    return reporters, sender, experiment


async def send_reports(reporters, message=VIOLATION, spread_seconds=0.0):
    for reporter in reporters:
        reporter.send_message(message)
        if spread_seconds:
            await asyncio.sleep(spread_seconds / len(reporters))
    await asyncio.sleep(1)


def clear_requests(cluster):
    for link in cluster.links.values():
        link.requests.clear()


def count_requests(cluster, text=""):
    return sum(text in keys for link in cluster.links.values() for keys in link.requests)


async def read_violations(cluster):
    (record,) = await cluster.nodes[2].amplitudes.list_amplitudes(cluster.nodes[2].fleets.topology)
    return record.violations


async def assert_all_are_recorded(cluster):
    assert await read_amplitudes(cluster.nodes[2]) == {"a": 0.5}
    assert sorted(x.reporter for x in await read_violations(cluster)) == sorted(REPORTER_IDS)


@pytest.mark.parametrize(("spread_seconds", "max_request_count"), [(0, 60), (1, 150)])
@run_on_cluster
async def test_reports_share_their_requests(cluster, spread_seconds, max_request_count):
    reporters, _, _ = await start_push(cluster)
    await send_reports(reporters, spread_seconds=spread_seconds)
    assert count_requests(cluster, "amplitude/") <= max_request_count
    await assert_all_are_recorded(cluster)


@run_on_cluster
async def test_lasting_violations_share_the_write_of_their_outside_cause(cluster):
    reporters, sender, experiment = await start_push(cluster)
    await send_reports(reporters)
    await sender.release_lease(experiment, None, pulses=(), void_reason=VoidReason.GUARDRAIL)
    for _ in range(5):
        await asyncio.sleep(TRIAL_SECONDS - 1)
        await send_reports(reporters)
    assert count_requests(cluster, "amplitude/") <= 80 and count_requests(cluster, "lease/") <= 40
    await assert_all_are_recorded(cluster)
    assert all(x.has_outside_cause for x in await read_violations(cluster))


@pytest.mark.parametrize("fault", ["restart", "node_loss"])
@run_on_cluster
async def test_unsaved_reports_share_their_files_and_outlast_their_node(cluster, fault):
    reporters, _, _ = await start_push(cluster)
    set_store_full(cluster, True)
    await send_reports(reporters, spread_seconds=1)
    assert all(0 < len(storage.load_values()) <= 8 for storage in cluster.storages.values())
    if fault == "node_loss":
        await cluster.crash_nodes(0)
        set_store_full(cluster, False)
    else:
        await cluster.crash_nodes()
        await cluster.start_nodes()
    await asyncio.sleep(3)
    await assert_all_are_recorded(cluster)
    assert not any(cluster.storages[index].load_values() for index in cluster.nodes)


def count_calls(monkeypatch, method_name):
    calls, method = [], getattr(amplitudes.Amplitudes, method_name)
    monkeypatch.setattr(amplitudes.Amplitudes, method_name, lambda *x: calls.append(x) or method(*x))
    return calls


@run_on_cluster
async def test_one_report_of_each_worker_retries_on_a_full_store(cluster, monkeypatch):
    reporters, _, _ = await start_push(cluster)
    set_store_full(cluster, True)
    await send_reports(reporters)
    calls = count_calls(monkeypatch, "record_violation")
    await asyncio.sleep(10)
    assert 0 < len(calls) <= 3 * 4 * 10
    set_store_full(cluster, False)
    await asyncio.sleep(1)
    await assert_all_are_recorded(cluster)


@run_on_cluster
async def test_checks_for_an_outside_cause_do_not_accumulate_on_a_full_store(cluster, monkeypatch):
    (reporter, *_), sender, experiment = await start_push(cluster)
    await send_reports([reporter])
    await sender.release_lease(experiment, None, pulses=(), void_reason=VoidReason.GUARDRAIL)
    set_store_full(cluster, True)
    for _ in range(10):
        await asyncio.sleep(TRIAL_SECONDS - 1)
        await send_reports([reporter])
    calls = count_calls(monkeypatch, "record_outside_cause")
    await asyncio.sleep(10)
    assert 0 < len(calls) <= 6


@run_on_cluster
async def test_file_with_one_report_of_an_earlier_release_is_resumed(cluster):
    _, _, experiment = await start_push(cluster)
    values = amplitudes.compute_push_values(cluster.nodes[0].fleets.topology.loops["a"], 1.0)
    suspect = SuspectPush(experiment.id, "a", 1.0, values, experiment.start, experiment.end)
    await cluster.crash_nodes(0)
    report = ViolationReport(REPORTER_IDS[0], experiment.start, (suspect,))
    await cluster.storages[0].save_value("0123abcd.violation", Codec(ViolationReport).encode(report))
    cluster.start_node(0)
    await asyncio.sleep(3)
    assert await read_amplitudes(cluster.nodes[2]) == {"a": 0.5}
    assert not cluster.storages[0].load_values()


@run_on_cluster
async def test_reports_that_new_sessions_repeat_write_nothing_and_do_not_undo_a_reset(cluster):
    reporters, _, _ = await start_push(cluster)
    await send_reports(reporters)
    await cluster.nodes[0].amplitudes.reset_amplitude("a", "operator", "")
    for reporter in reporters:
        reporter.connection.close()
    reporters = await connect_reporters(cluster, node_offset=1)
    clear_requests(cluster)
    await send_reports(reporters, replace(VIOLATION, age_seconds=2.0))
    assert 0 < count_requests(cluster, "amplitude/") <= 10
    assert await read_amplitudes(cluster.nodes[2]) == {}


@run_on_cluster
async def test_sender_with_a_dwell_time_gets_few_revocations(cluster):
    reporters, sender, _ = await start_push(cluster, min_dwell_seconds=60)
    await send_reports(reporters)
    assert 0 < len(sender.list_messages(RevokeLease)) <= 5


@run_on_cluster
async def test_sender_with_a_dwell_time_learns_of_a_violation_that_closely_follows_another_alarm(cluster):
    reporters, sender, _ = await start_push(cluster, min_dwell_seconds=60)
    reporters[0].send_message(replace(VIOLATION, value=math.nan))
    await send_reports(reporters[1:2])
    assert sender.list_messages(RevokeLease)[-1].reason is VoidReason.GUARDRAIL


@run_on_cluster
async def test_releases_of_unstarted_experiments_share_requests_and_delay_no_other(cluster):
    parameters = build_fleet().loops[0].parameters
    await cluster.start_fleet(build_fleet(*(Loop(x, ("r3",), (), parameters) for x in REPORTER_IDS)))
    agents, sender = await connect_reporters(cluster), await cluster.connect_agent(0, "a")
    pushed, *unstarted = await cluster.save_round("a", *REPORTER_IDS, delay=5)
    grant = await sender.acquire_lease(pushed)
    clear_requests(cluster)
    for agent, experiment in zip(agents, unstarted, strict=True):
        agent.send_message(ReleaseLease(experiment.id, None, void_reason=VoidReason.EMERGENCY_STOP))
    sender.send_message(ReleaseLease(pushed.id, grant.token, void_reason=VoidReason.EMERGENCY_STOP))
    await asyncio.sleep(0.011)  # One request.
    assert sender.list_messages(LeaseClosed)
    await asyncio.sleep(1)
    assert count_requests(cluster, "lease/") <= 13
    assert {(await cluster.read_lease(x)).state for x in unstarted} == {LeaseState.CANCELLED}


@run_on_cluster
async def test_record_of_too_many_reporters_fits_a_transaction_and_is_never_lifted(cluster):
    await cluster.start_fleet()
    node, rng = cluster.nodes[0], random.Random(0)
    sender = node.fleets.topology.loops["a"]
    reporter_ids = [rng.randbytes(64).hex() for _ in range(3 * amplitudes.MAX_VIOLATION_COUNT)]
    await asyncio.gather(
        *(node.amplitudes.record_violation(sender, 1.0, x, (), ViolationOnset(x, 0, 1)) for x in reporter_ids)
    )
    assert len(await read_violations(cluster)) == amplitudes.MAX_VIOLATION_COUNT + 1
    await asyncio.gather(*(node.amplitudes.record_outside_cause("a", x) for x in reporter_ids))
    await node.amplitudes.restore_amplitudes(node.fleets.topology, [])
    assert [x.reporter for x in await read_violations(cluster)] == [amplitudes.FURTHER_REPORTERS]


def test_compressed_record_with_a_changed_byte_is_refused():
    codec, names = CompressingCodec(list[str]), REPORTER_IDS * 2
    data = codec.encode(names)
    assert codec.decode(data) == names and len(data) < len(Codec(list[str]).encode(names)) / 4
    with pytest.raises(StoredFormatError):
        codec.decode(data[:50] + bytes([data[50] ^ 1]) + data[51:])


@run_on_cluster
async def test_confirmations_of_a_stop_share_their_keys(cluster):
    parameters = build_fleet().loops[0].parameters
    fleet = build_fleet(*(replace(MONITOR, id=x, parameters=parameters) for x in REPORTER_IDS))
    await cluster.start_fleet(fleet)
    await connect_reporters(cluster)
    await cluster.nodes[0].stops.create_stop(None, "", "operator", "stop")
    await cluster.store.commit([], [Put(f"{CONFIRMED_PREFIX}stop/a", b"")])  # As release 0.4.0 saved it.
    await asyncio.sleep(0.2)
    assert (await cluster.nodes[1].stops.read_statuses())[0].unconfirmed_loops == ["b", "c", "d"]
    assert len((await cluster.store.get_range(CONFIRMED_PREFIX)).entries) <= 7


@run_on_cluster
async def test_agents_that_missed_the_release_of_a_stop_share_its_read(cluster):
    await cluster.start_fleet(build_storm_fleet())
    await cluster.nodes[0].stops.create_stop(None, "", "operator", "stop")
    await cluster.nodes[0].stops.clear_stop("stop", "operator")
    await asyncio.sleep(1)
    clear_requests(cluster)
    agents = await connect_reporters(cluster, stop_ids=("stop",))
    assert all(agent.list_messages(StopState)[-1].stop_ids == () for agent in agents)
    assert count_requests(cluster, "stop-cleared/") <= 6
