"""Fleets on one resource whose channels all have the same kind of noise or lag."""

import itertools
import random
from collections.abc import Sequence
from typing import Literal, NamedTuple

from msgspec.structs import replace

from vantra.fleet.model import Channel, Fleet, Loop, Parameter, Resource, Settings
from vantra.simulation.ground_truth import compute_noise_unit
from vantra.simulation.scenario import (
    ChannelModel,
    ConvergedTuner,
    Coupling,
    Disturbance,
    PlantModel,
    ReactiveTuner,
    Scenario,
)

_BASE = ChannelModel(sigma=1.0, offset=100.0, own_gain=300.0)
TUNER_KINDS = ("exploring", "reactive", "converged", "non_reporting")
_SIDES: tuple[Literal["high", "low"], ...] = ("high", "low")


class SignalKind(NamedTuple):
    model: ChannelModel = _BASE
    disturbances: tuple[Disturbance, ...] = ()
    declared_lag_seconds: float = 0.0
    trace: Sequence[float] = ()
    max_lag_seconds: float | None = None
    coupling_time_constant_seconds: float | None = None
    trial_periods: tuple[float | None, ...] = (None,)  # The loops take them in turn.
    max_hold_seconds: float | None = None
    max_held_fraction: float = 1.0
    strong_fraction: float = 0.0  # Further pairs that are coupled at 10 to 500 noise units.


SIGNAL_KINDS = {
    "white": SignalKind(),
    "heavy_tails": SignalKind(replace(_BASE, tail_df=3.0)),
    "autocorrelated": SignalKind(replace(_BASE, ar_sigma=2.0, ar_seconds=90.0)),
    "random_walk": SignalKind(replace(_BASE, walk_sigma=1.0)),
    "ramp_and_cycle": SignalKind(
        replace(_BASE, ramp_per_hour=20.0, cycle_amplitude=5.0, cycle_seconds=900.0)
    ),
    "periodic_job": SignalKind(disturbances=(Disturbance("shared", "periodic", 300.0, 5.0, 60.0),)),
    "bursts": SignalKind(disturbances=(Disturbance("shared", "burst", 900.0, 8.0, 60.0),)),
    "level_shifts": SignalKind(disturbances=(Disturbance("shared", "step", 1200.0, 8.0),)),
    "quantized": SignalKind(replace(_BASE, quantum=2.0, walk_sigma=0.05)),
    "coarsely_quantized": SignalKind(replace(_BASE, quantum=7.0, walk_sigma=0.05)),
    "missing_readings": SignalKind(replace(_BASE, dropout=0.2, nan_probability=0.1)),
    "stuck_sensor": SignalKind(replace(_BASE, stuck_fraction=0.3)),
    "stuck_quantized": SignalKind(
        replace(_BASE, quantum=2.0, walk_sigma=0.05, stuck_fraction=0.4, stuck_seconds=150.0)
    ),
    "slow": SignalKind(replace(_BASE, time_constant_seconds=90.0), declared_lag_seconds=90.0),
    "slower_neighbor": SignalKind(
        replace(_BASE, time_constant_seconds=30.0), coupling_time_constant_seconds=60.0
    ),
    "short_lag": SignalKind(replace(_BASE, own_gain=1000.0, time_constant_seconds=6.0)),
    "lagged_autocorrelated": SignalKind(
        replace(_BASE, ar_sigma=0.7, ar_seconds=60.0, time_constant_seconds=30.0), declared_lag_seconds=30.0
    ),
    "undeclared_lag": SignalKind(replace(_BASE, time_constant_seconds=60.0, delay_seconds=30.0)),
    "unmeasurable_lag": SignalKind(
        replace(_BASE, own_gain=0.0, time_constant_seconds=100.0, delay_seconds=20.0)
    ),
    "long_unmeasurable_lag": SignalKind(replace(_BASE, own_gain=0.0, time_constant_seconds=180.0)),
    "mixed_trial_periods": SignalKind(trial_periods=(5.0, 10.0, 15.0, 20.0, 30.0)),
    "delay_and_mixed_periods": SignalKind(
        replace(_BASE, delay_seconds=20.0), trial_periods=(5.0, 15.0, 30.0)
    ),
    "tight_hold_cap": SignalKind(max_hold_seconds=400.0),
    "held_fraction": SignalKind(max_held_fraction=0.4),
    "strong_neighbors": SignalKind(strong_fraction=0.3),
    "strong_lagged_neighbors": SignalKind(
        replace(_BASE, time_constant_seconds=30.0), declared_lag_seconds=30.0, strong_fraction=0.3
    ),
}


