"""The detection contract, in whole sweeps with default settings."""

import functools
import math

import pytest
from msgspec.structs import replace

from tests.detection.sweeps import MODEL, ChangingSweep, StrictSweep, build_coupling, build_scenario
from vantra.detection.confirmation.trains import MAX_TRAIN_COUNT
from vantra.fleet.model import Channel, Parameter, Settings
from vantra.planning.rounds.planner import LoopConstraint
from vantra.simulation.contract_cases import CONTRACT_CASES, ContractCase, build_case_scenario, count_outcomes
from vantra.simulation.plant import Plant
from vantra.simulation.scenario import Disturbance, Scenario
from vantra.simulation.scoring import exceeds_rate
from vantra.simulation.signal_kinds import SignalKind, build_uniform_scenario, replace_tuners

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


@functools.cache
def run_case(case, factor, tuner_kind="exploring"):
    """Check the error rates on 12 couplings of `case`. Return the counts and the held seconds."""
    scenario, couplings = build_case_scenario(case, factor, 2, 0)
    sweep = StrictSweep(replace_tuners(scenario, tuner_kind, 0), 0)
    counts = count_outcomes(scenario, couplings, sweep.run_rounds())
    assert not exceeds_rate(counts["missed"], counts["coupled"], 0.1)
    assert not exceeds_rate(counts["false"], counts["uncoupled"], Settings().false_alarm_rate)
    assert counts["undecided"] == 0
    return counts, sweep.held_seconds


def list_effects(verdict):
    return {(effect.channel, effect.probe_index, effect.moment): effect.effect for effect in verdict.effects}


@pytest.mark.parametrize("name", [name for name in CONTRACT_CASES if name != "delay_300"])
def test_case_is_found_at_its_size_and_at_ten_times_that(name):
    (_, weak_seconds), (strong, strong_seconds) = (
        run_case(CONTRACT_CASES[name], factor) for factor in (1, 10)
    )
    assert not exceeds_rate(strong["missed"], strong["coupled"], 0.03)
    assert not exceeds_rate(strong["missized"], strong["coupled"], 0.1)
    assert not exceeds_rate(strong["beyond_two_errors"], strong["coupled"], 0.1)
    assert strong_seconds < 2.5 * weak_seconds


def test_longest_delay_is_found_at_its_size():
    assert run_case(CONTRACT_CASES["delay_300"], 1)[0]["missized"] <= 1


@pytest.mark.parametrize("tuner_kind", ["converged", "non_reporting"])
@pytest.mark.parametrize("name", ["lag_180", "beside_cancelling", "beside_midrange_peak"])
def test_case_is_found_without_reported_exploration(name, tuner_kind):
    counts, _ = run_case(CONTRACT_CASES[name], 1.5, tuner_kind)
    assert not exceeds_rate(counts["missed"], counts["coupled"], 0.05)


@pytest.mark.parametrize("field", ["declared_lag_seconds", "max_lag_seconds"])
@pytest.mark.parametrize(("delay_seconds", "declared_seconds"), [(75, 200), (135, 135)])
def test_declared_delay_does_no_worse_than_an_undeclared_one(field, delay_seconds, declared_seconds):
    case = ContractCase(delay_seconds=delay_seconds)
    undeclared, declared = (run_case(x, 3)[0] for x in (case, case._replace(**{field: declared_seconds})))
    assert declared["missed"] + declared["missized"] <= undeclared["missed"] + undeclared["missized"]


def test_load_of_batch_size_over_interval_is_found():
    class RatioPlant(Plant):
        def read_channels(self, loop_id, now):
            values = self.read_parameters("b", now)
            load = 10 * values["batch_size"] / values["interval"] * (loop_id == "a")
            return {"load": super().read_channels(loop_id, now)["load"] + load}

    scenario = build_scenario("abc", [])
    parameters = {"batch_size": Parameter(50, 100, 200), "interval": Parameter(50, 100, 200)}
    loops = tuple(replace(loop, parameters=parameters) for loop in scenario.fleet.loops)
    scenario = Scenario(replace(scenario.fleet, loops=loops), scenario.plant)
    sweep = StrictSweep(scenario, 0)
    sweep.plant = RatioPlant(scenario, 0)
    [verdict] = [verdict for verdict in sweep.run_rounds().values() if verdict.coupled]
    assert (verdict.sender, verdict.receiver) == ("b", "a")
    assert max(effect.effect for effect in verdict.effects) == pytest.approx(10, rel=0.25)


@pytest.mark.parametrize(("interval_seconds", "duration_seconds"), [(60, 30), (90, 45), (120, 15), (600, 60)])
def test_periodic_job_hides_no_coupling_and_imitates_none(interval_seconds, duration_seconds):
    kind = SignalKind(
        disturbances=(Disturbance("shared", "periodic", interval_seconds, 8, duration_seconds),)
    )
    scenario = build_uniform_scenario(kind, Settings(), 12, 0.15, 2, 0)
    verdicts = StrictSweep(scenario, 0).run_rounds()
    detected = {pair for pair, verdict in verdicts.items() if verdict.coupled}
    planted = {(x.sender, x.receiver) for x in scenario.plant.couplings}
    assert len(verdicts) == 12 * 11
    assert not exceeds_rate(len(planted - detected), len(planted), 0.1)
    assert not exceeds_rate(len(detected - planted), 12 * 11 - len(planted), Settings().false_alarm_rate)


