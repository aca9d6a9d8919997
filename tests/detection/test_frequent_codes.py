"""Error codes that replace many readings of a hold set no scale, and so clear no coupling."""

import itertools
import math
import random

import numpy as np
import pytest
from msgspec.structs import replace

from tests.detection.sweeps import MODEL, StrictSweep, build_coupling, build_scenario
from vantra.detection.evidence import decode_evidence
from vantra.detection.ledger import Ledger
from vantra.detection.model.raw_scale import compute_min_scale
from vantra.detection.readings.coarse_codes import find_coarse_codes
from vantra.detection.readings.error_codes import HoldValues
from vantra.detection.readings.frequent_values import find_frequent_values


def build_sweep(model=MODEL, seed=0):
    return StrictSweep(build_scenario("abc", [build_coupling("ab", 6)], model=model), seed)


@pytest.mark.parametrize("quantum", [0.0, 2.0])
@pytest.mark.parametrize(
    ("round_index", "codes", "rate"),
    [
        (0, [0.0, 65535.0], 1.0),
        (1, [-1.0, 0.0], 0.95),
        (1, [9e17, -1.0], 1.0),
        (1, [-9e17, math.inf], 0.95),
        (1, [9e17, 0.0], 0.5),
    ],
)
def test_hold_of_error_codes_changes_neither_the_noise_unit_nor_the_map(
    request, round_index, codes, rate, quantum
):
    # The known bug spares about a third of the seeds.
    is_known_bug, decided_pairs = (codes, quantum) == ([-1.0, 0.0], 2.0), []
    for seed in range(4 if is_known_bug else 1):
        sweep, rng = build_sweep(replace(MODEL, quantum=quantum), seed), random.Random(seed)
        sweep.run_rounds(round_index)
        results = sweep.execute_round(sweep.plan_round())
        for observation, _ in results:
            readings = observation.readings["load"]
            readings[:] = [rng.choice(codes) if rng.random() < rate else x for x in readings]
        sweep.analyze_holds(results)
        assert all(x.ruled_out_effect < 4 for x in sweep.run_rounds(0).values())
        verdicts = sweep.run_rounds(40)
        assert all(y.coupled == (x == ("a", "b")) for x, y in verdicts.items())
        assert max(decode_evidence(x).channels[0].noise.unit for x in sweep.states.values()) < 2
        decided_pairs.append(verdicts.keys())
    if is_known_bug:
        request.applymarker(pytest.mark.xfail(strict=True, reason="adjacent_codes_shrink_quantum"))
    assert all(x == set(itertools.permutations("abc", 2)) for x in decided_pairs)


@pytest.mark.parametrize("baseline", [-9e17, None], ids=["level", "range"])
def test_hold_of_huge_values_does_not_raise_the_min_scale(baseline):
    sweep = build_sweep()
    sweep.run_rounds(1)
    channel = Ledger(sweep.topology, sweep.states["b"]).channels[0]
    segment = channel.model.segments[0]
    values = np.resize(np.array([0.0, 0.0, 9e17], "<f4"), segment.reading_count).tobytes()
    channel.model.segments.append(replace(segment, baseline=baseline or segment.baseline, values=values))
    assert compute_min_scale(channel) < 1e-6


@pytest.mark.parametrize("quantum", [0.01, 0.3, 1.0, 2.0])
def test_levels_of_a_quantized_sensor_are_no_error_codes(quantum):
    rng = np.random.default_rng(0)
    for _ in range(50):
        holds = [rng.normal(rng.choice([100, 400]), 1, rng.integers(5, 100)) for _ in range(6)]
        assert not find_frequent_values(
            [(HoldValues(quantum * np.rint(x / quantum)), np.ones(len(x), bool)) for x in holds]
        )


def test_saturation_during_pulses_is_no_error_code():
    is_neutral = np.arange(100) % 25 < 6
    noise = np.random.default_rng(0).normal(100, 1, (2, 100))
    holds = [HoldValues(noise[0]), HoldValues(np.where(is_neutral, noise[1], 999.0))]
    assert not find_frequent_values([(x, is_neutral) for x in holds])


def test_frequent_code_leaves_the_noise_unit_of_a_coarse_sensor():
    sweep, rng = build_sweep(replace(MODEL, quantum=7.0)), random.Random(0)
    for _ in range(4):
        results = sweep.execute_round(sweep.plan_round())
        for observation, _ in results:
            readings = observation.readings["load"]
            readings[:] = [-1.0 if rng.random() < 0.4 else x for x in readings]
        sweep.analyze_holds(results)
        assert max(decode_evidence(x).channels[0].noise.unit for x in sweep.states.values()) < 7


def build_coarse_hold(rng):
    """Return the readings of a sensor with a quantum of 7, and the other arguments of `find_coarse_codes`."""
    phases = np.arange(140) // 20
    levels = np.array([100, 400, 100, -200, 100, 114, 100])[phases]
    return 7 * np.rint(rng.normal(levels) / 7), phases % 2 == 0, phases


@pytest.mark.parametrize("codes", [[-1.0], [-7.0], [-1.0, 0.0], [-1.0, 65535.0]], ids=str)
def test_codes_of_a_coarse_sensor_are_found_on_and_off_its_lattice(codes):
    rng = np.random.default_rng(0)
    for _ in range(20):
        values, is_neutral, phases = build_coarse_hold(rng)
        values = np.where(rng.random(len(values)) < 0.5, rng.choice(codes, len(values)), values)
        assert find_coarse_codes(values, is_neutral, phases) == codes


@pytest.mark.parametrize("load", [7, 105, 301])
def test_intermittent_load_on_a_coarse_sensor_is_no_error_code(load):
    rng = np.random.default_rng(0)
    for _ in range(50):
        values, is_neutral, phases = build_coarse_hold(rng)
        assert not find_coarse_codes(values + load * (rng.random(len(values)) < 0.4), is_neutral, phases)


def test_quantum_of_earlier_holds_shows_a_code_in_a_hold_without_noise():
    phases = np.arange(28) // 4
    values = np.array([98.0, 399, 98, -203, 98, 112, 98])[phases]
    values[(phases % 2 == 0) & (np.arange(28) % 2 == 1)] = -1
    assert not find_coarse_codes(values, phases % 2 == 0, phases)
    assert find_coarse_codes(values, phases % 2 == 0, phases, 7.0) == [-1]


@pytest.mark.filterwarnings("error::RuntimeWarning")
def test_tiny_lattice_beside_huge_codes_causes_no_overflow():
    values = np.resize([0.0, 9e17, 0.0, 1e-300, 0.0, 9e17, 0.0], 70)
    assert find_coarse_codes(values, np.ones(70, bool), np.zeros(70, np.intp)) == []
