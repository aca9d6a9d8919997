"""Returns the memory of closed connections to the operating system.

aiohttp leaves each closed WebSocket in a reference cycle with its TLS buffers, about 130 KB. Only a full
collection frees it, and automatic ones are rare because they block the worker.
"""

import asyncio
import ctypes
import gc
from collections.abc import Callable

# A full collection traverses every connection's objects, so it is made rare. The others are kept short.
GC_THRESHOLDS = (2000, 1, 7500)
CHECK_INTERVAL_SECONDS = 10.0
MAX_UNCOLLECTED_SOCKETS = 1000


async def reclaim_memory(get_closed_socket_count: Callable[[], int]) -> None:
    trim_heap = getattr(ctypes.CDLL(None), "malloc_trim", None)  # Only glibc has it.
    collected_count = 0
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        if get_closed_socket_count() - collected_count >= MAX_UNCOLLECTED_SOCKETS:
            collected_count = get_closed_socket_count()
            gc.collect()
            if trim_heap:
                trim_heap(0)
