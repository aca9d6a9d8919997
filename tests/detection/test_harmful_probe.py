"""A verdict names a push that works against the channel's goal, if the sender has one."""

import pytest

from tests.coordinator.sweep_harness import SweepHarness, build_loop
from vantra.fleet.model import Channel
from vantra.protocol.views import CouplingFilter


@pytest.mark.parametrize(
    ("goal", "gain", "expected_value"),
    [("minimize", 10.0, 2.0), ("minimize", -10.0, 0.0), ("maximize", 10.0, 0.0), ("maximize", -10.0, 2.0)],
)
def test_linear_coupling_is_listed_with_its_harmful_extreme(goal, gain, expected_value):
    loops = [build_loop("a"), build_loop("b", channels=(Channel("draw", goal=goal),))]
    harness = SweepHarness(loops, gain=gain, shape="linear")

    @harness.run_script
    async def run_test():
        for _ in range(2):  # A later sweep starts from the earlier verdict.
            await harness.finish_sweep()
            page = await harness.call_service("maps.list_couplings", CouplingFilter(harmful=True))
            assert [verdict.push_values for verdict in page.items] == [{"cap": expected_value}]
