"""Held time is attributed to rules and roles, and the parts add up to the measured total."""

import asyncio

import pytest

from tests.coordinator.sweep_harness import HOUR, SweepHarness, build_loop
from vantra.cli.held_time import print_held_hours
from vantra.planning.sweeps.ledger import LoopUsage, RoundUsage, SweepLedger
from vantra.simulation.ideal_sweep import IdealSweep


def sum_parts(held_time):
    return sum(value for roles in held_time.values() for value in roles.values())


def count_round(measured_hours, planned_seconds):
    ledger = SweepLedger(1)
    usage = RoundUsage(
        1, 1, 0.0, loops={"a": LoopUsage(0.0, measured_hours * HOUR)}, planned_seconds=planned_seconds
    )
    ledger.add_round(usage)
    ledger.add_round(usage)
    return ledger.totals.held_hours_by_rule


def test_round_counts_once_with_its_measured_time():
    planned = {"mean": {"sender": HOUR, "receiver": 3 * HOUR}}
    assert count_round(5, planned) == {"mean": {"sender": 1, "receiver": 3}, "none": {"handover": 1}}
    assert count_round(2, planned) == {"mean": {"sender": 0.5, "receiver": 1.5}}
    assert count_round(2, {}) == {"none": {"unknown": 2}}


def test_plan_attributes_all_of_its_holds():
    sweep, roles_by_rule = IdealSweep(SweepHarness(list(map(build_loop, "abcdefgh"))).scenario, 0), {}
    for plan in iter(sweep.plan_round, None):
        assert sum_parts(plan.planned_seconds) == pytest.approx(sum(x.end - x.start for x in plan.holds))
        assert ("confirmation" in plan.planned_seconds) == any(x.train for x in plan.experiments)
        for rule, roles in plan.planned_seconds.items():
            roles_by_rule.setdefault(rule, set()).update(roles)
        sweep.analyze_holds(sweep.execute_round(plan))
    assert roles_by_rule["first_look"] >= {"sender", "receiver"}
    assert [rule for rule, roles in roles_by_rule.items() if "bystander" in roles] == ["confirmation"]


def test_account_adds_up_across_failovers():
    harness = SweepHarness()

    async def run_script():
        sweep = await harness.start_sweep()
        for _ in range(2):  # The first look and the train need separate rounds.
            await harness.wait_for_push("a")
            await harness.restart_coordinators(60.0)
            await asyncio.sleep(HOUR / 4)
        progress = (await harness.finish_sweep(sweep)).progress
        assert sum_parts(progress.held_hours_by_rule) == pytest.approx(progress.held_loop_hours)
        assert progress.held_hours_by_rule["first_look"].keys() >= {"sender", "receiver"}
        assert "unknown" not in progress.held_hours_by_rule["none"]

    harness.run_script(run_script)


def test_table_has_the_totals_of_rules_and_roles(capsys):
    print_held_hours({"mean": {"sender": 1.0}, "first_look": {"sender": 1.0, "receiver": 6.0}})
    assert [line.split() for line in capsys.readouterr().out.strip().splitlines()] == [
        ["RULE", "LOOP-HOURS", "SHARE", "RECEIVER", "SENDER"],
        ["first_look", "7.0", "88%", "6.0", "1.0"],
        ["mean", "1.0", "12%", "-", "1.0"],
        ["total", "8.0", "100%", "6.0", "2.0"],
    ]


def test_table_of_a_short_sweep_does_not_round_to_zero(capsys):
    print_held_hours({"mean": {"sender": 0.012, "receiver": 0.03}})
    assert capsys.readouterr().out.splitlines()[-1].split() == ["total", "0.042", "100%", "0.030", "0.012"]
