"""A6 and L16: no push outlives a shutdown, and no child process outlives the agent's lock."""

import os
import signal
import sys

import pytest
from msgspec.structs import replace

from tests.agent.harness import HIGH, LOOP, NEUTRAL, TUNED, wait_until
from vantra import Agent
from vantra.agent.file_storage import FileMarkerStorage
from vantra.fleet.model import Parameter
from vantra.protocol.messages import Availability, ReleaseLease

PRELUDE = """
import asyncio, os, signal, time, vantra
from optuna_tuner import request_plant

signal.signal(signal.SIGINT, signal.default_int_handler)
request_plant("parameters", {"setpoint": 17})
OPTIONS = {
    "apply": lambda values: request_plant("parameters", values),
    "read": lambda: request_plant("channels"),
    "read_parameters": lambda: request_plant("parameters"),
}
"""
SYNCHRONOUS_TUNER = """
with vantra.Agent("cooling-7", **OPTIONS):
    time.sleep(1000)
"""
RECORDING_TUNER = """
def write_parameters(values):
    request_plant("parameters", values)
    agent.record_parameters(values)

with vantra.Agent("cooling-7", **OPTIONS | {"apply": write_parameters}) as agent:
    time.sleep(1000)
"""
TWO_ASYNCHRONOUS_TUNERS = """
async def run_tuner(agent):
    async with agent:
        while True:
            async with agent.trial():
                await asyncio.sleep(0.1)

async def run_tuners():
    offline_agent = vantra.AsyncAgent("batch-2", read=dict, connector=OfflineConnector())
    await asyncio.gather(run_tuner(vantra.AsyncAgent("cooling-7", **OPTIONS)), run_tuner(offline_agent))

class OfflineConnector:
    async def connect(self):
        await asyncio.Future()

    async def close(self):
        pass

asyncio.run(run_tuners())
"""
FORKING_TUNER = """
with vantra.Agent("cooling-7", **OPTIONS):
    if os.fork() == 0:
        print("forked", flush=True)
    time.sleep(1000)
"""
# The kernel may deliver a process's signal to any thread. This selects one that is not the main thread.
WORKER_INTERRUPT_TUNER = """
import threading

def interrupt_worker():
    time.sleep(0.5)
    signal.raise_signal(signal.SIGINT)

with vantra.Agent("cooling-7", **OPTIONS):
    threading.Thread(target=interrupt_worker).start()
    print("started", flush=True)
    time.sleep(1000)
"""


async def check_shutdown(live, script, *signal_numbers):
    parameters = {"setpoint": Parameter(16, NEUTRAL, HIGH, max_slew_rate=2)}
    live.fleet = replace(live.fleet, loops=(replace(live.fleet.loops[0], parameters=parameters),))
    tuner = await live.start_process(sys.executable, "-c", PRELUDE + script)
    await live.start_push(HIGH)
    for signal_number in signal_numbers:
        value = live.get_value()
        tuner.send_signal(signal_number)
        await wait_until(lambda value=value: live.get_value() != value or tuner.returncode is not None)
    await tuner.wait()
    assert live.get_value() == TUNED
    assert len(live.service.tokens) in [x.token for x in live.service.list_messages(ReleaseLease)]


async def test_sigterm_ends_the_push_of_a_process_with_two_agents(live):
    await check_shutdown(live, TWO_ASYNCHRONOUS_TUNERS, signal.SIGTERM)


@pytest.mark.parametrize("script", [SYNCHRONOUS_TUNER, TWO_ASYNCHRONOUS_TUNERS], ids=["sync", "async"])
async def test_second_interrupt_does_not_abandon_the_ramp_back(live, script):
    await check_shutdown(live, script, signal.SIGINT, signal.SIGINT)


async def test_close_ends_the_push_if_apply_records_its_writes(live):
    await check_shutdown(live, RECORDING_TUNER, signal.SIGINT)


async def test_interrupt_that_another_thread_receives_wakes_the_main_thread(live):
    tuner = await live.start_process(sys.executable, "-c", PRELUDE + WORKER_INTERRUPT_TUNER)
    assert await tuner.stdout.readline() == b"started\n"
    await wait_until(lambda: tuner.returncode is not None)
    assert tuner.returncode == -signal.SIGINT


async def test_agent_that_is_not_running_accepts_the_reports_of_apply(live):
    """The watchdog calls the `apply` of an agent that is never started."""
    agent = Agent(LOOP.id, read=dict)
    for report_values in (agent.record_parameters, agent.announce_parameters, agent.set_hold_parameters):
        report_values({"setpoint": TUNED})
        with pytest.raises(ValueError, match="finite"):
            report_values({"setpoint": None})


async def test_forked_child_neither_keeps_nor_releases_the_lock(live):
    tuner = await live.start_process(sys.executable, "-c", PRELUDE + FORKING_TUNER)
    try:
        assert await tuner.stdout.readline() == b"forked\n"
        await wait_until(lambda: live.service.list_messages(Availability))
        storage = FileMarkerStorage(LOOP.id)
        assert storage.is_locked()
        tuner.kill()
        await wait_until(lambda: tuner.returncode is not None)
        assert not storage.is_locked()
    finally:
        os.killpg(tuner.pid, signal.SIGKILL)
