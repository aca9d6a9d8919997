"""Keeps the unused part of a TLS connection's receive buffer out of resident memory.

uvloop allocates 256 KB for each connection, of which an agent uses a few. That costs nothing in a new heap.
Later, `malloc` returns pages that are already resident, and no trim frees them (journal/node-memory.md).
"""

import asyncio
import ctypes
import mmap
import sys

_libc = ctypes.CDLL(None)


def release_receive_buffer(transport: asyncio.BaseTransport) -> None:
    """Call from the event loop. Between two reads the buffer has no content, so its pages may be zeroed."""
    protocol = transport.get_extra_info("uvloop.sslproto")
    if not hasattr(protocol, "get_buffer") or sys.platform != "linux":
        return
    buffer = protocol.get_buffer(0)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    offset = -address % mmap.PAGESIZE  # The first and last page are shared with other allocations.
    byte_count = max(len(buffer) - offset, 0) // mmap.PAGESIZE * mmap.PAGESIZE
    _libc.madvise(ctypes.c_void_p(address + offset), ctypes.c_size_t(byte_count), mmap.MADV_DONTNEED)
