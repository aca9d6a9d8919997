"""Service time: the leader's monotonic clock plus an offset, estimated by every other node.

A timestamp is always taken before it is written and after it is read. So the leader's timestamp
bounds a follower's offset from below, and the leader's receipt of the follower's timestamp bounds
it from above, whatever the delays. A new leader continues from its own estimate. If no node has
one, a new timeline starts, and times of different timelines must not be compared precisely.
"""

import math
from collections.abc import Callable

import msgspec

from vantra.clock import Clock, sleep_for
from vantra.protocol.verdicts import DAY_SECONDS
from vantra.store.interface import StoreUnavailableError


class TimeRecord(msgspec.Struct, frozen=True):
    """What the leader publishes with each heartbeat."""

    leader: str
    timeline: int
    service_time: float
    offset: float  # Service time minus the leader's local time.
    clock_domain: str
    unix_time: float  # Only used to estimate the length of an outage of all nodes.
    # Sum of the errors with which the timeline's leaders took over.
    handover_error: float = 0.0
    # By node: the local time of its last heartbeat, and the service time when the leader saw it.
    receipts: dict[str, tuple[float, float]] = {}
    store_revision: int = 0  # A recent revision, which tells a restore the highest token.
    server_count: int = 0  # Of the nodes that accept agents; 0 if unknown.
    # After an outage of all nodes, service time skips what the wall clocks claim, which may be too much.
    # These are the end of the last such skip, and the total of those less than a day apart.
    resumed_at: float = 0.0
    skipped_seconds: float = 0.0

    def get_recent_skipped_seconds(self, now: float) -> float:
        """Return an upper bound on how much of the day before `now` no monotonic clock has measured."""
        return self.skipped_seconds if now - DAY_SECONDS < self.resumed_at else 0.0


