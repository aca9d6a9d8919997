"""A sweep waits a day for a loop that refuses its holds."""

import asyncio

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_loop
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
