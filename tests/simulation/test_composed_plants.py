"""The truth and the scoring of benchmarks/composed_plants."""

import copy
import math
import random
from dataclasses import replace

import pytest

from benchmarks.composed_plants import blocks
from benchmarks.composed_plants.plant import CorrelatedNoise, draw_plant
from benchmarks.composed_plants.report import list_missed_targets
from benchmarks.composed_plants.scoring import score_sweep
from benchmarks.composed_plants.sweep import run_sweep
from benchmarks.composed_plants.truth import compose_plant, measure_truth


def create_plant(*process_blocks, scale=50.0, **fields):
    return replace(
        draw_plant("lag", scale, random.Random(0)),
        **{
            "goal": "minimize",
            "sender_gain": 1,
            "shared_gain": 0,
            "background_load": CorrelatedNoise(0, 1),
            "correlated_noise": CorrelatedNoise(0, 1),
            "has_heavy_tails": False,
            "process_blocks": list(process_blocks),
            "sensor_blocks": [],
            "own_lag": blocks.Lag(1, 1),
        }
        | fields,
    )


def test_paired_runs_give_the_analytic_response_of_a_delayed_lag():
    truth = measure_truth(create_plant(blocks.Delay(30), blocks.Lag(60, 60)), 4, random.Random(0))
    expected = [50 * -math.expm1(-max(0, seconds - 30) / 60) for seconds in range(15, 151, 15)]
    assert list(truth.responses[1].means) == pytest.approx(expected)
    assert list(-truth.responses[-1].means) == pytest.approx(expected)
    assert truth.noise_unit == pytest.approx(1, rel=0.1)


def test_the_truth_of_a_counter_ignores_its_wraps():
    plant = create_plant(sensor_blocks=[blocks.WrappingCounter(modulus=600 * blocks.SENSOR_OFFSET)])
    truth = measure_truth(plant, 4, random.Random(0))
    assert truth.responses[1].get_change(150)[0] == pytest.approx(50 * 150)
    assert truth.noise_unit < 100


@pytest.mark.parametrize("block_type", blocks.BLOCK_TYPES)
def test_a_seed_gives_one_plant_whose_noise_does_not_depend_on_the_push(block_type):
    seed = blocks.BLOCK_TYPES.index(block_type)
    plant, truth = compose_plant(seed, 10, 300)
    assert block_type in plant.block_types
    assert 10 <= truth.compute_peak() <= 300
    assert compose_plant(seed, 10, 300)[0] == plant
    states = []
    for position in (0.0, 1.0):
        model, rng = copy.deepcopy(plant), random.Random(0)
        for step in range(100):
            model.advance(position, 0.0, step * blocks.STEP_SECONDS, rng)
        states.append(rng.getstate())
    assert states[0] == states[1]


def test_a_sweep_of_a_plain_plant_is_right_only_for_that_plant():
    plant = create_plant()
    truth, result = measure_truth(plant, 4, random.Random(0)), run_sweep(plant, 0)
    outcome = score_sweep(0, plant, truth, result)
    assert (outcome.status, outcome.bystander_status, len(outcome.sizes)) == ("coupled", "cleared", 2)
    assert list_missed_targets([outcome]) == []
    assert list_missed_targets([score_sweep(0, create_plant(scale=100.0), truth, result)]) == ["right sizes"]
    assert list_missed_targets([replace(outcome, is_only_helpful=True)]) == ["hidden harms"]
    assert list_missed_targets([replace(outcome, status="cleared")]) == ["cleared", "coupled"]
