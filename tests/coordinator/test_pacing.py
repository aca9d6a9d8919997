import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from tests.agent.harness import use_virtual_time
from vantra.coordinator.pacing import MAX_PAUSE_SECONDS, Pacer


@pytest.mark.parametrize(
    ("available_seconds", "is_urgent", "expected_counts"),
    [
        (3, False, {1: 4, 2: 4, 3: 4}),
        (1000, False, {MAX_PAUSE_SECONDS * index: 4 for index in (1, 2, 3)}),
        (-1, False, {0: 12}),
        (1000, True, {0: 12}),
    ],
)
@use_virtual_time
async def test_batches_are_spread_until_the_deadline(available_seconds, is_urgent, expected_counts):
    get_time = asyncio.get_running_loop().time
    pacer, started_at = Pacer(SimpleNamespace(speed=1.0, get_time=get_time), batch_size=4), get_time()
    event = asyncio.Event()
    if is_urgent:
        event.set()

    async def measure_delay():
        await pacer.wait_for_turn(started_at + available_seconds, event)
        return round(get_time() - started_at, 3)

    assert Counter(await asyncio.gather(*(measure_delay() for _ in range(12)))) == expected_counts
