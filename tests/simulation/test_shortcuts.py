"""The simulation's shortcuts equal the plain computations."""

import math
import random

import pytest

from vantra.agent.context import CallKind, Context
from vantra.agent.limits import LoopConfiguration, OwnerLimits
from vantra.agent.trial_history import TrialHistory
from vantra.coordinator.analysis.child import analyze_stored_hold
from vantra.coordinator.analysis.hold_inputs import decode_inputs, encode_inputs
from vantra.coordinator.analysis.packed_observation import pack_observation
from vantra.fleet.model import Channel, Loop, Parameter, Settings
from vantra.simulation.ideal_sweep import IdealSweep
from vantra.simulation.signal_kinds import SIGNAL_KINDS, build_uniform_scenario
from vantra.simulation.virtual.agent import LazyTrialHistory
from vantra.simulation.virtual.analysis_pool import AnalysisPool
from vantra.simulation.virtual.event_loop import SimulationError
from vantra.store.receiver_states import encode_state


def build_sweep():
    return IdealSweep(build_uniform_scenario(SIGNAL_KINDS["missing_readings"], Settings(), 5, 0.5, 8, 0), 0)


def execute_round(sweep):
    """Return the arguments of the round's analyses."""
    results = sweep.execute_round(sweep.plan_round())
    batch = [(encode_state(sweep.states[x.loop]), encode_inputs(pack_observation(x), y)) for x, y in results]
    sweep.analyze_holds(results)
    return batch


@pytest.mark.parametrize("child_count", [1, 3])
def test_pool_matches_the_detector_for_interleaved_rounds(child_count):
    sweep = build_sweep()
    batch = execute_round(sweep) + execute_round(sweep)
    random.Random(0).shuffle(batch)
    expected = [analyze_stored_hold(state, *decode_inputs(inputs)) for state, inputs in batch]
    assert len(expected) > 5 and all(analysis.write for analysis in expected)
    pool = AnalysisPool(child_count)
    try:
        jobs = [pool.submit_job(arguments) for arguments in batch]
        assert [pool.wait_for_result(job) for job in reversed(jobs)] == expected[::-1]
    finally:
        pool.close()


def test_exit_of_a_child_ends_the_simulation():
    arguments, pool = execute_round(build_sweep())[0], AnalysisPool(1)
    pool.close()
    with pytest.raises(SimulationError, match="an analysis process failed"):
        pool.wait_for_result(pool.submit_job(arguments))


@pytest.mark.parametrize("seed", range(20))
def test_appending_a_series_equals_appending_each_entry(seed):
    rng, settings = random.Random(seed), Settings()
    loop = Loop("a", ("r",), (Channel("c"),), {name: Parameter(0.0, 1.0, 2.0) for name in "pq"})
    callbacks = frozenset({CallKind.READ_PARAMETERS})
    context = Context(LoopConfiguration(loop, settings, OwnerLimits()), callbacks, 1.0)
    plain, lazy, now = TrialHistory(context), LazyTrialHistory(context, lambda _: None), 0.0
    plain.needed_since = lazy.needed_since = rng.choice([0.0, math.inf])
    for _ in range(12):
        times = [now + index * settings.trial_seconds for index in range(rng.choice([1, 2, 3, 4, 600]))]
        values = rng.choice([[0.5], [0.5, 1.5], [rng.random() for _ in range(10**5)]])
        series = {name: rng.choices(values, k=len(times)) for name in rng.choice(["p", "pq"])}
        lazy.append_entries(times, series)
        for index, time in enumerate(times):
            plain.append_entry(time, {name: column[index] for name, column in series.items()})
        # Unlike `==`, `repr` equates NaN with NaN.
        assert repr(lazy.build_log(0.0, math.inf)) == repr(plain.build_log(0.0, math.inf))
        now = times[-1] + rng.choice([-20.0, 0.0, 0.1, settings.trial_seconds])
