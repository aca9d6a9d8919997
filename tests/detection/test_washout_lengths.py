"""A washout lasts as long as the settings ask and the cap allows, and a clearance states that release."""

import pytest

from tests.detection.response_plant import TRIAL_SECONDS, Response, ResponseSweep
from tests.detection.test_washouts import WITHIN_TRIALS
from vantra.detection.evidence import Washout, WashoutLooks
from vantra.detection.ledger import Ledger
from vantra.detection.updates.washouts import count_interrupted_hold
from vantra.detection.washout_lengths import MAX_INTERRUPTED_COUNT, compute_washout_seconds
from vantra.fleet.model import Settings
from vantra.planning.rounds.planner import LoopConstraint
from vantra.protocol.verdicts import UndecidedReason


def build_sweep(release_trials, seed, fleet_cap, agent_cap, max_release_seconds=None):
    responses = [Response("ab", 50, release=release_trials, **WITHIN_TRIALS)]
    settings = Settings(max_hold_seconds=fleet_cap, max_release_seconds=max_release_seconds)
    sweep = ResponseSweep("ab", responses, seed, settings=settings)
    if agent_cap:
        sweep.constraints["a"] = LoopConstraint(remaining_hold_seconds=agent_cap)
    return sweep


@pytest.mark.parametrize(("fleet_cap", "agent_cap"), [(600, None), (1800, 600)])
def test_release_within_a_short_cap_is_not_cleared(fleet_cap, agent_cap):
    for seed in range(3):
        sweep = build_sweep(30, seed, fleet_cap, agent_cap)
        assert "ab" not in sweep.run_to_deadline(), seed
        assert sweep.states["b"].undecided == {"a": UndecidedReason.TOO_SLOW_FOR_CAP}, seed
        assert sweep.states["b"].estimates["a"].is_suspect, seed


@pytest.mark.parametrize(("release_trials", "fleet_cap"), [(100, 3600), (120, 7200)])
def test_max_release_seconds_confirms_a_later_release(release_trials, fleet_cap):
    verdict = build_sweep(release_trials, 0, fleet_cap, None, fleet_cap / 2).run_to_deadline()["ab"]
    assert verdict.coupled and verdict.effect == pytest.approx(50, abs=1)


@pytest.mark.parametrize(("max_release_seconds", "expected_seconds"), [(None, 900), (1, 900), (2400, 2400)])
def test_washout_follows_max_release_seconds_and_not_the_cap(max_release_seconds, expected_seconds):
    settings = Settings(max_hold_seconds=7200, max_release_seconds=max_release_seconds)
    for verdict in ResponseSweep("ab", [], 0, settings=settings).run_to_deadline().values():
        assert -3 * TRIAL_SECONDS < verdict.bounds[0].release_seconds - expected_seconds < 30 * TRIAL_SECONDS


@pytest.mark.parametrize(
    ("release_trials", "fleet_cap", "agent_cap", "min_trials"),
    [(120, 1800, None, 58), (40, 600, None, 18), (40, 1800, 600, 18)],
)
def test_clearance_does_not_claim_a_release_that_outlasts_the_holds(
    release_trials, fleet_cap, agent_cap, min_trials
):
    for seed in range(3):
        verdicts = build_sweep(release_trials, seed, fleet_cap, agent_cap).run_to_deadline()
        assert verdicts["ba"].bounds[0].release_seconds >= min_trials * TRIAL_SECONDS, seed
        if (verdict := verdicts.get("ab")) and not verdict.coupled:
            assert verdict.bounds[0].release_seconds < release_trials * TRIAL_SECONDS, seed


def test_clearance_after_only_short_holds_rules_out_no_late_release():
    sweep = ResponseSweep("ab", [], 0)
    sweep.constraints = dict.fromkeys("ab", LoopConstraint(remaining_hold_seconds=16 * TRIAL_SECONDS))
    assert [x.bounds[0].release_seconds for x in sweep.run_rounds(30).values()] == [0, 0]


def test_interruptions_shorten_the_washout_of_a_response_without_a_known_release():
    sweep = ResponseSweep("ab", [], 0, settings=Settings(max_hold_seconds=5400))
    sweep.run_rounds(1)
    ledger = Ledger(sweep.topology, sweep.states["b"])
    washout = ledger.pairs[0].washouts[0] = Washout(looks={0: WashoutLooks(count=1, response_count=1)})
    lengths = []
    for _ in range(MAX_INTERRUPTED_COUNT + 1):
        lengths.append(compute_washout_seconds(ledger, 0, 0))
        count_interrupted_hold(ledger.pairs[0])
    assert min(lengths[:-1]) >= 2700 and 900 <= lengths[-1] <= 1100
    washout.release_seconds = 2000.0
    assert compute_washout_seconds(ledger, 0, 0) > 2000
