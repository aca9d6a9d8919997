"""Reference costs for `hold_cost.py`: fixed fan-out blocks, and two lower bounds."""

import math

import numpy as np
from scipy.special import ndtri, stdtrit

from vantra.fleet.topology import Topology
from vantra.simulation.ground_truth import MARGINAL_RATIO, compute_true_effects
from vantra.simulation.plant import Plant

PULSES_PER_PROBE = 2
SETTLING_LAGS = 8
# The fixed-size roofline divides the false-alarm rate among two probes on each of two channels.
ROOFLINE_TESTS_PER_PAIR = 4


def compute_rooflines(topology):
    """Return held loop-hours with white noise, no lag and a known baseline.

    A loop holds while it and each sender that reaches its most crowded channel push each probe.
    """
    settings, seconds_per_trial = topology.settings, 0.0
    for loop in topology.loops.values():
        probe_counts = [0]
        for channel in loop.channels if loop.parameters else ():
            senders = {
                s for r in loop.get_channel_resources(channel) for s in topology.senders_by_resource[r]
            }
            probe_counts.append(sum(topology.loops[sender].probe_count for sender in senders))
        seconds_per_trial += max(probe_counts) * loop.get_trial_seconds(settings)
    hours = seconds_per_trial / 3600 / settings.min_effect**2
    deflection = ndtri(settings.detection_probability) - ndtri(
        settings.false_alarm_rate / ROOFLINE_TESTS_PER_PAIR / 2
    )
    return {
        "fixed_size_roofline": float(hours * deflection**2),
        "sequential_roofline": -2 * hours * math.log(1 - settings.detection_probability),
    }


def has_both_edges(windows, probe_count, rate):
    """Apply Student's t to both edges. `windows` alternates between neutral and the probes in turn."""
    if np.isnan(windows).all(axis=1).any():
        return False
    means, neutral = np.nanmean(windows, axis=1), windows[::2]
    degrees_of_freedom = max(1, np.isfinite(neutral).sum() - len(neutral))
    variance = np.nansum((neutral - means[::2, None]) ** 2) / degrees_of_freedom
    threshold = -stdtrit(degrees_of_freedom, rate / 2) * math.sqrt(
        2 * variance / windows.shape[1] / PULSES_PER_PROBE
    )
    rises, falls = np.diff(means).reshape(PULSES_PER_PROBE, probe_count, 2).mean(axis=0).T
    return bool(((rises * falls < 0) & (np.minimum(abs(rises), abs(falls)) > threshold)).any())


def run_block(plant, topology, sender, start, block_seconds):
    """Hold `sender` and all its receivers, and push each probe. Return the end and the coupled receivers."""
    receivers = [topology.loops[loop_id] for loop_id in topology.list_receivers(sender.id)]
    trial_seconds, window_count = (
        topology.settings.trial_seconds,
        2 * PULSES_PER_PROBE * sender.probe_count + 1,
    )
    window_trials = round(block_seconds / trial_seconds / window_count)
    for loop in (sender, *receivers):
        plant.write_parameters(loop.id, loop.get_neutral_values(), start)
    time = start + SETTLING_LAGS * max(channel.lag_seconds for loop in receivers for channel in loop.channels)
    readings = {loop.id: [] for loop in receivers}
    for window in range(window_count):
        values = sender.compute_push_values(window // 2 % sender.probe_count, amplitude=window % 2)
        plant.write_parameters(sender.id, values, time)
        for _ in range(window_trials):
            time += trial_seconds
            for loop_id, rows in readings.items():
                rows.append(list(plant.read_channels(loop_id, time - 0.001).values()))
    coupled = []
    for loop in receivers:
        windows = np.array(readings[loop.id], float).reshape(window_count, window_trials, -1)
        guard_trials = {
            index: min(round(channel.lag_seconds / trial_seconds), window_trials // 2)
            for index, channel in enumerate(loop.channels)
            if set(loop.get_channel_resources(channel)) & set(sender.resources)
        }
        rate = topology.settings.false_alarm_rate / len(guard_trials) / sender.probe_count
        if any(
            has_both_edges(windows[:, guard:, i], sender.probe_count, rate)
            for i, guard in guard_trials.items()
        ):
            coupled.append(loop.id)
    for loop in (sender, *receivers):
        plant.start_exploration(loop.id, time)
    return time, coupled


def measure_fixed_blocks(scenario, seed, block_seconds):
    """Run one block per sender on the simulated plant, without the service and without hold caps."""
    topology, plant, truth = Topology(scenario.fleet), Plant(scenario, seed), compute_true_effects(scenario)
    end, held_seconds, pair_count, detected = 0.0, 0.0, 0, set()
    for sender in topology.loops.values():
        if receivers := topology.list_receivers(sender.id):
            start = end + topology.settings.min_rest_seconds
            end, coupled = run_block(plant, topology, sender, start, block_seconds)
            held_seconds += (end - start) * (1 + sum(bool(topology.loops[x].parameters) for x in receivers))
            pair_count += len(receivers)
            detected.update((sender.id, receiver) for receiver in coupled)
    sizes = {pair: effect.noise_units / topology.settings.min_effect for pair, effect in truth.items()}
    marginal = {pair for pair, size in sizes.items() if 1 <= size < MARGINAL_RATIO}
    return {
        "held_loop_hours": held_seconds / 3600,
        "marginal_pairs": len(marginal),
        "marginal_misses": len(marginal - detected),
        "uncoupled_pairs": pair_count - len(truth),
        "false_detections": len(detected - truth.keys()),
    }
