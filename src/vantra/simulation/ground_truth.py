"""The true effect of each planted coupling."""

import math
from collections import defaultdict
from collections.abc import Iterable

import msgspec

from vantra.simulation.dynamics import WALK_REFERENCE_SECONDS
from vantra.simulation.scenario import ChannelModel, Coupling, Disturbance, Scenario
from vantra.simulation.sensor import compute_response

Pair = tuple[str, str]  # Sender and receiver.

MARGINAL_RATIO = 1.5  # An effect from `min_effect` to this multiple of it is marginal.
_POSITIONS = {"low": -1.0, "neutral": 0.0, "high": 1.0}


class TrueEffect(msgspec.Struct):
    noise_units: float  # The largest steady-state change over all probes and channels.
    responses: dict[str, list[float]]  # By channel id, one per probe, in the channel's unit.


def compute_noise_unit(
    model: ChannelModel, disturbances: Iterable[Disturbance], trial_seconds: float
) -> float:
    """Return the standard deviation of the change between two trials at neutral, divided by sqrt(2)."""
    variance = model.sigma**2 + model.quantum**2 / 12
    variance += model.walk_sigma**2 * trial_seconds / WALK_REFERENCE_SECONDS / 2
    if model.ar_sigma:
        variance += model.ar_sigma**2 * (1 - math.exp(-trial_seconds / model.ar_seconds))
    if model.cycle_amplitude:
        variance += (model.cycle_amplitude * math.sin(math.pi * trial_seconds / model.cycle_seconds)) ** 2
    for disturbance in disturbances:
        edge_count = 1 if disturbance.kind == "step" else 2
        visible_seconds = min(trial_seconds, disturbance.duration_seconds or trial_seconds)
        edge_rate = min(1.0, edge_count * visible_seconds / disturbance.interval_seconds)
        variance += edge_rate * (disturbance.amplitude * model.sigma) ** 2 / 2
    return math.sqrt(variance)


def compute_true_effects(scenario: Scenario) -> dict[Pair, TrueEffect]:
    loops = {loop.id: loop for loop in scenario.fleet.loops}
    disturbances: dict[str, list[Disturbance]] = defaultdict(list)
    for disturbance in scenario.plant.disturbances:
        disturbances[disturbance.resource].append(disturbance)
    grouped: dict[tuple[str, str, str], list[Coupling]] = defaultdict(list)
    for coupling in scenario.plant.couplings:
        grouped[coupling.sender, coupling.receiver, coupling.channel].append(coupling)

    effects: dict[Pair, TrueEffect] = {}
    for (sender_id, receiver_id, channel_id), couplings in grouped.items():
        receiver = loops[receiver_id]
        responses = [
            sum(compute_response(c, _POSITIONS[probe.get(c.parameter, "neutral")]) for c in couplings)
            for probe in loops[sender_id].list_probes()
        ]
        channel = next(c for c in receiver.channels if c.id == channel_id)
        noise_unit = compute_noise_unit(
            scenario.plant.channels[receiver_id][channel_id],
            [d for resource in receiver.get_channel_resources(channel) for d in disturbances[resource]],
            receiver.get_trial_seconds(scenario.fleet.settings),
        )
        effect = effects.setdefault((sender_id, receiver_id), TrueEffect(0.0, {}))
        noise_units = max(map(abs, responses)) / noise_unit if noise_unit else math.inf
        effect.noise_units = max(effect.noise_units, noise_units)
        effect.responses[channel_id] = responses
    return effects
