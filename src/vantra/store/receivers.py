"""The live map: each receiver's state, and the records derived from it in the same transaction.

Every save compares the revision that its caller loaded. Of two saves from one revision at most one
commits, also if the first timed out and lands late. So a caller reloads after any failure, finds the
round in `ReceiverState.last_round_id` if its save did commit, and never counts evidence twice.
"""

import zlib
from collections.abc import Sequence

import msgspec

from vantra.protocol.verdicts import EvidenceTrace, ReceiverDemand, ReceiverState, Verdict
from vantra.store.chunks import CHUNK_BYTES, decode_inline, resolve_chunked, save_chunked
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


def decode_couplings(value: bytes) -> list[Verdict]:
    return _COUPLINGS_CODEC.decode(zlib.decompress(value))


def decode_inline_state(manifest: bytes) -> ReceiverState:
    return _STATE_CODEC.decode(decode_inline(manifest))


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

    async def resolve_state(self, entry: Entry, revision: int) -> ReceiverState:
        """Decode an entry that a read below `RECEIVER_PREFIX` returned at `revision`."""
        return _STATE_CODEC.decode(await resolve_chunked(self._store, entry.key, entry.value, revision))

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
        receiver, old_state = stored.receiver, stored.state
        old_verdicts = old_state.verdicts if old_state else ()
        demand_key = DEMAND_PREFIX + receiver
        writes = [*operations, Put(demand_key, DEMAND_CODEC.encode(demand)) if demand else Delete(demand_key)]
        trace_writes: list[Put | Delete] = [
            _put_compressed(_get_trace_key(receiver, trace.sender), _TRACE_CODEC.encode(trace))
            for trace in traces
        ]
        has_new_verdicts = old_verdicts != state.verdicts
        if has_new_verdicts:
            self.check_verdict_order(old_verdicts, state.verdicts)
            couplings = {verdict.sender: verdict for verdict in state.verdicts if verdict.coupled}
            old_couplings = {verdict.sender: verdict for verdict in old_verdicts if verdict.coupled}
            if couplings != old_couplings:
                value = _COUPLINGS_CODEC.encode(list(couplings.values()))
                key = COUPLING_PREFIX + receiver
                writes += (
                    _put_compressed(key, value) if couplings else Delete(key),
                    Put(COUPLING_HEAD_KEY, b""),
                )
                trace_writes += (
                    Delete(_get_trace_key(receiver, s)) for s in old_couplings if s not in couplings
                )
        if (
            has_new_verdicts
            or old_state is None
            or (old_state.open_senders, old_state.undecided) != (state.open_senders, state.undecided)
        ):
            codes = _CODES_CODEC.encode(compute_pair_codes(state))
            writes.append(_put_compressed(_STATUS_PREFIX + receiver, codes))

        unique_trace_writes = list({write.key: write for write in trace_writes}.values())
        first_batch, *trace_batches = _split_writes(writes, unique_trace_writes)
        key, value = RECEIVER_PREFIX + receiver, _STATE_CODEC.encode(state)
        compares = [*compares, Compare(key, stored.revision)]
        revision = await save_chunked(self._store, key, value, compares, first_batch)
        if revision is not None:
            # Traces beyond one transaction's limits. Losing them loses plots, and no verdict.
            for batch in trace_batches:
                await self._store.commit([Compare(key, revision)], batch)
        return revision

    def check_verdict_order(self, old_verdicts: Sequence[Verdict], new_verdicts: Sequence[Verdict]) -> None:
        """Enforce P4: a pair's version strictly increases, and its token never decreases."""
        previous = {verdict.sender: verdict for verdict in old_verdicts}
        for new in new_verdicts:
            old = previous.get(new.sender, new)
            if old != new and (new.version <= old.version or new.token < old.token):
                raise VerdictOrderError(
                    f"pair {new.sender!r} -> {new.receiver!r}: version {new.version} with token {new.token} "
                    f"cannot replace version {old.version} with token {old.token}"
                )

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


def _put_compressed(key: str, value: bytes) -> Put:
    return Put(key, zlib.compress(value, 1))


def _get_trace_key(receiver: str, sender: str) -> str:
    return f"{_TRACE_PREFIX}{receiver}/{sender}"
