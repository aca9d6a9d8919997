"""The rate and the delay of the shared reads of the map's heads."""

import asyncio
import random
from itertools import pairwise

from tests.agent.harness import use_virtual_time
from vantra.coordinator.maps.heads import BURST_REQUEST_COUNT, MIN_INTERVAL_SECONDS, HeadReader
from vantra.store.memory import MemoryStore

TOLERANCE_SECONDS = 1e-6


async def measure_reads(delays):
    """Return the latencies of reads that start after `delays`, and the times of the store's requests."""
    get_time, request_times = asyncio.get_running_loop().time, []

    class RecordingStore(MemoryStore):
        async def get_many(self, keys):
            request_times.append(get_time())
            return await super().get_many(keys)

    async def measure_read(delay_seconds):
        await asyncio.sleep(delay_seconds)
        started_at = get_time()
        await reader.read_heads()
        return get_time() - started_at

    reader = HeadReader(RecordingStore())
    task = asyncio.create_task(reader.run())
    latencies = await asyncio.gather(*map(measure_read, delays))
    task.cancel()
    return latencies, request_times


@use_virtual_time
async def test_reads_below_the_rate_limit_do_not_wait():
    rng = random.Random(1)
    latencies, _ = await measure_reads(rng.uniform(0, 2000 * MIN_INTERVAL_SECONDS) for _ in range(1000))
    assert max(latencies) <= TOLERANCE_SECONDS


@use_virtual_time
async def test_requests_after_a_burst_are_evenly_spaced_so_a_read_waits_at_most_one_interval():
    latencies, request_times = await measure_reads(index * MIN_INTERVAL_SECONDS / 7 for index in range(700))
    for index, time in enumerate(request_times):
        assert (
            time - request_times[0]
            >= (index - BURST_REQUEST_COUNT) * MIN_INTERVAL_SECONDS - TOLERANCE_SECONDS
        )
    request_times = request_times[2 * BURST_REQUEST_COUNT :]
    assert max(latencies) <= MIN_INTERVAL_SECONDS + TOLERANCE_SECONDS
    assert min(b - a for a, b in pairwise(request_times)) >= MIN_INTERVAL_SECONDS - TOLERANCE_SECONDS
