"""A response that has shown is cleared only by enough looks without it, around its time of day."""

import pytest
from msgspec.structs import replace

from tests.detection.sweeps import ChangingSweep, StrictSweep, build_coupling, build_scenario
from vantra.detection.model.look_assessment import Look, assess_looks
from vantra.protocol.verdicts import DAY_SECONDS
from vantra.simulation.plant import Plant
from vantra.simulation.scoring import exceeds_rate

HOUR = 3600
NOON = 12 * HOUR
RARE_DISTURBANCES, FREQUENT_DISTURBANCES = 1e-4, 0.03  # As probabilities that one imitates a response.
PAIRS = ["ab", "bc", "cd", "de", "ef", "fa"]


def assess(*rows, earlier_times=(), earlier_effect=0.0):
    """Each row is a time, an effect, and for a response the probability of its imitation."""
    looks = [
        Look(index, x[0], x[1], 0.5, 0.0, False, x[2] if x[2:] else None) for index, x in enumerate(rows)
    ]
    return assess_looks(looks, earlier_times, earlier_effect, 2.0, 0.1)


def list_absences(*hours):
    return [(hour * HOUR, 0.0) for hour in hours]


def test_one_look_outvotes_a_response_that_disturbances_often_imitate():
    assessment = assess((NOON, 20.0, FREQUENT_DISTURBANCES), *list_absences(18))
    assert not assessment.is_recurrent
    assert assessment.weights.keys() == {0}


def test_looks_without_a_clear_response_do_not_outvote_it():
    assessment = assess((NOON, 20.0, RARE_DISTURBANCES), *list_absences(*range(14, 34)))
    assert assessment.is_recurrent and assessment.is_contradicted
    assert assessment.weights.keys() == set(range(1, 21))
    assert assessment.required_windows == ((NOON - HOUR, NOON + HOUR),)


@pytest.mark.parametrize(
    ("hours", "expected_windows"),
    [((12.5,), ((NOON - HOUR, NOON),)), ((35.5,), ((NOON + 1, NOON + HOUR + 1),)), ((12.5, 35.5), None)],
)
def test_earlier_coupling_must_be_absent_both_before_and_after_its_time_of_day(hours, expected_windows):
    absences = list_absences(*sorted([*range(14, 24), *hours]))
    assessment = assess(*absences, earlier_times=[NOON - DAY_SECONDS], earlier_effect=20.0)
    assert assessment.is_recurrent == bool(expected_windows)
    assert assessment.required_windows == (expected_windows or ())


@pytest.mark.parametrize(
    ("near_hour", "last_hour", "is_recurrent"),
    [
        pytest.param(12.5, 18, True, id="may_have_ended"),
        pytest.param(11.5, 5, True, id="may_not_have_started"),
        pytest.param(12.5, 8.4, True, id="four_hours_fit_between"),
        pytest.param(12.5, 9.5, False, id="bracketed_from_before"),
        pytest.param(11.5, 14.5, False, id="bracketed_from_after"),
        pytest.param(11.5, 11.9, False, id="at_its_time"),
    ],
)
def test_coupling_of_four_hours_a_day_is_not_cleared_from_one_side_after_a_lost_day(
    near_hour, last_hour, is_recurrent
):
    looks = list_absences(near_hour, 17, 18, 19, 48 + last_hour)
    assert (
        assess(*looks, earlier_times=[NOON - DAY_SECONDS], earlier_effect=20.0).is_recurrent == is_recurrent
    )


def test_two_looks_at_its_time_of_day_do_not_rule_out_an_intermittent_response():
    assessment = assess((NOON, 20.0, RARE_DISTURBANCES), *list_absences(12.5, 35.5))
    assert assessment.is_recurrent and not assessment.required_windows


def test_smaller_response_in_the_other_looks_is_not_outvoted():
    assessment = assess((NOON, 9.0, RARE_DISTURBANCES), (14 * HOUR, 2.0), (16 * HOUR, 2.0))
    assert assessment.weights.keys() == {0} and not assessment.is_contradicted


