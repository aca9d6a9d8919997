"""Measures a plant's true response from paired runs, with and without a push, on the same random numbers."""

import functools
import random
from itertools import islice

import numpy as np

from benchmarks.infrastructure.plants import PLANTS, Inputs

RUN_COUNT = 12
PUSH_SECONDS = 1200
TRIAL_SECONDS = 15
RAMP_STANDARD_ERRORS = 3


@functools.cache
def simulate_pushes(name: str, sender: float) -> np.ndarray:
    """Return the channel by run and second, from the start of a push to `sender`."""
    runs = []
    for seed in range(RUN_COUNT):
        inputs = Inputs()
        values = PLANTS[name].model(inputs, random.Random(seed))
        list(islice(values, 900 + 37 * seed))
        inputs.sender = sender
        runs.append(list(islice(values, PUSH_SECONDS)))
    return np.array(runs)


def compute_response(name: str, sender: float) -> np.ndarray:
    """Return the mean change of the channel in each second of a push to `sender`."""
    return (simulate_pushes(name, sender) - simulate_pushes(name, 0.5)).mean(axis=0)


def compute_noise_unit(name: str) -> float:
    plant = PLANTS[name]
    changes = np.diff(simulate_pushes(name, 0.5)[:, ::TRIAL_SECONDS])
    return float(np.sqrt(changes.var() / 2 + plant.noise**2 + plant.resolution**2 / 12))


def compute_effect_range(
    name: str, sender: float, push_seconds: float, horizon_seconds: float | None
) -> tuple[float, float]:
    """Return the least and greatest size that describes the response.

    Those are its means over a push of `push_seconds`, over that push's second half, and in the steady state.
    With a horizon, they are the changes within it at the slopes of the same intervals.
    """
    response = compute_response(name, sender)
    end = int(np.clip(push_seconds, 2 * TRIAL_SECONDS, PUSH_SECONDS))
    intervals = [(0, end), (end // 2, end), (PUSH_SECONDS // 2, PUSH_SECONDS)]
    if horizon_seconds:
        sizes = [(response[b - 1] - response[a]) / (b - a) * horizon_seconds for a, b in intervals]
    else:
        sizes = [response[a:b].mean() for a, b in intervals]
    return float(min(sizes)), float(max(sizes))


def compute_sustained_change(name: str, sender: float, horizon_seconds: float | None) -> float:
    """Return the steady-state change, or the change within the horizon if the response still ramps."""
    responses = (simulate_pushes(name, sender) - simulate_pushes(name, 0.5))[:, PUSH_SECONDS // 2 :]
    first, second = responses.reshape(RUN_COUNT, 2, -1).mean(axis=2).T
    slopes = (second - first) / (PUSH_SECONDS / 4)
    # Extrapolating a slope that is only noise over a day would exceed any tolerance.
    if horizon_seconds and abs(slopes.mean()) > RAMP_STANDARD_ERRORS * slopes.std(ddof=1) / RUN_COUNT**0.5:
        return float(second.mean() + slopes.mean() * horizon_seconds)
    return float(responses.mean())
