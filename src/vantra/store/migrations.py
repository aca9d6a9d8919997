"""Converts the keys of any earlier release to the current format, while no coordinator runs.

To change a stored form, append a step to `STEPS`. A field with a default can be appended to a struct without
one. A step must leave current data unchanged, and must change related keys in one transaction. So every step
runs on every earlier format, and an interrupted migration simply starts again.

Corrupt values stay as they are, because their readers recover from that. The items of `vantra.store.items`
are on the nodes' disks, out of a step's reach, so their structs can only gain fields.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from operator import attrgetter

import msgspec
from msgspec.structs import replace

from vantra.detection.durable import extract_durable_evidence, recover_evidence
from vantra.detection.evidence import Evidence, PairEvidence
from vantra.fleet.difference import build_patch, compute_difference
from vantra.protocol.verdicts import Verdict
from vantra.store.chunks import (
    compress_value,
    decompress_value,
    list_chunked_deletes,
    load_chunked,
    save_compressed,
)
from vantra.store.codec import Codec, SkipCorruptRecord
from vantra.store.diagnoses import SUMMARY_PREFIX, DiagnosisRepository, build_summary_put, decode_summary
from vantra.store.fleet_queue import QueueRepository
from vantra.store.fleets import FLEET_CODEC, FLEET_HEAD_KEY, HEAD_CODEC, FleetRepository
from vantra.store.interface import MAX_TRANSACTION_OPERATIONS, Compare, Delete, Entry, Put, Store
from vantra.store.mirror import decode_optional, decode_readable
from vantra.store.receiver_states import RECORD_CODEC, EncodedState, StateRecord
from vantra.store.receivers import (
    COUPLING_PREFIX,
    DEMAND_PREFIX,
    RECEIVER_PREFIX,
    VERDICTS_PREFIX,
    ReceiverRepository,
    decode_couplings,
    encode_couplings,
    list_part_keys,
)
from vantra.store.sweeps import require_commit
from vantra.store.verdict_parts import (
    EMPTY_PARTS,
    decode_part,
    decode_record,
    decode_without_parts,
    encode_parts,
    encode_record,
    has_parts,
)

# A step passes its compares to each of its transactions.
Step = Callable[[Store, Sequence[Compare]], Awaitable[None]]

# Format 1's readings and trial logs, and the state of a rolling upgrade.
_OBSOLETE_PREFIXES = ("evidence/", "trials/", "format/", "cluster/upgraded/")
# While releases of both formats ran, the later one kept each row again, with the fields that the other drops.
_COUPLING_COPY_PREFIX = "coupling-copy/"
_PENDING_FLEET_KEY = "fleet/pending"
_ZLIB_HEADER = b"\x78"
_NO_CHANNELS = msgspec.msgpack.encode([])


class _EarlierStateRecord(StateRecord, frozen=True):
    durable_budgets: bytes = b""  # If set, `evidence` has only the part of it that format 1 knows.


_EARLIER_RECORD_CODEC = Codec(_EarlierStateRecord)


async def migrate_keys(store: Store, compares: Sequence[Compare] = ()) -> None:
    """Run every step. Raises `StaleStateError` once one of `compares` is false."""
    for step in STEPS:
        await step(store, compares)


async def iterate_batches(store: Store, prefix: str) -> AsyncIterator[list[Entry]]:
    """Yield the entries below `prefix` at the latest revision, so that no compaction interrupts a step."""
    start_after = ""
    while entries := (
        await store.get_range(prefix, start_after=start_after, limit=MAX_TRANSACTION_OPERATIONS)
    ).entries:
        yield entries
        start_after = entries[-1].key


async def _delete_obsolete_keys(store: Store, compares: Sequence[Compare]) -> None:
    for prefix in _OBSOLETE_PREFIXES:
        async for entries in iterate_batches(store, prefix):
            require_commit(await store.commit(compares, [Delete(entry.key) for entry in entries]))


async def _compress_demands(store: Store, compares: Sequence[Compare]) -> None:
    async for entries in iterate_batches(store, DEMAND_PREFIX):
        puts = [Put(x.key, compress_value(x.value)) for x in entries if not x.value.startswith(_ZLIB_HEADER)]
        for revision in await asyncio.gather(*(store.commit(compares, [put]) for put in puts)):
            require_commit(revision)


async def _merge_coupling_copies(store: Store, compares: Sequence[Compare]) -> None:
    async for entries in iterate_batches(store, _COUPLING_COPY_PREFIX):
        for entry in entries:
            key = COUPLING_PREFIX + entry.key.removeprefix(_COUPLING_COPY_PREFIX)
            operations: list[Put | Delete] = [Delete(entry.key)]
            if couplings := decode_optional(await store.get(key), decode_couplings):
                copies = decode_optional(entry, decode_couplings) or []
                operations.append(Put(key, encode_couplings(_restore_fields(couplings, copies))))
            require_commit(await store.commit(compares, operations))


async def _convert_receivers(store: Store, compares: Sequence[Compare]) -> None:
    async def convert_receiver(receiver: str, state: EncodedState) -> None:
        with SkipCorruptRecord(RECEIVER_PREFIX + receiver):
            if converted := _convert_state(state):
                parts = zip(list_part_keys(receiver), converted.verdict_parts, strict=True)
                operations = [Put(key, part) if part else Delete(key) for key, part in parts]
                key, record = RECEIVER_PREFIX + receiver, converted.compressed_record
                require_commit(await save_compressed(store, key, record, compares, operations))

    async for entries in iterate_batches(store, RECEIVER_PREFIX):
        names = [entry.key.removeprefix(RECEIVER_PREFIX) for entry in entries]
        receivers = await ReceiverRepository(store).load_encoded_receivers(names)
        await asyncio.gather(
            *(convert_receiver(name, x.state) for name, x in zip(names, receivers, strict=True) if x)
        )


def _convert_state(state: EncodedState) -> EncodedState | None:
    """Return None if `state` is current. Format 1 has the verdicts in the record, and copies in the parts."""
    data = decompress_value(state.compressed_record)
    old = decode_without_parts(_EARLIER_RECORD_CODEC, data)
    record = _convert_evidence(old)
    if has_parts(data):
        if record == old:
            return None
        verdicts = decode_record(RECORD_CODEC, data, state.verdict_parts).verdicts
    else:
        copies: list[Verdict] = []
        for part in state.verdict_parts:
            with SkipCorruptRecord(VERDICTS_PREFIX + old.receiver):
                copies += decode_part(part)
        verdicts = tuple(_restore_fields(record.verdicts, copies))
    fields = {name: getattr(record, name) for name in StateRecord.__struct_fields__}
    current = replace(StateRecord(**fields), verdicts=verdicts)
    parts = encode_parts(current, EMPTY_PARTS)
    if record == old and not any((*parts, *state.verdict_parts)):
        return None
    return EncodedState(compress_value(encode_record(RECORD_CODEC, current, parts)), None, parts)


def _convert_evidence(record: _EarlierStateRecord) -> _EarlierStateRecord:
    """The readings of format 1 are discarded, so its open tests start again."""
    if record.durable_budgets:
        record = replace(record, evidence=record.durable_budgets, durable_budgets=b"")
    if record.durable_channels == _NO_CHANNELS:  # Its bundle has no more than that, in either format.
        return replace(record, evidence_root=b"", durable_channels=b"")
    if record.evidence and not record.evidence_root:
        evidence = msgspec.msgpack.decode(record.evidence)
        if isinstance(evidence, list):  # Of the first detector, whose models are of no use.
            _, pairs, _, pool = evidence[:4]
            budgets = Evidence([], [PairEvidence(*pair[:3]) for pair in pairs], pool)
            return replace(record, evidence=msgspec.msgpack.encode(budgets), hold_evidence=())
        if record.hold_evidence:  # The digests of the readings.
            recovered = recover_evidence(record, extract_durable_evidence(record))
            return replace(record, evidence=recovered.evidence, hold_evidence=())
    return record


def _restore_fields(verdicts: Iterable[Verdict], copies: Iterable[Verdict]) -> list[Verdict]:
    """Replace each verdict with its copy of the same version, which no node of format 1 has encoded again."""
    get_identity = attrgetter("sender", "receiver", "version", "decided_at")
    originals = {get_identity(verdict): verdict for verdict in copies}
    return [originals.get(get_identity(verdict), verdict) for verdict in verdicts]


async def _add_curves_to_summaries(store: Store, compares: Sequence[Compare]) -> None:
    async for entries in iterate_batches(store, SUMMARY_PREFIX):
        for summary in decode_readable(entries, decode_summary).values():
            if summary.limits and not summary.channels:
                record, _ = await DiagnosisRepository(store).load_diagnosis(summary.sender)
                if record and record.channels:
                    require_commit(await store.commit(compares, [build_summary_put(record)]))


async def _queue_pending_fleet(store: Store, compares: Sequence[Compare]) -> None:
    """Formats 1 and 2 have at most one pending version, as a whole fleet. It becomes a request."""
    fleets = FleetRepository(store)
    with SkipCorruptRecord(_PENDING_FLEET_KEY):
        head, guard = await fleets.load_head()
        if head.pending_version and (entry := await load_chunked(store, _PENDING_FLEET_KEY)):
            old, new = (await fleets.load_version(head.version)).fleet, FLEET_CODEC.decode(entry.value).fleet
            operations: list[Put | Delete] = [
                Put(FLEET_HEAD_KEY, HEAD_CODEC.encode(replace(head, pending_version=0))),
                *list_chunked_deletes(_PENDING_FLEET_KEY),
            ]
            patch, queue = build_patch(compute_difference(old, new), new), QueueRepository(store)
            require_commit(
                await queue.save_request(head.pending_version, patch, [*compares, guard], operations)
            )


async def _mark_unreconciled_resources(store: Store, compares: Sequence[Compare]) -> None:
    """Formats 1 and 2 do not record which resources a version has changed, so it may be all of them."""
    fleets = FleetRepository(store)
    with SkipCorruptRecord(FLEET_HEAD_KEY):
        head, guard = await fleets.load_head()
        if head.reconciled_version != head.version and head.version in head.stored_versions:
            if (record := await fleets.load_version(head.version)).resource_versions:
                return
            versions = dict.fromkeys((x.id for x in record.fleet.resources), head.version)
            data = FLEET_CODEC.encode(replace(record, resource_versions=versions))
            require_commit(await fleets.save_snapshot(head.version, data, [*compares, guard]))


STEPS: tuple[Step, ...] = (
    _delete_obsolete_keys,
    _compress_demands,
    _merge_coupling_copies,
    _convert_receivers,
    _add_curves_to_summaries,
    _queue_pending_fleet,
    _mark_unreconciled_resources,
)
