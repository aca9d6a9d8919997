"""The live map: each receiver's state, and the records derived from it in the same transaction.

Every save compares the revision that its caller loaded. Of two saves from one revision at most one
commits, also if the first timed out and lands late. So a caller reloads after any failure, finds the
round in `ReceiverState.last_round_id` if its save did commit, and never counts evidence twice.

The evidence is a bundle of items outside etcd. It is written before the compare-and-swap that names it.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress
from urllib.parse import quote

import msgspec
from msgspec.structs import replace

from vantra.protocol.verdicts import EvidenceTrace, ReceiverDemand, ReceiverState, Verdict
from vantra.store.chunks import (
    CHUNK_BYTES,
    compress_value,
    decompress_value,
    inline_chunks,
    resolve_chunked,
    resolve_compressed,
    save_compressed,
)
from vantra.store.codec import Codec, SkipCorruptRecord, StoredFormatError
from vantra.store.groups import (
    GroupedStore,
    Revisions,
    find_data_index,
    gather_results,
    list_data_stores,
    revoke_stale_fences,
    split_receivers,
)
from vantra.store.interface import (
    MAX_REQUEST_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Compare,
    Delete,
    Entry,
    Put,
    Store,
    StoreError,
)
from vantra.store.items import Bundle, BundleName, BundleStore, BundleWrite
from vantra.store.map_states import decode_map_state, decode_partial_state
from vantra.store.mirror import decode_optional, decode_readable
from vantra.store.pair_codes import compute_pair_codes
from vantra.store.receiver_recovery import recover_state
from vantra.store.receiver_states import (
    ABSENT_STATE,
    EncodedState,
    decode_state,
    encode_state,
    get_root_key,
)
from vantra.store.undo_log import KeyGroup, SnapshotReader
from vantra.store.verdict_parts import EMPTY_PARTS, PART_COUNT, VerdictParts, decode_part, verify_record

logger = logging.getLogger(__name__)

RECEIVER_PREFIX = "receiver/"
VERDICTS_PREFIX = "verdicts/"
DEMAND_PREFIX = "demand/"
COUPLING_PREFIX = "coupling/"
# Written with every change below `COUPLING_PREFIX`. A mirror that has its revision is current.
COUPLING_HEAD_KEY = f"{COUPLING_PREFIX}~head"

_STATUS_PREFIX = "status/"
_TRACE_PREFIX = "trace/"
_COUPLINGS_CODEC = Codec(list[Verdict])
_DEMAND_CODEC = Codec(ReceiverDemand)
_CODES_CODEC = Codec(dict[str, int])
_TRACE_CODEC = Codec(EvidenceTrace)
_MANIFEST_OPERATION_COUNT = 3
_KEY_BYTES = 300  # Upper bound for one operation.

Revision = int | Revisions  # Of one store, or by data group. 0 is the current one.


class VerdictOrderError(Exception):
    """A save would replace a pair's verdict with an older one."""


class SaveBase(msgspec.Struct, frozen=True):
    """What a save must know about the evidence that it replaces."""

    root_revision: int = 0
    root: bytes = b""
    bundle: Bundle | None = None


class StoredReceiver(msgspec.Struct, frozen=True):
    receiver: str
    state: ReceiverState | None
    revision: int  # 0 if `state` is None.
    base: SaveBase = SaveBase()
    encoded: EncodedState = ABSENT_STATE


class EncodedReceiver(msgspec.Struct, frozen=True):
    state: EncodedState
    revision: int
    base: SaveBase


class MapEntry(msgspec.Struct, frozen=True, gc=False):
    """A receiver's stored values at one revision."""

    record: Entry
    verdict_parts: VerdictParts

    @property
    def receiver(self) -> str:
        return self.record.key.removeprefix(RECEIVER_PREFIX)


class ReceiverWrite(msgspec.Struct, frozen=True, array_like=True):
    """The encoded values of one save, by key. None deletes the key."""

    receiver: str
    state: EncodedState  # Without `verdict_parts`, and without the items of the bundle that it replaces.
    records: dict[str, bytes | None]
    traces: dict[str, bytes | None]


def encode_couplings(couplings: list[Verdict]) -> bytes:
    return compress_value(_COUPLINGS_CODEC.encode(couplings))


def decode_couplings(value: bytes) -> list[Verdict]:
    return _COUPLINGS_CODEC.decode(decompress_value(value))


