"""A diagnosis on the real coordinator and agent, checked at the plant."""

import asyncio
from itertools import pairwise

import pytest
from msgspec.structs import replace

from tests.coordinator.scripted_cluster import ScriptedAgent
from tests.diagnosis.virtual_plant import HOUR, SAFE_LOAD, Harness
from vantra import AsyncAgent
from vantra.agent.machine import AgentMachine
from vantra.fleet.model import Parameter, Settings
from vantra.protocol.diagnoses import DiagnosisPolicy, DiagnosisRequest, Tolerance
from vantra.protocol.messages import Hello
from vantra.protocol.rounds import Experiment
from vantra.protocol.sweeps import ConflictError, PairScope, SweepPolicy, SweepState


def assert_safe_limits(view):
    load, mode = view.diagnosis.limits
    assert (load.low, load.high_cause) == (0, ("first", "heat"))
    assert 50.5 <= load.high <= SAFE_LOAD + 0.5
    assert not mode.is_narrowed


def test_peak_gets_a_limit_below_it_that_the_tuner_follows():
    harness = Harness()

    @harness.run_script
    async def run_test():
        plan = await harness.send_request(lambda node: node.estimates.plan_diagnosis(DiagnosisRequest()))
        progress = (await harness.run_diagnosis()).progress
        assert (progress.coupled_count, progress.undecided_count, progress.open_count) == (2, 0, 0)
        assert 0.4 < progress.held_loop_hours / plan.held_loop_hours < 2.5
        await asyncio.sleep(HOUR)
        view = await harness.get_view()
        assert_safe_limits(view)
        first, second = (channel.curves[0].sides[1] for channel in view.diagnosis.channels)
        assert (first.shape, first.knee) == ("peak", pytest.approx(70, abs=5))
        assert (second.shape, second.knee) == ("dead_zone", pytest.approx(80, abs=5))
        assert max(values["load"] for _, values, _ in harness.plant.writes[-200:]) <= SAFE_LOAD + 0.5
        assert max(harm.harmful_share for harm in view.operation.harms) < 0.02


def test_harm_in_operation_follows_the_tuner_and_reports_drift(monkeypatch):
    harness, loads = Harness(), [0, 100]
    monkeypatch.setattr(
        AsyncAgent, "narrow_range", lambda _, name, *bounds: loads if name == "load" else bounds
    )

    async def run_tuner(low, high):
        loads[:] = low, high
        await asyncio.sleep(4 * HOUR)
        drifted = await harness.send_request(lambda node: node.diagnoses.repository.load_drifted_harms())
        return (await harness.send_request(lambda node: node.diagnoses.load_harms())).rows, drifted

    async def list_removed_receivers():
        harms = await harness.send_request(lambda node: node.diagnoses.repository.load_removed_harms())
        return [harm.verdict.receiver for harm in harms]

    @harness.run_script
    async def run_test():
        await harness.run_diagnosis()
        finished_at = harness.now
        (first, second), drifted = await run_tuner(0, 100)
        assert (first.receiver, first.harmful_share) == ("first", pytest.approx(0.48, abs=0.1))
        assert first.mean_harm == pytest.approx(6.8, rel=0.25)
        assert (second.harmful_share, drifted) == (pytest.approx(0.17, abs=0.08), [])
        (first, _), drifted = await run_tuner(20, 50)
        assert (first.harmful_share < 0.01, drifted) == (True, [])
        assert await list_removed_receivers() == ["first", "second"]
        _, drifted = await run_tuner(40, 70)
        assert [harm.receiver for harm in drifted] == ["first"]
        assert await list_removed_receivers() == ["second"]
        assert (await run_tuner(50, 50))[1] == []
        assert harness.plant.list_pushes(finished_at) == []


def test_result_survives_the_crash_of_each_leader_and_of_all_nodes():
    harness = Harness()

    @harness.run_script
    async def run_test():
        deployment, sweep = harness.deployment, await harness.start_diagnosis()
        for _ in range(3):
            await harness.wait_for_pushes(4)
            leader = next(node for node in deployment.nodes if node.coordinator.is_leader)
            leader.kill_process()
            await asyncio.sleep(30)
            leader.start_process()
        await harness.wait_for_sweep(sweep)
        assert_safe_limits(view := await harness.get_view())
        for node in deployment.nodes:
            node.kill_process()
            node.start_process()
        assert (await harness.get_view()).diagnosis == view.diagnosis


