"""A sweep waits a day for a loop that refuses its holds, but not for one that only interrupts them."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_loop
from tests.coordinator.test_agent_reports import set_agent_options
from vantra.protocol.verdicts import UndecidedReason


async def abort_holds(harness, loop_id):
    while True:
        await asyncio.sleep(15)
        if harness.loops[loop_id].agent.is_held:
            harness.loops[loop_id].agent.abort_experiment()


def test_wait_for_a_vetoing_loop_does_not_grow_with_the_trial_length():
    settings = {"trial_seconds": 250.0, "lease_seconds": 2000.0, "max_hold_seconds": 15_000.0}
    harness = SweepHarness([*map(build_loop, "ab")], min_rest_seconds=1000.0, **settings)

    @harness.run_script
    async def run_test():
        harness.loops["b"].process.start_task(abort_holds(harness, "b"))
        sweep = await harness.finish_sweep()
        assert DAY <= sweep.finished_at - sweep.started_at <= DAY + 6 * HOUR
        assert await harness.read_reasons() == dict.fromkeys(["ab", "ba"], UndecidedReason.OWNER_VETO)


@pytest.mark.parametrize(
    ("period_trials", "own_gain"),
    [
        *((x, 300.0) for x in (30, 50, 70)),
        pytest.param(
            50,
            0.0,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="veto_blocks_slow_channel"),
        ),
    ],
)
def test_periodic_veto_delays_no_clearance_by_a_backoff(monkeypatch, period_trials, own_gain):
    def can_participate():
        return (asyncio.get_running_loop().time() / 15 + 10) % period_trials >= 2

    set_agent_options(monkeypatch, "a", can_participate=can_participate)
    harness = SweepHarness([*map(build_loop, "ac")], own_gain=own_gain, min_rest_seconds=75.0)

    @harness.run_script
    async def run_test():
        sweep = await harness.finish_sweep()
        await harness.assert_complete_map()
        assert sweep.finished_at - sweep.started_at < 4 * HOUR
