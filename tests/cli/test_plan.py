"""`vantra plan`, and sweeps that start from its export."""

import subprocess
import sys
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import SweepHarness, build_fleet, build_loop
from vantra.fleet.model import Channel, Parameter
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.review import build_sweep_plan
from vantra.protocol.sweeps import ConflictError, SweepPlan
from vantra.protocol.verdicts import UndecidedReason
from vantra.simulation.dry_run import estimate_sweep
from vantra.simulation.virtual.snapshot import save_snapshot


def build_plan(fleet):
    return build_sweep_plan(Topology(fleet), estimate_sweep(Topology(fleet)))


def run_plan(directory, fleet, *arguments):
    (directory / "fleet.json").write_bytes(msgspec.json.encode(fleet))
    command = [Path(sys.executable).with_name("vantra"), "plan", "fleet.json", *arguments]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True)


def test_exported_plan_starts_a_complete_sweep(tmp_path):
    guarded = build_loop("c", "water", channels=(Channel("draw", max=200.0),))
    harness = SweepHarness([build_loop("a"), build_loop("b"), guarded])
    result = run_plan(tmp_path, harness.scenario.fleet, "--output", "plan.json")
    assert result.returncode == 0, result.stderr
    plan = msgspec.json.decode((tmp_path / "plan.json").read_bytes(), type=SweepPlan)
    assert (plan.pair_count, plan.resources_without_guardrail) == (2, ("feed",))
    assert plan.loops[0].push_values == ({"cap": 2.0}, {"cap": 0.0})
    assert "plan.json exists" in run_plan(tmp_path, harness.scenario.fleet, "--output", "plan.json").stderr

    @harness.run_script
    async def run_test():
        await harness.finish_sweep(await harness.call_service("sweeps.start_sweep", plan=plan))
        await harness.assert_complete_map()


@pytest.mark.parametrize("max_lag_seconds", [None, 10.0])
def test_monitor_only_channel_without_a_lag_bound_is_named(tmp_path, max_lag_seconds):
    monitor = replace(
        build_loop("b"), parameters={}, channels=(Channel("draw", max_lag_seconds=max_lag_seconds),)
    )
    result = run_plan(tmp_path, build_fleet([build_loop("a"), monitor]))
    assert result.returncode == 0, result.stderr
    assert ("b/draw; set max_lag_seconds" in result.stdout) == (max_lag_seconds is None)


def test_hold_cap_that_cannot_work_is_named(tmp_path):
    result = run_plan(tmp_path, build_fleet([build_loop("a"), build_loop("b")], max_hold_seconds=60.0))
    assert result.returncode == 1
    assert "max_hold_seconds" in result.stderr


def test_sweep_stays_within_bounds_that_a_reviewer_lowered():
    harness = SweepHarness()
    plan = build_plan(harness.scenario.fleet)
    a, b, c = plan.loops
    plan = replace(plan, loops=(replace(a, max_pulse_count=3), b, replace(c, max_hold_seconds=200.0)))

    @harness.run_script
    async def run_test():
        await harness.finish_sweep(await harness.call_service("sweeps.start_sweep", plan=plan))
        assert 0 < len(harness.list_intervals("a", ["push"])) <= 3
        assert harness.sum_held_seconds("c") <= 200
        assert (await harness.read_reasons())["ab"] is UndecidedReason.PLAN_LIMIT


def test_values_that_were_not_reviewed_are_never_pushed():
    harness = SweepHarness()
    plan = build_plan(harness.scenario.fleet)

    @harness.run_script
    async def run_test():
        sweep = await harness.call_service("sweeps.start_sweep", plan=plan)
        changed = build_loop("a", parameters={"cap": Parameter(-1.0, 1.0, 3.0)})
        await harness.call_service(
            "fleets.apply_fleet", build_fleet([changed, build_loop("b"), build_loop("c")])
        )
        await harness.finish_sweep(sweep)
        assert harness.list_intervals("a") == []
        with pytest.raises(ConflictError, match="fleet_digest"):
            await harness.call_service("sweeps.start_sweep", plan=plan)


def test_plan_builds_on_the_measured_cost_of_the_last_sweep(tmp_path):
    harness = SweepHarness()

    @harness.run_script
    async def run_test():
        save_snapshot(await harness.take_snapshot(), tmp_path)
        assert (
            "no completed full sweep" in run_plan(tmp_path, harness.scenario.fleet, "--previous", ".").stderr
        )
        progress = (await harness.finish_sweep()).progress
        save_snapshot(await harness.take_snapshot(), tmp_path)
        result = run_plan(tmp_path, harness.scenario.fleet, "--previous", ".", "--json")
        plan = msgspec.json.decode(result.stdout, type=SweepPlan)
        assert plan.held_loop_hours == pytest.approx(progress.held_loop_hours, rel=0.01)
