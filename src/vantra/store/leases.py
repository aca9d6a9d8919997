"""Stored leases. Each transition is one compare-and-swap transaction.

lease/<experiment id>      the record
lock/resource/<lock>       the experiment id, while its lease is open
lock/sender/<loop id>      the same, so that a loop's open lease can be found
incident/<experiment id>   a copy of each quarantined or voided record, mirrored by every node
incident/version           rewritten with each incident, so that a mirror can prove that it is current
incident/restore           empty; present from a restore until an operator confirms it
"""

import re
from collections.abc import Collection, Sequence

import msgspec
from msgspec.structs import replace

from vantra.leasing.rules import is_open
from vantra.protocol.records import Lease, LeaseState
from vantra.protocol.rounds import Experiment
from vantra.store.codec import Codec
from vantra.store.interface import MAX_TRANSACTION_OPERATIONS, Compare, Delete, Entry, Put, Store
from vantra.store.mirror import load_prefix

LEASE_PREFIX = "lease/"
LOCK_PREFIX = "lock/"
RESOURCE_LOCK_PREFIX = LOCK_PREFIX + "resource/"
SENDER_LOCK_PREFIX = LOCK_PREFIX + "sender/"
INCIDENT_PREFIX = "incident/"
INCIDENT_VERSION_KEY = INCIDENT_PREFIX + "version"
UNCONFIRMED_RESTORE_KEY = INCIDENT_PREFIX + "restore"
MAX_INCIDENT_BATCH_SIZE = (MAX_TRANSACTION_OPERATIONS - 1) // 2
MAX_LEASE_LOCK_COUNT = MAX_TRANSACTION_OPERATIONS - 8  # The rest is for its record, incident and audit.
# A restore gives each sender a quarantined lease in this round. These leases own no lock keys.
RESTORE_ROUND_ID = 0

_EXPERIMENT_ID = re.compile(r"([1-9][0-9]{0,17})-[0-9]{1,9}")


class LeaseRecord(msgspec.Struct, frozen=True, array_like=True):
    lease: Lease
    probe_indices: tuple[int, ...] = ()
    amplitude: float = 1.0
    # As stored by a grant, `lease.token` is only the epoch's offset; readers add the revision.
    is_token_relative: bool = False
    revision: int = 0  # Set by readers.
    push_values: tuple[dict[str, float], ...] = ()  # Those of the experiment.


RECORD_CODEC = Codec(LeaseRecord)


def parse_round_id(experiment_id: str) -> int:
    match = _EXPERIMENT_ID.fullmatch(experiment_id)
    if match is None:
        raise ValueError(f"experiment_id must be '<round id>-<index>', got {experiment_id[:80]!r}")
    return int(match[1])


def format_restore_id(loop_id: str) -> str:
    return f"{RESTORE_ROUND_ID}-{loop_id}"


def is_restore_lease(lease: Lease) -> bool:
    return lease.experiment_id == format_restore_id(lease.sender)


def _attach_revision(record: LeaseRecord, revision: int) -> LeaseRecord:
    lease = record.lease
    if record.is_token_relative:
        lease = replace(lease, token=lease.token + revision)
    return LeaseRecord(lease, record.probe_indices, record.amplitude, False, revision, record.push_values)


def _decode_entry(entry: Entry) -> LeaseRecord:
    return _attach_revision(RECORD_CODEC.decode(entry.value), entry.revision)


