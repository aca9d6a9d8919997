"""What a full store cannot carry to the other workers: second processes, and expired leases."""

import asyncio
from contextlib import suppress
from urllib.parse import quote, unquote

from vantra.coordinator.membership.election import Election
from vantra.coordinator.membership.loop_faults import LoopFaults
from vantra.coordinator.membership.presence import Presence
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.replication.peers import PeerMethod, Peers
from vantra.coordinator.safety.quarantines import Quarantines
from vantra.coordinator.safety.stop_storage import StopStorage
from vantra.coordinator.timing import CoordinatorTiming
from vantra.fleet.validation import is_valid_identifier
from vantra.store.interface import Store, StoreError
from vantra.store.leases import LeaseRepository

HEARTBEATS_PER_REPORT = 4
REPORT_LIFETIME_INTERVALS = 3  # A report lasts through two lost repetitions.
MAX_REPORTED_LOOP_COUNT = 20  # As many as a status lists.
_SUFFIX = ".duplicate"
_REPORT_DUPLICATES = PeerMethod("report_duplicates", list[str], bool, timeout_factor=0.5)


def _format_file_name(loop_id: str) -> str:
    return quote(loop_id, safe="") + _SUFFIX


class FullStoreReports:
    """A peer's report reaches one worker of a node. That worker shows it to the others as empty files."""

    def __init__(
        self,
        store: Store,
        storage: StopStorage,
        peers: Peers,
        election: Election,
        presence: Presence,
        faults: LoopFaults,
        quarantines: Quarantines,
        clock: ServiceClock,
        timing: CoordinatorTiming,
    ) -> None:
        self._repository = LeaseRepository(store)
        self._storage = storage
        self._peers = peers
        self._election = election
        self._presence = presence
        self._faults = faults
        self._quarantines = quarantines
        self._clock = clock
        self._interval_seconds = HEARTBEATS_PER_REPORT * timing.heartbeat_seconds
        self._expiry_times: dict[str, float] = {}  # By loop id, in event-loop time.
        self._is_due = asyncio.Event()
        election.add_listener(self._is_due.set)
        peers.register_handler(_REPORT_DUPLICATES, self._accept_report)

    async def run(self) -> None:
        with suppress(OSError):  # Those of a previous worker. The next report repeats a current one.
            for loop_id in self._load_loop_ids():
                self._storage.delete_value(_format_file_name(loop_id))
        while True:
            self._is_due.clear()
            self._update_duplicates()
            if self._election.is_store_full:
                await self._report_duplicates()
                await self._read_expired_leases()
            elif self._election.has_quorum:
                self._quarantines.expired_records = []
            if self._election.is_store_full or self._expiry_times:
                await asyncio.sleep(self._interval_seconds)
            else:
                await self._is_due.wait()

    def _load_loop_ids(self) -> list[str]:
        return [
            unquote(name.removesuffix(_SUFFIX))
            for name in self._storage.load_values()
            if name.endswith(_SUFFIX)
        ]

    def _update_duplicates(self) -> None:
        now = asyncio.get_running_loop().time()
        expired_ids = [loop_id for loop_id, time in self._expiry_times.items() if time <= now]
        self._expiry_times = {loop_id: time for loop_id, time in self._expiry_times.items() if time > now}
        loop_ids = set(self._expiry_times)
        with suppress(OSError):
            for loop_id in expired_ids:
                self._storage.delete_value(_format_file_name(loop_id))
            loop_ids.update(self._load_loop_ids())
        self._faults.reported_duplicates = loop_ids if self._election.is_store_full else set()

    async def _report_duplicates(self) -> None:
        if loop_ids := sorted(self._presence.duplicated_loops)[:MAX_REPORTED_LOOP_COUNT]:
            await asyncio.gather(*(self._send_report(name, loop_ids) for name in self._peers.node_names))

    async def _send_report(self, node_name: str, loop_ids: list[str]) -> None:
        with suppress(StoreError):
            await self._peers.call_method(node_name, _REPORT_DUPLICATES, loop_ids)

    async def _accept_report(self, loop_ids: list[str]) -> bool:
        expiry_time = asyncio.get_running_loop().time() + REPORT_LIFETIME_INTERVALS * self._interval_seconds
        self._is_due.set()
        for loop_id in filter(is_valid_identifier, loop_ids[:MAX_REPORTED_LOOP_COUNT]):
            self._expiry_times[loop_id] = expiry_time
            with suppress(OSError):
                await self._storage.save_value(_format_file_name(loop_id), b"")
        return True

    async def _read_expired_leases(self) -> None:
        with suppress(StoreError):
            records = await self._repository.read_records(await self._repository.list_open_experiment_ids())
            now = self._clock.get_time()
            self._quarantines.expired_records = [x for x in records if x.lease.expires_at <= now]