class ServiceClock:
    def __init__(
        self,
        clock: Clock,
        get_unix_time: Callable[[], float],
        max_rate_error: float,
        clock_domain: str = "",
    ) -> None:
        """Nodes with the same non-empty `clock_domain` read the same monotonic clock."""
        self.local_clock = clock
        self.timeline = 0
        self.is_synchronized = False
        self.get_unix_time = get_unix_time
        self._max_rate_error = max_rate_error
        self.clock_domain = clock_domain
        self._lower_offset = -math.inf
        self._upper_offset = math.inf
        self._rate_error = max_rate_error
        self._measured_at = 0.0
        self._handover_error = 0.0
        self._last_time = -math.inf

    @property
    def speed(self) -> float:
        return self.local_clock.speed

    def get_time(self) -> float:
        """Return service time, which never decreases; the Unix time until `is_synchronized`."""
        return self.get_time_and_error()[0]

    def get_time_and_error(self) -> tuple[float, float]:
        if not self.is_synchronized:
            return self.get_unix_time(), math.inf
        local_time = self.local_clock.get_time()
        estimate = local_time + (self._lower_offset + self._upper_offset) / 2
        self._last_time = max(self._last_time, estimate)
        drift = self._rate_error * abs(local_time - self._measured_at)
        return self._last_time, self._last_time - (local_time + self._lower_offset) + drift

    def convert_past_time(self, local_time: float) -> float:
        """Return an upper bound on the time that the current timeline assigns to the past `local_time`."""
        elapsed_seconds = self.local_clock.get_time() - local_time
        latest_time = sum(self.get_time_and_error()) + self._handover_error
        return latest_time - (1 - self._max_rate_error) * elapsed_seconds

    def get_unix_offset(self) -> float:
        """Return service time minus this node's wall clock, in whole seconds; 0 on an accelerated clock."""
        return round(self.get_time() - self.get_unix_time()) if self.speed == 1 else 0

    def get_synchronized_time(self) -> tuple[float, float]:
        """Return the time and its finite error, for a stored record. Raises `StoreUnavailableError`."""
        if not self.is_synchronized:
            raise StoreUnavailableError("this node has not yet synchronized its clock with the cluster")
        return self.get_time_and_error()

    async def sleep_until(self, service_time: float) -> None:
        while (remaining_seconds := service_time - self.get_time()) > 0:
            # The floor guarantees progress when the remainder is below the timer's resolution.
            await sleep_for(self, max(remaining_seconds, 0.001 * self.speed))

    def apply_record(self, record: TimeRecord, node: str) -> None:
        """Tighten the offset of `node` with a record that has just been read."""
        local_time = self.local_clock.get_time()
        if record.timeline != self.timeline:
            self.timeline, self._last_time = record.timeline, -math.inf
            self._lower_offset, self._upper_offset = -math.inf, math.inf
        lower, upper = self._measure_offset(record, node, local_time)
        shares_clock = self._shares_clock(record) and lower <= record.offset <= upper < math.inf
        if record.leader == node or shares_clock:
            lower = upper = record.offset
            self._rate_error = 0.0
        else:
            margin = self._max_rate_error * abs(local_time - self._measured_at)
            margin += abs(record.handover_error - self._handover_error)
            previous_lower, previous_upper = self._lower_offset - margin, self._upper_offset + margin
            # Disjoint intervals prove that a clock jumped; only the new one is then valid.
            if previous_lower <= upper and lower <= previous_upper:
                lower, upper = max(lower, previous_lower), min(upper, previous_upper)
            self._rate_error = self._max_rate_error
        self._lower_offset, self._upper_offset = min(lower, upper), max(lower, upper)
        self._measured_at, self._handover_error = local_time, record.handover_error
        self.is_synchronized = upper < math.inf

    def build_takeover_record(
        self, previous: TimeRecord | None, node: str, new_timeline: int, unix_time: float
    ) -> TimeRecord:
        """Return the first record of `node` as leader; it uses `new_timeline` unless synchronized."""
        local_time = self.local_clock.get_time()
        timeline, handover_error = new_timeline, 0.0
        resumed_at, skipped_seconds = (
            (previous.resumed_at, previous.skipped_seconds) if previous else (0.0, 0.0)
        )
        if previous is None:
            offset = unix_time - local_time
        elif self.is_synchronized:
            offset = (self._lower_offset + self._upper_offset) / 2
            timeline, handover_error = self.timeline, self._handover_error + self.get_time_and_error()[1]
        elif self._shares_clock(previous) and local_time + previous.offset >= previous.service_time:
            offset = previous.offset
        else:
            outage_seconds = (unix_time - previous.unix_time) * self.speed
            # Service time is displayed as Unix time, which it can be only at speed 1.
            service_time = unix_time if self.speed == 1 else previous.service_time + outage_seconds
            offset = max(self._lower_offset, service_time - local_time)
            resumed_at, skipped_seconds = (
                local_time + offset,
                previous.get_recent_skipped_seconds(previous.service_time),
            )
            skipped_seconds += max(resumed_at - previous.service_time, 0.0)
        return TimeRecord(
            node,
            timeline,
            local_time + offset,
            offset,
            self.clock_domain,
            unix_time,
            handover_error,
            resumed_at=resumed_at,
            skipped_seconds=skipped_seconds,
        )

    def build_next_record(
        self, previous: TimeRecord, receipts: dict[str, tuple[float, float]], store_revision: int
    ) -> TimeRecord:
        return msgspec.structs.replace(
            previous,
            service_time=self.local_clock.get_time() + previous.offset,
            unix_time=self.get_unix_time(),
            receipts=receipts,
            store_revision=store_revision,
        )

    def _measure_offset(self, record: TimeRecord, node: str, local_time: float) -> tuple[float, float]:
        lower = record.service_time - local_time
        if node not in record.receipts:
            return lower, math.inf
        sent_at, received_at = record.receipts[node]
        drift = self._max_rate_error * abs(local_time - sent_at)
        return lower - drift, received_at - sent_at + drift

    def _shares_clock(self, record: TimeRecord) -> bool:
        return bool(self.clock_domain) and record.clock_domain == self.clock_domain
