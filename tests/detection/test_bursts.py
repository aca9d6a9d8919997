"""Channels whose bursts or spikes of noise pass for responses."""

import numpy as np
import pytest

from tests.detection.test_channel_fit import add_segments, build_channel, build_segment, scale_shape
from vantra.detection.evidence import Estimate, Neighbor
from vantra.detection.model.irregular import Irregularity
from vantra.detection.model.probe_shape import ProbeShape
from vantra.detection.updates.estimation import update_fit
from vantra.detection.updates.irregular_tests import _drop_endless_shape
from vantra.experiment.lag import Lag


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


def fit_spikes(has_coincidence=False, neighbor=None, first_spike_index=0, last_spike_index=100):
    """Spikes of 30 in a fifth of the selected readings make a noise unit of up to 12. Sender 23 holds."""
    rng, channel, indexes = np.random.default_rng(5), build_channel(), np.arange(100)
    is_selected = (indexes >= first_spike_index) & (indexes < last_spike_index)
    for index in range(6):
        noise = rng.normal(size=100) + 30 * (rng.random(100) < 0.2) * is_selected
        add_segments(channel, [build_segment(rng, index, [], noise=noise)])
    channel.model.noise.has_coincidence = has_coincidence
    channel.model.neighbors = {23: neighbor} if neighbor else {}
    update_fit(channel, None)
    return channel.model.noise.unit


@pytest.mark.parametrize(
    "fields", [{"has_coincidence": True}, {"neighbor": Neighbor(size=500.0, is_confirmed=True)}]
)
def test_spikes_count_as_noise_only_if_they_also_occur_beyond_the_reach_of_an_irregular_sender(fields):
    assert fit_spikes(**fields) > 0.8 * fit_spikes() > 6
    assert fit_spikes(**fields, first_spike_index=6, last_spike_index=13) < 1.5


@pytest.mark.parametrize(
    ("fall", "is_kept"), [(Lag(0.0, 750.0), True), (Lag(1500.0), False), (Lag(0.0, 3000.0), False)]
)
def test_spread_that_would_outlast_every_washout_gets_no_shape(fall, is_kept):
    result = Irregularity(ProbeShape(Lag(0.0), fall), None, Estimate(10.0, 1.0, 10.0), False, 3, 40)
    assert bool(_drop_endless_shape(build_channel(), result).shape) == is_kept
