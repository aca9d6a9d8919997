import math

import numpy as np
import pytest
from scipy import stats

from vantra.agent.actuation import Actuation, WriteRejectedError
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource
from vantra.simulation.ground_truth import compute_noise_unit
from vantra.simulation.plant import Plant
from vantra.simulation.scenario import (
    ChannelModel,
    ConvergedTuner,
    Coupling,
    Disturbance,
    PlantModel,
    Scenario,
)

NEUTRAL, HIGH = {"x": 18.0}, {"x": 22.0}


def create_coupling(shape="linear", gain=1.0, **fields):
    return Coupling("sender", "x", "feed", "receiver", "y", shape, gain, **fields)


def create_scenario(couplings=(), disturbances=(), traces=None, **model_fields):
    parameters = {"x": Parameter(16, 18, 22)}
    loops = (
        Loop("sender", ("feed",), parameters=parameters, fenced_actuator=True),
        Loop("receiver", ("feed",), (Channel("y"),), parameters),
    )
    model = ChannelModel(**{"sigma": 0.0} | model_fields)
    plant = PlantModel({"receiver": {"y": model}}, tuple(couplings), tuple(disturbances))
    return Scenario(Fleet((Resource("feed"),), loops), plant, traces or {})


def read_series(plant, count, interval=15.0):
    return np.array([plant.read_channels("receiver", k * interval)["y"] for k in range(count)], dtype=float)


@pytest.mark.parametrize(
    ("shape", "side", "expected"),
    [
        ("linear", "both", [-1, -0.25, 0, 0.25, 0.75]),
        ("dead_zone", "both", [-1, 0, 0, 0, 0.5]),
        ("saturation", "both", [-1, -0.5, 0, 0.5, 1]),
        ("threshold", "high", [0, 0, 0, 0, 1]),
        ("quadratic", "low", [1, 0.0625, 0, 0, 0]),
    ],
)
def test_shapes_apply_to_positions_that_are_linear_on_each_side(shape, side, expected):
    plant = Plant(create_scenario([create_coupling(shape, 2.0, side=side)], offset=5), 0)
    readings = []
    for time, value in enumerate([16, 17.5, 18, 19, 21]):
        plant.write_parameters("sender", {"x": value}, time)
        readings.append(plant.read_channels("receiver", time + 0.5)["y"])
    assert readings == pytest.approx([5 + 2 * response for response in expected])


@pytest.mark.parametrize(
    ("active_hours", "expected"), [((22, 6), [0, 1, 2, 3, 4, 5, 22, 23]), ((9, 11), [9, 10])]
)
def test_coupling_acts_only_in_its_active_hours_of_every_day(active_hours, expected):
    plant = Plant(create_scenario([create_coupling(active_hours=active_hours)]), 0)
    plant.write_parameters("sender", HIGH, 0)
    readings = [plant.read_channels("receiver", 3600 * (hour + 0.5))["y"] for hour in range(48)]
    assert readings == [float(hour % 24 in expected) for hour in range(48)]


def test_response_decays_with_its_lag_after_the_active_hours():
    plant = Plant(create_scenario([create_coupling(active_hours=(0, 1))], time_constant_seconds=30), 0)
    plant.write_parameters("sender", HIGH, 0)
    assert plant.read_channels("receiver", 3630)["y"] == pytest.approx(math.exp(-1))


def test_pulse_response_has_the_delay_and_the_time_constant():
    plant = Plant(create_scenario([create_coupling()], time_constant_seconds=30, delay_seconds=10), 0)
    plant.write_parameters("sender", NEUTRAL, 0)
    plant.write_parameters("sender", HIGH, 2000)
    assert plant.read_channels("receiver", 2009)["y"] == pytest.approx(0)
    assert plant.read_channels("receiver", 2040)["y"] == pytest.approx(1 - math.exp(-1))
    plant.write_parameters("sender", NEUTRAL, 2060)
    assert plant.read_channels("receiver", 2100)["y"] == pytest.approx((1 - math.exp(-2)) * math.exp(-1))


