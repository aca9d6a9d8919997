"""Reduces each sender whose push may have caused a violation, also across an outage of the store.

The reports that wait at a worker share their reads, so its requests do not grow with their number.
"""

import asyncio
import math
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.replication.peers import Peers
from vantra.coordinator.safety.amplitudes import Amplitudes, compute_push_values, has_new_push
from vantra.coordinator.safety.stop_storage import StopStorage
from vantra.coordinator.safety.violation_onsets import ONSET_PREFIX, OnsetIndex, ViolationOnset, decode_onsets
from vantra.coordinator.safety.violation_reports import ReportCopies, SuspectPush, ViolationReport
from vantra.coordinator.tasks import RequestTasks
from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology
from vantra.leasing.rules import compute_push_end
from vantra.planning.sweeps.ledger import RoundUsage
from vantra.store.batching import Batcher
from vantra.store.codec import SkipCorruptRecord, StoredFormatError
from vantra.store.interface import Store, StoreError, StoreUnavailableError
from vantra.store.leases import LEASE_PREFIX, RECORD_CODEC, parse_round_id
from vantra.store.mirror import decode_optional
from vantra.store.rounds import RoundRepository, get_header_key

MAX_BATCH_REPORTS = 4096
# Event-loop time. A steady stream of reports then takes at most 50 batches a second.
BATCH_INTERVAL_SECONDS = 0.02


class _Query(NamedTuple):
    report: ViolationReport
    may_be_repeated: bool


class _Attribution(NamedTuple):
    onset: ViolationOnset | None
    causes: list[SuspectPush]
    # By experiment id: each suspect whose push values are unchanged. New ones end a reduction.
    senders: dict[str, Loop]


def _build_onset(report: ViolationReport, topology: Topology) -> ViolationOnset | None:
    """Two violations start at least two trials apart."""
    if (reporter := topology.loops.get(report.reporter)) is None:
        return None
    return ViolationOnset(reporter.id, report.since, reporter.get_trial_seconds(topology.settings))


def _get_deleted_push_end(suspect: SuspectPush, usage: RoundUsage | None) -> float:
    """Like `compute_push_end`, for a push of a deleted round. By default, it ended as planned."""
    if usage is None:
        return suspect.end
    if suspect.sender in usage.loops and not usage.loops[suspect.sender].pulse_count:
        return -math.inf
    return usage.voided_push_ends.get(suspect.experiment_id, suspect.end)


def _select_causes(
    report: ViolationReport, lease_ends: dict[str, float], usages: dict[int, RoundUsage | None]
) -> list[SuspectPush]:
    causes = {}
    for suspect in sorted(report.suspects, key=lambda suspect: suspect.amplitude):
        if (end := lease_ends.get(suspect.experiment_id)) is None:
            round_id = parse_round_id(suspect.experiment_id)
            end = _get_deleted_push_end(suspect, usages[round_id]) if round_id in usages else -math.inf
        if end >= max(suspect.start, report.since):
            causes[suspect.sender] = suspect
    return list(causes.values())


def _has_same_pushes(sender: Loop | None, suspect: SuspectPush) -> bool:
    return sender is not None and not has_new_push(
        compute_push_values(sender, suspect.amplitude), suspect.push_values
    )


