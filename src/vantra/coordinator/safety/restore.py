"""Prepares a store that was loaded from a backup."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from vantra.coordinator.membership import election
from vantra.coordinator.safety.incarnations import load_process_ids
from vantra.fleet.model import Fleet
from vantra.fleet.topology import Topology
from vantra.leasing.rules import expire_lease, is_open
from vantra.leasing.tokens import Epoch, create_epoch
from vantra.planning.sweeps.ledger import LoopUsage, RoundUsage
from vantra.protocol.records import Lease, LeaseState, VoidReason
from vantra.store.fleets import FleetRepository
from vantra.store.interface import MAX_TRANSACTION_OPERATIONS, Delete, Put, Store
from vantra.store.leases import (
    INCIDENT_PREFIX,
    LEASE_PREFIX,
    LOCK_PREFIX,
    MAX_INCIDENT_BATCH_SIZE,
    RECORD_CODEC,
    RESTORE_ROUND_ID,
    UNCONFIRMED_RESTORE_KEY,
    LeaseRecord,
    LeaseRepository,
    format_restore_id,
)
from vantra.store.mirror import decode_optional, load_prefix, load_readable
from vantra.store.rounds import RoundRepository


async def start_new_epoch(store: Store, unix_time: float) -> Epoch:
    """Start a token epoch with every sender quarantined. No lease is granted until an operator confirms it.

    A lease that was open in the backup also stays quarantined, because only its own holder can prove it.
    No coordinator may run until this returns. If it is interrupted, it must be called again.
    Raises `ValueError` if `unix_time` is earlier than the backup.
    """
    page = await store.get_range(election.STATE_PREFIX)
    state = {entry.key: entry for entry in page.entries}
    # Without one of these records, the wall clock and the senders' own highest tokens order the epochs.
    record = decode_optional(state.get(election.TIME_KEY), election.TIME_CODEC.decode)
    previous = decode_optional(state.get(election.EPOCH_KEY), election.EPOCH_CODEC.decode)
    highest_token, service_time = -1, unix_time
    operations: list[Put | Delete] = [] if record else [Delete(election.TIME_KEY)]
    if record:
        if previous:
            highest_token = max(previous.id, previous.token_offset + record.store_revision)
        service_time = max(service_time, record.service_time)
        record = replace(record, leader="", receipts={}, store_revision=page.revision)
        operations.append(Put(election.TIME_KEY, election.TIME_CODEC.encode(record)))
    epoch = create_epoch(unix_time, page.revision, highest_token)
    operations.append(Put(election.EPOCH_KEY, election.EPOCH_CODEC.encode(epoch)))
    prefixes = (election.NODE_PREFIX, election.PRESENCE_PREFIX)
    await store.commit([], [*operations, *(Delete(prefix, is_prefix=True) for prefix in prefixes)])
    await _quarantine_open_leases(store, epoch)
    await store.commit([], [Put(UNCONFIRMED_RESTORE_KEY, b"")])

    fleets = FleetRepository(store)
    head, _ = await fleets.load_head()
    topology = Topology((await fleets.load_version(head.version)).fleet if head.version else Fleet((), ()))
    template = build_restore_lease(epoch.id, unix_time, max(highest_token, 0))
    await quarantine_senders(store, topology, template, await load_process_ids(store))
    await _exhaust_daily_pushes(store, topology, service_time)
    return epoch


async def _exhaust_daily_pushes(store: Store, topology: Topology, service_time: float) -> None:
    """The ledger lacks the pulses after the backup, and an agent may lose its own count at any time.

    The entry's time also binds the loops that get a daily limit, or a higher one, from a later fleet version.
    """
    loops = {
        loop.id: LoopUsage(service_time, 0.0, loop.max_pushes_per_day)
        for loop in topology.loops.values()
        if loop.max_pushes_per_day
    }
    await RoundRepository(store).finish_round(RoundUsage(RESTORE_ROUND_ID, 0, service_time, loops=loops))


async def _quarantine_open_leases(store: Store, epoch: Epoch) -> None:
    """Expire each open lease, and delete the records of all others.

    A corrupt one is deleted with its locks, because the restore quarantines its sender anyway.
    """
    repository = LeaseRepository(store)
    records = await load_readable(store, LEASE_PREFIX, RECORD_CODEC.decode)
    open_ids = {name for name, record in records.items() if is_open(record.lease)}
    owners = {name.encode() for name in open_ids}
    locks = (await load_prefix(store, LOCK_PREFIX)).entries
    await _commit_in_batches(store, [Delete(lock.key) for lock in locks if lock.value not in owners])
    for prefix in (LEASE_PREFIX, INCIDENT_PREFIX):
        keys = [entry.key for entry in (await load_prefix(store, prefix)).entries]
        await _commit_in_batches(
            store, [Delete(key) for key in keys if key.removeprefix(prefix) not in open_ids]
        )
    for record in await repository.read_records(sorted(open_ids)):
        # A backup has no revisions, so a token may be unknown. A fence at `epoch.id` refuses each old one.
        await repository.replace_lease(
            record, replace(expire_lease(record.lease), token=epoch.id, proven_process_ids=())
        )


async def _commit_in_batches(store: Store, operations: Sequence[Put | Delete]) -> None:
    for start in range(0, len(operations), MAX_TRANSACTION_OPERATIONS):
        await store.commit([], operations[start : start + MAX_TRANSACTION_OPERATIONS])


async def quarantine_senders(
    store: Store, topology: Topology, template: Lease | None, process_ids: Mapping[str, tuple[int, ...]]
) -> None:
    """Extend the restore's open quarantines to their loops' locks in `topology`.

    With `template`, each sender that has had none gets one.
    """
    repository = LeaseRepository(store)
    senders = [loop for loop in topology.loops.values() if loop.parameters]
    for start in range(0, len(senders), MAX_INCIDENT_BATCH_SIZE):
        loops = {format_restore_id(x.id): x for x in senders[start : start + MAX_INCIDENT_BATCH_SIZE]}
        while True:
            records = {x.lease.experiment_id: x for x in await repository.read_records(list(loops))}
            changes = []
            for name, loop in loops.items():
                locks, record = topology.list_locks(loop.id), records.get(name)
                if record is None and template:
                    lease = replace(
                        template,
                        experiment_id=name,
                        sender=loop.id,
                        locks=tuple(locks),
                        backup_process_ids=process_ids.get(loop.id, ()),
                    )
                    changes.append(LeaseRecord(lease, tuple(range(loop.probe_count))))
                elif record and is_open(record.lease) and not set(locks) <= set(record.lease.locks):
                    lease = replace(record.lease, locks=tuple(sorted({*locks, *record.lease.locks})))
                    changes.append(replace(record, lease=lease))
            if await repository.save_restore_records(changes):
                break


def build_restore_lease(epoch_id: int, since: float, backup_token: int) -> Lease:
    """Return the `template` of `quarantine_senders`."""
    return Lease(
        "",
        "",
        LeaseState.QUARANTINED,
        token=epoch_id,
        expires_at=since,
        void_reason=VoidReason.RESTORED,
        backup_token=backup_token,
    )
