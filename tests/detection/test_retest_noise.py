"""The noise unit of a retest, beside a neighbor that reports no trials and that the retest does not push."""

import pytest
from msgspec.structs import replace

from tests.detection.sweeps import MODEL, ChangingSweep, build_coupling, build_scenario
from vantra.fleet.model import Settings
from vantra.protocol.verdicts import DAY_SECONDS
from vantra.simulation.plant import Plant


def run_retest(seed, couplings, model=MODEL, **options):
    """Clear all pairs, change the plant, and return the verdict of a retest of "a" alone."""
    options["non_reporting_loops"] = ("c", "d", "n")
    sweep = ChangingSweep(build_scenario("abcdn", [], **options), seed)
    sweep.run_rounds()
    sweep.plant = Plant(build_scenario("abcdn", couplings, model=model, **options), seed + 1)
    sweep.time += DAY_SECONDS
    sweep.start_retest("b", ["a"])
    return sweep.run_rounds(25)["a", "b"]


@pytest.mark.parametrize("seed", range(4))
def test_new_coupling_of_an_untested_neighbor_is_not_taken_for_noise(seed):
    assert run_retest(seed, [build_coupling("ab", 8), build_coupling("nb", 100)]).coupled


@pytest.mark.parametrize("max_held_fraction", [1.0, 0.5])
def test_pair_is_cleared_after_the_noise_has_grown(max_held_fraction):
    settings = Settings(max_held_fraction=max_held_fraction)
    verdict = run_retest(0, [], replace(MODEL, sigma=3.0), settings=settings)
    assert (verdict.sweep_id, verdict.coupled) == (2, False)
