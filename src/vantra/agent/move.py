"""A transition of the actuator, and what its calls have shown so far."""

import math
from collections import deque
from dataclasses import dataclass, field

from vantra.agent.context import MAX_SAMPLE_WAIT_TRIALS
from vantra.agent.limits import Values

# The tuner may run several trials in each one for which a sample is awaited.
MAX_EARLIER_TARGET_COUNT = 4 * MAX_SAMPLE_WAIT_TRIALS


@dataclass(slots=True)
class Move:
    """A transition to `target`: one write or a ramp, repeated until it is confirmed."""

    target: Values
    token: int | None = None  # Set if `target` is a push.
    ignores_dwell: bool = False
    is_fall: bool = False  # From a push to neutral; the steps of its ramp carry the push's token.
    is_planned: bool = False  # A fall at its pulse's planned end.
    is_entry: bool = False  # From the tuner's parameters into a hold.
    is_optional: bool = False  # It ends no push, so a write of the tuner or a controller supersedes it.
    has_other_writer: bool = False  # Between two of its writes, a reading has shown another writer.
    # Of an edge: a read-back that showed neither its origin nor its target, unless it was still changing.
    unexpected_reading: Values | None = None
    recheck_time: float = math.inf  # When to read again, before the write is repeated.
    written_values: Values | None = None  # Of its last successful write.
    started_at: float | None = None
    written_at: float = math.inf  # When a write of `target` first succeeded.
    finished_at: float | None = None
    is_deferred: bool = False  # It has finished without a sample.
    failure_count: int = 0  # Calls that raised or timed out.
    mismatch_count: int = 0  # Read-backs that differed from `target`.
    last_reading: Values | None = None  # Of the last read-back after a write.
    compared_sample_time: float = -math.inf  # When that was measured.
    may_round_to_neutral: bool = False  # For a push that measures a level, and clears no amplitude.
    follows_tuner: bool = False  # `target` is from a trial after the hold, and was never read back.
    yields_to_writer: bool = False  # The hold is over, so another writer's values are as good as `target`.
    expects_writer: bool = False  # A controller, or a tuner that keeps no records, may be running.
    reversal_times: set[float] = field(default_factory=set)  # Of the steps undone since a failed write.
    adopted_values: Values = field(default_factory=dict)  # Its values, which replace the tuner's.
    awaits_source: bool = False  # After the hold, it was written, but the read-back is unavailable.
    seen_sample_time: float = -math.inf  # Of the last read-back that `awaits_source` followed from.
    verified_at: float = -math.inf  # Of the last read-back that matched.
    verified_until: float = -math.inf  # When that read-back is too old to end a phase.
    earliest_start: float = -math.inf  # Until then, only the reads that its first write needs are made.
    planned_end: float = math.inf  # When the next move is due.
    earlier_targets: deque[Values] = field(default_factory=lambda: deque(maxlen=MAX_EARLIER_TARGET_COUNT))
    earlier_written_at: float = math.inf  # When one of those was first written, unless a push may follow it.

    def replace_target(self, target: Values) -> None:
        """Follow the tuner to `target`. A sample of its earlier values still shows that a push has ended."""
        target = target | self.adopted_values
        if target != self.target:
            self.earlier_targets.append(self.target)
            self.earlier_written_at = min(self.earlier_written_at, self.written_at)
            self.target, self.written_at = target, math.inf
            self.awaits_source &= self.follows_tuner  # Otherwise nobody has written `target`.
