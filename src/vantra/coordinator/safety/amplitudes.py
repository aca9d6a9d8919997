"""The amplitudes that guardrail violations have reduced.

Each violation halves its sender's amplitude for the rest of the sweep. It also binds later sweeps, until the
sender's push values change or an operator resets it, unless the evidence says that the push did not cause it:
the limit was also violated without a push, or the sender turned out to affect the reporting loop's
guardrails too little or not at all. A stronger coupling that stays well within the limits regains its
amplitude in steps, each of which a sweep measures before the next. A violation undoes those steps.
A violation with several suspects halves each, until another of them explains it.

All loops on a resource can report at once, and all of their reports change the same senders' records. So a
worker applies the waiting reports of a sender in one transaction.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from vantra.coordinator.audit import AuditLog
from vantra.coordinator.membership.service_clock import ServiceClock
from vantra.coordinator.safety.guardrail_margins import compute_safe_amplitude
from vantra.coordinator.safety.violation_onsets import ONSET_PREFIX, ViolationOnset, decode_onsets
from vantra.coordinator.tasks import Observable
from vantra.fleet.model import Loop
from vantra.fleet.topology import Topology
from vantra.planning.sweeps.rules import MIN_AMPLITUDE
from vantra.protocol.sweeps import ConflictError
from vantra.protocol.verdicts import Verdict
from vantra.store.batching import Batcher
from vantra.store.codec import StoredFormatError
from vantra.store.compressing_codec import CompressingCodec
from vantra.store.interface import Compare, Delete, Entry, Put, Store
from vantra.store.mirror import Mirror, load_prefix
from vantra.store.receivers import ReceiverRepository
from vantra.store.sweeps import SweepRepository, require_commit

AMPLITUDE_PREFIX = "amplitude/"
REDUCTION_FACTOR = 0.5
# The evidence can be wrong, so after n restorations the next one waits `RESTORE_BACKOFF**n - 1` weeks.
RESTORE_BACKOFF = 4
_WEEK_SECONDS = 7 * 24 * 3600.0
# Keeps a record and its onsets within one transaction, whatever the length of the reporters' ids. Further
# violations of one amplitude share an entry with `FURTHER_REPORTERS`, which no evidence lifts.
MAX_VIOLATION_COUNT = 4000
FURTHER_REPORTERS = "*"
MAX_BATCH_UPDATES = 4096
# The senders that a worker updates at once: to lower their amplitudes, and otherwise.
REDUCTION_CONCURRENCY, ANNOTATION_CONCURRENCY = 32, 4
# Event-loop time between batches of updates that lower no amplitude. They only restrict later restorations.
ANNOTATION_INTERVAL_SECONDS = 0.1


class Violation(msgspec.Struct, frozen=True):
    amplitude: float  # Of the push.
    reporter: str | None = None  # The loop with the guardrail, if known.
    has_outside_cause: bool = False  # Its limit was also violated when no push could act on it.
    other_suspects: tuple[str, ...] = ()  # The senders whose pushes could also act on it then.
    raised_amplitude: float = 0.0  # If set, verdicts have shown that this one keeps the limit.
    base_amplitude: float = 0.0  # If set, `amplitude` was raised from this one, which a sweep had measured.

    def compute_reduced_amplitude(self) -> float:
        return max(REDUCTION_FACTOR * self.amplitude, self.base_amplitude)

    def compute_max_amplitude(self) -> float:
        return max(self.compute_reduced_amplitude(), self.raised_amplitude)


class ReducedAmplitude(msgspec.Struct, frozen=True):
    loop: str
    amplitude: float
    push_values: tuple[dict[str, float], ...]  # Of each probe, at `amplitude`.
    reduced_at: float
    violations: tuple[Violation, ...] = ()
    restore_count: int = 0

    def applies_to(self, loop: Loop | None) -> bool:
        if loop is None or not self.amplitude:
            return loop is not None
        values = compute_push_values(loop, self.amplitude)
        # A later release may append default probes, which must not lift a reduction.
        return not has_new_push(values if loop.probes else values[: len(self.push_values)], self.push_values)

    def list_violations(self) -> tuple[Violation, ...]:
        """A record of the first release has only the result of its last violation."""
        is_complete = self.violations or self.amplitude == 1
        return self.violations if is_complete else (Violation(self.amplitude / REDUCTION_FACTOR),)


class _NewViolation(NamedTuple):
    sender: Loop
    violation: Violation
    onset: ViolationOnset | None


class _OutsideCause(NamedTuple):
    sender_id: str
    reporter: str


_Update = _NewViolation | _OutsideCause
_CODEC = CompressingCodec(ReducedAmplitude)


def _build_fallback_record(loop_id: str) -> ReducedAmplitude:
    """No amplitude is known to be safe if the record is unreadable, until an operator resets it."""
    return ReducedAmplitude(loop_id, 0.0, (), 0.0)


def _decode_entry(entry: Entry) -> ReducedAmplitude:
    try:
        return _CODEC.decode(entry.value)
    except StoredFormatError:
        return _build_fallback_record(entry.key.removeprefix(AMPLITUDE_PREFIX))


def compute_push_values(loop: Loop, amplitude: float) -> tuple[dict[str, float], ...]:
    return tuple(loop.compute_push_values(index, amplitude) for index in range(loop.probe_count))


def has_new_push(values: Sequence[dict[str, float]], earlier_values: Sequence[dict[str, float]]) -> bool:
    """Removed or reordered probes are no new push, because the violating one may remain."""
    return any(x not in earlier_values for x in values)


def _is_wide_clearance(verdict: Verdict) -> bool:
    return not (verdict.coupled or verdict.is_withdrawn) and verdict.amplitude >= REDUCTION_FACTOR


def _replace_violations(
    record: ReducedAmplitude, sender: Loop, violations: list[Violation]
) -> ReducedAmplitude:
    amplitude = min((violation.compute_max_amplitude() for violation in violations), default=1.0)
    values = compute_push_values(sender, amplitude)
    return replace(record, amplitude=amplitude, push_values=values, violations=tuple(violations))


def _add_violations(
    record: ReducedAmplitude | None, sender: Loop, additions: Sequence[Violation], now: float
) -> ReducedAmplitude:
    """Add the violations that `record` lacks. They have one amplitude, and either all or none a reporter."""
    if not (record and record.applies_to(sender)):
        record = ReducedAmplitude(sender.id, 1.0, (), 0.0)
    violations, amplitude = record.list_violations(), additions[0].amplitude
    is_anonymous = additions[0].reporter is None

    def get_repeated_reporter(violation: Violation) -> str | None:
        return None if is_anonymous else violation.reporter

    peers = [x for x in violations if x.amplitude == amplitude]
    raised_reporters = {get_repeated_reporter(x) for x in peers if x.raised_amplitude}
    known_reporters = set(map(get_repeated_reporter, peers)) - raised_reporters
    new: dict[str | None, Violation] = {}
    for addition in additions:
        if addition.reporter in known_reporters:
            continue
        if addition.reporter and len(violations) + len(new) >= MAX_VIOLATION_COUNT:
            addition = Violation(amplitude, FURTHER_REPORTERS)
        if addition.reporter not in known_reporters:
            new.setdefault(addition.reporter, addition)
    if not new:
        return record
    base = min((x.compute_reduced_amplitude() for x in violations), default=0.0)
    base = base if REDUCTION_FACTOR * amplitude < base < amplitude else 0.0
    anonymous = Violation(amplitude, base_amplitude=base)  # A violation with a reporter replaces it.
    others = [
        replace(x, raised_amplitude=0.0)
        for x in violations
        if x != anonymous and not (x.amplitude == amplitude and get_repeated_reporter(x) in new)
    ]
    return _replace_violations(
        replace(record, reduced_at=now),
        sender,
        [*others, *(replace(x, base_amplitude=base) for x in new.values())],
    )


def _apply_updates(
    record: ReducedAmplitude | None, updates: Sequence[_Update], now: float
) -> ReducedAmplitude | None:
    """An outside cause refers to saved violations, so it marks none of those in `updates`."""
    if record and (reporters := {x.reporter for x in updates if isinstance(x, _OutsideCause)}):
        marked = (
            replace(x, has_outside_cause=True) if x.reporter in reporters else x for x in record.violations
        )
        record = replace(record, violations=tuple(marked))
    groups: dict[tuple[int, float, bool], list[_NewViolation]] = defaultdict(list)
    for x in updates:
        if isinstance(x, _NewViolation):
            groups[id(x.sender), x.violation.amplitude, x.violation.reporter is None].append(x)
    for group in groups.values():
        record = _add_violations(record, group[0].sender, [x.violation for x in group], now)
    return record


def select_amplitudes(records: Mapping[str, ReducedAmplitude], topology: Topology) -> dict[str, float]:
    return {
        loop.id: record.amplitude
        for loop in (topology.loops.values() if records else ())
        if (record := records.get(loop.id)) and record.applies_to(loop)
    }


class Amplitudes(Observable[[str]]):
    """Listeners get the id of each sender whose record has changed."""

    def __init__(self, store: Store, audit: AuditLog, clock: ServiceClock) -> None:
        super().__init__()
        self._store = store
        self._audit = audit
        self._clock = clock
        self.mirror = self.create_mirror(self._apply_change)
        self._is_mirror_needed = asyncio.Event()
        self._other_suspects: dict[str, set[str]] = {}  # By sender: those that its record names.
        self._naming_senders: dict[str, set[str]] = defaultdict(set)  # The inverse relation.
        self._reductions = Batcher(partial(self._save_batch, REDUCTION_CONCURRENCY), MAX_BATCH_UPDATES)
        self._annotations = Batcher(
            partial(self._save_batch, ANNOTATION_CONCURRENCY), MAX_BATCH_UPDATES, ANNOTATION_INTERVAL_SECONDS
        )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._reductions.run())
            group.create_task(self._annotations.run())
            await self._is_mirror_needed.wait()
            await self.mirror.run()

    def start_mirror(self) -> None:
        """A fleet without guardrails needs none, unless a grant fails at `get_fence`."""
        self._is_mirror_needed.set()

    def create_mirror(self, on_change: Callable[..., None] | None = None) -> Mirror[ReducedAmplitude]:
        return Mirror(self._store, AMPLITUDE_PREFIX, _CODEC.decode, on_change, _build_fallback_record)

    def get_reduction(self, sender: Loop) -> ReducedAmplitude | None:
        record = self.mirror.values.get(sender.id)
        return record if record and record.amplitude < 1 and record.applies_to(sender) else None

    def get_amplitude(self, sender: Loop) -> float:
        return record.amplitude if (record := self.get_reduction(sender)) else 1.0

    def list_other_suspects(self, sender_id: str) -> set[str]:
        """Return the senders that share a recorded violation with this one."""
        return {*self._other_suspects.get(sender_id, ()), *self._naming_senders.get(sender_id, ())}

    async def read_amplitudes(self, senders: Sequence[Loop]) -> list[float]:
        """Like `get_amplitude`, but linearizable."""
        entries = await self._store.get_many([AMPLITUDE_PREFIX + sender.id for sender in senders])
        return [
            record.amplitude if entry and (record := _decode_entry(entry)).applies_to(sender) else 1.0
            for sender, entry in zip(senders, entries, strict=True)
        ]

    def get_fence(self, sender_id: str) -> Compare:
        """Return a compare that is true while `get_amplitude` is current for the sender."""
        return Compare(AMPLITUDE_PREFIX + sender_id, self.mirror.revisions.get(sender_id, 0))

    async def record_violation(
        self,
        sender: Loop,
        amplitude: float,
        reporter: str | None = None,
        other_suspects: tuple[str, ...] = (),
        onset: ViolationOnset | None = None,
        fence: Compare | None = None,
    ) -> int:
        """Reduce the amplitude after a violation at `amplitude`, once. Return the record's revision.

        Raises `StaleStateError` if a change is due and `fence` is false.
        """
        update = _NewViolation(sender, Violation(amplitude, reporter, other_suspects=other_suspects), onset)
        if fence:
            return await self._save_updates(sender.id, [update], fence)
        record = self.mirror.values.get(sender.id)
        is_reduced = record is not None and record.amplitude <= REDUCTION_FACTOR * amplitude
        return await self._submit_update(self._annotations if is_reduced else self._reductions, update)

    async def record_outside_cause(self, sender_id: str, reporter: str) -> None:
        await self._submit_update(self._annotations, _OutsideCause(sender_id, reporter))

    async def restore_amplitudes(
        self, topology: Topology, compares: Sequence[Compare], *, only_explained: bool = False
    ) -> dict[str, int]:
        """Forget the violations that their senders did not cause. Call it while none of their pairs is open.

        With `only_explained`, another sender must explain each. Returns each change's revision, by sender.
        """
        revisions = {}
        for entry in (await load_prefix(self._store, AMPLITUDE_PREFIX)).entries:
            record = _decode_entry(entry)
            sender = topology.loops.get(record.loop)
            due_at = record.reduced_at + (RESTORE_BACKOFF**record.restore_count - 1) * _WEEK_SECONDS
            if not (sender and record.applies_to(sender)):
                continue
            is_due, is_new_attempt, violations = self._clock.get_time() >= due_at, False, []
            for x in record.violations:
                amplitude, is_resumed = 0.0, False
                if await self._is_explained(record, x):
                    amplitude = x.amplitude if is_due or not await self._has_reduced_suspect(x) else 0.0
                elif not only_explained and (is_due or x.raised_amplitude):
                    amplitude = await self._compute_safe_amplitude(topology, record, x)
                    if is_resumed := not amplitude and await self._can_resume(record, x):
                        amplitude = MIN_AMPLITUDE
                is_raised = amplitude > x.compute_max_amplitude()
                is_new_attempt |= is_raised and is_due and not x.raised_amplitude
                if is_resumed or amplitude < x.amplitude:
                    violations.append(replace(x, raised_amplitude=amplitude) if is_raised else x)
            if tuple(violations) != record.violations:
                record = replace(record, restore_count=record.restore_count + is_new_attempt)
                put = Put(entry.key, _CODEC.encode(_replace_violations(record, sender, violations)))
                if revision := await self._store.commit(
                    [*compares, Compare(entry.key, entry.revision)], [put]
                ):
                    revisions[sender.id] = revision
        return revisions

    async def list_amplitudes(self, topology: Topology) -> list[ReducedAmplitude]:
        page = await load_prefix(self._store, AMPLITUDE_PREFIX)
        records = (_decode_entry(entry) for entry in page.entries)
        return [
            record
            for record in records
            if record.amplitude < 1 and record.applies_to(topology.loops.get(record.loop))
        ]

    async def reset_amplitude(self, loop_id: str, actor: str, reason: str) -> None:
        """Within a sweep, an amplitude only decreases, because its evidence is pooled across rounds."""
        key = AMPLITUDE_PREFIX + loop_id
        while True:
            control, guard = await SweepRepository(self._store).load_control()
            if await self._store.get(key) is None:
                raise LookupError(f"loop={loop_id!r} has no reduced amplitude")
            if sweep := control.active_sweep:
                raise ConflictError(f"sweep {sweep.id} is active: reset the amplitude after it has ended")
            record = self._audit.build_put(actor, "reset_amplitude", loop_id, reason)
            if await self._store.commit([guard], [Delete(key), record]):
                return

    async def delete_outdated_amplitudes(self, topology: Topology, compares: Sequence[Compare]) -> None:
        for entry in (await load_prefix(self._store, AMPLITUDE_PREFIX)).entries:
            record = _decode_entry(entry)
            if not record.applies_to(topology.loops.get(record.loop)):
                await self._store.commit([*compares, Compare(entry.key, entry.revision)], [Delete(entry.key)])

    async def _compute_safe_amplitude(
        self, topology: Topology, record: ReducedAmplitude, violation: Violation
    ) -> float:
        """Return the amplitude that the evidence permits despite `violation`, at most that of its push."""
        if violation.has_outside_cause:
            return violation.amplitude
        sender, reporter = topology.loops[record.loop], topology.loops.get(violation.reporter or "")
        if reporter is None:
            return 0.0
        amplitudes = (
            compute_safe_amplitude(verdict, sender, reporter, violation.amplitude)
            for verdict in await self._load_verdicts(reporter.id)
            if verdict.sender == sender.id and verdict.decided_at >= record.reduced_at
        )
        return max(amplitudes, default=0.0)

    async def _can_resume(self, record: ReducedAmplitude, violation: Violation) -> bool:
        """Return whether only small pushes have stopped the sender, and the reporter has cleared it before.

        No sweep pushes a stopped sender for a new verdict. The plant may have changed since the clearance,
        so it permits only `MIN_AMPLITUDE`.
        """
        if not violation.reporter or any(
            x.compute_reduced_amplitude() >= MIN_AMPLITUDE for x in record.violations
        ):
            return False
        verdicts = await self._load_verdicts(violation.reporter)
        return any(x.sender == record.loop and _is_wide_clearance(x) for x in verdicts)

    async def _is_explained(self, record: ReducedAmplitude, violation: Violation) -> bool:
        """Return whether the sender does not affect the reporter, and another suspect is it or does."""
        if not (violation.reporter and violation.other_suspects):
            return False
        is_coupled = {x.sender: x.coupled for x in await self._load_verdicts(violation.reporter)}
        if is_coupled.get(record.loop, record.loop != violation.reporter):  # No verdict covers a loop itself.
            return False
        if violation.reporter in violation.other_suspects:
            return True
        entries = await self._store.get_many([AMPLITUDE_PREFIX + x for x in violation.other_suspects])
        return any(map(is_coupled.get, violation.other_suspects)) or any(
            x.reporter == violation.reporter and not (x.other_suspects or x.has_outside_cause)
            for entry in filter(None, entries)
            for x in _decode_entry(entry).violations
        )

    async def _has_reduced_suspect(self, violation: Violation) -> bool:
        """Return whether another suspect pushed at a reduced amplitude, which did not prevent the violation.

        Only then does the violation contradict an earlier explanation by that suspect.
        """
        entries = await self._store.get_many([AMPLITUDE_PREFIX + x for x in violation.other_suspects])
        return any(_decode_entry(x).amplitude < REDUCTION_FACTOR for x in filter(None, entries))

    async def _load_verdicts(self, receiver: str) -> Sequence[Verdict]:
        state = (await ReceiverRepository(self._store).load_receiver(receiver)).state
        return state.verdicts if state else ()

    def _apply_change(self, sender_id: str, _: object, record: ReducedAmplitude | None) -> None:
        for other_id in self._other_suspects.pop(sender_id, ()):
            self._naming_senders[other_id].discard(sender_id)
        if record and (other_ids := {x for violation in record.violations for x in violation.other_suspects}):
            self._other_suspects[sender_id] = other_ids
            for other_id in other_ids:
                self._naming_senders[other_id].add(sender_id)
        self._notify_listeners(sender_id)

    async def _submit_update(self, batcher: Batcher[_Update, int | BaseException], update: _Update) -> int:
        if isinstance(result := await batcher.submit_item(update), BaseException):
            raise result
        return result

    async def _save_batch(self, concurrency: int, updates: list[_Update]) -> list[int | BaseException]:
        """Return, for each update, the revision of its sender's record or the error of that sender."""
        sender_ids = [x.sender.id if isinstance(x, _NewViolation) else x.sender_id for x in updates]
        groups: dict[str, list[_Update]] = defaultdict(list)
        for sender_id, update in zip(sender_ids, updates, strict=True):
            groups[sender_id].append(update)
        slots = asyncio.Semaphore(concurrency)

        async def save_group(sender_id: str) -> int:
            async with slots:
                return await self._save_updates(sender_id, groups[sender_id])

        outcomes = await asyncio.gather(*map(save_group, groups), return_exceptions=True)
        results = dict(zip(groups, outcomes, strict=True))
        return [results[sender_id] for sender_id in sender_ids]

    async def _save_updates(
        self, sender_id: str, updates: Sequence[_Update], fence: Compare | None = None
    ) -> int:
        """Return the record's revision. A violation is applied at most once for each onset."""
        key, onset_key = AMPLITUDE_PREFIX + sender_id, ONSET_PREFIX + sender_id
        while True:
            entry, onset_entry = await self._store.get_many([key, onset_key])
            old_record, old_revision = (_decode_entry(entry), entry.revision) if entry else (None, 0)
            onsets, has_new_onset, new_updates = decode_onsets(onset_entry), False, []
            for update in updates:
                if isinstance(update, _NewViolation) and update.onset:
                    if onsets.has_onset(update.onset):
                        continue
                    onsets.add_onset(update.onset)
                    has_new_onset = True
                new_updates.append(update)
            compares, puts = [Compare(key, old_revision)], []
            if has_new_onset:
                compares.append(Compare(onset_key, onset_entry.revision if onset_entry else 0))
                puts.append(Put(onset_key, onsets.encode_onsets()))
            record = _apply_updates(old_record, new_updates, self._clock.get_time())
            if record and record != old_record:
                puts.append(Put(key, _CODEC.encode(record)))
            if not puts:
                return old_revision
            if revision := await self._store.commit([*compares, fence] if fence else compares, puts):
                return old_revision if record == old_record else revision
            if fence:
                require_commit(await self._store.commit([fence], []))
