"""Counts the wrong limits for responses that a Gaussian fit of the mean drops or explains away.

Sizes are in noise units, and the tolerance is 2. Each plant has one parameter, `a`, from -1 to 1.
"""

import argparse
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from tests.diagnosis.response_model import diagnose_response
from vantra.experiment.lag import FloatArray
from vantra.protocol.diagnoses import DiagnosisRecord

SEED_STEP = 1000  # A diagnosis uses its seed plus each round's id.
TRIAL_SECONDS = 15

# Returns what the plant adds to one hold's readings, from the value of `a` at each.
AddResponse = Callable[[FloatArray, np.random.Generator], FloatArray]


class Plant(NamedTuple):
    add_response: AddResponse
    safe_high: float  # Up to here, the harm stays within 1.25 tolerances. The low side is harmless.
    compute_effect: Callable[[float], float] = lambda a: 0.0  # An immediate part.
    verdict_effect: float = 0.0  # What a sweep sees of `add_response` at 1.


def compute_dead_zone_effect(a: float) -> float:
    return 200 * max(a - 0.4, 0) / 0.6


def add_spikes(
    rate: float, added_rate: float, size: float = 550, factor: float = 1, start: float = 0.1
) -> AddResponse:
    """Above `start`, spikes are more frequent by `added_rate`, and larger by `factor`."""

    def add_response(a: FloatArray, rng: np.random.Generator) -> FloatArray:
        sizes = size * rng.uniform(0.35, 1.65, len(a)) * np.where(a > start, factor, 1)
        return sizes * (rng.random(len(a)) < rate + added_rate * (a > start))

    return add_response


def add_ramp(rate: float, start: float, recovers: bool) -> AddResponse:
    """The level rises by `rate` per trial at 1. Below `start` it stays, or else returns to its floor."""

    def add_response(a: FloatArray, rng: np.random.Generator) -> FloatArray:
        changes = rate * (a - start) / (1 - start)
        levels = np.cumsum(changes if recovers else changes.clip(0))
        return levels - np.minimum.accumulate(levels).clip(max=0)

    return add_response


def add_drift(a: FloatArray, rng: np.random.Generator) -> FloatArray:
    return rng.normal(0, 0.05) * np.arange(len(a))


def add_latch(a: FloatArray, rng: np.random.Generator) -> FloatArray:
    """A stage turns on above 0.3, and off only below -0.5. It is on at the start of half of the holds."""
    states = [rng.random() < 0.5]
    for value in a:
        states.append(value > 0.3 or (states[-1] and value > -0.5))
    return 30.0 * np.array(states[1:])


PLANTS = {
    "ordinary": Plant(add_spikes(0, 0), 0.41, compute_dead_zone_effect),
    "drift": Plant(add_drift, 0.41, compute_dead_zone_effect),
    "small_unrelated_spikes": Plant(add_spikes(0.02, 0, 30), 0.41, compute_dead_zone_effect),
    "large_unrelated_spikes": Plant(add_spikes(0.02, 0), 0.41, compute_dead_zone_effect),
    "rare_spikes": Plant(add_spikes(0, 0.02), 0.1, compute_dead_zone_effect),
    "doubled_spikes": Plant(add_spikes(0.02, 0.02), 0.1, compute_dead_zone_effect),
    "larger_spikes": Plant(add_spikes(0.05, 0, 40, 4), 0.1, compute_dead_zone_effect),
    "frequent_spikes": Plant(add_spikes(0, 0.2, 100, start=0.6), 0.6, verdict_effect=20),
    "battery": Plant(add_ramp(0.15, 0.5, True), 0.5, verdict_effect=10),
    "tank": Plant(add_ramp(0.3, 0.3, False), 0.3, verdict_effect=3),
    "counter": Plant(add_ramp(5, 0.6, False), 0.6, verdict_effect=50),
    "tank_and_dead_zone": Plant(add_ramp(0.5, 0.2, False), 0.2, compute_dead_zone_effect),
    "latch": Plant(add_latch, 0.3, verdict_effect=30),
    "latch_and_dead_zone": Plant(add_latch, 0.3, compute_dead_zone_effect),
}


def diagnose_plant(plant: Plant, seed: int, **options: Any) -> tuple[DiagnosisRecord, int]:
    """Return the diagnosis and the number of its sustained holds."""
    rng = np.random.default_rng(seed)

    def edit_readings(experiment: Any, times: FloatArray, values: FloatArray) -> None:
        pushed = np.zeros(len(times))
        for pulse, push in zip(experiment.pulses, experiment.push_values, strict=True):
            pushed[(times > pulse.start) & (times < pulse.end)] = push.get("a", 0.0)
        values += plant.add_response(pushed, rng)

    diagnosis, experiments = diagnose_response(
        lambda a, **_: plant.compute_effect(a),
        seed=seed * SEED_STEP,
        edit_readings=edit_readings,
        compute_verdict_effect=lambda a, **_: plant.compute_effect(a) + plant.verdict_effect * (a > 0),
        **options,
    )
    return diagnosis, sum(x.is_sustained for x in experiments)


def measure_limit(name: str, seed: int) -> tuple[float, float, bool, int]:
    diagnosis, hold_count = diagnose_plant(PLANTS[name], seed)
    return diagnosis.limits[0].low, diagnosis.limits[0].high, not diagnosis.incomplete_receivers, hold_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plants", nargs="+", choices=PLANTS, default=list(PLANTS))
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=20)
    parser.add_argument("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for name in arguments.plants:
            lows, highs, is_complete, hold_counts = np.array(
                [*pool.map(partial(measure_limit, name), seeds)]
            ).T
            is_unsafe, kept = highs > PLANTS[name].safe_high, (highs / PLANTS[name].safe_high).clip(max=1)
            print(
                f"{name}: complete {is_complete.sum():.0f}/{len(seeds)}, "
                f"complete and unsafe {(is_unsafe * is_complete).sum():.0f}, "
                f"incomplete and unsafe {(is_unsafe > is_complete).sum()}, "
                f"kept {kept.mean():.2f} high and {-lows.mean():.2f} low, "
                f"sustained holds {hold_counts.mean():.1f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
