"""Both tests keep their level under noise that none of the noise models describes (P6)."""

import numpy as np
import pytest

from tests.investigation.harness import LATENCY, build_loops
from vantra.experiment.lag import Lag
from vantra.experiment.trains import draw_schedules
from vantra.fleet.model import Fleet, Resource
from vantra.fleet.topology import Topology
from vantra.investigation import search
from vantra.investigation.cases import build_case
from vantra.investigation.randomized_tests import HoldDesign, evaluate_hold, evaluate_train
from vantra.investigation.ranking import Ranking, Suspect
from vantra.investigation.recordings import RecordedTrain, Recording
from vantra.protocol.investigations import InvestigationRequest
from vantra.protocol.records import TrialLog, VoidReason
from vantra.protocol.rounds import TrainDesign

SUSPECT = Suspect("batch-0", "latency", 10.0, {"u": 0.8}, Lag(0.0), 1.0, 0)
TIMES = 15 * (np.arange(50) + 0.5)
TRAIN = TrainDesign(75.0, 30.0, 20, 0)
CASE = build_case(
    Topology(Fleet((Resource("feed"),), tuple(build_loops(2)))), InvestigationRequest("database")
)


def draw_disturbed_readings(rng):
    return rng.standard_t(2, 50) + np.cumsum(rng.normal(0, 20, 50) * (rng.random(50) < 0.1))


def build_recording(values, holds=None, trains=(), logs=None):
    readings = {"latency": values.tolist()}
    return Recording(
        1, 15.0, 0.0, 750.0, TIMES.tolist(), readings, None, holds or {}, holds or {}, logs or {}, trains
    )


def draw_train(rng, void_reason=None):
    return RecordedTrain(
        "batch-0", TRAIN, tuple(draw_schedules(20, 1, rng)[0].tolist()), 1, void_reason, True
    )


def compute_response(train):
    return 10.0 * np.pad(np.repeat(train.schedule, 2), 5)


def test_e_value_of_a_hold_has_a_mean_of_1_over_the_draws():
    design, values = HoldDesign(75.0, 45.0, 14, 2, 10), draw_disturbed_readings(np.random.default_rng(1))
    holds = ({"batch-0": tuple(75.0 + 45.0 * x)} for x in design.list_intervals())
    e_values = [evaluate_hold(build_recording(values, x), design, LATENCY, SUSPECT) for x in holds]
    assert np.mean(e_values) == pytest.approx(1.0) and max(e_values) > 5


def test_train_detects_a_response_and_otherwise_keeps_its_level():
    rng, spent_levels = np.random.default_rng(2), []
    for _ in range(600):
        train = draw_train(rng)
        edges = evaluate_train(build_recording(draw_disturbed_readings(rng)), train, LATENCY, SUSPECT, 0.1, 1)
        spent_levels.append(edges.is_detection + edges.next_level)
    assert np.mean(spent_levels) < 0.1 + 3 * np.std(spent_levels) / len(spent_levels) ** 0.5
    recording = build_recording(compute_response(train) + rng.normal(size=50))
    assert evaluate_train(recording, train, LATENCY, SUSPECT, 3e-4, 1).is_detection


def start_train(state, unheld_loops=()):
    step = search.select_step(CASE, state, Ranking({"batch-0": 1.0}, [SUSPECT], []), ())
    return search.start_round(state, 1, step.trains, None, unheld_loops)


def test_voided_trains_spend_their_levels_and_then_give_way_to_holds():
    rng, state = np.random.default_rng(3), search.SearchState(search_count=1)
    for _ in range(search.MAX_VOID_TRAIN_COUNT):
        train = draw_train(rng, VoidReason.LEASE_EXPIRED)
        state = search.apply_round(
            CASE, start_train(state), build_recording(compute_response(train), trains=(train,))
        )
    assert [x.status for x in state.attempts] == ["void"] * search.MAX_VOID_TRAIN_COUNT
    assert [x.initial_level for x in state.attempts] == pytest.approx([0.001 / 3, 0.001 / 6, 0.001 / 10])
    step = search.select_step(CASE, state, Ranking({"batch-0": 1.0}, [SUSPECT], []), ())
    assert (len(step.trains), len(step.holds)) == (0, 1)


@pytest.mark.parametrize(("gain", "expected"), [(0.0, "confirmed"), (0.1, "failed")])
def test_train_that_an_unheld_loop_follows_confirms_nothing(gain, expected):
    rng = np.random.default_rng(4)
    train = draw_train(rng)
    positions = gain * compute_response(train) + rng.normal(0, 0.05, 50)
    logs = {"batch-1": TrialLog("batch-1", 750.0, (TIMES - 7.5).tolist(), {"u": positions.tolist()})}
    recording = build_recording(compute_response(train) + rng.normal(size=50), trains=(train,), logs=logs)
    state = search.apply_round(CASE, start_train(search.SearchState(search_count=1), ["batch-1"]), recording)
    assert [x.status for x in state.attempts] == [expected]
