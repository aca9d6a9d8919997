"""Single pulses widen the error of a large effect, and show a harm that no estimate has."""

import math

import pytest

from tests.detection.physical_plants import STEP_SECONDS, build_sweep
from tests.detection.response_plant import Response, ResponseSweep, find_effect
from tests.detection.synthetic_channel import Hold, build_channel
from vantra.detection import pulse_review
from vantra.detection.evidence import Neighbor
from vantra.detection.updates import decisions
from vantra.experiment.lag import Lag
from vantra.protocol.verdicts import Effect

SEEDS = range(4)


class SwitchingGain:
    """The high pushes add 60 and 120 in turn."""

    push_count, is_pushed = 0, False

    def advance(self, sender, receiver, time, rng):
        self.push_count += sender > 0.9 and not self.is_pushed
        self.is_pushed = sender > 0.9
        return rng.gauss(200 + 60 * receiver + 60 * (1 + self.push_count % 2) * self.is_pushed, 1)


def count_covering_errors():
    effects = (find_effect(build_sweep(SwitchingGain(), x).run_rounds(40)["a", "b"], 0) for x in SEEDS)
    return sum(max(abs(x.effect - 60), abs(x.effect - 120)) < 4 * x.effect_error for x in effects)


def test_error_of_a_changing_gain_reaches_both_of_its_sizes(monkeypatch):
    assert count_covering_errors() == len(SEEDS)
    monkeypatch.setattr(decisions, "review_pulses", lambda channel, sender, effects: effects)
    assert count_covering_errors() < len(SEEDS)


@pytest.mark.parametrize("trials", [0, 4])
def test_error_of_a_constant_gain_stays_small(trials):
    for seed in SEEDS:
        response = Response("ab", 100, rise=trials, fall=trials)
        effect = find_effect(ResponseSweep("abc", [response], seed).run_to_deadline()["ab"], 0)
        assert effect.effect_error < 3 and effect.effect == pytest.approx(100, abs=4), seed


class FullTank:
    """It fills slowly until it is full. The high push fills it faster, and the low one drains it."""

    level = 0.0

    def advance(self, sender, receiver, time, rng):
        self.level = min(self.level + STEP_SECONDS * (0.05 + 0.4 * math.trunc(1.1 * sender)), 0.0)
        return rng.gauss(1000 + self.level + 20 * receiver, 1)


def count_harms():
    verdicts = (build_sweep(FullTank(), x).run_rounds(15)["a", "b"] for x in SEEDS)
    return sum(any(x.effect > 0 for x in verdict.effects) for verdict in verdicts)


def test_harm_on_a_level_at_its_limit_is_usually_listed(monkeypatch):
    """It shows only in a pulse that follows a helpful one."""
    assert count_harms() > len(SEEDS) / 2
    monkeypatch.setattr(pulse_review, "_find_hidden_harm", lambda *_: None)
    assert count_harms() <= 1  # The ordinary estimate has the harm with one seed.


@pytest.mark.parametrize(("effect", "score", "expected"), [(450, 40, [27]), (450, 5, []), (100, 40, [])])
def test_fitted_ramp_opposite_to_a_helpful_rate_is_listed_as_a_harm(effect, score, expected):
    """Step tests that start at the level's limit have removed it from the pair's effects."""
    hold, channel = Hold(), build_channel(goal="minimize")
    hold.is_cleared(channel, hold.draw_noise(0))
    channel.tests["effect"], channel.tests["score"] = (-500, effect), (150, score)
    channel.model.neighbors[0] = Neighbor(lag=Lag(2400.0), size=500.0, is_confirmed=True)
    helpful = Effect("load", 0, -30.0, 1.0, 100.0, horizon_seconds=150.0)
    harms = pulse_review.list_hidden_harms(channel, 0, [helpful])
    assert [x.effect for x in harms] == pytest.approx(expected)
