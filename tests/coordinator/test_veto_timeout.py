"""The day for which a sweep waits for a vetoing loop includes the rounds that retry it."""

import asyncio

from tests.fleet.changing_plant import HOUR, ChangingPlant, build_parameter


def test_long_retried_rounds_do_not_extend_the_wait_for_a_vetoing_loop():
    plant = ChangingPlant()
    settings = {"trial_seconds": 250, "lease_seconds": 2000, "max_hold_seconds": 15_000}
    plant.fleet["settings"] = settings | {"min_rest_seconds": 1000}
    plant.loops["second"]["parameters"] = {"load": build_parameter()}
    plant.effects["first"], plant.offline_loops = lambda load: 0.0, {"second"}

    @plant.run_script
    async def run_test():
        plant.start_tuner("second", can_participate=lambda: False)
        sweep = await plant.deployment.start_sweep()
        while not (verdict := (await plant.get_pair("first")).verdict):
            await asyncio.sleep(HOUR)
        sweep = await plant.finish_sweep(sweep)
        assert (await plant.get_pair("second")).reason == "owner_veto"
        assert sweep.finished_at - sweep.started_at >= 24 * HOUR
        assert sweep.finished_at - verdict.decided_at <= 28 * HOUR
