"""Select an etcd member that has a quorum, preferring the first endpoint."""

import asyncio
import logging
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from functools import partial

from vantra.store.etcd_gateway import EtcdGateway, HeaderReply, ReplyHeader
from vantra.store.etcd_latency import MAX_SLOW_SECONDS, LatencyTracker
from vantra.store.etcd_routing import RequestRouter
from vantra.store.interface import StoreAccessError, StoreError, StoreUnavailableError

PROBE_INTERVAL_SECONDS = 0.5
MIN_PROBE_DELAY_SECONDS = 0.01  # A timer may fire slightly early.
PROBE_TIMEOUT_SECONDS = 1.5
RETRY_SECONDS = 0.1
# A new leader applies at once what its predecessor replicated. A write that takes longer was probably lost.
WRITE_GRACE_SECONDS = 0.25

logger = logging.getLogger(__name__)


class RequestAbortedError(StoreUnavailableError):
    """The selected member or its leader changed during a request."""


async def probe_member(
    gateway: EtcdGateway,
    endpoint: str,
    key: bytes = b"\0",
    timeout_seconds: float = PROBE_TIMEOUT_SECONDS,
    is_store_slow: Callable[[], bool] | None = None,
) -> ReplyHeader:
    """Return the header of a linearizable read, which only a current member with a quorum answers."""
    reply = await gateway.send_request(
        endpoint, "kv/range", {"key": key}, HeaderReply, timeout_seconds, is_store_slow
    )
    return reply.header


