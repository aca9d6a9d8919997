"""The control record of sweeps, with the policy and the active sweep's limits, progress and effort.

A full store accepts only deletions. So each save also writes a copy of the record and a marker, and the first
of the three keys that exists determines the state: a deletion pauses the sweep, and a second cancels it.
"""

from collections.abc import Mapping, Sequence
from typing import TypeVar

import msgspec

from vantra.planning.sweeps.effort import ComponentEffort
from vantra.planning.sweeps.rules import LoopLimit
from vantra.protocol.sweeps import (
    MeasuredSweep,
    PairScope,
    Sweep,
    SweepCost,
    SweepPolicy,
    SweepProgress,
    SweepState,
)
from vantra.store.chunks import (
    compress_value,
    decompress_value,
    get_chunk_root,
    list_chunked_deletes,
    load_chunked,
    save_chunked,
)
from vantra.store.codec import Codec, SkipCorruptRecord
from vantra.store.fleets import FleetRepository
from vantra.store.interface import (
    MAX_TRANSACTION_OPERATIONS,
    CompactedError,
    Compare,
    Delete,
    Entry,
    Put,
    Store,
    StoreError,
    StoreFullError,
)
from vantra.store.mirror import decode_optional, load_prefix, load_readable

CONTROL_KEY = "sweep/control"
PROGRESS_KEY = "sweep/progress"
# See `vantra.store.owners` for these three.
OWNER_PREFIX = "sweep/owner/"
OWNER_STATUS_PREFIX = "sweep/owner-status/"
CREDIT_KEY = "sweep/credit"

_PAUSE_MARKER_KEY = "sweep/fallback/pause"
_CONTROL_COPY_KEY = "sweep/fallback/copy"
_CONTROL_KEYS = (CONTROL_KEY, _PAUSE_MARKER_KEY, _CONTROL_COPY_KEY)
_MAX_COPY_BYTES = 200_000  # It fits a transaction beside the largest record and a chunk.
_LIMITS_KEY = "sweep/limits"
_COST_KEY = "sweep/cost"
_CLAIM_PREFIX = "sweep/claim/"
_EFFORT_PREFIX = "sweep/effort/"
_NEW_LOOP_KEY = "sweep/new-loops"
_ABSENCE_PREFIX = "sweep/absence/"
_SPAN_KEY = "sweep/unseen-span"  # Written with each new `Absence.unseen_span`.

Result = TypeVar("Result")


class StaleStateError(StoreError):
    """A compare of the leader failed, so the driver must read the state again."""


def require_commit(result: Result | None) -> Result:
    if result is None:
        raise StaleStateError("the leadership, the sweep's control record or the fleet has changed")
    return result


class SweepControl(msgspec.Struct, frozen=True):
    """The desired state, which operators write and the leader reconciles."""

    sweep: Sweep | None = None  # The active sweep, or else the last.
    is_opened: bool = True  # False until the pairs of a full sweep are open.
    pending_scope: PairScope | None = None  # Pairs that the leader has yet to reopen.
    policy: SweepPolicy = msgspec.field(default_factory=SweepPolicy)
    scheduled_after: float = 0.0  # Scheduled starts up to this time are done or skipped.
    scheduled_starts: tuple[float, ...] = ()  # When the last few scheduled sweeps could first measure.
    # The policy changed at this time while a start was pending, so that start is not varied to before it.
    earliest_scheduled_start: float = 0.0
    busy_since: float | None = None  # The start of the first of the consecutive sweeps that end with `sweep`.
    replaced_sweep: Sweep | None = None  # The retest that `sweep` has replaced, until it is archived.
    incident_scope: PairScope | None = None  # The retests that have joined `sweep`.
    side_diagnosis_id: int = 0  # Of an unfinished diagnosis that was started during a sweep.
    last_side_diagnosis_id: int = 0

    @property
    def next_sweep_id(self) -> int:
        return max(self.sweep.id if self.sweep else 0, self.last_side_diagnosis_id) + 1

    @property
    def active_sweep(self) -> Sweep | None:
        return self.sweep if self.sweep and not self.sweep.state.is_finished else None

    @property
    def opening_sweep(self) -> Sweep | None:
        """The full sweep whose pairs have yet to be opened."""
        sweep = self.active_sweep
        return sweep if sweep and not self.is_opened and sweep.state is not SweepState.CANCELLING else None


class Absence(msgspec.Struct, frozen=True):
    """A sweep went on without a loop, so some pairs must be measured when it returns."""

    sweep_id: int
    # It returned during that sweep. Pairs that were open at the time may still have ended with its name.
    has_returned: bool = False
    # A process of the loop ran trials then without a session, and may have overwritten a hold or a push.
    unseen_span: tuple[float, float] | None = None
    placed_at: float | None = None  # It joined or moved then, and a batch of new loops has selected it.


