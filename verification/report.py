"""Runs every check on a history."""

from collections.abc import Callable, Iterator
from functools import partial

import msgspec

from verification.checks import availability, equipment, evidence, holds, leases, reads
from verification.history import History
from verification.restores import check_each_branch, check_surviving_branch

FAILOVER_SECONDS = 5.0
EXAMPLE_COUNT = 5

CHECKS: dict[str, Callable[[History], Iterator[str]]] = {
    "P1 exclusive pushes": leases.check_exclusive_pushes,
    "P1 exclusive leases": leases.check_exclusive_leases,
    "P1 pushes are leased": leases.check_pushes_are_leased,
    "P2 cited tokens": evidence.check_cited_tokens,
    "P3 durable verdicts": partial(check_surviving_branch, reads.check_durable_verdicts),
    "P3 durable writes": partial(check_surviving_branch, reads.check_durable_writes),
    "P3 acknowledged verdicts": partial(check_each_branch, reads.check_acknowledged_verdicts),
    "P4 read order": partial(check_each_branch, reads.check_read_order),
    "P4 coupling lists": partial(check_each_branch, reads.check_coupling_lists),
    "P4 version order": partial(check_each_branch, reads.check_version_order),
    "P4 snapshots": partial(check_each_branch, reads.check_snapshots),
    "P4 minority refusal": reads.check_minority_refusal,
    "P5 phases": evidence.check_phases,
    "P5 sender reports": evidence.check_sender_reports,
    "P5 channels": evidence.check_channels,
    "P5 verdict fields": evidence.check_verdict_fields,
    "P6 confirmations": evidence.check_confirmations,
    "P6 false alarms": evidence.check_false_alarms,
    "P7 hold caps": holds.check_hold_caps,
    "P7 rests": holds.check_rests,
    "token order": leases.check_token_order,
    "cancellations": holds.check_cancellations,
    "emergency stops": holds.check_stops,
    "fenced deadlines": equipment.check_fenced_deadlines,
    "guardrails": equipment.check_guardrails,
    "push limits": equipment.check_push_limits,
    "HTTP statuses": availability.check_statuses,
}
# A history without these would pass without showing anything.
REQUIRED_COUNTS = ("map_reads", "acknowledged_writes", "grants", "pushes")


class Report(msgspec.Struct):
    counts: dict[str, int]
    failovers: list[availability.Failover]
    violations: dict[str, list[str]]  # By check.

    @property
    def failed_checks(self) -> set[str]:
        return {name for name, violations in self.violations.items() if violations}


def check_history(
    history: History, failover_seconds: float = FAILOVER_SECONDS, *, is_partial: bool = False
) -> Report:
    """With `is_partial`, the history may end before its sweep does."""
    counts = _count_events(history)
    failovers = availability.measure_failovers(history)
    violations = {name: list(check(history)) for name, check in CHECKS.items()}
    violations["failover"] = list(availability.check_failovers(failovers, failover_seconds))
    violations["coverage"] = [f"the history has no {name}" for name in REQUIRED_COUNTS if not counts[name]]
    if not is_partial:
        violations["completion"] = list(availability.check_completion(history))
    return Report(counts, failovers, violations)


def _count_events(history: History) -> dict[str, int]:
    granted_leases = history.agents.leases_by_token.values()
    quarantine_lists = history.list_responses("GET /v1/quarantines")
    return {
        "faults": len(history.injections),
        "map_reads": len(history.list_responses(*reads.MAP_ROUTES)),
        "scans": len(history.scans),
        "acknowledged_writes": len(history.list_responses(reads.WRITE_ROUTE)),
        "failed_requests": sum(not request.is_successful for request in history.requests),
        "grants": len(granted_leases),
        "voided_leases": sum(bool(x.release and x.release.void_reason) for x in granted_leases),
        "quarantined_leases": len({row["token"] for x in quarantine_lists for row in x.result}),
        "pushes": len(history.plant.pushes),
        "holds": sum(map(len, history.plant.holds.values())),
        "stop_receipts": sum(map(len, history.agents.stop_receipts.values())),
        "cancellation_receipts": len(history.agents.cancellations),
        "guardrail_violations": len(history.agents.guardrail_violations),
        "verdict_versions": len(history.verdicts),
        "final_verdicts": len(history.final_verdicts),
    }


def format_report(report: Report) -> str:
    lines = [", ".join(f"{count:,} {name.replace('_', ' ')}" for name, count in report.counts.items()), ""]
    if report.failovers:
        lines.append(f"{'longest outage (s)':24} node  reads writes grants agents  reconnected granted")
        lines += [
            f"{x.kind:24} {x.node:4} {x.read_seconds:6.2f} {x.write_seconds:6.2f} {x.grant_seconds:6.2f} "
            f"{x.agent_seconds:6.2f} {x.reconnected_agent_count:12} {x.grant_count:7}"
            for x in report.failovers
        ]
        lines.append("")
    for name, violations in report.violations.items():
        lines.append(f"{name}: {f'{len(violations):,} VIOLATIONS' if violations else 'passed'}")
        lines += [f"    {violation}" for violation in violations[:EXAMPLE_COUNT]]
    return "\n".join(lines)