def test_coupling_lag_replaces_the_channel_lag():
    coupling = create_coupling(time_constant_seconds=60, delay_seconds=300)
    plant = Plant(create_scenario([coupling], time_constant_seconds=5, delay_seconds=10), 0)
    for time in range(0, 3000, 10):  # Enough writes to wrap the sender's ring buffer.
        plant.write_parameters("sender", HIGH if 2600 <= time < 2700 else {"x": 18 + time * 1e-12}, time)
    assert plant.read_channels("receiver", 2990)["y"] == pytest.approx(1 - math.exp(-1.5))


def test_variance_coupling_adds_white_noise_and_leaves_the_mean():
    scenario = create_scenario([create_coupling(gain=-4.0, moment="variance")], sigma=3.0)
    for values, expected in ((NEUTRAL, 3), (HIGH, 5)):
        plant = Plant(scenario, 0)
        plant.write_parameters("sender", values, 0)
        readings = read_series(plant, 20_000)
        assert (readings.mean(), readings.std()) == pytest.approx((0, expected), abs=0.1)


def test_lazy_exploration_equals_explicit_writes_of_the_same_values():
    scenario = create_scenario([create_coupling()], time_constant_seconds=40, delay_seconds=20)
    lazy, explicit = Plant(scenario, 3), Plant(scenario, 3)
    lazy.start_exploration("sender", 1)
    for time in range(1, 6000, 15):
        explicit.write_parameters("sender", lazy.read_parameters("sender", time + 1), time)
    expected = explicit.read_channels("receiver", 6000)["y"]
    assert expected != 0
    assert lazy.read_channels("receiver", 6000)["y"] == pytest.approx(expected)


def test_late_reads_equal_prompt_reads_within_history_seconds():
    scenario = create_scenario([create_coupling()], sigma=0.1, own_gain=5, time_constant_seconds=5)
    prompt, late = Plant(scenario, 0), Plant(scenario, 0, history_seconds=300)
    rng, expected, readings = np.random.default_rng(0), [], []
    for time in range(2000):
        values = {"x": rng.uniform(16, 22)}
        for plant in (prompt, late):
            plant.write_parameters("sender", values, time)
        expected.append(prompt.read_channels("receiver", time + 0.5))
        if time >= 300:
            readings.append(late.read_channels("receiver", time - 299.5))
    assert readings == expected[:-300]


@pytest.mark.parametrize(("tail_df", "distribution"), [(0, stats.norm()), (3, stats.t(3, scale=3**-0.5))])
def test_white_noise_has_its_distribution(tail_df, distribution):
    readings = read_series(Plant(create_scenario(sigma=1.0, tail_df=tail_df), 0), 50_000)
    assert stats.kstest(readings, distribution.cdf).pvalue > 0.001
    assert np.mean(np.abs(readings) > distribution.isf(0.005)) == pytest.approx(0.01, rel=0.15)


def test_exploration_is_uniform_and_independent_between_trials():
    positions = read_series(Plant(create_scenario([create_coupling()]), 0), 5000)
    assert np.quantile(positions, [0, 0.25, 0.5, 1]) == pytest.approx([-0.8, -0.4, 0, 0.8], abs=0.04)
    assert abs(np.corrcoef(positions[1:], positions[:-1])[0, 1]) < 0.05


@pytest.mark.parametrize("radius", [0, 0.1])
def test_converged_tuner_stays_within_its_radius(radius):
    scenario = create_scenario([create_coupling()])
    scenario.plant.converged_tuners["sender"] = ConvergedTuner(-0.5, radius)
    plant = Plant(scenario, 0)
    plant.write_parameters("sender", NEUTRAL, 0)
    plant.start_exploration("sender", 1)
    positions = read_series(plant, 1000)[1:]
    assert (positions.min(), positions.max()) == pytest.approx((-0.5 - radius, -0.5 + radius), abs=0.002)


def test_own_gain_is_redrawn_only_when_the_parameters_change():
    plant, gains = Plant(create_scenario(own_gain=10), 0), []
    for time in range(0, 8000, 4):
        plant.write_parameters("receiver", NEUTRAL, time)
        plant.write_parameters("receiver", HIGH, time + 1)
        gains.append(plant.read_channels("receiver", time + 2)["y"])
        plant.write_parameters("receiver", HIGH, time + 2)
        assert plant.read_channels("receiver", time + 3)["y"] == gains[-1]
    assert (np.mean(gains), np.std(gains)) == pytest.approx((10, 3), abs=0.25)


