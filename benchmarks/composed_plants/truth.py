"""A plant's true response, from paired runs with and without a push that have the same noise."""

import copy
import math
import random
from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from benchmarks.composed_plants.blocks import BLOCK_TYPES, DAY_SECONDS, STEP_SECONDS, draw_log_uniform
from benchmarks.composed_plants.plant import ComposedPlant, draw_plant

TRIAL_STEPS = 3  # A default trial has 15 s.
PUSH_SECONDS = 150.0
POSITIONS = (1.0, -1.0)
EXPLORATION_LIMIT = 0.8
CONVERGED_RADIUS = 0.02
TUNING_SECONDS = 900.0  # The default rest between two holds.
SETTLING_SECONDS = (60.0, 900.0)  # The range of the time at neutral before a push.
NOISE_SECONDS = 3600.0
NOISE_RUN_COUNT = 4
PAIR_COUNT = 24
CALIBRATION_PAIR_COUNT = 6
INITIAL_SCALE = 100.0
SCALE_RANGE = (0.1, 3000.0)


@dataclass(frozen=True)
class Response:
    """The mean difference of the paired runs at the end of each trial of a push, and its standard error."""

    means: np.ndarray
    errors: np.ndarray

    def get_change(self, seconds: float) -> tuple[float, float]:
        index = min(max(round(seconds / (TRIAL_STEPS * STEP_SECONDS)), 1), len(self.means)) - 1
        return float(self.means[index]), float(self.errors[index])

    def compute_rate(self, seconds: float, horizon_seconds: float) -> tuple[float, float]:
        """Return the change within `horizon_seconds` at the rate of the last tenth of a push of `seconds`."""
        trial_seconds = TRIAL_STEPS * STEP_SECONDS
        last = min(max(round(seconds / trial_seconds), 2), len(self.means)) - 1
        first = last - math.ceil(last / 10)
        factor = horizon_seconds / trial_seconds / (last - first)
        variance = abs(self.errors[last] ** 2 - self.errors[first] ** 2)
        return float(factor * (self.means[last] - self.means[first])), factor * math.sqrt(variance)

    def compute_peak(self, sign: int) -> float:
        """Return the largest change in the direction `sign`, less two standard errors."""
        return float(max(0.0, np.max(sign * self.means - 2 * self.errors)))


@dataclass(frozen=True)
class Truth:
    noise_unit: float
    responses: dict[float, Response]  # By the position of a push of `PUSH_SECONDS`.

    def compute_peak(self, signs: Sequence[int] = (1, -1)) -> float:
        """Return the largest change in noise units, over both pushes."""
        return max(x.compute_peak(sign) for x in self.responses.values() for sign in signs) / self.noise_unit


def run_constant(
    plant: ComposedPlant, position: float, start: float, seconds: float, seed: float
) -> np.ndarray:
    """Return each trial's reading with the sender at `position` and the receiver at neutral."""
    rng, step_count = random.Random(seed), round(seconds / STEP_SECONDS)
    readings = [plant.advance(position, 0.0, start + i * STEP_SECONDS, rng) for i in range(step_count)]
    return np.array(readings[TRIAL_STEPS - 1 :: TRIAL_STEPS])


def prepare_hold(
    plant: ComposedPlant, time: float, settling_seconds: float, rng: random.Random
) -> ComposedPlant:
    """Return a copy of `plant` at `time`, after both loops have tuned and then held."""
    plant, start = copy.deepcopy(plant), time - settling_seconds - TUNING_SECONDS
    for trial in range(round(TUNING_SECONDS / STEP_SECONDS / TRIAL_STEPS)):
        sender, receiver = (
            rng.uniform(-1, 1) * (CONVERGED_RADIUS if center else EXPLORATION_LIMIT) + (center or 0.0)
            for center in (plant.sender_position, plant.receiver_position)
        )
        for step in range(trial * TRIAL_STEPS, (trial + 1) * TRIAL_STEPS):
            plant.advance(sender, receiver, start + step * STEP_SECONDS, rng)
    run_constant(plant, 0.0, time - settling_seconds, settling_seconds, rng.random())
    return plant


def measure_noise_unit(plant: ComposedPlant, rng: random.Random) -> float:
    """Return the standard deviation of the change between trials at neutral, divided by sqrt(2)."""
    variances = []
    for _ in range(NOISE_RUN_COUNT):
        time = rng.uniform(0, DAY_SECONDS)
        held = prepare_hold(plant, time, SETTLING_SECONDS[1], rng)
        variances.append(np.diff(run_constant(held, 0.0, time, NOISE_SECONDS, rng.random())).var() / 2)
    return math.sqrt(max(np.mean(variances), plant.quantum**2 / 12))


def measure_responses(
    plant: ComposedPlant, times: Sequence[float], seconds: float, rng: random.Random
) -> dict[float, Response]:
    """Return the responses to pushes of `seconds`, from a pair of runs at each of `times`."""
    differences: dict[float, list[np.ndarray]] = {position: [] for position in POSITIONS}
    for time in times:
        held, seed = prepare_hold(plant, time, rng.uniform(*SETTLING_SECONDS), rng), rng.random()
        neutral = run_constant(copy.deepcopy(held), 0.0, time, seconds, seed)
        for position, rows in differences.items():
            rows.append(run_constant(copy.deepcopy(held), position, time, seconds, seed) - neutral)
    return {
        position: Response(np.mean(rows, axis=0), np.std(rows, axis=0, ddof=1) / math.sqrt(len(rows)))
        for position, rows in differences.items()
    }


def measure_truth(plant: ComposedPlant, pair_count: int, rng: random.Random) -> Truth:
    times = [DAY_SECONDS * (index + rng.random()) / pair_count for index in range(pair_count)]
    return Truth(measure_noise_unit(plant, rng), measure_responses(plant, times, PUSH_SECONDS, rng))


def compose_plant(seed: int, min_effect: float, max_effect: float) -> tuple[ComposedPlant, Truth]:
    """Draw plants until one's peak effect, in noise units, is in the range.

    Every draw has a block of the seed's type, so the types that rarely reach the range are not left out.
    """
    rng, block_type = random.Random(f"{seed}/plant"), BLOCK_TYPES[seed % len(BLOCK_TYPES)]
    while True:
        plant = draw_plant(block_type, INITIAL_SCALE, rng)
        if peak := measure_truth(plant, CALIBRATION_PAIR_COUNT, rng).compute_peak():
            scale = INITIAL_SCALE * draw_log_uniform(rng, min_effect, max_effect) / peak
            plant = replace(plant, scale=float(f"{np.clip(scale, *SCALE_RANGE):.3g}"))
            truth = measure_truth(plant, PAIR_COUNT, rng)
            if min_effect <= truth.compute_peak() <= max_effect:
                return plant, truth
