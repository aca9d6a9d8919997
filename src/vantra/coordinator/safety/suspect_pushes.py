"""Reduces each sender whose push may have caused a violation, also across an outage of the store."""

import asyncio
import logging
import math
import zlib
from contextlib import suppress

import msgspec

from vantra.coordinator.fleet_registry import FleetRegistry
from vantra.coordinator.replication.peers import PeerMethod, Peers
from vantra.coordinator.safety.amplitudes import Amplitudes, ViolationOnset, compute_push_values, has_new_push
from vantra.coordinator.safety.stop_storage import StopStorage
from vantra.coordinator.tasks import RequestTasks
from vantra.leasing.rules import compute_push_end
from vantra.store.codec import Codec, SkipCorruptRecord, StoredFormatError
from vantra.store.interface import Store, StoreError
from vantra.store.leases import LEASE_PREFIX, LeaseRepository, parse_round_id
from vantra.store.rounds import RoundRepository, get_header_key

logger = logging.getLogger(__name__)

_SUFFIX = ".violation"


class SuspectPush(msgspec.Struct, frozen=True):
    experiment_id: str
    sender: str
    amplitude: float
    push_values: tuple[dict[str, float], ...]  # Of each probe, at `amplitude`.
    start: float
    end: float  # As planned; it counts only if the lease's record is deleted.


class ViolationReport(msgspec.Struct, frozen=True):
    """Each of `suspects` may be the cause if its push was in force at some time from `since` on."""

    reporter: str
    since: float
    suspects: tuple[SuspectPush, ...]


_CODEC = Codec(ViolationReport)
_RECORD_VIOLATION = PeerMethod("record_violation", ViolationReport, bool, timeout_factor=1.0)


class SuspectPushes:
    """Until the store has its reductions, a report is on this node's disk and on those of its peers."""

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
        self._storage = storage
        self._peers = peers
        self._fleets = fleets
        self._amplitudes = amplitudes
        self._tasks = tasks
        self._retry_seconds = retry_seconds
        peers.register_handler(_RECORD_VIOLATION, self._accept_report)

    async def resume_reductions(self) -> None:
        """Continue what an earlier worker of this node has left."""
        for name, value in self._storage.load_values().items():
            if name.endswith(_SUFFIX):
                try:
                    await self._accept_report(_CODEC.decode(value))
                except StoredFormatError as error:
                    logger.error("Cannot read the guardrail violation in the file name=%r: %s", name, error)

    async def read_possible_causes(
        self, report: ViolationReport, *, requires_lease: bool = False
    ) -> list[SuspectPush]:
        """Return one push of each sender that may be the cause: that with the largest amplitude.

        Unless `requires_lease`, the ledger replaces the deleted leases of a finished round.
        """
        records = await LeaseRepository(self._store).read_records([x.experiment_id for x in report.suspects])
        leases, causes = {record.lease.experiment_id: record.lease for record in records}, {}
        for suspect in sorted(report.suspects, key=lambda suspect: suspect.amplitude):
            end = -math.inf
            if lease := leases.get(suspect.experiment_id):
                end = compute_push_end(lease)
            elif not requires_lease:
                end = await self._read_deleted_push_end(suspect)
            if end >= max(suspect.start, report.since):
                causes[suspect.sender] = suspect
        return list(causes.values())

    async def reduce_amplitudes(
        self, report: ViolationReport, *, informs_peers: bool = True
    ) -> list[SuspectPush]:
        """Return the possible causes. Unless the store answers at once, the peers get the report."""
        value = _CODEC.encode(report)
        name = f"{zlib.crc32(value):08x}{_SUFFIX}"
        async with asyncio.TaskGroup() as group:
            reduction = group.create_task(self._repeat_reductions(report))
            await asyncio.wait([reduction], timeout=self._retry_seconds)
            for node_name in self._peers.node_names if informs_peers and not reduction.done() else ():
                if node_name != self._peers.node_name:
                    group.create_task(self._send_report(node_name, report))
            while not reduction.done():
                with suppress(OSError):
                    await self._storage.save_value(name, value)
                    break
                await asyncio.wait([reduction], timeout=self._retry_seconds)
        with suppress(OSError):  # A repeated reduction changes nothing.
            self._storage.delete_value(name)
        return reduction.result()

    async def _is_round_deleted(self, experiment_id: str) -> bool:
        round_id = parse_round_id(experiment_id)
        is_finished = await self._store.get(get_header_key(round_id)) is None
        return (
            is_finished and not (await self._store.get_range(f"{LEASE_PREFIX}{round_id}-", limit=1)).entries
        )

    async def _read_deleted_push_end(self, suspect: SuspectPush) -> float:
        """Like `compute_push_end`, for a push without a lease record. By default, it ended as planned."""
        if not await self._is_round_deleted(suspect.experiment_id):
            return -math.inf
        round_id = parse_round_id(suspect.experiment_id)
        with SkipCorruptRecord(f"the ledger entry of round {round_id}"):
            if usage := await RoundRepository(self._store).load_usage(round_id):
                if suspect.sender in usage.loops and not usage.loops[suspect.sender].pulse_count:
                    return -math.inf
                return usage.voided_push_ends.get(suspect.experiment_id, suspect.end)
        return suspect.end

    async def _accept_report(self, report: ViolationReport) -> bool:
        async def reduce_amplitudes() -> None:
            await self.reduce_amplitudes(report, informs_peers=False)

        self._tasks.start_task(reduce_amplitudes())
        return True

    async def _send_report(self, node_name: str, report: ViolationReport) -> None:
        with suppress(StoreError):
            await self._peers.call_method(node_name, _RECORD_VIOLATION, report)

    async def _repeat_reductions(self, report: ViolationReport) -> list[SuspectPush]:
        """There is no backoff, because grants resume as soon as the store accepts writes."""
        causes = None
        while True:
            with suppress(StoreError):
                topology = (await self._fleets.load_current()).topology
                loops, onset = topology.loops, None
                if reporter := loops.get(report.reporter):  # Two violations start at least two trials apart.
                    onset = ViolationOnset(
                        reporter.id, report.since, reporter.get_trial_seconds(topology.settings)
                    )
                if causes is None:
                    sender_ids = sorted({x.sender for x in report.suspects})
                    is_repeated = bool(onset and await self._amplitudes.has_onset(sender_ids, onset))
                    causes = await self.read_possible_causes(report, requires_lease=is_repeated)
                for cause in causes:
                    sender, others = (
                        loops.get(cause.sender),
                        tuple(x.sender for x in causes if x is not cause),
                    )
                    # New push values end a reduction.
                    if sender and not has_new_push(
                        compute_push_values(sender, cause.amplitude), cause.push_values
                    ):
                        await self._amplitudes.record_violation(
                            sender, cause.amplitude, report.reporter, others, onset
                        )
                return causes
            await asyncio.sleep(self._retry_seconds)
