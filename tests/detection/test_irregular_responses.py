"""Responses that no symmetric lag describes end as coupled, with all of their effects and honest errors."""

import itertools
import math

import pytest

from tests.detection.response_plant import TIMEOUT_VALUE, Response, ResponseSweep, find_effect
from vantra.fleet.model import Channel
from vantra.fleet.probes import MAX_DEFAULT_PROBE_COUNT, list_default_probes
from vantra.fleet.validation import MAX_PARAMETERS_PER_LOOP

LINEAR = {"knee": 0.0, "saturation": 1.0}
SEEDS = range(4)


def map_pair(loop_ids, responses, seed, **options):
    """Return the final verdict of "a" toward "b". All pairs without a response must be uncoupled."""
    verdicts = ResponseSweep(loop_ids, responses, seed, **options).run_to_deadline()
    assert len(verdicts) == len(loop_ids) * (len(loop_ids) - 1)
    assert {pair for pair, x in verdicts.items() if x.coupled} == {x.pair for x in responses}
    assert not verdicts["ab"].is_provisional
    return verdicts["ab"]


def assert_effect(verdict, probe_index, expected, moment="mean", max_relative_error=0.3):
    effect = find_effect(verdict, probe_index, moment)
    assert effect, verdict.effects
    assert effect.effect == pytest.approx(expected, abs=3.5 * effect.effect_error)
    assert effect.effect_error < max_relative_error * abs(expected)
    assert effect.min_effect < 3.2


@pytest.mark.parametrize(
    ("loop_ids", "response"),
    [
        ("ab", Response("ab", 50, release=8)),
        ("abcdef", Response("ab", 12, release=20)),
        ("abc", Response("ab", -20, release=8, **LINEAR)),
        ("ab", Response("ab", 30, rise=0.1, fall=100)),
        ("abcd", Response("ab", 12, fall=20)),
        ("abc", Response("ab", 30, rise=10)),
    ],
)
def test_asymmetric_response_is_confirmed_and_sized(loop_ids, response):
    for seed in SEEDS:
        verdict = map_pair(loop_ids, [response], seed)
        assert_effect(verdict, 0, response.mean)
        assert all(x.moment == "mean" for x in verdict.effects)


@pytest.mark.parametrize(("neutral_rate", "added_rate"), [(0.003, 0.4), (0.02, 0.6), (0.1, 0.6)])
def test_more_frequent_timeouts_are_a_coupling(neutral_rate, added_rate):
    for seed in SEEDS:
        verdict = map_pair("ab", [Response("ab", outlier_rate=added_rate)], seed, timeout_rate=neutral_rate)
        assert_effect(verdict, 0, added_rate * (TIMEOUT_VALUE - 100), max_relative_error=0.4)


def test_more_frequent_spikes_are_a_coupling():
    for seed in SEEDS:
        verdict = map_pair("abcd", [Response("ab", outlier_rate=0.5, outlier_size=100)], seed)
        assert_effect(verdict, 0, 50, max_relative_error=0.4)


@pytest.mark.parametrize(("loop_ids", "saturation"), [("ab", 0.2), ("ab", 1.0), ("abc", 1.0)])
def test_spread_that_dominates_the_first_hold_stays_out_of_the_noise_unit(loop_ids, saturation):
    responses = [Response("ab", spread=15, side=x, knee=0, saturation=saturation) for x in (1, -1)]
    for seed in SEEDS:
        verdict = map_pair(loop_ids, responses, seed)
        for probe_index in (0, 1):
            assert_effect(verdict, probe_index, 15, "variance", max_relative_error=0.4)


@pytest.mark.parametrize(("first_index", "noise_ratio"), [(5, 0.02), (0, 0.1), (30, 0.001)])
def test_temporary_low_noise_keeps_no_uncoupled_pair_open(first_index, noise_ratio):
    for seed in SEEDS:
        sweep, indexes = ResponseSweep("ab", [], seed), itertools.count(-first_index)
        sweep.plant.own_gain = 0.0
        sweep.plant.convert_reading = lambda loop_id, value, indexes=indexes: (
            100 + (value - 100) * noise_ratio if loop_id == "b" and 0 <= next(indexes) < 20 else value
        )
        verdict = sweep.run_rounds(10).get(("a", "b"))
        assert verdict and not verdict.coupled, seed