@pytest.mark.parametrize(
    ("fields", "disturbance_kind"),
    [
        ({}, None),
        ({"tail_df": 5}, None),
        ({"ar_sigma": 3, "ar_seconds": 60}, None),
        ({"walk_sigma": 2}, None),
        ({"cycle_amplitude": 5, "cycle_seconds": 170}, None),
        ({"quantum": 2}, None),
        ({}, "periodic"),
        ({}, "burst"),
        ({}, "step"),
    ],
)
def test_measured_noise_unit_matches_the_formula(fields, disturbance_kind):
    disturbances = [Disturbance("feed", disturbance_kind, 300, 6, 60)] if disturbance_kind else []
    scenario = create_scenario(disturbances=disturbances, sigma=1.0, **fields)
    expected = compute_noise_unit(scenario.plant.channels["receiver"]["y"], disturbances, 15)
    measured = np.diff(read_series(Plant(scenario, 0), 30_000)).std() / math.sqrt(2)
    assert measured == pytest.approx(expected, rel=0.03)


def test_ramp_is_per_hour():
    assert read_series(Plant(create_scenario(ramp_per_hour=2), 0), 3, 1800) == pytest.approx([0, 1, 2])


def test_trace_is_cyclic_in_plant_time_whether_or_not_it_is_read():
    scenario = create_scenario(sigma=2.0, trace="noise", traces={"noise": [0, 1, 2, 3, 4]})
    readings = read_series(Plant(scenario, 0), 12, interval=30)
    assert set(np.diff(readings / 2) % 5) == {2}


def test_sensor_faults_occur_at_their_rates():
    plant = Plant(create_scenario(sigma=1.0, dropout=0.1, nan_probability=0.2), 0)
    readings = [plant.read_channels("receiver", time)["y"] for time in range(5000)]
    assert readings.count(None) == pytest.approx(500, rel=0.15)
    assert sum(value is not None and math.isnan(value) for value in readings) == pytest.approx(900, rel=0.15)
    series = read_series(Plant(create_scenario(sigma=1.0, stuck_fraction=0.3, stuck_seconds=150), 0), 20_000)
    assert np.mean(np.diff(series) == 0) == pytest.approx(0.3, abs=0.04)


def test_fence_reverts_at_the_deadline_and_refuses_the_token():
    rows = []
    plant = Plant(create_scenario([create_coupling()]), 0, start_time=100, on_actuation=rows.append)
    plant.write_parameters("sender", Actuation(HIGH, token=7, deadline_seconds=30), 110)
    assert plant.read_channels("receiver", 500) == {"y": 0}
    with pytest.raises(WriteRejectedError):
        plant.write_parameters("sender", Actuation(HIGH, token=7, deadline_seconds=30), 501)
    plant.write_parameters("sender", HIGH, 502)
    expected = [(10, "push", 7), (40, "hold", None), (402, "optimize", None)]
    assert [(row.time, row.mode, row.token) for row in rows] == expected


def test_unfenced_actuator_keeps_a_push_past_its_deadline():
    plant = Plant(create_scenario(), 0)
    plant.write_parameters("receiver", Actuation(HIGH, token=7, deadline_seconds=30), 0)
    assert (plant.read_parameters("receiver", 500), plant.get_mode("receiver")) == (HIGH, "push")


def test_shard_sees_forwarded_writes_of_a_foreign_sender():
    scenario = create_scenario([create_coupling()])
    receiver_shard = Plant(scenario, 0, loop_ids=["receiver"])
    sender_shard = Plant(scenario, 0, loop_ids=["sender"], on_change=receiver_shard.set_foreign_values)
    sender_shard.write_parameters("sender", Actuation(HIGH, token=1, deadline_seconds=30), 10)
    assert receiver_shard.read_channels("receiver", 20) == {"y": 1}
    sender_shard.expire_pushes(41)
    assert receiver_shard.read_channels("receiver", 42) == {"y": 0}
