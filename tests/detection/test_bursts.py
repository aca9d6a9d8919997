"""A channel that was calibrated between bursts of noise, which then pass for responses."""

import numpy as np

from tests.detection.test_channel_fit import add_segments, build_channel, build_segment, scale_shape
from vantra.detection.evidence import Neighbor


def fit_bursts(neighbors):
    """The first hold has a noise unit of 1, and the later ones about 4.5."""
    rng, responses = np.random.default_rng(4), [scale_shape("linear", 0)] * 20
    channel = add_segments(build_channel(), [build_segment(rng, 0, responses)])
    channel.model.neighbors = dict(enumerate(neighbors))
    for index in range(1, 12):
        noise = rng.normal(size=100) + 15 * (rng.random(100) < 0.1)
        add_segments(channel, [build_segment(rng, index, responses, noise=noise)])
    return channel


def test_many_responses_that_no_log_shows_do_not_limit_the_noise_unit():
    channel = fit_bursts([Neighbor(size=4.0) for _ in range(20)])
    assert channel.is_calibrated
    assert channel.model.noise.unit > 3


def test_noise_unit_rises_only_after_a_confirmed_neighbor_has_held():
    channel = fit_bursts([Neighbor(size=4.0, is_confirmed=not index) for index in range(20)])
    assert not channel.is_calibrated
    assert channel.model.noise.unit < 1.5