def test_helpful_mean_does_not_hide_a_harmful_spread():
    for seed in SEEDS:
        verdict = map_pair("ab", [Response("ab", -60, 15, **LINEAR)], seed)
        assert_effect(verdict, 0, -60)
        assert_effect(verdict, 0, 15, "variance")


def test_spread_does_not_hide_a_smaller_harm_of_the_mean():
    for seed in SEEDS:
        verdict = map_pair("ab", [Response("ab", 10, 20)], seed)
        assert_effect(verdict, 0, 10, max_relative_error=0.4)
        assert_effect(verdict, 0, 20, "variance")


@pytest.mark.parametrize(
    ("parameters", "harm"),
    [
        ("xy", Response("ab", 40, side=-1, parameter="y", rise=20, fall=20, **LINEAR)),
        ("x", Response("ab", 40, side=-1, rise=20, fall=20)),
        ("x", Response("ab", 20, side=-1, delay=3.7)),
    ],
)
def test_fast_effect_does_not_hide_a_harm_with_another_lag(parameters, harm):
    for seed in SEEDS:
        verdict = map_pair("abc", [Response("ab", -30, **LINEAR), harm], seed, parameters=parameters)
        assert_effect(verdict, 0, -30)
        assert_effect(verdict, 1, harm.mean, max_relative_error=0.5)


def test_neighbor_with_two_lags_hides_no_other_sender():
    responses = [
        Response("ab", 5),
        Response("cb", 3000, knee=0.3, saturation=1, rise=7, fall=7),
        Response("cb", -1000, side=-1, **LINEAR),
    ]
    for seed in SEEDS:
        assert_effect(map_pair("abc", responses, seed), 0, 5)


@pytest.mark.parametrize(("neighbor_effect", "offset"), [(5e5, 0.0), (10, 1e13)])
def test_large_readings_do_not_raise_the_noise_unit(neighbor_effect, offset):
    for seed in SEEDS:
        sweep = ResponseSweep("abc", [Response("ab", 8), Response("cb", neighbor_effect)], seed)
        sweep.plant.convert_reading = lambda _, value: value + offset
        assert_effect(sweep.run_to_deadline()["ab"], 0, 8)


def test_plain_response_lists_no_spread():
    for seed, size in enumerate([5, 50, 500, 5000]):
        verdict = map_pair("abc", [Response("ab", size, rise=seed, fall=seed, **LINEAR)], seed)
        assert all(x.moment == "mean" and math.isfinite(x.effect_error) for x in verdict.effects)


@pytest.mark.parametrize("parameters", ["qrstuvwx", "mnopqrstuvwx"])
def test_four_effects_that_cancel_under_every_binary_subset_are_found(parameters):
    gains = zip(parameters, (20, -20, -20, 20), strict=False)
    responses = [
        Response("ab", gain * side, side=side, parameter=name, **LINEAR)
        for name, gain in gains
        for side in (1, -1)
    ]
    sweep = ResponseSweep("ab", responses, 0, parameters)
    assert sweep.run_until(lambda: any(x.coupled for x in sweep.states["b"].verdicts))


def test_default_probes_fit_the_keys_of_the_planner():
    parameters = tuple((f"p{index}", True, True) for index in range(MAX_PARAMETERS_PER_LOOP))
    counts = [len(list_default_probes(parameters[: x + 1])) for x in range(len(parameters))]
    assert max(counts) == MAX_DEFAULT_PROBE_COUNT


def test_estimate_of_a_suspect_is_its_harm():
    responses = [Response("ab", -60), Response("ab", 20, side=-1)]
    sweep = ResponseSweep("ab", responses, 0, channels=(Channel("load", goal="minimize"),))
    sweep.run_rounds(1)
    estimate = sweep.states["b"].estimates["a"]
    assert estimate.is_suspect and estimate.effect == pytest.approx(20, abs=3)
