"""Estimates against what the same request then costs, in virtual time."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_loop
from tests.investigation.harness import RECEIVER, build_loops
from vantra.fleet.model import Channel, Fleet, Resource
from vantra.fleet.topology import Topology
from vantra.investigation.cases import build_case
from vantra.planning.costs.dry_run_jobs import DryRunJob
from vantra.planning.costs.timeline import StartConditions
from vantra.planning.investigations.estimate import estimate_investigation
from vantra.planning.sweeps.rules import FleetStatus
from vantra.protocol.diagnoses import DiagnosisRequest
from vantra.protocol.investigations import InvestigationRequest, Outcome
from vantra.protocol.sweeps import ConflictError, PairScope, SweepPolicy
from vantra.protocol.verdicts import UndecidedReason
from vantra.simulation.generator import GeneratorOptions, generate_scenario
from vantra.simulation.map_dry_run import run_dry_runs

PAIR = PairScope(pairs=(("a", "b"),))


def assert_close(estimate, actual, factor=1.5):
    assert 1 / factor < estimate / actual < factor


def create_harness():
    return SweepHarness([*map(build_loop, "abcdefgh")], own_gain=300.0)


def test_retest_of_a_coupling_is_priced_with_its_confirmation_and_rests():
    harness = create_harness()

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        await asyncio.sleep(HOUR)
        estimate = await harness.call_service("estimates.estimate_sweep", PAIR, None)
        uncoupled = await harness.call_service(
            "estimates.estimate_sweep", PairScope(pairs=(("c", "d"),)), None
        )
        retest = await harness.finish_sweep(await harness.call_service("sweeps.retest_pairs", PAIR))
        assert (estimate.unfinished_count, estimate.limiting_reasons, estimate.delay) == (0, (), None)
        assert_close(estimate.held_loop_hours, retest.progress.held_loop_hours, 2)
        assert_close(estimate.sweep_hours * HOUR, retest.finished_at - retest.started_at, 2)
        assert estimate.held_loop_hours > uncoupled.held_loop_hours


def build_conditions(topology):
    status = FleetStatus(dict.fromkeys(topology.loops, 0.0))
    return StartConditions(0.0, SweepPolicy(), status, (), 0, 30.0, 7 * DAY)


def test_retest_before_the_first_sweep_does_not_wait_for_a_lag_policy():
    fleet = generate_scenario(GeneratorOptions(loop_count=12, seed=1)).fleet
    topology, receiver = Topology(fleet), fleet.loops[0].id
    conditions = build_conditions(topology)
    sender = topology.list_senders(receiver)[0]
    cost = run_dry_runs(DryRunJob(fleet, 0, {}, conditions, 1, {receiver: [sender], sender: [receiver]}))
    assert (cost.open_count, cost.reasons) == (0, ())


def test_investigation_of_a_weak_mapped_harm_is_priced_with_a_longer_train():
    topology = Topology(Fleet((Resource("feed"),), tuple(build_loops(4))))
    case = build_case(topology, InvestigationRequest(RECEIVER))
    conditions = build_conditions(topology)
    effects = ({}, {"batch-0": ("latency", 20.0)}, {"batch-0": ("latency", 5.0)})
    unmapped, strong, weak = (
        estimate_investigation(topology, case._replace(map_effects=x), conditions, {"latency": 2.0})
        for x in effects
    )
    assert unmapped == strong and weak.cause_held_loop_hours > 1.5 * strong.cause_held_loop_hours


def test_every_estimate_names_an_exhausted_budget_and_the_diagnosis_records_it():
    harness, budget, request = SweepHarness(), (UndecidedReason.HOLD_BUDGET,), DiagnosisRequest()

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        await harness.call_service("sweeps.set_policy", SweepPolicy(weekly_hold_budget_seconds=60.0))
        for scope in (PAIR, None):
            estimate = await harness.call_service("estimates.estimate_sweep", scope, None)
            assert (estimate.held_loop_hours, estimate.limiting_reasons) == (0, budget)
        plan = await harness.call_service("estimates.plan_diagnosis", request)
        assert (plan.held_loop_hours, plan.limiting_reasons) == (0, budget)
        plan = await harness.call_service("estimates.plan_investigation", InvestigationRequest("b"))
        assert (plan.first_ranking_hours, plan.limiting_reasons) == (None, budget)
        sweep = await harness.finish_sweep(await harness.call_service("diagnoses.start_diagnosis", request))
        assert sweep.progress.incomplete_reasons == budget


def test_retest_waits_for_a_budget_that_is_renewed_within_a_day():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        held_seconds = (await harness.call_service("sweeps.get_status")).sweep.progress.held_loop_hours * HOUR
        await harness.call_service(
            "sweeps.set_policy", SweepPolicy(weekly_hold_budget_seconds=held_seconds / 4)
        )
        await asyncio.sleep(6.5 * DAY)
        estimate = await harness.call_service("estimates.estimate_sweep", PAIR, None)
        retest = await harness.finish_sweep(await harness.call_service("sweeps.retest_pairs", PAIR))
        assert_close(estimate.sweep_hours * HOUR, retest.finished_at - retest.started_at)
        assert estimate.sweep_hours > 8


def test_estimate_is_refused_or_delayed_like_the_retest():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        diagnosis = await harness.call_service("diagnoses.start_diagnosis", DiagnosisRequest())
        with pytest.raises(ConflictError, match="is a diagnosis"):
            await harness.call_service("estimates.estimate_sweep", PAIR, None)
        await harness.call_service("sweeps.cancel_sweep")
        await harness.finish_sweep(diagnosis)
        await harness.start_sweep()
        await harness.call_service("sweeps.pause_sweep")
        assert "is paused" in (await harness.call_service("estimates.estimate_sweep", PAIR, None)).delay


@pytest.mark.parametrize("is_during_sweep", [False, True])
def test_running_diagnosis_has_a_falling_remainder(is_during_sweep):
    harness, remainders = SweepHarness(shape="linear"), {}

    def record_remainder(_, sweep):
        if not sweep.state.is_finished and sweep.progress.remaining_held_loop_hours is not None:
            remainders[sweep.progress.held_loop_hours] = sweep.progress.remaining_held_loop_hours

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        if is_during_sweep:
            await harness.start_sweep()
            await harness.call_service("sweeps.pause_sweep")
        plan = await harness.call_service("estimates.plan_diagnosis", DiagnosisRequest())
        sweep = await harness.call_service("diagnoses.start_diagnosis", DiagnosisRequest())
        sweep = await harness.wait_for_sweep(sweep, harness.event_loop.now + 5 * DAY, record_remainder)
        assert_close(plan.held_loop_hours, sweep.progress.held_loop_hours)
        assert_close(plan.duration_hours * HOUR, sweep.finished_at - sweep.started_at)
        values = list(remainders.values())
        assert len(values) > 3 and values == sorted(values, reverse=True)
        assert_close(remainders[0.0], sweep.progress.held_loop_hours, 2)
        assert values[-1] < values[0] / 2


@pytest.mark.parametrize("loop_id", ["b", "c"])
def test_investigation_is_priced_with_and_without_a_cause(loop_id):
    harness, request = SweepHarness([*map(build_loop, "abcdefgh")], gain=15.0), InvestigationRequest(loop_id)

    @harness.run_script
    async def run_test():
        await asyncio.sleep(HOUR)
        plan = await harness.call_service("estimates.plan_investigation", request)
        results = []
        for investigation_id in (1, 2, 3):  # The plan lacks the further search that about one in three needs.
            await harness.call_service("investigations.start_investigation", request)
            await asyncio.sleep(6 * HOUR)
            results.append(await harness.call_service("investigations.get_investigation", investigation_id))
        name, result = (
            "cause" if loop_id == "b" else "no_cause",
            min(results, key=lambda x: x.round_count),
        )
        assert {x.outcome for x in results} == {Outcome.CAUSE_FOUND if loop_id == "b" else Outcome.NO_CAUSE}
        assert_close(getattr(plan, f"{name}_held_loop_hours"), result.held_loop_hours, 1.25)
        assert_close(getattr(plan, f"{name}_hours") * HOUR, result.finished_at - result.started_at, 1.25)
        assert plan.noisy_hours > 2 * plan.no_cause_hours
        assert all(x.held_loop_hours < plan.noisy_held_loop_hours for x in results if loop_id == "c")


def test_counts_of_a_sweep_that_is_cancelled_with_a_provisional_verdict_add_up():
    channels = (
        Channel("draw", goal="minimize"),
        Channel("slow", max_lag_seconds=200.0, min_effect_absolute=0.5),
    )
    harness = SweepHarness([build_loop("a"), build_loop("b", channels=channels), build_loop("c")])

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        while not ((pair := (await harness.read_pairs())["ab"]).status == "coupled" and pair.is_open):
            assert not (await harness.read_last_sweep()).state.is_finished
            await asyncio.sleep(300)
        await harness.call_service("sweeps.cancel_sweep")
        progress = (await harness.finish_sweep(sweep)).progress
        counts = [
            getattr(progress, f"{x}_count") for x in ("coupled", "uncoupled", "undecided", "not_measured")
        ]
        assert sum(counts) == progress.pair_count
        assert progress.not_measured_count == len(
            await harness.read_pairs(reason=UndecidedReason.SWEEP_CANCELLED)
        )
