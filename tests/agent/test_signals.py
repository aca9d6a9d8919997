"""A signal that ends the process ends its push first."""

import asyncio
import signal
import sys

import pytest

from tests.agent.harness import HIGH, wait_until
from vantra.protocol.messages import Availability, Hello, ReleaseLease

SYNCHRONOUS_TUNER = """
import time, optuna_tuner
with optuna_tuner.create_agent():
    time.sleep(1000)
"""
ASYNCHRONOUS_TUNER = """
import asyncio, vantra
from optuna_tuner import request_plant

async def run_agent():
    async with vantra.AsyncAgent(
        "cooling-7", apply=lambda x: request_plant("parameters", x), read=lambda: request_plant("channels")
    ):
        await asyncio.sleep(1000)

asyncio.run(run_agent())
"""


@pytest.mark.parametrize(
    ("script", "signal_number"),
    [(SYNCHRONOUS_TUNER, signal.SIGHUP), (ASYNCHRONOUS_TUNER, signal.SIGUSR1)],
    ids=["sync", "async"],
)
async def test_repeated_signal_ends_the_push_and_then_the_process(live, script, signal_number):
    # The tests may run under nohup, which ignores SIGHUP.
    prelude = f"import signal; signal.signal({signal_number:d}, signal.SIG_DFL)"
    tuner = await live.start_process(sys.executable, "-c", prelude + script)
    await live.start_push(HIGH)
    tuner.send_signal(signal_number)
    tuner.send_signal(signal_number)
    assert await tuner.wait() == -signal_number
    assert live.get_value() != HIGH
    assert live.service.list_messages(ReleaseLease)[-1].token == len(live.service.tokens)


async def test_signals_that_the_application_handles_are_left_alone(live):
    prelude = "import faulthandler, signal; faulthandler.register(signal.SIGUSR1)\n"
    prelude += "signal.signal(signal.SIGHUP, lambda *_: print('reloaded', flush=True))"
    tuner = await live.start_process(sys.executable, "-c", prelude + SYNCHRONOUS_TUNER)
    await wait_until(lambda: live.service.list_messages(Availability))
    tuner.send_signal(signal.SIGUSR1)
    await asyncio.sleep(0.5)
    tuner.send_signal(signal.SIGHUP)
    assert await tuner.stdout.readline() == b"reloaded\n"


async def test_signal_that_another_thread_receives_ends_the_process(live):
    """The kernel may choose any thread, and does so if the main thread already has a signal pending."""
    script = """
import signal, threading, time, optuna_tuner
with optuna_tuner.create_agent():
    threading.Timer(0.5, signal.raise_signal, [signal.SIGTERM]).start()
    time.sleep(1000)
"""
    tuner = await live.start_process(sys.executable, "-c", script)
    await wait_until(lambda: live.service.list_messages(Hello))
    async with asyncio.timeout(15):
        assert await tuner.wait() == -signal.SIGTERM


async def test_signal_with_a_temporary_handler_does_not_end_the_process(live):
    script = """
import signal, sys, time, optuna_tuner
with optuna_tuner.create_agent():
    sys.setswitchinterval(1)  # No other thread runs until the handler is restored.
    for _ in range(10):
        calls = []
        previous_handler = signal.signal(signal.SIGALRM, lambda *arguments: calls.append(arguments))
        signal.setitimer(signal.ITIMER_REAL, 0.01)
        while not calls:
            pass
        signal.signal(signal.SIGALRM, previous_handler)
        time.sleep(0.05)
"""
    tuner = await live.start_process(sys.executable, "-c", script)
    assert await tuner.wait() == 0


async def test_signal_to_a_child_that_is_still_forking_ends_only_the_child(live):
    script = """
import os, signal, time
os.register_at_fork(after_in_child=lambda: time.sleep(0.1))  # It precedes the agent's hooks.
import optuna_tuner
with optuna_tuner.create_agent():
    for _ in range(5):
        if not (pid := os.fork()):
            time.sleep(5)
            os._exit(0)
        os.kill(pid, signal.SIGTERM)
        assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == -signal.SIGTERM
    assert not signal.pthread_sigmask(signal.SIG_BLOCK, [])
"""
    tuner = await live.start_process(sys.executable, "-c", script)
    assert await tuner.wait() == 0
