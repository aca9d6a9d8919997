"""The synchronous agent, the Optuna adapter, the check and the watchdog on real sockets and processes."""

import asyncio
import json
import signal
import ssl
import subprocess
import sys
import time

import optuna
import psutil
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

import vantra
from tests.agent.harness import HIGH, wait_until
from vantra.agent.file_storage import FileMarkerStorage
from vantra.agent.integrations.optuna import wrap_objective
from vantra.cluster.certificates import create_authority, issue_node_certificate
from vantra.protocol.messages import (
    AGENT_PATH,
    Availability,
    ClockRequest,
    Hello,
    ReleaseLease,
    RoundReceived,
)

TARGET = "optuna_tuner:create_agent"


def test_importing_the_agent_loads_neither_numpy_nor_the_server():
    script = "import sys, vantra; vantra.Agent; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert "vantra.agent.machine" in modules
    assert not {"numpy", "aiohttp.web", "vantra.coordinator", "vantra.api", "vantra.store"} & set(modules)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"endpoints": "127.0.0.1:1"}, "https://HOST:PORT, got '127.0.0.1:1'"),
        ({"endpoints": ["http://node.invalid:1"]}, "https except on loopback"),
        ({"limits": {"setpoint": (22, 16)}}, r"limits\['setpoint'\].*\(22, 16\)"),
        ({"max_hold_seconds": -1}, "max_hold_seconds.*-1"),
        ({"credential": "two words"}, "credential must be"),
        ({"ca_file": "missing.pem"}, "ca_file='missing.pem'"),
        ({"apply": 5}, "apply must be callable, got 5"),
        ({"apply": asyncio.sleep}, "AsyncAgent"),
    ],
)
def test_constructor_names_an_invalid_argument(options, message):
    with pytest.raises((ValueError, TypeError), match=message):
        vantra.Agent("a", **{"endpoints": "http://127.0.0.1:1", "credential": "x", "read": dict, **options})


def test_file_storage_is_exclusive_and_treats_a_corrupt_marker_as_missing(tmp_path):
    first, second = FileMarkerStorage("../a", tmp_path), FileMarkerStorage("../a", tmp_path)
    first.acquire_lock()
    with pytest.raises(vantra.AgentRunningError):
        second.acquire_lock()
    assert second.is_locked()
    first.release_lock()
    assert not second.is_locked()
    assert first.marker_path.parent == tmp_path
    first.marker_path.write_bytes(b'{"loop": \xff')
    assert first.load_marker() is None


async def test_agent_leaves_a_node_that_stops_answering(live):
    async with vantra.AsyncAgent("cooling-7", read=dict):
        await wait_until(lambda: live.service.list_messages(Availability))
        first = live.service.connection
        first_address = first.transport.get_extra_info("sockname")
        first.transport.pause_reading()
        await wait_until(lambda: live.service.connection is not first)
        assert live.service.connection.transport.get_extra_info("sockname") != first_address
        first.transport.abort()


async def test_slow_handshake_is_hedged_but_not_abandoned(live):
    requests = []

    async def serve_slowly(request):
        requests.append(request)
        if len(requests) > 1:
            raise web.HTTPServiceUnavailable
        await wait_until(lambda: len(requests) > 1)
        return await live.serve_agent(request)

    endpoints = []
    for _ in range(2):
        application = web.Application()
        application.router.add_get(AGENT_PATH, serve_slowly)
        endpoints.append(await live.start_server(application))
    async with vantra.AsyncAgent("cooling-7", endpoints, read=dict) as agent:
        await wait_until(lambda: agent.is_connected)
    assert len({request.host for request in requests}) == len(requests) == 2


async def test_refused_credential_is_logged_and_never_raised_into_the_tuner(live, caplog):
    async with vantra.AsyncAgent("cooling-7", read=dict, credential="wrong") as agent, agent.trial():
        await wait_until(lambda: "the credential was refused" in caplog.text)
        assert not agent.is_connected


