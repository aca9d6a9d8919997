"""The rate and the delay of the shared reads of the map's heads."""

import asyncio
from itertools import pairwise

from tests.agent.harness import use_virtual_time
from vantra.coordinator.maps.heads import MIN_INTERVAL_SECONDS, HeadReader
from vantra.store.memory import MemoryStore

TOLERANCE_SECONDS = 1e-6


@use_virtual_time
async def test_requests_are_evenly_spaced_so_a_read_waits_at_most_one_interval():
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
    latencies = await asyncio.gather(*(measure_read(index * MIN_INTERVAL_SECONDS / 7) for index in range(50)))
    task.cancel()
    assert max(latencies) <= MIN_INTERVAL_SECONDS + TOLERANCE_SECONDS
    assert min(b - a for a, b in pairwise(request_times)) >= MIN_INTERVAL_SECONDS - TOLERANCE_SECONDS
