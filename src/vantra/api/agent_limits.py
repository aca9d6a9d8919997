"""Bounds the load that the connections of one loop can put on a worker."""

import asyncio
from collections.abc import Callable

# A message counts once, and once more for each `BYTES_PER_MESSAGE`. An agent sends a few per trial.
MESSAGES_PER_SECOND = 500
BURST_MESSAGE_COUNT = 2000
BYTES_PER_MESSAGE = 16 * 1024
CONNECTION_MESSAGE_COUNT = 20  # What a new connection counts.
HELLO_TIMEOUT_SECONDS = 30.0
MAX_PENDING_CONNECTIONS = 8  # Before their `Hello`.


class LoopLimits:
    """A token bucket for messages, and the connections that have sent no `Hello`."""

    __slots__ = ("_full_at", "_hello_timers")

    def __init__(self) -> None:
        self._full_at = 0.0  # Event-loop time.
        self._hello_timers: dict[Callable[[], None], asyncio.TimerHandle] = {}

    def admit_connection(self) -> bool:
        """A loop that has used its whole burst is refused until half of it is available again."""
        return self._take_tokens(CONNECTION_MESSAGE_COUNT, BURST_MESSAGE_COUNT / 2)

    def admit_message(self, byte_count: int) -> bool:
        return self._take_tokens(1 + byte_count / BYTES_PER_MESSAGE, BURST_MESSAGE_COUNT)

    def add_pending_connection(self, close: Callable[[], None]) -> None:
        """Call `close` unless `remove_pending_connection` comes in time, and before too many newer ones."""
        self._hello_timers[close] = asyncio.get_running_loop().call_later(HELLO_TIMEOUT_SECONDS, close)
        if len(self._hello_timers) > MAX_PENDING_CONNECTIONS:
            close_oldest = next(iter(self._hello_timers))
            self.remove_pending_connection(close_oldest)
            close_oldest()

    def remove_pending_connection(self, close: Callable[[], None]) -> None:
        if timer := self._hello_timers.pop(close, None):
            timer.cancel()

    def _take_tokens(self, count: float, max_used_count: float) -> bool:
        now = asyncio.get_running_loop().time()
        full_at = max(self._full_at, now) + count / MESSAGES_PER_SECOND
        if is_admitted := full_at <= now + max_used_count / MESSAGES_PER_SECOND:
            self._full_at = full_at
        return is_admitted
