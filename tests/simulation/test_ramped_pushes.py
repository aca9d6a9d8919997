"""A loop with a slew limit learns its channel's lag from ramped pushes."""

from tests.simulation.schedules import create_loop, create_scenario, run_faults
from vantra.fleet.model import Parameter
from vantra.simulation.scenario import ChannelModel


def test_uncoupled_verdicts_cover_the_true_own_lag():
    parameters = {"setpoint": Parameter(16, 18, 22, max_slew_rate=0.04)}
    loops = [create_loop(name, parameters=parameters) for name in "abcde"]
    model = ChannelModel(sigma=1.0, own_gain=1300.0, time_constant_seconds=8.0)
    verdicts = run_faults(scenario=create_scenario(loops, [], model)).history.map_reads[-1]
    assert len(verdicts) == 20
    assert min(x.ruled_out_lag_seconds for x in verdicts) > 0.9 * model.time_constant_seconds
