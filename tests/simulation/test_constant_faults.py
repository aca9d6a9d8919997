"""The end of a sweep, when every fault of the fleet hits the same few loops."""

from msgspec.structs import replace

from tests.simulation.schedules import create_coupling, create_loop, create_scenario
from vantra.fleet.model import Channel
from vantra.protocol.records import VoidReason
from vantra.simulation.scenario import ChannelModel, FaultModel, Scenario
from vantra.simulation.virtual.runner import run_simulation


def test_weak_coupling_on_a_slow_channel_is_confirmed_within_a_week():
    loops = [create_loop(name, channels=(Channel("temp", lag_seconds=120),)) for name in "ab"]
    model = ChannelModel(sigma=1.0, own_gain=1000.0, time_constant_seconds=120.0)
    scenario = create_scenario(loops, [create_coupling("a", "b", 3)], model, max_hold_seconds=5400)
    faults = tuple(
        FaultModel(kind, target, mean_interval_seconds=3600, duration_seconds=200)
        for kind in ("pause", "partition", "crash")
        for target in ("sender", "receiver")
    )
    result = run_simulation(Scenario(scenario.fleet, replace(scenario.plant, faults=faults)), seed=0)
    assert {(row.sender, row.coupled) for row in result.verdicts} == {("a", True), ("b", False)}
    assert result.actuations[-1].time - result.actuations[0].time < 7 * 86400
    assert result.sweep.progress.voids[VoidReason.CANCELLED]  # Futile rounds ended early.
