"""Rounds that are planned around senders with a reduced amplitude."""

import pytest

from tests.coordinator.sweep_harness import DAY, SweepHarness, build_loop
from vantra.fleet.model import Channel
from vantra.protocol.records import VoidReason
from vantra.protocol.verdicts import UndecidedReason


@pytest.mark.parametrize("seed", [2, 3])
def test_loop_holds_although_the_trials_of_its_neighbor_violate_its_guardrail(seed):
    guarded = build_loop("b", channels=(Channel("draw", max=130.0, max_lag_seconds=0),))
    harness = SweepHarness([build_loop("a"), guarded], gain=1e5, seed=seed)

    @harness.run_script
    async def run_test():
        await harness.finish_sweep(timeout=2 * DAY)
        assert await harness.read_reasons() == {"ab": UndecidedReason.GUARDRAIL}


def test_no_experiment_is_cancelled_for_following_another_suspect():
    guarded = build_loop("b", channels=(Channel("draw", max=130.0),), parameters={})
    harness = SweepHarness([build_loop("a"), guarded, build_loop("c"), build_loop("d")])

    @harness.run_script
    async def run_test():
        for sender in "acd":
            others = tuple("acd".replace(sender, ""))
            loop = build_loop(sender)
            await harness.call_service("amplitudes.record_violation", loop, 1.0, "b", others)
        sweep = await harness.finish_sweep()
        assert (await harness.read_verdicts())["ab"].amplitude == 0.5
        assert VoidReason.CANCELLED not in sweep.progress.voids


@pytest.mark.parametrize(("second_amplitude", "expected"), [(1.0, 1.0), (0.5, 0.5)])
def test_restoration_waits_only_if_the_reduced_cause_did_not_prevent_a_violation(second_amplitude, expected):
    harness = SweepHarness([build_loop("a"), build_loop("b", channels=(Channel("draw", max=130.0),))])

    @harness.run_script
    async def run_test():
        for amplitude in (1.0, second_amplitude):
            await harness.call_service("amplitudes.record_violation", build_loop("a"), amplitude, "b", ("b",))
            await harness.call_service("amplitudes.record_violation", build_loop("b"), 1.0, "b", ("a",))
            await harness.finish_sweep()
        assert (await harness.read_verdicts())["ba"].amplitude == expected
