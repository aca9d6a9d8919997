"""Stored diagnoses.

diagnosis/result/<sender>      the `DiagnosisRecord`, chunked
diagnosis/summary/<sender>     the same without its channels, written in the same transaction
diagnosis/operation/<sender>   the `Operation`
diagnosis/drift/<sender>       its harms that have drifted, if any
diagnosis/removed/<sender>     its `RemovedHarm` records, if any; written only when they change
diagnosis/work/<sweep id>/     recordings, and the senders that are finished, until the sweep ends
diagnosis/schedule             the `DiagnosisSchedule`
"""

import asyncio
from collections.abc import AsyncIterator, Collection, Sequence
from urllib.parse import quote

import msgspec
from msgspec.structs import replace

from vantra.diagnosis.recordings import Recording
from vantra.protocol.diagnoses import ChannelHarm, DiagnosisRecord, Operation, RemovedHarm
from vantra.store.chunks import (
    compress_value,
    decompress_value,
    list_chunked_deletes,
    resolve_chunked,
    save_chunked,
)
from vantra.store.codec import Codec, SequenceCodec, SkipCorruptRecord
from vantra.store.interface import Compare, Delete, Put, Store
from vantra.store.mirror import decode_optional, decode_readable, iterate_pages, load_prefix, load_readable
from vantra.store.receivers import VerdictOrderError

SUMMARY_PREFIX = "diagnosis/summary/"
REMOVED_PREFIX = "diagnosis/removed/"

_RESULT_PREFIX = "diagnosis/result/"
_OPERATION_PREFIX = "diagnosis/operation/"
_DRIFT_PREFIX = "diagnosis/drift/"
_WORK_PREFIX = "diagnosis/work/"
_SCHEDULE_KEY = "diagnosis/schedule"
_PAGE_SIZE = 500


class DiagnosisSchedule(msgspec.Struct, frozen=True):
    # A diagnosis follows each completed sweep with a larger id. None if that is turned off.
    after_sweep_id: int | None = None


class PairCounts(msgspec.Struct, frozen=True, array_like=True):
    diagnosed_count: int
    incomplete_count: int
    reasons: tuple[str, ...] = ()  # Of the incomplete pairs.


_DIAGNOSIS_CODEC = Codec(DiagnosisRecord)
_OPERATION_CODEC = Codec(Operation)
_DRIFT_CODEC = SequenceCodec(list[ChannelHarm])
_REMOVED_CODEC = SequenceCodec(list[RemovedHarm])
_RECORDING_CODEC = Codec(Recording)
_COUNTS_CODEC = Codec(PairCounts)
_SCHEDULE_CODEC = Codec(DiagnosisSchedule)


def decode_summary(value: bytes) -> DiagnosisRecord:
    return _DIAGNOSIS_CODEC.decode(decompress_value(value))


def _build_summary(record: DiagnosisRecord) -> DiagnosisRecord:
    channels = (
        replace(x, curves=tuple(replace(y, points=()) for y in x.curves), sustained_checks=())
        for x in record.channels
    )
    return replace(record, channels=tuple(channels))


def build_summary_put(record: DiagnosisRecord) -> Put:
    value = compress_value(_DIAGNOSIS_CODEC.encode(_build_summary(record)))
    return Put(SUMMARY_PREFIX + record.sender, value)


def verify_summary(value: bytes) -> bytes:
    """Return `value`, or raise `StoredFormatError` if it is corrupt."""
    decompress_value(value)
    return value


def _decode_recording(value: bytes) -> Recording:
    return _RECORDING_CODEC.decode(decompress_value(value))


def decode_removed_harms(value: bytes) -> list[RemovedHarm]:
    return _REMOVED_CODEC.decode(value)


def _build_removed_write(sender: str, harms: list[RemovedHarm]) -> Put | Delete:
    key = REMOVED_PREFIX + sender
    return Put(key, _REMOVED_CODEC.encode(harms)) if harms else Delete(key)


def _get_recording_prefix(sweep_id: int, sender: str) -> str:
    return f"{_WORK_PREFIX}{sweep_id}/recording/{quote(sender, safe='')}/"


