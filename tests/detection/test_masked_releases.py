"""Neither another effect, a steady washout nor a small size hides a release that trials keep on."""

import pytest

from tests.detection.response_plant import Response, ResponseSweep, assert_coupled_or_kept_open, find_effect
from tests.detection.test_washouts import WITHIN_TRIALS
from vantra.protocol.records import Lease, LeaseState, VoidReason

HARM = Response("ab", 50, release=30, **WITHIN_TRIALS)


class IntermittentTunerSweep(ResponseSweep):
    """The trials of "a" start the response only before the first two rounds. Later high pushes are void."""

    def __init__(self, seed):
        super().__init__("ab", [HARM], seed)
        self.plant.choose_values = lambda loop_id, now: {"x": 0.8 * (self._round_id < 3 and loop_id == "a")}

    def _schedule_experiment(self, experiment, hold, events):
        if self._round_id >= 3 and (experiment.sender, experiment.pulses[0].probe_index) == ("a", 0):
            return Lease(experiment.id, "a", LeaseState.CANCELLED, void_reason=VoidReason.LATE_GRANT)
        return super()._schedule_experiment(experiment, hold, events)


@pytest.mark.parametrize("seed", range(3))
def test_late_release_is_listed_beside_an_immediate_effect_of_the_other_probe(seed):
    verdict = ResponseSweep("ab", [HARM, Response("ab", -8, side=-1)], seed).run_to_deadline()["ab"]
    assert not verdict.is_provisional
    assert [find_effect(verdict, x).effect for x in (0, 1)] == pytest.approx([50, -8], abs=2)


@pytest.mark.parametrize("seed", range(4))
def test_late_release_is_not_hidden_by_an_immediate_benefit_of_the_same_probe(seed):
    verdict = ResponseSweep("ab", [HARM, Response("ab", -8)], seed).run_to_deadline()["ab"]
    assert 40 < find_effect(verdict, 0).effect < 52


def test_late_spread_is_not_listed_for_the_other_probe():
    responses = [Response("ab", spread=15, release=30, **WITHIN_TRIALS), Response("ab", -8, side=-1)]
    verdict = ResponseSweep("ab", responses, 102).run_to_deadline()["ab"]
    assert sorted((x.probe_index, x.moment) for x in verdict.effects) == [(0, "variance"), (1, "mean")]


def test_immediate_effect_takes_few_washouts():
    for seed in range(5):
        verdict = ResponseSweep("ab", [Response("ab", -8, side=-1)], seed).run_rounds(6)["a", "b"]
        assert not verdict.is_provisional and [x.probe_index for x in verdict.effects] == [1], seed


@pytest.mark.parametrize("ramp_per_hour", [0, 15])
def test_washout_that_no_trial_preceded_covers_no_look_at_another_level(ramp_per_hour):
    for seed in range(10):
        sweep = IntermittentTunerSweep(seed)
        sweep.plant.ramp_per_hour = ramp_per_hour
        assert_coupled_or_kept_open(sweep, 5)


def test_small_late_release_is_usually_confirmed_and_otherwise_within_the_stated_bound():
    response = HARM._replace(mean=3)
    verdicts = [ResponseSweep("ab", [response], seed).run_to_deadline()["ab"] for seed in range(20)]
    bounds = [x.bounds[0].release_effect for x in verdicts if not x.coupled]
    assert len(bounds) <= 5 and sum(x < response.mean for x in bounds) <= 1


def test_clearance_on_white_noise_rules_out_a_late_release_of_4_noise_units():
    for seed in range(5):
        for verdict in ResponseSweep("ab", [], seed).run_to_deadline().values():
            assert verdict.ruled_out_effect <= verdict.bounds[0].release_effect < 4, seed
