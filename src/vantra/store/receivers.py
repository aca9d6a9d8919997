"""The live map: each receiver's state, and the records derived from it in the same transaction.

Every save compares the revision that its caller loaded. Of two saves from one revision at most one
commits, also if the first timed out and lands late. So a caller reloads after any failure, finds the
round in `ReceiverState.last_round_id` if its save did commit, and never counts evidence twice.
"""

import zlib
from collections.abc import Sequence

import msgspec

from vantra.protocol.verdicts import EvidenceTrace, ReceiverDemand, ReceiverState, Verdict
from vantra.store.chunks import (
    CHUNK_BYTES,
    compress_value,
    decode_inline,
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
_STATE_CODEC = Codec(ReceiverState)
_COUPLINGS_CODEC = Codec(list[Verdict])
_CODES_CODEC = Codec(dict[str, int])
_TRACE_CODEC = Codec(EvidenceTrace)
_MANIFEST_OPERATION_COUNT = 3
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


def decode_couplings(value: bytes) -> list[Verdict]:
    return _COUPLINGS_CODEC.decode(zlib.decompress(value))


def decode_inline_state(manifest: bytes) -> ReceiverState:
    return _STATE_CODEC.decode(decode_inline(manifest))


def decompress_state(data: bytes) -> ReceiverState:
    return _STATE_CODEC.decode(zlib.decompress(data))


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
    return ReceiverWrite(receiver, compress_value(_STATE_CODEC.encode(state)), records, trace_records)


class ReceiverRepository:
    def __init__(self, store: Store) -> None:
        self._store = store

    async def load_receiver(self, receiver_id: str, *, revision: int = 0) -> StoredReceiver:
        entry = await self._store.get(RECEIVER_PREFIX + receiver_id, revision=revision)
        return await self._resolve_receiver(receiver_id, entry, revision)

    async def load_receivers(self, receiver_ids: Sequence[str], *, revision: int = 0) -> list[StoredReceiver]:
        entries = await self._store.get_many(
            [RECEIVER_PREFIX + receiver for receiver in receiver_ids], revision=revision
        )
        return [
            await self._resolve_receiver(*item, revision) for item in zip(receiver_ids, entries, strict=True)
        ]

    async def load_compressed_state(self, receiver_id: str) -> Entry | None:
        """Return the receiver's entry, with the value that `decompress_state` takes."""
        if (entry := await self._store.get(RECEIVER_PREFIX + receiver_id)) is None:
            return None
        data = await resolve_compressed(self._store, entry.key, entry.value, entry.revision)
        return Entry(entry.key, data, entry.revision)

    async def resolve_state(self, entry: Entry, revision: int) -> ReceiverState:
        """Decode an entry that a read below `RECEIVER_PREFIX` returned at `revision`."""
        return decompress_state(await resolve_compressed(self._store, entry.key, entry.value, revision))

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
        first_batch, *trace_batches = _split_writes(
            [*operations, *_list_operations(write.records)], _list_operations(write.traces)
        )
        key = RECEIVER_PREFIX + write.receiver
        compares = [*compares, Compare(key, loaded_revision)]
        revision = await save_compressed(self._store, key, write.compressed_state, compares, first_batch)
        if revision is not None:
            # Traces beyond one transaction's limits. Losing them loses plots, and no verdict.
            for batch in trace_batches:
                await self._store.commit([Compare(key, revision)], batch)
        return revision

    async def _resolve_receiver(self, receiver_id: str, entry: Entry | None, revision: int) -> StoredReceiver:
        if entry is None:
            return StoredReceiver(receiver_id, None, 0)
        state = await self.resolve_state(entry, revision or entry.revision)
        return StoredReceiver(receiver_id, state, entry.revision)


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
    return f"{_TRACE_PREFIX}{receiver}/{sender}"
