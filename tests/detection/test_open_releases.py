"""Late releases that remain wrong. Each has a journal entry named after its reason."""

import pytest

from tests.detection.response_plant import TIMEOUT_VALUE, Response, ResponseSweep, find_effect
from vantra.fleet.model import Settings
from vantra.planning.rounds.planner import LoopConstraint

WITHIN_TRIALS = {"knee": 0.3, "saturation": 0.3}


def is_cleared(sweep):
    verdict = sweep.run_rounds(12).get(("a", "b"))
    return bool(verdict and not verdict.coupled)


@pytest.mark.xfail(strict=True, reason="release_beyond_washout_cleared")
def test_release_that_outlasts_a_washout_is_not_cleared():
    responses = [Response("ab", 50, release=120, **WITHIN_TRIALS)]
    assert not any(is_cleared(ResponseSweep("ab", responses, seed)) for seed in range(3))


@pytest.mark.xfail(strict=True, reason="short_washout_clears_late_release")
@pytest.mark.parametrize("is_fleet_cap", [True, False])
def test_late_release_is_not_cleared_under_a_short_cap(is_fleet_cap):
    responses, sweeps = [Response("ab", 50, release=40, **WITHIN_TRIALS)], []
    for seed in range(3):
        settings = Settings(max_hold_seconds=600 if is_fleet_cap else 1800)
        sweeps.append(ResponseSweep("ab", responses, seed, settings=settings))
        sweeps[-1].constraints["a"] = LoopConstraint(remaining_hold_seconds=600)
    assert not any(map(is_cleared, sweeps))


@pytest.mark.xfail(strict=True, reason="lasting_timeouts_misreported")
def test_late_release_of_timeouts_is_sized_within_two_errors():
    response, deviations = Response("ab", outlier_rate=0.6, release=15, **WITHIN_TRIALS), []
    for seed in range(3):
        effect = find_effect(ResponseSweep("ab", [response], seed).run_to_deadline()["ab"], 0)
        deviations.append((effect.effect - 0.6 * (TIMEOUT_VALUE - 100)) / effect.effect_error)
    assert sum(abs(x) > 2 for x in deviations) <= 1, deviations


@pytest.mark.xfail(strict=True, reason="vetoed_washout_blocks_clearance")
def test_clearance_provokes_no_veto_of_an_owner_who_allows_short_holds():
    """The owner vetoes every 70 trials, and each veto starts a backoff."""
    sweep = ResponseSweep("ab", [], 3)
    while plan := sweep.plan_round():
        assert max(x.end - x.start for x in plan.holds) < 68 * Settings().trial_seconds
        sweep.analyze_holds(sweep.execute_round(plan))
