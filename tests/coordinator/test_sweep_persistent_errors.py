"""Errors that every retry repeats are attributed to their cause, and do not prolong a sweep."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import HOUR, SweepHarness
from vantra.agent.resolution import Resolution
from vantra.coordinator.analysis import detector_service
from vantra.protocol.verdicts import UndecidedReason
from vantra.store.interface import Put
from vantra.store.receivers import DEMAND_PREFIX


def test_reduced_push_below_one_step_leaves_its_pairs_undecided_for_the_guardrail(monkeypatch):
    monkeypatch.setattr(Resolution, "get_step", lambda *_: 1)
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        await harness.retry_request(
            lambda x: x.amplitudes.record_violation(x.fleets.topology.loops["c"], 1.0)
        )
        await harness.finish_sweep(timeout=12 * HOUR)
        assert await harness.read_reasons() == dict.fromkeys(("ca", "cb"), UndecidedReason.GUARDRAIL)
        assert (await harness.read_verdicts())["ab"].coupled


@pytest.mark.parametrize("failing_loops", ["c", "abc"])
def test_detector_that_always_fails_is_named_instead_of_the_agent(monkeypatch, failing_loops):
    analyze_stored_hold = detector_service.analyze_stored_hold

    def fail_analysis(state, observation, context, detector):
        if observation.loop in failing_loops:
            raise FloatingPointError
        return analyze_stored_hold(state, observation, context, detector)

    monkeypatch.setattr(detector_service, "analyze_stored_hold", fail_analysis)
    harness = SweepHarness()

    async def run_test():
        await harness.start_hosts()
        await harness.start_sweep()
        await asyncio.sleep(4 * HOUR)
        blocking_loops = (await harness.read_last_sweep()).progress.blocking_loops
        assert [x.loop for x in blocking_loops] == list(failing_loops)
        assert all("detector failed with FloatingPointError" in x.detail for x in blocking_loops)

    harness.event_loop.run_main(run_test())


def test_corrupt_demand_is_derived_again_from_the_receiver_state():
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_for_push("a")
        await harness.call_service("stops.create_stop", None, "", "operator", "s1")
        await asyncio.sleep(HOUR)
        await harness.call_service("store.commit", [], [Put(DEMAND_PREFIX + x, b"\x01\xc1") for x in "abc"])
        await harness.restart_coordinators(10)
        await harness.call_service("stops.clear_stop", "s1", "operator")
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()
