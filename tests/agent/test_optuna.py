"""Whatever runs in plain Optuna runs with the integration, and stores only undisturbed results."""

import copy
import math
import pickle
import socket

import msgspec
import optuna
import pytest

import vantra
from tests.agent.harness import LOOP, SETTINGS
from vantra.agent.file_storage import FileMarkerStorage
from vantra.agent.integrations.optuna import HoldAtBestCallback, wrap_objective
from vantra.agent.marker import Marker


class ManualClock:
    speed, time = 1.0, 0.0

    def get_time(self):
        return self.time


@pytest.fixture
def clock():
    return ManualClock()


@pytest.fixture
def agent(tmp_path, clock):
    """An agent without a coordinator, which has its configuration from a marker."""
    FileMarkerStorage(LOOP.id, tmp_path).marker_path.write_bytes(
        msgspec.json.encode(Marker(LOOP, SETTINGS, ()))
    )
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        endpoint = f"http://127.0.0.1:{unused_socket.getsockname()[1]}"
        options = {"limits": {"setpoint": (16, 22)}, "credential": "x", "state_directory": tmp_path}
        with vantra.Agent(LOOP.id, endpoint, apply=len, read=dict, clock=clock, **options) as agent:
            yield agent


@pytest.fixture
def machine(agent):
    return agent.async_agent._machine


@pytest.mark.parametrize("has_database", [False, True])
def test_only_the_undisturbed_attempt_is_stored(agent, machine, tmp_path, has_database):
    class FailingPruner(optuna.pruners.BasePruner):
        def prune(self, study, trial):
            assert trial.intermediate_values == {0: -1}
            return False

    def measure_objective(trial):
        value = values.pop(0)
        machine.written_at = math.inf if value > 0 else -math.inf
        trial.report(value, step=0)
        trial.set_constraint("limit", value)
        trial.set_user_attr(f"attempt {value}", value)
        assert (trial.constraints, trial.user_attrs) == ({"limit": value}, {f"attempt {value}": value})
        assert not trial.should_prune()
        return value

    values = [3, -1]
    storage = f"sqlite:///{tmp_path}/study.db" if has_database else None
    study = optuna.create_study(storage=storage, pruner=FailingPruner())
    study.optimize(wrap_objective(agent, measure_objective), n_trials=1)
    [trial] = study.trials
    assert (trial.value, trial.intermediate_values) == (-1, {0: -1})
    assert (trial.constraints, trial.user_attrs) == ({"limit": -1}, {"attempt -1": -1})


def test_trial_keeps_its_type_and_can_be_copied(agent):
    def measure_objective(trial):
        value = trial.suggest_float("setpoint", 16, 22)
        for other in (trial, copy.copy(trial), copy.deepcopy(trial), pickle.loads(pickle.dumps(trial))):
            assert type(other) is optuna.Trial
            assert (other.suggest_float("setpoint", 16, 22), other.should_prune()) == (value, False)
            other.report(value, step=id(other) % 100_000)
        return value

    study = optuna.create_study()
    study.optimize(wrap_objective(agent, measure_objective), n_trials=2)
    assert (
        wrap_objective(agent, lambda trial: trial.suggest_float("setpoint", 16, 22))(study.best_trial)
        == study.best_value
    )


@pytest.mark.parametrize(
    ("results", "expected"),
    [
        ({17: ([0], 1)}, None),
        ({17: ([0], 1), 18: ([2], 0), 19: ([1], -1)}, {"setpoint": 19}),
        ({14: ([0], 0), 20: ([1], 0)}, {"setpoint": 20}),
        ({"eco": ([0], 0), None: ([1], 0)}, {}),
        ({17: ([0, 9], 0), 18: ([9, 0], 0), 19: ([1, 1], 0), 20: ([5, 5], 0)}, {"setpoint": 19}),
    ],
    ids=["infeasible", "constrained", "outside limits", "categories", "two objectives"],
)
def test_hold_is_at_the_best_usable_trial(agent, machine, results, expected):
    def measure_objective(trial):
        values, constraint = results[trial.suggest_categorical("setpoint", list(results))]
        trial.set_constraint("limit", constraint)
        return values

    study = optuna.create_study(directions=["minimize"] * len(next(iter(results.values()))[0]))
    for choice in results:
        study.enqueue_trial({"setpoint": choice})
    study.optimize(
        wrap_objective(agent, measure_objective), len(results), callbacks=[HoldAtBestCallback(agent)]
    )
    assert machine.tuner.hold_values == expected


def test_suggested_parameters_are_reported_but_never_restored(agent, machine, clock):
    def measure_objective(trial):
        value = trial.suggest_float("setpoint", 16, 22) + trial.suggest_float("gain", 0, 1)
        clock.time += 15
        return value

    study = optuna.create_study()
    for value in (16, 20, 22):
        study.enqueue_trial({"setpoint": value})
    study.optimize(wrap_objective(agent, measure_objective), n_trials=3)
    log = machine.trial_reporter.history.build_log(0, 45)
    assert (log.times, log.positions) == ([0, 15, 30], {"setpoint": [-1, 0.5, 1]})
    assert machine.tuner.values is None


def test_only_an_undisturbed_attempt_fails_its_trial(agent, machine):
    def measure_objective(trial):
        is_disturbed, result = attempts.pop(0)
        machine.written_at = math.inf if is_disturbed else -math.inf
        if result is None:
            raise TimeoutError("the benchmark timed out")
        return result

    attempts, study = [(True, None), (False, 1.0), (False, None)], optuna.create_study()
    study.optimize(wrap_objective(agent, measure_objective), n_trials=2, catch=TimeoutError)
    assert [(trial.state.name, trial.value) for trial in study.trials] == [("COMPLETE", 1.0), ("FAIL", None)]
