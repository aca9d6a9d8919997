"""Transient faults leave no pair without a verdict, and permanent ones still let the sweep end."""

import asyncio

import pytest

from tests.coordinator.scripted_cluster import ScriptedAgent
from tests.coordinator.sweep_harness import DAY, HOUR, SweepHarness, build_fleet, build_loop
from vantra.coordinator.safety.amplitudes import ReducedAmplitude
from vantra.fleet.model import Channel, Parameter
from vantra.protocol.messages import GuardrailViolation, Hello
from vantra.protocol.records import VoidReason
from vantra.protocol.sweeps import ConflictError
from vantra.protocol.verdicts import UndecidedReason
from vantra.protocol.views import PairStatus
from vantra.store.codec import Codec


def test_sweep_resumes_after_an_outage_of_all_coordinators_longer_than_its_timeout():
    harness = SweepHarness(node_count=3)

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        await harness.restart_coordinators(1.1 * DAY)
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()


def test_new_leader_knows_that_a_cancelled_round_was_futile():
    harness = SweepHarness([build_loop("a"), build_loop("b")])

    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        await harness.wait_until(lambda: "push" in map(harness.plant.get_mode, "ab"), "a push", DAY)
        await harness.start_fault("partition", "receiver", "b")  # The round waits for its report.
        harness.loops["a"].agent.abort_experiment()
        await asyncio.sleep(200)
        await harness.restart_coordinators(1)
        active_round = await harness.retry_request(lambda node: node.rounds.load_round(1))
        assert active_round.is_cancelled and active_round.is_futile


@pytest.mark.parametrize("kind", ["crash", "pause", "partition"])
def test_loop_that_returns_within_a_day_gets_all_verdicts(kind):
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("c")
        await harness.start_fault(kind, "sender", "c")
        await asyncio.sleep(20 * HOUR)
        await harness.end_fault(kind, "sender", "c")
        await harness.finish_sweep(sweep, timeout=8 * HOUR)
        await harness.assert_complete_map()


def test_wait_for_an_offline_loop_is_bounded_across_restarts_and_delays_no_other_component():
    harness = SweepHarness(
        [build_loop("a"), build_loop("b"), build_loop("c", "water"), build_loop("d", "water")]
    )

    @harness.run_script
    async def run_test():
        await harness.start_fault("partition", "receiver", "d")
        sweep = await harness.start_sweep()
        for _ in range(3):
            await asyncio.sleep(7 * HOUR)
            assert set(await harness.read_verdicts()) == {"ab", "ba"}
            await harness.restart_coordinators(10)
        await harness.finish_sweep(sweep, timeout=7 * HOUR)
        assert await harness.read_reasons() == dict.fromkeys(["cd", "dc"], UndecidedReason.LOOP_OFFLINE)


def test_quarantine_without_proof_is_named_as_the_reason():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("c")
        await harness.start_fault("crash", "sender", "c")
        await harness.finish_sweep(sweep, timeout=1.5 * DAY)
        assert (await harness.read_reasons())["ab"] is UndecidedReason.QUARANTINED


def test_emergency_stop_neither_ends_the_sweep_nor_counts_toward_its_deadline():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        status = await harness.call_service("stops.create_stop", ["feed"], "maintenance", "operator")
        sweep = await harness.start_sweep()
        await asyncio.sleep(1.1 * DAY)
        progress = (await harness.read_last_sweep()).progress
        assert (progress.open_count, progress.waiting_for) == (6, {UndecidedReason.EMERGENCY_STOP: 3})
        assert progress.is_stopped and progress.expected_end_at is None and progress.active_seconds < 60
        await harness.call_service("stops.clear_stop", status.stop.id, "operator")
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()


def test_owner_who_always_aborts_gets_a_bounded_number_of_retries():
    harness = SweepHarness([build_loop("a"), build_loop("b")])

    async def abort_holds():
        while True:
            await asyncio.sleep(15)
            if harness.loops["b"].agent.is_held:
                harness.loops["b"].agent.abort_experiment()

    @harness.run_script
    async def run_test():
        harness.loops["b"].process.start_task(abort_holds())
        sweep = await harness.finish_sweep(timeout=1.5 * DAY)
        assert 5 <= sweep.progress.round_count <= 12
        assert await harness.read_reasons() == dict.fromkeys(["ab", "ba"], UndecidedReason.OWNER_VETO)


def test_guardrail_violation_halves_the_amplitude_and_the_verdicts_record_it():
    guarded = build_loop("b", channels=(Channel("draw", max=130.0),))
    harness = SweepHarness([build_loop("a"), guarded, build_loop("c")], gain=60.0)

    @harness.run_script
    async def run_test():
        await harness.finish_sweep()
        verdict = (await harness.read_verdicts())["ab"]
        assert (verdict.coupled, verdict.amplitude) == (True, 0.5)
        pairs = await harness.read_pairs()
        assert pairs["ac"].status is PairStatus.UNCOUPLED_AT_REDUCED_AMPLITUDE
        assert pairs["ca"].status is PairStatus.UNCOUPLED