def test_stop_halts_pushes_and_cancellation_keeps_the_earlier_result():
    harness = Harness()

    @harness.run_script
    async def run_test():
        await harness.run_diagnosis()
        expected, sweep = (await harness.get_view()).diagnosis, await harness.start_diagnosis()
        await harness.wait_for_pushes(2)
        with pytest.raises(ConflictError, match="is a diagnosis"):
            await harness.send_request(lambda node: node.sweeps.retest_pairs(PairScope(("sender",))))
        await harness.send_request(lambda node: node.stops.create_stop((), "test", "operator"))
        stopped_at = harness.now
        await asyncio.sleep(3 * HOUR)
        assert harness.plant.list_pushes(stopped_at + 1) == []
        await harness.send_request(lambda node: node.sweeps.cancel_sweep())
        assert (await harness.wait_for_sweep(sweep)).state is SweepState.CANCELLED
        assert (await harness.get_view()).diagnosis == expected


def test_equipment_limits_apply():
    harness = Harness(Settings(max_hold_seconds=1500), {"min_dwell_seconds": 40, "max_pushes_per_day": 20})

    @harness.run_script
    async def run_test():
        await harness.run_diagnosis()
        assert_safe_limits(await harness.get_view())
        times = [time for time, _ in harness.plant.list_pushes(0)]
        assert min(later - earlier for earlier, later in pairwise(times)) >= 80
        assert min(later - earlier for earlier, later in zip(times, times[20:], strict=False)) > 24 * HOUR


def test_guardrail_that_only_a_peak_violates_bounds_the_pushes_and_the_limits(monkeypatch):
    harness = Harness(channel_fields={"max": 117})
    apply_values = harness.plant.apply_values
    # The tuner itself keeps clear of the guardrail.
    harness.plant.apply_values = lambda x, values: apply_values(
        x, values if getattr(values, "token", None) else values | {"load": min(values.get("load", 0), 50)}
    )

    @harness.run_script
    async def run_test():
        assert (await harness.run_diagnosis()).progress.voids["guardrail"] >= 1
        diagnosis = (await harness.get_view()).diagnosis
        assert diagnosis.amplitude == 0.25
        assert (diagnosis.limits[0].low, diagnosis.limits[1].high) == (37.5, 2.25)
        assert diagnosis.limits[0].high <= SAFE_LOAD + 0.5
        # Its loads of 0 to 37.5 are beyond the pushes.
        monkeypatch.setattr(AsyncAgent, "narrow_range", lambda _, name, *bounds: bounds)
        await asyncio.sleep(4 * HOUR)
        for harm in (await harness.get_view()).operation.harms:
            assert harm.harmful_share >= harm.unmeasured_share > 0.375


@pytest.mark.parametrize(
    ("policy", "reason"),
    [
        (SweepPolicy(excluded_loops=("second",)), "loop_excluded"),
        (SweepPolicy(loop_hold_budget_seconds={"second": 1}), "hold_budget"),
    ],
)
def test_receiver_that_cannot_hold_is_reported_and_blocks_nothing(policy, reason):
    harness = Harness()

    @harness.run_script
    async def run_test():
        await harness.send_request(lambda node: node.sweeps.set_policy(policy))
        assert (await harness.run_diagnosis()).progress.undecided_count == 1
        assert_safe_limits(view := await harness.get_view())
        assert view.diagnosis.incomplete_receivers == {"second": reason}


def test_limit_is_incomplete_while_a_receiver_is_undecided():
    harness = Harness()

    async def get_limit():
        return (await harness.send_request(lambda node: node.diagnoses.list_limits()))[0]

    @harness.run_script
    async def run_test():
        await harness.run_diagnosis()
        assert (await get_limit()).is_complete
        fleet = harness.plant.fleet
        fleet = replace(fleet, loops=(*fleet.loops, replace(fleet.loops[1], id="offline")))
        await harness.send_request(lambda node: node.fleets.apply_fleet(fleet))
        for _ in range(2):  # The pair is first not measured, and then given up.
            limit, view = await get_limit(), await harness.get_view()
            assert not limit.is_complete
            assert (
                limit.incomplete_receivers == view.diagnosis.incomplete_receivers == {"offline": "undecided"}
            )
            await harness.run_sweep()
        await harness.send_request(lambda node: node.fleets.apply_fleet(harness.plant.fleet))
        assert (await get_limit()).is_complete


