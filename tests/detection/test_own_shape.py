"""Channels whose step response is not of first order."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.detection.linear_plant import STEP_RESPONSES, TRIAL_SECONDS, create_sweep
from vantra.detection.model.own_lag import OwnLag
from vantra.detection.model.own_shape import is_shape_outweighed, learn_own_shape
from vantra.detection.model.step_response import StepResponse
from vantra.experiment.lag import Lag
from vantra.simulation.scoring import exceeds_rate

TIMES = (np.arange(100) + 0.5) * TRIAL_SECONDS
OWN_PULSES = np.array([[330.0, 450.0], [750.0, 870.0]])
NEIGHBOR_PULSES = np.array([[465.0, 585.0], [885.0, 1005.0]])


def compute_first_order_response(elapsed):
    return 1 - np.exp(-elapsed / 45)


def learn_from_hold(known, own_response, neighbor_response, seed):
    values = np.random.default_rng(seed).normal(size=len(TIMES))
    for pulses, compute_response in ((OWN_PULSES, own_response), (NEIGHBOR_PULSES, neighbor_response)):
        elapsed = np.maximum(TIMES[:, None] - pulses.ravel(), 0.0)
        values += (compute_response(elapsed) * (elapsed > 0)) @ [100, -100, -100, 100]
    return learn_own_shape(known, TIMES, values, OWN_PULSES, NEIGHBOR_PULSES, TRIAL_SECONDS, 0.0)


@pytest.mark.parametrize("name", STEP_RESPONSES)
def test_own_pulses_show_the_step_response(name):
    own = learn_from_hold(OwnLag(), STEP_RESPONSES[name], compute_first_order_response, 0)
    assert own.is_verified
    assert own.shape.compute_values(TIMES) == pytest.approx(STEP_RESPONSES[name](TIMES), rel=0.1, abs=0.05)


@pytest.mark.parametrize("name", STEP_RESPONSES)
def test_step_response_of_a_neighbor_is_not_attributed_to_the_channel(name):
    known = OwnLag(Lag(40.0), 0.1, is_verified=True)
    assert learn_from_hold(known, compute_first_order_response, STEP_RESPONSES[name], 0) == known


def test_refuted_shape_restores_the_lag_that_it_replaced():
    known = OwnLag(Lag(45.0), 0.1, is_verified=True)
    shaped = learn_from_hold(known, lambda x: np.minimum(x / 300, 1), compute_first_order_response, 0)
    assert shaped.shape
    shaped = replace(shaped, error=0.1)  # A final shape is not tested again.
    assert learn_from_hold(shaped, compute_first_order_response, compute_first_order_response, 1) == known


def test_alternating_responses_of_neighbors_are_not_an_own_oscillation():
    times, known = (np.arange(36) + 1.5) * TRIAL_SECONDS, OwnLag(is_absent=True, was_missed=True)
    pulses = (9 + 3 * np.arange(8)[:, None] + np.array([0, 2])) * TRIAL_SECONDS
    is_pushed = (times[:, None] > pulses[2:, 0]) & (times[:, None] < pulses[2:, 1])
    for seed in range(10):
        values = np.random.default_rng(seed).normal(is_pushed @ [-100, 100, -100, 100, -600, 600])
        values[-2:] -= 300, 470  # A neighbor explores.
        assert learn_own_shape(known, times, values, pulses[:2], pulses[2:], TRIAL_SECONDS, 0.0) == known


def test_slow_response_of_a_strong_neighbor_is_not_learned_as_an_own_shape():
    """The readings are from a first hold, with a neighbor's effects of -1,000 at once and of 3,000 slowly."""
    values = np.fromstring(
        "317 271 -762 -797 -821 -846 -867 -886 -898 -912 -924 -935 57 -252 -258 -263 -267 -273 -276 -278 "
        "-280 -283 -287 12 16 13 13 12 12 11 8 7 6 7 3 209 580 902 1182 1424 1633 1816 1972 2109 2229 2125 "
        "2141 1896 1683 1500 1340 1202 1081 976 887 808 442 382 332 288 248 216 186 164 140 121 106 91 80",
        sep=" ",
    )
    own = TRIAL_SECONDS * np.array([[13, 23], [46, 56]])
    others = TRIAL_SECONDS * np.array([[2, 12], [24, 34], [35, 45], [57, 67]])
    known = OwnLag(Lag(4.5), 0.18, is_verified=True)
    for seed in range(10):
        noisy = values + np.random.default_rng(seed).normal(0, 0.3, len(values))
        assert learn_own_shape(known, TIMES[: len(values)], noisy, own, others, TRIAL_SECONDS, 0.0) == known


