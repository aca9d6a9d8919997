"""Sweeps of random small fleets, with extreme settings and changes between rounds, give valid results."""

import math
import random

import msgspec
import pytest
from msgspec.structs import replace

from tests.detection.sweeps import ChangingSweep, build_coupling, build_scenario
from vantra.fleet.model import Channel, Settings
from vantra.planning.rounds.planner import LoopConstraint
from vantra.simulation.signal_kinds import SIGNAL_KINDS

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

SETTINGS = (
    Settings(),
    Settings(),
    Settings(false_alarm_rate=1e-6),
    Settings(false_alarm_rate=0.4, detection_probability=0.5),
    Settings(detection_probability=0.01),
    Settings(detection_probability=0.999999),
    Settings(min_effect=0.5),
    Settings(min_effect=1000),
    Settings(max_hold_seconds=240),
    Settings(trial_seconds=1),
    Settings(trial_seconds=120),
    Settings(min_rest_seconds=86400),
)


def draw_scenario(rng, loop_ids, settings, model):
    parameters = [f"x{index}" for index in range(rng.choice((1, 1, 1, 2, 2, 3, 7, 64)))]
    channels = tuple(
        Channel(
            channel_id,
            lag_seconds=rng.choice((0, 0, 20, 100)),
            min_effect_absolute=rng.choice((None, None, None, 1.0, 8.0, 1e6)),
            max_lag_seconds=rng.choice((None, None, 0, 60)),
        )
        for channel_id in rng.sample(("load", "errors", "latency"), rng.choice((1, 1, 2)))
    )
    couplings = [
        build_coupling(
            rng.sample(loop_ids, 2),
            rng.choice((-4, 10, 50, -3000)),
            rng.choice(parameters),
            rng.choice(channels).id,
            **rng.choice(
                ({}, {}, {"moment": "variance"}, {"delay_seconds": 70}, {"time_constant_seconds": 200})
            ),
        )
        for _ in range(rng.randrange(4))
    ]
    return build_scenario(loop_ids, couplings, parameters, channels, model, settings)


def truncate_observation(observation, count):
    readings = {name: values[:count] for name, values in observation.readings.items()}
    return replace(
        observation,
        times=observation.times[:count],
        time_errors=observation.time_errors[:count],
        readings=readings,
    )


def list_numbers(value):
    if isinstance(value, list | tuple):
        return [number for item in value for number in list_numbers(item)]
    return [value] * isinstance(value, float)


@pytest.mark.parametrize("seed", range(16))
def test_random_sweep_loses_no_pair_and_has_finite_results(seed):
    rng = random.Random(seed)
    settings, model = rng.choice(SETTINGS), rng.choice(list(SIGNAL_KINDS.values())).model
    sweep = ChangingSweep(draw_scenario(rng, "abc", settings, model), seed)
    for _ in range(6):
        results = sweep.execute_round(plan) if (plan := sweep.plan_round()) else []
        event = rng.choice(("none", "truncation", "fleet", "reopening", "amplitude", "sweep"))
        if event == "truncation":
            results = [(truncate_observation(x, rng.randrange(6)), context) for x, context in results]
        sweep.analyze_holds(results)
        if event == "fleet":
            loop_ids = rng.choice(("abc", "abc", "ab", "abd", "abcd"))
            sweep.change_scenario(draw_scenario(rng, loop_ids, settings, model), list(loop_ids))
        elif event == "reopening":
            sweep.reopen_pairs("a", ["b"])
        elif event == "amplitude":
            sweep.constraints["b"] = LoopConstraint(amplitude=rng.choice((0.25, 0.5, 1.0)))
        elif event == "sweep":
            sweep.start_sweep()
    sweep.run_rounds(25)
    has_work = sweep.plan_round() is not None
    for receiver, state in sweep.states.items():
        assert has_work or not state.open_senders
        decided = {x.sender for x in state.verdicts if x.sweep_id == state.sweep_id and x.tokens}
        assert {*decided, *state.undecided, *state.open_senders} == set(sweep.topology.list_senders(receiver))
        results = msgspec.to_builtins([state.verdicts, *state.undecided_bounds.values()])
        assert all(map(math.isfinite, list_numbers(results)))