class NewLoopCursor(msgspec.Struct, frozen=True):
    covered_until: float  # A sweep or a batch has covered the loops that joined or moved up to this time.
    batch_started_at: float = 0.0  # Of the last batch since that sweep.


class CostRecord(msgspec.Struct, frozen=True):
    """Of the last completed full sweep, whose archive keeps `fleet_version` from being deleted."""

    sweep_id: int
    fleet_version: int
    cost: SweepCost


CONTROL_CODEC = Codec(SweepControl)
PROGRESS_CODEC = Codec(SweepProgress)
_LIMITS_CODEC = Codec(dict[str, LoopLimit])
_EFFORT_CODEC = Codec(ComponentEffort)
_COST_CODEC = Codec(CostRecord)
_NEW_LOOP_CODEC = Codec(NewLoopCursor)
_ABSENCE_CODEC = Codec(Absence)


def _get_claim_key(shard_id: int) -> str:
    return f"{_CLAIM_PREFIX}{shard_id:07d}"


class SweepRepository:
    """Each write returns its revision, or None if a compare is false."""

    def __init__(self, store: Store) -> None:
        self._store = store

    async def load_control(self) -> tuple[SweepControl, Compare]:
        """Return the record, and a compare that is true until it changes."""
        return _decode_control(await self._store.get_many(_CONTROL_KEYS))

    async def load_control_with_progress(self) -> SweepControl:
        *control_entries, progress_entry = await self._store.get_many([*_CONTROL_KEYS, PROGRESS_KEY])
        control, _ = _decode_control(control_entries)
        progress = decode_optional(progress_entry, PROGRESS_CODEC.decode)
        if control.active_sweep is None or progress is None:
            return control
        sweep = msgspec.structs.replace(control.active_sweep, progress=progress)
        return msgspec.structs.replace(control, sweep=sweep)

    async def save_control(
        self,
        control: SweepControl,
        compares: Sequence[Compare],
        limits: dict[str, LoopLimit] | None = None,
        operations: Sequence[Put | Delete] = (),
    ) -> int | None:
        data = CONTROL_CODEC.encode(control)
        writes: list[Put | Delete] = [Put(CONTROL_KEY, data), Put(_PAUSE_MARKER_KEY, b""), *operations]
        copy = compress_value(data)
        writes.append(Put(_CONTROL_COPY_KEY, copy if len(copy) <= _MAX_COPY_BYTES else b""))
        if limits is not None:
            return await save_chunked(
                self._store, _LIMITS_KEY, _LIMITS_CODEC.encode(limits), compares, writes
            )
        if control.active_sweep is None:
            writes += (*list_progress_deletes(), *list_chunked_deletes(_LIMITS_KEY))
        return await self._store.commit(compares, writes)

    async def set_state_by_deletion(self, state: SweepState, guard: Compare) -> int | None:
        """Pause or cancel the active sweep in a full store. Raises `StoreFullError` if that needs a write."""
        control, _, copy = await self._store.get_many(_CONTROL_KEYS)
        is_usable = copy and copy.value and (not control or control.value == decompress_value(copy.value))
        keys = {SweepState.PAUSED: _CONTROL_KEYS[:1], SweepState.CANCELLING: _CONTROL_KEYS[:2]}.get(state)
        if not (keys and is_usable):
            raise StoreFullError(f"the sweep cannot become {state} until there is space")
        return await self._store.commit([guard], [Delete(key) for key in keys])

    async def claim_shard(self, shard_id: int, compares: Sequence[Compare]) -> int | None:
        key = _get_claim_key(shard_id)
        return await self._store.commit([*compares, Compare(key, 0)], [Put(key, b"")])

    async def list_later_claims(self, shard_id: int) -> set[int]:
        page = await self._store.get_range(_CLAIM_PREFIX, start_after=_get_claim_key(shard_id))
        return {int(entry.key.removeprefix(_CLAIM_PREFIX)) for entry in page.entries}

    async def load_limits(self) -> dict[str, LoopLimit]:
        """Corrupt limits admit no loop."""
        with SkipCorruptRecord(_LIMITS_KEY):
            entry = await load_chunked(self._store, _LIMITS_KEY)
            if entry is None:
                raise CompactedError(f"key {_LIMITS_KEY!r} was deleted with its sweep")
            return _LIMITS_CODEC.decode(entry.value)
        return {}

    async def load_progress(self) -> tuple[SweepProgress | None, Compare]:
        """Return the active sweep's saved progress, and a compare that is true until it changes."""
        if (entry := await self._store.get(PROGRESS_KEY)) is None:
            return None, Compare(PROGRESS_KEY, 0)
        return decode_optional(entry, PROGRESS_CODEC.decode), Compare(PROGRESS_KEY, entry.revision)

    async def save_progress(self, progress: SweepProgress, compares: Sequence[Compare]) -> int | None:
        return await self._store.commit(compares, [build_progress_put(progress)])

    async def load_efforts(self) -> dict[str, ComponentEffort]:
        return await load_readable(self._store, _EFFORT_PREFIX, _EFFORT_CODEC.decode)

    async def save_effort(
        self, component_id: str, effort: ComponentEffort, compares: Sequence[Compare]
    ) -> int | None:
        put = Put(_EFFORT_PREFIX + component_id, _EFFORT_CODEC.encode(effort))
        return await self._store.commit(compares, [put])

    async def save_cost(self, record: CostRecord, compares: Sequence[Compare]) -> int | None:
        return await save_chunked(self._store, _COST_KEY, _COST_CODEC.encode(record), compares)

    async def load_cost(self) -> CostRecord | None:
        with SkipCorruptRecord(_COST_KEY):
            if entry := await load_chunked(self._store, _COST_KEY):
                return _COST_CODEC.decode(entry.value)
        return None

    async def load_measured_sweep(self) -> MeasuredSweep:
        if record := await self.load_cost():
            with SkipCorruptRecord(f"fleet version {record.fleet_version}"):
                fleet_record = await FleetRepository(self._store).load_version(record.fleet_version)
                return MeasuredSweep(record.sweep_id, fleet_record.fleet, record.cost)
        raise LookupError("no completed full sweep has recorded its cost")

    async def load_new_loop_cursor(self) -> NewLoopCursor | None:
        return decode_optional(await self._store.get(_NEW_LOOP_KEY), _NEW_LOOP_CODEC.decode)

    async def save_new_loop_cursor(
        self, cursor: NewLoopCursor | None, compares: Sequence[Compare]
    ) -> int | None:
        """None starts no further batch."""
        write = Put(_NEW_LOOP_KEY, _NEW_LOOP_CODEC.encode(cursor)) if cursor else Delete(_NEW_LOOP_KEY)
        return await self._store.commit(compares, [write])

    async def load_absences(self) -> dict[str, Absence]:
        page = await load_prefix(self._store, _ABSENCE_PREFIX)
        return {
            e.key.removeprefix(_ABSENCE_PREFIX): decode_optional(e, _ABSENCE_CODEC.decode) or Absence(0)
            for e in page.entries
        }

    async def load_span_guard(self) -> Compare:
        """Return a compare that is true until records are saved with `has_new_spans`."""
        entry = await self._store.get(_SPAN_KEY)
        return Compare(_SPAN_KEY, entry.revision if entry else 0)

    async def save_absences(
        self, absences: Mapping[str, Absence | None], compares: Sequence[Compare], has_new_spans: bool = False
    ) -> None:
        """None deletes a loop's record. The save is not atomic, and raises `StaleStateError`."""
        writes = [
            Put(_ABSENCE_PREFIX + x, _ABSENCE_CODEC.encode(absence))
            if absence
            else Delete(_ABSENCE_PREFIX + x)
            for x, absence in absences.items()
        ]
        markers = [Put(_SPAN_KEY, b"")] * has_new_spans
        for start in range(0, len(writes), batch_size := MAX_TRANSACTION_OPERATIONS - len(markers)):
            require_commit(
                await self._store.commit(compares, [*writes[start : start + batch_size], *markers])
            )


