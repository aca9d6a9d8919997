"""Bounds the handshakes that the agents of one event loop have in flight.

Thousands of concurrent TLS handshakes share the processor, so all time out and their buffers fill the memory.
Each endpoint has its own slots, because a silent node keeps a slot until the timeout.
"""

import asyncio
from weakref import WeakValueDictionary

TOTAL_SLOT_COUNT = 128
MIN_ENDPOINT_SLOT_COUNT = 16

_slots: WeakValueDictionary[tuple[asyncio.AbstractEventLoop, str], asyncio.Semaphore] = WeakValueDictionary()


def get_handshake_slots(endpoint: str, endpoint_count: int) -> asyncio.Semaphore:
    """`endpoint_count` is the number of endpoints that share `TOTAL_SLOT_COUNT`."""
    slot_count = max(TOTAL_SLOT_COUNT // endpoint_count, MIN_ENDPOINT_SLOT_COUNT)
    return _slots.setdefault((asyncio.get_running_loop(), endpoint), asyncio.Semaphore(slot_count))
