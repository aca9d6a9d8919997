"""Reads saved diagnoses against the current map, which decides whether they are complete and current."""

import math
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from vantra.coordinator.diagnosis.curve_bounds import has_lower_amplitude
from vantra.coordinator.diagnosis.selection import Couplings
from vantra.coordinator.diagnosis.shares import ToleranceShares
from vantra.coordinator.diagnosis.succession import list_protected_verdicts
from vantra.coordinator.diagnosis.validity import may_harm
from vantra.coordinator.maps.pairs import find_renewal_time
from vantra.coordinator.maps.snapshots import MapSnapshot
from vantra.diagnosis.operation import REMOVED_SHARE
from vantra.fleet.topology import Topology
from vantra.protocol.diagnoses import (
    UNDECIDED_REASON,
    ChannelHarm,
    DiagnosisRecord,
    DiagnosisRequest,
    HarmRow,
    HarmTotal,
    Operation,
    UnmeasuredPair,
    UnmeasuredReason,
)
from vantra.protocol.sweeps import Sweep
from vantra.protocol.verdicts import Verdict
from vantra.protocol.views import PairStatus
from vantra.store.pair_codes import DECODED_PAIR_CODES, NOT_MEASURED_CODE


class HarmReport(NamedTuple):
    rows: list[HarmRow]  # The largest first.
    unmeasured_pairs: list[UnmeasuredPair]  # The harmful couplings without a row.
    incomplete_pairs: list[tuple[str, str]]  # The couplings whose diagnosis is incomplete, with a row or not.


class DiagnosisProgress(NamedTuple):
    """Of the active sweep."""

    request: DiagnosisRequest
    finished_senders: Collection[str]


def list_running_pairs(
    couplings: Couplings, summaries: Mapping[str, DiagnosisRecord], progress: DiagnosisProgress | None
) -> set[tuple[str, str]]:
    """Return those of `couplings` that the active sweep has yet to diagnose."""
    if progress is None:
        return set()
    selected = couplings.select_verdicts(progress.request, summaries)
    return {
        (x, verdict.receiver) for x in selected.keys() - progress.finished_senders for verdict in selected[x]
    }


async def load_protected_verdicts(snapshot: MapSnapshot, diagnosis: DiagnosisRecord) -> list[Verdict]:
    """Return the diagnosed couplings that are not resolved. `snapshot` is from `open_map`."""
    view, sender = snapshot.view_couplings(), diagnosis.sender
    pairs = [(sender, x) for x in diagnosis.list_protected_receivers() if sender not in view.get_row(x)]
    clearances = {x.receiver: x for x in (await snapshot.load_clearances(pairs)).values()}
    return list_protected_verdicts(snapshot.fleet, diagnosis, clearances)


async def load_incomplete_receivers(
    snapshot: MapSnapshot, diagnoses: Mapping[str, DiagnosisRecord], sweeps: Iterable[Sweep]
) -> dict[str, dict[str, str]]:
    """Add, by sender, the receivers whose pair has no verdict that could rule out harm within the limits."""
    topology, record = snapshot.fleet.topology, snapshot.fleet.record
    reasons = {sender: diagnosis.list_incomplete_receivers() for sender, diagnosis in diagnoses.items()}
    resources = {resource for sender in diagnoses for resource in topology.loops[sender].resources}
    receivers = sorted({x for resource in resources for x in topology.receivers_by_resource[resource]})
    # A finished full sweep leaves each pair with a verdict or a reason, so most verdicts need not be read.
    measured_at = find_renewal_time(sweeps)
    verdicts, unverified_pairs = [], []
    async for receiver, codes in snapshot.iterate_pair_codes(receivers):
        row = snapshot.view_couplings().get_row(receiver)
        for sender in diagnoses.keys() & topology.list_senders(receiver):
            if receiver in diagnoses[sender].receivers:
                continue
            status, is_open, reason = DECODED_PAIR_CODES[codes.get(sender, NOT_MEASURED_CODE)]
            may_be_outdated = record.get_change_time(sender, receiver) > (
                -math.inf if is_open else measured_at
            )
            if reason or status in (PairStatus.OPEN, PairStatus.NOT_MEASURED):
                reasons[sender][receiver] = UNDECIDED_REASON
            elif status is PairStatus.COUPLED:
                verdicts.append(row[sender])
            elif may_be_outdated or status is PairStatus.UNCOUPLED_AT_REDUCED_AMPLITUDE:
                unverified_pairs.append((sender, receiver))
    for x in (*verdicts, *(await snapshot.load_clearances(unverified_pairs)).values()):
        if x.is_provisional or record.is_verdict_outdated(x) or has_lower_amplitude(diagnoses[x.sender], x):
            reasons[x.sender][x.receiver] = UNDECIDED_REASON
    return reasons


