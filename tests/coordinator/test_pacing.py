import asyncio
from types import SimpleNamespace

import pytest

from tests.agent.harness import use_virtual_time
from vantra.coordinator.analysis.pacing import AnalysisPacer

BATCH_SIZE = 4


@pytest.mark.parametrize(
    ("round_seconds", "rest_seconds", "is_closed", "expected_delays"),
    [
        pytest.param(0, 12, False, [1, 2, 3], id="spread_until_due"),
        pytest.param(0, 900, False, [1.5, 3, 4.5], id="bounded_pause"),
        pytest.param(2, 0, False, [1.5, 2, 2], id="slow_until_the_round_ends"),
        pytest.param(-10, 12, False, [0, 0, 0], id="overdue"),
        pytest.param(100, 900, True, [0, 0, 0], id="cancelled"),
    ],
)
@use_virtual_time
async def test_batch_delays(round_seconds, rest_seconds, is_closed, expected_delays):
    clock, event = SimpleNamespace(speed=1.0, get_time=asyncio.get_running_loop().time), asyncio.Event()
    started_at = clock.get_time()
    pacer = AnalysisPacer(clock, BATCH_SIZE, started_at + round_seconds, rest_seconds, event)
    if is_closed:
        event.set()

    async def measure_delay():
        await pacer.wait_for_turn()
        return clock.get_time() - started_at

    delays = await asyncio.gather(*(measure_delay() for _ in range(3 * BATCH_SIZE)))
    assert delays == pytest.approx(sorted(expected_delays * BATCH_SIZE), abs=1e-3)
