"""A sweep's held loop-hours for a perfect scheduler that knows the plant.

It counts noise, the contract's lags, partial probes, one reference in each hold, the senders' own holds and
one train per coupling. A loop's held time is the maximum over its channels, so holds for different resources
overlap perfectly. Free are the estimation of noise and lag, unheld neighbors, disturbances, failed trains,
idle holds and faults.

It assumes square pulses in Gaussian noise, so it is a yardstick and not a strict bound.
"""

import functools
import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from vantra.fleet.model import Channel, Loop
from vantra.simulation.dynamics import WALK_REFERENCE_SECONDS
from vantra.simulation.ground_truth import SINGLE_PARAMETER_MULTIPLE, compute_noise_unit
from vantra.simulation.scenario import Coupling, Scenario

# The root mean square over sequential looks that miss 10% of the effects and clear the rest.
DEFLECTION = 3.2
PULSE_WIDTHS = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32)
MAX_WINDOW_TRIALS = 120
# The 4 trials of delay in C2, and 3 readings for a reference.
TAIL_TRIALS = 7
# A level of 0.02 with a power of 0.9. A level of 0.02 needs 8 cells, which have 70 schedules.
TRAIN_DEFLECTION = 3.33
MIN_TRAIN_CELL_COUNT = 8
# A sequential test stops at a deflection of STOP_MARGIN + |z|, whose root mean square is DEFLECTION.
STOP_MARGIN = 2.34
SAMPLE_COUNT = 64


def round_ratio(value: float) -> float:
    """Round to a geometric grid, so that similar channels share a cache entry."""
    return 1.5 ** round(math.log(value, 1.5)) if value > 0.02 else 0.0


@functools.cache
def list_designs(
    trial_count: int, time_constant: float, walk: float, ar_sigma: float, ar_trials: float
) -> list[tuple[int, float]]:
    """Return (trials per test, variance of its estimate), for white noise of variance 1."""
    trials = np.arange(trial_count)
    covariance = np.eye(trial_count) + 1e6 + walk**2 * np.minimum.outer(trials, trials)
    covariance += ar_sigma**2 * np.exp(-np.abs(trials[:, None] - trials) / ar_trials)
    precision = np.linalg.inv(covariance)
    step = 1 - np.exp(-(trials + 1) / max(time_constant, 1e-9))
    steps = np.array([np.pad(step, (start, 0))[:trial_count] for start in range(trial_count + 1)])
    designs = []
    for width in PULSE_WIDTHS:
        for gap in {1, math.ceil(width / 4), math.ceil(width / 2), width}:
            if len(starts := np.arange(gap, trial_count - width - gap + 1, width + gap)):
                responses = steps[starts] - steps[starts + width]
                variance = np.diag(np.linalg.inv(responses @ precision @ responses.T)).mean()
                designs.append((trial_count / len(starts), float(variance)))
    return designs


class ChannelCost(NamedTuple):
    resources: frozenset[str]
    designs: list[tuple[float, float]]  # (seconds per pulse, squared deflection at `min_effect`)
    min_effect: float
    trial_seconds: float
    lag_seconds: float
    settle_seconds: float
    cap_seconds: float

    def compute_test_seconds(self, deflection: float) -> float:
        return min(seconds * max(1, deflection**2 / gain) for seconds, gain in self.designs)

    def compute_usable_fraction(self) -> float:
        tail_seconds = self.lag_seconds + TAIL_TRIALS * self.trial_seconds
        return max(1 - (self.settle_seconds + tail_seconds) / self.cap_seconds, 1 / 3)


def build_channel_cost(scenario: Scenario, loop: Loop, channel: Channel, lag_factor: int) -> ChannelCost:
    settings, model = scenario.fleet.settings, scenario.plant.channels[loop.id][channel.id]
    resources = loop.get_channel_resources(channel)
    trial_seconds, cap = loop.get_trial_seconds(settings), loop.get_max_hold_seconds(settings)
    white = math.hypot(model.sigma, model.quantum / math.sqrt(12)) / math.sqrt(1 - model.dropout)
    time_constant, delay = model.time_constant_seconds, model.delay_seconds
    settle_seconds = min(cap / 2, trial_seconds + delay + 3 * time_constant)
    lag_seconds = lag_factor * (time_constant + delay)
    designs = list_designs(
        min(MAX_WINDOW_TRIALS, round(round_ratio((cap - settle_seconds) / trial_seconds))),
        round_ratio(lag_seconds / trial_seconds),
        round_ratio(model.walk_sigma * math.sqrt(trial_seconds / WALK_REFERENCE_SECONDS) / white),
        round_ratio(model.ar_sigma / white),
        round_ratio((model.ar_seconds or trial_seconds) / trial_seconds),
    )
    disturbances = [x for x in scenario.plant.disturbances if x.resource in resources]
    min_effect = settings.min_effect * compute_noise_unit(model, disturbances, trial_seconds)
    gains = [(trials * trial_seconds, (min_effect / white) ** 2 / variance) for trials, variance in designs]
    return ChannelCost(
        frozenset(resources), gains, min_effect, trial_seconds, lag_seconds, settle_seconds, cap
    )