class EndpointSelector:
    """Probes the selected member in the background, because a watch on a paused member hangs silently."""

    def __init__(
        self,
        gateway: EtcdGateway,
        endpoints: Sequence[str],
        probe_key: bytes,
        on_other_cluster: Callable[[], None] | None = None,
        load_cluster_id: Callable[[], Awaitable[int]] | None = None,
    ) -> None:
        if not endpoints:
            raise ValueError("endpoints must contain at least one etcd URL")
        self.highest_revision = 0
        self.latencies = LatencyTracker()
        self.change_callbacks: set[Callable[[], None]] = set()
        self._raft_term = 0
        self._cluster_id = 0
        self._on_other_cluster = on_other_cluster
        self._load_cluster_id = load_cluster_id
        self._request_timeouts: dict[asyncio.Timeout, str] = {}  # With the endpoint.
        self._write_timeouts: dict[asyncio.Timeout, str] = {}
        self._gateway = gateway
        self._endpoints = [endpoint.rstrip("/") for endpoint in endpoints]
        self._probe_key = probe_key
        self.router = RequestRouter(
            self._endpoints, lambda x: probe_member(gateway, x, probe_key), self._abort_requests
        )
        self._selected: str | None = None
        self._has_selection = asyncio.Event()
        self._needs_selection = asyncio.Event()
        self._errors: dict[str, str] = {}
        self._failure_times: dict[str, float] = {}  # By endpoint.
        self._probe_times: dict[str, float] = {}  # By endpoint: when its pending probe was sent.
        self._request_times: dict[str, float] = {}  # By endpoint: when its last answered request was sent.
        self._denials: dict[str, str] = {}  # By endpoint, until it answers.
        self._monitors: list[asyncio.Task[None]] = []

    async def get_endpoint(self, deadline: float) -> str:
        """Return the selected endpoint, waiting until event-loop time `deadline` if there is none."""
        if self._load_cluster_id and not self._cluster_id:
            self._cluster_id = await self._load_cluster_id()
        if not self._monitors:
            jobs = self._monitor_member, self._wait_for_slow_member
            self._monitors = [asyncio.create_task(job(x)) for job in jobs for x in self._endpoints]
        while self._selected is None:
            try:
                async with asyncio.timeout_at(deadline):
                    await self._has_selection.wait()
            except TimeoutError:
                if access_error := self.get_access_error():
                    raise access_error from None
                details = "; ".join(self._errors.values())
                raise StoreUnavailableError(f"no etcd member has a quorum: {details}") from None
        return self._selected

    def get_access_error(self) -> StoreAccessError | None:
        """Return an error if no member is selected, and one refuses access."""
        if self._selected or not self._denials:
            return None
        return StoreAccessError(f"authentication with etcd failed: {'; '.join(self._denials.values())}")

    async def probe_first_endpoint(self) -> None:
        is_slow = partial(self.latencies.is_store_slow, asyncio.get_running_loop().time())
        await probe_member(self._gateway, self._endpoints[0], self._probe_key, is_store_slow=is_slow)

    def is_store_slow(self, endpoint: str, sent_at: float) -> bool:
        """Return whether a late request should continue, because no repetition would be faster."""
        has_failed = self._failure_times.get(endpoint, -math.inf) > sent_at
        return not has_failed and self.latencies.is_store_slow(sent_at)

    @asynccontextmanager
    async def abort_on_change(self, endpoint: str, *, is_idempotent: bool) -> AsyncIterator[None]:
        """Abort the block if `endpoint` is deselected, or if a new leader may have lost its proposal.

        An abort leaves the outcome of a write unknown, so that needs a new leader and `WRITE_GRACE_SECONDS`.
        """
        timeouts = self._request_timeouts if is_idempotent else self._write_timeouts
        try:
            async with asyncio.timeout(None) as timeout:
                timeouts[timeout] = endpoint
                yield
        except TimeoutError:
            raise RequestAbortedError(f"etcd at {endpoint} or its leader failed during a request") from None
        finally:
            timeouts.pop(timeout, None)

    def is_selected(self, endpoint: str) -> bool:
        return endpoint == self._selected

    def report_failure(self, endpoint: str, error: Exception) -> None:
        self._errors[endpoint] = str(error)
        self._failure_times[endpoint] = asyncio.get_running_loop().time()
        if isinstance(error, StoreAccessError):
            if endpoint not in self._denials:
                logger.error("Authentication with etcd failed: %s", error)
            self._denials[endpoint] = str(error)
        self.router.report_failure(endpoint)
        if endpoint == self._selected:
            self._set_endpoint(None)

    def check_cluster_id(self, endpoint: str, header: ReplyHeader) -> None:
        self._cluster_id = self._cluster_id or header.cluster_id
        if (self._on_other_cluster or self._load_cluster_id) and header.cluster_id not in (
            0,
            self._cluster_id,
        ):
            if self._on_other_cluster:
                self._on_other_cluster()
            raise StoreUnavailableError(f"etcd at {endpoint} belongs to another cluster, as after a restore")

    def record_header(self, endpoint: str, header: ReplyHeader, minimum_revision: int) -> None:
        """Refuse a reply below `minimum_revision`, the highest one seen before its request was sent."""
        self.check_cluster_id(endpoint, header)
        if header.revision < minimum_revision:
            raise StoreUnavailableError(
                f"etcd at {endpoint} answered at revision {header.revision}, "
                f"below revision {minimum_revision}, which was already seen"
            )
        self._denials.pop(endpoint, None)
        self.highest_revision = max(self.highest_revision, header.revision)
        if header.raft_term > self._raft_term:
            while self._raft_term and self._write_timeouts:
                self._write_timeouts.popitem()[0].reschedule(
                    asyncio.get_running_loop().time() + WRITE_GRACE_SECONDS
                )
            self._raft_term = header.raft_term
            self._abort_requests()

    def record_answer(self, endpoint: str, sent_at: float) -> None:
        """An answered request needed a quorum, so it postpones the selected member's next probe."""
        self._request_times[endpoint] = sent_at
        self.latencies.record_answer(sent_at)

    async def close(self) -> None:
        await self.router.close()
        for monitor in self._monitors:
            monitor.cancel()
        await asyncio.gather(*self._monitors, return_exceptions=True)

    def _set_endpoint(self, endpoint: str | None) -> None:
        self._selected = endpoint
        if endpoint is None:
            self._has_selection.clear()
            self._needs_selection.set()
        else:
            self._denials.clear()  # The other members are no longer probed.
            self._has_selection.set()
            self._needs_selection.clear()
        for callback in list(self.change_callbacks):
            callback()
        self._abort_requests()

    def _abort_requests(self, endpoint: str | None = None) -> None:
        """Abort the idempotent requests to `endpoint`, or with None to every member."""
        for timeout, target in list(self._request_timeouts.items()):
            if endpoint in (None, target):
                del self._request_timeouts[timeout]
                timeout.reschedule(0)

    async def _monitor_member(self, endpoint: str) -> None:
        is_preferred = endpoint == self._endpoints[0]
        if not is_preferred:
            await asyncio.sleep(RETRY_SECONDS)
        while True:
            now = asyncio.get_running_loop().time()
            # If the selected member is late, the others show whether the whole store is.
            is_late = now - self._probe_times.get(self._selected or "", now) > PROBE_INTERVAL_SECONDS
            wait_seconds = self._request_times.get(endpoint, -math.inf) + PROBE_INTERVAL_SECONDS - now
            if self._selected == endpoint and wait_seconds > MIN_PROBE_DELAY_SECONDS:
                await self._wait_for_deselection(wait_seconds)
                continue
            if is_preferred or is_late or self._selected in (None, endpoint):
                self._probe_times[endpoint] = now
                try:
                    await self._send_probe(endpoint, PROBE_TIMEOUT_SECONDS)
                except StoreError as error:
                    self.report_failure(endpoint, error)
                else:
                    if self._selected is None or (is_preferred and self._selected != endpoint):
                        self._set_endpoint(endpoint)
                del self._probe_times[endpoint]
            if self._selected is None:
                await asyncio.sleep(RETRY_SECONDS)
            else:
                await self._wait_for_deselection(PROBE_INTERVAL_SECONDS)

    async def _wait_for_deselection(self, timeout_seconds: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._needs_selection.wait()

    async def _wait_for_slow_member(self, endpoint: str) -> None:
        """Select a member whose probes all time out, if no other is faster. Its answer extends them."""
        while True:
            await asyncio.sleep(PROBE_TIMEOUT_SECONDS)
            if self._selected is None:
                with suppress(StoreError):
                    await self._send_probe(endpoint, MAX_SLOW_SECONDS)
                    if self._selected is None:
                        self._set_endpoint(endpoint)
            else:
                await self._needs_selection.wait()

    async def _send_probe(self, endpoint: str, timeout_seconds: float) -> None:
        minimum_revision, sent_at = self.highest_revision, asyncio.get_running_loop().time()
        is_slow = partial(self.latencies.is_store_slow, sent_at)
        header = await probe_member(self._gateway, endpoint, self._probe_key, timeout_seconds, is_slow)
        self.record_header(endpoint, header, minimum_revision)
        self.latencies.record_answer(sent_at)
