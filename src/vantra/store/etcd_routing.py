"""Send requests to another member while the selected one is slow.

A member answers only after it has saved and applied a request itself. So one with a slow disk delays its own
clients by seconds, although the quorum is fast and the member passes every health check.
"""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import contextmanager, suppress

from vantra.store.interface import StoreError

# A request that takes this long starts a comparison of its member with another.
SLOW_REQUEST_SECONDS = 0.08
# The other member wins if it answers this much earlier, which is well above the jitter of a healthy one.
MIN_ADVANTAGE_SECONDS = 0.04
COMPARISON_INTERVAL_SECONDS = 0.1
REROUTE_SECONDS = 5.0
# A member that loses by this much may have failed, so its pending reads are repeated on the winner.
SILENCE_SECONDS = 0.3


class RequestRouter:
    def __init__(
        self,
        endpoints: Sequence[str],
        probe: Callable[[str], Awaitable[object]],
        abort_reads: Callable[[str], None],
    ) -> None:
        """`probe` returns once the member has applied every committed request, or raises `StoreError`."""
        self._endpoints = endpoints
        self._candidates = itertools.cycle(endpoints)
        self._probe = probe
        self._abort_reads = abort_reads
        self._alternative: str | None = None
        self._expires_at = 0.0
        self._comparison: asyncio.Task[None] | None = None

    def choose_endpoint(self, selected: str) -> str:
        is_rerouted = asyncio.get_running_loop().time() < self._expires_at
        return self._alternative if is_rerouted and self._alternative else selected

    @contextmanager
    def track_request(self, endpoint: str) -> Iterator[None]:
        timer = asyncio.get_running_loop().call_later(SLOW_REQUEST_SECONDS, self._start_comparison, endpoint)
        try:
            yield
        finally:
            timer.cancel()

    def report_failure(self, endpoint: str) -> None:
        if endpoint == self._alternative:
            self._alternative = None

    async def close(self) -> None:
        if self._comparison:
            self._comparison.cancel()
            await asyncio.wait([self._comparison])

    def _start_comparison(self, endpoint: str) -> None:
        is_idle = self._comparison is None or self._comparison.done()
        if is_idle and len(set(self._endpoints)) > 1 and self.choose_endpoint(endpoint) == endpoint:
            candidate = next(x for x in self._candidates if x != endpoint)
            self._comparison = asyncio.create_task(self._compare_members(endpoint, candidate))

    async def _compare_members(self, endpoint: str, candidate: str) -> None:
        started_at = asyncio.get_running_loop().time()
        current, other = (asyncio.create_task(self._is_answered(x)) for x in (endpoint, candidate))
        try:
            await asyncio.wait([current, other], return_when=asyncio.FIRST_COMPLETED)
            if other.done() and other.result():
                is_fast = asyncio.get_running_loop().time() - started_at < SILENCE_SECONDS
                await asyncio.wait([current], timeout=MIN_ADVANTAGE_SECONDS)
                if not current.done():
                    self._alternative = candidate
                    self._expires_at = asyncio.get_running_loop().time() + REROUTE_SECONDS
                    if not is_fast:  # It has waited for an election, or is slow too and would gain nothing.
                        other = asyncio.create_task(self._is_answered(candidate))
                    await asyncio.wait([current], timeout=SILENCE_SECONDS)
                    if not current.done() and other.done() and other.result():
                        self._abort_reads(endpoint)
            # Cancelling a request would close its connection, and the next would need a handshake.
            await asyncio.wait([current, other], timeout=SLOW_REQUEST_SECONDS)
            await asyncio.sleep(COMPARISON_INTERVAL_SECONDS)
        finally:
            current.cancel()
            other.cancel()

    async def _is_answered(self, endpoint: str) -> bool:
        with suppress(StoreError):
            await self._probe(endpoint)
            return True
        return False
