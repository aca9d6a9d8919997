"""Investigations, the recordings of the unfinished ones, and each receiver's findings.

An unfinished investigation has a key under `ACTIVE_PREFIX`. It is cancelled by deleting its priority claim,
which also works in a full store.
"""

from collections.abc import Sequence

import msgspec

from vantra.investigation.recordings import Recording
from vantra.investigation.screens import Baseline
from vantra.investigation.search import SearchState
from vantra.protocol.investigations import Investigation, ReceiverFindings
from vantra.protocol.rounds import AUTOMATIC_ID_OFFSET
from vantra.store.chunks import (
    list_chunked_deletes,
    list_chunked_prefix_deletes,
    load_chunked,
    resolve_chunked,
    save_chunked,
)
from vantra.store.codec import Codec, SkipCorruptRecord
from vantra.store.interface import Compare, Delete, Put, Store
from vantra.store.mirror import decode_optional, load_prefix, load_readable
from vantra.store.priority_claims import PriorityClaim, build_claim_put, get_claim_key

ACTIVE_PREFIX = "investigation/active/"  # The value is the receiver's id.
FINDINGS_PREFIX = "investigation/findings/"
RETAINED_COUNT = 200
AUTOMATIC_RETAINED_COUNT = 10_000  # Of their ids. Only those with a result keep a record.

_COUNTER_KEY = "investigation/counter"
_AUTOMATIC_COUNTER_KEY = "investigation/automatic-counter"
_RECORD_PREFIX = "investigation/record/"
_RECORDING_PREFIX = "investigation/recording/"


class InvestigationRecord(msgspec.Struct, frozen=True):
    """After its creation, only the leader writes it."""

    investigation: Investigation
    state: SearchState = SearchState()
    # It replaces `state` once its `planned_round` is known to be saved.
    planned_state: SearchState | None = None
    round_ids: tuple[int, ...] = ()  # Of the finished rounds.
    waiting_since: float | None = None  # From then on, the loops' limits have allowed no round.
    baseline: Baseline | None = None  # Of an automatic investigation.
    observes_outside_loops: bool = False  # Its screens record the trials of loops on other resources.
    has_tests: bool = False  # Set once it is finished, if it has tested a suspect.


_RECORD_CODEC = Codec(InvestigationRecord)
_RECORDING_CODEC = Codec(Recording)
_FINDINGS_CODEC = Codec(ReceiverFindings)
_COUNTER_CODEC = Codec(int)


def _get_record_key(investigation_id: int) -> str:
    return f"{_RECORD_PREFIX}{investigation_id:012d}"


def _get_recording_key(investigation_id: int, round_id: int) -> str:
    return f"{_RECORDING_PREFIX}{investigation_id}/{round_id}"


class InvestigationRepository:
    """Each write returns its revision, or None if a compare is false."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def load_counter(self, is_automatic: bool = False) -> tuple[int, Compare]:
        """Return the last id, and a compare that is true until the next investigation is created."""
        entry = await self._store.get(key := _AUTOMATIC_COUNTER_KEY if is_automatic else _COUNTER_KEY)
        last_id = _COUNTER_CODEC.decode(entry.value) if entry else AUTOMATIC_ID_OFFSET * is_automatic
        return last_id, Compare(key, entry.revision if entry else 0)

    async def load_active_receivers(self) -> dict[int, str]:
        entries = (await load_prefix(self._store, ACTIVE_PREFIX)).entries
        return {int(x.key.removeprefix(ACTIVE_PREFIX)): x.value.decode(errors="replace") for x in entries}

    async def create_record(
        self, record: InvestigationRecord, claim: PriorityClaim, compares: Sequence[Compare], put: Put
    ) -> int | None:
        """The first of `compares` is that of `load_counter`."""
        investigation, new_id = record.investigation, record.investigation.id
        expired_id = new_id - (AUTOMATIC_RETAINED_COUNT if record.baseline else RETAINED_COUNT)
        operations: list[Put | Delete] = [
            Put(compares[0].key, _COUNTER_CODEC.encode(new_id)),
            Put(f"{ACTIVE_PREFIX}{new_id}", investigation.request.loop.encode()),
            build_claim_put(new_id, claim),
            put,
            *list_record_deletes(expired_id),
        ]
        return await self.save_record(record, compares, operations)

    async def load_record(self, investigation_id: int) -> tuple[InvestigationRecord, Compare] | None:
        """Return None if it is unknown, expired or corrupt."""
        with SkipCorruptRecord(key := _get_record_key(investigation_id)):
            if entry := await load_chunked(self._store, key):
                return _RECORD_CODEC.decode(entry.value), Compare(key, entry.revision)
        return None

    async def list_records(self) -> list[InvestigationRecord]:
        """Return the retained records, newest first."""
        page, records = await load_prefix(self._store, _RECORD_PREFIX), []
        for entry in reversed(page.entries):
            with SkipCorruptRecord(entry.key):
                records.append(
                    _RECORD_CODEC.decode(
                        await resolve_chunked(self._store, entry.key, entry.value, page.revision)
                    )
                )
        return sorted(records, key=lambda x: -x.investigation.started_at)

    async def save_record(
        self,
        record: InvestigationRecord,
        compares: Sequence[Compare],
        operations: Sequence[Put | Delete] = (),
    ) -> int | None:
        key = _get_record_key(record.investigation.id)
        return await save_chunked(self._store, key, _RECORD_CODEC.encode(record), compares, operations)

    async def save_recording(
        self, investigation_id: int, recording: Recording, round_guard: Compare
    ) -> int | None:
        """The first recording of a round stays."""
        key = _get_recording_key(investigation_id, recording.round_id)
        return await save_chunked(
            self._store, key, _RECORDING_CODEC.encode(recording), [round_guard, Compare(key, 0)]
        )

    async def load_recording(self, investigation_id: int, round_id: int) -> Recording | None:
        with SkipCorruptRecord(key := _get_recording_key(investigation_id, round_id)):
            if entry := await load_chunked(self._store, key):
                return _RECORDING_CODEC.decode(entry.value)
        return None

    async def load_findings(self, receiver: str) -> ReceiverFindings | None:
        return decode_optional(await self._store.get(FINDINGS_PREFIX + receiver), _FINDINGS_CODEC.decode)

    async def load_guarded_findings(self, receiver: str) -> tuple[ReceiverFindings, Compare]:
        entry = await self._store.get(key := FINDINGS_PREFIX + receiver)
        findings = decode_optional(entry, _FINDINGS_CODEC.decode) or ReceiverFindings(receiver, 0)
        return findings, Compare(key, entry.revision if entry else 0)

    async def list_findings(self) -> list[ReceiverFindings]:
        return list((await load_readable(self._store, FINDINGS_PREFIX, _FINDINGS_CODEC.decode)).values())


def build_findings_write(findings: ReceiverFindings) -> Put | Delete:
    key = FINDINGS_PREFIX + findings.receiver
    return Delete(key) if findings.is_empty else Put(key, _FINDINGS_CODEC.encode(findings))


def list_record_deletes(investigation_id: int) -> list[Delete]:
    return list_chunked_deletes(_get_record_key(investigation_id))


def list_closing_deletes(investigation_id: int) -> list[Delete]:
    """Return the operations that end an investigation, and leave only its record."""
    keys = f"{ACTIVE_PREFIX}{investigation_id}", get_claim_key(investigation_id)
    return [*map(Delete, keys), *list_chunked_prefix_deletes(f"{_RECORDING_PREFIX}{investigation_id}/")]
