import pytest
from msgspec.structs import replace

from tests.coordinator.sweep_harness import DAY, build_fleet, build_loop
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.backoff import MAX_BACKOFF_SECONDS
from vantra.planning.sweeps.ledger import LoopUsage, RoundUsage, SweepLedger
from vantra.planning.sweeps.rules import FleetStatus, SweepRules
from vantra.protocol.records import VoidReason
from vantra.protocol.sweeps import SweepPolicy
from vantra.protocol.verdicts import UndecidedReason


@pytest.mark.parametrize(
    ("failures", "expected"),
    [
        ([VoidReason.EMERGENCY_STOP], []),
        ([VoidReason.EMERGENCY_STOP] * 3, [UndecidedReason.EMERGENCY_STOP]),
        ([VoidReason.OWNER_VETO] * 2000, [UndecidedReason.OWNER_VETO]),
        ([VoidReason.OWNER_VETO] * 5 + [None], []),
        ([VoidReason.ACTUATOR_ERROR] * 9, [UndecidedReason.REPEATED_VOIDS]),
        ([VoidReason.AGENT_RESTARTED] * 50 + [VoidReason.ACTUATOR_ERROR], []),
        ([VoidReason.CANCELLED] * 100, []),
    ],
)
def test_only_lasting_failures_cause_a_backoff_and_it_is_bounded(failures, expected):
    topology, ledger = Topology(build_fleet([build_loop("a")])), SweepLedger(1)
    for round_id, reason in enumerate(failures):
        ledger.add_round(
            RoundUsage(round_id, 1, 100.0, loops={"a": LoopUsage(100.0, 0.0, hold_failure=reason)})
        )
    rules, status = SweepRules(SweepPolicy(), ledger), FleetStatus({"a": 0.0})
    constraints = rules.compute_constraints(topology, status, 101.0)
    assert [condition.reason for condition in constraints.conditions.get("a", ())] == expected
    assert constraints.loops["a"].is_available == (not expected)
    assert rules.compute_constraints(topology, status, 100.0 + MAX_BACKOFF_SECONDS).loops["a"].is_available


@pytest.mark.parametrize(
    ("held_trials", "completed_count", "veto_count", "is_available"),
    [(0, 0, 2, False), (3, 0, 2, False), (40, 0, 17, True), (40, 0, 18, False), (40, 1, 100, True)],
)
def test_veto_that_interrupts_a_hold_is_retried_without_backoff(
    held_trials, completed_count, veto_count, is_available
):
    topology, ledger = Topology(build_fleet([build_loop("a")])), SweepLedger(1)
    usage = LoopUsage(
        100.0, 15.0 * held_trials, 0, completed_count, VoidReason.OWNER_VETO, VoidReason.OWNER_VETO
    )
    for round_id in range(veto_count):
        ledger.add_round(RoundUsage(round_id, 1, 100.0, loops={"a": usage}))
    constraints = SweepRules(SweepPolicy(), ledger).compute_constraints(
        topology, FleetStatus({"a": 0.0}), 101.0
    )
    assert (constraints.loops["a"].is_available and constraints.loops["a"].can_send) == is_available


@pytest.mark.parametrize(("max_pushes_per_day", "is_final"), [(None, True), (48, False)])
def test_refusal_of_a_reduced_push_is_final_unless_a_daily_limit_explains_it(max_pushes_per_day, is_final):
    loop = replace(build_loop("a"), max_pushes_per_day=max_pushes_per_day)
    topology, ledger = Topology(build_fleet([loop])), SweepLedger(1)
    for round_id in range(5):
        usage = LoopUsage(100.0, 0.0, send_failure=VoidReason.LOCAL_LIMIT)
        ledger.add_round(RoundUsage(round_id, 1, 100.0, loops={"a": usage}))
    status = FleetStatus({"a": 0.0}, amplitudes={"a": 0.5})
    constraints = SweepRules(SweepPolicy(), ledger).compute_constraints(topology, status, 101.0)
    assert any(condition.is_final for condition in constraints.conditions["a"]) == is_final


@pytest.mark.parametrize(("renewing_count", "expected_seconds"), [(1, 3600.0), (2, 0.0)])
def test_loops_wait_together_for_budgets_that_become_free_soon(renewing_count, expected_seconds):
    loop_ids, now = "abcdefghij", 5 * DAY
    topology, ledger = Topology(build_fleet([*map(build_loop, loop_ids)])), SweepLedger(2)
    ledger.add_round(
        RoundUsage(1, 1, 0.0, loops=dict.fromkeys(loop_ids[:renewing_count], LoopUsage(0.0, 3000.0)))
    )
    rules = SweepRules(SweepPolicy(weekly_hold_budget_seconds=3600.0), ledger)
    status = FleetStatus(dict.fromkeys(loop_ids, 0.0))
    constraints = rules.compute_constraints(topology, status, now)
    assert constraints.loops["j"].remaining_hold_seconds == expected_seconds
    assert constraints.loops["a"].remaining_budget_seconds == 3600.0
    assert not any(x.has_timeout for conditions in constraints.conditions.values() for x in conditions)
    incident = rules.release_reserve().compute_constraints(topology, status, now + DAY + 1)
    assert [incident.loops[x].remaining_hold_seconds for x in "aj"] == [600.0, 3600.0]
