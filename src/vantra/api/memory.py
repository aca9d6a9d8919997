"""Returns the memory of closed connections and finished rounds to the operating system.

aiohttp leaves each closed WebSocket in a reference cycle with its TLS buffers, about 130 KB, and a cancelled
task group does the same with the leader's round. Only a full collection frees them.
"""

import asyncio
import ctypes
import gc
import random
from collections.abc import Callable

# A full collection traverses every connection's objects, so it is made rare. The others are kept short.
GC_THRESHOLDS = (2000, 1, 7500)
CHECK_INTERVAL_SECONDS = 10.0
MAX_UNCOLLECTED_SOCKETS = 1000
# The mean intervals between other full collections. In a large fleet, one blocks a process for about 0.5 s.
SERVER_COLLECTION_SECONDS = 900.0
PLANNER_COLLECTION_SECONDS = 60.0


async def reclaim_memory(get_closed_socket_count: Callable[[], int], *, is_serving: bool) -> None:
    trim_heap = getattr(ctypes.CDLL(None), "malloc_trim", None)  # Only glibc has it.
    interval_seconds = SERVER_COLLECTION_SECONDS if is_serving else PLANNER_COLLECTION_SECONDS
    event_loop = asyncio.get_running_loop()
    while True:
        due_count = get_closed_socket_count() + MAX_UNCOLLECTED_SOCKETS
        due_time = event_loop.time() + interval_seconds * random.uniform(0.5, 1.5)
        while get_closed_socket_count() < due_count and event_loop.time() < due_time:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        gc.collect()
        if trim_heap:
            trim_heap(0)