def test_rough_shape_does_not_replace_a_precise_lag_of_earlier_holds():
    earlier = OwnLag(Lag(40.0), 0.035, is_verified=True)
    rough = replace(earlier, error=0.15, shape=StepResponse(36.0, lagged_fraction=1.6))
    assert is_shape_outweighed(earlier, rough)
    assert not is_shape_outweighed(earlier, replace(rough, error=0.07))
    assert not is_shape_outweighed(replace(earlier, is_outdated=True), rough)
    assert not is_shape_outweighed(OwnLag(), rough)


def test_first_order_hold_discards_a_shape():
    known = OwnLag(Lag(0.0), 0.05, is_verified=True, shape=StepResponse(60.0, lagged_fraction=-2.0))
    own = learn_from_hold(known, compute_first_order_response, compute_first_order_response, 0)
    assert own.shape is None and own.is_outdated


def test_approximation_of_a_first_order_response_is_its_lag():
    lag = StepResponse(60.0, 20.0).approximate_lag()
    assert (lag.time_constant, lag.delay) == pytest.approx((60, 20), abs=0.5)


@pytest.mark.parametrize("name", ["rejected", "inverse"])
def test_effect_is_the_steady_state_change(name):
    sweep, gains = create_sweep([STEP_RESPONSES[name]] * 2, 0, loop_ids="abcd")
    verdicts = sweep.run_rounds()
    effects = {pair: abs(verdict.effect) * verdict.coupled for pair, verdict in verdicts.items()}
    assert effects == pytest.approx(gains, rel=0.25)


@pytest.mark.parametrize("seed", [4, 5])
def test_inverse_response_is_not_sized_as_a_delayed_one(seed):
    sweep, gains = create_sweep([STEP_RESPONSES["inverse"]] * 2, seed, loop_ids="abcd")
    effects = {pair: abs(verdict.effect) * verdict.coupled for pair, verdict in sweep.run_rounds().items()}
    assert effects == pytest.approx(gains, rel=0.15)


@pytest.mark.parametrize("name", ["rejected", "inverse"])
def test_steady_state_change_is_sized_without_bias(name):
    deviations = []
    for seed in range(4):
        sweep, gains = create_sweep([STEP_RESPONSES[name]] * 2, seed, loop_ids="abcd")
        verdicts = sweep.run_rounds()
        assert {pair: x.coupled for pair, x in verdicts.items()} == {
            pair: bool(x) for pair, x in gains.items()
        }
        deviations += [abs(verdicts[pair].effect) / gain - 1 for pair, gain in gains.items() if gain]
    assert not exceeds_rate(sum(abs(x) > 0.25 for x in deviations), len(deviations), 0.02)
    assert abs(np.mean(deviations)) < 0.1 and np.sqrt(np.mean(np.square(deviations))) < 0.15


def test_marginal_coupling_is_found_on_a_channel_with_a_slow_part():
    results = []
    for seed in range(2):
        sweep, gains = create_sweep([STEP_RESPONSES["two_parts"]] * 2, seed, gain_range=(2, 2))
        results += [verdict.coupled for pair, verdict in sweep.run_rounds().items() if gains[pair]]
    assert len(results) >= 20 and not exceeds_rate(results.count(False), len(results), 0.1)


def test_response_that_rises_at_once_and_falls_slowly_has_no_shape():
    known = OwnLag(Lag(0.0), 0.1, is_verified=True)
    elapsed = np.maximum(TIMES[:, None] - OWN_PULSES[:, 1], 0.0)
    values = 100 * ((TIMES[:, None] > OWN_PULSES[:, 0]) * np.exp(-elapsed / 90)).max(axis=1)
    values += np.random.default_rng(0).normal(size=len(TIMES))
    assert learn_own_shape(known, TIMES, values, OWN_PULSES, NEIGHBOR_PULSES, TRIAL_SECONDS, 0.0) == known
