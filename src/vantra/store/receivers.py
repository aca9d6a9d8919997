"""The live map: each receiver's state, and the records derived from it in the same transaction.

Every save compares the revision that its caller loaded. Of two saves from one revision at most one
commits, also if the first timed out and lands late. So a caller reloads after any failure, finds the
round in `ReceiverState.last_round_id` if its save did commit, and never counts evidence twice.

Each item of `ReceiverState.hold_evidence` has its own key and is written once. The stored state has the
items' digests in their place, so a save is small, and reading verdicts transfers none of them.
"""

import hashlib
import zlib
from collections.abc import Sequence
from urllib.parse import quote

import msgspec
from msgspec.structs import replace

from vantra.protocol.verdicts import EvidenceTrace, ReceiverDemand, ReceiverState, Verdict
from vantra.store.chunks import (
    CHUNK_BYTES,
    compress_value,
    decode_inline,
    resolve_chunked,
    resolve_compressed,
    save_compressed,
)
from vantra.store.codec import Codec
from vantra.store.interface import (
    MAX_REQUEST_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Compare,
    Delete,
    Entry,
    Put,
    Store,
    StoreUnavailableError,
)
from vantra.store.pair_codes import compute_pair_codes

RECEIVER_PREFIX = "receiver/"
DEMAND_PREFIX = "demand/"
COUPLING_PREFIX = "coupling/"
# Written with every change below `COUPLING_PREFIX`. A mirror that has its revision is current.
COUPLING_HEAD_KEY = f"{COUPLING_PREFIX}~head"

DEMAND_CODEC = Codec(ReceiverDemand)

_STATUS_PREFIX = "status/"
_TRACE_PREFIX = "trace/"
_EVIDENCE_PREFIX = "evidence/"
_ITEMS_CODEC = Codec(tuple[bytes, ...])
_PARTS_CODEC = Codec(list[list[bytes]])
_STATE_CODEC = Codec(ReceiverState)
_COUPLINGS_CODEC = Codec(list[Verdict])
_CODES_CODEC = Codec(dict[str, int])
_TRACE_CODEC = Codec(EvidenceTrace)
_MANIFEST_OPERATION_COUNT = 3
# Of each kind in one transaction. Further obsolete parts stay until the evidence is empty.
_MAX_EVIDENCE_OPERATIONS = 32
_EVIDENCE_PART_BYTES = 128 * 1024
_DIGEST_BYTES = 8
_KEY_BYTES = 300  # Upper bound for one operation.


class VerdictOrderError(Exception):
    """A save would replace a pair's verdict with an older one."""


class StoredReceiver(msgspec.Struct, frozen=True):
    receiver: str
    state: ReceiverState | None
    revision: int  # 0 if `state` is None.


class ReceiverWrite(msgspec.Struct, frozen=True, array_like=True):
    """The encoded values of one save, by key. None deletes the key."""

    receiver: str
    compressed_state: bytes
    records: dict[str, bytes | None]
    traces: dict[str, bytes | None]
    new_evidence: dict[str, bytes]
    deletes_evidence: bool


def decode_couplings(value: bytes) -> list[Verdict]:
    return _COUPLINGS_CODEC.decode(zlib.decompress(value))


def decode_inline_state(manifest: bytes) -> ReceiverState:
    """Return the state without its `hold_evidence`."""
    return replace(_STATE_CODEC.decode(decode_inline(manifest)), hold_evidence=())