class LeaseRepository:
    def __init__(self, store: Store) -> None:
        self._store = store

    async def read_record(self, experiment_id: str) -> LeaseRecord | None:
        entry = await self._store.get(LEASE_PREFIX + experiment_id)
        return _decode_entry(entry) if entry else None

    async def read_records(self, experiment_ids: Sequence[str]) -> list[LeaseRecord]:
        """Return the records that exist."""
        if not experiment_ids:
            return []
        entries = await self._store.get_many([LEASE_PREFIX + name for name in experiment_ids])
        return [_decode_entry(entry) for entry in entries if entry]

    async def read_open_record(self, sender: str) -> LeaseRecord | None:
        lock = await self._store.get(SENDER_LOCK_PREFIX + sender)
        record = await self.read_record(lock.value.decode()) if lock else None
        return record if record and is_open(record.lease) else None

    async def read_open_leases(self, senders: Collection[str]) -> list[Lease]:
        locks = await self._store.get_many([SENDER_LOCK_PREFIX + x for x in senders]) if senders else []
        records = await self.read_records([lock.value.decode() for lock in locks if lock])
        return [record.lease for record in records if is_open(record.lease)]

    async def list_open_experiment_ids(self) -> list[str]:
        page = await load_prefix(self._store, SENDER_LOCK_PREFIX)
        return [entry.value.decode() for entry in page.entries]

    async def list_round_leases(self, round_id: int) -> list[Lease]:
        page = await load_prefix(self._store, f"{LEASE_PREFIX}{round_id}-")
        return [_decode_entry(entry).lease for entry in page.entries]

    async def create_lease(
        self, lease: Lease, experiment: Experiment, token_offset: int, fences: Sequence[Compare]
    ) -> LeaseRecord | None:
        """Take all locks at once. Return None if one is taken, a record exists or a fence is false."""
        probe_indices = tuple(sorted({pulse.probe_index for pulse in experiment.pulses}))
        record = LeaseRecord(
            replace(lease, token=token_offset),
            probe_indices,
            experiment.amplitude,
            True,
            0,
            experiment.push_values,
        )
        puts = [Put(key, lease.experiment_id.encode()) for key in _list_lock_keys(lease)]
        puts.append(Put(LEASE_PREFIX + lease.experiment_id, RECORD_CODEC.encode(record)))
        revision = await self._store.commit([*fences, *(Compare(put.key, 0) for put in puts)], puts)
        return None if revision is None else _attach_revision(record, revision)

    async def create_tombstones(self, tombstones: Sequence[Lease]) -> bool:
        """Return False if one of the experiments has a record; the caller then reads again."""
        puts = [
            Put(LEASE_PREFIX + lease.experiment_id, RECORD_CODEC.encode(LeaseRecord(lease)))
            for lease in tombstones
        ]
        for start in range(0, len(puts), MAX_TRANSACTION_OPERATIONS):
            batch = puts[start : start + MAX_TRANSACTION_OPERATIONS]
            if await self._store.commit([Compare(put.key, 0) for put in batch], batch) is None:
                return False
        return True

    async def replace_lease(
        self,
        record: LeaseRecord,
        lease: Lease,
        extra_puts: Sequence[Put] = (),
        compares: Sequence[Compare] = (),
    ) -> LeaseRecord | None:
        """Replace the lease of `record`. Return None if it has changed since it was read."""
        key = LEASE_PREFIX + lease.experiment_id
        new_record = LeaseRecord(
            lease, record.probe_indices, record.amplitude, push_values=record.push_values
        )
        value = RECORD_CODEC.encode(new_record)
        operations: list[Put | Delete] = [Put(key, value), *extra_puts]
        if is_open(record.lease) and not is_open(lease) and not is_restore_lease(lease):
            operations += map(Delete, _list_lock_keys(lease))
        if lease.state in (LeaseState.QUARANTINED, LeaseState.VOIDED):
            operations += (Put(INCIDENT_PREFIX + lease.experiment_id, value), Put(INCIDENT_VERSION_KEY, b""))
        revision = await self._store.commit([Compare(key, record.revision), *compares], operations)
        return None if revision is None else _attach_revision(new_record, revision)

    async def add_locks(self, experiment_id: str, locks: Collection[str]) -> list[str] | None:
        """Give an open lease the free ones of `locks`, and return the experiments that own the others.

        Return None if the lease or a lock has changed meanwhile.
        """
        if not (record := await self.read_record(experiment_id)) or not is_open(record.lease):
            return []
        owners = await self._store.get_many([RESOURCE_LOCK_PREFIX + lock for lock in locks])
        free_locks = [lock for lock, owner in zip(locks, owners, strict=True) if owner is None]
        # Its release deletes all of its locks in one transaction.
        if free_locks := free_locks[: MAX_LEASE_LOCK_COUNT - len(record.lease.locks)]:
            puts = [Put(RESOURCE_LOCK_PREFIX + lock, experiment_id.encode()) for lock in free_locks]
            lease = replace(record.lease, locks=(*record.lease.locks, *free_locks))
            if not await self.replace_lease(record, lease, puts, [Compare(put.key, 0) for put in puts]):
                return None
        return [owner.value.decode() for owner in owners if owner and owner.value != experiment_id.encode()]

    async def save_restore_records(self, records: Sequence[LeaseRecord]) -> bool:
        """Save up to `MAX_INCIDENT_BATCH_SIZE` records. Return False if a `revision` is outdated."""
        compares = [Compare(LEASE_PREFIX + x.lease.experiment_id, x.revision) for x in records]
        puts = [
            Put(prefix + record.lease.experiment_id, RECORD_CODEC.encode(replace(record, revision=0)))
            for record in records
            for prefix in (LEASE_PREFIX, INCIDENT_PREFIX)
        ]
        return not puts or bool(await self._store.commit(compares, [*puts, Put(INCIDENT_VERSION_KEY, b"")]))


def _list_lock_keys(lease: Lease) -> list[str]:
    return [SENDER_LOCK_PREFIX + lease.sender, *(RESOURCE_LOCK_PREFIX + lock for lock in lease.locks)]
