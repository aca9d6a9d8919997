"""A response that its sender's own trials keep on is found, and no calm interval passes for one."""

import dataclasses
import itertools
import random

import pytest
from msgspec.structs import replace

from tests.detection.response_plant import TRIAL_SECONDS, Response, ResponsePlant, ResponseSweep, find_effect
from tests.detection.sweeps import StrictSweep, build_coupling, build_scenario
from vantra.detection.evidence import decode_evidence
from vantra.detection.receiver import summarize_channels
from vantra.detection.rules import duration
from vantra.experiment.demand import decode_payload, encode_payload
from vantra.fleet.model import Parameter, Settings
from vantra.planning.rounds.planner import LoopConstraint
from vantra.protocol.records import VoidReason
from vantra.protocol.verdicts import UndecidedReason
from vantra.simulation.scenario import ChannelModel, Disturbance

LINEAR = {"knee": 0.0, "saturation": 1.0}
WITHIN_TRIALS = {"knee": 0.3, "saturation": 0.3}


class CalmIntervalPlant(ResponsePlant):
    """The noise of "b" is 0.02 instead of 1 in `calm_readings`. Responses must be immediate."""

    reading_count = 0
    calm_readings = range(6, 26)

    def read_channels(self, loop_id, now):
        value = super().read_channels(loop_id, now)["load"]
        self.reading_count += loop_id == "b"
        if loop_id != "b" or self.reading_count not in self.calm_readings:
            return {"load": value}
        mean = 100 + self.own_gain * self.read_parameters("b", now)["x"]
        mean += sum(x.mean * x.compute_target(self.read_parameters("a", now)["x"]) for x in self.responses)
        return {"load": mean + 0.02 * (value - mean)}


class EarlierPlannerSweep(ResponseSweep):
    """The planner ignores the requested washouts, as one of an earlier release does."""

    def _plan_requests(self, demands, start):
        def remove_washouts(demand):
            payload = demand.payload and encode_payload(replace(decode_payload(demand.payload), washouts=()))
            return replace(demand, payload=payload)

        return super()._plan_requests({x: remove_washouts(y) for x, y in demands.items()}, start)


@pytest.mark.parametrize(
    ("loop_ids", "response", "seed_count"),
    [
        ("ab", Response("ab", 50, release=20, **WITHIN_TRIALS), 4),
        ("ab", Response("ab", 50, release=8, **WITHIN_TRIALS), 3),
        ("ab", Response("ab", -15, release=45, **WITHIN_TRIALS), 2),
        ("abcdef", Response("ab", 12, release=20, **WITHIN_TRIALS), 2),
        ("ab", Response("ab", 30, release=15, knee=0.7, saturation=0.7), 3),
        ("ab", Response("ab", 30, fall=60, **WITHIN_TRIALS), 2),
        ("ab", Response("ab", spread=15, release=8, **LINEAR), 10),
        ("abc", Response("ab", spread=12, release=15, **LINEAR), 10),
        ("abc", Response("ab", spread=40, release=30, **WITHIN_TRIALS), 2),
        ("abc", Response("ab", spread=15, release=30), 2),
    ],
)
def test_response_that_outlasts_its_cause_is_confirmed_and_sized(loop_ids, response, seed_count):
    for seed in range(seed_count):
        verdicts = ResponseSweep(loop_ids, [response], seed).run_to_deadline()
        assert len(verdicts) == len(loop_ids) * (len(loop_ids) - 1), seed
        assert [pair for pair, x in verdicts.items() if x.coupled] == ["ab"], seed
        effect = find_effect(verdicts["ab"], 0, "variance" if response.spread else "mean")
        assert effect.effect == pytest.approx(response.spread or response.mean, abs=3.5 * effect.effect_error)
        assert effect.effect_error < 0.2 * abs(effect.effect) and effect.min_effect < 3.2, seed


def test_release_whose_two_edges_fit_no_hold_ends_as_too_slow():
    sweep = ResponseSweep("ab", [Response("ab", 50, release=60, **WITHIN_TRIALS)], 0)
    assert "ab" not in sweep.run_to_deadline()
    assert sweep.states["b"].undecided == {"a": UndecidedReason.TOO_SLOW_FOR_CAP}
    assert sweep.states["b"].estimates["a"].effect == pytest.approx(50, abs=2)


def test_temporary_low_noise_adds_no_spread_to_a_mean_effect():
    responses, spreads = [Response("ab", -6)], []
    for seed in range(7):
        sweep = ResponseSweep("ab", responses, seed)
        sweep.plant = CalmIntervalPlant("ab", responses, seed)
        verdict = sweep.run_rounds(20)["a", "b"]
        assert verdict.coupled, seed
        spreads += [(seed, x.effect) for x in verdict.effects if x.moment == "variance"]
    assert not spreads


