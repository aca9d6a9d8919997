"""Long holds supply washouts at no cost, also under drift and after a washout was requested."""

import itertools
import string

import pytest

from tests.detection.response_plant import Response, ResponseSweep
from tests.detection.synthetic_channel import TRIAL, Hold, build_channel
from vantra.detection.evidence import Washout, WashoutLooks, decode_evidence
from vantra.detection.model.fitting import fit_channel
from vantra.detection.model.hold_residuals import HoldResiduals
from vantra.detection.rules import duration
from vantra.detection.rules.release import has_steady_level
from vantra.fleet.model import Settings

HOUR = 3600.0
RISING_WASHOUT = Washout(steady_levels=[100.0, 120.0], steady_times=[0.0, HOUR])


@pytest.mark.parametrize(
    ("timed_levels", "has_step", "is_steady"),
    [
        ([(2 * HOUR, 141.0)], False, True),
        ([(2 * HOUR, 141.0), (9 * HOUR, 50.0)], False, True),
        ([(2 * HOUR, 141.0)], True, False),
        ([(2 * HOUR, 147.0)], False, False),
        ([(5 * HOUR, 200.0)], False, False),
        ([(30 * HOUR, 105.0)], False, False),
    ],
    ids=[
        "on_the_drift",
        "one_on_the_drift",
        "step_at_a_pulse",
        "off_the_drift",
        "too_late",
        "level_by_chance",
    ],
)
def test_level_of_a_look_is_compared_with_the_drift_of_the_washouts(timed_levels, has_step, is_steady):
    looks = WashoutLooks(levels=[x for _, x in timed_levels], timed_levels=timed_levels, has_step=has_step)
    assert has_steady_level(RISING_WASHOUT, looks, min_event=2.0) == is_steady


@pytest.mark.parametrize(("cycle_hours", "is_steady"), [(0.75, True), (1.7, True), (2.2, False)])
def test_washouts_of_the_next_two_holds_cover_a_look_unless_the_cycle_is_long(cycle_hours, is_steady):
    washout = Washout(steady_levels=[120.0, 140.0], steady_times=[cycle_hours * HOUR, 2 * cycle_hours * HOUR])
    looks = WashoutLooks(levels=[101.0], timed_levels=[(0.0, 101.0)])
    assert has_steady_level(washout, looks, min_event=2.0) == is_steady


@pytest.mark.parametrize(("steady_levels", "is_steady"), [([100.0, 102.0], True), ([100.0], False)])
def test_two_washouts_without_drift_cover_a_look_at_any_time(steady_levels, is_steady):
    looks = WashoutLooks(levels=[105.0], timed_levels=[(30 * HOUR, 105.0)])
    assert has_steady_level(Washout(steady_levels=steady_levels), looks, min_event=2.0) == is_steady


def test_washouts_that_were_stored_without_times_predict_no_level():
    looks = WashoutLooks(levels=[140.0], timed_levels=[(2 * HOUR, 140.0)])
    assert not has_steady_level(Washout(steady_levels=[100.0, 120.0]), looks, min_event=2.0)


@pytest.mark.parametrize("has_step", [False, True])
def test_one_washout_covers_the_looks_of_its_own_hold(has_step):
    looks = WashoutLooks(levels=[100.0, 150.0], has_steady_hold=True, has_step=has_step)
    assert has_steady_level(Washout(steady_levels=[100.0]), looks, min_event=2.0) != has_step


def test_short_first_pass_under_a_long_cap_needs_no_further_washout():
    sweep = ResponseSweep("abcdefgh", [], 0, settings=Settings(max_hold_seconds=3600))
    bounds = [x.bounds[0] for x in sweep.run_rounds(1).values()]
    assert len(bounds) > 8 * 7 / 2 and min(x.release_seconds for x in bounds) > 850


def test_long_first_pass_under_drift_clears_most_pairs_without_another_experiment():
    loop_ids = string.ascii_letters[:40]
    sweep, experiment_counts = ResponseSweep(loop_ids, [], 0), {}
    sweep.plant.ramp_per_hour = 20
    for _ in range(5):
        sweep.run_rounds(1)
        for receiver, state in sweep.states.items():
            for pair in decode_evidence(state).pairs:
                if any(x.is_requested for x in pair.washouts.values()):
                    experiment_counts.setdefault((pair.sender, receiver), pair.experiment_count)
    verdicts = sweep.run_rounds(0)
    assert len(verdicts) > len(loop_ids) * (len(loop_ids) - 1) / 2
    requested = experiment_counts.keys() & verdicts.keys()
    assert any(sweep.get_pair(*x).experiment_count == experiment_counts[x] for x in requested)


@pytest.mark.parametrize(("size", "is_steady"), [(3.0, True), (6.0, False)])
def test_small_level_shift_counts_only_against_the_washout_that_contains_it(size, is_steady):
    hold, channel = Hold(width=4, reference=60), build_channel()
    hold.is_cleared(channel, size * (hold.times > 100 * TRIAL))
    residuals = HoldResiduals(channel, fit_channel(channel.model.segments, channel).segment_fits[-1])
    assert residuals.is_steady(scale=1.0) == is_steady
    assert not residuals.has_shift(0.0, hold.edges[0, 0])
    assert residuals.has_shift(hold.edges[0, 1], hold.times[-1])


def list_washout_leads(sweep):
    """Run `sweep`. Return, by served washout, the holds of its sender and receiver before the first pulse."""
    leads = []
    for plan in iter(sweep.plan_round, None):
        starts = {hold.loop: hold.start for hold in plan.holds}
        for receiver, sender in ((x.loop, y) for x in plan.holds for y in x.retested_senders):
            time = min(x.pulses[0].start for x in plan.experiments if x.sender == sender)
            is_requested = any(x.is_requested for x in sweep.get_pair(sender, receiver).washouts.values())
            if is_requested and time - starts[sender] > 60 * TRIAL:
                leads.append(((time - starts[sender]) / TRIAL, (time - starts[receiver]) / TRIAL))
        sweep.analyze_holds(sweep.execute_round(plan))
    return leads


@pytest.mark.parametrize(
    ("loop_ids", "has_duration_rule"),
    [*itertools.product(["ab", "abcde"], [True, False]), ("abcdefgh", True)],
)
def test_receiver_records_only_the_end_of_a_washout_but_every_pulse_after_it(
    loop_ids, has_duration_rule, monkeypatch
):
    if not has_duration_rule:
        monkeypatch.setattr(duration, "evaluate_rule", lambda *_: {})
    leads = [x for seed in range(4) for x in list_washout_leads(ResponseSweep(loop_ids, [], seed))]
    assert leads and all(receiver_lead >= 10 for _, receiver_lead in leads)
    # A receiver that sends a long push holds for it, also during a washout.
    if not has_duration_rule or len(loop_ids) - 1 > duration.MAX_SENDER_COUNT:
        assert any(receiver_lead < 35 for _, receiver_lead in leads)


def test_receiver_records_the_whole_washout_once_a_masked_response_has_shown():
    sweep = ResponseSweep("ab", [Response("ab", 12, knee=0.3, saturation=0.3, release=50)], 0)
    assert max(receiver_lead for _, receiver_lead in list_washout_leads(sweep)) > 50
    assert sweep.run_to_deadline()["ab"].coupled
