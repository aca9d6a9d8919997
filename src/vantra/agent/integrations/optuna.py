"""Joins an Optuna study, so that holds, pushes and disturbed measurements never enter it."""

import bisect
import contextlib
import copy
import logging
import math
import time
from collections.abc import Callable, Iterator, Mapping
from decimal import Decimal
from numbers import Real
from typing import Any, TypeVar, cast

import optuna
from optuna.distributions import BaseDistribution, FloatDistribution, IntDistribution
from optuna.storages import BaseStorage
from optuna.trial import FrozenTrial, TrialState

from vantra.agent.async_agent import RangeRequest
from vantra.agent.sync_agent import Agent
from vantra.agent.trial import Trial

logger = logging.getLogger("vantra.agent")

_Value = TypeVar("_Value")

# They must visit each value of the distribution that the study stores.
_ENUMERATING_SAMPLERS = (optuna.samplers.BruteForceSampler, optuna.samplers.GridSampler)
# An objective that fails at once must not be repeated in a tight loop for the length of a push.
FAILURE_RETRY_SECONDS = 0.5


def _select_loop_values(agent: Agent, params: Mapping[str, Any]) -> dict[str, float]:
    """Return the finite numbers in `params` that have the name of one of the loop's parameters."""
    names = agent.loop_configuration.parameters if agent.loop_configuration else ()
    return {
        n: params[n] for n, v in params.items() if n in names and isinstance(v, Real) and math.isfinite(v)
    }


def _replace_bounds(distribution: BaseDistribution, bounds: tuple[float, float]) -> BaseDistribution:
    low, high = bounds
    if isinstance(distribution, IntDistribution):
        return IntDistribution(int(low), int(high), distribution.log, distribution.step)
    if isinstance(distribution, FloatDistribution):
        return FloatDistribution(low, high, distribution.log, distribution.step)
    return distribution


def _narrow_distribution(distribution: BaseDistribution, request: RangeRequest) -> BaseDistribution:
    """Return `distribution` with the narrowed range, on the steps of the full one."""
    if isinstance(distribution, IntDistribution | FloatDistribution) and distribution.step:
        origin = (
            int(request.full_range[0]) if isinstance(distribution, IntDistribution) else request.full_range[0]
        )
        # Optuna also computes a float's steps in decimal.
        low, high, start, step = (
            Decimal(str(x)) for x in (*request.narrowed_range, origin, distribution.step)
        )
        first, last = math.ceil(round((low - start) / step, 9)), math.floor(round((high - start) / step, 9))
        if first <= last:
            return _replace_bounds(distribution, (float(start + first * step), float(start + last * step)))
    return _replace_bounds(distribution, request.narrowed_range)


def _find_narrowing(agent: Agent, name: str, distribution: BaseDistribution) -> RangeRequest | None:
    """Return the `narrow_range` call that gave `distribution` its bounds, if it narrowed them."""
    request = agent.async_agent.range_requests.get(name)
    if request is None or request.narrowed_range == request.full_range:
        return None
    is_match = distribution == _replace_bounds(distribution, request.narrowed_range)
    return request if is_match or distribution == _narrow_distribution(distribution, request) else None


def _restore_range(agent: Agent, name: str, value: float, distribution: BaseDistribution) -> BaseDistribution:
    """Return `distribution` with the arguments of the `narrow_range` call that gave its bounds.

    Samplers such as CMA-ES and GP sample a parameter at random once its stored distribution has changed.
    """
    if request := _find_narrowing(agent, name, distribution):
        full = _replace_bounds(distribution, request.full_range)
        if full._contains(value):
            return full
    return distribution


def _sample_narrowed_space(agent: Agent, trial: optuna.Trial) -> None:
    """Replace `Trial.relative_params`, which would sample the stored ranges."""
    requests = dict(agent.async_agent.range_requests)
    if trial._relative_params is not None or requests.keys().isdisjoint(agent.recommended_ranges):
        return
    frozen_trial, sampler = trial._cached_frozen_trial, trial.study.sampler
    study = optuna.pruners._filter_study(trial.study, frozen_trial)
    space = dict(sampler.infer_relative_search_space(study, frozen_trial))
    names = sorted(space.keys() & requests.keys())
    ranges = {name: agent.narrow_range(name, *requests[name].full_range) for name in names}
    if all(ranges[name] == requests[name].full_range for name in names):
        return
    for name, bounds in ranges.items():
        space[name] = _narrow_distribution(space[name], RangeRequest(requests[name].full_range, bounds))
    if isinstance(sampler, optuna.samplers.CmaEsSampler):
        # Its state is relative to the bounds, and diverges if they move. So each range has its own.
        sampler = copy.copy(sampler)
        sampler._attr_prefix += f"{ranges}:"
        sampler._x0 = sampler._source_trials = None
    # Optuna's samplers omit a parameter that has a single value.
    trial.relative_search_space = {name: x for name, x in space.items() if not x.single()}
    trial._relative_params = sampler.sample_relative(study, frozen_trial, trial.relative_search_space)


