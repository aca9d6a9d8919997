"""Evidence from before a fleet change decides nothing after it."""

import pytest

from tests.fleet.changing_plant import GAIN, ChangingPlant


def test_readings_in_the_old_unit_clear_no_coupling():
    plant = ChangingPlant()
    plant.effects["first"], plant.scales["first"] = (lambda load: 0.0), 1000.0
    plant.add_slow_channel("first")
    plant.get_channel("first")["unit"] = "W"

    @plant.run_script
    async def run_test():
        await plant.deployment.start_sweep()
        await plant.pause_with_evidence("first")
        plant.effects["first"] = lambda load: 6 * load
        await plant.change_unit("first", "kW", 1.0)
        await plant.resume_sweep()
        verdict = (await plant.get_pair("first")).verdict
        assert (verdict.coupled, abs(verdict.effect)) == (True, pytest.approx(6, abs=1.5))
        assert verdict.effects[0].min_effect == pytest.approx(2, rel=0.3)


def test_effect_in_the_old_unit_does_not_size_the_next_sweep():
    plant = ChangingPlant()

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        plant.effects["first"] = lambda load: 0.0
        await plant.change_unit("first", "W", 1000.0)
        await plant.run_sweep()
        pair = await plant.get_pair("first")
        assert (pair.status, pair.reason, pair.verdict.is_outdated) == ("uncoupled", None, False)


def test_automatic_retest_measures_a_widened_range_afresh():
    plant = ChangingPlant()
    plant.effects["first"] = lambda load: GAIN * max(0.0, load - 1.5)
    plant.get_channel("second")["max"] = 1e6  # While it is offline, its guardrail blocks the sender.
    plant.offline_loops = {"second"}
    plant.add_slow_channel("first")

    @plant.run_script
    async def run_test():
        await plant.run_sweep()
        plant.start_tuner("second")
        sweep = await plant.pause_with_evidence("first")
        assert sweep.is_for_returned_loops
        plant.loops["sender"]["parameters"]["load"] |= {"low": -3, "high": 3}
        await plant.apply_fleet()
        assert (await plant.load_state("first")).estimates == {}
        await plant.resume_sweep()
        assert (await plant.get_pair("first")).status == "coupled"