def count_probes(loop: Loop) -> tuple[int, int]:
    """Return the counts of full and of partial probes."""
    full_count = len(loop.probes) or 2 * bool(loop.parameters)
    return full_count, loop.probe_count - full_count


def compute_train_seconds(channel: ChannelCost, coupling: Coupling) -> float:
    size = max(abs(coupling.gain) / channel.min_effect, 1.0)
    shortest = (MIN_TRAIN_CELL_COUNT + 1) * channel.trial_seconds
    return max(channel.compute_test_seconds(TRAIN_DEFLECTION / size), shortest)


class LoopCost(NamedTuple):
    held_seconds: float
    lock_seconds: float  # For which its pulses, their gaps and its train occupy each of its resources.


def compute_loop_costs(scenario: Scenario) -> dict[str, LoopCost]:
    settings, couplings = scenario.fleet.settings, scenario.plant.couplings
    loops = {loop.id: loop for loop in scenario.fleet.loops}
    lag_factor = 1 + any(coupling.time_constant_seconds is not None for coupling in couplings)
    channels = {
        (loop.id, x.id): build_channel_cost(scenario, loop, x, lag_factor)
        for loop in loops.values()
        for x in loop.channels
    }
    full, partial = (
        {key: x.compute_test_seconds(DEFLECTION / factor) for key, x in channels.items()}
        for factor in (1, SINGLE_PARAMETER_MULTIPLE)
    )
    members, reached = defaultdict(set), defaultdict(list)
    for loop in loops.values():
        for resource in loop.resources:
            members[resource].add(loop.id)
    senders = {key: set().union(*(members[r] for r in x.resources)) - {key[0]} for key, x in channels.items()}
    for key in channels:
        for sender in sorted(senders[key]):
            reached[sender].append(key)

    # One train serves all couplings of a sender. Each loop holds only for its part of the train.
    coupled_senders, train_seconds = defaultdict(set), defaultdict(float)
    train_holds: dict[tuple[str, str, str], float] = defaultdict(float)  # By loop, resource and sender.
    for coupling in couplings:
        coupled_senders[coupling.receiver, coupling.channel].add(coupling.sender)
    for coupling in couplings:
        key, sender = (coupling.receiver, coupling.channel), coupling.sender
        seconds = compute_train_seconds(channels[key], coupling)
        train_seconds[sender] = max(train_seconds[sender], seconds)
        for loop_id in {key[0], *coupled_senders[key]} - {sender}:
            index = loop_id, coupling.resource, sender
            train_holds[index] = max(train_holds[index], seconds)
    confirmation_seconds = defaultdict(float)
    for (loop_id, resource, _), seconds in train_holds.items():
        confirmation_seconds[loop_id, resource] += seconds

    # A sender pushes until the last of its receivers' sequential tests stops.
    held_limit, rng = math.floor(settings.max_held_fraction * len(loops)), np.random.default_rng(0)

    def compute_push_seconds(sender: str, keys: list[tuple[str, str]]) -> float:
        factors = ((STOP_MARGIN + np.abs(rng.standard_normal((SAMPLE_COUNT, len(keys))))) / DEFLECTION) ** 2
        return sum(
            count * float((factors * [table[key] for key in keys]).max(axis=1).mean())
            for count, table in zip(count_probes(loops[sender]), (full, partial), strict=True)
        )

    push_seconds = {sender: compute_push_seconds(sender, keys) for sender, keys in reached.items()}
    for resource, loop_ids in members.items():
        # If the members exceed `held_limit`, a sender repeats its pulses for each further cohort.
        repeat_count = (len(loop_ids) - 1) / (held_limit - 1) - 1
        for sender in sorted(loop_ids) if repeat_count > 0 else ():
            keys = [key for key in reached[sender] if resource in channels[key].resources]
            push_seconds[sender] += repeat_count * compute_push_seconds(sender, keys)

    def compute_held_seconds(key: tuple[str, str]) -> float:
        loop_id, channel = key[0], channels[key]
        full_count, partial_count = np.sum([(0, 0), *(count_probes(loops[x]) for x in senders[key])], axis=0)
        seconds = full_count * full[key] + partial_count * partial[key]
        seconds += push_seconds.get(loop_id, 0.0) + train_seconds[loop_id]
        seconds += sum(confirmation_seconds[loop_id, resource] for resource in channel.resources)
        return float(seconds / channel.compute_usable_fraction())

    return {
        loop.id: LoopCost(
            max((compute_held_seconds((loop.id, x.id)) for x in loop.channels), default=0.0),
            push_seconds.get(loop.id, 0.0) + train_seconds[loop.id],
        )
        for loop in loops.values()
    }


def compute_fair_bound(scenario: Scenario) -> float:
    return sum(cost.held_seconds for cost in compute_loop_costs(scenario).values()) / 3600
