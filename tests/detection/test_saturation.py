"""A channel that no push can move any more clears no coupling."""

import math

import numpy as np
import pytest

from tests.detection.physical_plants import STEP_SECONDS, build_sweep
from tests.detection.synthetic_channel import Hold, build_channel
from vantra.detection.evidence import Neighbor
from vantra.detection.readings.ramps import RampEvidence, update_ramp_evidence
from vantra.detection.rules import saturation
from vantra.detection.rules.interface import Undecidable
from vantra.detection.rules.level_changes import find_level_changes
from vantra.protocol.verdicts import DAY_SECONDS, UndecidedReason

SEEDS = range(3)


class FillingTank:
    """It fills within about an hour, and stays full. A push changes the inflow by a third."""

    level = 0.0

    def advance(self, sender, receiver, time, rng):
        self.level = min(self.level + STEP_SECONDS * (0.3 + 0.1 * sender), 1200)
        return rng.gauss(self.level + 20 * receiver, 2)


class SlowLatch:
    """It adds 25 while a tank is over half full. A push fills or empties the tank within 5 minutes."""

    level = 0.4

    def advance(self, sender, receiver, time, rng):
        self.level = min(max(self.level + STEP_SECONDS * math.trunc(1.1 * sender) / 300, 0), 1)
        return rng.gauss(100 + 60 * receiver + 25 * (self.level > 0.5), 1)


class OneWayLatch:
    """The first high push adds 40 for good."""

    is_on = False

    def advance(self, sender, receiver, time, rng):
        self.is_on |= sender > 0.9
        return rng.gauss(100 + 60 * receiver + 40 * self.is_on, 1)


class SmallTank:
    """The first high push opens a valve, and it is full 5 minutes later."""

    level = 0.0

    def advance(self, sender, receiver, time, rng):
        self.level = min(self.level + STEP_SECONDS * (sender > 0.9 or self.level > 0), 300)
        return rng.gauss(self.level + 20 * receiver, 1)


def count_clearances(model_type, seeds, kind=None):
    verdicts = (build_sweep(model_type(), x, "abc", kind).run_rounds(25).get(("a", "b")) for x in seeds)
    return sum(bool(x and not x.coupled) for x in verdicts)


@pytest.mark.parametrize("model_type", [FillingTank, SlowLatch, OneWayLatch, SmallTank])
def test_saturated_channel_is_cleared_only_without_the_rule(model_type, monkeypatch):
    assert count_clearances(model_type, SEEDS) == 0
    monkeypatch.setattr(saturation, "evaluate_rule", lambda *_: {})
    assert count_clearances(model_type, SEEDS) > 0


def test_pair_on_a_full_tank_names_its_reason_unless_the_channel_is_a_gauge():
    sweep = build_sweep(FillingTank(), 0, "abc")
    sweep.run_rounds(25)
    assert sweep.states["b"].undecided["a"] is UndecidedReason.IRREGULAR_RESPONSE
    assert count_clearances(FillingTank, [0], "gauge") == 1


@pytest.mark.parametrize(
    "compute_levels",
    [
        lambda times: 5000 * np.sin(math.tau * times / DAY_SECONDS),
        lambda times: -500 * np.exp((times[0] - times) / 400) * (times[0] < 5000),
    ],
    ids=["daily_cycle", "own_transients"],
)
def test_gauge_never_stays_at_a_limit(compute_levels):
    rng, evidence = np.random.default_rng(0), RampEvidence()
    for start in np.arange(0, 2 * DAY_SECONDS, 1800):
        times = start + np.arange(0, 900, 15.0)
        evidence = update_ramp_evidence(evidence, times, rng.normal(compute_levels(times)))
        assert not evidence.limit_span or np.diff(evidence.limit_span) <= saturation.MIN_LIMIT_SECONDS


@pytest.mark.parametrize(
    ("failure_count", "raw_bound", "expected"), [(3, 20, True), (2, 20, False), (3, 0, False)]
)
def test_sender_that_failed_three_trains_amid_excursions_is_undecidable(failure_count, raw_bound, expected):
    hold, channel = Hold(width=8), build_channel()
    assert hold.is_cleared(channel, 0.3 * hold.draw_noise(0))
    channel.tests[["failure_count", "raw_bound"]] = failure_count, raw_bound
    assert isinstance(saturation.evaluate_rule(channel, [0]).get(0), Undecidable) == expected


@pytest.mark.parametrize(("size", "is_confirmed"), [(0.0, False), (30.0, False), (30.0, True)])
def test_shifts_that_another_sender_can_cause_keep_no_pair_open(size, is_confirmed):
    hold, channel = Hold(width=12), build_channel()
    hold.is_cleared(channel, 30.0 * (hold.times > hold.edges[0].mean()) + 0.3 * hold.draw_noise(0))
    channel.model.neighbors[1] = Neighbor(size=size, is_confirmed=is_confirmed)
    assert bool(saturation.evaluate_rule(channel, [0])) != bool(size)


def add_holds(channel, levels, ramp_start=math.inf):
    """Add one hold at each of `levels`. The first rises by 40 within 5 minutes of `ramp_start`."""
    hold = Hold(width=8)
    for index, level in enumerate(levels):
        ramp = 40 * np.clip((hold.times - ramp_start) / 300, 0, 1) * (index == 0)
        hold.is_cleared(channel, level + ramp + hold.draw_noise(index))


@pytest.mark.parametrize(("ramp_start", "expected"), [(600.0, True), (100.0, False), (1000.0, False)])
def test_lasting_ramp_concerns_only_the_sender_in_whose_pulse_it_began(ramp_start, expected):
    channel = build_channel()
    add_holds(channel, [0, 40, 40], ramp_start)
    channel.model.neighbors.clear()
    assert bool(saturation.evaluate_rule(channel, [0])) == expected


def test_drift_between_distant_holds_is_no_level_change():
    channel = build_channel()
    add_holds(channel, [0, 100, 100])
    assert not find_level_changes(channel).changes


@pytest.mark.parametrize(
    ("signs", "is_exposed", "expected"),
    [([1, -1, -1, 1], True, False), ([1, -1, -1, 1], False, True), ([1, 1, 1, 1], True, True)],
)
def test_changes_of_random_signs_amid_unreported_trials_end_no_pair(signs, is_exposed, expected):
    hold, channel = Hold(width=8), build_channel(sender_ids="bc")
    explorers = [(1, 0.0, 0.0, False, False)] * is_exposed
    for sign in signs:
        hold.is_cleared(channel, 30.0 * sign * hold.compute_response() + hold.draw_noise(0), explorers)
    channel.model.neighbors.clear()
    assert isinstance(saturation.evaluate_rule(channel, [0]).get(0), Undecidable) == expected
