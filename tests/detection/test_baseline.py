"""A verdict's baseline beside a neighbor that neither holds nor reports its trials."""

import pytest

from tests.detection.sweeps import MODEL, build_coupling, build_scenario
from vantra.simulation.ideal_sweep import IdealSweep


@pytest.mark.xfail(strict=True, reason="W12")
def test_baseline_excludes_the_exploration_of_an_offline_neighbor():
    couplings = [build_coupling("ad", 40), build_coupling("cd", 30, shape="quadratic")]
    scenario = build_scenario("abcd", couplings, unavailable_loops={"c": "offline"})
    verdicts = IdealSweep(scenario, 0).run_rounds()
    assert verdicts["a", "d"].baseline == pytest.approx(MODEL.offset, abs=3)