class SuspectPushes:
    def __init__(
        self,
        store: Store,
        storage: StopStorage,
        peers: Peers,
        fleets: FleetRegistry,
        amplitudes: Amplitudes,
        tasks: RequestTasks,
        retry_seconds: float,
    ) -> None:
        self._store = store
        self._fleets = fleets
        self._amplitudes = amplitudes
        self._retry_seconds = retry_seconds
        self._copies = ReportCopies(storage, peers, tasks, self._repeat_reductions, retry_seconds)
        self._queries = Batcher(self._attribute_reports, MAX_BATCH_REPORTS, BATCH_INTERVAL_SECONDS)
        self._retry_lock = asyncio.Lock()
        self._recovery_count = 0  # The retries that have succeeded.

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._copies.run())
            group.create_task(self._queries.run())

    async def resume_reductions(self) -> None:
        self._copies.resume_files()

    async def read_possible_causes(self, report: ViolationReport) -> list[SuspectPush]:
        """Return one push of each sender that may be the cause: that with the largest amplitude."""
        if not report.suspects:
            return []
        return (await self._queries.submit_item(_Query(report, may_be_repeated=False))).causes

    async def reduce_amplitudes(self, report: ViolationReport) -> list[SuspectPush]:
        """Return the possible causes, once the store has their reductions."""
        with self._copies.retain_report(report):
            return await self._repeat_reductions(report)

    async def _repeat_reductions(self, report: ViolationReport) -> list[SuspectPush]:
        """During an outage, one report retries and the others wait for its success.

        There is no backoff, because grants resume as soon as the store accepts writes.
        """
        causes: list[SuspectPush] | None = None

        async def save_reductions() -> list[SuspectPush]:
            nonlocal causes
            # A later attempt could take the onset that an earlier one has saved for a repetition.
            query = _Query(report, may_be_repeated=causes is None)
            onset, new_causes, senders = await self._queries.submit_item(query)
            causes = new_causes if causes is None else causes
            for cause in causes:
                if sender := senders.get(cause.experiment_id):
                    others = tuple(x.sender for x in causes if x is not cause)
                    await self._amplitudes.record_violation(
                        sender, cause.amplitude, report.reporter, others, onset
                    )
            return causes

        while True:
            recovery_count = self._recovery_count
            with suppress(StoreError):
                return await save_reductions()
            async with self._retry_lock:
                while self._recovery_count == recovery_count:
                    await asyncio.sleep(self._retry_seconds)
                    with suppress(StoreError):
                        result = await save_reductions()
                        self._recovery_count += 1
                        return result

    async def _attribute_reports(self, queries: list[_Query]) -> list[_Attribution]:
        """The ledger replaces the deleted leases of a finished round, but not for a repeated report."""
        suspects = {x.experiment_id: x for query in queries for x in query.report.suspects}
        try:
            topology = (await self._fleets.load_current()).topology
        except StoredFormatError as error:  # The next read may reach a member with an intact copy.
            raise StoreUnavailableError(f"cannot read the fleet: {error}") from error
        lease_ends = await self._read_lease_ends(suspects)
        usages = await self._read_deleted_rounds({parse_round_id(x) for x in suspects if x not in lease_ends})
        onsets = await self._read_onsets({x.sender for x in suspects.values()}) if usages else {}
        senders = {
            name: topology.loops[x.sender]
            for name, x in suspects.items()
            if _has_same_pushes(topology.loops.get(x.sender), x)
        }
        attributions = []
        for report, may_be_repeated in queries:
            onset = _build_onset(report, topology)
            indexes = (onsets[x.sender] for x in report.suspects if may_be_repeated and onsets)
            is_repeated = onset is not None and any(index.has_onset(onset) for index in indexes)
            causes = _select_causes(report, lease_ends, {} if is_repeated else usages)
            attributions.append(_Attribution(onset, causes, senders))
        return attributions

    async def _read_lease_ends(self, suspects: dict[str, SuspectPush]) -> dict[str, float]:
        """Return `compute_push_end` of each lease. The push of a corrupt one may still be in force."""
        entries = await self._store.get_many([LEASE_PREFIX + name for name in suspects])
        ends = {}
        for name, entry in zip(suspects, entries, strict=True):
            if entry:
                record = decode_optional(entry, RECORD_CODEC.decode)
                ends[name] = compute_push_end(record.lease) if record else math.inf
        return ends

    async def _read_deleted_rounds(self, round_ids: Iterable[int]) -> dict[int, RoundUsage | None]:
        """Return the ledger's entry of each of the rounds that is finished and has no leases left."""
        usages: dict[int, RoundUsage | None] = {}
        for round_id in sorted(round_ids):
            is_finished = await self._store.get(get_header_key(round_id)) is None
            if (
                is_finished
                and not (await self._store.get_range(f"{LEASE_PREFIX}{round_id}-", limit=1)).entries
            ):
                usages[round_id] = None
                with SkipCorruptRecord(f"the ledger entry of round {round_id}"):
                    usages[round_id] = await RoundRepository(self._store).load_usage(round_id)
        return usages

    async def _read_onsets(self, sender_ids: set[str]) -> dict[str, OnsetIndex]:
        sorted_ids = sorted(sender_ids)
        entries = await self._store.get_many([ONSET_PREFIX + x for x in sorted_ids])
        return dict(zip(sorted_ids, map(decode_onsets, entries), strict=True))