def encode_demand(demand: ReceiverDemand) -> bytes:
    return compress_value(_DEMAND_CODEC.encode(demand))


def decode_demand(value: bytes) -> ReceiverDemand:
    return _DEMAND_CODEC.decode(decompress_value(value))


def _decode_codes(value: bytes) -> dict[str, int]:
    return _CODES_CODEC.decode(decompress_value(value))


def check_verdict_order(old_verdicts: Sequence[Verdict], new_verdicts: Sequence[Verdict]) -> None:
    """Enforce P4: a pair's version strictly increases, and its token never decreases."""
    previous = {verdict.sender: verdict for verdict in old_verdicts}
    for new in new_verdicts:
        old = previous.get(new.sender, new)
        if old != new and (new.version <= old.version or new.token < old.token):
            raise VerdictOrderError(
                f"pair {new.sender!r} -> {new.receiver!r}: version {new.version} with token {new.token} "
                f"cannot replace version {old.version} with token {old.token}"
            )


def prepare_write(
    old_state: ReceiverState | None,
    state: ReceiverState,
    demand: ReceiverDemand | None,
    traces: Sequence[EvidenceTrace] = (),
    old: EncodedState = ABSENT_STATE,
) -> ReceiverWrite:
    """Encode `state`, and the derived records that differ from `old_state`, which is `old` decoded."""
    receiver, old_verdicts = state.receiver, old_state.verdicts if old_state else ()
    records = {DEMAND_PREFIX + receiver: encode_demand(demand) if demand else None}
    trace_records: dict[str, bytes | None] = {
        _get_trace_key(receiver, trace.sender): compress_value(_TRACE_CODEC.encode(trace)) for trace in traces
    }
    has_new_verdicts = old.is_recovered or old_verdicts != state.verdicts
    if has_new_verdicts:
        check_verdict_order(old_verdicts, state.verdicts)
        couplings = {verdict.sender: verdict for verdict in state.verdicts if verdict.coupled}
        old_couplings = {verdict.sender: verdict for verdict in old_verdicts if verdict.coupled}
        if old.is_recovered or couplings != old_couplings:
            value = encode_couplings(list(couplings.values())) if couplings else None
            records[COUPLING_PREFIX + receiver] = value
            records[COUPLING_HEAD_KEY] = b""
            trace_records |= {_get_trace_key(receiver, s): None for s in old_couplings if s not in couplings}
    if (
        has_new_verdicts
        or old_state is None
        or (old_state.open_senders, old_state.undecided) != (state.open_senders, state.undecided)
    ):
        records[_STATUS_PREFIX + receiver] = compress_value(_CODES_CODEC.encode(compute_pair_codes(state)))
    encoded = encode_state(state, old)
    for key, part, old_part in zip(
        list_part_keys(receiver), encoded.verdict_parts, old.verdict_parts, strict=True
    ):
        if old.is_recovered or part != old_part:
            records[key] = part or None
    records[get_root_key(receiver)] = encoded.bundle.root if encoded.bundle else b""
    if encoded.bundle and old.bundle:
        items = {digest: x for digest, x in encoded.bundle.items.items() if digest not in old.bundle.items}
        encoded = replace(encoded, bundle=replace(encoded.bundle, items=items))
    return ReceiverWrite(
        receiver,
        replace(encoded, verdict_parts=EMPTY_PARTS),
        records,
        # A trace that fits no transaction is left out.
        {
            key: x if x and len(x) + _KEY_BYTES * 2 <= MAX_REQUEST_BYTES else None
            for key, x in trace_records.items()
        },
    )


