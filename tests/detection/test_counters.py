"""Counters are measured by their rates, whether they are declared or recognized."""

import math

import numpy as np
import pytest

from tests.detection.physical_plants import WrappingCounter, build_sweep
from tests.detection.response_plant import Response, ResponseSweep
from vantra.detection.evidence import decode_evidence
from vantra.detection.readings.counters import (
    CounterEvidence,
    compute_rates,
    unwrap_counter,
    update_counter_evidence,
)
from vantra.protocol.verdicts import HOUR_SECONDS

NAN = math.nan


@pytest.mark.parametrize("kind", [None, "counter", "level"])
def test_effect_on_a_wrapping_counter_is_a_rate_and_its_uncoupled_sender_is_cleared(kind):
    for seed in range(3):
        verdicts = build_sweep(WrappingCounter(), seed, "abc", kind).run_rounds(40)
        [effect], [bound] = verdicts["a", "b"].effects, verdicts["c", "b"].bounds
        error = effect.effect_error * HOUR_SECONDS / effect.horizon_seconds
        assert effect.rate_per_hour == pytest.approx(0.2 * HOUR_SECONDS, abs=3 * error) and error < 150, seed
        assert effect.baseline / effect.horizon_seconds == pytest.approx(5, rel=0.05), seed
        assert not verdicts["c", "b"].coupled and bound.ruled_out_effect / bound.horizon_seconds < 0.08, seed


@pytest.mark.parametrize("modulus", [190, 165])
def test_undeclared_counter_that_wraps_within_three_trials_has_its_rate(modulus):
    for seed in range(2):
        [effect] = build_sweep(WrappingCounter(modulus), seed).run_rounds(40)["a", "b"].effects
        error = effect.effect_error * HOUR_SECONDS / effect.horizon_seconds
        assert effect.rate_per_hour == pytest.approx(0.2 * HOUR_SECONDS, abs=3 * error) and error < 150, seed


@pytest.mark.parametrize("modulus", [130, 100])
def test_undeclared_counter_that_wraps_within_two_trials_is_not_cleared(modulus):
    sweep = build_sweep(WrappingCounter(modulus), 0)
    assert ("a", "b") not in sweep.run_rounds(40) and "a" in sweep.states["b"].undecided


@pytest.mark.parametrize(
    "values",
    [np.resize([0.0, 100.0], 200), np.random.default_rng(0).uniform(0, 100, 200)],
    ids=["two_levels", "noise"],
)
def test_gauge_with_frequent_decreases_is_no_counter(values):
    assert not update_counter_evidence(CounterEvidence(), values).is_counter


def test_declared_gauge_is_never_taken_for_a_counter():
    sweep = build_sweep(WrappingCounter(), 0, kind="gauge")
    sweep.run_rounds(4)
    assert not decode_evidence(sweep.states["b"]).channels[0].counter.is_counter


@pytest.mark.xfail(strict=True, reason="A declared gauge is never unwrapped; see docs/known-issues.md")
def test_counter_that_is_declared_as_a_gauge_is_not_cleared():
    for seed in range(3):
        verdict = build_sweep(WrappingCounter(), seed, kind="gauge").run_rounds(60).get(("a", "b"))
        assert verdict is None or verdict.coupled, seed


def test_gauge_on_a_steep_ramp_is_no_counter_if_its_own_pushes_lower_it():
    sweep = ResponseSweep("ab", [Response("ab", 10)], 0)
    sweep.plant.ramp_per_hour = 2000.0
    assert sweep.run_to_deadline()["ab"].effects[0].horizon_seconds is None


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        ([70, 80, 90, 0, 10, 20, 32], [NAN, 10, 10, NAN, NAN, 10, 12]),
        ([70, 80, 0, 0, 110, 120, 130], [NAN, 10, NAN, NAN, NAN, 10, 10]),  # Two failed readings.
        ([0, 0, 0, 1, 1, 1, 3], [NAN, 0, 0, 1, 0, 0, 2]),
        ([5], [NAN]),
        ([], []),
    ],
)
def test_rates_omit_wraps_resets_and_failed_readings(values, expected):
    np.testing.assert_array_equal(compute_rates(np.arange(len(values)), np.array(values, float)), expected)


def test_rates_omit_gaps():
    times = np.array([0, 1, 2, 6, 7.0])
    np.testing.assert_array_equal(compute_rates(times, 3 * times), [NAN, 3, 3, NAN, 3])


@pytest.mark.parametrize("is_sampled_on_its_own_clock", [False, True])
def test_jitter_of_the_readings_does_not_become_noise(is_sampled_on_its_own_clock):
    ticks = 15.0 * np.arange(100)
    times = ticks + np.random.default_rng(0).uniform(-1, 1, 100)
    assert compute_rates(times, 1e4 * (ticks if is_sampled_on_its_own_clock else times))[1:].std() < 1e-3


@pytest.mark.parametrize("period", [4, 10, 20, 30, 60])
def test_source_that_is_published_on_its_own_clock_gives_its_true_rates(period):
    times = 1003.0 + 15 * np.arange(100)
    updates = times // period * period
    rates = compute_rates(times, 50 * updates + 5 * (updates.clip(1500, 2100) - 1500))
    is_pushed, is_neutral = (times > 1600) & (times < 2100), (times < 1500) | (times > 2200)
    assert np.isfinite(rates).mean() > 0.9 * min(15 / period, 1)
    assert np.nanmax(np.abs(rates[is_pushed] - 55)) < 0.01 > np.nanmax(np.abs(rates[is_neutral] - 50))


def test_rare_events_show_no_period():
    for seed in range(20):
        counts = np.random.default_rng(seed).poisson(0.3, 60)
        np.testing.assert_array_equal(compute_rates(np.arange(60.0), counts.cumsum() * 1.0)[1:], counts[1:])


def test_unwrapped_counter_continues_at_its_usual_rate():
    values = np.array([70, 80, 90, 0, 10, 23, 33.0])
    assert unwrap_counter(np.arange(7.0), values).tolist() == [70, 80, 90, 100, 110, 123, 133]


@pytest.mark.parametrize(
    ("values", "is_counter"),
    [
        (np.arange(100.0) % 30, True),
        (np.arange(100.0) % 3, True),
        (np.random.default_rng(0).exponential(size=200), False),
        (np.arange(100.0) % 2, False),  # It switches on and off.
        (50 + np.arange(100.0) % 30, False),  # A sawtooth that does not return to 0.
        (np.arange(20.0), False),
        (np.zeros(100), False),
    ],
)
def test_only_a_long_rise_with_resets_to_zero_is_recognized(values, is_counter):
    assert update_counter_evidence(CounterEvidence(), values).is_counter == is_counter


def test_refuted_counter_is_not_recognized_again_at_once():
    evidence = update_counter_evidence(CounterEvidence(True), 100 + np.sin(np.arange(50.0)))
    assert not evidence.is_counter and not update_counter_evidence(evidence, np.arange(100.0)).is_counter


@pytest.mark.parametrize(("start", "quantum"), [(48_000.0, 0.01), (3e9, 0.1), (2.0**52, 1.0)])
def test_equal_steps_of_a_large_counter_give_equal_rates(start, quantum):
    """Rates that differ in their last digits hide the quantum, and its usual values pass for error codes."""
    steps = np.random.default_rng(0).integers(22, 26, 60)
    rates = compute_rates(15.0 * np.arange(60), start + quantum * steps.cumsum())[1:]
    assert np.unique(rates) == pytest.approx(quantum * np.arange(22, 26) / 15)