def decompress_state(data: bytes) -> ReceiverState:
    """Decode a compressed state that is followed by the parts of its `hold_evidence`, if it has any."""
    decompressor = zlib.decompressobj()
    state = _STATE_CODEC.decode(decompressor.decompress(data))
    items = _PARTS_CODEC.decode(decompressor.unused_data) if state.hold_evidence else ()
    return replace(state, hold_evidence=tuple(b"".join(map(zlib.decompress, parts)) for parts in items))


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
) -> ReceiverWrite:
    """Encode `state`, and those records derived from it that differ from `old_state`."""
    receiver, old_verdicts = state.receiver, old_state.verdicts if old_state else ()
    records = {DEMAND_PREFIX + receiver: DEMAND_CODEC.encode(demand) if demand else None}
    trace_records: dict[str, bytes | None] = {
        _get_trace_key(receiver, trace.sender): compress_value(_TRACE_CODEC.encode(trace)) for trace in traces
    }
    has_new_verdicts = old_verdicts != state.verdicts
    if has_new_verdicts:
        check_verdict_order(old_verdicts, state.verdicts)
        couplings = {verdict.sender: verdict for verdict in state.verdicts if verdict.coupled}
        old_couplings = {verdict.sender: verdict for verdict in old_verdicts if verdict.coupled}
        if couplings != old_couplings:
            value = _COUPLINGS_CODEC.encode(list(couplings.values()))
            records[COUPLING_PREFIX + receiver] = compress_value(value) if couplings else None
            records[COUPLING_HEAD_KEY] = b""
            trace_records |= {_get_trace_key(receiver, s): None for s in old_couplings if s not in couplings}
    if (
        has_new_verdicts
        or old_state is None
        or (old_state.open_senders, old_state.undecided) != (state.open_senders, state.undecided)
    ):
        records[_STATUS_PREFIX + receiver] = compress_value(_CODES_CODEC.encode(compute_pair_codes(state)))
    _, old_parts = _split_evidence(old_state.hold_evidence if old_state else ())
    digests, parts = _split_evidence(state.hold_evidence)
    if digests:
        records[_get_evidence_key(receiver)] = _ITEMS_CODEC.encode(digests)
        for digest in [x for x in old_parts if x not in parts][:_MAX_EVIDENCE_OPERATIONS]:
            records[_get_evidence_key(receiver, digest)] = None
    return ReceiverWrite(
        receiver,
        compress_value(_STATE_CODEC.encode(replace(state, hold_evidence=digests))),
        records,
        # A trace that fits no transaction is left out.
        {
            key: x if x and len(x) + _KEY_BYTES * 2 <= MAX_REQUEST_BYTES else None
            for key, x in trace_records.items()
        },
        {
            _get_evidence_key(receiver, digest): compress_value(part)
            for digest, part in parts.items()
            if digest not in old_parts
        },
        bool(old_parts and not parts),
    )


