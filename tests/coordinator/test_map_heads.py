"""The rate and the delay of the shared reads of the map's heads."""

import asyncio
from itertools import pairwise

import pytest

from tests.agent.harness import use_virtual_time
from vantra.coordinator.maps.heads import BACKLOG_INTERVAL_SECONDS, MIN_INTERVAL_SECONDS, HeadReader
from vantra.store.memory import MemoryStore

TOLERANCE_SECONDS = 1e-6


@pytest.mark.parametrize(
    ("has_backlog", "interval_seconds"), [(False, MIN_INTERVAL_SECONDS), (True, BACKLOG_INTERVAL_SECONDS)]
)
@use_virtual_time
async def test_requests_are_evenly_spaced_so_a_read_waits_at_most_one_interval(has_backlog, interval_seconds):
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
    task = asyncio.create_task(reader.run(lambda: has_backlog))
    latencies = await asyncio.gather(*(measure_read(index * interval_seconds / 7) for index in range(50)))
    task.cancel()
    assert max(latencies) <= interval_seconds + TOLERANCE_SECONDS
    assert min(b - a for a, b in pairwise(request_times)) >= interval_seconds - TOLERANCE_SECONDS
