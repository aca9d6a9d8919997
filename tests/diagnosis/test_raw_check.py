"""Limits for responses that the fit of the mean drops or explains away."""

import numpy as np
import pytest

from benchmarks.irregular_limits import PLANTS, Plant, add_ramp, compute_dead_zone_effect, diagnose_plant
from tests.diagnosis.response_model import create_sender, diagnose_response
from vantra.detection.model.noise import RANDOM_WALK_SPECTRUM
from vantra.protocol.diagnoses import Tolerance


def test_limit_keeps_the_harmless_range_despite_unrelated_spikes():
    rng = np.random.default_rng(201)

    def add_spikes(experiment, times, values):
        values += rng.uniform(200, 900, len(values)) * (rng.random(len(values)) < 0.02)

    diagnosis, _ = diagnose_response(compute_dead_zone_effect, seed=200, edit_readings=add_spikes)
    (limit,) = diagnosis.limits
    assert limit.low <= -0.75 and 0.3 <= limit.high <= 0.41, limit


def test_complete_limit_excludes_a_harm_of_rare_spikes():
    rng = np.random.default_rng(1)

    def add_spikes(experiment, times, values):
        probabilities = np.zeros(len(times))
        for pulse, push in zip(experiment.pulses, experiment.push_values, strict=True):
            probabilities[(times > pulse.start) & (times < pulse.end)] = 0.02 * (push["a"] > 0.1)
        values += rng.uniform(200, 900, len(values)) * (rng.random(len(values)) < probabilities)

    diagnosis, _ = diagnose_response(compute_dead_zone_effect, edit_readings=add_spikes)
    (limit,) = diagnosis.limits
    assert (diagnosis.incomplete_receivers, limit.low, limit.high <= 0.1) == ({}, -1, True), limit
    assert diagnosis.channels[0].has_excursion_harm


@pytest.mark.parametrize(
    ("name", "min_high"),
    [
        ("larger_spikes", 0),
        ("frequent_spikes", 0.3),
        ("battery", 0.25),
        ("tank", 0.15),
        ("counter", 0.3),
        ("tank_and_dead_zone", 0.1),
        ("latch", 0.15),
        ("latch_and_dead_zone", 0.15),
    ],
)
def test_limit_is_complete_and_safe(name, min_high):
    diagnosis, _ = diagnose_plant(PLANTS[name], 0)
    (limit,) = diagnosis.limits
    assert diagnosis.incomplete_receivers == {}
    assert limit.low <= -0.75 and min_high <= limit.high <= PLANTS[name].safe_high, limit


def test_limit_on_a_wrapping_counter_has_a_horizon():
    rng = np.random.default_rng(0)

    def accumulate_readings(experiment, times, values):
        rates = 100 + rng.normal(0, 2**0.5, len(times))
        for pulse, push in zip(experiment.pulses, experiment.push_values, strict=True):
            rates[(times > pulse.start) & (times < pulse.end)] += 5 * max(push["a"] - 0.6, 0) / 0.4
        values[:] = rates.cumsum() % 3000

    diagnosis, _ = diagnose_response(
        lambda a: 0.0,
        edit_readings=accumulate_readings,
        compute_verdict_effect=lambda a: 50.0 * (a > 0),
        spectrum=RANDOM_WALK_SPECTRUM,
        is_counter=True,
    )
    (limit,) = diagnosis.limits
    assert (diagnosis.incomplete_receivers, diagnosis.channels[0].horizon_seconds) == ({}, 86400)
    assert limit.low <= -0.75 and 0.2 <= limit.high <= 0.6, limit


@pytest.mark.parametrize("name", ["drift", "small_unrelated_spikes"])
def test_harmless_irregularity_costs_no_range_and_at_most_one_hold(name):
    (diagnosis, hold_count), (_, ordinary_count) = (diagnose_plant(PLANTS[x], 0) for x in (name, "ordinary"))
    assert (diagnosis.incomplete_receivers, diagnosis.limits[0].low) == ({}, -1)
    assert 0.38 <= diagnosis.limits[0].high <= 0.41 and hold_count <= ordinary_count + 1


def test_spikes_narrow_only_the_parameter_that_causes_them():
    diagnosis, _ = diagnose_plant(PLANTS["frequent_spikes"], 0, sender=create_sender("ab"))
    cause, other = diagnosis.limits
    assert (cause.high <= 0.6, other.low, other.high) == (True, -1, 1)


@pytest.mark.parametrize("hours", [1, 4])
def test_limit_on_a_level_follows_the_stated_horizon(hours):
    """The level rises by 480 an hour at 1, and in proportion below."""
    tolerances = [Tolerance("c", 240, horizon_seconds=3600 * hours)]
    diagnosis, _ = diagnose_plant(
        Plant(add_ramp(2, 0, False), 0, verdict_effect=20), 0, tolerances=tolerances
    )
    assert (diagnosis.incomplete_receivers, diagnosis.channels[0].horizon_seconds) == ({}, 3600 * hours)
    assert 0.8 * 0.5 / hours <= diagnosis.limits[0].high <= 1.05 * 0.5 / hours


def test_limit_excludes_a_push_that_makes_a_known_error_code_frequent():
    rng = np.random.default_rng(0)

    def add_codes(experiment, times, values):
        probabilities = np.full(len(times), 0.02)
        for pulse, push in zip(experiment.pulses, experiment.push_values, strict=True):
            probabilities[(times > pulse.start) & (times < pulse.end)] += 0.4 * (push["a"] > 0.2)
        values[rng.random(len(times)) < probabilities] = -9999

    diagnosis, _ = diagnose_response(
        compute_dead_zone_effect, edit_readings=add_codes, error_codes=(-9999.0,)
    )
    assert (diagnosis.incomplete_receivers, diagnosis.limits[0].high <= 0.2) == ({}, True), diagnosis.limits