class ReceiverRepository:
    def __init__(
        self, store: Store, bundles: BundleStore | None = None, reader: SnapshotReader | None = None
    ) -> None:
        """Without `bundles`, only the durable part of the evidence is loaded and saved."""
        self.store = store
        self._bundles = bundles
        self._reader = reader or SnapshotReader(store)

    async def load_receiver(self, receiver_id: str) -> StoredReceiver:
        return (await self.load_receivers([receiver_id]))[0]

    async def load_receivers(self, receiver_ids: Sequence[str]) -> list[StoredReceiver]:
        receivers = await self.load_encoded_receivers(receiver_ids)
        return [
            StoredReceiver(name, decode_state(x.state), x.revision, x.base, x.state)
            if x
            else StoredReceiver(name, None, 0)
            for name, x in zip(receiver_ids, receivers, strict=True)
        ]

    async def load_encoded_receivers(self, receiver_ids: Sequence[str]) -> list[EncodedReceiver | None]:
        """A concurrent save may delete the evidence first. A save from the result then fails its compare."""
        entries = await self._reader.read_groups([[key for x in receiver_ids for key in _list_state_keys(x)]])
        return await asyncio.gather(*(self._resolve_entries(entries, x) for x in receiver_ids))

    async def load_receiver_and_key(
        self, receiver_id: str, key: str
    ) -> tuple[EncodedReceiver | None, Entry | None]:
        """Like `load_encoded_receivers`, and also return an entry of `key` that is not older."""
        if isinstance(self.store, GroupedStore):
            return (await self.load_encoded_receivers([receiver_id]))[0], await self.store.get(key)
        entries = await self._reader.read_groups([[*_list_state_keys(receiver_id), key]])
        return await self._resolve_entries(entries, receiver_id), entries.get(key)

    async def load_base(self, receiver_id: str, base: SaveBase) -> SaveBase:
        """Return `base` with its bundle, unless that is lost."""
        name = BundleName(get_root_key(receiver_id), base.root)
        return (
            replace(base, bundle=await self._bundles.load_bundle(name))
            if self._bundles and base.root
            else base
        )

    async def load_map_entries(
        self, receiver_ids: Sequence[str], *, revision: Revision = 0
    ) -> list[MapEntry]:
        """Return the entries that exist."""
        entries = await self._read_snapshot(receiver_ids, _list_map_keys, revision)
        return [entry for name in receiver_ids if (entry := _build_map_entry(entries, name))]

    async def load_inline_entries(self, receiver_ids: Sequence[str], revision: Revision) -> list[MapEntry]:
        """Like `load_map_entries`, but decoding the result needs no further read."""
        return [
            replace(
                entry,
                record=await inline_chunks(
                    self.store, entry.record, self._select_revision(entry.receiver, revision)
                ),
            )
            for entry in await self.load_map_entries(receiver_ids, revision=revision)
        ]

    async def load_map_states(
        self, receiver_ids: Sequence[str], *, revision: Revision = 0
    ) -> list[ReceiverState]:
        """Return the states that exist, without their evidence.

        A snapshot must be complete, so with `revision` a corrupt state raises `StoredFormatError`.
        The current state is what remains of it, which the next save writes.
        """
        entries = await self.load_map_entries(receiver_ids, revision=revision)
        return [
            await (
                self.resolve_state(entry, revision)
                if self._select_revision(entry.receiver, revision)
                else self._resolve_current_state(entry)
            )
            for entry in entries
        ]

    async def resolve_state(self, entry: MapEntry, revision: Revision) -> ReceiverState:
        """Decode an entry that was read at `revision`, without its evidence."""
        revision = self._select_revision(entry.receiver, revision)
        data = await resolve_chunked(self.store, entry.record.key, entry.record.value, revision)
        return decode_map_state(data, entry.verdict_parts)

    async def load_pair_codes(
        self, receiver_ids: Sequence[str], *, revision: Revision = 0
    ) -> list[dict[str, int]]:
        """Return, for each receiver, the codes of `vantra.store.pair_codes` by sender."""
        stored = await self._read_snapshot(receiver_ids, lambda x: [_STATUS_PREFIX + x], revision)
        entries = (stored.get(_STATUS_PREFIX + x) for x in receiver_ids)
        return [
            await self._resolve_codes(receiver, entry, revision) if entry else {}
            for receiver, entry in zip(receiver_ids, entries, strict=True)
        ]

    async def resolve_couplings(self, receiver: str, value: bytes) -> list[Verdict]:
        """Decode the receiver's row of `COUPLING_PREFIX`. Its current state stands in for a corrupt row."""
        with SkipCorruptRecord(COUPLING_PREFIX + receiver):
            return decode_couplings(value)
        return [x for state in await self.load_map_states([receiver]) for x in state.verdicts if x.coupled]

    async def load_trace(self, verdict: Verdict, *, revision: Revision = 0) -> EvidenceTrace | None:
        revision = self._select_revision(verdict.receiver, revision)
        entry = await self.store.get(_get_trace_key(verdict.receiver, verdict.sender), revision=revision)
        trace = decode_optional(entry, lambda value: _TRACE_CODEC.decode(decompress_value(value)))
        return trace if trace and trace.token in verdict.tokens else None

    async def write_demand_barrier(self, fence: Compare) -> list[int | None]:
        """Return, by data group, a revision at which a mirror of `DEMAND_PREFIX` has every earlier save.

        No save follows whose compares were false at the call, such as one of a finished round.
        """
        await revoke_stale_fences(self.store)
        put = Put(f"{DEMAND_PREFIX}~barrier", encode_demand(ReceiverDemand("", 0, 0, 0, 0, 0, 0, b"")))
        return await gather_results(x.commit([fence], [put]) for x in list_data_stores(self.store))

    async def save_receiver(
        self,
        stored: StoredReceiver,
        state: ReceiverState,
        demand: ReceiverDemand | None,
        traces: Sequence[EvidenceTrace] = (),
        compares: Sequence[Compare] = (),
        operations: Sequence[Put | Delete] = (),
    ) -> int | None:
        """Replace `stored` with `state`, atomically with `operations`; return None if a compare is false.

        `demand` is None for a loop that has left the fleet.
        """
        write = prepare_write(stored.state, state, demand, traces, stored.encoded)
        await self.save_evidence(write, stored.base)
        return await self.commit_write(write, stored.revision, compares, operations)

    async def save_evidence(self, write: ReceiverWrite, base: SaveBase) -> None:
        if self._bundles and (bundle := write.state.bundle):
            guard = Compare(bundle.key, base.root_revision)
            await self._bundles.save_bundle(BundleWrite(bundle, guard, base.root), base.bundle)

    async def commit_write(
        self,
        write: ReceiverWrite,
        loaded_revision: int,
        compares: Sequence[Compare],
        operations: Sequence[Put | Delete],
    ) -> int | None:
        """Publish `write`, which was prepared from the state at `loaded_revision`, after `save_evidence`."""
        key = RECEIVER_PREFIX + write.receiver
        compares = [*compares, Compare(key, loaded_revision)]
        first_batch, *trace_batches = _split_writes(
            [*operations, *_list_operations(write.records)], _list_operations(write.traces)
        )
        revision = await save_compressed(
            self.store, key, write.state.compressed_record, compares, first_batch
        )
        if revision is not None:
            # Traces beyond one transaction's limits. Losing them loses plots, and no verdict.
            for batch in trace_batches:
                await self.store.commit([Compare(key, revision)], batch)
        return revision

    def _select_revision(self, receiver: str, revision: Revision) -> int:
        return revision if isinstance(revision, int) else revision[find_data_index(self.store, receiver)]

    async def _read_snapshot(
        self, receiver_ids: Sequence[str], list_keys: Callable[[str], list[str]], revision: Revision
    ) -> dict[str, Entry]:
        if isinstance(revision, int):
            return await self._reader.read_groups(list(map(list_keys, receiver_ids)), revision)
        stores = list_data_stores(self.store)
        results = await gather_results(
            self._reader.replace_store(stores[index]).read_groups(
                list(map(list_keys, share)), revision[index]
            )
            for index, share in split_receivers(self.store, receiver_ids).items()
        )
        return {key: entry for entries in results for key, entry in entries.items()}

    async def _resolve_entries(self, entries: dict[str, Entry], receiver_id: str) -> EncodedReceiver | None:
        if (entry := _build_map_entry(entries, receiver_id)) is None:
            return None
        root = entries.get(get_root_key(receiver_id))
        base = await self.load_base(receiver_id, SaveBase(root.revision, root.value)) if root else SaveBase()
        revision = entry.record.revision
        if record := await self._resolve_record(entry):
            state = EncodedState(record, base.bundle, entry.verdict_parts)
            return EncodedReceiver(state, revision, base)
        if copy := await self._load_intact_copy(entry):
            state = EncodedState(copy[0], base.bundle, copy[1])
        else:
            state = encode_state(await self._recover_state(entry))
        return EncodedReceiver(replace(state, is_recovered=True), revision, base)

    async def _resolve_record(self, entry: MapEntry) -> bytes | None:
        """Return the compressed record, or None if it or a verdict part is corrupt."""
        key, value, revision = entry.record.key, entry.record.value, entry.record.revision
        with SkipCorruptRecord(key):
            record = await resolve_compressed(self.store, key, value, revision)
            verify_record(decompress_value(record), entry.verdict_parts)
            return record
        return None

    async def _load_intact_copy(self, entry: MapEntry) -> tuple[bytes, VerdictParts] | None:
        """Ask each member, because a save of a recovered state would replace the intact copies too."""
        receiver = entry.receiver
        group = list_data_stores(self.store)[find_data_index(self.store, receiver)]

        async def load_copy(member: Store) -> tuple[bytes, VerdictParts] | None:
            repository = ReceiverRepository(member)
            try:
                for copy in await repository.load_map_entries([receiver]):
                    is_same_save = copy.record.revision == entry.record.revision
                    if is_same_save and (record := await repository._resolve_record(copy)):
                        return record, copy.verdict_parts
            except StoreError as error:
                logger.warning("Cannot read a member's copy of receiver=%r: %s", receiver, error)
            finally:
                await member.close()
            return None

        return next(filter(None, await asyncio.gather(*map(load_copy, group.open_members()))), None)

    async def _resolve_current_state(self, entry: MapEntry) -> ReceiverState:
        with SkipCorruptRecord(entry.record.key):
            return await self.resolve_state(entry, entry.record.revision)
        return await self._recover_state(entry)

    async def _resolve_codes(self, receiver: str, entry: Entry, revision: Revision) -> dict[str, int]:
        with SkipCorruptRecord(entry.key):
            return _decode_codes(entry.value)
        states = await self.load_map_states([receiver], revision=revision)
        return compute_pair_codes(states[0]) if states else {}

    async def _recover_state(self, entry: MapEntry) -> ReceiverState:
        """Return what the intact values show, for an `entry` whose record or verdict part is corrupt."""
        key, revision = entry.record.key, entry.record.revision
        receiver = key.removeprefix(RECEIVER_PREFIX)
        couplings, codes, demand = await self.store.get_many(
            [prefix + receiver for prefix in (COUPLING_PREFIX, _STATUS_PREFIX, DEMAND_PREFIX)]
        )
        keys = list_part_keys(receiver)
        parts = [Entry(*x, revision) for x in zip(keys, entry.verdict_parts, strict=True)]
        verdicts = decode_optional(couplings, decode_couplings) or []
        verdicts += [x for part in decode_readable(parts, decode_part).values() for x in part]
        # The record may have had any version. A store has many revisions for each change of one receiver.
        version = revision
        with suppress(StoredFormatError):
            old = decode_partial_state(await resolve_chunked(self.store, key, entry.record.value, revision))
            verdicts, version = [*old.verdicts, *verdicts], old.version
        state = recover_state(
            receiver,
            verdicts,
            decode_optional(codes, _decode_codes) or {},
            decode_optional(demand, decode_demand),
        )
        return replace(state, version=max(version, state.version))


