"""Wrong limits that remain. Each has a journal entry named after its reason."""

import numpy as np
import pytest

from tests.diagnosis.response_model import diagnose_response


def compute_dead_zone_effect(a):
    return 200 * max(a - 0.4, 0) / 0.6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="spikes_collapse_complete_limit")
def test_complete_limit_keeps_the_harmless_range_despite_unrelated_spikes():
    rng = np.random.default_rng(201)

    def add_spikes(experiment, times, values):
        values += rng.uniform(200, 900, len(values)) * (rng.random(len(values)) < 0.02)

    diagnosis, _ = diagnose_response(compute_dead_zone_effect, seed=200, edit_readings=add_spikes)
    (limit,) = diagnosis.limits
    assert diagnosis.incomplete_receivers or (limit.low <= -0.75 and 0.3 <= limit.high <= 0.41), limit


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="spikes_collapse_complete_limit")
def test_complete_limit_excludes_a_harm_of_rare_spikes():
    rng = np.random.default_rng(1)

    def add_spikes(experiment, times, values):
        probabilities = np.zeros(len(times))
        for pulse, push in zip(experiment.pulses, experiment.push_values, strict=True):
            probabilities[(times > pulse.start) & (times < pulse.end)] = 0.02 * (push["a"] > 0.1)
        values += rng.uniform(200, 900, len(values)) * (rng.random(len(values)) < probabilities)

    diagnosis, _ = diagnose_response(compute_dead_zone_effect, edit_readings=add_spikes)
    (limit,) = diagnosis.limits
    assert diagnosis.incomplete_receivers or limit.high <= 0.1, limit
