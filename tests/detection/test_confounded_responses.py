"""Responses that a level shift or a delayed own response can imitate."""

import numpy as np
import pytest

from vantra.detection.evidence import LOOK_DTYPE, PULSE_DTYPE, Segment
from vantra.detection.model.design import SignalModel, build_design
from vantra.detection.model.noise import INITIAL_SPECTRUM
from vantra.detection.model.own_lag import OwnLag, learn_own_lag
from vantra.detection.model.regression import SegmentFit
from vantra.experiment.lag import Lag

TRIAL_SECONDS = 15.0


def mark_pulses(times, pulses):
    return sum((times > start) & (times <= end) for start, end in pulses)


@pytest.mark.parametrize("seed", range(5))
def test_equal_responses_to_consecutive_pulses_are_no_level_shift(seed):
    times = TRIAL_SECONDS * (np.arange(60) + 0.5)
    pulses = [(start, start + 60) for start in range(60, 800, 75)]
    is_response = [index in (4, 5, 6) for index in range(len(pulses))]
    values = np.random.default_rng(seed).normal(size=len(times)) + 20 * mark_pulses(times, pulses[4:7])
    looks = np.array([(index, 0, True) for index in range(len(pulses))], LOOK_DTYPE)
    rows = np.array([(index, *pulse) for index, pulse in enumerate(pulses)], PULSE_DTYPE)
    arrays = (times.astype("<f4"), values.astype("<f4"), looks, rows)
    segment = Segment(0.0, 0.0, *(array.tobytes() for array in arrays), [0.0], b"", [])
    spectrum = np.array([*INITIAL_SPECTRUM, 0.5])
    model = SignalModel(1.0, 2.0, spectrum, [], TRIAL_SECONDS, Lag(0.0), 0.0, {}, 0.0, 0.0)
    fit = SegmentFit(segment, build_design(segment, model, *np.zeros((2, len(pulses)))), model)
    assert fit.coefficients[: len(pulses)] == pytest.approx(20 * np.array(is_response), abs=2.5)


def learn_lag(response_pulses, exploration_size, seed):
    times = TRIAL_SECONDS * np.arange(1, 18)
    own_pulses, neighbor_pulses = np.array([(68.0, 83), (98, 113)]), np.array([(128.0, 143), (158, 173)])
    rng = np.random.default_rng(seed)
    values = rng.normal(size=len(times)) + 600 * mark_pulses(times, response_pulses)
    values[-3:] += exploration_size * rng.uniform(-1, 1, 3)  # The neighbor has resumed its exploration.
    return learn_own_lag(OwnLag(), times, values, own_pulses, neighbor_pulses, TRIAL_SECONDS, np.inf, 0.0)


def test_response_to_a_neighbor_is_no_delayed_own_response():
    assert not any(learn_lag([(128, 143), (158, 173)], 300, seed).is_verified for seed in range(20))


def test_delayed_own_response_that_no_neighbor_explains_is_verified():
    lags = [learn_lag([(113, 128), (143, 158)], 0, seed) for seed in range(20)]
    delays = [own.lag.delay for own in lags if own.is_verified]
    assert delays == pytest.approx([45] * len(lags), abs=TRIAL_SECONDS / 2 + 1)


def test_exploration_at_the_end_of_a_hold_is_no_delayed_own_response():
    times, own_pulses = TRIAL_SECONDS * np.arange(1, 43), np.array([(180.0, 255), (285, 345), (405, 465)])
    values = np.random.default_rng(0).normal(size=len(times))
    values[-2:] += 50_000, 56_000
    own = learn_own_lag(OwnLag(), times, values, own_pulses, np.empty((0, 2)), TRIAL_SECONDS, 1.0, 0.0)
    assert not own.is_verified


@pytest.mark.parametrize("switch_seconds", [-9.0, 9.0])
@pytest.mark.parametrize("time_constant", [8.0, 16.0])
def test_own_response_that_switches_at_one_end_of_a_ramp_keeps_its_time_constant(
    switch_seconds, time_constant
):
    own_pulses, neighbor_pulses, ramp_seconds = np.array([(131.0, 311)]), np.array([(348.0, 693)]), 18.0
    times = TRIAL_SECONDS * np.arange(3, 90) - 5.5
    times = times[(np.abs(times[:, None] - own_pulses) > ramp_seconds / 2).all(axis=1)]
    edges = own_pulses[0] + (switch_seconds, -switch_seconds)
    rise, fall = Lag(time_constant).compute_step_responses(times, edges)
    values = np.random.default_rng(0).normal(size=len(times)) + 500 * (rise - fall)
    own = learn_own_lag(
        OwnLag(), times, values, own_pulses, neighbor_pulses, TRIAL_SECONDS, np.inf, 0.0, ramp_seconds
    )
    assert own.is_verified
    assert own.lag.time_constant == pytest.approx(time_constant, rel=0.1)
    assert own.lag.delay <= ramp_seconds / 2
