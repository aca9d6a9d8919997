"""Decides from the latencies of a worker's heartbeats what it may serve.

The store is responsive while it answers them in time. Only then do alarms travel fast enough for a guarded
push. A worker whose store is not responsive sends its agents to other nodes, unless the store is as slow for
those. Then a move would gain nothing, and the handshakes would add to the load. In a large fleet, every
worker applies every move, so late answers from any cause send away only the loops with a guardrail.
"""

import asyncio
import itertools
import logging
import math
from collections import deque
from collections.abc import Awaitable

from vantra.coordinator.tasks import Observable
from vantra.coordinator.timing import CoordinatorTiming
from vantra.store.interface import StoreError, StoreFullError

logger = logging.getLogger(__name__)

# Shares of the quorum timeout. A write sent to a failed etcd leader blocks, so several attempts must fit.
FIRST_TIMEOUT_SHARE = 0.42
RETRY_TIMEOUT_SHARE = 0.2
# While the store is slow for all nodes, and no request fails, a worker waits for this many quorum timeouts.
# A write takes up to 7 flushes, so this covers the first answer after a flush has slowed to a second.
SLOW_TIMEOUT_FACTOR = 3
LATENCY_SAMPLE_COUNT = 5  # The node of etcd's leader has a few fast answers even on slow disks.
FASTER_PEER_RATIO = 2  # A responsive peer takes over the agents if its latency is lower by this factor.


class QuorumMonitor(Observable[[]]):
    """Listeners are called when `has_quorum`, `is_responsive`, `is_store_full` or `is_lagging` changes."""

    def __init__(self, node: str, timing: CoordinatorTiming) -> None:
        super().__init__()
        self.has_quorum = False
        self.is_responsive = False
        self.is_store_full = False
        self.is_lagging = False  # It has a quorum only through `tolerates_lag`, and delays its loops' alarms.
        self.tolerates_lag = False
        self.timeout_factor = 1.0
        self.is_retry_due = False  # The last attempt got no timely answer.
        self._failure_count = 0  # The attempts that have failed or timed out since the last timely answer.
        self._node = node
        self._timing = timing
        self._request_ids = itertools.count()
        self._pending_times: dict[int, float] = {}  # By request id. All times are event-loop times.
        self._latencies: deque[float] = deque(maxlen=LATENCY_SAMPLE_COUNT)
        self._answered_at = self._timely_at = self._failed_at = -math.inf
        self._shared_at = -math.inf  # When the peers last confirmed that they are no faster.
        self._has_late_request = asyncio.Event()

    @property
    def timeout_seconds(self) -> float:
        return self.timeout_factor * self._timing.quorum_timeout_seconds

    async def wait_for_late_request(self) -> None:
        await self._has_late_request.wait()
        self._has_late_request.clear()

    async def track_request(self, request: Awaitable[int | None]) -> int | None:
        """Return the result of the commit `request`, or None if it fails."""
        get_time, request_id = asyncio.get_running_loop().time, next(self._request_ids)
        revision, is_store_full, self._pending_times[request_id] = None, False, get_time()
        try:
            revision = await request
        except StoreFullError:
            is_store_full = True
        except StoreError:
            self._failed_at = get_time()
            return None
        finally:
            latency = get_time() - self._pending_times.pop(request_id)
        self._answered_at = get_time()
        self._latencies.append(latency)
        if latency <= FIRST_TIMEOUT_SHARE * self.timeout_seconds:
            self._timely_at, self._failure_count = self._answered_at, 0
        self._update_state(is_store_full)
        return revision

    async def wait_for_request(self, request: asyncio.Task[object]) -> None:
        """Wait until the next attempt is due. `request` continues, so that a slow store can answer it."""
        started_at = asyncio.get_running_loop().time()
        share = RETRY_TIMEOUT_SHARE if self._failure_count else FIRST_TIMEOUT_SHARE
        await asyncio.wait([request], timeout=share * self.timeout_seconds)
        is_missed = self._timely_at < started_at  # An earlier request's timely answer counts too.
        self._failure_count += is_missed
        self.is_retry_due = is_missed or not request.done()
        if not request.done():
            self._has_late_request.set()
        if self.is_retry_due:
            self._update_state(self.is_store_full and self._failed_at < self._answered_at)

    def compute_latency(self) -> float:
        """Return the largest recent latency, counting unanswered requests; infinite after a failure."""
        if self._failed_at >= self._answered_at:
            return math.inf
        now = asyncio.get_running_loop().time()
        return max(*self._latencies, now - min(self._pending_times.values(), default=now))

    def record_peer_latencies(self, latencies: list[float], live_node_count: int) -> None:
        """`latencies` has `compute_latency` of each other node that has answered."""
        limit = min(FIRST_TIMEOUT_SHARE * self.timeout_seconds, self.compute_latency() / FASTER_PEER_RATIO)
        if any(latency <= limit for latency in latencies):
            self._shared_at = -math.inf
        elif 2 * (len(latencies) + 1) > live_node_count:  # A silent majority may be faster.
            self._shared_at = asyncio.get_running_loop().time()

    def _update_state(self, is_store_full: bool) -> None:
        now, seconds = asyncio.get_running_loop().time(), self.timeout_seconds
        # One failure proves nothing: a pause of this process also makes a request time out.
        is_unproven = self._failure_count < 2
        is_timely = now - self._timely_at < seconds or (self.is_responsive and is_unproven)
        slow_seconds = seconds * (1 if self._failed_at > self._answered_at else SLOW_TIMEOUT_FACTOR)
        is_answering = now - self._answered_at < slow_seconds
        is_shared = now - self._shared_at < seconds and is_answering
        is_lagging = self.tolerates_lag and is_answering and not (is_timely or is_shared)
        # A few timely answers do not end a slow period: the other nodes' alarms may still be late.
        is_slow = (
            self.has_quorum
            and not self.is_responsive
            and self.compute_latency() > FIRST_TIMEOUT_SHARE * seconds
        )
        has_quorum, is_responsive = is_timely or is_shared or is_lagging, is_timely and not is_slow
        state = has_quorum, is_responsive, is_store_full
        if (*state, is_lagging) != (self.has_quorum, self.is_responsive, self.is_store_full, self.is_lagging):
            self.is_lagging = is_lagging
            self.has_quorum, self.is_responsive, self.is_store_full = state
            level = logging.INFO if is_responsive and not is_store_full else logging.WARNING
            logger.log(level, "Node %s: has_quorum=%s is_responsive=%s is_store_full=%s", self._node, *state)
            self._notify_listeners()
