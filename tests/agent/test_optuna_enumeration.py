"""Samplers that enumerate their values never give the tuner one outside `narrow_range`."""

import math
from types import SimpleNamespace

import optuna
import pytest

from tests.agent.test_optuna import agent as agent
from tests.agent.test_optuna import clock as clock
from tests.agent.test_optuna import machine as machine
from tests.agent.test_recommended_ranges import recommend_range
from vantra.agent.integrations import optuna as integration
from vantra.agent.integrations.optuna import wrap_objective

pytestmark = pytest.mark.filterwarnings("ignore::optuna.exceptions.ExperimentalWarning", "ignore:The value")

GRID = {"mode": [0, 1], "setpoint": [16 + index / 2 for index in range(13)]}


@pytest.mark.parametrize("initial_trial_count", [0, 5])
@pytest.mark.parametrize("bounds", [(17.5, 19.0), (18.0, 18.0)])
@pytest.mark.parametrize("is_grid", [True, False])
def test_each_value_in_the_range_is_tried_once(agent, machine, is_grid, bounds, initial_trial_count):
    def measure_cost(trial):
        mode = trial.suggest_int("mode", 0, 1)
        setpoint = trial.suggest_float("setpoint", *agent.narrow_range("setpoint", 16.0, 22.0), step=0.5)
        applied.append((mode, setpoint))
        return setpoint

    samplers, applied = optuna.samplers, []
    study = optuna.create_study(
        sampler=samplers.GridSampler(GRID, seed=1) if is_grid else samplers.BruteForceSampler(seed=1)
    )
    study.optimize(wrap_objective(agent, measure_cost), initial_trial_count)
    recommend_range(machine, *bounds)
    study.optimize(wrap_objective(agent, measure_cost), 100)
    allowed = {(mode, x) for mode in GRID["mode"] for x in GRID["setpoint"] if bounds[0] <= x <= bounds[1]}
    assert sorted(applied[initial_trial_count:]) == sorted(allowed.difference(applied[:initial_trial_count]))
    assert len(study.trials) == 26


def test_disturbed_trial_is_not_repeated_outside_a_new_range(agent, machine):
    def measure_cost(trial):
        machine.written_at = -math.inf if applied else math.inf
        applied.append(trial.suggest_float("setpoint", *agent.narrow_range("setpoint", 20.0, 22.0)))
        recommend_range(machine, 16, 20)
        return applied[-1]

    applied = []
    optuna.create_study().optimize(wrap_objective(agent, measure_cost), 2)
    assert applied[0] > 20 and applied[1:] == [20]


def test_wrapped_sampler_enumerates_the_narrowed_range(agent, machine):
    def measure_cost(trial):
        trial.suggest_int("mode", 0, 1)
        applied.append(trial.suggest_float("setpoint", *agent.narrow_range("setpoint", 16.0, 22.0), step=0.5))
        return applied[-1]

    applied, samplers = [], optuna.samplers
    sampler = samplers.PartialFixedSampler({"mode": 1}, samplers.BruteForceSampler(seed=1))
    recommend_range(machine, 17.5, 19.0)
    optuna.create_study(sampler=sampler).optimize(wrap_objective(agent, measure_cost), 13)
    assert sorted(applied) == [17.5, 18.0, 18.5, 19.0]


@pytest.mark.parametrize("seed", range(3))
def test_study_goes_on_if_other_parameters_follow_the_narrowed_one(agent, machine, seed):
    def measure_cost(trial):
        setpoint = trial.suggest_int("setpoint", *agent.narrow_range("setpoint", 16, 22))
        mode = trial.suggest_int("mode", 0, 1)
        applied.append((setpoint, mode, trial.suggest_categorical("fan", "ab") if mode else ""))
        return setpoint

    study, applied = optuna.create_study(sampler=optuna.samplers.BruteForceSampler(seed=seed)), []
    study.optimize(wrap_objective(agent, measure_cost), 8)
    recommend_range(machine, 17, 19)
    study.optimize(wrap_objective(agent, measure_cost), 100)
    allowed = {(x, *other) for x in (17, 18, 19) for other in [(0, ""), (1, "a"), (1, "b")]}
    assert sorted(applied[8:]) == sorted(allowed.difference(applied[:8]))


@pytest.mark.parametrize(
    ("step", "expected"), [(0.5, {17.5, 18.0}), (0.1, {17.5, 17.6, 17.7, 17.8, 17.9, 18.0})]
)
def test_stepped_float_stays_on_the_grid_of_its_full_range(agent, machine, step, expected):
    def measure_cost(trial):
        return trial.suggest_float("setpoint", *agent.narrow_range("setpoint", 16.0, 22.0), step=step)

    recommend_range(machine, 17.43, 18.07)
    study = optuna.create_study(sampler=optuna.samplers.RandomSampler(seed=1))
    study.optimize(wrap_objective(agent, measure_cost), 40)
    assert {round(x.value, 9) for x in study.trials} == expected
    assert {x.distributions["setpoint"].low for x in study.trials} == {16.0}


def test_disturbed_attempt_that_is_pruned_is_repeated_after_a_pause(agent, machine, monkeypatch):
    def prune_trial(trial):
        machine.written_at = -math.inf if events else math.inf
        events.append("attempt")
        raise optuna.TrialPruned

    events = []
    monkeypatch.setattr(integration, "time", SimpleNamespace(sleep=events.append))
    optuna.create_study().optimize(wrap_objective(agent, prune_trial), 1)
    assert events == ["attempt", integration.FAILURE_RETRY_SECONDS, "attempt"]