def test_cancelled_diagnosis_reports_no_pair_as_harmless():
    harness = Harness()

    async def list_states():
        rows, pairs, _ = await harness.send_request(lambda node: node.diagnoses.load_harms())
        assert all(row.harmful_share > 0.5 and not row.is_complete for row in rows)
        return [(x.receiver, "incomplete") for x in rows] + [(x.receiver, x.reason) for x in pairs]

    @harness.run_script
    async def run_test():
        assert await list_states() == [("first", "not_diagnosed"), ("second", "not_diagnosed")]
        sweep = await harness.start_diagnosis()
        await harness.wait_for_pushes(24)
        assert {state for _, state in await list_states()} == {"diagnosis_running"}
        await harness.send_request(lambda node: node.sweeps.cancel_sweep())
        await harness.wait_for_sweep(sweep)
        await asyncio.sleep(2 * HOUR)
        assert (await harness.get_view()).operation
        assert sorted(await list_states()) == [("first", "incomplete"), ("second", "incomplete")]


def test_tuner_gets_its_range_after_a_second_process_has_connected_and_exited():
    harness = Harness()

    @harness.run_script
    async def run_test():
        for node in harness.deployment.nodes:
            duplicate = ScriptedAgent(node.coordinator)
            duplicate.send_message(Hello("sender", "second", supports_diagnosis=True))
            await asyncio.sleep(60)
            duplicate.connection.close()
        await harness.run_diagnosis()
        await asyncio.sleep(2 * HOUR)
        assert max(values["load"] for _, values, _ in harness.plant.writes[-200:]) <= SAFE_LOAD + 0.5


@pytest.mark.parametrize(
    ("max_seconds", "reasons", "expected_seconds"),
    [(700, set(), 570), (400, {"shortened"}, 285), (200, {"repeated_voids"}, 0)],
)
def test_sustained_push_that_is_always_void_gets_shorter_or_is_given_up(
    monkeypatch, max_seconds, reasons, expected_seconds
):
    harness, compute_values = Harness(), Experiment.compute_pulse_values

    def refuse_long_pulses(experiment, loop):
        return (
            compute_values(experiment, loop)
            if all(x.end - x.start < max_seconds for x in experiment.pulses)
            else []
        )

    @harness.run_script
    async def run_test():
        monkeypatch.setattr(Experiment, "compute_pulse_values", refuse_long_pulses)
        await harness.run_diagnosis()
        view = await harness.get_view()
        assert set(view.diagnosis.incomplete_receivers.values()) == reasons
        assert view.sustained_seconds == pytest.approx(expected_seconds, rel=0.1)


def test_released_agent_is_sent_no_explicit_push(monkeypatch):
    harness, build_hello = Harness(), AgentMachine.build_hello
    monkeypatch.setattr(
        AgentMachine, "build_hello", lambda x: replace(build_hello(x), supports_diagnosis=False)
    )

    @harness.run_script
    async def run_test():
        assert (await harness.run_diagnosis()).progress.round_count == 0
        diagnosis = (await harness.get_view()).diagnosis
        assert (diagnosis.limits, diagnosis.incomplete_receivers["first"]) == ((), "outdated_agent")


def test_only_a_changed_coupling_is_diagnosed_again_with_its_tolerance():
    harness = Harness()

    async def get_last_sweep():
        await asyncio.sleep(60)
        return (await harness.send_request(lambda node: node.sweeps.get_status())).sweep

    @harness.run_script
    async def run_test():
        await harness.run_diagnosis(tolerances=(Tolerance("heat", 10.0),))
        assert (await harness.get_view()).diagnosis.limits[0].high == pytest.approx(59, abs=1.5)
        await harness.send_request(lambda node: node.diagnoses.set_policy(DiagnosisPolicy(True)))
        assert (await harness.run_sweep()).id == (await get_last_sweep()).id
        assert not (await harness.get_view()).is_outdated

        harness.plant.gain = 2.0
        await harness.run_sweep()
        assert (await harness.get_view()).is_outdated
        assert (await harness.wait_for_sweep(await get_last_sweep())).diagnosis.is_incremental
        view = await harness.get_view()
        assert (view.is_outdated, view.diagnosis.limits[0].high) == (False, pytest.approx(54.5, abs=1))


def test_new_neutral_outdates_the_result_and_withdraws_the_recommendation():
    harness = Harness()

    @harness.run_script
    async def run_test():
        await harness.run_diagnosis()
        sender, *receivers = harness.plant.fleet.loops
        sender = replace(sender, parameters=sender.parameters | {"load": Parameter(0, 40, 100)})
        fleet = replace(harness.plant.fleet, loops=(sender, *receivers))
        await harness.send_request(lambda node: node.fleets.apply_fleet(fleet))
        await asyncio.sleep(2 * HOUR)
        assert (await harness.get_view()).is_outdated
        assert max(values["load"] for _, values, _ in harness.plant.writes[-200:]) > 90
        with pytest.raises(ConflictError, match="retest"):
            await harness.start_diagnosis(senders=("sender",))
