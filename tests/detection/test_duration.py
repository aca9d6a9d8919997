"""A channel with few senders is cleared only after a long push of each full probe."""

import pytest

from tests.detection.physical_plants import STEP_SECONDS, build_sweep
from tests.detection.response_plant import Response, ResponseSweep
from tests.detection.sweeps import StrictSweep, build_scenario
from tests.detection.synthetic_channel import build_channel
from vantra.detection.evidence import PairEvidence
from vantra.detection.rules import duration

SEEDS = range(3)


class WriteCache:
    """The high push fills it within 4 minutes, and the low one empties it. It adds 40 while it is full."""

    level = 0.0

    def advance(self, sender, receiver, time, rng):
        rate = (1 / 240 if sender > 0.9 else -1 / 240 if sender < -0.9 else 0.0) - self.level / 3000
        self.level = min(max(self.level + STEP_SECONDS * rate, -1), 0.9)
        return rng.gauss(100 + 60 * receiver + 40 * (self.level > 0.85 and sender > 0.9), 1)


def count_couplings():
    verdicts = (build_sweep(WriteCache(), x, "abc").run_rounds(30).get(("a", "b")) for x in SEEDS)
    return sum(bool(x and x.coupled) for x in verdicts)


def test_response_that_needs_minutes_of_load_is_coupled_only_with_the_rule(monkeypatch):
    assert count_couplings() == len(SEEDS)
    monkeypatch.setattr(duration, "evaluate_rule", lambda *_: {})
    assert count_couplings() == 0


def test_long_pushes_follow_the_other_work_on_their_resource():
    sweep, is_confirmed = ResponseSweep("abc", [Response("ab", 20)], 0), False
    while plan := sweep.plan_round():
        assert is_confirmed or all(x.end - x.start < 285 for y in plan.experiments for x in y.pulses)
        sweep.analyze_holds(sweep.execute_round(plan))
        is_confirmed = any(x.coupled for x in sweep.states["b"].verdicts)


@pytest.mark.parametrize(("loop_ids", "expected_seconds"), [("ab", 300), ("abcde", 270), ("abcdefg", 180)])
def test_clearances_state_their_long_pushes(loop_ids, expected_seconds):
    verdicts = StrictSweep(build_scenario(loop_ids, []), 0).run_rounds()
    assert len(verdicts) == len(loop_ids) * (len(loop_ids) - 1)
    assert min(x.longest_push_seconds for x in verdicts.values()) >= expected_seconds - 15


def test_opposite_probes_get_their_long_pushes_in_separate_holds():
    channel, pair = build_channel(), PairEvidence("b", 0.0)
    assert list(duration.evaluate_rule(channel, pair, 0, 1)) == [0]
    pair.push_seconds[0] = 300.0
    assert list(duration.evaluate_rule(channel, pair, 0, 1)) == [1]
    assert not duration.evaluate_rule(channel, pair, 0, duration.MAX_SENDER_COUNT + 1)
