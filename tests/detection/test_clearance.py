"""Each mechanism that keeps a coupled test from being cleared, on synthetic segments of one channel."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.signal import lfilter

from tests.detection.synthetic_channel import (
    MIN_EFFECT,
    NO_LAG,
    TRIAL,
    Hold,
    build_channel,
)
from vantra.detection.evidence import (
    Neighbor,
    NoiseModel,
)
from vantra.detection.model.noise import estimate_unit
from vantra.detection.readings.sensor import Sensor
from vantra.experiment.demand import LagPolicy
from vantra.experiment.lag import Lag
from vantra.simulation.scoring import exceeds_rate


def find_largest_cleared_estimate(create_channel, hold):
    low, high = 0.0, 2 * MIN_EFFECT
    while high - low > 0.005:
        middle = (low + high) / 2
        is_cleared = hold.is_cleared(create_channel(), middle * hold.compute_response())
        low, high = (middle, high) if is_cleared else (low, middle)
    return low


@pytest.mark.parametrize("factor", [1, 3, 30])
@pytest.mark.parametrize(
    ("fields", "bound", "max_delay"),
    [
        pytest.param({}, 0, 60, id="no_own_lag"),
        pytest.param({"own_lag": Lag(45.0)}, 90, 60, id="twice_own_lag"),
        pytest.param({"own_lag": Lag(45.0), "policy": LagPolicy(False)}, 45, 60, id="own_lag"),
        pytest.param({"max_lag_seconds": 200.0}, 200, 60, id="max_lag_seconds"),
        pytest.param({"lag_seconds": 120.0}, 120, 60, id="lag_seconds"),
        pytest.param({"policy": LagPolicy(True, True)}, 0, 300, id="long_delays"),
    ],
)
def test_no_response_of_the_contract_is_cleared_without_noise(fields, bound, max_delay, factor):
    """The pulse is the shortest that clears an absent response, so it shows the least of a slow one."""
    hold = next(x for x in map(Hold, range(2, 100)) if x.is_cleared(build_channel(**fields), 0.0))
    lags = [Lag(0.0, delay) for delay in np.arange(0, bound + max_delay + 1, TRIAL).tolist()]
    lags += [Lag(bound * share, bound * (1 - share)) for share in (0.3, 0.7)]
    lags += [
        Lag(bound + x, max_delay * y) for x in (0.0, 50.0, 250.0, 600.0) for y in (0, 0.43, 0.5, 0.83, 1)
    ]
    cleared = []
    for lag in lags:
        size = factor * MIN_EFFECT * (1 + max(lag.total_seconds - bound, 0) / (3 * TRIAL))
        cleared += [lag] * hold.is_cleared(build_channel(**fields), size * hold.compute_response(lag))
    assert cleared == []


@pytest.mark.parametrize("lag", [NO_LAG, Lag(60.0), Lag(600.0), Lag(600.0, 60.0), Lag(0.0, 45.0)], ids=str)
def test_repeated_short_pulses_stay_within_the_miss_budget(lag):
    hold, miss_count = Hold(3, 12), 0
    response = MIN_EFFECT * (1 + lag.total_seconds / (3 * TRIAL)) * hold.compute_response(lag)
    for seed in range(150):
        channel = build_channel()
        miss_count += any(hold.is_cleared(channel, response + hold.draw_noise([seed, x])) for x in range(3))
    assert not exceeds_rate(miss_count, 150, 0.1)


def test_uncertain_noise_unit_lowers_the_largest_cleared_estimate():
    def build_uncertain_channel():
        channel = build_channel()
        channel.model.noise.difference_count = 24
        return channel

    uncertain, certain = (
        find_largest_cleared_estimate(x, Hold()) for x in (build_uncertain_channel, build_channel)
    )
    assert 0 < uncertain < certain - 0.1


def test_precise_estimate_is_cleared_only_a_quarter_below_its_size():
    """The rest covers the responses between the members of the lag family."""
    estimate = find_largest_cleared_estimate(lambda: build_channel(min_effect_absolute=4.0), Hold(60, 60))
    assert estimate == pytest.approx(3.0, abs=0.05)


@pytest.mark.parametrize("previous_effect", [1.0, 5.0])
def test_earlier_coupling_is_resolved_by_a_stricter_bound_below_its_effect(previous_effect):
    def build_coupled_channel():
        channel = build_channel()
        channel.model.neighbors[0] = Neighbor(previous_effects={0: previous_effect})
        return channel

    resolved, cleared = (
        find_largest_cleared_estimate(x, Hold(14)) for x in (build_coupled_channel, build_channel)
    )
    assert 0 < resolved < min(cleared - 0.1, previous_effect / 2)


@pytest.mark.parametrize("previous_effect", [0.5, 1.0, 5.0])
def test_earlier_coupling_is_resolved_only_by_a_bound_below_its_effect(previous_effect):
    channel = build_channel()
    channel.model.neighbors[0] = Neighbor(previous_effects={0: previous_effect})
    assert any(Hold(14).is_cleared(channel, 0.0) for _ in range(20))
    assert channel.tests["bound"][0] <= min(previous_effect, MIN_EFFECT)


def test_clearly_nonzero_response_is_not_cleared_because_of_the_noise_unit():
    hold, channel = Hold(), build_channel()
    channel.model.noise.unit = 10.0
    assert not hold.is_cleared(channel, 4 * hold.compute_response())
    assert channel.tests["is_suspect"][0]
    assert hold.is_cleared(build_channel(min_effect_absolute=20.0), 4 * hold.compute_response())


def test_look_after_failed_trains_does_not_spend_the_first_share_of_the_miss_budget_again():
    def build_refuted_channel():
        channel = build_channel()
        channel.tests["failure_count"] = 3
        return channel

    again, first = (find_largest_cleared_estimate(x, Hold(6)) for x in (build_refuted_channel, build_channel))
    assert 0 < again < first - 0.1


def test_estimate_that_moves_without_new_information_needs_a_larger_margin():
    """The hold gives an error of 0.37."""

    def build_measured_channel(error):
        channel = build_channel()
        channel.tests[["error", "first_deflection"]] = error, 3.0
        return channel

    refit, retest = (
        find_largest_cleared_estimate(partial(build_measured_channel, error), Hold()) for error in (0.37, 0.8)
    )
    assert 0 < refit < retest - 0.15


def test_clearance_is_withdrawn_while_the_channel_is_not_calibrated():
    hold, channel = Hold(3), build_channel()
    assert hold.is_cleared(channel, 0.0)
    channel.model.noise.difference_count = 0
    assert not hold.is_cleared(channel, 50 * hold.compute_response())
    assert not channel.is_calibrated


def test_clearance_is_withdrawn_when_the_noise_unit_turns_out_smaller():
    hold, channel = Hold(3), build_channel()
    channel.model.noise.unit = 2.0
    assert hold.is_cleared(channel, MIN_EFFECT * hold.compute_response())
    channel.model.noise.unit = 1.0
    assert not hold.is_cleared(channel, MIN_EFFECT * hold.compute_response())


def test_unexplained_late_response_is_pursued_before_any_long_delay_has_shown():
    hold = Hold(4)
    assert not hold.is_cleared(build_channel(), 12 * hold.compute_response(Lag(0.0, 11 * TRIAL)))


def test_push_that_raises_only_the_spread_is_not_cleared():
    hold, channel = Hold(), build_channel()
    assert not hold.is_cleared(
        channel, 5 * MIN_EFFECT * hold.compute_response() * np.resize([1, -1], len(hold.times))
    )
    assert channel.tests["is_variance"][0]


def test_raised_spread_is_not_cleared_by_a_precise_mean():
    hold = Hold(400, 400)
    assert not hold.is_cleared(build_channel(), 3 * hold.compute_response() * np.resize([1, -1], 1200))


@pytest.mark.parametrize("delay", [0.0, 45.0])
def test_sharp_response_on_a_slow_channel_is_not_taken_for_level_shifts(delay):
    hold, channel = Hold(17), build_channel(Lag(90.0))
    hold.is_cleared(channel, 10 * hold.compute_response(Lag(0.0, delay)) + hold.draw_noise(0))
    assert channel.tests["effect"][0] == pytest.approx(10, rel=0.1)
    assert channel.tests["score"][0] > 10


def test_edge_of_a_slow_response_of_the_smallest_size_is_not_taken_for_a_level_shift():
    """A shift would remove the looks in which the response is largest, and leave the others to clear it."""
    hold, lag, cleared_count = Hold(4), Lag(600.0), 0
    response = MIN_EFFECT * (1 + 600 / 3 / TRIAL) * hold.compute_response(lag)
    for seed in range(0, 600, 4):
        channel = build_channel()
        cleared_count += any(hold.is_cleared(channel, response + hold.draw_noise(seed + x)) for x in range(4))
    assert cleared_count <= 15


@pytest.mark.parametrize("cause", range(3))
def test_late_response_keeps_every_sender_open_that_could_have_caused_it(cause):
    hold, channel = Hold(4, sender_count=3), build_channel(sender_ids="bcd")
    rise, fall = Lag(40.0, (21 - 8 * cause) * TRIAL - 20).compute_step_responses(
        hold.times, hold.edges[cause]
    )
    hold.is_cleared(channel, 12 * (rise - fall) + hold.draw_noise(0))
    assert channel.mark_uncleared(channel.planned_ranges)[::2].all()


def test_lag_family_has_every_delay_up_to_a_declared_bound_within_half_a_trial():
    lags = build_channel(max_lag_seconds=210.0).build_lag_family().lags
    assert np.diff(np.unique(lags[np.isclose(lags.sum(axis=1), 210), 1])).max() == pytest.approx(TRIAL)


def test_hold_that_is_noisier_than_its_channel_has_a_larger_error():
    hold, calm, noisy = Hold(), build_channel(), build_channel()
    hold.is_cleared(calm, hold.draw_noise(0))
    hold.is_cleared(noisy, 3 * hold.draw_noise(0))
    assert noisy.tests["error"][0] > 2 * calm.tests["error"][0]


def test_errors_grow_when_placebo_pulses_show_that_the_spectrum_is_wrong():
    hold, errors = Hold(sender_count=12), []
    for correlation in (0.0, 0.5):
        channel = build_channel(sender_ids="bcdefghijklm")
        channel.model.noise.fitted_count, channel.model.noise.spectrum_count = 0, 1200
        hold.is_cleared(channel, lfilter([1], [1, -correlation], hold.draw_noise(0)))
        errors.append(np.median(channel.tests["error"][::2]) / channel.model.noise.scale)
    assert errors[1] > 1.25 * errors[0]


def test_errors_are_honest_under_correlated_noise():
    hold, scores = Hold(4, sender_count=6), []
    for seed in range(40):
        channel = build_channel(sender_ids="bcdefg")
        channel.model.noise = NoiseModel()
        hold.is_cleared(channel, lfilter([1], [1, -0.8], hold.draw_noise(seed)))
        scores += (channel.tests["effect"] / channel.tests["error"])[::2].tolist()
    assert np.std(scores) == pytest.approx(1, abs=0.2)


def test_too_few_readings_for_a_noise_unit_clear_nothing():
    hold, channel = Hold(6, 6), build_channel()
    channel.model.noise = NoiseModel()
    assert not hold.is_cleared(channel, np.resize([1.0, -1.0], len(hold.times)))


@pytest.mark.parametrize("neighbors", [{}, {1: Neighbor(size=20.0)}], ids=["unscreened", "coupled"])
def test_noise_unit_comes_from_the_time_in_which_a_neighbor_held(neighbors):
    hold, channel = Hold(), build_channel(sender_ids="bc")
    channel.model.noise, channel.model.neighbors = NoiseModel(), dict(neighbors)
    start, end = 25 * TRIAL, 60 * TRIAL
    exploration = 6 * hold.draw_noise(1) * ((hold.times < start) | (hold.times > end))
    hold.is_cleared(channel, hold.draw_noise(0) + exploration, [(1, start, end, False, False)])
    assert channel.is_calibrated
    assert channel.model.noise.unit == pytest.approx(1, abs=0.3)


def test_rare_spikes_do_not_inflate_the_noise_unit():
    values = np.random.default_rng(0).normal(size=100)
    values[[20, 70]] = 1000
    assert estimate_unit(np.diff(values)) < 1.2


def test_noise_unit_that_rests_on_few_spikes_is_rarely_overestimated():
    rng = np.random.default_rng(0)
    values = rng.normal(size=(400, 150)) + 10 * (rng.random((400, 150)) < 0.02)
    units = np.array([estimate_unit(row) for row in np.diff(values)])
    assert (units > 1.15 * values.std()).mean() < 0.1


def test_level_between_two_boundaries_of_a_coarse_sensor_clears_nothing():
    channel = build_channel()
    channel.model.sensor = Sensor(quantum=30.0, dither=0.02)
    assert not Hold().is_cleared(channel, 0.0)


def test_look_that_met_a_disturbance_does_not_cancel_the_others():
    hold, channel = Hold(2), build_channel()
    assert not any(hold.is_cleared(channel, effect * hold.compute_response()) for effect in (2, 2, 2, 2, -6))


def test_lag_bound_includes_the_error_of_the_own_lag():
    channel = build_channel(Lag(40.0))
    channel.model.own_lag = replace(channel.model.own_lag, error=0.25)
    assert channel.compute_lag_bound(channel.required_ranges) >= 2 * 50
