"""The charges of the saved rounds cover the grants that receivers have analyzed, through faults."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import DAY, SweepHarness, build_loop
from vantra.detection.evidence import decode_evidence
from vantra.detection.updates import decisions
from vantra.planning.sweeps.false_alarm_pool import FalseAlarmPool

LOOP_IDS = "abcdef"


@pytest.mark.parametrize("fault", ["failover", "cancelled_round"])
def test_budget_is_whole_after_a_confirmation_despite_a_fault(monkeypatch, fault):
    harness, charged_plans = SweepHarness([*map(build_loop, LOOP_IDS)], own_gain=300), []

    def record_plan(pool, plan, charge_plan=FalseAlarmPool.charge_plan):
        plan = charge_plan(pool, plan)
        if any(hold.false_alarm_grants for hold in plan.holds):
            charged_plans.append(plan)
        return plan

    monkeypatch.setattr(FalseAlarmPool, "charge_plan", record_plan)
    # Without washouts, the first looks clear the uncoupled pairs, whose budget the train then gets.
    monkeypatch.setattr(decisions, "request_washouts", lambda ledger, is_cleared: is_cleared & False)

    async def sum_charges(node):
        return sum([x.false_alarm_charge async for x in node.rounds.repository.iterate_usage()])

    @harness.run_script
    async def run_test():
        sweep = await harness.start_sweep()
        await harness.wait_until(lambda: bool(charged_plans), "a round with a grant", DAY)
        if fault == "failover":
            await harness.wait_for_push("a")
            await harness.restart_coordinators(60)
        else:  # No hold of the round takes place.
            await asyncio.sleep(1)
            await harness.call_service("sweeps.pause_sweep")
            await asyncio.sleep(3600)
            await harness.call_service("sweeps.resume_sweep")
        await harness.finish_sweep(sweep)
        await harness.assert_complete_map()
        stored = await harness.retry_request(lambda node: node.receivers.load_receivers(list(LOOP_IDS)))
        granted = sum(decode_evidence(x.state).false_alarm_account.granted for x in stored)
        assert 0 < granted == pytest.approx(await harness.retry_request(sum_charges))
        assert len(charged_plans) > (fault == "cancelled_round")
