"""P6 holds only if nothing that enters a train's test depends on its draw, or on what can react to it."""

import functools
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from tests.detection.sweeps import MODEL, build_coupling, build_scenario
from vantra.detection.analysis import analyze_hold
from vantra.detection.confirmation import cfar
from vantra.detection.evidence import decode_evidence
from vantra.experiment.round_index import RoundIndex
from vantra.experiment.trains import draw_pulses
from vantra.protocol.records import AppliedPulse, TrialLog
from vantra.simulation.ideal_sweep import IdealSweep

COUPLINGS = [
    build_coupling("ab", 3),
    build_coupling("cb", 30),
    build_coupling("bc", 30, moment="variance"),
    build_coupling("cd", 40, time_constant_seconds=60),
    build_coupling("da", 4),
    build_coupling("ea", 25),
]


def record_test_inputs(token, state, observation, context):
    """Return the inputs of the test of the train with `token`, apart from its schedule, in one array."""
    with patch.object(cfar, "evaluate_edges", wraps=cfar.evaluate_edges) as evaluate_edges:
        analyze_hold(state, observation, context)
    for schedule, steps, effect, level, rng, train_count in (
        call.args for call in evaluate_edges.call_args_list
    ):
        if rng.bit_generator.seed_seq.entropy[0] == token:
            changes = steps.compute_changes(np.eye(len(schedule), dtype=bool))
            return np.concatenate([*map(np.ravel, (*steps[:-1], changes)), [effect, level, train_count]])
    return None


class ConfirmingHold:
    def __init__(self, state, observation, context, lease):
        self.state, self.observation, self.context, self.lease = state, observation, context, lease
        self.plan, self.experiment = (
            context.round_index.plan,
            context.round_index.experiments[lease.experiment_id],
        )
        self.hold = context.round_index.holds[observation.loop]
        self.inputs = record_test_inputs(lease.token, state, observation, context)

    def record_inputs(self, plan=None, observation=None, **context_fields):
        index = RoundIndex(self.context.round_index.topology, plan or self.plan)
        context = replace(self.context, round_index=index, **context_fields)
        return record_test_inputs(self.lease.token, self.state, observation or self.observation, context)

    def draw_train(self, train, seed, experiment_id=None):
        """Return the hold's experiment and its lease with a new draw of `train`."""
        pulses = draw_pulses(train, np.random.default_rng(seed))
        experiment = replace(
            self.experiment, id=experiment_id or self.experiment.id, train=train, pulses=pulses
        )
        applied = tuple(AppliedPulse(x.start, x.start, x.end, x.end) for x in pulses)
        return experiment, replace(self.lease, experiment_id=experiment.id, pulses=applied)


@functools.cache
def list_confirming_holds():
    holds = []
    for seed, model in enumerate([MODEL, replace(MODEL, time_constant_seconds=20.0, tail_df=3.0)]):
        sweep = IdealSweep(build_scenario("abcdef", COUPLINGS, model=model), seed)
        for plan in iter(sweep.plan_round, None):
            results = sweep.execute_round(plan)
            holds += (
                ConfirmingHold(sweep.states[observation.loop], observation, context, lease)
                for observation, context in results
                for lease in context.leases
                if lease.experiment_id in context.round_index.holds[observation.loop].confirmations
            )
            sweep.analyze_holds(results)
    holds = [hold for hold in holds if hold.inputs is not None]
    assert {(x.lease.sender, x.observation.loop) for x in holds} >= {
        (x.sender, x.receiver) for x in COUPLINGS
    }
    return holds


def assert_equal_inputs(actual, expected):
    assert actual == pytest.approx(expected, rel=1e-6, abs=1e-6 * np.abs(expected).max())


