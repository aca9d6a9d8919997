"""Joins an Optuna study, so that holds, pushes and disturbed measurements never enter it."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import optuna

from vantra.agent.sync_agent import Agent
from vantra.agent.trial import Trial

_Value = TypeVar("_Value")


class _FilteredTrial:
    """An Optuna trial that accepts each intermediate value once, and only if it is undisturbed."""

    agent_trial: Trial

    def __init__(self, trial: optuna.Trial) -> None:
        self._trial = trial
        self._reported_steps: set[int] = set()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._trial, name)

    def report(self, value: float, step: int) -> None:
        if not self.agent_trial.is_disturbed and step not in self._reported_steps:
            self._reported_steps.add(step)
            self._trial.report(value, step)


def wrap_objective(
    agent: Agent, objective: Callable[[optuna.Trial], _Value]
) -> Callable[[optuna.Trial], _Value]:
    """Return an objective that waits out holds, and repeats a disturbed trial with the same parameters."""

    def run_objective(trial: optuna.Trial) -> _Value:
        filtered_trial = _FilteredTrial(trial)
        while True:
            with agent.trial() as agent_trial:
                filtered_trial.agent_trial = agent_trial
                try:
                    value = objective(cast(optuna.Trial, filtered_trial))
                except optuna.TrialPruned:
                    if agent_trial.is_disturbed:
                        continue
                    raise
            if not agent_trial.is_disturbed:
                return value

    return run_objective


class HoldAtBestCallback:
    """A callback for `Study.optimize` that makes a single-objective study's best parameters neutral.

    It uses the Optuna parameters that have the name of one of the loop's parameters.
    """

    def __init__(self, agent: Agent) -> None:
        self._agent = agent

    def __call__(self, study: optuna.Study, trial: optuna.trial.FrozenTrial) -> None:
        loop = self._agent.loop_configuration
        if loop and trial.state is optuna.trial.TrialState.COMPLETE:
            self._agent.set_hold_parameters(
                {n: v for n, v in study.best_params.items() if n in loop.parameters}
            )
