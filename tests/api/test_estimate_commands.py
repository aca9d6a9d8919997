"""What the commands say before work starts, and after work without a result."""

import asyncio
import json
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.api.harness import wait_until
from tests.api.sample_map import FLEET, TOKEN
from tests.api.test_commands import run_command as run_command
from tests.web.seeded_map import build_verdict, save_sweep
from vantra.cli.errors import CommandError
from vantra.cli.sweep_results import require_result
from vantra.coordinator.costs import dry_run_process
from vantra.planning.sweeps.ledger import LoopUsage, RoundUsage
from vantra.protocol.sweeps import LoopCost, SweepCost
from vantra.protocol.verdicts import UndecidedReason
from vantra.store.sweeps import CostRecord

PAIR_REQUEST = {"scope": {"pairs": [["a", "b"]]}}


async def test_retest_that_decides_no_pair_says_why_and_fails(server, run_command):
    await server.operator.put("/v1/fleet", FLEET | {"settings": {"trial_seconds": 1}})
    await server.operator.put("/v1/schedule", {"excluded_loops": ["a"]})
    error = await run_command("sweep", "retest", "--pair", "a:b", "--wait", expected_code=1)
    assert "the retest has decided no pair" in error and "Remove it from excluded_loops" in error
    assert "completed without a result" in await run_command("status")


async def test_retest_fails_if_the_sweep_that_it_joined_decided_only_other_pairs(server):
    verdicts = [
        build_verdict(x, "b", 1.0, channel="temperature", version=9, tokens=(2 * TOKEN,)) for x in "ac"
    ]
    await save_sweep(server, 1, verdicts, {"b": {"a": UndecidedReason.HOLD_BUDGET}})
    session, sweep = Mock(client=server.operator), await server.operator.get("/v1/sweep", id=1)
    await require_result(session, sweep, {"pairs": [["a", "b"], ["c", "b"]]})
    with pytest.raises(CommandError, match="hold_budget: A loop exhausted"):
        await require_result(session, sweep, {"pairs": [["a", "b"]]})


async def test_dry_run_of_a_retest_comes_from_a_child_process_and_names_a_paused_sweep(server, run_command):
    await server.operator.post("/v1/sweeps", {})
    await server.operator.post("/v1/sweeps/pause", {})
    output = await run_command("sweep", "retest", "--pair", "a:b", "--dry-run")
    assert "a dry run" in output and "It joins sweep 1, which is paused" in output
    assert (await server.coordinator.sweeps.repository.load_control())[0].incident_scope is None


async def test_estimate_is_extrapolated_if_the_dry_run_times_out(server, monkeypatch):
    monkeypatch.setattr(dry_run_process, "TIMEOUT_SECONDS", 0.05)
    estimate = await server.operator.post("/v1/sweeps/estimate", PAIR_REQUEST)
    assert estimate["round_count"] is None and estimate["held_loop_hours"] > 0


async def test_child_serves_later_estimates_and_exits_when_idle(server, monkeypatch):
    dry_runs = server.coordinator.estimates.dry_runs
    first, process = await server.operator.post("/v1/sweeps/estimate", PAIR_REQUEST), dry_runs.process
    monkeypatch.setattr(dry_run_process, "IDLE_TIMEOUT_SECONDS", 0.5)
    second = await server.operator.post("/v1/sweeps/estimate", PAIR_REQUEST)
    assert first["round_count"] and second["round_count"] and dry_runs.process is process
    await asyncio.wait_for(process.wait(), 10)
    assert dry_runs.process is None


async def test_child_that_was_killed_is_replaced(server):
    await server.operator.post("/v1/sweeps/estimate", PAIR_REQUEST)
    (process := server.coordinator.estimates.dry_runs.process).kill()
    await process.wait()
    assert (await server.operator.post("/v1/sweeps/estimate", PAIR_REQUEST))["round_count"]


async def test_estimate_is_extrapolated_if_the_child_is_closed_during_its_job(server):
    dry_runs = server.coordinator.estimates.dry_runs
    request = asyncio.create_task(server.operator.post("/v1/sweeps/estimate", PAIR_REQUEST))
    await wait_until(lambda: dry_runs.process)
    await dry_runs.close()
    assert (await request)["round_count"] is None


async def test_plan_keeps_to_the_budget_less_the_reserve(server, run_command, tmp_path):
    node, cost = server.coordinator, SweepCost(4 * 3600.0, dict.fromkeys("abc", LoopCost(2 * 3600.0, 10)))
    cost = replace(cost, loops=cost.loops | {"isolated": LoopCost()})
    await node.sweeps.repository.save_cost(CostRecord(1, 1, cost), [])
    now = node.service_clock.get_time()
    await node.rounds.repository.finish_round(RoundUsage(1, 1, now, loops={"a": LoopUsage(now, 900.0)}))
    policy = {"weekly_hold_budget_seconds": 7200, "incident_reserve_fraction": 0.5}
    await server.operator.put("/v1/schedule", policy)
    (tmp_path / "fleet.json").write_text(json.dumps(FLEET))
    plan = json.loads(await run_command("plan", "fleet.json", "--from-cluster", "--json"))
    assert (plan["held_loop_hours"], plan["loops"][0]["expected_hold_seconds"]) == (3, 3600)
    assert plan["loops"][0]["max_hold_seconds"] > 4 * 7200
    estimate = await server.operator.post("/v1/sweeps/estimate", {})
    assert (estimate["held_loop_hours"], estimate["limiting_reasons"]) == (2.75, ["hold_budget"])