@pytest.mark.parametrize("seed", range(2))
def test_another_draw_gives_the_same_weights_and_choices(seed):
    for hold in list_confirming_holds():
        experiment, lease = hold.draw_train(hold.experiment.train, seed)
        experiments = tuple(experiment if x is hold.experiment else x for x in hold.plan.experiments)
        leases = [lease if x is hold.lease else x for x in hold.context.leases]
        inputs = hold.record_inputs(replace(hold.plan, experiments=experiments), leases=leases)
        assert_equal_inputs(inputs, hold.inputs)


def test_off_state_within_a_train_is_judged_without_the_draw():
    hold = list_confirming_holds()[0]
    train, times = hold.experiment.train, np.array(hold.observation.times)
    values = np.array(hold.observation.readings["load"])
    values[times.searchsorted(train.start) + np.arange(1, 6)] = 0.0
    observation, error_codes = replace(hold.observation, readings={"load": values.tolist()}), set()
    for seed in range(12):
        experiment, lease = hold.draw_train(train, seed)
        experiments = tuple(experiment if x is hold.experiment else x for x in hold.plan.experiments)
        index = RoundIndex(hold.context.round_index.topology, replace(hold.plan, experiments=experiments))
        leases = [lease if x is hold.lease else x for x in hold.context.leases]
        state = analyze_hold(
            hold.state, observation, replace(hold.context, round_index=index, leases=leases)
        ).state
        error_codes.add(tuple(decode_evidence(state).channels[0].sensor.list_error_codes()))
    assert len(error_codes) == 1


def test_readings_of_a_later_train_do_not_affect_its_level():
    for hold in list_confirming_holds():
        observation, train, inputs = hold.observation, hold.experiment.train, []
        later_train = replace(train, start=hold.plan.end + 15)
        end = later_train.end + 60
        times = np.arange(observation.times[-1] + 15, end, 15).tolist()
        for seed in range(2):
            experiment, lease = hold.draw_train(later_train, seed, "later")
            lease = replace(lease, token=10**6, sender_hold=(observation.start, end))
            extended = replace(hold.hold, end=end, confirmations=(*hold.hold.confirmations, experiment.id))
            plan = replace(
                hold.plan,
                holds=tuple(extended if x is hold.hold else replace(x, end=end) for x in hold.plan.holds),
                experiments=(*hold.plan.experiments, experiment),
            )
            # The same values, which follow the draw only in their order, and so keep the median.
            last = observation.readings["load"][-1]
            noise = np.random.default_rng(0).normal(size=len(times))
            first = np.searchsorted(times, later_train.start)
            noise[first:] = np.random.default_rng(seed).permutation(noise[first:])
            longer = replace(
                observation,
                end=end,
                times=[*observation.times, *times],
                time_errors=[0.0] * (len(observation.times) + len(times)),
                readings={"load": [*observation.readings["load"], *(last + noise).tolist()]},
            )
            inputs.append(hold.record_inputs(plan, longer, leases=[*hold.context.leases, lease]))
        assert_equal_inputs(*inputs)


def test_trials_of_an_available_loop_are_not_subtracted():
    """The verdict does not name such a loop as a possible relay, so its reaction must not enter the test."""
    for hold in list_confirming_holds():
        train, inputs = hold.experiment.train, []
        others = tuple(x for x in "abcdef" if x not in (hold.lease.sender, hold.observation.loop))
        # The plan does not hold the others, and they report their trials.
        holds = tuple(
            replace(x, covariate_loops=others) if x is hold.hold else x
            for x in hold.plan.holds
            if x.loop not in others
        )
        times = np.arange(hold.observation.start - 600, hold.observation.end, 15)
        for seed in range(2):
            rng = np.random.default_rng(seed)
            logs = {
                x: TrialLog(
                    x, hold.observation.end, times.tolist(), {"x": rng.uniform(-1, 1, len(times)).tolist()}
                )
                for x in others
            }
            reported = hold.context.reported_holds | dict.fromkeys(others, (train.start - 15, train.end + 15))
            inputs.append(
                hold.record_inputs(replace(hold.plan, holds=holds), trial_logs=logs, reported_holds=reported)
            )
        assert_equal_inputs(*inputs)
