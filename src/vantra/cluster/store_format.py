"""The key that records the stored format's version, and whether a restore is incomplete."""

from vantra.cluster.errors import ClusterError
from vantra.store.format import (
    EXTENDED_FORMAT_KEY,
    FIRST_FORMAT_VALUE,
    FORMAT_KEY,
    FORMAT_VALUE,
    RESTORING,
)
from vantra.store.interface import Compare, Put, Store

READABLE_FORMATS = (FIRST_FORMAT_VALUE, FORMAT_VALUE)


async def read_format(store: Store, revision: int = 0) -> bytes | None:
    """Return one of `READABLE_FORMATS`, `RESTORING`, or None for a new store."""
    entry = await store.get(FORMAT_KEY, revision=revision)
    if entry and entry.value not in (*READABLE_FORMATS, RESTORING):
        raise ClusterError(f"the store has format {entry.value!r}; this version reads {READABLE_FORMATS!r}")
    return entry.value if entry else None


async def initialize_format(store: Store) -> None:
    await store.commit(
        [Compare(FORMAT_KEY, 0)], [Put(FORMAT_KEY, FORMAT_VALUE), Put(EXTENDED_FORMAT_KEY, b"")]
    )
