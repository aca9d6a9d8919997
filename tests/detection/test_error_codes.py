"""Exact values apart from a channel's operating range: error codes, and trips that resemble them."""

import itertools
import random

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from tests.detection.sweeps import MODEL, StrictSweep, build_coupling, build_scenario
from vantra.detection.evidence import decode_evidence
from vantra.detection.readings.error_codes import Causes, mark_unusable_readings, update_isolated_values
from vantra.detection.readings.sensor import MIN_SPONTANEOUS_COUNT, Sensor

LOOP_IDS = "abcdef"
COUPLED_PAIRS = ["ab", "bc", "cd", "de", "ef", "fa"]
EXPECTED_MAP = {pair: "".join(pair) in COUPLED_PAIRS for pair in itertools.permutations(LOOP_IDS, 2)}


def run_sweep(convert_reading, model=MODEL, gain=6, **coupling_fields):
    """Return the map and the channels' models."""
    couplings = [build_coupling(pair, gain, **coupling_fields) for pair in COUPLED_PAIRS]
    sweep = StrictSweep(build_scenario(LOOP_IDS, couplings, model=model), 0)
    while plan := sweep.plan_round():
        results = sweep.execute_round(plan)
        for observation, _ in results:
            observation.readings["load"] = list(map(convert_reading, observation.readings["load"]))
        sweep.analyze_holds(results)
    verdicts = {pair: verdict.coupled for pair, verdict in sweep.run_rounds().items()}
    return verdicts, [decode_evidence(state).channels[0] for state in sweep.states.values()]


@pytest.mark.parametrize(
    "model",
    [MODEL, replace(MODEL, quantum=1.0), replace(MODEL, time_constant_seconds=30.0)],
    ids=["continuous", "quantized", "lagged"],
)
@pytest.mark.parametrize(("codes", "rate"), [([65535.0], 0.02), ([65535.0], 0.2), ([-1.0, 999.9], 0.05)])
def test_error_codes_change_neither_the_noise_unit_nor_the_map(model, codes, rate):
    rng = random.Random(0)
    verdicts, channels = run_sweep(lambda x: rng.choice(codes) if rng.random() < rate else x, model)
    assert verdicts == EXPECTED_MAP
    assert max(channel.noise.unit for channel in channels) < 1.5


@pytest.mark.parametrize("delay_seconds", [0.0, 45.0])
def test_trip_to_an_exact_value_is_a_coupling(delay_seconds):
    fields = {"shape": "threshold", "knee": 0.7, "side": "high", "delay_seconds": delay_seconds}
    assert run_sweep(lambda x: 999.0 if x > 130 else x, gain=60, **fields)[0] == EXPECTED_MAP


def learn_values(values, pulses=(), held_span=(0, 100), quantum=0.0):
    sensor, causes = Sensor(quantum), Causes(np.array(pulses, int).reshape(-1, 3), np.array(held_span))
    update_isolated_values(sensor, values, [], lambda: causes)
    return sensor


@pytest.mark.parametrize(
    ("causes", "expected_codes"),
    [
        ({}, [999.0]),
        ({"held_span": (70, 100)}, []),
        ({"pulses": [(17, 21, 25), (57, 61, 65)]}, []),
        ({"pulses": [(4, 24, 28), (44, 64, 68)]}, []),
    ],
    ids=["spontaneous", "exploration", "delayed_response", "slow_response"],
)
def test_isolated_value_is_an_error_code_only_if_no_loop_can_have_caused_it(causes, expected_codes):
    values = np.random.default_rng(0).normal(size=100)
    values[20:24] = values[60:64] = 999.0
    sensor = learn_values(values, **causes)
    assert list(sensor.isolated_values) == [999.0]
    assert sensor.list_error_codes() == expected_codes


def test_spikes_that_are_equal_by_rounding_are_not_isolated():
    values = np.random.default_rng(0).normal(size=100).round()
    values[[20, 60]] = 30.0
    assert not learn_values(values, quantum=1.0).isolated_values


def test_idle_value_between_bursts_is_not_isolated():
    values = np.random.default_rng(0).normal(100, size=100) * (np.arange(100) % 25 < 5)
    assert not learn_values(values).isolated_values


def test_pulse_whose_delayed_response_may_be_an_error_code_has_no_usable_reading():
    sensor, values = Sensor(isolated_values={999.0: MIN_SPONTANEOUS_COUNT}), np.arange(30.0)
    values[5:9] = values[21] = 999.0
    causes = Causes(np.array([(2, 6, 10), (20, 24, 28)]), np.array([0, 30]))
    assert np.flatnonzero(mark_unusable_readings(sensor, values, causes)).tolist() == [*range(2, 9), 21]


def test_stored_off_state_becomes_an_error_code():
    stored = msgspec.msgpack.encode([0.0, True, 0.0, None, (0, 0), 15.0, 80, 1200.0, (0.0, 0.0), True])
    assert msgspec.msgpack.decode(stored, type=Sensor).list_error_codes() == [0.0]
