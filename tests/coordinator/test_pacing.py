import asyncio
from types import SimpleNamespace

import pytest

from tests.agent.harness import use_virtual_time
from vantra.coordinator.analysis.pacing import MAX_THROTTLE_SECONDS, AnalysisPacer, AnalysisThrottle
from vantra.coordinator.statistics import LEASE_GRANT, Statistics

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
    pacer = AnalysisPacer(clock, BATCH_SIZE, started_at + round_seconds, rest_seconds, event, Statistics())
    if is_closed:
        event.set()

    async def measure_delay():
        await pacer.wait_for_turn()
        return clock.get_time() - started_at

    delays = await asyncio.gather(*(measure_delay() for _ in range(3 * BATCH_SIZE)))
    assert delays == pytest.approx(sorted(expected_delays * BATCH_SIZE), abs=1e-3)


@pytest.mark.parametrize(("grant_seconds", "expected_delay"), [(0.02, 1.5), (0.2, 10.0)])
@use_virtual_time
async def test_analyses_wait_for_the_end_of_the_round_while_grants_are_slow(grant_seconds, expected_delay):
    clock, statistics = SimpleNamespace(speed=1.0, get_time=asyncio.get_running_loop().time), Statistics()
    started_at = clock.get_time()
    pacer = AnalysisPacer(clock, BATCH_SIZE, started_at + 10, 0, asyncio.Event(), statistics)
    waiting = asyncio.create_task(pacer.wait_for_turn())
    while not waiting.done():
        statistics.record_latency(LEASE_GRANT, grant_seconds)
        await asyncio.wait([waiting], timeout=0.1)
    assert clock.get_time() - started_at == pytest.approx(expected_delay, abs=1e-3)


@pytest.mark.parametrize(
    ("critical_grant_count", "idle_seconds", "expected_seconds"),
    [(0, 0, 0), (2, 0, 0.1), (100, 0, MAX_THROTTLE_SECONDS), (100, 30, 0)],
)
@use_virtual_time
async def test_throttle_follows_recent_critical_grants(critical_grant_count, idle_seconds, expected_seconds):
    statistics, get_time = Statistics(), asyncio.get_running_loop().time
    throttle = AnalysisThrottle(statistics)
    await throttle.wait_for_turn()
    statistics.critical_grant_count = critical_grant_count
    await asyncio.sleep(idle_seconds)
    started_at = get_time()
    await throttle.wait_for_turn()
    assert get_time() - started_at == pytest.approx(expected_seconds)
    await asyncio.gather(*(throttle.wait_for_turn() for _ in range(1000)))
    started_at = get_time()
    await throttle.wait_for_turn()
    assert get_time() == started_at