def build_uniform_scenario(
    kind: SignalKind, settings: Settings, loop_count: int, coupled_fraction: float, effect: float, seed: int
) -> Scenario:
    """Each coupling is `effect` noise units under one of the two probes, and 0 under the other.

    The strong couplings of `kind` follow them.
    """
    rng = random.Random(seed)
    channels = (Channel("load", lag_seconds=kind.declared_lag_seconds, max_lag_seconds=kind.max_lag_seconds),)
    parameters = {"setpoint": Parameter(-1.0, 0.0, 1.0)}
    loops = tuple(
        Loop(
            f"loop-{index}",
            ("shared",),
            channels,
            parameters,
            trial_seconds=trial_seconds,
            max_hold_seconds=kind.max_hold_seconds,
        )
        for index, trial_seconds in zip(range(loop_count), itertools.cycle(kind.trial_periods))
    )
    model = replace(kind.model, trace="trace" if kind.trace else None)

    def draw_coupling(pair: tuple[Loop, Loop], noise_units: float) -> Coupling:
        sender, receiver = pair
        gain = noise_units * compute_noise_unit(
            model, kind.disturbances, receiver.get_trial_seconds(settings)
        )
        return Coupling(
            sender.id,
            "setpoint",
            "shared",
            receiver.id,
            "load",
            "linear",
            rng.choice((-gain, gain)),
            side=rng.choice(_SIDES),
            time_constant_seconds=kind.coupling_time_constant_seconds,
        )

    pairs = list(itertools.permutations(loops, 2))
    effects = [effect] * round(coupled_fraction * len(pairs))
    strong_count = round(kind.strong_fraction * (len(pairs) - len(effects)))
    effects += [10 * 50 ** rng.random() for _ in range(strong_count)]
    couplings = tuple(map(draw_coupling, rng.sample(pairs, len(effects)), effects))
    models = {loop.id: {"load": replace(model, offset=model.offset * rng.uniform(1, 2))} for loop in loops}
    fleet = Fleet((Resource("shared"),), loops, replace(settings, max_held_fraction=kind.max_held_fraction))
    return Scenario(fleet, PlantModel(models, couplings, kind.disturbances), {"trace": kind.trace})


def replace_tuners(scenario: Scenario, tuner_kind: str, seed: int) -> Scenario:
    """Return `scenario` with every tuner of one of `TUNER_KINDS`."""
    plant, rng = scenario.plant, random.Random(seed)
    loops = [loop for loop in scenario.fleet.loops if loop.parameters]
    if tuner_kind == "reactive":
        # The gains range from a stable controller to one that oscillates between its limits.
        reactive = {x.id: ReactiveTuner(x.channels[0].id, -(10 ** rng.uniform(-3, -1))) for x in loops}
        plant = replace(plant, reactive_tuners=reactive)
    elif tuner_kind == "converged":
        converged = {
            x.id: ConvergedTuner(rng.uniform(-0.8, 0.8), rng.choice((0.0, 0.02, 0.1))) for x in loops
        }
        plant = replace(plant, converged_tuners=converged)
    elif tuner_kind == "non_reporting":
        plant = replace(plant, non_reporting_loops=tuple(x.id for x in loops))
    return Scenario(scenario.fleet, plant, scenario.traces)