class _AttemptStorage:
    """A trial's storage during one attempt. It buffers the results, because Optuna cannot delete any."""

    def __init__(self, agent: Agent, agent_trial: Trial, trial: optuna.Trial) -> None:
        self._agent = agent
        self._agent_trial = agent_trial
        self._trial = trial
        self._storage = trial.storage
        self._user_attrs: dict[str, Any] = {}
        self._system_attrs: dict[str, Any] = {}  # Constraints are among them.

    def __getattr__(self, name: str) -> Any:
        return getattr(self._storage, name)

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        """A deep copy or a pickle of the trial gets the study's storage, and no agent."""
        return getattr, (self._trial.study, "_storage")

    def set_trial_param(self, trial_id: int, name: str, value: float, distribution: BaseDistribution) -> None:
        distribution = _restore_range(self._agent, name, value, distribution)
        self._storage.set_trial_param(trial_id, name, value, distribution)

    def set_trial_intermediate_value(self, trial_id: int, step: int, value: float) -> None:
        if not self._agent_trial.is_disturbed:
            self._storage.set_trial_intermediate_value(trial_id, step, value)

    def set_trial_user_attr(self, trial_id: int, key: str, value: Any) -> None:
        self._user_attrs[key] = value

    def set_trial_system_attr(self, trial_id: int, key: str, value: Any) -> None:
        self._system_attrs[key] = value

    def get_trial_system_attrs(self, trial_id: int) -> dict[str, Any]:
        return self._storage.get_trial_system_attrs(trial_id) | self._system_attrs

    def commit_results(self, trial_id: int) -> None:
        for key, value in self._user_attrs.items():
            self._storage.set_trial_user_attr(trial_id, key, value)
        for key, value in self._system_attrs.items():
            self._storage.set_trial_system_attr(trial_id, key, value)


class _PruningCheck:
    """`Trial.should_prune` during one attempt. A pruner stores values, so it must see no disturbed one."""

    def __init__(self, agent_trial: Trial | None, trial: optuna.Trial) -> None:
        self._agent_trial = agent_trial
        self._trial = trial

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_agent_trial": None}

    def __call__(self) -> bool:
        return not (self._agent_trial and self._agent_trial.is_disturbed) and optuna.Trial.should_prune(
            self._trial
        )


class _Suggestion:
    """`Trial._suggest` during one attempt. It reports each value, and prunes one outside `narrow_range`.

    Such a value comes from a sampler that enumerates, or from an attempt before the range changed.
    """

    def __init__(self, agent: Agent | None, trial: optuna.Trial) -> None:
        self._agent = agent
        self._trial = trial

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_agent": None}

    def __call__(self, name: str, distribution: BaseDistribution) -> Any:
        agent, trial = self._agent, self._trial
        request = agent and _find_narrowing(agent, name, distribution)
        sampler = trial.study.sampler
        while isinstance(sampler, optuna.samplers.PartialFixedSampler):
            sampler = sampler._base_sampler
        if request and isinstance(sampler, _ENUMERATING_SAMPLERS):
            distribution = _replace_bounds(distribution, request.full_range)
        elif request:
            distribution = _narrow_distribution(distribution, request)
        value = optuna.Trial._suggest(trial, name, distribution)
        if request and not self._is_fixed(name):
            low, high = request.narrowed_range
            if not (low <= value <= high or math.isclose(value, low) or math.isclose(value, high)):
                if isinstance(sampler, optuna.samplers.BruteForceSampler):
                    self._suggest_following_parameters()
                raise optuna.TrialPruned(f"{name}={value!r} is outside narrow_range ({low!r}, {high!r})")
        if agent and (values := _select_loop_values(agent, {name: value})):
            agent.announce_parameters(values)
        return value

    def _suggest_following_parameters(self) -> None:
        """`BruteForceSampler` raises if one trial ends at values after which another one went on."""
        trial = self._trial
        for other in trial.study.get_trials(deepcopy=False):
            while trial.params.items() < other.params.items():
                name = next(x for x in other.distributions if x not in trial.params)
                optuna.Trial._suggest(trial, name, other.distributions[name])
                if trial.params[name] != other.params[name]:
                    return self._suggest_following_parameters()

    def _is_fixed(self, name: str) -> bool:
        """Return whether the owner has chosen the value, by `enqueue_trial` or a `PartialFixedSampler`."""
        return any(name in getattr(x, "_fixed_params", ()) for x in (self._trial, self._trial.study.sampler))


