"""The key that records the stored format's version, and whether a restore is incomplete."""

from vantra.cluster.errors import ClusterError
from vantra.store.interface import Compare, Put, Store

FORMAT_KEY = "format"
FORMAT_VERSION = b"1"
RESTORING = b"restoring"


async def read_format(store: Store) -> bytes | None:
    """Return `FORMAT_VERSION`, `RESTORING`, or None for a new store."""
    entry = await store.get(FORMAT_KEY)
    if entry and entry.value not in (FORMAT_VERSION, RESTORING):
        raise ClusterError(f"the store has format {entry.value!r}; this version reads {FORMAT_VERSION!r}")
    return entry.value if entry else None


async def initialize_format(store: Store) -> None:
    await store.commit([Compare(FORMAT_KEY, 0)], [Put(FORMAT_KEY, FORMAT_VERSION)])
