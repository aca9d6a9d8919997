"""Delays the tuner's trials during aligned trains, and records when the loop changed its parameters.

Invariants:
- A trial waits only on the local clock, for less than one cell at a time, and within the hold cap (P7).
- The record does not rely on the waits: it bounds the actual time of every write, so a late one shows (P6).
"""

import math
from dataclasses import dataclass, field

from vantra.agent.context import Context
from vantra.agent.tuner_state import CLOCK_RATE_MARGIN
from vantra.protocol.alignment import (
    EARLIEST_WRITE_OFFSET,
    LATEST_WRITE_OFFSET,
    AlignedTrain,
    AlignmentRecord,
    are_offsets_aligned,
)
from vantra.protocol.messages import ReportAlignment

# A trial starts early enough for a write that takes this multiple of the slowest recent one.
LATENCY_FACTOR = 2
# A loop aligns only within these bounds. Where clocks are worse, the senders' edges are too uncertain too.
MAX_LATENCY_CELLS, MAX_CLOCK_ERROR_CELLS = 0.1, 0.025
MARGIN_CELLS = 0.01  # For the growth of the clock error, and for early timers.
# One late write voids a train for all of its bystanders, so the slowest one counts for this many seconds.
LATENCY_MEMORY_SECONDS = 24 * 3600.0
SYNC_LEAD_CELLS = (
    3  # The clock is measured this long before a train, unless its error stays within the bound.
)
_MIDDLE_OFFSET = (EARLIEST_WRITE_OFFSET + LATEST_WRITE_OFFSET) / 2


@dataclass(slots=True)
class _Round:
    pending_trains: list[AlignedTrain]  # By start time.
    write_offsets: dict[str, tuple[float, float]] = field(default_factory=dict)
    wait_seconds: float = 0.0
    ended_at: float = -math.inf  # Local time at which the last train so far left `pending_trains`.


