"""Three distant washouts on one line cover a look on that line, and rarely a masked one."""

import math
import random

import pytest

from vantra.detection.evidence import Washout, WashoutLooks
from vantra.detection.rules.drift_lines import is_on_drift_line
from vantra.detection.rules.release import has_steady_level

HOUR = 3600.0


def build_washout(levels_by_hour):
    return Washout(
        steady_levels=list(levels_by_hour.values()), steady_times=[HOUR * x for x in levels_by_hour]
    )


@pytest.mark.parametrize(
    ("levels_by_hour", "hour", "level", "expected"),
    [
        ({0: 0.0, 10: 101.0, 20: 200.0}, 5, 52.0, True),
        ({0: 0.0, 10: 101.0, 20: 200.0}, 23.9, 240.0, True),
        ({0: 0.0, 10: 101.0, 20: 200.0, 90: 0.0}, 5, 50.0, True),
        ({0: 0.0, 10: 101.0, 20: 200.0}, 5, 55.0, False),
        ({0: 0.0, 10: 101.0, 20: 200.0}, 26, 260.0, False),
        ({0: 0.0, 10: 110.0, 20: 200.0}, 5, 50.0, False),
        ({0: 0.0, 1: 10.0, 20: 200.0}, 10, 100.0, False),
        ({0: 0.0, 20: 200.0}, 10, 100.0, False),
    ],
    ids=[
        "between",
        "margin",
        "nearest",
        "off_the_line",
        "too_late",
        "curved",
        "two_clusters",
        "two_washouts",
    ],
)
def test_look_is_covered_only_on_a_verified_line(levels_by_hour, hour, level, expected):
    looks = WashoutLooks(levels=[level], timed_levels=[(HOUR * hour, level)])
    assert has_steady_level(build_washout(levels_by_hour), looks, min_event=2.0) == expected


def test_look_with_a_step_is_not_covered():
    looks = WashoutLooks(levels=[50.0], timed_levels=[(5 * HOUR, 50.0)], has_step=True)
    assert not has_steady_level(build_washout({0: 0.0, 10: 100.0, 20: 200.0}), looks, min_event=2.0)


@pytest.mark.parametrize(
    "step_size", [10.0, 20.0, 40.0]
)  # The contract covers late releases from 10 noise units.
@pytest.mark.parametrize("cycle_amplitude", [0.0, 5.0, 15.0, 40.0])
def test_daily_cycle_and_random_walk_rarely_cancel_a_masked_response(step_size, cycle_amplitude):
    rng, covered_count, trial_count = random.Random(0), 0, 2000
    for _ in range(trial_count):
        phase, slope, walk, previous_hour, levels = rng.uniform(0, 24), rng.gauss(0, 5), 0.0, 0.0, {}
        for hour in sorted(rng.uniform(0, 40) for _ in range(rng.randint(4, 8))):
            walk, previous_hour = walk + rng.gauss(0, 0.8 * math.sqrt(hour - previous_hour)), hour
            cycle = cycle_amplitude * math.sin(2 * math.pi * (hour + phase) / 24)
            levels[hour] = slope * hour + walk + cycle + rng.gauss(0, 0.5)
        hour = rng.choice(list(levels))
        masked_level = levels.pop(hour) + step_size
        covered_count += is_on_drift_line(build_washout(levels), HOUR * hour, masked_level, min_event=2.0)
    assert covered_count < 0.05 * trial_count
