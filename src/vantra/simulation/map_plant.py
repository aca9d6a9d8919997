"""A plant with the noise, the lags and the couplings that the map has measured."""

import math
import random
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Final, Literal

import numpy as np
from msgspec.structs import replace

from vantra.detection.evidence import ChannelModel as MeasuredChannel
from vantra.detection.evidence import decode_evidence
from vantra.detection.model import kalman
from vantra.detection.model.noise import INITIAL_SPECTRUM
from vantra.experiment.lag import Lag
from vantra.fleet.model import Channel, Loop
from vantra.fleet.topology import Topology
from vantra.protocol.verdicts import Effect, ReceiverState, Verdict
from vantra.simulation.dynamics import SHAPES, WALK_REFERENCE_SECONDS
from vantra.simulation.ground_truth import compute_noise_unit
from vantra.simulation.scenario import ChannelModel, Coupling, PlantModel, Scenario

ASSUMED_OWN_GAIN = 300.0  # A loop's effect on its own channels, in noise units.
KNEE_RANGE = (0.2, 0.95)
SIDES: Final = ("low", "high")

Side = Literal["low", "high"]


def build_map_scenario(
    topology: Topology, states: Mapping[str, ReceiverState], rng: random.Random
) -> Scenario:
    """The map has only the effects at the extremes, so each coupling's shape is drawn from `rng`."""
    channels, couplings = {}, list[Coupling]()
    for loop in topology.loops.values():
        state, trial_seconds = states.get(loop.id), loop.get_trial_seconds(topology.settings)
        measured = {x.id: x for x in decode_evidence(state).channels} if state else {}
        channels[loop.id] = {
            x.id: _build_channel(topology, x, measured.get(x.id), trial_seconds) for x in loop.channels
        }
        for verdict in state.verdicts if state else ():
            if verdict.sender in topology.loops:
                couplings += _build_couplings(topology.loops[verdict.sender], verdict, channels[loop.id], rng)
    loops = tuple(replace(loop, fenced_actuator=False) for loop in topology.loops.values())
    return Scenario(replace(topology.fleet, loops=loops), PlantModel(channels, tuple(couplings)))


def _build_channel(
    topology: Topology, channel: Channel, measured: MeasuredChannel | None, trial_seconds: float
) -> ChannelModel:
    measured = measured or MeasuredChannel(channel.id)
    spectrum, lag = (
        measured.noise.spectrum or INITIAL_SPECTRUM,
        measured.own_lag.lag or Lag(channel.lag_seconds),
    )
    white, frequency = max(spectrum[kalman.WHITE], 1e-6), spectrum[kalman.PEAK_FREQUENCY]
    model = ChannelModel(
        sigma=1.0,
        time_constant_seconds=lag.time_constant,
        delay_seconds=lag.delay,
        ar_sigma=math.sqrt(spectrum[kalman.CORRELATED] / white),
        ar_seconds=spectrum[kalman.CORRELATION_TRIALS] * trial_seconds,
        walk_sigma=math.sqrt(spectrum[kalman.WALK] / white * WALK_REFERENCE_SECONDS / trial_seconds),
        cycle_amplitude=math.sqrt(2 * spectrum[kalman.PEAK] / white) if frequency else 0.0,
        cycle_seconds=trial_seconds / frequency if frequency else 0.0,
        dropout=_measure_dropout(measured, trial_seconds),
    )
    unit = measured.noise.unit or (channel.min_effect_absolute or 1.0) / topology.settings.min_effect
    sigma = unit / compute_noise_unit(model, (), trial_seconds)
    return replace(
        model,
        sigma=sigma,
        ar_sigma=sigma * model.ar_sigma,
        walk_sigma=sigma * model.walk_sigma,
        cycle_amplitude=sigma * model.cycle_amplitude,
        offset=measured.baseline,
        own_gain=0.0 if measured.own_lag.is_absent else ASSUMED_OWN_GAIN * unit,
    )


def _measure_dropout(measured: MeasuredChannel, trial_seconds: float) -> float:
    """Return the fraction of the trials without a reading. A longer gap is a part that was not stored."""
    gaps = [np.diff(segment.get_readings()[0]) / trial_seconds for segment in measured.segments]
    trial_counts = np.concatenate([np.ones(1), *gaps]).round().clip(1)
    return float(1 - 1 / trial_counts[trial_counts <= 4 * np.median(trial_counts)].mean())


def _build_couplings(
    sender: Loop, verdict: Verdict, channels: Mapping[str, ChannelModel], rng: random.Random
) -> Iterator[Coupling]:
    groups: dict[tuple[str, str], list[Effect]] = {}
    for effect in verdict.list_effects():
        if effect.channel in channels and effect.probe_index < sender.probe_count:
            groups.setdefault((effect.channel, effect.moment), []).append(effect)
    for effects in groups.values():
        largest = max(effects, key=lambda x: abs(x.effect))
        shape: Any = rng.choice(SHAPES)
        model, knee = channels[largest.channel], rng.uniform(*KNEE_RANGE)
        lag_seconds = largest.lag_seconds
        delay = model.delay_seconds if lag_seconds is None else min(model.delay_seconds, lag_seconds)
        parameter, sizes = _attribute_effects(sender, effects, rng)
        for side, size in sizes.items():
            yield Coupling(
                sender.id,
                parameter,
                sender.resources[0],
                verdict.receiver,
                largest.channel,
                shape,
                -size if side == "low" and shape != "quadratic" else size,
                knee,
                side,
                None if lag_seconds is None else lag_seconds - delay,
                delay,
                largest.moment,
            )


def _attribute_effects(
    sender: Loop, effects: Sequence[Effect], rng: random.Random
) -> tuple[str, dict[Side, float]]:
    """Return the parameter that best explains `effects`, and its effect on each side that has one."""
    probes, sizes = sender.list_probes(), {x.probe_index: x.effect for x in effects}

    def fit_sides(name: str) -> dict[Side, tuple[float, float]]:
        """Return each side's mean over the probes that list an effect, and how much of all it explains."""
        fits: dict[Side, tuple[float, float]] = {}
        for side in SIDES:
            indexes = [index for index, probe in enumerate(probes) if probe.get(name) == side]
            if listed := [sizes[index] for index in indexes if index in sizes]:
                fits[side] = sum(listed) / len(listed), sum(listed) ** 2 / len(indexes)
        return fits

    names = rng.sample(list(sender.parameters), len(sender.parameters))
    name = max(names, key=lambda x: sum(score for _, score in fit_sides(x).values()))
    return name, {side: size for side, (size, _) in fit_sides(name).items()}