@pytest.mark.parametrize("first_reading", range(60, 200, 10))
def test_low_noise_at_any_time_of_a_washout_leaves_min_effect_and_the_clearance(first_reading):
    sweep = ResponseSweep("ab", [], first_reading)
    sweep.plant = CalmIntervalPlant("ab", [], first_reading)
    sweep.plant.calm_readings = range(first_reading, first_reading + 20)
    assert not sweep.run_rounds(10)["a", "b"].coupled
    assert summarize_channels(sweep.states["b"], sweep.topology.loops["b"], Settings())["load"].min_effect > 1


@pytest.mark.parametrize("max_hold_seconds", [240, 300, 600])
def test_pairs_are_cleared_under_a_short_cap(max_hold_seconds):
    verdicts = ResponseSweep(
        "abc", [], 0, settings=Settings(max_hold_seconds=max_hold_seconds)
    ).run_to_deadline()
    assert [x.coupled for x in verdicts.values()] == [False] * 6


@pytest.mark.parametrize("seconds", [600, 1050, 1150, 1250])
def test_pairs_are_cleared_if_an_agent_allows_only_shorter_holds(seconds):
    sweep = ResponseSweep("abc", [], 0)
    sweep.constraints["a"] = LoopConstraint(remaining_hold_seconds=seconds)
    assert [x.coupled for x in sweep.run_rounds(20).values()] == [False] * 6


@pytest.mark.parametrize(
    "fields", [{"min_dwell_seconds": 120}, {"parameters": {"x": Parameter(-1, 0, 1, max_slew_rate=1 / 60)}}]
)
@pytest.mark.parametrize(("has_duration_rule", "max_held_hours"), [(False, 4), (True, 6)])
def test_dwell_time_or_ramp_wastes_no_washout(fields, has_duration_rule, max_held_hours, monkeypatch):
    # The first looks and the washouts take up to 4 loop-hours, and the long pushes add up to 50%.
    if not has_duration_rule:
        monkeypatch.setattr(duration, "evaluate_rule", lambda *_: {})
    scenario = build_scenario("ab", [])
    fleet = replace(scenario.fleet, loops=tuple(replace(x, **fields) for x in scenario.fleet.loops))
    sweep = StrictSweep(dataclasses.replace(scenario, fleet=fleet), 0)
    assert [x.coupled for x in sweep.run_rounds().values()] == [False] * 2
    assert sweep.held_seconds < max_held_hours * 3600


def end_long_holds(sweep, reason):
    """Run a round in which "b" leaves its hold 60 trials into the round. Return whether there was one."""
    if not (plan := sweep.plan_round()):
        return False
    results = sweep.execute_round(plan)
    for index, (observation, context) in enumerate(results):
        count = sum(x < plan.start + 60 * TRIAL_SECONDS for x in observation.times)
        if observation.loop == "b" and len(observation.times) > count:
            fields = {"times": observation.times[:count], "time_errors": observation.time_errors[:count]}
            fields |= {"readings": {"load": observation.readings["load"][:count]}}
            fields |= {"end": observation.times[count]}
            results[index] = replace(observation, abort_reason=reason, **fields), context
    sweep.analyze_holds(results)
    return True


@pytest.mark.parametrize("reason", [VoidReason.OWNER_VETO, VoidReason.CANCELLED])
def test_owner_who_vetoes_every_long_hold_gets_a_shorter_washout(reason):
    sweep = ResponseSweep("ab", [], 0)
    assert not all(end_long_holds(sweep, reason) for _ in range(10))
    assert [x.coupled for x in sweep.states["b"].verdicts] == [False]


def test_holds_that_a_fault_ends_supply_no_washout():
    sweep = ResponseSweep("ab", [], 0)
    assert all(end_long_holds(sweep, VoidReason.LEASE_EXPIRED) for _ in range(7))
    assert sweep.states["b"].open_senders == ("a",) and not sweep.states["b"].verdicts


def test_frequent_level_shifts_keep_no_pair_in_washouts():
    scenario = build_scenario("abc", [], disturbances=(Disturbance("shared", "step", 120, 5, 60),))
    for seed in (2, 3):
        assert [x.coupled for x in StrictSweep(scenario, seed).run_rounds(20).values()] == [False] * 6


def test_pairs_are_cleared_if_the_planner_leaves_no_room_for_a_washout():
    assert [x.coupled for x in EarlierPlannerSweep("abc", [], 0).run_rounds(20).values()] == [False] * 6


@pytest.mark.parametrize("seed", [0, 1, 5])
def test_delayed_channel_that_never_settles_has_its_true_noise_unit(seed):
    model = ChannelModel(1, own_gain=300, time_constant_seconds=30, delay_seconds=20)
    rng, pairs = random.Random(seed), itertools.permutations("abcd", 2)
    couplings = [build_coupling(x, rng.choice((-800, 800)) * 25 ** rng.random()) for x in pairs]
    sweep = StrictSweep(
        build_scenario("abcd", couplings, model=model, settings=Settings(min_effect=200)), seed
    )
    sweep.run_rounds()
    summaries = [summarize_channels(sweep.states[x.id], x, Settings()) for x in sweep.topology.loops.values()]
    assert max(x["load"].noise_unit for x in summaries) < 2
    assert not any(decode_evidence(x).channels[0].sensor.gain_change_count for x in sweep.states.values())
