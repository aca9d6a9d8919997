"""Which loops have confirmed a stop: each process has answered, and no lease of the loop may be open."""

import asyncio
import itertools
import math
from collections import OrderedDict
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial

from vantra.coordinator.membership.election import Election
from vantra.coordinator.membership.presence import Presence, compute_process_id
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.safety.local_stops import LocalStops
from vantra.coordinator.safety.quarantines import Quarantines
from vantra.coordinator.safety.stop_records import NAMES_CODEC, StopRepository
from vantra.coordinator.safety.stop_storage import StopStorage
from vantra.coordinator.tasks import retry_store_errors
from vantra.fleet.topology import Topology
from vantra.leasing.rules import QUARANTINE_DELAY_LEASES
from vantra.store.codec import StoredFormatError
from vantra.store.interface import StoreError
from vantra.store.leases import SENDER_LOCK_PREFIX

_SUFFIX = ".confirmed"
MAX_LIST_NAMES = 8000  # Of up to 142 bytes each, within one transaction.
_UNKNOWN_PROCESS_ID = -1


class LeaseHolders:
    """The processes that may hold a lease, as far as a node knows without reading the store."""

    def __init__(
        self,
        presence: Presence,
        election: Election,
        clock: ServiceClock,
        get_topology: Callable[[], Topology | None],
    ) -> None:
        self._presence = presence
        self._election = election
        self._clock = clock
        self._get_topology = get_topology
        self._departed_ids: dict[str, tuple[int, ...]] = {}  # By loop id.
        # Local times by loop id and process id, the earliest first. Each counts as at least `_postponed_at`.
        self._departure_times: OrderedDict[tuple[str, int], float] = OrderedDict()
        self._postponed_at = -math.inf
        presence.process_listeners.append(self._apply_processes)

    def list_process_ids(self, loop_id: str) -> frozenset[int]:
        return self._presence.list_process_ids(loop_id).union(self._departed_ids.get(loop_id, ()))

    def add_unknown_holders(self, loop_ids: Iterable[str]) -> None:
        """Record the leases that were granted before this worker started."""
        for loop_id in loop_ids:
            self._record_departure(loop_id, _UNKNOWN_PROCESS_ID)

    def forget_departures(self) -> None:
        """Forget the processes whose leases are closed or quarantined. Call it after a read of the store."""
        topology, now = self._get_topology(), self._clock.local_clock.get_time()
        horizon = now - QUARANTINE_DELAY_LEASES * topology.settings.lease_seconds if topology else -math.inf
        while self._departure_times:
            key, time = next(iter(self._departure_times.items()))
            if max(time, self._postponed_at) > horizon:
                break
            self._remove_departure(*key)
        if not (self._election.can_publish and self._clock.is_synchronized):
            self.postpone_departures()

    def postpone_departures(self) -> None:
        """Call it after a failed read: no lease is known to be quarantined while the store is unreachable."""
        self._postponed_at = self._clock.local_clock.get_time()

    def _record_departure(self, loop_id: str, process_id: int) -> None:
        self._remove_departure(loop_id, process_id)
        self._departure_times[loop_id, process_id] = self._clock.local_clock.get_time()
        self._departed_ids[loop_id] = (*self._departed_ids.get(loop_id, ()), process_id)

    def _remove_departure(self, loop_id: str, process_id: int) -> None:
        if self._departure_times.pop((loop_id, process_id), None) is None:
            return
        if other_ids := tuple(x for x in self._departed_ids.pop(loop_id) if x != process_id):
            self._departed_ids[loop_id] = other_ids

    def _apply_processes(self, loop_id: str, old_ids: tuple[int, ...], process_ids: tuple[int, ...]) -> None:
        for process_id in old_ids:
            if process_id not in process_ids:
                self._record_departure(loop_id, process_id)
        if loop_id in self._departed_ids:
            for process_id in process_ids:  # Its next departure is recorded again.
                self._remove_departure(loop_id, process_id)


