"""The recursive computation of lagged responses, against their closed form."""

import itertools

import numpy as np
import pytest

from vantra.detection.model.responses import compute_responses


def compute_step_response(elapsed, time_constant):
    return -np.expm1(-np.maximum(elapsed, 0.0) / time_constant) if time_constant else 1.0 * (elapsed > 0)


@pytest.mark.parametrize("seed", range(40))
def test_responses_equal_the_closed_form(seed):
    rng = np.random.default_rng(seed)
    input_count, group_count = rng.integers(1, 12, 2)
    times = rng.choice([15.0, 15.0, 30.0, 7.5], rng.integers(1, 80)).cumsum()
    # The edges include reading times and infinities. The pulses overlap, and are not sorted by input.
    edges = np.sort(rng.choice([-np.inf, np.inf, *times[::8], *rng.uniform(-50, 1500, 6)], (seed, 2)))
    pulses = np.column_stack([rng.integers(input_count, size=seed), edges, rng.normal(size=seed)])
    lags = rng.choice([0.0, 0.1, 15.0, 40.0, 600.0], (group_count, input_count, 2))
    expected = np.zeros((len(times), input_count, group_count))
    for (source, start, end, height), group in itertools.product(pulses, range(group_count)):
        time_constant, delay = lags[group, int(source)]
        rise, fall = (compute_step_response(times - (edge + delay), time_constant) for edge in (start, end))
        expected[:, int(source), group] += height * (rise - fall)

    responses = compute_responses(times, pulses, lags)

    np.testing.assert_allclose(responses, expected.reshape(len(times), -1), rtol=0, atol=1e-8)
