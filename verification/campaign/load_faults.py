"""The faults of tuners and actuators. Each takes a tuner process index, and returns after the repair."""

import asyncio
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial

from verification.campaign.injector import RecordingInjector
from verification.plant_connection import connect_to_plant

RETEST_PAIR_COUNT = 100


async def pause_tuners(injector: RecordingInjector, index: int) -> None:
    """Pause a process of senders and receivers past their leases."""
    host = injector.tuner_hosts.get_host(index)
    lease_seconds = injector.scenario.settings.lease_seconds / injector.deployment.speed
    async with injector.record_fault(host.process.suspend, loops=host.loops, extra_seconds=lease_seconds):
        host.process.resume()


async def kill_tuners(injector: RecordingInjector, index: int) -> None:
    host = injector.tuner_hosts.get_host(index)
    command = host.process.cmdline()
    async with injector.record_fault(host.process.kill, loops=host.loops):
        injector.deployment.start_process(host.name, command)
        await injector.wait_for_agents()


async def replace_tuners(injector: RecordingInjector, index: int) -> None:
    """Kill a tuner process, and restart it without its agents' state."""
    host = injector.tuner_hosts.get_host(index)
    name, command = injector.tuner_hosts.prepare_copy(host)
    async with injector.record_fault(host.process.kill, loops=host.loops):
        injector.deployment.start_process(name, command)
        injector.tuner_hosts.replace_host(host, name)
        await injector.wait_for_agents()
    await _release_quarantines(injector, host.loops)


async def duplicate_tuners(injector: RecordingInjector, index: int) -> None:
    """A rolling deploy: start a second process for the same loops, and kill the first one later."""
    host = injector.tuner_hosts.get_host(index)
    name, command = injector.tuner_hosts.prepare_copy(host)
    start_copy = partial(injector.deployment.start_process, name, command)
    async with injector.record_fault(start_copy, overwritten_loops=host.loops):
        host.process.kill()
        injector.tuner_hosts.replace_host(host, name)
    await _release_quarantines(injector, host.loops)


async def _release_quarantines(injector: RecordingInjector, loops: list[str]) -> None:
    """Act as the operator for the leases that died with the previous process of `loops`."""
    await asyncio.sleep(2 * injector.scenario.settings.lease_seconds / injector.deployment.speed)
    request = await injector.send_command(0, "GET /v1/quarantines")
    for loop in {row["loop"] for row in request}.intersection(loops):
        await injector.send_command(
            0, "POST /v1/quarantines/release", loop=loop, reason="its process is dead"
        )


async def overwrite_actuators(injector: RecordingInjector, index: int) -> None:
    """Reset the actuators that can be read back once a trial, alternately to `neutral` and to `low`."""
    deployment, is_repaired = injector.deployment, threading.Event()
    tuners = injector.tuner_hosts.get_host(index).settings["tuners"]
    loops = [tuner["loop"] for tuner in tuners if tuner["has_readback"] and tuner["loop"].get("parameters")]
    writes = {
        loop["id"]: {name: levels[("neutral", "low")[i % 2]] for name, levels in loop["parameters"].items()}
        for i, loop in enumerate(loops)
    }

    def write_until_repaired() -> None:
        with connect_to_plant(deployment.plant_address) as call_plant:
            while not is_repaired.wait(injector.scenario.settings.trial_seconds / deployment.speed):
                call_plant("WriteTrials", list(writes.items()))

    writers: list[Future[None]] = []
    with ThreadPoolExecutor() as executor:
        try:
            async with injector.record_fault(
                lambda: writers.append(executor.submit(write_until_repaired)), overwritten_loops=list(writes)
            ):
                is_repaired.set()
                await asyncio.wrap_future(writers[0])
        finally:
            is_repaired.set()


async def retest_pairs(injector: RecordingInjector, node: int) -> None:
    """Not a fault: it gives pairs a second version, which a stale read could revert."""
    await injector.wait_for_status(lambda status: status["sweep"]["progress"]["uncoupled_count"] > 0)
    page = await injector.wait_for_result(
        node, "GET /v1/verdicts", lambda page: bool(page["items"]), limit=RETEST_PAIR_COUNT
    )
    pairs = [[row["sender"], row["receiver"]] for row in page["items"]]
    await injector.send_command(node, "POST /v1/sweeps/retest", pairs=pairs)


LOAD_FAULTS: dict[str, Callable[[RecordingInjector, int], Awaitable[None]]] = {
    "pause-tuners": pause_tuners,
    "kill-tuners": kill_tuners,
    "replace-tuners": replace_tuners,
    "duplicate-tuners": duplicate_tuners,
    "second-writer": overwrite_actuators,
    "retest": retest_pairs,
}
