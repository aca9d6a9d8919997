"""Which process plans which partitions, and what each reports to the leader and to the other owners."""

from collections.abc import Mapping, Sequence

import msgspec

from vantra.experiment.demand import LagReport
from vantra.planning.sweeps.component_progress import ComponentProgress
from vantra.planning.sweeps.partitions import UNASSIGNED
from vantra.store.chunks import list_chunked_deletes, resolve_chunked, save_chunked
from vantra.store.codec import Codec, SkipCorruptRecord
from vantra.store.interface import MAX_TRANSACTION_OPERATIONS, Compare, Delete, Put, Store
from vantra.store.mirror import decode_optional, load_prefix
from vantra.store.sweeps import CREDIT_KEY, OWNER_PREFIX, OWNER_STATUS_PREFIX, require_commit

_OPERATIONS_PER_OWNER = 3


class OwnerRecord(msgspec.Struct, frozen=True):
    """Only the leader writes it. Every write of the owner compares its revision."""

    numbers: tuple[int, ...]  # Of its partitions.
    control_revision: int  # It may plan only under this revision of the sweep's control record.
    cut_checksum: int  # Of the assignment of resources to which `numbers` refer.
    number_count: int  # Of all owners.
    unix_offset: float  # The leader's, so that one wall clock decides when a blackout is.
    generation: int  # A new one makes the owner check its finished partitions again.
    # A change of these two alone causes no write.
    fleet_version: int = 0  # It plans for no earlier version.
    owner_index: int = 0

    @property
    def own_count(self) -> int:
        return sum(x != UNASSIGNED for x in self.numbers)

    def has_same_work(self, other: "OwnerRecord") -> bool:
        return msgspec.structs.astuple(self)[:-2] == msgspec.structs.astuple(other)[:-2]


class BorderRequest(msgspec.Struct, frozen=True, array_like=True):
    """An unfinished partition's entry in `Reservations`."""

    ticket: int | None
    needed_locks: tuple[str, ...]
    incomplete_round_count: int


class OwnerStatus(msgspec.Struct, frozen=True):
    """No promise depends on it, so it may lag."""

    record_revision: int = 0  # Of the `OwnerRecord` on which the owner acts.
    number_count: int = 0  # Of the partitions that `requests` covers.
    fleet_version: int = 0  # The earliest for which it may yet save a round.
    is_finished: bool = False  # None of its partitions has an open pair.
    progress: ComponentProgress = msgspec.field(default_factory=ComponentProgress)
    requests: dict[str, BorderRequest] = {}  # By partition id.
    lag_totals: dict[str, LagReport] = {}  # By resource kind.


class FalseAlarmCredit(msgspec.Struct, frozen=True):
    """The leader's sum over all receivers. See `false_alarm_pool`."""

    sweep_id: int
    credit: float


OWNER_CODEC = Codec(OwnerRecord)
_STATUS_CODEC = Codec(OwnerStatus)
_CREDIT_CODEC = Codec(FalseAlarmCredit)


class OwnerRepository:
    """Each write raises `StaleStateError` if a compare is false."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def load_records(self) -> dict[str, tuple[OwnerRecord | None, int]]:
        """Return each record and its revision by process id. A corrupt record is None."""
        return {
            x.key.removeprefix(OWNER_PREFIX): (decode_optional(x, OWNER_CODEC.decode), x.revision)
            for x in (await load_prefix(self._store, OWNER_PREFIX)).entries
        }

    async def save_records(
        self, records: Mapping[str, OwnerRecord | None], compares: Sequence[Compare]
    ) -> None:
        """None deletes a record and its status, before any put."""
        process_ids = sorted(records, key=lambda x: records[x] is not None)
        batch_size = MAX_TRANSACTION_OPERATIONS // _OPERATIONS_PER_OWNER
        for start in range(0, len(process_ids), batch_size):
            batch, writes = process_ids[start : start + batch_size], list[Put | Delete]()
            for process_id in batch:
                if record := records[process_id]:
                    writes.append(Put(OWNER_PREFIX + process_id, OWNER_CODEC.encode(record)))
                else:
                    writes.append(Delete(OWNER_PREFIX + process_id))
                    writes += list_chunked_deletes(OWNER_STATUS_PREFIX + process_id)
            require_commit(await self._store.commit(compares, writes))

    async def save_status(self, process_id: str, status: OwnerStatus, compares: Sequence[Compare]) -> int:
        data = _STATUS_CODEC.encode(status)
        return require_commit(
            await save_chunked(self._store, OWNER_STATUS_PREFIX + process_id, data, compares)
        )

    async def resolve_status(self, key: str, value: bytes, revision: int) -> OwnerStatus:
        """A corrupt status acknowledges no record, so the leader replaces its owner."""
        with SkipCorruptRecord(key):
            return _STATUS_CODEC.decode(await resolve_chunked(self._store, key, value, revision))
        return OwnerStatus()

    async def list_fleet_versions(self) -> list[int]:
        """Return, for each owner, the earliest fleet version for which it may yet save a round."""
        versions = []
        for process_id, (record, revision) in (await self.load_records()).items():
            entry = await self._store.get(OWNER_STATUS_PREFIX + process_id)
            status = entry and await self.resolve_status(entry.key, entry.value, entry.revision)
            if record:
                is_current = status and status.record_revision == revision
                versions.append(
                    max(record.fleet_version, status.fleet_version if status and is_current else 0)
                )
        return versions

    async def save_credit(self, credit: FalseAlarmCredit, compares: Sequence[Compare]) -> None:
        require_commit(await self._store.commit(compares, [Put(CREDIT_KEY, _CREDIT_CODEC.encode(credit))]))

    async def load_credit(self, sweep_id: int) -> float:
        record = decode_optional(await self._store.get(CREDIT_KEY), _CREDIT_CODEC.decode)
        return record.credit if record and record.sweep_id == sweep_id else 0.0
