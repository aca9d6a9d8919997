"""The true effect of each planted coupling."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from vantra.fleet.model import Loop
from vantra.simulation.dynamics import WALK_REFERENCE_SECONDS
from vantra.simulation.scenario import ChannelModel, Coupling, Disturbance, Scenario
from vantra.simulation.sensor import compute_response

Pair = tuple[str, str]  # Sender and receiver.
Probe = Mapping[str, str]  # The level of each pushed parameter.

MARGINAL_RATIO = 1.5  # An effect from `min_effect` to this multiple of it is marginal.
# The detection contract (docs/detection.md).
COVERED_LAG_RATIO = 2
MAX_EXCESS_TIME_CONSTANT_TRIALS = 40
MAX_EXCESS_DELAY_TRIALS = 20
EXCESS_TRIALS_PER_MULTIPLE = 3
SINGLE_PARAMETER_MULTIPLE = 2.5
VARIANCE_MULTIPLE = 5.0

_POSITIONS = {"low": -1.0, "neutral": 0.0, "high": 1.0}
_HARM_SIGNS = {"minimize": 1, "maximize": -1, None: 0}


class TrueEffect(msgspec.Struct):
    # The largest steady-state change over all probes and channels, divided by its multiple in the contract.
    noise_units: float
    responses: dict[str, list[float]]  # By channel id, one per probe, in the channel's unit.
    harm_signs: dict[str, int]  # The direction of each harm of at least `min_effect`, by channel id.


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


def compute_required_multiple(coupling: Coupling, model: ChannelModel, trial_seconds: float) -> float:
    """Return the multiple of `min_effect` from which the detection contract covers `coupling`."""
    if coupling.moment == "variance":
        return VARIANCE_MULTIPLE
    time_constant, delay = coupling.get_lag(model)
    excess_time_constant = (time_constant - COVERED_LAG_RATIO * model.time_constant_seconds) / trial_seconds
    excess_delay = (delay - COVERED_LAG_RATIO * model.delay_seconds) / trial_seconds
    if excess_time_constant > MAX_EXCESS_TIME_CONSTANT_TRIALS or excess_delay > MAX_EXCESS_DELAY_TRIALS:
        return math.inf
    return 1 + max(0.0, excess_time_constant + excess_delay) / EXCESS_TRIALS_PER_MULTIPLE


def compute_true_effects(scenario: Scenario) -> dict[Pair, TrueEffect]:
    plant, settings = scenario.plant, scenario.fleet.settings
    loops = {loop.id: loop for loop in scenario.fleet.loops}
    disturbances: dict[str, list[Disturbance]] = defaultdict(list)
    for disturbance in plant.disturbances:
        disturbances[disturbance.resource].append(disturbance)
    grouped: dict[tuple[str, str, str], list[Coupling]] = defaultdict(list)
    offline_gains: dict[tuple[str, str], list[float]] = defaultdict(list)  # They count as noise.
    for coupling in plant.couplings:
        grouped[coupling.sender, coupling.receiver, coupling.channel].append(coupling)
        if plant.unavailable_loops.get(coupling.sender) == "offline":
            offline_gains[coupling.receiver, coupling.channel].append(coupling.gain)

    effects: dict[Pair, TrueEffect] = {}
    for (sender_id, receiver_id, channel_id), couplings in grouped.items():
        receiver, model = loops[receiver_id], plant.channels[receiver_id][channel_id]
        channel = next(c for c in receiver.channels if c.id == channel_id)
        trial_seconds = receiver.get_trial_seconds(settings)
        reaching = [d for resource in receiver.get_channel_resources(channel) for d in disturbances[resource]]
        noise_unit = math.hypot(
            compute_noise_unit(model, reaching, trial_seconds), *offline_gains[receiver_id, channel_id]
        )
        multiple = max(compute_required_multiple(c, model, trial_seconds) for c in couplings)
        joint, single = (
            [_compute_probe_response(couplings, probe) for probe in probes]
            for probes in _list_contract_probes(loops[sender_id])
        )
        size = max([*map(abs, joint), *(abs(x) / SINGLE_PARAMETER_MULTIPLE for x in single)]) / multiple
        effect = effects.setdefault((sender_id, receiver_id), TrueEffect(0.0, {}, {}))
        if size:
            effect.noise_units = max(effect.noise_units, size / noise_unit if noise_unit else math.inf)
        effect.responses[channel_id] = joint + single
        harm_sign = 1 if couplings[0].moment == "variance" else _HARM_SIGNS[channel.goal]
        harm = max(harm_sign * response for response in joint) / multiple
        if harm > 0 and harm >= noise_unit * settings.min_effect:
            effect.harm_signs[channel_id] = harm_sign
    return effects


def _list_contract_probes(sender: Loop) -> tuple[Sequence[Probe], Sequence[Probe]]:
    """Return the declared or all-parameter probes, and the single-parameter ones that C3 adds."""
    if sender.probes:
        return sender.probes, ()
    levels = ("high", "low")
    return (
        [dict.fromkeys(sender.parameters, level) for level in levels],
        [{name: level} for name in sender.parameters for level in levels],
    )


def _compute_probe_response(couplings: Iterable[Coupling], probe: Probe) -> float:
    return sum(compute_response(c, _POSITIONS[probe.get(c.parameter, "neutral")]) for c in couplings)
