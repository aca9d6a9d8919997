"""Dirty signals may cost hold time, but break no promise. Error rates need the larger benchmarks."""

import dataclasses
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from tests.simulation.schedules import create_coupling, create_loops, create_scenario
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.scenario import ChannelModel, Disturbance, ReactiveTuner
from vantra.simulation.scoring import score_run
from vantra.simulation.virtual.runner import run_simulation

GENERATOR_OPTIONS = {
    "harsh": {"harsh": True},
    "faulty_sensors": {"faulty_sensor_fraction": 1},
    "mixed_trial_periods": {"mixed_trial_periods": True},
    "tight_hold_cap": {"max_hold_seconds": 720},
    "held_fraction": {"max_held_fraction": 0.5},
    "dense_strong_coupling": {"coupled_fraction": 0.6, "max_effect": 500},
    "single_mixed_channel": {"single_channel": True},
}
CHANNEL_MODELS = {
    "slow_plant_declared_fast": {"time_constant_seconds": 90, "delay_seconds": 20, "own_gain": 300},
    "drift": {"ramp_per_hour": 100, "walk_sigma": 0.5},
    "quantized": {"quantum": 2},
    "missing_readings": {"dropout": 0.2, "nan_probability": 0.2},
    "spiky_trace": {"trace": "spikes"},
}


def simulate_sweep(scenario, seed=0):
    record = run_simulation(scenario, seed=seed).build_record()
    couplings = sorted((row.sender, row.receiver) for row in record.verdicts if row.coupled)
    return score_run(scenario, record), couplings


def replace_plant(scenario, **fields):
    return dataclasses.replace(scenario, plant=replace(scenario.plant, **fields))


@pytest.mark.parametrize("options", GENERATOR_OPTIONS.values(), ids=GENERATOR_OPTIONS)
def test_generated_fleet_is_mapped_without_violation(options):
    defaults = {"loop_count": 10, "resource_multiplier": 4, "coupled_fraction": 0.1}
    score, couplings = simulate_sweep(generate_scenario(GeneratorOptions(**defaults | options)))
    assert score.violations == []
    assert couplings


@pytest.mark.parametrize("fields", CHANNEL_MODELS.values(), ids=CHANNEL_MODELS)
def test_coupling_is_found_on_a_dirty_channel(fields):
    scenario = create_scenario(model=ChannelModel(sigma=1.0, **fields))
    spikes = np.random.default_rng(0).lognormal(sigma=2, size=4000)
    score, couplings = simulate_sweep(
        dataclasses.replace(scenario, traces={"spikes": list(spikes / spikes.std())})
    )
    assert (score.violations, couplings) == ([], [("a", "b")])


@pytest.mark.parametrize(
    ("max_lag_seconds", "kind", "seed"),
    [*itertools.product([0, None], ["periodic", "burst", "step"], [0]), (None, "step", 1)],
)
def test_disturbance_is_not_reported_as_a_coupling(request, max_lag_seconds, kind, seed):
    scenario = create_scenario(create_loops("abc", max_lag_seconds))
    disturbance = Disturbance("water", kind, interval_seconds=120, amplitude=5, duration_seconds=60)
    score, couplings = simulate_sweep(replace_plant(scenario, disturbances=(disturbance,)), seed)
    assert set(score.violations) <= {"pairs_without_verdict"} and couplings == [("a", "b")]
    if seed == 1:  # Of the seeds 0 to 5, only this one shows the open bug.
        request.applymarker(pytest.mark.xfail(strict=True, reason="N6"))
    assert score.violations == []


def test_reactive_tuner_does_not_relay_a_coupling():
    scenario = create_scenario(couplings=[create_coupling("a", "b", 20), create_coupling("b", "c", 20)])
    score, couplings = simulate_sweep(
        replace_plant(scenario, reactive_tuners={"b": ReactiveTuner("temp", 0.05)})
    )
    assert (score.violations, couplings) == ([], [("a", "b"), ("b", "c")])


def test_stuck_sensor_clears_no_pair():
    scenario = create_scenario()
    channels = scenario.plant.channels | {"b": {"temp": ChannelModel(sigma=1.0, stuck_fraction=1)}}
    result = run_simulation(replace_plant(scenario, channels=channels), seed=0)
    assert sorted(verdict.receiver for verdict in result.verdicts) == ["a", "a", "c", "c"]
    assert result.sweep.progress.undecided_count == 2
