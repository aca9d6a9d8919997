"""Timeouts of a coordinator, in event-loop seconds. They do not shrink with the clock's speed."""

import math

import msgspec


class CoordinatorTiming(msgspec.Struct, frozen=True):
    heartbeat_seconds: float = 0.5
    # A node has failed once an observer completed this many heartbeats without seeing one from it.
    failure_heartbeat_count: int = 5
    # A node whose heartbeats have failed for this long closes its sessions, so that agents move on.
    quorum_timeout_seconds: float = 2.7
    # Delay before a failed store request is repeated.
    retry_seconds: float = 0.25
    # Delay before an unacknowledged message is repeated; it doubles up to 8 times this value.
    retransmit_seconds: float = 2.0
    # Least time that an analysis waits for a required loop's report after that loop's hold.
    report_timeout_seconds: float = 3.0
    # Bound on the relative rate error of two nodes' clocks: each may be slewed by 500 ppm.
    max_clock_rate_error: float = 0.001

    def __post_init__(self) -> None:
        for name, value in msgspec.structs.asdict(self).items():
            if not 0 < value < math.inf:
                raise ValueError(f"{name} must be positive and finite, got {value!r}")
        if self.failure_heartbeat_count < 3:
            raise ValueError(
                f"failure_heartbeat_count must be at least 3, got {self.failure_heartbeat_count!r}"
            )