def build_harm_report(
    couplings: Couplings,
    summaries: Mapping[str, DiagnosisRecord],
    operations: Mapping[str, Operation],
    progress: DiagnosisProgress | None,
) -> HarmReport:
    running_pairs = list_running_pairs(couplings, summaries, progress)
    rows, unmeasured_pairs, topology = list[HarmRow](), [], couplings.fleet.topology
    shares, incomplete_pairs = (
        ToleranceShares(couplings.fleet, couplings.rows, summaries),
        list[tuple[str, str]](),
    )
    for sender, outgoing in sorted(couplings.outgoing.items()):
        summary, operation = summaries.get(sender), operations.get(sender)
        incomplete = summary.list_incomplete_receivers() if summary else {}
        incomplete_pairs += ((sender, x.receiver) for x in outgoing if x.receiver in incomplete)
        sender_rows = []
        if summary and operation and operation.sweep_id == summary.sweep_id:
            receivers = {verdict.receiver for verdict in outgoing}
            harms = [harm for harm in operation.harms if harm.receiver in receivers]
            sender_rows = _build_rows(topology, summary, harms, couplings.is_outdated(summary, shares))
        rows += sender_rows
        measured = {row.receiver for row in sender_rows}
        for receiver in (
            x.receiver for x in outgoing if x.receiver not in measured and may_harm(couplings.fleet, x)
        ):
            reason: UnmeasuredReason = "incomplete" if receiver in incomplete else "no_trials"
            if (sender, receiver) in running_pairs:
                reason = "diagnosis_running"
            elif summary is None or receiver not in summary.receivers:
                reason = "not_diagnosed"
            unmeasured_pairs.append(UnmeasuredPair(sender, receiver, reason))
    # An unmeasured trial ranks as one at the tolerance.
    rows.sort(key=lambda row: -row.mean_harm / row.tolerance - row.unmeasured_share)
    return HarmReport(_add_totals(rows, shares), unmeasured_pairs, incomplete_pairs)


def _add_totals(rows: list[HarmRow], shares: ToleranceShares) -> list[HarmRow]:
    groups: dict[tuple[str, str, str], list[HarmRow]] = {}
    for row in (x for x in rows if x.moment == "mean"):
        groups.setdefault((row.receiver, row.channel, row.moment), []).append(row)
    totals = {}
    for (receiver, channel, moment), group in groups.items():
        if len(senders := shares.list_senders(receiver, channel) | {x.sender for x in group}) > 1:
            tolerance = shares.find_total(group[0].sender, receiver, channel)
            totals[receiver, channel, moment] = HarmTotal(
                sum(x.mean_harm for x in group),
                tolerance.harm if tolerance else None,
                len(senders),
                len(senders) == sum(x.is_complete and x.unmeasured_share < REMOVED_SHARE for x in group),
            )
    return [replace(x, total=totals.get((x.receiver, x.channel, x.moment))) for x in rows]


def _build_rows(
    topology: Topology, summary: DiagnosisRecord, harms: Iterable[ChannelHarm], is_outdated: bool
) -> list[HarmRow]:
    """An interrupted measurement can show harm, but not its absence."""
    incomplete = summary.list_incomplete_receivers()
    horizons = {(x.receiver, x.channel, x.moment): x.horizon_seconds for x in summary.channels}
    return [
        HarmRow(
            **msgspec.structs.asdict(harm),
            sender_owner=topology.loops[harm.sender].owner,
            receiver_owner=topology.loops[harm.receiver].owner,
            is_outdated=is_outdated,
            is_complete=harm.receiver not in incomplete,
            horizon_seconds=horizons.get((harm.receiver, harm.channel, harm.moment)),
        )
        for harm in harms
        if harm.receiver not in summary.incomplete_receivers or harm.harmful_share > harm.unmeasured_share
    ]
