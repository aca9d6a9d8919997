"""A round is futile when no experiment that starts soon has all of its loops."""

import pytest

from vantra.experiment.round_index import RoundIndex
from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource
from vantra.fleet.topology import Topology
from vantra.planning.rounds.futility import FutilityTracker
from vantra.protocol.rounds import Experiment, Hold, Pulse, RoundPlan, TrainDesign


def build_index(experiments=None, required_hold=(0, 900)):
    """Loop a screens from 100 to 160. Then b confirms a train of c, for which d must hold."""
    parameters = {"setpoint": Parameter(-1.0, 0.0, 1.0)}
    loops = tuple(Loop(name, ("water",), (Channel("load"),), parameters) for name in "abcd")
    experiments = experiments or (
        Experiment("1-0", "a", (Pulse(100, 160, 0),)),
        Experiment("1-1", "c", (Pulse(600, 660, 0),), train=TrainDesign(600, 30, 4, 0)),
    )
    holds = (
        *(Hold(name, 0, 900) for name in "ac"),
        Hold("d", *required_hold),
        Hold("b", 0, 900, ("1-1",), ("c", "d")),
    )
    return RoundIndex(
        Topology(Fleet((Resource("water"),), loops)), RoundPlan(1, 1, 0, 900, holds, experiments)
    )


@pytest.mark.parametrize(
    ("remaining_loops", "now", "expected"),
    [
        pytest.param("abcd", 0, False, id="all_hold"),
        pytest.param("ad", 50, False, id="screening_has_a_receiver"),
        pytest.param("a", 50, True, id="sender_is_alone"),
        pytest.param("d", 170, False, id="closing_reference_is_running"),
        pytest.param("bcd", 400, False, id="train_has_all_loops"),
        pytest.param("abd", 400, True, id="sender_left"),
        pytest.param("acd", 400, True, id="receiver_left"),
        pytest.param("abc", 400, True, id="required_loop_left"),
        pytest.param("b", 850, False, id="no_experiment_remains"),
    ],
)
def test_futility(remaining_loops, now, expected):
    assert (FutilityTracker(build_index()).find_check_time(set(remaining_loops), now) == now) is expected


@pytest.mark.parametrize("end", [300, 660])
def test_train_is_not_lost_with_a_loop_whose_hold_was_planned_to_end_earlier(end):
    tracker = FutilityTracker(build_index(required_hold=(0, end)))
    assert tracker.find_check_time(set("abc"), end) > end


def test_train_is_lost_with_a_loop_whose_hold_was_planned_to_end_with_it():
    tracker = FutilityTracker(build_index(required_hold=(0, 720)))
    assert tracker.find_check_time(set("abc"), 400) == 400


def build_screening(*starts_by_sender):
    return tuple(
        Experiment(f"1-{index}", sender, (Pulse(start, start + 60, 0),))
        for index, (sender, start) in enumerate(starts_by_sender)
    )


def test_round_becomes_futile_after_the_reference_of_the_last_completed_experiment():
    tracker = FutilityTracker(build_index(build_screening(*(("a", start) for start in range(0, 800, 90)))))
    assert tracker.find_check_time(set("bcd"), 160) == 210
    assert tracker.find_check_time(set("bcd"), 210) == 210


@pytest.mark.parametrize(
    ("remaining_loops", "start", "expected"),
    [("bcd", 1000, False), ("bcd", 3000, True), ("abcd", 3000, False)],
)
def test_round_is_futile_if_a_lost_experiment_leaves_a_gap_longer_than_a_restart(
    remaining_loops, start, expected
):
    tracker = FutilityTracker(build_index(build_screening(("a", 100), ("b", start))))
    assert (tracker.find_check_time(set(remaining_loops), 50) == 50) is expected
    assert tracker.find_check_time(set(remaining_loops), 300) > 300