class StopConfirmations:
    """A confirmation is named by a loop id, or by a loop id and a process id."""

    def __init__(
        self,
        repository: StopRepository,
        storage: StopStorage,
        local_stops: LocalStops,
        presence: Presence,
        holders: LeaseHolders,
        quarantines: Quarantines,
        worker_id: str,
        retry_seconds: float,
    ) -> None:
        self._repository = repository
        self._storage = storage
        self._local_stops = local_stops
        self._presence = presence
        self._holders = holders
        self._quarantines = quarantines
        self._worker_id = worker_id
        self._retry_seconds = retry_seconds
        self._names: dict[str, set[str]] = {}  # Of this worker's sessions, by stop id.
        self._has_new_names = asyncio.Event()
        self._unsaved_names: dict[str, dict[str, None]] = {}  # Those that the store lacks, by stop id.
        self._has_unsaved_names = asyncio.Event()

    async def load_holders(self) -> None:
        read_senders = partial(self._repository.read_names, SENDER_LOCK_PREFIX)
        self._holders.add_unknown_holders(await retry_store_errors(read_senders, self._retry_seconds))

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._save_names())
            while True:
                await self._has_new_names.wait()
                self._has_new_names.clear()
                for stop_id in dict.fromkeys(copy.stop.id for copy in self._local_stops.copies.values()):
                    value = NAMES_CODEC.encode(sorted(self._names.get(stop_id, ())))
                    with suppress(OSError):  # The loops then stay listed as unconfirmed.
                        await self._storage.save_value(f"{stop_id}.{self._worker_id}{_SUFFIX}", value)
                await asyncio.sleep(self._retry_seconds)

    async def _save_names(self) -> None:
        """The confirmations that arrive during one write share the next, and its key."""
        for list_index in itertools.count():
            while not self._unsaved_names:
                self._has_unsaved_names.clear()
                await self._has_unsaved_names.wait()
            stop_id = next(iter(self._unsaved_names))
            unsaved = self._unsaved_names.pop(stop_id)
            names = list(itertools.islice(unsaved, MAX_LIST_NAMES))
            try:
                await self._repository.save_confirmations(stop_id, f"{self._worker_id}.{list_index}", names)
                unsaved = dict.fromkeys(itertools.islice(unsaved, MAX_LIST_NAMES, None))
            except StoreError:
                await asyncio.sleep(self._retry_seconds)
            if unsaved and stop_id in self._names:
                self._unsaved_names.setdefault(stop_id, {}).update(unsaved)

    def record_confirmation(self, stop_id: str, loop_id: str, incarnation: str) -> None:
        for name in (loop_id, f"{loop_id}:{compute_process_id(incarnation)}"):
            self._names.setdefault(stop_id, set()).add(name)
            self._unsaved_names.setdefault(stop_id, {})[name] = None
        self._has_unsaved_names.set()
        self._has_new_names.set()

    def forget_stop(self, stop_id: str) -> None:
        self._names.pop(stop_id, None)
        self._unsaved_names.pop(stop_id, None)

    def delete_files(self, stop_id: str) -> None:
        for name in self._load_files(stop_id):
            self._local_stops.delete_file(name)

    async def read_confirmed_loops(self, stop_id: str) -> set[str]:
        # A replacement process cannot confirm for a predecessor whose lease is still open. No lease is
        # granted during the stop, so the order of the reads does not matter.
        names, senders = await asyncio.gather(
            self._repository.read_confirmations(stop_id), self._repository.read_names(SENDER_LOCK_PREFIX)
        )
        return self._select_loops(names, self._presence.list_process_ids) - senders

    def list_confirmed_loops(self, stop_id: str) -> set[str]:
        """Return what this node knows without the store."""
        names = set(self._names.get(stop_id, ()))
        for value in self._load_files(stop_id).values():
            with suppress(StoredFormatError):
                names.update(NAMES_CODEC.decode(value))
        return self._select_loops(names, self._holders.list_process_ids)

    def _load_files(self, stop_id: str) -> dict[str, bytes]:
        values = self._local_stops.load_values()
        return {x: values[x] for x in values if x.startswith(f"{stop_id}.") and x.endswith(_SUFFIX)}

    def _select_loops(self, names: set[str], list_process_ids: Callable[[str], frozenset[int]]) -> set[str]:
        return {
            name
            for name in names
            if all(f"{name}:{x}" in names for x in list_process_ids(name))
            and not self._quarantines.list_sender_leases(name)
        }