def test_reduced_amplitude_lasts_until_it_is_reset_or_the_push_values_change():
    loops = [build_loop("a"), build_loop("b", channels=(Channel("draw", max=130.0),))]
    harness = SweepHarness(loops, gain=36.0)  # Only a full push violates the guardrail.

    async def run_sweep():
        voids = (await harness.finish_sweep()).progress.voids
        return VoidReason.GUARDRAIL in voids, (await harness.read_verdicts())["ab"].amplitude

    @harness.run_script
    async def run_test():
        assert await run_sweep() == (True, 0.5)
        await harness.restart_coordinators(10)
        assert await run_sweep() == (False, 0.5)
        await harness.call_service("amplitudes.reset_amplitude", "a", "operator", "")
        assert await run_sweep() == (True, 0.5)
        narrowed = build_loop("a", parameters={"cap": Parameter(0.6, 1.0, 1.4)})
        await harness.call_service("fleets.apply_fleet", build_fleet([narrowed, loops[1]]))
        assert await run_sweep() == (False, 1.0)
        entries = (await harness.retry_request(lambda node: node.store.get_range("amplitude/"))).entries
        # "b" pushed just before the violation, and its record counts the restoration of its amplitude.
        assert {x.key: Codec(ReducedAmplitude).decode(x.value).amplitude for x in entries} == {
            "amplitude/b": 1.0
        }


def test_violation_just_after_a_completed_push_halves_the_amplitude_despite_a_restart():
    guarded = build_loop("b", channels=(Channel("draw", max=130.0),), parameters={})
    harness = SweepHarness([build_loop("a"), guarded], gain=20.0)

    async def report_violation(node):
        monitor = ScriptedAgent(node)
        monitor.send_message(Hello("b", "second-connection"))
        monitor.send_message(GuardrailViolation("draw", 131.0, 0))
        monitor.connection.close()

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        while await harness.call_service("leases.list_open_leases"):
            await asyncio.sleep(1)
        await harness.retry_request(report_violation)
        await asyncio.sleep(1)
        with pytest.raises(ConflictError, match="sweep 1 is active"):
            await harness.call_service("amplitudes.reset_amplitude", "a", "operator", "")
        await harness.restart_coordinators(10)
        await harness.finish_sweep(sweep)
        verdict = (await harness.read_verdicts())["ab"]
        assert (verdict.coupled, verdict.amplitude) == (True, 0.5)


@pytest.mark.parametrize("event", ["stop", "own_guardrail", "neighbor_guardrail"])
def test_cancelled_push_that_waits_for_its_dwell_time_still_ends_at_once_on(event):
    channels = (Channel("draw", max=130.0, lag_seconds=0.0),)
    sender = build_loop("a", channels=channels, min_dwell_seconds=200.0, max_hold_seconds=7200.0)
    harness = SweepHarness([sender, build_loop("b", channels=channels, parameters={})])

    @harness.run_script
    async def run_test():
        await harness.start_sweep()
        await harness.wait_for_push("a")
        await harness.call_service("sweeps.pause_sweep", "operator")
        await asyncio.sleep(120)
        assert harness.plant.get_mode("a") == "push"
        if event == "stop":
            await harness.call_service("stops.create_stop", None, "", "operator")
        else:
            harness.loops["a" if event == "own_guardrail" else "b"].plant_client.read_fault = "nan"
        await asyncio.sleep(16)
        assert harness.plant.get_mode("a") != "push"


def test_sender_that_violates_a_guardrail_at_every_amplitude_stops_pushing():
    harness = SweepHarness(
        [build_loop("a"), build_loop("b", channels=(Channel("draw", max=130.0, max_lag_seconds=0),))],
        gain=1e5,
    )

    @harness.run_script
    async def run_test():
        sweep = await harness.finish_sweep(timeout=DAY)
        assert sweep.progress.voids[VoidReason.GUARDRAIL] == len(harness.list_intervals("a", ["push"])) == 5
        assert await harness.read_reasons() == {"ab": UndecidedReason.GUARDRAIL}


def test_sweep_ends_if_the_hold_cap_allows_no_round():
    harness = SweepHarness(max_hold_seconds=60.0)

    @harness.run_script
    async def run_test():
        await harness.finish_sweep(timeout=2 * HOUR)
        assert list((await harness.read_reasons()).values()) == [UndecidedReason.TOO_SLOW_FOR_CAP] * 6


def test_full_store_suspends_the_sweep():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        harness.store.is_full = True
        await asyncio.sleep(1900)
        await harness.assert_no_holds(1900)
        harness.store.is_full = False
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()