@contextlib.contextmanager
def _isolate_attempt(agent: Agent, agent_trial: Trial, trial: optuna.trial.BaseTrial) -> Iterator[None]:
    """Discard what a disturbed attempt reports. The objective gets Optuna's own `trial`, not a proxy."""
    if not isinstance(trial, optuna.Trial):  # A `FixedTrial` or `FrozenTrial` writes to no study.
        yield
        return
    _sample_narrowed_space(agent, trial)
    storage, attempt = trial.storage, _AttemptStorage(agent, agent_trial, trial)
    cache = trial._cached_frozen_trial
    initial_results = [copy.copy(x) for x in (cache.user_attrs, cache.system_attrs)]
    trial.storage = cast(BaseStorage, attempt)
    # The in-memory storage may share these dictionaries with the cache.
    cache = trial._cached_frozen_trial = copy.deepcopy(cache)
    vars(trial).update(should_prune=_PruningCheck(agent_trial, trial), _suggest=_Suggestion(agent, trial))
    try:
        yield
    finally:
        trial.storage = storage
        vars(trial).pop("should_prune", None)
        vars(trial).pop("_suggest", None)
        agent_trial.freeze_result()
        if agent_trial.is_disturbed:
            cache.user_attrs, cache.system_attrs = initial_results
            cache.intermediate_values = {}
        else:
            attempt.commit_results(trial._trial_id)


def wrap_objective(
    agent: Agent, objective: Callable[[optuna.Trial], _Value]
) -> Callable[[optuna.Trial], _Value]:
    """Return an objective that waits out holds, and repeats a disturbed trial with the same parameters.

    The study stores the full range of a parameter whose bounds come from `agent.narrow_range`, and its
    sampler gets the narrowed one.
    """

    def run_objective(trial: optuna.Trial) -> _Value:
        while True:
            agent_trial = None
            try:
                with agent.trial() as agent_trial, _isolate_attempt(agent, agent_trial, trial):
                    value = objective(trial)
            except Exception as error:  # The disturbance may have caused it, as by a timeout.
                if agent_trial is None or not agent_trial.is_disturbed:
                    raise
                if not isinstance(error, optuna.TrialPruned):
                    logger.warning(
                        "repeating trial %d, whose disturbed attempt raised %r", trial.number, error
                    )
                time.sleep(FAILURE_RETRY_SECONDS)
            else:
                if not agent_trial.is_disturbed:
                    return value

    return run_objective


def _is_feasible(trial: FrozenTrial) -> bool:
    if hasattr(trial, "constraints"):  # Since Optuna 5.
        return all(value <= 0 for value in trial.constraints.values())
    return all(value <= 0 for value in trial.system_attrs.get("constraints") or ())


def _rank_trials(study: optuna.Study) -> list[FrozenTrial]:
    """Return the complete trials by the sum of their ranks. None dominates an earlier one."""
    trials = study.get_trials(deepcopy=False, states=[TrialState.COMPLETE])
    rank_sums = [0] * len(trials)
    for index, direction in enumerate(study.directions):
        sign = -1 if direction == optuna.study.StudyDirection.MAXIMIZE else 1
        losses = [sign * trial.values[index] for trial in trials]
        ordered = sorted(losses)
        rank_sums = [rank + bisect.bisect_left(ordered, x) for rank, x in zip(rank_sums, losses, strict=True)]
    return [trials[index] for index in sorted(range(len(trials)), key=rank_sums.__getitem__)]


class HoldAtBestCallback:
    """A callback for `Study.optimize` that holds the loop at the best feasible trial.

    The trial lies within the agent's `limits` and `recommended_ranges`.
    With several objectives, that is the Pareto-optimal trial with the lowest sum of ranks. It uses the
    numeric Optuna parameters that have the name of one of the loop's parameters.
    """

    def __init__(self, agent: Agent) -> None:
        self._agent = agent

    def __call__(self, study: optuna.Study, trial: FrozenTrial) -> None:
        agent = self._agent
        candidates = (_select_loop_values(agent, x.params) for x in _rank_trials(study) if _is_feasible(x))
        limits, ranges = agent.async_agent.owner_limits, agent.recommended_ranges

        def is_allowed(values: dict[str, float]) -> bool:
            is_recommended = all(ranges[n][0] <= v <= ranges[n][1] for n, v in values.items() if n in ranges)
            return is_recommended and not limits.find_violation(values)

        agent.set_hold_parameters(next(filter(is_allowed, candidates), None))
