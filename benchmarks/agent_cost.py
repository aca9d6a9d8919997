"""CPU cost of the agent, and the latency of a durable marker. Run: python -m benchmarks.agent_cost"""

import asyncio
import statistics
import tempfile
import time

from tests.agent.harness import LOOP, SETTINGS, Plant, sleep_until, start_harness
from vantra.agent.file_storage import FileMarkerStorage
from vantra.agent.marker import Marker
from vantra.simulation.virtual.event_loop import VirtualEventLoop

HOLD_COUNT = 300
TRIALS_PER_HOLD = 110
REPEAT_COUNT = 5


async def read_asynchronously():
    return {"temperature": 20.0}


async def measure_holds(experiment_count=0, has_readback=False, **options):
    """Return the CPU seconds per held trial, including the event loop and the scripted service."""
    plant = Plant()
    harness = await start_harness(
        plant=plant, read_parameters=plant.read_parameters if has_readback else None, **options
    )
    started_at = time.process_time()
    for round_id in range(1, HOLD_COUNT + 1):
        start = 3000 * round_id
        pulse_lists = [[(start + 100, start + 145), (start + 190, start + 235)]] * experiment_count
        harness.service.assign_round(
            *pulse_lists, round_id=round_id, hold=(start, start + 15 * TRIALS_PER_HOLD)
        )
        await sleep_until(start + 2000)
        assert len(harness.service.list_observations()[0].times) == TRIALS_PER_HOLD
        assert harness.service.list_void_reasons() == [None] * experiment_count
        harness.service.received.clear()
    return (time.process_time() - started_at) / (HOLD_COUNT * TRIALS_PER_HOLD)


async def measure_unheld_trials(trial_count=100_000):
    harness = await start_harness()
    started_at = time.process_time()
    for _ in range(trial_count):
        async with harness.agent.trial():
            pass
    return (time.process_time() - started_at) / trial_count


async def measure_marker_saves(save_count=100):
    with tempfile.TemporaryDirectory() as directory:
        storage = FileMarkerStorage(LOOP.id, directory)
        started_at = time.perf_counter()
        for _ in range(save_count):
            await storage.save_marker(Marker(LOOP, SETTINGS, ("incarnation",)))
        return (time.perf_counter() - started_at) / save_count


if __name__ == "__main__":
    cases = {
        "unheld trial": lambda: VirtualEventLoop().run_main(measure_unheld_trials()),
        "held trial": lambda: VirtualEventLoop().run_main(measure_holds()),
        "held trial, one experiment per hold": lambda: VirtualEventLoop().run_main(measure_holds(1)),
        "held trial, coroutine read": lambda: VirtualEventLoop().run_main(
            measure_holds(read=read_asynchronously)
        ),
        "held trial, read back": lambda: VirtualEventLoop().run_main(measure_holds(has_readback=True)),
        "marker save (elapsed)": lambda: asyncio.run(measure_marker_saves()),
    }
    for name, measure in cases.items():
        results = [measure() * 1e6 for _ in range(REPEAT_COUNT)]
        print(f"{name:<38}{statistics.median(results):8.1f} us ({min(results):.1f} to {max(results):.1f})")