async def test_agent_trusts_only_the_authority_in_ca_file(live, tmp_path):
    authority = create_authority("trusted")
    node = issue_node_certificate(authority, "node-0", [])
    (tmp_path / "node.pem").write_bytes(node.certificate_pem + node.key_pem)
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(tmp_path / "node.pem")
    application = web.Application()
    application.router.add_get(AGENT_PATH, live.serve_agent)
    server = TestServer(application)
    await server.start_server(ssl=server_context)
    live.cleanup.push_async_callback(server.close)
    for key_pair, expected_status in [(authority, "ok"), (create_authority("other"), "error")]:
        (tmp_path / "ca.pem").write_bytes(key_pair.certificate_pem)
        agent = vantra.AsyncAgent(
            "cooling-7", f"https://127.0.0.1:{server.port}", read=dict, ca_file=tmp_path / "ca.pem"
        )
        assert (await agent.check_wiring())[0][:2] == (expected_status, "connection")


async def test_disturbed_measurement_never_enters_the_study(live):
    study, attempts, event_loop = optuna.create_study(), [], asyncio.get_running_loop()
    push_end = 0.0

    async def announce_push():
        nonlocal push_end
        push_end = time.monotonic() + 3
        live.service.assign_round(hold=None, neighbors=[(push_end - 100, push_end)])
        await wait_until(lambda: live.service.list_messages(RoundReceived))

    def measure_objective(trial):
        attempts.append(trial.suggest_float("setpoint", 16, 22))
        if is_first := len(attempts) == 1:
            asyncio.run_coroutine_threadsafe(announce_push(), event_loop).result()
        value = 100.0 if is_first or time.monotonic() < push_end else 1.0
        trial.report(value, step=0)
        time.sleep(0.1)
        return value

    agent = vantra.Agent("cooling-7", read=dict)
    await asyncio.to_thread(agent.start)
    try:
        await wait_until(lambda: live.service.list_messages(ClockRequest))
        await asyncio.to_thread(study.optimize, wrap_objective(agent, measure_objective), n_trials=2)
    finally:
        await asyncio.to_thread(agent.close)
    assert [(trial.value, trial.intermediate_values) for trial in study.trials] == [(1.0, {0: 1.0})] * 2
    assert len(attempts) > len(set(attempts)) == 2


async def test_check_passes_the_example_without_a_write(live):
    process = await live.start_command("check", TARGET, "--json")
    results = json.loads((await process.communicate())[0])
    assert process.returncode == 0
    assert {"connection", "channel supply_temp", "hold", "probe 1"} <= {
        result["subject"] for result in results
    }
    assert live.writes == []
    assert all(hello.is_watchdog for hello in live.service.list_messages(Hello))


async def test_check_reports_wrong_wiring(live):
    agent = vantra.AsyncAgent(
        "cooling-7", apply=pytest.fail, read=lambda: {"supply": 20}, limits={"setpoint": (16, 20)}
    )
    errors = {result.subject for result in await agent.check_wiring() if result.status == "error"}
    assert errors == {"channel supply_temp", "probe 0"}


async def test_interrupted_tuner_ends_its_push(live):
    tuner = await live.start_process(sys.executable, "optuna_tuner.py")
    await live.start_push(HIGH)
    tuner.send_signal(signal.SIGTERM)
    await tuner.wait()
    assert 16.5 <= live.get_value() <= 21.5
    assert live.service.list_messages(ReleaseLease)[-1].token == len(live.service.tokens)


async def test_watchdog_ends_the_push_of_a_stopped_tuner_and_proves_it_after_its_death(live):
    await live.start_command("watchdog", TARGET)
    tuner = await live.start_process(sys.executable, "optuna_tuner.py")
    await live.start_push(HIGH, seconds=4)
    tuner.send_signal(signal.SIGSTOP)
    await wait_until(lambda: psutil.Process(tuner.pid).status() == psutil.STATUS_STOPPED)
    assert live.get_value() == HIGH

    def list_proofs():
        return [release for release in live.service.list_messages(ReleaseLease) if release.incarnation]

    await wait_until(lambda: live.get_value() != HIGH)
    await asyncio.sleep(1.5)
    assert not list_proofs()
    tuner.kill()
    await wait_until(list_proofs)
    assert list_proofs()[0].token == len(live.service.tokens)
    assert 16.5 <= live.get_value() <= 21.5
