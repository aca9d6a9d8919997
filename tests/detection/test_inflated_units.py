"""Frequent excursions inflate the noise unit. That neither clears a response nor keeps a pair open."""

import math

import pytest

from tests.detection.physical_plants import PeriodicLoad, build_sweep
from tests.detection.synthetic_channel import Hold, build_channel
from vantra.detection.rules import event_rate


@pytest.mark.parametrize(("quiet_scale", "expected"), [(10.0, True), (4.0, False)])
def test_visible_response_below_an_inflated_min_effect_is_not_cleared(quiet_scale, expected):
    hold, channel = Hold(width=40), build_channel()
    noise = channel.model.noise
    noise.scale, noise.unit, noise.quiet_scale = 10.0, 10.0, quiet_scale
    assert hold.is_cleared(channel, 8.0 * hold.compute_response()) == expected


def count_verdicts(seeds):
    return sum(("a", "b") in build_sweep(PeriodicLoad(300, 60, 100, 0), x).run_rounds(20) for x in seeds)


def test_pulses_that_keep_meeting_a_periodic_load_do_not_keep_its_pair_open(monkeypatch):
    verdict_count = count_verdicts(range(3, 9))
    monkeypatch.setattr(event_rate, "MAX_PERIODIC_LOOK_COUNT", math.inf)
    assert count_verdicts(range(3, 9)) < verdict_count