class ReceiverRepository:
    def __init__(self, store: Store) -> None:
        self._store = store

    async def load_receiver(self, receiver_id: str, *, revision: int = 0) -> StoredReceiver:
        return (await self.load_receivers([receiver_id], revision=revision))[0]

    async def load_receivers(self, receiver_ids: Sequence[str], *, revision: int = 0) -> list[StoredReceiver]:
        entries = await self._load_compressed_states(receiver_ids, revision)
        return [
            StoredReceiver(name, decompress_state(x.value), x.revision)
            if x
            else StoredReceiver(name, None, 0)
            for name, x in zip(receiver_ids, entries, strict=True)
        ]

    async def load_compressed_state(self, receiver_id: str) -> Entry | None:
        """Return the receiver's entry, with the value that `decompress_state` takes."""
        return (await self._load_compressed_states([receiver_id], 0))[0]

    async def load_map_states(self, receiver_ids: Sequence[str], *, revision: int = 0) -> list[ReceiverState]:
        """Return the states that exist, without their `hold_evidence`."""
        entries = await self._store.get_many([RECEIVER_PREFIX + x for x in receiver_ids], revision=revision)
        return [await self.resolve_state(entry, revision or entry.revision) for entry in entries if entry]

    async def resolve_state(self, entry: Entry, revision: int) -> ReceiverState:
        """Decode an entry below `RECEIVER_PREFIX` that was read at `revision`, without `hold_evidence`."""
        data = await resolve_chunked(self._store, entry.key, entry.value, revision)
        return replace(_STATE_CODEC.decode(data), hold_evidence=())

    async def load_pair_codes(
        self, receiver_ids: Sequence[str], *, revision: int = 0
    ) -> list[dict[str, int]]:
        """Return, for each receiver, the codes of `vantra.store.pair_codes` by sender."""
        keys = [_STATUS_PREFIX + receiver for receiver in receiver_ids]
        entries = await self._store.get_many(keys, revision=revision)
        return [_CODES_CODEC.decode(zlib.decompress(entry.value)) if entry else {} for entry in entries]

    async def load_trace(self, verdict: Verdict, *, revision: int = 0) -> EvidenceTrace | None:
        entry = await self._store.get(_get_trace_key(verdict.receiver, verdict.sender), revision=revision)
        trace = _TRACE_CODEC.decode(zlib.decompress(entry.value)) if entry else None
        return trace if trace and trace.token in verdict.tokens else None

    async def write_demand_barrier(self, fence: Compare) -> int | None:
        """Return a revision at which a mirror of `DEMAND_PREFIX` has every earlier save."""
        empty_demand = DEMAND_CODEC.encode(ReceiverDemand("", 0, 0, 0, 0, 0, 0, b""))
        return await self._store.commit([fence], [Put(f"{DEMAND_PREFIX}~barrier", empty_demand)])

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
        write = prepare_write(stored.state, state, demand, traces)
        return await self.commit_write(write, stored.revision, compares, operations)

    async def commit_write(
        self,
        write: ReceiverWrite,
        loaded_revision: int,
        compares: Sequence[Compare],
        operations: Sequence[Put | Delete],
    ) -> int | None:
        """Like `save_receiver`, for a `write` that was prepared from the state at `loaded_revision`."""
        key = RECEIVER_PREFIX + write.receiver
        compares = [*compares, Compare(key, loaded_revision)]
        parts = [Put(*item) for item in write.new_evidence.items()]
        # Parts that do not fit are staged. Nothing refers to them until the state is saved.
        while len(parts) > _MAX_EVIDENCE_OPERATIONS or sum(map(_count_bytes, parts)) > _EVIDENCE_PART_BYTES:
            if await self._store.commit(compares, [parts.pop()]) is None:
                return None
        operations = [*operations, *parts]
        if write.deletes_evidence:
            operations = [*operations, Delete(_get_evidence_key(write.receiver), is_prefix=True)]
        first_batch, *trace_batches = _split_writes(
            [*operations, *_list_operations(write.records)], _list_operations(write.traces)
        )
        revision = await save_compressed(self._store, key, write.compressed_state, compares, first_batch)
        if revision is not None:
            # Traces beyond one transaction's limits. Losing them loses plots, and no verdict.
            for batch in trace_batches:
                await self._store.commit([Compare(key, revision)], batch)
        return revision

    async def _load_compressed_states(self, receiver_ids: Sequence[str], revision: int) -> list[Entry | None]:
        keys = [key for name in receiver_ids for key in (RECEIVER_PREFIX + name, _get_evidence_key(name))]
        entries = await self._store.get_many(keys, revision=revision)
        return [
            entry and await self._append_evidence(name, entry, digest_list, revision)
            for name, entry, digest_list in zip(receiver_ids, entries[::2], entries[1::2], strict=True)
        ]

    async def _append_evidence(
        self, receiver_id: str, entry: Entry, digest_list: Entry | None, revision: int
    ) -> Entry:
        data = await resolve_compressed(self._store, entry.key, entry.value, revision or entry.revision)
        if digest_list:
            items = [_split_bytes(x, _DIGEST_BYTES) for x in _ITEMS_CODEC.decode(digest_list.value)]
            digests = [digest for item in items for digest in item]
            # Parts are immutable, so the current ones are valid unless a concurrent save has deleted one.
            keys = [_get_evidence_key(receiver_id, digest) for digest in digests]
            entries = await self._store.get_many(keys, revision=revision)
            if not all(entries):
                raise StoreUnavailableError(f"the evidence of receiver {receiver_id!r} changed during a read")
            parts = {digest: x.value for digest, x in zip(digests, entries, strict=True) if x}
            data += _PARTS_CODEC.encode([[parts[digest] for digest in item] for item in items])
        return Entry(entry.key, data, entry.revision)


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


def _split_bytes(data: bytes, size: int) -> list[bytes]:
    return [data[start : start + size] for start in range(0, len(data), size)]


def _split_evidence(items: Sequence[bytes]) -> tuple[tuple[bytes, ...], dict[bytes, bytes]]:
    """Return the concatenated digests of each item's parts, and the parts by digest."""
    digests, parts = [], dict[bytes, bytes]()
    for item in items:
        item_parts = _split_bytes(item, _EVIDENCE_PART_BYTES)
        part_digests = [hashlib.blake2b(part, digest_size=_DIGEST_BYTES).digest() for part in item_parts]
        parts.update(zip(part_digests, item_parts, strict=True))
        digests.append(b"".join(part_digests))
    return tuple(digests), parts


def _get_evidence_key(receiver: str, digest: bytes = b"") -> str:
    """Without `digest`, return the receiver's prefix, which is also the key of its list of digests."""
    return f"{_EVIDENCE_PREFIX}{quote(receiver, safe='')}/{digest.hex()}"


def _get_trace_key(receiver: str, sender: str) -> str:
    return f"{_TRACE_PREFIX}{receiver}/{sender}"
