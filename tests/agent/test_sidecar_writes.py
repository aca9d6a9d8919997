"""A17: writes of the sidecar that may take effect after it has given up on them."""

import asyncio
import contextlib
import os
import signal
import sys
import time

import aiohttp
import pytest

from tests.agent.harness import wait_until
from tests.agent.sidecar_harness import write_configuration
from vantra import Actuation, DatedReading
from vantra.agent.sidecar import command_guard
from vantra.agent.sidecar.configuration import Target
from vantra.agent.sidecar.http_client import PlantError
from vantra.agent.sidecar.server import Sidecar
from vantra.agent.sidecar.sources import SourceReader
from vantra.agent.sidecar.targets import apply_actuation
from vantra.protocol.messages import Availability

WRITER = """
import asyncio, sys
from vantra import Actuation
from vantra.agent.sidecar.configuration import Target
from vantra.agent.sidecar.targets import apply_actuation

target = Target(command=tuple(sys.argv[2:]), timeout_seconds=float(sys.argv[1]))
asyncio.run(apply_actuation(target, ".", Actuation({})))
"""
# The subshell holds the FIFO open for as long as it lives.
COMMAND = '(echo started; sleep 20; echo applied) > "$0"'


@pytest.mark.parametrize(
    ("signal_number", "timeout_seconds", "wrapper"),
    [(signal.SIGKILL, 60, ()), (signal.SIGKILL, 60, ("timeout", "60")), (signal.SIGSTOP, 3, ())],
    ids=["killed", "own process group", "stopped"],
)
async def test_command_outlives_neither_the_sidecar_nor_its_timeout(
    live, signal_number, timeout_seconds, wrapper
):
    os.mkfifo(path := live.directory / "output")
    reader = await live.start_process("cat", path)
    command = (*wrapper, "sh", "-c", COMMAND, path)
    writer = await live.start_process(sys.executable, "-c", WRITER, str(timeout_seconds), *command)
    assert await reader.stdout.readline() == b"started\n"
    await asyncio.sleep(0.5)
    writer.send_signal(signal_number)
    assert await reader.stdout.read() == b""


async def test_hold_waits_until_the_failed_write_of_a_trial_is_resolved(live):
    command = ["sh", "-c", 'test "$0" != 5 && touch held', "{concurrency}"]
    sidecar = Sidecar(write_configuration(live, apply={"command": command}, max_apply_seconds=4))
    async with sidecar.serve_api() as url, aiohttp.ClientSession(url) as session:
        await wait_until(lambda: live.service.list_messages(Availability))
        headers = {"Authorization": f"Bearer {sidecar.api_key_path.read_text()}"}
        failed_at = time.monotonic()
        async with session.post(
            "/v1/trials", json={"parameters": {"concurrency": 5}}, headers=headers
        ) as reply:
            assert reply.status == 502
        live.service.assign_round(hold=(failed_at + 1, failed_at + 100))
        await wait_until((live.directory / "held").exists)
        assert time.monotonic() >= failed_at + 4


async def test_trial_returns_no_sample_from_before_its_start(live, monkeypatch):
    async def read_values(_reader):
        now = time.monotonic()
        return {"old": DatedReading(1, old_time, now), "new": DatedReading(2, new_time, now), "undated": 3}

    sidecar = Sidecar(write_configuration(live, read_parameters={}))
    monkeypatch.setattr(SourceReader, "read_values", read_values)
    async with sidecar.serve_api() as url, aiohttp.ClientSession(url) as session:
        session.headers["Authorization"] = f"Bearer {sidecar.api_key_path.read_text()}"
        old_time = time.monotonic()
        trial = await (await session.post("/v1/trials", json={"parameters": {"concurrency": 5}})).json()
        new_time = time.monotonic() + 1
        await asyncio.sleep(1)
        result = await (await session.post(f"/v1/trials/{trial['id']}/end")).json()
    assert result["readings"] == {"old": None, "new": 2, "undated": 3}


async def test_no_write_succeeds_while_a_command_that_cannot_be_killed_is_running(tmp_path, monkeypatch):
    """As with `sudo`, signals to the command are refused."""

    def refuse_signal(group_id, _signal_number):
        kill_group(group_id, 0)
        raise PermissionError

    kill_group = os.killpg
    monkeypatch.setattr(os, "killpg", refuse_signal)
    (guard_path := tmp_path / "guard.py").write_text("import sys; sys.stdin.read()")
    monkeypatch.setattr(command_guard, "__file__", str(guard_path))
    script = 'test "$0" = 1 || for i in $(seq 200); do test -e done || sleep 0.1; done; echo "$0" >> log'
    target = Target(command=("sh", "-c", script, "{cap}"), timeout_seconds=2)
    async with asyncio.timeout(15):
        with pytest.raises(PlantError, match="timeout_seconds"):
            await apply_actuation(target, tmp_path, Actuation({"cap": 9}))
    with pytest.raises(PlantError, match="still running"):
        await apply_actuation(target, tmp_path, Actuation({"cap": 1}))
    (tmp_path / "done").touch()
    await wait_until(lambda: "9" in (tmp_path / "log").read_text())
    async with asyncio.timeout(60):
        while True:  # Until the command has also exited.
            with contextlib.suppress(PlantError):
                await apply_actuation(target, tmp_path, Actuation({"cap": 1}))
                break
    assert (tmp_path / "log").read_text().split()[-1] == "1"
