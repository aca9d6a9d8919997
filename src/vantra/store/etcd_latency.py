"""Tells a failed member from a store that is slow on all members, as when their disks are.

A timeout helps only if a repetition would be faster. Otherwise it discards work and connections.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

# A store that has answered nothing for this long has failed. Flushes of 0.5 s delay a write by 3.7 s.
MAX_SILENCE_SECONDS = 4.0
# A late request is lost, or its member slow, once a later one has taken at most this long, or has been this
# many times faster. On equally slow disks, etcd's leader sometimes answers five times as fast as a follower.
FAST_ANSWER_SECONDS = 0.375
FASTER_ANSWER_RATIO = 10
# etcd ends a write after 6.4 s. A linearizable read may first wait for an earlier one.
MAX_SLOW_SECONDS = 13.0
CHECK_INTERVAL_SECONDS = 0.1


class LatencyTracker:
    def __init__(self) -> None:
        self._answered_at = -math.inf
        self._sent_at, self._latency = -math.inf, 0.0  # Of the answered request that was sent last.

    def record_answer(self, sent_at: float) -> None:
        self._answered_at = asyncio.get_running_loop().time()
        if sent_at >= self._sent_at:
            self._sent_at, self._latency = sent_at, self._answered_at - sent_at

    def is_store_slow(self, sent_at: float) -> bool:
        """Return whether a request that has waited since `sent_at` is as fast as the store can be."""
        now = asyncio.get_running_loop().time()
        fast_seconds = max(FAST_ANSWER_SECONDS, (now - sent_at) / FASTER_ANSWER_RATIO)
        is_overtaken = self._sent_at > sent_at and self._latency < fast_seconds
        is_answering = now - self._answered_at < MAX_SILENCE_SECONDS
        return is_answering and not is_overtaken and now - sent_at < MAX_SLOW_SECONDS


@asynccontextmanager
async def limit_duration(seconds: float, should_extend: Callable[[], bool]) -> AsyncIterator[None]:
    """Like `asyncio.timeout`, but the block continues after `seconds` while `should_extend` returns True."""
    event_loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def check_timeout() -> None:
        nonlocal timer
        if should_extend():
            timer = event_loop.call_later(CHECK_INTERVAL_SECONDS, check_timeout)
        else:
            timeout.reschedule(event_loop.time())

    async with asyncio.timeout(None) as timeout:
        timer = event_loop.call_later(seconds, check_timeout)
        try:
            yield
        finally:
            timer.cancel()