def test_coupled_pair_lists_every_effect_on_every_channel_and_under_every_probe():
    couplings = [
        build_coupling("ba", -12, channel="load", side="high"),
        build_coupling("ba", 6, channel="load", shape="quadratic", side="low"),
        build_coupling("ba", 25, channel="latency", side="high", time_constant_seconds=90),
        build_coupling("ba", 30, channel="errors", side="low", moment="variance"),
    ]
    channels = tuple(Channel(name, goal="minimize") for name in ("load", "latency", "errors", "idle"))
    verdict = StrictSweep(build_scenario("abcd", couplings, channels=channels), 0).run_rounds()["b", "a"]
    effects = list_effects(verdict)
    assert effects.pop(("errors", 1, "variance")) == pytest.approx(30, rel=0.6)
    expected = {("load", 0, "mean"): -12, ("load", 1, "mean"): 6, ("latency", 0, "mean"): 25}
    assert effects == pytest.approx(expected, rel=0.35)
    assert [bound.channel for bound in verdict.bounds] == ["idle"]


@pytest.mark.parametrize("helpful_gain", [-8, -300])
def test_small_harm_is_listed_beside_help_under_the_other_probe(helpful_gain):
    pairs, miss_count = ["ab", "bc", "cd", "de", "ef", "fg", "gh", "ha"], 0
    couplings = [build_coupling(pair, helpful_gain, side="high") for pair in pairs]
    couplings += [build_coupling(pair, 2, shape="quadratic", side="low") for pair in pairs]
    for seed in range(8):
        verdicts = StrictSweep(build_scenario("abcdefgh", couplings), seed).run_rounds()
        miss_count += sum(("load", 1, "mean") not in list_effects(verdicts[tuple(pair)]) for pair in pairs)
    assert not exceeds_rate(miss_count, 8 * len(pairs), 0.1)


@pytest.mark.parametrize("sigma", [1e-4, 1.0, 1e6])
def test_verdict_states_its_sizes_on_the_scale_of_the_noise(sigma):
    couplings = [build_coupling(pair, sigma * gain) for pair, gain in (("ab", 3), ("cd", 30), ("ef", 3000))]
    model = replace(MODEL, sigma=sigma, own_gain=300 * sigma, offset=500 * sigma)
    for verdict in (
        StrictSweep(build_scenario("abcdef", couplings, "xy", model=model), 0).run_rounds().values()
    ):
        assert verdict.probe_count == 4
        assert 0.03 < verdict.effect_error / sigma < 3
        assert 0.03 < verdict.threshold / sigma < max(abs(verdict.rise) / sigma, 5)
        assert verdict.baseline / sigma == pytest.approx(500, abs=3)
        if not verdict.coupled:
            [bound] = verdict.bounds
            assert 0.3 < verdict.ruled_out_effect / sigma == bound.ruled_out_effect / sigma < 2.7


def test_verdict_names_the_loop_that_could_not_be_held():
    scenario = build_scenario("abcd", [build_coupling("ba", 5)], unavailable_loops={"d": "excluded"})
    verdicts = StrictSweep(scenario, 0).run_rounds()
    assert [verdict.unheld_loops for verdict in verdicts.values()] == [("d",)] * 6
    assert verdicts["b", "a"].coupled


@pytest.mark.parametrize(("reason", "least", "largest"), [("excluded", 0, 3), ("offline", 5, math.inf)])
def test_exploration_counts_as_noise_only_if_it_is_not_reported(reason, least, largest):
    scenario = build_scenario("abcd", [build_coupling("da", 30)], unavailable_loops={"d": reason})
    assert least < StrictSweep(scenario, 0).run_rounds()["b", "a"].ruled_out_effect < largest


def test_no_pair_is_cleared_before_the_lag_of_its_channel_is_known():
    sweep = StrictSweep(build_scenario("abcd", []), 0)
    sweep.constraints["a"] = LoopConstraint(can_send=False)
    sweep.run_rounds()
    assert [verdict.ruled_out_lag_seconds for verdict in sweep.states["a"].verdicts] == [200] * 3


def test_verdict_cites_every_train_of_its_attempt():
    settings = Settings(max_hold_seconds=300, false_alarm_rate=1e-6)
    sweep = ChangingSweep(build_scenario("abc", [build_coupling("ba", 8)], settings=settings), 0)
    assert sweep.run_until(lambda: sweep.get_pair("b", "a").attempt)
    [trace] = sweep.get_pair("b", "a").attempt.traces
    verdict = sweep.run_rounds()["b", "a"]
    assert verdict.coupled
    assert trace.token == verdict.tokens[0] < verdict.token


def test_attempt_whose_level_grows_is_not_ended_by_its_train_count():
    settings = Settings(max_hold_seconds=180, false_alarm_rate=1e-10)
    sweep = StrictSweep(build_scenario("ab", [build_coupling("ba", 30)], settings=settings), 0)
    verdict = sweep.run_rounds()["b", "a"]
    assert verdict.coupled
    assert len(verdict.tokens) > MAX_TRAIN_COUNT


def test_undecidable_pair_has_a_reason_and_the_bound_reached():
    scenario = build_scenario("ab", [], model=replace(MODEL, own_gain=0.0, walk_sigma=3.0))
    sweep = StrictSweep(scenario, 0)
    assert sweep.run_rounds() == {}
    [bound] = sweep.states["a"].undecided_bounds["b"]
    assert sweep.states["a"].undecided == {"b": "unknown_lag"}
    assert bound.ruled_out_effect > 2 * math.hypot(1, 3 / math.sqrt(2))


def test_neighbor_that_no_probe_reveals_stays_out_of_the_noise_unit():
    scenario, _ = build_case_scenario(CONTRACT_CASES["beside_midrange_peak"], 1, 4, 0)
    sweep = StrictSweep(scenario, 0)
    inflated_receivers = {
        verdict.receiver
        for verdict in sweep.run_rounds().values()
        if verdict.ruled_out_effect > 3 * scenario.plant.channels[verdict.receiver][verdict.channel].sigma
    }
    assert len(inflated_receivers) <= 1
