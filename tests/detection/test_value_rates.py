"""Exact values that are frequent, adjacent, or whose rate a push changes after a delay."""

import random

import numpy as np
import pytest

from tests.detection.response_plant import (
    TIMEOUT_VALUE,
    Response,
    ResponseSweep,
    assert_coupled_or_kept_open,
    find_effect,
)
from tests.detection.test_error_codes import learn_values
from vantra.detection.model.value_rates import RateModel


@pytest.mark.parametrize(
    ("delay", "neutral_rate", "added_rate", "seed_count"),
    [
        (3, 0.05, 0.57, 8),
        (1, 0.02, 0.35, 2),
        (4, 0.01, 0.85, 2),
        (3, 0.2, 0.5, 2),
        (8, 0.05, 0.57, 2),
        (16, 0.05, 0.57, 4),
    ],
)
def test_delayed_rise_of_the_timeout_rate_is_found_and_sized(delay, neutral_rate, added_rate, seed_count):
    response = Response("ab", outlier_rate=added_rate, delay=delay)
    for seed in range(seed_count):
        verdict = ResponseSweep("ab", [response], seed, timeout_rate=neutral_rate).run_rounds(30)["a", "b"]
        assert verdict.coupled, seed
        effect = find_effect(verdict, 0)
        assert abs(effect.effect - added_rate * (TIMEOUT_VALUE - 100)) < 4 * effect.effect_error, seed
        assert effect.effect_error < effect.effect / 3, seed


def test_late_release_of_timeouts_is_sized_within_two_errors():
    response, deviations = Response("ab", outlier_rate=0.6, release=15, knee=0.3, saturation=0.3), []
    for seed in range(3):
        verdict = ResponseSweep("ab", [response], seed).run_to_deadline()["ab"]
        assert not any(x.probe_index for x in verdict.effects), seed
        effect = find_effect(verdict, 0)
        deviations.append((effect.effect - 0.6 * (TIMEOUT_VALUE - 100)) / effect.effect_error)
    assert sum(abs(x) > 2 for x in deviations) <= 1, deviations


@pytest.mark.parametrize(
    ("response", "timeout_rate", "seed_count"),
    [
        (Response("ab", outlier_rate=0.6, release=45, knee=0.3, saturation=0.3), 0.05, 10),
        (Response("ab", outlier_rate=0.4, release=55, knee=0.3, saturation=0.3, side=-1), 0.1, 4),
    ],
)
def test_late_release_of_timeouts_is_not_cleared_on_a_channel_with_timeouts_at_neutral(
    response, timeout_rate, seed_count
):
    for seed in range(seed_count):
        assert_coupled_or_kept_open(ResponseSweep("ab", [response], seed, timeout_rate=timeout_rate), 14)


def test_first_late_timeout_keeps_the_pair_open():
    response = Response("ab", outlier_rate=0.6, delay=16)
    verdicts = [
        ResponseSweep("ab", [response], x).run_rounds(6).get(("a", "b")) for x in (10, 29, 104, 109, 114)
    ]
    assert sum(not x.coupled for x in verdicts if x) <= 1  # A hold may end before the first timeout.


def test_rate_model_without_usable_readings_prefers_no_shape():
    model = RateModel.__new__(RateModel)
    model._is_isolated, model._is_other = np.ones(3), np.ones(3, bool)
    assert model._score_responses(np.empty((0, 2))).tolist() == [0.0, 0.0]


@pytest.mark.parametrize("timeout_rate", [0.02, 0.2])
def test_timeouts_at_a_constant_rate_leave_every_pair_uncoupled(timeout_rate):
    verdicts = ResponseSweep("abc", [], 0, timeout_rate=timeout_rate).run_to_deadline()
    assert [x.coupled for x in verdicts.values()] == [False] * 6


@pytest.mark.parametrize(
    ("codes", "rate"),
    [([65534.0, 65535.0], 0.2), ([65535.0], 0.6), ([-1.0, -2.0], 0.2), ([-9998.0, -9999.0], 0.7)],
)
def test_adjacent_or_dominant_error_codes_hide_no_coupling(codes, rate):
    for seed in range(3):
        sweep, rng = ResponseSweep("ab", [Response("ab", 8)], seed), random.Random(seed)
        sweep.plant.convert_reading = lambda _, x, rng=rng: (
            rng.choice(codes) if rng.random() < rate else round(x)
        )
        verdict = sweep.run_rounds(25).get(("a", "b"))
        assert verdict and verdict.coupled and verdict.effect == pytest.approx(8, abs=3), (seed, verdict)


def test_clamped_value_that_only_pulses_leave_is_no_error_code():
    values, pulses = np.full(100, 100.0), [(x, x + 6, x + 10) for x in (10, 40, 70)]
    for start, end, _ in pulses:
        values[start:end] = np.random.default_rng(start).normal(60, size=6)
    assert not learn_values(values, pulses).isolated_values


@pytest.mark.parametrize("distant_values", [[65534.0, 65535.0], [9998.0, 9999.0, 10000.0, 10001.0, 10003.0]])
def test_narrow_operating_range_is_no_cluster_of_codes(distant_values):
    rng = np.random.default_rng(0)
    operating_values = rng.choice([99.0, 100.0, 101.0], 40)
    values = np.where(rng.random(40) < 0.3, rng.choice(distant_values, 40), operating_values)
    assert all(x > 9000 for x in learn_values(values, quantum=1.0).isolated_values)


def test_distant_level_with_the_noise_of_the_channel_is_no_cluster_of_codes():
    values = np.random.default_rng(0).normal(100, size=100).round()
    values[20:30] += 300
    values[60:70] += 300
    assert not learn_values(values, quantum=1.0).list_error_codes()
