"""What happened in a round, gathered from lease records and from each hold's report."""

import math
from collections import Counter

import msgspec

from vantra.coordinator.analysis.alignments import read_wait_seconds
from vantra.experiment.round_index import RoundIndex
from vantra.leasing.rules import compute_push_end
from vantra.protocol.records import LeaseState, VoidReason
from vantra.store.codec import Codec
from vantra.store.groups import gather_results, list_data_stores
from vantra.store.interface import Put, Store
from vantra.store.leases import LeaseRepository
from vantra.store.mirror import load_readable

REPORT_PREFIX = "report/"


class HoldReport(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Saved in the same transaction as the result of the hold's analysis."""

    held_seconds: float
    abort_reason: VoidReason | None
    # Completed experiments that this receiver could not use.
    void_counts: dict[VoidReason, int]
    objective_means: bytes = b""  # As in `LoopUsage`.


class RoundOutcome(msgspec.Struct, frozen=True):
    held_seconds: dict[str, float]  # By loop, for the loops that reported.
    hold_aborts: dict[str, VoidReason]  # By loop, for holds that were refused or ended early.
    missing_loops: list[str]  # Loops with a planned hold and no report.
    experiment_voids: dict[str, VoidReason]  # By experiment id; the others were completed.
    pulse_counts: dict[str, int]  # By sender: the planned pulses and the late writes of every granted lease.
    receiver_voids: dict[VoidReason, int]
    voided_push_ends: dict[str, float]  # This and the next are as in `RoundUsage`.
    wait_seconds: dict[str, float] = {}
    objective_means: dict[str, bytes] = {}  # By loop, as in `LoopUsage`.


_CODEC = Codec(HoldReport)


def build_report_put(round_id: int, loop_id: str, report: HoldReport) -> Put:
    return Put(f"{REPORT_PREFIX}{round_id}-{loop_id}", _CODEC.encode(report))


class Outcomes:
    def __init__(self, store: Store) -> None:
        self._store = store

    async def read_outcome(self, round_index: RoundIndex) -> RoundOutcome:
        prefix = f"{REPORT_PREFIX}{round_index.plan.id}-"
        shares = await gather_results(
            load_readable(x, prefix, _CODEC.decode) for x in list_data_stores(self._store)
        )
        reports = {loop_id: report for share in shares for loop_id, report in share.items()}
        experiment_voids = dict.fromkeys(round_index.experiments, VoidReason.NOT_STARTED)
        push_ends = dict.fromkeys(round_index.experiments, -math.inf)
        pulse_counts: Counter[str] = Counter()
        for lease in await LeaseRepository(self._store).list_round_leases(round_index.plan.id):
            push_ends[lease.experiment_id] = compute_push_end(lease)
            if lease.state is LeaseState.COMPLETED:
                del experiment_voids[lease.experiment_id]
            else:
                experiment_voids[lease.experiment_id] = lease.void_reason or VoidReason.LEASE_EXPIRED
            if lease.state is not LeaseState.CANCELLED:
                pulse_counts[lease.sender] += len(round_index.experiments[lease.experiment_id].pulses)
                pulse_counts[lease.sender] += lease.late_write_count
        receiver_voids: Counter[VoidReason] = Counter()
        for report in reports.values():
            if report.void_counts:
                receiver_voids.update(report.void_counts)
        return RoundOutcome(
            {loop_id: report.held_seconds for loop_id, report in reports.items()},
            {loop_id: report.abort_reason for loop_id, report in reports.items() if report.abort_reason},
            [loop_id for loop_id in round_index.holds if loop_id not in reports],
            experiment_voids,
            dict(pulse_counts),
            dict(receiver_voids),
            {x: push_ends[x] for x in experiment_voids if push_ends[x] < math.inf},
            await read_wait_seconds(self._store, round_index),
            {loop_id: x.objective_means for loop_id, x in reports.items() if x.objective_means},
        )
