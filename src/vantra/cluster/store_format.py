"""The key that records the stored format's version, and whether a restore is incomplete."""

from vantra.cluster.errors import ClusterError
from vantra.store.format import FIRST_FORMAT_VALUE, FORMAT_KEY, FORMAT_VALUE
from vantra.store.interface import Compare, Put, Store

READABLE_FORMATS = (FIRST_FORMAT_VALUE, FORMAT_VALUE)
RESTORING = b"restoring"


async def read_format(store: Store) -> bytes | None:
    """Return one of `READABLE_FORMATS`, `RESTORING`, or None for a new store."""
    entry = await store.get(FORMAT_KEY)
    if entry and entry.value not in (*READABLE_FORMATS, RESTORING):
        raise ClusterError(f"the store has format {entry.value!r}; this version reads {READABLE_FORMATS!r}")
    return entry.value if entry else None


async def initialize_format(store: Store) -> None:
    """Another node may have an earlier release. The leader switches the format once none has."""
    await store.commit([Compare(FORMAT_KEY, 0)], [Put(FORMAT_KEY, FIRST_FORMAT_VALUE)])
