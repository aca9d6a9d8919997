"""Compares a sweep with passive observation of the same plant for the same plant time.

The passive methods hold nothing. They see every loop's readings and applied parameters in every
trial, and each test has a Bonferroni share of the fleet's `false_alarm_rate` per pair.
"""

import argparse
import json
from collections.abc import Callable
from pathlib import Path

import numpy as np
from scipy.special import ndtri

from vantra.experiment.lag import FloatArray
from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.ground_truth import MARGINAL_RATIO, Pair, compute_true_effects
from vantra.simulation.plant import Plant, compute_position
from vantra.simulation.scenario import Scenario, load_scenario
from vantra.simulation.scoring import score_run
from vantra.simulation.virtual.runner import run_simulation

READ_MARGIN_SECONDS = 0.001  # A trial reads just before the next one starts.
DRIFT_DEGREE = 3


class LoopLog:
    """One row per trial."""

    def __init__(self, plant: Plant, loop: Loop, trial_seconds: float, duration_seconds: float) -> None:
        first_time = plant.get_trial_offset(loop.id) + trial_seconds - READ_MARGIN_SECONDS
        self.times = np.arange(first_time, duration_seconds, trial_seconds)
        readings, positions = [], []
        for time in self.times.tolist():
            readings.append(list(plant.read_channels(loop.id, time).values()))
            values = plant.read_parameters(loop.id, time)
            positions.append([compute_position(p, values[name]) for name, p in loop.parameters.items()])
        self.readings, self.positions = np.array(readings, dtype=float), np.array(positions)

    def build_features(self, times: FloatArray) -> FloatArray:
        """Return the standardized positions in force at `times`, and their squares."""
        positions = self.positions[self.times.searchsorted(times).clip(max=len(self.times) - 1)]
        features = np.hstack([positions, positions**2])
        return np.asarray((features - features.mean(axis=0)) / features.std(axis=0))


def center_readings(readings: FloatArray, own_position: FloatArray) -> FloatArray:
    return np.asarray(readings - readings.mean())


def compute_residuals(
    readings: FloatArray, own_position: FloatArray, weights: FloatArray | None = None
) -> FloatArray:
    """Remove drift, the loop's own position and the previous reading by least squares."""
    drift = np.vander(np.linspace(-1, 1, len(readings)), DRIFT_DEGREE + 1)
    design = np.column_stack([drift, own_position, np.roll(readings, 1) - readings.mean()])
    scales = np.ones_like(readings) if weights is None else np.sqrt(weights)
    scales[0] = 0  # The first reading has no predecessor.
    coefficients = np.linalg.lstsq(design * scales[:, None], readings * scales)[0]
    return np.asarray((readings - design @ coefficients) * (scales > 0))


def weight_residuals(readings: FloatArray, own_position: FloatArray) -> FloatArray:
    """Favor the rare trials near neutral, in which exploration adds little noise."""
    fits = []
    for noise_floor in np.logspace(-6, 0, 13):
        weights = 1 / (own_position**2 + noise_floor)
        residuals = compute_residuals(readings, own_position, weights)
        deviance = np.log(np.mean(weights * residuals**2)) - np.log(weights).mean()
        fits.append((deviance, weights * residuals))
    return np.asarray(min(fits, key=lambda fit: fit[0])[1])


METHODS: dict[str, Callable[[FloatArray, FloatArray], FloatArray]] = {
    "correlation": center_readings,
    "partial_correlation": compute_residuals,
    "weighted_partial_correlation": weight_residuals,
}


def detect_pairs(topology: Topology, logs: dict[str, LoopLog], method: str) -> set[Pair]:
    detected = set()
    for receiver in topology.loops.values():
        log, z_scores = logs[receiver.id], dict[str, list[float]]()
        own_position = log.positions.sum(axis=1) / max(1, len(receiver.parameters))
        for channel, readings in zip(receiver.channels, log.readings.T, strict=True):
            is_valid = np.isfinite(readings)
            scores = METHODS[method](readings[is_valid], own_position[is_valid])
            resources = receiver.get_channel_resources(channel)
            for sender_id in {s for r in resources for s in topology.senders_by_resource[r]} - {receiver.id}:
                features = logs[sender_id].build_features(log.times[is_valid])
                z_scores.setdefault(sender_id, []).extend(abs(scores @ features) / np.linalg.norm(scores))
        for sender_id, values in z_scores.items():
            if max(values) > -ndtri(topology.settings.false_alarm_rate / (2 * len(values))):
                detected.add((sender_id, receiver.id))
    return detected


def measure_passive_methods(scenario: Scenario, seed: int, hours: float) -> dict[str, dict[str, float]]:
    topology, plant, truth = Topology(scenario.fleet), Plant(scenario, seed), compute_true_effects(scenario)
    min_effect = topology.settings.min_effect
    relevant = {pair for pair, effect in truth.items() if effect.noise_units >= min_effect}
    marginal = {pair for pair in relevant if truth[pair].noise_units < MARGINAL_RATIO * min_effect}
    logs = {
        loop.id: LoopLog(plant, loop, loop.get_trial_seconds(topology.settings), hours * 3600)
        for loop in topology.loops.values()
    }
    results = {}
    for method in METHODS:
        detected = detect_pairs(topology, logs, method)
        results[method] = {
            "recall": len(detected & relevant) / max(1, len(relevant)),
            "marginal_recall": len(detected & marginal) / max(1, len(marginal)),
            "false_detections": len(detected - truth.keys()),
        }
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, nargs="?", help="Default: 400 generated loops.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--hours", type=float, help="Observe for this long, and run no sweep.")
    arguments = parser.parse_args()
    if arguments.scenario:
        scenario = load_scenario(arguments.scenario)
    else:
        scenario = generate_scenario(GeneratorOptions(seed=arguments.seed))
    hours, results = arguments.hours, {}
    if hours is None:
        score = score_run(scenario, run_simulation(scenario, arguments.seed).build_record())
        names = ("recall", "marginal_recall", "false_detections", "held_loop_hours")
        hours, results["sweep"] = score.sweep_hours, {name: getattr(score, name) for name in names}
    results |= measure_passive_methods(scenario, arguments.seed, hours)
    print(json.dumps({"plant_hours": hours} | results, indent=2))


if __name__ == "__main__":
    main()
