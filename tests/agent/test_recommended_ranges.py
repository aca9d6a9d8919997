"""A tuner that follows `narrow_range` stays within the recommended range, and keeps optimizing."""

import statistics

import optuna
import pytest

from tests.agent.test_optuna import agent as agent
from tests.agent.test_optuna import clock as clock
from tests.agent.test_optuna import machine as machine
from vantra.agent.integrations.optuna import HoldAtBestCallback, wrap_objective
from vantra.agent.resolution import Resolution
from vantra.protocol.messages import Recommendation

pytestmark = pytest.mark.filterwarnings("ignore::optuna.exceptions.ExperimentalWarning")


def recommend_range(machine, minimum, maximum):
    machine.recommendation = Recommendation(1, {"setpoint": (minimum, maximum)})


def run_trials(agent, study, trial_count):
    """Return their setpoints. The optimum is 18.5."""

    def measure_error(trial):
        x = trial.suggest_float("x", -1, 1)  # The first suggestion samples all parameters.
        return (trial.suggest_float("setpoint", *agent.narrow_range("setpoint", 16, 22)) - 18.5) ** 2 + x**2

    study.optimize(wrap_objective(agent, measure_error), trial_count, callbacks=[HoldAtBestCallback(agent)])
    return [trial.params["setpoint"] for trial in study.trials[-trial_count:]]


@pytest.mark.parametrize(
    ("step", "arguments", "expected"),
    [
        (None, (16, 22), (16.22, 20.9)),
        (1, (16, 22), (17, 20)),
        (0.5, (16.0, 22.0), (16.5, 20.5)),
        (2, (16, 19), (18, 19)),
    ],
)
def test_range_is_rounded_inward_to_the_step(agent, machine, step, arguments, expected):
    machine.context.resolution = Resolution({"setpoint": step} if step else {})
    recommend_range(machine, 16.22, 20.9)
    narrowed = agent.narrow_range("setpoint", *arguments)
    assert (narrowed, [*map(type, narrowed)]) == (expected, [*map(type, expected)])


def test_integer_parameter_without_a_declared_step_stays_within_the_range(agent, machine):
    def measure_cost(trial):
        return trial.suggest_int("setpoint", *agent.narrow_range("setpoint", 16, 22))

    study = optuna.create_study(sampler=optuna.samplers.RandomSampler(seed=1))
    study.optimize(wrap_objective(agent, measure_cost), 1)
    recommend_range(machine, 16.22, 20.9)
    study.optimize(wrap_objective(agent, measure_cost), 40)
    assert {trial.params["setpoint"] for trial in study.trials[1:]} == {17, 18, 19, 20}


@pytest.mark.parametrize("initial_trial_count", [0, 30, 150])
def test_cmaes_converges_after_each_change_of_the_range(agent, machine, initial_trial_count):
    study = optuna.create_study(sampler=optuna.samplers.CmaEsSampler(seed=1))
    run_trials(agent, study, initial_trial_count)
    for maximum in (19.4, 21.0):
        recommend_range(machine, 16, maximum)
        values = run_trials(agent, study, 200)
        assert max(values) <= maximum
        assert statistics.fmean(abs(value - 18.5) for value in values[-30:]) < 0.1


@pytest.mark.parametrize(
    "create_sampler",
    [
        optuna.samplers.RandomSampler,
        optuna.samplers.TPESampler,
        lambda seed: optuna.samplers.TPESampler(seed=seed, multivariate=True, group=True),
        lambda seed: optuna.samplers.NSGAIISampler(seed=seed, population_size=5),
        optuna.samplers.QMCSampler,
    ],
)
@pytest.mark.parametrize("bounds", [(17.5, 18.2), (18, 18)])
def test_trials_and_holds_leave_a_best_value_outside_the_range(agent, machine, create_sampler, bounds):
    study = optuna.create_study(sampler=create_sampler(seed=1))
    study.enqueue_trial({"setpoint": 18.5, "x": 0})
    run_trials(agent, study, 15)
    assert machine.tuner.hold_values == {"setpoint": 18.5}
    recommend_range(machine, *bounds)
    values = [*run_trials(agent, study, 15), machine.tuner.hold_values["setpoint"]]
    assert bounds[0] <= min(values) <= max(values) <= bounds[1]
    assert len({trial.distributions["setpoint"] for trial in study.trials}) == 1


@pytest.mark.parametrize(("step", "expected"), [(1, {17, 18, 19, 20}), (2, {18, 20})])
@pytest.mark.parametrize("create_sampler", [optuna.samplers.RandomSampler, optuna.samplers.TPESampler])
def test_integer_is_drawn_within_a_fractional_range(agent, machine, create_sampler, step, expected):
    def measure_cost(trial):
        return trial.suggest_int("setpoint", *agent.narrow_range("setpoint", 16, 22), step=step)

    agent.record_parameters({"setpoint": 18.5})  # So the agent does not take it for an integer.
    recommend_range(machine, 16.8, 20.7)
    study = optuna.create_study(sampler=create_sampler(seed=1))
    study.optimize(wrap_objective(agent, measure_cost), n_trials=40)
    assert {trial.value for trial in study.trials} == expected