class Alignment:
    """Times are local, except those of an `AlignedTrain`."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._rounds: dict[int, _Round] = {}
        self.total_wait_seconds = 0.0
        self.hold_deadline = math.inf  # Of the hold that the waiting trials have waited out.
        self.wait_started_at = math.inf  # Of the trials that wait for a cell.
        self.is_waiting = False  # Whether the last `advance` has delayed those trials.
        self._waiter_count = 0
        self._counted_until = math.inf  # The wait up to this time is in the totals. Infinite while none runs.
        self._waiting_round: _Round | None = None
        self._trial_started_at = -math.inf  # Of the running trials, the first. -inf if none runs.
        self._has_recorded_write = True
        self._synchronized_id = ""
        # From a trial's start to the end of its writes: the recent maximum, and when it was seen.
        self.write_latency = (math.inf, -math.inf)
        self.has_new_latency = False

    @property
    def is_supported(self) -> bool:
        """Whether the tuner is the only writer, and has recently written early in each of its trials."""
        context = self._context
        clock, cell_seconds = context.clock, context.configuration.settings.trial_seconds
        return (
            self.write_latency[0] <= MAX_LATENCY_CELLS * cell_seconds
            and clock.is_known
            and clock.compute_error(clock.measured_at) <= MAX_CLOCK_ERROR_CELLS * cell_seconds
            and not (context.has_controller or context.has_veto)
        )

    @property
    def has_rounds(self) -> bool:
        return bool(self._rounds)

    def list_round_ids(self) -> list[int]:
        return list(self._rounds)

    def find_next_start(self) -> float:
        """Return the start of the running or the next train, or infinity."""
        starts = (x.pending_trains[0].start for x in self._rounds.values() if x.pending_trains)
        return min(starts, default=math.inf) - self._context.clock.offset

    def add_round(self, round_id: int, trains: tuple[AlignedTrain, ...]) -> None:
        """A train that begins within a cell is left out, since earlier writes were not recorded for it."""
        context = self._context
        now = context.service_time if context.clock.is_known else math.inf
        pending = sorted((x for x in trains if x.start - x.cell_seconds > now), key=lambda x: x.start)
        offsets = dict.fromkeys((x.experiment_id for x in pending), (_MIDDLE_OFFSET, _MIDDLE_OFFSET))
        self._rounds[round_id] = _Round(pending, offsets)

    def cancel_trains(self, round_id: int | None = None, before: float = math.inf) -> None:
        """Give up the unfinished trains, or those that begin by a cell after the service time `before`."""
        for key, state in self._rounds.items():
            for train in list(state.pending_trains) if round_id in (None, key) else ():
                if train.start - train.cell_seconds < before:
                    state.pending_trains.remove(train)
                    del state.write_offsets[train.experiment_id]

    def add_clock_error(self, seconds: float) -> None:
        """After a step of the clock, the recorded offsets of every train that has begun may be wrong."""
        if seconds:
            self.cancel_trains(before=self._context.service_time)
            for state in self._rounds.values():
                ids = (train.experiment_id for train in state.pending_trains)
                state.write_offsets = {x: state.write_offsets[x] for x in ids}

    def clear_rounds(self) -> None:
        self._rounds.clear()

    def record_trial_start(self, now: float) -> None:
        """Call only for a trial that starts while no other runs, since any running trial may write."""
        self._trial_started_at, self._has_recorded_write = now, False
        self.hold_deadline = math.inf

    def record_trial_end(self, now: float) -> None:
        """Call when no trial runs any more. One that has recorded no write may have written at any time."""
        if not self._has_recorded_write:
            self.record_trial_write(now)
        self._trial_started_at = -math.inf

    def record_trial_write(self, now: float) -> None:
        self._has_recorded_write, seconds = True, now - self._trial_started_at
        latency, seen_at = self.write_latency
        is_initial = seconds == math.inf and seen_at == -math.inf  # The values before the first trial.
        if not is_initial and (seconds > latency or now > seen_at + LATENCY_MEMORY_SECONDS):
            self.write_latency, self.has_new_latency = (seconds, now), True
        if self._rounds:
            self.record_write(self._trial_started_at, now)

    def record_write(self, start: float, end: float) -> None:
        """Record that the loop chose and wrote parameters at some time from `start` to `end`."""
        clock = self._context.clock
        error = clock.compute_error(end)
        start, end = start + clock.offset - error, end + clock.offset + error
        for state in self._rounds.values():
            for train in state.pending_trains:
                first, last = ((x - train.start) / train.cell_seconds for x in (start, end))
                if last > LATEST_WRITE_OFFSET and first < train.cell_count + EARLIEST_WRITE_OFFSET:
                    cell = math.ceil(max(first, 0.0))
                    earliest, latest = state.write_offsets[train.experiment_id]
                    offsets = min(earliest, max(first - cell, -1.0)), max(latest, last - cell)
                    state.write_offsets[train.experiment_id] = offsets

    def find_write_time(self, now: float) -> float:
        """Return the first time from `now` on at which the loop may start to change its parameters."""
        return self._find_opening(now)[0]

    def start_wait(self) -> None:
        """Register a trial that waits, for a cell or for the end of a hold."""
        self._waiter_count += 1

    def end_wait(self, now: float) -> None:
        self._waiter_count -= 1
        if not self._waiter_count:
            self._count_wait(now)
            self.wait_started_at = self._counted_until = math.inf
            self.is_waiting = False

    def advance(self, is_held: bool, can_send: bool) -> None:
        """`is_held` is whether the agent controls the actuator, which counts as held time already."""
        context, now = self._context, self._context.now
        self._count_wait(now)
        write_time, state = self._find_opening(now)
        self.is_waiting = self._waiter_count > 0 and not is_held and not context.poll_deadline(write_time)
        self._counted_until, self._waiting_round = (now, state) if self.is_waiting else (math.inf, None)
        if self.is_waiting:
            self.wait_started_at = min(self.wait_started_at, now)
        for round_id, state in list(self._rounds.items()):
            self._advance_trains(state)
            if state.pending_trains:
                continue
            # Only a later measurement shows that the clock did not step during the trains.
            is_verified = context.clock_verified_at >= state.ended_at or not state.write_offsets
            context.needs_clock_sync |= not is_verified
            if is_verified and can_send:
                record = AlignmentRecord(state.wait_seconds, state.write_offsets)
                context.messages.append(ReportAlignment(round_id, record))
                del self._rounds[round_id]

    def _advance_trains(self, state: _Round) -> None:
        context, clock = self._context, self._context.clock
        for train in list(state.pending_trains):
            start, end = train.start - clock.offset, train.end - clock.offset
            if context.poll_deadline(end + clock.compute_error(end)):
                if not self._has_recorded_write:
                    self.record_write(self._trial_started_at, context.now)
                state.pending_trains.remove(train)
                state.ended_at = context.now
            elif not context.poll_deadline(start - SYNC_LEAD_CELLS * train.cell_seconds):
                return
            elif context.now < start and self._synchronized_id != train.experiment_id:
                self._synchronized_id = train.experiment_id
                max_error = MAX_CLOCK_ERROR_CELLS * train.cell_seconds
                context.needs_clock_sync |= clock.compute_error(end) > max_error

    def _count_wait(self, now: float) -> None:
        if self._waiting_round and now > self._counted_until:
            self._waiting_round.wait_seconds += now - self._counted_until
            self.total_wait_seconds += now - self._counted_until
            self._counted_until = now

    def _find_opening(self, now: float) -> tuple[float, _Round | None]:
        """Return `find_write_time`, and the round that delays it. No trial waits for a train that is lost."""
        cap = self._context.configuration.max_hold_seconds * (1 - CLOCK_RATE_MARGIN)
        deadline = min(self.hold_deadline, self.wait_started_at + cap)
        for state in self._rounds.values():
            for train in state.pending_trains:
                if (time := self._find_train_opening(train, now)) > now:
                    is_within_cap = time <= deadline and state.wait_seconds + time - now <= cap
                    if is_within_cap and are_offsets_aligned(state.write_offsets[train.experiment_id]):
                        return time, state
        return now, None

    def _find_train_opening(self, train: AlignedTrain, now: float) -> float:
        clock = self._context.clock
        error = clock.compute_error(now) / train.cell_seconds + MARGIN_CELLS
        earliest = EARLIEST_WRITE_OFFSET + error
        latest = LATEST_WRITE_OFFSET - error - LATENCY_FACTOR * self.write_latency[0] / train.cell_seconds
        if not earliest + MARGIN_CELLS < latest:
            return now
        position = (now + clock.offset - train.start) / train.cell_seconds
        cell = math.ceil(position - latest)  # The first one for which a write is not too late.
        if not 0 < cell <= train.cell_count or position >= cell + earliest:
            return now
        return now + (cell + earliest + MARGIN_CELLS - position) * train.cell_seconds
