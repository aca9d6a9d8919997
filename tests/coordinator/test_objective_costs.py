"""`vantra costs` from real agents, against the plant's noise-free response."""

import pytest
from msgspec.structs import replace

from benchmarks.objective_costs import compare_costs
from tests.coordinator.sweep_harness import SweepHarness, build_loop
from vantra.simulation.scenario import ConvergedTuner, Scenario


def test_cost_of_converged_tuners_matches_the_plant():
    scenario = SweepHarness([build_loop(x, owner="team") for x in "abcde"], own_gain=200.0).scenario
    tuners = dict.fromkeys("abcde", ConvergedTuner(-0.5, 0.02))
    comparisons = compare_costs(Scenario(scenario.fleet, replace(scenario.plant, converged_tuners=tuners)), 1)
    assert len(comparisons) == 6
    for _, estimate, error, truth in comparisons:
        assert truth > 0 and abs(estimate - truth) <= 1.5 * error
    assert comparisons[-1].estimate == pytest.approx(comparisons[-1].truth, rel=0.2)


def test_later_requests_add_the_rounds_that_have_finished_since():
    harness = SweepHarness()

    async def sum_held_hours():
        loops, _ = await harness.call_service("objective_costs.list_loop_costs", 0, 10)
        return sum(x.held_hours for x in loops)

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        assert await sum_held_hours() == 0
        sweep = await harness.finish_sweep(sweep)
        assert await sum_held_hours() == pytest.approx(sweep.progress.held_loop_hours)