def test_spike_at_another_time_does_not_replace_the_time_of_an_earlier_coupling():
    rows = [*list_absences(19.5), (20 * HOUR, 6.0, 0.005), *list_absences(20.5, *range(21, 34))]
    assessment = assess(*rows, earlier_times=[NOON - DAY_SECONDS], earlier_effect=6.0)
    assert [start for start, _ in assessment.required_windows] == [NOON - HOUR, NOON + 1]


def build_timed_scenario(active_hours):
    return build_scenario("abcdef", [build_coupling(x, 8, active_hours=active_hours) for x in PAIRS])


def list_couplings(verdicts):
    return sorted("".join(pair) for pair, verdict in verdicts.items() if verdict.coupled)


@pytest.mark.parametrize("active_hours", [(16.6, 0.6), (23.9, 7.9)], ids=["ends", "starts"])
def test_coupling_that_shows_near_the_edge_of_its_hours_is_confirmed_and_stays(active_hours):
    sweep = StrictSweep(build_timed_scenario(active_hours), 0)
    couplings = list_couplings(sweep.run_rounds())
    assert len(couplings) >= 4
    sweep.time = 7 * DAY_SECONDS + NOON
    sweep.start_sweep()
    verdicts = sweep.run_rounds()
    assert set(couplings) <= set(list_couplings(verdicts))
    assert all(verdict.sweep_id == 2 for verdict in verdicts.values())


def test_resolved_coupling_cites_pushes_on_both_sides_of_its_time_of_day():
    scenario = build_scenario("abc", [build_coupling("ba", 8)])
    sweep = ChangingSweep(scenario, 0)
    coupled = sweep.run_rounds()["b", "a"]
    sweep.plant = Plant(type(scenario)(scenario.fleet, replace(scenario.plant, couplings=())), 1)
    sweep.time = NOON
    sweep.start_retest("a", ["b"])
    resolved = sweep.run_rounds()["b", "a"]
    assert not resolved.coupled and resolved.ruled_out_effect < abs(coupled.effect)
    assert any(
        any(
            start < DAY_SECONDS + time - 1 and DAY_SECONDS + time - HOUR < end
            for start, end in resolved.evidence_spans
        )
        and any(
            start < DAY_SECONDS + time + HOUR and DAY_SECONDS + time < end
            for start, end in resolved.evidence_spans
        )
        for time, _ in coupled.evidence_spans
    )


class PeriodicPlant(Plant):
    """The couplings of `PAIRS` act for half of every 20 minutes."""

    def read_channels(self, loop_id, now):
        [sender] = [x[0] for x in PAIRS if x[1] == loop_id]
        position = max(self.read_parameters(sender, now)["x"], 0) * ((now + 190 * ord(sender)) % 1200 < 600)
        self.shown_times[loop_id] += [now] * (position == 1)
        return {"load": super().read_channels(loop_id, now)["load"] + 20 * position}


def test_intermittent_coupling_that_a_whole_pulse_shows_is_confirmed():
    """If the median of its looks decided, a third of them would be cleared."""
    results = []
    for seed in range(10):
        scenario = build_scenario("abcdef", [])
        sweep = StrictSweep(scenario, seed)
        sweep.plant, sweep.time = PeriodicPlant(scenario, seed), 120.0 * seed
        shown_times = sweep.plant.shown_times = {loop_id: [] for loop_id in "abcdef"}
        verdicts = sweep.run_rounds()
        for pair in PAIRS:
            times = shown_times[pair[1]]
            if any(last - first < 50 for first, last in zip(times, times[3:], strict=False)):
                results.append(verdicts[tuple(pair)].coupled)
    assert len(results) >= 25 and not exceeds_rate(results.count(False), len(results), 0.04)


def test_intermittent_coupling_that_four_readings_show_is_confirmed():
    results = []
    for seed in range(4):
        scenario = build_scenario("abcdef", [])
        sweep = StrictSweep(scenario, seed)
        sweep.plant, sweep.time = PeriodicPlant(scenario, seed), 300.0 * seed
        sweep.plant.shown_times = {loop_id: [] for loop_id in "abcdef"}
        verdicts = sweep.run_rounds()
        results += (verdicts[tuple(x)].coupled for x in PAIRS if len(sweep.plant.shown_times[x[1]]) >= 4)
    assert len(results) >= 10 and results.count(False) <= 1