def list_key_groups(receiver: str) -> list[KeyGroup]:
    """Return the keys of `receiver` that paged reads request."""
    return [_list_map_keys(receiver), [_STATUS_PREFIX + receiver]]


def list_part_keys(receiver: str) -> list[str]:
    return [f"{VERDICTS_PREFIX}{receiver}/{index}" for index in range(PART_COUNT)]


def _list_map_keys(receiver: str) -> list[str]:
    return [RECEIVER_PREFIX + receiver, *list_part_keys(receiver)]


def _list_state_keys(receiver: str) -> list[str]:
    return [*_list_map_keys(receiver), get_root_key(receiver)]


def _build_map_entry(entries: dict[str, Entry], receiver: str) -> MapEntry | None:
    record, *parts = map(entries.get, _list_map_keys(receiver))
    return MapEntry(record, tuple(part.value if part else b"" for part in parts)) if record else None


def _split_writes(required: list[Put | Delete], optional: list[Put | Delete]) -> list[list[Put | Delete]]:
    """Return batches within the transaction limits; the first has all of `required`."""
    batches = [required]
    byte_count = CHUNK_BYTES + sum(map(_count_bytes, required))
    for write in optional:
        byte_count += _count_bytes(write)
        is_full = len(batches[-1]) + _MANIFEST_OPERATION_COUNT >= MAX_TRANSACTION_OPERATIONS
        if is_full or byte_count > MAX_REQUEST_BYTES:
            batches.append([])
            byte_count = _count_bytes(write)
        batches[-1].append(write)
    return batches


def _count_bytes(write: Put | Delete) -> int:
    return _KEY_BYTES + (len(write.value) if isinstance(write, Put) else 0)


def _list_operations(records: dict[str, bytes | None]) -> list[Put | Delete]:
    return [Delete(key) if value is None else Put(key, value) for key, value in records.items()]


def _get_trace_key(receiver: str, sender: str) -> str:
    return f"{_TRACE_PREFIX}{quote(receiver, safe='')}/{sender}"