def _get_finished_prefix(sweep_id: int) -> str:
    return f"{_WORK_PREFIX}{sweep_id}/finished/"


class DiagnosisRepository:
    """Each write returns its revision, or None if a compare is false."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def load_diagnosis(self, sender: str) -> tuple[DiagnosisRecord | None, Compare]:
        """Return the record unless it is corrupt, and a compare that is true until it changes."""
        key, record = _RESULT_PREFIX + sender, None
        if entry := await self._store.get(key):
            with SkipCorruptRecord(key):
                record = _DIAGNOSIS_CODEC.decode(
                    await resolve_chunked(self._store, key, entry.value, entry.revision)
                )
        return record, Compare(key, entry.revision if entry else 0)

    async def iterate_summaries(self) -> AsyncIterator[DiagnosisRecord]:
        """Yield one snapshot of all diagnoses, without their points and sustained checks."""
        async for page in iterate_pages(self._store, SUMMARY_PREFIX, page_size=_PAGE_SIZE):
            for entry in page.entries:
                if summary := decode_optional(entry, decode_summary):
                    yield summary
                elif record := (await self.load_diagnosis(entry.key.removeprefix(SUMMARY_PREFIX)))[0]:
                    yield _build_summary(record)

    async def load_summaries(self, senders: Collection[str]) -> dict[str, DiagnosisRecord]:
        entries = await asyncio.gather(*(self._store.get(SUMMARY_PREFIX + sender) for sender in senders))
        return {x.sender: x for entry in entries if (x := decode_optional(entry, decode_summary))}

    async def finish_sender(
        self,
        diagnosis: DiagnosisRecord,
        previous: DiagnosisRecord | None,
        is_saved: bool,
        compares: Sequence[Compare],
        bounded_receivers: Collection[str] = (),
    ) -> PairCounts | None:
        """Delete the sender's recordings and, if `is_saved`, replace `previous` with `diagnosis` (P4).

        Harms that `previous` has shown as removed then stay so only for `bounded_receivers`.
        """
        sender, incomplete_count = diagnosis.sender, len(diagnosis.incomplete_receivers)
        reasons = tuple(sorted(set(diagnosis.incomplete_receivers.values())))
        counts = PairCounts(len(diagnosis.verdicts) - incomplete_count, incomplete_count, reasons)
        finished_key = _get_finished_prefix(diagnosis.sweep_id) + sender
        compares = [*compares, Compare(finished_key, 0)]
        operations: list[Put | Delete] = [
            Put(finished_key, _COUNTS_CODEC.encode(counts)),
            Delete(_get_recording_prefix(diagnosis.sweep_id, sender), is_prefix=True),
        ]
        # An earlier attempt may have committed after its timeout.
        if not is_saved or (previous and previous.sweep_id == diagnosis.sweep_id):
            return counts if await self._store.commit(compares, operations) else None
        if previous and (diagnosis.sweep_id <= previous.sweep_id or diagnosis.token < previous.token):
            raise VerdictOrderError(
                f"{sender!r}: the diagnosis of sweep {diagnosis.sweep_id} with token {diagnosis.token} "
                f"cannot replace that of sweep {previous.sweep_id} with token {previous.token}"
            )
        removed = [
            x for x in await self.load_removed_harms(sender) if x.verdict.receiver in bounded_receivers
        ]
        operations += build_summary_put(diagnosis), _build_removed_write(sender, removed)
        key, value = _RESULT_PREFIX + sender, _DIAGNOSIS_CODEC.encode(diagnosis)
        return counts if await save_chunked(self._store, key, value, compares, operations) else None

    async def delete_diagnosis(self, sender: str, compares: Sequence[Compare]) -> int | None:
        prefixes = SUMMARY_PREFIX, REMOVED_PREFIX, _OPERATION_PREFIX, _DRIFT_PREFIX
        deletes = [Delete(prefix + sender) for prefix in prefixes]
        return await self._store.commit(compares, [*deletes, *list_chunked_deletes(_RESULT_PREFIX + sender)])

    async def load_finished_senders(self, sweep_id: int) -> dict[str, PairCounts]:
        prefix = _get_finished_prefix(sweep_id)
        return {
            entry.key.removeprefix(prefix): decode_optional(entry, _COUNTS_CODEC.decode) or PairCounts(0, 0)
            for entry in (await load_prefix(self._store, prefix)).entries
        }

    async def save_recording(self, sweep_id: int, recording: Recording, round_guard: Compare) -> int | None:
        """The key has the experiment's token, so a repeated save never counts twice."""
        key = f"{_get_recording_prefix(sweep_id, recording.sender)}{recording.tokens[0]}-{recording.receiver}"
        put = Put(key, compress_value(_RECORDING_CODEC.encode(recording)))
        return await self._store.commit([round_guard, Compare(key, 0)], [put])

    async def load_recordings(self, sweep_id: int, sender: str) -> list[Recording]:
        prefix = _get_recording_prefix(sweep_id, sender)
        return list((await load_readable(self._store, prefix, _decode_recording)).values())

    async def delete_work(self, compares: Sequence[Compare]) -> None:
        if (await self._store.get_range(_WORK_PREFIX, limit=1)).entries:
            await self._store.commit(compares, [Delete(_WORK_PREFIX, is_prefix=True)])

    async def load_operation(self, sender: str) -> tuple[Operation | None, Compare]:
        entry = await self._store.get(_OPERATION_PREFIX + sender)
        guard = Compare(_OPERATION_PREFIX + sender, entry.revision if entry else 0)
        return decode_optional(entry, _OPERATION_CODEC.decode), guard

    async def iterate_operations(self) -> AsyncIterator[Operation]:
        async for page in iterate_pages(self._store, _OPERATION_PREFIX, page_size=_PAGE_SIZE):
            for operation in decode_readable(page.entries, _OPERATION_CODEC.decode).values():
                yield operation

    async def save_operation(
        self,
        operation: Operation,
        drifted_harms: list[ChannelHarm],
        compares: Sequence[Compare],
        removed_harms: list[RemovedHarm] | None = None,
    ) -> int | None:
        """With `removed_harms=None`, the stored ones stay."""
        key = _DRIFT_PREFIX + operation.sender
        operations: list[Put | Delete] = [
            Put(_OPERATION_PREFIX + operation.sender, _OPERATION_CODEC.encode(operation)),
            Put(key, _DRIFT_CODEC.encode(drifted_harms)) if drifted_harms else Delete(key),
        ]
        if removed_harms is not None:
            operations.append(_build_removed_write(operation.sender, removed_harms))
        return await self._store.commit(compares, operations)

    async def delete_operation(self, sender: str, compares: Sequence[Compare]) -> int | None:
        """Also delete the removed harms, which rest on it. A drift stays until known trials end it."""
        deletes = [Delete(_OPERATION_PREFIX + sender), Delete(REMOVED_PREFIX + sender)]
        return await self._store.commit(compares, deletes)

    async def load_removed_harms(self, sender: str | None = None) -> list[RemovedHarm]:
        """Return those of `sender`, or of all senders."""
        if sender is not None:
            entry = await self._store.get(REMOVED_PREFIX + sender)
            return decode_optional(entry, decode_removed_harms) or []
        groups = await load_readable(self._store, REMOVED_PREFIX, decode_removed_harms)
        return [harm for group in groups.values() for harm in group]

    async def load_drifted_harms(self) -> list[ChannelHarm]:
        groups = await load_readable(self._store, _DRIFT_PREFIX, _DRIFT_CODEC.decode)
        return [harm for group in groups.values() for harm in group]

    async def load_schedule(self) -> tuple[DiagnosisSchedule, Compare]:
        entry = await self._store.get(_SCHEDULE_KEY)
        guard = Compare(_SCHEDULE_KEY, entry.revision if entry else 0)
        return decode_optional(entry, _SCHEDULE_CODEC.decode) or DiagnosisSchedule(), guard

    async def save_schedule(
        self, schedule: DiagnosisSchedule, compares: Sequence[Compare], operations: Sequence[Put] = ()
    ) -> int | None:
        put = Put(_SCHEDULE_KEY, _SCHEDULE_CODEC.encode(schedule))
        return await self._store.commit(compares, [put, *operations])