def build_progress_put(progress: SweepProgress) -> Put:
    return Put(PROGRESS_KEY, PROGRESS_CODEC.encode(progress))


def list_progress_deletes() -> list[Delete]:
    """Return the writes that discard the active sweep's progress."""
    prefixes = (
        _EFFORT_PREFIX,
        _CLAIM_PREFIX,
        OWNER_PREFIX,
        OWNER_STATUS_PREFIX,
        get_chunk_root(OWNER_STATUS_PREFIX),
    )
    return [Delete(PROGRESS_KEY), Delete(CREDIT_KEY), *(Delete(x, is_prefix=True) for x in prefixes)]


def _decode_control(entries: Sequence[Entry | None]) -> tuple[SweepControl, Compare]:
    """`entries` are those of `_CONTROL_KEYS`."""
    entry, marker, copy = entries
    if entry:
        return CONTROL_CODEC.decode(entry.value), Compare(entry.key, entry.revision)
    if copy is None:
        return SweepControl(), Compare(CONTROL_KEY, 0)
    control = CONTROL_CODEC.decode(decompress_value(copy.value))
    state, entry = (SweepState.PAUSED, marker) if marker else (SweepState.CANCELLING, copy)
    sweep = control.sweep and msgspec.structs.replace(control.sweep, state=state)
    return msgspec.structs.replace(control, sweep=sweep), Compare(entry.key, entry.revision)
